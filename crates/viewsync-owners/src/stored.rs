//! The logs as they begin a snapshot, which goes to a joiner or to disk, from where a later build may load it.
//!
//! They are two CBOR items: the [`VERSION`], and the [`Logs`]. Fields have numbers, which are never reused. A new
//! field must be optional, and older builds skip it. A change that they must not overlook needs a new version.

use bytes::Bytes;
use minicbor::decode::Error;
use minicbor::{Decode, Decoder, Encode, Encoder};
use viewsync_proto::ViewId;

use crate::wire::Place;

const VERSION: u32 = 2;

#[derive(Encode, Decode)]
#[cbor(context_bound = "AsMut<Room>")]
pub(super) struct Logs {
    #[n(0)]
    pub view: ViewId,
    #[cbor(n(1), decode_with = "list_within_room")]
    pub by_partition: Vec<Log>,
}

/// As a [`Log`](super::log::Log) has them.
#[derive(Default, Encode, Decode)]
#[cbor(context_bound = "AsMut<Room>")]
pub(super) struct Log {
    #[n(0)]
    pub term: u32,
    #[n(1)]
    pub opened_at: u64,
    #[n(2)]
    pub settled: u64,
    #[n(3)]
    pub applied: u64,
    #[cbor(n(4), decode_with = "list_within_room")]
    pub entries: Vec<Entry>,
    #[cbor(n(5), decode_with = "list_within_room")]
    pub early: Vec<Early>,
}

#[derive(Encode, Decode)]
pub(super) struct Early(
    #[n(0)] pub u32,
    #[n(1)] pub Place,
    #[cbor(n(2), with = "viewsync_proto::tagged::bytes")] pub Bytes,
);

#[derive(Clone, Default, Encode, Decode)]
pub(super) struct Entry {
    #[cbor(n(0), with = "viewsync_proto::tagged::bytes")]
    pub payload: Bytes,
    /// As in its [`Place`].
    #[n(1)]
    pub pieces: u32,
}

/// The bytes of memory that lists may still take. An empty entry is three bytes in a snapshot, and many in memory.
pub(super) struct Room(usize);

impl AsMut<Room> for Room {
    fn as_mut(&mut self) -> &mut Room {
        self
    }
}

pub(super) const TOO_LARGE: &str = "its logs outgrow the budget";

fn list_within_room<'b, C: AsMut<Room>, T: Decode<'b, C>>(
    decoder: &mut Decoder<'b>,
    context: &mut C,
) -> Result<Vec<T>, Error> {
    let length = decoder.array()?.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX);
    let Room(room_bytes) = context.as_mut();
    let left = room_bytes.checked_sub(length.saturating_mul(size_of::<T>()));
    *room_bytes = left.ok_or_else(|| Error::message(TOO_LARGE))?;
    (0..length).map(|_| decoder.decode_with(context)).collect()
}

impl Logs {
    pub fn to_bytes(&self) -> Bytes {
        let mut encoder = Encoder::new(Vec::new());
        let written = encoder.u32(VERSION).and_then(|it| it.encode_with(self, &mut Room(0)));
        written.expect("writing to a Vec cannot fail");
        encoder.into_writer().into()
    }

    pub fn from_bytes(bytes: &[u8], room_bytes: usize) -> Result<Logs, Error> {
        let mut decoder = Decoder::new(bytes);
        match decoder.u32()? {
            VERSION => decoder.decode_with(&mut Room(room_bytes)),
            other => Err(Error::message(format!(
                "the format of its logs is version {other}, and this build's is {VERSION}"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use viewsync_proto::{Epoch, ViewId};

    use crate::Term;
    use crate::logs::Logs;
    use crate::wire::{Header, Kind, Place};

    const VIEW: ViewId = ViewId { epoch: Epoch { round: 7, nonce: 9 }, number: 3 };

    /// Servers have such bytes on disk, so never edit them.
    const SAMPLE: &[u8] = b"\x02\x82\xa2\0\xa2\0\x07\x01\t\x01\x03\x82\x86\0\0\0\0\x80\x80\x86\0\0\x01\0\x81\x82Dsale\x01\x81\x83\x01\x84\x03\x01\x01\x01Eearly";

    #[test]
    fn version_2_is_written_and_read_as_its_sample() {
        let mut logs = Logs { view: VIEW, by_partition: Vec::new() };
        let place = |index, kind| Place { index, settled: 1, kind, pieces: 1 };
        logs.reach(1).insert(0, place(1, Kind::Decision), "sale".into());
        logs.reach(1).insert(1, place(3, Kind::Opening), "early".into());
        assert!(logs.encode() == SAMPLE, "{:?}", logs.encode());

        let mut loaded = Logs::decode(SAMPLE, 1000).unwrap();
        assert_eq!((loaded.view, loaded.reach(1).take_settled()), (VIEW, Some("sale".into())));
        loaded.reach(1).insert(0, place(2, Kind::Decision), "replay".into());
        assert!(loaded.reach(1).unapplied().eq(["replay", "early"]));
    }

    #[test]
    fn another_version_is_refused_by_name_and_so_is_any_part_of_the_sample() {
        let error = Logs::decode(&[&[3], &SAMPLE[1..]].concat(), 1000).err().unwrap();
        assert!(error.to_string().contains("version 3"), "{error}");
        assert!((0..SAMPLE.len()).all(|length| Logs::decode(&SAMPLE[..length], 1000).is_err()));
    }

    /// A saved state is followed by the broadcasts that came after it, so those are on disk too.
    #[test]
    fn the_headers_of_broadcasts_have_not_changed() {
        let term = Term { view: VIEW, partition: 1, number: 2 };
        let entry =
            Header::Entry(term, Place { index: 5, settled: 4, kind: Kind::Skip, pieces: 1 });
        let headers = [entry, Header::Fence(term), Header::Fenced(term, 5), Header::Announcement];
        let samples: [&[u8]; 4] = [
            b"\x82\x01\x82\0\x82\x83\xa2\0\xa2\0\x07\x01\t\x01\x03\x01\x02\x84\x05\x04\x02\x01",
            b"\x82\x01\x82\x01\x81\x83\xa2\0\xa2\0\x07\x01\t\x01\x03\x01\x02",
            b"\x82\x01\x82\x02\x82\x83\xa2\0\xa2\0\x07\x01\t\x01\x03\x01\x02\x05",
            b"\x82\x01\x82\x03\x80",
        ];
        assert_eq!(headers.map(|header| header.encode_with(&[])), samples);
    }
}
