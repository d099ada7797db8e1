//! Counts for the metrics, kept so that a command takes no lock and no lookup.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_engine::{COMMANDS, Command};

/// Each is twice the last, from an eighth of a millisecond to 16 s, and then there is one for the rest.
const BUCKETS: usize = 19;
const FIRST_BUCKET_US: u64 = 125;
/// Errors that an alert may watch for, which exist from the start so that the first one is a rise.
const EXPECTED_ERRORS: [&str; 6] = ["BUSY", "CLUSTERDOWN", "HALTED", "INDOUBT", "LOADING", "OOM"];
/// A script can make up any code, so one that is in neither list counts as `ERR`.
const OTHER_ERRORS: [&str; 10] = [
    "CROSSSLOT",
    "EXECABORT",
    "NOAUTH",
    "NOPERM",
    "NOPROTO",
    "NOSCRIPT",
    "NOTHALTED",
    "TRYAGAIN",
    "WRONGPASS",
    "WRONGTYPE",
];

/// What a router's clients have done.
#[derive(Debug, Clone)]
pub struct Stats {
    commands: Vec<CommandStats>,
    /// Errors answered, by their first word.
    pub errors: BTreeMap<&'static str, u64>,
}

/// One command's counts.
#[derive(Debug, Clone, Default)]
pub struct CommandStats {
    /// How many were started.
    pub started: u64,
    /// The time from start to reply, of all that have been answered.
    pub total: Duration,
    buckets: [u64; BUCKETS],
}

impl Default for Stats {
    fn default() -> Stats {
        let errors = EXPECTED_ERRORS.into_iter().map(|code| (code, 0)).collect();
        Stats { commands: vec![CommandStats::default(); COMMANDS.len()], errors }
    }
}

impl Stats {
    /// Each command that has been used, with its name.
    pub fn commands(&self) -> impl Iterator<Item = (&'static str, &CommandStats)> {
        COMMANDS.iter().map(|it| it.name).zip(&self.commands).filter(|(_, it)| it.started > 0)
    }

    pub(crate) fn of(&mut self, command: &'static Command) -> &mut CommandStats {
        let offset = std::ptr::from_ref(command).addr() - COMMANDS.as_ptr().addr();
        &mut self.commands[offset / size_of::<Command>()]
    }

    pub(crate) fn note_reply(&mut self, reply: &[u8]) {
        if let [b'-', text @ ..] = reply {
            let mut codes = EXPECTED_ERRORS.iter().chain(&OTHER_ERRORS);
            let code = codes.find(|code| text.starts_with(code.as_bytes())).unwrap_or(&"ERR");
            *self.errors.entry(code).or_default() += 1;
        }
    }
}

impl CommandStats {
    /// Each bucket's upper bound in seconds, and how many took longer than the one before and no longer than that.
    pub fn buckets(&self) -> [(f64, u64); BUCKETS] {
        std::array::from_fn(|index| {
            let bound = (FIRST_BUCKET_US << index) as f64 / 1e6;
            (if index == BUCKETS - 1 { f64::MAX } else { bound }, self.buckets[index])
        })
    }

    pub(crate) fn observe(&mut self, took: Duration) {
        let bucket =
            (took.as_micros() as u64).div_ceil(FIRST_BUCKET_US).next_power_of_two().ilog2();
        self.buckets[(bucket as usize).min(BUCKETS - 1)] += 1;
        self.total += took;
    }
}
