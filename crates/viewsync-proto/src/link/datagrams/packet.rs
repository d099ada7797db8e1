//! One datagram: `number | report | kind | body | tag`.
//!
//! The driver encrypts all between the number and the tag, which it fills in.

/// A datagram begins with so many bytes of its number, little-endian. No number is used twice in one direction.
pub const NUMBER_BYTES: usize = size_of::<u64>();
/// A datagram ends with so many bytes of room for the cipher's tag.
pub const TAG_BYTES: usize = 16;
/// What a datagram has beside its shard.
pub(super) const OVERHEAD_BYTES: usize = NUMBER_BYTES + 17 + 1 + 12 + TAG_BYTES;
/// A block has at most so many shards of its own bytes, and of parity. They fit in one system call.
pub(super) const MOST_ORIGINALS: usize = 32;
pub(super) const MOST_PARITY: usize = 12;
/// What a TCP segment carries on Ethernet. Larger datagrams would make the parity of a small block dear.
pub(super) const MOST_PACKET_BYTES: usize = 1448;

const REPORT: u8 = 0;
const PROBE: u8 = 1;
const ECHO: u8 = 2;
const SHARD: u8 = 3;

/// What a datagram's author has received.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Report {
    /// The first block that it lacks.
    pub next: u64,
    /// Which of the 64 after that it has, from the lowest bit up.
    pub ahead: u64,
    /// How many of a thousand datagrams have lately been lost.
    pub lost_per_mille: u8,
}

impl Report {
    pub fn has(&self, block: u64) -> bool {
        let place = block.checked_sub(self.next).map(|it| it.wrapping_sub(1));
        place.is_none_or(|place| place < 64 && self.ahead >> place & 1 == 1)
    }

    /// Whether it has a later block than this.
    pub fn has_passed(&self, block: u64) -> bool {
        block.saturating_sub(self.next) < u64::from(u64::BITS - self.ahead.leading_zeros())
    }
}

/// How a block is cut into shards of equal length.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Shape {
    pub block_bytes: usize,
    /// It is even, as the code requires.
    pub shard_bytes: usize,
    pub parity: usize,
}

impl Shape {
    pub fn originals(self) -> usize {
        self.block_bytes.div_ceil(self.shard_bytes)
    }

    pub fn shards(self) -> usize {
        self.originals() + self.parity
    }

    fn is_possible(self) -> bool {
        self.shard_bytes > 0
            && self.shard_bytes.is_multiple_of(2)
            && (1..=MOST_ORIGINALS).contains(&self.originals())
            && self.parity <= MOST_PARITY
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Shard<'a> {
    pub block: u64,
    pub shape: Shape,
    /// The block's own shards come first.
    pub index: usize,
    /// The block's last may be short, until it is written.
    pub bytes: &'a [u8],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Body<'a> {
    Report,
    /// "Do datagrams of full size get through?" With the time on the author's clock.
    Probe(u64),
    /// The answer, with that time.
    Echo(u64),
    Shard(Shard<'a>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Packet<'a> {
    pub number: u64,
    pub report: Report,
    pub body: Body<'a>,
}

impl<'a> Packet<'a> {
    /// Appends it, padded to `bytes`.
    pub fn write(&self, bytes: usize, out: &mut Vec<u8>) {
        let end = out.len() + bytes;
        out.extend(self.number.to_le_bytes());
        out.extend(self.report.next.to_le_bytes());
        out.extend(self.report.ahead.to_le_bytes());
        out.push(self.report.lost_per_mille);
        let (kind, word) = match self.body {
            Body::Report => (REPORT, 0),
            Body::Probe(at) => (PROBE, at),
            Body::Echo(at) => (ECHO, at),
            Body::Shard(shard) => (SHARD, shard.block),
        };
        out.push(kind);
        out.extend(word.to_le_bytes());
        if let Body::Shard(Shard { shape, index, bytes, .. }) = self.body {
            out.extend((shape.block_bytes as u16).to_le_bytes());
            out.extend([shape.parity as u8, index as u8]);
            out.extend_from_slice(bytes);
        }
        debug_assert!(out.len() + TAG_BYTES <= end);
        out.resize(end, 0);
    }

    pub fn parse(datagram: &'a [u8]) -> Option<Packet<'a>> {
        let word = |bytes: &'a [u8]| {
            bytes.split_first_chunk().map(|(word, rest)| (u64::from_le_bytes(*word), rest))
        };
        let (rest, _) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let (number, rest) = word(rest).filter(|_| datagram.len() <= MOST_PACKET_BYTES)?;
        let (next, rest) = word(rest)?;
        let (ahead, rest) = word(rest)?;
        let (&[lost_per_mille, kind], rest) = rest.split_first_chunk()?;
        let (word, rest) = word(rest)?;
        let body = match kind {
            REPORT => Body::Report,
            PROBE => Body::Probe(word),
            ECHO => Body::Echo(word),
            SHARD => {
                let (&[low, high, parity, index], bytes) = rest.split_first_chunk()?;
                let block_bytes = u16::from_le_bytes([low, high]).into();
                let shape = Shape { block_bytes, shard_bytes: bytes.len(), parity: parity.into() };
                let shard = Shard { block: word, shape, index: index.into(), bytes };
                (shape.is_possible() && shard.index < shape.shards())
                    .then_some(Body::Shard(shard))?
            }
            _ => return None,
        };
        Some(Packet { number, report: Report { next, ahead, lost_per_mille }, body })
    }
}
