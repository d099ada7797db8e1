//! What the lab shows while it runs: faults and views as they happen, and a line of figures.

use std::collections::HashSet;
use std::io::{IsTerminal, Write, stdout};

use viewsync::{Member, ViewId};

use crate::clock::{Micros, Window, to_millis, to_seconds};
use crate::plan::layout::{Layout, group_name};
use crate::record::board::{Board, Gauge};
use crate::record::diary::Sample;
use crate::record::life::{Installed, Life, News, Note};

/// Returns to the start of a terminal's line, and clears it.
const WIPE: &str = "\r\x1b[K";

pub struct Progress<'a> {
    /// Nothing is shown of what happens before it.
    pub window: Option<Window>,
    layout: &'a Layout,
    shown: HashSet<(usize, ViewId)>,
    on_terminal: bool,
}

impl<'a> Progress<'a> {
    pub fn new(layout: &'a Layout, window: Option<Window>) -> Progress<'a> {
        Progress { window, layout, shown: HashSet::new(), on_terminal: stdout().is_terminal() }
    }

    pub fn say(&self, at: Micros, words: &str) {
        self.show(at, words, "\n");
    }

    fn show(&self, at: Micros, words: &str, ending: &str) {
        let Some(window) = self.window.filter(|window| at >= window.warmup) else { return };
        let wipe = if self.on_terminal { WIPE } else { "" };
        // The run is still worth finishing when nobody reads this.
        let _ = write!(stdout(), "{wipe}{:9.3} s  {words}{ending}", window.at_s(at));
        let _ = stdout().flush();
    }

    /// Shows a note, given the life that it is about to be added to.
    pub fn note(&mut self, life: &Life, note: &Note) {
        let Note::MemberSlot { at, group, news } = note else { return };
        let server = self.layout.server_name(life.server);
        let words = match news {
            News::View { me, view, .. } => {
                let before = life.latest_stay(*group).filter(|stay| stay.me == *me);
                let is_observer = before.is_some() || view.id.number == 1;
                if !is_observer || !self.shown.insert((*group, view.id)) {
                    return;
                }
                describe(view, before.map(|stay| stay.last_view()))
            }
            News::Minority => format!("{server} is in a minority, and refuses sends"),
            News::Primary => format!("{server} has its majority back"),
            News::Excluded { .. } => format!("{server} is out"),
            News::Broken(violation) => {
                format!("BROKEN {}: {}", violation.promise, violation.evidence)
            }
            _ => return,
        };
        self.say(*at, &format!("{}: {words}", group_name(*group)));
    }

    pub fn status<'b>(&self, sample: &Sample, boards: impl Iterator<Item = &'b Board>) {
        let (mut running, mut worst) = (0, 0);
        for board in boards {
            (running, worst) = (running + 1, worst.max(board.get(Gauge::RecentWorst)));
            board.set(Gauge::RecentWorst, 0);
        }
        let length = to_seconds((sample.to - sample.from).max(1));
        let words = format!(
            "{running} up, {:.0} stable/s, slowest {:.1} ms, {:.2} cores, largest {} MiB",
            sample.stable as f64 / length,
            to_millis(worst),
            to_seconds(sample.cpu) / length,
            sample.max_rss_kib >> 10,
        );
        if self.on_terminal {
            self.show(sample.to, &words, "");
        } else if self.window.and_then(|w| w.second_of(sample.from)).is_some_and(|s| s % 5 == 4) {
            self.say(sample.to, &words);
        }
    }
}

impl Drop for Progress<'_> {
    fn drop(&mut self) {
        if self.on_terminal {
            let _ = write!(stdout(), "{WIPE}");
        }
    }
}

fn describe(view: &Installed, before: Option<&Installed>) -> String {
    let (number, size) = (view.id.number, view.members.len());
    let Some(before) = before else {
        return format!("formed anew as epoch {} ({:?}), {size} in it", view.id.epoch, view.origin);
    };
    let only_in = |these: &[Member], those: &[Member], sign: char| -> String {
        let extra = these.iter().filter(|member| !those.contains(member));
        extra.map(|member| format!(" {sign}{}", member.server)).collect()
    };
    let left = only_in(&before.members, &view.members, '-');
    format!("view {number}, {size} members{left}{}", only_in(&view.members, &before.members, '+'))
}
