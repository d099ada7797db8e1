//! Edits, end to end, as a snapshot and the copy of a piece have them.
//!
//! An edit that adds a member may follow [`SAME_KEY`]. Its key is then empty, and stands for the collection's.

use minicbor::Decoder;

use super::FormatError;
use super::edit::Edit;

/// CBOR's null.
pub const SAME_KEY: u8 = 0xf6;

/// Hands over each whole edit, and says how many bytes those took. `last_key` is that of the last member.
pub fn read(
    stream: &[u8],
    last_key: &mut Vec<u8>,
    mut take: impl FnMut(Edit) -> Result<(), FormatError>,
) -> Result<usize, FormatError> {
    let (mut decoder, mut used) = (Decoder::new(stream), 0);
    loop {
        let is_omitted = stream.get(used) == Some(&SAME_KEY);
        decoder.set_position(used + usize::from(is_omitted));
        let mut edit = match decoder.decode() {
            Ok(edit) => edit,
            Err(error) if error.is_end_of_input() => return Ok(used),
            Err(error) => return Err(error.into()),
        };
        match key_of_member(&mut edit) {
            Some(key) if is_omitted && key.is_empty() && !last_key.is_empty() => *key = last_key,
            _ if is_omitted => return Err(FormatError::Misfit),
            Some(key) => (*key).clone_into(last_key),
            None => last_key.clear(),
        }
        take(edit)?;
        used = decoder.position();
    }
}

fn key_of_member<'a, 'b>(edit: &'b mut Edit<'a>) -> Option<&'b mut &'a [u8]> {
    match edit {
        Edit::PutField { key, .. }
        | Edit::PutMember { key, .. }
        | Edit::PutScore { key, .. }
        | Edit::PutRecord { key, .. }
        | Edit::Insert { key, .. } => Some(key),
        _ => None,
    }
}
