//! The replicated state: all that is the same on every member, because only views, delivered
//! messages and snapshots change it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use viewsync::{Epoch, Origin, View};

use crate::era::Era;
use crate::head_count::Count;
use crate::layout::{GroupSettings, OnLoss, Share};
use crate::ledger::{BatchId, Ledger};
use crate::op::Replies;
use crate::record::Record;
use crate::skipped::Skipped;
use crate::store::Store;

/// What members broadcast. Updates carry results rather than commands, so that applying one needs
/// no clock and no judgement.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Update {
        /// By how much the store will grow or shrink. It comes first, for [`growth_of`].
        growth: isize,
        written: Vec<Record>,
        removed: Vec<Bytes>,
        answers: Option<(BatchId, Replies)>,
    },
    Resume,
    /// Changes nothing. Once it is stable, so is everything from earlier views.
    Marker,
    Count(Count),
    /// The [digest](Skipped::digest) of the member with this rank. One that has skipped nothing says nothing.
    Skipped {
        rank: usize,
        digest: u64,
    },
    EndEra,
}

#[derive(Default)]
pub struct State {
    pub store: Store,
    pub ledger: Ledger,
    /// The keys that the group serves. They are those of its first view, whatever later ones say.
    pub share: Option<Share>,
    /// Data may have been lost, and no operator has yet said to go on.
    pub halted: bool,
    pub era: Era,
    pub skipped: Skipped,
    /// That of the latest view.
    pub epoch: Option<Epoch>,
    /// Why the snapshot that it came from was given up on, if it was.
    pub unreadable: Option<String>,
}

impl State {
    pub fn reset(&mut self) {
        free_elsewhere(std::mem::take(self));
    }

    /// Every view of an epoch tells how the epoch began, but it is news only once. There are no
    /// settings if the view's cannot be read.
    pub fn enter(&mut self, view: &View, settings: Option<&GroupSettings>) {
        self.share = self.share.take().or_else(|| Some(settings?.share.clone()));
        let formed_anew = self.epoch.replace(view.id.epoch) != Some(view.id.epoch);
        // An old note may say to carry on although every file has since been changed to halt.
        let halts =
            settings.is_none_or(|it| it.on_loss == OnLoss::Halt) || view.app_settings_in_doubt;
        if formed_anew && view.origin == Origin::MayHaveLost {
            self.halted |= halts;
            // Also with no halt, or a state that is empty again would be back in its first era.
            self.era = Era::of_loss(view.id.epoch);
        }
        if formed_anew && view.origin != Origin::NothingLost {
            self.ledger = Ledger::default();
        }
        self.ledger.enter(view.id);
        self.skipped.enter_view(view.members.len());
    }

    pub fn apply(&mut self, message: Message) {
        match message {
            Message::Update { written, removed, answers, .. } => {
                written.into_iter().for_each(|record| self.store.insert(record));
                removed.iter().for_each(|key| self.store.remove(key));
                answers.into_iter().for_each(|(id, replies)| self.ledger.record(id, replies));
            }
            Message::EndEra => self.era = self.era.next(),
            Message::Resume => self.halted &= self.skipped.may_differ_from_others(),
            Message::Marker | Message::Count(_) => {}
            Message::Skipped { rank, digest } => self.skipped.hear(rank, digest),
        }
    }
}

/// Freeing a large store on this thread would silence the server for long enough to be evicted.
pub fn free_elsewhere(large: impl Send + 'static) {
    tokio::task::spawn_blocking(move || drop(large));
}

/// Reads no more of an encoded [`Message::Update`] than that.
pub fn growth_of(update: &[u8]) -> isize {
    postcard::from_bytes::<(u8, isize)>(update).map_or(0, |(_, growth)| growth)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("writing to a Vec cannot fail")
}
