//! Several views of several partitions, as a member, a joiner and the founder of an epoch each come to know them.
//!
//! A [`World`] makes each partition's broadcasts. They are then handed to an [`Owners`] in any order that the
//! library allows, with a snapshot or an exclusion at any point. The application takes its updates from
//! [`Owners::poll_next`], and may be any way behind. All must end with the same state.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};

use viewsync_proto::Epoch;

use super::*;
use crate::Fleet;

const PARTITIONS: u8 = 2;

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

struct Script {
    steps: Mutex<Receiver<Step>>,
    current: Step,
}

impl Source for Script {
    fn poll_next(&mut self, _: &mut Context<'_>) -> Poll<Option<Event<'_>>> {
        let Ok(step) = self.steps.get_mut().unwrap().try_recv() else { return Poll::Pending };
        self.current = step;
        Poll::Ready(Some(match &self.current {
            Step::View(view) => Event::View { view, me: view.members.last().unwrap() },
            Step::Message(from, payload) => Event::Message { from, payload },
            Step::Replay(from, payload) => Event::Replay { from, payload },
            Step::Excluded => Event::Excluded,
            // Only a real request has a writer. This event too is passed straight on to the application.
            Step::SnapshotWanted => Event::Primary,
            Step::Reset => Event::Reset,
            Step::SnapshotPart(part) => Event::SnapshotPart(part),
            Step::SnapshotEnd => Event::SnapshotEnd,
        }))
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
                    let stream = &mut streams[(rank + usize::from(partition)) % size];
                    for (header, payload, _) in &member.out.sealed[..cut[rank]] {
                        let header = match *header {
                            Header::Entry(term, at) => Header::Entry(place(term), at),
                            Header::Fence(term) => Header::Fence(place(term)),
                            Header::Fenced(term, length) => Header::Fenced(place(term), length),
                            Header::Announcement => unreachable!("a partition announces nothing"),
                        };
                        stream.push(encode(&header, &label(payload)));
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

pub(super) fn view_like(template: &View, id: ViewId, size: usize) -> Arc<View> {
    let member = |rank| viewsync_proto::Member {
        server: format!("s{rank}").parse().unwrap(),
        ..template.members[0].clone()
    };
    let mut view = template.clone();
    (view.id, view.members) = (id, (0..size).map(member).collect());
    Arc::new(view)
}

/// Its events come from the test. The server is there only because an `Owners` cannot be made without one.
pub(super) struct Follower {
    owners: Owners,
    script: Sender<Step>,
    /// Dropping them would leave the group.
    _real_events: Box<dyn Source>,
    state: State,
    /// For each term that it has said it has outlived, how many decisions of that partition it had applied.
    outlived: HashMap<Term, usize>,
    snapshot: Vec<Bytes>,
    /// How many of its snapshots have held a decision that was settled and not yet applied.
    snapshots_behind: usize,
}

impl Follower {
    /// Also returns a view, since only the library can make one.
    pub async fn start() -> (Follower, Arc<View>) {
        let fleet = Fleet::builder("test").server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0");
        let server = Server::start(fleet.auto_init(true).group("g", ["a"]).build().unwrap(), "a")
            .await
            .unwrap();
        let policy =
            |_: &View| Policy { settle_at: Stage::Committed, partitions: Some(PARTITIONS) };
        let mut owners = Owners::join_with(&server, "g", policy).unwrap();
        let view = loop {
            if let Update::View(view) = owners.next().await.unwrap() {
                break view;
            }
        };
        let (script, steps) = channel();
        let scripted = Box::new(Script { steps: Mutex::new(steps), current: Step::Reset });
        let _real_events = std::mem::replace(&mut owners.events, scripted);
        let (state, outlived, snapshot, snapshots_behind) = Default::default();
        let it =
            Follower { owners, script, _real_events, state, outlived, snapshot, snapshots_behind };
        (it, view)
    }

    /// Pending only if there is no update, and not because the task has had its turn.
    fn poll(&mut self) -> Poll<Option<Update>> {
        let next = std::pin::pin!(tokio::task::unconstrained(self.owners.next()));
        next.poll(&mut Context::from_waker(Waker::noop()))
    }

    /// The application was busy while all of these arrived, and now takes every update that there is.
    fn catch_up(&mut self, steps: &[Step], history: Option<&History>) {
        steps.iter().for_each(|step| self.script.send(step.clone()).unwrap());
        while let Poll::Ready(update) = self.poll() {
            match update.unwrap() {
                Update::Apply(it) | Update::SnapshotPart(it) => {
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
        let logs = &self.owners.core.logs;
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
        self.owners.core.logs.by_partition.iter().map(|log| log.unapplied().count()).sum()
    }
}

/// The term in which each write was decided.
fn terms_of(steps: &[Step]) -> HashMap<&[u8], Term> {
    let entries = steps.iter().filter_map(|step| match step {
        Step::Message(_, message) => match postcard::take_from_bytes(message).unwrap() {
            (Header::Entry(term, _), write) => Some((write, term)),
            _ => None,
        },
        _ => None,
    });
    entries.collect()
}

#[tokio::test]
async fn a_member_a_joiner_and_a_founder_all_come_to_the_same_state() {
    all_come_to_the_same_state(World::run_wild, 0).await;
}

#[tokio::test]
async fn skipped_terms_bring_a_member_a_joiner_and_a_founder_a_view_behind_to_the_same_state() {
    all_come_to_the_same_state(World::run_rivals, 1).await;
}

async fn all_come_to_the_same_state(run: fn(&mut World), views_behind: usize) {
    let (mut it, template) = Follower::start().await;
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
    let place = Place { index, settled, kind };
    encode(&Header::Entry(Term { view: view.id, partition: 0, number }, place), write)
}

#[tokio::test]
async fn a_joiner_is_given_the_whole_snapshot_before_what_its_donor_had_yet_to_apply() {
    let (mut it, template) = Follower::start().await;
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
#[tokio::test]
async fn a_term_is_outlived_only_once_the_next_ones_opening_is_settled_and_only_in_its_view() {
    let (mut it, template) = Follower::start().await;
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

#[tokio::test]
async fn nobody_owns_anything_in_a_view_until_the_last_ones_decisions_have_been_handed_out() {
    let (mut it, template) = Follower::start().await;
    let [first, second] =
        [1, 2].map(|number| view_like(&template, ViewId { number, ..ViewId::default() }, 1));
    let (term, me) = (Term { view: second.id, partition: 0, number: 0 }, &first.members[0]);
    it.enter(&first);
    it.handle(Step::Message(me.clone(), entry(&first, 0, 1, 0, b"\0write")));
    it.script.send(Step::View(second.clone())).unwrap();
    assert!(matches!(it.poll(), Poll::Ready(Some(Update::Apply(write))) if write == "\0write"));
    assert!(!it.owners.owns(term) && it.owners.assignment().is_none());
    assert!(matches!(it.poll(), Poll::Ready(Some(Update::View(_)))));
    assert!(it.owners.owns(term) && !it.owners.owns(Term { view: first.id, ..term }));

    // Decisions are tied to their view. One that was not would be ignored.
    it.handle(Step::Message(me.clone(), entry(&first, 0, 1, 0, b"\0late")));
    assert!(it.owners.owns(term) && it.unapplied() == 0);
}

/// On one thread, the protocol's driver is such a task, and a server that it cannot run looks dead.
#[tokio::test]
async fn other_tasks_run_while_a_long_run_of_settled_decisions_is_applied() {
    const DECISIONS: u64 = 100_000;
    let (mut it, template) = Follower::start().await;
    let view = view_like(&template, ViewId::default(), 3);
    let from_owner = |index, settled| {
        Step::Message(view.members[0].clone(), entry(&view, 0, index, settled, b"\0write"))
    };
    it.enter(&view);
    it.catch_up(&Vec::from_iter((1..=DECISIONS).map(|index| from_owner(index, 0))), None);
    it.script.send(from_owner(DECISIONS + 1, DECISIONS)).unwrap();
    tokio::task::yield_now().await;
    let other = tokio::spawn(async {});
    for _ in 0..DECISIONS {
        assert!(matches!(it.owners.next().await, Some(Update::Apply(_))));
    }
    assert!(other.is_finished(), "no other task ran");
}

/// Otherwise a takeover would wait for some other partition's reminder.
#[tokio::test]
async fn the_timer_is_brought_forward_and_never_put_back() {
    let (mut it, _) = Follower::start().await;
    let (cx, now) = (&mut Context::from_waker(Waker::noop()), Instant::now());
    let in_hours = |hours: u64| now + Duration::from_secs(3600 * hours);
    for (asked, expected) in [(2, 2), (3, 2), (1, 1)] {
        assert!(it.owners.poll_timer(cx, Some(in_hours(asked))).is_pending());
        assert_eq!(it.owners.timer.as_ref().unwrap().deadline(), in_hours(expected));
    }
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
    let place = Place { index, settled, kind };
    let headers = [Header::Fence(term), Header::Fenced(term, number()), Header::Entry(term, place)];
    encode(&headers[dice.usize(..6).min(2)], &[0, 0][..dice.usize(..=2)])
}

#[tokio::test]
async fn no_run_of_absurd_records_panics_a_member_or_a_learner() {
    let (mut follower, template) = Follower::start().await;
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first = setting("NONSENSE_FROM", 0);
    for seed in first..first + setting("NONSENSE_SEEDS", 2000) {
        let mut dice = fastrand::Rng::with_seed(seed);
        let id = ViewId { number: seed, ..ViewId::default() };
        let view = view_like(&template, id, dice.usize(1..=5));
        if dice.u8(..4) > 0 {
            follower.script.send(Step::View(view.clone())).unwrap();
        } else {
            let mut logs = follower.owners.core.logs.encode().to_vec();
            let at = dice.usize(..logs.len());
            logs.splice(at..=at, minicbor::to_vec(dice.choice([0, 1, u64::MAX])).unwrap());
            let parts = [logs.into(), Bytes::new()].map(Step::SnapshotPart);
            let steps = [Step::Reset].into_iter().chain(parts).chain([Step::SnapshotEnd]);
            steps.for_each(|step| follower.script.send(step).unwrap());
        }
        for _ in 0..40 {
            let (from, record) =
                (dice.choice(&view.members).unwrap(), absurd_record(&mut dice, id));
            follower.script.send(Step::Message(from.clone(), record)).unwrap();
            while follower.poll().is_ready() {}
            let terms = follower.owners.assignment().into_iter().flat_map(|it| it.terms());
            if let Some(term) = dice.choice(Vec::from_iter(terms)) {
                follower.owners.suspect(term);
                drop(follower.owners.decide(term, Bytes::new()));
                let length = dice.choice([0, 1, 2, u64::MAX]).unwrap();
                let note = dice.choice([Note::Ping, Note::Pong, Note::Confirm(length)]).unwrap();
                let (from, now) = (dice.usize(..view.members.len()), Instant::now());
                follower.owners.core.with_partition(term, |partition, _, out| {
                    partition.handle_note(out, from, (term, note), now)
                });
            }
        }
    }
}

#[tokio::test]
async fn a_donors_log_that_is_longer_than_any_can_be_is_not_taken_up() {
    let (mut follower, _) = Follower::start().await;
    let mut endless = Log::default();
    endless.applied = u64::MAX;
    let logs = Logs { view: ViewId::default(), by_partition: vec![endless] }.encode();
    follower.restore(&mut fastrand::Rng::with_seed(1), &[logs, Bytes::new()]);
    assert!(follower.owners.core.logs.by_partition.is_empty());
}

#[tokio::test]
async fn a_donor_whose_logs_never_end_is_given_up_on() {
    let (mut follower, _) = Follower::start().await;
    let part = Step::SnapshotPart(vec![1; MAX_MESSAGE_BYTES].into());
    follower.catch_up(&[Step::Reset], None);
    follower.catch_up(&vec![part; (112 << 20) / MAX_MESSAGE_BYTES], None);
    assert!(gives_up(&mut follower).await, "it takes logs without end");
}

/// The real group has this server as a member, so to give up is to be excluded.
async fn gives_up(follower: &mut Follower) -> bool {
    let real = &mut follower._real_events;
    let excluded = poll_fn(|cx| real.poll_next(cx).map(|it| matches!(it, Some(Event::Excluded))));
    tokio::time::timeout(Duration::from_secs(30), excluded).await == Ok(true)
}

#[tokio::test]
async fn a_snapshot_whose_logs_are_missing_or_cannot_be_read_is_given_up_on() {
    let unreadable = vec![Bytes::from_static(b"a sale"), Bytes::new()];
    for parts in [Vec::new(), unreadable[..1].to_vec(), unreadable] {
        let (mut follower, _) = Follower::start().await;
        let mut steps = vec![Step::Reset];
        steps.extend(parts.into_iter().map(Step::SnapshotPart).chain([Step::SnapshotEnd]));
        follower.catch_up(&steps, None);
        assert!(gives_up(&mut follower).await, "it joins without the state");
    }
}

#[tokio::test]
async fn a_donors_logs_that_would_swell_in_memory_are_not_taken_up() {
    let ((mut follower, _), entries) = (Follower::start().await, 8_usize << 20);
    let log = stored::Log { entries: vec![Default::default(); entries], ..Default::default() };
    let logs = stored::Logs { view: ViewId::default(), by_partition: vec![log] }.to_bytes();
    let parts = logs.chunks(MAX_MESSAGE_BYTES).map(|part| logs.slice_ref(part));
    let parts = parts.chain([Bytes::new()]).map(Step::SnapshotPart);
    follower.catch_up(&Vec::from_iter([Step::Reset].into_iter().chain(parts)), None);
    assert_eq!(follower.unapplied(), 0, "8 MiB of a snapshot took 256 MiB");
}
