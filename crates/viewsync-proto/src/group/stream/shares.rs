//! Flow control: how many unreleased bytes each sender may have out, so that all fit in the view's window.
//!
//! While a member is stalled nothing is released, and senders go on until their shares are full. With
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
            // Apart, or all the busy senders of a new view would ask everyone at the same moment.
            review_at: now + SHARE_REVIEW_INTERVAL + SHARE_REVIEW_INTERVAL * me as u32 / 100,
        }
    }

    pub fn base_bytes(&self) -> usize {
        self.base_bytes as usize
    }

    pub fn extra_bytes(&self) -> usize {
        self.extra_bytes as usize
    }

    /// A sender with this many unreleased bytes cannot rightly have sealed another chunk.
    pub fn allowed(&self, sender: Rank) -> usize {
        (self.base_bytes + self.granted[sender].1) as usize
    }

    /// Whether some sender may be waiting for room, and mostly for this member. Any slower member fills a share too,
    /// and a quarter of it can be on the way here.
    pub fn holds_a_sender_back(&self, streams: &Streams) -> bool {
        (0..streams.len()).any(|it| {
            4 * streams.unreleased_bytes(it) >= 3 * self.allowed(it)
                && 2 * streams.unfinished_bytes(it) >= self.allowed(it)
        })
    }

    /// Returns what the sender is granted.
    pub fn handle_request(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        request: ShareRequest,
    ) -> u64 {
        if request.number > self.granted[from].0 {
            // A smaller share is enough for it only because these chunks are released.
            streams.agree(from, Agreed::new(request.released, request.released));
            // What is in use is not granted again, even if its sender says that it has given it back.
            let taken_by = |it: Rank| self.granted[it].1.max(self.in_use(streams, it));
            let to_others = (0..streams.len()).filter(|&it| it != from).map(taken_by).sum();
            // The sender goes on using what it had, so that much is always granted.
            let most = self.pool_bytes.saturating_sub(to_others).max(self.granted[from].1);
            self.granted[from] = (request.number, request.bytes.min(most));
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

    /// It sets no timer, since every group is polled once a tick.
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
        let released = streams.agreed(self.me).released;
        if self.pending.is_none() && released >= Streams::VIEW_CHUNK {
            let bytes = self.needed_bytes(cx, streams);
            if bytes.abs_diff(self.extra_bytes) > self.extra_bytes / 4 {
                debug!("asked for another share of the window");
                let request = ShareRequest { number: self.granted[self.me].0 + 1, bytes, released };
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

    /// Its part of the pool, unless its base would outlast twice the group's timeout.
    fn needed_bytes(&self, cx: &Context, streams: &Streams) -> u64 {
        let [own, all] = self.recent.map(|bytes| bytes as f64);
        let measured = SHARE_REVIEW_INTERVAL * MEMORY as u32;
        let in_a_stall = own * (2 * cx.evict_after()).div_duration_f64(measured);
        let is_busy = in_a_stall > self.base_bytes as f64;
        let part = if is_busy { (self.pool_bytes as f64 * own / all) as u64 } else { 0 };
        // What is in use cannot be given back.
        part.max(self.in_use(streams, self.me).min(self.extra_bytes))
    }

    /// How much of the pool a sender's unreleased chunks take.
    fn in_use(&self, streams: &Streams, sender: Rank) -> u64 {
        (streams.unreleased_bytes(sender) as u64).saturating_sub(self.base_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::rig::{A, B, C, D, Rig, chunk};

    const KIB: u64 = 1 << 10;
    const BASE: u64 = 100 * KIB;
    const POOL: u64 = 400 * KIB;

    /// The shares of the first member of four.
    struct Scene {
        rig: Rig,
        streams: Streams,
        shares: Shares,
        /// Those who were sent the last request.
        asked: Vec<Rank>,
    }

    impl Scene {
        fn unsettled() -> Scene {
            let rig = Rig::new(4, A);
            let mut streams = Streams::new(&rig.view, 2 * POOL);
            streams.mark_view_delivered();
            Scene { shares: Shares::new(rig.now, &streams, A), rig, streams, asked: Vec::new() }
        }

        fn new() -> Scene {
            let mut scene = Scene::unsettled();
            scene.stabilise(A);
            scene
        }

        /// Returns the number of the chunk, which is delivered here but not stable.
        fn hold(&mut self, sender: Rank, cost: u64) -> u64 {
            let number = self.streams.push(sender, chunk(cost as usize - chunk(0).cost()));
            self.streams.next_to_queue(sender, number);
            self.streams.mark_delivered(sender, number);
            number
        }

        fn stabilise(&mut self, sender: Rank) {
            let last = self.streams.held(sender);
            self.streams.agree(sender, Agreed::new(last, last));
        }

        fn request(&mut self, from: Rank, number: u64, bytes: u64, released: u64) -> u64 {
            self.shares.handle_request(
                &mut self.streams,
                from,
                ShareRequest { number, bytes, released },
            )
        }

        fn poll_after(&mut self, millis: u64) -> Option<ShareRequest> {
            self.rig.wait(millis);
            let view = self.rig.view.clone();
            self.shares.poll(&mut self.rig.cx(), &view, &mut self.streams);
            let sent = self.rig.take_sent();
            self.asked = sent.iter().map(|it| it.to).collect();
            let InView::ShareRequest(request) = sent.first()?.body else { panic!() };
            Some(request)
        }

        /// One review's traffic from each member, all of which becomes stable. Returns the request.
        fn review(&mut self, costs: &[u64]) -> Option<ShareRequest> {
            for (sender, &cost) in costs.iter().enumerate().filter(|(_, cost)| **cost > 0) {
                self.hold(sender, cost);
                self.stabilise(sender);
            }
            self.poll_after(SHARE_REVIEW_INTERVAL.as_millis() as u64)
        }

        fn grant(&mut self, request: ShareRequest) {
            [B, C, D].into_iter().for_each(|it| self.shares.handle_grant(it, request.number, POOL));
        }

        fn extra(&self) -> u64 {
            self.shares.extra_bytes() as u64
        }

        /// What the group's timeout lets pile up is just its base, if this much is sent in one review.
        fn busy_from(&mut self) -> u64 {
            let measured = SHARE_REVIEW_INTERVAL * MEMORY as u32;
            (BASE as f64 * measured.div_duration_f64(2 * self.rig.cx().evict_after())) as u64
        }
    }

    #[test]
    fn half_of_the_window_is_shared_equally_and_the_rest_is_granted_until_it_is_gone() {
        let mut scene = Scene::new();
        assert_eq!([scene.shares.base_bytes(), scene.shares.allowed(B)], [BASE as usize; 2]);
        assert_eq!(scene.request(B, 1, 300 * KIB, 0), 300 * KIB);
        assert_eq!(scene.request(C, 1, u64::MAX, 0), 100 * KIB);
        assert_eq!(scene.request(D, 1, 1, 0), 0);
        assert_eq!(scene.shares.allowed(B) as u64, BASE + 300 * KIB);

        assert_eq!(scene.request(B, 2, 50 * KIB, 0), 50 * KIB);
        assert_eq!(scene.request(C, 2, POOL, 0), 350 * KIB);
    }

    #[test]
    fn a_request_that_is_repeated_or_late_changes_nothing() {
        let mut scene = Scene::new();
        scene.request(B, 2, 10 * KIB, 0);
        assert_eq!([2, 1].map(|number| scene.request(B, number, POOL, 0)), [10 * KIB; 2]);
    }

    #[test]
    fn a_smaller_share_comes_with_the_stability_that_made_it_enough() {
        let mut scene = Scene::new();
        scene.request(B, 1, POOL, 0);
        let last = scene.hold(B, 2 * BASE);
        scene.request(B, 2, 0, last);
        assert_eq!(scene.streams.unreleased_bytes(B), 0);
    }

    #[test]
    fn what_a_liar_gives_back_while_it_is_in_use_is_not_granted_again() {
        let mut scene = Scene::new();
        scene.request(C, 1, 50 * KIB, 0);
        scene.request(B, 1, POOL, 0);
        (0..3).for_each(|_| _ = scene.hold(B, 200 * KIB));
        scene.request(B, 2, 0, 0);
        assert_eq!(scene.request(D, 1, POOL, 0), 0);
        assert_eq!(scene.request(C, 2, POOL, 0), 50 * KIB, "it keeps what it had");
        scene.stabilise(B);
        assert_eq!(scene.request(D, 2, POOL, 0), 350 * KIB);
    }

    #[test]
    fn only_a_sender_whose_base_would_not_outlast_a_stall_asks_for_more() {
        for (excess, asks) in [(0, false), (KIB, true)] {
            let mut scene = Scene::new();
            let cost = scene.busy_from() + excess;
            assert_eq!(scene.review(&[cost]).is_some(), asks);
        }
    }

    #[test]
    fn it_asks_for_its_part_of_recent_traffic_and_for_nothing_once_it_is_quiet() {
        let mut scene = Scene::new();
        let first = scene.review(&[400 * KIB, 0, 400 * KIB]).unwrap();
        assert_eq!((first.number, first.bytes, first.released), (1, POOL / 2, 2));
        scene.grant(first);
        assert!(scene.review(&[400 * KIB, 200 * KIB]).is_none(), "a small change is not worth it");

        // Its own 700 KiB and all 1,200 fade by a quarter, and the others add 1,500.
        let second = scene.review(&[0, 500 * KIB, 500 * KIB, 500 * KIB]).unwrap();
        assert_eq!((second.number, second.bytes), (2, POOL * 7 / 32));
        scene.grant(second);
        assert_eq!((0..20).find_map(|_| scene.review(&[])).unwrap().bytes, 0);
        assert_eq!(scene.extra(), 0, "a smaller share applies before it is granted");
    }

    #[test]
    fn it_uses_the_least_that_was_granted_and_only_once_all_have_answered() {
        let mut scene = Scene::new();
        scene.request(B, 1, 100 * KIB, 0);
        let request = scene.review(&[400 * KIB]).unwrap();
        assert_eq!((request.bytes, &scene.asked), (POOL, &vec![B, C, D]));
        scene.shares.handle_grant(B, request.number, POOL);
        scene.shares.handle_grant(C, request.number + 1, POOL);
        assert!(scene.poll_after(1).is_none());

        let again = scene.review(&[400 * KIB, 400 * KIB]).unwrap();
        assert_eq!((again.number, &scene.asked, scene.extra()), (request.number, &vec![C, D], 0));
        scene.grant(request);
        assert_eq!(scene.extra(), 300 * KIB, "its own account has no more");
    }

    #[test]
    fn it_keeps_what_it_is_using_however_quiet_it_has_become() {
        let mut scene = Scene::new();
        let request = scene.review(&[400 * KIB]).unwrap();
        scene.grant(request);
        scene.hold(A, BASE + 60 * KIB);
        assert_eq!((0..20).find_map(|_| scene.review(&[])).unwrap().bytes, 60 * KIB);
    }

    #[test]
    fn it_asks_for_nothing_until_the_view_is_stable() {
        let mut scene = Scene::unsettled();
        scene.hold(A, 400 * KIB);
        assert!(scene.review(&[]).is_none());
        scene.streams.agree(A, Agreed::new(1, Streams::VIEW_CHUNK));
        assert!(scene.review(&[]).is_some());
    }
}
