//! One server's part in a group whose keys have owners: the group's events in, and the application's updates out.

use std::collections::VecDeque;
use std::fmt::Display;
use std::sync::Arc;
use std::task::Waker;

use bytes::Bytes;
use tracing::{error, info, warn};
use viewsync_proto::{
    MAX_MESSAGE_BYTES, Member, Name, Refusal, SendError, Time, Uncommitted, View, ViewId,
};

use crate::assignment::{Assignment, Membership, Policy, Term};
use crate::audit::{self, Audit};
use crate::decision::{Apply, Decision};
use crate::log::Log;
use crate::logs::Logs;
use crate::network::Network;
use crate::partition::Partition;
use crate::wire::{Header, Members, Notice};

/// The most that a decision may hold, if it spans messages. Beside a full log, it fits what a member may keep.
pub const MAX_SPANNING_BYTES: usize = 24 << 20;

/// One of the group's events, as `viewsync::Event` describes them.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub enum Input<'a> {
    View {
        view: &'a Arc<View>,
        me: &'a Member,
    },
    /// A message or a replay.
    Message {
        from: &'a Member,
        payload: &'a [u8],
    },
    Minority,
    Primary,
    Excluded,
    Reset,
    SnapshotPart(&'a [u8]),
    SnapshotEnd,
}

/// What the application must do next, as `viewsync::owners::Update` describes it.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum Update {
    /// A whole decision, and the view in which it was made.
    Apply(ViewId, Bytes),
    Announcement(Bytes),
    /// A message from another program, or from a build with a later format.
    Unreadable(Bytes),
    View(Arc<View>),
    Moved(Term),
    Minority,
    Primary,
    Excluded,
    Reset,
    SnapshotPart(Bytes),
}

/// The driver [hands in](Ownership::handle) an event, and takes every [update](Ownership::poll_update) before it makes
/// any other call. When it has no more events it [polls](Ownership::poll), and takes what is
/// [settled](Ownership::take_settled).
pub struct Ownership {
    group: Name,
    policy: Box<dyn Fn(&View) -> Policy + Send + Sync>,
    spreads_owners: bool,
    pub(crate) logs: Logs,
    /// The view of the logs before those, and the number of each partition's last term there.
    closed: (ViewId, Vec<u32>),
    audit: Audit,
    /// While this server is a member.
    stay: Option<(Assignment, Vec<Partition>)>,
    ready: VecDeque<Update>,
    /// The logs, as far as a snapshot has brought them.
    arriving: Option<Vec<u8>>,
    /// The application does not yet have the whole of the state that the logs continue.
    is_restoring: bool,
    /// It has had a whole snapshot, and no view since.
    is_learning: bool,
    has_stopped: bool,
}

impl Ownership {
    /// `policy` must depend on nothing but the view. The logs are kept to about `budget_bytes`.
    pub fn new(
        group: Name,
        budget_bytes: usize,
        policy: impl Fn(&View) -> Policy + Send + Sync + 'static,
    ) -> Ownership {
        let (policy, audit) = (Box::new(policy), Audit::new(budget_bytes));
        let (logs, stay, ready, arriving, is_restoring, is_learning) = Default::default();
        Ownership {
            group,
            policy,
            spreads_owners: false,
            logs,
            closed: Default::default(),
            audit,
            stay,
            ready,
            arriving,
            is_restoring,
            is_learning,
            has_stopped: false,
        }
    }

    /// Gives the first partition to a member that the group's name chooses, and not to the oldest. So groups that
    /// share servers have different owners. Every member must do the same.
    pub fn spreading_owners(self) -> Ownership {
        Ownership { spreads_owners: true, ..self }
    }

    /// Who owns which keys, as far as this member knows. `None` while this server is not a member.
    pub fn assignment(&self) -> Option<&Assignment> {
        // The next view is entered while the last one's decisions are still being handed out.
        self.stay.as_ref().filter(|_| self.ready.is_empty()).map(|(assignment, _)| assignment)
    }

    /// Whether this member may decide in this term, and has applied all that came before it.
    pub fn owns(&self, term: Term) -> bool {
        self.ready.is_empty()
            && self.partition(term).is_some_and(|(partition, log)| partition.is_owner(log))
    }

    /// The term that came just before this one in its partition, if this member can tell.
    pub fn term_before(&self, term: Term) -> Option<Term> {
        if let Some(number) = term.number.checked_sub(1) {
            return Some(Term { number, ..term });
        }
        let (view, numbers) = &self.closed;
        let number = *numbers.get(usize::from(term.partition))?;
        (view.epoch == term.view.epoch && view.number.checked_add(1) == Some(term.view.number))
            .then_some(Term { view: *view, number, ..term })
    }

    /// Whether this member has applied every decision of this term, in this view, that will ever be applied.
    pub fn has_outlived(&self, term: Term) -> bool {
        let log = self.logs.by_partition.get(usize::from(term.partition));
        self.assignment().is_some_and(|it| it.view().id == term.view)
            && log.is_some_and(|log| log.term > term.number && log.applied >= log.opened_at)
    }

    /// The decisions of this term's partition that this member has yet to apply, oldest first. Of one that spans
    /// messages, it may give only the last piece.
    pub fn unapplied(&self, term: Term) -> impl DoubleEndedIterator<Item = &Bytes> {
        self.partition(term).into_iter().flat_map(|(partition, log)| partition.unapplied(log))
    }

    /// Broadcasts a decision, in as many messages as it takes. Members apply it whole or not at all. An empty one
    /// confirms a read, with a barrier and no broadcast. Poll afterwards.
    pub fn decide(
        &mut self,
        network: &mut dyn Network,
        now: Time,
        term: Term,
        decision: Bytes,
        apply: Apply,
    ) -> Result<Decision, SendError> {
        if decision.len() > MAX_SPANNING_BYTES {
            return Err(SendError::TooLarge { bytes: decision.len() });
        }
        if self.owns(term) && !self.has_room() {
            return Err(SendError::Full);
        }
        let decided = self.owns(term).then(|| {
            self.with_partition(network, term, |partition, log, out| {
                partition.decide(out, log, decision, apply, now)
            })
        });
        match decided.flatten().flatten().unwrap_or(Err(Refusal::ViewEnded.into())) {
            Err(SendError::Refused(why)) => {
                let refused = Decision::pending();
                refused.give(Err(Uncommitted::Refused(why)));
                Ok(refused)
            }
            decided => decided,
        }
    }

    /// At the owner, begins the checks for a *mark*, by which other members may answer the reads that they had before
    /// this call. Poll afterwards, and call [`Ownership::mark`] once it is `Ok`.
    pub fn begin_mark(
        &mut self,
        network: &mut dyn Network,
        now: Time,
        term: Term,
    ) -> Option<Decision> {
        self.owns(term).then_some(())?;
        self.with_partition(network, term, |it, _, out| Some(it.tenure()?.begin_mark(out, now)))?
    }

    /// At the owner, how far this term's log is settled.
    pub fn mark(&self, term: Term) -> Option<u64> {
        self.partition(term)?.0.mark()
    }

    /// At another member, lets as much of the log be applied as it has, up to this mark. Take what is settled afterwards.
    pub fn settle_to(&mut self, term: Term, mark: u64) {
        if self.partition(term).is_some() {
            let log = &mut self.logs.by_partition[usize::from(term.partition)];
            log.settled = log.settled.max(mark.min(log.len()));
        }
    }

    /// Whether this member has applied all that a mark covers. With `None` the mark is of no use: its term is over
    /// here, or the member may have applied something that is not settled.
    pub fn has_reached(&self, term: Term, mark: u64) -> Option<bool> {
        let (_, log) = self.partition(term)?;
        (log.on_delivery <= mark).then_some(log.applied >= mark && self.ready.is_empty())
    }

    /// The message that every member is given as an [`Update::Announcement`] of these bytes.
    pub fn announcement(payload: &[u8]) -> Vec<u8> {
        Header::Announcement.encode_with(payload)
    }

    /// Says that a request to this term's owner is overdue. Poll afterwards.
    pub fn suspect(&mut self, network: &mut dyn Network, now: Time, term: Term) {
        self.with_partition(network, term, |partition, _, out| partition.suspect(out, now));
    }

    /// The parts that must begin a snapshot, ahead of the application's own.
    pub fn snapshot_preface(&self) -> VecDeque<Bytes> {
        let logs = self.logs.encode();
        let parts = logs.chunks(MAX_MESSAGE_BYTES).map(|part| logs.slice_ref(part));
        parts.chain([Bytes::new()]).collect()
    }

    /// Gives up on the snapshot that is arriving, and logs why. It is too late once the end has been handed in.
    pub fn refuse_snapshot(&mut self, network: &mut dyn Network, why: impl Display) {
        if self.is_restoring {
            error!(group = %self.group, "gave up on a snapshot that is damaged, or is from another program or build: {why}");
            network.resign();
        }
    }

    /// The application could not apply a decision. Until it is given another state it confirms nothing, owns nothing,
    /// and [acknowledges nothing](Network::stop_acknowledging). Its last update before that is [`Update::Excluded`].
    ///
    /// It keeps its place until it is evicted. If a majority gave theirs up, one of them might found the next epoch.
    pub fn stop(&mut self, network: &mut dyn Network) {
        if std::mem::replace(&mut self.has_stopped, true) {
            return;
        }
        network.stop_acknowledging();
        if self.stay.take().is_none() {
            network.resign();
        }
        (self.logs, self.ready) = (Logs::default(), [Update::Excluded].into());
    }

    /// Whether it has [stopped](Ownership::stop), and has had no [`Input::Reset`] since.
    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    /// Takes the group's next event.
    pub fn handle(&mut self, network: &mut dyn Network, now: Time, input: Input<'_>) {
        self.has_stopped &= !matches!(input, Input::Reset);
        let update = match input {
            // It would otherwise be let back in with the state that it has.
            Input::Excluded if self.has_stopped => return network.resign(),
            _ if self.has_stopped => return,
            Input::Message { from, payload } => {
                // What a founder is replayed is bounded, and the view that follows empties the logs.
                if self.stay.is_some() || self.is_learning {
                    self.audit(network, payload.len());
                }
                let rank = self.stay.as_ref().and_then(|(it, _)| it.view().rank_of(from));
                self.handle_broadcast(now, rank, payload)
            }
            Input::View { view, me } => {
                // At a group's first start there is a `Reset`, and no snapshot to end.
                (self.is_restoring, self.is_learning) = (false, false);
                self.audit.is_waived = false;
                self.close_logs(view.id);
                view.rank_of(me).map(|me| self.enter(now, view, me))
            }
            Input::Minority => {
                let partitions = self.stay.iter_mut().flat_map(|(_, partitions)| partitions);
                partitions.filter_map(Partition::tenure).for_each(|tenure| tenure.doubt());
                Some(Update::Minority)
            }
            Input::Primary => Some(Update::Primary),
            // The logs stay with the state, since the group may have to be recovered from them.
            Input::Excluded => {
                self.stay = None;
                Some(Update::Excluded)
            }
            Input::Reset => {
                (self.logs, self.stay, self.arriving) = (Logs::default(), None, Some(Vec::new()));
                self.is_restoring = true;
                self.audit.is_waived = network.is_loading();
                Some(Update::Reset)
            }
            Input::SnapshotPart(part) => self.handle_snapshot_part(network, part),
            Input::SnapshotEnd => {
                // Without its donor's logs, a joiner would lack decisions that the other members go on to apply.
                if self.arriving.take().is_some() {
                    self.refuse_snapshot(network, "it was not made with `Owners`");
                }
                (self.is_restoring, self.is_learning) = (false, true);
                None
            }
        };
        self.ready.extend(update);
    }

    /// The next update that the last event has brought.
    pub fn poll_update(&mut self) -> Option<Update> {
        self.ready.pop_front()
    }

    /// Takes another server's [notice](Network::tell). `is_behind` is whether the application or the disk has long had a backlog.
    pub fn handle_notice(
        &mut self,
        network: &mut dyn Network,
        now: Time,
        from: &Name,
        notice: &[u8],
        is_behind: bool,
    ) {
        if let Some((assignment, _)) = &self.stay
            && let Some(from) = assignment.view().members.iter().position(|it| it.server == *from)
            && let Some(notice) = Notice::decode(notice)
        {
            self.with_partition(network, notice.0, |partition, _, out| {
                partition.is_behind = is_behind;
                partition.handle_notice(out, from, notice, now);
            });
        }
    }

    /// Sends whatever is due, and settles what it can. Returns when to call it again, if nothing else happens.
    /// Call it again also after taking anything that is settled.
    pub fn poll(&mut self, network: &mut dyn Network, now: Time) -> Option<Time> {
        let (assignment, partitions) = self.stay.as_mut()?;
        let mut out = Members { network, view: assignment.view() };
        let each = partitions.iter_mut().zip(&mut self.logs.by_partition);
        each.filter_map(|(partition, log)| partition.poll(&mut out, log, now)).min()
    }

    /// The next decision that may be applied. The caller must apply it.
    pub fn take_settled(&mut self, waker: &Waker) -> Option<Update> {
        // A donor's logs may hold settled decisions that it had yet to apply. They are newer than its
        // snapshot, so a part that came after them would undo them.
        if self.is_restoring {
            return None;
        }
        for (at, log) in self.logs.by_partition.iter_mut().enumerate() {
            while let Some(decision) = log.take_settled() {
                let tenure = self.stay.as_mut().and_then(|(_, it)| it.get_mut(at)?.tenure());
                tenure.into_iter().for_each(|tenure| tenure.answer(waker, log));
                if !decision.is_empty() {
                    return Some(Update::Apply(self.logs.view, decision));
                }
            }
        }
        None
    }

    fn partition(&self, term: Term) -> Option<(&Partition, &Log)> {
        let at = usize::from(term.partition);
        let partition = self.stay.as_ref()?.1.get(at).filter(|it| it.term() == term)?;
        Some((partition, &self.logs.by_partition[at]))
    }

    /// Whichever term of this view the partition is in.
    fn with_partition<T>(
        &mut self,
        network: &mut dyn Network,
        term: Term,
        act: impl FnOnce(&mut Partition, &mut Log, &mut Members) -> T,
    ) -> Option<T> {
        let (assignment, partitions) =
            self.stay.as_mut().filter(|_| self.logs.view == term.view)?;
        let mut out = Members { network, view: assignment.view() };
        let at = usize::from(term.partition);
        Some(act(partitions.get_mut(at)?, &mut self.logs.by_partition[at], &mut out))
    }

    fn has_room(&self) -> bool {
        let logs = &self.logs.by_partition;
        self.stay.as_ref().is_some_and(|(assignment, _)| audit::has_room(assignment.view(), logs))
    }

    fn audit(&mut self, network: &mut dyn Network, entry_bytes: usize) {
        if self.audit.finds_too_much(entry_bytes, &self.logs.by_partition) {
            warn!(group = %self.group, "gave up its place: unsettled decisions have outgrown the budget");
            self.is_learning = false;
            network.resign();
        }
    }

    /// The logs come first, and end with an empty part.
    fn handle_snapshot_part(&mut self, network: &mut dyn Network, part: &[u8]) -> Option<Update> {
        let Some(arriving) = &mut self.arriving else {
            return Some(Update::SnapshotPart(Bytes::copy_from_slice(part)));
        };
        let fitted = self.audit.allows(arriving.len());
        arriving.extend_from_slice(part);
        // Only the parts that have already been taken can follow.
        if fitted && !self.audit.allows(arriving.len()) {
            warn!(group = %self.group, "gave up on a snapshot: its donor's logs outgrow the budget");
            network.resign();
        }
        if let Some(whole) = self.arriving.take_if(|_| part.is_empty()) {
            match Logs::decode(&whole, self.audit.most_donated_bytes()) {
                Ok(logs) => self.logs = logs,
                Err(error) => self.refuse_snapshot(network, error),
            }
        }
        None
    }

    fn handle_broadcast(
        &mut self,
        now: Time,
        from: Option<usize>,
        message: &[u8],
    ) -> Option<Update> {
        let Some((header, payload)) = Header::split(message) else {
            return Some(Update::Unreadable(Bytes::copy_from_slice(message)));
        };
        let payload = Bytes::copy_from_slice(payload);
        let (Header::Entry(term, _) | Header::Fence(term) | Header::Fenced(term, _)) = header
        else {
            return Some(Update::Announcement(payload));
        };
        // A learner is not told of the views that pass while it catches up.
        if term.view != self.logs.view && self.stay.is_none() {
            self.close_logs(term.view);
        }
        if term.view != self.logs.view {
            return None;
        }
        let log = self.logs.reach(term.partition.into());
        if let Header::Entry(_, place) = header {
            log.insert(term.number, place, payload);
        }
        let (assignment, partitions) = self.stay.as_mut()?;
        let partition = partitions.get_mut(usize::from(term.partition))?;
        let moved =
            partition.handle_broadcast(log, from?, header, now).then(|| partition.term())?;
        assignment.set(moved);
        let owner = &assignment.owner(moved).server;
        info!(group = %self.group, partition = moved.partition, %owner, "some keys have a new owner");
        Some(Update::Moved(moved))
    }

    fn close_logs(&mut self, next: ViewId) {
        self.stay = None;
        let logs = std::mem::replace(&mut self.logs, Logs { view: next, by_partition: Vec::new() });
        self.closed = (logs.view, logs.by_partition.iter().map(|it| it.term).collect());
        let rest = logs.by_partition.into_iter().flat_map(Log::into_rest);
        self.ready.extend(rest.filter(|it| !it.is_empty()).map(|it| Update::Apply(logs.view, it)));
    }

    fn enter(&mut self, now: Time, view: &Arc<View>, me: usize) -> Update {
        let assignment = Assignment::new(
            self.spreads_owners.then_some(&self.group),
            view.clone(),
            (self.policy)(view),
        );
        let (first_home, settle_at) = (assignment.first_home(), assignment.settle_at());
        let membership = Membership { me, members: view.members.len(), first_home, settle_at };
        let partition = |term: Term| {
            Partition::new(membership, term, self.logs.reach(term.partition.into()), now)
        };
        let partitions = assignment.terms().map(partition).collect();
        self.stay = Some((assignment, partitions));
        Update::View(view.clone())
    }
}
