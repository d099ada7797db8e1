//! What the library's hot path costs, with nothing else in the way: three servers, a thread each.
//!
//! `cargo bench -p viewsync` prints stable messages a second, and the mean time to stability, for
//! each number of 200-byte sends that a member keeps in flight.

use std::collections::VecDeque;
use std::net::TcpListener;
use std::time::{Duration, Instant};

use viewsync::{Event, Fleet, Outcome, Server, tls};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const RUN: Duration = Duration::from_secs(1);

fn main() -> anyhow::Result<()> {
    for secure in [false, true] {
        for in_flight in [1, 100, 10_000] {
            let rate = run(secure, in_flight)? as f64 / RUN.as_secs_f64();
            let micros = 1e6 * (SERVERS.len() * in_flight) as f64 / rate;
            println!("tls {secure:5}  in flight {in_flight:5}  {rate:9.0} msg/s  {micros:6.0} us");
        }
    }
    Ok(())
}

fn run(secure: bool, in_flight: usize) -> anyhow::Result<u64> {
    let certificates = tempfile::tempdir()?;
    let mut fleet = Fleet::builder("bench").auto_init(true).group("g", SERVERS);
    let mut listeners = Vec::new();
    for name in SERVERS {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        fleet = fleet.server(name, listener.local_addr()?);
        listeners.push((name, listener));
    }
    let fleet = if secure { fleet.tls_dir(certificates.path()) } else { fleet }.build()?;
    tls::issue_missing(&fleet, certificates.path(), tls::DEFAULT_VALIDITY)?;

    let spawn = |(name, listener)| {
        let server = Server::builder(fleet.clone(), name).listener(listener);
        std::thread::spawn(move || member(server, in_flight))
    };
    let members: Vec<_> = listeners.into_iter().map(spawn).collect();
    members.into_iter().map(|member| member.join().expect("no member panics")).sum()
}

/// Returns how many of its sends became stable in [`RUN`].
#[tokio::main(flavor = "current_thread")]
async fn member(server: viewsync::ServerBuilder, in_flight: usize) -> anyhow::Result<u64> {
    let server = server.start().await?;
    let (group, mut events) = server.join("g")?;
    while !matches!(events.next().await, Some(Event::View { .. })) {}
    tokio::spawn(async move { while events.next().await.is_some() {} });

    let sender = tokio::spawn(async move {
        let (started, mut stable, mut receipts) = (Instant::now(), 0u64, VecDeque::new());
        while !stable.is_multiple_of(64) || started.elapsed() < RUN {
            while receipts.len() < in_flight {
                receipts.push_back(group.send(&[0; 200]).await?);
            }
            let oldest = receipts.pop_front().expect("at least one is in flight");
            anyhow::ensure!(oldest.await == Outcome::Stable);
            stable += 1;
        }
        Ok(stable)
    });
    let stable = sender.await?;
    tokio::time::sleep(RUN / 5).await;
    stable
}
