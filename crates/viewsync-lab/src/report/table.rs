//! The report in plain words: a verdict and two tables.

use super::format::{LostMajority, OutageLine, Quantiles, Report};
use crate::clock::to_millis;
use crate::record::timeline::DEADLINE;

/// The most faults, remarks or violations that are printed. The JSON has them all.
const MOST_LINES: usize = 20;
pub const FAULT_HEADINGS: [&str; 8] =
    ["at s", "fault", "servers", "new view ms", "stall ms", "undone s", "rejoin ms", "stall ms"];

pub fn verdict(report: &Report) -> String {
    match report.violations.len() {
        0 if !report.misfires.is_empty() => {
            "THE RUN IS VOID: a fault missed its coordinator.".into()
        }
        0 if !report.unjudged.is_empty() => {
            "THE RUN COULD NOT BE JUDGED: it ended before its sends had drained.".into()
        }
        0 => "Every promise held.".into(),
        count => format!("PROMISES WERE BROKEN: {count} found."),
    }
}

/// The main figures, each with its label.
pub fn figures(report: &Report) -> Vec<(&'static str, String)> {
    let Report { sends, views, rss_mib, .. } = report;
    let mut rows = vec![
        (
            "sends",
            format!(
                "{} offered, {} stable, {} refused, {} in doubt, {} unanswered",
                sends.offered, sends.stable, sends.refused, sends.in_doubt, sends.unanswered
            ),
        ),
        ("", format!("{} more were due at faulted servers", sends.at_faulted)),
        (
            "rate",
            format!(
                "{:.0} stable/s, {:.0} deliveries/s; worst second {}",
                report.stable_per_s,
                report.deliveries_per_s,
                shown(report.worst_second, 3, "none")
            ),
        ),
        ("to committed", latencies(&report.committed_ms, "never")),
        ("to stable", latencies(&report.stable_ms, "none")),
        ("all sends", latencies(&report.all_sends_ms, "never")),
        ("to delivery", latencies(&report.deliver_ms, "none")),
        ("longest stall", format!("{:.1} ms", report.longest_stall_ms)),
        (
            "views",
            format!(
                "{} installed, {} healthy evicted, {} missing at the end",
                views.installed, views.healthy_evicted, views.missing_at_end
            ),
        ),
        ("", format!("{} more healthy evicted before the warm-up", views.healthy_evicted_starting)),
        (
            "slowest",
            format!(
                "recovery {:.1} ms, rejoin {:.1} ms",
                views.slowest_recovery_ms, views.slowest_rejoin_ms
            ),
        ),
        (
            "cost",
            format!(
                "{:.2} cores; MiB a server: median {:.1}, max {:.1}",
                report.cpu_cores, rss_mib.median, rss_mib.max
            ),
        ),
    ];
    rows.retain(|&(label, _)| label != "to delivery" || report.machines == 1);
    if let Some(network) = &report.network {
        let copies = shown(network.cross_zone_copies, 1, "no");
        rows.push(("network", network.figures.to_string()));
        rows.push(("", format!("{copies} copies of each byte crossed between zones")));
    }
    rows.extend(report.outages.iter().flat_map(outage));
    rows
}

fn outage(line: &OutageLine) -> [(&'static str, String); 4] {
    let (kept, lost) = (&line.kept_majority, &line.lost_majority);
    let ([first, last], [first_back, last_back]) =
        (line.at_s, line.back_at_s.map(|at| shown(at, 1, "never")));
    let new_views = || kept.iter().map(|group| group.new_view_ms);
    let late = new_views().filter(|ms| ms.is_none_or(|ms| ms > to_millis(DEADLINE))).count();
    let survived = || lost.iter().filter(|group| group.survivors > 0);
    let refusing = |group: &LostMajority| group.refusing_ms;
    [
        (
            "power loss",
            format!(
                "machines: {}, down at {first:.1} to {last:.1} s, back at {first_back} to {last_back} s",
                line.machines
            ),
        ),
        (
            "",
            format!(
                "kept a majority: {} groups; slowest new view {}; {late} not within 5 s",
                kept.len(),
                slowest(new_views())
            ),
        ),
        (
            "",
            format!(
                "lost it: {} groups, {} with survivors; slowest to refuse {}, to return {}",
                lost.len(),
                survived().count(),
                slowest(survived().map(refusing)),
                slowest(lost.iter().map(|group| group.back_ms))
            ),
        ),
        (
            "",
            format!(
                "views: {} while down, at most {} in a group; {} on the return",
                line.views_while_down, line.most_views_in_a_group, line.views_on_return
            ),
        ),
    ]
}

/// Of times in which `None` stands for never.
fn slowest(times: impl Iterator<Item = Option<f64>>) -> String {
    match times.map(|ms| ms.unwrap_or(f64::INFINITY)).reduce(f64::max) {
        None => "-".into(),
        Some(f64::INFINITY) => "NEVER".into(),
        Some(ms) => format!("{ms:.1} ms"),
    }
}

/// A row under [`FAULT_HEADINGS`] for each fault.
pub fn faults(report: &Report) -> impl Iterator<Item = [String; 8]> {
    report.faults.iter().map(|fault| {
        let servers = match fault.servers.len() {
            ..=3 => fault.servers.join(" "),
            count => format!("{} and {} more", fault.servers[0], count - 1),
        };
        [
            format!("{:.3}", fault.at_s),
            format!("{}{}", fault.kind, if fault.in_flush { " in flush" } else { "" }),
            servers,
            shown(fault.recovery_ms, 1, "-"),
            shown(fault.stall_ms, 1, "-"),
            shown(fault.undone_at_s, 3, "-"),
            shown(fault.rejoin_ms, 1, "-"),
            shown(fault.undo_stall_ms, 1, "-"),
        ]
    })
}

/// Broken promises, and then whatever else deserves a look.
pub fn findings(report: &Report) -> impl Iterator<Item = String> {
    let broken =
        report.violations.iter().map(|broken| format!("{}: {}", broken.promise, broken.evidence));
    broken
        .take(MOST_LINES)
        .chain(report.unjudged.iter().take(MOST_LINES).map(|why| format!("NOT JUDGED: {why}")))
        .chain(report.misfires.iter().map(|misfire| format!("MISSED: {misfire}")))
        .chain(report.remarks.iter().take(MOST_LINES).map(|remark| format!("note: {remark}")))
}

pub fn render(report: &Report) -> String {
    let mut lines = vec![String::new()];
    lines.extend(figures(report).iter().map(|(label, figure)| format!("  {label:14} {figure}")));
    if !report.faults.is_empty() {
        let headings = FAULT_HEADINGS.map(String::from);
        let rows: Vec<_> = [headings].into_iter().chain(faults(report).take(MOST_LINES)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0) + 2;
        let cell = |(column, cell): (usize, &String)| format!("{cell:>0$}", width(column));
        lines.push(String::new());
        lines.extend(rows.iter().map(|row| row.iter().enumerate().map(cell).collect::<String>()));
    }
    lines.push(String::new());
    lines.extend(findings(report));
    lines.push(verdict(report));
    lines.join("\n")
}

fn latencies(times: &Quantiles, absent: &str) -> String {
    let [p50, p99, p999, max] =
        [times.p50, times.p99, times.p999, times.max].map(|ms| shown(ms, 2, absent));
    format!("p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms")
}

fn shown(figure: Option<f64>, decimals: usize, absent: &str) -> String {
    figure.map_or_else(|| absent.into(), |figure| format!("{figure:.decimals$}"))
}
