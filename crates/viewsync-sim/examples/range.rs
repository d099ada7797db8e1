//! Sweeps the round trips, bandwidth and share of CPU within which a view comes in five seconds.
//!
//! Each row plays a crash and a loss of power, of the first and of the last in rank, in views of 3, 5
//! and 12 that are idle or lightly loaded. It gives the longest wait for a view without the victim, and
//! in how many of those 24 runs a healthy member was dropped.

use std::io::{self, Write};

use viewsync_proto::Delivery;
use viewsync_sim::{Checked, Disk, Layout, Load, MS, Micros, Path, SECOND, Verbosity, World};

const GIVEN_UP_AFTER: Micros = 20 * SECOND;
/// Some 25 KB a second.
const LIGHT: Load = Load { gap: 20 * MS, burst: 1, bytes: 4000 };
const TURN: Micros = 3 * MS;
const THIN_PATH_DELAY: Micros = 10 * MS;

#[derive(Debug, Clone, Copy)]
enum Condition {
    AllRoundTripsMs(u64),
    OneMembersRoundTripMs(u64),
    EveryPathKbPerSecond(u64),
    /// The servers take turns.
    ThreeMsOfCpuInEveryMs(u64),
    /// All at the same moment, as under a quota.
    PercentOfEvery100Ms(u64),
}

impl Condition {
    /// Lets a little time pass.
    fn step(self, world: &mut World) -> Checked {
        let living = Vec::from_iter(world.servers().filter(|&it| world.is_alive(it)));
        let mut throttle = |servers: &[usize], rest: Micros, run: Micros| {
            living.iter().for_each(|&it| world.pause(it, false));
            world.run_for(rest)?;
            servers.iter().for_each(|&it| world.resume(it));
            world.run_for(run)
        };
        match self {
            Condition::ThreeMsOfCpuInEveryMs(round) => {
                let rest = round * MS / living.len() as Micros - TURN;
                living.iter().try_for_each(|&it| throttle(&[it], rest, TURN))
            }
            Condition::PercentOfEvery100Ms(run) => throttle(&living, (100 - run) * MS, run * MS),
            _ => world.run_for(10 * MS),
        }
    }

    /// The time to a view without the victim, and whether any other member was ever dropped.
    fn play(
        self,
        size: usize,
        rank: usize,
        crashes: bool,
        load: Option<Load>,
    ) -> Checked<(Micros, bool)> {
        let mut layout = Layout::plain(size, Delivery::OnReceipt);
        if let Condition::EveryPathKbPerSecond(kb) = self {
            layout.wiring.latency = THIN_PATH_DELAY;
            layout.wiring.buffer_bytes = (1000 * kb * THIN_PATH_DELAY / SECOND) as usize;
        }
        let mut world = World::new(layout, 1, Verbosity::Quiet);
        let all = Vec::from_iter(world.servers());
        match self {
            Condition::AllRoundTripsMs(ms) => world.set_paths(&all, &all, Path::Slow(ms * MS / 2)),
            Condition::OneMembersRoundTripMs(ms) => {
                world.set_paths(&[1], &all, Path::Slow(ms * MS / 2))
            }
            _ => {}
        }
        all.iter().for_each(|&server| world.start(server, Disk::Empty));
        world.run_for(15 * SECOND)?;
        let Some(view) = world.latest_view(0) else { return Ok((GIVEN_UP_AFTER, false)) };
        let victim = world.servers_of(view)[rank.min(view.members.len() - 1)];
        world.set_load(load);
        while world.now() < 21 * SECOND {
            self.step(&mut world)?;
        }
        if crashes {
            world.crash(victim)
        } else {
            world.vanish(victim)
        }
        let failed_at = world.now();
        while world.latest_view(0).is_some_and(|it| world.servers_of(it).contains(&victim))
            && world.now() - failed_at < GIVEN_UP_AFTER
        {
            self.step(&mut world)?;
        }
        let has_all =
            |members: Vec<usize>| all.iter().all(|it| *it == victim || members.contains(it));
        Ok((world.now() - failed_at, !world.history(0).all(|it| has_all(world.servers_of(it)))))
    }
}

fn main() -> io::Result<()> {
    let round_trips = [2, 100, 300, 400, 500, 600, 750, 1000, 1400];
    let conditions = (round_trips.map(Condition::AllRoundTripsMs).into_iter())
        .chain(round_trips.map(Condition::OneMembersRoundTripMs))
        .chain([1000, 100, 50, 30, 20, 10].map(Condition::EveryPathKbPerSecond))
        .chain([50, 100, 200, 300, 400, 500, 1000].map(Condition::ThreeMsOfCpuInEveryMs))
        .chain([20, 5, 1].map(Condition::PercentOfEvery100Ms));
    for condition in conditions {
        let (mut longest, mut needless) = (0, 0);
        for (size, rank) in [3, 5, 12].into_iter().flat_map(|size| [(size, 0), (size, size - 1)]) {
            for (crashes, load) in [true, false].map(|it| [(it, None), (it, Some(LIGHT))]).concat()
            {
                let (took, dropped) =
                    condition.play(size, rank, crashes, load).expect("it is safe");
                (longest, needless) = (longest.max(took), needless + u32::from(dropped));
            }
        }
        let seconds = longest as f64 / SECOND as f64;
        writeln!(
            io::stdout(),
            "{condition:?}: {seconds:.1} s, {needless} dropped a healthy member"
        )?;
    }
    Ok(())
}
