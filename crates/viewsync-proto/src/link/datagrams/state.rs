//! How far one connection has come towards datagrams.

use super::channel::Channel;
use super::trigger::Trigger;
use crate::wire::Deframer;

/// A random number from one end of a connection. Both ends' go into the keys of its datagrams.
pub type Salt = [u64; 2];

#[derive(Default)]
pub(in crate::link) struct Datagrams {
    pub(super) trigger: Trigger,
    pub(super) has_lost: bool,
    pub(super) theirs: Option<Salt>,
    /// Once this end has made its offer.
    pub(super) channel: Option<Box<Channel>>,
    pub(super) deframer: Deframer,
    /// Whether the driver has been told to poll the channel.
    pub(super) announced: bool,
}

impl Datagrams {
    pub fn announce(&mut self) -> bool {
        !std::mem::replace(&mut self.announced, true)
    }
}
