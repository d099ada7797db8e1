//! Joins the parts of a run, has the promises judged, and works out the report.

mod aim;
mod churn;
pub mod format;
mod outage;
pub mod outside;
pub mod page;
pub mod table;

use std::collections::{BTreeMap, BTreeSet};

use viewsync::{Delivery, MessageOrder};

use self::format::{FaultLine, Memory, Quantiles, Report, SecondLine, ViewLine, Views};
use crate::clock::{Micros, NEVER, SECOND, Window, to_millis, to_seconds};
use crate::histogram::Histogram;
use crate::judge::story::{Story, Times};
use crate::judge::{judge_group, judge_life, stability};
use crate::plan::faults::firings;
use crate::plan::layout::{Layout, group_name};
use crate::plan::scenario::Pick;
use crate::record::life::Life;
use crate::record::part::{Part, Second, Sends, SlotStalls, Stall};
use crate::record::timeline::{Fault, Timeline};

/// All the faults that the parts tell of, in order. One that hit several machines becomes one.
pub fn timeline_of(parts: &[Part]) -> Timeline {
    let mut faults: BTreeMap<usize, Fault> = BTreeMap::new();
    for fault in parts.iter().flat_map(|part| &part.faults) {
        let join = |known: &mut Fault| {
            known.servers.extend(&fault.servers);
            (known.at, known.until) = (known.at.min(fault.at), known.until.max(fault.until));
        };
        faults.entry(fault.id).and_modify(join).or_insert_with(|| fault.clone());
    }
    let mut faults: Vec<Fault> = faults.into_values().collect();
    faults.sort_by_key(|fault| fault.at);
    Timeline(faults)
}

/// `parts` must not be empty.
pub fn build(
    layout: &Layout,
    parts: &[Part],
    timeline: &Timeline,
    outages: &[Timeline],
    skew: Micros,
) -> Report {
    let times = Times { window: parts[0].window, finished: parts[0].finished, skew };
    let mut report = traffic(layout, parts, times.window);
    let mut lives = vec![Vec::new(); layout.servers()];
    for life in parts.iter().flat_map(|part| &part.lives) {
        lives[life.server].push(life);
        report.violations.extend(judge_life(
            life,
            &layout.server_name(life.server),
            timeline,
            times,
        ));
    }
    let peaks = lives.iter().filter_map(|lives| lives.iter().map(|life| life.peak_rss_kib).max());
    report.rss_mib = memory(peaks.clone().collect(), peaks.max());
    report.faults =
        timeline.0.iter().map(|fault| fault_line(layout, fault, times.window)).collect();
    report.outages = outages.iter().map(|faults| outage::line(faults, times.window)).collect();

    let mut stalls = vec![Vec::new(); layout.groups.len()];
    parts.iter().flat_map(|part| &part.stalls).for_each(|slot| stalls[slot.group].push(slot));
    let mut missing = BTreeSet::new();
    // On one machine, the lab picks from the views themselves.
    let mut guessed = firings(layout, times.window);
    guessed.retain(|firing| layout.machines > 1 && firing.spec.pick == Pick::Coordinator);
    for (group, plan) in layout.groups.iter().enumerate() {
        let own: Vec<&Life> =
            plan.roster.iter().flat_map(|&server| &lives[server]).copied().collect();
        let mut story = Story::new(group, &own, timeline.among(&plan.roster), times);
        story.is_durable = plan.durable;
        let is_safe = plan.delivery == Delivery::Safe || plan.order == MessageOrder::Total;
        let findings = judge_group(&story, is_safe);
        report.violations.extend(findings.violations);
        report.unjudged.extend(findings.unjudged);
        report.stable_checked += stability::cases(&story).len();
        for firing in guessed.iter().filter(|firing| firing.group == Some(group)) {
            let fired = story.timeline.0.iter().find(|fault| fault.id == firing.id);
            report.misfires.extend(fired.and_then(|fault| aim::miss(&story, fault)));
        }
        add_views(&mut report, &story);
        for (line, faults) in report.outages.iter_mut().zip(outages) {
            outage::add_group(line, faults, &story);
        }
        add_fault_costs(&mut report, timeline, &story, &stalls[group], &lives);
        for life in own.into_iter().filter(|life| churn::is_missing(&story, life)) {
            let name = layout.server_name(life.server);
            report.remarks.push(format!("{name} was not in {} at the end", group_name(group)));
            missing.insert(life.server);
        }
    }
    report.views.missing_at_end = missing.len();
    report.views.installed = report.view_changes.len();
    report.view_changes.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    let slowest =
        |of: fn(&FaultLine) -> Option<f64>| report.faults.iter().filter_map(of).fold(0.0, f64::max);
    report.views.slowest_recovery_ms = slowest(|fault| fault.recovery_ms);
    report.views.slowest_rejoin_ms = slowest(|fault| fault.rejoin_ms);
    report
}

/// A report of the sends alone.
fn traffic(layout: &Layout, parts: &[Part], window: Window) -> Report {
    let (mut whole, mut seconds, mut worst_second) = (Second::default(), Vec::new(), None::<f64>);
    for at_s in 0..window.seconds() {
        let each = || parts.iter().map(|part| &part.seconds[at_s]);
        let mut second = Second::default();
        each().for_each(|part| second.add(part));
        whole.add(&second);
        let (from, to) = window.bounds_of(at_s);
        let Sends { offered, .. } = second.sends;
        if to - from == SECOND && offered > 0 {
            let ratio = second.made_stable as f64 / offered as f64;
            worst_second = Some(round(worst_second.map_or(ratio, |worst| worst.min(ratio))));
        }
        let medians = each().map(|part| part.median_rss_kib).collect();
        seconds.push(SecondLine {
            at_s,
            offered_per_s: rate(offered, to - from),
            stable_per_s: rate(second.made_stable, to - from),
            stable_ms: quantiles(&second.latency, 0),
            lost: second.lost,
            cpu_cores: round(second.cpu as f64 / (to - from) as f64),
            rss_mib: memory(medians, each().map(|part| part.max_rss_kib).max()),
        });
    }
    let (scenario, length) = (&layout.scenario, window.end - window.start);
    // Across machines, the clocks differ by more than a delivery takes.
    let one_machine = parts.first().filter(|_| layout.machines == 1);
    Report {
        name: scenario.name.clone(),
        seed: scenario.seed,
        machines: layout.machines,
        servers: layout.servers(),
        groups: layout.groups.len(),
        tls: parts.iter().all(|part| part.tls),
        settings: scenario.settings.clone(),
        started_unix_s: to_seconds(window.start),
        duration_s: scenario.duration_s,
        sends: whole.sends,
        stable_ms: quantiles(&whole.latency, 0),
        all_sends_ms: quantiles(&whole.latency, whole.lost),
        committed_ms: quantiles(&whole.commit_latency, whole.uncommitted),
        deliver_ms: one_machine.map(|part| quantiles(&part.delivery_times, 0)).unwrap_or_default(),
        stable_per_s: rate(whole.made_stable, length),
        deliveries_per_s: rate(whole.delivered, length),
        worst_second,
        longest_stall_ms: 0.0,
        views: Views::default(),
        cpu_cores: round(whole.cpu as f64 / length as f64),
        rss_mib: Memory::default(),
        network: None,
        faults: Vec::new(),
        outages: Vec::new(),
        stable_checked: 0,
        violations: Vec::new(),
        unjudged: Vec::new(),
        misfires: Vec::new(),
        remarks: parts.iter().flat_map(|part| part.remarks.clone()).collect(),
        view_changes: Vec::new(),
        seconds,
    }
}

fn add_views(report: &mut Report, story: &Story<'_>) {
    let (window, group) = (story.times.window, group_name(story.group));
    for view in
        story.chapters.iter().map(|chapter| chapter.view).filter(|view| window.contains(view.at))
    {
        report.view_changes.push(ViewLine {
            at_s: window.at_s(view.at),
            group: group.clone(),
            epoch: view.id.epoch.to_string(),
            view: view.id.number,
            size: view.members.len(),
        });
    }
    report.views.healthy_evicted_starting += churn::healthy_evicted_starting(story);
    let during_traffic = window.warmup..story.times.finished;
    for (old, new) in story.successions().filter(|(_, new)| during_traffic.contains(&new.view.at)) {
        for member in churn::healthy_evicted(story, old, new) {
            report.views.healthy_evicted += 1;
            let when = story.when(new.view.at);
            report
                .remarks
                .push(format!("{group} evicted {member} at {when}, untouched by any fault"));
        }
    }
}

/// Adds what each fault cost one group. `report.faults` is in the order of `timeline`.
fn add_fault_costs(
    report: &mut Report,
    timeline: &Timeline,
    story: &Story<'_>,
    slots: &[&SlotStalls],
    lives: &[Vec<&Life>],
) {
    let raise =
        |figure: &mut Option<f64>, time| *figure = Some(figure.unwrap_or(0.0).max(to_millis(time)));
    let index_of =
        |id| timeline.0.iter().position(|fault| fault.id == id).expect("it is on record");
    let mut stalls: Vec<Stall> = Vec::new();
    for &&SlotStalls { server, group, stalls: ref own } in slots {
        let holds = story.timeline.holds(server, group, &lives[server]);
        stalls.extend(
            own.iter().filter_map(|&stall| churn::healthy_part(story, server, &holds, stall)),
        );
        // A machine that was replaced has no record of the rejoins before that.
        let recorded_from = lives[server].first().map_or(NEVER, |life| life.born);
        let is_on_record = |(fault, _): &(&Fault, _)| fault.undone_by() + SECOND > recorded_from;
        for (fault, hold) in story.timeline.on(server).zip(&holds).filter(is_on_record) {
            let line = &mut report.faults[index_of(fault.id)];
            churn::rejoin(story, hold)
                .into_iter()
                .for_each(|time| raise(&mut line.rejoin_ms, time));
        }
    }
    let longest_between = |from: Micros, to: Micros| {
        let overlapping =
            stalls.iter().filter(|stall| stall.from < to && stall.from + stall.length > from);
        overlapping.map(|stall| stall.length).max()
    };
    let longest = longest_between(Micros::MIN, NEVER).unwrap_or(0);
    report.longest_stall_ms = report.longest_stall_ms.max(to_millis(longest));
    for fault in &story.timeline.0 {
        let line = &mut report.faults[index_of(fault.id)];
        for (figure, at, slack) in [
            (&mut line.stall_ms, fault.at, fault.slack),
            (&mut line.undo_stall_ms, fault.until, fault.undo_slack),
        ] {
            let longest = longest_between(at, at + slack + 2 * SECOND);
            longest.into_iter().for_each(|length| raise(figure, length));
        }
        if let Some((_, view)) = fault.trapped_in.filter(|&(group, _)| group == story.group) {
            line.in_flush = churn::fired_in_flush(story, fault, view);
        }
    }
    for (id, time) in churn::recoveries(story) {
        raise(&mut report.faults[index_of(id)].recovery_ms, time);
    }
}

fn fault_line(layout: &Layout, fault: &Fault, window: Window) -> FaultLine {
    FaultLine {
        at_s: window.at_s(fault.at),
        undone_at_s: (fault.until != NEVER).then(|| window.at_s(fault.until)),
        kind: fault.kind,
        servers: layout.server_names(&fault.servers),
        in_flush: false,
        recovery_ms: None,
        rejoin_ms: None,
        stall_ms: None,
        undo_stall_ms: None,
    }
}

pub fn quantiles(times: &Histogram, lost: u64) -> Quantiles {
    let [p50, p99, p999, max] =
        [0.5, 0.99, 0.999, 1.0].map(|share| times.quantile(share, lost).map(to_millis));
    Quantiles { p50, p99, p999, max }
}

fn memory(mut each_kib: Vec<i64>, max_kib: Option<i64>) -> Memory {
    each_kib.sort_unstable();
    let mib = |kib: Option<i64>| round(kib.unwrap_or(0) as f64 / 1024.0);
    Memory { median: mib(each_kib.get(each_kib.len() / 2).copied()), max: mib(max_kib) }
}

fn rate(count: u64, length: Micros) -> f64 {
    round(count as f64 / to_seconds(length))
}

pub fn round(figure: f64) -> f64 {
    (figure * 1e4).round() / 1e4
}
