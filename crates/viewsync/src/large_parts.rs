//! A snapshot's part that is too large for the protocol travels as a heading and then pieces.

use bytes::Bytes;
use viewsync_proto::MAX_MESSAGE_BYTES;

/// A heading is this, and the part's length.
const HEADING: &[u8] = b"\0viewsync-part-in-pieces\0";

fn length_in(heading: &[u8]) -> Option<u64> {
    Some(u64::from_le_bytes(heading.strip_prefix(HEADING)?.try_into().ok()?))
}

/// What stands for a part that is too large, or that would itself pass for a heading.
pub(crate) fn split(part: &Bytes) -> Option<impl Iterator<Item = Bytes>> {
    (part.len() > MAX_MESSAGE_BYTES || length_in(part).is_some()).then(|| {
        let heading = [HEADING, &(part.len() as u64).to_le_bytes()].concat();
        let pieces = part.chunks(MAX_MESSAGE_BYTES).map(|piece| part.slice_ref(piece));
        [heading.into()].into_iter().chain(pieces)
    })
}

/// The part whose pieces are arriving.
#[derive(Debug, Default)]
pub(crate) struct Assembly {
    length: u64,
    bytes: Vec<u8>,
}

impl Assembly {
    /// Takes what the protocol has brought, and gives the application's part once that is whole.
    pub fn take(&mut self, piece: Bytes) -> Option<Bytes> {
        if self.length == 0 {
            self.length = length_in(&piece).unwrap_or(0);
            return (self.length == 0).then_some(piece);
        }
        self.bytes.extend_from_slice(&piece);
        (self.bytes.len() as u64 >= self.length).then(|| std::mem::take(self).bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_part_comes_out_as_it_went_in_even_one_that_looks_like_a_heading() {
        let large = Bytes::from_iter((0..2 * MAX_MESSAGE_BYTES + 1).map(|it| (it % 251) as u8));
        let heading = split(&large).unwrap().next().unwrap();
        let parts =
            [large.slice(1..), heading, Bytes::new(), large.slice(..MAX_MESSAGE_BYTES), large];
        let sent = parts.iter().flat_map(|it| split(it).map_or(vec![it.clone()], Vec::from_iter));
        let sent = sent.inspect(|piece| assert!(piece.len() <= MAX_MESSAGE_BYTES));
        let mut assembly = Assembly::default();
        assert!(sent.filter_map(|piece| assembly.take(piece)).eq(parts.clone()));
    }
}
