//! Making frames that decode, and lie.
//!
//! A frame's head is a run of variable-length integers. Changing or inventing those one by one,
//! with real views and members pasted in, gets past the decoder without a copy of the wire's types.

use viewsync_proto::{Name, Time, View};

use crate::input::Input;

fn encode(number: u64) -> Vec<u8> {
    postcard::to_stdvec(&number).unwrap()
}

fn ends_integer(byte: &u8) -> bool {
    byte & 0x80 == 0
}

fn integers(body: &[u8]) -> Vec<Vec<u8>> {
    body.split_inclusive(ends_integer).map(<[u8]>::to_vec).collect()
}

/// Where a frame says what kind of message it is, after its own tag and its group.
const FAMILY_AT: usize = 2;
/// How many values [`kind_of`] spreads over.
pub const KINDS: usize = 32;

/// Tells kinds of message apart, so that rare ones can be aimed at. Each family names its subject
/// (a view, a transfer or nothing) and then its variant.
pub fn kind_of(body: &[u8]) -> Option<usize> {
    let mut tags = body.split_inclusive(ends_integer).map(|integer| usize::from(integer[0]));
    let family = tags.nth(FAMILY_AT)?;
    let (subject_integers, first_kind) = *[(3, 0), (1, 18), (0, 24)].get(family)?;
    Some((first_kind + tags.nth(subject_integers)?) % KINDS)
}

/// Changes one integer of a real frame, or the length of one list of integers.
pub fn alter(body: &mut Vec<u8>, input: &mut Input) {
    let mut integers = integers(body);
    let how = input.below(8);
    let could_be_length =
        |at: usize| matches!(integers[at][..], [1..=8]) && at + 2 < integers.len();
    let places: Vec<usize> =
        (FAMILY_AT..integers.len()).filter(|&at| how > 2 || could_be_length(at)).collect();
    let Some(&at) = places.get(input.below(places.len().max(1))) else { return };
    let old: u64 = postcard::from_bytes(&integers[at]).unwrap_or(0);
    integers[at] = match how {
        // The list loses an element and another is padded, so a piece around it keeps its length.
        0 | 1 => {
            integers[at + 1].iter_mut().for_each(|byte| *byte |= 0x80);
            encode(old - 1)
        }
        2 => [encode(old + 1), encode(input.number())].concat(),
        3 => encode(old.wrapping_add(1)),
        4 => encode(old.wrapping_sub(1)),
        5 => vec![input.byte()],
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
    // Zeros complete almost any head that was cut short. Thirteen of them are also an empty piece.
    body.resize(body.len() + 13 * input.below(4), 0);
    body
}

/// How many kinds of frame [`link_frame`] makes.
pub const LINK_KINDS: usize = 11;

/// A frame that belongs to no group: a ping, a pong, a seek, an offer, one of the six direct messages, or word of a frame.
pub fn link_frame(about: &Name, now: Time, input: &mut Input) -> Vec<u8> {
    let kind = input.below(LINK_KINDS) as u8;
    let (about, number) = (postcard::to_stdvec(about).unwrap(), encode(input.number()));
    let asked_at = encode(now.as_micros().wrapping_sub(input.number()));
    match kind {
        0 | 1 => [vec![kind], encode(u64::from(input.number() as u32))].concat(),
        2 => [vec![3], about, asked_at].concat(),
        3 => [vec![4], about, asked_at, number].concat(),
        5 => [vec![5, 1], encode(1), number, piece(0, input)].concat(),
        10 => vec![6],
        _ => [vec![5, kind - 4], number, piece(0, input)].concat(),
    }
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
pub fn piece(number: u64, input: &mut Input) -> Vec<u8> {
    let (tag, length) = (input.number() as u8, u32::from(input.byte()) * 32);
    let mut piece = vec![tag];
    piece.extend(number.to_le_bytes());
    piece.extend((length + 4).to_le_bytes());
    piece.extend(length.to_le_bytes());
    piece.resize(piece.len() + length as usize, 0);
    piece
}
