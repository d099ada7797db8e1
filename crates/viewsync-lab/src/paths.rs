//! Finds the dead paths between machines before a run, since one is enough to keep a group from
//! starting. The whole exchange is a byte one way and the time of day the other.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::clock::{Clock, MILLISECOND, Micros, SECOND};
use crate::plan::layout::Layout;
use crate::supervisor::network::Network;

/// A fresh dial after this long does better than the kernel's ever slower retries.
const ATTEMPT: Micros = 5 * SECOND;
const RETRY_AFTER: Micros = 250 * MILLISECOND;
/// How long a machine answers after the end, for those whose clocks are behind.
const LINGER: Micros = SECOND;
/// How often machine 0 is asked for the time. The quickest answer counts.
const CLOCK_READINGS: usize = 16;

pub struct Survey {
    pub peers: usize,
    pub dead: Vec<usize>,
    /// Against machine 0, if that answered.
    pub clock: Option<Offset>,
}

/// How far this machine's clock is ahead of another's.
#[derive(Clone, Copy, Default)]
pub struct Offset {
    pub ahead: Micros,
    /// Half the round trip, which is the most that `ahead` can be wrong by.
    pub error: Micros,
}

/// Answers from now on, and dials between `start` and `end`.
pub fn survey(
    layout: &Layout,
    network: &Network,
    machine: usize,
    (start, end): (Micros, Micros),
) -> Result<Survey> {
    let clock = Clock::set_to_date();
    // A machine's first server has that machine's own number.
    let (own, address) =
        (network.listen(layout, machine), |to| network.address(layout, machine, to));
    let (peers, third) = (peers_of(layout, machine), (end - start) / 3);
    let dial = |to, at, readings| tokio::spawn(reach(clock, address(to), (at, end), readings));
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(&own).await;
        tokio::spawn(answer(clock, listener.with_context(|| format!("cannot listen on {own}"))?));
        // First dials are spread over a third of the time, and the calls on machine 0 over the
        // next, or a large fleet would measure its own stampede.
        let turn = |place: usize, of: usize| start + third * place as Micros / of as Micros;
        let first_dial = |peer| turn((peer + machine) % layout.machines, layout.machines);
        let dials: Vec<_> = peers.iter().map(|&peer| dial(peer, first_dial(peer), 1)).collect();
        let offset = match machine {
            0 => Some(Offset::default()),
            _ => dial(0, third + turn(machine, layout.machines), CLOCK_READINGS).await?,
        };
        let mut dead = Vec::new();
        for (&peer, dial) in peers.iter().zip(dials) {
            dead.extend(dial.await?.is_none().then_some(peer));
        }
        sleep(span(end + LINGER - clock.now())).await;
        Ok(Survey { peers: peers.len(), dead, clock: offset })
    })
}

/// The other machines with which this one has a group in common.
fn peers_of(layout: &Layout, machine: usize) -> BTreeSet<usize> {
    let groups = layout.servers_on(machine).flat_map(|server| &layout.groups_of[server]);
    let servers = groups.flat_map(|&group| &layout.groups[group].roster);
    servers.map(|&server| layout.machine_of(server)).filter(|&peer| peer != machine).collect()
}

async fn answer(clock: Clock, listener: TcpListener) {
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(span(RETRY_AFTER)).await;
            continue;
        };
        tokio::spawn(timeout(span(ATTEMPT), async move {
            let _ = stream.set_nodelay(true);
            while stream.read_u8().await.is_ok() && stream.write_i64(clock.now()).await.is_ok() {}
        }));
    }
}

/// Dials until there is an answer, or the time is up.
async fn reach(
    clock: Clock,
    address: String,
    (start, end): (Micros, Micros),
    readings: usize,
) -> Option<Offset> {
    sleep(span(start - clock.now())).await;
    let mut best: Option<Offset> = None;
    while best.is_none() && clock.now() < end {
        let attempt = async {
            let mut stream = TcpStream::connect(&address).await?;
            stream.set_nodelay(true)?;
            for _ in 0..readings {
                let asked = clock.now();
                stream.write_u8(0).await?;
                let theirs = stream.read_i64().await?;
                let error = (clock.now() - asked) / 2;
                if best.is_none_or(|best| error < best.error) {
                    best = Some(Offset { ahead: (asked + error).saturating_sub(theirs), error });
                }
            }
            std::io::Result::Ok(())
        };
        if !matches!(timeout(span(ATTEMPT.min(end - clock.now())), attempt).await, Ok(Ok(()))) {
            sleep(span(RETRY_AFTER)).await;
        }
    }
    best
}

fn span(length: Micros) -> Duration {
    Duration::from_micros(length.max(0) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_clock_that_is_ahead_is_measured_within_the_stated_error() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let ours = Clock::set_to_date();
        tokio::spawn(answer(ours.set_back(60 * SECOND), listener));
        let offset = reach(ours, address, (0, ours.now() + 60 * SECOND), 4).await.unwrap();
        assert!((offset.ahead - 60 * SECOND).abs() <= offset.error + 1);
    }
}
