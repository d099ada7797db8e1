//! One connection.

use super::datagrams::state::Datagrams;
use super::loss::{Tally, Totals};
use super::output::Output;
use crate::format::Format;
use crate::name::Name;
use crate::time::Uptime;
use crate::wire::{Deframer, Hello};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Dialling,
    AwaitingHello,
    /// Hellos have crossed, but the connection that it would replace may still work.
    Unproven,
    Open,
    /// Turned away, but kept for a moment so that our hello reaches the peer and tells it why.
    Lingering,
}

pub(super) struct Connection {
    pub stage: Stage,
    /// Whom we dialled, or whose certificate or hello came.
    pub peer: Option<Name>,
    /// The peer's process: from its hello or, before that, the last one known when we dialled.
    pub process: Option<u64>,
    pub dialled: bool,
    /// It is to be replaced, however well it works.
    pub is_outdated: bool,
    /// The server that relays it.
    pub via: Option<Name>,
    pub generation: u64,
    /// The newest that both ends have, once the peer's hello has come.
    pub format: Format,
    /// The caller's hello, while it is unproven.
    pub hello: Option<Hello>,
    /// When our hello was sent, until the peer has shown that it has read it.
    pub greeted_at: Option<Uptime>,
    /// When it is closed, unless it is open by then.
    pub deadline: Uptime,
    pub tally: Tally,
    /// Its totals at the last sample, and when the next may be taken.
    pub counted: Totals,
    pub sample_at: Uptime,
    /// How many segments had been sent again when the peer was last pinged.
    pub retransmitted_before_ping: u32,
    pub deframer: Deframer,
    pub output: Output,
    pub datagrams: Datagrams,
}
