//! `XREAD` and `XREADGROUP`.

use std::time::Duration;

use super::groups::GroupAt;
use super::lag::Extent;
use super::{id, no_key_or_group, stream, write_entries, write_entry};
use crate::call::Call;
use crate::commands::Words;
use crate::commands::arguments::{End, lower, name};
use crate::commands::blocking::{find_nothing, timeout_in_ms};
use crate::commands::putting_back::give_receipt;
use crate::data::stream::{Id, Pending};
use crate::error::{Result, SYNTAX, fail};
use crate::reply::Reply;
use crate::text::number::integer;

/// The arguments of either.
pub struct Read<'a, 'b> {
    /// With `BLOCK`.
    pub timeout: Option<Duration>,
    /// With its consumer.
    pub group: Option<(&'a [u8], &'a [u8])>,
    pub keys: &'b Words<'a>,
    pub ids: &'b Words<'a>,
    count: usize,
    pub needs_ack: bool,
}

/// Where the keys are, as [`Read::parse`] finds them if it succeeds.
pub fn keys<W: AsRef<[u8]>>(words: &[W]) -> Option<&[W]> {
    let mut at = 1;
    loop {
        at += match &lower(words.get(at)?.as_ref())[..] {
            b"streams" => return Some(&words[at + 1..][..(words.len() - at - 1) / 2]),
            b"group" => 3,
            b"noack" => 1,
            _ => 2,
        };
    }
}

impl<'a, 'b> Read<'a, 'b> {
    pub fn parse(words: &'b Words<'a>) -> Result<Read<'a, 'b>> {
        let (is_for_group, mut rest) = (words[0].len() > "xread".len(), &words[1..]);
        let (mut timeout, mut group, mut count, mut needs_ack) = (None, None, usize::MAX, true);
        let only_for_groups = |option| {
            Err(format!(
                "ERR The {option} option is only supported by XREADGROUP. You called XREAD instead."
            )
            .into())
        };
        loop {
            let (option, more) = rest.split_first().ok_or(SYNTAX)?;
            let used = match (&lower(option)[..], more) {
                (b"streams", [_, ..]) => break rest = more,
                (b"block", [ms, ..]) => {
                    timeout = Some(timeout_in_ms(ms)?);
                    1
                }
                (b"count", [most, ..]) => {
                    count = usize::try_from(integer(most)?)
                        .ok()
                        .filter(|it| *it > 0)
                        .unwrap_or(usize::MAX);
                    1
                }
                (b"group", [_, _, ..]) if !is_for_group => return only_for_groups("GROUP"),
                (b"group", [name, consumer, ..]) => {
                    group = Some((*name, *consumer));
                    2
                }
                (b"noack", _) if !is_for_group => return only_for_groups("NOACK"),
                (b"noack", _) => {
                    needs_ack = false;
                    0
                }
                _ => return Err(SYNTAX),
            };
            rest = &more[used..];
        }
        let (keys, ids) = rest.split_at(rest.len() / 2);
        if keys.len() != ids.len() {
            let (name, id) =
                (name(words), if is_for_group { "ID or '>'" } else { "ID, '+', or '$'" });
            let text = format!(
                "ERR Unbalanced '{name}' list of streams: for each stream key an {id} must be specified."
            );
            return Err(text.into());
        } else if is_for_group && group.is_none() {
            return fail("ERR Missing GROUP option for XREADGROUP");
        }
        Ok(Read { timeout, group, keys, ids, count, needs_ack })
    }

    /// The ID after which to read. A group's new entries are those after [`Id::MAX`].
    fn start(&self, call: &Call, key: &[u8], word: &[u8]) -> Result<Id> {
        let held = stream(&call.keys, key)?;
        match (word, self.group) {
            (_, Some((group, _))) if held.group(group).is_none() => {
                Err(no_key_or_group(key, group, " in XREADGROUP with GROUP option"))
            }
            (&[sign @ (b'$' | b'+')], Some(_)) => Err(format!(
                "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this \
                 consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID would just \
                 return an empty result set.",
                char::from(sign)
            )
            .into()),
            (b">", Some(_)) => Ok(Id::MAX),
            (b">", None) => fail(
                "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
            ),
            (b"$", None) => Ok(held.last_id()),
            (b"+", None) => Ok(held.last_entry().and_then(|it| Id::of(it).previous()).unwrap_or_default()),
            _ => id(word),
        }
    }

    /// Each of these three writes the key's part of the reply, if it has one.
    fn read(&self, call: &mut Call, key: &[u8], after: Id) -> Result {
        let ranks =
            End::Front.window(stream(&call.keys, key)?.entry_ranks_after(after), 0, self.count);
        if ranks.is_empty() {
            return Ok(());
        }
        write_key(&mut call.reply, key);
        write_entries(call, key, ranks, End::Front)
    }

    /// Says whether any entries became pending.
    fn deliver(&self, call: &mut Call, at: GroupAt, consumer: &[u8]) -> Result<bool> {
        let held = stream(&call.keys, at.key)?;
        let group = held.group(at.name).expect("the group was found");
        let ranks = End::Front.window(held.entry_ranks_after(group.last_delivered), 0, self.count);
        if ranks.is_empty() {
            return Ok(false);
        }
        let extent = Extent::of(held);
        let ids = Vec::from_iter(call.budget.visit_each(held.0.range(ranks.clone()))?.map(Id::of));
        write_key(&mut call.reply, at.key);
        write_entries(call, at.key, ranks, End::Front)?;
        at.put(call, ids.iter().fold(group, |group, id| extent.advance(group, *id)))?;
        let pending = Pending { delivered_ms: call.now_ms(), deliveries: 1, consumer };
        ids.iter().filter(|_| self.needs_ack).try_for_each(|id| at.assign(call, *id, pending))?;
        Ok(self.needs_ack)
    }

    fn deliver_again(&self, call: &mut Call, at: GroupAt, consumer: &[u8], from: Id) -> Result {
        let held = stream(&call.keys, at.key)?;
        let ranks = End::Front.window(
            held.pending_ranks(at.name, Some(consumer), from..=Id::MAX),
            0,
            self.count,
        );
        call.budget.visit(ranks.len())?;
        let all = call.budget.timed(held.pending_at(at.name, ranks));
        let all = Vec::from_iter(all.map(|(id, it)| (id, it.deliveries.saturating_add(1))));
        write_key(&mut call.reply, at.key);
        call.reply.array(all.len());
        for (id, deliveries) in all {
            if let Some(entry) = stream(&call.keys, at.key)?.entry(id) {
                write_entry(&mut call.reply, &mut call.budget, entry)?;
                at.assign(call, id, Pending { delivered_ms: call.now_ms(), deliveries, consumer })?;
            } else {
                call.budget.search(at.key)?;
                call.reply.array(2);
                call.reply.bulk(&id.text());
                call.reply.null_array();
            }
        }
        Ok(())
    }
}

fn write_key(reply: &mut Reply, key: &[u8]) {
    if !reply.is_resp3() {
        reply.array(2);
    }
    reply.bulk(key);
}

pub fn xread(call: &mut Call, words: &Words) -> Result {
    let read = Read::parse(words)?;
    let starts = read.keys.iter().zip(read.ids).map(|(key, word)| read.start(call, key, word));
    let starts = starts.collect::<Result<Vec<Id>>>()?;
    if !read.needs_ack && read.timeout.is_some() {
        give_receipt(call, read.keys);
    }
    let (first, mut found) = (call.reply.bytes.len(), 0);
    for (&key, start) in read.keys.iter().zip(&starts) {
        let before = call.reply.bytes.len();
        call.budget.search(key)?;
        if let Some((name, consumer)) = read.group {
            let at = GroupAt { key, name };
            at.serve(call, consumer, |call| match start.next() {
                None => read.deliver(call, at, consumer),
                Some(from) => read.deliver_again(call, at, consumer, from).map(|()| false),
            })?;
        } else {
            read.read(call, key, *start)?;
        }
        found += usize::from(call.reply.bytes.len() > before);
    }
    match found {
        0 if read.timeout.is_some() => {
            find_nothing(call, if read.group.is_some() { &[] } else { &starts }, Reply::null_array)
        }
        0 => call.reply.null_array(),
        _ => call
            .reply
            .insert(first, |it| if it.is_resp3() { it.map(found) } else { it.array(found) }),
    }
    Ok(())
}

/// Counts the keys at which `XREADGROUP` would get new entries for this group, or an error.
pub fn xunread(call: &mut Call, words: &Words) -> Result {
    let mut count = 0;
    for key in &words[2..] {
        call.budget.search(key)?;
        let group =
            stream(&call.keys, key).ok().and_then(|held| Some((held, held.group(words[1])?)));
        count += i64::from(
            group.is_none_or(|(held, it)| !held.entry_ranks_after(it.last_delivered).is_empty()),
        );
    }
    call.reply.integer(count);
    Ok(())
}
