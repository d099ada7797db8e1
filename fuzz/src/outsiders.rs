//! The target for all that is outside a group's views: servers on no roster, relays and direct messages.

use std::sync::Arc;

use viewsync_proto::{Delivery, Envelope, Reach, View};

use crate::forge::{self, KINDS};
use crate::input::Input;
use crate::peers::{self, Meddler};
use crate::world::World;

/// A server that is in the fleet and on no roster replays, alters and invents frames. If nothing else goes
/// wrong, the view must stand. Otherwise paths die too, and members join in with frames of the links.
pub fn outsiders(data: &[u8]) {
    let mut input = Input(data);
    let (size, has_faults) = (3 + input.below(3), input.below(2) == 0);
    let (mut world, mut meddler) =
        (World::with_outsider(size, Delivery::OnReceipt), Meddler::default());
    // So the outsider has the frames of a founding, a flush and a join to start from.
    let view = settle(&mut world, &mut meddler, size);
    let outsider = size;
    while !input.0.is_empty() {
        let (one, other) = (input.below(size), input.below(size));
        match input.below(8) {
            0 => meddler.watch(&mut world, 1 + input.below(16)),
            1 if has_faults => world.kill_or_mend_path(one, other),
            2 if has_faults && input.below(4) == 0 => world.crash_or_restart(one),
            2 if has_faults => send_link_frame(&mut world, (other, one), &mut input),
            3 => send_link_frame(&mut world, (outsider, one), &mut input),
            4 => call(&mut world, (one, outsider), &mut input),
            _ => {
                call(&mut world, (outsider, one), &mut input);
                meddler.watch(&mut world, 3);
                let real = meddler.latest.iter().flatten().cycle().nth(input.below(KINDS));
                real.inspect(|real| peers::forge_on(&mut world, (outsider, one), real, &mut input));
            }
        }
    }
    meddler.watch(&mut world, 30);
    for server in world.servers[..size].iter_mut().filter(|_| !has_faults) {
        let own = server.node.status(world.now).remove(0).view;
        assert_eq!(own.as_ref(), Some(&*view), "a server on no roster disturbed the group");
    }
    world.finish();
}

/// Forms the group, restarts a member, and returns the view that has them all again.
fn settle(world: &mut World, meddler: &mut Meddler, size: usize) -> Arc<View> {
    let mut run_until_view_of = |world: &mut World, size| {
        let is_there =
            |world: &World| world.view.as_ref().is_some_and(|it| it.members.len() == size);
        let is_formed = (0..500).any(|_| {
            meddler.watch(world, 1);
            is_there(world)
        });
        assert!(is_formed, "the group does not form, so nothing would be tested");
        meddler.watch(world, 10);
    };
    run_until_view_of(world, size);
    for members in [size - 1, size] {
        world.crash_or_restart(0);
        run_until_view_of(world, members);
    }
    world.view.clone().expect("it has formed")
}

/// A real direct message, which also has the server dialled.
fn call(world: &mut World, (from, to): (usize, usize), input: &mut Input) {
    let (now, node) = (world.now, &mut world.servers[from].node);
    if let Reach::Open(on) = node.reach(now, &world.roster[to]) {
        let payload = input.take(2).to_vec().into();
        node.send_direct(now, on, Envelope::Request(1, input.number()), &payload);
    }
}

fn send_link_frame(world: &mut World, (from, to): (usize, usize), input: &mut Input) {
    let about = &world.roster[input.below(world.roster.len())];
    let body = forge::link_frame(about, world.now, input);
    world.wire(from, to).inspect(|&end| world.deliver(end, &body));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_path_is_gone_around_and_an_outsider_is_let_in() {
        let (mut world, mut meddler) =
            (World::with_outsider(3, Delivery::OnReceipt), Meddler::default());
        settle(&mut world, &mut meddler, 3);
        world.kill_or_mend_path(0, 1);
        for _ in 0..3000 {
            call(&mut world, (3, 0), &mut Input(&[]));
            call(&mut world, (0, 1), &mut Input(&[]));
            meddler.watch(&mut world, 1);
        }
        let peers = world.servers[0].node.peers(world.now);
        assert!(peers.iter().any(|peer| peer.via.is_some()), "{peers:?}");
        assert!(world.wire(3, 0).is_some());
    }

    /// The forge knows these frames only by their positions in the wire's enums.
    #[test]
    fn every_forged_link_frame_decodes() {
        let (mut world, mut meddler) =
            (World::with_outsider(3, Delivery::OnReceipt), Meddler::default());
        settle(&mut world, &mut meddler, 3);
        let end = world.wire(1, 0).unwrap();
        for kind in 0..forge::LINK_KINDS as u8 {
            world
                .deliver(end, &forge::link_frame(&world.roster[2], world.now, &mut Input(&[kind])));
            assert!(world.servers[0].node.is_open(end.1), "a frame of kind {kind} was malformed");
        }
    }
}
