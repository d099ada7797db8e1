//! Measures what a large group sends, and how long that takes, while links or machines are short.
//!
//! `lateness narrow` has 18 members in three zones, each with one thin uplink, and one fault. `lateness uneven` has 40
//! durable members, of which five are frozen for half of the time. `STORY_SEED` throws other dice.

#[path = "../tests/stories/stage.rs"]
#[expect(dead_code, reason = "the stories use the other verbs")]
mod stage;

use std::io::{self, Write};

use clap::{Parser, ValueEnum};
use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{Disk, Layout, MS, Micros, Path};

use self::stage::Stage;

const ZONES: usize = 3;
const BYTES_A_SECOND_IN_A_MBIT: u64 = 125_000;
/// Each column of repairs, and a part of the event that it counts.
const REPAIRS: [(&str, &str); 7] = [
    ("late", "stopped waiting for a late"),
    ("way", "tried another"),
    ("relay", "replaced a relay"),
    ("gap", "chunks that it had missed"),
    ("root", "turned to another root"),
    ("link", "began to relay"),
    ("alarm", "raised the alarm"),
];

#[derive(Parser)]
struct Options {
    trial: Trial,
    /// How long the middle period lasts, in seconds.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Each zone's uplink. The default is 20 if narrow, and 100,000 if uneven.
    #[arg(long)]
    mbit: Option<u64>,
    /// Sends a second, of 1,000 bytes if narrow and 4,000 if uneven. The defaults are 450 and 4,000.
    #[arg(long)]
    rate: Option<u64>,
    /// Narrow: what happens to the oldest member.
    #[arg(long, default_value = "crash")]
    fault: Fault,
    /// Narrow: how long that lasts.
    #[arg(long, default_value_t = 100)]
    ms: u64,
    /// Uneven: which members are slow.
    #[arg(long, default_value = "leaves")]
    slow: Slow,
    /// Uneven: what their applications take for an event, in µs.
    #[arg(long, default_value_t = 0)]
    pace: Micros,
    /// Uneven: what their syncs take, in ms.
    #[arg(long, default_value_t = 0)]
    sync: u64,
    /// Counts every step of the protocol.
    #[arg(long)]
    marks: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Trial {
    Narrow,
    Uneven,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    None,
    Crash,
    /// Its whole zone is cut off.
    Cut,
    Pause,
}

#[derive(Clone, Copy, ValueEnum)]
enum Slow {
    None,
    Leaves,
    /// The first two in rank, and some relays.
    Roots,
}

struct Meter<'a> {
    options: &'a Options,
    stage: Stage,
    mbit: u64,
    rate: u64,
    bytes: usize,
    /// The senders, who take turns.
    senders: Vec<usize>,
    turn: usize,
}

impl Meter<'_> {
    /// Sends for so many seconds and one more, and reports on the sends of all but the last. `each_ms` makes the trouble.
    fn watch(
        &mut self,
        label: &str,
        seconds: u64,
        mut each_ms: impl FnMut(&mut Stage, u64),
    ) -> io::Result<()> {
        let stage = &mut self.stage;
        let (marks, views) = (stage.reached().clone(), stage.views().len());
        let (carried, mut open, mut took, mut sent) = (stage.uplink_bytes(), vec![], vec![], 0);
        for ms in 0..(seconds + 1) * 1000 {
            each_ms(stage, ms);
            for _ in ms * self.rate / 1000..(ms + 1) * self.rate / 1000 {
                self.turn += 1;
                let sender = self.senders[self.turn % self.senders.len()];
                if stage.is_running(sender) {
                    let message = stage.send_bytes(sender, self.bytes, false).ok();
                    if ms < seconds * 1000 {
                        sent += 1;
                        open.extend(message.map(|it| (stage.now(), it)));
                    }
                }
            }
            stage.wait(MS);
            open.retain(|&(at, message)| {
                let outcome = stage.outcome(message);
                took.extend((outcome == Some(Outcome::Stable)).then(|| (stage.now() - at) / MS));
                outcome.is_none()
            });
        }
        took.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999]
            .map(|it| took.get(sent * it / 1000).map_or("never".into(), u64::to_string));
        let uplinks = stage.uplink_bytes().into_iter().zip(carried);
        let crossed = Vec::from_iter(uplinks.map(|(now, then)| (now - then) / (seconds + 1)));
        let full =
            100 * crossed.iter().max().unwrap_or(&0) / (self.mbit * BYTES_A_SECOND_IN_A_MBIT);
        let copies = (crossed.iter().sum::<u64>() * seconds) as f64 / (sent * self.bytes) as f64;
        let left = |it: &[Vec<usize>]| it[0].iter().filter(|one| !it[1].contains(one)).count();
        let left: usize = stage.views()[views - 1..].windows(2).map(left).sum();

        let mut out = io::stdout().lock();
        write!(out, "{label}: p50 {p50} p99 {p99} p999 {p999}")?;
        write!(out, " full {full}% copies {copies:.1} left {left} |")?;
        let steps = stage.reached().iter().map(|(&it, n)| (it, n - marks.get(it).unwrap_or(&0)));
        for (name, part) in REPAIRS {
            let count: u64 = steps.clone().filter(|it| it.0.contains(part)).map(|it| it.1).sum();
            write!(out, " {name} {count}")?;
        }
        for (mark, count) in steps.filter(|it| self.options.marks && it.1 > 0) {
            write!(out, "\n{count:>10} {mark}")?;
        }
        writeln!(out)
    }
}

fn narrow(options: &Options) -> io::Result<()> {
    let mut layout = Layout { zones: ZONES, ..Layout::plain(18, Delivery::OnReceipt) };
    layout.wiring.latency = MS / 10;
    let (mut stage, all @ [oldest, ..]) = Stage::from::<18>(layout);
    let (mbit, rate) = (options.mbit.unwrap_or(20), options.rate.unwrap_or(450));
    stage.narrow_uplinks(mbit * BYTES_A_SECOND_IN_A_MBIT);
    let last_of = |zone| all.into_iter().rfind(|it| it % ZONES == zone);
    let senders = (0..ZONES).filter_map(last_of).collect();
    let (near, far): (Vec<_>, Vec<_>) = all.iter().partition(|&it| it % ZONES == oldest % ZONES);

    let mut meter = Meter { options, stage, mbit, rate, bytes: 1000, senders, turn: 0 };
    meter.watch("before", 1, |_, _| {})?;
    meter.watch("during", options.seconds, |stage, ms| match options.fault {
        Fault::Crash if ms == 0 => stage.crash(oldest),
        Fault::Crash if ms == options.ms => stage.start(oldest, Disk::Kept),
        Fault::Cut if ms == 0 => stage.set_paths(&near, &far, Path::Cut),
        Fault::Cut if ms == options.ms => stage.heal(),
        Fault::Pause if ms == 0 => stage.pause(oldest, false),
        Fault::Pause if ms == options.ms => stage.resume(oldest),
        _ => {}
    })?;
    meter.watch("after", 4, |_, _| {})
}

fn uneven(options: &Options) -> io::Result<()> {
    let mut layout = Layout::plain(40, Delivery::OnReceipt);
    (layout.zones, layout.durable, layout.records_between_checkpoints) = (ZONES, true, usize::MAX);
    layout.wiring.latency = 400;
    let (mut stage, all) = Stage::from::<40>(layout);
    let (mbit, rate) = (options.mbit.unwrap_or(100_000), options.rate.unwrap_or(4000));
    stage.narrow_uplinks(mbit * BYTES_A_SECOND_IN_A_MBIT);
    let ranks: &[usize] = match options.slow {
        Slow::None => &[],
        Slow::Leaves => &[9, 13, 17, 23, 25],
        Slow::Roots => &[0, 1, 23, 37, 39],
    };
    let mut slow = Vec::from_iter(ranks.iter().map(|&it| (all[it], 0)));
    for &(server, _) in &slow {
        stage.set_pace(server, 0, options.pace);
        stage.set_sync_time(server, options.sync * MS);
    }
    let seed = std::env::var("STORY_SEED").ok().and_then(|it| it.parse().ok());
    let mut dice = fastrand::Rng::with_seed(seed.unwrap_or(1));
    // Bursts last 10 ms on average, and 60 at most.
    let mut freeze = |stage: &mut Stage, _| {
        let now = stage.now();
        for (server, until) in slow.iter_mut().filter(|it| it.1 <= now) {
            match stage.is_running(*server) {
                true => stage.pause(*server, false),
                false => stage.resume(*server),
            }
            *until = now + (-(1.0 - dice.f64()).ln() * 10_000.0).min(60_000.0) as Micros;
        }
    };
    for ms in 0..2000 {
        freeze(&mut stage, ms);
        stage.wait(MS);
    }
    let senders = (0..all.len()).map(|it| all[7 * it % all.len()]).collect();
    let mut meter = Meter { options, stage, mbit, rate, bytes: 4000, senders, turn: 0 };
    meter.watch("start", 1, &mut freeze)?;
    meter.watch("later", options.seconds, &mut freeze)
}

fn main() -> io::Result<()> {
    let options = Options::parse();
    match options.trial {
        Trial::Narrow => narrow(&options),
        Trial::Uneven => uneven(&options),
    }
}
