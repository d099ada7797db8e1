//! All that the engine is told about the world.

use std::sync::Arc;
use std::time::Duration;

use crate::{Piece, Protocol};

/// The work of one request. A step is one instruction of Lua, or up to about 10 ns of anything else.
pub const MAX_STEPS: usize = 10_000_000;

/// What comes with each request.
#[derive(Debug, Clone, Copy)]
pub struct Context {
    /// The group's time, in milliseconds since 1970. New deadlines are counted from it.
    pub now_ms: u64,
    /// A key is gone if its deadline is before this. Where clocks disagree it is earlier than `now_ms`, so
    /// that no key expires early. Either may go backwards.
    pub expired_before_ms: u64,
    /// Is mixed into the randomness of `SPOP`, `math.random` and the like. Many requests may share one.
    pub seed: u64,
    /// How to write the reply.
    pub protocol: Protocol,
    /// A request that would grow the data beyond this is refused.
    pub max_memory_bytes: usize,
    /// Whether it may first make room.
    pub eviction: Eviction,
    /// How long the request may run, by [`Host::stopwatch`]. Undoing it can take as long again, so keep this
    /// below half of the time after which a silent member is evicted.
    pub time_limit: Duration,
    /// How much work it may do, in steps of up to about 10 ns.
    pub step_limit: usize,
    /// Any number, which comes back in the [effects](crate::effects) of this request. It is for `NOLOOP`.
    pub author: Option<u64>,
    /// Any other member changes nothing. A request that would [is left](crate::Engine::take_need_of_owner) to the owner.
    pub is_owner: bool,
    /// Whether every member can read a stream. If not, a request that would make one is refused.
    pub allows_streams: bool,
    /// Whether every member takes data up to the [ceiling](crate::memory_ceiling). If not, nothing passes the limit.
    pub has_reserve: bool,
    /// With this, the reply to a blocking pop begins with a [`Receipt`](crate::Receipt), which has this number. It must
    /// differ between groups, and between their owners' terms.
    pub term: Option<u64>,
}

/// Whether a request that does not fit deletes keys that have deadlines.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Eviction {
    /// It does not.
    Never,
    /// It does, the nearest deadline first.
    Now,
    /// Some keys may not change just now, so it does nothing, and [is to be sent again](crate::Engine::take_need_of_owner).
    Later,
}

impl Context {
    /// At this time, which is also the seed, in RESP2, with 1 GiB of memory and 80 ms to run.
    pub fn at(now_ms: u64) -> Context {
        Context {
            now_ms,
            expired_before_ms: now_ms,
            seed: now_ms,
            protocol: Protocol::Resp2,
            max_memory_bytes: 1 << 30,
            eviction: Eviction::Never,
            author: None,
            is_owner: true,
            allows_streams: true,
            has_reserve: true,
            term: None,
            time_limit: Duration::from_millis(80),
            step_limit: MAX_STEPS,
        }
    }
}

/// What the engine has to ask in the middle of a request. Only the member that runs it asks, so servers need not agree.
pub trait Host: Send + Sync {
    /// The time since any fixed moment. It is read only during scripts and long requests, and only to
    /// refuse them. A simulator can give a constant, and a count of steps still ends every request.
    fn stopwatch(&self) -> Duration;

    /// The processor's time that this thread has had, if that is known. It is read only in requests that are slow.
    fn processor_time(&self) -> Option<Duration> {
        None
    }

    /// Whether this key belongs to this group. A script that touches another is refused with `CROSSSLOT`.
    /// The keys of other commands are for the router to check.
    fn serves(&self, key: &[u8]) -> bool;

    /// Whether no other group can hold a key that begins so. If one can, a script that lists, counts or flushes
    /// such keys is refused with `CROSSSLOT`.
    fn serves_all(&self, prefix: &[u8]) -> bool;

    /// What the present request may list, count or flush, if not every key. It must be one or more whole pieces.
    fn piece(&self) -> Option<Arc<Piece>> {
        None
    }

    /// What `PUBLISH` or `SPUBLISH` should answer.
    fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize;
}

/// Outside any engine.
pub struct NoHost;

impl Host for NoHost {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn serves(&self, _key: &[u8]) -> bool {
        false
    }

    fn serves_all(&self, _prefix: &[u8]) -> bool {
        false
    }

    fn subscribers(&self, _channel: &[u8], _is_sharded: bool) -> usize {
        0
    }
}
