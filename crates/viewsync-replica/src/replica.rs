//! The interface: the group's events and the routers' batches in, and answers out.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use viewsync_engine::{Pages, Piece, SweepCursor};
use viewsync_owners::{Apply, Decision, Input, Network, Ownership, Policy, Receipt, Term, Update};
use viewsync_proto::{Name, Time, View, ViewId};

use crate::batch::{Answer, Batch, Run};
use crate::clocks::Clocks;
use crate::format::{self, Announcement};
use crate::group_time::Moment;
use crate::interface::{Config, Output, Summary, Trouble};
use crate::marks::{self, Notice, Tickets};
use crate::moves::{Claim, Report, Serial};
use crate::owner::{Owner, Turn};
use crate::reserve::Consents;
use crate::route::{Placement, Route};
use crate::settings::GroupSettings;
use crate::state::{State, Unreadable};

/// The longest between polls, so that a wall clock that has jumped is noticed.
const TICK_US: u64 = 250_000;
/// A longer gap between two is this server's own pause.
const PAUSE: Duration = Duration::from_micros(2 * TICK_US);
/// A group with less room than this is reported to be full.
const LEAST_ROOM_BYTES: usize = 128 << 10;
const MAY_LACK_SALES: &str = "its donor skipped writes under release 0.4.0, and this server's files may have the \
    only copy. Keep them, and see \"Upgrading from 0.4.0\" in the changelog";

/// One member of one group.
///
/// Its driver hands in events, notes and batches. It then [polls](Replica::poll), and takes every
/// [output](Replica::poll_output) and the [garbage](Replica::take_garbage).
pub struct Replica {
    config: Config,
    ownership: Ownership,
    pub(crate) state: State,
    /// As agreed in the latest view.
    settings: GroupSettings,
    clocks: Clocks,
    consents: Consents,
    route: Route,
    /// While the term is this member's.
    owner: Option<Owner>,
    /// Its part in marks: as the owner, and as any other member.
    asks: marks::Asks,
    tickets: Tickets,
    is_in_minority: bool,
    has_caught_up: bool,
    is_loaded: bool,
    /// Its state is from this server's disk, and has been in no view since.
    is_from_disk: bool,
    evicted_keys: u64,
    polled_at: Time,
    suspected: Option<Term>,
    /// Why the snapshot that the state came from was given up on, if it was.
    unreadable_snapshot: Option<String>,
    /// It has refused one that may lack sales, since its last view. Operators must hear of that between its tries too.
    may_have_only_copy: bool,
    /// Its latest [`Announcement`], with the view and the digest.
    announced: Option<(ViewId, u64, Box<dyn Receipt>)>,
    /// That of the last [`Output::Pieces`].
    told_of_pieces: Option<Serial>,
    is_unassigned: bool,
    outputs: VecDeque<Output>,
    old_states: Vec<State>,
}

impl Replica {
    /// `budget_bytes` is the group's budget in the protocol.
    pub fn new(config: Config, budget_bytes: usize, now: Moment) -> Replica {
        let read_settings = config.read_settings;
        // Settings that cannot be read halt the group as soon as the view is applied.
        let policy = move |view: &View| Policy {
            settle_at: read_settings(&view.configuration).unwrap_or_default().answer_at,
            partitions: Some(1),
        };
        Replica {
            ownership: Ownership::new(config.group.clone(), budget_bytes, policy)
                .spreading_owners(),
            state: State::new(config.group.clone(), config.surroundings.clone()),
            config,
            settings: GroupSettings::default(),
            clocks: Clocks::new(now),
            consents: Consents::default(),
            route: Route::Loading,
            owner: None,
            asks: marks::Asks::default(),
            tickets: Tickets::default(),
            is_in_minority: false,
            has_caught_up: false,
            is_loaded: false,
            is_from_disk: false,
            evicted_keys: 0,
            polled_at: now.steady(),
            suspected: None,
            unreadable_snapshot: None,
            may_have_only_copy: false,
            announced: None,
            told_of_pieces: None,
            is_unassigned: false,
            outputs: VecDeque::new(),
            old_states: Vec::new(),
        }
    }

    /// Takes a batch, from this server's router or another's. An [`Output::Answer`] with this token follows.
    pub fn submit(&mut self, token: u64, batch: Batch) {
        match &mut self.owner {
            Some(owner) if owner.term == batch.term && !self.is_in_minority => {
                owner.submit(token, batch)
            }
            _ => self.outputs.push_back(Output::Answer(token, Answer::NotOwner)),
        }
    }

    /// Takes runs from this server's router, to answer as far as they make no edit. An [`Output::Local`] with this
    /// token follows. No earlier request of their connections may still be able to take effect.
    pub fn try_locally(&mut self, token: u64, runs: Vec<Run>) {
        self.tickets.add(token, runs);
    }

    /// Takes another group's reply to an [`Output::Instruct`].
    pub fn handle_report(&mut self, from: &Name, report: Report) {
        if let Some(owner) = &mut self.owner {
            owner.sender.handle_report(&mut self.state, from, report);
        }
    }

    /// Says that a batch has waited 10 ms for this term's owner. Call it at the successor, and again while the batch waits.
    pub fn suspect(&mut self, term: Term) {
        self.suspected = Some(term);
    }

    /// Takes the group's next event.
    pub fn handle_event(&mut self, network: &mut dyn Network, now: Moment, event: Input<'_>) {
        if let Input::SnapshotEnd = event {
            let restored = self.state.finish_restoring();
            self.judge_snapshot(network, restored);
        }
        let skipped_before = self.state.skipped.digest();
        self.ownership.handle(network, now.steady(), event);
        self.take_updates(network, now.steady());
        if let Input::Message { from, .. } = event
            && self.state.skipped.digest() != skipped_before
            && self.route.depends_on(&from.server)
        {
            self.ownership.stop(network);
            self.take_updates(network, now.steady());
        }
    }

    /// Takes a notice from another server's replica. `is_behind` is whether events have long been waiting here.
    pub fn handle_notice(
        &mut self,
        network: &mut dyn Network,
        now: Moment,
        from: &Name,
        notice: &[u8],
        is_behind: bool,
    ) {
        match Notice::decode(notice) {
            Some(Notice::Ask(ticket)) => self.asks.add(from, ticket),
            Some(Notice::Reply(ticket, mark)) => self.tickets.hear(ticket, mark),
            None if self.clocks.handle_notice(network, now, from, notice) => {}
            None if self.consents.handle_notice(from, notice) => {}
            None => self.ownership.handle_notice(network, now.steady(), from, notice, is_behind),
        }
    }

    /// A few other servers of the fleet, whose clocks are asked if the group has too few of its own.
    pub fn set_fleet(&mut self, others: &[Name]) {
        self.clocks.set_fleet(others);
    }

    /// One of those to ask for its wall clock. Take them all after each poll.
    pub fn poll_clock_question(&mut self) -> Option<(Name, Moment)> {
        self.clocks.for_the_fleet.pop()
    }

    /// How such a question has ended.
    pub fn handle_clock(&mut self, now: Moment, question: (Name, Moment), wall_us: Option<i64>) {
        self.clocks.hear(&question.0, question.1.steady_us, wall_us, now);
    }

    /// Does about a millisecond's work at most. Returns when to call it again if nothing else happens, by the steady
    /// clock. That is now if there is more to do.
    pub fn poll(&mut self, network: &mut dyn Network, now: Moment) -> Time {
        let steady = now.steady();
        if steady - std::mem::replace(&mut self.polled_at, steady) > PAUSE {
            self.owner.iter_mut().for_each(Owner::note_pause);
        }
        if let Some(term) = self.suspected.take() {
            self.ownership.suspect(network, steady, term);
        }
        self.tickets.pass_on(&mut self.ownership);
        let mut again_at = self.settle(network, steady);
        self.answer(steady);
        // Its router judges a listing by the pieces that it has heard of when the answer comes.
        self.tell_of_pieces();
        if let Route::Primary(placement) = &self.route {
            self.consents.poll(network, steady, &self.config.server, placement, &mut self.state);
        }
        let giver_of_marks = self.giver_of_marks().cloned();
        let turn = &mut Turn {
            group: &self.config.group,
            seed: self.config.seed,
            long_requests: &self.config.long_requests,
            now,
            state: &mut self.state,
            time: &mut self.clocks.time,
            ownership: &mut self.ownership,
            network,
            outputs: &mut self.outputs,
        };
        let tickets_at = self.tickets.poll(turn, giver_of_marks.as_ref());
        if let Some(owner) = self.owner.as_mut().filter(|_| !self.is_in_minority) {
            // Marks wait for no work, but the work may be what they were waiting for.
            self.asks.serve(turn, owner, &self.consents);
            let work_at = owner.work(turn).min(self.asks.serve(turn, owner, &self.consents));
            again_at = self.settle(network, steady).min(work_at);
            if self.answer(steady) || self.asks.are_checked() {
                again_at = steady;
            }
        } else {
            self.asks.refuse_all(network);
        }
        again_at = again_at.min(tickets_at);
        if !self.state.engine.has_deadlines() {
            self.clocks.time.forget_steps(now);
        }
        if matches!(self.route, Route::Primary(_)) {
            self.clocks.poll(network, now);
            self.announce_what_is_skipped(network);
        }
        self.tell_of_pieces();
        self.state.reply_cache.drop_replies(steady);
        // Rounded, so that a server's groups share one wake-up.
        again_at.min(Time::from_micros((steady.as_micros() / TICK_US + 1) * TICK_US))
    }

    /// The next thing for the router. Take them all after each poll.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Large values that are no longer needed. Drop them on another thread.
    pub fn take_garbage(&mut self) -> Option<impl Send + use<>> {
        let garbage = (self.state.engine.take_garbage(), std::mem::take(&mut self.old_states));
        (garbage.0.is_some() || !garbage.1.is_empty()).then_some(garbage)
    }

    /// The parts of a snapshot of the state as it is now. They are made on demand, on any thread.
    pub fn snapshot(&self, now: Moment) -> impl Iterator<Item = Bytes> + Send + use<> {
        self.ownership.snapshot_preface().into_iter().chain(self.state.snapshot(now.steady()))
    }

    /// About how large that would be.
    pub fn snapshot_bytes(&self) -> usize {
        self.state.engine.snapshot_bytes()
    }

    /// At the owner, begins a read. Once that is settled, [`Replica::data`] has every write that was answered
    /// before this call. Poll afterwards.
    pub fn begin_backup(&mut self, network: &mut dyn Network, now: Moment) -> Option<Decision> {
        let term = self.owner.as_ref()?.term;
        self.ownership.decide(network, now.steady(), term, Bytes::new(), Apply::OnDelivery).ok()
    }

    /// The keys that are served and the scripts, as the decisions that have been applied here left them.
    pub fn data(&self) -> viewsync_engine::Snapshot {
        self.state.engine.served_snapshot()
    }

    /// The pieces that those keys are in, once the group has had any but its share.
    pub fn pieces_of_data(&self) -> Option<Vec<Piece>> {
        self.state.engine.settled_pieces()
    }

    /// See [`MoveRecord::inherited_loss`](crate::MoveRecord::inherited_loss).
    pub fn inherited_loss(&mut self) -> Option<crate::Serial> {
        self.state.move_record().inherited_loss
    }

    /// What it would report to the directory, but with nothing settled. It is only for operators to look at.
    pub fn report(&mut self) -> Report {
        crate::handover::report(&mut self.state, self.settings.max_memory_bytes())
    }

    /// [Sweeps](viewsync_engine::Engine::sweep) a little of the data. No poll is needed afterwards.
    pub fn sweep(&mut self, cursor: &mut SweepCursor, pages: &mut dyn Pages) -> bool {
        self.state.engine.sweep(cursor, pages)
    }

    /// Where the group's requests should go.
    pub fn route(&self) -> &Route {
        &self.route
    }

    /// Its figures.
    pub fn summary(&self) -> Summary {
        Summary {
            has_caught_up: self.has_caught_up,
            is_loaded: self.is_loaded,
            is_halted: self.state.is_halted,
            is_owner: self.owner.is_some() && !self.is_in_minority,
            answers_locally: self.giver_of_marks().is_some(),
            keys: self.state.engine.key_count(),
            expiring_keys: self.state.engine.expiring_key_count(),
            memory_bytes: self.state.engine.memory_bytes(),
            max_memory_bytes: self.settings.max_memory_bytes(),
            evicts: self.settings.evicts(),
            evicted_keys: self.evicted_keys,
            position: self.state.position(),
            next_round_at: self.owner.as_ref().map(Owner::next_round_at).unwrap_or_default(),
        }
    }

    /// The worst that operators should be told of, apart from clocks.
    pub fn trouble(&self) -> Option<Trouble> {
        let (state, limit) = (&self.state, self.settings.max_memory_bytes());
        let can_evict = self.settings.evicts() && state.engine.next_deadline_ms().is_some();
        Some(match (self.ownership.assignment(), &self.unreadable_snapshot) {
            (None, _) if self.may_have_only_copy => {
                Trouble::UnreadableSnapshot(MAY_LACK_SALES.into())
            }
            (None, Some(why)) => Trouble::UnreadableSnapshot(why.clone()),
            (None, None) if self.ownership.has_stopped() => Trouble::Stopped,
            (None, None) if state.is_halted => Trouble::JoiningHalted,
            (None, None) => return None,
            _ if state.is_halted && state.skipped.may_differ_from_others() => Trouble::Skipped,
            _ if self.is_unassigned => Trouble::Unassigned,
            _ if state.is_halted
                && self.owner.is_none()
                && state.epoch_of_halt() != state.epoch =>
            {
                Trouble::HaltedByOrder
            }
            _ if state.is_halted => Trouble::Halted(state.epoch_of_halt()?),
            _ if state.engine.memory_bytes() + LEAST_ROOM_BYTES > limit && !can_evict => {
                Trouble::Full
            }
            _ if *state.host.share.get()? != self.settings.share => Trouble::OtherShare,
            _ => return None,
        })
    }

    /// By how many seconds this server's clock may be ahead of the group's time.
    pub fn own_skew(&self, now: Moment) -> f64 {
        self.clocks.time.own_skew(now)
    }

    /// The servers whose clocks are far from this one's, and by how many seconds each is ahead.
    pub fn skewed(&self, now: Moment) -> impl Iterator<Item = (&Name, f64)> {
        self.clocks.time.skewed(now)
    }

    /// The owner to ask, if this member may answer by marks. One that is halted may be the only one that is.
    fn giver_of_marks(&self) -> Option<&Placement> {
        let Route::Primary(placement) = &self.route else { return None };
        (placement.has_marks() && self.owner.is_none() && !self.state.is_halted)
            .then_some(placement)
    }

    /// Applies all that has become settled. Returns when [`Ownership`] has more to do.
    fn settle(&mut self, network: &mut dyn Network, now: Time) -> Time {
        let mut again_at = self.ownership.poll(network, now);
        if self.take_updates(network, now) {
            again_at = self.ownership.poll(network, now);
        }
        again_at.unwrap_or(Time::NEVER)
    }

    /// Returns whether any of the owner's rounds is over.
    fn answer(&mut self, now: Time) -> bool {
        self.owner.as_mut().is_some_and(|it| it.answer(&mut self.state, &mut self.outputs, now))
    }

    /// Returns whether there were any.
    fn take_updates(&mut self, network: &mut dyn Network, now: Time) -> bool {
        let (was_halted, mut were_any) = (self.state.is_halted, false);
        while let Some(update) =
            self.ownership.poll_update().or_else(|| self.ownership.take_settled(network.waker()))
        {
            self.handle_update(network, now, update);
            were_any = true;
        }
        if self.state.is_halted && !was_halted && self.unreadable_snapshot.is_none() {
            tracing::error!(group = %self.config.group, "data may have been lost: halted until refilled and resumed");
        }
        were_any
    }

    fn handle_update(&mut self, network: &mut dyn Network, now: Time, update: Update) {
        match update {
            Update::Apply(view, decision) => return self.apply(network, view, &decision, now),
            Update::Announcement(message) => {
                return match format::decode(&message) {
                    Ok(Announcement { rank, digest }) => self.state.skipped.hear(rank, digest),
                    Err(why) => self.skip(&message, why),
                };
            }
            Update::Unreadable(message) => {
                return self.skip(&message, "its message has no known header");
            }
            Update::SnapshotPart(part) => {
                let mut restored = self.state.restore(&part, now);
                if self.state.may_lack_sales && !self.is_from_disk {
                    restored = restored.and(Err(MAY_LACK_SALES.into()));
                    self.may_have_only_copy = true;
                }
                if self.state.skipped.may_differ_from_others() && !self.is_from_disk {
                    restored =
                        restored.and(Err("its donor has skipped what another may have".into()));
                }
                return self.judge_snapshot(network, restored);
            }
            Update::View(view) => {
                self.may_have_only_copy = false;
                self.enter(&view, now)
            }
            Update::Moved(_) => {}
            Update::Primary => self.is_in_minority = false,
            Update::Minority => {
                self.is_in_minority = true;
                self.clocks.forget_readings();
                self.stand_down(now);
            }
            // The state stays, since the group may have to be recovered from it.
            Update::Excluded => {
                (self.is_in_minority, self.state.max_memory_bytes) = (false, None);
                self.clocks.forget_readings();
                self.outputs.push_back(Output::Gap);
            }
            Update::Reset => {
                let empty = State::new(self.config.group.clone(), self.config.surroundings.clone());
                self.old_states.push(std::mem::replace(&mut self.state, empty));
                (self.unreadable_snapshot, self.is_loaded) = (None, false);
                self.is_from_disk = network.is_loading();
                self.outputs.push_back(Output::Gap);
            }
        }
        self.follow_assignment(now);
    }

    fn apply(&mut self, network: &mut dyn Network, view: ViewId, decision: &Bytes, now: Time) {
        let own = self.owner.as_mut().and_then(|owner| owner.recognise(decision));
        if self.route.rank_of_owner().is_some_and(|it| self.state.passes_over(decision, it)) {
            return;
        }
        // Only a faulty member decides beside an owner.
        if own.is_none() && self.state.engine.version().0 != self.state.position().edits {
            self.stand_down(now);
        }
        match self.state.apply(view, decision, own, now) {
            Ok(changes) => {
                if let Some(changes) = changes.as_ref().filter(|_| self.settings.evicts()) {
                    self.evicted_keys += viewsync_engine::evictions(&changes.edits) as u64;
                }
                self.outputs.extend(changes.map(Output::Changed));
            }
            Err(why) => {
                self.skip(decision, why);
                // Every server's log may have it, and then there is no better state to wait for.
                if !self.is_from_disk {
                    self.ownership.stop(network);
                }
            }
        }
        if let Some(stamp) = self.state.stamp {
            self.clocks.time.note_stamp(stamp.at_ms);
        }
    }

    fn enter(&mut self, view: &View, now: Time) {
        (self.is_in_minority, self.has_caught_up, self.is_loaded) = (false, true, true);
        self.is_from_disk = false;
        self.clocks.enter_view(view, &self.config.server);
        if self.state.epoch.is_some_and(|epoch| epoch != view.id.epoch) {
            self.outputs.push_back(Output::Gap);
        }
        let agreed = (self.config.read_settings)(&view.configuration);
        self.state.enter(view, agreed.as_ref().ok(), now);
        self.settings = agreed.inspect_err(|why| self.halt_for(why)).unwrap_or_default();
    }

    /// Takes up or lays down the owner's work, and tells the router.
    fn follow_assignment(&mut self, now: Time) {
        let placement = self.ownership.assignment().map(|it| Placement(Arc::new(it.clone())));
        let own = placement.as_ref().filter(|it| *it.owner() == self.config.server);
        if self.owner.as_ref().map(|owner| owner.term) != own.map(Placement::term) {
            self.stand_down(now);
            self.owner = own.map(|it| Owner::new(it.term(), it.view().members.len()));
            self.state.owned_term = own.map(Placement::term);
        }
        let route = match placement {
            Some(_) if self.is_in_minority => Route::Minority,
            Some(placement) => Route::Primary(placement),
            None => Route::Loading,
        };
        if route != self.route {
            self.route = route.clone();
            self.outputs.push_back(Output::Route(route));
        }
    }

    fn stand_down(&mut self, now: Time) {
        if let Some(owner) = &mut self.owner {
            owner.answer(&mut self.state, &mut self.outputs, now);
            owner.stand_down(&mut self.state, &mut self.outputs);
        }
    }

    /// What cannot be read may have been a sale, so it halts the group here. The server's other groups go on.
    fn skip(&mut self, unreadable: &[u8], why: impl Display) {
        self.state.skipped.add(unreadable);
        self.halt_for(why);
    }

    fn halt_for(&mut self, why: impl Display) {
        if !std::mem::replace(&mut self.state.is_halted, true) {
            tracing::error!(group = %self.config.group, "a member is faulty, or is another program or build: {why}");
        }
    }

    /// A state that lacks a part is disowned, so that it is never served, given to a joiner or saved.
    fn judge_snapshot(&mut self, network: &mut dyn Network, restored: Result<(), Unreadable>) {
        if let (Err(why), None) = (restored, &self.unreadable_snapshot) {
            let why = self.unreadable_snapshot.insert(why.to_string());
            self.state.skipped.add(why.as_bytes());
            self.state.is_halted = true;
            self.ownership.refuse_snapshot(network, why);
        }
    }

    /// This need not be settled. Whatever gives a group a piece rests on a settled gift, or on the directory.
    fn tell_of_pieces(&mut self) {
        self.is_unassigned = self.state.awaits_pieces().is_some();
        if self.state.is_movable && !self.is_unassigned && matches!(self.route, Route::Primary(_)) {
            let serial = self.state.move_record().gained;
            if self.told_of_pieces.replace(serial) != Some(serial) {
                let served = self.state.held_pieces().into_iter().filter(|it| !it.is_hidden);
                let pieces = served.map(|it| Arc::unwrap_or_clone(it.piece)).collect();
                let group = self.config.group.clone();
                self.outputs.push_back(Output::Pieces(Claim { group, serial, pieces }));
            }
        }
    }

    /// Once in each view, and whenever it changes. What cannot be sent now is sent at a later call.
    fn announce_what_is_skipped(&mut self, network: &mut dyn Network) -> Option<()> {
        let (digest, view) = (self.state.skipped.digest()?, self.ownership.assignment()?.view());
        let is_told = self.announced.as_ref().is_some_and(|(id, told, receipt)| {
            (*id, *told) == (view.id, digest) && receipt.refusal().is_none()
        });
        if !is_told {
            let rank = view.members.iter().position(|it| it.server == self.config.server)?;
            let message =
                Ownership::announcement(&format::encode(&Announcement { rank, digest }, 0));
            self.announced = Some((view.id, digest, network.broadcast(view.id, &message).ok()?));
        }
        Some(())
    }
}
