//! Kills, pauses and cuts, one after another, each aimed at a server that owns keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep};
use viewsync_harness::Signal;

use crate::cluster::Cluster;
use crate::network::{self, HOSTS};

#[derive(Debug, Clone, Copy)]
enum Fault {
    Kill,
    Pause,
    /// From every other server, both ways.
    Cut,
    /// It hears no other server, but they hear it.
    Deafen,
    /// It hears the others, but they do not hear it.
    Mute,
    /// Paused, and cut off until a while after it wakes, as a migrated virtual machine can be. It
    /// then has clients waiting, and no way to know that it has been replaced.
    Strand,
    /// Killed, and restarted while its likely donor is paused, so that it is given the snapshot of a member that is behind.
    Rejoin,
}

#[derive(Clone, Copy)]
pub enum Mix {
    Usual,
    Brief,
    Rejoins,
}

const ROUND: [Fault; 9] = {
    use Fault::*;
    [Kill, Pause, Cut, Deafen, Kill, Pause, Cut, Mute, Strand]
};

/// From well under either system's failure timeout to well over a Redis failover.
const HOLD_MS: std::ops::Range<u64> = 200..2500;
const STRANDED_FOR: Duration = Duration::from_millis(300);

/// These last long enough for an owner to lose its keys, and seldom long enough for it to be evicted.
const BRIEF_ROUND: [Fault; 5] = {
    use Fault::*;
    [Pause, Strand, Pause, Deafen, Mute]
};
const BRIEF_HOLD_MS: std::ops::Range<u64> = 20..120;
const BRIEFLY_STRANDED_FOR: Duration = Duration::from_millis(30);

const REJOIN_HOLD_MS: std::ops::Range<u64> = 100..400;
const DONOR_PAUSED_FOR: Duration = Duration::from_millis(100);

/// Which server is being harmed, or was last.
#[derive(Clone, Default)]
pub struct Victim(Arc<AtomicUsize>);

impl Victim {
    pub const NOBODY: usize = HOSTS;
    pub const EVERYONE: usize = HOSTS + 1;

    pub fn set(&self, host: usize) {
        self.0.store(host, Ordering::Relaxed);
    }

    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

pub async fn inflict(
    cluster: &mut Cluster,
    faults: usize,
    mix: Mix,
    seed: u64,
    aim: &Victim,
) -> anyhow::Result<()> {
    let mut random = fastrand::Rng::with_seed(seed);
    let began = Instant::now();
    let (round, hold_ms, stranded_for) = match mix {
        Mix::Rejoins => (&[Fault::Rejoin][..], REJOIN_HOLD_MS, Duration::ZERO),
        Mix::Brief => (&BRIEF_ROUND[..], BRIEF_HOLD_MS, BRIEFLY_STRANDED_FOR),
        Mix::Usual => (&ROUND[..], HOLD_MS, STRANDED_FOR),
    };
    for (number, fault) in (1..=faults).zip(round.iter().cycle()) {
        sleep(Duration::from_millis(random.u64(100..500))).await;
        let owners = cluster.owners().await;
        let victim = owners.get(random.u32(..) as usize % owners.len().max(1));
        let victim = *victim.context("no server owns any keys")?;
        let others: Vec<usize> = (0..HOSTS).filter(|&host| host != victim).collect();
        let hold = Duration::from_millis(random.u64(hold_ms.clone()));
        // A donor is one of the younger members, and the last victim is the youngest.
        let donor = Some(aim.get()).filter(|&last| last != victim).unwrap_or(others[0]);
        aim.set(victim);

        let at = began.elapsed().as_secs_f64();
        match fault {
            Fault::Kill | Fault::Rejoin => cluster.kill(victim).await?,
            Fault::Pause => cluster.signal(victim, Signal::STOP)?,
            Fault::Deafen => network::cut(&others, &[victim]).await?,
            Fault::Mute => network::cut(&[victim], &others).await?,
            Fault::Cut => network::split(&[victim], &others).await?,
            Fault::Strand => {
                cluster.signal(victim, Signal::STOP)?;
                network::split(&[victim], &others).await?;
            }
        }
        sleep(hold).await;
        match fault {
            Fault::Kill => cluster.restart(victim)?,
            Fault::Rejoin => {
                cluster.signal(donor, Signal::STOP)?;
                cluster.restart(victim)?;
                sleep(DONOR_PAUSED_FOR).await;
                cluster.signal(donor, Signal::CONT)?;
            }
            Fault::Pause => cluster.signal(victim, Signal::CONT)?,
            Fault::Cut | Fault::Deafen | Fault::Mute => network::heal().await?,
            Fault::Strand => {
                cluster.signal(victim, Signal::CONT)?;
                sleep(stranded_for).await;
                network::heal().await?;
            }
        }
        let ended = Instant::now();
        let what = format!("fault {number} at {at:.1}s: {fault:?} s{victim} for {hold:.1?}");
        cluster.until_whole().await.with_context(|| what.clone())?;
        eprintln!("{what}, whole after {:.1?}", ended.elapsed());
    }
    Ok(())
}
