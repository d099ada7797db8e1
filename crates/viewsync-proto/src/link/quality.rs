//! The running estimate of what one path loses. [`super::loss`] feeds it, and judges by it.

use std::ops::Range;
use std::time::Duration;

use crate::time::Uptime;

/// An estimate stands for about so many of the latest segments.
const SEGMENTS_REMEMBERED: f32 = 128.0;
/// Without traffic it fades, or an idle path would be known for ever by one bad minute.
const HALVES_IN: Duration = Duration::from_secs(30);
/// One sample counts for so many segments and so many losses at most. A short cut loses a whole window at once,
/// and only loss that goes on may add up.
const MOST_SEGMENTS: u32 = 16;
const MOST_LOSSES: f32 = 4.0;

/// How the direct path to a peer treats packets, next to this server's other paths.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Quality {
    #[default]
    Sound,
    /// It stands out. That keeps a server from joining or relaying, but costs no member its place.
    Doubtful,
    Lossy,
}

/// A share of packets, as of some time.
#[derive(Clone, Copy, Default)]
struct Estimate(f32, Uptime);

impl Estimate {
    fn at(self, now: Uptime) -> f32 {
        match self.0 {
            0.0 => 0.0,
            share => share * (-(now - self.1).div_duration_f32(HALVES_IN)).exp2(),
        }
    }
}

/// What is known of the direct path to one peer. It outlasts connections, and the peer's processes.
#[derive(Default)]
pub(super) struct Loss {
    outbound: Estimate,
    inbound: Estimate,
    /// When either last rose.
    pub lost_at: Uptime,
    /// How many packets of tests it gets even if it seems sound.
    pub packets_due: u8,
    /// When its tests use bare pings.
    pub gentle: Range<Uptime>,
    pub quality: Quality,
}

impl Loss {
    /// The share that the worse direction loses.
    pub fn share(&self, now: Uptime) -> f32 {
        self.outbound.at(now).max(self.inbound.at(now))
    }

    /// For a pong: how many of a thousand packets to the peer are lost, if any.
    pub fn to_tell(&self, now: Uptime) -> Option<u16> {
        Some((self.outbound.at(now) * 1000.0) as u16).filter(|&it| it > 0)
    }

    pub fn count(&mut self, now: Uptime, sent: u32, lost: u32) {
        let weight = sent.min(MOST_SEGMENTS) as f32;
        // The repair of one cut can span samples, but hardly anything new is sent meanwhile.
        let lost = lost.min(sent.saturating_sub(lost) + 1) as f32;
        let losses = (lost * weight / sent as f32).min(MOST_LOSSES).min(weight);
        let before = self.outbound.at(now);
        self.outbound = Estimate(before + (losses - before * weight) / SEGMENTS_REMEMBERED, now);
        if self.outbound.0 > before {
            self.lost_at = now;
        }
    }

    pub fn hear(&mut self, now: Uptime, per_mille: u16) {
        let share = f32::from(per_mille.min(1000)) / 1000.0;
        if share > self.inbound.0 {
            self.lost_at = now;
        }
        self.inbound = Estimate(share, now);
    }
}
