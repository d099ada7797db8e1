//! The report as one self-contained page, with faults and views marked on every chart.

use super::format::{Report, SecondLine};
use super::table;

const WIDTH: f64 = 960.0;
const HEIGHT: f64 = 190.0;
/// The edges of the plot within a chart.
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 22.0;
const BOTTOM: f64 = HEIGHT - 32.0;
/// With more faults than this, shading their durations would cover everything.
const MOST_SHADED: usize = 16;
const COLOURS: [&str; 4] = ["a", "b", "c", "d"];

type Series = (&'static str, fn(&SecondLine) -> Option<f64>);

#[derive(Clone, Copy, PartialEq)]
enum Scale {
    Linear,
    Logarithmic,
}

pub fn render(report: &Report) -> String {
    let charts = [
        chart(
            report,
            "Messages a second",
            Scale::Linear,
            &[
                ("stable", |second| Some(second.stable_per_s)),
                ("offered", |second| Some(second.offered_per_s)),
            ],
        ),
        chart(
            report,
            "Milliseconds from schedule to stable",
            Scale::Logarithmic,
            &[
                ("p50", |second| second.stable_ms.p50),
                ("p99", |second| second.stable_ms.p99),
                ("p99.9", |second| second.stable_ms.p999),
                ("max", |second| second.stable_ms.max),
            ],
        ),
        chart(
            report,
            "MiB a server",
            Scale::Linear,
            &[
                ("median", |second| Some(second.rss_mib.median)),
                ("largest", |second| Some(second.rss_mib.max)),
            ],
        ),
        chart(report, "Cores", Scale::Linear, &[("all servers", |second| Some(second.cpu_cores))]),
    ]
    .concat();
    let figures = table::figures(report).into_iter();
    let figures: String = figures
        .map(|(label, figure)| format!("<tr>{}{}", tag("th", label), tag("td", &figure)))
        .collect();
    let findings: String = table::findings(report).map(|finding| tag("li", &finding)).collect();
    let rows = table::faults(report)
        .map(|row| format!("<tr>{}\n", row.map(|cell| tag("td", &cell)).concat()));
    let headings = table::FAULT_HEADINGS.map(|heading| tag("th", heading)).concat();
    let faults = match rows.collect::<String>() {
        rows if rows.is_empty() => rows,
        rows => format!("<h2>Faults</h2><table><tr>{headings}{rows}</table>"),
    };
    let Report { servers, groups, machines, seed, duration_s, .. } = report;
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
{title}<style>{style}</style>
{heading}
<p>servers: {servers} · groups: {groups} · machines: {machines} · {duration_s} s · seed {seed}{tls}</p>
<p class="{standing}">{verdict}</p>
<ul>{findings}</ul><table>{figures}</table>
<p>Red lines are faults. Ticks under the axis are views. Hover over anything for its figures.</p>
{charts}{faults}</html>
"#,
        title = tag("title", &report.name),
        heading = tag("h1", &report.name),
        style = include_str!("page.css"),
        tls = if report.tls { " · TLS" } else { "" },
        standing = if report.violations.is_empty()
            && report.unjudged.is_empty()
            && report.misfires.is_empty()
        {
            "held"
        } else {
            "broken"
        },
        verdict = table::verdict(report),
    )
}

fn tag(name: &str, text: &str) -> String {
    format!("<{name}>{}</{name}>", text.replace('&', "&amp;").replace('<', "&lt;"))
}

fn x_of(report: &Report, at_s: f64) -> f64 {
    (LEFT + (RIGHT - LEFT) * (at_s / report.duration_s).clamp(0.0, 1.0)).round()
}

fn chart(report: &Report, title: &str, scale: Scale, series: &[Series]) -> String {
    let values = series.iter().flat_map(|(_, value)| report.seconds.iter().filter_map(value));
    let ticks = match scale {
        Scale::Linear => linear_ticks(values.fold(0.0, f64::max), 4.0),
        Scale::Logarithmic => powers_of_ten(values),
    };
    let warp = |value: f64| if scale == Scale::Linear { value } else { value.max(ticks[0]).ln() };
    let (low, high) = (warp(ticks[0]), warp(ticks[ticks.len() - 1]));
    let y_of = |value| BOTTOM - (BOTTOM - TOP) * (warp(value) - low) / (high - low);

    let mut svg = Vec::new();
    for &tick in &ticks {
        let (x, y) = (LEFT - 6.0, y_of(tick));
        svg.push(format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/>"#));
        svg.push(format!(
            r#"<text x="{x}" y="{y:.1}" dy="4" text-anchor="end">{}</text>"#,
            short(tick)
        ));
    }
    for tick in
        linear_ticks(report.duration_s, 12.0).into_iter().filter(|&at| at <= report.duration_s)
    {
        let (x, y) = (x_of(report, tick), HEIGHT - 6.0);
        svg.push(format!(r#"<text x="{x}" y="{y}" text-anchor="middle">{} s</text>"#, short(tick)));
    }
    for second in &report.seconds {
        let [from, to] = [0.0, 1.0].map(|more| x_of(report, second.at_s as f64 + more));
        let figures = series
            .iter()
            .filter_map(|(name, value)| Some(format!(", {name} {}", short(value(second)?))));
        let tip = tag("title", &format!("second {}{}", second.at_s, figures.collect::<String>()));
        svg.push(format!(
            r#"<path class="hover" d="M{from} {TOP}H{to}V{BOTTOM}H{from}z">{tip}</path>"#
        ));
    }
    svg.extend(marks(report));
    let mut legend = String::new();
    // The first series is drawn last, on top.
    for ((name, value), colour) in series.iter().zip(COLOURS).rev() {
        legend.insert_str(0, &format!(r#"<span class="{colour}">{name}</span>"#));
        let mut pen = 'M';
        let points = report.seconds.iter().filter_map(|second| {
            let point =
                value(second).map(|value| (x_of(report, second.at_s as f64 + 0.5), y_of(value)));
            let stroke = std::mem::replace(&mut pen, if point.is_some() { 'L' } else { 'M' });
            point.map(|(x, y)| format!("{stroke}{x} {y:.1}h0"))
        });
        svg.push(format!(r#"<path class="series {colour}" d="{}"/>"#, points.collect::<String>()));
    }
    let svg = svg.concat();
    format!(
        "<h2>{title}{legend}</h2>\n<svg viewBox=\"0 0 {WIDTH} {HEIGHT}\" role=\"img\" aria-label=\"{title}\">{svg}</svg>\n"
    )
}

/// Faults as lines through the plot, and views as ticks below it.
fn marks(report: &Report) -> Vec<String> {
    let (mut svg, mut labelled_to) = (Vec::new(), 0.0);
    for fault in &report.faults {
        let x = x_of(report, fault.at_s);
        if report.faults.len() <= MOST_SHADED {
            let end = x_of(report, fault.undone_at_s.unwrap_or(report.duration_s));
            svg.push(format!(
                r#"<path class="during" pointer-events="none" d="M{x} {TOP}H{end}V{BOTTOM}H{x}z"/>"#
            ));
        }
        let tip = tag(
            "title",
            &format!("{:.3} s: {} {}", fault.at_s, fault.kind, fault.servers.join(" ")),
        );
        svg.push(format!(r#"<path class="fault" d="M{x} {}V{BOTTOM}">{tip}</path>"#, TOP - 14.0));
        if x > labelled_to {
            labelled_to = x + 44.0;
            svg.push(format!(
                r#"<text class="label" x="{x}" dx="4" y="{}">{}</text>"#,
                TOP - 5.0,
                fault.kind
            ));
        }
    }
    let x_of_view = |view: &super::format::ViewLine| x_of(report, view.at_s);
    for views in report.view_changes.chunk_by(|a, b| x_of_view(a) == x_of_view(b)) {
        let words = views.iter().take(8).map(|view| {
            format!(
                "{:.3} s: {} view {}, {} members\n",
                view.at_s, view.group, view.view, view.size
            )
        });
        let (x, tip) = (x_of_view(&views[0]), tag("title", &words.collect::<String>()));
        svg.push(format!(r#"<path class="view" d="M{x} {}v9">{tip}</path>"#, BOTTOM + 2.0));
    }
    svg
}

/// Round numbers from 0 to `most` or just past it, in no more than about `count` steps.
fn linear_ticks(most: f64, count: f64) -> Vec<f64> {
    let rough = most.max(0.01) / count;
    let unit = 10_f64.powf(rough.log10().floor());
    let step = [1.0, 2.0, 5.0].into_iter().find(|step| step * unit >= rough).unwrap_or(10.0) * unit;
    (0..=(most / step).ceil().max(1.0) as u32).map(|index| f64::from(index) * step).collect()
}

fn powers_of_ten(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let exponents = values.map(|value| value.max(0.01).log10());
    let (low, high) = exponents.fold((0.0, 1.0), |(low, high), at| (at.min(low), at.max(high)));
    (low.floor() as i32..=high.ceil() as i32).map(|exponent| 10_f64.powi(exponent)).collect()
}

fn short(value: f64) -> String {
    let (value, unit) = match value {
        1e6.. => (value / 1e6, "M"),
        1e4.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    format!("{}{unit}", (value * 1e3).round() / 1e3)
}
