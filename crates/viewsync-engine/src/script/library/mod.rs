//! The libraries that Redis gives to scripts, and replacements for those of Lua's that no hook could stop.

mod bits;
mod json;
mod msgpack;
mod pattern;
mod strings;
mod structs;

use mlua::{FromLuaMulti, IntoLua, IntoLuaMulti, Lua, Table, Value};

use super::running::{running, spend};
use crate::limits::{BYTES_PER_STEP, MAX_SCRIPT_MEMORY_BYTES, SCRIPT_TOO_LARGE};

/// How deeply tables may be nested in a reply, in JSON or in MessagePack.
pub const MAX_DEPTH: usize = 100;

/// mlua can refer to only about 8,000 values at a time.
const MAX_RESULTS: usize = 4000;

/// To carry one value between Lua and Rust.
pub const STEPS_PER_VALUE: usize = 10;

pub fn install(lua: &Lua) -> mlua::Result<()> {
    let all = [
        bits::install,
        json::install,
        msgpack::install,
        strings::install,
        structs::install,
        install_random,
    ];
    all.iter().try_for_each(|install| install(lua))
}

/// Lua's own generator is the C library's, which is shared by the whole process.
fn install_random(lua: &Lua) -> mlua::Result<()> {
    let math = Library::named(lua, "math")?;
    math.add("randomseed", |lua, seed: f64| {
        running(lua).random.seed(seed as i64 as u64);
        Ok(())
    })?;
    math.add("random", |lua, bounds: (Option<f64>, Option<f64>)| {
        let random = &mut running(lua).random;
        let range = match bounds {
            (None, _) => return Ok(random.f64()),
            (Some(high), None) => 1..=high as i64,
            (Some(low), Some(high)) => low as i64..=high as i64,
        };
        if range.is_empty() {
            raise("bad argument to 'random' (interval is empty)")
        } else {
            Ok(random.i64(range) as f64)
        }
    })
}

/// A global table of functions.
pub struct Library<'a> {
    lua: &'a Lua,
    table: Table,
}

impl<'a> Library<'a> {
    /// Makes it, unless Lua already has it.
    pub fn named(lua: &'a Lua, name: &str) -> mlua::Result<Library<'a>> {
        let table =
            lua.globals().get::<Option<Table>>(name)?.map_or_else(|| lua.create_table(), Ok)?;
        lua.globals().set(name, &table)?;
        Ok(Library { lua, table })
    }

    pub fn set(&self, name: &str, value: impl IntoLua) -> mlua::Result<()> {
        self.table.set(name, value)
    }

    pub fn add<A: FromLuaMulti, R: IntoLuaMulti>(
        &self,
        name: &str,
        function: impl Fn(&Lua, A) -> mlua::Result<R> + Send + 'static,
    ) -> mlua::Result<()> {
        self.set(name, self.lua.create_function(function)?)
    }
}

pub fn raise<T>(text: impl std::fmt::Display) -> mlua::Result<T> {
    Err(mlua::Error::runtime(text))
}

/// Lua 5.1 has only floats, but mlua presents whole ones as integers.
pub fn number(value: &Value) -> Option<f64> {
    match *value {
        Value::Integer(whole) => Some(whole as f64),
        Value::Number(number) => Some(number),
        _ => None,
    }
}

/// Counts the work of a function in Rust, and checks the script's limits every few microseconds of it.
pub struct Meter<'a> {
    pub lua: &'a Lua,
    unpaid: usize,
}

impl<'a> Meter<'a> {
    /// Does some work, and pays for all of it.
    pub fn run<T>(
        lua: &'a Lua,
        work: impl FnOnce(&mut Meter<'a>) -> mlua::Result<T>,
    ) -> mlua::Result<T> {
        let mut meter = Meter { lua, unpaid: 0 };
        let outcome = work(&mut meter);
        spend(lua, meter.unpaid).and(outcome)
    }

    pub fn tick(&mut self, steps: usize) -> mlua::Result<()> {
        self.unpaid += steps;
        if self.unpaid > 1000 { spend(self.lua, std::mem::take(&mut self.unpaid)) } else { Ok(()) }
    }

    /// Adds to a string that is being built outside Lua's heap, and so beyond its limit on memory.
    fn push(&mut self, out: &mut Vec<u8>, bytes: &[u8]) -> mlua::Result<()> {
        self.allow_string(out.len() + bytes.len())?;
        out.extend_from_slice(bytes);
        self.tick(bytes.len() / BYTES_PER_STEP)
    }

    fn allow_string(&self, bytes: usize) -> mlua::Result<()> {
        if bytes > MAX_SCRIPT_MEMORY_BYTES / 2 {
            return Err(running(self.lua).call.budget.refuse(SCRIPT_TOO_LARGE).into());
        }
        Ok(())
    }

    /// Counts a table's entries. If all their keys are positive integers of 32 bits, it also gives the highest.
    pub fn measure(&mut self, table: &Table) -> mlua::Result<(usize, Option<usize>)> {
        let (mut count, mut highest) = (0, Some(0));
        table.for_each(|key: Value, _: Value| {
            let index =
                number(&key).filter(|it| it.fract() == 0.0 && (1.0..=i32::MAX.into()).contains(it));
            (count, highest) =
                (count + 1, highest.zip(index).map(|(so_far, it)| (it as usize).max(so_far)));
            self.tick(STEPS_PER_VALUE)
        })?;
        // A table that has been emptied takes long to walk, for all that it has no entries.
        spend(self.lua, STEPS_PER_VALUE)?;
        Ok((count, highest))
    }
}
