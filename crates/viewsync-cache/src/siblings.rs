//! Keeps a refill out of the groups that are open.
//!
//! An operator can pick keys by their prefix, but cannot tell which of those a halted group holds. Another
//! group may have the rest, and have sold them since. So if a key begins with the prefix of a second group, the
//! operator may write it in an open group only once that sibling has shown that no refill can be meant for it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use viewsync::Name;

use crate::directory::Directory;
use crate::era::Opened;
use crate::op::{Reply, error};
use crate::shard::Shard;
use crate::wire::{Answer, Question};

/// A sibling that is silent for this long may be halted.
const SILENT_AFTER: Duration = Duration::from_secs(2);
/// So that a bulk load need not ask before each write. A refill needs a connection that is newer than its halt.
const BELIEVED_FOR: Duration = Duration::from_millis(100);

/// What one connection of the operator's has found out.
#[derive(Default)]
pub struct Siblings {
    /// It may be refilling these. That holds for good, since its commands can arrive after their `RESUME`.
    suspected: BTreeSet<Name>,
    cleared_at: BTreeMap<Name, Instant>,
}

impl Siblings {
    /// Whether a write of this key may belong to the refill of another group than the key's own.
    pub async fn may_be_refilled(
        &mut self,
        key: &[u8],
        directory: &Directory,
        opened: &Opened,
    ) -> bool {
        if directory.siblings(key).any(|shard| self.suspected.contains(&shard.name)) {
            return true;
        }
        let is_due = |shard: &&Shard| {
            self.cleared_at.get(&shard.name).is_none_or(|at| at.elapsed() >= BELIEVED_FOR)
        };
        let ask = |shard| async move { (shard, has_stayed_open(shard, opened).await) };
        let mut answers: FuturesUnordered<_> =
            directory.siblings(key).filter(is_due).map(ask).collect();
        let mut cleared = Vec::new();
        while let Some((shard, has_stayed_open)) = answers.next().await {
            if !has_stayed_open {
                self.suspected.insert(shard.name.clone());
                return true;
            }
            cleared.push(shard.name.clone());
        }
        self.cleared_at.extend(cleared.into_iter().map(|group| (group, Instant::now())));
        false
    }
}

/// Whether the group has been open ever since the connection was opened.
async fn has_stayed_open(shard: &Shard, opened: &Opened) -> bool {
    let accept = |_: &_, answer| match answer {
        Answer::Standing { halted, era } => {
            Some(!halted && !era.began_after(opened.for_group(&shard.name)))
        }
        _ => None,
    };
    let servers = shard.likely_members();
    let asked = shard.canvass(&servers, || Question::Standing, accept);
    timeout(SILENT_AFTER, asked).await.unwrap_or(false)
}

pub fn not_halted_error(group: &Name) -> Reply {
    error(format!(
        "NOTHALTED group {group} holds this key and needs no refill, but another group with the \
         key's prefix is halted or silent, or was. If this is no refill, send it as an ordinary client"
    ))
}
