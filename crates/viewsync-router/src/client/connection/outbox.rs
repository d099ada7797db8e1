//! One connection's replies: each has a numbered slot, and they leave in that order.
//!
//! A client matches replies to commands by counting, so one too many or too few would make every later answer wrong.
//! Each command is therefore [owed](Outbox::owe) one here, and a connection is closed sooner than be paid any other number.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use viewsync_engine::Command;
use viewsync_proto::Time;

use super::scatter::Gather;
use crate::ClientId;
use crate::timing::INVALIDATION_WAIT;

/// That of a request whose reply is not for the client. It waits for no other.
pub const NO_SLOT: u64 = u64::MAX;
/// Small replies are joined up to this size.
const BLOCK_BYTES: usize = 32 << 10;

enum Slot {
    Waiting,
    Gathering(Box<Gather>),
    Ready(Vec<u8>),
    Shared(Bytes),
    /// An invalidation for another connection, which must not overtake the replies before it.
    Redirect(ClientId, Vec<Bytes>),
}

/// One that has left its slot. It waits until those replies are in their socket, which another thread may be writing.
struct Redirect {
    to: ClientId,
    keys: Vec<Bytes>,
    slot: u64,
    after_bytes: u64,
}

#[derive(Default)]
pub struct Outbox {
    slots: VecDeque<Slot>,
    /// The number of the first of those.
    first: u64,
    /// No slot leaves from this one on.
    held_from: Option<u64>,
    /// Nothing is joined to the reply in a slot before this, since it may be retracted.
    apart_until: u64,
    /// What goes in place of the replies that have been.
    retractions: BTreeMap<u64, &'static [u8]>,
    /// The latest command has neither a reply nor a slot for one.
    owes_reply: bool,
    is_misaligned: bool,
    /// What may be written: these, each with whether it is shared, and then that.
    blocks: VecDeque<(Bytes, bool)>,
    tail: Vec<u8>,
    /// Those, and what the driver has taken and has yet to write.
    pub writable_bytes: usize,
    /// The replies that wait for an earlier one.
    pub held_bytes: usize,
    /// Besides those, its large messages, whose memory it shares with other connections.
    shared_bytes: usize,
    /// How much of that is in slots, and how much the driver has taken.
    shared_held_bytes: usize,
    shared_taken_bytes: usize,
    written_bytes: u64,
    waiting_redirects: VecDeque<Redirect>,
    /// Those that may go.
    pub redirects: Vec<(ClientId, Vec<Bytes>)>,
    /// Every invalidation has left once the slots before this have.
    invalidations_end: u64,
    /// The same for those that have waited longest, and since when.
    oldest_invalidations: Option<(u64, Time)>,
    /// How far its replies had got when the client was last told that they are late.
    warned_at: Option<(u64, Option<u64>)>,
}

impl Outbox {
    /// A command is starting, so the last must have been dealt with.
    pub fn owe(&mut self) {
        self.is_misaligned |= std::mem::replace(&mut self.owes_reply, true);
    }

    /// The latest command is owed nothing more: it has been put off, or is answered by pushes.
    pub fn discharge(&mut self) {
        self.is_misaligned |= !std::mem::take(&mut self.owes_reply);
    }

    /// If so, it gives no more output.
    pub fn is_misaligned(&self) -> bool {
        self.is_misaligned
    }

    /// Whether every command so far has its reply.
    pub fn is_settled(&self) -> bool {
        self.slots.is_empty()
    }

    /// Or has left already, as a [renewal's](super::watchdog) may.
    pub fn is_next(&self, slot: u64) -> bool {
        slot <= self.first || slot == NO_SLOT
    }

    pub fn has_left(&self, slot: u64) -> bool {
        slot < self.first
    }

    /// Whether a reply for this slot may have to wait for another.
    pub fn would_hold(&self, slot: u64) -> bool {
        !self.is_next(slot)
            || slot == self.first && matches!(self.slots.front(), Some(Slot::Gathering(_)))
    }

    /// So that its reply can be retracted.
    pub fn keep_apart(&mut self, slot: u64) {
        self.apart_until = self.apart_until.max(slot + 1);
    }

    pub fn hold_from(&mut self, slot: Option<u64>) {
        self.held_from = slot;
        self.release_ready();
    }

    /// The client gets this instead, unless the slot has nothing for it.
    pub fn retract(&mut self, slot: u64, error: &'static [u8]) {
        self.retractions.insert(slot, error);
    }

    pub fn slot_bytes(&self) -> usize {
        self.slots.len() * size_of::<Slot>()
    }

    pub fn has_output(&self) -> bool {
        !self.blocks.is_empty() || !self.tail.is_empty()
    }

    pub fn take(&mut self) -> Option<Bytes> {
        if self.is_misaligned {
            return None;
        }
        // The tail does not go by way of the blocks, whose memory is seldom in the processor's cache.
        let Some((block, is_shared)) = self.blocks.pop_front() else {
            return (!self.tail.is_empty()).then(|| std::mem::take(&mut self.tail).into());
        };
        self.shared_taken_bytes += if is_shared { block.len() } else { 0 };
        Some(block)
    }

    pub fn note_written(&mut self, bytes: usize) {
        let shared = bytes.min(self.shared_taken_bytes);
        self.shared_taken_bytes -= shared;
        self.shared_bytes -= shared;
        self.writable_bytes -= bytes - shared;
        self.written_bytes += bytes as u64;
        self.release_redirects(self.written_bytes);
    }

    pub fn has_waiting_redirects(&self) -> bool {
        !self.waiting_redirects.is_empty()
    }

    /// Lets those go that follow no more output than this.
    pub fn release_redirects(&mut self, bytes: u64) {
        let due = self.waiting_redirects.partition_point(|it| it.after_bytes <= bytes);
        for it in self.waiting_redirects.drain(..due) {
            self.held_bytes -= it.keys.iter().map(Bytes::len).sum::<usize>();
            self.redirects.push((it.to, it.keys));
        }
    }

    /// Whether anything waits only for the client to read.
    pub fn awaits_client(&self) -> bool {
        self.writable_bytes + self.shared_bytes > self.shared_held_bytes
    }

    pub fn unread_bytes(&self) -> usize {
        self.writable_bytes + self.held_bytes + self.shared_bytes
    }

    /// For the latest command's reply.
    pub fn reserve(&mut self, gather: Option<Gather>) -> u64 {
        self.discharge();
        self.slots.push_back(gather.map_or(Slot::Waiting, |it| Slot::Gathering(Box::new(it))));
        self.first + self.slots.len() as u64 - 1
    }

    /// If the command with this slot has gone to several groups, and is still to be answered.
    pub fn gather(&self, number: u64) -> Option<&Gather> {
        let slot = &self.slots[(number - self.first) as usize];
        if let Slot::Gathering(gather) = slot { Some(gather) } else { None }
    }

    /// That of a command which is still to be answered. If it went to one group, it had so many keys.
    pub fn gather_at(&mut self, number: u64, command: &Command, keys: usize) -> &mut Gather {
        let slot = &mut self.slots[(number - self.first) as usize];
        if let Slot::Waiting = slot {
            *slot = Slot::Gathering(Box::new(Gather::of_keys(command, vec![0; keys], 1)));
        }
        let Slot::Gathering(gather) = slot else { unreachable!("it has yet to be answered") };
        gather
    }

    /// Adds the latest command's reply, which is already known.
    pub fn answer(&mut self, reply: &[u8]) {
        self.discharge();
        self.push(reply);
    }

    /// Adds what is sent unasked, or a connection's last words.
    pub fn push(&mut self, reply: &[u8]) {
        let may_join = self.first + self.slots.len() as u64 > self.apart_until;
        match self.slots.back_mut() {
            None => return self.release(reply),
            Some(Slot::Ready(last)) if may_join && last.len() < BLOCK_BYTES => {
                last.extend_from_slice(reply)
            }
            Some(_) => self.slots.push_back(Slot::Ready(reply.into())),
        }
        self.held_bytes += reply.len();
    }

    pub fn push_shared(&mut self, message: Bytes) {
        self.shared_bytes += message.len();
        self.shared_held_bytes += message.len();
        self.slots.push_back(Slot::Shared(message));
        self.release_ready();
    }

    pub fn push_redirect(&mut self, to: ClientId, keys: Vec<Bytes>) {
        self.held_bytes += keys.iter().map(Bytes::len).sum::<usize>();
        self.slots.push_back(Slot::Redirect(to, keys));
        self.note_invalidation();
        self.release_ready();
    }

    /// The last push was one.
    pub fn note_invalidation(&mut self) {
        self.invalidations_end = self.first + self.slots.len() as u64;
    }

    /// Whether an invalidation is late. It says so again only once the client has had another reply to keep.
    pub fn take_late_invalidation(&mut self, now: Time) -> bool {
        let waiting = self.waiting_redirects.front();
        let first = waiting.map_or(self.first, |it| it.slot);
        let progress = (first, waiting.map(|_| self.written_bytes));
        self.oldest_invalidations.take_if(|(end, _)| *end <= first);
        self.invalidations_end > first
            && now - self.oldest_invalidations.get_or_insert((self.invalidations_end, now)).1
                >= INVALIDATION_WAIT
            && self.warned_at.replace(progress) != Some(progress)
    }

    /// `part` says which group's reply it is, if the command went to several. After an empty one, the command is
    /// still owed its reply, so no later one may have started.
    pub fn fill(&mut self, number: u64, part: u16, reply: &[u8]) {
        if reply.is_empty() {
            self.owe();
        }
        let slot = &mut self.slots[(number - self.first) as usize];
        if let Slot::Gathering(gather) = slot {
            self.is_misaligned |= reply.is_empty();
            self.held_bytes -= gather.bytes;
            let whole = gather.add(part, reply);
            self.held_bytes += whole.as_ref().map_or(gather.bytes, Vec::len);
            whole.into_iter().for_each(|whole| *slot = Slot::Ready(whole));
        } else if number == self.first {
            self.slots.pop_front();
            self.first += 1;
            self.release(reply);
        } else {
            self.held_bytes += reply.len();
            *slot = Slot::Ready(reply.into());
        }
        self.release_ready();
    }

    fn release_ready(&mut self) {
        while let Some(Slot::Ready(_) | Slot::Shared(_) | Slot::Redirect(..)) = self.slots.front()
            && self.held_from.is_none_or(|it| self.first < it)
        {
            self.first += 1;
            match self.slots.pop_front() {
                Some(Slot::Ready(reply)) => {
                    self.held_bytes -= reply.len();
                    let error = self.retractions.remove(&(self.first - 1));
                    self.release(error.filter(|_| !reply.is_empty()).unwrap_or(&reply));
                }
                Some(Slot::Shared(message)) => {
                    self.seal();
                    self.shared_held_bytes -= message.len();
                    self.blocks.push_back((message, true));
                }
                Some(Slot::Redirect(to, keys)) => {
                    let unwritten =
                        self.writable_bytes + self.shared_bytes - self.shared_held_bytes;
                    let (slot, after_bytes) =
                        (self.first - 1, self.written_bytes + unwritten as u64);
                    self.waiting_redirects.push_back(Redirect { to, keys, slot, after_bytes });
                    self.release_redirects(self.written_bytes);
                }
                _ => {}
            }
        }
    }

    /// It goes ahead of whatever is still in a slot.
    pub fn release(&mut self, reply: &[u8]) {
        if self.tail.len() + reply.len() > BLOCK_BYTES {
            self.seal();
        }
        self.tail.extend_from_slice(reply);
        self.writable_bytes += reply.len();
    }

    fn seal(&mut self) {
        if !self.tail.is_empty() {
            self.blocks.push_back((std::mem::take(&mut self.tail).into(), false));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `c` starts a command, `a` answers it, `r` reserves its slot, `f` fills that, and `w` withholds what came for it.
    fn output(steps: &str) -> Option<String> {
        let (mut outbox, mut slot) = (Outbox::default(), 0);
        steps.chars().for_each(|step| match step {
            'c' => outbox.owe(),
            'a' => outbox.answer(b"a"),
            'r' => slot = outbox.reserve(None),
            'f' => outbox.fill(slot, 0, b"f"),
            _ => outbox.fill(slot, 0, b""),
        });
        outbox.take().map(|it| String::from_utf8_lossy(&it).into())
    }

    #[test]
    fn nothing_more_is_written_once_a_command_has_had_two_replies_or_none() {
        assert_eq!(output("cacrcafcrwrwacrwrf").as_deref(), Some("afaaf"));
        for wrong in ["a", "caa", "cca", "crfa", "crfrf", "crwca", "crcawca"] {
            assert_eq!(output(wrong), None, "{wrong}");
        }
    }
}
