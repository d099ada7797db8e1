//! Lua scripts. One member runs each, and its commands make edits like any others.

mod bridge;
mod library;
mod machine;
mod replies;
mod running;
mod shebang;

use machine::Machine;

use crate::call::Call;
use crate::commands::Words;
use crate::data::{Digest, Keyspace, digest};
use crate::error::{Error, Result};

/// The longest script.
pub const MAX_SCRIPT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    OnlyReads,
    Writes,
}

/// What this server keeps for scripts. None of it is replicated.
#[derive(Default)]
pub struct Scripting {
    /// Made for the first script.
    machine: Option<Box<Machine>>,
    /// What the machine has compiled counts only until the next `SCRIPT FLUSH`, whichever owner runs that.
    script_flushes: u64,
}

impl Scripting {
    pub fn digest_of(&self, source: &[u8]) -> Digest {
        self.machine.as_ref().and_then(|it| it.digest_of(source)).unwrap_or_else(|| digest(source))
    }

    pub fn has_compiled(&self, keys: &Keyspace, digest: &Digest) -> bool {
        self.script_flushes == keys.script_flushes()
            && self.machine.as_ref().is_some_and(|it| it.has_compiled(digest))
    }
}

fn with_machine(call: &mut Call, work: impl FnOnce(&mut Machine, &mut Call) -> Result) -> Result {
    let mut machine = match call.scripting.machine.take() {
        Some(machine) => machine,
        None => Box::new(
            Machine::new(call.host.clone())
                .map_err(|error| format!("ERR Lua did not start: {error}"))?,
        ),
    };
    let flushes = call.keys.script_flushes();
    if std::mem::replace(&mut call.scripting.script_flushes, flushes) != flushes {
        machine.forget();
    }
    let outcome = work(&mut machine, call);
    call.scripting.machine = Some(machine);
    outcome
}

pub fn compile(call: &mut Call, digest: &Digest, source: &[u8]) -> Result {
    if source.len() > MAX_SCRIPT_BYTES {
        return Err(call.budget.refuse(Error::new("ERR script is larger than 256 KiB")));
    }
    // The compiler walks the whole of a chain of jumps to add one.
    let count = |word: &str| memchr::memmem::find_iter(source, word).count();
    let jumps: usize = ["and", "or", "elseif", "break"].into_iter().map(count).sum();
    call.budget.spend(1000 + 4 * source.len() + jumps * jumps / 8)?;
    with_machine(call, |machine, call| machine.compile(call, digest, source))
}

/// Runs a script that has been compiled, and writes its reply.
pub fn run(
    call: &mut Call,
    digest: &Digest,
    keys: &Words,
    arguments: &Words,
    access: Access,
) -> Result {
    call.budget.spend(100)?;
    call.budget.check_now()?;
    call.budget.visit(keys.len() + arguments.len())?;
    with_machine(call, |machine, call| machine.run(call, digest, keys, arguments, access))
}
