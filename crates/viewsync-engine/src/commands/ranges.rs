//! Ranges of sorted sets. Each is first turned into a range of ranks.

use std::ops::Range;

use super::Words;
use super::algebra::store;
use super::arguments::{End, ranks, take, take_option};
use crate::call::Call;
use crate::data::Collection;
use crate::data::Kind::Sorted;
use crate::error::{Error, Result, SYNTAX, fail};
use crate::text::number::{float_text, integer};

#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Rank,
    Score,
    Name,
}

enum Bounds<'a> {
    Ranks(i64, i64),
    Cuts(Cut<'a>, Cut<'a>),
}

/// A place between members. Those that equal its score or name are before it if it `is_after` them.
enum Cut<'a> {
    Start,
    Score { score: f64, is_after: bool },
    Name { name: &'a [u8], is_after: bool },
    Finish,
}

impl<'a> Cut<'a> {
    fn of_score(word: &[u8], is_max: bool) -> Result<Cut<'a>> {
        let exclusive = word.strip_prefix(b"(");
        let score = match exclusive.unwrap_or(word) {
            [] => Some(0.0),
            text => {
                float_text(text).ok().and_then(|it| it.parse().ok()).filter(|it: &f64| !it.is_nan())
            }
        };
        let score = score.ok_or(Error::new("ERR min or max is not a float"))?;
        Ok(Cut::Score { score, is_after: is_max == exclusive.is_none() })
    }

    fn of_name(word: &'a [u8], is_max: bool) -> Result<Cut<'a>> {
        match word {
            b"-" => Ok(Cut::Start),
            b"+" => Ok(Cut::Finish),
            [b'[', name @ ..] => Ok(Cut::Name { name, is_after: is_max }),
            [b'(', name @ ..] => Ok(Cut::Name { name, is_after: !is_max }),
            _ => fail("ERR min or max not valid string range item"),
        }
    }

    fn rank(&self, set: &Collection) -> usize {
        match *self {
            _ if set.is_empty() => 0,
            Cut::Start => 0,
            Cut::Score { score, is_after } => set.rank(score, |_| is_after),
            // As in Redis, this has a meaning only if the names ascend, as they do if all scores are equal.
            Cut::Name { name, is_after } => set.bisect(|it| it < name || (is_after && it == name)),
            Cut::Finish => set.len(),
        }
    }
}

impl<'a> Bounds<'a> {
    fn parse(by: By, min: &'a [u8], max: &'a [u8]) -> Result<Bounds<'a>> {
        Ok(match by {
            By::Rank => Bounds::Ranks(integer(min)?, integer(max)?),
            By::Score => Bounds::Cuts(Cut::of_score(min, false)?, Cut::of_score(max, true)?),
            By::Name => Bounds::Cuts(Cut::of_name(min, false)?, Cut::of_name(max, true)?),
        })
    }

    fn ranks(&self, set: &Collection) -> Range<usize> {
        match self {
            Bounds::Ranks(start, stop) => ranks(*start, *stop, set.len()),
            Bounds::Cuts(min, max) => {
                let start = min.rank(set);
                start..max.rank(set).max(start)
            }
        }
    }
}

pub fn count(call: &mut Call, words: &Words, by: By) -> Result {
    let bounds = Bounds::parse(by, words[2], words[3])?;
    call.reply.integer(bounds.ranks(call.keys.collection(words[1], Sorted)?).len());
    Ok(())
}

pub fn remove(call: &mut Call, words: &Words, by: By) -> Result {
    let ranks =
        Bounds::parse(by, words[2], words[3])?.ranks(call.keys.collection(words[1], Sorted)?);
    call.reply.integer(ranks.len());
    call.remove_range(words[1], Sorted, ranks)
}

struct Query<'a> {
    bounds: Bounds<'a>,
    from: End,
    skip: usize,
    count: usize,
    with_scores: bool,
}

impl<'a> Query<'a> {
    /// Takes what follows the key. An older command has a `form`, where `ZRANGE` has options.
    fn parse(words: &Words<'a>, form: Option<(By, End)>, stores: bool) -> Result<Query<'a>> {
        let (mut by, mut from) = form.unzip();
        let (mut skip, mut count, mut with_scores) = (0, -1, false);
        let mut rest = &words[2..];
        while let Some(option) = take_option(&mut rest) {
            match &option[..] {
                b"withscores" if !stores => with_scores = true,
                b"limit" if rest.len() >= 2 => {
                    (skip, count) = (integer(take(&mut rest)?)?, integer(take(&mut rest)?)?)
                }
                b"rev" if from.is_none() => from = Some(End::Back),
                b"byscore" if by.is_none() => by = Some(By::Score),
                b"bylex" if by.is_none() => by = Some(By::Name),
                _ => return Err(SYNTAX),
            }
        }
        let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::Front));
        match by {
            By::Rank if count != -1 => {
                return fail(
                    "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
                );
            }
            By::Name if with_scores => {
                return fail(
                    "ERR syntax error, WITHSCORES not supported in combination with BYLEX",
                );
            }
            _ => {}
        }
        let max_first = usize::from(from == End::Back && by != By::Rank);
        let bounds = Bounds::parse(by, words[max_first], words[1 - max_first])?;
        let [skip, count] = [skip, count].map(|it| usize::try_from(it).unwrap_or(usize::MAX));
        Ok(Query { bounds, from, skip, count, with_scores })
    }

    fn ranks(&self, set: &Collection) -> Range<usize> {
        let ranks = self.bounds.ranks(set);
        match self.bounds {
            Bounds::Ranks(..) => self.from.window(0..set.len(), ranks.start, ranks.len()),
            Bounds::Cuts(..) => self.from.window(ranks, self.skip, self.count),
        }
    }
}

pub fn list(call: &mut Call, words: &Words, form: Option<(By, End)>) -> Result {
    let query = Query::parse(&words[2..], form, false)?;
    let set = call.keys.collection(words[1], Sorted)?;
    let members = set.range(query.from.walk(query.ranks(set)));
    let members = call.budget.visit_each(members)?;
    call.reply.scored(members.map(|it| (it.name(), it.score())), query.with_scores);
    Ok(())
}

pub fn zrangestore(call: &mut Call, words: &Words) -> Result {
    let query = Query::parse(&words[3..], None, true)?;
    let set = call.keys.collection(words[2], Sorted)?.clone();
    store(call, words[1], Sorted, set.range(query.ranks(&set)).map(|it| (it.name(), it.score())))
}
