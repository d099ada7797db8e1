//! Troubles that are no reason to evict anyone, or anyone but their victim.

use viewsync_proto::Outcome;

use crate::agenda::{MS, NEVER, SECOND};
use crate::dice::Dice;
use crate::expectations::await_that;
use crate::layout::Load;
use crate::network::Path;
use crate::violation::{Checked, require};
use crate::world::World;

/// One kind of mild trouble, visited on a fleet whose groups are all complete.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Calm {
    /// Every application is too slow for the load.
    Overload,
    /// Pauses of up to 150 ms.
    ShortPauses,
    Resets,
    /// The path between two healthy members is dead or slow, in one direction or both.
    BadPath,
    /// One server is deaf, mute or both for a while. Nobody else may pay for it.
    CutOff,
    /// Every path loses up to 3% of its packets.
    LightLoss,
    /// One server loses 15 to 30% of the packets that it sends, receives or both. Nobody else may pay for it.
    LossyServer,
    /// Every application of one group stops, with its windows full. The others must not notice.
    StuckGroup,
}

impl Calm {
    pub const ALL: [Calm; 6] = [
        Calm::Overload,
        Calm::ShortPauses,
        Calm::Resets,
        Calm::BadPath,
        Calm::CutOff,
        Calm::StuckGroup,
    ];
    pub const OF_LOSS: [Calm; 2] = [Calm::LightLoss, Calm::LossyServer];

    pub fn visit(self, world: &mut World, dice: &mut Dice) -> Checked {
        let before: Vec<usize> = world.groups().map(|group| world.history(group).count()).collect();
        // Servers are more patient while they start.
        world.run_for(4 * SECOND)?;
        let (everyone, end) = (world.servers().len(), world.now() + 2 * SECOND);
        let heavy = Load { gap: 10 * MS, burst: 4, bytes: 1_000 };
        match self {
            Calm::Overload => {
                let pace = dice.spread(15 * MS, 100 * MS);
                for (server, group) in world.slots() {
                    world.set_pace(server, group, pace);
                }
                world.set_load(Some(heavy));
                world.run_for(2 * SECOND)?;
            }
            Calm::ShortPauses => {
                while world.now() < end {
                    let server = dice.below(everyone);
                    world.pause(server, false);
                    world.run_for(dice.between(MS, 150 * MS))?;
                    world.resume(server);
                    world.run_for(dice.between(200 * MS, 400 * MS))?;
                }
            }
            Calm::Resets => {
                while world.now() < end {
                    world.reset(dice.below(everyone), dice.below(everyone));
                    world.run_for(dice.between(100 * MS, 300 * MS))?;
                }
            }
            Calm::BadPath => {
                let (one, other) = (dice.below(everyone), dice.below(everyone));
                let bad = dice.pick(&[Path::Cut, Path::Cut, Path::Rejecting, Path::Slow(300 * MS)]);
                world.set_path(one, other, bad);
                world.set_path(other, one, dice.pick(&[bad, Path::Open]));
                world.run_for(dice.between(2 * SECOND, 8 * SECOND))?;
            }
            Calm::LightLoss => {
                let all = Vec::from_iter(world.servers());
                world.set_paths(&all, &all, Path::Lossy(dice.between(1, 30)));
                world.run_for(dice.between(2 * SECOND, 8 * SECOND))?;
            }
            Calm::CutOff | Calm::LossyServer => {
                let (bad, span) = match self {
                    Calm::CutOff => (Path::Cut, dice.between(200 * MS, SECOND)),
                    _ => (Path::Lossy(dice.between(150, 300)), dice.between(SECOND, 5 * SECOND)),
                };
                let (victim, all) = (dice.below(everyone), world.servers().collect::<Vec<_>>());
                let (deaf, mute) = dice.pick(&[(true, true), (true, false), (false, true)]);
                for &other in &all {
                    world.set_path(other, victim, if deaf { bad } else { Path::Open });
                    world.set_path(victim, other, if mute { bad } else { Path::Open });
                }
                world.run_for(span)?;
                world.set_paths(&[victim], &all, Path::Open);
                world.run_for(SECOND + SECOND / 2)?;
                return world
                    .groups()
                    .try_for_each(|group| spares_others(world, group, before[group], victim));
            }
            Calm::StuckGroup => {
                world.servers().for_each(|server| world.set_pace(server, 0, NEVER));
                world.set_load(Some(heavy));
                world.run_for(SECOND)?;
                world.set_load(None);
                world.run_for(SECOND)?;
                world.groups().skip(1).try_for_each(|group| demand_progress(world, group))?;
            }
        }

        for group in world.groups() {
            let changes = world.history(group).count() - before[group];
            require!(changes == 0, "calm", "{self:?} cost g{group} {changes} view changes");
        }
        Ok(())
    }
}

fn spares_others(world: &World, group: usize, views_before: usize, victim: usize) -> Checked {
    for view in world.history(group).skip(views_before) {
        let (members, roster) = (world.servers_of(view), &world.layout().groups[group].0);
        let spared = roster.iter().all(|server| *server == victim || members.contains(server));
        require!(spared, "calm", "one server's bad paths cost {} another member", view.id);
    }
    Ok(())
}

fn demand_progress(world: &mut World, group: usize) -> Checked {
    let sent = world.send(world.layout().groups[group].0[0], group, 0, false)?;
    await_that(world, "groups-apart", SECOND, |world| {
        let outcome = sent.and_then(|sent| world.outcome(group, sent.ok()?));
        (outcome != Some(Outcome::Stable)).then(|| format!("a stuck group holds up g{group}"))
    })
}
