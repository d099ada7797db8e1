//! The replicated state: all that is the same on every member, because only views, delivered
//! messages and snapshots change it.

use anyhow::ensure;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use viewsync::{Epoch, Origin, SnapshotWriter, View};

use crate::layout::OnLoss;
use crate::ledger::BatchId;
use crate::op::{Entry, Replies};
use crate::store::{Store, cost};

const SNAPSHOT_PART_BYTES: usize = 64 << 10;

/// What members broadcast. Updates carry results rather than commands, so that applying one needs
/// no clock and no judgement.
#[derive(Serialize, Deserialize)]
pub enum Message {
    Update {
        changes: Vec<(Bytes, Option<Entry>)>,
        answers: Option<(BatchId, Replies)>,
    },
    Resume,
    /// Changes nothing. Once it is stable, so is everything from earlier views, and every member has
    /// this layout: those that start a group together get no snapshot to compare.
    Marker {
        layout: u64,
    },
}

#[derive(Serialize, Deserialize)]
enum SnapshotPart {
    Header { layout: u64, epoch: Option<Epoch>, halted: bool },
    Entries(Vec<(Bytes, Entry)>),
}

#[derive(Default)]
pub struct State {
    pub store: Store,
    /// Data may have been lost, and no operator has yet said to go on.
    pub halted: bool,
    epoch: Option<Epoch>,
}

impl State {
    /// Freeing a large store here would silence this server for long enough to be evicted.
    pub fn reset(&mut self) {
        let old = std::mem::take(self);
        tokio::task::spawn_blocking(move || drop(old));
    }

    /// Every view of an epoch tells how the epoch began, but it is news only once.
    pub fn enter(&mut self, view: &View, on_loss: OnLoss) {
        let formed_anew = self.epoch.replace(view.id.epoch) != Some(view.id.epoch);
        self.halted |= formed_anew && view.origin == Origin::MayHaveLost && on_loss == OnLoss::Halt;
    }

    /// Returns the batch that the message answers, if any.
    pub fn apply(
        &mut self,
        own_layout: u64,
        payload: &[u8],
    ) -> anyhow::Result<Option<(BatchId, Replies)>> {
        match postcard::from_bytes(payload)? {
            Message::Update { changes, answers } => {
                changes.into_iter().for_each(|(key, entry)| self.store.put(key, entry));
                Ok(answers)
            }
            Message::Resume => {
                self.halted = false;
                Ok(None)
            }
            Message::Marker { layout } => check_layout(layout, own_layout).map(|()| None),
        }
    }

    /// Captures the state now, and streams it while the group goes on.
    pub fn donate(&self, layout: u64, mut writer: SnapshotWriter) {
        let header = SnapshotPart::Header { layout, epoch: self.epoch, halted: self.halted };
        let mut entries = self.store.snapshot();
        let parts = std::iter::from_fn(move || {
            let (mut part, mut bytes) = (Vec::new(), 0);
            while bytes < SNAPSHOT_PART_BYTES
                && let Some((key, entry)) = entries.next()
            {
                bytes += cost(&key, Some(&entry));
                part.push((key, entry));
            }
            (!part.is_empty()).then_some(SnapshotPart::Entries(part))
        });
        tokio::spawn(async move {
            for part in std::iter::once(header).chain(parts) {
                if writer.write(encode(&part)).await.is_err() {
                    return; // The joiner has gone, or has turned to another donor.
                }
                tokio::task::yield_now().await;
            }
            writer.finish();
        });
    }

    pub fn restore(&mut self, own_layout: u64, part: &[u8]) -> anyhow::Result<()> {
        match postcard::from_bytes(part)? {
            SnapshotPart::Header { layout, epoch, halted } => {
                check_layout(layout, own_layout)?;
                (self.epoch, self.halted) = (epoch, halted);
            }
            SnapshotPart::Entries(entries) => {
                entries.into_iter().for_each(|(key, entry)| self.store.put(key, Some(entry)));
            }
        }
        Ok(())
    }
}

fn check_layout(theirs: u64, own: u64) -> anyhow::Result<()> {
    ensure!(
        theirs == own,
        "a member was started with other groups or prefixes than this server's fleet file has, or \
         another `on_loss`, so a seat could be sold twice"
    );
    Ok(())
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(128)).expect("writing to a Vec cannot fail")
}
