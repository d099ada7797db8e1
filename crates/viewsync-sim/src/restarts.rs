//! With no fault, servers are stopped and started in any order and under load, some while they are starting.
//! If the groups are durable, they may lose power instead, and one disk may be old or empty.
//! Every group must come back with no operator, and with no word of a loss.

use viewsync_proto::{Epoch, Origin};

use crate::agenda::{MS, SECOND};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::expectations::{await_plan, come_to_rest};
use crate::layout::Load;
use crate::marks::Mark;
use crate::operator::Operator;
use crate::violation::{Checked, require};
use crate::world::World;

/// In a budget of a few KiB, the views of many leaves can do this. Such a member has no place to save.
const OVERWHELMED: Mark = "gave up its place: the application is too many views behind";

pub(crate) fn calm_restart(world: &mut World, operators: &[Operator], dice: &mut Dice) -> Checked {
    come_to_rest(world, operators)?;
    let views = world.groups().map(|it| world.latest_view(it).expect("it is at rest"));
    let epochs: Vec<_> = views.map(|view| view.id.epoch).collect();
    scrap_foreign_notes(world, &epochs);
    let overwhelmed = world.reached().get(OVERWHELMED).copied();
    world.set_load(Some(Load { gap: 20 * MS, burst: 2, bytes: 200 }));
    let (mut end, mut bad_disk): (fn(&mut World, usize), _) = (World::stop, None);
    if world.layout().durable {
        // One from before a `force` is of another history, and rightly takes an operator.
        world.discard_backups();
        world.run_for(500 * MS)?;
        if world.is_all_on_disk() {
            end = dice.pick(&[World::stop, World::crash, World::vanish]);
            let has_slack = operators.iter().all(|it| it.plan().roster.len() > 1);
            let disk = dice.pick(&[
                Disk::Kept,
                Disk::Empty,
                Disk::TornSave,
                Disk::OldSave(0),
                Disk::OldSave(9),
            ]);
            bad_disk = has_slack.then(|| (dice.below(world.servers().len()), disk));
        }
    }
    (0..dice.between(1, 3)).try_for_each(|_| restart_some(world, dice, end, bad_disk.take()))?;
    await_return(world, operators, &epochs, overwhelmed)
}

/// `epochs` are the groups' from before, and `overwhelmed` is the count of that mark.
fn await_return(
    world: &mut World,
    operators: &[Operator],
    epochs: &[Epoch],
    overwhelmed: Option<u64>,
) -> Checked {
    world.set_load(Some(Load::LIGHT));
    match await_plan(world, "restarts", operators) {
        Err(it)
            if it.promise == "restarts"
                && world.reached().get(OVERWHELMED).copied() != overwhelmed =>
        {
            return Ok(());
        }
        outcome => outcome?,
    }
    for (group, &epoch) in epochs.iter().enumerate() {
        let mut since = world.history(group).skip_while(|it| it.id.epoch != epoch);
        let harmful = since.find(|it| it.id.epoch != epoch && it.origin != Origin::NothingLost);
        require!(harmful.is_none(), "restarts", "clean stops alone led to {harmful:?}");
    }
    Ok(())
}

/// A durable group moves on disks that lag unevenly. The power is cut as the first log is deleted, or at any moment
/// before, and one disk may come back empty.
pub(crate) fn cut_in_a_move(
    world: &mut World,
    operators: &mut [Operator],
    dice: &mut Dice,
) -> Checked {
    let (before, servers) = (operators[0].roster(world), Vec::from_iter(world.servers()));
    let after = Vec::from_iter(servers.iter().copied().filter(|_| !dice.one_in(3)));
    let epochs = Vec::from_iter(
        world.groups().map(|it| world.latest_view(it).expect("it is at rest").id.epoch),
    );
    scrap_foreign_notes(world, &epochs);
    world.set_load(Some(Load { gap: 20 * MS, burst: 2, bytes: 200 }));
    world.run_for(500 * MS)?;
    let has_slack = operators.iter().all(|it| it.plan().roster.len() > 1) && after.len() > 1;
    if !has_slack || !world.is_all_on_disk() {
        return Ok(());
    }
    let overwhelmed = world.reached().get(OVERWHELMED).copied();
    servers.iter().for_each(|&it| world.set_sync_time(it, dice.pick(&[0, 30 * MS, 100 * MS])));
    operators[0].move_to(world, &after);
    let cut_at = world.now() + dice.spread(100 * MS, 5 * SECOND);
    while world.now() < cut_at && before.iter().all(|&it| world.has_log(it, 0)) {
        world.run_for(2 * MS)?;
    }
    servers.iter().for_each(|&it| world.vanish(it));
    let emptied = dice.below(2 * servers.len());
    for &server in &servers {
        world.set_sync_time(server, 0);
        world.start(server, if server == emptied { Disk::Empty } else { Disk::Kept });
    }
    await_return(world, operators, &epochs, overwhelmed)
}

fn restart_some(
    world: &mut World,
    dice: &mut Dice,
    end: fn(&mut World, usize),
    bad_disk: Option<(usize, Disk)>,
) -> Checked {
    let (odds, gap) = (dice.pick(&[1, 1, 2]), dice.spread(10, 300 * MS));
    let servers: Vec<_> = world.servers().filter(|_| dice.one_in(odds)).collect();
    let start = |world: &mut World, server| {
        world.start(server, bad_disk.filter(|it| it.0 == server).map_or(Disk::Kept, |it| it.1))
    };
    for act in [&end as &dyn Fn(&mut World, usize), &start] {
        for server in dice.shuffled(servers.clone()) {
            world.run_for(dice.between(0, gap))?;
            act(world, server);
        }
        world.run_for(dice.spread(MS, 500 * MS))?;
    }
    Ok(())
}

/// Earlier faults can leave a retired server with a note that could be of a later epoch. That calls for `force`.
fn scrap_foreign_notes(world: &mut World, epochs: &[Epoch]) {
    for (server, group) in world.slots() {
        if world.note(server, group).legible().is_none_or(|it| it.as_of.epoch != epochs[group]) {
            world.scrap_disk(server, group);
        }
    }
    world.declare_whole();
}
