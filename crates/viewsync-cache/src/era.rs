//! Keeps what is left of an abandoned refill out of a later halt. An open group takes no refill at all.
//!
//! A broken connection can deliver its commands minutes later. Its [`REFILL`](crate::refill) names an epoch, but a
//! group can halt twice in one. So a group's life is divided into eras, each of which begins with a loss or
//! with a `RESUME`, and the operator may write only on a connection that was opened in the present one.
//!
//! The client's server judges the connection's age, and its batch names the era that it judged by. An owner
//! that is in another turns the batch back, so it does not matter how long a batch is on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use viewsync::{Epoch, Name};

use crate::op::{Reply, error};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct EraId {
    /// The latest epoch that may have lost data.
    #[n(0)]
    lost_in: Option<Epoch>,
    #[n(1)]
    resumes: u64,
}

/// An era as one server tells it to another. The age leaves out the time in transit, so the era
/// seems to have begun later than it did, which is the safe side.
#[derive(Clone, Copy, Serialize, Deserialize, Encode, Decode)]
pub struct EraAge {
    #[n(0)]
    pub id: EraId,
    #[n(1)]
    pub age: Duration,
}

#[derive(Clone, Copy)]
pub struct Era {
    pub id: EraId,
    began: Instant,
}

impl Default for Era {
    fn default() -> Era {
        Era { id: EraId::default(), began: Instant::now() }
    }
}

impl Era {
    pub fn of_loss(epoch: Epoch) -> Era {
        Era { id: EraId { lost_in: Some(epoch), resumes: 0 }, began: Instant::now() }
    }

    pub fn next(self) -> Era {
        let id = EraId { resumes: self.id.resumes.wrapping_add(1), ..self.id };
        Era { id, began: Instant::now() }
    }

    pub fn heard(EraAge { id, age }: EraAge) -> Era {
        let now = Instant::now();
        Era { id, began: now.checked_sub(age).unwrap_or(now) }
    }

    pub fn age(self) -> EraAge {
        EraAge { id: self.id, age: self.began.elapsed() }
    }
}

/// What the owners of a group's keys have told this server.
#[derive(Clone, Copy, Default)]
pub struct KnownEra {
    pub id: EraId,
    began: Option<Instant>,
    /// When the latest batch that was served in it was sent. Any other era begins after that, even
    /// if this server's clock has stood still since.
    lasted_until: Option<Instant>,
}

impl KnownEra {
    pub fn hear(&mut self, heard: EraAge) {
        if heard.id != self.id {
            self.id = heard.id;
            self.began = self.began.max(self.lasted_until).max(Some(Era::heard(heard).began));
        }
    }

    pub fn note_served(&mut self, id: EraId, sent_at: Instant) {
        if id == self.id {
            self.lasted_until = self.lasted_until.max(Some(sent_at));
        }
    }

    pub fn began_after(&self, opened: Instant) -> bool {
        self.began.is_some_and(|began| began >= opened)
    }
}

/// When a connection was opened. For a group that it has itself resumed, it counts as opened then.
pub struct Opened {
    at: Instant,
    resumed: BTreeMap<Name, Instant>,
    /// As the operator.
    pub has_written: bool,
}

impl Opened {
    pub fn now() -> Opened {
        Opened { at: Instant::now(), resumed: BTreeMap::new(), has_written: false }
    }

    pub fn note_resumed(&mut self, group: &Name) {
        self.resumed.insert(group.clone(), Instant::now());
    }

    pub fn for_group(&self, group: &Name) -> Instant {
        *self.resumed.get(group).unwrap_or(&self.at)
    }
}

pub fn outdated_error(group: &Name) -> Reply {
    error(format!(
        "ERR group {group} has had a loss or a RESUME since this connection was opened, so the \
         command may belong to an abandoned refill: see `viewsync status {group}`, and connect again"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_has_written_is_outdated_though_its_servers_clock_stood_still() {
        let (mut known, opened) = (KnownEra::default(), Instant::now());
        known.note_served(known.id, Instant::now());
        assert!(!known.began_after(opened));
        known.hear(EraAge { id: Era::default().next().id, age: Duration::from_secs(3600) });
        assert!(known.began_after(opened));
    }
}
