//! Kills, pauses and cuts, one after another, each aimed at a server that owns keys.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep};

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

/// Which server is being harmed, or was last.
#[derive(Clone, Default)]
pub struct Victim(Arc<AtomicUsize>);

impl Victim {
    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

pub async fn inflict(
    cluster: &mut Cluster,
    faults: usize,
    brief: bool,
    seed: u64,
    aim: &Victim,
) -> anyhow::Result<()> {
    let mut random = fastrand::Rng::with_seed(seed);
    let began = Instant::now();
    let (round, hold_ms, stranded_for) = match brief {
        true => (&BRIEF_ROUND[..], BRIEF_HOLD_MS, BRIEFLY_STRANDED_FOR),
        false => (&ROUND[..], HOLD_MS, STRANDED_FOR),
    };
    for (number, fault) in (1..=faults).zip(round.iter().cycle()) {
        sleep(Duration::from_millis(random.u64(100..500))).await;
        let owners = cluster.owners().await;
        let victim = owners.get(random.u32(..) as usize % owners.len().max(1));
        let victim = *victim.context("no server owns any keys")?;
        let others: Vec<usize> = (0..HOSTS).filter(|&host| host != victim).collect();
        let hold = Duration::from_millis(random.u64(hold_ms.clone()));
        aim.0.store(victim, Ordering::Relaxed);

        let at = began.elapsed().as_secs_f64();
        match fault {
            Fault::Kill => cluster.kill(victim).await?,
            Fault::Pause => cluster.signal(victim, "STOP").await?,
            Fault::Deafen => network::cut(&others, &[victim]).await?,
            Fault::Mute => network::cut(&[victim], &others).await?,
            Fault::Cut => network::split(&[victim], &others).await?,
            Fault::Strand => {
                cluster.signal(victim, "STOP").await?;
                network::split(&[victim], &others).await?;
            }
        }
        sleep(hold).await;
        match fault {
            Fault::Kill => cluster.restart(victim)?,
            Fault::Pause => cluster.signal(victim, "CONT").await?,
            Fault::Cut | Fault::Deafen | Fault::Mute => network::heal().await?,
            Fault::Strand => {
                cluster.signal(victim, "CONT").await?;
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
