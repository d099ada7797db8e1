//! Encrypts and authenticates one connection's datagrams, with AES-GCM.
//!
//! A datagram's number is its nonce. The node uses none twice, and refuses any that it has seen.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{self, HKDF_SHA256, Prk};
use viewsync_proto::datagrams::{NUMBER_BYTES, Salt, TAG_BYTES};

/// What TLS exports for this use. Without TLS it is zero, and the salts, which cross the connection, make the
/// keys. So datagrams are then as easy to read and to forge as the connection is, and no easier.
pub(super) type Secret = [u8; 32];
pub(super) const EXPORTER_LABEL: &[u8] = b"EXPORTER-viewsync-datagrams";
/// A key serves for two to the power of this many datagrams, as in QUIC (RFC 9001, section 6.6).
const DATAGRAMS_FOR_A_KEY_LOG: u32 = 23;

/// For one direction.
pub(super) struct Cipher {
    root: Prk,
    era: u64,
    key: LessSafeKey,
}

impl Cipher {
    pub fn new(secret: &Secret, sender: Salt, receiver: Salt) -> Cipher {
        let salts = Vec::from_iter(sender.into_iter().chain(receiver).flat_map(u64::to_le_bytes));
        let root = hkdf::Salt::new(HKDF_SHA256, &salts).extract(secret);
        Cipher { era: 0, key: key_of(&root, 0), root }
    }

    pub fn seal(&mut self, datagram: &mut [u8]) {
        let (era, nonce, rest) = split(datagram).expect("the node leaves room");
        if era != self.era {
            (self.era, self.key) = (era, key_of(&self.root, era));
        }
        let (body, room) = rest.split_at_mut(rest.len() - TAG_BYTES);
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), body);
        room.copy_from_slice(tag.expect("a datagram is short").as_ref());
    }

    /// Decrypts it in place. False if it is not the peer's.
    pub fn open(&mut self, datagram: &mut [u8]) -> bool {
        let Some((era, nonce, rest)) = split(datagram) else { return false };
        if era == self.era {
            return self.key.open_in_place(nonce, Aad::empty(), rest).is_ok();
        }
        let next = (era == self.era + 1).then(|| key_of(&self.root, era));
        let proven = next.filter(|key| key.open_in_place(nonce, Aad::empty(), rest).is_ok());
        proven.map(|key| (self.era, self.key) = (era, key)).is_some()
    }
}

fn key_of(root: &Prk, era: u64) -> LessSafeKey {
    let info = [&era.to_le_bytes()[..]];
    LessSafeKey::new(UnboundKey::from(root.expand(&info, &AES_256_GCM).expect("a key is short")))
}

fn split(datagram: &mut [u8]) -> Option<(u64, Nonce, &mut [u8])> {
    let (number, rest) = datagram.split_first_chunk_mut::<NUMBER_BYTES>()?;
    let mut nonce = [0; NONCE_LEN];
    nonce[..NUMBER_BYTES].copy_from_slice(number);
    let era = u64::from_le_bytes(*number) >> DATAGRAMS_FOR_A_KEY_LOG;
    Some((era, Nonce::assume_unique_for_key(nonce), rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &[u8] = b"seat 14F is sold";

    fn cipher() -> Cipher {
        Cipher::new(&[7; 32], [1, 2], [3, 4])
    }

    fn sealed(number: u64) -> Vec<u8> {
        let mut datagram = [&number.to_le_bytes(), TEXT, &[0; TAG_BYTES]].concat();
        cipher().seal(&mut datagram);
        datagram
    }

    #[test]
    fn a_datagram_is_hidden_and_opens_only_in_its_own_direction_of_its_own_connection() {
        let mut datagram = sealed(1);
        assert!(!datagram.windows(4).any(|it| it == b"seat"));
        for (secret, sender, receiver) in
            [(8, [1, 2], [3, 4]), (7, [3, 4], [1, 2]), (7, [1, 2], [3, 5]), (7, [0, 2], [3, 4])]
        {
            assert!(!Cipher::new(&[secret; 32], sender, receiver).open(&mut datagram.clone()));
        }
        assert!(cipher().open(&mut datagram));
        assert_eq!(&datagram[NUMBER_BYTES..][..TEXT.len()], TEXT);
    }

    #[test]
    fn any_change_to_a_datagram_is_refused_and_disturbs_nothing() {
        let (mut cipher, whole) = (cipher(), sealed(1));
        for bit in 0..8 * whole.len() {
            let mut changed = whole.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!cipher.open(&mut changed) && !cipher.open(&mut whole[..bit / 8].to_vec()));
        }
        assert!(cipher.open(&mut sealed(2)));
    }

    #[test]
    fn the_key_changes_in_time_and_the_old_one_is_given_up() {
        let (mut cipher, era) = (cipher(), 1 << DATAGRAMS_FOR_A_KEY_LOG);
        let opened = [era - 1, era + 1, era - 2, era].map(|it| cipher.open(&mut sealed(it)));
        assert_eq!(opened, [true, true, false, true]);
    }
}
