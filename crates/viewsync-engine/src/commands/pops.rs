//! Taking from either end of a list or a sorted set.

use super::Words;
use super::arguments::{End, at_least, count, key_count, name, take, take_option};
use super::putting_back::give_receipt;
use crate::call::Call;
use crate::data::{Kind, Member};
use crate::error::{Error, Result, SYNTAX};
use crate::reply::Reply;

type Popped<'a, 'b> = &'b mut dyn ExactSizeIterator<Item = &'a Member>;

fn pop_with(
    call: &mut Call,
    key: &[u8],
    kind: Kind,
    end: End,
    count: usize,
    answer: impl FnOnce(&mut Reply, Popped),
) -> Result {
    let pop = give_receipt(call, &[key]);
    let held = call.keys.collection(key, kind)?;
    let ranks = end.window(0..held.len(), 0, count);
    answer(&mut call.reply, &mut call.budget.visit_each(held.range(end.walk(ranks.clone())))?);
    if let (Kind::Sorted, Some(pop)) = (kind, pop) {
        held.range(ranks.clone()).all(|it| call.loans.lend_member(key, it.name(), pop));
    }
    call.announce(pop_event(kind, end));
    call.remove_range(key, kind, ranks)
}

pub fn pop_event(kind: Kind, end: End) -> &'static str {
    match (kind, end) {
        (Kind::List, End::Front) => "lpop",
        (Kind::List, End::Back) => "rpop",
        (_, End::Front) => "zpopmin",
        (_, End::Back) => "zpopmax",
    }
}

fn write_scored(reply: &mut Reply, member: &Member) {
    reply.array(2);
    reply.bulk(member.name());
    reply.double(member.score());
}

pub fn pop(call: &mut Call, words: &Words, end: End) -> Result {
    let count = match words[2..] {
        [] => None,
        [word] => Some(count(word)?),
        _ => return Err(Error::arity(&name(words))),
    };
    if count.is_some() && call.keys.get(words[1]).is_none() {
        call.reply.null_array();
        return Ok(());
    }
    pop_with(call, words[1], Kind::List, end, count.unwrap_or(1), |reply, popped| match count {
        None => reply.bulk_or_null(popped.next().map(Member::name)),
        Some(_) => reply.bulks(popped.map(Member::name)),
    })
}

pub fn zpop(call: &mut Call, words: &Words, end: End) -> Result {
    let count = match words[2..] {
        [] => None,
        [word] => Some(count(word)?),
        _ => return Err(SYNTAX),
    };
    pop_with(call, words[1], Kind::Sorted, end, count.unwrap_or(1), |reply, popped| match count {
        None if popped.len() == 1 => popped.for_each(|member| write_scored(reply, member)),
        _ => reply.scored(popped.map(|it| (it.name(), it.score())), true),
    })
}

/// From the first of these keys that exists, as `BLPOP` and `BZPOPMIN` do. Says whether one did.
pub fn pop_first(call: &mut Call, keys: &Words, kind: Kind, end: End) -> Result<bool> {
    let Some(key) = first_existing(call, keys) else { return Ok(false) };
    pop_with(call, key, kind, end, 1, |reply, popped| {
        reply.array(if kind == Kind::List { 2 } else { 3 });
        reply.bulk(key);
        for member in popped {
            reply.bulk(member.name());
            if kind == Kind::Sorted {
                reply.double(member.score());
            }
        }
    })?;
    Ok(true)
}

fn first_existing<'a>(call: &Call, keys: &Words<'a>) -> Option<&'a [u8]> {
    keys.iter().copied().find(|key| call.keys.get(key).is_some())
}

/// The arguments of `LMPOP` and its like.
pub struct MultiPop<'a> {
    keys: &'a Words<'a>,
    kind: Kind,
    end: End,
    count: usize,
}

impl<'a> MultiPop<'a> {
    /// From the number of keys on.
    pub fn parse(words: &'a Words, kind: Kind) -> Result<MultiPop<'a>> {
        let (keys, mut rest) = words[1..].split_at_checked(key_count(words[0])?).ok_or(SYNTAX)?;
        let end = match kind {
            Kind::List => End::named(take(&mut rest)?, b"left", b"right")?,
            _ => End::named(take(&mut rest)?, b"min", b"max")?,
        };
        let mut count = None;
        while let Some(option) = take_option(&mut rest) {
            if &option[..] != b"count" || count.is_some() {
                return Err(SYNTAX);
            }
            count = Some(at_least(1, take(&mut rest)?, "ERR count should be greater than 0")?);
        }
        Ok(MultiPop { keys, kind, end, count: count.unwrap_or(1) })
    }

    /// Says whether any of the keys existed.
    pub fn run(self, call: &mut Call) -> Result<bool> {
        let MultiPop { keys, kind, end, count } = self;
        let Some(key) = first_existing(call, keys) else { return Ok(false) };
        pop_with(call, key, kind, end, count, |reply, popped| {
            reply.array(2);
            reply.bulk(key);
            reply.array(popped.len());
            popped.for_each(|it| {
                if kind == Kind::List { reply.bulk(it.name()) } else { write_scored(reply, it) }
            });
        })?;
        Ok(true)
    }
}

pub fn mpop(call: &mut Call, words: &Words, kind: Kind) -> Result {
    if !MultiPop::parse(&words[1..], kind)?.run(call)? {
        call.reply.null_array();
    }
    Ok(())
}
