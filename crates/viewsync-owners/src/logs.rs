//! What every member and learner holds beside the application's state. It begins each snapshot.

use bytes::Bytes;
use viewsync_proto::ViewId;

use crate::log::Log;
use crate::stored;

#[derive(Default)]
pub(super) struct Logs {
    pub view: ViewId,
    pub by_partition: Vec<Log>,
}

impl Logs {
    pub fn encode(&self) -> Bytes {
        let by_partition = self.by_partition.iter().map(Log::to_stored).collect();
        stored::Logs { view: self.view, by_partition }.to_bytes()
    }

    pub fn decode(encoded: &[u8], room_bytes: usize) -> Result<Logs, Box<dyn std::error::Error>> {
        let stored::Logs { view, by_partition } = stored::Logs::from_bytes(encoded, room_bytes)?;
        let logs: Option<Vec<_>> = by_partition.into_iter().map(Log::from_stored).collect();
        let logs = logs.filter(|it| it.len() <= usize::from(u8::MAX) + 1);
        let by_partition = logs.ok_or("no member could have had its logs")?;
        let fits = by_partition.iter().map(Log::bytes).sum::<usize>() <= room_bytes;
        Ok(fits.then_some(Logs { view, by_partition }).ok_or(stored::TOO_LARGE)?)
    }

    /// A learner does not know how many partitions there are.
    pub fn reach(&mut self, partition: usize) -> &mut Log {
        if self.by_partition.len() <= partition {
            self.by_partition.resize_with(partition + 1, Log::default);
        }
        &mut self.by_partition[partition]
    }
}
