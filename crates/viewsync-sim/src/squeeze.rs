//! One brief fault in a large group whose zones have narrow uplinks. Its repairs must not keep those full.
//!
//! No deadline of the other periods holds behind a queue, so this one comes last, and has a check of its own.

use viewsync_proto::Outcome;

use crate::agenda::{MS, Micros, SECOND};
use crate::dice::Dice;
use crate::disk::Disk;

use crate::expectations::{not_settled_in, overdue};
use crate::layout::{LARGE_VIEW, Layout};
use crate::marks::tell;
use crate::network::Path;
use crate::violation::Checked;
use crate::world::World;

/// In bytes a second. No queue forms at this rate.
const WIDE: u64 = 1 << 40;
/// An uplink carries this many times what the busiest needed before the fault.
const HEADROOM: u64 = 3;
const SEND_BYTES: usize = 2_000;
const SEND_INTERVAL: Micros = 4 * MS;
const RECOVERS_IN: Micros = 20 * SECOND;

/// Whether the windows can carry the load, and any queue stands out from the network's own delays.
pub(crate) fn suits(layout: &Layout) -> bool {
    layout.groups[0].0.len() >= LARGE_VIEW
        && layout.zones > 1
        && layout.servers.iter().all(|it| it.group_budget_bytes >= 1 << 20)
        && layout.longest_hop() + layout.longest_sync() <= 10 * MS
        && layout.is_patient()
        && !layout.lossy
        && layout.cache.is_none()
}

/// Works on the first group, which must be at rest. It leaves the uplinks wide.
pub(crate) fn squeeze(world: &mut World, dice: &mut Dice) -> Checked {
    let view = world.latest_view(0).map(|view| world.servers_of(view));
    let Some(members) = view.filter(|it| it.len() >= LARGE_VIEW) else { return Ok(()) };
    let senders = Vec::from_iter((0..dice.between(3, 8)).map(|_| dice.pick(&members)));
    world.narrow_uplinks(WIDE);
    load(world, &senders, SECOND / 4)?;
    let (needed, _) = load(world, &senders, SECOND / 2)?;
    let rate = HEADROOM * needed.max(1);
    tell!("== uplinks of {rate} bytes a second");
    world.narrow_uplinks(rate);

    let anyone = dice.pick(&members);
    let (victim, zones) = (dice.pick(&[members[0], anyone]), world.layout().zones);
    let (near, far): (Vec<_>, Vec<_>) =
        world.servers().partition(|it| it % zones == victim % zones);
    match dice.below(3) {
        0 => world.crash(victim),
        1 => world.pause(victim, false),
        _ => world.set_paths(&near, &far, Path::Cut),
    }
    load(world, &senders, dice.between(20 * MS, 400 * MS))?;
    world.set_paths(&near, &far, Path::Open);
    world.resume(victim);
    world.start(victim, Disk::Kept);

    let deadline = world.now() + RECOVERS_IN;
    loop {
        members.iter().for_each(|&it| world.join(it, 0));
        let (carried, is_prompt) = load(world, &senders, SECOND)?;
        let is_in = |&it| {
            world.latest_view(0).is_some_and(|view| not_settled_in(world, it, 0, view).is_none())
        };
        if is_prompt && 10 * carried < 9 * rate && members.iter().all(is_in) {
            world.narrow_uplinks(WIDE);
            return Ok(());
        } else if world.now() >= deadline {
            let what =
                format!("the group is not calm, and an uplink is {}% full", 100 * carried / rate);
            return Err(overdue("uplinks-drain", RECOVERS_IN, &what));
        }
    }
}

/// Returns the bytes a second of the busiest uplink, and whether the first half of the sends have become stable.
fn load(world: &mut World, senders: &[usize], span: Micros) -> Checked<(u64, bool)> {
    let (before, mut sent) = (world.uplink_bytes(), Vec::new());
    for &sender in senders.iter().cycle().take((span / SEND_INTERVAL) as usize) {
        sent.push(world.send(sender, 0, SEND_BYTES, false)?.and_then(Result::ok));
        world.run_for(SEND_INTERVAL)?;
    }
    let carried = world.uplink_bytes().into_iter().zip(before).map(|(now, then)| now - then);
    let outcomes = sent[..sent.len() / 2].iter().map(|&it| world.outcome(0, it?));
    let is_prompt = outcomes.into_iter().all(|it| it == Some(Outcome::Stable));
    Ok((carried.max().unwrap_or(0) * SECOND / span, is_prompt))
}
