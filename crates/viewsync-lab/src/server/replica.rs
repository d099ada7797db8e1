//! The receiving half of a slot: checks each message, and tallies what each view delivered.

use std::sync::Arc;

use viewsync::{Member, Origin, ViewId};

use super::payload::{self, Stamp};
use super::recorder::Recorder;
use super::sampler::{Pick, Sampler};
use super::state::State;
use crate::clock::{Micros, Window};
use crate::record::board::Gauge;
use crate::record::life::{DeliveryTime, Installed, News, Tally};

pub struct Replica {
    pub state: State,
    group: usize,
    recorder: Arc<Recorder>,
    membership: Option<Membership>,
    /// When the messages delivered since the clock was last read were due, and how many were.
    untimed: Vec<(Stamp, i64)>,
    sampler: Sampler,
}

struct Membership {
    me: Member,
    name: String,
    joined_at: Micros,
    view: ViewId,
    sources: Vec<Source>,
    /// Messages come in runs from one sender.
    latest_source: usize,
}

/// A member of the present view, as a sender.
struct Source {
    member: Member,
    /// The unbroken run of numbers that its latest message ended, not yet in the tally.
    run: std::ops::Range<u64>,
    tally: Tally,
    /// Its last message in a view is always sampled, since a view change is what that one waits for.
    latest: Option<DeliveryTime>,
}

impl Source {
    fn close_run(&mut self, next: u64) {
        self.tally.seqs.insert(std::mem::replace(&mut self.run, next..next));
    }
}

impl Replica {
    pub fn new(group: usize, state: State, recorder: Arc<Recorder>) -> Replica {
        let (untimed, sampler) = Default::default();
        Replica { state, group, recorder, membership: None, untimed, sampler }
    }

    /// Takes a reading of the clock, which the samples among the next deliveries will bear.
    pub fn set_time(&mut self, now: Micros) {
        let pick = self.sampler.advance(now);
        self.keep(pick);
    }

    /// Delivers a message that is to be sampled, whatever comes before and after it.
    pub fn deliver_sampled(&mut self, from: &Member, payload: &[u8]) {
        self.end_sampling_period();
        self.deliver(from, payload);
        self.end_sampling_period();
    }

    fn end_sampling_period(&mut self) {
        let pick = self.sampler.end_period();
        self.keep(pick);
    }

    fn keep(&mut self, pick: Option<Pick>) {
        if let (Some((sender, sample)), Some(membership)) = (pick, &mut self.membership) {
            membership.sources[sender].tally.samples.push(sample);
        }
    }

    pub fn me(&self) -> Option<&str> {
        self.membership.as_ref().map(|membership| membership.name.as_str())
    }

    pub fn is_me(&self, member: &Member) -> bool {
        self.membership.as_ref().is_some_and(|membership| membership.me == *member)
    }

    /// The number of the last of this member's own sends that it has delivered.
    pub fn own_delivered(&self) -> Option<u64> {
        let membership = self.membership.as_ref()?;
        let own = membership.sources.iter().find(|source| source.member == membership.me)?;
        Some(own.run.end.saturating_sub(1))
    }

    /// Moves to a view, and returns what to note of it.
    pub fn install(
        &mut self,
        me: &Member,
        id: ViewId,
        members: &[Member],
        origin: Origin,
    ) -> Installed {
        self.state.fill();
        if !self.state.is_whole() {
            let what = format_args!("installed {id} with only part of a snapshot");
            self.recorder.broken(self.group, "state-transfer", what);
        }
        let at = self.recorder.clock.now();
        let old = self.close_view(at).filter(|old| old.me == *me);
        let source = |member: &Member| {
            let mut known = old.iter().flat_map(|old| &old.sources);
            let next = known.find(|source| source.member == *member).map_or(0, |s| s.run.end);
            Source {
                member: member.clone(),
                run: next..next,
                tally: Tally::default(),
                latest: None,
            }
        };
        let new = self.membership.insert(Membership {
            me: me.clone(),
            name: me.to_string(),
            joined_at: old.as_ref().map_or(at, |old| old.joined_at),
            view: id,
            sources: members.iter().map(source).collect(),
            latest_source: 0,
        });
        let state = self.state.digest;
        if self.recorder.keeps_history() {
            // A joiner did not see the view before, and can only go by the number.
            let before =
                old.map(|old| old.view.number).or(id.number.checked_sub(1).filter(|&n| n > 0));
            let keys = format_args!(
                r#""view","epoch":"{}","view":{},"prev":{},"members":{:?},"state":[{},{}]"#,
                id.epoch,
                id.number,
                serde_json::json!(before),
                members.iter().map(Member::to_string).collect::<Vec<_>>(),
                state.count,
                state.total,
            );
            self.recorder.tell(at, self.group, &new.name, keys);
        }
        Installed { at, id, members: members.to_vec(), origin, state, delivered: None }
    }

    /// Notes what was delivered in the present view, which is the last of this member's.
    pub fn leave(&mut self, at: Micros) {
        self.close_view(at);
    }

    fn close_view(&mut self, at: Micros) -> Option<Membership> {
        self.end_sampling_period();
        let mut membership = self.membership.take()?;
        let tallies = membership.sources.iter_mut().map(|source| {
            source.close_run(source.run.end);
            source.tally.samples.extend(source.latest);
            source.tally.samples.dedup();
            std::mem::take(&mut source.tally)
        });
        self.recorder.note(at, self.group, News::Delivered(tallies.collect()));
        Some(membership)
    }

    pub fn replay(&mut self, from: &Member, payload: &[u8]) -> payload::Opened {
        let opened = payload::open(payload);
        if !opened.intact {
            let what = format_args!("got {} damaged bytes from {from}", payload.len());
            self.recorder.broken(self.group, "integrity", what);
        }
        self.state.apply(opened.sum);
        opened
    }

    pub fn deliver(&mut self, from: &Member, payload: &[u8]) {
        let payload::Opened { seq, sum, due, .. } = self.replay(from, payload);
        match self.untimed.last_mut() {
            Some((latest, count)) if *latest == due => *count += 1,
            _ => self.untimed.push((due, 1)),
        }
        let (recorder, group) = (&self.recorder, self.group);
        let Some(membership) = &mut self.membership else {
            let what = format_args!("delivered {from}#{seq} outside any view");
            return recorder.broken(group, "one-view", what);
        };
        if recorder.keeps_history() {
            let keys = format_args!(r#""deliver","from":"{from}","seq":{seq},"sum":{sum}"#);
            recorder.tell(recorder.clock.now(), group, &membership.name, keys);
        }
        let view = membership.view;
        let Some((rank, source)) = membership.source(from) else {
            let what = format_args!("delivered {from}#{seq} in {view}, which does not list it");
            return recorder.broken(group, "sender-in-view", what);
        };
        if seq < source.run.end {
            let what = format_args!("delivered {from}#{seq} after #{}", source.run.end - 1);
            return recorder.broken(group, "sender-order", what);
        }
        if seq > source.run.end {
            source.close_run(seq);
        }
        source.run.end += 1;
        source.latest = Some(self.sampler.offer(rank, seq, due));
        source.tally.hash = (source.tally.hash.rotate_left(5) ^ sum).wrapping_mul(0x9e37_79b1);
    }

    /// Times the deliveries since the last call. The clock is read once, after all of them, which
    /// can only make them look later.
    pub fn time_deliveries(&mut self, window: Option<Window>) {
        if self.untimed.is_empty() {
            return;
        }
        let (board, now) = (&self.recorder.board, self.recorder.clock.now());
        let joined_at = self.membership.as_ref().map_or(now, |membership| membership.joined_at);
        let free_since = board.get(Gauge::HeldUntil).max(joined_at);
        for (due, count) in self.untimed.drain(..) {
            let latency = due.age(now);
            let was_held = due.sender_was_held() || now - latency < free_since;
            if !was_held && window.is_some_and(|w| w.contains(now - latency)) {
                board.time_deliveries(latency, count);
            }
            board.add(Gauge::Delivered, count);
        }
    }
}

impl Membership {
    fn source(&mut self, from: &Member) -> Option<(usize, &mut Source)> {
        // The process is a random number, so this is as good as comparing names, and quicker.
        let is_it = |source: &Source| {
            (source.member.process, source.member.stay) == (from.process, from.stay)
        };
        if !self.sources.get(self.latest_source).is_some_and(is_it) {
            self.latest_source = self.sources.iter().position(is_it)?;
        }
        Some((self.latest_source, &mut self.sources[self.latest_source]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::Clock;
    use crate::record::life::{NOTES, Note};
    use crate::record::lines;
    use crate::server::brief::Brief;

    fn member(process: u64) -> Member {
        Member { server: format!("s{process}").parse().unwrap(), process, stay: 1 }
    }

    fn message(seq: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        payload::make(&mut bytes, 40, seq, Stamp::default(), &mut fastrand::Rng::with_seed(seq));
        bytes
    }

    fn install(replica: &mut Replica) {
        replica.install(&member(0), ViewId::default(), &[member(0), member(1)], Origin::FirstStart);
    }

    /// The promises found broken when a member of a view of two is given these events.
    fn broken_by(events: impl FnOnce(&mut Replica)) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let brief = Brief {
            name: "s0".into(),
            clock: Clock::set_to_date(),
            window: None,
            fleet: String::new(),
            data_dir: folder.path().into(),
            history: None,
            log_filter: String::new(),
            state_kib: 1,
            slots: Vec::new(),
        };
        let recorder = Arc::new(Recorder::create(folder.path(), &brief).unwrap());
        let mut replica = Replica::new(0, State::new(1024, 1), recorder);
        install(&mut replica);
        replica.deliver(&member(1), &message(1));
        replica.deliver(&member(1), &message(3));
        events(&mut replica);
        let notes = lines::read_from(&folder.path().join(NOTES), &mut 0).unwrap();
        let promise = |note| match note {
            Note::MemberSlot { news: News::Broken(violation), .. } => Some(violation.promise),
            _ => None,
        };
        notes.into_iter().filter_map(promise).collect()
    }

    #[test]
    fn each_check_at_the_receiver_can_fail() {
        let deliver =
            |from, seq| move |replica: &mut Replica| replica.deliver(&member(from), &message(seq));
        assert!(broken_by(deliver(1, 4)).is_empty());
        assert_eq!(broken_by(deliver(1, 3)), ["sender-order"]);
        assert_eq!(broken_by(deliver(1, 2)), ["sender-order"]);
        assert_eq!(broken_by(deliver(2, 1)), ["sender-in-view"]);
        assert_eq!(
            broken_by(|replica| replica.deliver(&member(1), &message(4)[..39])),
            ["integrity"]
        );
        let again_in_the_next_view = |replica: &mut Replica| {
            install(replica);
            deliver(1, 3)(replica);
        };
        assert_eq!(broken_by(again_in_the_next_view), ["sender-order"]);
        let after_exclusion = |replica: &mut Replica| {
            replica.leave(0);
            deliver(1, 4)(replica);
        };
        assert_eq!(broken_by(after_exclusion), ["one-view"]);
        let half_a_snapshot = |replica: &mut Replica| {
            let parts = replica.state.capture();
            replica.state.reset();
            replica.state.restore(&parts[0]);
            install(replica);
        };
        assert_eq!(broken_by(half_a_snapshot), ["state-transfer"]);
    }
}
