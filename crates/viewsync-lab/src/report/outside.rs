//! Faults that were done to whole machines from outside, and that only `merge` is told of.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::clock::{Micros, NEVER, SECOND, Window, from_seconds};
use crate::histogram::Histogram;
use crate::plan::layout::Layout;
use crate::plan::scenario::{Direction, Kind};
use crate::record::life::{Ending, Life};
use crate::record::part::{Part, Sends};
use crate::record::timeline::{Fault, Timeline};

/// Keeps their ids apart from those of the scenario's faults.
const FIRST_ID: usize = 1_000_000;
/// A send due this long before a fault is taken to have been in flight when it hit.
const IN_FLIGHT: Micros = SECOND / 4;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    fault: Vec<Outside>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outside {
    #[serde(rename = "do")]
    deed: Deed,
    machines: Vec<usize>,
    /// Unix times, in seconds, at which it and its undo were asked for.
    at: f64,
    until: Option<f64>,
    /// How long each may have taken to come about.
    #[serde(default = "one_second")]
    within_s: f64,
    #[serde(default)]
    direction: Direction,
}

fn one_second() -> f64 {
    1.0
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Deed {
    PowerLoss,
    /// A power loss that also takes the machine's records.
    Replace,
    Pause,
    Partition,
}

pub fn load(path: &Path, machines: usize) -> Result<Vec<Outside>> {
    let about = || format!("faults {}", path.display());
    let file: File =
        toml::from_str(&std::fs::read_to_string(path).with_context(about)?).with_context(about)?;
    let mut named = file.fault.iter().flat_map(|fault| &fault.machines);
    ensure!(named.all(|&machine| machine < machines), "{}: there are {machines} machines", about());
    Ok(file.fault)
}

/// Adds these faults to the timeline, and moves the sends that they held to `at_faulted`.
pub fn apply(
    outside: &[Outside],
    layout: &Layout,
    parts: &mut [Part],
    timeline: &mut Timeline,
    skew: Micros,
) {
    let mut added = Timeline::default();
    for fault in outside {
        let (at, slack) = (from_seconds(fault.at) - skew, from_seconds(fault.within_s) + 2 * skew);
        let until = fault.until.map_or(NEVER, |until| from_seconds(until) - skew);
        let mut add = |kind, machines: &[usize], (at, until, slack)| {
            let servers = machines.iter().flat_map(|&machine| layout.servers_on(machine)).collect();
            let plain = Fault::new(FIRST_ID + added.0.len(), kind, servers, at);
            added.0.push(Fault { until, slack, direction: fault.direction, ..plain });
        };
        match fault.deed {
            Deed::Pause => add(Kind::Pause, &fault.machines, (at, until, slack)),
            Deed::Partition => add(Kind::Cut, &fault.machines, (at, until, slack)),
            Deed::PowerLoss | Deed::Replace => {
                for &machine in &fault.machines {
                    let part = parts.iter().find(|part| part.machine == machine);
                    add(
                        Kind::Vanish,
                        &[machine],
                        outage(part.map_or(&[], |part| &part.lives), at, slack),
                    );
                }
            }
        }
    }
    added.0.sort_by_key(|fault| fault.at);
    for part in parts {
        let replaced = outside
            .iter()
            .filter(|f| f.deed == Deed::Replace && f.machines.contains(&part.machine));
        let mut held: Vec<_> =
            replaced.map(|fault| (part.window.warmup, from_seconds(fault.at))).collect();
        for server in layout.servers_on(part.machine) {
            let lives: Vec<&Life> =
                part.lives.iter().filter(|life| life.server == server).collect();
            // One that the scenario kept down meanwhile is accounted for already.
            let is_own =
                |at| part.faults.iter().any(|fault| fault.hits(server) && fault.in_force(at));
            for &group in &layout.groups_of[server] {
                let holds = added.holds(server, group, &lives).into_iter();
                held.extend(holds.map(|hold| {
                    (hold.from, if is_own(hold.undone) { hold.undone } else { hold.until })
                }));
            }
        }
        write_off(part, &held);
    }
    timeline.0.extend(added.0);
    timeline.0.sort_by_key(|fault| fault.at);
}

/// When a machine went down and came back, and the slack in that. Its own records say it best.
fn outage(lives: &[Life], at: Micros, slack: Micros) -> (Micros, Micros, Micros) {
    let cut_short = lives.iter().filter(|life| life.ending == Ending::Abrupt).map(|life| life.died);
    let last_seen = cut_short.filter(|died| (at - SECOND..=at + slack).contains(died)).max();
    let (at, slack) = last_seen.map_or((at, slack), |died| (died, 0));
    let back = lives.iter().map(|life| life.born).filter(|&born| born > at).min().unwrap_or(NEVER);
    // The slack is also added to `until`, and must not reach the processes that came after.
    let slack = slack.min(back - at - 1);
    (at, if back == NEVER { NEVER } else { back - slack }, slack)
}

/// A part knows its sends only by the second, so every second that a hold touches goes whole.
fn write_off(part: &mut Part, held: &[(Micros, Micros)]) {
    let window: Window = part.window;
    for (index, second) in part.seconds.iter_mut().enumerate() {
        let (from, to) = window.bounds_of(index);
        if held.iter().any(|&(since, until)| since - IN_FLIGHT < to && until > from) {
            let at_faulted = second.sends.at_faulted + second.sends.offered;
            second.sends = Sends { at_faulted, ..Sends::default() };
            (second.latency, second.lost, second.made_stable) = (Histogram::default(), 0, 0);
        }
    }
}

/// Whether these faults explain a machine's having left no part.
pub fn explains_loss(outside: &[Outside], machine: usize) -> bool {
    let is_deadly = |fault: &&Outside| matches!(fault.deed, Deed::PowerLoss | Deed::Replace);
    outside.iter().filter(is_deadly).any(|fault| fault.machines.contains(&machine))
}
