//! Datagrams from a member that has the keys. Nobody else's get as far as the parser.

use std::collections::VecDeque;

use viewsync_proto::Delivery;

use crate::input::Input;
use crate::peers::form;
use crate::world::{Server, World};

/// Raw datagrams, well-formed ones with any numbers, and blocks over TCP, while the server sends its own.
pub fn datagrams(data: &[u8]) {
    let mut input = Input(data);
    let mut world = World::new(3, Delivery::OnReceipt);
    form(&mut world);
    let end @ (_, id) = world.wire(1, 0).expect("the group has formed");
    (0..3).for_each(|_| world.step());
    world.deliver(end, &minicbor::to_vec((7, ([1, 2],))).unwrap());
    let node = &mut world.servers[0].node;
    assert!(node.wants_datagrams(id));
    node.offer_datagrams(world.now, id, [3, 4], 1448);

    let mut number = 0u64;
    while !input.0.is_empty() {
        let Server { node, group, .. } = &mut world.servers[0];
        match input.below(16) {
            0 => {
                let length = input.byte().into();
                node.handle_datagram(world.now, id, input.take(length));
            }
            1 => {
                let (head, length) =
                    (minicbor::to_vec((8, (input.number(),))).unwrap(), input.byte());
                let bytes = input.take(length.into());
                let piece = [&[0; 9][..], &(bytes.len() as u32).to_le_bytes(), bytes].concat();
                world.deliver(end, &[head, piece].concat());
            }
            2 => {
                let _ = node.send(*group, &vec![0; 200 * usize::from(input.byte())], None);
                node.poll(world.now);
                while node.poll_datagrams(world.now, id, &mut Vec::new()).is_some() {}
                node.poll_transmit(id, &mut VecDeque::new());
            }
            3 => world.step(),
            4 => number = input.number(),
            _ => {
                number = number.wrapping_add(1);
                let report =
                    [number, input.number(), input.number()].map(u64::to_le_bytes).concat();
                let (lost, kind) = (input.byte(), input.below(8).min(3) as u8);
                let word = if kind == 2 { world.now.as_micros() } else { input.number() };
                let length = (input.number() as u16).to_le_bytes();
                let place = [input.number() as u8, input.number() as u8];
                let mut shard = vec![0; input.number() as usize % 1400];
                let bytes = input.take(shard.len().min(8));
                shard[..bytes.len()].copy_from_slice(bytes);
                let parts = [
                    &report,
                    &[lost, kind][..],
                    &word.to_le_bytes(),
                    &length,
                    &place,
                    &shard,
                    &[0; 16],
                ];
                node.handle_datagram(world.now, id, &parts.concat());
            }
        }
    }
    world.finish();
}
