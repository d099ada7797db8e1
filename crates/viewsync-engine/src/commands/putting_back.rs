//! Putting back what a blocking command took for a client that has gone.
//!
//! The router makes plain commands of the reply, and sends each inside a `PUTBACK`, with the pop's [`Receipt`]. If the
//! group still [has the loan](crate::loans), it leaves the data as if there had been no pop: it uses the room beyond the limit
//! on memory, restores the key's latest deadline, keeps the order of several pops, and has a consumer group read its entries
//! again. Release 0.4.0 refuses `PUTBACK`, as it must, since it cannot tell what that would undo.

use minicbor::{Decode, Encode};

use super::arguments::End;
use super::streams::groups;
use super::streams::reading::Read;
use super::{Command, Words};
use crate::Context;
use crate::call::Call;
use crate::data::Kind;
use crate::error::{Result, fail};
use crate::format::edit::Edit;
use crate::loans::{Loan, Moment, name_of_key, name_of_member};
use crate::text::number::integer;

/// A line before a pop's reply, with the receipt's numbers.
const RECEIPT: &str = "+TAKEN ";
/// A command puts back about this much, or so many elements, which is well within a request's limits.
const PART_BYTES: usize = 1 << 20;
const PART_ELEMENTS: usize = 1000;
/// So that `XCLAIM` leaves an entry that is pending already.
const NEVER_IDLE: &[u8] = b"9223372036854775807";

/// What a pop's reply does not say.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct Receipt {
    /// How many edits the group had made before the pop.
    #[n(0)]
    version: u64,
    /// See [`Context::term`].
    #[n(1)]
    term: u64,
}

impl Receipt {
    /// Takes it from the start of a reply, if that [has one](Context::term).
    pub fn take(reply: &mut &[u8]) -> Option<Receipt> {
        let mut rest = reply.strip_prefix(RECEIPT.as_bytes())?;
        let mut numbers = str::from_utf8(take_line(&mut rest)?).ok()?.split(' ');
        let mut next = || numbers.next()?.parse().ok();
        *reply = rest;
        Some(Receipt { term: next()?, version: next()? })
    }

    fn pop(self) -> Moment {
        Moment { term: self.term, version: self.version }
    }
}

/// Call it as a pop from these keys begins. Only a stream's has several, and that removes no key.
pub fn give_receipt(call: &mut Call, keys: &Words) -> Option<Moment> {
    let term = call.context.term.filter(|_| call.may_wait && call.context.is_owner)?;
    let pop = Moment { term, version: call.keys.version() };
    call.loans.make_room();
    for key in keys {
        call.loans.lend_key(key, pop, call.keys.deadline_ms(key), &call.context);
    }
    let line = format!("{RECEIPT}{term} {}\r\n", pop.version);
    call.reply.bytes.extend_from_slice(line.as_bytes());
    Some(pop)
}

/// The command that puts back what another takes.
#[derive(Clone, Copy)]
pub enum Inverse {
    Push(&'static [u8]),
    Add,
    Claim,
}

impl Inverse {
    /// `None` if what this blocking command takes is still somewhere else than in its reply.
    pub fn of(command: &Command, words: &Words) -> Option<Inverse> {
        let is_from_left = || {
            let options = words.iter().skip(3 + command.keys(words).count());
            options.take(1).any(|it| it.eq_ignore_ascii_case(b"left"))
        };
        Some(match command.name {
            "blpop" => Inverse::Push(b"LPUSH"),
            "blmpop" if is_from_left() => Inverse::Push(b"LPUSH"),
            "brpop" | "blmpop" => Inverse::Push(b"RPUSH"),
            "bzpopmin" | "bzpopmax" | "bzmpop" => Inverse::Add,
            "xreadgroup" if !Read::parse(words).ok()?.needs_ack => Inverse::Claim,
            _ => return None,
        })
    }

    /// For this command and its reply. They are to be sent from the last to the first.
    pub fn commands(self, words: &Words, mut reply: &[u8]) -> Option<Vec<Vec<Vec<u8>>>> {
        let (head, width): (&Words, _) = match self {
            Inverse::Push(name) => (&[name], 1),
            // A member that has been added again keeps its new score.
            Inverse::Add => (&[b"ZADD", b"NX"], 2),
            Inverse::Claim => return claims(&Read::parse(words).ok()?, reply),
        };
        let mut strings = Vec::new();
        take_strings(&mut reply, &mut strings)?;
        let (key, taken) = strings.split_first()?;
        Some(parts(&[&head[..1], &[key], &head[1..]].concat(), taken, width, &[]))
    }
}

fn claims(read: &Read, mut reply: &[u8]) -> Option<Vec<Vec<Vec<u8>>>> {
    let ((group, consumer), mut commands) = (read.group?, Vec::new());
    let is_map = take_line(&mut reply)?.starts_with(b"%");
    while !reply.is_empty() {
        let (mut key, mut ids) = (Vec::new(), Vec::new());
        if !is_map {
            take_line(&mut reply)?;
        }
        take_strings(&mut reply, &mut key)?;
        for _ in 0..integer(take_line(&mut reply)?.get(1..)?).ok()? {
            let before = ids.len();
            take_strings(&mut reply, &mut ids)?;
            ids.truncate(before + 1);
        }
        // With any other ID it has read what is pending, and has taken nothing.
        let key = *key.first()?;
        if read.keys.iter().zip(read.ids).any(|it| *it.0 == key && it.1 == b">") {
            let head = [b"XCLAIM", key, group, consumer, NEVER_IDLE];
            commands.extend(parts(&head, &ids, 1, &[b"FORCE", b"JUSTID", b"RETRYCOUNT", b"0"]));
        }
    }
    Some(commands)
}

/// An element has `width` words.
fn parts(head: &Words, taken: &Words, width: usize, tail: &Words) -> Vec<Vec<Vec<u8>>> {
    let size = |words: &Words| words.iter().map(|it| it.len()).sum::<usize>();
    let (mut parts, mut rest, wrapping) = (Vec::new(), taken, [b"PUTBACK", head[1], head[0]]);
    while rest.len() >= width {
        let mut bytes = 0;
        // Each edit repeats the names.
        let has_room = |element: &&Words| {
            let before = bytes;
            bytes += size(head) + size(element);
            before < PART_BYTES
        };
        let count = rest.chunks_exact(width).take(PART_ELEMENTS).take_while(has_room).count();
        let part;
        (part, rest) = rest.split_at(count * width);
        // Backwards, the first element ends up outermost, and each score comes before its member.
        let words = wrapping.iter().chain(&head[2..]).chain(part.iter().rev()).chain(tail);
        parts.push(words.map(|it| it.to_vec()).collect());
    }
    parts
}

fn take_line<'a>(reply: &mut &'a [u8]) -> Option<&'a [u8]> {
    Some(reply.split_off(..=memchr::memchr(b'\n', reply)?)?.trim_ascii_end())
}

/// Takes one value, and adds the strings and scores that it is made of.
fn take_strings<'a>(reply: &mut &'a [u8], strings: &mut Vec<&'a [u8]>) -> Option<()> {
    let mut left = 1_usize;
    while left > 0 {
        let (&kind, text) = take_line(reply)?.split_first()?;
        let length = integer(text).ok().and_then(|it| usize::try_from(it).ok());
        match (kind, length) {
            (b'$', Some(length)) => strings.push(&reply.split_off(..length + 2)?[..length]),
            (b',', _) => strings.push(text),
            (b'*', Some(length)) => left = left.checked_add(length)?,
            _ => {}
        }
        left -= 1;
    }
    Some(())
}

/// `PUTBACK` from a client.
pub fn refuse(_: &mut Call, _: &Words) -> Result {
    fail("ERR PUTBACK is only for servers")
}

/// Carries out one of an [`Inverse`]'s commands, as a request.
pub fn put_back(call: &mut Call, context: &Context, words: &Words, receipt: Receipt) {
    let [_, key, name, rest @ ..] = words else {
        return drop(call.atomically(context, |call| refuse(call, words)));
    };
    // Its own edits end no loan, since it may be refused and come again.
    let mut loans = std::mem::take(&mut call.loans);
    let (pop, name_of_loan, version) = (receipt.pop(), name_of_key(key), call.keys.version());
    let outcome = call.atomically(context, |call| {
        call.require_owner()?;
        let has_lapsed = |loan: &Loan| match call.keys.get(key) {
            Some(entry) => entry.is_due(context.expired_before_ms),
            None => loan.has_lapsed(context.expired_before_ms),
        };
        let is_wanted = |words: &&Words| match words {
            [_, member] => loans.covering(name_of_member(key, member), pop).is_some(),
            _ => false,
        };
        let arguments = match (*name, rest) {
            (b"ZADD", [option, pairs @ ..]) => [*option]
                .into_iter()
                .chain(pairs.chunks(2).filter(is_wanted).flatten().copied())
                .collect(),
            _ => rest.to_vec(),
        };
        let is_any = *name != b"ZADD" || arguments.len() > 1;
        match loans.covering(name_of_loan, pop).filter(|it| is_any && !has_lapsed(it)) {
            Some(loan) => restore(call, &[&[*name, key], &arguments[..]].concat(), receipt, loan),
            None => {
                fail("ERR the owner cannot rule out that it has been deleted or replaced since")
            }
        }
    });
    if outcome.is_ok()
        && call.keys.version() > version
        && name.ends_with(b"PUSH")
        && let Some(mut loan) = loans.covering(name_of_loan, pop).cloned()
    {
        loan.note_return(usize::from(*name == b"RPUSH"), pop, rest.len());
        loans.put(name_of_loan, loan);
    }
    call.loans = loans;
}

fn restore(call: &mut Call, words: &Words, receipt: Receipt, loan: &Loan) -> Result {
    let (command, key, bytes) = (Command::resolve(words)?, words[1], call.keys.bytes());
    let is_new = call.keys.get(key).is_none();
    // Elements go behind any that were popped earlier from the same end, and are back already.
    let depth = |end: usize| loan.depth(end, receipt.pop());
    call.announce(command.event);
    match command.name {
        "lpush" => push(call, words, End::Front, depth(0))?,
        "rpush" => push(call, words, End::Back, depth(1))?,
        "zadd" | "xclaim" => (command.handler)(call, words)?,
        _ => return refuse(call, words),
    }
    if command.name == "xclaim" {
        groups::rewind(call, key, words[2])?;
    }
    call.announce("");
    if is_new && loan.deadline_ms.is_some() && call.keys.get(key).is_some() {
        call.edit(Edit::Deadline { key, deadline_ms: loan.deadline_ms })?;
        call.expire_if_due(key)?;
    }
    call.delivery_bytes = call.keys.bytes().saturating_sub(bytes);
    Ok(())
}

fn push(call: &mut Call, words: &Words, end: End, depth: usize) -> Result {
    let (key, len) = (words[1], call.keys.collection(words[1], Kind::List)?.len());
    let depth = depth.min(len);
    for (pushed, &element) in words[2..].iter().enumerate() {
        let rank = if end == End::Front { depth } else { len + pushed - depth };
        call.edit(Edit::Insert { key, rank, element })?;
    }
    call.reply.integer(len + words.len() - 2);
    Ok(())
}
