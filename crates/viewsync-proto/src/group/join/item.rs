//! What a donor sends a learner: one numbered sequence of items.
//!
//! The snapshot's parts are interleaved with the chunks that follow it, so that those need not wait
//! at the donor, however long the snapshot takes.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::Encode;

use crate::chunk::Chunk;
use crate::configuration::MAX_MEMBERS;
use crate::ranks::Rank;
use crate::settings::MAX_MESSAGE_BYTES;
use crate::tagged;
use crate::view::View;
use crate::wire::{Malformed, Proposal};

// Lower tags are the ranks of senders.
const START: u8 = MAX_MEMBERS as u8;
const PART: u8 = START + 1;
const END: u8 = START + 2;
const DECIDED: u8 = START + 3;
const EARLIER: u8 = START + 4;
const RELEASED: u8 = START + 5;
const RETURN: u8 = START + 6;

/// An item's tag and its bytes.
pub(super) type Encoded = (u8, Bytes);

pub(super) enum Item {
    /// The snapshot reflects this view up to these chunks.
    Start(Arc<View>, Vec<u64>),
    Part(Bytes),
    End,
    /// The sender's next chunk.
    Chunk(Rank, Chunk),
    /// All of the view's chunks have been fed, and this is its successor.
    Decided(Box<Proposal>),
    /// A chunk that the snapshot reflects, and that is not known to be released. Each sender's come
    /// newest first, and all before `End`.
    Earlier(Rank, Chunk),
    /// For each sender, the last chunk that is known to be released.
    Released(Vec<u64>),
    /// In place of `Start` and the snapshot: the feed goes on from the position that the learner gave.
    Return,
}

impl Item {
    /// Whether an item with this tag is to be applied only after the snapshot.
    pub fn follows_snapshot(tag: u8) -> bool {
        !matches!(tag, START | PART | END | EARLIER | RETURN)
    }

    pub fn is_part(tag: u8) -> bool {
        tag == PART
    }

    pub fn encode(&self) -> Encoded {
        fn encoded(value: &impl Encode<()>) -> Bytes {
            tagged::append(Vec::new(), value).into()
        }
        match self {
            Item::Start(view, position) => (START, encoded(&(&**view, position))),
            Item::Part(part) => (PART, part.clone()),
            Item::Return => (RETURN, Bytes::new()),
            Item::End => (END, Bytes::new()),
            Item::Chunk(sender, chunk) => (*sender as u8, chunk.bytes().clone()),
            Item::Decided(decision) => (DECIDED, encoded(decision)),
            Item::Earlier(sender, chunk) => {
                (EARLIER, [&[*sender as u8], &chunk.bytes()[..]].concat().into())
            }
            Item::Released(released) => (RELEASED, encoded(released)),
        }
    }

    pub fn decode(tag: u8, bytes: &[u8]) -> Result<Item, Malformed> {
        let item = match tag {
            ..START => Chunk::parse(bytes, Bytes::copy_from_slice)
                .map(|chunk| Item::Chunk(tag.into(), chunk)),
            START => minicbor::decode::<(View, Vec<u64>)>(bytes)
                .ok()
                .filter(|(view, position)| {
                    view.is_well_formed() && position.len() == view.members.len()
                })
                .map(|(view, position)| Item::Start(view.into(), position)),
            PART if bytes.len() <= MAX_MESSAGE_BYTES => {
                Some(Item::Part(Bytes::copy_from_slice(bytes)))
            }
            RETURN => Some(Item::Return),
            END => Some(Item::End),
            DECIDED => minicbor::decode(bytes).ok().map(Item::Decided),
            EARLIER => bytes.split_first().and_then(|(&sender, chunk)| {
                Some(Item::Earlier(sender.into(), Chunk::parse(chunk, Bytes::copy_from_slice)?))
            }),
            RELEASED => minicbor::decode(bytes).ok().map(Item::Released),
            _ => None,
        };
        item.ok_or(Malformed("an item of a feed does not decode"))
    }
}
