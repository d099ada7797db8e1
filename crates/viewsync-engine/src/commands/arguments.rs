//! Arguments that several families of commands share.

use std::ops::Range;

use super::Words;
use crate::error::{Error, Result, SYNTAX, quoted};
use crate::text::number::{Short, integer};

/// An option in lower case, to be matched. One that is too long to be an option is cut short.
pub fn lower(word: &[u8]) -> Short {
    word.iter().take(32).map(u8::to_ascii_lowercase).collect()
}

/// The command's name, as errors give it.
pub fn name(words: &Words) -> String {
    quoted(words[0]).to_ascii_lowercase()
}

/// Takes the next word, which must be there.
pub fn take<'a>(rest: &mut &Words<'a>) -> Result<&'a [u8]> {
    rest.split_off_first().copied().ok_or(SYNTAX)
}

/// Takes the next option, in lower case.
pub fn take_option(rest: &mut &Words) -> Option<Short> {
    take(rest).ok().map(lower)
}

/// Anything but an integer of at least `least` gets the one error.
pub fn at_least(least: usize, word: &[u8], error: &'static str) -> Result<usize> {
    let number = integer(word).ok().and_then(|it| usize::try_from(it).ok());
    number.filter(|&it| it >= least).ok_or(Error::new(error))
}

pub fn count(word: &[u8]) -> Result<usize> {
    at_least(0, word, "ERR value is out of range, must be positive")
}

pub fn key_count(word: &[u8]) -> Result<usize> {
    at_least(1, word, "ERR numkeys should be greater than 0")
}

/// An integer whose sign says one thing, and whose size another.
pub fn signed_count(word: &[u8]) -> Result<i64> {
    let error =
        || format!("ERR value is out of range, value must between -{0} and {0}", i64::MAX).into();
    Some(integer(word)?).filter(|&it| it != i64::MIN).ok_or_else(error)
}

/// Whether these are options for a flush, none of which makes a difference here.
pub fn are_flush_options(options: &Words) -> bool {
    options.len() <= 1 && options.iter().all(|it| matches!(&lower(it)[..], b"sync" | b"async"))
}

/// The ranks from `start` to `stop`, both included, where -1 is the last.
pub fn ranks(start: i64, stop: i64, len: usize) -> Range<usize> {
    let len = len as i64;
    let from_front = |index: i64| if index < 0 { index + len } else { index };
    let start = from_front(start).clamp(0, len);
    start as usize..from_front(stop).saturating_add(1).clamp(start, len) as usize
}

/// Where to start in a list or a sorted set.
#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Front,
    Back,
}

impl End {
    pub fn named(word: &[u8], front: &[u8], back: &[u8]) -> Result<End> {
        match &lower(word)[..] {
            word if word == front => Ok(End::Front),
            word if word == back => Ok(End::Back),
            _ => Err(SYNTAX),
        }
    }

    /// From this end of `ranks`, skips some and takes up to `count`.
    pub fn window(self, ranks: Range<usize>, skip: usize, count: usize) -> Range<usize> {
        let skip = skip.min(ranks.len());
        let count = count.min(ranks.len() - skip);
        match self {
            End::Front => ranks.start + skip..ranks.start + skip + count,
            End::Back => ranks.end - skip - count..ranks.end - skip,
        }
    }

    /// Each of these ranks, starting from this end.
    pub fn walk(self, ranks: Range<usize>) -> impl ExactSizeIterator<Item = usize> {
        let Range { start, end } = ranks;
        ranks.map(move |rank| if self == End::Front { rank } else { start + end - 1 - rank })
    }
}

/// The words two at a time, unless one is left over.
pub fn pairs<'a, 'b>(words: &'b Words<'a>) -> Option<&'b [[&'a [u8]; 2]]> {
    let (pairs, rest) = words.as_chunks();
    rest.is_empty().then_some(pairs)
}
