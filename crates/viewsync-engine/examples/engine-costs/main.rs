//! Measures the engine on one thread. Build it with optimisation.
//!
//! ```text
//! engine-costs commands [SOCKET]   each kind of command, beside a scratch Redis, which it empties
//! engine-costs streams [SOCKET]    likewise for streams, and for the pops that wait
//! engine-costs stalls              the longest that one call can keep a server from other work
//! engine-costs pieces              copying a piece, and what each further piece adds to a request
//! ```

mod commands;
mod pieces;
mod stalls;
mod streams;

use std::sync::Arc;
use std::time::{Duration, Instant};

use viewsync_engine::{Context, Engine, Host};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct RealHost(Instant);

impl Host for RealHost {
    fn stopwatch(&self) -> Duration {
        self.0.elapsed()
    }

    fn serves(&self, _: &[u8]) -> bool {
        true
    }

    fn serves_all(&self, _: &[u8]) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

fn engine() -> Engine {
    Engine::new(Arc::new(RealHost(Instant::now())))
}

fn context() -> Context {
    Context::at(1_800_000_000_000)
}

/// Words are divided by `|`, and `#` stands for the number.
fn words(template: &str, number: usize) -> Vec<String> {
    template.replace('#', &number.to_string()).split('|').map(String::from).collect()
}

fn decide(owner: &mut Engine) -> Option<Vec<u8>> {
    owner.seal().inspect(|_| owner.settle())
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("commands") => commands::measure(std::env::args().nth(2)),
        Some("streams") => streams::measure(std::env::args().nth(2)),
        Some("stalls") => stalls::measure(),
        Some("pieces") => pieces::measure(),
        _ => {
            eprintln!("usage: engine-costs commands [SOCKET] | streams [SOCKET] | stalls | pieces")
        }
    }
}
