//! Everything that the servers know, and what the judge knows besides.

use std::num::NonZeroU8;
use std::ops::{Index, IndexMut};

use arrayvec::ArrayVec;

use crate::options::Options;
use crate::safety::Violation;
use crate::set::{MAX_SERVERS, ServerId, Set};

#[derive(Debug, Clone, PartialEq)]
pub struct State {
    pub servers: [Server; MAX_SERVERS],
    /// Every view that was proposed or founded.
    pub views: ArrayVec<View, 16>,
    pub ballots: ArrayVec<Ballot, 12>,
    /// The latest that has begun.
    pub epoch: u8,
    pub send: Send,
    /// The latest view that the server outside the group has been told of.
    pub told: Option<ViewId>,
    pub faults_left: Faults,
    /// A violation that the last step showed.
    pub violation: Option<Violation>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
pub struct Server {
    /// What it has synced, or would save at a stop.
    pub replica: Replica,
    /// What a crash would leave of that, while it does not log.
    pub file: Replica,
    pub note: Option<ViewId>,
    /// A copy of its disk: a replica and a note.
    pub image: Option<(Replica, Option<ViewId>)>,
    /// It is in its place and not wedged.
    pub is_active: bool,
    /// It has restarted, and rules 3 and 6 do not let it vote yet.
    pub is_asking: bool,
    /// It was called gone, and the files of the others lack it.
    pub is_turned_away: bool,
    /// One bit for each epoch whose order it has recorded.
    pub recorded_orders: u8,
    /// One bit for each epoch whose order passed it over. Only the records of others say so.
    pub missed_orders: u8,
    /// This lasts until it is in a view that lists its present process.
    pub harm: Harm,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
#[repr(u8)]
pub enum Harm {
    #[default]
    None,
    Old,
    Empty,
}

/// One server's part in the group. The default is that of a server with no state.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Replica {
    /// The view that its state is from.
    pub view: Option<ViewId>,
    /// It is a member of that view, and has not given up its place.
    pub in_place: bool,
    pub holding: Holding,
    pub promised: u8,
    /// Rule 11: its disk has no promise later than its last acceptance.
    pub has_unsynced_promise: bool,
    /// A round, and the successor that it accepted in that round.
    pub accepted: Option<(u8, ViewId)>,
    /// As a learner, it is listed in this proposal.
    pub ready_for: Option<ViewId>,
    /// It already counted as resumed when it installed its view.
    pub entered_resumed: bool,
    /// The first view of the last epoch that it has confirmed since it had this state.
    pub confirmed: Option<ViewId>,
    /// It is from a spent file, so its server may have done more since.
    pub is_spent: bool,
}

/// What a replica has of the one send.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Holding {
    #[default]
    Nothing,
    /// It has the chunk only for the sake of a cut.
    Fetched,
    /// Rule 10: it has delivered the chunk, which its disk lacks.
    Unsynced,
    Delivered,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewId(pub NonZeroU8);

/// A view, or a proposal for one.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct View {
    pub epoch: u8,
    pub number: u8,
    pub roster: Set,
    pub members: Set,
    pub joiners: Set,
    /// The members whose present process it lists. The others count as resumed.
    pub unresumed: Set,
    pub is_durable: bool,
    /// `force` left only its one member.
    pub has_sole_survivor: bool,
    /// The send is in the state that it begins with.
    pub has_send: bool,
    /// It descends from an epoch that said "may have lost" after the send was made.
    pub admits_loss: bool,
    /// The one that has been decided, whether or not anybody knows.
    pub successor: Option<ViewId>,
}

/// A ballot that has had its promises. A vote still counts after its author has forgotten it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Ballot {
    pub view: ViewId,
    pub round: u8,
    pub value: ViewId,
    pub acceptors: Set,
    /// The acceptors that had not resumed when they voted.
    pub unresumed: Set,
    /// Those who could use its number again, had they forgotten it. Only a mistake leaves any.
    pub reusers: Set,
}

/// The one send that is followed.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Send {
    pub view: Option<ViewId>,
    /// Its sender, if a disk may be restored, and so forget it.
    pub sender: Set,
    /// Those who have synced and delivered it.
    pub acknowledged: Set,
    /// Those who have delivered it, and have yet to say that it is synced.
    pub early: Set,
    /// Its chunk can no longer be fetched.
    pub is_freed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
pub struct Faults {
    pub images: u8,
    pub wipes: u8,
    pub crashes: u8,
    pub quits: u8,
}

impl Holding {
    pub fn delivered_if(is_delivered: bool) -> Holding {
        if is_delivered { Holding::Delivered } else { Holding::Nothing }
    }
}

impl Replica {
    pub fn member_of(view: ViewId, has_send: bool) -> Replica {
        let holding = Holding::delivered_if(has_send);
        Replica { view: Some(view), in_place: true, holding, ..Replica::default() }
    }

    /// What a power cut leaves of it.
    pub fn on_disk(self) -> Replica {
        let is_synced = self.holding != Holding::Unsynced;
        let holding = if is_synced { self.holding } else { Holding::Nothing };
        let promised = match self.has_unsynced_promise {
            true => self.accepted.map_or(0, |(round, _)| round),
            false => self.promised,
        };
        Replica { holding, promised, has_unsynced_promise: false, ..self }
    }

    /// A vote is synced with all that came before it.
    pub fn sync(&mut self) {
        self.has_unsynced_promise = false;
        if self.holding == Holding::Unsynced {
            self.holding = Holding::Delivered;
        }
    }

    pub fn spent(self) -> Replica {
        Replica { is_spent: self.view.is_some(), ..self.without_vote() }
    }

    /// It keeps its state, and still names what it has accepted or confirmed.
    pub fn without_vote(self) -> Replica {
        Replica { in_place: false, promised: 0, ready_for: None, entered_resumed: false, ..self }
    }

    pub fn accepted_value(&self) -> Option<ViewId> {
        self.accepted.map(|(_, value)| value)
    }
}

impl State {
    /// A running group. Servers of the roster that are not in its view have just been dropped.
    pub fn new(options: &Options) -> State {
        let Options { old: images, wipes, crashes, quits, .. } = *options;
        let mut state = State {
            servers: Default::default(),
            views: ArrayVec::new(),
            ballots: ArrayVec::new(),
            epoch: 1,
            send: Send::default(),
            told: None,
            faults_left: Faults { images, wipes, crashes, quits },
            violation: None,
        };
        let roster = options.roster.unwrap_or(options.fleet());
        let members = options.first.unwrap_or(roster);
        let id = state.add_view(View {
            epoch: 1,
            number: 1,
            roster,
            members,
            unresumed: members,
            is_durable: !options.no_log,
            ..View::default()
        });
        for server in roster.iter() {
            let in_place = members.has(server);
            let replica = Replica { in_place, ..Replica::member_of(id, false) };
            state.servers[server] =
                Server { replica, note: Some(id), is_active: in_place, ..Server::default() };
        }
        state
    }

    pub fn add_view(&mut self, view: View) -> ViewId {
        self.views.push(view);
        self.view_ids().next_back().expect("one was just added")
    }

    pub fn view_ids(&self) -> impl DoubleEndedIterator<Item = ViewId> + use<> {
        (1..=self.views.len() as u8).filter_map(NonZeroU8::new).map(ViewId)
    }

    /// Orders views from the oldest to the newest, with no view first.
    pub fn rank(&self, view: Option<ViewId>) -> (u8, u8) {
        view.map_or((0, 0), |id| (self[id].epoch, self[id].number))
    }

    pub fn replica(&self, server: ServerId) -> &Replica {
        &self.servers[server].replica
    }

    pub fn logs(&self, server: ServerId) -> bool {
        self.replica(server).view.is_some_and(|id| self[id].is_durable)
    }

    /// Those of `servers` whose state is from this view.
    pub fn with_state_of(&self, view: ViewId, servers: Set) -> Set {
        servers.filter(|it| self.replica(it).view == Some(view))
    }

    pub fn in_place(&self, view: ViewId) -> Set {
        self.with_state_of(view, self[view].members).filter(|it| self.replica(it).in_place)
    }

    /// The members that are in place and may vote.
    pub fn voters(&self, view: ViewId) -> Set {
        self.in_place(view).filter(|it| !self.servers[it].is_asking)
    }

    pub fn active(&self, view: ViewId) -> Set {
        self.with_state_of(view, self[view].members).filter(|it| self.servers[it].is_active)
    }

    /// A view is a primary while it can pass a barrier.
    pub fn is_primary(&self, view: ViewId) -> bool {
        self.active(view).is_majority_of(self[view].members)
    }

    /// The newest view that any of these servers has the state of.
    pub fn newest_state(&self, servers: Set) -> Option<ViewId> {
        servers.iter().map(|it| self.replica(it).view).max_by_key(|&it| self.rank(it))?
    }

    /// The newest view that any of these servers has the state or a note of.
    pub fn newest_known(&self, servers: Set) -> Option<ViewId> {
        let notes = servers.iter().map(|it| self.servers[it].note);
        notes.chain([self.newest_state(servers)]).max_by_key(|&it| self.rank(it))?
    }
}

impl Index<ViewId> for State {
    type Output = View;

    fn index(&self, id: ViewId) -> &View {
        &self.views[usize::from(id.0.get() - 1)]
    }
}

impl IndexMut<ViewId> for State {
    fn index_mut(&mut self, id: ViewId) -> &mut View {
        &mut self.views[usize::from(id.0.get() - 1)]
    }
}
