//! The targets that speak to a live group as its peers do.
//!
//! A peer that lies can break any promise about messages: the protocol tolerates crashes, not
//! malice. What it must never do is make a server panic, hang, or outgrow its budget.

use viewsync_proto::{Answers, Delivery, Order};

use crate::forge::{self, KINDS};
use crate::input::Input;
use crate::world::{Packet, World};

const FLOOD: u64 = 600;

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
    let size = [3, 3, 3, 2, 4, 5, 3, 10][input.below(8)];
    let mut world = World::new(size, [Delivery::OnReceipt, Delivery::Safe][input.below(2)]);
    if input.below(8) > 0 {
        form(&mut world);
    }
    let mut meddler = Meddler::default();
    while !input.0.is_empty() {
        match input.below(8) {
            0 => meddler.watch(&mut world, 1 + input.below(4)),
            1 => act(&mut world, &mut input),
            2 => {
                // A whole flush, and a whole join.
                let index = input.below(size);
                for _ in 0..2 {
                    world.crash_or_restart(index);
                    meddler.watch(&mut world, 4 + input.below(24));
                }
            }
            3..6 => meddler.traps[input.below(KINDS)] = Some(input.take(4)),
            _ => {
                let real = meddler.latest.iter().flatten().cycle().nth(input.below(KINDS));
                real.inspect(|real| inject(&mut world, real, &mut input));
            }
        }
    }
    world.finish();
}

/// Sits on every wire. Both tables go by kind of message, so that votes get as much attention as data.
#[derive(Default)]
pub struct Meddler<'a> {
    pub latest: [Option<Packet>; KINDS],
    /// How to alter the next frames of this kind.
    traps: [Option<&'a [u8]>; KINDS],
}

impl Meddler<'_> {
    pub fn watch(&mut self, world: &mut World, steps: usize) {
        for _ in 0..steps {
            world.step();
            let armed = self.traps;
            for packet in &mut world.in_flight {
                let Some(kind) = forge::kind_of(&packet.body) else { continue };
                self.latest[kind] = Some(packet.clone());
                if let Some(recipe) = armed[kind] {
                    self.traps[kind] = None;
                    forge::alter(&mut packet.body, &mut Input(recipe));
                }
            }
        }
    }
}

pub fn form(world: &mut World) {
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
            let own = server.node.standing(world.now, &"g".parse().unwrap());
            let answers = Answers::gather(server.node.surveyed(server.group).chain([&own]));
            if let Ok(plan) = answers.judge(Some(&Order::Force { gone })) {
                let _ = server.node.found(world.now, server.group, plan);
            }
        }
        8 => _ = world.view.as_ref().map(|view| server.node.barrier(server.group, view.id)),
        // Enough for its sender to ask for a larger share of the window.
        9 => _ = server.node.send(server.group, &[0; 16_000], None),
        _ => _ = server.node.send(server.group, input.take(3), None),
    }
}

/// Replays a real frame or builds on one, on its own path or another, once or in a flood.
fn inject(world: &mut World, real: &Packet, input: &mut Input) {
    let size = world.servers.len();
    let path = match input.below(2) {
        0 => (real.from, real.to.0),
        _ => (input.below(size), input.below(size)),
    };
    forge_on(world, path, real, input);
}

pub fn forge_on(world: &mut World, (from, to): (usize, usize), real: &Packet, input: &mut Input) {
    let Some(end) = world.wire(from, to) else { return };
    let (copies, how) = (if input.below(16) == 0 { FLOOD } else { 1 }, input.below(3));
    let recipe = input.0;
    for serial in 0..copies {
        *input = Input(recipe);
        let mut body = real.body.clone();
        match how {
            0 => body = forge::invent(&body, world.view.as_deref(), serial, input),
            1 => body.extend(forge::piece(serial, input)),
            _ => (0..input.below(4)).for_each(|_| forge::alter(&mut body, input)),
        }
        world.deliver(end, &body);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forge knows kinds only by their positions in the wire's enums, which may move.
    #[test]
    fn the_forge_tells_the_kinds_of_a_busy_group_and_of_a_join_apart() {
        let (mut world, mut meddler) = (World::new(3, Delivery::OnReceipt), Meddler::default());
        form(&mut world);
        for _ in 0..40 {
            act(&mut world, &mut Input(&[0, 9]));
            meddler.watch(&mut world, 6);
        }
        for _ in 0..2 {
            world.crash_or_restart(2);
            meddler.watch(&mut world, 200);
        }
        let (data, share_request, share_granted, learn, inquire) = (0, 1, 16, 18, 24);
        for kind in [data, share_request, share_granted, learn, inquire] {
            assert!(meddler.latest[kind].is_some(), "no frame of kind {kind}");
        }
    }
}
