//! Checks that what a member's sends are told agrees with what its application is told.
//!
//! A send is answered at once, and the event that explains the answer may be waiting in a queue. So
//! each surprising answer is a debt, which a later event has to pay.

use viewsync_proto::{Refusal, ViewId};

use crate::agenda::{Micros, SECOND};
use crate::violation::{Checked, require};

/// How long the explanation may take to reach an application that is keeping up.
const GRACE: Micros = SECOND;

/// The debts of one stay.
#[derive(Default)]
pub(crate) struct Refusals {
    in_minority: bool,
    /// Since when a refusal has been waiting for `Minority`, or an accepted send for `Primary`.
    unexplained_since: Option<Micros>,
    /// A send was told that this member is none, so it must install nothing more.
    disowned: bool,
    /// The latest view that a send was told had ended.
    ended: Option<ViewId>,
}

impl Refusals {
    pub fn in_minority(&self) -> bool {
        self.in_minority
    }

    pub fn accepted(&mut self, now: Micros) {
        if self.in_minority {
            self.unexplained_since.get_or_insert(now);
        }
    }

    pub fn refused(&mut self, now: Micros, why: Refusal, tie: Option<ViewId>) -> Checked {
        match why {
            Refusal::Minority if self.in_minority => self.unexplained_since = None,
            Refusal::Minority => self.unexplained_since = self.unexplained_since.or(Some(now)),
            Refusal::DiskFull => {}
            Refusal::NotMember => self.disowned = true,
            Refusal::ViewEnded => {
                require!(
                    tie.is_some(),
                    "refused-for-cause",
                    "an untied send is told its view ended"
                );
                self.ended = self.ended.max(tie);
            }
        }
        Ok(())
    }

    pub fn told_minority(&mut self, in_minority: bool) {
        if self.in_minority != in_minority {
            (self.in_minority, self.unexplained_since) = (in_minority, None);
        }
    }

    pub fn told_view(&mut self, view: ViewId) -> Checked {
        require!(
            !self.disowned,
            "refused-for-cause",
            "a send was refused as no member's before {view}"
        );
        self.told_minority(false);
        Ok(())
    }

    pub fn told_excluded(&self) -> Checked {
        let paid = self.in_minority || self.unexplained_since.is_none();
        require!(
            paid,
            "refused-for-cause",
            "a stay ends without word of the minority that refused"
        );
        Ok(())
    }

    /// The process or its application was held up, which excuses a late explanation.
    pub fn excuse(&mut self, now: Micros) {
        self.unexplained_since = self.unexplained_since.map(|_| now);
    }

    /// The application has taken every event that there is.
    pub fn caught_up(&self, now: Micros) -> Checked {
        let overdue = self.unexplained_since.is_some_and(|since| now > since + GRACE);
        if self.in_minority {
            require!(!overdue, "minority-refuses", "a send was accepted in a lasting minority");
        }
        require!(!overdue, "refused-for-cause", "a send was refused for a minority never reported");
        Ok(())
    }

    pub fn finished(&self, view: ViewId) -> Checked {
        let paid = !self.disowned && self.unexplained_since.is_none();
        require!(paid, "refused-for-cause", "a member finishes with a refusal unexplained");
        require!(self.ended != Some(view), "refused-for-cause", "{view} was said to have ended");
        Ok(())
    }
}
