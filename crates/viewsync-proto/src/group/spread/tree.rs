//! One root's waves on their way down through this member, which may be that root, a relay or a leaf.

use std::ops::Range;

use tracing::debug;

use super::cursor::{self, Cursor, FRAME_BYTES};
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::timing::LONG_BATCH_INTERVAL;
use crate::view::View;
use crate::wire::{Answer, Branch, Data, FRAME_TARGET_BYTES, Header, News, Wave};

struct Child {
    cursor: Cursor,
    branch: Branch,
    is_due: bool,
    /// The latest wave that it has answered.
    answered: u64,
    /// The count of frames when its cursor was last moved back. A gap in one of those has been dealt with.
    rewound_at: u64,
}

pub(super) struct Tree {
    pub root: Rank,
    /// The latest wave, and whether some of it has yet to come.
    pub header: Header,
    pub has_more: bool,
    /// The streams that the root carries, the last chunk of each that has been in a wave, and the last that
    /// a majority has delivered.
    pub senders: Ranks,
    pub last: Vec<u64>,
    pub delivered_by_majority: Vec<u64>,
    /// The last chunk of each stream that is meant for a wave, and the streams in which that may be a later one.
    pub posted: Vec<u64>,
    posters: Ranks,
    children: Vec<Child>,
    frames: u64,
}

impl Tree {
    pub fn new(size: usize, root: Rank) -> Tree {
        let (header, has_more, senders, posters, children, frames) = Default::default();
        let [last, delivered_by_majority, posted] = [(); 3].map(|()| vec![0; size]);
        Tree {
            root,
            header,
            has_more,
            senders,
            last,
            delivered_by_majority,
            posted,
            posters,
            children,
            frames,
        }
    }

    pub fn post(&mut self, sender: Rank, last: u64) {
        self.posted[sender] = last.max(self.posted[sender]);
        if last > self.last[sender] {
            self.posters.insert(sender);
        }
    }

    /// The senders with chunks that wait for a wave.
    pub fn posters(&mut self) -> Ranks {
        self.posters = self.posters.iter().filter(|&it| self.posted[it] > self.last[it]).collect();
        self.posters
    }

    pub fn news(&self, streams: &Streams, sender: Rank, last: u64) -> News {
        News::new(sender, last, streams.agreed(sender), self.delivered_by_majority[sender])
    }

    /// Makes a frame due to each of these. Call it before `last` is moved on: a new child is taken to have had the
    /// earlier waves by another way, and says so if it has not.
    pub fn pass_to(&mut self, children: impl Iterator<Item = (Rank, Branch)>) {
        let mut count = 0;
        for (rank, branch) in children {
            let known = self.children.iter().position(|it| it.cursor.to == rank);
            let index = known.unwrap_or_else(|| {
                let cursor = Cursor::new(rank, self.last.clone());
                self.children.push(Child {
                    cursor,
                    branch,
                    is_due: true,
                    answered: 0,
                    rewound_at: self.frames,
                });
                self.children.len() - 1
            });
            self.children.swap(count, index);
            (self.children[count].branch, self.children[count].is_due) = (branch, true);
            count += 1;
        }
        self.children.truncate(count);
    }

    /// The latest wave that all of these children have answered.
    pub fn answered_by(&self, members: Ranks) -> u64 {
        let children = self.children.iter().filter(|it| members.contains(it.cursor.to));
        children.map(|it| it.answered).fold(self.header.stamp, u64::min)
    }

    /// Takes the children that had everything before these chunks to have them too. One that has not will say so.
    pub fn skip(&mut self, runs: Vec<(Rank, Range<u64>)>) {
        for (sender, run) in runs {
            let cursors = self.children.iter_mut().map(|it| &mut it.cursor.sent[sender]);
            cursors.filter(|sent| run.contains(sent)).for_each(|sent| *sent = run.end);
        }
    }

    pub fn is_written(&self) -> bool {
        self.children.iter().all(|it| !it.is_due)
    }

    /// A frame shows this member whether it has missed any. Returns whether it is a child.
    pub fn repeat_to(&mut self, member: Rank) -> bool {
        let child = self.children.iter_mut().find(|it| it.cursor.to == member);
        child.map(|it| it.is_due = true).is_some()
    }

    pub fn handle_answer(&mut self, streams: &Streams, from: Rank, answer: &Answer) {
        for news in &answer.news {
            let sender = Rank::from(news.sender);
            self.post(sender, news.last.min(streams.held(sender)));
        }
        let Some(child) = self.children.iter_mut().find(|it| it.cursor.to == from) else { return };
        child.answered = answer.acks.iter().map(|it| it.stamp).fold(child.answered, u64::max);
        if let Some(gap) = answer.gap.as_ref().filter(|gap| gap.frame > child.rewound_at) {
            debug!("sent a member the chunks that it had missed");
            child.cursor.sent.copy_from_slice(&gap.held);
            (child.rewound_at, child.is_due) = (self.frames, true);
        }
        for news in &answer.news {
            let sent = &mut child.cursor.sent[Rank::from(news.sender)];
            *sent = news.last.max(*sent);
        }
    }

    pub fn transmit(&mut self, cx: &mut Context, view: &View, streams: &Streams) {
        // A wave that comes in several frames wakes each member several times. One that is both heavy and quick
        // shows that the paths are not thin.
        let Header { is_followed, batch_interval_micros, round_micros, .. } = self.header;
        let is_quick = u128::from(round_micros) < LONG_BATCH_INTERVAL.as_micros();
        let frame_bytes = if is_followed && batch_interval_micros > 0 && is_quick {
            FRAME_TARGET_BYTES
        } else {
            FRAME_BYTES
        };
        for index in 0..self.children.len() {
            let to = self.children[index].cursor.to;
            while self.children[index].is_due && cursor::has_room(cx, view, to) {
                let load = self.children[index].cursor.advance(
                    streams,
                    self.senders,
                    &self.last,
                    frame_bytes,
                );
                self.children[index].is_due = load.has_more;
                self.frames += 1;
                let Child { cursor, branch, .. } = &self.children[index];
                let last = |it: Rank| cursor.sent[it].min(self.last[it]).min(streams.held(it));
                let mut news = Vec::with_capacity(self.senders.len());
                news.extend(self.senders.iter().map(|it| self.news(streams, it, last(it))));
                let wave = Wave {
                    root: self.root as u8,
                    header: self.header,
                    frame: self.frames,
                    has_more: load.has_more || self.has_more,
                    branch: *branch,
                    news,
                };
                cursor::write(cx, view, streams, to, Data::Wave(wave), load);
            }
        }
    }
}
