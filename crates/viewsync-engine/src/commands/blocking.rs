//! Commands that wait for something to take or to read.
//!
//! The engine never waits. In a script or a transaction such a command answers nil, as in Redis. By itself it answers
//! [`WAIT`], which is not for the client: the router keeps the command as a [`Wait`], and sends it again later.

use std::time::Duration;

use super::arguments::End;
use super::putting_back::Inverse;
use super::streams::reading::Read;
use super::{Command, Words, lists, pops};
use crate::call::Call;
use crate::data::Kind;
use crate::data::stream::Id;
use crate::error::{Result, fail};
use crate::format::effects::NO_EVENT;
use crate::reply::Reply;
use crate::text::number::{float, integer};

/// For `XREAD`, it goes on with the ID that has been reached in each stream.
const WAIT: &[u8] = b"+WAIT";
/// Redis refuses a timeout that would overflow its clock.
const LONGEST_MS: i64 = i64::MAX - (1 << 42);

/// How a command waits.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Blocking {
    /// For any of its keys to exist. Its timeout is its last word.
    Pop,
    /// Likewise, but its timeout is its first argument.
    CountedPop,
    /// For its first key.
    Move,
    /// For entries, if it has `BLOCK`.
    Read,
}

/// A command that is to be sent until it gets something, or its time is up.
pub struct Wait {
    /// `None` is for ever.
    pub timeout: Option<Duration>,
    /// What it gets will be in one of these.
    pub keys: Vec<Vec<u8>>,
    /// Those that wait for one key and have the same name here take from each other. With `None` it takes nothing.
    pub rivals: Option<Vec<u8>>,
    /// The command.
    pub words: Vec<Vec<u8>>,
    /// A read, whose reply [is empty](Wait::note_reply) if the command would still get nothing. It asks just what
    /// the command does, and remembers nothing that another client can change.
    pub probe: Vec<Vec<u8>>,
    /// The command that puts back what it takes, if that is then nowhere else.
    inverse: Option<Inverse>,
}

impl Wait {
    /// `None` if this [resolved](Command::resolve) command is answered at once, if only with an error.
    pub fn of(command: &Command, words: &Words) -> Option<Wait> {
        let (blocking, mut keys) = (command.blocking?, command.keys(words).map(Vec::from));
        let exists = |timeout| (timeout, Some(&b""[..]), vec![&b"EXISTS"[..]], &[][..]);
        let (timeout, rivals, probe, ids) = match blocking {
            Blocking::Read => match Read::parse(words).ok()? {
                Read { timeout, group: Some((group, _)), .. } => {
                    (timeout?, Some(group), vec![b"XUNREAD", group], &[][..])
                }
                Read { timeout, ids, .. } => {
                    let probe: &Words = &[b"XREAD", b"COUNT", b"1", b"BLOCK", b"0", b"STREAMS"];
                    (timeout?, None, probe.into(), ids)
                }
            },
            Blocking::CountedPop => exists(timeout_in_seconds(words[1]).ok()?),
            _ => exists(timeout_in_seconds(words.last()?).ok()?),
        };
        let keys = match blocking {
            Blocking::Move => Vec::from_iter(keys.next()),
            _ => Vec::from_iter(keys),
        };
        let probe =
            probe.iter().copied().chain(keys.iter().map(Vec::as_slice)).chain(ids.iter().copied());
        Some(Wait {
            inverse: Inverse::of(command, words),
            timeout: Some(timeout).filter(|it| !it.is_zero()),
            probe: probe.map(Vec::from).collect(),
            words: words.iter().copied().map(Vec::from).collect(),
            keys,
            rivals: rivals.map(Vec::from),
        })
    }

    /// Takes the reply to the command or to its probe, and says whether there was nothing. From then on, `$` is the ID
    /// that it was at first.
    pub fn note_reply(&mut self, reply: &[u8]) -> bool {
        let Some(ids) = reply.strip_prefix(WAIT) else { return reply == b":0\r\n" };
        let ids = ids.trim_ascii_end().rsplit(|it| *it == b' ').filter(|it| !it.is_empty());
        for words in [&mut self.words, &mut self.probe] {
            words.iter_mut().rev().zip(ids.clone()).for_each(|(word, id)| id.clone_into(word));
        }
        true
    }

    /// Whether what it takes is then only in its reply.
    pub fn pops(&self) -> bool {
        self.inverse.is_some()
    }

    /// The commands that [put back](crate::Engine::put_back) what this reply to a [pop](Wait::pops) has. They are to be
    /// sent one at a time, from the last to the first.
    pub fn undoing(&self, reply: &[u8]) -> Vec<Vec<Vec<u8>>> {
        let words = Vec::from_iter(self.words.iter().map(Vec::as_slice));
        self.inverse.and_then(|it| it.commands(&words, reply)).unwrap_or_default()
    }

    /// Whether a change with this event can give it something, or an error. It errs only towards yes.
    pub fn may_end_on(event: &str) -> bool {
        !matches!(event, NO_EVENT | "lpop" | "rpop" | "zpopmin" | "zpopmax" | "xdel" | "xtrim")
    }
}

fn timeout_in_seconds(word: &[u8]) -> Result<Duration> {
    let seconds = float(word).or(fail("ERR timeout is not a float or out of range"))?;
    timeout((seconds * 1000.0).ceil() as i64)
}

pub fn timeout_in_ms(word: &[u8]) -> Result<Duration> {
    timeout(integer(word).or(fail("ERR timeout is not an integer or out of range"))?)
}

fn timeout(ms: i64) -> Result<Duration> {
    match ms {
        ..0 => fail("ERR timeout is negative"),
        LONGEST_MS.. => fail("ERR timeout is out of range"),
        _ => Ok(Duration::from_millis(ms as u64)),
    }
}

/// Answers a command that has found nothing.
pub fn find_nothing(call: &mut Call, ids: &[Id], nil: fn(&mut Reply)) {
    if !call.may_wait {
        return nil(&mut call.reply);
    }
    let out = &mut call.reply.bytes;
    out.extend_from_slice(WAIT);
    for id in ids {
        out.push(b' ');
        out.extend_from_slice(&id.text());
    }
    out.extend_from_slice(b"\r\n");
}

pub fn pop(call: &mut Call, words: &Words, kind: Kind, end: End) -> Result {
    timeout_in_seconds(words[words.len() - 1])?;
    if !pops::pop_first(call, &words[1..words.len() - 1], kind, end)? {
        find_nothing(call, &[], Reply::null_array);
    }
    Ok(())
}

pub fn mpop(call: &mut Call, words: &Words, kind: Kind) -> Result {
    let pop = pops::MultiPop::parse(&words[2..], kind)?;
    timeout_in_seconds(words[1])?;
    if !pop.run(call)? {
        find_nothing(call, &[], Reply::null_array);
    }
    Ok(())
}

pub fn shift(call: &mut Call, words: &Words, from: End, to: End) -> Result {
    timeout_in_seconds(words[words.len() - 1])?;
    if call.keys.get(words[1]).is_some() {
        return lists::shift(call, words, from, to);
    }
    find_nothing(call, &[], Reply::null);
    Ok(())
}

pub fn lmove(call: &mut Call, words: &Words) -> Result {
    shift(call, words, lists::side(words[3])?, lists::side(words[4])?)
}
