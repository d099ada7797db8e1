//! Traffic that turns a large view's tree into a grid. Ordinary loads seldom do.

use viewsync_proto::Outcome;

use crate::agenda::{MS, NEVER, SECOND};
use crate::dice::Dice;
use crate::expectations::{GLANCE, PATIENCE, await_that, unfinished};
use crate::layout::Load;
use crate::marks::tell;
use crate::network::Path;
use crate::violation::{Checked, require};
use crate::world::World;

/// A smaller view has neither a tree nor a grid.
pub(crate) const LARGE_VIEW: usize = 10;
/// Twice what it takes to finish one round of a grid, to start another, and to finish that.
const PROMPT_HOPS: u64 = 16;

/// Leaves the first group as a grid if it can, which then lasts two seconds under any load.
pub(crate) fn surge(world: &mut World, dice: &mut Dice) -> Checked {
    let grids = |world: &World| world.reached().get("changed to a grid").copied();
    let (before, end) = (grids(world), world.now() + 2 * SECOND);
    let everyone: Vec<_> = world.servers().collect();
    let bytes = (world.layout().servers[0].group_budget_bytes / 50).min(200_000);
    tell!("== a surge of messages of up to {bytes} bytes");
    world.set_paths(&everyone, &everyone, Path::Slow(MS));
    world.set_load(Some(Load { gap: 4 * MS, burst: 4, bytes }));
    while grids(world) == before && world.now() < end {
        world.run_for(GLANCE)?;
    }
    world.set_paths(&everyone, &everyone, Path::Open);

    // An acknowledgement that leaves a member out shows only if that member is the last.
    world.set_load(Some(Load { gap: 4 * MS, burst: 1, bytes: 16 }));
    for laggard in dice.shuffled(everyone).into_iter().take(4) {
        let pace = world.pace(laggard, 0);
        world.set_pace(laggard, 0, 50 * MS);
        world.run_for(60 * MS)?;
        world.set_pace(laggard, 0, pace);
    }
    if grids(world) != before { demand_promptness(world, dice) } else { Ok(()) }
}

/// A send is stable as soon as the last application has delivered it and word of that has gone
/// round. If a wake-up is lost, a timer still comes to the rescue, so only a deadline shows it.
fn demand_promptness(world: &mut World, dice: &mut Dice) -> Checked {
    world.set_load(None);
    let members = world.layout().groups[0].0.clone();
    let deadline = PROMPT_HOPS * world.layout().longest_hop();
    let trees = |world: &World| world.reached().get("changed to a tree").copied();
    let trees_before = trees(world);
    for laggard in dice.shuffled(members.clone()).into_iter().take(3) {
        await_that(world, "no-lost-sends", PATIENCE, |world| unfinished(world))?;
        if trees(world) != trees_before {
            break;
        }
        let marks = world.reached().clone();
        world.set_pace(laggard, 0, NEVER);
        let sent = world.send(dice.pick(&members), 0, 0, false)?;
        world.run_for(dice.between(40 * MS, 70 * MS))?;
        world.set_pace(laggard, 0, 0);
        world.run_for(deadline)?;
        // A new layout or a new view takes its own time.
        if let (Some(Ok(message)), true) = (sent, *world.reached() == marks) {
            let stable = world.outcome(0, message) == Some(Outcome::Stable);
            require!(
                stable,
                "prompt",
                "{message:?} is not stable {deadline} µs after its last delivery"
            );
        }
    }
    Ok(())
}
