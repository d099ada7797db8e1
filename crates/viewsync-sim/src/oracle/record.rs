//! The history of one group so far.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use viewsync_proto::{Epoch, Member, Name, Origin, Outcome, View, ViewId};

use super::order::Sequences;
use crate::state::{MessageId, State};

pub(crate) struct Oracle {
    pub(super) starts_by_itself: bool,
    pub(super) views: BTreeMap<ViewId, ViewRecord>,
    /// What the protocols have installed, whether or not an application has been told.
    pub decided: BTreeMap<ViewId, View>,
    /// The one of those that was installed last, stragglers aside.
    pub newest_decided: Option<View>,
    /// Every epoch that any protocol has installed a view of, in the order of founding.
    pub founded: Vec<Epoch>,
    /// Those whose founders held an operator's order, with the servers that it passed over.
    pub ordered: BTreeMap<Epoch, Vec<Name>>,
    /// Those of the last order that each server was given.
    pub passed_over: BTreeMap<usize, Vec<Name>>,
    pub last_order_at: crate::agenda::Micros,
    /// For each epoch, the newest roster from before it.
    pub agreed_before: BTreeMap<Epoch, Vec<Name>>,
    /// The members whose places have been resumed from a file.
    pub resumed: BTreeSet<Member>,
    /// Whether a fault has destroyed anything that a server held, since the group was last whole.
    pub is_harmed: bool,
    /// Whether a send has become stable in a durable view, and every view since has been durable. A crash
    /// then destroys nothing.
    pub is_on_disk: bool,
    pub has_had_full_disk: bool,
    /// The views in which an application's barrier has passed.
    pub confirmed: BTreeSet<ViewId>,
    pub sequences: Sequences,
    /// In the order in which applications first heard of them.
    pub(super) epochs: Vec<EpochRecord>,
    pub(super) stays: Vec<Stay>,
    pub(super) stay_of: BTreeMap<Member, StayId>,
    pub(super) sends: Vec<SendRecord>,
    pub(super) refused: State,
    pub(super) largest_send: usize,
    /// In bytes. Only a cache's counts, since any other is no larger than its ballast.
    pub largest_snapshot: usize,
    /// An epoch has begun, and [`Oracle::check_founding`] has yet to look at the servers.
    pub(super) just_founded: Option<ViewId>,
}

pub(super) struct ViewRecord {
    pub view: Arc<View>,
    /// What every application that installs the view must have at that moment.
    pub state: State,
    /// What any member, survivor or not, delivered in it.
    pub delivered: State,
    /// The parts of that which were reported committed, and stable.
    pub committed: State,
    pub stable: State,
    /// Members that had not acknowledged one of its messages when that was reported stable.
    pub must_not_survive: Vec<(Member, MessageId)>,
}

pub(super) struct EpochRecord {
    pub first: ViewId,
    pub last: ViewId,
    pub origin: Origin,
    /// The first send that was made after it began.
    pub began_at: MessageId,
    pub committed: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct StayId(pub(super) usize);

pub(super) struct Stay {
    pub member: Member,
    pub view: ViewId,
    /// What its application has finished with. To have been handed a message is not enough.
    pub acknowledged: State,
    /// Its own sends that were reported committed.
    pub committed: State,
    pub last_send: Option<MessageId>,
}

pub(super) struct SendRecord {
    pub sender: StayId,
    pub previous: Option<MessageId>,
    pub bytes: usize,
    pub tie: Option<ViewId>,
    pub delivered_in: Option<ViewId>,
    pub outcome: Option<Outcome>,
    /// No further outcome may follow.
    pub settled: bool,
}

impl Oracle {
    pub fn new(starts_by_itself: bool) -> Oracle {
        Oracle {
            starts_by_itself,
            newest_decided: None,
            founded: Vec::new(),
            ordered: BTreeMap::new(),
            passed_over: BTreeMap::new(),
            last_order_at: 0,
            agreed_before: BTreeMap::new(),
            resumed: BTreeSet::new(),
            is_harmed: false,
            is_on_disk: false,
            has_had_full_disk: false,
            confirmed: BTreeSet::new(),
            sequences: Sequences::default(),
            views: BTreeMap::new(),
            decided: BTreeMap::new(),
            epochs: Vec::new(),
            stays: Vec::new(),
            stay_of: BTreeMap::new(),
            sends: Vec::new(),
            refused: State::default(),
            largest_send: 0,
            largest_snapshot: 0,
            just_founded: None,
        }
    }

    /// The newest view that any application has installed.
    pub fn latest(&self) -> Option<&Arc<View>> {
        self.epochs.last().map(|epoch| &self.views[&epoch.last].view)
    }

    /// Every view that any application has installed, oldest first.
    pub fn history(&self) -> impl Iterator<Item = &Arc<View>> {
        let ranges = self.epochs.iter().map(|epoch| self.views.range(epoch.first..=epoch.last));
        ranges.flatten().map(|(_, record)| &record.view)
    }

    /// Call whenever a view is decided, or a send is answered.
    pub fn review_durability(&mut self) {
        let Some(view) = &self.newest_decided else { return };
        if !view.configuration.durable {
            // An earlier crash may now have cost a state.
            self.is_harmed |= std::mem::take(&mut self.is_on_disk);
        } else if !self.is_on_disk {
            self.is_on_disk =
                self.views.get(&view.id).is_some_and(|it| it.stable != State::default());
        }
    }

    /// How each epoch began, in the order in which applications first heard of them.
    pub fn origins(&self) -> impl Iterator<Item = Origin> {
        self.epochs.iter().map(|epoch| epoch.origin)
    }

    pub fn next_message(&self) -> MessageId {
        MessageId(self.sends.len())
    }

    pub fn largest_send(&self) -> usize {
        self.largest_send
    }

    pub fn outcome(&self, message: MessageId) -> Option<Outcome> {
        self.sends[message.0].outcome
    }

    pub(super) fn epoch_index(&self, epoch: Epoch) -> Option<usize> {
        self.epochs.iter().rposition(|record| record.first.epoch == epoch)
    }

    /// The next view of the same epoch that some application has installed.
    pub(super) fn after(&self, id: ViewId) -> Option<&ViewRecord> {
        let later = self.views.range(ViewId { number: id.number + 1, ..id }..).next();
        later.filter(|(later, _)| later.epoch == id.epoch).map(|(_, record)| record)
    }

    pub(super) fn before(&self, id: ViewId) -> Option<&ViewRecord> {
        let earlier = self.views.range(..id).next_back();
        earlier.filter(|(earlier, _)| earlier.epoch == id.epoch).map(|(_, record)| record)
    }

    pub(super) fn view_mut(&mut self, id: ViewId) -> &mut ViewRecord {
        self.views.get_mut(&id).expect("a stay's view is recorded when it is installed")
    }
}
