//! Lets this server ask for groups to become durable only while its disk has room for all their logs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use viewsync_proto::{Name, SavedNote};

use crate::config::Fleet;
use crate::data_dir::DataDir;
use crate::state::Hold;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// If the application has given no snapshot, and if it has.
const MEASURE_AGAIN_AFTER: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(60)];

pub(super) struct FirstLogs {
    pub hold: Hold,
    pub dir: DataDir,
    pub fleet: watch::Receiver<Arc<Fleet>>,
}

/// Of a state that is to have a log, and has none yet.
struct Size {
    bytes: Option<u64>,
    measure_at: Instant,
}

impl FirstLogs {
    /// Runs until the server stops.
    pub async fn run(mut self) -> Option<()> {
        let (mut noted, mut sizes) = (self.hold.lock()?.noted.signal.subscribe(), BTreeMap::new());
        let mut cursor = None;
        loop {
            self.list(&mut sizes, &mut cursor)?;
            self.review(&mut sizes).await?;
            tokio::select! {
                news = noted.changed() => news.ok()?,
                Ok(()) = self.fleet.changed() => cursor = None,
                () = tokio::time::sleep(LOOK_AGAIN_AFTER), if !sizes.is_empty() => {}
            }
        }
    }

    /// A group that has become durable still counts, until its first checkpoint has taken its room.
    fn list(&self, sizes: &mut BTreeMap<Name, Size>, cursor: &mut Option<u64>) -> Option<()> {
        let (fleet, mut state) = (self.fleet(), self.hold.lock()?);
        let is_wanted = |it: &Name| fleet.group(it).is_some_and(|it| it.durable == Some(true));
        let is_in_memory =
            |note: &SavedNote| note.legible().is_some_and(|it| !it.configuration.durable);
        sizes.retain(|group, _| {
            let has_no_log = state.notes.get(group).is_some_and(|it| {
                is_in_memory(it) || !self.dir.stores.has_written_checkpoint(group)
            });
            let counts = is_wanted(group) && has_no_log;
            if let Some(id) = state.find_even_if_leaving(group).filter(|_| !counts) {
                state.node.allow_first_log(self.hold.now(), id, false);
            }
            counts
        });
        let changed = state.changed_notes(cursor).into_iter();
        for group in
            changed.filter(|it| state.notes.get(it).is_some_and(is_in_memory) && is_wanted(it))
        {
            sizes.entry(group).or_insert(Size { bytes: None, measure_at: Instant::now() });
        }
        Some(())
    }

    fn fleet(&self) -> Arc<Fleet> {
        self.fleet.borrow().clone()
    }

    /// The sizes that are known.
    fn measure(&self, sizes: &mut BTreeMap<Name, Size>) -> Option<BTreeMap<Name, u64>> {
        let (mut state, now, mut known) = (self.hold.lock()?, Instant::now(), BTreeMap::new());
        for (group, size) in sizes {
            let Some(id) = state.find_even_if_leaving(group) else { continue };
            if let Some(bytes) = state.node.take_state_bytes(id) {
                *size = Size { bytes: Some(bytes), measure_at: now + MEASURE_AGAIN_AFTER[1] };
            } else if now >= size.measure_at {
                size.measure_at = now + MEASURE_AGAIN_AFTER[0];
                state.node.measure_state(self.hold.now(), id);
            }
            known.extend(size.bytes.map(|it| (group.clone(), it.max(state.snapshot_bytes(group)))));
        }
        Some(known)
    }

    async fn review(&self, sizes: &mut BTreeMap<Name, Size>) -> Option<()> {
        let (known, dir) = (self.measure(sizes)?, self.dir.clone());
        let all_bytes = known.clone();
        let lacks_room = !known.is_empty()
            && tokio::task::spawn_blocking(move || dir.lacks_room_for_logs(&all_bytes))
                .await
                .ok()?;
        self.dir.stores.set_without_room(known.keys().filter(|_| lacks_room).cloned().collect());
        let mut state = self.hold.lock()?;
        for group in known.keys() {
            if let Some(id) = state.find_even_if_leaving(group) {
                state.node.allow_first_log(self.hold.now(), id, !lacks_room);
            }
        }
        Some(())
    }
}
