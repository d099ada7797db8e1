//! Carries routers' questions and replies over the library's connections, in as many parts as they need.

mod line;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use viewsync::{AskError, Channel, MAX_MESSAGE_BYTES, Name, Request};
use viewsync_router::wire::{group_to_execute, is_declined};
use viewsync_router::{AskFailure, MAX_PEER_MESSAGE_BYTES};

use self::line::{Line, Room};

const HEAD_BYTES: usize = 10;
const PART_BYTES: usize = MAX_MESSAGE_BYTES - HEAD_BYTES;
const MOST_PARTS: usize = MAX_PEER_MESSAGE_BYTES / PART_BYTES;
const PARTS_IN_FLIGHT: usize = 8;
/// The parts of other servers' questions and of the replies to them. Beyond it they have to ask again.
const MOST_KEPT_PARTS: usize = (128 << 20) / PART_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(10);
/// An asker that has neither sent nor fetched a part for this long loses all its room, once another needs any.
const GONE_AFTER: Duration = Duration::from_secs(1);
/// After a large question has been declined, as release 0.4.0 does when it is busy. The router asks again at once, and
/// that owner would spend most of its time taking in what it then declines.
const PAUSE_MS_A_PART: Range<u64> = 10..30;

/// A question's last part comes after all the others. Its index is how many those were, and likewise for the reply.
const LAST: u8 = 0;
const EARLIER: u8 = 1;
/// Asks for an earlier part of the reply.
const FETCH: u8 = 2;
/// Waits for [leave](line) to send so many earlier parts, to the group that it names. Release 0.4.0 drops it.
const LEAVE: u8 = 3;

struct Frame {
    kind: u8,
    exchange: u64,
    index: u8,
    part: Bytes,
}

impl Frame {
    fn encode(kind: u8, exchange: u64, index: usize, part: &[u8]) -> BytesMut {
        let mut frame = BytesMut::with_capacity(HEAD_BYTES + part.len());
        frame.put_slice(&[kind, index as u8]);
        frame.put_u64(exchange);
        frame.put_slice(part);
        frame
    }

    fn decode(mut part: Bytes) -> Option<Frame> {
        let (kind, index) = (part.try_get_u8().ok()?, part.try_get_u8().ok()?);
        (usize::from(index) <= MOST_PARTS).then_some(Frame {
            kind,
            index,
            exchange: part.try_get_u64().ok()?,
            part,
        })
    }
}

/// All parts but the last, and the last.
fn split(mut whole: Bytes) -> (Vec<Bytes>, Bytes) {
    let earlier =
        std::iter::from_fn(|| (whole.len() > PART_BYTES).then(|| whole.split_to(PART_BYTES)));
    (earlier.collect(), whole)
}

fn join(mut earlier: Vec<Bytes>, last: Bytes) -> Bytes {
    if earlier.is_empty() {
        return last;
    }
    earlier.push(last);
    earlier.concat().into()
}

pub async fn ask(channel: &Channel, to: &Name, question: Bytes) -> Result<Bytes, AskFailure> {
    let (exchange, (earlier, last)) = (fastrand::u64(..), split(question));
    if let Some(first) = earlier.first() {
        let group = group_to_execute(first).unwrap_or_default().as_bytes();
        let leave = channel.ask(to, Frame::encode(LEAVE, exchange, earlier.len(), group)).await;
        if matches!(leave, Err(AskError::NotDelivered)) {
            return Err(AskFailure::NotDelivered);
        }
    }
    let frames = earlier
        .iter()
        .enumerate()
        .map(|(index, part)| Frame::encode(EARLIER, exchange, index, part));
    ask_all(channel, to, frames.collect()).await.or(Err(AskFailure::NotDelivered))?;
    let last = match channel.ask(to, Frame::encode(LAST, exchange, earlier.len(), &last)).await {
        Err(AskError::NotDelivered | AskError::TooLarge) => return Err(AskFailure::NotDelivered),
        reply => reply.ok().and_then(Frame::decode).ok_or(AskFailure::NoReply)?,
    };
    if !earlier.is_empty() && is_declined(&last.part) {
        sleep(Duration::from_millis(fastrand::u64(PAUSE_MS_A_PART) * earlier.len() as u64)).await;
    }
    let frames = (0..last.index.into()).map(|index| Frame::encode(FETCH, exchange, index, &[]));
    Ok(join(ask_all(channel, to, frames.collect()).await.or(Err(AskFailure::NoReply))?, last.part))
}

async fn ask_all(
    channel: &Channel,
    to: &Name,
    frames: Vec<BytesMut>,
) -> Result<Vec<Bytes>, AskError> {
    if frames.is_empty() {
        return Ok(Vec::new());
    }
    stream::iter(frames)
        .map(|frame| channel.ask(to, frame))
        .buffered(PARTS_IN_FLIGHT)
        .try_collect()
        .await
}

/// An asker, and its number for one question.
type Exchange = (Name, u64);

/// The parts that wait to be joined or fetched.
#[derive(Default)]
pub struct Parts {
    questions: HashMap<Exchange, Kept>,
    replies: HashMap<Exchange, Kept>,
    line: Line<Request>,
    /// When each asker that has room last used it, or was first given it.
    heard_at: HashMap<Name, Instant>,
}

struct Kept {
    parts: BTreeMap<u8, Bytes>,
    began: Instant,
}

impl Kept {
    fn of(parts: Vec<Bytes>) -> Kept {
        Kept { parts: (0..).zip(parts).collect(), began: Instant::now() }
    }
}

/// Where a reply goes.
pub struct Asker {
    request: Request,
    exchange: u64,
    room: Option<Room>,
}

impl Asker {
    pub fn server(&self) -> &Name {
        &self.request.from
    }
}

impl Parts {
    /// Returns the question, once it is whole. A request that is dropped tells its asker so.
    pub fn receive(&mut self, mut request: Request) -> Option<(Bytes, Asker)> {
        let Frame { kind, exchange, index, part } =
            Frame::decode(std::mem::take(&mut request.payload))?;
        let key = (request.from.clone(), exchange);
        if matches!(kind, EARLIER | FETCH) {
            self.heard_at.insert(key.0.clone(), Instant::now());
        }
        let reply = match kind {
            LAST if index == 0 => return Some((part, Asker { request, exchange, room: None })),
            LAST => {
                let (question, mut room) = (self.finish(&key, index, part), self.line.finish(&key));
                room.take_if(|_| question.is_none()).inspect(|it| self.line.release(it));
                self.admit();
                return Some((question?, Asker { request, exchange, room }));
            }
            EARLIER => self.keep(key, index, part).then(Bytes::new)?,
            FETCH => self.fetch(&key, index)?,
            LEAVE => {
                let group = str::from_utf8(&part).ok().and_then(|it| it.parse().ok());
                self.line.join(key, Room { group, parts: usize::from(index) + 1 }, request);
                self.admit();
                return None;
            }
            _ => return None,
        };
        request.reply(reply);
        None
    }

    fn admit(&mut self) {
        loop {
            while let Some((key, request)) = self.line.admit() {
                self.note_room_for(&key.0);
                self.questions.insert(key, Kept::of(Vec::new()));
                request.reply(Bytes::new());
            }
            if !self.line.has_waiters() || !self.forget_those_gone() {
                return;
            }
        }
    }

    /// Call it before the asker is given any. More room does not make one that has gone seem to be there.
    fn note_room_for(&mut self, asker: &Name) {
        if !self.holders().any(|it| it == asker) {
            self.heard_at.insert(asker.clone(), Instant::now());
        }
    }

    fn holders(&self) -> impl Iterator<Item = &Name> {
        self.questions.keys().chain(self.replies.keys()).map(|it| &it.0)
    }

    /// Returns whether there were any.
    fn forget_those_gone(&mut self) -> bool {
        let is_gone =
            |it: &&Name| self.heard_at.get(*it).is_none_or(|at| at.elapsed() >= GONE_AFTER);
        let gone = BTreeSet::from_iter(self.holders().filter(is_gone).cloned());
        gone.iter().for_each(|it| self.line.forget(it));
        for all in [&mut self.questions, &mut self.replies] {
            all.retain(|it, _| !gone.contains(&it.0));
        }
        !gone.is_empty()
    }

    /// Returns whether the question may go on. Release 0.4.0 sends one without leave.
    fn keep(&mut self, key: Exchange, index: u8, part: Bytes) -> bool {
        let leave = self.line.leave_of(&key);
        if leave.is_some_and(|parts| usize::from(index) >= parts) {
            return false;
        } else if usize::from(index) < PARTS_IN_FLIGHT {
            self.questions.entry(key.clone()).or_insert_with(|| Kept::of(Vec::new()));
        }
        self.questions.get_mut(&key).map(|it| it.parts.insert(index, part));
        if leave.is_none() {
            self.make_room_for(0);
        }
        self.questions.contains_key(&key)
    }

    fn finish(&mut self, key: &Exchange, count: u8, last: Bytes) -> Option<Bytes> {
        let mut parts = self.questions.remove(key).map(|it| it.parts).unwrap_or_default();
        Some(join((0..count).map(|it| parts.remove(&it)).collect::<Option<_>>()?, last))
    }

    fn fetch(&mut self, key: &Exchange, index: u8) -> Option<Bytes> {
        let part = self.replies.get_mut(key)?.parts.remove(&index);
        if self.replies[key].parts.is_empty() {
            self.replies.remove(key);
        }
        part
    }

    /// Drops whole questions that have no leave, the latest first, so that the earliest can always finish. The
    /// stragglers of one that has been dropped go before any. Returns whether there is room.
    fn make_room_for(&mut self, more: usize) -> bool {
        let replies = self.replies.values().map(|it| it.parts.len()).sum::<usize>();
        let Some(room) = MOST_KEPT_PARTS.checked_sub(replies + self.line.arriving_parts() + more)
        else {
            self.questions.retain(|key, _| more > 0 || self.line.leave_of(key).is_some());
            return false;
        };
        loop {
            let unbidden = self.questions.iter().filter(|it| self.line.leave_of(it.0).is_none());
            let count = unbidden.clone().map(|it| it.1.parts.len()).sum::<usize>();
            let latest = unbidden.max_by_key(|(_, it)| (!it.parts.contains_key(&0), it.began));
            match latest.filter(|_| count > room) {
                Some((key, _)) => self.questions.remove(&key.clone()),
                None => return true,
            };
        }
    }

    /// Drops the latest reply of the asker that has most, if that is over twice what this one would have.
    fn take_from_largest(&mut self, asker: &Name, more: usize) -> bool {
        let mut held = HashMap::<&Name, usize>::new();
        self.replies.iter().for_each(|it| *held.entry(&it.0.0).or_default() += it.1.parts.len());
        let own = held.get(asker).unwrap_or(&0) + more;
        let largest = held.into_iter().max_by_key(|it| it.1).filter(|it| it.1 > 2 * own);
        let its = self.replies.iter().filter(|it| Some(&it.0.0) == largest.map(|it| it.0));
        let latest = its.max_by_key(|it| it.1.began).map(|it| it.0.clone());
        latest.and_then(|it| self.replies.remove(&it)).is_some()
    }

    /// Returns whether there was room. If not, its asker has to ask again.
    fn keep_reply(&mut self, key: Exchange, parts: Vec<Bytes>) -> bool {
        while !self.make_room_for(parts.len()) {
            if !self.forget_those_gone() && !self.take_from_largest(&key.0, parts.len()) {
                return false;
            }
        }
        self.note_room_for(&key.0);
        self.replies.insert(key, Kept::of(parts));
        true
    }

    pub fn reply(&mut self, Asker { request, exchange, room }: Asker, reply: Bytes) {
        if let Some(room) = room {
            self.line.release(&room);
            self.admit();
        }
        let (earlier, last) = split(reply);
        let frame = Frame::encode(LAST, exchange, earlier.len(), &last);
        if earlier.is_empty() || self.keep_reply((request.from.clone(), exchange), earlier) {
            request.reply_if_room(frame);
        }
    }

    /// Drops what their askers have given up on.
    pub fn sweep(&mut self) {
        let is_old = |_: &Exchange, it: &mut Kept| it.began.elapsed() >= KEPT_FOR;
        for (key, _) in self.questions.extract_if(is_old) {
            self.line.finish(&key).inspect(|it| self.line.release(it));
        }
        self.replies.retain(|key, it| !is_old(key, it));
        self.heard_at.retain(|_, at| at.elapsed() < KEPT_FOR);
        self.admit();
    }
}

#[test]
fn of_more_questions_than_fit_as_many_as_fit_are_finished() {
    const EACH: u8 = 40;
    let (mut parts, asker) = (Parts::default(), "a".parse::<Name>().unwrap());
    let mut going = Vec::from_iter((0..100).map(|number| (asker.clone(), number)));
    for index in 0..EACH {
        going.retain(|key| parts.keep(key.clone(), index, Bytes::from(vec![index])));
    }
    let whole =
        Vec::from_iter(going.iter().filter_map(|key| parts.finish(key, EACH, Bytes::new())));
    assert_eq!(whole, vec![Bytes::from_iter(0..EACH); MOST_KEPT_PARTS / usize::from(EACH)]);
    assert!(parts.questions.is_empty());
}

#[test]
fn replies_make_way_if_their_asker_has_far_more_than_another_or_has_gone() {
    let key = |asker: usize, number| (format!("s{asker}").parse().unwrap(), number);
    let fill = |askers: usize| {
        let mut parts = Parts::default();
        for number in 0..MOST_KEPT_PARTS / 20 {
            assert!(parts.keep_reply(key(number % askers, number as u64), vec![Bytes::new(); 20]));
        }
        parts.heard_at.values_mut().for_each(|at| *at += KEPT_FOR);
        parts
    };
    assert!(fill(1).keep_reply(key(99, 0), vec![Bytes::new(); 20]));
    let mut parts = fill(25);
    assert!(!parts.keep_reply(key(99, 0), vec![Bytes::new(); 20]));
    parts.heard_at.remove(&key(7, 0).0);
    assert!(parts.keep_reply(key(99, 0), vec![Bytes::new(); 20]));
    assert_eq!(parts.replies.len(), 25);
}
