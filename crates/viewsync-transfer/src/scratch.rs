//! Scratch keys. A large collection is built under one and then renamed, so that it appears whole or not at all.

use viewsync_engine::{MAX_KEY_BYTES, slot};

const MARK: &[u8] = b"\0importing:";
const NUMBER_DIGITS: usize = 16;

/// One that a killed import has left goes by itself, this long after its last part.
pub const LIFETIME_MS: &[u8] = b"60000";

pub fn has_room(key: &[u8]) -> bool {
    key.len() + MARK.len() + NUMBER_DIGITS <= MAX_KEY_BYTES
}

/// It has the key's prefix and slot, so the same group holds it. It is random, so no other import has it.
pub fn beside(key: &[u8]) -> Vec<u8> {
    let mut name = [key, MARK, &[0; NUMBER_DIGITS]].concat();
    let wanted = slot(key);
    loop {
        name[key.len() + MARK.len()..].fill_with(|| fastrand::u8(b'a'..=b'z'));
        if slot(&name) == wanted {
            return name;
        }
    }
}

pub fn is_scratch(key: &[u8]) -> bool {
    key[..key.len().saturating_sub(NUMBER_DIGITS)].ends_with(MARK)
}

#[test]
fn a_scratch_key_is_in_its_keys_slot_whatever_braces_that_has() {
    for key in ["", "seat", "{gala}:A1", "open{", "{}{gala}", "}{"].map(str::as_bytes) {
        let name = beside(key);
        assert!(name.starts_with(key) && slot(&name) == slot(key));
        assert!(is_scratch(&name) && !is_scratch(key));
    }
}
