//! Listing pending entries, and taking them over.

use super::groups::GroupAt;
use super::{bound, id, interval, no_key_or_group, stream, write_entry};
use crate::call::Call;
use crate::commands::Words;
use crate::commands::arguments::{End, lower, take, take_option};
use crate::data::stream::{Group, Id, Pending};
use crate::error::{Error, Result, SYNTAX, fail, quoted};
use crate::text::number::integer;

/// `XAUTOCLAIM` looks at so many pending entries for each that it may claim.
const LOOKS_PER_CLAIM: usize = 10;

fn group(call: &Call, at: GroupAt) -> Result<Group> {
    stream(&call.keys, at.key)?.group(at.name).ok_or_else(|| no_key_or_group(at.key, at.name, ""))
}

fn idle_ms(pending: Pending, now_ms: i64) -> i64 {
    now_ms.saturating_sub(pending.delivered_ms).max(0)
}

pub fn xpending(call: &mut Call, words: &Words) -> Result {
    let at = GroupAt { key: words[1], name: words[2] };
    let (least_idle_ms, rest) = match &words[3..] {
        [] => return summarise(call, at),
        rest if !(3..=6).contains(&rest.len()) => return Err(SYNTAX),
        [option, ms, rest @ ..] if &lower(option)[..] == b"idle" => (integer(ms)?, rest),
        rest => (0, rest),
    };
    let [start, end, count, rest @ ..] = rest else { return Err(SYNTAX) };
    let (count, ids) = (integer(count)?.max(0) as usize, interval(start, end)?);
    group(call, at)?;
    call.require_owner()?;
    let (held, now_ms) = (stream(&call.keys, at.key)?, call.now_ms());
    let (first, mut found) = (call.reply.bytes.len(), 0);
    for (id, pending) in
        held.pending_at(at.name, held.pending_ranks(at.name, rest.first().copied(), ids))
    {
        if found == count {
            break;
        }
        call.budget.search(at.name)?;
        if idle_ms(pending, now_ms) >= least_idle_ms {
            call.reply.array(4);
            call.reply.bulk(&id.text());
            call.reply.bulk(pending.consumer);
            call.reply.integer(idle_ms(pending, now_ms));
            call.reply.integer(pending.deliveries as i64);
            found += 1;
        }
    }
    call.reply.insert(first, |it| it.array(found));
    Ok(())
}

fn summarise(call: &mut Call, at: GroupAt) -> Result {
    group(call, at)?;
    let (held, reply) = (stream(&call.keys, at.key)?, &mut call.reply);
    let ranks = held.pending_ranks(at.name, None, Id::ALL);
    reply.array(4);
    reply.integer(ranks.len());
    for rank in [ranks.clone().next(), ranks.clone().next_back()] {
        reply.bulk_or_null(rank.map(|it| Id::of(held.0.at(it)).text()).as_deref());
    }
    if ranks.is_empty() {
        reply.null_array();
        return Ok(());
    }
    let consumers = call.budget.visit_each(held.consumers(at.name))?;
    let counts =
        consumers.map(|(name, _)| (name, held.pending_ranks(at.name, Some(name), Id::ALL).len()));
    let counts = Vec::from_iter(counts.filter(|it| it.1 > 0));
    reply.array(counts.len());
    for (name, count) in counts {
        reply.bulks([name, itoa::Buffer::new().format(count).as_bytes()].into_iter());
    }
    Ok(())
}

struct Claim<'a> {
    at: GroupAt<'a>,
    consumer: &'a [u8],
    least_idle_ms: i64,
    delivered_ms: i64,
    deliveries: Option<u64>,
    is_forced: bool,
    wants_only_ids: bool,
}

#[derive(PartialEq)]
enum Outcome {
    /// It has been added to the reply.
    Claimed,
    /// It was pending but has been deleted, and is now forgotten.
    Gone,
    Left,
}

impl<'a> Claim<'a> {
    fn new(call: &Call, words: &Words<'a>, command: &str) -> Result<Claim<'a>> {
        let error = |_| format!("ERR Invalid min-idle-time argument for {command}");
        Ok(Claim {
            at: GroupAt { key: words[1], name: words[2] },
            consumer: words[3],
            least_idle_ms: integer(words[4]).map_err(error)?,
            delivered_ms: call.now_ms(),
            deliveries: None,
            is_forced: false,
            wants_only_ids: false,
        })
    }

    fn make(&self, call: &mut Call, id: Id) -> Result<Outcome> {
        call.budget.search(self.at.name)?;
        let held = stream(&call.keys, self.at.key)?;
        let Some(entry) = held.entry(id) else {
            return Ok(if self.at.acknowledge(call, id)? { Outcome::Gone } else { Outcome::Left });
        };
        let so_far = match held.pending(self.at.name, id) {
            Some(old) if idle_ms(old, call.now_ms()) >= self.least_idle_ms => old.deliveries,
            None if self.is_forced => 1,
            _ => return Ok(Outcome::Left),
        };
        if self.wants_only_ids {
            call.reply.bulk(&id.text());
        } else {
            write_entry(&mut call.reply, &mut call.budget, entry)?;
        }
        let deliveries =
            self.deliveries.unwrap_or(so_far.saturating_add(u64::from(!self.wants_only_ids)));
        let new = Pending { delivered_ms: self.delivered_ms, deliveries, consumer: self.consumer };
        self.at.assign(call, id, new).map(|()| Outcome::Claimed)
    }
}

pub fn xclaim(call: &mut Call, words: &Words) -> Result {
    let old = group(call, GroupAt { key: words[1], name: words[2] })?;
    let (mut claim, now_ms) = (Claim::new(call, words, "XCLAIM")?, call.now_ms());
    let ids = Vec::from_iter(words[5..].iter().map_while(|word| id(word).ok()));
    let (mut rest, mut last_delivered) = (&words[5 + ids.len()..], Id::ZERO);
    while let Ok(word) = take(&mut rest) {
        let (option, has_value) = (lower(word), !rest.is_empty());
        let invalid = |_| {
            Error::from(format!(
                "ERR Invalid {} option argument for XCLAIM",
                quoted(word).to_uppercase()
            ))
        };
        let mut number = || integer(take(&mut rest)?).map_err(invalid);
        match &option[..] {
            b"force" => claim.is_forced = true,
            b"justid" => claim.wants_only_ids = true,
            b"idle" if has_value => claim.delivered_ms = now_ms.saturating_sub(number()?),
            b"time" if has_value => claim.delivered_ms = number()?,
            b"retrycount" if has_value => claim.deliveries = number()?.try_into().ok(),
            b"lastid" if has_value => last_delivered = id(take(&mut rest)?)?,
            _ => return Err(format!("ERR Unrecognized XCLAIM option '{}'", quoted(word)).into()),
        }
    }
    if !(0..=now_ms).contains(&claim.delivered_ms) {
        claim.delivered_ms = now_ms;
    }
    claim.at.serve(call, claim.consumer, |call| {
        if last_delivered > old.last_delivered {
            claim.at.put(call, Group { last_delivered, ..old })?;
        }
        let (first, mut claimed) = (call.reply.bytes.len(), 0);
        for id in ids {
            claimed += usize::from(claim.make(call, id)? == Outcome::Claimed);
        }
        call.reply.insert(first, |it| it.array(claimed));
        Ok(claimed > 0)
    })
}

pub fn xautoclaim(call: &mut Call, words: &Words) -> Result {
    let (mut claim, start) = (Claim::new(call, words, "XAUTOCLAIM")?, bound(words[5], End::Front)?);
    let (at, mut count, mut rest) = (claim.at, 100, &words[6..]);
    while let Some(option) = take_option(&mut rest) {
        match &option[..] {
            b"justid" => claim.wants_only_ids = true,
            b"count" => match integer(take(&mut rest)?) {
                Ok(most @ 1..) if most <= i64::MAX / 16 => count = most as usize,
                _ => return fail("ERR COUNT must be > 0"),
            },
            _ => return Err(SYNTAX),
        }
    }
    group(call, at)?;
    let first_from = |call: &Call, from: Option<Id>| {
        let held = stream(&call.keys, at.key).ok()?;
        held.pending_ranks(at.name, None, from?..=Id::MAX).next().map(|it| Id::of(held.0.at(it)))
    };
    at.serve(call, claim.consumer, |call| {
        let (first, mut claimed, mut gone) = (call.reply.bytes.len(), 0, Vec::new());
        let (mut next, mut looks) = (first_from(call, Some(start)), count * LOOKS_PER_CLAIM);
        while let Some(id) = next.filter(|_| looks > 0 && claimed + gone.len() < count) {
            match claim.make(call, id)? {
                Outcome::Claimed => claimed += 1,
                Outcome::Gone => gone.push(id),
                Outcome::Left => {}
            }
            (next, looks) = (first_from(call, id.next()), looks - 1);
        }
        call.reply.insert(first, |reply| {
            reply.array(3);
            reply.bulk(&next.unwrap_or_default().text());
            reply.array(claimed);
        });
        call.reply.array(gone.len());
        gone.iter().for_each(|id| call.reply.bulk(&id.text()));
        Ok(claimed > 0)
    })
}
