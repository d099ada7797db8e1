//! Makes one machine behave as a deployed fleet does: an emulated network, and simulated cloud disks.
//!
//! [`Conditions`] holds what a scenario file says, and a [`Rig`] puts that into effect. The network is
//! emulated below TCP, in a private namespace. The disks are timed by `viewsync-preload`, which the rig
//! has each server load. So the programs under test are the ones that users run, and nothing here
//! knows of viewsync. Servers are known by their numbers. docs/lab.md has the keys.

mod disk;
mod emulator;
mod rig;
mod spec;

use rustix::time::{ClockId, clock_gettime};

pub use self::disk::{Guest, Volume};
pub use self::emulator::{Addressing, Figures, Lateness, Loss, address_of};
pub use self::rig::Rig;
pub use self::spec::{
    BadKey, Conditions, DEFAULT_ZONES, Disk, MAX_ZONES, Network, between, require,
};

/// A moment on the machine's monotonic clock, which all processes share, or a length of time.
pub type Nanos = i64;

const SECOND: Nanos = 1_000_000_000;
/// When the measured time begins, until that is known.
pub const NOT_YET: Nanos = Nanos::MAX / 2;

/// The present moment.
pub fn now() -> Nanos {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * SECOND + time.tv_nsec
}

fn from_ms(ms: f64) -> Nanos {
    (ms * 1e6) as Nanos
}
