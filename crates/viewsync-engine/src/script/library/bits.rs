//! The library `bit`: operations on 32-bit integers.

use mlua::{Lua, Variadic};

use super::Library;

type Binary = fn(i32, i32) -> i32;

fn to_bits(number: f64) -> i32 {
    number.round_ties_even() as i64 as i32
}

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let bit = Library::named(lua, "bit")?;
    bit.add("tobit", |_, it| Ok(to_bits(it)))?;
    bit.add("bnot", |_, it| Ok(!to_bits(it)))?;
    bit.add("bswap", |_, it| Ok(to_bits(it).swap_bytes()))?;

    let folds: [(&str, Binary); 3] =
        [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];
    for (name, fold) in folds {
        bit.add(name, move |_, (first, rest): (f64, Variadic<f64>)| {
            Ok(rest.into_iter().map(to_bits).fold(to_bits(first), fold))
        })?;
    }
    let shifts: [(&str, Binary); 5] = [
        ("lshift", |it, by| it << by),
        ("rshift", |it, by| (it as u32 >> by) as i32),
        ("arshift", |it, by| it >> by),
        ("rol", |it, by| it.rotate_left(by as u32)),
        ("ror", |it, by| it.rotate_right(by as u32)),
    ];
    for (name, shift) in shifts {
        bit.add(name, move |_, (it, by)| Ok(shift(to_bits(it), to_bits(by) & 31)))?;
    }
    bit.add("tohex", |_, (it, digits): (f64, Option<f64>)| {
        let (it, digits) = (to_bits(it), digits.map_or(8, to_bits));
        let mut all = if digits < 0 { format!("{it:08X}") } else { format!("{it:08x}") };
        Ok(all.split_off(8 - digits.unsigned_abs().min(8) as usize))
    })
}
