//! The shared secrets of clients and operators.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use ring::hmac;
use subtle::ConstantTimeEq;
use viewsync_proto::Name;

use super::error::ConfigError;

/// One line of two must be this long, so that the end of a wrapped secret, or a stray word, is not taken for one.
const LEAST_LINE_BYTES: usize = 16;

/// A secret that a client or an operator must present, or either of two during a change. It is never printed.
#[derive(Clone)]
pub struct Token(Arc<str>);

impl Token {
    /// Reads a file that has a secret on one line, or on each of two. White space around them, blank lines and a
    /// byte order mark are ignored.
    pub fn load(path: &Path) -> Result<Token, ConfigError> {
        let bytes =
            std::fs::read(path).map_err(|it| format!("the token file cannot be read: {it}"));
        let token = bytes.and_then(|it| Ok(Token::parse(&it)?));
        token.map_err(|problem| ConfigError::new(problem).in_file(path))
    }

    fn parse(bytes: &[u8]) -> Result<Token, &'static str> {
        let text = match bytes {
            // As Windows PowerShell writes it.
            [0xff, 0xfe, rest @ ..] => {
                let units = rest.as_chunks().0.iter().map(|it| u16::from_le_bytes(*it));
                char::decode_utf16(units).map(Result::ok).collect()
            }
            _ => str::from_utf8(bytes).ok().map(String::from),
        };
        let text = text.ok_or("the token file is not text: put a long random string in it")?;
        let lines = text.split(['\n', '\r']).map(|it| it.trim_start_matches('\u{feff}').trim());
        let lines = Vec::from_iter(lines.filter(|it| !it.is_empty()));
        let is_odd = |it: &str| it.len() < LEAST_LINE_BYTES || it.contains(char::is_whitespace);
        match lines[..] {
            [] => Err("the token file is empty: put a long random string in it"),
            [_, _, _, ..] => {
                Err("the token file has over two lines: keep one token, or two during a change")
            }
            [one, other] if is_odd(one) || is_odd(other) => Err(
                "each of the token file's two lines would be a token, so give each 16 characters or more, and no space",
            ),
            _ => Ok(Token(lines.join("\n").into())),
        }
    }

    /// All that may be presented. Two lines are also good together, since release 0.3.0 took them for one secret.
    pub fn secrets(&self) -> impl Iterator<Item = &str> {
        self.0.lines().chain(self.0.contains('\n').then_some(&*self.0))
    }

    /// Whether this is one of those. The time taken does not show how much of it was right.
    pub fn matches(&self, offered: &[u8]) -> bool {
        self.secrets().fold(false, |any, it| any | bool::from(it.as_bytes().ct_eq(offered)))
    }

    /// An HMAC of the cluster's name under this token, in hexadecimal. It tells any two tokens apart, and opens no
    /// port. It is of no use in guessing a long random token, but would pick a weak one from a list, so only
    /// operators are shown it.
    pub fn checksum(&self, cluster: &Name) -> String {
        let key = hmac::Key::new(hmac::HMAC_SHA256, self.0.as_bytes());
        let tag = hmac::sign(&key, format!("the token of viewsync cluster {cluster}").as_bytes());
        tag.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
    }

    /// The first secret alone, which is the one to present.
    pub fn first(&self) -> Token {
        Token(self.reveal().into())
    }

    /// The second secret alone, for a server that has already dropped the first.
    pub fn second(&self) -> Option<Token> {
        self.0.lines().nth(1).map(|it| Token(it.into()))
    }

    /// Shows the first secret to somebody who has it too, and to nobody else. Use a challenge only once.
    pub fn prove(&self, challenge: &[u8]) -> [u8; 32] {
        let tag =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.reveal().as_bytes()), challenge);
        tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
    }

    /// The secret that this [proof](Token::prove) was made with, if it is one of these.
    pub fn proved_by(&self, challenge: &[u8], proof: &[u8]) -> Option<Token> {
        let mut each = self.0.lines().map(|it| Token(it.into()));
        each.find(|it| it.prove(challenge)[..].ct_eq(proof).into())
    }

    /// The first secret, for presenting it.
    pub fn reveal(&self) -> &str {
        self.0.lines().next().expect("it is not empty")
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Token(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: &str = "old-0123456789abcdef";
    const NEW: &str = "new-0123456789abcdef";

    #[test]
    fn a_file_as_people_save_it_reads_like_a_clean_one() {
        let utf16 = Vec::from_iter(
            format!("\u{feff}{OLD}\r\n{NEW}\r\n").encode_utf16().flat_map(u16::to_le_bytes),
        );
        let texts = [
            format!("{OLD}\n{NEW}"),
            format!("\u{feff}{OLD}\r\n{NEW}\r\n\r\n"),
            format!("\n {OLD}\t\n\n\u{feff}{NEW} \n"),
        ];
        for bytes in texts.map(String::into_bytes).into_iter().chain([utf16]) {
            let token = Token::parse(&bytes).unwrap();
            assert_eq!(&*token.0, format!("{OLD}\n{NEW}"));
            assert!(token.matches(OLD.as_bytes()) && token.matches(NEW.as_bytes()));
            assert!(!token.matches(b"") && token.reveal() == OLD);
        }
    }

    #[test]
    fn a_comment_or_the_end_of_a_wrapped_secret_is_not_taken_for_a_token() {
        for rest in ["# changed on the first of May", "Zg==", &format!("{NEW}\n{NEW}")] {
            assert!(Token::parse(format!("{OLD}\n{rest}\n").as_bytes()).is_err(), "{rest}");
        }
        assert!(Token::parse(b"a short one\n").unwrap().matches(b"a short one"));
    }
}
