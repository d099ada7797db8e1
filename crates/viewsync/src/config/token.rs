//! The shared secrets of clients and operators.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use ring::hmac;
use subtle::ConstantTimeEq;
use viewsync_proto::Name;

use super::error::ConfigError;

/// A secret that a client or an operator must present. It is never printed.
#[derive(Clone)]
pub struct Token(Arc<str>);

impl Token {
    /// Reads a token from a file, ignoring white space around it and a byte order mark.
    pub fn load(path: &Path) -> Result<Token, ConfigError> {
        let text = std::fs::read_to_string(path);
        let problem = match text.as_ref().map(|text| text.trim_start_matches('\u{feff}').trim()) {
            Ok(token) if !token.is_empty() => return Ok(Token(token.into())),
            Ok(_) => "the token file is empty: put a long random string in it".to_owned(),
            Err(error) => format!("the token file cannot be read: {error}"),
        };
        Err(ConfigError::new(problem).in_file(path))
    }

    /// Whether this is the secret. The time taken does not show how much of it was right.
    pub fn matches(&self, offered: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(offered).into()
    }

    /// An HMAC of the cluster's name under this token, in hexadecimal. It tells any two tokens apart, and opens no
    /// port. It is of no use in guessing a long random token, but would pick a weak one from a list, so only
    /// operators are shown it.
    pub fn checksum(&self, cluster: &Name) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        let tag = hmac::sign(&key, format!("the token of viewsync cluster {cluster}").as_bytes());
        tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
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
