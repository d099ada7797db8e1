//! Redis's compact encodings: LZF, and the three that pack a small collection into one string.

use super::{BAD_DATA, Input, digits, require};
use crate::error::Result;

const END: u8 = 0xff;
/// Servers differ about an element of just this length, which a word of [`DISPUTED_WORD_BYTES`] has.
const DISPUTED_BYTES: usize = 16_383;
/// A stream with a field or a value of this length must be written in the [`Packing`] of the server that will read it.
pub const DISPUTED_WORD_BYTES: usize = DISPUTED_BYTES - 5;

/// How many bytes follow such an element. A server takes a stream with the wrong number, and crashes when it is read.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Packing {
    /// Three.
    #[default]
    Usual,
    /// Two, as in some releases of Redis 8.8, Redis 8.10 and Valkey 9.1.
    Short,
}

/// Is given each element of a packed string in turn.
pub type Sink<'a> = &'a mut dyn FnMut(Vec<u8>) -> Result;

/// LZF is a series of literals, and of copies from earlier output.
pub fn decompress(compressed: &[u8], length: usize) -> Result<Vec<u8>> {
    let (mut input, mut out) = (Input(compressed), Vec::new());
    while !input.0.is_empty() {
        let control = usize::from(input.byte()?);
        if control < 32 {
            out.extend_from_slice(input.take(control + 1)?);
        } else {
            let more = if control >> 5 == 7 { input.byte()? } else { 0 };
            let distance = ((control & 31) << 8 | usize::from(input.byte()?)) + 1;
            let from = out.len().checked_sub(distance).ok_or(BAD_DATA)?;
            // The copy may overlap what it adds.
            (from..from + (control >> 5) + usize::from(more) + 2).for_each(|at| out.push(out[at]));
        }
        require(out.len() <= length)?;
    }
    require(out.len() == length).map(|()| out)
}

pub fn intset(packed: &[u8], sink: Sink) -> Result {
    let mut input = Input(packed);
    let width = u32::from_le_bytes(input.array()?) as usize;
    require(matches!(width, 2 | 4 | 8))?;
    (0..u32::from_le_bytes(input.array()?)).try_for_each(|_| sink(input.digits(width)?))?;
    input.end()
}

/// Since Redis 7.
pub fn listpack(packed: &[u8], sink: Sink) -> Result {
    entries(packed, 0, sink, |input| {
        let (before, tag) = (input.0.len(), input.byte()?);
        let low = |bits: u32| usize::from(tag) & ((1 << bits) - 1);
        let element = match tag {
            ..0x80 => digits(tag.into()),
            0x80..0xc0 => input.take(low(6))?.into(),
            0xc0..0xe0 => digits((i16::from_be_bytes([tag, input.byte()?]) << 3 >> 3).into()),
            0xe0..0xf0 => {
                input.byte().and_then(|it| input.take(low(4) << 8 | usize::from(it)))?.into()
            }
            0xf0 => {
                input.array().and_then(|it| input.take(u32::from_le_bytes(it) as usize))?.into()
            }
            0xf1..0xf5 => input.digits([2, 3, 4, 8][low(4) - 1])?,
            _ => return Err(BAD_DATA),
        };
        // Its own length follows, for reading backwards.
        let length = before - input.0.len();
        let packing = if input.0.first() == Some(&0x7f) { Packing::Short } else { Packing::Usual };
        input.take(back_length_bytes(length, packing))?;
        Ok(element)
    })
}

fn back_length_bytes(length: usize, packing: Packing) -> usize {
    let second = DISPUTED_BYTES + usize::from(packing == Packing::Short);
    1 + [128, second, 2_097_151].iter().filter(|it| length >= **it).count()
}

/// Writes one.
pub struct Listpack {
    packing: Packing,
    elements: Vec<u8>,
    count: usize,
}

impl Listpack {
    pub fn new(packing: Packing) -> Listpack {
        Listpack { packing, elements: Vec::new(), count: 0 }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    pub fn integer(&mut self, number: i64) {
        match number {
            0..0x80 => self.add(&[number as u8], b""),
            _ => self.add(&[0xf4], &number.to_le_bytes()),
        }
    }

    pub fn string(&mut self, bytes: &[u8]) {
        match (bytes.len() as u32).to_le_bytes() {
            [len @ ..0x40, 0, 0, 0] => self.add(&[0x80 | len], bytes),
            [a, b, c, d] => self.add(&[0xf0, a, b, c, d], bytes),
        }
    }

    fn add(&mut self, head: &[u8], bytes: &[u8]) {
        let length = head.len() + bytes.len();
        let places = back_length_bytes(length, self.packing);
        let digit =
            |place: usize| (length >> (7 * place)) as u8 & 0x7f | u8::from(place + 1 < places) << 7;
        self.elements.extend_from_slice(head);
        self.elements.extend_from_slice(bytes);
        self.elements.extend((0..places).rev().map(digit));
        self.count += 1;
    }

    pub fn finish(self) -> Vec<u8> {
        let (size, count) =
            (self.elements.len() as u32 + 7, self.count.try_into().unwrap_or(u16::MAX));
        [&size.to_le_bytes()[..], &count.to_le_bytes(), &self.elements, &[END]].concat()
    }
}

/// Until Redis 6.
pub fn ziplist(packed: &[u8], sink: Sink) -> Result {
    entries(packed, 4, sink, |input| {
        // The length of the entry before.
        if input.byte()? == 0xfe {
            input.take(4)?;
        }
        let tag = input.byte()?;
        let length = match tag {
            ..0x40 => tag.into(),
            0x40..0x80 => u16::from_be_bytes([tag & 0x3f, input.byte()?]).into(),
            0x80 => u32::from_be_bytes(input.array()?) as usize,
            0xfe => return input.digits(1),
            0xc0 => return input.digits(2),
            0xf0 => return input.digits(3),
            0xd0 => return input.digits(4),
            0xe0 => return input.digits(8),
            0xf1..0xfe => return Ok(digits((tag - 0xf1).into())),
            _ => return Err(BAD_DATA),
        };
        input.take(length).map(Vec::from)
    })
}

/// Both begin with their size and, after so many more bytes, their count, which saturates.
fn entries(
    packed: &[u8],
    skipped_bytes: usize,
    sink: Sink,
    entry: impl Fn(&mut Input) -> Result<Vec<u8>>,
) -> Result {
    let mut input = Input(packed);
    require(u32::from_le_bytes(input.array()?) as usize == packed.len())?;
    input.take(skipped_bytes)?;
    let (stated, mut count) = (u16::from_le_bytes(input.array()?), 0);
    while input.0 != [END] {
        sink(entry(&mut input)?)?;
        count += 1;
    }
    require(stated == u16::MAX || usize::from(stated) == count)
}
