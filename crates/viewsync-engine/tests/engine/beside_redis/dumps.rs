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
        let command = vec![b"PTTL".into(), key.clone()];
        self.check(&command, &command);
        // Redis would trim its packed entries together.
        if self.redis.ask(&[&b"TYPE"[..], &key]).text == b"stream" {
            self.tell_both(&[&b"DEL"[..], &key]);
        }
    }

    /// With words at the edges of Redis's compact encodings.
    fn fill(&mut self, key: &[u8]) {
        let random = &mut self.generator.random;
        let name = random.choice(["RPUSH", "SADD", "HSET", "ZADD", "MSET", "XADD"]).unwrap();
        let count = if name == "MSET" { 1 } else { random.choice([2, 20, 600]).unwrap() };
        // Redis 8.8 cannot read the listpack of any other version, if that has a word of 16,378 bytes.
        let long = if name == "XADD" && self.is_redis_8 { 16_377 } else { 17_000 };
        let longest = random.choice([0, 60, if count < 100 { long } else { 200 }]).unwrap();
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
        if name == "XADD" {
            self.fill_stream(key, &command[2..])
        } else {
            self.check(&command, &command)
        }
    }

    /// Redis packs many entries together, with fields that they share, and keeps those that are deleted.
    fn fill_stream(&mut self, key: &[u8], words: &[Vec<u8>]) {
        let say = |pair: &mut Self, before: &str, after: &str, more: &[Vec<u8>]| {
            let split = |line: &str| Vec::from_iter(line.split_whitespace().map(Vec::from));
            let command = [split(before), vec![key.into()], split(after), more.into()].concat();
            pair.check(&command, &command);
        };
        self.redis.ask(&["CONFIG", "SET", "stream-node-max-entries", "100"]);
        for (at, pair) in words.chunks(2).enumerate() {
            let id = format!("{}-{}", 1 + at / 3 * 5000, at % 3 * 200);
            say(self, "XADD", &format!("{id} a 1 b"), &pair[..1]);
            say(self, "XADD", &format!("{}-*", 1 + at / 3 * 5000), pair);
        }
        self.redis.ask(&["CONFIG", "SET", "stream-node-max-entries", "1"]);
        say(self, "XGROUP CREATE", "g 0", &[]);
        say(self, "XREADGROUP GROUP g ann COUNT 3 STREAMS", ">", &[]);
        say(self, "XDEL", "1-1 1-200", &[]);
    }
}
