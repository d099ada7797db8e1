//! Faults that were done to whole machines from outside, and that only `merge` is told of.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::clock::{Micros, NEVER, SECOND, Window, from_seconds};
use crate::histogram::Histogram;
use crate::plan::faults::{firings, forecast};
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
    /// How long it may have taken to come about.
    #[serde(default = "one_second")]
    within_s: f64,
    /// The same for its undo, if that differs.
    undo_within_s: Option<f64>,
    #[serde(default)]
    direction: Direction,
}

impl Outside {
    /// This as the timeline has it, with ids from `first_id` up.
    fn faults(&self, first_id: usize, layout: &Layout, parts: &[Part], skew: Micros) -> Vec<Fault> {
        let widen = |within_s| from_seconds(within_s) + 2 * skew;
        let (at, slack) = (from_seconds(self.at) - skew, widen(self.within_s));
        let until = self.until.map_or(NEVER, |until| from_seconds(until) - skew);
        let undo_slack = self.undo_within_s.map_or(slack, widen);
        let plain = |id, kind, machines: &[usize], at| {
            let servers = machines.iter().flat_map(|&machine| layout.servers_on(machine)).collect();
            Fault { direction: self.direction, ..Fault::new(id, kind, servers, at) }
        };
        let as_listed = |kind| {
            vec![Fault { until, slack, undo_slack, ..plain(first_id, kind, &self.machines, at) }]
        };
        let as_recorded = |(id, &machine): (usize, &usize)| {
            let part = parts.iter().find(|part| part.machine == machine);
            let (at, until, slack) = outage(part, at, slack);
            Fault { until, slack, undo_slack: slack, ..plain(id, Kind::Vanish, &[machine], at) }
        };
        match self.deed {
            Deed::Pause => as_listed(Kind::Pause),
            Deed::Partition => as_listed(Kind::Cut),
            Deed::PowerLoss | Deed::Replace => {
                (first_id..).zip(&self.machines).map(as_recorded).collect()
            }
        }
    }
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
/// Returns each loss of power, as a fault for each of its machines.
pub fn apply(
    outside: &[Outside],
    layout: &Layout,
    parts: &mut [Part],
    timeline: &mut Timeline,
    skew: Micros,
) -> Vec<Timeline> {
    let (mut added, mut outages) = (Vec::new(), Vec::new());
    for fault in outside {
        let faults = fault.faults(FIRST_ID + added.len(), layout, parts, skew);
        if matches!(fault.deed, Deed::PowerLoss | Deed::Replace) {
            outages.push(Timeline(faults.clone()));
        }
        added.extend(faults);
    }
    timeline.0.extend(added);
    restore_forgotten(outside, layout, parts, timeline, skew);
    timeline.0.sort_by_key(|fault| fault.at);
    for part in parts {
        let mut held = vec![(Micros::MIN / 2, recorded_from(outside, part.machine))];
        for server in layout.servers_on(part.machine) {
            let lives: Vec<&Life> =
                part.lives.iter().filter(|life| life.server == server).collect();
            for &group in &layout.groups_of[server] {
                let holds = timeline.on(server).zip(timeline.holds(server, group, &lives));
                let from_outside = holds.filter(|(fault, _)| fault.id >= FIRST_ID);
                held.extend(from_outside.map(|(_, hold)| (hold.from, hold.until)));
            }
        }
        write_off(part, &held);
    }
    outages
}

/// When a machine was last replaced, and so lost its records.
fn recorded_from(outside: &[Outside], machine: usize) -> Micros {
    let replaced = outside
        .iter()
        .filter(|fault| fault.deed == Deed::Replace && fault.machines.contains(&machine));
    replaced.map(|fault| from_seconds(fault.at + fault.within_s)).max().unwrap_or(0)
}

/// The scenario's faults that were fired by machines whose records are lost, as they were planned.
fn restore_forgotten(
    outside: &[Outside],
    layout: &Layout,
    parts: &[Part],
    timeline: &mut Timeline,
    skew: Micros,
) {
    let planned = firings(layout, parts[0].window);
    for (firing, victims) in planned.iter().zip(forecast(layout, &planned)) {
        let mut servers = victims.servers;
        servers.retain(|&server| {
            let machine = layout.machine_of(server);
            firing.due < recorded_from(outside, machine)
                || parts.iter().all(|part| part.machine != machine)
        });
        let at = firing.due - skew;
        match timeline.0.iter_mut().find(|known| known.id == firing.id) {
            _ if servers.is_empty() => {}
            Some(known) => {
                servers.retain(|&server| !known.hits(server));
                known.servers.extend(servers);
                known.at = known.at.min(at);
            }
            None => {
                let (until, slack) = ((at + firing.length()).min(NEVER), 2 * skew);
                timeline.0.push(Fault {
                    until,
                    slack,
                    undo_slack: slack,
                    ..Fault::new(firing.id, firing.spec.kind, servers, at)
                });
            }
        }
    }
}

/// When a machine went down and came back, and the slack in that. Its own records say it best.
fn outage(part: Option<&Part>, at: Micros, slack: Micros) -> (Micros, Micros, Micros) {
    let Some(Part { lives, faults, .. }) = part else { return (at, NEVER, slack) };
    let own = Timeline(faults.clone());
    let cut_short = lives.iter().filter(|life| {
        life.ending == Ending::Abrupt
            && (at - SECOND..=at + slack).contains(&life.died)
            && own.death(life.server, life.born).is_none_or(|fault| fault.at > life.died)
    });
    let (at, slack) = cut_short.map(|life| life.died).min().map_or((at, slack), |died| (died, 0));
    let Some(back) = lives.iter().map(|life| life.born).filter(|&born| born > at).min() else {
        return (at, NEVER, slack);
    };
    // The slack is added to both times, and must not reach the processes that came after.
    let slack = slack.min(back - at - 1);
    (at, back - slack, slack)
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
            (second.commit_latency, second.uncommitted) = (Histogram::default(), 0);
        }
    }
}

/// Whether these faults explain a machine's having left no part.
pub fn explains_loss(outside: &[Outside], machine: usize) -> bool {
    let is_deadly = |fault: &&Outside| matches!(fault.deed, Deed::PowerLoss | Deed::Replace);
    outside.iter().filter(is_deadly).any(|fault| fault.machines.contains(&machine))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::load::parse;

    /// The last moments at which a cut from 10 to 20 s can have begun and ended, with 1 µs of skew.
    fn latest(bounds: &str) -> (Micros, Micros) {
        let text = format!("do = 'partition'\nmachines = [0]\nat = 10\nuntil = 20\n{bounds}");
        let scenario = parse(include_str!("../../../../scenarios/flush-crash.toml")).unwrap();
        let outside: Outside = toml::from_str(&text).unwrap();
        let cut = &outside.faults(FIRST_ID, &Layout::deal(scenario, 2), &[], 1)[0];
        (cut.at + cut.slack, cut.undone_by())
    }

    #[test]
    fn an_undo_has_the_bound_of_its_fault_unless_it_is_given_its_own() {
        assert_eq!(latest("within_s = 3"), (13 * SECOND + 1, 23 * SECOND + 1));
        assert_eq!(latest("within_s = 3\nundo_within_s = 2"), (13 * SECOND + 1, 22 * SECOND + 1));
        assert_eq!(latest("undo_within_s = 2"), (11 * SECOND + 1, 22 * SECOND + 1));
    }
}
