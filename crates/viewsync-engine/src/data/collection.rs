//! Hashes, sets, sorted sets, lists and [streams](super::stream). They differ only in which of two indexes they keep.

use smallvec::SmallVec;
use triomphe::ThinArc;

use super::stream::order_of_record;
use super::sweep::{Block, Sweep};
use super::{Tree, joined, order_of_name};
use crate::format::edit::Edit;

/// What a member counts against the memory limit beyond its bytes: its header, its slots in half-empty
/// nodes, and the allocator's rounding.
const MEMBER_OVERHEAD_BYTES: usize = 100;

/// Redis lists a hash or a set of up to this size in the order of arrival, and programs come to rely on it.
const SMALL: usize = 512;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Hash,
    Set,
    Sorted,
    List,
    Stream,
}

impl Kind {
    /// As `TYPE` gives it.
    pub fn name(self) -> &'static str {
        match self {
            Kind::Hash => "hash",
            Kind::Set => "set",
            Kind::Sorted => "zset",
            Kind::List => "list",
            Kind::Stream => "stream",
        }
    }
}

/// A field with its value, a member with its score, or an element of a list, in one allocation.
#[derive(Clone)]
pub struct Member(ThinArc<Header, u8>);

#[derive(Clone, Copy)]
struct Header {
    name_bytes: usize,
    /// In a hash or a set, this rises with the time of arrival.
    score: f64,
}

impl Member {
    pub fn new(name: &[u8], value: &[u8], score: f64) -> Member {
        Member(joined(Header { name_bytes: name.len(), score }, name, value))
    }

    pub fn name(&self) -> &[u8] {
        &self.0.slice[..self.0.header.header.name_bytes]
    }

    pub fn value(&self) -> &[u8] {
        &self.0.slice[self.0.header.header.name_bytes..]
    }

    pub fn score(&self) -> f64 {
        self.0.header.header.score
    }

    /// The edit that adds it to a collection which is being built, and has so many members already.
    pub fn adding<'a>(&'a self, key: &'a [u8], kind: Kind, rank: usize) -> Edit<'a> {
        let (name, value) = (self.name(), self.value());
        match kind {
            Kind::Hash => Edit::PutField { key, field: name, value },
            Kind::Set => Edit::PutMember { key, member: name },
            Kind::Sorted => Edit::PutScore { key, member: name, score: self.score() },
            Kind::List => Edit::Insert { key, rank, element: name },
            Kind::Stream => Edit::PutRecord { key, name, value },
        }
    }

    pub fn cost(&self) -> usize {
        self.0.slice.len() + MEMBER_OVERHEAD_BYTES
    }

    fn swept(&self, sweep: &mut Sweep) -> Option<Member> {
        let block = Block::of_arc(&*self.0);
        let copy = sweep
            .should_move(block)
            .then(|| Member::new(self.name(), self.value(), self.score()))?;
        sweep.note_move(block, Block::of_arc(&*copy.0));
        Some(copy)
    }
}

#[derive(Clone)]
pub struct Collection {
    kind: Kind,
    cost: usize,
    /// Empty in a list.
    by_name: Tree<Member>,
    /// A list's elements, or a sorted set's members by score and then name. Otherwise empty.
    in_order: Tree<Member>,
}

/// Sorts as the score does, with both zeros alike.
fn order_of_score(score: f64) -> u64 {
    let bits = (score + 0.0).to_bits();
    if bits >> 63 == 1 { !bits } else { bits | 1 << 63 }
}

impl Collection {
    pub fn new(kind: Kind) -> Collection {
        Collection { kind, cost: 0, by_name: Tree::default(), in_order: Tree::default() }
    }

    pub fn kind(&self) -> Kind {
        self.kind
    }

    pub fn cost(&self) -> usize {
        self.cost
    }

    /// The sum of its names and values.
    pub fn member_bytes(&self) -> usize {
        self.cost - self.len() * MEMBER_OVERHEAD_BYTES
    }

    pub fn len(&self) -> usize {
        self.ranked().len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn by_name(&self) -> &Tree<Member> {
        &self.by_name
    }

    fn ranked(&self) -> &Tree<Member> {
        match self.kind {
            Kind::Hash | Kind::Set | Kind::Stream => &self.by_name,
            Kind::Sorted | Kind::List => &self.in_order,
        }
    }

    fn order_of(&self, name: &[u8]) -> u64 {
        if self.kind == Kind::Stream { order_of_record(name) } else { order_of_name(name) }
    }

    pub fn get(&self, name: &[u8]) -> Option<&Member> {
        self.find(name).map(|(_, member)| member)
    }

    /// With its rank [by name](Collection::by_name).
    pub fn find(&self, name: &[u8]) -> Option<(usize, &Member)> {
        find(&self.by_name, self.order_of(name), name).ok()
    }

    pub fn at(&self, rank: usize) -> &Member {
        self.ranked().get(rank)
    }

    pub fn range(
        &self,
        ranks: impl ExactSizeIterator<Item = usize>,
    ) -> impl ExactSizeIterator<Item = &Member> {
        self.ranked().range(ranks).map(|(_, member)| member)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.range(0..self.len())
    }

    fn is_unsorted(&self) -> bool {
        matches!(self.kind, Kind::Hash | Kind::Set)
    }

    /// Every member, in the order that clients are shown.
    pub fn listed(&self) -> SmallVec<[&Member; 32]> {
        let mut members = SmallVec::<[&Member; 32]>::from_iter(self.iter());
        if self.is_unsorted() && self.len() <= SMALL {
            members.sort_unstable_by(|one, other| one.score().total_cmp(&other.score()));
        }
        members
    }

    /// In the order that would build it again. A large hash keeps its order of arrival too, since it may shrink.
    pub fn to_members(&self) -> Box<dyn Iterator<Item = Member> + Send> {
        if self.is_unsorted() {
            let mut members = Vec::from_iter(self.iter().map(|it| (it.score() as u64, it.clone())));
            members.sort_unstable_by_key(|(arrival, _)| *arrival);
            Box::new(members.into_iter().map(|(_, member)| member))
        } else {
            self.ranked().clone().into_items()
        }
    }

    /// How many members of a sorted set have a lower score, or have this one and a name that is `before`.
    pub fn rank(&self, score: f64, before: impl Fn(&[u8]) -> bool) -> usize {
        self.in_order.rank(order_of_score(score), |it| before(it.name()))
    }

    /// The first rank whose name is not `before`, if all those that are come first.
    pub fn bisect(&self, before: impl Fn(&[u8]) -> bool) -> usize {
        let mut ranks = 0..self.len();
        while !ranks.is_empty() {
            let middle = ranks.start.midpoint(ranks.end);
            ranks = if before(self.at(middle).name()) {
                middle + 1..ranks.end
            } else {
                ranks.start..middle
            };
        }
        ranks.start
    }

    /// Adds to anything but a list, and gives back the member that had the same name.
    pub fn put(&mut self, member: Member) -> Option<Member> {
        self.cost += member.cost();
        let sorted = (self.kind == Kind::Sorted).then(|| member.clone());
        let order = self.order_of(member.name());
        let old = match find(&self.by_name, order, member.name()) {
            Ok((rank, _)) => Some(std::mem::replace(self.by_name.get_mut(rank), member)),
            Err(rank) => {
                self.by_name.insert(rank, order, member);
                None
            }
        };
        old.iter().for_each(|old| self.forget(old));
        if let Some(member) = sorted {
            let rank = self.rank(member.score(), |name| name < member.name());
            self.in_order.insert(rank, order_of_score(member.score()), member);
        }
        old
    }

    pub fn remove(&mut self, name: &[u8]) -> Option<Member> {
        let (rank, _) = self.find(name)?;
        let old = self.by_name.remove(rank);
        self.forget(&old);
        Some(old)
    }

    fn forget(&mut self, old: &Member) {
        self.cost -= old.cost();
        if self.kind == Kind::Sorted {
            self.in_order.remove(self.rank(old.score(), |name| name < old.name()));
        }
    }

    /// Only for a list, or to put a stream's record back.
    pub fn insert_at(&mut self, rank: usize, element: Member) {
        self.cost += element.cost();
        match self.kind {
            Kind::Stream => self.by_name.insert(rank, self.order_of(element.name()), element),
            _ => self.in_order.insert(rank, 0, element),
        }
    }

    /// Only for a list or a stream, like the next two.
    fn only_index(&mut self) -> &mut Tree<Member> {
        if self.kind == Kind::Stream { &mut self.by_name } else { &mut self.in_order }
    }

    pub fn remove_at(&mut self, rank: usize) -> Member {
        let old = self.only_index().remove(rank);
        self.cost -= old.cost();
        old
    }

    pub fn remove_run(&mut self, rank: usize, count: usize) -> Vec<Member> {
        let run = self.only_index().remove_run(rank, count);
        self.cost -= run.iter().map(Member::cost).sum::<usize>();
        run
    }

    /// Sweeps from `position` on, and leaves that at 0 only if it has finished. Positions run through the index
    /// by name, and then through the other. Gives a replacement, if anything has moved.
    pub(super) fn swept(&self, position: &mut usize, sweep: &mut Sweep) -> Option<Collection> {
        let (named, mut copy, mut sorted) = (self.by_name.len(), None, Vec::new());
        let by_name = self.by_name.swept(position, sweep, &mut |member, sweep| {
            let new = member.swept(sweep)?;
            sorted.extend((self.kind == Kind::Sorted).then(|| new.clone()));
            Some(new)
        });
        if let Some(by_name) = by_name {
            let copy = copy.insert(Collection { by_name, ..self.clone() });
            // Both indexes point to one allocation.
            for member in sorted {
                let rank = self.rank(member.score(), |name| name < member.name());
                *copy.in_order.get_mut(rank) = member;
            }
        }
        if let Some(mut rank) = position.checked_sub(named) {
            let in_order = &copy.as_ref().unwrap_or(self).in_order;
            let in_order = match self.kind {
                Kind::List => in_order.swept(&mut rank, sweep, &mut Member::swept),
                _ => in_order.swept_nodes(&mut rank, sweep),
            };
            *position = if rank < self.in_order.len() { named + rank } else { 0 };
            if let Some(in_order) = in_order {
                copy.get_or_insert_with(|| self.clone()).in_order = in_order;
            }
        }
        copy
    }
}

fn find<'a>(tree: &'a Tree<Member>, order: u64, name: &[u8]) -> Result<(usize, &'a Member), usize> {
    tree.find(order, |it| it.name().cmp(name))
}
