//! Reading commands off the wire, in whatever pieces they arrive.

use bytes::{Buf, Bytes, BytesMut};

use crate::inline;
use crate::wire::{self, ProtocolError, put_bulk, put_line};

/// What an argument costs beyond its bytes, so that a flood of empty ones is not free.
const ARGUMENT_OVERHEAD: usize = 64;

// Lengths beyond these are taken for garbage, and not for a command that is worth skipping.
const MAX_DECLARED_BYTES: usize = 512 << 20;
const MAX_DECLARED_ARGUMENTS: usize = 1 << 20;

/// Windows puts this at the head of a text file. Redis would take it for part of a command's name.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

const LONGEST_NAME: usize = 64;

/// The error for input that ends [inside a command](RequestParser::is_inside_a_command).
pub const CUT_SHORT: &str =
    "ERR the input ended inside a command, which had no effect: end every line with a newline";

/// What a client sent.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Request {
    /// A command's name and then its arguments. Each has its own allocation, so keeping one does
    /// not keep a read buffer alive.
    Command(Vec<Bytes>),
    /// A command beyond the limit. It is reported as soon as that and its name are known; its rest is skipped.
    TooLarge,
}

/// Parses commands, both arrays of bulk strings and inline ones. It consumes input as it goes, and
/// allocates only for bytes that have arrived.
#[derive(Debug, Default)]
pub struct RequestParser {
    refused_name: Bytes,
    state: State,
    words: Vec<Bytes>,
    word: Vec<u8>,
    words_left: usize,
    size: usize,
    skipping: bool,
}

#[derive(Debug, Default, Clone, Copy)]
enum State {
    #[default]
    Start,
    Length,
    Body(usize),
    BodyEnd,
}

impl RequestParser {
    /// Takes bytes off the front of `input` until they complete a request or run out.
    ///
    /// # Errors
    ///
    /// If the bytes are not a command. The parser is of no further use.
    pub fn parse(
        &mut self,
        input: &mut BytesMut,
        max_bytes: usize,
    ) -> Result<Option<Request>, ProtocolError> {
        loop {
            let request = match self.state {
                State::Start | State::Length => {
                    let Some((_, used)) = wire::line(input)? else { return Ok(None) };
                    let line = &input[..used];
                    let request = match self.state {
                        State::Start => self.start(line, max_bytes)?,
                        _ => self.start_word(line, max_bytes)?,
                    };
                    input.advance(used);
                    request
                }
                State::Body(left) => {
                    let here = left.min(input.len());
                    if !self.skipping {
                        if self.word.capacity() - self.word.len() < here {
                            // Doubles, but never beyond the declared length.
                            self.word.reserve_exact(self.word.len().clamp(here, left));
                        }
                        self.word.extend_from_slice(&input[..here]);
                    }
                    input.advance(here);
                    if here < left {
                        self.state = State::Body(left - here);
                        return Ok(None);
                    }
                    self.state = State::BodyEnd;
                    None
                }
                State::BodyEnd => match input[..] {
                    [] | [b'\r'] => return Ok(None),
                    [b'\r', b'\n', ..] => {
                        input.advance(2);
                        self.finish_word()
                    }
                    _ => return Err(ProtocolError("bulk string longer than declared")),
                },
            };
            if request.is_some() {
                return Ok(request);
            }
        }
    }

    /// Whether the next byte begins a command, so that [`split_command`] may be tried first.
    pub fn is_between_commands(&self) -> bool {
        matches!(self.state, State::Start)
    }

    /// The size of as much of the unfinished command as has arrived.
    pub fn held_bytes(&self) -> usize {
        match self.state {
            _ if self.skipping => 0,
            State::Body(left) => self.size - left,
            _ => self.size,
        }
    }

    /// The name of the latest array that was [too large](Request::TooLarge), unless that is too long itself.
    pub fn refused_name(&self) -> Bytes {
        self.refused_name.clone()
    }

    /// Whether a command has begun, given what [`RequestParser::parse`] has left of the input.
    pub fn is_inside_a_command(&self, input: &[u8]) -> bool {
        !self.skipping && (self.words_left > 0 || !input.trim_ascii().is_empty())
    }

    fn start(&mut self, line: &[u8], max_bytes: usize) -> Result<Option<Request>, ProtocolError> {
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        let Some(digits) = line.strip_prefix(b"*") else {
            let words = inline::split(&line[..line.len() - 1])?;
            return Ok(match size_of_command(&words) {
                0 => None,
                size if size > max_bytes => Some(Request::TooLarge),
                _ => Some(Request::Command(words)),
            });
        };
        self.words_left = length(digits)
            .filter(|&count| count <= MAX_DECLARED_ARGUMENTS)
            .ok_or(ProtocolError("invalid multibulk length"))?;
        if self.words_left > 0 {
            self.state = State::Length;
        }
        self.size = (self.words_left * ARGUMENT_OVERHEAD).min(max_bytes.saturating_add(1));
        Ok(None)
    }

    fn start_word(&mut self, line: &[u8], max: usize) -> Result<Option<Request>, ProtocolError> {
        let digits = line.strip_prefix(b"$").ok_or(ProtocolError("expected '$'"))?;
        let length = length(digits)
            .filter(|&length| length <= MAX_DECLARED_BYTES)
            .ok_or(ProtocolError("invalid bulk length"))?;
        self.state = State::Body(length);
        Ok(self.grow(length, max))
    }

    fn grow(&mut self, bytes: usize, max_bytes: usize) -> Option<Request> {
        self.size = self.size.saturating_add(bytes);
        let is_name = self.words.is_empty() && self.words_left > 1 && bytes <= LONGEST_NAME;
        if self.skipping || self.size <= max_bytes || is_name {
            return None;
        }
        self.skipping = true;
        let name = std::mem::take(&mut self.words).into_iter().next();
        self.refused_name = name.filter(|it| it.len() <= LONGEST_NAME).unwrap_or_default();
        Some(Request::TooLarge)
    }

    fn finish_word(&mut self) -> Option<Request> {
        if !self.skipping {
            self.words.push(std::mem::take(&mut self.word).into_boxed_slice().into());
        }
        self.words_left -= 1;
        if self.words_left > 0 {
            self.state = State::Length;
            return None;
        }
        let done = std::mem::take(self);
        (!done.skipping).then_some(Request::Command(done.words))
    }
}

pub(crate) fn size_of_command(words: &[Bytes]) -> usize {
    words.iter().map(|word| word.len() + ARGUMENT_OVERHEAD).sum()
}

/// Takes a command off the front of `input` with no copying, if it is an array and all of it is there.
/// Anything else is for a [`RequestParser`]. `words` is overwritten either way.
pub fn split_command<'a>(input: &mut &'a [u8], words: &mut Vec<&'a [u8]>) -> Option<()> {
    words.clear();
    let (count, mut rest) = split_length(b'*', input).filter(|(count, _)| *count > 0)?;
    for _ in 0..count {
        let word;
        (word, rest) = split_word(rest)?;
        words.push(word);
    }
    *input = rest;
    Some(())
}

fn split_word(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = split_length(b'$', input)?;
    let (word, rest) = rest.split_at_checked(length)?;
    Some((word, rest.strip_prefix(b"\r\n")?))
}

/// Most lengths have one digit or two. The general case was a fifth of the cost of refusing a command.
#[inline]
fn split_length(kind: u8, input: &[u8]) -> Option<(usize, &[u8])> {
    match input.strip_prefix(&[kind])? {
        [ones @ b'0'..=b'9', b'\r', b'\n', rest @ ..] => Some(((ones - b'0').into(), rest)),
        [tens @ b'1'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', rest @ ..] => {
            Some(((10 * (tens - b'0') + (ones - b'0')).into(), rest))
        }
        longer => split_any_length(longer),
    }
}

/// Eight digits are enough for any command that is taken.
fn split_any_length(input: &[u8]) -> Option<(usize, &[u8])> {
    let end = input.iter().take(10).position(|&byte| byte == b'\n')?;
    Some((length(&input[..=end])?, &input[end + 1..]))
}

/// Reads a length and the end of its line. As in Redis, it has no sign and no leading zero.
fn length(line: &[u8]) -> Option<usize> {
    let append = |sum: usize, digit: &u8| {
        sum.checked_mul(10)?.checked_add(char::from(*digit).to_digit(10)? as usize)
    };
    match line.strip_suffix(b"\r\n")? {
        [] | [b'0', _, ..] => None,
        digits => digits.iter().try_fold(0, append),
    }
}

/// Appends a command as a client sends it: its name, then its arguments.
pub fn encode_command(words: &[impl AsRef<[u8]>], out: &mut BytesMut) {
    put_line(out, '*', words.len());
    words.iter().for_each(|word| put_bulk(out, word.as_ref()));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Were they to disagree on where a command ends, part of a value could be run as a command.
    #[test]
    fn skimming_takes_only_what_parsing_would_have() {
        let (mut random, mut skimmed) = (fastrand::Rng::with_seed(1), 0);
        let words = ["set", "set", "ping", "", "*1\r\n$3\r\nset\r\n"];
        for _ in 0..20_000 {
            let mut whole = BytesMut::new();
            for _ in 0..4 {
                let command = (0..random.usize(..4)).map(|_| random.choice(words).unwrap());
                encode_command(&Vec::from_iter(command), &mut whole);
            }
            let at = random.usize(..whole.len());
            whole[at] = random.choice(*b"*$\r\n0129+-x").unwrap();
            whole.truncate(random.usize(..2 * whole.len()));

            let (copy, mut parser) = (whole.clone(), RequestParser::default());
            let (mut rest, mut words) = (&copy[..], Vec::new());
            while split_command(&mut rest, &mut words).is_some() {
                let parsed = parser.parse(&mut whole, 1 << 20);
                assert!(matches!(parsed, Ok(Some(Request::Command(it))) if it == words));
                skimmed += 1;
            }
            assert_eq!(whole, rest);
        }
        assert!(skimmed > 500, "{skimmed}");
    }
}
