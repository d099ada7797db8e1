//! `XINFO`.

use super::lag::Extent;
use super::{Subcommand, bad_subcommand, no_group, stream, subcommand, write_entry};
use crate::call::Call;
use crate::commands::Words;
use crate::commands::arguments::{End, lower};
use crate::data::stream::{Group, Id, Stream};
use crate::error::{NO_SUCH_KEY, Result};
use crate::limits::Budget;
use crate::reply::Reply;
use crate::text::number::integer;

const SUBCOMMANDS: &[Subcommand] = &[
    ("stream", -3, "key [FULL [COUNT count]]"),
    ("groups", 3, "key"),
    ("consumers", 4, "key group"),
];
/// How many entries each list of `FULL` has, unless it is told.
const FULL_COUNT: usize = 10;

struct Report<'a> {
    stream: Stream<'a>,
    reply: &'a mut Reply,
    budget: &'a mut Budget,
}

pub fn xinfo(call: &mut Call, words: &Words) -> Result {
    let Some(verb) = subcommand(call, words, SUBCOMMANDS)? else { return Ok(()) };
    if &verb[..] == b"consumers" {
        call.require_owner()?;
    }
    let (held, now_ms) = (stream(&call.keys, words[2])?, call.now_ms());
    let mut report = Report { stream: held, reply: &mut call.reply, budget: &mut call.budget };
    let is = |word: &[u8], option: &[u8]| &lower(word)[..] == option;
    match (&verb[..], &words[3..]) {
        _ if !held.exists() => Err(NO_SUCH_KEY),
        (b"consumers", [group]) if held.group(group).is_none() => Err(no_group(words[2], group)),
        (b"consumers", [group]) => report.consumers(group, now_ms),
        (b"groups", _) => report.groups(),
        (_, []) => report.in_brief(),
        (_, [full]) if is(full, b"full") => report.in_full(FULL_COUNT),
        (_, [full, option, count]) if is(full, b"full") && is(option, b"count") => {
            report.in_full(match integer(count)? {
                ..0 => FULL_COUNT,
                0 => usize::MAX,
                count => count as usize,
            })
        }
        _ => Err(bad_subcommand(words)),
    }
}

impl Report<'_> {
    /// Its value is to be written next.
    fn field(&mut self, name: &str) -> &mut Reply {
        self.reply.bulk(name.as_bytes());
        self.reply
    }

    fn begin_stream(&mut self, more_fields: usize) {
        let stream = self.stream;
        self.reply.map(7 + more_fields);
        self.field("length").integer(stream.len());
        // Libraries expect these two.
        self.field("radix-tree-keys").integer(0);
        self.field("radix-tree-nodes").integer(0);
        self.field("last-generated-id").bulk(&stream.last_id().text());
        self.field("max-deleted-entry-id").bulk(&stream.head().max_deleted_id.text());
        self.field("entries-added").integer(stream.entries_added());
        self.field("recorded-first-entry-id")
            .bulk(&stream.first_entry().map_or(Id::ZERO, Id::of).text());
    }

    fn in_brief(&mut self) -> Result {
        let stream = self.stream;
        self.begin_stream(3);
        self.field("groups").integer(stream.groups().len());
        for (name, entry) in
            [("first-entry", stream.first_entry()), ("last-entry", stream.last_entry())]
        {
            self.field(name);
            match entry {
                Some(entry) => write_entry(self.reply, self.budget, entry)?,
                None => self.reply.null(),
            }
        }
        Ok(())
    }

    fn in_full(&mut self, count: usize) -> Result {
        let stream = self.stream;
        self.begin_stream(2);
        let ranks = End::Front.window(stream.entry_ranks(Id::ALL), 0, count);
        self.budget.visit(ranks.len())?;
        self.field("entries").array(ranks.len());
        stream.0.range(ranks).try_for_each(|it| write_entry(self.reply, self.budget, it))?;
        self.field("groups").array(stream.groups().len());
        for (name, group) in stream.groups() {
            self.begin(7, name)?;
            self.progress(group);
            self.pending(name, None, count)?;
            self.field("consumers").array(stream.consumers(name).len());
            for (consumer, times) in stream.consumers(name) {
                self.begin(5, consumer)?;
                self.field("seen-time").integer(times.seen_ms);
                self.field("active-time").integer(times.active_ms.unwrap_or(-1));
                self.pending(name, Some(consumer), count)?;
            }
        }
        Ok(())
    }

    fn groups(&mut self) -> Result {
        let stream = self.stream;
        self.reply.array(stream.groups().len());
        for (name, group) in stream.groups() {
            self.begin(6, name)?;
            self.field("consumers").integer(stream.consumers(name).len());
            self.field("pending").integer(stream.pending_ranks(name, None, Id::ALL).len());
            self.progress(group);
        }
        Ok(())
    }

    fn consumers(&mut self, group: &[u8], now_ms: i64) -> Result {
        let (stream, since) = (self.stream, |ms| now_ms.saturating_sub(ms).max(0));
        self.reply.array(stream.consumers(group).len());
        for (name, times) in stream.consumers(group) {
            self.begin(4, name)?;
            self.field("pending").integer(stream.pending_ranks(group, Some(name), Id::ALL).len());
            self.field("idle").integer(since(times.seen_ms));
            self.field("inactive").integer(times.active_ms.map_or(-1, since));
        }
        Ok(())
    }

    /// A group or a consumer, either of which takes a few searches.
    fn begin(&mut self, fields: usize, name: &[u8]) -> Result {
        self.reply.map(fields);
        self.field("name").bulk(name);
        (0..fields).try_for_each(|_| self.budget.search(name))
    }

    fn progress(&mut self, group: Group) {
        self.field("last-delivered-id").bulk(&group.last_delivered.text());
        let (read, lag) =
            (group.entries_read.map(|it| it as i64), Extent::of(self.stream).lag(group));
        for (name, count) in [("entries-read", read), ("lag", lag)] {
            let reply = self.field(name);
            match count {
                Some(count) => reply.integer(count),
                None => reply.null(),
            }
        }
    }

    fn pending(&mut self, group: &[u8], consumer: Option<&[u8]>, count: usize) -> Result {
        let ranks = self.stream.pending_ranks(group, consumer, Id::ALL);
        self.field("pel-count").integer(ranks.len());
        let ranks = End::Front.window(ranks, 0, count);
        self.budget.visit(ranks.len())?;
        let all = Vec::from_iter(self.budget.timed(self.stream.pending_at(group, ranks)));
        self.field("pending").array(all.len());
        for (id, pending) in all {
            self.reply.array(if consumer.is_some() { 3 } else { 4 });
            self.reply.bulk(&id.text());
            if consumer.is_none() {
                self.reply.bulk(pending.consumer);
            }
            self.reply.integer(pending.delivered_ms);
            self.reply.integer(pending.deliveries as i64);
        }
        Ok(())
    }
}
