//! Random commands, from the grammar in commands.txt and the scripts in scripts.lua.

use std::collections::BTreeMap;

use crc::{CRC_64_REDIS, Crc};

pub type Words = Vec<Vec<u8>>;

pub struct Generator {
    pub random: fastrand::Rng,
    rules: BTreeMap<&'static str, Vec<Vec<&'static str>>>,
}

impl Generator {
    pub fn new(seed: u64, is_redis_8: bool) -> Generator {
        let usable = |text: &'static str| match text.trim().strip_suffix("--8") {
            Some(newer) => is_redis_8.then_some(newer),
            None => Some(text),
        };
        let mut rules = BTreeMap::<_, Vec<_>>::new();
        for line in include_str!("commands.txt").lines().filter(|it| it.starts_with('$')) {
            let (name, choices) = line[1..].split_once(" = ").unwrap();
            let choices = choices.split(" | ").filter_map(usable);
            rules
                .entry(name)
                .or_default()
                .extend(choices.map(|it| Vec::from_iter(it.split_whitespace())));
        }
        let mut name = "";
        for line in include_str!("scripts.lua").lines().filter_map(usable) {
            if let Some(heading) = line.strip_prefix("-- $") {
                name = heading;
            } else if !line.is_empty() && !line.starts_with("--") {
                rules.entry(name).or_default().push(vec![line]);
            }
        }
        Generator { random: fastrand::Rng::with_seed(seed), rules }
    }

    pub fn make(&mut self, rule: &str) -> Words {
        if let Some((low, high)) = rule.split_once("..") {
            return vec![
                self.random
                    .i64(low.parse::<i64>().unwrap()..high.parse().unwrap())
                    .to_string()
                    .into(),
            ];
        }
        let choices = self.rules.get(rule).unwrap_or_else(|| panic!("there is no rule {rule}"));
        let tokens = self.random.choice(choices).unwrap().clone();
        tokens.into_iter().flat_map(|token| self.expand(token)).collect()
    }

    fn expand(&mut self, token: &str) -> Words {
        let Some(rule) = token.strip_prefix('$').filter(|it| !it.is_empty()) else {
            return vec![match token {
                "''" => Vec::new(),
                "<binary>" => b"\0\xff\r\n \"/\x7f".into(),
                "<dumped-string>" => signed(b"\0\xc0\x07"),
                "<dumped-list>" => signed(b"\x01\x03\x01a\x01b\x01a"),
                "<dumped-hash>" => signed(b"\x04\x02\x01b\x011\x01a\0"),
                word => word.replace("<newline>", "\n").into(),
            }];
        };
        if let Some(parts) = token.strip_suffix('~') {
            return vec![self.expand(parts).concat()];
        }
        let times = match rule.as_bytes().last() {
            Some(b'?') => 0..=1,
            Some(b'*') => 0..=3,
            Some(b'+') => 1..=4,
            Some(b'!') => 20..=90,
            _ => 1..=1,
        };
        (0..self.random.u8(times))
            .flat_map(|_| self.make(rule.trim_end_matches(['?', '*', '+', '!'])))
            .collect()
    }

    /// A command with one argument left out, repeated or replaced.
    pub fn mistake(&mut self) -> Words {
        let mut words = self.make("command");
        let (at, junk) = (self.random.usize(1..=words.len()), self.make("junk").remove(0));
        match self.random.u8(..3) {
            _ if at == words.len() => words.push(junk),
            0 => drop(words.remove(at)),
            1 => words.insert(at, words[at].clone()),
            _ => words[at] = junk,
        }
        words
    }
}

/// The payload of `DUMP` for a value in RDB's format.
pub fn signed(value: &[u8]) -> Vec<u8> {
    let checked = [value, &[9, 0]].concat();
    let sum = Crc::<u64>::new(&CRC_64_REDIS).checksum(&checked);
    [checked, sum.to_le_bytes().into()].concat()
}

pub fn show(words: &[Vec<u8>]) -> String {
    Vec::from_iter(words.iter().map(|word| format!("\"{}\"", word.escape_ascii()))).join(" ")
}
