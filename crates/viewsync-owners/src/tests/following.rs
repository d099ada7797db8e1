//! Several views of several partitions, as a member, a joiner and the founder of an epoch each come to know them.
//!
//! A [`World`] makes each partition's broadcasts. They are then handed to an [`Ownership`] in any order that the
//! library allows, with a snapshot or an exclusion at any point. The application takes its updates as
//! the library hands them out, and may be any way behind. All must end with the same state.

use std::collections::HashMap;

use viewsync_proto::{Epoch, MAX_MESSAGE_BYTES, Name};

use super::views::{group, template, view_like};
use super::*;
use crate::logs::Logs;
use crate::{Input, Ownership, Update, stored};

const PARTITIONS: u8 = 2;
const POLICY: Policy = Policy { settle_at: Stage::Committed, partitions: Some(PARTITIONS) };

/// The decisions that have been applied for each partition, in order.
type State = [Vec<Bytes>; PARTITIONS as usize];

#[derive(Clone)]
enum Step {
    View(Arc<View>),
    Message(viewsync_proto::Member, Bytes),
    Replay(viewsync_proto::Member, Bytes),
    Excluded,
    SnapshotWanted,
    Reset,
    SnapshotPart(Bytes),
    SnapshotEnd,
}

impl Step {
    fn as_input(&self) -> Input<'_> {
        match self {
            Step::View(view) => Input::View { view, me: view.members.last().unwrap() },
            Step::Message(from, payload) | Step::Replay(from, payload) => {
                Input::Message { from, payload }
            }
            Step::Excluded => Input::Excluded,
            // This event too is passed straight on to the application.
            Step::SnapshotWanted => Input::Primary,
            Step::Reset => Input::Reset,
            Step::SnapshotPart(part) => Input::SnapshotPart(part),
            Step::SnapshotEnd => Input::SnapshotEnd,
        }
    }
}

/// Nothing that is sent arrives.
#[derive(Default)]
struct Void {
    has_resigned: bool,
    is_loading: bool,
}

impl crate::Network for Void {
    fn broadcast(&mut self, _: ViewId, _: &[u8]) -> Result<Box<dyn crate::Receipt>, SendError> {
        Ok(Box::new(Receipt::default()))
    }

    fn barrier(&mut self, _: ViewId) -> Box<dyn crate::Receipt> {
        Box::new(Receipt::default())
    }

    fn tell(&mut self, _: &Name, _: Bytes) {}

    fn distance(&self, _: &Name) -> Duration {
        Duration::ZERO
    }

    fn is_loading(&self) -> bool {
        self.is_loading
    }

    fn resign(&mut self) {
        self.has_resigned = true;
    }

    fn stop_acknowledging(&mut self) {
        unreachable!("these applications apply everything");
    }
}

/// Each view, and each of its members' streams up to the cut.
struct History {
    views: Vec<(Arc<View>, Vec<Vec<Bytes>>)>,
    /// The state with which each view begins, and then the state that the last one leaves.
    states: Vec<State>,
}

impl History {
    fn new(dice: &mut fastrand::Rng, template: &View, run: fn(&mut World)) -> History {
        let mut history = History { views: Vec::new(), states: vec![State::default()] };
        for number in 1..=3 {
            let size = dice.usize(2..=5);
            let view = view_like(template, ViewId { number, ..ViewId::default() }, size);
            let mut state = history.states.last().unwrap().clone();
            let first_home = Assignment::new(Some(&group()), view.clone(), POLICY).first_home();
            let mut streams = vec![Vec::new(); size];
            for partition in 0..PARTITIONS {
                let mut world = World::new(dice.u64(..), size);
                // Sometimes a view passes with no message at all.
                (0..dice.usize(..5)).for_each(|_| run(&mut world));
                let (writes, cut) = world.end_view_among(size / 2 + 1);
                let label = |write: &Bytes| match write.is_empty() {
                    true => Bytes::new(),
                    false => [&[partition, number as u8], &write[..]].concat().into(),
                };
                state[usize::from(partition)].extend(writes.iter().map(label));
                let place = |term| Term { view: view.id, partition, ..term };
                for (rank, member) in world.members.iter().enumerate() {
                    let stream = &mut streams[(first_home + rank + usize::from(partition)) % size];
                    for (header, payload, _) in &member.out.sealed[..cut[rank]] {
                        let header = match *header {
                            Header::Entry(term, at) => Header::Entry(place(term), at),
                            Header::Fence(term) => Header::Fence(place(term)),
                            Header::Fenced(term, length) => Header::Fenced(place(term), length),
                            Header::Announcement => unreachable!("a partition announces nothing"),
                        };
                        stream.push(header.encode_with(&label(payload)).into());
                    }
                }
            }
            history.views.push((view, streams));
            history.states.push(state);
        }
        history
    }

    /// As one member might be given it.
    fn interleave(&self, dice: &mut fastrand::Rng) -> Vec<Step> {
        let mut steps = Vec::new();
        for (view, streams) in &self.views {
            steps.push(Step::View(view.clone()));
            let mut rest =
                Vec::from_iter(view.members.iter().zip(streams.iter().map(|it| it.iter())));
            while !rest.is_empty() {
                let at = dice.usize(..rest.len());
                let (from, stream) = &mut rest[at];
                let burst = stream.take(dice.usize(1..20));
                steps.extend(burst.map(|it| Step::Message((*from).clone(), it.clone())));
                rest.retain(|(_, stream)| stream.len() > 0);
            }
        }
        steps
    }
}

struct Follower {
    owners: Ownership,
    network: Void,
    script: VecDeque<Step>,
    state: State,
    /// For each term that it has said it has outlived, how many decisions of that partition it had applied.
    outlived: HashMap<Term, usize>,
    snapshot: Vec<Bytes>,
    /// How many of its snapshots have held a decision that was settled and not yet applied.
    snapshots_behind: usize,
}

impl Follower {
    fn start() -> (Follower, Arc<View>) {
        let owners = Ownership::new(group(), 64 << 20, |_| POLICY).spreading_owners();
        let (network, script, state, outlived, snapshot, snapshots_behind) = Default::default();
        let it = Follower { owners, network, script, state, outlived, snapshot, snapshots_behind };
        (it, template())
    }

    /// While there are events, it takes only one settled decision for each.
    fn poll(&mut self) -> Option<Update> {
        let Follower { owners, network, script, .. } = self;
        let mut next = owners.poll_update();
        while next.is_none()
            && let Some(step) = script.pop_front()
        {
            owners.handle(network, Time::default(), step.as_input());
            next = owners.poll_update().or_else(|| owners.take_settled(Waker::noop()));
        }
        next.or_else(|| {
            owners.poll(network, Time::default());
            owners.take_settled(Waker::noop())
        })
    }

    /// The application was busy while all of these arrived, and now takes every update that there is.
    fn catch_up(&mut self, steps: &[Step], history: Option<&History>) {
        self.script.extend(steps.iter().cloned());
        while let Some(update) = self.poll() {
            match update {
                Update::Apply(_, it) | Update::SnapshotPart(it) => {
                    self.state[usize::from(it[0])].push(it);
                }
                Update::Reset => (self.state, self.outlived) = Default::default(),
                Update::View(view) => history.iter().for_each(|history| {
                    assert_eq!(self.state, history.states[view.id.number as usize - 1]);
                }),
                Update::Primary => self.donate(),
                _ => {}
            }
            self.note_outlived();
        }
        self.note_outlived();
    }

    fn note_outlived(&mut self) {
        let terms = self.owners.assignment().into_iter().flat_map(|it| it.terms());
        for term in terms.flat_map(|it| (0..=it.number).map(move |number| Term { number, ..it })) {
            if self.owners.has_outlived(term) {
                self.outlived.entry(term).or_insert(self.state[usize::from(term.partition)].len());
            }
        }
    }

    /// As an application that sometimes keeps up, and sometimes falls far behind.
    fn follow(&mut self, dice: &mut fastrand::Rng, mut steps: &[Step], history: Option<&History>) {
        while !steps.is_empty() {
            let most = if dice.bool() { 1 } else { steps.len() };
            let backlog = steps.split_off(..dice.usize(1..=most)).unwrap();
            self.catch_up(backlog, history);
        }
    }

    fn handle(&mut self, step: Step) {
        self.catch_up(&[step], None);
    }

    fn enter(&mut self, view: &Arc<View>) {
        self.handle(Step::View(view.clone()));
    }

    /// Nobody is told of the views among replays.
    fn replay(&mut self, dice: &mut fastrand::Rng, steps: &[Step]) {
        assert!(self.owners.assignment().is_none());
        let replays = steps.iter().filter_map(|step| match step.clone() {
            Step::Message(from, payload) => Some(Step::Replay(from, payload)),
            _ => None,
        });
        self.follow(dice, &Vec::from_iter(replays), None);
    }

    fn donate(&mut self) {
        let logs = &self.owners.logs;
        let is_behind = logs.by_partition.iter().any(|log| log.settled > log.applied);
        self.snapshots_behind += usize::from(is_behind);
        let logs = logs.encode();
        let preface = logs.chunks(50).map(|part| logs.slice_ref(part)).chain([Bytes::new()]);
        self.snapshot = preface.chain(self.state.concat()).collect();
    }

    fn restore(&mut self, dice: &mut fastrand::Rng, parts: &[Bytes]) {
        self.handle(Step::Reset);
        self.follow(dice, &Vec::from_iter(parts.iter().cloned().map(Step::SnapshotPart)), None);
    }

    fn unapplied(&self) -> usize {
        self.owners.logs.by_partition.iter().map(|log| log.unapplied().count()).sum()
    }
}

/// The term in which each write was decided.
fn terms_of(steps: &[Step]) -> HashMap<&[u8], Term> {
    let entries = steps.iter().filter_map(|step| match step {
        Step::Message(_, message) => match Header::split(message).unwrap() {
            (Header::Entry(term, _), write) => Some((write, term)),
            _ => None,
        },
        _ => None,
    });
    entries.collect()
}

#[test]
fn a_member_a_joiner_and_a_founder_all_come_to_the_same_state() {
    all_come_to_the_same_state(World::run_wild, 0);
}

#[test]
fn skipped_terms_bring_a_member_a_joiner_and_a_founder_a_view_behind_to_the_same_state() {
    all_come_to_the_same_state(World::run_rivals, 1);
}

fn all_come_to_the_same_state(run: fn(&mut World), views_behind: usize) {
    let (mut it, template) = Follower::start();
    let next_view = view_like(&template, ViewId { number: 4, ..ViewId::default() }, 3);
    let next_epoch =
        view_like(&template, ViewId { epoch: Epoch { round: 1, nonce: 0 }, number: 1 }, 1);
    let (mut outlived, mut carried) = (0, 0);
    let first = std::env::var("OWNERS_FROM").map_or(0, |it| it.parse().unwrap());
    for seed in first..first + 600 {
        let dice = &mut fastrand::Rng::with_seed(seed);
        let history = History::new(dice, &template, run);
        let (steps, expected) = (history.interleave(dice), history.states.last().unwrap());

        let (before, after) = steps.split_at(dice.usize(1..=steps.len()));
        it.restore(dice, &[]);
        it.follow(dice, &[before, &[Step::SnapshotWanted]].concat(), Some(&history));
        let snapshot = it.snapshot.clone();
        carried += it.unapplied();
        it.follow(dice, after, Some(&history));
        it.enter(&next_view);
        assert_eq!(it.state, *expected, "seed {seed}: a member");
        let terms = terms_of(&steps);
        for (term, &applied) in &it.outlived {
            let later = &it.state[usize::from(term.partition)][applied..];
            assert!(later.iter().all(|write| terms[&write[..]] != *term), "seed {seed}: {term:?}");
            outlived += 1;
        }

        // Its first donor is lost partway.
        let some = &snapshot[..dice.usize(..=snapshot.len())];
        it.restore(dice, some);
        it.restore(dice, &snapshot);
        it.handle(Step::SnapshotEnd);
        it.replay(dice, after);
        it.enter(&next_view);
        assert_eq!(it.state, *expected, "seed {seed}: a joiner");

        // A founder has taken all that came before some view, though perhaps not that view itself.
        let steps = history.interleave(dice);
        let mut views = (0..steps.len()).filter(|&at| matches!(steps[at], Step::View(_)));
        let reached = views.nth_back(views_behind).unwrap();
        let (before, after) = steps.split_at(dice.usize(reached..=steps.len()));
        it.restore(dice, &[]);
        it.follow(dice, before, Some(&history));
        it.handle(Step::Excluded);
        it.replay(dice, after);
        it.enter(&next_epoch);
        assert_eq!(it.state, *expected, "seed {seed}: a founder");

        // One that is further behind is replayed the rest of its view, and goes on into the next.
        let dice = &mut fastrand::Rng::with_seed(!seed);
        let (before, after) = steps.split_at(dice.usize(..=reached));
        it.restore(dice, &[]);
        it.follow(dice, before, Some(&history));
        it.handle(Step::Excluded);
        it.replay(dice, after);
        it.enter(&next_epoch);
        assert_eq!(it.state, *expected, "seed {seed}: a founder that was views behind");
    }
    assert!(outlived > 100 && carried > 1000, "only {outlived} terms and {carried} decisions");
    assert!(it.snapshots_behind >= 10, "only {} donors were behind", it.snapshots_behind);
}

fn entry(view: &View, number: u32, index: u64, settled: u64, write: &[u8]) -> Bytes {
    let kind = if number > 0 && write.is_empty() { Kind::Opening } else { Kind::Decision };
    let place = Place { index, settled, kind, pieces: 1 };
    Header::Entry(Term { view: view.id, partition: 0, number }, place).encode_with(write).into()
}

#[test]
fn a_joiner_is_given_the_whole_snapshot_before_what_its_donor_had_yet_to_apply() {
    let (mut it, template) = Follower::start();
    let view = view_like(&template, ViewId::default(), 3);
    let from_owner = |index, settled, write| {
        Step::Message(view.members[0].clone(), entry(&view, 0, index, settled, write))
    };
    it.enter(&view);
    // The donor applies one decision for each event, and the last here settles two.
    let backlog = [from_owner(1, 0, b"\0held"), from_owner(2, 0, b"\0sold"), from_owner(3, 2, b"")];
    it.catch_up(&[&backlog[..], &[Step::SnapshotWanted]].concat(), None);
    assert_eq!(it.snapshots_behind, 1);

    it.handle(Step::Reset);
    it.snapshot.clone().into_iter().for_each(|part| it.handle(Step::SnapshotPart(part)));
    assert_eq!(it.state[0], ["\0held"]);
    it.handle(Step::SnapshotEnd);
    assert_eq!(it.state[0], ["\0held", "\0sold"]);

    // A first start has no snapshot, and nothing may wait for the end of one.
    it.catch_up(&[Step::Reset, Step::View(view.clone())], None);
    it.catch_up(&backlog, None);
    assert_eq!(it.state[0], ["\0held", "\0sold"]);
}

/// An opening may yet be left out of the cut, and the old owner's later decisions then stand.
#[test]
fn a_term_is_outlived_only_once_the_next_ones_opening_is_settled_and_only_in_its_view() {
    let (mut it, template) = Follower::start();
    let view = view_like(&template, ViewId::default(), 3);
    let old = Term { view: view.id, partition: 0, number: 0 };
    it.enter(&view);
    for (message, has_outlived) in
        [(entry(&view, 1, 1, 0, b""), false), (entry(&view, 1, 2, 1, b"\0write"), true)]
    {
        it.handle(Step::Message(view.members[1].clone(), message));
        assert_eq!(it.owners.has_outlived(old), has_outlived);
    }
    assert!(it.owners.unapplied(Term { number: 1, ..old }).eq(["\0write"]));
    assert!(!it.owners.has_outlived(Term { number: 1, ..old }));
    assert!(!it.owners.has_outlived(Term { view: template.id, ..old }));
}

#[test]
fn nobody_owns_anything_in_a_view_until_the_last_ones_decisions_have_been_handed_out() {
    let (mut it, template) = Follower::start();
    let [first, second] =
        [1, 2].map(|number| view_like(&template, ViewId { number, ..ViewId::default() }, 1));
    let (term, me) = (Term { view: second.id, partition: 0, number: 0 }, &first.members[0]);
    it.enter(&first);
    it.handle(Step::Message(me.clone(), entry(&first, 0, 1, 0, b"\0write")));
    it.script.push_back(Step::View(second.clone()));
    assert!(matches!(it.poll(), Some(Update::Apply(_, write)) if write == "\0write"));
    assert!(!it.owners.owns(term) && it.owners.assignment().is_none());
    assert!(matches!(it.poll(), Some(Update::View(_))));
    assert!(it.owners.owns(term) && !it.owners.owns(Term { view: first.id, ..term }));

    // Decisions are tied to their view. One that was not would be ignored.
    it.handle(Step::Message(me.clone(), entry(&first, 0, 1, 0, b"\0late")));
    assert!(it.owners.owns(term) && it.unapplied() == 0);
}

/// A record that decodes, and whose numbers are small or at the edge of their types.
fn absurd_record(dice: &mut fastrand::Rng, view: ViewId) -> Bytes {
    let mut number = || match dice.u8(..12) {
        0 => u64::MAX - dice.u64(..2),
        _ => dice.u64(..4),
    };
    let view = ViewId { number: view.number + u64::from(number() == u64::MAX), ..view };
    let term = Term { view, partition: number() as u8, number: number() as u32 };
    let (index, settled) = (number(), number());
    let kind = *[Kind::Opening, Kind::Skip].get(number() as usize).unwrap_or(&Kind::Decision);
    let place = Place { index, settled, kind, pieces: number() as u32 };
    let headers = [Header::Fence(term), Header::Fenced(term, number()), Header::Entry(term, place)];
    headers[dice.usize(..6).min(2)].encode_with(&[0, 0][..dice.usize(..=2)]).into()
}

#[test]
fn no_run_of_absurd_records_panics_a_member_or_a_learner() {
    let (mut follower, template) = Follower::start();
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = setting("NONSENSE_FROM", 0);
    for seed in first..first + setting("NONSENSE_SEEDS", 2000) {
        let mut dice = fastrand::Rng::with_seed(seed);
        let id = ViewId { number: seed, ..ViewId::default() };
        let view = view_like(&template, id, dice.usize(1..=5));
        if dice.u8(..4) > 0 {
            follower.script.push_back(Step::View(view.clone()));
        } else {
            let mut logs = follower.owners.logs.encode().to_vec();
            let at = dice.usize(..logs.len());
            logs.splice(at..=at, minicbor::to_vec(dice.choice([0, 1, u64::MAX])).unwrap());
            let parts = [logs.into(), Bytes::new()].map(Step::SnapshotPart);
            let steps = [Step::Reset].into_iter().chain(parts).chain([Step::SnapshotEnd]);
            follower.script.extend(steps);
        }
        for _ in 0..40 {
            let (from, record) =
                (dice.choice(&view.members).unwrap(), absurd_record(&mut dice, id));
            follower.script.push_back(Step::Message(from.clone(), record));
            while follower.poll().is_some() {}
            let terms = follower.owners.assignment().into_iter().flat_map(|it| it.terms());
            if let Some(term) = dice.choice(Vec::from_iter(terms)) {
                let (Follower { owners, network, .. }, now) = (&mut follower, Time::default());
                owners.suspect(network, now, term);
                let decision = Bytes::from_static(&[0][..dice.usize(..2)]);
                drop(owners.decide(network, now, term, decision, Apply::OnceSettled));
                let length = dice.choice([0, 1, 2, u64::MAX]).unwrap();
                let notices =
                    [Notice::Ping, Notice::Pong, Notice::Confirm(length), Notice::Checked(length)];
                let notice = dice.choice(notices).unwrap().encode(term);
                let from = &dice.choice(&view.members).unwrap().server;
                owners.handle_notice(network, now, from, &notice, false);
            }
        }
    }
}

#[test]
fn a_donors_log_that_is_longer_than_any_can_be_is_not_taken_up() {
    let (mut follower, _) = Follower::start();
    let mut endless = Log::default();
    endless.applied = u64::MAX;
    let logs = Logs { view: ViewId::default(), by_partition: vec![endless] }.encode();
    follower.restore(&mut fastrand::Rng::with_seed(1), &[logs, Bytes::new()]);
    assert!(follower.owners.logs.by_partition.is_empty());
}

#[test]
fn a_donor_whose_logs_never_end_is_given_up_on() {
    let (mut follower, _) = Follower::start();
    let part = Step::SnapshotPart(vec![1; MAX_MESSAGE_BYTES].into());
    follower.catch_up(&[Step::Reset], None);
    follower.catch_up(&vec![part; (112 << 20) / MAX_MESSAGE_BYTES], None);
    assert!(follower.network.has_resigned, "it takes logs without end");
}

#[test]
fn logs_that_outgrow_the_budget_are_taken_only_from_the_servers_own_disk() {
    let (mut logs, entry) = (Logs::default(), Bytes::from(vec![1; MAX_MESSAGE_BYTES]));
    for index in 1..=(112 << 20) / MAX_MESSAGE_BYTES as u64 {
        let place = Place { index, settled: 0, kind: Kind::Decision, pieces: 1 };
        logs.reach(0).insert(0, place, entry.clone());
    }
    let steps = [Step::Reset, Step::SnapshotPart(logs.encode()), Step::SnapshotPart(Bytes::new())];
    for is_loading in [false, true] {
        let (mut follower, _) = Follower::start();
        follower.network.is_loading = is_loading;
        follower.catch_up(&steps, None);
        assert_eq!(follower.network.has_resigned, !is_loading);
        assert_eq!(follower.owners.logs.reach(0).len() == logs.reach(0).len(), is_loading);
    }
}

#[test]
fn a_snapshot_whose_logs_are_missing_or_cannot_be_read_is_given_up_on() {
    let unreadable = vec![Bytes::from_static(b"a sale"), Bytes::new()];
    for parts in [Vec::new(), unreadable[..1].to_vec(), unreadable] {
        let (mut follower, _) = Follower::start();
        let mut steps = vec![Step::Reset];
        steps.extend(parts.into_iter().map(Step::SnapshotPart).chain([Step::SnapshotEnd]));
        follower.catch_up(&steps, None);
        assert!(follower.network.has_resigned, "it joins without the state");
    }
}

#[test]
fn a_donors_logs_that_would_swell_in_memory_are_not_taken_up() {
    let ((mut follower, _), entries) = (Follower::start(), 8_usize << 20);
    let log = stored::Log { entries: vec![Default::default(); entries], ..Default::default() };
    let logs = stored::Logs { view: ViewId::default(), by_partition: vec![log] }.to_bytes();
    let parts = logs.chunks(MAX_MESSAGE_BYTES).map(|part| logs.slice_ref(part));
    let parts = parts.chain([Bytes::new()]).map(Step::SnapshotPart);
    follower.catch_up(&Vec::from_iter([Step::Reset].into_iter().chain(parts)), None);
    assert_eq!(follower.unapplied(), 0, "8 MiB of a snapshot took 256 MiB");
}
