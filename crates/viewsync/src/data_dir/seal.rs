//! A checksum for a small text file that earlier releases must still read.
//!
//! It is a last line of 32 spaces and tabs, which they pass over as they would any trailing whitespace.

const BITS: usize = 32;

/// The text, and then its seal.
pub(crate) fn sealed(mut text: Vec<u8>) -> Vec<u8> {
    text.push(b'\n');
    let sum = crc32fast::hash(&text);
    text.extend((0..BITS).map(|bit| if sum >> bit & 1 == 1 { b'\t' } else { b' ' }));
    text
}

/// Whether it ends in a seal, right or wrong. An earlier release's file does not.
pub(crate) fn has_seal(file: &[u8]) -> bool {
    file.last_chunk::<BITS>().is_some_and(|it| it.iter().all(|byte| b" \t".contains(byte)))
}

/// Whether its seal is not that of its text. Any other damage to a seal leaves the text whole, or unreadable.
pub(crate) fn is_broken(file: &[u8]) -> bool {
    has_seal(file) && sealed(file[..file.len().saturating_sub(BITS + 1)].to_vec()) != file
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_passes_for_another_text() {
        let whole = sealed(b"1234".to_vec());
        let read = |it: &[u8]| serde_json::from_slice::<u32>(it).ok().filter(|_| !is_broken(it));
        assert_eq!((read(&whole), read(b"1234\n")), (Some(1234), Some(1234)));
        for bit in 0..8 * whole.len() {
            let mut flipped = whole.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(read(&flipped).is_none_or(|it| it == 1234), "bit {bit}");
        }
    }
}
