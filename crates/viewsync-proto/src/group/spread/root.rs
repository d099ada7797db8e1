//! This member as a root: it begins waves, counts their answers, and tells senders what came of their chunks.

use std::time::Duration;

use super::batching::{Batching, delay_of_load};
use super::cursor::{self, FRAME_BYTES, Load};
use super::routes::{DIRECT_UP_TO, Routes, Shape};
use super::tree::Tree;
use crate::configuration::Delivery;
use crate::group::context::Context;
use crate::group::stream::{Streams, Tally};
use crate::ranks::{Rank, Ranks};
use crate::slowness::Pressure;
use crate::time::Time;
use crate::timing::{LONG_BATCH_INTERVAL, LONGEST_CARRYING_INTERVAL, THIN_PATH_TAKES_FOR_A_BYTE};
use crate::view::View;
use crate::wire::{Agreed, Answer, Data, Header, Progress};

pub(super) struct Root {
    pub tree: Tree,
    pub routes: Routes,
    tally: Tally,
    /// Whether there is a reason for a wave besides new chunks, and one that should wait for no batch interval.
    is_pressed: bool,
    /// Whether the view began with more than a frame's worth of sends that had waited for it.
    has_backlog: bool,
    /// The wave whose round is being timed, until a majority has answered it.
    timed: Option<u64>,
    /// The last of its own chunks that is committed, and since when the next has been in a wave.
    uncommitted_since: Option<(u64, Time)>,
    /// Until when it keeps to the batch interval, since it has lately carried the chunks of others.
    shared_until: Time,
    /// Until when answers to such a wave may bring more. One wave that has none breaks no promise of the next.
    followed_until: Time,
    /// The senders whose chunks are in the next wave although they have not posted them.
    adopted: Ranks,
    /// For each stream, the last commit that a wave has told of.
    announced: Vec<u64>,
    /// Since when a later commit has been kept from members that may need it to deliver before they have synced.
    unannounced_since: Time,
    /// What each sender has been told, and those for whom there may be more.
    told: Vec<(Agreed, u64)>,
    untold: Ranks,
}

impl Root {
    pub fn new(size: usize, me: Rank, zones: Vec<Ranks>) -> Root {
        Root {
            tree: Tree::new(size, me),
            routes: Routes::new(size, me, zones),
            tally: Tally::new(size),
            is_pressed: false,
            has_backlog: false,
            timed: None,
            uncommitted_since: None,
            shared_until: Time::default(),
            followed_until: Time::default(),
            adopted: Ranks::NONE,
            announced: vec![Streams::VIEW_CHUNK; size],
            unannounced_since: Time::NEVER,
            told: vec![Default::default(); size],
            untold: Ranks::NONE,
        }
    }

    pub fn held_by(&self, member: Rank) -> u64 {
        self.tally.progress(self.tree.root, member).held
    }

    /// How many chunks it has put into waves.
    pub fn carried(&self) -> u64 {
        self.tree.senders.iter().map(|it| self.tree.last[it]).sum()
    }

    /// How many of those have reached this stage at a member.
    pub fn reached(&self, streams: &Streams, member: Rank, stage: fn(Progress) -> u64) -> u64 {
        let of = |it| stage(self.tally.progress(it, member)).max(streams.agreed(it).released);
        self.tree.senders.iter().map(|it| of(it).min(self.tree.last[it])).sum()
    }

    /// A count that grows only when this member acknowledges more, and not when a new sender comes.
    pub fn acknowledged_by(&self, member: Rank) -> u64 {
        self.tree.senders.iter().map(|it| self.tally.progress(it, member).finished()).sum()
    }

    pub fn has_unreleased(&self, streams: &Streams) -> bool {
        self.tree.senders.iter().any(|it| streams.agreed(it).released < self.tree.last[it])
    }

    pub fn is_settled(&self, streams: &Streams) -> bool {
        streams.agreed(self.tree.root).stable >= Streams::VIEW_CHUNK
    }

    /// With a long batch interval, nobody is in a hurry for an answer.
    fn timeout(&self, cx: &Context, batching: &Batching) -> Duration {
        let batch_interval = Duration::from_micros(self.tree.header.batch_interval_micros.into());
        batching.timeout(cx).max(batch_interval.min(LONG_BATCH_INTERVAL))
    }

    pub fn handle_answer(
        &mut self,
        cx: &Context,
        streams: &Streams,
        batching: &mut Batching,
        from: Rank,
        mut answer: Answer,
    ) {
        self.tree.handle_answer(streams, from, &answer);
        for ack in &mut answer.acks {
            ack.members.remove(self.tree.root);
            // Nobody acknowledges what has been in no wave. A relay cannot tell, so it is not blamed.
            if ack
                .senders
                .iter()
                .zip(&ack.progress)
                .all(|(sender, it)| it.held.max(it.delivered) <= self.tree.last[sender])
            {
                self.tally.record(ack);
                self.routes.handle_answer(
                    cx.now,
                    ack.members,
                    ack.stamp,
                    self.timeout(cx, batching),
                );
            }
        }
        if let Some(stamp) = self.timed.take_if(|it| self.routes.has_majority_seen(*it)) {
            batching.record_round(cx.now - Time::from_micros(stamp));
        }
    }

    /// What was written to this member may have been lost.
    pub fn repeat_to(&mut self, member: Rank) {
        // Only a wave reaches one that is behind a relay.
        self.is_pressed |=
            !self.tree.repeat_to(member) && self.routes.is_any_owing(Ranks::only(member));
        self.told[member] = Default::default();
        self.untold = self.untold | (self.tree.senders & Ranks::only(member));
    }

    /// Answers may have been lost, and a wave has them all given again.
    pub fn ask_again(&mut self, streams: &Streams) {
        self.is_pressed |= self.has_unreleased(streams);
    }

    /// Adds up the acknowledgements, this member's own among them.
    pub fn count(&mut self, streams: &mut Streams) {
        for sender in (streams.take_progressed() & self.tree.senders).iter() {
            self.tally.record_one(sender, Ranks::only(self.tree.root), streams.progress(sender));
        }
        for sender in self.tally.take_grown().iter() {
            let count = self.tally.count(sender);
            self.tree.delivered_by_majority[sender] = count.delivered_by_majority;
            if sender == self.tree.root {
                streams.mark_delivered_by_majority(sender, count.delivered_by_majority);
            }
            streams.agree(sender, count.agreed);
            self.untold.insert(sender);
        }
    }

    /// More of these streams is committed or stable, by any root's count.
    pub fn handle_agreement(&mut self, view: &View, streams: &Streams, senders: Ranks) {
        let senders = senders & self.tree.senders;
        self.untold = self.untold | senders;
        // Others hear what is committed with the next chunk, unless they are waiting to deliver it.
        let is_news =
            |it: Rank| streams.agreed(it).committed.min(self.tree.last[it]) > self.announced[it];
        self.is_pressed |=
            view.configuration.delivery == Delivery::Safe && senders.iter().any(is_news);
    }

    /// A member whose disk is slow delivers a chunk once it hears that it is committed. Most need no such word, and
    /// the next wave has it anyway. So only those who have not delivered it within a round are told.
    pub fn tell_slow_disks(
        &mut self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        round: Duration,
    ) {
        let committed = |it: Rank| streams.agreed(it).committed.min(self.tree.last[it]);
        let is_awaited =
            |&it: &Rank| committed(it) > self.announced[it].max(streams.agreed(it).stable);
        let awaited = match self.tree.header.is_followed {
            true => Ranks::NONE,
            false => self.tree.senders.iter().filter(is_awaited).collect(),
        };
        if awaited.is_empty() {
            self.unannounced_since = Time::NEVER;
            return;
        }
        self.unannounced_since = self.unannounced_since.min(cx.now);
        if !cx.has_come(self.unannounced_since + round) {
            return;
        }
        let lags = |&member: &Rank| {
            awaited.iter().any(|it| self.tally.progress(it, member).delivered < committed(it))
        };
        let others = Ranks::all(streams.len()) - Ranks::only(self.tree.root);
        let laggards: Ranks = others.iter().filter(lags).collect();
        // One wave tells of many senders.
        self.is_pressed |=
            awaited.len() > 1 || laggards.iter().any(|it| !cursor::has_room(cx, view, it));
        if let Some(sender) = awaited.first().filter(|_| !self.is_pressed) {
            let news = self.tree.news(streams, sender, self.tree.last[sender]);
            for member in laggards.iter() {
                cursor::write(cx, view, streams, member, Data::Outcome(news), Load::default());
            }
            (self.announced[sender], self.unannounced_since) = (committed(sender), Time::NEVER);
        }
    }

    /// Whether to begin a wave now. If this member `has_sends` for it, they are sealed first.
    pub fn is_wave_due(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        batching: &Batching,
        has_sends: bool,
    ) -> bool {
        let (header, posters) = (self.tree.header, self.tree.posters());
        let is_wanted = has_sends || self.is_pressed || header.is_followed || !posters.is_empty();
        // A sender that has not answered a wave may not have had the outcome that went with it.
        if is_wanted || self.routes.is_any_owing(self.tree.senders) || self.has_unreleased(streams)
        {
            let timeout = self.timeout(cx, batching);
            let crossed_by = self.crossed_by(cx.now, streams);
            if cx.now >= self.routes.next_failure(timeout).max(crossed_by) {
                // If no way has changed, the wave that is coming anyway will do.
                if self.routes.reroute(cx.now, timeout) || !is_wanted {
                    return true;
                }
            }
            let fails_at = self.routes.next_failure(timeout).max(crossed_by);
            // Where a late member holds up nobody else there is no hurry, which spares a timer for each send.
            let is_urgent = is_wanted || streams.len() > DIRECT_UP_TO || cx.now < self.shared_until;
            cx.wake_at(if is_urgent { fails_at } else { fails_at + 3 * LONG_BATCH_INTERVAL });
        }
        // A chunk that was sealed before its wave is full, and so worth a write of its own.
        let is_full = posters.contains(self.tree.root) && cx.now >= self.shared_until;
        let batch_interval = Duration::from_micros(header.batch_interval_micros.into());
        let wait = match self.routes.is_answered() {
            _ if is_full => Duration::ZERO,
            true if self.is_pressed => Duration::ZERO,
            true => batch_interval,
            // Each of a view's first waves rests on the answers to the one before, unless it has a backlog to carry.
            false if !self.is_settled(streams) && !self.has_backlog => {
                LONG_BATCH_INTERVAL + cx.lateness().min(2 * LONG_BATCH_INTERVAL)
            }
            false => {
                let unanswered_micros = header.stamp - self.timed.unwrap_or(header.stamp);
                let round = batching.round.max(Duration::from_micros(unanswered_micros));
                batching.overlap_after(cx, batch_interval, round)
            }
        };
        is_wanted && (wait.is_zero() || cx.has_come(Time::from_micros(header.stamp) + wait))
    }

    /// When large chunks of its own should have reached a majority. No one relay can prevent that, so its own
    /// paths may be thin, and to write the chunks to everyone would clog them all.
    fn crossed_by(&mut self, now: Time, streams: &Streams) -> Time {
        let (me, bytes) = (self.tree.root, streams.lead_bytes(self.tree.root));
        let committed = streams.agreed(me).committed;
        self.uncommitted_since.take_if(|it| it.0 != committed);
        if streams.len() <= DIRECT_UP_TO || bytes <= FRAME_BYTES || committed >= self.tree.last[me]
        {
            return Time::default();
        }
        self.uncommitted_since.get_or_insert((committed, now)).1
            + THIN_PATH_TAKES_FOR_A_BYTE * bytes as u32
    }

    /// Has the next wave carry the unreleased chunks of these senders, so that it counts who holds them.
    pub fn adopt(&mut self, streams: &Streams, senders: Ranks) {
        self.adopted =
            senders.iter().filter(|&it| streams.agreed(it).released < streams.held(it)).collect();
        self.adopted.iter().for_each(|sender| self.tree.post(sender, streams.held(sender)));
    }

    /// The `absent` may not have installed the view.
    pub fn begin_wave(
        &mut self,
        cx: &Context,
        view: &View,
        streams: &Streams,
        batching: &Batching,
        absent: Ranks,
    ) {
        let is_settled = self.is_settled(streams);
        self.routes.review(cx, view);
        let (now, me, tree) = (cx.now, self.tree.root, &mut self.tree);
        let (stamp, posters) = (now.as_micros().max(tree.header.stamp + 1), tree.posters());
        let is_shared = !(posters - std::mem::take(&mut self.adopted) - Ranks::only(me)).is_empty();
        if is_shared && now >= self.shared_until {
            // Senders come here only when those ahead in rank have failed them.
            self.routes.mark_late(Ranks::all(me));
        }
        if is_shared {
            self.shared_until = now + 4 * LONG_BATCH_INTERVAL + delay_of_load(cx);
            self.followed_until = now + batching.round + batching.batch_interval;
        }
        // Every send is waiting for a new view to become stable.
        let batch_interval = if now < self.shared_until && is_settled {
            batching.batch_interval
        } else {
            Duration::ZERO
        };
        let is_heard =
            self.timed.is_none_or(|it| now < Time::from_micros(it) + 2 * batching.timeout(cx));
        let is_followed = (is_shared || now < self.followed_until)
            && is_heard
            && batching.carries_at(batch_interval);
        let shape = match batch_interval > LONGEST_CARRYING_INTERVAL
            && batching.fits_one_writer
            && !self.routes.relays.spans_zones()
        {
            true => Shape::Star,
            // A relay would wait for the slowest disk of its branch.
            false if is_followed || !is_settled || view.outruns_disks() => Shape::Loop,
            false => Shape::Tree,
        };
        tree.pass_to(self.routes.begin_wave(now, stamp, absent, shape).into_iter());
        tree.senders = tree.senders | posters;
        self.has_backlog |= !is_settled && streams.bytes() > FRAME_BYTES;
        for sender in posters.iter() {
            tree.last[sender] = tree.posted[sender];
            self.tally.record_one(sender, Ranks::only(me), streams.progress(sender));
        }
        tree.header = Header {
            stamp,
            batch_interval_micros: batch_interval.as_micros() as u32,
            round_micros: batching.round.as_micros().try_into().unwrap_or(u32::MAX),
            is_followed,
            late: self.routes.blamed(),
        };
        (self.is_pressed, self.untold) = (false, Ranks::NONE);
        self.timed.get_or_insert(stamp);

        for sender in self.tree.senders.iter() {
            self.told[sender] = self.outcome(streams, sender);
            self.announced[sender] = self.told[sender].0.committed.max(Streams::VIEW_CHUNK);
        }
    }

    fn outcome(&self, streams: &Streams, sender: Rank) -> (Agreed, u64) {
        let news = self.tree.news(streams, sender, self.tree.last[sender]);
        (news.agreed(), news.delivered_by_majority())
    }

    pub fn transmit(&mut self, cx: &mut Context, view: &View, streams: &Streams) {
        self.tree.transmit(cx, view, streams);
        let is_more_stable = |&it: &Rank| streams.agreed(it).stable > self.told[it].0.stable;
        let due = match self.tree.header.is_followed {
            // The waves of a large durable view are far apart, so a frame of its own saves a send a fifth of its time.
            // It also carries what the connection would otherwise have acknowledged in a packet of its own.
            true if view.configuration.durable
                && streams.len() > DIRECT_UP_TO
                && cx.pressure() == Pressure::Calm =>
            {
                self.untold.iter().filter(is_more_stable).collect()
            }
            true => return,
            // One frame usually says both "committed" and "stable".
            false if !self.routes.is_answered() && self.has_unreleased(streams) => return,
            false => self.untold,
        };
        self.untold = self.untold - due;
        for sender in (due - Ranks::only(self.tree.root)).iter() {
            let outcome = self.outcome(streams, sender);
            if outcome == self.told[sender] {
            } else if cursor::has_room(cx, view, sender) {
                self.told[sender] = outcome;
                let news = self.tree.news(streams, sender, self.tree.last[sender]);
                cursor::write(cx, view, streams, sender, Data::Outcome(news), Load::default());
            } else {
                self.untold.insert(sender);
            }
        }
    }
}
