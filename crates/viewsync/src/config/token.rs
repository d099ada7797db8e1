//! The shared secrets of clients and operators.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use subtle::ConstantTimeEq;

use super::error::ConfigError;

/// A secret that a client or an operator must present. It is never printed.
#[derive(Clone)]
pub struct Token(Arc<str>);

impl Token {
    /// Reads a token from a file, ignoring white space around it.
    pub fn load(path: &Path) -> Result<Token, ConfigError> {
        let problem = match std::fs::read_to_string(path) {
            Ok(text) if !text.trim().is_empty() => return Ok(Token(text.trim().into())),
            Ok(_) => "the token file is empty: put a long random string in it".to_owned(),
            Err(error) => format!("the token file cannot be read: {error}"),
        };
        Err(ConfigError::new(problem).in_file(path))
    }

    /// Whether this is the secret. The time taken does not show how much of it was right.
    pub fn matches(&self, offered: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(offered).into()
    }

    /// Sixteen bits of a hash, which tell two tokens apart. They are of no use in guessing a long random
    /// token, but would pick a weak one from a list, so only operators are shown them.
    pub fn checksum(&self) -> u16 {
        let hash = ring::digest::digest(&ring::digest::SHA256, self.0.as_bytes());
        u16::from_be_bytes([hash.as_ref()[0], hash.as_ref()[1]])
    }

    /// The secret itself, for presenting it.
    pub fn reveal(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}
