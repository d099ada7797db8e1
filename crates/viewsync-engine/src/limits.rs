//! What one request may cost. There is one rule: a command, a transaction or a script that passes any
//! limit is refused whole, and has no effect.

use std::sync::Arc;
use std::time::Duration;

use crate::error::{Error, Result};
use crate::host::{Context, Host, MAX_STEPS, NoHost};

/// The longest key.
pub const MAX_KEY_BYTES: usize = 8 << 10;
/// The longest string, field, member, element or message.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The largest entry of a stream, with its ID and a few bytes for each field and value.
pub const MAX_ENTRY_BYTES: usize = 2 << 20;
/// The most that one request adds to a decision. That is room for 8 MiB of values, with their keys.
pub const MAX_WRITE_BYTES: usize = 12 << 20;
/// The longest reply.
pub const MAX_REPLY_BYTES: usize = 16 << 20;
/// The most that a running script may add to Lua's heap, garbage included.
pub const MAX_SCRIPT_MEMORY_BYTES: usize = 32 << 20;

/// Pending entries, and pops that are put back, may pass the limit on memory by one part in so many. A full group could not otherwise be drained.
const DELIVERY_RESERVE: usize = 16;

/// The most that data of this size may take after any number of requests. An owner keeps within it, and other
/// members hold the owner to it.
pub fn memory_ceiling(max_memory_bytes: usize, bytes_before: usize) -> usize {
    bytes_before.max(max_memory_bytes.saturating_add(max_memory_bytes / DELIVERY_RESERVE))
}

/// A request of fewer steps and fewer items never reads the stopwatch.
const STEPS_PER_CHECK: usize = 20_000;
const ITEMS_PER_CHECK: usize = 64;
const SHORT_STEPS: usize = MAX_STEPS / 50;
/// To look at a key or a member that is probably not in the processor's cache.
const STEPS_PER_VISIT: usize = 20;
/// To find one by name or by rank.
pub const STEPS_PER_SEARCH: usize = 25;
/// To add, change or remove one.
pub const STEPS_PER_EDIT: usize = 50;
/// Copying, comparing or hashing this much is one step.
pub const BYTES_PER_STEP: usize = 32;

pub const KEY_TOO_LARGE: Error = Error::new("ERR key is larger than 8 KiB");
pub const VALUE_TOO_LARGE: Error = Error::new("ERR value is larger than 1 MiB");
pub const ENTRY_TOO_LARGE: Error = Error::new("ERR stream entry is larger than 2 MiB");
pub const NAME_TOO_LARGE: Error =
    Error::new("ERR name of a consumer group or consumer is larger than 8 KiB");
pub const WRITE_TOO_LARGE: Error =
    Error::new("ERR request writes more than 12 MiB, counting keys, and had no effect");
pub const REPLY_TOO_LARGE: Error =
    Error::new("ERR reply is larger than 16 MiB, so the request had no effect");
/// For a request that needs more steps or time than it may have.
pub const TOO_MUCH_WORK: Error =
    Error::new("ERR request takes too long, and had no effect: do the work in smaller parts");
pub const SCRIPT_TOO_LARGE: Error =
    Error::new("ERR script uses more than 32 MiB of memory, and had no effect");
pub const OUT_OF_STACK: Error = Error::new(
    "ERR script ran out of stack, and had no effect: pass fewer values at once, or use less memory",
);
pub const OUT_OF_MEMORY: Error =
    Error::new("OOM command not allowed when used memory > 'maxmemory'.");

/// What the present request has spent. Once it is refused it stays so, whatever catches the error.
pub struct Budget {
    host: Arc<dyn Host>,
    time_limit: Duration,
    step_limit: usize,
    time_used: Duration,
    last_reading: Option<Duration>,
    processor_time: Option<Duration>,
    steps: usize,
    next_check: usize,
    timed_items: usize,
    refusal: Option<Error>,
    /// It outlasts the request.
    pub has_timed_out: bool,
}

impl Budget {
    pub fn new(host: Arc<dyn Host>) -> Budget {
        let (time_limit, time_used, last_reading, steps, next_check, refusal) = Default::default();
        Budget {
            host,
            time_limit,
            step_limit: MAX_STEPS,
            time_used,
            last_reading,
            processor_time: None,
            steps,
            next_check,
            timed_items: 0,
            refusal,
            has_timed_out: false,
        }
    }

    /// For work that is no request, and keeps nobody waiting.
    pub fn unlimited() -> Budget {
        Budget {
            time_limit: Duration::MAX,
            step_limit: usize::MAX - 1,
            ..Budget::new(Arc::new(NoHost))
        }
    }

    pub fn begin(&mut self, context: &Context) {
        (self.time_used, self.last_reading, self.steps, self.refusal) = Default::default();
        (self.time_limit, self.step_limit) = (context.time_limit, context.step_limit);
        (self.next_check, self.timed_items, self.processor_time) = (STEPS_PER_CHECK, 0, None);
    }

    pub fn spend(&mut self, steps: usize) -> Result {
        self.steps = self.steps.saturating_add(steps);
        if self.steps < self.next_check { Ok(()) } else { self.check_now() }
    }

    /// Checks the steps and the stopwatch, which starts with the first call.
    pub fn check_now(&mut self) -> Result {
        let now = self.host.stopwatch();
        let lap = now.saturating_sub(self.last_reading.replace(now).unwrap_or(now));
        let lap = if self.steps < SHORT_STEPS { self.without_pauses(lap) } else { lap };
        self.time_used += lap;
        if self.steps > self.step_limit || self.time_used > self.time_limit {
            self.has_timed_out |= self.refusal.is_none();
            return Err(self.refuse(TOO_MUCH_WORK));
        }
        self.next_check = self.steps + STEPS_PER_CHECK;
        Ok(())
    }

    /// A short request is not refused for the server's own pauses. The processor's time takes a system call, so it is
    /// first read after a millisecond. Until then, a long lap may have been a pause.
    fn without_pauses(&mut self, lap: Duration) -> Duration {
        let is_slow = self.time_used + lap >= Duration::from_millis(1);
        let now = if is_slow { self.host.processor_time() } else { None };
        match std::mem::replace(&mut self.processor_time, now).zip(now) {
            Some((before, now)) => now.saturating_sub(before),
            None => lap.min(self.time_limit / 4 * 3),
        }
    }

    pub fn is_barely_spent(&self) -> bool {
        self.steps < STEPS_PER_CHECK / 40
    }

    pub fn spend_each(&mut self, count: usize, steps: usize) -> Result {
        self.spend(count.saturating_mul(steps))
    }

    pub fn spend_on_bytes(&mut self, bytes: usize) -> Result {
        self.spend(bytes / BYTES_PER_STEP)
    }

    /// Pays for looking at this many keys or members.
    pub fn visit(&mut self, count: usize) -> Result {
        self.spend_each(count, STEPS_PER_VISIT)
    }

    /// Pays for looking at these, and gives them [timed](Budget::timed).
    pub fn visit_each<I: ExactSizeIterator>(&mut self, items: I) -> Result<Timed<'_, I>> {
        self.visit(items.len())?;
        Ok(self.timed(items))
    }

    /// For items that have been paid for. They end early if the time runs out, which refuses the request.
    pub fn timed<I>(&mut self, items: I) -> Timed<'_, I> {
        Timed { budget: self, items }
    }

    /// Counts an item that has been paid for, but whose time its price may not cover.
    pub fn time_item(&mut self) -> Result {
        self.timed_items += 1;
        if self.timed_items.is_multiple_of(ITEMS_PER_CHECK) { self.check_now() } else { Ok(()) }
    }

    /// Pays for finding or comparing this name.
    pub fn search(&mut self, name: &[u8]) -> Result {
        self.spend(STEPS_PER_SEARCH + name.len() / BYTES_PER_STEP)
    }

    /// Gives the first reason for which the request was refused.
    pub fn refuse(&mut self, why: Error) -> Error {
        self.steps = usize::MAX;
        self.refusal.get_or_insert(why).clone()
    }

    pub fn refusal(&self) -> Result {
        self.refusal.clone().map_or(Ok(()), Err)
    }
}

pub struct Timed<'a, I> {
    budget: &'a mut Budget,
    items: I,
}

impl<I: Iterator> Iterator for Timed<'_, I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.items.next().filter(|_| self.budget.time_item().is_ok())
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.items.size_hint()
    }
}

impl<I: ExactSizeIterator> ExactSizeIterator for Timed<'_, I> {}
