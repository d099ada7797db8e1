//! The worst that can happen to a roster: the group moves to new servers, and the old ones come back
//! on their own, having forgotten some or all of that.

use crate::agenda::{MS, SECOND};
use crate::dice::Dice;
use crate::expectations::GLANCE;
use crate::network::Path;
use crate::operator::Operator;
use crate::violation::Checked;
use crate::world::World;

pub(crate) fn exodus(
    world: &mut World,
    operator: &mut Operator,
    group: usize,
    dice: &mut Dice,
) -> Checked {
    let (old, old_file) = (operator.roster(world), operator.plan().clone());
    let new: Vec<_> = world.servers().filter(|server| !old.contains(server)).collect();
    let everyone: Vec<_> = world.servers().collect();
    // One that sleeps through it all is left with a memory that looks as good as any.
    let sleeper = (old.len() > 2 && dice.one_in(2)).then(|| dice.pick(&old));
    sleeper.into_iter().for_each(|server| world.set_paths(&[server], &everyone, Path::Cut));
    operator.move_to(world, if new.is_empty() || dice.one_in(2) { &everyone } else { &new });

    let end = world.now() + 3 * SECOND;
    let has_moved = |world: &World| {
        let members = world.latest_view(group).map(|view| world.servers_of(view));
        members.is_some_and(|members| new.iter().all(|server| members.contains(server)))
    };
    while !has_moved(world) && world.now() < end {
        world.run_for(GLANCE)?;
    }
    for server in dice.shuffled(old.iter().copied().filter(|server| Some(*server) != sleeper)) {
        world.crash(server);
        world.run_for(dice.spread(10 * MS, 200 * MS))?;
    }

    world.set_paths(&old, &new, Path::Cut);
    world.set_paths(&old, &old, Path::Open);
    let with_old_files = dice.one_in(2);
    for &server in &old {
        if with_old_files && !dice.one_in(4) {
            world.set_file(server, group, Some(old_file.clone()));
        }
        world.start(server, world.draw_disk(server, dice));
    }
    world.run_for(dice.between(SECOND, 3 * SECOND))
}
