//! What either dumps, the other restores to the same value. The bytes differ, as they do between versions of Redis.

use super::subjects::Subject;
use super::{Pair, Words};

impl<S: Subject> Pair<S> {
    pub(super) fn check_dump(&mut self) {
        let key = self.generator.make("key").remove(0);
        if self.generator.random.u8(..4) == 0 {
            self.fill(&key);
        }
        let (ours, theirs) = self.tell_both(&[&b"DUMP"[..], &key]);
        if ours.is_null || theirs.is_null {
            let command = vec![b"DUMP".into(), key];
            return self.compare(&command, &command, ours, theirs);
        }
        let mut payload = if self.generator.random.bool() { ours.text } else { theirs.text };
        if self.generator.random.u8(..8) == 0 {
            let at = self.generator.random.usize(..payload.len());
            payload[at] ^= 1;
        }
        let options = self.generator.make("restore_options");
        let lifetime = self.generator.make("restore_lifetime");
        let command =
            [vec![b"RESTORE".into(), key.clone()], lifetime, vec![payload], options].concat();
        self.check(&command, &command);
        self.check_contents();
        let command = vec![b"PTTL".into(), key];
        self.check(&command, &command);
    }

    /// With words at the edges of Redis's compact encodings.
    fn fill(&mut self, key: &[u8]) {
        let random = &mut self.generator.random;
        let name = random.choice(["RPUSH", "SADD", "HSET", "ZADD", "MSET"]).unwrap();
        let count = if name == "MSET" { 1 } else { random.choice([2, 20, 600]).unwrap() };
        let longest = random.choice([0, 60, if count < 100 { 17_000 } else { 200 }]).unwrap();
        let mut command: Words = vec![name.into(), key.into()];
        for place in 0..count {
            let length = random.choice([0, 1, 63, 64, 125, 126, 254, 4095, 4096, 16_377, 16_378]);
            let length = length.unwrap().min(longest);
            command.push(match random.u8(..3) {
                _ if longest == 0 || name == "ZADD" && place % 2 == 0 => {
                    (random.i64(..) >> random.u8(..64)).to_string().into()
                }
                0 => (random.i64(..) >> random.u8(48..64)).to_string().into(),
                1 => Vec::from_iter(b"seat".iter().copied().cycle().take(length)),
                _ => Vec::from_iter((0..length).map(|_| random.u8(..))),
            });
        }
        self.tell_both(&[b"DEL", key]);
        self.check(&command, &command);
    }
}
