//! The 80-bit floats of `INCRBYFLOAT`. With 64 bits, 0.1 and 0.2 would not make 0.3, as they do in Redis.

use std::fmt::Write;

use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};

use super::number::float_text;
use crate::error::{NOT_A_FLOAT, Result, fail};
use crate::limits::Budget;

/// Sums are written to 17 decimal places.
const SCALE: u128 = 10u128.pow(17);

#[derive(Clone, Copy)]
pub struct Extended(X87DoubleExtended);

impl Extended {
    pub fn parse(text: &[u8], budget: &mut Budget) -> Result<Extended> {
        let text = float_text(text)?;
        // The standard library is the judge of what is a number.
        let rough: f64 = text.parse().ok().filter(|it: &f64| !it.is_nan()).ok_or(NOT_A_FLOAT)?;
        if !text.contains(|it: char| it.is_ascii_digit()) {
            return Ok(Extended(if rough < 0.0 {
                -X87DoubleExtended::INFINITY
            } else {
                Float::INFINITY
            }));
        }
        let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven)
            .map_err(|_| NOT_A_FLOAT)?;
        let is_extreme = !rough.is_normal() && text.len() > 4;
        budget.spend(20 * text.len() + if is_extreme { 100_000 } else { 0 })?;
        let is_lost = parsed.status.intersects(Status::OVERFLOW | Status::UNDERFLOW);
        if is_lost { Err(NOT_A_FLOAT) } else { Ok(Extended(parsed.value)) }
    }

    pub fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// The sum, with no exponent and no needless zeros.
    pub fn add_as_text(self, other: Extended) -> Result<String> {
        let sum = (self.0 + other.0).value;
        if !sum.is_finite() {
            return fail("ERR increment would produce NaN or Infinity");
        }
        let bits = sum.to_bits();
        let exponent = (bits >> 64 & 0x7fff) as i32 - 16_383 - 63;
        let scaled =
            shift_right_to_even(u128::from(bits as u64) * SCALE, (-exponent).clamp(0, 127) as u32);

        // In base SCALE, lowest first, so the first is the fraction.
        let mut limbs = vec![scaled % SCALE, scaled / SCALE % SCALE, scaled / SCALE / SCALE];
        for done in (0..exponent).step_by(56) {
            let mut carry = 0;
            for limb in &mut limbs {
                let wide = (*limb << (exponent - done).min(56)) + carry;
                (*limb, carry) = (wide % SCALE, wide / SCALE);
            }
            limbs.push(carry);
        }
        let mut whole = limbs[1..].iter().rev().skip_while(|&&limb| limb == 0);
        let sign = if sum.is_negative() && scaled > 0 { "-" } else { "" };
        let mut text = format!("{sign}{}", whole.next().unwrap_or(&0));
        let written = whole.try_for_each(|limb| write!(text, "{limb:017}"));
        written
            .and_then(|()| write!(text, ".{:017}", limbs[0]))
            .expect("writing to a String cannot fail");
        text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
        Ok(text)
    }
}

fn shift_right_to_even(number: u128, bits: u32) -> u128 {
    if bits == 0 {
        return number;
    }
    let is_odd = number >> bits & 1;
    (number + (1 << (bits - 1)) - 1 + is_odd) >> bits
}
