//! Splitting an inline command into words, exactly as Redis does.
//!
//! Refill files are in this form, so a line that meant anything else here would set the wrong key.
//! `tests/cache-like-redis.sh` compares it with a real Redis.

use bytes::Bytes;

use crate::wire::ProtocolError;

const UNBALANCED: ProtocolError = ProtocolError("unbalanced quotes in request");

pub(crate) fn split(mut line: &[u8]) -> Result<Vec<Bytes>, ProtocolError> {
    // Redis never finds the end of such a line.
    if line.contains(&0) {
        return Err(ProtocolError("zero byte in an inline command: is the file in UTF-16?"));
    }
    let mut words = Vec::new();
    while let Some(start) = line.iter().position(|&byte| !is_space(byte)) {
        let word;
        (word, line) = first_word(&line[start..])?;
        words.push(word.into());
    }
    Ok(words)
}

/// A vertical tab and a form feed separate words, although they do not end an unquoted one.
fn is_space(byte: u8) -> bool {
    byte.is_ascii_whitespace() || byte == 0x0b
}

/// A word is an unquoted part and then a quoted part, of which either may be missing.
fn first_word(text: &[u8]) -> Result<(Vec<u8>, &[u8]), ProtocolError> {
    let end = text.iter().position(|byte| b" \t\r\"'".contains(byte)).unwrap_or(text.len());
    let (mut word, rest) = (text[..end].to_vec(), &text[end..]);
    let Some((&quote @ (b'"' | b'\''), mut rest)) = rest.split_first() else {
        return Ok((word, rest));
    };
    while rest.first() != Some(&quote) {
        let byte;
        (byte, rest) = first_quoted_byte(rest, quote).ok_or(UNBALANCED)?;
        word.push(byte);
    }
    match rest.get(1) {
        Some(&next) if !is_space(next) => Err(UNBALANCED),
        _ => Ok((word, &rest[1..])),
    }
}

fn first_quoted_byte(text: &[u8], quote: u8) -> Option<(u8, &[u8])> {
    let hex = |digit: &u8| char::from(*digit).to_digit(16).map(|value| value as u8);
    Some(match (quote, text) {
        (b'"', [b'\\', b'x', high, low, rest @ ..]) if hex(high).and(hex(low)).is_some() => {
            (hex(high)? << 4 | hex(low)?, rest)
        }
        (b'"', [b'\\', letter, rest @ ..]) => (escaped(*letter), rest),
        (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
        (_, [byte, rest @ ..]) => (*byte, rest),
        (_, []) => return None,
    })
}

fn escaped(letter: u8) -> u8 {
    match letter {
        b'a' => 0x07,
        b'b' => 0x08,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        other => other,
    }
}
