//! Sets.

use super::Words;
use super::keys::count_each;
use crate::call::Call;
use crate::data::Kind::Set;
use crate::error::Result;
use crate::format::edit::Edit;
use crate::text::number::integer;

/// Redis lists a set of up to this many integers in their order, and programs come to rely on it.
const MAX_SORTED_INTEGERS: usize = 512;

fn add(call: &mut Call, key: &[u8], member: &[u8]) -> Result<bool> {
    call.budget.search(member)?;
    let is_new = call.keys.collection(key, Set)?.get(member).is_none();
    if is_new {
        call.edit(Edit::PutMember { key, member })?;
    }
    Ok(is_new)
}

pub fn sadd(call: &mut Call, words: &Words) -> Result {
    count_each(call, &words[2..], |call, member| add(call, words[1], member))
}

pub fn smismember(call: &mut Call, words: &Words) -> Result {
    let set = call.keys.collection(words[1], Set)?;
    call.reply.array(words.len() - 2);
    for member in &words[2..] {
        call.budget.search(member)?;
        call.reply.flag(set.get(member).is_some());
    }
    Ok(())
}

pub fn smembers(call: &mut Call, words: &Words) -> Result {
    let set = call.keys.collection(words[1], Set)?;
    call.budget.visit(set.len())?;
    let mut members = set.listed();
    if set.len() <= MAX_SORTED_INTEGERS && members.iter().all(|it| integer(it.name()).is_ok()) {
        members.sort_by_cached_key(|it| integer(it.name()).ok());
    }
    call.reply.set(members.len());
    call.budget.timed(members.iter()).for_each(|member| call.reply.bulk(member.name()));
    Ok(())
}

pub fn smove(call: &mut Call, words: &Words) -> Result {
    let (from, to, member) = (words[1], words[2], words[3]);
    let source = call.keys.collection(from, Set)?;
    if !source.is_empty() {
        call.keys.collection(to, Set)?;
    }
    let is_member = source.get(member).is_some();
    if is_member && from != to {
        call.remove(from, Set, member)?;
        call.announce("sadd");
        add(call, to, member)?;
    }
    call.reply.flag(is_member);
    Ok(())
}
