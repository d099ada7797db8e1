//! A client that fills its group, adds jobs to queues and to a stream, and waits for them. Now and then it hangs up.
//!
//! Each command is followed by an `ECHO`, which shows whether it had exactly one reply.

use viewsync_proto::Time;
use viewsync_router::Router;

use super::buyer::parse;
use super::console::Console;
use super::history::{History, Reply};
use crate::dice::Dice;
use crate::marks::tell;
use crate::violation::{Checked, broken, require};

/// Their slots are far apart, so a cut of the seats can part any two.
const QUEUES: u64 = 16;
const FILLERS: u64 = 64;
const FILL: &str =
    "redis.call('SETRANGE', KEYS[1], ARGV[1], 'x') return redis.call('EXPIRE', KEYS[1], 9000)";

pub struct Worker {
    pub console: Console,
    /// What the next `ECHO` says, and the era of the command before it.
    awaited: Option<(usize, usize)>,
}

impl Worker {
    pub fn new(console: Console) -> Worker {
        Worker { console, awaited: None }
    }

    pub fn is_waiting(&self) -> bool {
        self.awaited.is_some()
    }

    pub fn work(&mut self, history: &mut History, dice: &mut Dice, fills: bool) {
        if self.is_waiting() {
            return;
        }
        let id = history.connect() as usize;
        let [queue, other] = [0; 2].map(|_| format!("seat:queue{}", dice.between(1, QUEUES)));
        let filler = format!("filler:{}", dice.between(1, FILLERS));
        let command = match dice.below(if fills { 16 } else { 9 }) {
            0 => format!("RPUSH {queue} {id}"),
            1..5 => format!("BRPOP {queue} {other} {}", dice.pick(&["0.05", "0.5", "3"])),
            5 => "XGROUP CREATE sales ledger 0 MKSTREAM".into(),
            6 => format!("XADD sales * job {id}"),
            7..9 => "XREADGROUP GROUP ledger one COUNT 4 BLOCK 100 STREAMS sales >".into(),
            9 => format!("DEL {filler}"),
            // The small ones take the last of the room.
            _ => format!("EVAL \"{FILL}\" 1 {filler} {}", dice.spread(1, 1 << 20) - 1),
        };
        tell!("a worker sends {command}");
        self.console.say(&format!("{command}\nECHO {id}"));
        self.awaited = Some((id, history.era));
    }

    /// Returns whether it has given the router anything.
    pub fn tend(&mut self, router: &mut Router, now: Time, history: &mut History) -> Checked<bool> {
        let has_said = self.console.tend(router, now);
        require!(!self.console.is_closed, "cache-one-reply", "a worker is disconnected");
        let Some((reply, rest)) = parse(&self.console.heard) else { return Ok(has_said) };
        let Some((id, era)) = self.awaited else {
            broken!("cache-one-reply", "no worker asked for {reply:?}");
        };
        let Some((echo, rest)) = parse(rest) else { return Ok(has_said) };
        require!(
            echo == Reply::Number(id),
            "cache-one-reply",
            "a command gets {reply:?} and {echo:?}"
        );
        tell!("a worker is told {reply:?}");
        (self.console.heard, self.awaited) = (rest.into(), None);
        // It may have been carried out in either era.
        if let (Reply::List(taken), true) = (&reply, era == history.era) {
            jobs_in(taken).into_iter().try_for_each(|job| history.took(job))?;
        }
        Ok(has_said)
    }
}

/// They are the only numbers in a reply that is a list.
fn jobs_in(replies: &[Reply]) -> Vec<usize> {
    let jobs = |reply: &Reply| match reply {
        Reply::Number(job) => vec![*job],
        Reply::List(inner) => jobs_in(inner),
        _ => Vec::new(),
    };
    replies.iter().flat_map(jobs).collect()
}
