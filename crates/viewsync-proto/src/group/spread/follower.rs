//! This member's part in another's tree: it passes each wave on, answers it, and posts chunks to that root.
//!
//! A relay waits for its branch with no time limit. No branch is needed for a majority, and the root goes
//! around one that is late.

use super::cursor::{self, Cursor, FRAME_BYTES};
use super::tree::Tree;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::timing::{ANSWER_HELD_FOR, LONG_BATCH_INTERVAL, POST_INTERVAL};
use crate::view::View;
use crate::wire::{Ack, Answer, Branch, Data, Gap, Progress, Wave};

pub(super) struct Follower {
    me: Rank,
    pub tree: Tree,
    /// Who brought the latest wave.
    source: Rank,
    /// Towards whoever gets its answer, and straight to the root. The first is unused if they are the same.
    to_parent: Cursor,
    to_root: Cursor,
    awaited: Ranks,
    posted_at: Time,
    /// The frame that did not follow on from what this member holds, until its author has been told.
    gap: Option<u64>,
    /// This member's latest acknowledgement, and the latest wave that it has answered for its whole branch.
    told: Ack,
    answered: u64,
    /// The wave before the latest.
    previous: u64,
    /// Whether that acknowledgement was of all that any wave has brought.
    has_told_all: bool,
    /// The acknowledgements that go with the next answer.
    gathered: Vec<Ack>,
    /// Since when that has been held back.
    held_since: Option<Time>,
}

impl Follower {
    pub fn new(size: usize, me: Rank, root: Rank) -> Follower {
        let (awaited, posted_at, gap, told, answered, gathered, held_since) = Default::default();
        let [to_parent, to_root] = [(); 2].map(|()| Cursor::new(root, vec![0; size]));
        let tree = Tree::new(size, root);
        Follower {
            me,
            tree,
            source: root,
            to_parent,
            to_root,
            awaited,
            posted_at,
            gap,
            told,
            answered,
            previous: 0,
            has_told_all: true,
            gathered,
            held_since,
        }
    }

    /// Its chunks have been taken in.
    pub fn handle_wave(&mut self, streams: &Streams, from: Rank, wave: &Wave) {
        let tree = &mut self.tree;
        if wave.header.stamp < tree.header.stamp {
            return;
        }
        if wave.header.stamp > tree.header.stamp {
            self.previous = tree.header.stamp;
        }
        let Branch { awaited, late, answers_root } = wave.branch;
        let parent = if answers_root { tree.root } else { from };
        if parent != self.to_parent.to {
            self.to_parent = Cursor::new(parent, vec![0; streams.len()]);
        }
        let children = (awaited | late) - Ranks::only(self.me);
        tree.pass_to(children.iter().map(|it| {
            (it, Branch { answers_root: answers_root && !late.contains(it), ..Branch::default() })
        }));
        self.awaited = if answers_root { Ranks::NONE } else { awaited };
        (self.source, self.gap, self.has_told_all) = (from, None, false);
        for news in &wave.news {
            let sender = Rank::from(news.sender);
            tree.senders.insert(sender);
            tree.last[sender] = news.last;
            tree.delivered_by_majority[sender] = news.delivered_by_majority();
            if streams.held(sender) < news.last {
                self.gap = Some(wave.frame);
            }
        }
        (tree.header, tree.has_more) = (wave.header, wave.has_more || self.gap.is_some());
    }

    pub fn handle_answer(&mut self, streams: &Streams, from: Rank, answer: Answer) {
        self.tree.handle_answer(streams, from, &answer);
        answer.acks.into_iter().for_each(|ack| self.gather(ack));
    }

    /// Members that have got equally far share one acknowledgement, as a whole branch usually does.
    fn gather(&mut self, mut ack: Ack) {
        self.gathered.retain_mut(|it| {
            if (it.stamp, it.senders, &it.progress) == (ack.stamp, ack.senders, &ack.progress) {
                ack.members = ack.members | it.members;
            }
            it.members = it.members - ack.members;
            !it.members.is_empty()
        });
        self.gathered.push(ack);
    }

    /// What was written to this member may have been lost.
    pub fn repeat_to(&mut self, member: Rank) {
        self.tree.repeat_to(member);
        if member == self.tree.root {
            self.to_root.sent.fill(0);
        }
        if member == self.to_parent.to {
            self.to_parent.sent.fill(0);
            (self.told, self.has_told_all) = Default::default();
        }
    }

    /// This member has turned to another root. If it comes back, it posts everything again.
    pub fn withdraw(&mut self) {
        (self.tree.posted[self.me], self.tree.header.is_followed) = (0, false);
        (self.to_root.sent[self.me], self.to_parent.sent[self.me]) = (0, 0);
    }

    /// Only as far as the wave goes, so that it is the same for all who keep up.
    fn progress<'a>(&'a self, streams: &'a Streams) -> impl Iterator<Item = Progress> + 'a {
        self.tree.senders.iter().map(|sender| {
            let (Progress { held, delivered }, last) =
                (streams.progress(sender), self.tree.last[sender]);
            Progress { held: held.min(last), delivered: delivered.min(last) }
        })
    }

    /// Whether to answer now. An answer waits a moment for an application that is busy, so that one says both
    /// "held" and "delivered".
    pub fn is_answer_due(
        &mut self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        busy_since: Option<Time>,
    ) -> bool {
        if self.is_done() {
            return false;
        }
        let answered = self.tree.answered_by(self.awaited);
        let is_first = answered > self.answered;
        let has_progressed_in = |senders: Ranks| {
            let pairs = self.progress(streams).zip(&self.told.progress);
            self.tree.senders != self.told.senders
                || self
                    .tree
                    .senders
                    .iter()
                    .zip(pairs)
                    .any(|(it, (now, told))| senders.contains(it) && now != *told)
        };
        let is_syncing =
            |it: Rank| streams.deliverable(it) < streams.held(it).min(self.tree.last[it]);
        let is_wanted = match is_first {
            // A slow disk holds an answer back only until the next wave. It does not make a member a poor relay.
            true => {
                self.previous > self.answered
                    || !self.tree.senders.iter().any(is_syncing)
                    // Its own chunk is often synced before the wave comes, which is not worth an answer.
                    || has_progressed_in(self.tree.senders - Ranks::only(self.me))
            }
            false => {
                answered == self.tree.header.stamp
                    && (!self.gathered.is_empty() || has_progressed_in(self.tree.senders))
            }
        };
        if !is_wanted {
            return false;
        }
        let since = *self.held_since.get_or_insert(busy_since.unwrap_or(cx.now));
        let wait = if is_first { ANSWER_HELD_FOR } else { LONG_BATCH_INTERVAL };
        (busy_since.is_none() && !self.tree.has_more || cx.has_come(since + wait))
            && cursor::has_room(cx, view, self.to_parent.to)
    }

    /// Whether there is nothing more to acknowledge until another frame comes.
    fn is_done(&self) -> bool {
        self.has_told_all && self.answered == self.tree.header.stamp && self.gathered.is_empty()
    }

    /// Whether it needs no poll until a frame comes, or this member has a chunk for the root.
    pub fn is_at_rest(&mut self) -> bool {
        self.is_done()
            && self.gap.is_none()
            && self.tree.is_written()
            && (self.tree.header.is_followed || !self.has_unposted())
    }

    fn has_unposted(&mut self) -> bool {
        self.tree.posters().iter().any(|it| self.to_root.sent[it] < self.tree.posted[it])
    }

    /// Whether to post a send now. The first in each batch interval goes at once, and the rest not too close together.
    /// A root that has begun no wave yet is busy with the view.
    pub fn is_post_due(&mut self, cx: &mut Context) -> bool {
        let may_repeat =
            self.tree.header.stamp > 0 || self.tree.posted[self.me] <= Streams::VIEW_CHUNK;
        !self.tree.header.is_followed
            && (!self.tree.posters().contains(self.me)
                || may_repeat && cx.has_come(self.posted_at + POST_INTERVAL))
    }

    pub fn transmit(&mut self, cx: &mut Context, view: &View, streams: &Streams, answers: bool) {
        self.tree.transmit(cx, view, streams);
        let (root, parent) = (self.tree.root, self.to_parent.to);
        if answers {
            let mut progress = std::mem::take(&mut self.told.progress);
            progress.clear();
            progress.extend(self.progress(streams));
            let (stamp, senders) = (self.tree.header.stamp, self.tree.senders);
            self.has_told_all = senders
                .iter()
                .zip(&progress)
                .all(|(sender, it)| it.finished() == self.tree.last[sender]);
            self.told = Ack { members: Ranks::only(self.me), stamp, senders, progress };
            self.gather(self.told.clone());
            (self.answered, self.held_since) = (self.tree.answered_by(self.awaited), None);
            let acks = std::mem::take(&mut self.gathered);
            self.write(cx, view, streams, parent, Answer { acks, ..Answer::default() });
        }
        if self.gap.is_some() && cursor::has_room(cx, view, self.source) {
            self.write(cx, view, streams, self.source, Answer::default());
        }
        // What a relay could not fit into its answer follows at once.
        while (!self.tree.header.is_followed || answers && parent == root)
            && self.has_unposted()
            && cursor::has_room(cx, view, root)
        {
            self.posted_at = cx.now;
            self.write(cx, view, streams, root, Answer::default());
        }
    }

    fn write(
        &mut self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        to: Rank,
        mut answer: Answer,
    ) {
        let gap = self.gap.take_if(|_| to == self.source);
        answer.gap = gap.map(|frame| Gap { frame, held: streams.all_held() });
        let tree = &mut self.tree;
        let cursor = if to == tree.root { &mut self.to_root } else { &mut self.to_parent };
        // A relay that is only told of a gap is not on the posts' way, and may have made some of them.
        let takes_posts = to == tree.root || to == cursor.to && tree.header.is_followed;
        let posters = if takes_posts { tree.posters() } else { Ranks::NONE };
        let posters: Ranks =
            posters.iter().filter(|&it| cursor.sent[it] < tree.posted[it]).collect();
        posters.iter().for_each(|it| cursor.sent[it] = cursor.sent[it].max(tree.last[it]));
        let load = cursor.advance(streams, posters, &tree.posted, FRAME_BYTES);
        answer.root = tree.root as u8;
        answer.news = posters.iter().map(|it| tree.news(streams, it, cursor.sent[it])).collect();
        cursor::write(cx, view, streams, to, Data::Answer(answer), load);
    }
}
