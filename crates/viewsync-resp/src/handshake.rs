//! The commands that concern only the connection, which stock clients send as they connect.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::admission::{Admission, Gate, Operator, Rights, Security, User};
use crate::command::{Command, CommandSpec, Table, unknown, wrong_arity};
use crate::limits::{Limits, STRANGER_COMMAND_BYTES};
use crate::session::Session;
use crate::transaction::Transaction;
use crate::value::{Protocol, Value};

const COMMANDS: &[CommandSpec] = &[
    CommandSpec::new("hello", -1, "[2|3 [AUTH user token] [SETNAME name]]", "Picks the protocol"),
    CommandSpec::new("auth", -2, "[user] token", "Authenticates the connection"),
    CommandSpec::new("ping", -1, "[message]", "Answers PONG, or the message"),
    CommandSpec::new("echo", 2, "message", "Answers the message"),
    CommandSpec::new("quit", -1, "", "Closes the connection"),
    CommandSpec::new("client", -2, "ID|GETNAME|SETNAME name", "Names the connection"),
    CommandSpec::new("select", 2, "0", "Selects the only database"),
    CommandSpec::new("command", -1, "[COUNT|LIST|INFO|DOCS [name ...]]", "Describes commands"),
];

const NO_TRANSACTIONS: &[CommandSpec] = &[
    CommandSpec::new("multi", 1, "", "Starts a transaction, in which every command is refused"),
    CommandSpec::new("exec", 1, "", "Ends a transaction with EXECABORT"),
    CommandSpec::new("discard", 1, "", "Ends a transaction"),
];

/// Clients decide from this what they may ask for, so it is the Redis whose manners we follow.
pub const REDIS_VERSION: &str = "7.4.0";
/// A web page can make a browser post to a loopback port, with commands in the body.
const HTTP: [&str; 2] = ["post", "host:"];
const MAX_NAME_BYTES: usize = 256;
const MAX_WRONG_TOKENS: u32 = 5;
const NO_AUTH: &str = "NOAUTH Authentication required.";

/// What to do about a command.
pub enum Step {
    /// Answer this.
    Answer(Value),
    /// Answer this, and read no more.
    AnswerAndClose(Value),
    /// It is one of the caller's.
    Call(Command),
}

/// What the other end has been admitted as.
enum Standing {
    Stranger,
    Client {
        _place: OwnedSemaphorePermit,
    },
    /// An operator with the token, who takes no place among the clients.
    Trusted,
}

/// What a client has called itself, with `CLIENT SETINFO LIB-NAME`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Library {
    /// It has given no name, as Redisson does not, or Redisson's.
    MaybeRedisson,
    /// redis-py or go-redis, which greet each connection of their pools alike.
    Pooling,
    /// ioredis, which replaces a connection without a word to its caller.
    Ioredis,
    /// Any other.
    Other,
}

impl Library {
    /// A framework may add its own name behind the library's.
    fn named(name: &[u8]) -> Library {
        let known = [
            ("redisson", Library::MaybeRedisson),
            ("redis-py", Library::Pooling),
            ("go-redis", Library::Pooling),
            ("ioredis", Library::Ioredis),
        ];
        let name = name.to_ascii_lowercase();
        known.iter().find(|it| name.starts_with(it.0.as_bytes())).map_or(Library::Other, |it| it.1)
    }
}

/// Who one connection's client is, and the commands with which it says so.
pub struct Handshake {
    admission: Arc<Admission>,
    table: Table,
    /// What `HELLO` calls the server. redis-py keeps a near cache only for `redis`.
    server: &'static str,
    id: u64,
    name: Option<Bytes>,
    wrong_tokens: u32,
    standing: Standing,
    is_operator: bool,
    /// With the gate's generation when it was looked up.
    user: Option<(Arc<User>, u64)>,
    on_admitted: Option<oneshot::Sender<()>>,
    transaction: Transaction,
    /// What `HELLO` has chosen.
    pub protocol: Protocol,
    /// For a [`Conversation`](crate::Conversation): when the kernel took it, which may be long before it was accepted.
    pub connected_at: Option<Instant>,
    /// It came to a [port for Redis Cluster clients](crate::Listener::add_cluster).
    pub is_cluster: bool,
    /// It has sent `CLIENT NO-EVICT ON`, so it is not taken for dead while its commands wait behind a full socket.
    pub(crate) is_patient: Arc<AtomicBool>,
    /// It has sent `CLIENT HEARTBEAT ON`, so a [`Session`] is never silent for long.
    pub(crate) wants_heartbeats: Arc<AtomicBool>,
    /// Which library it says that it is.
    pub library: Library,
    /// For a [`Conversation`](crate::Conversation) over TCP: the client's end.
    pub address: Option<SocketAddr>,
}

impl Handshake {
    /// For a connection with no listener, as in a simulation. It needs no token, even to be the operator.
    pub fn unguarded(id: u64, commands: &'static [CommandSpec]) -> Handshake {
        let gate = Gate::new(Security { operator: Operator::AnyClient, ..Security::default() });
        Handshake::new(Arc::new(Admission::new(Limits::default(), gate)), id, commands).0
    }

    /// The receiver is told when the client has been admitted.
    pub(crate) fn new(
        admission: Arc<Admission>,
        id: u64,
        commands: &'static [CommandSpec],
    ) -> (Handshake, oneshot::Receiver<()>) {
        let (on_admitted, admitted) = oneshot::channel();
        let mut handshake = Handshake {
            admission,
            table: Table([COMMANDS, &[], commands]),
            server: "redis",
            id,
            name: None,
            wrong_tokens: 0,
            standing: Standing::Stranger,
            is_operator: false,
            user: None,
            on_admitted: Some(on_admitted),
            transaction: Transaction::default(),
            protocol: Protocol::Resp2,
            connected_at: None,
            is_cluster: false,
            is_patient: Arc::default(),
            wants_heartbeats: Arc::default(),
            library: Library::MaybeRedisson,
            address: None,
        };
        // If there is no room, it may yet prove to be the operator. A client is told at its first command.
        let _ = handshake.admit_if_open();
        (handshake, admitted)
    }

    pub(crate) fn for_session<S: Session>(
        admission: Arc<Admission>,
        id: u64,
    ) -> (Handshake, oneshot::Receiver<()>) {
        let (mut handshake, admitted) = Handshake::new(admission, id, S::COMMANDS);
        handshake.server = "viewsync";
        handshake.table = Table([COMMANDS, NO_TRANSACTIONS, S::COMMANDS]);
        (handshake, admitted)
    }

    /// Whether this is the name of a command for [`Handshake::step`]. Until the client is admitted, all are.
    pub fn takes(name: &[u8]) -> bool {
        let mut names = COMMANDS.iter().map(|it| it.name).chain(HTTP);
        names.any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
    }

    /// That command's name in lower case.
    pub fn name_of(command: &[u8]) -> Option<&'static str> {
        COMMANDS.iter().map(|it| it.name).find(|it| command.eq_ignore_ascii_case(it.as_bytes()))
    }

    /// What `CLIENT SETNAME` has given it.
    pub fn name(&self) -> &[u8] {
        self.name.as_deref().unwrap_or_default()
    }

    /// How many clients its listener admits at once, and how many that has refused for want of a place.
    pub fn head_count(&self) -> (usize, u64) {
        (self.admission.limits.clients, self.admission.refused.load(Relaxed))
    }

    /// What `CLIENT ID` answers.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// What `HELLO` and `INFO` call this kind of server.
    pub fn mode(&self) -> &'static str {
        if self.is_cluster { "cluster" } else { "standalone" }
    }

    /// Whether it has given a token, or needs none.
    pub fn is_admitted(&self) -> bool {
        !matches!(self.standing, Standing::Stranger)
    }

    /// Whether it has authenticated as the [operator](Operator).
    pub fn is_operator(&self) -> bool {
        self.is_operator
    }

    /// The named user that it has authenticated as, if any.
    pub fn user(&self) -> Option<&User> {
        self.user.as_ref().map(|(user, _)| &**user)
    }

    /// What `ACL WHOAMI` answers.
    pub fn user_name(&self) -> &str {
        self.user().map_or(if self.is_operator { "operator" } else { "default" }, |it| &it.name)
    }

    /// Takes up its user's present rules, and returns whether they have changed. One that is gone has empty rules.
    pub fn refresh_user(&mut self) -> bool {
        let Some((user, seen)) = &mut self.user else { return false };
        let (gate, generation) = (&self.admission.gate, self.admission.gate.generation());
        let last_seen = std::mem::replace(seen, generation);
        if last_seen == generation {
            return false;
        }
        let gone = || User { name: user.name.clone(), tokens: Vec::new(), rules: Vec::new() };
        let new = gate.user(&user.name, last_seen).unwrap_or_else(|| Arc::new(gone()));
        std::mem::replace(user, new).rules != user.rules
    }

    /// Whether the operator has a token of its own.
    pub fn has_operator_token(&self) -> bool {
        self.admission.gate.has_operator_token()
    }

    /// Whether this is that token. A wrong one counts as it does in `AUTH`.
    pub fn offer_operator_token(&mut self, offered: &[u8]) -> bool {
        self.offer(b"operator", offered).is_some()
    }

    /// Whether it has offered so many wrong tokens that it must be closed.
    pub fn is_out_of_guesses(&self) -> bool {
        self.wrong_tokens >= MAX_WRONG_TOKENS
    }

    fn offer(&mut self, user: &[u8], token: &[u8]) -> Option<Rights> {
        let rights = self.admission.gate.rights_of(user, token);
        self.wrong_tokens += u32::from(rights.is_none());
        rights
    }

    /// The largest command that it may send now, if an admitted client's may be this large.
    pub fn command_bytes(&self, once_admitted: usize) -> usize {
        if self.is_admitted() { once_admitted } else { STRANGER_COMMAND_BYTES }
    }

    /// Gives up any place among the clients.
    fn admit_trusted(&mut self) {
        self.standing = Standing::Trusted;
        self.on_admitted.take().map(|admitted| admitted.send(()));
    }

    /// Admits a client that needs no token, or gives the error to close with.
    pub fn admit_if_open(&mut self) -> Result<(), Value> {
        if self.is_admitted() || self.admission.gate.has_token() { Ok(()) } else { self.admit() }
    }

    /// Takes a place among the clients, or gives the error to close with.
    fn admit(&mut self) -> Result<(), Value> {
        if !self.is_admitted() {
            let place = self.admission.places.clone().try_acquire_owned();
            self.admission.refused.fetch_add(place.is_err().into(), Relaxed);
            let _place = place.or(Err(Value::error("ERR max number of clients reached")))?;
            self.standing = Standing::Client { _place };
            self.on_admitted.take().map(|admitted| admitted.send(()));
        }
        Ok(())
    }

    /// Carries out a command, which is a name and then its arguments.
    pub fn step(&mut self, words: Vec<Bytes>) -> Step {
        if HTTP.iter().any(|http| words[0].eq_ignore_ascii_case(http.as_bytes())) {
            return Step::AnswerAndClose(Value::error("ERR this port speaks RESP, not HTTP"));
        }
        if let Err(no_room) = self.admit_if_open() {
            return Step::AnswerAndClose(no_room);
        }
        let command = match self.table.resolve(words) {
            Ok(command) => command,
            Err(error) => return Step::Answer(error),
        };
        if command.name == "quit" {
            return Step::AnswerAndClose(Value::OK);
        }
        if self.is_admitted()
            && let Some(answer) = self.transaction.intercept(command.name)
        {
            return Step::Answer(answer);
        }
        Step::Answer(match (command.name, &command.args[..]) {
            ("hello", args) => return self.hello(args).map_or_else(|step| step, Step::Answer),
            ("auth", [_]) if !self.admission.gate.has_token() => {
                Value::error("ERR AUTH called, but this server has no token configured")
            }
            ("auth", [user @ .., token]) if user.len() <= 1 => {
                match self.authenticate(user.first().map_or(b"default", |user| user), token) {
                    Ok(()) => Value::OK,
                    Err(step) => return step,
                }
            }
            _ if !self.is_admitted() => Value::error(NO_AUTH),
            ("ping", []) => Value::simple("PONG"),
            ("ping" | "echo", [message]) => Value::Bulk(message.clone()),
            ("ping" | "auth", _) => wrong_arity(command.name),
            ("select", [index]) if index == "0" => Value::OK,
            ("select", _) => Value::error("ERR DB index is out of range"),
            ("client", [verb, args @ ..]) => self.client(verb, args),
            ("command", args) => self.table.describe(args),
            _ => {
                return Step::Call(Command { by_operator: self.is_operator, ..command });
            }
        })
    }

    fn authenticate(&mut self, user: &[u8], token: &[u8]) -> Result<(), Step> {
        let generation = self.admission.gate.generation();
        if let Some(rights) = self.offer(user, token) {
            self.is_operator = matches!(rights, Rights::Operator | Rights::ClientAsOperator);
            self.user = None;
            match rights {
                Rights::Operator => self.admit_trusted(),
                Rights::User(user) => self.user = Some((user, generation)),
                Rights::Client | Rights::ClientAsOperator => {}
            }
            return self.admit().map_err(Step::AnswerAndClose);
        }
        let error = Value::error("WRONGPASS invalid username-password pair or user is disabled.");
        Err(if self.is_out_of_guesses() {
            Step::AnswerAndClose(error)
        } else {
            Step::Answer(error)
        })
    }

    fn hello(&mut self, args: &[Bytes]) -> Result<Value, Step> {
        let fail = |text| Err(Step::Answer(Value::error(text)));
        let (protocol, mut options) = match args {
            [] => (self.protocol, args),
            [version, options @ ..] if version == "2" => (Protocol::Resp2, options),
            [version, options @ ..] if version == "3" => (Protocol::Resp3, options),
            _ => return fail("NOPROTO unsupported protocol version"),
        };
        loop {
            options = match options {
                [] => break,
                [option, user, token, rest @ ..] if option.eq_ignore_ascii_case(b"auth") => {
                    self.authenticate(user, token)?;
                    rest
                }
                [option, name, rest @ ..] if option.eq_ignore_ascii_case(b"setname") => {
                    self.set_name(name).map_err(Step::Answer)?;
                    rest
                }
                _ => return fail("ERR syntax error in HELLO option"),
            };
        }
        if !self.is_admitted() {
            return fail(NO_AUTH);
        }
        self.protocol = protocol;
        Ok(Value::map([
            ("server", Value::bulk(self.server)),
            ("version", Value::bulk(REDIS_VERSION)),
            ("proto", Value::Integer(protocol as i64)),
            ("id", Value::Integer(self.id as i64)),
            ("mode", Value::bulk(self.mode())),
            ("role", Value::bulk("master")),
            ("modules", Value::array([])),
        ]))
    }

    fn client(&mut self, verb: &[u8], args: &[Bytes]) -> Value {
        match (&verb.to_ascii_lowercase()[..], args) {
            (b"id", []) => Value::Integer(self.id as i64),
            (b"getname", []) => self.name.clone().map_or(Value::Null, Value::Bulk),
            (b"setname", [name]) => self.set_name(name).err().unwrap_or(Value::OK),
            (b"no-evict", [switch]) => {
                self.is_patient.store(switch.eq_ignore_ascii_case(b"on"), Ordering::Relaxed);
                Value::OK
            }
            (b"heartbeat", [_]) if self.protocol == Protocol::Resp2 => {
                Value::error("ERR a heartbeat is a push: send HELLO 3 first")
            }
            (b"heartbeat", [switch]) if self.server != "redis" => {
                self.wants_heartbeats.store(switch.eq_ignore_ascii_case(b"on"), Ordering::Relaxed);
                Value::OK
            }
            (b"setinfo", [what, name]) => {
                if what.eq_ignore_ascii_case(b"lib-name") {
                    self.library = Library::named(name);
                }
                Value::OK
            }
            _ => unknown("subcommand", verb),
        }
    }

    fn set_name(&mut self, name: &Bytes) -> Result<(), Value> {
        if name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
            return Err(Value::error("ERR a client's name must be short, with no spaces"));
        }
        self.name = (!name.is_empty()).then(|| name.clone());
        Ok(())
    }
}
