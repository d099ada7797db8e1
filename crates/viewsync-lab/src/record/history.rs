//! Histories: everything that the applications saw, in a form that an outside checker can judge.
//! docs/lab.md describes the lines.

use std::fmt::Arguments;
use std::fs::File;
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

pub fn write_faults(
    folder: &Path,
    layout: &Layout,
    timeline: &Timeline,
    end: Micros,
) -> io::Result<()> {
    let mut events = Vec::new();
    for fault in timeline.0.iter().filter(|fault| fault.at < end) {
        let servers = layout.server_names(&fault.servers);
        let mut line = json!({ "id": fault.id, "do": fault.kind, "servers": servers });
        if fault.kind == Kind::Cut {
            let far: Vec<usize> = (0..layout.servers()).filter(|&s| fault.is_far(s)).collect();
            line["from"] = json!(layout.server_names(&far));
            line["direction"] = json!(fault.direction);
        }
        events.push((fault.at, "fault", line.clone()));
        if fault.until != NEVER {
            events.push(((fault.until + fault.slack).min(end), "undo", line));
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
