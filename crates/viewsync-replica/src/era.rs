//! Keeps what is left of an abandoned refill out of a later halt. An open group takes no refill at all.
//!
//! A broken connection can deliver its commands minutes later. Its `REFILL` names an epoch, but a
//! group can halt twice in one. So a group's life is divided into eras, each of which begins with a loss, a `HALT` or
//! a `RESUME`, and the operator may write only on a connection that was opened in the present one.
//!
//! The client's server judges the connection's age, and its batch names the era that it judged by. An owner
//! that is in another leaves the write undone, so it does not matter how long a batch is on its way.
//!
//! A proxy can hold back the opening too. So each `HALT` also changes the epoch that a refill must name.
//!
//! A restore needs more, since it opens the group on the strength of what it has written and checked. So each `HALT`
//! is given a number, and a connection that refills its own halt is refused once any other has written or halted.

use std::time::Duration;

use minicbor::{Decode, Encode};
use viewsync_proto::{Epoch, Time};

use crate::Replica;

/// Which halt an operator's writes are meant for.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Operator {
    #[n(0)]
    pub(crate) refill: Option<Epoch>,
    #[n(1)]
    pub(crate) era: EraId,
    /// The connection was opened before that era began.
    #[n(2)]
    pub(crate) is_outdated: bool,
    /// The number of the `HALT` that the connection sent itself, if that is the halt that it refills.
    #[n(3)]
    pub(crate) own_halt: Option<u64>,
    /// It has come from or through a server that is not on the group's roster, so it gives no rights.
    #[n(4)]
    pub(crate) is_from_outside: Option<bool>,
    /// It is the owner's own router, which has found another group serving the same keys. It is not encoded.
    #[cbor(skip)]
    pub(crate) has_rival: bool,
}

impl Operator {
    /// For a `HALT` that is carried out whatever the group holds. No other process can give that.
    pub fn beside_a_rival() -> Operator {
        let (refill, era, is_outdated, own_halt, is_from_outside) = Default::default();
        Operator { refill, era, is_outdated, own_halt, is_from_outside, has_rival: true }
    }

    /// Only a client's own server checks the token, and only the word of the group's own servers counts.
    pub fn note_outsider(&mut self) {
        self.is_from_outside = Some(true);
    }

    /// For a connection that may have halted the group itself. See [`halt_number`].
    pub fn after_halt(self, number: Option<u64>) -> Operator {
        Operator { own_halt: number.filter(|_| self.refill.is_some()), ..self }
    }
}

pub(crate) fn halt_reply(number: u64) -> Vec<u8> {
    format!("+OK {number}\r\n").into_bytes()
}

/// The number in an owner's reply to an order, if that was a `HALT`.
pub fn halt_number(reply: &[u8]) -> Option<u64> {
    str::from_utf8(reply.strip_prefix(b"+OK ")?).ok()?.trim_end().parse().ok()
}

/// What a `HALT` adds to [`EraId::orders`]. A state of 0.2.0 has not counted them, and must not reach the same
/// number by counting a `RESUME`.
const HALT_STEP: u64 = 1 << 32;

#[derive(Debug, Clone, Copy, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct EraId {
    /// The latest epoch that may have lost data.
    #[n(0)]
    lost_in: Option<Epoch>,
    /// Counts each `RESUME` and `HALT` since then.
    #[n(1)]
    orders: u64,
}

/// An era as one server tells it to another. The age leaves out the time in transit or on disk, so the era
/// seems to have begun later than it did, which is the safe side.
#[derive(Debug, Clone, Copy, Default, Encode, Decode)]
#[cbor(map)]
pub struct EraAge {
    #[n(0)]
    id: EraId,
    #[n(1)]
    age: Duration,
}

/// An era, and when it had that age.
#[derive(Clone, Copy, Default)]
pub(crate) struct Era(EraAge, Time);

impl Era {
    pub fn of_loss(epoch: Epoch, now: Time) -> Era {
        Era(EraAge { id: EraId { lost_in: Some(epoch), orders: 0 }, age: Duration::ZERO }, now)
    }

    pub fn next(self, now: Time) -> Era {
        self.numbered(self.id().orders.wrapping_add(1), now)
    }

    pub fn numbered(self, orders: u64, now: Time) -> Era {
        Era(EraAge { id: EraId { orders, ..self.id() }, age: Duration::ZERO }, now)
    }

    /// Stands in for one that may have missed a `HALT`. No router has heard of it, so every connection is too old.
    pub fn after_an_unknown_halt(self, now: Time) -> Era {
        self.numbered(1 << 63 | now.as_micros(), now)
    }

    /// It also rises with the epoch's age, since a state that has been through release 0.2.0 has lost its count.
    pub fn next_halt_number(self, epoch_age_ms: u64) -> u64 {
        let by_the_clock = epoch_age_ms / 250 % (1 << 30) * HALT_STEP;
        self.id().orders.max(by_the_clock).wrapping_add(HALT_STEP)
    }

    /// It is 0 after a loss, and higher after each `HALT`.
    pub fn halts(self) -> u64 {
        self.id().orders / HALT_STEP
    }

    pub fn heard(age: EraAge, now: Time) -> Era {
        Era(age, now)
    }

    pub fn lost_in(self) -> Option<Epoch> {
        self.id().lost_in
    }

    pub fn id(self) -> EraId {
        self.0.id
    }

    pub fn age(self, now: Time) -> EraAge {
        EraAge { age: self.0.age.saturating_add(now - self.1), ..self.0 }
    }
}

impl Replica {
    /// The group's latest epoch that may have lost data.
    pub fn lost_in(&self) -> Option<Epoch> {
        self.state.era.lost_in()
    }
}

/// What a group's owners have told a router of its era.
#[derive(Debug, Clone, Copy, Default)]
pub struct KnownEra {
    id: EraId,
    began: Option<Time>,
    /// When the latest batch that was served in it was sent. Any other era begins after that, even
    /// if this server's clock has stood still since.
    lasted_until: Option<Time>,
}

impl KnownEra {
    /// Call it for each [`Answer::Replies`](crate::Answer::Replies), with the time when that attempt was sent.
    pub fn hear(&mut self, heard: EraAge, sent_at: Time, now: Time) {
        if heard.id == self.id {
            self.lasted_until = self.lasted_until.max(Some(sent_at));
        } else {
            self.id = heard.id;
            self.began = self.began.max(self.lasted_until).max(Some(now - heard.age));
        }
    }

    /// Whether a connection that was opened then is too old for the operator to write on.
    pub fn began_after(&self, opened: Time) -> bool {
        self.began.is_some_and(|began| began >= opened)
    }

    /// Describes an operator's connection, afresh for each new batch. `refill` is the epoch that it has named for
    /// this group. A connection that has itself resumed the group counts as opened then.
    pub fn operator(&self, opened: Time, refill: Option<Epoch>) -> Operator {
        let is_outdated = self.began_after(opened);
        Operator {
            refill,
            era: self.id,
            is_outdated,
            own_halt: None,
            is_from_outside: None,
            has_rival: false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_has_written_is_outdated_though_its_servers_clock_stood_still() {
        let (mut known, opened) = (KnownEra::default(), Time::from_micros(1 << 40));
        known.hear(EraAge::default(), opened, opened);
        assert!(!known.began_after(opened));
        let id = Era::default().next(opened).id();
        known.hear(EraAge { id, age: Duration::from_secs(3600) }, opened, opened);
        assert!(known.began_after(opened));
    }
}
