//! Replicas on a broadcast that the test works by hand. The simulator runs them on the real one.

mod deadlines;
mod formats;
mod handover;
mod loans;
mod marks;
mod nonsense;
mod pieces;
mod stamps;
mod stories;
#[path = "../../../viewsync-owners/src/tests/views.rs"]
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use viewsync_owners::{Input, Network, Receipt};
use viewsync_proto::{Configuration, Epoch, Name, Origin, Refusal, SendError, View, ViewId};

use self::views::{group, template, view_like};
use crate::*;

const ALL: &[usize] = &[0, 1, 2];

#[derive(Clone, Default)]
struct Stable(Arc<AtomicBool>);

impl Receipt for Stable {
    fn has_reached(&mut self, _: Stage, _: &Waker) -> bool {
        self.0.load(Relaxed)
    }

    fn refusal(&self) -> Option<Refusal> {
        None
    }
}

#[derive(Default)]
struct Wire {
    /// The server that is using it.
    user: usize,
    /// This view's, with their senders.
    broadcasts: Vec<(usize, Vec<u8>, Stable)>,
    barriers: usize,
    notices: Vec<(usize, usize, Bytes)>,
    refusal: Option<Refusal>,
    has_resigned: bool,
    is_loading: bool,
    /// Which servers acknowledge nothing.
    has_stopped: [bool; 3],
    /// Whose notices are lost.
    is_mute: [bool; 3],
}

impl Network for Wire {
    fn broadcast(&mut self, _: ViewId, message: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
        assert!(message.len() <= viewsync_proto::MAX_MESSAGE_BYTES);
        let receipt = self.refusal.map_or(Ok(Stable::default()), Err)?;
        self.broadcasts.push((self.user, message.into(), receipt.clone()));
        Ok(Box::new(receipt))
    }

    fn barrier(&mut self, _: ViewId) -> Box<dyn Receipt> {
        self.barriers += 1;
        Box::new(Stable(Arc::new(true.into())))
    }

    fn tell(&mut self, server: &Name, notice: Bytes) {
        if !self.is_mute[self.user] {
            self.notices.extend(server[1..].parse().map(|to| (self.user, to, notice)));
        }
    }

    fn distance(&self, _: &Name) -> Duration {
        Duration::ZERO
    }

    fn resign(&mut self) {
        self.has_resigned = true;
    }

    fn is_loading(&self) -> bool {
        self.is_loading
    }

    fn stop_acknowledging(&mut self) {
        self.has_stopped[self.user] = true;
    }
}

/// Each reading is later than the last by its step, which is zero unless a test sets it.
#[derive(Default)]
struct Stopwatch {
    step_us: AtomicU64,
    now_us: AtomicU64,
}

impl Surroundings for Stopwatch {
    fn stopwatch(&self) -> Duration {
        Duration::from_micros(self.now_us.fetch_add(self.step_us.load(Relaxed), Relaxed))
    }

    fn has_one_group(&self) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

fn name(server: usize) -> Name {
    format!("s{server}").parse().unwrap()
}

/// Here the `app` table is just `max_memory_mib`, after a plus if the group is movable. A zero then says that it has no share.
fn read_settings(configuration: &Configuration) -> Result<GroupSettings, String> {
    let max_memory_mib =
        String::from_utf8_lossy(&configuration.app).parse().or(Err("no number"))?;
    let is_movable = configuration.app.starts_with(b"+");
    let share = if configuration.app.starts_with(b"+0") { Share::none() } else { Share::default() };
    Ok(GroupSettings { max_memory_mib, is_movable, share, ..GroupSettings::default() })
}

/// Commands are parted by semicolons, and their words by spaces.
fn run(commands: &str) -> Run {
    encoded(|out| {
        let commands = commands.split(';').map(|it| Vec::from_iter(it.split_whitespace()));
        commands.for_each(|words| request::command(out, &words));
    })
}

fn encoded(encode: impl FnOnce(&mut Vec<u8>)) -> Run {
    let mut requests = Vec::new();
    encode(&mut requests);
    Run { caller: Caller::default(), requests: requests.into() }
}

/// Three servers that answer at stable.
struct Group {
    replicas: Vec<Replica>,
    wire: Wire,
    view: View,
    /// How many of the broadcasts each has been given.
    delivered: [usize; 3],
    now: Moment,
    /// For how long each has been frozen with both its clocks.
    frozen_us: [i64; 3],
    stopwatch: Arc<Stopwatch>,
    tokens: u64,
    answers: BTreeMap<u64, Answer>,
    local_answers: BTreeMap<u64, Option<LocalAnswer>>,
    /// How many decisions each has told its router of.
    changes: [usize; 3],
    /// For other groups.
    instructions: Vec<Instruction>,
}

impl Group {
    fn new() -> Group {
        Group::with("64")
    }

    fn with(app: &'static str) -> Group {
        let now = Moment { wall_us: 1_800_000_000_000_000, steady_us: 1 };
        let stopwatch = Arc::<Stopwatch>::default();
        let replica = |&server: &usize| {
            let (server, surroundings) = (name(server), stopwatch.clone());
            Replica::new(
                Config {
                    server,
                    group: group(),
                    seed: 1,
                    read_settings,
                    surroundings,
                    long_requests: Default::default(),
                },
                64 << 20,
                now,
            )
        };
        let id = ViewId { epoch: Epoch { round: 7, nonce: 9 }, number: 0 };
        let (replicas, view) =
            (ALL.iter().map(replica).collect(), View::clone(&view_like(&template(), id, 3)));
        let (wire, delivered, tokens, answers, changes, frozen_us) = Default::default();
        let mut group = Group {
            replicas,
            wire,
            view,
            delivered,
            now,
            frozen_us,
            stopwatch,
            tokens,
            answers,
            local_answers: BTreeMap::new(),
            changes,
            instructions: Vec::new(),
        };
        group.agree_on(app);
        group
    }

    fn members(&self) -> Vec<usize> {
        self.view.members.iter().map(|it| it.server[1..].parse().unwrap()).collect()
    }

    fn agree_on(&mut self, app: &'static str) {
        let roster = ALL.iter().copied().map(name);
        let mut configuration = Configuration { app: app.into(), ..Configuration::new(roster) };
        if app.starts_with('+') {
            configuration.format = viewsync_proto::Format::V8;
        }
        self.view.configuration = Arc::new(configuration);
        self.change_view();
        self.run(ALL);
    }

    fn lose_data(&mut self) {
        let Epoch { round, nonce } = self.view.id.epoch;
        (self.view.id.epoch, self.view.origin) =
            (Epoch { round: round + 1, nonce: nonce + 1 }, Origin::MayHaveLost);
        self.change_view();
        self.run(ALL);
    }

    fn change_view(&mut self) {
        self.view.id.number += 1;
        (self.wire.broadcasts, self.delivered) = Default::default();
        let view = &Arc::new(self.view.clone());
        for (at, me) in self.members().into_iter().zip(&view.members) {
            self.handle(at, Input::View { view, me });
        }
    }

    fn now_at(&self, at: usize) -> Moment {
        let (Moment { wall_us, steady_us }, frozen_us) = (self.now, self.frozen_us[at]);
        Moment { wall_us: wall_us - frozen_us, steady_us: steady_us - frozen_us }
    }

    fn handle(&mut self, at: usize, event: Input) {
        let now = self.now_at(at);
        self.wire.user = at;
        self.wire.has_stopped[at] &= !matches!(event, Input::Reset);
        self.replicas[at].handle_event(&mut self.wire, now, event);
    }

    fn load(&mut self, at: usize, parts: &[Bytes]) {
        [Input::Excluded, Input::Reset].into_iter().for_each(|event| self.handle(at, event));
        parts.iter().for_each(|part| self.handle(at, Input::SnapshotPart(part)));
        self.handle(at, Input::SnapshotEnd);
    }

    fn snapshot(&self, at: usize) -> Vec<Bytes> {
        self.replicas[at].snapshot(self.now).collect()
    }

    fn restart_from(&mut self, parts: &[Bytes]) {
        self.wire.is_loading = true;
        ALL.iter().for_each(|&at| self.load(at, parts));
        self.wire.is_loading = false;
        self.change_view();
    }

    fn term(&self) -> Term {
        Term { view: self.view.id, partition: 0, number: 0 }
    }

    fn owner(&self) -> usize {
        likely_owner(&group(), self.view.members.iter().map(|it| &it.server)).unwrap()[1..]
            .parse()
            .unwrap()
    }

    fn poll(&mut self, at: usize) {
        self.wire.user = at;
        let now = self.now_at(at);
        self.replicas[at].poll(&mut self.wire, now);
        while let Some(output) = self.replicas[at].poll_output() {
            match output {
                Output::Answer(token, answer) => {
                    assert!(self.answers.insert(token, answer).is_none())
                }
                Output::Local(token, answer) => {
                    assert!(self.local_answers.insert(token, answer).is_none())
                }
                Output::Changed(_) => self.changes[at] += 1,
                Output::Instruct(_, instruction) => self.instructions.push(instruction),
                Output::Route(_) | Output::Pieces(..) | Output::Gap => {}
            }
        }
    }

    /// These servers do all that they can, and the rest only tell the time.
    fn run(&mut self, awake: &[usize]) {
        for &at in awake.iter().cycle().take(20 * awake.len()) {
            while let Some((from, payload, _)) =
                self.wire.broadcasts.get(self.delivered[at]).cloned()
            {
                let from =
                    &self.view.members.iter().find(|it| it.server == name(from)).unwrap().clone();
                self.handle(at, Input::Message { from, payload: &payload });
                self.delivered[at] += 1;
            }
            let acknowledged = |it| if self.wire.has_stopped[it] { 0 } else { self.delivered[it] };
            let stable = self.members().into_iter().map(acknowledged).min().unwrap();
            self.wire.broadcasts[..stable].iter().for_each(|it| it.2.0.store(true, Relaxed));
            self.poll(at);
            while let Some((from, to, notice)) = self.wire.notices.pop() {
                self.wire.user = to;
                let now = self.now_at(to);
                self.replicas[to].handle_notice(&mut self.wire, now, &name(from), &notice, false);
            }
        }
    }

    fn submit(&mut self, batch: &Batch) -> u64 {
        let owner = self.owner();
        self.tokens += 1;
        self.replicas[owner].submit(self.tokens, batch.clone());
        self.tokens
    }

    /// In a session of its own.
    fn batch(&self, runs: impl Into<Vec<Run>>) -> Batch {
        let gained = Some(Serial { count: u64::MAX, ..Serial::default() });
        Batch { gained, ..Batch::new(self.tokens, 1, self.term(), runs.into()) }
    }

    /// Runs are parted by bars.
    fn answer(&self, token: u64) -> String {
        match self.answers.get(&token) {
            Some(Answer::Replies(replies, _)) if replies.are_void() => "void".into(),
            Some(Answer::Replies(replies, _)) => {
                let text = |run: RunReplies| {
                    String::from_utf8_lossy(run.bytes).trim().replace("\r\n", " ")
                };
                Vec::from_iter(replies.runs().take(replies.counts.len()).map(text)).join("|")
            }
            Some(other) => format!("{other:?}"),
            None => "nothing".into(),
        }
    }

    fn send(&mut self, batch: &Batch) -> String {
        let token = self.submit(batch);
        self.run(&self.members());
        self.answer(token)
    }

    fn send_again(&mut self, batch: &mut Batch) -> String {
        batch.doubt();
        batch.retry_in(self.term());
        self.send(batch)
    }

    fn ask(&mut self, run: Run) -> String {
        self.send(&self.batch([run]))
    }

    fn resume(&mut self) -> String {
        let epoch = self.replicas[self.owner()].state.epoch_of_halt().unwrap();
        self.run(ALL);
        self.ask(self.as_operator(encoded(|out| request::resume(out, epoch))))
    }

    /// On a connection that has just been opened.
    fn as_operator(&self, run: Run) -> Run {
        let (now, mut era) = (self.now.steady(), crate::KnownEra::default());
        era.hear(self.replicas[self.owner()].state.era.age(now), now, now);
        let operator = Some(era.operator(now + std::time::Duration::from_millis(1), None));
        Run { caller: Caller { operator, ..run.caller }, ..run }
    }

    fn wait_ms(&mut self, ms: i64) {
        self.now = Moment {
            wall_us: self.now.wall_us + 1000 * ms,
            steady_us: self.now.steady_us + 1000 * ms,
        };
    }

    fn halts(&self) -> Vec<bool> {
        self.replicas.iter().map(|it| it.summary().is_halted).collect()
    }
}
