//! A client's requests, encoded so that many share one buffer and reading one allocates nothing.
//!
//! Each function appends one request, which gets one reply. A [`Run`](crate::Run) holds any number, end to end.
//! They pass between servers, and never reach a disk.

use bytes::{Buf, BufMut};
use smallvec::SmallVec;
use viewsync_engine::{Command, Piece, Rules, Version, takes_the_time};
use viewsync_proto::Epoch;

use crate::format::Order;
use crate::moves::Instruction;

const COMMAND: u8 = 0;
const WATCH: u8 = 1;
const TRANSACTION: u8 = 2;
const RESUME: u8 = 3;
const HALT: u8 = 4;
const IN_PIECE: u8 = 5;
const INSTRUCTION: u8 = 6;
/// From format 8. An older owner carries out nothing from there on.
const AS_USER: u8 = 8;
/// A length from here up is this byte, and then four more.
const LONG: u8 = u8::MAX;

/// A command of the engine's, as its name and then its arguments.
pub fn command(out: &mut impl BufMut, words: &[impl AsRef<[u8]>]) {
    out.put_u8(COMMAND);
    put_words(out, words);
}

/// A command that names no key, for one piece. It is only for a [movable](crate::GroupSettings::is_movable) group.
pub fn in_piece(out: &mut impl BufMut, piece: &Piece, words: &[impl AsRef<[u8]>]) {
    out.put_u8(IN_PIECE);
    put_word(out, &piece.encode());
    put_words(out, words);
}

/// A step of a move. Give its reply to [`Report::from_reply`](crate::Report::from_reply).
pub fn instruction(out: &mut impl BufMut, instruction: &Instruction) {
    out.put_u8(INSTRUCTION);
    put_word(out, &minicbor::to_vec(instruction).expect("writing to a Vec cannot fail"));
}

/// Goes before a command or a transaction, and holds that to a user's encoded [`Rules`]. It gets no reply itself.
pub fn as_user(out: &mut impl BufMut, rules: &[u8]) {
    out.put_u8(AS_USER);
    put_word(out, rules);
}

/// `WATCH`. Give its reply to [`Watch::from_reply`].
pub fn watch(out: &mut impl BufMut, keys: &[impl AsRef<[u8]>]) {
    out.put_u8(WATCH);
    put_words(out, keys);
}

/// `EXEC`. The reply is nil if a watched key has changed, or the group has been recovered since it was watched.
pub fn transaction<W: AsRef<[u8]>>(
    out: &mut impl BufMut,
    watched: &[(impl AsRef<[u8]>, Watch)],
    commands: &[impl AsRef<[W]>],
) {
    out.put_u8(TRANSACTION);
    put_length(out, watched.len());
    for (key, watch) in watched {
        put_word(out, key.as_ref());
        watch.put(out);
    }
    put_length(out, commands.len());
    commands.iter().for_each(|words| put_words(out, words.as_ref()));
}

/// `RESUME`, from a client that has shown the right to send it. It opens the group if that is still in this epoch.
pub fn resume(out: &mut impl BufMut, epoch: Epoch) {
    put_order(out, RESUME, epoch);
}

/// `HALT`, likewise. It closes a group that holds no key, so that it can be filled from a backup.
pub fn halt(out: &mut impl BufMut, epoch: Epoch) {
    put_order(out, HALT, epoch);
}

fn put_order(out: &mut impl BufMut, kind: u8, epoch: Epoch) {
    out.put_u8(kind);
    out.put_u64(epoch.round);
    out.put_u64(epoch.nonce);
}

/// The first request in these bytes, for a person. A transaction is `EXEC`, and then the words of its commands.
pub fn words(bytes: &[u8]) -> Vec<&[u8]> {
    match Request::all(bytes).next() {
        Some(Request::Command(words) | Request::InPiece(_, words)) => words.into_vec(),
        Some(Request::Watch(keys)) => [&b"WATCH"[..]].into_iter().chain(keys).collect(),
        Some(Request::Transaction { commands, .. }) => {
            [&b"EXEC"[..]].into_iter().chain(commands.into_iter().flatten()).collect()
        }
        _ => Vec::new(),
    }
}

/// What decides which group a request is for.
pub enum Destination {
    /// There is at least one.
    Keys(Vec<Vec<u8>>),
    /// It names this.
    Piece(Box<Piece>),
    /// It has a script and no key, and so runs with the fleet's first piece.
    FirstPiece,
    /// It stays with the group that it was meant for.
    Fixed,
}

/// That of the first request in these bytes.
pub fn destination(bytes: &[u8]) -> Destination {
    let is_script = |it: &Words| Command::resolve(it).is_ok_and(|it| it.name.starts_with("eval"));
    let Some(request) = Request::all(bytes).next() else { return Destination::Fixed };
    let keys = Vec::from_iter(request.keys().into_iter().map(Vec::from));
    match request {
        _ if !keys.is_empty() => Destination::Keys(keys),
        Request::InPiece(piece, _) => Destination::Piece(piece),
        Request::Command(words) if is_script(&words) => Destination::FirstPiece,
        Request::Transaction { commands, .. } if commands.iter().any(is_script) => {
            Destination::FirstPiece
        }
        _ => Destination::Fixed,
    }
}

/// Repeats the command in these bytes for other keys, if its arguments are all keys.
pub fn for_keys(out: &mut impl BufMut, bytes: &[u8], keys: &[&[u8]]) {
    if let Some(Request::Command(words)) = with_same_rules(out, bytes) {
        command(out, &[&words[..1], keys].concat());
    }
}

/// Adds reads that an owner answers, with no error, only if it serves all that the requests in these bytes name. Counts them.
pub fn reads_for(out: &mut impl BufMut, bytes: &[u8]) -> usize {
    let read_for = |request: Request| match request {
        Request::InPiece(piece, _) => in_piece(out, &piece, &["DBSIZE"]),
        _ => command(out, &[&[&b"EXISTS"[..]], &request.keys()[..]].concat()),
    };
    let names_any = |it: &Request| matches!(it, Request::InPiece(..)) || !it.keys().is_empty();
    Request::all(bytes).filter(names_any).map(read_for).count()
}

/// `None` unless this is a script with which Redisson renews many locks. Each stands alone, so it may span pieces.
pub fn keys_per_renewed_lock(words: &[&[u8]]) -> Option<usize> {
    /// In Redisson 4.8. After the lease, this script takes one argument for each key.
    const OF_LOCKS: &[u8] = b"6a3d31570dc6f4b0bd32bcdc8e75667747c6f635";
    /// This takes, for each two keys, a count and so many arguments.
    const OF_READ_LOCKS: &[u8] = b"38d2b478dfbe264ab67c221b7e4be62245f00ba0";

    let [name, script, ..] = words else { return None };
    let digest = match &name.to_ascii_lowercase()[..] {
        b"eval" => viewsync_engine::digest(script),
        b"evalsha" => viewsync_engine::parse_digest(script)?,
        _ => return None,
    };
    [OF_LOCKS, OF_READ_LOCKS].iter().position(|it| **it == digest).map(|it| it + 1)
}

/// Repeats the command in these bytes for another piece than it names.
pub fn for_piece(out: &mut impl BufMut, bytes: &[u8], piece: &Piece) {
    if let Some(Request::InPiece(_, words)) = with_same_rules(out, bytes) {
        in_piece(out, piece, &words);
    }
}

fn with_same_rules<'a>(out: &mut impl BufMut, bytes: &'a [u8]) -> Option<Request<'a>> {
    let (request, rules) = Request::all_with_rules(bytes).next()?;
    rules.inspect(|it| as_user(out, it.0));
    Some(request)
}

/// The point in a group's history at which some keys were watched.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Watch {
    pub(crate) epoch_nonce: u64,
    pub(crate) version: Version,
}

impl Watch {
    /// `None` if the reply is an error, which is for the client.
    pub fn from_reply(reply: &[u8]) -> Option<Watch> {
        Watch::take(&mut reply.strip_prefix(&[WATCH])?)
    }

    pub(crate) fn to_reply(self) -> Vec<u8> {
        let mut reply = vec![WATCH];
        self.put(&mut reply);
        reply
    }

    fn put(self, out: &mut impl BufMut) {
        out.put_u64(self.epoch_nonce);
        out.put_u64(self.version.0);
    }

    fn take(bytes: &mut &[u8]) -> Option<Watch> {
        let epoch_nonce = bytes.try_get_u64().ok()?;
        Some(Watch { epoch_nonce, version: Version(bytes.try_get_u64().ok()?) })
    }
}

pub(crate) type Words<'a> = SmallVec<[&'a [u8]; 6]>;

pub(crate) enum Request<'a> {
    Command(Words<'a>),
    Watch(Words<'a>),
    Transaction { watched: Vec<(&'a [u8], Watch)>, commands: Vec<Words<'a>> },
    Order(Order, Epoch),
    InPiece(Box<Piece>, Words<'a>),
    Instruction(Box<Instruction>),
}

impl<'a> Request<'a> {
    /// Those that these bytes hold, as far as they are not damaged.
    pub fn all(bytes: &'a [u8]) -> impl Iterator<Item = Request<'a>> {
        Request::all_with_rules(bytes).map(|(request, _)| request)
    }

    /// The same, each with any rules that it is held to.
    pub fn all_with_rules(
        mut bytes: &'a [u8],
    ) -> impl Iterator<Item = (Request<'a>, Option<Rules<'a>>)> {
        std::iter::from_fn(move || {
            let mut rules = None;
            if let [AS_USER, rest @ ..] = bytes {
                bytes = rest;
                rules = Some(Rules(take_word(&mut bytes)?));
            }
            Some((Request::take(&mut bytes)?, rules))
        })
    }

    /// Whether it may set a deadline, or tell the time. It errs only towards yes.
    pub fn takes_the_time(&self) -> bool {
        match self {
            Request::Command(words) | Request::InPiece(_, words) => takes_the_time(words),
            Request::Transaction { commands, .. } => commands.iter().any(|it| takes_the_time(it)),
            Request::Instruction(it) => matches!(**it, Instruction::Part(..)),
            _ => false,
        }
    }

    /// Whether any of its commands may change something.
    pub fn writes(&self) -> bool {
        let writes = |words: &Words| Command::resolve(words).is_ok_and(|it| it.writes);
        match self {
            Request::Command(words) | Request::InPiece(_, words) => writes(words),
            Request::Transaction { commands, .. } => commands.iter().any(writes),
            _ => false,
        }
    }

    /// Those that it names.
    pub fn keys(&self) -> Vec<&[u8]> {
        fn keys_of<'a>(words: &'a Words) -> Vec<&'a [u8]> {
            Command::resolve(words).map_or(Vec::new(), |it| it.keys(words).collect())
        }
        match self {
            Request::Command(words) => keys_of(words),
            Request::Watch(keys) => keys.to_vec(),
            Request::Transaction { watched, commands } => {
                watched.iter().map(|it| it.0).chain(commands.iter().flat_map(keys_of)).collect()
            }
            Request::InPiece(..) | Request::Order(..) | Request::Instruction(_) => Vec::new(),
        }
    }

    /// Good enough to prefetch.
    pub fn likely_key(&self) -> Option<&'a [u8]> {
        if let Request::Command(words) = self { words.get(1).copied() } else { None }
    }

    fn take(bytes: &mut &'a [u8]) -> Option<Request<'a>> {
        Some(match *bytes.split_off_first()? {
            COMMAND => Request::Command(take_words(bytes)?),
            WATCH => Request::Watch(take_words(bytes)?),
            TRANSACTION => Request::Transaction {
                watched: take_list(bytes, |it| take_word(it).zip(Watch::take(it)))?,
                commands: take_list(bytes, take_words)?,
            },
            RESUME => Request::Order(Order::Resume, take_epoch(bytes)?),
            HALT => Request::Order(Order::Halt, take_epoch(bytes)?),
            IN_PIECE => {
                Request::InPiece(Piece::decode(take_word(bytes)?)?.into(), take_words(bytes)?)
            }
            INSTRUCTION => Request::Instruction(minicbor::decode(take_word(bytes)?).ok()?),
            _ => return None,
        })
    }
}

fn put_length(out: &mut impl BufMut, length: usize) {
    if length < usize::from(LONG) {
        out.put_u8(length as u8);
    } else {
        out.put_u8(LONG);
        out.put_u32(length.try_into().expect("no client may send 4 GiB at once"));
    }
}

fn put_word(out: &mut impl BufMut, word: &[u8]) {
    put_length(out, word.len());
    out.put_slice(word);
}

fn put_words(out: &mut impl BufMut, words: &[impl AsRef<[u8]>]) {
    put_length(out, words.len());
    words.iter().for_each(|word| put_word(out, word.as_ref()));
}

fn take_epoch(bytes: &mut &[u8]) -> Option<Epoch> {
    Some(Epoch { round: bytes.try_get_u64().ok()?, nonce: bytes.try_get_u64().ok()? })
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    match *bytes.split_off_first()? {
        LONG => bytes.try_get_u32().ok()?.try_into().ok(),
        short => Some(short.into()),
    }
}

fn take_word<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(bytes)?;
    bytes.split_off(..length)
}

fn take_words<'a>(bytes: &mut &'a [u8]) -> Option<Words<'a>> {
    let mut words = Words::new();
    for _ in 0..take_length(bytes)? {
        words.push(take_word(bytes)?);
    }
    Some(words)
}

fn take_list<'a, T>(
    bytes: &mut &'a [u8],
    take: impl Fn(&mut &'a [u8]) -> Option<T>,
) -> Option<Vec<T>> {
    (0..take_length(bytes)?).map(|_| take(bytes)).collect()
}
