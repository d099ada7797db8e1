//! The keys that a request's scripts have touched. A router that tracks reads cannot tell them from the request, so
//! the owner puts them in front of the reply.

use std::collections::BTreeSet;

use bytes::Bytes;
use minicbor::Decoder;
use minicbor::bytes::ByteSlice;

/// No reply begins with this.
const MARK: u8 = 0;
const MOST_BYTES: usize = 256 << 10;
const KEY_OVERHEAD_BYTES: usize = 32;

/// The keys that one request's scripts have touched.
#[derive(Debug, Default)]
pub struct Touched {
    /// As many of them as there is room for.
    pub keys: BTreeSet<Bytes>,
    /// Some are left out.
    pub has_more: bool,
    bytes: usize,
}

impl Touched {
    pub(crate) fn add(&mut self, key: &[u8]) {
        if !self.has_more && !self.keys.contains(key) {
            self.bytes += key.len() + KEY_OVERHEAD_BYTES;
            self.has_more = self.bytes > MOST_BYTES;
            self.keys.extend((!self.has_more).then(|| Bytes::copy_from_slice(key)));
        }
    }

    /// What goes in front of the reply, which is nothing if no script touched a key.
    pub(crate) fn encode(&self) -> Vec<u8> {
        if self.keys.is_empty() {
            return Vec::new();
        }
        let keys = Vec::from_iter(self.keys.iter().map(|it| <&ByteSlice>::from(&it[..])));
        viewsync_proto::tagged::append(vec![MARK], &(keys, self.has_more))
    }

    /// Takes them from the front of an owner's reply, if they are there.
    pub fn split(reply: &[u8]) -> (Option<Touched>, &[u8]) {
        let [MARK, rest @ ..] = reply else { return (None, reply) };
        let mut decoder = Decoder::new(rest);
        let Ok((keys, has_more)) = decoder.decode::<(Vec<&ByteSlice>, bool)>() else {
            return (None, b"-INDOUBT the owner's reply cannot be read\r\n");
        };
        let keys = keys.into_iter().map(|it| Bytes::copy_from_slice(it)).collect();
        (Some(Touched { keys, has_more, bytes: 0 }), &rest[decoder.position()..])
    }
}
