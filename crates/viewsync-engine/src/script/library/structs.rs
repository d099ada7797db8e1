//! The library `struct`, which packs values as C would lay them out on a 64-bit, little-endian machine.

use mlua::{Lua, LuaString, MultiValue, Value};

use super::{Library, MAX_RESULTS, Meter, number, raise};

enum Field {
    Integer {
        bytes: usize,
        is_signed: bool,
    },
    Float,
    Double,
    Padding,
    /// With a length of 0 it is the whole string when packing, and as long as the number before says when unpacking.
    Characters(usize),
    /// It ends with a zero.
    String,
}

struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl Field {
    fn size(&self) -> usize {
        match *self {
            Field::Integer { bytes, .. } | Field::Characters(bytes) => bytes,
            Field::Float => 4,
            Field::Double => 8,
            Field::Padding => 1,
            Field::String => 0,
        }
    }
}

impl Format<'_> {
    fn new(text: &[u8]) -> Format<'_> {
        Format { rest: text, is_big_endian: false, alignment: 1 }
    }

    fn number_or(&mut self, default: usize) -> mlua::Result<usize> {
        let (digits, rest) =
            self.rest.split_at(self.rest.iter().take_while(|it| it.is_ascii_digit()).count());
        self.rest = rest;
        match String::from_utf8_lossy(digits).parse::<i32>() {
            _ if digits.is_empty() => Ok(default),
            Ok(number) => Ok(number as usize),
            Err(_) => raise("integral size overflow"),
        }
    }

    /// The next field, and the padding before it if `offset` bytes precede that.
    fn next(&mut self, offset: usize, meter: &mut Meter) -> mlua::Result<Option<(Field, usize)>> {
        let field = loop {
            meter.tick(1)?;
            let Some(&letter) = self.rest.split_off_first() else { return Ok(None) };
            let integer = |bytes| Field::Integer { bytes, is_signed: letter.is_ascii_lowercase() };
            match letter {
                b' ' => {}
                b'>' | b'<' => self.is_big_endian = letter == b'>',
                b'!' => match self.number_or(8)? {
                    alignment if alignment.is_power_of_two() => self.alignment = alignment,
                    other => return raise(format!("alignment {other} is not a power of 2")),
                },
                b'b' | b'B' => break integer(1),
                b'h' | b'H' => break integer(2),
                b'l' | b'L' | b'T' => break integer(8),
                b'i' | b'I' => match self.number_or(4)? {
                    bytes @ 1..=8 => break integer(bytes),
                    other => return raise(format!("integral size {other} is not from 1 to 8")),
                },
                b'f' => break Field::Float,
                b'd' => break Field::Double,
                b'x' => break Field::Padding,
                b'c' => break Field::Characters(self.number_or(1)?),
                b's' => break Field::String,
                _ => return raise(format!("invalid format option '{}'", letter.escape_ascii())),
            }
        };
        let unit = if matches!(field, Field::Characters(_)) {
            1
        } else {
            field.size().clamp(1, self.alignment)
        };
        Ok(Some((field, offset.next_multiple_of(unit) - offset)))
    }

    /// Turns the bytes of a number from little-endian to the format's order, or back.
    fn reorder(&self, bytes: &mut [u8]) {
        if self.is_big_endian {
            bytes.reverse();
        }
    }
}

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let library = Library::named(lua, "struct")?;
    library.add("pack", |lua, (format, values): (LuaString, MultiValue)| {
        Meter::run(lua, |meter| {
            lua.create_string(pack(Format::new(&format.as_bytes()), values, meter)?)
        })
    })?;
    library.add(
        "unpack",
        |lua, (format, data, start): (LuaString, LuaString, Option<usize>)| {
            let Some(at) = start.unwrap_or(1).checked_sub(1) else {
                return raise("offset must be 1 or greater");
            };
            Meter::run(lua, |meter| {
                unpack(Format::new(&format.as_bytes()), &data.as_bytes(), at, meter)
            })
        },
    )?;
    library.add("size", |lua, format: LuaString| {
        Meter::run(lua, |meter| size(Format::new(&format.as_bytes()), meter))
    })
}

fn pack(mut format: Format, mut values: MultiValue, meter: &mut Meter) -> mlua::Result<Vec<u8>> {
    let (lua, mut out) = (meter.lua, Vec::new());
    let mut next = || values.pop_front().unwrap_or(Value::Nil);
    while let Some((field, padding)) = format.next(out.len(), meter)? {
        out.resize(out.len() + padding, 0);
        let bits = match field {
            Field::Integer { .. } => lua.unpack::<f64>(next())? as i128 as u64,
            Field::Float => (lua.unpack::<f64>(next())? as f32).to_bits().into(),
            Field::Double => lua.unpack::<f64>(next())?.to_bits(),
            Field::Padding => 0,
            Field::Characters(_) | Field::String => {
                let string = lua.unpack::<LuaString>(next())?.as_bytes();
                let len = if field.size() == 0 { string.len() } else { field.size() };
                let Some(bytes) = string.get(..len) else { return raise("string too short") };
                meter.push(&mut out, bytes)?;
                out.extend(matches!(field, Field::String).then_some(0));
                continue;
            }
        };
        let bytes = &mut bits.to_le_bytes()[..field.size()];
        format.reorder(bytes);
        meter.push(&mut out, bytes)?;
    }
    Ok(out)
}

fn unpack(
    mut format: Format,
    data: &[u8],
    at: usize,
    meter: &mut Meter,
) -> mlua::Result<MultiValue> {
    let too_short = || mlua::Error::runtime("data string too short");
    let (mut rest, mut values) = (data.get(at..).ok_or_else(too_short)?, MultiValue::new());
    while let Some((field, padding)) = format.next(data.len() - rest.len(), meter)? {
        if values.len() == MAX_RESULTS {
            return raise("too many results");
        }
        rest.split_off(..padding).ok_or_else(too_short)?;
        let len = match field {
            Field::Characters(0) => match values.pop_back().as_ref().and_then(number) {
                Some(len) => len as usize,
                None => return raise("format 'c0' needs a previous size"),
            },
            Field::String => match memchr::memchr(0, rest) {
                Some(len) => len + 1,
                None => return raise("unfinished string in data"),
            },
            _ => field.size(),
        };
        let bytes = rest.split_off(..len).ok_or_else(too_short)?;
        let bits = || {
            let mut all = [0; 8];
            all[..len].copy_from_slice(bytes);
            format.reorder(&mut all[..len]);
            u64::from_le_bytes(all)
        };
        values.push_back(match field {
            Field::Integer { is_signed: false, .. } => Value::Number(bits() as f64),
            Field::Integer { .. } => {
                Value::Number(((bits() << (64 - 8 * len)) as i64 >> (64 - 8 * len)) as f64)
            }
            Field::Float => Value::Number(f32::from_bits(bits() as u32).into()),
            Field::Double => Value::Number(f64::from_bits(bits())),
            Field::Padding => continue,
            Field::Characters(_) => Value::String(meter.lua.create_string(bytes)?),
            Field::String => Value::String(meter.lua.create_string(&bytes[..len - 1])?),
        });
    }
    values.push_back(Value::Number((data.len() - rest.len() + 1) as f64));
    Ok(values)
}

fn size(mut format: Format, meter: &mut Meter) -> mlua::Result<usize> {
    let mut total = 0;
    while let Some((field, padding)) = format.next(total, meter)? {
        if field.size() == 0 {
            return raise("options 'c0' and 's' have no fixed size");
        }
        total += padding + field.size();
    }
    Ok(total)
}
