//! The tags that this server's clients use most, from a sample that costs the same at any load.
//!
//! Each period counts its first commands exactly, and then ever fewer, each for more. Its table is Space-Saving's
//! (Metwally and others, 2005), which has every tag that takes more than one in [`TAGS`] of the sample.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_engine::{hash_tag, order_of_name};
use viewsync_proto::Time;

const PERIOD: Duration = Duration::from_secs(10);
const TAGS: usize = 256;
const NAME_BYTES: usize = 128;
/// The gap between samples doubles after so many, up to the widest.
const SAMPLES_FOR_EACH_GAP: u64 = 2048;
const WIDEST_GAP: u64 = 256;

#[derive(Debug, Clone, Default)]
pub struct HotTags {
    /// So many commands pass before the next sample.
    skipped: u64,
    /// The gaps vary, or a client that repeats a few commands would be seen to send only one of them.
    gaps: u64,
    present: Period,
    last: Period,
}

#[derive(Debug, Clone, Default)]
struct Period {
    began: Time,
    samples: u64,
    commands: u64,
    tags: Vec<Tag>,
}

#[derive(Debug, Clone)]
struct Tag {
    hash: u64,
    name: Vec<u8>,
    count: u64,
    /// How much of that was counted for the tags that it displaced.
    inherited: u64,
}

/// What has been counted lately.
pub struct Report {
    pub span: Duration,
    pub commands: u64,
    /// The busiest is first.
    pub tags: Vec<(Vec<u8>, u64)>,
}

impl HotTags {
    /// For each command. Its first key is asked for only if it is sampled.
    #[inline]
    pub fn note<'a>(&mut self, now: Time, key: impl FnOnce() -> Option<&'a [u8]>) {
        if self.skipped > 0 && now - self.present.began < PERIOD {
            self.skipped -= 1;
        } else if let Some(key) = key() {
            self.sample(now, key);
        }
    }

    #[cold]
    fn sample(&mut self, now: Time, key: &[u8]) {
        self.move_on(now);
        let period = &mut self.present;
        let gap = 1 << (period.samples / SAMPLES_FOR_EACH_GAP).min(WIDEST_GAP.ilog2().into());
        self.gaps += 1;
        self.skipped = order_of_name(&self.gaps.to_le_bytes()) % (2 * gap - 1);
        period.samples += 1;
        period.commands += gap;

        let name = match hash_tag(key) {
            Some(tag) => [b"{", &tag[..tag.len().min(NAME_BYTES)], b"}"].concat(),
            None => key[..key.len().min(NAME_BYTES)].into(),
        };
        let hash = order_of_name(&name);
        if let Some(tag) = period.tags.iter_mut().find(|it| it.hash == hash && it.name == name) {
            tag.count += gap;
        } else if period.tags.len() < TAGS {
            period.tags.push(Tag { hash, name, count: gap, inherited: 0 });
        } else if let Some(least) = period.tags.iter_mut().min_by_key(|it| it.count) {
            *least = Tag { hash, name, count: least.count + gap, inherited: least.count };
        }
    }

    fn move_on(&mut self, now: Time) {
        let age = now - self.present.began;
        if age >= 2 * PERIOD || self.present.samples == 0 && self.last.samples == 0 {
            (self.last, self.present) =
                (Period::default(), Period { began: now, ..Period::default() });
        } else if age >= PERIOD {
            let next = Period { began: self.present.began + PERIOD, ..Period::default() };
            self.last = std::mem::replace(&mut self.present, next);
        } else {
            return;
        }
        self.skipped = 0;
    }

    /// Of the present period and the last.
    pub fn report(&mut self, now: Time) -> Report {
        self.move_on(now);
        let mut counts = BTreeMap::<&[u8], u64>::new();
        for tag in self.last.tags.iter().chain(&self.present.tags) {
            *counts.entry(&tag.name).or_default() += tag.count - tag.inherited;
        }
        let mut tags = Vec::from_iter(counts.into_iter().map(|(name, count)| (name.into(), count)));
        tags.sort_by_key(|it| Reverse(it.1));
        let began = if self.last.samples > 0 { self.last.began } else { self.present.began };
        Report { span: now - began, commands: self.last.commands + self.present.commands, tags }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_tag_is_found_among_a_million_cold_keys_from_few_samples_and_is_forgotten() {
        let (mut hot, mut samples) = (HotTags::default(), 0);
        let at = |seconds: u64| Time::from_micros((1000 + seconds) * 1_000_000);
        for number in 0..1_600_000 {
            let key = match number % 16 {
                0 => format!("seat:{{gala}}:{number}"),
                1..4 => "queue".into(),
                _ => format!("session:{number}"),
            };
            hot.note(at(number / 100_000), || {
                samples += 1;
                Some(key.as_bytes())
            });
        }
        let Report { span, commands, tags } = hot.report(at(16));
        let is_near = |count: u64, wanted: u64| count.abs_diff(wanted) < wanted / 10;
        assert!(span.as_secs() == 16 && is_near(commands, 1_600_000) && samples < 40_000);
        assert!(tags[0].0 == b"queue" && is_near(tags[0].1, 300_000), "{:?}", tags[0]);
        assert!(tags[1].0 == b"{gala}" && is_near(tags[1].1, 100_000), "{:?}", tags[1]);
        assert!(tags[2].1 <= WIDEST_GAP && tags.len() <= 2 * TAGS);
        assert!(hot.report(at(31)).tags.is_empty());
    }
}
