//! Making frames that decode, and lie.
//!
//! A frame's head is a run of variable-length integers. Changing or inventing those one by one,
//! with real views and members pasted in, gets past the decoder without a copy of the wire's types.

use viewsync_proto::View;

use crate::input::Input;

fn encode(number: u64) -> Vec<u8> {
    postcard::to_stdvec(&number).unwrap()
}

fn integers(body: &[u8]) -> Vec<Vec<u8>> {
    body.split_inclusive(|byte| byte & 0x80 == 0).map(<[u8]>::to_vec).collect()
}

/// Changes one integer of a real frame.
pub fn alter(body: &mut Vec<u8>, input: &mut Input) {
    let mut integers = integers(body);
    let at = input.below(integers.len().max(1));
    let Some(integer) = integers.get_mut(at) else { return };
    let old: u64 = postcard::from_bytes(integer).unwrap_or(0);
    *integer = match input.below(5) {
        0 => encode(old.wrapping_add(1)),
        1 => encode(old.wrapping_sub(1)),
        2 => vec![input.byte()],
        _ => encode(input.number()),
    };
    *body = integers.concat();
}

/// Keeps the start of a real frame, which names its group and perhaps its view or transfer, and
/// invents the rest. `serial` differs between the copies of a flood.
pub fn invent(real: &[u8], view: Option<&View>, serial: u64, input: &mut Input) -> Vec<u8> {
    let kept = 2 + input.below(8);
    let mut body: Vec<u8> = integers(real).into_iter().take(kept).flatten().collect();
    for _ in 0..input.below(24) {
        body.extend(match (input.below(16), view) {
            (0, Some(view)) => postcard::to_stdvec(&view.id).unwrap(),
            (1, Some(view)) => postcard::to_stdvec(&view.id.epoch).unwrap(),
            (2, Some(view)) => {
                postcard::to_stdvec(&view.members[input.below(view.members.len())]).unwrap()
            }
            (3, Some(view)) => postcard::to_stdvec(&relative_of(view, input)).unwrap(),
            (4, Some(view)) => {
                let counters: Vec<u64> = view.members.iter().map(|_| input.number()).collect();
                postcard::to_stdvec(&counters).unwrap()
            }
            (5, _) => piece(input.number().wrapping_add(serial), input),
            (6, _) => encode(serial),
            _ => encode(input.number()),
        });
    }
    body
}

fn relative_of(view: &View, input: &mut Input) -> View {
    let mut view = view.clone();
    view.id.number = view.id.number.wrapping_add(input.number());
    let dropped = input.byte();
    let mut rank = 0..;
    view.members.retain(|_| dropped >> (rank.next().unwrap() % 8) & 1 == 0);
    view
}

/// `tag | number | length | bytes`, holding one message.
fn piece(number: u64, input: &mut Input) -> Vec<u8> {
    let (tag, length) = (input.number() as u8, u32::from(input.byte()) * 16);
    let mut piece = vec![tag];
    piece.extend(number.to_le_bytes());
    piece.extend((length + 4).to_le_bytes());
    piece.extend(length.to_le_bytes());
    piece.resize(piece.len() + length as usize, 0);
    piece
}
