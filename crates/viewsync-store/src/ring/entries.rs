//! What a batch holds, and whose turn it is to be in one.
//!
//! ```text
//! batch = entry*
//! entry = lane:u32 number:u64 length:u32 record
//! ```

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, BufMut, Bytes};

use super::sectors::Payloads;

const HEAD_BYTES: usize = 16;

/// Called once all of an append is synced. It is dropped if the ring will never say so.
pub type Done = Box<dyn FnOnce() + Send>;

/// What a record takes in a batch.
pub(crate) fn bytes_for(record: &[u8]) -> usize {
    HEAD_BYTES + record.len()
}

enum Item {
    Record(u64, Bytes),
    End(Done),
}

struct Queue {
    lane: u32,
    items: VecDeque<Item>,
    bytes: usize,
}

/// The appends that wait for a write. Lanes take turns, so that a flood does not hold up a quiet group.
#[derive(Default)]
pub(super) struct Queues(VecDeque<Queue>);

/// What one write has taken. Its writer keeps it for the next.
#[derive(Default)]
pub(super) struct Taken {
    entries: Vec<(u32, u64, Bytes)>,
    pub bytes: usize,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|it| it.bytes).sum()
    }

    pub fn bytes_of(&self, lane: u32) -> usize {
        self.0.iter().find(|it| it.lane == lane).map_or(0, |it| it.bytes)
    }

    pub fn push(&mut self, lane: u32, first: u64, records: &[Bytes], done: Done) {
        let at = self.0.iter().position(|it| it.lane == lane).unwrap_or_else(|| {
            self.0.push_back(Queue { lane, items: VecDeque::new(), bytes: 0 });
            self.0.len() - 1
        });
        let Queue { items, bytes, .. } = &mut self.0[at];
        *bytes += records.iter().map(|it| bytes_for(it)).sum::<usize>();
        items.reserve(records.len() + 1);
        items.extend((first..).zip(records).map(|(number, it)| Item::Record(number, it.clone())));
        items.push_back(Item::End(done));
    }

    pub fn forget(&mut self, lane: u32) {
        self.0.retain(|it| it.lane != lane);
    }

    /// Begins no record once a lane has `turn_bytes`, or all have `write_bytes`. Returns the appends that end here.
    pub fn take(&mut self, taken: &mut Taken, turn_bytes: usize, write_bytes: usize) -> Vec<Done> {
        let mut ended = Vec::new();
        for _ in 0..self.0.len() {
            let limit = write_bytes.min(taken.bytes + turn_bytes);
            if taken.bytes >= limit {
                break;
            }
            let mut queue = self.0.pop_front().expect("it was counted");
            while let Some(item) = queue.items.pop_front() {
                match item {
                    Item::End(done) => ended.push(done),
                    Item::Record(number, record) if taken.bytes < limit => {
                        taken.bytes += bytes_for(&record);
                        queue.bytes -= bytes_for(&record);
                        taken.entries.push((queue.lane, number, record));
                    }
                    later => {
                        queue.items.push_front(later);
                        self.0.push_back(queue);
                        break;
                    }
                }
            }
        }
        ended
    }
}

impl Taken {
    /// Leaves it empty.
    pub fn move_to(&mut self, batch: &mut Payloads) {
        for (lane, number, record) in self.entries.drain(..) {
            let mut head = [0; HEAD_BYTES];
            let mut fields = &mut head[..];
            fields.put_u32_le(lane);
            fields.put_u64_le(number);
            fields.put_u32_le(record.len() as u32);
            batch.put(&head);
            batch.put(&record);
        }
        self.bytes = 0;
    }
}

/// Each lane's records, with their numbers.
pub(super) type Lanes = BTreeMap<u32, Vec<(u64, Bytes)>>;

/// Adds a batch's entries. `None` if they end in the middle of one.
pub(super) fn parse(mut batch: Bytes, lanes: &mut Lanes) -> Option<()> {
    while !batch.is_empty() {
        let (lane, number) = (batch.try_get_u32_le().ok()?, batch.try_get_u64_le().ok()?);
        let length = batch.try_get_u32_le().ok().filter(|&it| it as usize <= batch.len())?;
        lanes.entry(lane).or_default().push((number, batch.split_to(length as usize)));
    }
    Some(())
}
