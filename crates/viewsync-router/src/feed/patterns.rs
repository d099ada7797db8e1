//! Finds the few of many patterns that a channel may fit.

use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};

use bytes::Bytes;

const SPECIAL: &[u8] = b"*?[\\";

/// Every pattern that fits, and some that do not. Those that begin with other plain text are passed over together.
pub fn candidates<'a, V>(
    patterns: &'a BTreeMap<Bytes, V>,
    channel: &[u8],
) -> impl Iterator<Item = (&'a Bytes, &'a V)> {
    let from = |start: &[u8]| patterns.range::<[u8], _>((Included(start), Unbounded));
    let mut rest = Some(from(b""));
    std::iter::from_fn(move || {
        let (pattern, value) = rest.as_mut()?.next()?;
        let mut plain = pattern.iter().take_while(|it| !SPECIAL.contains(it)).enumerate();
        if let Some((at, &byte)) = plain.find(|&(at, byte)| channel.get(at) != Some(byte)) {
            rest = next_start(channel, at, byte).map(|it| from(&it));
        }
        Some((pattern, value))
    })
}

/// The least that a fitting pattern can be, after one that agrees with the channel until it has this byte `at` a place.
fn next_start(channel: &[u8], at: usize, byte: u8) -> Option<Vec<u8>> {
    (0..=at).rev().find_map(|place| {
        let passed = if place == at { byte } else { channel[place] };
        let next = SPECIAL.iter().chain(channel.get(place)).filter(|it| **it > passed).min()?;
        Some([&channel[..place], &[*next]].concat())
    })
}

#[test]
fn no_pattern_that_fits_is_passed_over() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut word = || {
        Bytes::from_iter((0..random.u8(..5)).map(|_| *random.choice(b"\0!:Aab\xff*?[]\\").unwrap()))
    };
    let patterns = BTreeMap::from_iter((0..3000).map(|_| (word(), ())));
    for channel in (0..500).map(|_| word()) {
        let fits =
            |it: &(&Bytes, _)| viewsync_engine::matches_pattern(it.0, &channel, &mut 1000).unwrap();
        assert!(candidates(&patterns, &channel).filter(fits).eq(patterns.iter().filter(fits)));
    }
}

#[test]
fn few_of_the_patterns_for_other_keys_are_looked_at() {
    let patterns = BTreeMap::from_iter((0..1000).map(|it| (format!("basket:{it}:*").into(), ())));
    assert!(candidates(&patterns, b"hold:7").count() <= 2);
    assert!(candidates(&patterns, b"basket:777:seat").count() <= 10);
}
