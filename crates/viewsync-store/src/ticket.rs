//! How a log's end mark names the ring that has the log's later records.

use std::fmt;

/// A log's place in a ring.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub ring: u32,
    /// Drawn afresh each time that a log joins.
    pub lane: u32,
    /// The lane's records with lower numbers are in the log.
    pub count: u64,
}

impl Ticket {
    /// The one in a file's kind, if that is an end mark's, and has not been set aside.
    pub fn in_kind(kind: &str) -> Option<Ticket> {
        let ["end", _log, _reach, _stamp, place, count] = Vec::from_iter(kind.split('-'))[..]
        else {
            return None;
        };
        let (ring, lane) = place.split_at_checked(8)?;
        let [ring, lane] = [ring, lane].map(|it| u32::from_str_radix(it, 16).ok());
        Some(Ticket { ring: ring?, lane: lane?, count: u64::from_str_radix(count, 16).ok()? })
    }
}

/// As it ends a mark's name.
impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "-{:08x}{:04x}-{:08x}", self.ring, self.lane, self.count)
    }
}
