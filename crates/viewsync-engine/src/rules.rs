//! What a named user may do.
//!
//! A router checks what a command names. Only the owner learns what a script calls or a listing finds, so those
//! requests carry the user's rules. Both use the checks here, on the rules as they are sent.

use crate::commands::{Command, Route, Words};
use crate::error::{Error, Result};
use crate::text::glob::{literal_prefix, matches_paying};

const KEY_PATTERN: u8 = b'~';
const CHANNEL_PATTERN: u8 = b'&';
/// To come to a pattern.
const COMPARISONS_PER_PATTERN: usize = 2;
/// The channel of a key's events begins so.
pub const CHANNEL_OF_KEY: &[u8] = b"__keyspace@0__:";
/// That of one kind of event begins so, and its messages are keys.
pub const CHANNEL_OF_EVENT: &[u8] = b"__keyevent@0__:";

/// Whether a channel or a pattern is for keyspace events. Patterns such as `__key*__:*` leave the rest of the name open.
pub fn is_for_events(topic: &[u8]) -> bool {
    topic.starts_with(b"__key")
}

/// The key that a message tells of, if its channel is one for keyspace events.
pub fn key_of_event<'a>(channel: &'a [u8], message: &'a [u8]) -> Option<&'a [u8]> {
    channel
        .strip_prefix(CHANNEL_OF_KEY)
        .or(channel.starts_with(CHANNEL_OF_EVENT).then_some(message))
}

/// Is told of the comparisons as a check makes them, and ends it by an error. The patterns are the operator's,
/// but the names are the client's, so no check has a bound of its own.
pub trait Pay: FnMut(usize) -> Result {}

impl<T: FnMut(usize) -> Result> Pay for T {}

/// A kind of command. Each is one bit of the encoded rules.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Category {
    /// Reading and listing keys, and hearing of their changes.
    Read = 1,
    /// Changing keys.
    Write = 2,
    /// Running and loading scripts. Each command that a script calls is checked too.
    Script = 4,
    /// Publishing and subscribing.
    PubSub = 8,
    /// `FLUSHALL`, `FLUSHDB` and `SCRIPT FLUSH`.
    Flush = 16,
    /// `CONFIG SET`.
    Config = 32,
}

/// A user's rules: a byte of [categories](Category), and then the name and each pattern, after its kind and length.
/// Bytes that are cut short or unknown grant nothing.
#[derive(Debug, Clone, Copy)]
pub struct Rules<'a>(pub &'a [u8]);

impl<'a> Rules<'a> {
    /// The patterns are as for `KEYS`.
    ///
    /// # Panics
    ///
    /// If the name or a pattern is longer than 255 bytes.
    pub fn encode(
        user: &str,
        categories: impl IntoIterator<Item = Category>,
        keys: &[String],
        channels: &[String],
    ) -> Vec<u8> {
        let mut bytes = vec![categories.into_iter().fold(0, |all, it| all | it as u8)];
        let keys = keys.iter().map(|it| (KEY_PATTERN, &it[..]));
        let channels = channels.iter().map(|it| (CHANNEL_PATTERN, &it[..]));
        for (kind, text) in [(0, user)].into_iter().chain(keys).chain(channels) {
            bytes.extend([kind, text.len().try_into().expect("a fleet file limits its length")]);
            bytes.extend(text.bytes());
        }
        bytes
    }

    fn texts(self, wanted: u8) -> impl Iterator<Item = &'a [u8]> {
        let mut rest = self.0.get(1..).unwrap_or_default();
        let all = std::iter::from_fn(move || {
            let (&kind, &length) = (rest.split_off_first()?, rest.split_off_first()?);
            Some((kind, rest.split_off(..length.into())?))
        });
        all.filter_map(move |(kind, text)| (kind == wanted).then_some(text))
    }

    /// The user's name.
    pub fn user(self) -> impl std::fmt::Display + use<'a> {
        self.texts(0).next().unwrap_or_default().escape_ascii()
    }

    /// Whether it may send commands of this kind.
    pub fn allows(self, category: Category) -> bool {
        self.0.first().is_some_and(|it| it & category as u8 != 0)
    }

    fn matches(self, kind: u8, name: &[u8], pay: &mut impl Pay) -> Result<bool> {
        for pattern in self.texts(kind) {
            if matches_paying(pattern, name, |work| pay(COMPARISONS_PER_PATTERN + work))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether this is one of its keys.
    pub fn has_key(self, key: &[u8], pay: &mut impl Pay) -> Result<bool> {
        self.matches(KEY_PATTERN, key, pay)
    }

    /// Whether every key is.
    pub fn has_all_keys(self) -> bool {
        self.texts(KEY_PATTERN).any(|it| it == b"*")
    }

    /// Each of its keys begins with one of these.
    pub(crate) fn key_prefixes(self) -> impl Iterator<Item = Vec<u8>> {
        self.texts(KEY_PATTERN).map(literal_prefix)
    }

    /// Whether this is one of its channels.
    pub fn has_channel(self, channel: &[u8], pay: &mut impl Pay) -> Result<bool> {
        self.matches(CHANNEL_PATTERN, channel, pay)
    }

    /// As in Redis, a subscriber's pattern must be one of the user's own, unless that has every channel.
    pub fn has_channel_pattern(self, pattern: &[u8]) -> bool {
        self.texts(CHANNEL_PATTERN).any(|it| it == b"*" || it == pattern)
    }

    /// Fails with `NOPERM` unless the command of this name is of a kind that it may send.
    pub fn require(self, category: Category, name: &str) -> Result {
        if self.allows(category) { Ok(()) } else { Err(self.refusal(name)) }
    }

    /// The same, for a command that may name any key in its reply.
    pub fn require_all_keys(self, name: &str) -> Result {
        self.require(Category::Read, name)?;
        if self.has_all_keys() { Ok(()) } else { Err(self.refusal(name)) }
    }

    /// Whether the owner must be [given them](crate::Engine::act_as) with this command, which they allow.
    pub fn are_needed_for(self, command: &Command, words: &Words) -> bool {
        match command.name {
            "script" => words[1].eq_ignore_ascii_case(b"load") && !self.allows(Category::Write),
            _ if command.route == Route::EveryGroup && self.has_all_keys() => false,
            _ => command.reaches_unnamed_keys(),
        }
    }

    fn refusal(self, name: &str) -> Error {
        format!("NOPERM User {} has no permissions to run the '{name}' command", self.user()).into()
    }

    /// Fails with `NOPERM` unless it may send this command, which has been [resolved](Command::resolve).
    pub fn check(self, command: &Command, words: &Words, pay: &mut impl Pay) -> Result {
        let name = command.name;
        match command.route {
            _ if command.flushes(words) && name == "script" => {
                self.require(Category::Flush, "script|flush")?
            }
            _ if command.flushes(words) => self.require(Category::Flush, name)?,
            _ if command.is_scripting => self.require(Category::Script, name)?,
            Route::Channel => {
                self.require(Category::PubSub, name)?;
                // Subscribers take such a message for a change of that key.
                let is_allowed = self.has_channel(words[1], pay)?
                    && match key_of_event(words[1], words[2]) {
                        Some(key) => self.allows(Category::Write) && self.has_key(key, pay)?,
                        None => !is_for_events(words[1]),
                    };
                return if is_allowed { Ok(()) } else { Err(NO_CHANNEL) };
            }
            Route::Connection if name != "watch" => {}
            _ if matches!(name, "ping" | "echo" | "time") => {}
            _ if command.writes => self.require(Category::Write, name)?,
            _ => self.require(Category::Read, name)?,
        }
        // A listing and `VOIDSTAMPS` leave out the keys of others. The rest of those for every group cannot.
        if command.route == Route::EveryGroup
            && !command.reaches_unnamed_keys()
            && name != "script"
            && !self.has_all_keys()
        {
            return Err(self.refusal(name));
        }
        command.keys(words).try_for_each(|key| self.has_key(key, pay)?.then_some(()).ok_or(NO_KEY))
    }
}

const NO_KEY: Error = Error::new("NOPERM No permissions to access a key");
/// For a channel that is not the user's.
pub const NO_CHANNEL: Error = Error::new("NOPERM No permissions to access a channel");

impl Command {
    fn reaches_unnamed_keys(&self) -> bool {
        matches!(self.name, "keys" | "scan" | "voidstamps")
            || self.is_scripting && self.route != Route::EveryGroup
    }

    /// Whether it removes all keys, or all scripts.
    pub fn flushes(&self, words: &Words) -> bool {
        match self.name {
            "script" => words[1].eq_ignore_ascii_case(b"flush"),
            name => matches!(name, "flushdb" | "flushall"),
        }
    }
}
