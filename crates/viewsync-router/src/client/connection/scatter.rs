//! Commands that go to several groups, each of which answers for itself alone.

use std::collections::BTreeSet;

use viewsync_engine::{CURSOR_BITS, Command, MAX_REPLY_BYTES, order_of_name};

use super::backlog::{Kind, Request};
use super::dispatch::{NO_GROUP, encode_for};
use super::{Connection, Context, Halt, Outcome, Words, fail, number};
use crate::limits::{SHARED_BYTES, SPARE_BYTES};
use crate::net::{GroupId, Net, Scanned};

const TOO_LARGE: &[u8] = b"-ERR reply is larger than 16 MiB\r\n";
/// What a word takes at least, once it is encoded.
const WORD_BYTES: usize = 6;
const UNREADABLE: &[u8] = b"-ERR a group's reply cannot be read\r\n";
const PARTLY_LISTED: &[u8] =
    b"-CLUSTERDOWN this server has only now heard of some keys that have moved\r\n";
const PARTLY_FLUSHED: &[u8] =
    b"-INDOUBT this server has only now heard of some keys that have moved\r\n";

/// The replies so far.
pub struct Gather {
    join: Join,
    parts: Vec<Vec<u8>>,
    missing: usize,
    pub bytes: usize,
    /// For a listing, the groups in which the keys that it knew of began.
    origins: BTreeSet<String>,
}

enum Join {
    /// `MGET`, with the part that has each item.
    Values(Vec<u16>),
    Count,
    Deleted,
    Flushed,
    List,
    AnyKey,
    /// `SCRIPT LOAD`. A group that missed it says `NOSCRIPT`, as clients expect now and then.
    AnySuccess,
    /// `SCRIPT EXISTS`, and what every group must say `OK` to.
    AllTrue,
    /// `SCAN`, of the share with this number, out of so many.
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
        let gather = Gather::of_keys(command, order, parts.len());
        let parts = parts.iter().map(|(id, words)| ((*id, None), &words[..]));
        self.scatter(cx, command, words, gather, parts);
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
        let mut groups = match command.is_listing() {
            true => cx.net.groups.shares().concat(),
            false => cx.net.groups.holders().iter().map(|id| (*id, None)).collect(),
        };
        // Its client needs the script for one group, and would time out waiting for another that is down.
        if is_script(b"load") && groups.iter().any(|it| !cx.net.is_down(it.0)) {
            let down = Vec::from_iter(groups.extract_if(.., |it| cx.net.is_down(it.0)));
            down.into_iter().for_each(|(id, _)| cx.net.seek_owner(id));
        }
        if groups.is_empty() {
            return fail(NO_GROUP);
        }
        let join = match command.name {
            "scan" => return self.scan(cx, command, words),
            "keys" => Join::List,
            "dbsize" => Join::Count,
            "randomkey" => {
                cx.net.random.shuffle(&mut groups);
                Join::AnyKey
            }
            _ if is_script(b"load") || is_script(b"kill") => Join::AnySuccess,
            _ if is_script(b"exists") || command.name == "voidstamps" => Join::AllTrue,
            _ => Join::Flushed,
        };
        let bytes = words.iter().map(|it| it.len().max(WORD_BYTES)).sum::<usize>();
        if bytes > viewsync_engine::MAX_VALUE_BYTES / 2 {
            return fail("ERR a command for every group is larger than 512 KiB");
        }
        self.await_room_for_copies(cx, bytes * groups.len())?;
        let gather = Gather::new(join, groups.len());
        self.scatter(cx, command, words, gather, groups.into_iter().map(|it| (it, words)));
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

    /// The shares are listed one after another, and all the pieces of one together. A cursor has the share's number
    /// above the next hash, so neither a move nor a cut changes what it means.
    fn scan(&mut self, cx: &mut Context, command: &'static Command, words: &Words) -> Outcome {
        self.await_every_share(cx)?;
        let (cursor, shares) =
            (number::<u64>(words[1]).unwrap_or(u64::MAX), cx.net.groups.shares());
        let (index, own) = (cursor >> CURSOR_BITS, (cursor % (1 << CURSOR_BITS)).to_string());
        let Some(pieces) = shares.get(index as usize).cloned() else {
            return fail("ERR invalid cursor");
        };
        let part = [&[words[0], own.as_bytes()], &words[2..]].concat();
        let gather = Gather::new(Join::Page(index, shares.len() as u64), pieces.len());
        self.scatter(cx, command, words, gather, pieces.into_iter().map(|it| (it, &part[..])));
        Ok(())
    }

    /// A group of which only the name is known may have a share or not, and so would shift the numbers of others.
    fn await_every_share(&self, cx: &mut Context) -> Outcome {
        let groups = &cx.net.groups;
        let is_unknown = |id: &&GroupId| groups[**id].agreed.is_none();
        let Some(&id) = groups.unfiled().iter().find(is_unknown) else { return Ok(()) };
        let waited = self.held_since.map(|since| cx.net.clock.running - since);
        if waited.is_some_and(|it| it >= groups[id].timeout(&cx.net.clock)) {
            return fail(groups[id].unavailable());
        }
        cx.net.open_term(id, false);
        Err(Halt::Later)
    }

    /// An owner answers a listing only once this server has heard of all its pieces. If any began in a group that the
    /// listing did not know of, this gives the error that takes the place of that answer.
    pub(super) fn check_listing(
        &self,
        net: &Net,
        id: GroupId,
        request: &Request,
    ) -> Option<&'static [u8]> {
        let is_listing = matches!(request.kind, Kind::Command(it) if it.is_listing());
        (is_listing && self.moves != net.groups.moves()).then_some(())?;
        let was_known = |origin: &String| match self.outbox.gather(request.slot) {
            Some(gather) => gather.origins.contains(origin),
            None => **origin == *net.groups[id].name,
        };
        let mut pieces = net.groups.shares().iter().flatten().filter_map(|it| it.1.as_ref());
        let error = if request.writes { PARTLY_FLUSHED } else { PARTLY_LISTED };
        pieces.any(|it| !was_known(&it.origin)).then_some(error)
    }

    fn scatter<'a>(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
        mut gather: Gather,
        parts: impl Iterator<Item = (Scanned, &'a Words<'a>)>,
    ) {
        if command.is_listing() {
            let groups = &cx.net.groups;
            let origin = |(id, piece): &Scanned| {
                piece.as_ref().map_or_else(|| groups[*id].name.to_string(), |it| it.origin.clone())
            };
            gather.origins =
                groups.shares().iter().filter_map(|it| it.first()).map(origin).collect();
        }
        self.last_slot = self.outbox.reserve(Some(gather));
        let mut whole = self.request(cx, Kind::Command(command), command.writes, words);
        for (part, ((id, piece), words)) in (0..).zip(parts) {
            self.listening.begin_reads(cx, self.id(), (whole.slot, id), true);
            self.enqueue(cx, id, Request { part, ..whole }, |out| encode_for(out, piece, words));
            whole.sent_bytes = 0;
        }
    }
}

impl Gather {
    fn new(join: Join, parts: usize) -> Gather {
        Gather {
            join,
            parts: vec![Vec::new(); parts],
            missing: parts,
            bytes: 0,
            origins: BTreeSet::new(),
        }
    }

    /// `order` has the part of each key.
    pub fn of_keys(command: &Command, order: Vec<u16>, parts: usize) -> Gather {
        let join = match command.name {
            "mget" => Join::Values(order),
            _ if command.writes => Join::Deleted,
            _ => Join::Count,
        };
        Gather::new(join, parts)
    }

    /// Makes so many parts of one, and returns their numbers. `order` says which of them each of its keys is in.
    pub fn split(&mut self, part: u16, count: usize, order: &[usize]) -> Vec<u16> {
        let numbers =
            Vec::from_iter([part].into_iter().chain(self.parts.len() as u16..).take(count));
        self.parts.resize(self.parts.len() + count - 1, Vec::new());
        self.missing += count - 1;
        if let Join::Values(all) = &mut self.join {
            let own = all.iter_mut().filter(|it| **it == part);
            own.zip(order).for_each(|(it, &new)| *it = numbers[new]);
        }
        numbers
    }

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
            Join::Page(index, shares) => join_pages(parts, *index, *shares)?,
        })
    }
}

/// The page ends where the shortest part does.
fn join_pages(mut parts: Vec<&[u8]>, index: u64, shares: u64) -> Option<Vec<u8>> {
    let mut end = u64::MAX;
    for page in &mut parts {
        take_number(page).and(take_number(page))?;
        match number::<u64>(take_line(page)?.trim_ascii_end()).ok()? {
            0 => {}
            own => end = end.min(own),
        }
    }
    let (is_alone, mut keys) = (parts.len() == 1, Vec::new());
    for page in &mut parts {
        for _ in 0..take_number(page)? {
            let item = take_item(page)?;
            let key = item.splitn(2, |it| *it == b'\n').nth(1)?.strip_suffix(b"\r\n")?;
            keys.extend((is_alone || order_of_name(key) < end).then_some(item));
        }
    }
    let cursor = match end {
        u64::MAX => ((index + 1) % shares) << CURSOR_BITS,
        own => index << CURSOR_BITS | own,
    };
    let head = format!("*2\r\n${}\r\n{cursor}\r\n*{}\r\n", cursor.to_string().len(), keys.len());
    Some([head.into(), keys.concat()].concat())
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
