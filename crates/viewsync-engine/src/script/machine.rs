//! The interpreter, and the scripts that it has compiled.

use std::collections::BTreeMap;
use std::sync::Arc;

use mlua::{Function, Lua, LuaOptions, StdLib, Table, Value};

use super::running::{Raised, Running, pace_hook, running};
use super::{Access, bridge, library, replies, shebang};
use crate::call::Call;
use crate::commands::Words;
use crate::data::Digest;
use crate::error::{Error, Result};
use crate::limits::MAX_SCRIPT_MEMORY_BYTES;
use crate::{Host, Protocol};

const CHUNK_NAME: &str = "@user_script";

// Beyond either of these, the script that has gone unused for longest is forgotten.
const MAX_COMPILED: usize = 500;
const MAX_COMPILED_SOURCE_BYTES: usize = 4 << 20;

/// Each group has a heap, so little garbage may stay after a script: this much, or a quarter of what is in use.
const KEPT_GARBAGE_BYTES: usize = 256 << 10;
/// About a new heap's. With less, Lua's ordinary cycles would change the hook's pace, which a script is charged for.
const LEAST_IDLE_BYTES: usize = 64 << 10;

pub struct Machine {
    lua: Lua,
    /// The `compile` and the `run` of sandbox.lua.
    compiler: Function,
    runner: Function,
    compiled: BTreeMap<Digest, Compiled>,
    /// Those of their sources. To compare one is far quicker than to hash it, and many calls bring theirs.
    digests: BTreeMap<Arc<[u8]>, Digest>,
    uses: u64,
}

struct Compiled {
    function: Function,
    access: Access,
    source: Arc<[u8]>,
    last_use: u64,
}

impl Machine {
    pub fn new(host: Arc<dyn Host>) -> mlua::Result<Machine> {
        let lua = Lua::new_with(StdLib::MATH | StdLib::STRING | StdLib::TABLE, LuaOptions::new())?;
        library::install(&lua)?;
        bridge::install(&lua)?;
        let helpers = (
            lua.create_function(caught)?,
            lua.create_function(note_line)?,
            lua.create_function(super::running::spend)?,
        );
        let (compiler, runner) =
            lua.load(include_str!("sandbox.lua")).set_name("=sandbox").call(helpers)?;
        lua.set_app_data(Running {
            call: Call::new(host),
            access: Access::OnlyReads,
            protocol: Protocol::Resp2,
            random: fastrand::Rng::with_seed(0),
            failed_at_line: None,
            idle_bytes: lua.used_memory(),
            instructions_per_hook: 0,
        });
        Ok(Machine {
            lua,
            compiler,
            runner,
            compiled: BTreeMap::new(),
            digests: BTreeMap::new(),
            uses: 0,
        })
    }

    pub fn has_compiled(&self, digest: &Digest) -> bool {
        self.compiled.contains_key(digest)
    }

    pub fn digest_of(&self, source: &[u8]) -> Option<Digest> {
        self.digests.get(source).copied()
    }

    pub fn forget(&mut self) {
        self.compiled.clear();
        self.digests.clear();
    }

    pub fn compile(&mut self, call: &mut Call, digest: &Digest, source: &[u8]) -> Result {
        let (access, body) = shebang::split(source)?;
        std::mem::swap(&mut running(&self.lua).call, call);
        let loaded = self.compiler.call((mlua::LuaString::wrap(body), CHUNK_NAME));
        std::mem::swap(&mut running(&self.lua).call, call);
        call.budget.refusal()?;
        let function = match loaded {
            Ok((Some(function), _)) => Ok(function),
            Ok((None, Value::String(why))) => Err(why.to_string_lossy()),
            Ok((None, other)) => Err(other.type_name().into()),
            Err(error) => Err(error.to_string()),
        };
        let function =
            function.map_err(|why| format!("ERR Error compiling script (new function): {why}"))?;
        while (self.compiled.len() >= MAX_COMPILED
            || self.compiled.values().map(|it| it.source.len()).sum::<usize>()
                > MAX_COMPILED_SOURCE_BYTES)
            && let Some((&oldest, old)) = self.compiled.iter().min_by_key(|(_, it)| it.last_use)
        {
            self.digests.remove(&old.source);
            self.compiled.remove(&oldest);
        }
        self.uses += 1;
        let source = Arc::<[u8]>::from(source);
        self.digests.insert(source.clone(), *digest);
        self.compiled.insert(*digest, Compiled { function, access, source, last_use: self.uses });
        Ok(())
    }

    pub fn run(
        &mut self,
        call: &mut Call,
        digest: &Digest,
        keys: &Words,
        arguments: &Words,
        access: Access,
    ) -> Result {
        let script = self.compiled.get_mut(digest).expect("the script has been compiled");
        self.uses += 1;
        script.last_use = self.uses;
        let (lua, access) = (&self.lua, access.min(script.access));
        {
            let mut running = running(lua);
            (running.access, running.protocol, running.failed_at_line) =
                (access, Protocol::Resp2, None);
            running.random = call.random.fork();
            std::mem::swap(&mut running.call, call);
        }
        let outcome = within_limits(lua, || {
            let (keys, arguments) = (sequence(lua, keys)?, sequence(lua, arguments)?);
            pace_hook(lua)?;
            self.runner.call((&script.function, keys, arguments))
        });
        let outcome = outcome.and_then(|(has_returned, value): (bool, Value)| match has_returned {
            true => replies::write(lua, &value).map(Ok),
            false => Ok(Err(value)),
        });
        let outcome = outcome.unwrap_or_else(|error| Err(Value::Error(Box::new(error))));
        let outcome = outcome.map_err(|raised| failure(lua, digest, &raised));
        std::mem::swap(&mut running(lua).call, call);
        collect_garbage(lua);
        outcome
    }
}

fn collect_garbage(lua: &Lua) {
    let idle_bytes = running(lua).idle_bytes;
    if lua.used_memory() > idle_bytes + KEPT_GARBAGE_BYTES.max(idle_bytes / 4)
        && lua.gc_collect().is_ok()
    {
        running(lua).idle_bytes = lua.used_memory().max(LEAST_IDLE_BYTES);
    }
}

fn within_limits<T>(lua: &Lua, work: impl FnOnce() -> mlua::Result<T>) -> mlua::Result<T> {
    lua.set_memory_limit(lua.used_memory() + MAX_SCRIPT_MEMORY_BYTES)?;
    let outcome = work();
    lua.set_memory_limit(0)?;
    outcome
}

fn sequence(lua: &Lua, words: &Words) -> mlua::Result<Table> {
    let budget = &mut running(lua).call.budget;
    let table = lua.create_sequence_from(budget.timed(words.iter().map(mlua::LuaString::wrap)));
    budget.refusal()?;
    table
}

fn failure(lua: &Lua, digest: &Digest, raised: &Value) -> Error {
    let text = match Raised::read(lua, raised) {
        Raised::Reply(text) => text,
        Raised::Message(text) => format!("ERR {text}"),
    };
    match running(lua).failed_at_line {
        Some(line) => {
            format!("{text} script: {}, on {CHUNK_NAME}:{line}.", digest.escape_ascii()).into()
        }
        None => text.into(),
    }
}

/// What `pcall` gives for an error, or `xpcall` passes to its handler. A refusal cannot be caught.
fn caught(lua: &Lua, (value, is_for_handler): (Value, bool)) -> mlua::Result<Value> {
    let raised = Raised::read(lua, &value);
    super::running::spend(lua, 100)?;
    match (&value, raised) {
        (Value::Error(_), Raised::Reply(text)) if is_for_handler => {
            replies::tagged(lua, "err", text)
        }
        (Value::Error(_), Raised::Reply(text) | Raised::Message(text)) => {
            lua.create_string(text).map(Value::String)
        }
        (Value::Table(table), _) if !is_for_handler => {
            Ok(Some(table.raw_get("err")?).filter(Value::is_string).unwrap_or(value))
        }
        _ => Ok(value),
    }
}

/// Is called where an error is raised that nothing will catch.
fn note_line(lua: &Lua, raised: Value) -> mlua::Result<Value> {
    let line_at = |level| {
        lua.inspect_stack(level, |frame| {
            frame.current_line().filter(|_| frame.source().source.as_deref() == Some(CHUNK_NAME))
        })
    };
    running(lua).failed_at_line = (1..10).map_while(line_at).flatten().next();
    Ok(raised)
}
