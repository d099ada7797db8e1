//! Frames that take long to cross. A ping may be waiting behind one, so neither end takes that for silence.

use std::time::Duration;

use super::Links;
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{FRAME_STOPPED_AFTER, SETTLES_IN};
use crate::wire::{Frame, Head};

/// How often a peer is told that a long frame of its own is still arriving.
const REASSURE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct SlowFrames {
    /// When the frame that is arriving began to, and when its author was last told so.
    began_at: Uptime,
    reassured_at: Uptime,
    /// When a slow frame last moved on the open connection, in either direction.
    pub moved_at: Option<Uptime>,
    /// Whether a pong has come behind one since the connection settled.
    pub has_carried_one: bool,
}

impl SlowFrames {
    pub fn is_moving(&self, now: Uptime) -> bool {
        self.moved_at.is_some_and(|at| now - at < FRAME_STOPPED_AFTER)
    }

    /// A new connection would begin the frame again, so each gets to finish one. Another path may then be tried,
    /// or a thin one would be kept for as long as it is busy.
    pub fn left_alone_until(&self, now: Uptime) -> Option<Uptime> {
        let is_first = self.is_moving(now) && !self.has_carried_one;
        self.moved_at.filter(|_| is_first).map(|at| at + FRAME_STOPPED_AFTER)
    }
}

impl Links {
    /// A read has ended inside a frame, which `goes_on` from the read before or has just begun.
    ///
    /// Its author's ping may be waiting behind it, so the author is told. A guest hears nothing else, and
    /// is told at once. Others are told only of a frame that is slow, so that they can let it finish.
    pub(super) fn hear_part_of_frame(&mut self, now: Uptime, server: &Name, goes_on: bool) {
        let Some(peer) = self.peers.get_mut(server) else { return };
        if !goes_on {
            peer.frames.began_at = now;
        }
        // The next part may be a round trip away, and this word is as late by the time that it arrives.
        // But a new connection is left alone while frames move, and its path may be one to go around.
        let distance =
            peer.fastest.filter(|_| now - peer.opened_at >= SETTLES_IN).unwrap_or_default();
        let is_slow = now - peer.frames.began_at + 2 * distance >= self.timing.tick;
        let gap = REASSURE_EVERY - distance.min(REASSURE_EVERY / 2);
        if is_slow {
            peer.frames.moved_at = Some(now);
        }
        if (is_slow || peer.is_guest) && now - peer.frames.reassured_at >= gap {
            peer.frames.reassured_at = now;
            self.send(server, Frame::new(&Head::Receiving));
        }
    }

    pub(super) fn handle_receiving(&mut self, now: Uptime, server: &Name) {
        self.peers.get_mut(server).into_iter().for_each(|peer| peer.frames.moved_at = Some(now));
    }
}
