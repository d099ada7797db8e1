//! Making frames that decode, and lie.
//!
//! A frame's head is CBOR or, if it is lean, a run of variable-length integers. Changing its values one by one,
//! with real views and members pasted in, gets past the decoder without a copy of the wire's types.

use std::ops::Range;

use minicbor::data::Type;
use minicbor::{Decoder, Encode};
use viewsync_proto::{Name, Time, View};

use crate::input::Input;

/// The first bytes of lean heads.
const DATA: u8 = 0;
const DIRECT: u8 = 1;
/// The place of a group's message among the tagged heads.
const GROUP: u8 = 2;
const PIECE_HEADER_BYTES: usize = 13;

fn varint(number: u64) -> Vec<u8> {
    postcard::to_stdvec(&number).unwrap()
}

fn cbor(value: impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).unwrap()
}

fn integers(body: &[u8]) -> Vec<Vec<u8>> {
    body.split_inclusive(|byte| byte & 0x80 == 0).map(<[u8]>::to_vec).collect()
}

/// Where the first CBOR value is, and each one within it.
fn values(bytes: &[u8]) -> Vec<Range<usize>> {
    let (mut decoder, mut found) = (Decoder::new(bytes), Vec::<Range<usize>>::new());
    while found.first().is_none_or(|whole| decoder.position() < whole.end) {
        let mut past = decoder.clone();
        let (Ok(kind), Ok(())) = (decoder.datatype(), past.skip()) else { break };
        found.push(decoder.position()..past.position());
        match kind {
            Type::Array => _ = decoder.array(),
            Type::Map => _ = decoder.map(),
            _ => decoder = past,
        }
    }
    found
}

/// How many values [`kind_of`] spreads over.
pub const KINDS: usize = 32;

/// Tells kinds of message apart, so that rare ones can be aimed at. Each family names its subject
/// (a view, a transfer or nothing) and then its variant.
pub fn kind_of(body: &[u8]) -> Option<usize> {
    if body.first() == Some(&DATA) {
        return Some(0);
    }
    let mut decoder = Decoder::new(body);
    // Reads a variant's number, and stops at its last field.
    let mut variant = || {
        let number = decoder.array().and_then(|_| decoder.u8()).ok()?;
        (1..decoder.array().ok()??).try_for_each(|_| decoder.skip()).ok().map(|()| number)
    };
    variant().filter(|head| *head == GROUP)?;
    let first_kind = [0, 18, 24].get(usize::from(variant()?))?;
    Some((first_kind + usize::from(variant()?)) % KINDS)
}

/// Changes one value of a real frame, or the length of one list.
pub fn alter(body: &mut Vec<u8>, input: &mut Input) {
    if body.first() == Some(&DATA) {
        return alter_integers(body, input);
    }
    let Some(head) = values(body).into_iter().next() else { return };
    let (mut pieces, mut at) = (Vec::new(), head.end + PIECE_HEADER_BYTES);
    while let Some(length) = body.get(at - 4..at) {
        let end = body.len().min(at + u32::from_le_bytes(length.try_into().unwrap()) as usize);
        pieces.push(at..end);
        at = end + PIECE_HEADER_BYTES;
    }
    if pieces.is_empty() {
        return alter_value(body, input);
    }
    let choice = input.below(3 * pieces.len());
    let piece = pieces.swap_remove(choice / 3);
    match choice % 3 {
        0 => alter_value(body, input),
        1 => body[piece.start - 1 - input.below(PIECE_HEADER_BYTES)] = input.number() as u8,
        // The items of a feed are CBOR too.
        _ => {
            let mut bytes = body[piece.clone()].to_vec();
            alter_value(&mut bytes, input);
            let length = (bytes.len() as u32).to_le_bytes();
            body.splice(piece.start - 4..piece.end, length.into_iter().chain(bytes));
        }
    }
}

fn near(old: u64, how: usize, input: &mut Input) -> u64 {
    match how {
        3 => old.wrapping_add(1),
        4 => old.wrapping_sub(1),
        _ => input.number(),
    }
}

fn alter_value(bytes: &mut Vec<u8>, input: &mut Input) {
    let how = input.below(8);
    let mut places = values(bytes);
    places.retain(|it| match bytes[it.start] {
        0x81..=0x96 => how <= 2,
        ..=0x1b | 0xf4 | 0xf5 => how > 2,
        _ => false,
    });
    let Some(place) = places.get(input.below(places.len().max(1))) else { return };
    let old = &bytes[place.clone()];
    let new = match (how, minicbor::decode::<u64>(old)) {
        (..=2, _) => {
            let Some(first) = values(old).into_iter().nth(1) else { return };
            let copies = if how == 2 { 2 } else { 0 };
            let rest = &old[first.end..];
            [&[old[0] - 1 + copies], &old[first].repeat(copies.into())[..], rest].concat()
        }
        (5, _) => vec![input.byte()],
        (_, Ok(number)) => cbor(near(number, how, input)),
        (_, Err(_)) => vec![old[0] ^ 1],
    };
    bytes.splice(place.clone(), new);
}

fn alter_integers(body: &mut Vec<u8>, input: &mut Input) {
    let mut integers = integers(body);
    let how = input.below(8);
    let could_be_length =
        |at: usize| matches!(integers[at][..], [1..=8]) && at + 2 < integers.len();
    // The first two are its kind and its group.
    let places = Vec::from_iter((2..integers.len()).filter(|&at| how > 2 || could_be_length(at)));
    let Some(&at) = places.get(input.below(places.len().max(1))) else { return };
    let old: u64 = postcard::from_bytes(&integers[at]).unwrap_or(0);
    integers[at] = match how {
        // The list loses an element and another is padded, so a piece around it keeps its length.
        0 | 1 => {
            integers[at + 1].iter_mut().for_each(|byte| *byte |= 0x80);
            varint(old - 1)
        }
        2 => [varint(old + 1), varint(input.number())].concat(),
        5 => vec![input.byte()],
        _ => varint(near(old, how, input)),
    };
    *body = integers.concat();
}

/// Keeps the shape of a real frame, and invents many of its values. `serial` differs between the copies of a flood.
pub fn invent(real: &[u8], view: Option<&View>, serial: u64, input: &mut Input) -> Vec<u8> {
    if real.first() == Some(&DATA) {
        return invent_data(real, view, serial, input);
    }
    let mut body = real.to_vec();
    for _ in 0..input.below(8) {
        let new = match (input.below(10), view) {
            (0, Some(view)) => cbor(view.id),
            (1, Some(view)) => cbor(view.id.epoch),
            (2, Some(view)) => cbor(&view.members[input.below(view.members.len())]),
            (3, Some(view)) => cbor(relative_of(view, input)),
            (4, Some(view)) => cbor(counters(view, input)),
            (5, _) => {
                body.extend(piece(input.number().wrapping_add(serial), input));
                continue;
            }
            (6, _) => cbor(serial),
            _ => cbor(input.number()),
        };
        let mut places = values(&body);
        let wanted = shape(&new);
        places.retain(|it| shape(&body[it.clone()]) == wanted);
        if let Some(place) = places.get(input.below(places.len().max(1))) {
            body.splice(place.clone(), new);
        }
    }
    body
}

/// A value's major type, and those of the first value within it, and so on down.
fn shape(value: &[u8]) -> u64 {
    let Some(major) = value.first().map(|it| u64::from(it >> 5)) else { return 0 };
    let within = match major {
        4 => value.get(1..),
        5 => value.get(2..),
        _ => None,
    };
    within.map_or(0, shape) << 3 | major
}

fn counters(view: &View, input: &mut Input) -> Vec<u64> {
    view.members.iter().map(|_| input.number()).collect()
}

fn invent_data(real: &[u8], view: Option<&View>, serial: u64, input: &mut Input) -> Vec<u8> {
    let kept = 2 + input.below(8);
    let mut body: Vec<u8> = integers(real).into_iter().take(kept).flatten().collect();
    for _ in 0..input.below(24) {
        body.extend(match (input.below(16), view) {
            (0, Some(view)) => postcard::to_stdvec(&view.id).unwrap(),
            (4, Some(view)) => postcard::to_stdvec(&counters(view, input)).unwrap(),
            (5, _) => piece(input.number().wrapping_add(serial), input),
            (6, _) => varint(serial),
            _ => varint(input.number()),
        });
    }
    // Zeros complete almost any head that was cut short. Thirteen of them are also an empty piece.
    body.resize(body.len() + PIECE_HEADER_BYTES * input.below(4), 0);
    body
}

/// How many kinds of frame [`link_frame`] makes.
pub const LINK_KINDS: usize = 11;

/// A frame that belongs to no group: a ping, a pong, a seek, an offer, one of the six direct messages, or word of a frame.
pub fn link_frame(about: &Name, now: Time, input: &mut Input) -> Vec<u8> {
    let (kind, number) = (input.below(LINK_KINDS) as u8, input.number());
    let asked_at = now.as_micros().wrapping_sub(input.number());
    match kind {
        0 | 1 => cbor((kind, (number as u32,))),
        2 => cbor((3, (about, asked_at))),
        3 => cbor((4, (about, asked_at, number))),
        5 => [vec![DIRECT, 1], varint(1), varint(number), piece(0, input)].concat(),
        10 => cbor((6, ())),
        _ => [vec![DIRECT, kind - 4], varint(number), piece(0, input)].concat(),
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
