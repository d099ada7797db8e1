//! The commands: what the table says of each, and how a request is matched to it.

mod algebra;
mod arguments;
mod bits;
mod blocking;
mod counters;
mod dump;
mod expiry;
mod hashes;
mod keys;
mod lists;
mod pops;
mod putting_back;
mod ranges;
mod sampling;
mod scan;
mod scripts;
mod server;
mod sets;
mod sorted;
mod streams;
mod strings;
mod table;

use std::sync::LazyLock;

pub use self::blocking::Wait;
pub use self::expiry::takes_the_time;
pub use self::putting_back::{Receipt, put_back};
pub use self::scan::prefix_of_keys;
pub use self::scripts::parse_digest;
use hashbrown::HashMap;
pub use table::COMMANDS;

use crate::call::Call;
use crate::error::{Error, Result, quoted};
use crate::limits::{KEY_TOO_LARGE, MAX_KEY_BYTES, MAX_VALUE_BYTES, VALUE_TOO_LARGE};
use crate::text::number::integer;

/// A command's name, and then its arguments.
pub type Words<'a> = [&'a [u8]];

/// It may rely on the table's arity. It makes no edit before it has found every error, other than a refusal.
type Handler = fn(&mut Call, &Words) -> Result;

/// One row of [the table](COMMANDS). The public fields are what `COMMAND INFO` and `COMMAND DOCS` need.
#[derive(Debug, Clone, Copy)]
pub struct Command {
    /// In lower case.
    pub name: &'static str,
    /// As in Redis, and counting the name: `n` means exactly that many words, and `-n` at least that many.
    pub arity: i64,
    /// The arguments, for a person.
    pub syntax: &'static str,
    /// What it does, in a few words.
    pub summary: &'static str,
    /// Whether it may change something. Any other command is safe to send twice.
    pub writes: bool,
    /// The first key, the last and the step, counting the name as 0 and the last word as -1. All are 0 if no
    /// key has a fixed place.
    pub fixed_keys: [i64; 3],
    /// Where a router must send it.
    pub route: Route,
    movable_keys: Option<MovableKeys>,
    pub(crate) blocking: Option<blocking::Blocking>,
    /// A script cannot call it, and its arguments may be larger than a value.
    pub(crate) is_scripting: bool,
    /// Its keyspace event, unless its handler [announces](Call::announce) that, or each edit has its own.
    pub(crate) event: &'static str,
    pub(crate) handler: Handler,
}

/// Where the keys are that have no fixed place.
#[derive(Debug, Clone, Copy)]
enum MovableKeys {
    /// After the word that counts them, and so many words apart.
    Counted { at: usize, step: usize },
    /// After `STREAMS`.
    OfStreams,
}

/// Which groups a command concerns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Route {
    /// The group of its keys, or any group if it has none. Keys of several groups get [`CROSS_SLOT`](crate::CROSS_SLOT).
    OneGroup,
    /// As `OneGroup`, but if its keys are in several groups, each may be sent its own, and the replies joined.
    EachKey,
    /// Every group, each of which answers for itself alone.
    EveryGroup,
    /// The group that carries the channel which is its first argument.
    Channel,
    /// None. The connection keeps the state, and calls [`Engine::watch`](crate::Engine::watch) and
    /// [`Engine::transact`](crate::Engine::transact).
    Connection,
}

/// A name in lower case, as one number, which is quicker to hash and compare. No command's is too long for that.
fn packed(name: &[u8]) -> u128 {
    let bytes = name.iter().take(size_of::<u128>());
    bytes.fold(0, |all, byte| all << 8 | u128::from(byte.to_ascii_lowercase()))
}

fn has_arity(words: usize, arity: i64) -> bool {
    words as i64 == arity || (arity < 0 && words as i64 >= -arity)
}

impl Command {
    /// Whether it lists, counts or flushes keys that it does not name.
    pub fn is_listing(&self) -> bool {
        self.route == Route::EveryGroup && self.name != "script"
    }

    /// The command with this name, in any case.
    pub fn named(name: &[u8]) -> Option<&'static Command> {
        static BY_NAME: LazyLock<HashMap<u128, &Command>> =
            LazyLock::new(|| COMMANDS.iter().map(|it| (packed(it.name.as_bytes()), it)).collect());
        BY_NAME.get(&packed(name)).copied().filter(|it| it.name.len() == name.len())
    }

    /// Finds the command for a name and its arguments, with every check that needs no data.
    ///
    /// # Errors
    ///
    /// If it is not supported, has the wrong number of arguments, or has a key or a value that is too large.
    pub fn resolve(words: &[impl AsRef<[u8]>]) -> Result<&'static Command> {
        let name = words.first().map_or(&b""[..], AsRef::as_ref);
        // Redisson resends for ever if it is told "ERR unknown command".
        let command = Command::named(name)
            .ok_or_else(|| format!("ERR unsupported command '{}'", quoted(name)))?;
        if !command.takes(words.len()) {
            return Err(Error::arity(command.name));
        }
        command.check_sizes(words)?;
        Ok(command)
    }

    pub(crate) fn takes(&self, words: usize) -> bool {
        has_arity(words, self.arity)
    }

    pub(crate) fn check_sizes(&self, words: &[impl AsRef<[u8]>]) -> Result {
        match words.iter().map(|word| word.as_ref().len()).max().unwrap_or(0) {
            ..=MAX_KEY_BYTES => Ok(()),
            _ if self.keys(words).any(|key| key.len() > MAX_KEY_BYTES) => Err(KEY_TOO_LARGE),
            // A payload holds a whole collection, whose members are measured as it is read.
            _ if self.is_scripting || matches!(self.name, "restore" | "xload") => Ok(()),
            longest if longest > MAX_VALUE_BYTES => Err(VALUE_TOO_LARGE),
            _ => Ok(()),
        }
    }

    /// The keys among a name and its arguments. A count of keys that is wrong gives none, and then an error
    /// from whichever group runs the command.
    pub fn keys<'a, W: AsRef<[u8]>>(
        &self,
        words: &'a [W],
    ) -> impl Iterator<Item = &'a [u8]> + use<'a, W> {
        let [first, last, step] = self.fixed_keys;
        let last = if last < 0 { words.len() as i64 + last } else { last };
        let fixed = words.get(first as usize..(last + 1) as usize).filter(|_| first > 0);
        let counted = self.movable_keys.and_then(|keys| {
            let MovableKeys::Counted { at, step } = keys else {
                return Some(streams::reading::keys(words)?.iter().step_by(1));
            };
            let count = integer(words.get(at)?.as_ref()).ok()?;
            let len = usize::try_from(count).ok()?.checked_mul(step)?;
            Some(words[at + 1..].get(..len)?.iter().step_by(step))
        });
        let fixed = fixed.unwrap_or_default().iter().step_by(step.max(1) as usize);
        fixed.chain(counted.into_iter().flatten()).map(AsRef::as_ref)
    }

    /// Whether a command is all but sure to [need the owner](crate::Engine::take_need_of_owner), whatever the data
    /// is. Nothing but speed depends on it.
    pub fn always_needs_owner(&self, words: &Words) -> bool {
        match self.name {
            "set" => !words[3..].iter().any(|it| strings::is_condition(it)),
            "setex" | "psetex" | "mset" | "getset" | "append" | "setrange" | "incr" | "decr"
            | "incrby" | "decrby" | "incrbyfloat" | "hset" | "hmset" | "hincrby" | "zincrby"
            | "lpush" | "rpush" | "publish" | "spublish" | "script" | "time" | "xadd"
            | "voidstamps" | "xreadgroup" | "xclaim" | "xautoclaim" => true,
            _ => false,
        }
    }

    /// Redis's flags, for `COMMAND INFO`.
    pub const fn flags(&self) -> &'static [&'static str] {
        match (self.writes, self.movable_keys.is_some()) {
            (true, false) => &["write"],
            (true, true) => &["write", "movablekeys"],
            (false, false) => &["readonly"],
            (false, true) => &["readonly", "movablekeys"],
        }
    }
}

#[test]
fn every_name_is_packed_whole() {
    assert!(COMMANDS.iter().all(|it| it.name.len() <= size_of::<u128>()));
}
