//! Lists.

use super::Words;
use super::arguments::{End, at_least, ranks, signed_count, take, take_option};
use super::keys;
use super::pops::pop_event;
use crate::call::Call;
use crate::data::Kind::List;
use crate::data::{Collection, Member};
use crate::error::{Error, NO_SUCH_KEY, Result, SYNTAX, fail};
use crate::format::edit::Edit;
use crate::limits::Budget;
use crate::text::number::integer;

fn rank_of(index: &[u8], list: &Collection) -> Result<Option<usize>> {
    let index = integer(index)?;
    Ok(ranks(index, index, list.len()).next())
}

/// The ranks of the first `wanted` copies of an element, among the `looked_at` that are nearest to one end.
fn search(
    list: &Collection,
    element: &[u8],
    from: End,
    looked_at: usize,
    wanted: usize,
    budget: &mut Budget,
) -> Result<Vec<usize>> {
    let ranks = from.window(0..list.len(), 0, looked_at);
    let mut found = Vec::new();
    for (rank, held) in from.walk(ranks.clone()).zip(list.range(from.walk(ranks))) {
        budget.spend(2)?;
        budget.spend_on_bytes(element.len().min(held.name().len()))?;
        if held.name() == element {
            found.push(rank);
        }
        if found.len() == wanted {
            break;
        }
    }
    Ok(found)
}

fn all_if_zero(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}

fn direction(count: i64) -> (End, usize) {
    (if count < 0 { End::Back } else { End::Front }, count.unsigned_abs() as usize)
}

pub fn lindex(call: &mut Call, words: &Words) -> Result {
    let list = call.keys.collection(words[1], List)?;
    let rank = if list.is_empty() { None } else { rank_of(words[2], list)? };
    call.reply.bulk_or_null(rank.map(|rank| list.at(rank).name()));
    Ok(())
}

pub fn lrange(call: &mut Call, words: &Words) -> Result {
    let (start, stop) = (integer(words[2])?, integer(words[3])?);
    let list = call.keys.collection(words[1], List)?;
    let elements = list.range(ranks(start, stop, list.len()));
    call.reply.bulks(call.budget.visit_each(elements)?.map(Member::name));
    Ok(())
}

pub fn lpos(call: &mut Call, words: &Words) -> Result {
    let (mut rank, mut count, mut looked_at, mut rest) = (1, None, 0, &words[3..]);
    while let Some(option) = take_option(&mut rest) {
        match (&option[..], take(&mut rest)?) {
            (b"rank", b"0") => {
                return fail(
                    "ERR RANK can't be zero: use 1 to start from the first match, 2 from the \
                     second ... or use negative to start from the end of the list",
                );
            }
            (b"rank", word) => rank = signed_count(word)?,
            (b"count", word) => count = Some(at_least(0, word, "ERR COUNT can't be negative")?),
            (b"maxlen", word) => looked_at = at_least(0, word, "ERR MAXLEN can't be negative")?,
            _ => return Err(SYNTAX),
        }
    }
    let (list, (from, rank)) = (call.keys.collection(words[1], List)?, direction(rank));
    let wanted = count.map_or(1, all_if_zero).saturating_add(rank - 1);
    let found = search(list, words[2], from, all_if_zero(looked_at), wanted, &mut call.budget)?;
    let found = found.get(rank - 1..).unwrap_or_default();
    if count.is_some() {
        call.reply.array(found.len());
    } else if found.is_empty() {
        call.reply.null();
    }
    found.iter().for_each(|&rank| call.reply.integer(rank));
    Ok(())
}

/// Gives the new length.
fn push_one(call: &mut Call, key: &[u8], end: End, element: &[u8]) -> Result<usize> {
    let len = call.keys.collection(key, List)?.len();
    call.edit(Edit::Insert { key, rank: if end == End::Front { 0 } else { len }, element })?;
    Ok(len + 1)
}

pub fn push(call: &mut Call, words: &Words, end: End) -> Result {
    let len = words[2..].iter().try_fold(0, |_, element| push_one(call, words[1], end, element))?;
    call.reply.integer(len);
    Ok(())
}

pub fn pushx(call: &mut Call, words: &Words, end: End) -> Result {
    if call.keys.get(words[1]).is_some() {
        push(call, words, end)
    } else {
        keys::len(call, words, List)
    }
}

pub fn lset(call: &mut Call, words: &Words) -> Result {
    let (key, list) = (words[1], call.keys.collection(words[1], List)?);
    if list.is_empty() {
        return Err(NO_SUCH_KEY);
    }
    let rank = rank_of(words[2], list)?.ok_or(Error::new("ERR index out of range"))?;
    call.reply.ok();
    call.edit(Edit::Insert { key, rank, element: words[3] })?;
    call.remove_range(key, List, rank + 1..rank + 2)
}

pub fn linsert(call: &mut Call, words: &Words) -> Result {
    let is_after = End::named(words[2], b"before", b"after")? == End::Back;
    let (key, list) = (words[1], call.keys.collection(words[1], List)?);
    let Some(pivot) = search(list, words[3], End::Front, usize::MAX, 1, &mut call.budget)?.pop()
    else {
        call.reply.integer(if list.is_empty() { 0 } else { -1 });
        return Ok(());
    };
    call.reply.integer(list.len() + 1);
    call.edit(Edit::Insert { key, rank: pivot + usize::from(is_after), element: words[4] })
}

pub fn lrem(call: &mut Call, words: &Words) -> Result {
    let (from, count) = direction(signed_count(words[2])?);
    let list = call.keys.collection(words[1], List)?;
    let mut found = search(list, words[3], from, usize::MAX, all_if_zero(count), &mut call.budget)?;
    call.reply.integer(found.len());
    found.sort_unstable();
    let mut runs = found.chunk_by(|one, next| one + 1 == *next).rev();
    runs.try_for_each(|run| call.remove_range(words[1], List, run[0]..run[0] + run.len()))
}

pub fn ltrim(call: &mut Call, words: &Words) -> Result {
    let (start, stop) = (integer(words[2])?, integer(words[3])?);
    let len = call.keys.collection(words[1], List)?.len();
    let kept = Some(ranks(start, stop, len)).filter(|it| !it.is_empty()).unwrap_or(0..0);
    call.reply.ok();
    call.remove_range(words[1], List, kept.end..len)?;
    call.remove_range(words[1], List, 0..kept.start)
}

pub fn lmove(call: &mut Call, words: &Words) -> Result {
    shift(call, words, side(words[3])?, side(words[4])?)
}

pub fn side(word: &[u8]) -> Result<End> {
    End::named(word, b"left", b"right")
}

pub fn shift(call: &mut Call, words: &Words, from: End, to: End) -> Result {
    let (source, destination) = (words[1], words[2]);
    let list = call.keys.collection(source, List)?;
    let element = from.walk(0..list.len()).next().map(|rank| list.at(rank).clone());
    call.reply.bulk_or_null(element.as_ref().map(Member::name));
    let Some(element) = element else { return Ok(()) };
    // It is added first, so that a list of one that is rotated keeps its deadline.
    call.announce(if to == End::Front { "lpush" } else { "rpush" });
    push_one(call, destination, to, element.name())?;
    let len = call.keys.collection(source, List)?.len();
    call.announce(pop_event(List, from));
    call.remove_range(source, List, from.window(0..len, 0, 1))
}
