//! What subscribers and tracking clients are told of a decision.

use std::ops::Range;

use minicbor::{Decode, Decoder, Encode};

use super::edit::{Edit, PieceChange};
use super::{FormatError, decision};

/// What some consecutive edits do not say of themselves. Most writes of strings need none.
#[derive(Clone, Default, Encode, Decode)]
pub struct Cause<'a> {
    /// The decision's first is 0.
    #[n(0)]
    pub edits: Range<u64>,
    /// The one keyspace event of them all, which are then for one key. If it is empty, each has its own.
    #[b(1)]
    pub event: &'a str,
    #[n(2)]
    pub author: Option<u64>,
}

/// What subscribers and tracking clients may need to be told of a decision.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Effect<'a> {
    /// A key was written or removed, or had its deadline changed.
    Changed {
        /// Which one.
        key: &'a [u8],
        /// Redis's name for the keyspace event, or [`NO_EVENT`].
        event: &'a str,
        /// The request's [`Context::author`](crate::Context::author). An expiry has none.
        author: Option<u64>,
    },
    /// Every key was deleted.
    Flushed,
    /// A piece has been given away, so another group tells of its next changes.
    Given,
    /// A message was published.
    Published {
        /// Where to.
        channel: &'a [u8],
        /// What it said.
        message: &'a [u8],
        /// Whether it came from `SPUBLISH`.
        is_sharded: bool,
    },
}

/// The event of a change for which Redis has none, such as the delivery of a stream's entry.
pub const NO_EVENT: &str = "-";
/// The event of a key that was deleted to make room.
pub const EVICTED: &str = "evicted";

/// How many keys a decision evicts.
pub fn evictions(decision: &[u8]) -> usize {
    let mut causes = Decoder::new(decision::causes(decision).unwrap_or_default());
    std::iter::from_fn(|| causes.decode::<Cause>().ok()).filter(|it| it.event == EVICTED).count()
}

/// The letter that stands for a keyspace event in `notify-keyspace-events`.
pub fn event_class(event: &[u8]) -> u8 {
    match event {
        b"expired" => b'x',
        b"evicted" => b'e',
        b"set" | b"setrange" | b"setbit" | b"append" | b"incrby" | b"incrbyfloat" => b'$',
        b"rpush" | b"rpop" => b'l',
        [b'x', ..] => b't',
        [kind @ (b'l' | b's' | b'h' | b'z'), ..] => *kind,
        _ => b'g',
    }
}

/// Hands over a decision's effects in order. It needs no engine, so a server outside the group can use it too.
///
/// # Errors
///
/// If the decision cannot be read. It does not fail for one that [`Engine::apply`](crate::Engine::apply) took.
pub fn effects<'a>(
    decision: &'a [u8],
    mut tell: impl FnMut(Effect<'a>),
) -> Result<(), FormatError> {
    let (mut causes, mut latest) = (Decoder::new(decision::causes(decision)?), Cause::default());
    let (mut numbers, mut is_told) = (0.., false);
    decision::read(decision, |_, edits| {
        for (edit, number) in edits.iter().zip(&mut numbers) {
            if number >= latest.edits.end {
                // A cause that cannot be read leaves each edit its own event.
                let last = || Cause { edits: u64::MAX..u64::MAX, ..Cause::default() };
                (latest, is_told) = (causes.decode().unwrap_or_else(|_| last()), false);
            }
            let has_cause = latest.edits.contains(&number) && !matches!(edit, Edit::Expire { .. });
            let (event, author) =
                if has_cause { (latest.event, latest.author) } else { ("", None) };
            match edit.key().filter(|_| !event.is_empty()) {
                None => own_effects(edit, author, &mut tell),
                Some(key) => {
                    if !std::mem::replace(&mut is_told, true) {
                        tell(Effect::Changed { key, event, author });
                    }
                    let is_last = number + 1 == latest.edits.end;
                    if is_last && matches!(edit, Edit::Delete { .. }) && event != EVICTED {
                        own_effects(edit, author, &mut tell);
                    }
                }
            }
        }
        Ok(())
    })
}

fn own_effects<'a>(edit: &Edit<'a>, author: Option<u64>, tell: &mut impl FnMut(Effect<'a>)) {
    let mut changed = |key, event| tell(Effect::Changed { key, event, author });
    match *edit {
        Edit::Set { key, deadline_ms, .. } => {
            changed(key, "set");
            deadline_ms.inspect(|_| changed(key, "expire"));
        }
        Edit::Rename { from, to } => {
            changed(from, "rename_from");
            changed(to, "rename_to");
        }
        Edit::Copy { to, .. } => changed(to, "copy_to"),
        Edit::Patch { key, .. } => changed(key, "setrange"),
        Edit::Delete { key } => changed(key, "del"),
        Edit::Expire { key } => changed(key, "expired"),
        Edit::Deadline { key, deadline_ms: Some(_) } => changed(key, "expire"),
        Edit::Deadline { key, deadline_ms: None } => changed(key, "persist"),
        // Commands give the rest a cause.
        Edit::PutField { key, .. } => changed(key, "hset"),
        Edit::PutMember { key, .. } => changed(key, "sadd"),
        Edit::PutScore { key, .. } => changed(key, "zadd"),
        Edit::Insert { key, .. } => changed(key, "linsert"),
        Edit::PutRecord { key, .. } => changed(key, "xadd"),
        Edit::Remove { key, .. } => changed(key, "srem"),
        Edit::RemoveRange { key, .. } => changed(key, "lrem"),
        Edit::Flush | Edit::Piece { change: PieceChange::Flush, .. } => tell(Effect::Flushed),
        Edit::Piece { change: PieceChange::Hide, .. } => tell(Effect::Given),
        Edit::Publish { channel, message, is_sharded } => {
            tell(Effect::Published { channel, message, is_sharded })
        }
        Edit::LoadScript { .. } | Edit::FlushScripts => {}
        Edit::Piece { .. } | Edit::Cut { .. } | Edit::Hidden { .. } | Edit::Note { .. } => {}
    }
}
