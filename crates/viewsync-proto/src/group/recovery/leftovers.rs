//! What a survivor keeps of the views that it has left, so that their sends outlive the epoch.
//!
//! The others' states give way to the founder's, so the founder must first have whatever they have.
//! Each says what it holds as it confirms, when it can acknowledge nothing more. The founder fetches
//! that, and replays to its application whatever that has not been given.
//!
//! A committed chunk was acknowledged by a majority. So if half of the view are witnesses, one of
//! them holds it, and nothing is lost.

use std::collections::BTreeMap;
use std::sync::Arc;

use tracing::debug;

use crate::configuration::Delivery;
use crate::event::Messages;
use crate::group::app::{Inbox, Unread, order};
use crate::group::context::Context;
use crate::group::flush::{ClosedView, serve_fetch, take_fetched};
use crate::group::store::{LeftoversMarks, Record};
use crate::group::stream::Streams;
use crate::group::tail::{Learnt, ReturnPosition};
use crate::name::Name;
use crate::ranks::Rank;
use crate::time::Time;
use crate::view::{Origin, View, ViewId};
use crate::wire::{Ballot, Holdings, InView, Malformed, Pieces, Reach, Span, Want};

/// What each participant has said that it holds.
pub(super) type Reports = BTreeMap<Name, Vec<Holdings>>;

/// All that this server has kept. It fits the application's state, and goes when that changes.
#[derive(Default)]
pub(crate) struct Salvage {
    /// The view that it was a member of, and the one before if it still had those chunks. Or the
    /// view that its application was in as a learner.
    views: Vec<Leftovers>,
    /// The rest of the application's view, unless that is replayed from its chunks.
    unread: Unread,
    /// The last view that was queued for the application.
    installed: Option<ViewId>,
    /// Whether the application has given up on what it was handed, and so needs a snapshot.
    pub has_resigned: bool,
}

impl Salvage {
    pub fn keep(&mut self, leftovers: Leftovers) {
        self.views.retain(|kept| kept.view.id != leftovers.view.id);
        self.views.push(leftovers);
    }

    /// The history is about to forget this view, and the application may still be in it.
    pub fn keep_for_return(&mut self, closed: Leftovers) {
        if closed.is_reached && !closed.follows_unread {
            self.keep(Leftovers { shared_bytes: 0, ..closed });
        }
    }

    /// `closed` may be the learner's view, if it was admitted.
    pub fn keep_learnt(&mut self, mut learnt: Learnt, closed: Option<&ClosedView>) {
        // A joiner is given the rest of the cut as it installs the next view, and none of it before.
        learnt.fed.take_if(|_| self.is_beyond(learnt.view.id));
        self.keep(Leftovers::of_learner(learnt, closed));
    }

    /// `None` unless the application's state is just what it took as a member.
    pub fn return_position(&self) -> Option<ReturnPosition<'_>> {
        let is_exact = |it: &&Leftovers| it.me.is_some() && it.is_reached && !it.follows_unread;
        let Leftovers { view, given, streams, .. } =
            self.views.iter().filter(is_exact).max_by_key(|it| it.view.id)?;
        (!self.has_resigned).then_some(ReturnPosition { view, position: given, streams })
    }

    pub fn handle_install(&mut self, view: ViewId) {
        self.installed = Some(view);
    }

    pub fn has_installed(&self, view: ViewId) -> bool {
        self.installed == Some(view)
    }

    /// Whether all of the application's view has been queued for it. The chunks may then be gone, so
    /// that no other founder could fetch them.
    pub(super) fn is_beyond(&self, view: ViewId) -> bool {
        self.installed.is_some_and(|it| it != view)
    }

    /// Call before the inbox drops what the application has not taken.
    pub fn keep_unread(&mut self, inbox: &mut Inbox) {
        if self.needs_unread() {
            inbox.set_aside(&mut self.unread);
        }
    }

    pub fn keep_one_unread(&mut self, messages: Messages) {
        self.unread.push(messages);
    }

    pub fn records(&self) -> Vec<Record> {
        let mut records = Record::of_messages(self.unread.iter(), Record::Unread);
        records.extend(self.views.iter().flat_map(Leftovers::records));
        records.extend(self.installed.map(Record::Installed));
        records
    }

    fn needs_unread(&self) -> bool {
        let newest = self.views.iter().filter(|it| it.is_reached).max_by_key(|it| it.view.id);
        newest.is_none_or(|it| it.follows_unread)
    }

    pub fn of(&mut self, view: ViewId) -> Option<&mut Leftovers> {
        self.views.iter_mut().find(|leftovers| leftovers.view.id == view)
    }

    pub fn chunks_of(&self, view: ViewId) -> Option<(&View, &Streams)> {
        let leftovers = self.views.iter().find(|leftovers| leftovers.view.id == view)?;
        Some((&leftovers.view, &leftovers.streams))
    }

    /// The chunks that the history does not count as well.
    pub fn bytes(&self) -> usize {
        self.views.iter().map(|it| it.streams.bytes() - it.shared_bytes).sum()
    }

    /// How far a learner had come in its view.
    pub(super) fn learnt_spans(&self) -> Option<Vec<Span>> {
        Some(self.views.iter().find(|it| it.me.is_none())?.streams.spans())
    }

    pub fn reach(&self) -> Option<Reach> {
        let Leftovers { view, streams, is_reached, .. } =
            self.views.iter().max_by_key(|it| it.view.id)?;
        Some(Reach {
            view: view.clone(),
            spans: streams.spans(),
            is_reached: *is_reached,
            is_torn: None,
        })
    }

    pub fn unread_bytes(&self) -> usize {
        self.unread.bytes()
    }

    pub(super) fn holdings(&self) -> Vec<Holdings> {
        self.views.iter().map(Leftovers::holdings).collect()
    }

    /// The newest view whose chunks follow on from the application's state without a gap.
    fn reached(&self) -> Option<ViewId> {
        self.views.iter().filter(|it| it.is_reached).map(|it| it.view.id).max()
    }

    /// Returns whether the founder holds all that it is to replay.
    pub(super) fn fetch(&mut self, cx: &mut Context, origin: Origin, reports: &Reports) -> bool {
        match self.reached().and_then(|view| self.of(view)) {
            Some(leftovers) => leftovers.fetch(cx, origin, reports),
            None => origin != Origin::NothingLost,
        }
    }

    /// The survivor that a founder was last fetching from.
    pub fn source(&self) -> Option<&Name> {
        let reached = self.reached()?;
        self.views.iter().find(|it| it.view.id == reached)?.source.as_ref()
    }

    /// Only for a founder whose fetch is complete.
    pub fn replay(mut self, now: Time, inbox: &mut Inbox) {
        if self.needs_unread() {
            inbox.push_unread(now, std::mem::take(&mut self.unread));
        }
        let leftovers = self.reached().and_then(|view| self.of(view));
        leftovers.into_iter().for_each(|it| it.replay(now, inbox));
    }
}

/// The chunks of one view.
pub(crate) struct Leftovers {
    view: Arc<View>,
    /// `None` for a learner.
    me: Option<Rank>,
    streams: Streams,
    /// How much of that belongs to a closed view too.
    shared_bytes: usize,
    /// How the view ended, if this server has heard.
    cut: Option<Vec<u64>>,
    /// The last cut that this server accepted, and its ballot.
    accepted: Option<(Ballot, Vec<u64>)>,
    /// For a founder, the only cut that may have been decided. Somebody may have delivered all of that, in the
    /// order of a view that ends there.
    possible_cut: Option<Vec<u64>>,
    /// Whether these chunks follow on from the application's state without a gap.
    is_reached: bool,
    /// Whether they do so only after what was queued for the application and not taken.
    follows_unread: bool,
    /// For each sender, the last chunk that the application has been given, and the last that it is to be.
    given: Vec<u64>,
    goal: Vec<u64>,
    /// For each sender, the last chunk that it has asked for.
    asked: Vec<u64>,
    /// The survivor that it has asked for those.
    source: Option<Name>,
    fetch_at: Time,
}

impl Leftovers {
    /// Call before the inbox drops what the application has not taken.
    pub fn new(view: Arc<View>, me: Rank, streams: Streams, inbox: &Inbox) -> Leftovers {
        let mut given = streams.all_queued();
        inbox.untaken_chunks(view.id).for_each(|sender| given[sender] -= 1);
        // Half of a view may go on without a learner that has applied some of it.
        let follows_unread = inbox.is_one_view_short_of(view.id);
        let is_reached = follows_unread || inbox.has_reached(view.id);
        let marks = LeftoversMarks {
            me: Some(me),
            cut: None,
            accepted: None,
            is_reached,
            follows_unread,
            given,
        };
        Leftovers::restore(view, streams, marks, None)
    }

    pub fn with_accepted(self, accepted: Option<(Ballot, Vec<u64>)>) -> Leftovers {
        Leftovers { accepted, ..self }
    }

    /// If this server was a member of that view, and still has its chunks.
    pub fn of_closed(cx: &Context, closed: &ClosedView, inbox: &Inbox) -> Option<Leftovers> {
        let (me, streams) = (closed.view().rank_of_server(cx.server())?, closed.streams()?);
        Some(Leftovers {
            shared_bytes: streams.bytes(),
            cut: Some(closed.decision().cut.clone()),
            ..Leftovers::new(closed.view().clone(), me, streams.copy(closed.view()), inbox)
        })
    }

    /// What a learner has kept for a founder to fetch. It fetches too, unless it was given the whole view.
    fn of_learner(learnt: Learnt, closed: Option<&ClosedView>) -> Leftovers {
        let Learnt { view, streams, fed } = learnt;
        let closed = closed.filter(|it| it.view().id == view.id);
        Leftovers {
            me: None,
            shared_bytes: closed
                .and_then(ClosedView::streams)
                .map_or(0, |it| streams.bytes_also_in(it)),
            cut: closed.map(|it| it.decision().cut.clone()),
            accepted: None,
            possible_cut: None,
            is_reached: fed.is_some(),
            // A learner counts as given all that was queued.
            follows_unread: true,
            view,
            given: fed.unwrap_or_else(|| streams.all_held()),
            goal: streams.all_held(),
            streams,
            asked: Vec::new(),
            source: None,
            fetch_at: Time::default(),
        }
    }

    fn records(&self) -> Vec<Record> {
        let Leftovers { me, is_reached, follows_unread, .. } = *self;
        let (cut, accepted, given) = (self.cut.clone(), self.accepted.clone(), self.given.clone());
        let mut records = self.streams.records(&self.view, []);
        records.push(Record::Leftovers(LeftoversMarks {
            me,
            cut,
            accepted,
            is_reached,
            follows_unread,
            given,
        }));
        records
    }

    /// `closed` may be the same view, and then shares the chunks.
    pub fn restore(
        view: Arc<View>,
        streams: Streams,
        LeftoversMarks { me, cut, accepted, is_reached, follows_unread, given }: LeftoversMarks,
        closed: Option<&ClosedView>,
    ) -> Leftovers {
        let shared = closed.filter(|it| it.view().id == view.id).and_then(ClosedView::streams);
        Leftovers {
            shared_bytes: shared.map_or(0, |it| streams.bytes_also_in(it)),
            view,
            me,
            streams,
            cut,
            accepted,
            possible_cut: None,
            is_reached,
            follows_unread,
            goal: given.clone(),
            given,
            asked: Vec::new(),
            source: None,
            fetch_at: Time::default(),
        }
    }

    /// Under safe delivery a donor feeds only what is committed, or in the cut.
    fn committed(&self, sender: Rank) -> u64 {
        match (self.me, self.view.configuration.delivery) {
            (None, Delivery::Safe) => self.streams.held(sender),
            _ => self.streams.agreed(sender).committed,
        }
    }

    fn holdings(&self) -> Holdings {
        let senders = 0..self.streams.len();
        Holdings {
            view: self.view.id,
            held: self.streams.all_held(),
            discarded: self.streams.all_discarded(),
            committed: senders.map(|sender| self.committed(sender)).collect(),
            cut: self.cut.clone(),
            accepted: self.accepted.clone(),
        }
    }

    /// Asks one survivor at a time for what it has more of. Returns whether none has any more.
    fn fetch(&mut self, cx: &mut Context, origin: Origin, reports: &Reports) -> bool {
        let own = self.holdings();
        let reports =
            reports.iter().flat_map(|(server, all)| all.iter().map(move |it| (server, it)));
        let reports: Vec<_> = reports.filter(|(_, it)| it.fits(&self.view)).collect();
        let known: Vec<_> = reports.iter().map(|(_, it)| *it).chain([&own]).collect();
        let bound = self.bound(origin, &known);
        for (server, theirs) in reports {
            let offered = lesser(&theirs.held, &bound);
            let mut wants: Vec<_> = Want::between(&own.held, &offered).collect();
            // Its own stream too, of which an old copy of a file may lack the end.
            wants.retain(|want| want.first > theirs.discarded[want.sender]);
            if !wants.is_empty() {
                (self.asked, self.source) = (vec![0; self.streams.len()], Some(server.clone()));
                wants.iter().for_each(|want| self.asked[want.sender] = want.last);
                if cx.every(cx.tick(), &mut self.fetch_at) {
                    debug!("fetching chunks from a witness");
                    cx.send_in(self.view.id, server, InView::Fetch(wants));
                }
                return false;
            }
        }
        let is_out_of_reach = |it: &&Holdings| lesser(&own.held, &it.discarded) != it.discarded;
        if origin == Origin::NothingLost && known.iter().any(is_out_of_reach) {
            debug!("cannot found an epoch without chunks that another server has let go of");
            return false;
        }
        self.goal = lesser(&own.held, &bound);
        let latest_accepted = || Some(known.iter().filter_map(|it| it.accepted.clone()).max()?.1);
        self.possible_cut = known.iter().find_map(|it| it.cut.clone()).or_else(latest_accepted);
        true
    }

    /// For each sender, the last chunk that may be replayed. The view may have had a successor, unless
    /// nothing is lost. Safe delivery then allows only what is certain to have been in its cut.
    /// A log does not know that of its last chunks, and they may be stable, so a durable group keeps them all.
    fn bound(&self, origin: Origin, known: &[&Holdings]) -> Vec<u64> {
        let is_safe =
            self.view.configuration.delivery == Delivery::Safe && !self.view.configuration.durable;
        let most_committed = |sender| known.iter().map(|it| it.committed[sender]).fold(0, u64::max);
        match known.iter().find_map(|it| it.cut.clone()) {
            _ if origin == Origin::NothingLost => vec![u64::MAX; self.streams.len()],
            Some(cut) => cut,
            None if is_safe => (0..self.streams.len()).map(most_committed).collect(),
            None => vec![u64::MAX; self.streams.len()],
        }
    }

    pub fn serve(&self, cx: &mut Context, to: &Name, wants: &[Want]) {
        serve_fetch(cx, &self.view, &self.streams, to, wants);
    }

    pub fn handle_repair(&mut self, pieces: Pieces) -> Result<(), Malformed> {
        self.fetch_at = Time::default();
        take_fetched(&mut self.streams, &self.asked, pieces)
    }

    fn replay(&self, now: Time, inbox: &mut Inbox) {
        let cut = lesser(self.possible_cut.as_ref().unwrap_or(&self.goal), &self.goal);
        let past_cut: Vec<_> =
            self.given.iter().zip(&cut).map(|(one, other)| *one.max(other)).collect();
        for (given, lasts) in [(&self.given, &cut), (&past_cut, &self.goal)] {
            for (sender, number) in order::chunks(&self.streams, given, lasts) {
                let chunk = self.streams.get(sender, number);
                let chunk = chunk.expect("a chunk is kept until every member has delivered it");
                inbox.push_replay(now, &self.view, sender, chunk);
            }
        }
    }
}

fn lesser(these: &[u64], those: &[u64]) -> Vec<u64> {
    these.iter().zip(those).map(|(one, other)| *one.min(other)).collect()
}
