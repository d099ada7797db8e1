//! Commands, and the table that describes them to clients.

use bytes::Bytes;

use crate::value::Value;

/// A command that is in the session's table, with a number of arguments that its entry allows.
#[derive(Debug, Clone)]
pub struct Command {
    /// The name as the table spells it, however the client did.
    pub name: &'static str,
    /// What followed the name.
    pub args: Vec<Bytes>,
    /// Whether the connection has authenticated as the [operator](crate::Operator).
    pub by_operator: bool,
}

/// One entry of a table of commands. Clients read it with `COMMAND`: cluster clients to find the
/// keys, and `redis-cli` for its help and hints.
#[derive(Debug, Clone, Copy)]
pub struct CommandSpec {
    pub(crate) name: &'static str,
    arity: i64,
    syntax: &'static str,
    summary: &'static str,
    flags: &'static [&'static str],
    keys: [i64; 3],
}

impl CommandSpec {
    /// `name` is in lower case. `arity` counts the name too, as in Redis: `n` means exactly that
    /// many words, and `-n` at least that many. `syntax` shows the arguments to a person.
    pub const fn new(
        name: &'static str,
        arity: i64,
        syntax: &'static str,
        summary: &'static str,
    ) -> CommandSpec {
        CommandSpec { name, arity, syntax, summary, flags: &[], keys: [0; 3] }
    }

    /// Sets Redis's flags, such as `readonly` and `write`.
    pub const fn flags(self, flags: &'static [&'static str]) -> CommandSpec {
        CommandSpec { flags, ..self }
    }

    /// Says which words are keys, counting the name as 0 and the last word as -1.
    pub const fn keys(self, first: i64, last: i64, step: i64) -> CommandSpec {
        CommandSpec { keys: [first, last, step], ..self }
    }

    fn info(&self) -> Value {
        let flags = Value::array(self.flags.iter().map(|flag| Value::simple(flag)));
        let head = [Value::bulk(self.name), Value::Integer(self.arity), flags];
        // Clients expect Redis 7's ten fields. The last four (categories, tips, key
        // specifications and subcommands) may be empty.
        let tail = std::iter::repeat_n(Value::array([]), 4);
        Value::array(head.into_iter().chain(self.keys.map(Value::Integer)).chain(tail))
    }

    fn docs(&self) -> (&'static str, Value) {
        let mut docs =
            vec![("summary", Value::bulk(self.summary)), ("group", Value::bulk("viewsync"))];
        if !self.syntax.is_empty() {
            let all = [("name", Value::bulk(self.syntax)), ("type", Value::bulk("string"))];
            docs.push(("arguments", Value::array([Value::map(all)])));
        }
        (self.name, Value::map(docs))
    }
}

/// The connection's own commands, those that refuse transactions if there are none, and the caller's.
#[derive(Clone, Copy)]
pub(crate) struct Table(pub [&'static [CommandSpec]; 3]);

impl Table {
    fn all(self) -> impl Iterator<Item = &'static CommandSpec> {
        self.0.into_iter().flatten()
    }

    fn find(self, name: &[u8]) -> Option<&'static CommandSpec> {
        self.all().find(|spec| name.eq_ignore_ascii_case(spec.name.as_bytes()))
    }

    /// Makes a command of one or more words, or gives the error to answer with.
    pub fn resolve(self, mut words: Vec<Bytes>) -> Result<Command, Value> {
        let count = words.len() as i64;
        let name = words.remove(0);
        let spec = self.find(&name).ok_or_else(|| unknown("command", &name))?;
        if count == spec.arity || (spec.arity < 0 && count >= -spec.arity) {
            Ok(Command { name: spec.name, args: words, by_operator: false })
        } else {
            Err(wrong_arity(spec.name))
        }
    }

    /// Answers `COMMAND`.
    pub fn describe(self, args: &[Bytes]) -> Value {
        let Some((verb, names)) = args.split_first() else {
            return Value::array(self.all().map(CommandSpec::info));
        };
        if names.len() > self.all().count() {
            return wrong_arity("command");
        }
        let named = names.iter().map(|name| self.find(name));
        match (&verb.to_ascii_lowercase()[..], names) {
            (b"count", []) => Value::Integer(self.all().count() as i64),
            (b"list", []) => Value::array(self.all().map(|spec| Value::bulk(spec.name))),
            (b"info", []) => self.describe(&[]),
            (b"info", _) => Value::array(named.map(|it| it.map_or(Value::Null, CommandSpec::info))),
            (b"docs", []) => Value::map(self.all().map(CommandSpec::docs)),
            (b"docs", _) => Value::map(named.flatten().map(CommandSpec::docs)),
            _ => unknown("subcommand", verb),
        }
    }
}

pub(crate) fn unknown(what: &str, name: &[u8]) -> Value {
    Value::error(format!("ERR unknown {what} '{}'", name[..name.len().min(64)].escape_ascii()))
}

pub(crate) fn wrong_arity(name: &str) -> Value {
    Value::error(format!("ERR wrong number of arguments for '{name}' command"))
}
