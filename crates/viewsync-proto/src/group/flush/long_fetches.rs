//! Serving a large fetch.
//!
//! A fetcher asks again after each frame, for all that it still lacks. Answered afresh each time, it
//! would get one frame for each round trip, and on a thin path many copies of it. So a holder remembers how
//! far it has got, and takes each request as leave to send more. One that is no longer asked soon stops.

use super::repair::{OFFER_BYTES, send_frame};
use crate::configuration::MAX_MEMBERS;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::link::Lane;
use crate::name::Name;
use crate::time::Time;
use crate::view::{View, ViewId};
use crate::wire::{FRAME_TARGET_BYTES, Want};

/// Each request is answered with twice as many frames as the last, up to this.
const MOST_FRAMES_FOR_A_REQUEST: usize = 16;

struct LongFetch {
    fetcher: Name,
    view: ViewId,
    /// For each sender that it wants, the chunks that have not been sent, which may be none.
    unsent: Vec<Want>,
    frames_granted: usize,
    frames_left: usize,
    sent_at: Time,
}

#[derive(Default)]
pub(crate) struct LongFetches(Vec<LongFetch>);

impl LongFetches {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns false if the whole answer is so small that a second copy would do no harm.
    pub fn take(
        &mut self,
        now: Time,
        view: ViewId,
        streams: &Streams,
        from: &Name,
        wants: &[Want],
    ) -> bool {
        let mut unsent = wants[..wants.len().min(MAX_MEMBERS)].to_vec();
        let earlier = self.0.extract_if(.., |it| it.fetcher == *from).find(|it| it.view == view);
        let (frames, sent_at) = match earlier {
            Some(earlier) => {
                for want in &mut unsent {
                    let same = earlier.unsent.iter().find(|it| it.sender == want.sender);
                    want.first = same.map_or(want.first, |it| it.first.max(want.first));
                }
                ((2 * earlier.frames_granted).min(MOST_FRAMES_FOR_A_REQUEST), earlier.sent_at)
            }
            None if is_large(streams, &unsent) => (1, now),
            None => return false,
        };
        let (fetcher, frames_granted, frames_left) = (from.clone(), frames, frames);
        self.0.push(LongFetch { fetcher, view, unsent, frames_granted, frames_left, sent_at });
        true
    }

    /// What was on its way to this server may have been lost.
    pub fn handle_reconnect(&mut self, server: &Name) {
        self.0.retain(|fetch| fetch.fetcher != *server);
    }

    pub fn poll<'a>(
        &mut self,
        cx: &mut Context,
        chunks_of: impl Fn(ViewId) -> Option<(&'a View, &'a Streams)>,
    ) {
        self.0.retain_mut(|fetch| {
            let Some((view, streams)) = chunks_of(fetch.view) else { return false };
            while fetch.frames_left > 0 && cx.has_room(&fetch.fetcher, Lane::Repair) {
                let (to, wants) = (&fetch.fetcher, &mut fetch.unsent);
                if send_frame(cx, view, streams, to, wants, FRAME_TARGET_BYTES) {
                    (fetch.frames_left, fetch.sent_at) = (fetch.frames_left - 1, cx.now);
                } else {
                    fetch.frames_left = 0;
                }
            }
            // If the fetcher has dropped a frame, its next request after this begins from there.
            let timing = cx.timing();
            cx.now - fetch.sent_at
                < cx.patience(&fetch.fetcher, timing.long_wait(), timing.unreached_after())
        });
    }
}

fn is_large(streams: &Streams, wants: &[Want]) -> bool {
    let held = |&Want { sender, first, last }| {
        (first..=last).map_while(move |number| streams.get(sender, number))
    };
    let mut bytes = 0;
    wants.iter().flat_map(held).any(|chunk| {
        bytes += chunk.bytes().len();
        bytes > OFFER_BYTES
    })
}
