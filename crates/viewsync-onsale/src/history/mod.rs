//! Records reads and writes under faults, one JSON line each, for `porcupine/` to check.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use tokio::time::Instant;

use crate::front_end::FrontEnd;
use crate::load::Load;

/// Enough that a read is seldom kept from a stalled server by the writes ahead of it in a pipeline.
pub const FRONT_ENDS: usize = 64;
/// Longer than any pause, so that what a server says on waking up is recorded.
pub const PATIENCE: Duration = Duration::from_secs(15);

const KEYS: usize = 1000;
/// The search is exponential in how many operations on one key overlap, as they do in a stall. A
/// key that reaches this many is retired, and a new one takes its place.
const MAX_OVERLAP: usize = 16;
/// An operation with no answer overlaps all that follow it, so keys also retire with age.
const OPERATIONS_PER_KEY: u64 = 100;
/// How many newer cold keys there are when one is overwritten, and at most when it is read.
const COLD_OVERWRITE_LAG: i64 = 200;
const COLD_READ_LAG: i64 = 3000;
/// Reads stray a little, so that some keys are read twice, and through different servers.
const COLD_READ_SPREAD: i64 = 2;

/// A key in use. Each operation in flight holds a clone of its name.
#[derive(Clone, Default)]
struct Key {
    name: Option<Arc<str>>,
    uses: u64,
}

impl Key {
    fn take(&mut self, operation: u64) -> Arc<str> {
        let crowded = self.name.as_ref().is_some_and(|name| Arc::strong_count(name) > MAX_OVERLAP);
        if crowded || self.uses == OPERATIONS_PER_KEY {
            *self = Key::default();
        }
        self.uses += 1;
        self.name.get_or_insert_with(|| format!("k{operation}").into()).clone()
    }
}

#[derive(Serialize)]
struct Operation {
    server: usize,
    command: Vec<String>,
    call_ns: u128,
    /// `None` if nobody knows whether the command took effect.
    return_ns: Option<u128>,
    reply: Option<String>,
}

fn choose_command(random: &mut fastrand::Rng, key: &str, number: u64) -> String {
    // Far enough apart that no run of INCRs turns one into another.
    let value = (number + 1) * 1000;
    match random.u8(..100) {
        0..45 => format!("GET {key}"),
        45..70 => format!("INCR {key}"),
        70..80 => format!("SET {key} {value}"),
        80..88 => format!("SET {key} {value} NX"),
        88..95 => format!("SET {key} {value} XX GET"),
        _ => format!("DEL {key}"),
    }
}

/// Each key is written, overwritten a moment later, and then only read, some joins later. A key that is written
/// often heals at its next write, and so hides a joiner that has an old value.
fn choose_cold_command(random: &mut fastrand::Rng, number: u64) -> String {
    // Signed, so that the first commands go to keys of their own, and do not crowd onto one.
    let newest = (number / 3) as i64;
    match number % 3 {
        0 => format!("SET cold{newest} 1"),
        1 => format!("SET cold{} 2", newest - COLD_OVERWRITE_LAG),
        _ => format!("GET cold{}", newest - COLD_READ_LAG + random.i64(0..COLD_READ_SPREAD)),
    }
}

/// `None` if the operation is promised to have had no effect. If it had one, the check fails.
async fn perform(via: Arc<FrontEnd>, line: String, began: Instant) -> Option<Operation> {
    let words: Vec<&str> = line.split(' ').collect();
    let call_ns = began.elapsed().as_nanos();
    let (server, response) = via.route(&words).await;
    let (return_ns, reply) = match response {
        Ok(reply) => (Some(began.elapsed().as_nanos()), reply),
        Err(failure) if failure.is_definite() || words[0] == "GET" => return None,
        Err(_) => (None, None),
    };
    let command = words.into_iter().map(String::from).collect();
    Some(Operation { server, command, call_ns, return_ns, reply })
}

pub async fn run(
    load: &Load,
    seed: u64,
    cold: bool,
    path: &Path,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (mut random, began) = (fastrand::Rng::with_seed(seed), Instant::now());
    let mut results = Vec::new();
    let mut keys = vec![Key::default(); KEYS];
    let start = |via, number, _| {
        let key = keys[random.usize(..KEYS)].take(number);
        let command = match cold {
            true => choose_cold_command(&mut random, number),
            false => choose_command(&mut random, &key, number),
        };
        async move {
            let _in_flight = key;
            perform(via, command, began).await
        }
    };
    load.run(faults, start, |result| results.push(result)).await?;

    let mut file = BufWriter::new(File::create(path)?);
    for operation in results.iter().flatten() {
        writeln!(file, "{}", serde_json::to_string(operation)?)?;
    }
    file.flush()?;
    let answered = results.iter().flatten().filter(|done| done.return_ns.is_some()).count();
    println!("{} operations, {answered} answered: {}", results.len(), path.display());
    // A system that answered nothing would be linearizable.
    anyhow::ensure!(answered > results.len() / 2, "too few operations were answered");
    Ok(())
}
