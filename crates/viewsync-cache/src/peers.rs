//! Carries routers' questions and replies over the library's connections, in as many parts as they need.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use viewsync::{AskError, Channel, MAX_MESSAGE_BYTES, Name, Request};
use viewsync_router::{AskFailure, MAX_PEER_MESSAGE_BYTES};

const HEAD_BYTES: usize = 10;
const PART_BYTES: usize = MAX_MESSAGE_BYTES - HEAD_BYTES;
const MOST_PARTS: usize = MAX_PEER_MESSAGE_BYTES / PART_BYTES;
const PARTS_IN_FLIGHT: usize = 8;
/// The parts of other servers' questions and of the replies to them. Beyond it they have to ask again.
const MOST_KEPT_PARTS: usize = (128 << 20) / PART_BYTES;
const KEPT_FOR: Duration = Duration::from_secs(10);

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

/// The parts that wait to be joined or fetched, by their asker, exchange and index.
#[derive(Default)]
pub struct Parts(HashMap<(Name, u64, u8), (Bytes, Instant)>);

/// Where a reply goes.
pub struct Asker {
    request: Request,
    exchange: u64,
}

impl Parts {
    /// Returns the question, once it is whole. A request that is dropped tells its asker so.
    pub fn receive(&mut self, mut request: Request) -> Option<(Bytes, Asker)> {
        let Frame { kind, exchange, index, part } =
            Frame::decode(std::mem::take(&mut request.payload))?;
        let key = |index| (request.from.clone(), exchange, index);
        let reply = match kind {
            LAST => {
                let earlier =
                    (0..index).map(|it| Some(self.0.remove(&key(it))?.0)).collect::<Option<_>>()?;
                return Some((join(earlier, part), Asker { request, exchange }));
            }
            EARLIER if self.0.len() < MOST_KEPT_PARTS => {
                self.0.insert(key(index), (part, Instant::now()));
                Bytes::new()
            }
            FETCH => self.0.remove(&key(index))?.0,
            _ => return None,
        };
        request.reply(reply);
        None
    }

    pub fn reply(&mut self, Asker { request, exchange }: Asker, reply: Bytes) {
        let (earlier, last) = split(reply);
        let frame = Frame::encode(LAST, exchange, earlier.len(), &last);
        if self.0.len() + earlier.len() <= MOST_KEPT_PARTS {
            for (index, part) in (0..).zip(earlier) {
                self.0.insert((request.from.clone(), exchange, index), (part, Instant::now()));
            }
            request.reply_if_room(frame);
        }
    }

    /// Drops those of askers that have gone.
    pub fn sweep(&mut self) {
        self.0.retain(|_, (_, kept_at)| kept_at.elapsed() < KEPT_FOR);
    }
}
