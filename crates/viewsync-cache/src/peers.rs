//! Carries routers' questions and replies over the library's connections, in as many parts as they need.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use viewsync::{AskError, Channel, MAX_MESSAGE_BYTES, Name, Request};
use viewsync_router::wire::is_declined;
use viewsync_router::{AskFailure, MAX_PEER_MESSAGE_BYTES};

const HEAD_BYTES: usize = 10;
const PART_BYTES: usize = MAX_MESSAGE_BYTES - HEAD_BYTES;
const MOST_PARTS: usize = MAX_PEER_MESSAGE_BYTES / PART_BYTES;
const PARTS_IN_FLIGHT: usize = 8;
/// The parts of other servers' questions and of the replies to them. Beyond it they have to ask again.
const MOST_KEPT_PARTS: usize = (128 << 20) / PART_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(10);
/// After a large question has been declined. The router asks again at once, and a busy owner would spend most of its
/// time taking in what it then declines.
const PAUSE_MS_A_PART: Range<u64> = 10..30;

/// A question's last part comes after all the others. Its index is how many those were, and likewise for the reply.
const LAST: u8 = 0;
const EARLIER: u8 = 1;
/// Asks for an earlier part of the reply.
const FETCH: u8 = 2;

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
        let reply = match kind {
            LAST => return Some((self.finish(&key, index, part)?, Asker { request, exchange })),
            EARLIER => self.keep(key, index, part).then(Bytes::new)?,
            FETCH => self.fetch(&key, index)?,
            _ => return None,
        };
        request.reply(reply);
        None
    }

    /// Returns whether the question may go on.
    fn keep(&mut self, key: Exchange, index: u8, part: Bytes) -> bool {
        if usize::from(index) < PARTS_IN_FLIGHT {
            self.questions.entry(key.clone()).or_insert_with(|| Kept::of(Vec::new()));
        }
        self.questions.get_mut(&key).map(|it| it.parts.insert(index, part));
        self.make_room_for(0);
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

    /// Drops whole questions, the latest first, so that the earliest can always finish. The stragglers of one that
    /// has been dropped go before any. Returns whether there is room.
    fn make_room_for(&mut self, more: usize) -> bool {
        let count = |all: &HashMap<_, Kept>| all.values().map(|it| it.parts.len()).sum::<usize>();
        let Some(room) = MOST_KEPT_PARTS.checked_sub(count(&self.replies) + more) else {
            return false;
        };
        while count(&self.questions) > room
            && let Some((latest, _)) =
                self.questions.iter().max_by_key(|(_, it)| (!it.parts.contains_key(&0), it.began))
        {
            self.questions.remove(&latest.clone());
        }
        true
    }

    pub fn reply(&mut self, Asker { request, exchange }: Asker, reply: Bytes) {
        let (earlier, last) = split(reply);
        let frame = Frame::encode(LAST, exchange, earlier.len(), &last);
        if !earlier.is_empty() {
            if !self.make_room_for(earlier.len()) {
                return;
            }
            self.replies.insert((request.from.clone(), exchange), Kept::of(earlier));
        }
        request.reply_if_room(frame);
    }

    /// Drops those of askers that have gone.
    pub fn sweep(&mut self) {
        for all in [&mut self.questions, &mut self.replies] {
            all.retain(|_, it| it.began.elapsed() < KEPT_FOR);
        }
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
