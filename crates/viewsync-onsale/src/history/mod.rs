//! Records reads and writes under faults, one JSON line each, for `porcupine/` to check.

mod atomic;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use redis::Value;
use serde::Serialize;
use tokio::time::Instant;

use crate::front_end::{FrontEnd, Response};
use crate::load::Load;

/// Enough that a read is seldom kept from a stalled server by the writes ahead of it in a pipeline.
pub const FRONT_ENDS: usize = 64;
/// Longer than any pause, so that what a server says on waking up is recorded.
pub const TIMEOUT: Duration = Duration::from_secs(15);

const KEYS: usize = 1000;
/// With mostly reads, only one operation in this many may write, and there are as few keys.
const FEW: usize = 30;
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

/// Between reading a watched key and the transaction, so that others get to change it.
const WATCHING_TAKES: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum Workload {
    Plain,
    Cold,
    Atomic,
    MostlyReads,
}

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
    /// Or the tag of a pair of keys.
    key: String,
    /// They must all take effect at one instant.
    commands: Vec<Vec<String>>,
    call_ns: u128,
    /// `None` if nobody knows whether the command took effect.
    return_ns: Option<u128>,
    replies: Vec<Option<String>>,
}

fn words(line: String) -> Vec<String> {
    line.split(' ').map(String::from).collect()
}

fn choose_command(random: &mut fastrand::Rng, key: &str, number: u64) -> Vec<String> {
    // Far enough apart that no run of INCRs turns one into another.
    let value = (number + 1) * 1000;
    words(match random.u8(..100) {
        0..45 => format!("GET {key}"),
        45..70 => format!("INCR {key}"),
        70..80 => format!("SET {key} {value}"),
        80..88 => format!("SET {key} {value} NX"),
        88..95 => format!("SET {key} {value} XX GET"),
        _ => format!("DEL {key}"),
    })
}

/// Each key is written, overwritten a moment later, and then only read, some joins later. A key that is written
/// often heals at its next write, and so hides a joiner that has an old value.
fn choose_cold_command(random: &mut fastrand::Rng, number: u64) -> Vec<String> {
    // Signed, so that the first commands go to keys of their own, and do not crowd onto one.
    let newest = (number / 3) as i64;
    words(match number % 3 {
        0 => format!("SET cold{newest} 1"),
        1 => format!("SET cold{} 2", newest - COLD_OVERWRITE_LAG),
        _ => format!("GET cold{}", newest - COLD_READ_LAG + random.i64(0..COLD_READ_SPREAD)),
    })
}

/// `None` if the operation is promised to have had no effect. If it had one, the check fails.
async fn perform(
    via: Arc<FrontEnd>,
    key: String,
    commands: Vec<Vec<String>>,
    began: Instant,
) -> Option<Operation> {
    let call_ns = began.elapsed().as_nanos();
    let (server, response) = via.route_by(&key, |host| send(&via, host, &commands)).await;
    let is_read = matches!(&*commands[0][0], "GET" | "MGET");
    let (return_ns, replies) = match response {
        Ok(reply) => (Some(began.elapsed().as_nanos()), flatten(reply?)),
        Err(failure) if failure.is_definite() || is_read => return None,
        Err(_) => (None, Vec::new()),
    };
    Some(Operation { server, key, commands, call_ns, return_ns, replies })
}

/// `None` if a transaction was not run, since its watched key changed or could not be read.
async fn send(via: &FrontEnd, host: usize, commands: &[Vec<String>]) -> Response<Option<Value>> {
    if commands[0][0] != "WATCH" {
        return via.call_all(host, commands).await.map(Some);
    }
    // A watch belongs to a connection, so it needs one of its own.
    let own = FrontEnd::new(TIMEOUT);
    let Ok(()) = own.call_all(host, &commands[..1]).await else { return Ok(None) };
    let Ok(read) = own.call_all(host, &commands[1..2]).await else { return Ok(None) };
    tokio::time::sleep(WATCHING_TAKES).await;
    let replies: Option<Value> = own.call_all(host, &commands[2..]).await?;
    Ok(replies.map(|replies| Value::Array(vec![read, replies])))
}

fn flatten(reply: Value) -> Vec<Option<String>> {
    match reply {
        Value::Array(items) => items.into_iter().flat_map(flatten).collect(),
        // The model gives no error, so it rejects one inside a transaction's reply.
        other => vec![redis::from_redis_value(other).unwrap_or_else(|it| Some(it.to_string()))],
    }
}

pub async fn run(
    load: &Load,
    seed: u64,
    workload: Workload,
    path: &Path,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (mut random, began) = (fastrand::Rng::with_seed(seed), Instant::now());
    let mut results = Vec::new();
    let key_count = if matches!(workload, Workload::MostlyReads) { FEW } else { KEYS };
    let mut keys = vec![Key::default(); key_count];
    let start = |via, number, _| {
        let key = keys[random.usize(..key_count)].take(number);
        let (name, commands) = match workload {
            Workload::MostlyReads if random.usize(..FEW) > 0 => {
                (key.to_string(), vec![words(format!("GET {key}"))])
            }
            Workload::Plain | Workload::MostlyReads => {
                (key.to_string(), vec![choose_command(&mut random, &key, number)])
            }
            Workload::Atomic => (key.to_string(), atomic::choose(&mut random, &key, number)),
            Workload::Cold => {
                let command = choose_cold_command(&mut random, number);
                (command[1].clone(), vec![command])
            }
        };
        async move {
            let _in_flight = key;
            perform(via, name, commands, began).await
        }
    };
    // The history is kept even if the servers do not recover.
    let mut recovery = Ok(());
    let faults = async {
        recovery = faults.await;
        Ok(())
    };
    load.run(faults, start, |result| results.push(result)).await?;

    let mut file = BufWriter::new(File::create(path)?);
    for operation in results.iter().flatten() {
        writeln!(file, "{}", serde_json::to_string(operation)?)?;
    }
    file.flush()?;
    let answered = results.iter().flatten().filter(|done| done.return_ns.is_some()).count();
    println!("{} operations, {answered} answered: {}", results.len(), path.display());
    recovery?;
    // A system that answered nothing would be linearizable.
    anyhow::ensure!(answered > results.len() / 2, "too few operations were answered");
    if matches!(workload, Workload::Atomic) {
        for kind in ["EVAL", "MULTI", "WATCH", "MSET"] {
            let is_one = |it: &&Operation| it.commands[0][0] == kind && it.return_ns.is_some();
            let count = results.iter().flatten().filter(is_one).count();
            println!("  {kind}: {count}");
            anyhow::ensure!(count > answered / 200, "too few of {kind} were answered");
        }
    }
    Ok(())
}
