//! Lets any member answer the requests that make no edit, linearizably and with no lease.
//!
//! A member puts requests on a *ticket*, and asks the owner for a *mark*: how far the log is settled. The owner first
//! proves that its view and its term were still current after the question came. So the mark covers every answer that
//! anybody had given before those requests arrived. The member applies its log that far, and runs them on a state that
//! holds nothing unsettled. So every later mark covers these answers too. `spec/marks.pml` is the model.
//!
//! Whatever cannot be answered so goes to the owner, which is always safe. That is the one way out of every failure.

mod asks;
mod tickets;

use minicbor::{Decode, Encode};
use viewsync_owners::{NOTICE_TAG, Network, Term};
use viewsync_proto::{Name, tagged};

pub use self::asks::Asks;
pub use self::tickets::Tickets;
use crate::batch::Replies;
use crate::deadlines::MarkTime;
use crate::interface::Position;

const TAG: u8 = NOTICE_TAG + 2;

/// What a member has made of some runs.
#[derive(Debug, Default)]
pub struct LocalAnswer {
    /// These may go to the clients.
    pub replies: Replies,
    /// They rest on exactly the changes up to here.
    pub position: Position,
    /// The runs whose next request needs the owner, in order. Any other that is unfinished may be tried here again.
    pub for_owner: Vec<usize>,
}

/// They are sent only in a view of format 8 or later. Either may be lost.
#[derive(Debug, Encode, Decode)]
pub enum Notice {
    #[n(0)]
    Ask(#[n(0)] Ticket),
    /// With no mark, the ticket's requests are for the owner.
    #[n(1)]
    Reply(#[n(0)] Ticket, #[n(1)] Option<Mark>),
}

#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct Ticket {
    #[n(0)]
    term: Term,
    /// Each process counts its own. No two processes of a server are in one view.
    #[n(1)]
    number: u64,
}

#[derive(Debug, Clone, Copy, Encode, Decode)]
pub struct Mark {
    /// In the log of its ticket's term.
    #[n(0)]
    index: u64,
    #[n(1)]
    time: Option<MarkTime>,
}

impl Notice {
    pub fn decode(notice: &[u8]) -> Option<Notice> {
        minicbor::decode(notice.strip_prefix(&[TAG])?).ok()
    }

    fn tell(self, network: &mut dyn Network, to: &Name) {
        network.tell(to, tagged::append(vec![TAG], &self).into());
    }
}
