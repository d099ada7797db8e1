//! The state of the script that is running, and the hook that holds it to its limits.

use mlua::{AppDataRefMut, HookTriggers, Lua, Value, VmState};

use super::Access;
use crate::Protocol;
use crate::call::Call;
use crate::error::Error;
use crate::limits::{OUT_OF_STACK, SCRIPT_TOO_LARGE};

const MAX_INSTRUCTIONS_PER_HOOK: usize = 256;
/// One instruction may copy or compare the largest string there is. So the larger the heap, the more often
/// the hook runs: often enough that about this many bytes can be handled between two calls.
const BYTES_PER_HOOK: usize = 8 << 20;

/// What Lua raises when it is refused memory.
const NO_MEMORY: &str = "not enough memory";
/// How its own functions end their errors when the stack cannot grow: `unpack`, `string.byte`, `table.sort`, `xpcall`.
const NO_STACK: [&str; 4] = [
    ": too many results to unpack",
    ": stack overflow (string slice too long)",
    ": stack overflow ()",
    "error in error handling",
];

/// Lua's functions reach this through the interpreter. The engine's [`Call`] is swapped in while a script runs.
pub struct Running {
    pub call: Call,
    pub access: Access,
    /// In which the script is given its commands' replies.
    pub protocol: Protocol,
    /// For `math.random`. No command and no later script draws from it, since a script can seed it.
    pub random: fastrand::Rng,
    /// Where an error was raised that nothing caught.
    pub failed_at_line: Option<usize>,
    /// The size of the heap with no garbage and no script running.
    pub idle_bytes: usize,
    pub instructions_per_hook: usize,
}

/// Let go of it before calling anything in Lua, since the hook needs it too.
pub fn running(lua: &Lua) -> AppDataRefMut<'_, Running> {
    lua.app_data_mut().expect("it is set when the machine is made")
}

impl From<Error> for mlua::Error {
    fn from(error: Error) -> mlua::Error {
        mlua::Error::external(error)
    }
}

/// Pays for work, and checks every limit.
pub fn spend(lua: &Lua, steps: usize) -> mlua::Result<()> {
    pace_hook(lua)?;
    let budget = &mut running(lua).call.budget;
    Ok(budget.spend(steps).and_then(|()| budget.check_now())?)
}

pub fn pace_hook(lua: &Lua) -> mlua::Result<()> {
    let mut running = running(lua);
    let grown = lua.used_memory().saturating_sub(running.idle_bytes).next_power_of_two();
    let instructions = (BYTES_PER_HOOK / grown).clamp(2, MAX_INSTRUCTIONS_PER_HOOK);
    if running.instructions_per_hook == instructions {
        return Ok(());
    }
    running.call.budget.spend_on_bytes(grown)?;
    running.instructions_per_hook = instructions;
    let triggers = HookTriggers::new().every_nth_instruction(instructions as u32);
    lua.set_global_hook(triggers, move |lua, _| {
        spend(lua, instructions).map(|()| VmState::Continue)
    })
}

/// The error at the bottom of mlua's wrappings.
fn cause(error: &mlua::Error) -> &mlua::Error {
    match error {
        mlua::Error::CallbackError { cause: inner, .. } => cause(inner),
        other => other,
    }
}

/// A function in C or Rust has found no room for its values, because of their number or of the limit on memory.
fn is_out_of_stack(raised: &Value) -> bool {
    match raised {
        Value::Error(error) => matches!(cause(error), mlua::Error::StackError),
        Value::String(text) if is_past_unpacks_limit(&text.as_bytes()) => false,
        Value::String(text) => NO_STACK.iter().any(|it| text.as_bytes().ends_with(it.as_bytes())),
        _ => false,
    }
}

/// sandbox.lua raises that at the script's line, before it tries to grow the stack.
fn is_past_unpacks_limit(text: &[u8]) -> bool {
    text.ends_with(b"unpack") && !text.starts_with(b"sandbox:")
}

/// What was raised in a script.
pub enum Raised {
    /// The text of an error reply, with its code.
    Reply(String),
    Message(String),
}

impl Raised {
    /// If it shows that memory or stack ran out, the request is refused.
    pub fn read(lua: &Lua, value: &Value) -> Raised {
        let text = |value| lua.coerce_string(value).ok().flatten().map(|it| it.to_string_lossy());
        let raised = match value {
            Value::Table(table) => Raised::Reply(
                table
                    .raw_get("err")
                    .ok()
                    .and_then(text)
                    .unwrap_or_else(|| "ERR unknown error".into()),
            ),
            Value::Error(error) => match cause(error) {
                mlua::Error::MemoryError(_) => Raised::Message(NO_MEMORY.into()),
                mlua::Error::RuntimeError(text) => Raised::Message(
                    text.split("\nstack traceback:").next().unwrap_or_default().into(),
                ),
                other => match other.downcast_ref::<Error>() {
                    Some(reply) => Raised::Reply(reply.text().into()),
                    None => Raised::Message(other.to_string()),
                },
            },
            Value::Boolean(flag) => Raised::Message(flag.to_string()),
            other => {
                Raised::Message(text(other.clone()).unwrap_or_else(|| other.type_name().into()))
            }
        };
        if matches!(&raised, Raised::Message(text) if text == NO_MEMORY) {
            running(lua).call.budget.refuse(SCRIPT_TOO_LARGE);
        } else if is_out_of_stack(value) {
            running(lua).call.budget.refuse(OUT_OF_STACK);
        }
        raised
    }
}
