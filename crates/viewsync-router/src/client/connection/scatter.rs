//! Commands that go to several groups, each of which answers for itself alone.

use viewsync_engine::{CURSOR_BITS, Command, MAX_REPLY_BYTES};
use viewsync_replica::request;

use super::backlog::{Kind, Request};
use super::{Connection, Context, Outcome, Words, fail, number};
use crate::limits::{SHARED_BYTES, SPARE_BYTES};
use crate::net::{GroupId, UNHEARD_PIECES};

const TOO_LARGE: &[u8] = b"-ERR reply is larger than 16 MiB\r\n";
/// What a word takes at least, once it is encoded.
const WORD_BYTES: usize = 6;
const UNREADABLE: &[u8] = b"-ERR a group's reply cannot be read\r\n";

/// The replies so far.
pub struct Gather {
    join: Join,
    parts: Vec<Vec<u8>>,
    missing: usize,
    pub bytes: usize,
}

enum Join {
    /// `MGET`, with the part that has each key.
    Values(Vec<u16>),
    Count,
    Deleted,
    Flushed,
    List,
    AnyKey,
    /// `SCRIPT LOAD`. A group that missed it says `NOSCRIPT`, as clients expect now and then.
    AnySuccess,
    /// `SCRIPT EXISTS`.
    AllTrue,
    /// `SCAN`, of the piece with this number, out of so many.
    Page(u64, u64),
}

impl Connection {
    pub(super) fn send_to_each_key(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
    ) -> Outcome {
        let (mut parts, mut order) = (Vec::<(GroupId, Vec<&[u8]>)>::new(), Vec::new());
        for &key in &words[1..] {
            let id = self.group_of(cx, key)?;
            let part = parts.iter().position(|it| it.0 == id).unwrap_or(parts.len());
            parts.extend((part == parts.len()).then(|| (id, vec![words[0]])));
            parts[part].1.push(key);
            order.push(part as u16);
        }
        let join = match command.name {
            "mget" => Join::Values(order),
            _ if command.writes => Join::Deleted,
            _ => Join::Count,
        };
        self.scatter(cx, command, words, join, &parts);
        Ok(())
    }

    pub(super) fn send_to_every_group(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
    ) -> Outcome {
        let is_script =
            |verb: &[u8]| command.name == "script" && words[1].eq_ignore_ascii_case(verb);
        let mut groups = cx.net.groups.holders().to_vec();
        let join = match command.name {
            "scan" => return self.scan(cx, command, words),
            "keys" => Join::List,
            "dbsize" => Join::Count,
            "randomkey" => {
                cx.net.random.shuffle(&mut groups);
                Join::AnyKey
            }
            _ if is_script(b"load") || is_script(b"kill") => Join::AnySuccess,
            _ if is_script(b"exists") => Join::AllTrue,
            _ => Join::Flushed,
        };
        let bytes = words.iter().map(|it| it.len().max(WORD_BYTES)).sum::<usize>();
        if bytes > viewsync_engine::MAX_VALUE_BYTES / 2 {
            return fail("ERR a command for every group is larger than 512 KiB");
        }
        self.await_room_for_copies(cx, bytes * groups.len())?;
        let parts = Vec::from_iter(groups.into_iter().map(|id| (id, words)));
        self.scatter(cx, command, words, join, &parts);
        Ok(())
    }

    /// A command was read because there was room for it, but not for a copy for each group.
    fn await_room_for_copies(&self, cx: &Context, bytes: usize) -> Outcome {
        let others = cx.others.values().map(|it| it.queued_bytes);
        if self.queued_bytes + bytes <= SPARE_BYTES
            || self.queued_bytes + others.sum::<usize>() < SHARED_BYTES
        {
            return Ok(());
        }
        self.await_turn(cx)
    }

    /// The pieces are listed one after another. A cursor has the piece's number above its group's own cursor.
    fn scan(&mut self, cx: &mut Context, command: &'static Command, words: &Words) -> Outcome {
        let cursor = number::<u64>(words[1]).unwrap_or(u64::MAX);
        let Some(pieces) = cx.net.groups.in_order() else { return fail(UNHEARD_PIECES) };
        let (index, own) = (cursor >> CURSOR_BITS, (cursor % (1 << CURSOR_BITS)).to_string());
        let Some((id, piece)) = pieces.get(index as usize).cloned() else {
            return fail("ERR invalid cursor");
        };
        let part = [&[words[0], own.as_bytes()], &words[2..]].concat();
        let whole = self.gather(cx, command, words, Join::Page(index, pieces.len() as u64), 1);
        self.enqueue(cx, id, whole, |out| match &piece {
            Some(piece) => request::scan(out, piece, &part),
            None => request::command(out, &part),
        });
        Ok(())
    }

    /// Makes room for so many replies, and gives the request for the first.
    fn gather(
        &mut self,
        cx: &Context,
        command: &'static Command,
        words: &Words,
        join: Join,
        count: usize,
    ) -> Request {
        let gather = Gather { join, parts: vec![Vec::new(); count], missing: count, bytes: 0 };
        self.last_slot = self.outbox.reserve(Some(gather));
        self.request(cx, Kind::Command(command), command.writes, words)
    }

    fn scatter<'a>(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
        join: Join,
        parts: &[(GroupId, impl AsRef<Words<'a>>)],
    ) {
        let mut whole = self.gather(cx, command, words, join, parts.len());
        for (part, (id, words)) in (0..).zip(parts) {
            self.enqueue(cx, *id, Request { part, ..whole }, |out| {
                request::command(out, words.as_ref())
            });
            whole.sent_bytes = 0;
        }
    }
}

impl Gather {
    /// Returns the command's reply, with the last part.
    pub fn add(&mut self, part: u16, reply: &[u8]) -> Option<Vec<u8>> {
        let reply = if self.bytes + reply.len() > MAX_REPLY_BYTES { TOO_LARGE } else { reply };
        self.parts[usize::from(part)] = reply.into();
        (self.bytes, self.missing) = (self.bytes + reply.len(), self.missing - 1);
        (self.missing == 0)
            .then(|| self.failure().or_else(|| self.joined()).unwrap_or(UNREADABLE.into()))
    }

    fn failure(&self) -> Option<Vec<u8>> {
        let error = self.parts.iter().find(|it| it.starts_with(b"-"))?;
        let is_refused_by_all = self.parts.iter().all(|it| it.starts_with(b"-ERR"));
        let in_doubt = |what: &str| [b"-INDOUBT ", what.as_bytes(), b": ", &error[1..]].concat();
        Some(match self.join {
            // Any other error would promise that nothing was done.
            Join::Deleted => in_doubt("some keys may have been deleted"),
            Join::Flushed if !is_refused_by_all => in_doubt("some groups may have been flushed"),
            Join::AnySuccess => {
                self.parts.iter().find(|it| !it.starts_with(b"-")).unwrap_or(error).clone()
            }
            _ => error.clone(),
        })
    }

    fn joined(&self) -> Option<Vec<u8>> {
        let mut parts = Vec::from_iter(self.parts.iter().map(|it| &it[..]));
        let mut sum = || parts.iter_mut().map(take_number).sum::<Option<u64>>();
        Some(match &self.join {
            Join::Count | Join::Deleted => format!(":{}\r\n", sum()?).into(),
            Join::List => [format!("*{}\r\n", sum()?).into(), parts.concat()].concat(),
            Join::Values(order) => {
                let mut whole = format!("*{}\r\n", sum()?).into_bytes();
                whole.reserve(self.bytes);
                for &part in order {
                    whole.extend_from_slice(take_item(&mut parts[usize::from(part)])?);
                }
                whole
            }
            Join::Flushed | Join::AnySuccess => parts[0].into(),
            Join::AnyKey => parts
                .iter()
                .find(|it| take_number(&mut &it[..]).is_some())
                .unwrap_or(&parts[0])
                .to_vec(),
            // The replies differ only in their digits, which are 0 or 1.
            Join::AllTrue => (0..parts[0].len())
                .map(|at| parts.iter().map(|it| it.get(at).copied()).min()?)
                .collect::<Option<_>>()?,
            Join::Page(index, pieces) => {
                let page = &mut parts[0];
                take_number(page).and(take_number(page))?;
                let cursor = match number::<u64>(take_line(page)?.trim_ascii_end()).ok()? {
                    0 => ((index + 1) % pieces) << CURSOR_BITS,
                    own => index << CURSOR_BITS | own,
                };
                [format!("*2\r\n${}\r\n{cursor}\r\n", cursor.to_string().len()).as_bytes(), page]
                    .concat()
            }
        })
    }
}

fn take_line<'a>(reply: &mut &'a [u8]) -> Option<&'a [u8]> {
    reply.split_off(..=reply.iter().position(|&byte| byte == b'\n')?)
}

/// An integer, or the length that an array or a string begins with. `None` for a null.
fn take_number(reply: &mut &[u8]) -> Option<u64> {
    number::<u32>(take_line(reply)?[1..].trim_ascii_end()).ok().map(u64::from)
}

/// A string or a null, as it goes on the wire.
fn take_item<'a>(reply: &mut &'a [u8]) -> Option<&'a [u8]> {
    let mut rest = *reply;
    let body = take_number(&mut rest).map_or(0, |length| length as usize + 2);
    reply.split_off(..reply.len() - rest.len() + body)
}
