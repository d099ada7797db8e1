//! Which of this server's clients may hold a copy of which keys.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Bound;

use bytes::Bytes;
use smallvec::SmallVec;
use viewsync_replica::Position;

use super::read_order::ReadOrder;
use super::recent_reads::{Read, RecentReads};
use super::{Push, Sink, topics};
use crate::ClientId;
use crate::limits::TRACKED_BYTES;
use crate::net::GroupId;
use crate::work::{MOST_STEPS, STEPS_PER_ITEM};

const OVERHEAD_BYTES: usize = 256;
const BUCKETS: u64 = 1024;

pub enum Tracker {
    /// It is told once of each key that it has read. Those are in these groups.
    Reads(BTreeSet<GroupId>),
    /// It is told of every change to a key with one of these prefixes.
    Broadcast(Vec<Bytes>),
}

#[derive(Default)]
pub struct Tracking {
    trackers: BTreeMap<ClientId, Tracker>,
    /// How many of those have read from each group.
    groups: BTreeMap<GroupId, usize>,
    /// Those that no longer track, and whose reads have yet to be forgotten.
    gone: BTreeSet<ClientId>,
    /// The mark on each client's own changes, if it is not to be told of them.
    pub authors: BTreeMap<ClientId, u64>,
    readers: BTreeMap<Bytes, Readers>,
    order: ReadOrder,
    /// The keys that the present decision has changed, if there are broadcasts. Each has its author, if it had only one.
    changed: BTreeMap<Bytes, Option<u64>>,
    broadcasts: BTreeMap<Bytes, BTreeSet<ClientId>>,
    broadcast_reads: RecentReads,
    /// Each group's latest change to any key of a [bucket], for reads that are known only from their replies.
    latest: BTreeMap<(GroupId, u64), Position>,
    /// Those that may have missed a change, and wait for the next [`Recall`].
    misinformed: BTreeSet<ClientId>,
    recall: Option<Recall>,
    bytes: usize,
    prefix_bytes: usize,
    distinct_prefix_bytes: usize,
}

/// A walk that names each key of which some clients may have a copy. Redis sends a null invalidation only for a flush,
/// and some libraries ignore one.
struct Recall {
    clients: BTreeSet<ClientId>,
    from: Cursor,
}

/// It goes through one, and then the other.
enum Cursor {
    Readers(Bound<Bytes>),
    BroadcastReads(Bound<Read>),
}

fn steps_to_recall(key: &[u8]) -> usize {
    10 * STEPS_PER_ITEM + key.len() / 8
}

fn bucket(key: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(key) % BUCKETS
}

fn size_of_prefixes(prefixes: &[Bytes]) -> usize {
    prefixes.iter().map(|it| topics::size(it)).sum()
}

/// One client's reads of one key.
///
/// Changes and replies come by different ways, so either can overtake the other. A client must hear of every change
/// that a read has missed. It should hear of no other, since some libraries would keep the value all the same.
#[derive(Default)]
struct Reader {
    /// Its latest read's number in the [`ReadOrder`].
    number: u64,
    unanswered: u32,
    /// The latest change that has come meanwhile.
    change: Option<Point>,
    /// What its earliest and its latest read had seen, if it may hold a copy.
    copies: Option<(Seen, Seen)>,
}

/// In the order of their clients. Most keys have one, for which a map would double the memory.
type Readers = SmallVec<[(ClientId, Box<Reader>); 1]>;

fn place_of(readers: &Readers, client: ClientId) -> Result<usize, usize> {
    readers.binary_search_by_key(&client, |it| it.0)
}

/// The changes that a read is known to have seen.
pub type Seen = Option<Point>;
/// A key can move, and two groups that were started together may have the same epoch.
type Point = (GroupId, Position);

fn includes(seen: Seen, (group, change): Point) -> bool {
    seen.is_some_and(|(id, it)| (id, it.epoch) == (group, change.epoch) && it.edits >= change.edits)
}

fn is_own(authors: &BTreeMap<ClientId, u64>, client: ClientId, author: Option<u64>) -> bool {
    author.is_some_and(|it| authors.get(&client) == Some(&it))
}

/// The clients that may hold a key of some groups.
fn followers(
    trackers: &BTreeMap<ClientId, Tracker>,
    is_one: impl Fn(&GroupId) -> bool,
) -> impl Iterator<Item = ClientId> {
    let follows = move |it: &Tracker| match it {
        Tracker::Reads(groups) => groups.iter().any(&is_one),
        Tracker::Broadcast(_) => true,
    };
    trackers.iter().filter(move |it| follows(it.1)).map(|it| *it.0)
}

impl Reader {
    /// Returns whether to tell the client now.
    fn note_change(&mut self, change: Point) -> bool {
        self.change = (self.unanswered > 0).then_some(change);
        let Some((_, latest)) = self.copies.take_if(|(earliest, _)| !includes(*earliest, change))
        else {
            return false;
        };
        self.copies = includes(latest, change).then_some((latest, latest));
        true
    }
}

impl Tracking {
    /// Returns whether anything has changed.
    pub fn set(&mut self, client: ClientId, tracker: Option<Tracker>) -> bool {
        let old = self.trackers.remove(&client);
        match &old {
            Some(Tracker::Broadcast(prefixes)) => {
                self.prefix_bytes -= size_of_prefixes(prefixes);
                for prefix in prefixes {
                    let clients = self.broadcasts.get_mut(prefix);
                    if clients.is_some_and(|it| it.remove(&client) && it.is_empty()) {
                        self.broadcasts.remove(prefix);
                        self.distinct_prefix_bytes -= topics::size(prefix);
                    }
                }
            }
            Some(Tracker::Reads(groups)) => {
                for id in groups {
                    self.groups.entry(*id).and_modify(|it| *it -= 1);
                }
            }
            None => {}
        }
        if self.trackers.is_empty() {
            self.latest.clear();
        }
        let Some(tracker) = tracker else {
            self.authors.remove(&client);
            self.gone.extend(old.as_ref().map(|_| client));
            return old.is_some();
        };
        if let Tracker::Broadcast(prefixes) = &tracker {
            self.prefix_bytes += size_of_prefixes(prefixes);
            for prefix in prefixes {
                let clients = self.broadcasts.entry(prefix.clone()).or_insert_with(|| {
                    self.distinct_prefix_bytes += topics::size(prefix);
                    BTreeSet::new()
                });
                clients.insert(client);
            }
        }
        self.gone.remove(&client);
        self.trackers.insert(client, tracker);
        true
    }

    /// It is about to read from this group. Returns whether it is the first to, or `None` if its reads are not tracked.
    pub(super) fn note_group(&mut self, client: ClientId, id: GroupId) -> Option<bool> {
        let Tracker::Reads(groups) = self.trackers.get_mut(&client)? else { return None };
        Some(
            groups.insert(id) && {
                let count = self.groups.entry(id).or_default();
                *count += 1;
                *count == 1
            },
        )
    }

    /// Those that tracked reads have gone to.
    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.iter().filter(|it| *it.1 > 0).map(|it| *it.0)
    }

    pub fn prefixes(&self) -> Vec<Bytes> {
        self.broadcasts.keys().cloned().collect()
    }

    pub(super) fn distinct_prefix_bytes(&self) -> usize {
        self.distinct_prefix_bytes
    }

    pub(super) fn prefix_bytes(&self) -> usize {
        self.prefix_bytes
    }

    pub fn is_broadcast(&self, client: ClientId) -> bool {
        matches!(self.trackers.get(&client), Some(Tracker::Broadcast(_)))
    }

    pub fn note_reads(&mut self, client: ClientId, keys: &[Bytes]) {
        if self.is_broadcast(client) {
            return self.broadcast_reads.add(client, keys);
        }
        keys.iter().for_each(|key| self.note_read(client, key.clone()));
    }

    fn note_read(&mut self, client: ClientId, key: Bytes) {
        let bytes = key.len() + OVERHEAD_BYTES;
        let readers = self.readers.entry(key.clone()).or_default();
        let at = place_of(readers, client).unwrap_or_else(|at| {
            self.bytes += bytes;
            readers.insert(at, (client, Box::default()));
            at
        });
        let reader = &mut readers[at].1;
        self.order.remove(client, reader.number);
        reader.number = self.order.add(client, key);
        reader.unanswered += 1;
        if !self.trackers.contains_key(&client) {
            self.gone.insert(client);
        }
    }

    fn forget_read(&mut self, client: ClientId, key: &[u8]) {
        let Some(readers) = self.readers.get_mut(key) else { return };
        let Ok(at) = place_of(readers, client) else { return };
        readers.remove(at);
        self.bytes -= key.len() + OVERHEAD_BYTES;
        self.tidy(key);
    }

    fn tidy(&mut self, key: &[u8]) {
        match self.readers.get_mut(key) {
            Some(readers) if readers.is_empty() => _ = self.readers.remove(key),
            Some(readers) if readers.capacity() > 4 * readers.len() => readers.shrink_to_fit(),
            _ => {}
        }
    }

    /// Returns whether the reply is out of date already, or the key is no longer tracked.
    pub fn note_reply(&mut self, client: ClientId, key: &[u8], seen: Seen) -> bool {
        let Some(readers) = self.readers.get_mut(key) else { return true };
        let Ok(at) = place_of(readers, client) else { return true };
        let reader = &mut readers[at].1;
        reader.unanswered = reader.unanswered.saturating_sub(1);
        reader.copies = Some((reader.copies.map_or(seen, |it| it.0), seen));
        reader.change.is_some_and(|change| !includes(seen, change))
    }

    /// The same for a key that a script has read without naming it. Its change may have overtaken the reply.
    pub fn note_unnamed_read(
        &mut self,
        client: ClientId,
        id: GroupId,
        key: &Bytes,
        seen: Seen,
    ) -> bool {
        self.note_read(client, key.clone());
        // A new epoch has had every client drop everything.
        let is_missed = |change: &Position| {
            seen.is_none_or(|(_, it)| it.epoch == change.epoch && it.edits < change.edits)
        };
        self.note_reply(client, key, seen)
            || self.latest.get(&(id, bucket(key))).is_some_and(is_missed)
    }

    /// Returns the steps that it took.
    pub fn note_change(
        &mut self,
        id: GroupId,
        key: &Bytes,
        author: Option<u64>,
        change: Position,
        sink: Sink,
    ) -> usize {
        self.latest.insert((id, bucket(key)), change);
        if !self.broadcasts.is_empty() {
            self.changed.entry(key.clone()).or_insert(author).take_if(|it| Some(*it) != author);
        }
        let Some(readers) = self.readers.get_mut(key) else { return 0 };
        let before = readers.len();
        readers.retain(|&mut (client, ref mut reader)| {
            if !is_own(&self.authors, client, author) && reader.note_change((id, change)) {
                sink(client, Push::Invalidate(std::slice::from_ref(key)));
            }
            let stays = reader.unanswered > 0 || reader.copies.is_some();
            if !stays {
                self.order.remove(client, reader.number);
            }
            stays
        });
        self.bytes -= (before - readers.len()) * (key.len() + OVERHEAD_BYTES);
        self.tidy(key);
        before
    }

    /// Call it at the end of each decision. Its keys share one message for each prefix.
    /// Returns the steps that it took. Once those are too many, the other clients are treated as after a loss.
    pub fn broadcast(&mut self, sink: Sink) -> usize {
        let (changed, mut steps) = (std::mem::take(&mut self.changed), 0);
        for (prefix, clients) in self.broadcasts.iter().take_while(|_| !changed.is_empty()) {
            let keys = changed.range(prefix.clone()..).take_while(|it| it.0.starts_with(prefix));
            if keys.clone().next().is_none() {
                continue;
            }
            for &client in clients {
                let mut news =
                    keys.clone().filter(|it| !is_own(&self.authors, client, *it.1)).peekable();
                steps += STEPS_PER_ITEM;
                if news.peek().is_none() {
                } else if steps >= MOST_STEPS {
                    sink(client, Push::Invalidate(&[]));
                    self.misinformed.insert(client);
                } else {
                    let news = Vec::from_iter(news.map(|(key, _)| key.clone()));
                    steps += news.iter().map(|key| STEPS_PER_ITEM + key.len() / 8).sum::<usize>();
                    sink(client, Push::Invalidate(&news));
                }
            }
        }
        steps
    }

    /// Tells all that may hold any key of some groups to drop everything.
    pub fn invalidate(&self, is_one: impl Fn(&GroupId) -> bool, sink: Sink) {
        followers(&self.trackers, is_one).for_each(|it| _ = sink(it, Push::Invalidate(&[])));
    }

    /// The same, and each is then [told its keys](Tracking::recall_next) too.
    pub fn note_loss(&mut self, is_one: impl Fn(&GroupId) -> bool, sink: Sink) {
        self.invalidate(&is_one, sink);
        self.misinformed.extend(followers(&self.trackers, is_one));
    }

    /// Whether there are keys to name, or reads to forget.
    pub fn has_chores(&self) -> bool {
        self.recall.is_some() || !self.misinformed.is_empty() || !self.gone.is_empty()
    }

    /// Returns the steps that it took.
    pub fn do_next_chore(&mut self, sink: Sink) -> usize {
        self.recall_next(sink).or_else(|| self.forget_next()).unwrap_or(0)
    }

    /// Forgets one more read of a client that has gone, and returns the steps that it took.
    fn forget_next(&mut self) -> Option<usize> {
        let client = *self.gone.first()?;
        if let Some(key) = self.order.pop_oldest_of(client) {
            self.forget_read(client, &key);
        } else if self.broadcast_reads.pop_of(client).is_none() {
            self.gone.pop_first();
        }
        Some(STEPS_PER_ITEM)
    }

    /// Names one more key or [`Read`], and returns the steps that it took. It stays tracked, in case its library keeps it.
    fn recall_next(&mut self, sink: Sink) -> Option<usize> {
        if self.recall.is_none() && !self.misinformed.is_empty() {
            let clients = std::mem::take(&mut self.misinformed);
            self.recall = Some(Recall { clients, from: Cursor::Readers(Bound::Unbounded) });
        }
        let Recall { clients, from } = self.recall.take()?;
        let (next, steps) = match from {
            Cursor::Readers(from) => self.recall_from_readers(&clients, from, sink),
            Cursor::BroadcastReads(from) => self.recall_broadcast_read(&clients, from, sink),
        };
        self.recall = next.map(|from| Recall { clients, from });
        Some(steps)
    }

    fn recall_from_readers(
        &self,
        clients: &BTreeSet<ClientId>,
        from: Bound<Bytes>,
        sink: Sink,
    ) -> (Option<Cursor>, usize) {
        let Some((key, readers)) = self.readers.range((from, Bound::Unbounded)).next() else {
            return (Some(Cursor::BroadcastReads(Bound::Unbounded)), 0);
        };
        let holders = readers.iter().filter(|it| it.1.copies.is_some() && clients.contains(&it.0));
        holders.for_each(|it| _ = sink(it.0, Push::Invalidate(std::slice::from_ref(key))));
        (Some(Cursor::Readers(Bound::Excluded(key.clone()))), readers.len() * steps_to_recall(key))
    }

    fn recall_broadcast_read(
        &self,
        clients: &BTreeSet<ClientId>,
        from: Bound<Read>,
        sink: Sink,
    ) -> (Option<Cursor>, usize) {
        let Some(read @ (client, keys)) = self.broadcast_reads.first_from(from) else {
            return (None, 0);
        };
        if clients.contains(client) {
            sink(*client, Push::Invalidate(keys));
        }
        let steps = keys.iter().map(|key| steps_to_recall(key)).sum();
        (Some(Cursor::BroadcastReads(Bound::Excluded(read.clone()))), steps)
    }

    /// The reads of clients that have gone make room first, and then the oldest.
    pub fn make_room(&mut self, sink: Sink) {
        while (self.bytes > TRACKED_BYTES || self.broadcast_reads.are_too_many())
            && self.forget_next().is_some()
        {}
        while let Some((client, keys)) = self.broadcast_reads.pop_excess() {
            sink(client, Push::Invalidate(&keys));
        }
        while self.bytes > TRACKED_BYTES
            && let Some((client, key)) = self.order.pop_oldest()
        {
            self.forget_read(client, &key);
            sink(client, Push::Invalidate(&[key]));
        }
    }
}
