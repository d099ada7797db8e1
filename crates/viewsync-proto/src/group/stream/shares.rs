//! Flow control: how many unstable bytes each sender may have out, so that all fit in the view's window.
//!
//! While a member is stalled nothing becomes stable, and senders go on until their shares are full. With
//! equal shares the busiest would stop long before the window was. So only half of the window is shared
//! equally. A busy sender *requests* a part of the other half, in proportion to its part of the traffic.
//!
//! Each member grants what it has left, and a sender uses only the least that anyone has granted. So the
//! shares in use always fit in the window, by any one member's account, without any agreement.

use tracing::debug;

use super::streams::Streams;
use crate::group::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::timing::SHARE_REVIEW_INTERVAL;
use crate::view::View;
use crate::wire::{Agreed, InView, ShareRequest};

/// Roughly how many reviews the measured traffic covers.
const MEMORY: u64 = 4;

/// A request that some members have yet to answer.
struct Pending {
    request: ShareRequest,
    unanswered: Ranks,
    least_granted: u64,
}

pub(crate) struct Shares {
    me: Rank,
    /// What every sender has without asking, and what there is to be asked for.
    base_bytes: u64,
    pool_bytes: u64,
    /// For each sender, its latest request and what this member has granted it.
    granted: Vec<(u64, u64)>,
    /// What all have granted this member.
    extra_bytes: u64,
    pending: Option<Pending>,
    /// This member's bytes and everyone's: in the view up to the last review, and lately.
    counted: [u64; 2],
    recent: [u64; 2],
    review_at: Time,
}

impl Shares {
    pub fn new(now: Time, streams: &Streams, me: Rank) -> Shares {
        let half = streams.window_bytes() as u64 / 2;
        Shares {
            me,
            base_bytes: (half / streams.len() as u64).max(1),
            pool_bytes: half,
            granted: vec![(0, 0); streams.len()],
            extra_bytes: 0,
            pending: None,
            counted: [0; 2],
            recent: [0; 2],
            review_at: now + SHARE_REVIEW_INTERVAL,
        }
    }

    pub fn base_bytes(&self) -> usize {
        self.base_bytes as usize
    }

    pub fn extra_bytes(&self) -> usize {
        self.extra_bytes as usize
    }

    /// A sender with this many unstable bytes cannot rightly have sealed another chunk.
    pub fn allowed(&self, sender: Rank) -> usize {
        (self.base_bytes + self.granted[sender].1) as usize
    }

    /// Returns what the sender is granted.
    pub fn handle_request(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        request: ShareRequest,
    ) -> u64 {
        if request.number > self.granted[from].0 {
            // A smaller share is enough for it only because these chunks are stable.
            streams.agree(from, Agreed { committed: request.stable, stable: request.stable });
            let to_others = self.granted.iter().map(|it| it.1).sum::<u64>() - self.granted[from].1;
            self.granted[from] = (request.number, request.bytes.min(self.pool_bytes - to_others));
        }
        self.granted[from].1
    }

    pub fn handle_grant(&mut self, from: Rank, number: u64, bytes: u64) {
        if let Some(pending) = self.pending.as_mut().filter(|it| it.request.number == number) {
            pending.unanswered.remove(from);
            pending.least_granted = pending.least_granted.min(bytes);
        }
        if let Some(answered) = self.pending.take_if(|it| it.unanswered.is_empty()) {
            self.extra_bytes = answered.least_granted;
        }
    }

    /// It sets no timer, since every group is polled once a beat.
    pub fn poll(&mut self, cx: &mut Context, view: &View, streams: &mut Streams) {
        if cx.now < self.review_at {
            return;
        }
        self.review_at = cx.now + SHARE_REVIEW_INTERVAL;
        let counted = [
            streams.total_bytes(self.me),
            (0..streams.len()).map(|it| streams.total_bytes(it)).sum(),
        ];
        for (recent, (now, before)) in self.recent.iter_mut().zip(counted.iter().zip(self.counted))
        {
            *recent = *recent * (MEMORY - 1) / MEMORY + (now - before);
        }
        self.counted = counted;
        // Until the view is stable, a stuck application may still hold a window of earlier ones.
        let stable = streams.agreed(self.me).stable;
        if self.pending.is_none() && stable >= Streams::VIEW_CHUNK {
            let bytes = self.needed_bytes(cx, streams);
            if bytes.abs_diff(self.extra_bytes) > self.extra_bytes / 4 {
                debug!("asked for another share of the window");
                let request = ShareRequest { number: self.granted[self.me].0 + 1, bytes, stable };
                self.extra_bytes = self.extra_bytes.min(bytes);
                let unanswered = Ranks::all(streams.len());
                self.pending = Some(Pending { request, unanswered, least_granted: bytes });
                let granted = self.handle_request(streams, self.me, request);
                self.handle_grant(self.me, request.number, granted);
            }
        }
        if let Some(Pending { request, unanswered, .. }) = &self.pending {
            cx.send_to_ranks(view, *unanswered, InView::ShareRequest(*request));
        }
    }

    /// Its part of the pool, unless its base would outlast twice the group's patience.
    fn needed_bytes(&self, cx: &Context, streams: &Streams) -> u64 {
        let [own, all] = self.recent.map(|bytes| bytes as f64);
        let measured = SHARE_REVIEW_INTERVAL * MEMORY as u32;
        let in_a_stall = own * (2 * cx.evict_after()).div_duration_f64(measured);
        let is_busy = in_a_stall > self.base_bytes as f64;
        let part = if is_busy { (self.pool_bytes as f64 * own / all) as u64 } else { 0 };
        // What is in use cannot be given back.
        let in_use = (streams.unstable_bytes(self.me) as u64).saturating_sub(self.base_bytes);
        part.max(in_use.min(self.extra_bytes))
    }
}
