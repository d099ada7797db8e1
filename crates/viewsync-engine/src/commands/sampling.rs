//! Commands that choose at random. The owner chooses, and its edits name what it chose.

use super::Words;
use super::arguments::{count, signed_count};
use super::sets::smembers;
use crate::call::Call;
use crate::data::{Entry, Kind, Member};
use crate::error::{Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::STEPS_PER_SEARCH;

/// Distinct ranks below `len`, by a shuffle that remembers only the places that it has disturbed.
fn distinct_ranks(call: &mut Call, len: usize, count: usize) -> Result<Vec<usize>> {
    call.budget.spend_each(count.min(len), 2 * STEPS_PER_SEARCH)?;
    let mut moved = hashbrown::HashMap::new();
    let draw = |place| {
        let (chosen, displaced) =
            (call.random.usize(place..len), moved.remove(&place).unwrap_or(place));
        if chosen == place { displaced } else { moved.insert(chosen, displaced).unwrap_or(chosen) }
    };
    Ok((0..count.min(len)).map(draw).collect())
}

/// Answers with one member, and gives it.
fn sample_one(call: &mut Call, key: &[u8], kind: Kind) -> Result<Option<Member>> {
    let held = call.keys.collection(key, kind)?;
    let member = call.random.choice(0..held.len()).map(|rank| held.at(rank));
    call.reply.bulk_or_null(member.map(Member::name));
    Ok(member.cloned())
}

pub fn sample(call: &mut Call, words: &Words, kind: Kind) -> Result {
    let (count, options) = match words[2..] {
        [] => return sample_one(call, words[1], kind).map(drop),
        [_, _, ..] if kind == Kind::Set => return Err(SYNTAX),
        [count, ref options @ ..] => (signed_count(count)?, options),
    };
    let wanted = count.unsigned_abs() as usize;
    let in_pairs = match options {
        [] => false,
        [it] if it.eq_ignore_ascii_case(if kind == Kind::Hash {
            b"withvalues"
        } else {
            b"withscores"
        }) =>
        {
            true
        }
        _ => return Err(SYNTAX),
    };
    if in_pairs && wanted > i64::MAX as usize / 2 {
        return fail("ERR value is out of range");
    }
    let len = call.keys.collection(words[1], kind)?.len();
    let ranks = if count < 0 && len > 0 {
        call.budget.spend_each(wanted, STEPS_PER_SEARCH)?;
        (0..wanted).map(|_| call.random.usize(..len)).collect()
    } else {
        distinct_ranks(call, len, wanted)?
    };
    let members = call.keys.collection(words[1], kind)?.range(ranks.into_iter());
    let members = call.budget.timed(members);
    if in_pairs && kind == Kind::Hash {
        call.reply.pairs(members, |reply, field| {
            reply.bulk(field.name());
            reply.bulk(field.value());
        });
    } else {
        call.reply.scored(members.map(|it| (it.name(), it.score())), in_pairs);
    }
    Ok(())
}

pub fn spop(call: &mut Call, words: &Words) -> Result {
    let key = words[1];
    let count = match words[2..] {
        [] => {
            let member = sample_one(call, key, Kind::Set)?;
            return member.map_or(Ok(()), |it| call.remove(key, Kind::Set, it.name()).map(drop));
        }
        [word] => count(word)?,
        _ => return Err(SYNTAX),
    };
    let len = call.keys.collection(key, Kind::Set)?.len();
    if count >= len {
        smembers(call, words)?;
        return call.delete(key).map(drop);
    }
    let ranks = distinct_ranks(call, len, count)?.into_iter();
    call.reply.set(count);
    let members = call.keys.collection(key, Kind::Set)?.range(ranks);
    for member in Vec::from_iter(call.budget.timed(members).cloned()) {
        call.reply.bulk(member.name());
        call.remove(key, Kind::Set, member.name())?;
    }
    Ok(())
}

pub fn randomkey(call: &mut Call, _: &Words) -> Result {
    loop {
        let trees = call.listed();
        let mut rank = call.random.choice(0..trees.iter().map(|it| it.len()).sum()).unwrap_or(0);
        let entry = trees.iter().find_map(|tree| match rank.checked_sub(tree.len()) {
            Some(later) => {
                rank = later;
                None
            }
            None => Some(tree.get(rank)),
        });
        match entry {
            Some(entry) if entry.is_due(call.context.expired_before_ms) => {
                let entry = entry.clone();
                drop(trees);
                call.edit(Edit::Expire { key: entry.key() })?;
            }
            entry => {
                call.reply.bulk_or_null(entry.map(Entry::key));
                return Ok(());
            }
        }
    }
}
