//! The targets that speak to a live group as its peers do.
//!
//! A peer that lies can break any promise about messages: the protocol tolerates crashes, not
//! malice. What it must never do is make a server panic, hang, or outgrow its budget.

use viewsync_proto::Delivery;

use crate::forge;
use crate::input::Input;
use crate::world::{Packet, World};

const FLOOD: u64 = 600;
const FRAMES_REMEMBERED: usize = 64;

/// Raw bytes, split anywhere, on a new connection or on a member's.
pub fn frames(data: &[u8]) {
    let mut input = Input(data);
    let mut world = World::new(3, Delivery::OnReceipt);
    form(&mut world);
    let connection = match input.below(2) {
        0 => world.servers[0].node.handle_accepted(world.now, None),
        _ => world.wire(1, 0).expect("the group has formed").1,
    };
    let read_size = usize::from(input.byte()) + 1;
    for read in input.0.chunks(read_size) {
        world.servers[0].node.handle_bytes(world.now, connection, read);
    }
    world.finish();
}

/// Sends, crashes, cuts and leaves, with frames altered, replayed and invented among them.
pub fn nonsense(data: &[u8]) {
    let mut input = Input(data);
    // The largest is big enough for messages to be relayed.
    let size = [3, 3, 3, 2, 4, 5, 3, 12][input.below(8)];
    let mut world = World::new(size, [Delivery::OnReceipt, Delivery::Safe][input.below(2)]);
    if input.below(8) > 0 {
        form(&mut world);
    }
    let mut seen: Vec<Packet> = Vec::new();
    while !input.0.is_empty() {
        match input.below(8) {
            0..3 => {
                for _ in 0..=input.below(4) {
                    world.step();
                    seen.extend(world.in_flight.iter().cloned());
                }
                seen.drain(..seen.len().saturating_sub(FRAMES_REMEMBERED));
            }
            3 => act(&mut world, &mut input),
            4 | 5 => {
                let index = input.below(world.in_flight.len().max(1));
                if let Some(packet) = world.in_flight.get_mut(index) {
                    forge::alter(&mut packet.body, &mut input);
                }
            }
            _ => {
                let real = seen.iter().rev().nth(input.below(seen.len().max(1)));
                real.inspect(|real| inject(&mut world, real, &mut input));
            }
        }
    }
    world.finish();
}

fn form(world: &mut World) {
    let in_view = |world: &mut World| {
        let mut servers = world.servers.iter_mut();
        servers.all(|server| server.node.send(server.group, b"first", None).is_ok())
    };
    for _ in 0..200 {
        world.step();
        if in_view(world) {
            return;
        }
    }
    panic!("the group does not form, so nothing would be tested");
}

/// Something that can really happen, to bring the group into each of its states.
fn act(world: &mut World, input: &mut Input) {
    let index = input.below(world.servers.len());
    let server = &mut world.servers[index];
    match input.below(12) {
        0..3 => world.crash_or_restart(index),
        3 => world.disconnect(|end| end.0 == index),
        4 => server.cut_off ^= true,
        5 => server.application_paused ^= true,
        6 => server.node.leave(world.now, server.group),
        7 => {
            let gone = world.roster.iter().filter(|_| input.below(2) == 0).cloned().collect();
            let _ = server.node.force(world.now, server.group, gone);
        }
        8 => _ = world.view.as_ref().map(|view| server.node.barrier(server.group, view.id)),
        _ => _ = server.node.send(server.group, input.take(3), None),
    }
}

/// Replays a real frame or builds on one, on its own path or another, once or in a flood.
fn inject(world: &mut World, real: &Packet, input: &mut Input) {
    let size = world.servers.len();
    let (from, to) = match input.below(2) {
        0 => (real.from, real.to.0),
        _ => (input.below(size), input.below(size)),
    };
    let Some(end) = world.wire(from, to) else { return };
    let (copies, invented) = (if input.below(32) == 0 { FLOOD } else { 1 }, input.below(2) == 0);
    let recipe = input.0;
    for serial in 0..copies {
        *input = Input(recipe);
        let mut body = real.body.clone();
        if invented {
            body = forge::invent(&body, world.view.as_deref(), serial, input);
        } else {
            (0..input.below(4)).for_each(|_| forge::alter(&mut body, input));
        }
        world.deliver(end, &body);
    }
}
