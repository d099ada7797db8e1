//! What a dropped member has missed, kept for a while so that it may return without a snapshot.
//!
//! A member that stalls holds back stability, so when it is dropped the others still have every chunk
//! that it lacks. One of them carries on keeping chunks, until it is back or they outgrow the budget.

use std::sync::Arc;

use tracing::debug;

use super::feed::Item;
use crate::chunk::{Chunk, cost_of};
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::name::Name;
use crate::ranks::Rank;
use crate::status::Change;
use crate::time::Time;
use crate::view::{View, ViewId};
use crate::wire::{Bookmark, Proposal};

/// In beats: how long a dropped member is waited for.
const KEEP_BEATS: u32 = 100;

/// One view's chunks, from `base` on.
struct Volume {
    view: Arc<View>,
    base: Vec<u64>,
    chunks: Vec<(Rank, Chunk)>,
    decision: Option<Proposal>,
}

pub(super) struct Archive {
    /// Consecutive views. The last is the current one.
    volumes: Vec<Volume>,
    awaited: Vec<Name>,
    until: Time,
    pub bytes: usize,
}

/// Those whom a decision drops although their processes, and so their states, may live on.
fn may_return(decision: &Proposal) -> impl Iterator<Item = Name> {
    let lives = |change| matches!(change, Change::Silent | Change::Lagging | Change::BrokenLink);
    decision.changes.iter().filter(move |(_, change)| lives(*change)).map(|(name, _)| name.clone())
}

impl Archive {
    /// Begins with what is left of a view that has just ended, if this server is the one to keep it:
    /// the youngest survivor, which has the least other work.
    pub fn open(
        cx: &Context,
        view: &Arc<View>,
        streams: &Streams,
        decision: &Proposal,
    ) -> Option<Archive> {
        let keeper = decision.next.members.iter().rfind(|member| view.rank_of(member).is_some())?;
        if keeper.server != cx.host.server || may_return(decision).next().is_none() {
            return None;
        }
        let base = streams.all_discarded();
        let volume =
            Volume { view: view.clone(), base: base.clone(), chunks: Vec::new(), decision: None };
        let mut archive =
            Archive { volumes: vec![volume], awaited: Vec::new(), until: cx.now, bytes: 0 };
        for (sender, &last) in decision.cut.iter().enumerate() {
            for number in base[sender] + 1..=last {
                archive.record_chunk(sender, streams.get(sender, number)?);
            }
        }
        Some(archive)
    }

    pub fn record_chunk(&mut self, sender: Rank, chunk: &Chunk) {
        self.bytes += chunk.cost();
        self.volumes.last_mut().into_iter().for_each(|v| v.chunks.push((sender, chunk.clone())));
    }

    pub fn record_decision(&mut self, cx: &Context, decision: &Proposal) {
        let view = decision.next.clone();
        self.awaited.retain(|server| view.rank_of_server(server).is_none());
        for server in may_return(decision) {
            self.awaited.push(server);
            self.until = cx.now + KEEP_BEATS * cx.beat();
        }
        self.bytes += cost_of(0);
        self.volumes.last_mut().into_iter().for_each(|v| v.decision = Some(decision.clone()));
        let base = vec![Streams::VIEW_CHUNK; view.members.len()];
        self.volumes.push(Volume { view, base, chunks: Vec::new(), decision: None });
    }

    pub fn is_spent(&self, cx: &Context) -> bool {
        // All of it must fit in a feed, with room for what arrives while that drains.
        let full = self.bytes > cx.host.settings.feed_bytes() / 8 * 7;
        if full {
            debug!("an archive outgrew its budget");
        }
        full || self.awaited.is_empty() || cx.now >= self.until
    }

    pub fn oldest_view(&self) -> ViewId {
        self.volumes[0].view.id
    }

    /// A feed that takes an application from `bookmark` to the present, if there is one.
    pub fn replay(&self, bookmark: &Bookmark) -> Option<Vec<Item>> {
        let Bookmark { view, position } = bookmark;
        let volumes = &self.volumes[self.volumes.iter().position(|v| v.view.id == *view)?..];
        let Volume { view, base, decision, .. } = &volumes[0];
        let is_within = |low: &[u64], high: &[u64]| {
            low.len() == high.len() && low.iter().zip(high).all(|(low, high)| low <= high)
        };
        // What an application has applied cannot be taken back.
        if !is_within(position, &decision.as_ref()?.cut) {
            debug!("a returning member had delivered beyond the cut");
            return None;
        } else if !is_within(base, position) {
            return None;
        }
        let mut items = vec![Item::Resume(view.clone(), position.clone())];
        let mut to_skip: Vec<u64> = position.iter().zip(base).map(|(at, base)| at - base).collect();
        for volume in volumes {
            for (sender, chunk) in &volume.chunks {
                match to_skip.get_mut(*sender) {
                    Some(left @ 1..) => *left -= 1,
                    _ => items.push(Item::Chunk(*sender, chunk.clone())),
                }
            }
            items.extend(volume.decision.clone().map(|decision| Item::Decided(Box::new(decision))));
        }
        Some(items)
    }
}
