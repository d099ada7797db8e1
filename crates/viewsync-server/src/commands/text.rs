//! Laying things out for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::io::{self, Write};

use viewsync::{Name, Wait};
use viewsync_ops::word;
pub use viewsync_ops::{duration, few};

/// Unlike `println!`, carries on when the reader has gone, so that `| head` keeps the exit code.
pub fn say(text: impl Display) {
    let _ = writeln!(io::stdout(), "{text}");
}

/// Columns as wide as their widest cell.
pub struct Table<const COLUMNS: usize>(Vec<[String; COLUMNS]>);

impl<const COLUMNS: usize> Table<COLUMNS> {
    pub fn new(headings: [&str; COLUMNS], rows: impl Iterator<Item = [String; COLUMNS]>) -> Self {
        Table([headings.map(String::from)].into_iter().chain(rows).collect())
    }
}

impl<const COLUMNS: usize> Display for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = |column: usize| self.0.iter().map(|row| row[column].len()).max().unwrap_or(0);
        let widths: [usize; COLUMNS] = std::array::from_fn(width);
        let line = |row: &[String; COLUMNS]| {
            let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
            cells.collect::<String>().trim_end().to_owned()
        };
        f.write_str(&self.0.iter().map(line).collect::<Vec<_>>().join("\n"))
    }
}

/// "1 group", "2 groups".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// One line for each different problem, however many servers have it.
pub fn say_problems<'a>(label: &str, problems: impl IntoIterator<Item = (&'a Name, impl Display)>) {
    let mut servers = BTreeMap::<_, Vec<_>>::new();
    for (server, problem) in problems {
        servers.entry(problem.to_string()).or_default().push(server);
    }
    for (problem, servers) in servers {
        say(format_args!("{label} {}: {problem}", few(servers, 8)));
    }
}

/// "c (silent), d (crashed)".
pub fn waits(waits: &[Wait], limit: usize) -> String {
    few(waits.iter().map(|wait| format!("{} ({})", wait.server, word(wait.why))), limit)
}

/// Stops a command that can lose data, unless the operator types the group's name.
pub fn confirm(group: &str) -> anyhow::Result<()> {
    confirm_by("the group's name", group)
}

pub fn confirm_by(what: &str, expected: &str) -> anyhow::Result<()> {
    write!(io::stdout(), "Type {what} to go on: ")?;
    io::stdout().flush()?;
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    anyhow::ensure!(answer.trim() == expected, "not confirmed; nothing was changed");
    Ok(())
}
