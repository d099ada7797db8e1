//! Histories: everything that the applications saw, in a form that an outside checker can judge.
//! The crate's README.md describes the lines.

use std::fmt::Arguments;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde_json::json;

use super::lines;
use super::timeline::Timeline;
use crate::clock::{MILLISECOND, Micros, NEVER};
use crate::plan::layout::Layout;
use crate::plan::scenario::Kind;

const FAULTS: &str = "faults.jsonl";
/// While there is traffic, a kill costs a history about this much of its tail.
const FLUSH_EVERY: Micros = 20 * MILLISECOND;

/// One process's file.
pub struct History {
    file: BufWriter<File>,
    flushed_at: Micros,
}

impl History {
    pub fn create(path: &Path) -> io::Result<History> {
        Ok(History { file: BufWriter::with_capacity(64 << 10, File::create(path)?), flushed_at: 0 })
    }

    /// Adds a line with these keys after `t`.
    pub fn write(&mut self, at: Micros, keys: Arguments<'_>) -> io::Result<()> {
        writeln!(self.file, r#"{{"t":{at},{keys}}}"#)?;
        if at - self.flushed_at >= FLUSH_EVERY {
            self.flushed_at = at;
            self.flush()?;
        }
        Ok(())
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Which end of its slack a record takes for a time.
#[derive(Clone, Copy)]
enum Dating {
    Earliest,
    /// The time that `merge` was told, without the allowance for clocks that `Earliest` has.
    AsListed,
    Latest,
}

/// A history has one time for each fault and each undo, and no choice of those is fair to every
/// promise. So there is a record for each extreme: its folder, and how it dates the two.
const EXTREMES: [(&str, Dating, Dating); 3] = [
    ("early", Dating::Earliest, Dating::AsListed),
    ("shortest", Dating::Latest, Dating::Earliest),
    ("late", Dating::Latest, Dating::Latest),
];

/// Completes a folder of the processes' files, with every fault as long as it can have been. If
/// any time is uncertain, the other extremes go in folders inside it.
pub fn write_faults(
    folder: &Path,
    layout: &Layout,
    timeline: &Timeline,
    end: Micros,
    skew: Micros,
) -> io::Result<()> {
    if timeline.0.iter().any(|fault| fault.slack > 0 || fault.undo_slack > 0) {
        let processes = folder.read_dir()?.collect::<io::Result<Vec<_>>>()?;
        for (name, begun, undone) in EXTREMES {
            let other = folder.join(name);
            fs::create_dir(&other)?;
            for file in &processes {
                let link = other.join(file.file_name());
                fs::hard_link(file.path(), &link)
                    .or_else(|_| fs::copy(file.path(), &link).map(drop))?;
            }
            write_record(&other, layout, timeline, end, skew, (begun, undone))?;
        }
    }
    write_record(folder, layout, timeline, end, skew, (Dating::Earliest, Dating::Latest))
}

fn write_record(
    folder: &Path,
    layout: &Layout,
    timeline: &Timeline,
    end: Micros,
    skew: Micros,
    (begun, undone): (Dating, Dating),
) -> io::Result<()> {
    let mut events = Vec::new();
    for fault in timeline.0.iter().filter(|fault| fault.at < end) {
        let date = |time: Micros, slack: Micros, dating| match dating {
            Dating::Earliest => time.min(end),
            Dating::AsListed => (time + skew.min(slack)).min(end),
            Dating::Latest => (time + slack).min(end),
        };
        let servers = layout.server_names(&fault.servers);
        // To a checker, a server that loses packets is one more that is reachable but late.
        let kind = if fault.kind == Kind::Lose { Kind::Slow } else { fault.kind };
        let mut line = json!({ "id": fault.id, "do": kind, "servers": servers });
        if fault.kind == Kind::Cut {
            let far: Vec<usize> = (0..layout.servers()).filter(|&s| fault.is_far(s)).collect();
            line["from"] = json!(layout.server_names(&far));
            line["direction"] = json!(fault.direction);
        }
        let at = date(fault.at, fault.slack, begun);
        events.push((at, "fault", line.clone()));
        if fault.until != NEVER {
            events.push((date(fault.until, fault.undo_slack, undone).max(at), "undo", line));
        }
    }
    events.sort_by_key(|&(at, ..)| at);
    events.push((end, "end", json!({})));
    let file = File::create(folder.join(FAULTS))?;
    events.into_iter().try_for_each(|(at, event, mut line)| {
        (line["t"], line["ev"]) = (json!(at), json!(event));
        lines::append(&file, &line)
    })
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::plan::load::parse;
    use crate::record::timeline::Fault;

    /// The times in each record of a cut from 100 to `until`, if there is such a record.
    fn times(until: Micros, slack: Micros, undo_slack: Micros) -> [Option<Vec<i64>>; 4] {
        let scenario = parse(include_str!("../../../../scenarios/flush-crash.toml")).unwrap();
        let folder = tempfile::TempDir::new().unwrap();
        fs::write(folder.path().join("s0.jsonl"), "seen").unwrap();
        let cut = Fault { until, slack, undo_slack, ..Fault::new(0, Kind::Cut, vec![0], 100) };
        write_faults(folder.path(), &Layout::deal(scenario, 2), &Timeline(vec![cut]), 999, 2)
            .unwrap();
        ["", "early", "shortest", "late"].map(|name| {
            let record = folder.path().join(name);
            assert_eq!(fs::read(record.join("s0.jsonl")).ok()?, b"seen");
            let lines: Vec<Value> = lines::read_from(&record.join(FAULTS), &mut 0).unwrap();
            assert!(lines.iter().map(|line| &line["ev"]).eq(["fault", "undo", "end"].iter()));
            Some(lines[..2].iter().map(|line| line["t"].as_i64().unwrap()).collect())
        })
    }

    #[test]
    fn an_uncertain_fault_is_written_at_each_extreme_and_never_undone_before_it_began() {
        let all = |records: [[i64; 2]; 4]| records.map(|times| Some(times.to_vec()));
        assert_eq!(times(200, 10, 10), all([[100, 210], [100, 202], [110, 200], [110, 210]]));
        assert_eq!(times(105, 10, 10), all([[100, 115], [100, 107], [110, 110], [110, 115]]));
        assert_eq!(times(200, 30, 5), all([[100, 205], [100, 202], [130, 200], [130, 205]]));
        assert_eq!(times(200, 0, 5), all([[100, 205], [100, 202], [100, 200], [100, 205]]));
        assert_eq!(times(200, 0, 0), [Some(vec![100, 200]), None, None, None]);
    }
}
