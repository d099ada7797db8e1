//! Integers, and the scores of sorted sets.

use smallvec::SmallVec;

use crate::error::{NOT_A_FLOAT, NOT_AN_INTEGER, Result};

/// Bytes that need no allocation if they are as short as a number or a usual key.
pub type Short = SmallVec<[u8; 64]>;

/// As strict as Redis: no sign on a positive number, no leading zeros, no spaces.
pub fn integer(text: &[u8]) -> Result<i64> {
    let is_plain =
        text.len() <= 20 && matches!(text, [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
    is_plain.then(|| str::from_utf8(text).ok()?.parse().ok()).flatten().ok_or(NOT_AN_INTEGER)
}

/// Text that is short enough to be taken for a float.
pub fn float_text(text: &[u8]) -> Result<&str> {
    (text.len() < 5 << 10).then(|| str::from_utf8(text).ok()).flatten().ok_or(NOT_A_FLOAT)
}

/// Infinity is a float if it is spelled out. A number that is too large or too small to hold is not.
pub fn float(text: &[u8]) -> Result<f64> {
    let number: f64 = float_text(text)?.parse().map_err(|_| NOT_A_FLOAT)?;
    let mut mantissa = text.iter().take_while(|it| !matches!(it, b'e' | b'E'));
    let is_lost =
        (number == 0.0 || number.is_infinite()) && mantissa.any(|it| matches!(it, b'1'..=b'9'));
    if number.is_nan() || is_lost { Err(NOT_A_FLOAT) } else { Ok(number) }
}

/// The fewest digits that read back as the same number, with an exponent where Redis uses one.
pub fn format_float(number: f64) -> Short {
    if number == 0.0 && number.is_sign_negative() {
        return b"-0"[..].into();
    }
    if number.fract() == 0.0 && number.abs() <= (1u64 << 62) as f64 {
        return itoa::Buffer::new().format(number as i64).as_bytes().into();
    }
    let scientific = format!("{number:e}");
    let Some((mantissa, exponent)) = split_exponent(&scientific) else {
        return scientific.to_lowercase().as_bytes().into();
    };
    let decimals = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32 - 1 - exponent;
    let is_plain = (-7..7).contains(&decimals) || exponent.abs() < 4;
    let text = if is_plain { number.to_string() } else { format!("{mantissa}e{exponent:+}") };
    text.as_bytes().into()
}

/// Takes apart what `{:e}` wrote, unless that was not finite.
pub fn split_exponent(scientific: &str) -> Option<(&str, i32)> {
    let (mantissa, exponent) = scientific.split_once('e')?;
    Some((mantissa, exponent.parse().ok()?))
}
