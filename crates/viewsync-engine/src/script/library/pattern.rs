//! Lua's patterns. Lua's own matcher can backtrack for years inside one instruction, so this one counts its steps.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Meter, raise};
use crate::limits::BYTES_PER_STEP;

const MAX_CAPTURES: usize = 32;
/// Each repetition or capture in a pattern takes a frame of the stack.
const MAX_NESTING: usize = 200;

#[derive(Clone)]
pub enum Capture {
    Open(usize),
    Text(Range<usize>),
    /// What `()` gives.
    Position(usize),
}

pub struct Found {
    pub whole: Range<usize>,
    pub captures: SmallVec<[Capture; 4]>,
}

/// The first match that starts at one of these places. A leading `^` is for the caller to take off.
pub fn search(
    text: &[u8],
    pattern: &[u8],
    starts: Range<usize>,
    meter: &mut Meter,
) -> mlua::Result<Option<Found>> {
    let mut matcher = Matcher { text, captures: SmallVec::new(), meter };
    for start in starts {
        if let Some(end) = matcher.attempt(start, pattern, 0)? {
            return Ok(Some(Found { whole: start..end, captures: matcher.captures }));
        }
    }
    Ok(None)
}

/// What one byte may be.
#[derive(Clone, Copy)]
enum Class<'a> {
    Any,
    Literal(u8),
    /// The letter after a `%`.
    Escaped(u8),
    /// What is between the brackets.
    Set(&'a [u8]),
}

impl<'a> Class<'a> {
    /// Takes one off the front of a pattern.
    fn split(pattern: &'a [u8]) -> mlua::Result<(Class<'a>, &'a [u8])> {
        Ok(match pattern {
            [] | [b'%'] => return raise("malformed pattern (ends with '%')"),
            [b'%', letter, rest @ ..] => (Class::Escaped(*letter), rest),
            [b'.', rest @ ..] => (Class::Any, rest),
            [b'[', rest @ ..] => {
                let first = usize::from(rest.starts_with(b"^"));
                let mut end = first;
                loop {
                    match rest.get(end) {
                        None => return raise("malformed pattern (missing ']')"),
                        Some(b']') if end > first => {
                            break (Class::Set(&rest[..end]), &rest[end + 1..]);
                        }
                        Some(b'%') => end += 2,
                        Some(_) => end += 1,
                    }
                }
            }
            [literal, rest @ ..] => (Class::Literal(*literal), rest),
        })
    }

    fn steps(self) -> usize {
        if let Class::Set(set) = self { 1 + set.len() / 8 } else { 1 }
    }

    fn has(self, byte: u8) -> bool {
        match self {
            Class::Any => true,
            Class::Literal(literal) => byte == literal,
            Class::Escaped(letter) => {
                let is_in = match letter.to_ascii_lowercase() {
                    b'a' => byte.is_ascii_alphabetic(),
                    b'c' => byte.is_ascii_control(),
                    b'd' => byte.is_ascii_digit(),
                    b'l' => byte.is_ascii_lowercase(),
                    b'p' => byte.is_ascii_punctuation(),
                    b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
                    b'u' => byte.is_ascii_uppercase(),
                    b'w' => byte.is_ascii_alphanumeric(),
                    b'x' => byte.is_ascii_hexdigit(),
                    b'z' => byte == 0,
                    _ => return byte == letter,
                };
                is_in == letter.is_ascii_lowercase()
            }
            Class::Set(set) => {
                let (is_negated, mut rest) =
                    set.strip_prefix(b"^").map_or((false, set), |rest| (true, rest));
                loop {
                    let (is_in, after) = match rest {
                        [] => return is_negated,
                        [b'%', letter, after @ ..] => (Class::Escaped(*letter).has(byte), after),
                        [low, b'-', high, after @ ..] => ((*low..=*high).contains(&byte), after),
                        [literal, after @ ..] => (*literal == byte, after),
                    };
                    if is_in {
                        return !is_negated;
                    }
                    rest = after;
                }
            }
        }
    }
}

struct Matcher<'a, 'b> {
    text: &'a [u8],
    captures: SmallVec<[Capture; 4]>,
    meter: &'a mut Meter<'b>,
}

/// Where a match ends, if there is one.
type End = mlua::Result<Option<usize>>;

impl Matcher<'_, '_> {
    /// If there is no match, the captures are left as they were.
    fn attempt(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> End {
        if depth > MAX_NESTING {
            return raise("pattern too complex");
        }
        loop {
            self.meter.tick(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok(Some(at).filter(|&at| at == self.text.len())),
                [b'(', b')', rest @ ..] => {
                    return self.open(Capture::Position(at), at, rest, depth);
                }
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return raise("unbalanced pattern"),
                [b'%', b'f', rest @ ..] => {
                    if !rest.starts_with(b"[") {
                        return raise("missing '[' after '%f' in pattern");
                    }
                    let (set, rest) = Class::split(rest)?;
                    self.meter.tick(set.steps())?;
                    let is_in = |at| set.has(self.text.get(at).copied().unwrap_or(0));
                    ((!is_in(at.wrapping_sub(1)) && is_in(at)).then_some(at), rest)
                }
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.same_again(at, *digit)?, rest),
                _ => match Class::split(pattern)? {
                    (class, [b'-', rest @ ..]) => return self.fewest(class, at, rest, depth),
                    (class, [b'*', rest @ ..]) => {
                        return self.most(class, 0, usize::MAX, at, rest, depth);
                    }
                    (class, [b'+', rest @ ..]) => {
                        return self.most(class, 1, usize::MAX, at, rest, depth);
                    }
                    (class, [b'?', rest @ ..]) => return self.most(class, 0, 1, at, rest, depth),
                    (class, rest) => (self.fits(class, at)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn fits(&mut self, class: Class, at: usize) -> mlua::Result<bool> {
        self.meter.tick(class.steps())?;
        Ok(self.text.get(at).is_some_and(|&byte| class.has(byte)))
    }

    fn fewest(&mut self, class: Class, mut at: usize, rest: &[u8], depth: usize) -> End {
        loop {
            let end = self.attempt(at, rest, depth + 1)?;
            if end.is_some() || !self.fits(class, at)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn most(
        &mut self,
        class: Class,
        least: usize,
        limit: usize,
        at: usize,
        rest: &[u8],
        depth: usize,
    ) -> End {
        let mut longest = 0;
        while longest < limit && self.fits(class, at + longest)? {
            longest += 1;
        }
        (least..=longest)
            .rev()
            .find_map(|len| self.attempt(at + len, rest, depth + 1).transpose())
            .transpose()
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> End {
        if self.captures.len() == MAX_CAPTURES {
            return raise("too many captures");
        }
        self.captures.push(capture);
        let end = self.attempt(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> End {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(index, it)| match it {
            Capture::Open(start) => Some((index, *start)),
            _ => None,
        });
        let Some((index, start)) = innermost else { return raise("invalid pattern capture") };
        self.captures[index] = Capture::Text(start..at);
        let end = self.attempt(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    fn balanced(&mut self, at: usize, open: u8, close: u8) -> End {
        if self.text.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut depth = 1;
        for (place, &byte) in self.text.iter().enumerate().skip(at + 1) {
            self.meter.tick(1)?;
            depth += if byte == close { -1 } else { i64::from(byte == open) };
            if depth == 0 {
                return Ok(Some(place + 1));
            }
        }
        Ok(None)
    }

    fn same_again(&mut self, at: usize, digit: u8) -> End {
        let range = match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(Capture::Text(range)) => range,
            Some(Capture::Position(_)) => return Ok(None),
            Some(Capture::Open(_)) | None => return raise("invalid capture index"),
        };
        self.meter.tick(range.len() / BYTES_PER_STEP)?;
        Ok(self.text[at..].starts_with(&self.text[range.clone()]).then_some(at + range.len()))
    }
}
