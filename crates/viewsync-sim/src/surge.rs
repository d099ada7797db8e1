//! Traffic that turns a large view's tree into a grid. Ordinary loads seldom do.

use crate::agenda::{MS, SECOND};
use crate::dice::Dice;
use crate::expectations::GLANCE;
use crate::layout::Load;
use crate::marks::tell;
use crate::network::Path;
use crate::violation::Checked;
use crate::world::World;

/// A smaller view has neither a tree nor a grid.
pub(crate) const LARGE_VIEW: usize = 10;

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
    Ok(())
}
