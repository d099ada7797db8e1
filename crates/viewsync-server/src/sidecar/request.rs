//! The sidecar's commands and their syntax.

use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use viewsync::{AppState, Epoch, MAX_MESSAGE_BYTES, Name, ViewId};
use viewsync_resp::{Command, CommandSpec, Value};

use super::replies;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const READING: &str = "group [COUNT n] [TIMEOUT ms]";

pub const COMMANDS: &[CommandSpec] = &[
    CommandSpec::new(
        "join",
        -2,
        "group [QUICKRETURN] [WITHORDER]",
        "Makes this connection the server's member",
    ),
    CommandSpec::new("leave", 2, "group", "Starts leaving the group"),
    CommandSpec::new("next", -2, READING, "Acknowledges earlier events and waits for more"),
    CommandSpec::new("read", -2, READING, "Waits for events, acknowledging none"),
    CommandSpec::new("ack", 3, "group position", "Acknowledges events up to a position"),
    CommandSpec::new(
        "send",
        -3,
        "group payload [VIEW id] [COMMITTED] [RESOLVE]",
        "Sends, and waits to know",
    ),
    CommandSpec::new(
        "submit",
        -3,
        "group payload [VIEW id] [COMMITTED]",
        "Sends; the outcome is an event",
    ),
    CommandSpec::new("ask", -4, "group member payload [TIMEOUT ms]", "Asks one member for a reply"),
    CommandSpec::new("call", -3, "group payload [VIEW id] [TIMEOUT ms]", "Asks every member"),
    CommandSpec::new("reply", 4, "group id payload", "Answers a request"),
    CommandSpec::new("barrier", 3, "group view", "Confirms that a view is still current"),
    CommandSpec::new("snapshot", -4, "group id PART bytes|END parts|ABORT", "Gives a snapshot"),
    CommandSpec::new(
        "report",
        -3,
        "group SERVING|DEGRADED reason|FAILING reason|HALTED reason",
        "Tells operators the member's state",
    ),
    CommandSpec::new(
        "create",
        -3,
        "group server,... [setting ...]",
        "Adds a group to a managed fleet",
    ),
    CommandSpec::new("remove", 2, "group", "Destroys a group of a managed fleet"),
    CommandSpec::new("groups", 1, "", "Lists this server's groups"),
    CommandSpec::new("info", -1, "", "Describes this server"),
];

/// What a command asks of the group that it names.
pub enum Request {
    /// See [`viewsync::Group::allow_quick_return`] for what the option gains, and why it is off.
    Join {
        quick_return: bool,
        /// Whether `view` events end with the view's order.
        with_order: bool,
    },
    Leave,
    Next(Batch),
    Read(Batch),
    Ack(u64),
    Send {
        message: Message,
        resolve: bool,
    },
    Submit(Message),
    Call(Call),
    Reply(u64, Bytes),
    Barrier(ViewId),
    Snapshot(u64, SnapshotStep),
    Report(AppState),
}

pub struct Message {
    pub payload: Bytes,
    pub view: Option<ViewId>,
    // `COMMITTED` gains: no one slow member holds up the answer. Beside one that pauses for 120 ms
    // each second, the p99.9 was 10 ms, against 133 to stable. Off because a
    // committed send can be lost with a majority although a member lives. Turn it on where the
    // wait matters more than that. See journal/2027-01-05-committed-sends.md, and
    // journal/2027-01-05-the-first-releases-figures.md for the figures.
    /// Whether the client wants to hear when the message is committed.
    pub committed: bool,
}

pub struct Call {
    pub callee: Callee,
    pub payload: Bytes,
    pub within: Duration,
}

pub enum Callee {
    /// By its own name, or its server's.
    Member(String),
    /// Of the present view, provided that it is this one.
    All(Option<ViewId>),
}

pub enum SnapshotStep {
    Part(Bytes),
    End { parts: u64 },
    Abort,
}

impl SnapshotStep {
    pub fn bytes(&self) -> usize {
        if let SnapshotStep::Part(part) = self { part.len() } else { 0 }
    }
}

/// How many events a reader wants, and how long it will wait for the first.
#[derive(Clone, Copy)]
pub struct Batch {
    count: usize,
    timeout: Option<Duration>,
}

impl Batch {
    const MAX_EVENTS: usize = 1024;
    const ENOUGH_BYTES: usize = 64 << 10;

    /// Whether a reply with this many events, and bytes of payload, may take another event.
    pub fn has_room(&self, events: usize, bytes: usize) -> bool {
        events < self.count && bytes < Batch::ENOUGH_BYTES
    }

    /// Completes when the reader has waited long enough.
    pub async fn expired(&self) {
        match self.timeout {
            None => std::future::pending().await,
            Some(Duration::ZERO) => {}
            Some(timeout) => tokio::time::sleep(timeout).await,
        }
    }
}

/// Reads a command whose first argument is a group.
pub fn parse(command: Command) -> Result<(Name, Request), Value> {
    let mut args = Args(command.args.into_iter());
    let group = args.parse("the group must be a name")?;
    let request = match command.name {
        "join" => args.join()?,
        "ask" => {
            let member = args.parse("give a member as a view's event gave it, or its server")?;
            args.call(Callee::Member(member))?
        }
        "call" => args.call(Callee::All(None))?,
        "reply" => Request::Reply(args.parse("the id must be a number")?, args.payload()?),
        "leave" => Request::Leave,
        "next" => Request::Next(args.batch()?),
        "read" => Request::Read(args.batch()?),
        "ack" => Request::Ack(args.parse("the position must be a number")?),
        "barrier" => Request::Barrier(args.view()?),
        "snapshot" => Request::Snapshot(args.parse("the id must be a number")?, args.step()?),
        "report" => Request::Report(args.app_state()?),
        "send" => args.message().map(|(message, resolve)| Request::Send { message, resolve })?,
        "submit" => match args.message()? {
            (message, false) => Request::Submit(message),
            (_, true) => return Err(syntax("RESOLVE is an option of SEND")),
        },
        other => unreachable!("{other} names no group"),
    };
    match args.keyword() {
        None => Ok((group, request)),
        Some(_) => Err(syntax("too many arguments")),
    }
}

struct Args(std::vec::IntoIter<Bytes>);

impl Args {
    fn bytes(&mut self) -> Result<Bytes, Value> {
        self.0.next().ok_or_else(|| syntax("an argument is missing"))
    }

    fn keyword(&mut self) -> Option<Vec<u8>> {
        self.0.next().map(|word| word.to_ascii_lowercase())
    }

    fn parse<T: FromStr>(&mut self, problem: &str) -> Result<T, Value> {
        let word = self.bytes()?;
        str::from_utf8(&word).ok().and_then(|text| text.parse().ok()).ok_or_else(|| syntax(problem))
    }

    fn view(&mut self) -> Result<ViewId, Value> {
        parse_view(&self.bytes()?).ok_or_else(|| syntax("give a view's id as its event gave it"))
    }

    fn payload(&mut self) -> Result<Bytes, Value> {
        Some(self.bytes()?)
            .filter(|it| it.len() <= MAX_MESSAGE_BYTES)
            .ok_or_else(replies::too_large)
    }

    fn timeout(&mut self) -> Result<Duration, Value> {
        let millis: u32 = self.parse("TIMEOUT must be a number of milliseconds")?;
        Ok(Duration::from_millis(millis.into()))
    }

    fn join(&mut self) -> Result<Request, Value> {
        let (mut quick_return, mut with_order) = (false, false);
        while let Some(option) = self.keyword() {
            match &option[..] {
                b"quickreturn" => quick_return = true,
                b"withorder" => with_order = true,
                _ => return Err(syntax("expected QUICKRETURN or WITHORDER")),
            }
        }
        Ok(Request::Join { quick_return, with_order })
    }

    fn call(&mut self, callee: Callee) -> Result<Request, Value> {
        let mut call = Call { callee, payload: self.payload()?, within: CALL_TIMEOUT };
        while let Some(option) = self.keyword() {
            match (&option[..], &mut call.callee) {
                (b"timeout", _) => call.within = self.timeout()?,
                (b"view", Callee::All(view)) => *view = Some(self.view()?),
                _ => return Err(syntax("unknown option (quote a payload that has spaces)")),
            }
        }
        Ok(Request::Call(call))
    }

    fn batch(&mut self) -> Result<Batch, Value> {
        let mut batch = Batch { count: Batch::MAX_EVENTS, timeout: None };
        while let Some(option) = self.keyword() {
            match &option[..] {
                b"count" => {
                    let count: std::num::NonZeroUsize = self.parse("COUNT must be positive")?;
                    batch.count = count.get().min(Batch::MAX_EVENTS);
                }
                b"timeout" => batch.timeout = Some(self.timeout()?),
                _ => return Err(syntax("expected COUNT or TIMEOUT")),
            }
        }
        Ok(batch)
    }

    /// Also says whether `RESOLVE` was given.
    fn message(&mut self) -> Result<(Message, bool), Value> {
        let mut message = Message { payload: self.bytes()?, view: None, committed: false };
        // `RESOLVE` gains: a send in doubt gets its true outcome, if that can ever be known. There
        // is no figure to measure. Off because the answer then waits for as long as the minority
        // lasts. Turn it on if the client can wait, and must not send twice. It has no journal
        // entry.
        let mut resolve = false;
        while let Some(option) = self.keyword() {
            match &option[..] {
                b"view" => message.view = Some(self.view()?),
                b"committed" => message.committed = true,
                b"resolve" => resolve = true,
                _ => return Err(syntax("unknown option (quote a payload that has spaces)")),
            }
        }
        Ok((message, resolve))
    }

    fn app_state(&mut self) -> Result<AppState, Value> {
        match self.keyword().as_deref() {
            Some(b"serving") => Ok(AppState::Serving),
            Some(b"degraded") => Ok(AppState::Degraded(self.parse("the reason must be text")?)),
            Some(b"failing") => Ok(AppState::Failing(self.parse("the reason must be text")?)),
            Some(b"halted") => Ok(AppState::Halted(self.parse("the reason must be text")?)),
            _ => Err(syntax("expected SERVING, DEGRADED, FAILING or HALTED")),
        }
    }

    fn step(&mut self) -> Result<SnapshotStep, Value> {
        match self.keyword().as_deref() {
            Some(b"part") => Ok(SnapshotStep::Part(self.bytes()?)),
            Some(b"end") => Ok(SnapshotStep::End { parts: self.parse("END takes a count")? }),
            Some(b"abort") => Ok(SnapshotStep::Abort),
            _ => Err(syntax("expected PART, END or ABORT")),
        }
    }
}

/// The inverse of [`ViewId`]'s `Display`.
fn parse_view(word: &[u8]) -> Option<ViewId> {
    let (epoch, number) = str::from_utf8(word).ok()?.split_once('#')?;
    let (round, nonce) = epoch.split_once('-')?;
    let epoch = Epoch { round: round.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? };
    Some(ViewId { epoch, number: number.parse().ok()? })
}

fn syntax(problem: &str) -> Value {
    Value::error(format!("ERR syntax error: {problem}"))
}
