//! The latest requests that waited long for their replies, for `SLOWLOG`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::Time;

/// These three, and the threshold at first, are Redis's.
pub const ENTRIES: usize = 128;
const WORDS: usize = 32;
const WORD_BYTES: usize = 128;
/// In an overload every request is slow, and to copy each would add to the load.
const ENTRIES_A_SECOND: u32 = 1000;

#[derive(Debug, Clone)]
pub struct SlowLog {
    /// With `None`, nothing is logged.
    pub threshold: Option<Duration>,
    /// The newest is first.
    pub entries: VecDeque<Entry>,
    next_id: i64,
    second_began: Time,
    in_this_second: u32,
}

#[derive(Debug, Clone)]
pub struct Entry {
    pub id: i64,
    pub unix_seconds: u64,
    pub took: Duration,
    pub words: Vec<Bytes>,
    pub address: String,
    pub client_name: Bytes,
    /// Those of its named user, which include the name.
    pub rules: Option<Vec<u8>>,
}

impl Default for SlowLog {
    fn default() -> SlowLog {
        let (entries, next_id, second_began, in_this_second) = Default::default();
        SlowLog {
            threshold: Some(Duration::from_millis(10)),
            entries,
            next_id,
            second_began,
            in_this_second,
        }
    }
}

impl SlowLog {
    /// The id of the entry that is to be made for a request that has just ended, if any is.
    #[inline]
    pub fn admit(&mut self, started: Time, now: Time) -> Option<i64> {
        self.threshold.filter(|it| now - started >= *it)?;
        if now - self.second_began >= Duration::from_secs(1) {
            (self.second_began, self.in_this_second) = (now, 0);
        }
        // The ids count those that are left out too.
        self.next_id += 1;
        self.in_this_second = self.in_this_second.saturating_add(1);
        (self.in_this_second <= ENTRIES_A_SECOND).then_some(self.next_id - 1)
    }

    pub fn add(&mut self, entry: Entry) {
        self.entries.truncate(ENTRIES - 1);
        self.entries.push_front(entry);
    }
}

/// As Redis shortens them.
pub fn shortened(words: &[&[u8]]) -> Vec<Bytes> {
    let kept = if words.len() > WORDS { WORDS - 1 } else { words.len() };
    let short = words[..kept].iter().map(|word| match word.split_at(word.len().min(WORD_BYTES)) {
        (whole, []) => whole.to_vec(),
        (start, rest) => [start, format!("... ({} more bytes)", rest.len()).as_bytes()].concat(),
    });
    let more =
        (kept < words.len()).then(|| format!("... ({} more arguments)", words.len() - kept).into());
    short.chain(more).map(Bytes::from).collect()
}
