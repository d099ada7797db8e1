//! The messages of the directory's group, and the state that they make.

use minicbor::{Decode, Encode};
use viewsync::MAX_MESSAGE_BYTES;
use viewsync::directory::{Directory, Entry, decode, encode};

pub(super) const PART_BYTES: usize = MAX_MESSAGE_BYTES / 2;

#[derive(Debug, Encode, Decode)]
pub(super) enum Message {
    /// Part of the first version, which the first controller takes from its copy.
    #[n(0)]
    First {
        #[n(0)]
        offset: usize,
        #[n(1)]
        total: usize,
        #[n(2)]
        #[cbor(with = "minicbor::bytes")]
        part: Vec<u8>,
    },
    #[n(1)]
    Entry(#[n(0)] Entry),
    /// The same during a doubt. A member of release 0.4.0, which would end that early, cannot read it, and so stops.
    #[n(2)]
    RollCall(#[n(0)] Entry),
}

impl Message {
    pub fn of(entry: Entry, directory: &Directory) -> Message {
        match directory.is_for_the_roll_call(&entry) {
            true => Message::RollCall(entry),
            false => Message::Entry(entry),
        }
    }

    pub fn first(directory: &Directory) -> Vec<Message> {
        let bytes = encode(directory);
        let part = |(index, part): (usize, &[u8])| Message::First {
            offset: index * PART_BYTES,
            total: bytes.len(),
            part: part.into(),
        };
        bytes.chunks(PART_BYTES).enumerate().map(part).collect()
    }
}

#[derive(Debug, Default, Encode, Decode)]
pub(super) struct Replicated {
    #[n(0)]
    pub directory: Option<Directory>,
    #[n(1)]
    #[cbor(with = "minicbor::bytes")]
    parts: Vec<u8>,
}

impl Replicated {
    pub fn apply(&mut self, payload: &[u8]) {
        match (decode(payload), &mut self.directory) {
            (Ok(Message::Entry(entry) | Message::RollCall(entry)), Some(directory)) => {
                directory.handle_entry(entry);
            }
            (Ok(Message::First { offset, total, part }), None) => {
                self.parts.truncate(offset);
                self.parts.extend(part);
                if self.parts.len() == total {
                    self.directory = decode(&std::mem::take(&mut self.parts)).ok();
                }
            }
            (Err(_), Some(directory)) => directory.handle_possible_loss(),
            _ => {}
        }
    }
}
