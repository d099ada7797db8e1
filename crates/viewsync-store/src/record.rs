//! A run of records, which is what every file here is made of.
//!
//! ```text
//! run    = record* end
//! record = length:u32 checksum:u32 bytes
//! end    = 0xffffffff checksum:u32
//! ```
//!
//! Numbers are little-endian. A checksum is the CRC-32 of every length and all the bytes so far,
//! starting from the run's salt. So a record is good only in its own place in its own run.

use std::io::{self, ErrorKind, Read, Write};

/// The most bytes in one record. It bounds what a damaged length can make a reader allocate.
pub const MAX_RECORD_BYTES: usize = 16 << 20;
/// What a record takes besides its bytes, and what the end takes.
pub(crate) const FRAME_BYTES: usize = 8;
const END: u32 = u32::MAX;

/// How far a run of checksummed records has been written, or read.
#[derive(Debug, Clone, Copy)]
pub struct Run {
    checksum: u32,
}

impl Run {
    /// It can be read only with the salt that it was written with.
    pub fn new(salt: u32) -> Run {
        Run { checksum: salt }
    }

    /// Adds a record.
    pub fn write(&mut self, to: &mut impl Write, record: &[u8]) -> io::Result<()> {
        if record.len() > MAX_RECORD_BYTES {
            return Err(too_large(record.len(), MAX_RECORD_BYTES));
        }
        self.write_frame(to, record.len() as u32, record)
    }

    /// Marks the end, without which the run counts as cut short.
    pub fn end(mut self, to: &mut impl Write) -> io::Result<()> {
        self.write_frame(to, END, &[])
    }

    fn write_frame(&mut self, to: &mut impl Write, length: u32, bytes: &[u8]) -> io::Result<()> {
        to.write_all(&length.to_le_bytes())?;
        to.write_all(&self.add(length, bytes).to_le_bytes())?;
        to.write_all(bytes)
    }

    /// The next record, or `None` at the end of the run.
    pub fn read(&mut self, from: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
        let mut fill = |buffer: &mut [u8]| match from.read_exact(buffer) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                Err(damage("it is cut short"))
            }
            read => read,
        };
        let mut frame = [[0; FRAME_BYTES / 2]; 2];
        fill(frame.as_flattened_mut())?;
        let [length, checksum] = frame.map(u32::from_le_bytes);
        let size = if length == END { 0 } else { length as usize };
        if size > MAX_RECORD_BYTES {
            return Err(damage("a record has an impossible length"));
        }
        let mut bytes = vec![0; size];
        fill(&mut bytes)?;
        if self.add(length, &bytes) != checksum {
            return Err(damage("a record has the wrong checksum"));
        }
        Ok((length != END).then_some(bytes))
    }

    fn add(&mut self, length: u32, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(&length.to_le_bytes());
        hasher.update(bytes);
        self.checksum = hasher.finalize();
        self.checksum
    }
}

pub(crate) fn too_large(bytes: usize, limit: usize) -> io::Error {
    let why = format!("a record of {bytes} bytes is over the limit of {limit}");
    io::Error::new(ErrorKind::InvalidInput, why)
}

/// The disk gave us bytes, and they are not what was written.
pub(crate) fn damage(why: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, why.into())
}

pub(crate) fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}
