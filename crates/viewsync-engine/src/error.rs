//! Errors that are answered to a client.

use std::borrow::Cow;

/// The text of an error reply, which begins with its code.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(Cow<'static, str>);

pub type Result<T = ()> = std::result::Result<T, Error>;

impl Error {
    pub(crate) const fn new(text: &'static str) -> Error {
        Error(Cow::Borrowed(text))
    }

    pub(crate) fn arity(command: &str) -> Error {
        format!("ERR wrong number of arguments for '{command}' command").into()
    }

    /// The text. It may quote what the client sent, line breaks included.
    pub fn text(&self) -> &str {
        &self.0
    }
}

impl From<String> for Error {
    fn from(text: String) -> Error {
        Error(text.into())
    }
}

pub fn fail<T>(text: &'static str) -> Result<T> {
    Err(Error::new(text))
}

/// As much of a client's word as an error should repeat.
pub fn quoted(word: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(128)])
}

pub const WRONG_TYPE: Error =
    Error::new("WRONGTYPE Operation against a key holding the wrong kind of value");
pub const SYNTAX: Error = Error::new("ERR syntax error");
pub const NOT_AN_INTEGER: Error = Error::new("ERR value is not an integer or out of range");
pub const NOT_A_FLOAT: Error = Error::new("ERR value is not a valid float");
pub const NO_SUCH_KEY: Error = Error::new("ERR no such key");

/// For a command, a transaction or a script whose keys are in more than one group.
pub const CROSS_SLOT: Error = Error::new("CROSSSLOT Keys in request don't hash to the same slot");
