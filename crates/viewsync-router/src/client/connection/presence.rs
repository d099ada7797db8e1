//! Whether a client is still there, which only a look at its socket can say.
//!
//! A hang-up travels behind all that the client has sent, so a full socket keeps it out. After a flood of input a look
//! therefore counts only once the rest has been read, or a whole window of it.

use viewsync_proto::Time;

use super::{Connection, Context, Halt, Outcome, Stage};
use crate::limits::{FULL_SOCKET_BYTES, WINDOW_BYTES};
use crate::timing::{FLOOD_ENDS_AFTER, LONGEST_FLOOD, TICK};

#[derive(Default)]
pub struct Presence {
    look: Look,
    /// When its socket may last have been full, and when the input that has followed that last went on.
    flood: Option<(Time, Time)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Look {
    #[default]
    Unwanted,
    Wanted,
    UnderWay,
    /// The look that was taken then did not count.
    ReadingOn(Time),
    Taken,
}

impl Presence {
    /// The next use needs a new look.
    pub fn spend(&mut self) {
        self.look = Look::Unwanted;
    }

    /// So much has been read, or is waiting to be.
    pub fn note_input(&mut self, now: Time, bytes: usize, is_behind: bool) {
        if bytes >= FULL_SOCKET_BYTES || is_behind {
            self.flood = Some((now, now));
        } else if let Some((full_at, last)) = self.flood {
            let lasts = now - last < FLOOD_ENDS_AFTER && now - full_at < LONGEST_FLOOD;
            self.flood = lasts.then_some((full_at, if bytes > 0 { now } else { last }));
        }
    }
}

impl Connection {
    /// Succeeds once the client has been seen, since the last look was [spent](Presence::spend).
    pub(super) fn await_presence(&mut self, cx: &mut Context) -> Outcome {
        match self.presence.look {
            _ if self.stage > Stage::Open => self.give_up(),
            Look::Taken => return Ok(()),
            Look::Wanted | Look::UnderWay => {}
            Look::ReadingOn(at) if cx.net.clock.running - at < TICK / 2 => {}
            Look::Unwanted | Look::ReadingOn(_) => {
                self.presence.look = Look::Wanted;
                crate::client::wake(cx.net, self);
            }
        }
        Err(Halt::Later)
    }

    /// Whether it is to be read from although its command is put off.
    pub fn reads_on(&self) -> bool {
        matches!(self.presence.look, Look::ReadingOn(_)) && self.input.len() < WINDOW_BYTES
    }

    /// Whether its driver is to measure its socket now.
    pub fn take_need_of_measure(&mut self) -> bool {
        if self.presence.look == Look::Wanted {
            self.presence.look = Look::UnderWay;
            return true;
        }
        self.place.take_need_of_measure()
    }

    /// Its socket has been measured. Returns whether anything was waiting for that.
    pub fn note_presence(&mut self, now: Time, unread_bytes: usize, has_hung_up: bool) -> bool {
        if self.presence.look != Look::UnderWay {
            return false;
        }
        self.presence.note_input(now, unread_bytes, false);
        let behind = self.input.len() + unread_bytes;
        let may_hide = self.presence.flood.is_some() && (1..WINDOW_BYTES).contains(&behind);
        self.presence.look = if may_hide { Look::ReadingOn(now) } else { Look::Taken };
        if has_hung_up {
            self.give_up();
        }
        true
    }

    /// No more commands start.
    pub(super) fn give_up(&mut self) {
        self.stage = if self.stage == Stage::Aborted { Stage::Aborted } else { Stage::Finishing };
    }
}
