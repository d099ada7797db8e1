//! What the library's hot path costs, with nothing else in the way: a thread for each server.
//!
//! `cargo bench -p viewsync` prints stable messages a second, and the mean time to stability, for
//! each size of group, size of message, and number of sends that every member keeps in flight.

use std::collections::VecDeque;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Barrier;
use viewsync::{Event, Fleet, Outcome, Server, tls};

/// Members, bytes in a message, and sends in flight at each member.
const CASES: [(usize, usize, usize); 10] = [
    (3, 200, 1),
    (3, 200, 100),
    (3, 200, 10_000),
    (3, 10_000, 100),
    (3, 250_000, 8),
    (9, 200, 1),
    (9, 200, 1000),
    (40, 200, 1),
    (40, 200, 1000),
    (40, 250_000, 2),
];
const RUN: Duration = Duration::from_secs(1);

fn main() -> anyhow::Result<()> {
    for secure in [false, true] {
        for (members, bytes, in_flight) in CASES {
            let rate = run(secure, members, bytes, in_flight)?;
            let micros = 1e6 * (members * in_flight) as f64 / rate;
            let megabytes = rate * (bytes * (members - 1)) as f64 / 1e6;
            println!(
                "tls {secure:5} {members:2} members {bytes:6} bytes {in_flight:5} in flight \
                 {rate:9.0} msg/s {micros:7.0} us {megabytes:5.0} MB/s between servers"
            );
        }
    }
    Ok(())
}

fn run(secure: bool, members: usize, bytes: usize, in_flight: usize) -> anyhow::Result<f64> {
    let names: Vec<_> = (0..members).map(|index| format!("s{index}")).collect();
    let names = names.iter().map(String::as_str);
    let certificates = tempfile::tempdir()?;
    let mut fleet = Fleet::builder("bench").auto_init(true).group("g", names.clone());
    let mut listeners = Vec::new();
    for name in names {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        fleet = fleet.server(name, listener.local_addr()?);
        listeners.push((name, listener));
    }
    let fleet = if secure { fleet.tls_dir(certificates.path()) } else { fleet }.build()?;
    tls::issue_missing(&fleet, certificates.path(), tls::DEFAULT_VALIDITY)?;

    let finish = Arc::new(Barrier::new(members));
    let spawn = |(name, listener)| {
        let server = Server::builder(fleet.clone(), name).listener(listener);
        let finish = finish.clone();
        std::thread::spawn(move || member(server, vec![0; bytes], in_flight, finish))
    };
    let members: Vec<_> = listeners.into_iter().map(spawn).collect();
    members.into_iter().map(|member| member.join().expect("no member panics")).sum()
}

/// Returns how many of its sends became stable in each second.
#[tokio::main(flavor = "current_thread")]
async fn member(
    server: viewsync::ServerBuilder,
    payload: Vec<u8>,
    in_flight: usize,
    finish: Arc<Barrier>,
) -> anyhow::Result<f64> {
    let server = server.start().await?;
    let (group, mut events) = server.join("g")?;
    while !matches!(events.next().await, Some(Event::View { .. })) {}
    tokio::spawn(async move { while events.next().await.is_some() {} });

    let sender = tokio::spawn(async move {
        let (started, mut stable, mut receipts) = (Instant::now(), 0u64, VecDeque::new());
        while !stable.is_multiple_of(in_flight.min(64) as u64) || started.elapsed() < RUN {
            while receipts.len() < in_flight {
                receipts.push_back(group.send(&payload).await?);
            }
            let oldest = receipts.pop_front().expect("at least one is in flight");
            anyhow::ensure!(oldest.await == Outcome::Stable);
            stable += 1;
        }
        Ok(stable as f64 / started.elapsed().as_secs_f64())
    });
    let stable = sender.await?;
    // A member that went now would leave the slower ones' last sends in doubt.
    finish.wait().await;
    stable
}
