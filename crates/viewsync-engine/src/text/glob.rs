//! The patterns of `KEYS` and `SCAN`.

use crate::error::Result;
use crate::limits::Budget;

const COMPARISONS_PER_STEP: usize = 4;

/// Whether a name fits a pattern of `KEYS` or `PSUBSCRIBE`. That can take as many comparisons as the product of
/// their lengths, so each is taken from `allowed`, and the answer is `None` if those run out.
pub fn matches_pattern(pattern: &[u8], text: &[u8], allowed: &mut usize) -> Option<bool> {
    let spend = |work| {
        let left = allowed.checked_sub(work);
        *allowed = left.unwrap_or(0);
        left.map(drop).ok_or(())
    };
    matches_paying(pattern, text, spend).ok()
}

pub fn matches(pattern: &[u8], text: &[u8], budget: &mut Budget) -> Result<bool> {
    matches_paying(pattern, text, paying(budget))
}

/// Takes comparisons from a request's budget.
pub fn paying(budget: &mut Budget) -> impl FnMut(usize) -> Result {
    let mut unpaid = 0;
    move |work| {
        let owed = unpaid + work;
        unpaid = owed % COMPARISONS_PER_STEP;
        budget.spend(owed / COMPARISONS_PER_STEP)
    }
}

/// What every name that fits must begin with.
pub fn literal_prefix(mut pattern: &[u8]) -> Vec<u8> {
    let mut prefix = Vec::new();
    loop {
        match pattern {
            [] | [b'*' | b'?' | b'[', ..] => return prefix,
            [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
                prefix.push(*literal);
                pattern = rest;
            }
        }
    }
}

/// On a mismatch only the last star takes more.
pub fn matches_paying<E>(
    pattern: &[u8],
    text: &[u8],
    mut spend: impl FnMut(usize) -> std::result::Result<(), E>,
) -> std::result::Result<bool, E> {
    if text.is_empty() {
        // In Redis, two stars do not match an empty name.
        return Ok(matches!(pattern, b"" | b"*"));
    }
    let (mut rest, mut at) = (pattern, 0);
    let mut last_star = None;
    let mut work = 0;
    let is_match = loop {
        work += 1;
        if work >= 64 {
            spend(std::mem::take(&mut work))?;
        }
        let (fits, after) = match (rest, text.get(at)) {
            ([b'*'], _) | ([], None) => break true,
            ([b'*', after @ ..], _) => {
                (rest, last_star) = (after, Some((after, at)));
                continue;
            }
            (_, None) => break false,
            ([], _) => (false, rest),
            ([b'?', after @ ..], _) => (true, after),
            ([b'[', class @ ..], Some(&byte)) => {
                let (fits, after) = match_class(class, byte);
                work += class.len() - after.len();
                (fits, after)
            }
            ([b'\\', literal, after @ ..] | [literal, after @ ..], Some(byte)) => {
                (literal == byte, after)
            }
        };
        match &mut last_star {
            _ if fits => (rest, at) = (after, at + 1),
            Some((after_star, taken)) => {
                *taken += 1;
                (rest, at) = (*after_star, *taken);
            }
            None => break false,
        }
    };
    spend(work)?;
    Ok(is_match)
}

/// Takes what follows a `[`. Says whether the byte is in the class, and gives what follows its `]`.
fn match_class(class: &[u8], byte: u8) -> (bool, &[u8]) {
    let (is_negated, mut rest) =
        class.strip_prefix(b"^").map_or((false, class), |rest| (true, rest));
    let mut is_in = false;
    loop {
        let (one, other, after) = match rest {
            [b'\\', literal, after @ ..] => (literal, literal, after),
            [b']', after @ ..] | after @ [] => return (is_in != is_negated, after),
            [from, b'-', to, after @ ..] => (from, to, after),
            [literal, after @ ..] => (literal, literal, after),
        };
        is_in |= (one.min(other)..=one.max(other)).contains(&&byte);
        rest = after;
    }
}
