//! Counts for the metrics, kept so that a command takes no lock and no lookup.

use std::time::Duration;

use viewsync_engine::{COMMANDS, Command};

use crate::hot_tags::HotTags;
use crate::slow_log::SlowLog;

/// Each is twice the last, from an eighth of a millisecond to 16 s, and then there is one for the rest.
const BUCKETS: usize = 19;
const FIRST_BUCKET_US: u64 = 125;
const REASON_BYTES: usize = 256;
/// A script can make up any code, so one that is not listed counts as the last.
const ERRORS: [&str; 18] = [
    "BUSY",
    "CLUSTERDOWN",
    "HALTED",
    "INDOUBT",
    "LOADING",
    "MISCONF",
    "OOM",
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
    "ERR",
];

/// What a router's clients have done.
#[derive(Debug, Clone)]
pub struct Stats {
    commands: Vec<CommandStats>,
    errors: [u64; ERRORS.len()],
    /// The connections that have been closed because they were too far behind.
    pub closed_for_overload: u64,
    /// The process's resident memory.
    pub(crate) resident_bytes: usize,
    /// The requests that this server's own members have answered in place of an owner.
    pub answered_locally: u64,
    /// Why the latest `CLUSTERDOWN` was answered.
    pub(crate) last_clusterdown: String,
    /// Since 1970: now, and when the router was first told.
    pub(crate) time_of_day: Duration,
    pub(crate) started_at: Option<Duration>,
    pub(crate) connections_opened: u64,
    /// With those that a connection answers itself, and those that are refused.
    pub(crate) all_commands: u64,
    pub(crate) slow_log: SlowLog,
    pub(crate) hot_tags: HotTags,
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
        Stats {
            commands: vec![CommandStats::default(); COMMANDS.len()],
            errors: Default::default(),
            closed_for_overload: 0,
            resident_bytes: 0,
            answered_locally: 0,
            last_clusterdown: String::new(),
            time_of_day: Duration::ZERO,
            started_at: None,
            connections_opened: 0,
            all_commands: 0,
            slow_log: SlowLog::default(),
            hot_tags: HotTags::default(),
        }
    }
}

impl Stats {
    /// Each command that has been used, with its name.
    pub fn commands(&self) -> impl Iterator<Item = (&'static str, &CommandStats)> {
        COMMANDS.iter().map(|it| it.name).zip(&self.commands).filter(|(_, it)| it.started > 0)
    }

    /// Errors answered, by their first word.
    pub fn errors(&self) -> impl Iterator<Item = (&'static str, u64)> {
        ERRORS.into_iter().zip(self.errors)
    }

    pub(crate) fn of(&mut self, command: &'static Command) -> &mut CommandStats {
        let offset = std::ptr::from_ref(command).addr() - COMMANDS.as_ptr().addr();
        &mut self.commands[offset / size_of::<Command>()]
    }

    /// Takes the reason off a `CLUSTERDOWN`, and keeps it for `INFO`.
    ///
    /// In Redis that error and `LOADING` mean that the server is carrying nothing out, so libraries take them as leave
    /// to resend a whole pipeline. Here the rest of it may have run, or may only be about to arrive. No library
    /// resends for the bare word.
    pub(crate) fn keep_reason<'a>(&mut self, reply: &'a [u8]) -> &'a [u8] {
        let Some(reason) = reply.strip_prefix(b"-CLUSTERDOWN ") else { return reply };
        let reason = &reason[..reason.len().min(REASON_BYTES)];
        self.last_clusterdown = String::from_utf8_lossy(reason.trim_ascii_end()).into();
        b"-CLUSTERDOWN\r\n"
    }

    pub(crate) fn note_reply(&mut self, reply: &[u8]) {
        if let [b'-', text @ ..] = reply {
            let word = text.split(u8::is_ascii_whitespace).next();
            let code = ERRORS.iter().position(|code| word == Some(code.as_bytes()));
            self.errors[code.unwrap_or(ERRORS.len() - 1)] += 1;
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
        self.observe_many(1, took);
    }

    /// So many have been answered, and each took this long.
    #[inline]
    pub fn observe_many(&mut self, count: u32, took: Duration) {
        let bucket =
            (took.as_micros() as u64).div_ceil(FIRST_BUCKET_US).next_power_of_two().ilog2();
        self.buckets[(bucket as usize).min(BUCKETS - 1)] += u64::from(count);
        self.total += took * count;
    }
}
