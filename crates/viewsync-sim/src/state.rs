//! The replicated state of the simulated application: the set of messages that it has applied.
//!
//! A set, unlike a checksum, can say exactly which message is missing or extra.

use std::fmt;

/// Numbers the sends of one group, from 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct MessageId(pub(crate) usize);

/// A set of messages.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct State(Vec<u64>);

impl State {
    /// Whether the message is in the set.
    pub fn contains(&self, MessageId(id): MessageId) -> bool {
        self.0.get(id / 64).is_some_and(|word| word >> (id % 64) & 1 == 1)
    }

    /// False if it was there already.
    pub(crate) fn insert(&mut self, message: MessageId) -> bool {
        let new = !self.contains(message);
        self.0.resize(self.0.len().max(message.0 / 64 + 1), 0);
        self.0[message.0 / 64] |= 1 << (message.0 % 64);
        new
    }

    pub(crate) fn extend(&mut self, other: &State) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(mine, theirs)| *mine |= theirs);
    }

    /// The messages that are in `other` too.
    pub(crate) fn within(&self, other: &State) -> State {
        State(self.0.iter().zip(&other.0).map(|(mine, theirs)| mine & theirs).collect())
    }

    /// The first message of `other` that is not here.
    pub(crate) fn lacks(&self, other: &State) -> Option<MessageId> {
        self.first_where(other, |mine, theirs| theirs & !mine)
    }

    /// The first message of `other` that is here too.
    pub(crate) fn shares(&self, other: &State) -> Option<MessageId> {
        self.first_where(other, |mine, theirs| theirs & mine)
    }

    fn first_where(&self, other: &State, combine: fn(u64, u64) -> u64) -> Option<MessageId> {
        other.0.iter().enumerate().find_map(|(index, theirs)| {
            let word = combine(self.0.get(index).copied().unwrap_or(0), *theirs);
            (word != 0).then(|| MessageId(index * 64 + word.trailing_zeros() as usize))
        })
    }

    /// The state, followed by `ballast` bytes that only make a transfer take longer.
    pub(crate) fn to_snapshot(&self, ballast: usize) -> Vec<u8> {
        let header = [self.0.len() as u64, ballast as u64];
        let words = header.iter().chain(&self.0).flat_map(|word| word.to_le_bytes());
        words.chain(filler(ballast)).collect()
    }

    /// Also returns whatever follows the ballast.
    pub(crate) fn from_snapshot(snapshot: &[u8]) -> Option<(State, &[u8])> {
        let mut words = snapshot.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        let (length, ballast) = (words.next()? as usize, words.next()? as usize);
        let state = State(words.take(length).collect());
        let rest = snapshot.strip_prefix(&state.to_snapshot(ballast.min(snapshot.len()))[..])?;
        Some((state, rest))
    }
}

fn filler(bytes: usize) -> impl Iterator<Item = u8> {
    (0..bytes).map(|index| (index ^ index >> 8) as u8)
}

impl MessageId {
    pub(crate) const MIN_BYTES: usize = 4;
    /// Follows the id in a message that carries a replica's. Filler never begins with it.
    const CARGO: u8 = 0xff;

    pub(crate) fn to_payload(self, bytes: usize) -> Vec<u8> {
        let id = (self.0 as u32).to_le_bytes();
        id.into_iter().chain(filler(bytes - Self::MIN_BYTES)).collect()
    }

    pub(crate) fn with_cargo(self, cargo: &[u8]) -> Vec<u8> {
        [&self.to_payload(Self::MIN_BYTES)[..], &[Self::CARGO], cargo].concat()
    }

    pub(crate) fn cargo_of(payload: &[u8]) -> Option<&[u8]> {
        payload.get(Self::MIN_BYTES..)?.strip_prefix(&[Self::CARGO])
    }

    pub(crate) fn from_payload(payload: &[u8]) -> Option<MessageId> {
        let (id, rest) = payload.split_first_chunk()?;
        let intact = Self::cargo_of(payload).is_some()
            || rest.iter().zip(filler(rest.len())).fold(true, |ok, (a, b)| ok & (*a == b));
        intact.then_some(MessageId(u32::from_le_bytes(*id) as usize))
    }
}

impl fmt::Debug for MessageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "m{}", self.0)
    }
}

impl fmt::Debug for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = (0..self.0.len() * 64).map(MessageId);
        f.debug_set().entries(all.filter(|message| self.contains(*message))).finish()
    }
}
