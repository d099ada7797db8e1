//! Which member owns which keys.

use std::sync::Arc;

use minicbor::{Decode, Decoder, Encode};
use serde::{Deserialize, Serialize};
use viewsync_proto::{MAX_MEMBERS, Member, Name, View, ViewId, tagged};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// How a view's keys are owned. Every member must choose the same for the same view.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Policy {
    /// When a decision is settled, and may be answered.
    pub settle_at: Stage,
    /// How many partitions the keys are divided into, if not one for each member. A decision can cover
    /// any keys of one partition, so with one partition it can cover any keys at all.
    pub partitions: Option<u8>,
}

/// How far a decision must have spread.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[serde(rename_all = "snake_case")]
#[cbor(index_only)]
pub enum Stage {
    // Gains: beside a member that pauses for 120 ms each second, the cache's p99 is 1.3 ms and not 117.
    // Off because it can confirm what a survivor lacks. Turn it on for data that can be put back.
    // See journal/2027-01-08-every-refill-names-its-halt.md.
    /// A majority holds it. No one slow member delays that, and a slow owner loses its keys. But a member
    /// that survives the crash of a majority may lack it, so choose this only for data that can be put back.
    #[n(0)]
    Committed,
    /// Every member has it. A slow member then delays every decision, so keys move only with the view.
    #[default]
    #[n(1)]
    Stable,
}

/// One owner's unbroken hold on one partition of the keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, Encode, Decode)]
pub struct Term {
    /// A term ends with its view, if not before.
    #[n(0)]
    pub view: ViewId,
    /// Which partition.
    #[n(1)]
    pub partition: u8,
    /// 0 when the view begins, and one more each time that the partition changes hands.
    #[n(2)]
    pub number: u32,
}

/// A view, and the present term of each of its partitions. It can be sent to a server outside the
/// group, which can then find any key's owner. One that is out of date is harmless.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode)]
#[serde(try_from = "Unchecked")]
pub struct Assignment {
    #[cbor(n(0), with = "tagged::arc")]
    view: Arc<View>,
    #[n(1)]
    settle_at: Stage,
    #[n(2)]
    terms: Vec<u32>,
    /// The rank of the member that owns partition 0 when the view begins. The others follow it.
    #[n(3)]
    first_home: u8,
}

#[derive(Deserialize, Decode)]
struct Unchecked(
    #[cbor(n(0), with = "tagged::arc")] Arc<View>,
    #[n(1)] Stage,
    #[n(2)] Vec<u32>,
    #[n(3)] u8,
);

impl<C> Decode<'_, C> for Assignment {
    fn decode(input: &mut Decoder, _: &mut C) -> Result<Assignment, minicbor::decode::Error> {
        input.decode::<Unchecked>()?.try_into().map_err(minicbor::decode::Error::message)
    }
}

impl TryFrom<Unchecked> for Assignment {
    type Error = &'static str;

    fn try_from(
        Unchecked(view, settle_at, terms, first_home): Unchecked,
    ) -> Result<Assignment, Self::Error> {
        let fits =
            [view.members.len(), terms.len()].iter().all(|it| (1..=MAX_MEMBERS).contains(it));
        fits.then_some(Assignment { view, settle_at, terms, first_home })
            .ok_or("an impossible assignment")
    }
}

impl Assignment {
    /// With a group, the first partition goes to its [`likely_owner`], and otherwise to the oldest member.
    pub(super) fn new(group: Option<&Name>, view: Arc<View>, policy: Policy) -> Assignment {
        let mut servers = view.members.iter().map(|member| &member.server);
        let chosen = group.and_then(|group| likely_owner(group, servers.clone()));
        let first_home = servers.position(|it| Some(it) == chosen).unwrap_or(0) as u8;
        let partitions = policy.partitions.map_or(view.members.len(), usize::from);
        let terms = vec![0; partitions.clamp(1, MAX_MEMBERS)];
        Assignment { view, settle_at: policy.settle_at, terms, first_home }
    }

    pub(super) fn set(&mut self, term: Term) {
        self.terms[usize::from(term.partition)] = term.number;
    }

    pub(super) fn first_home(&self) -> usize {
        self.first_home.into()
    }

    /// The view.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// When this view's decisions are settled.
    pub fn settle_at(&self) -> Stage {
        self.settle_at
    }

    /// The present term of each partition, in order.
    pub fn terms(&self) -> impl ExactSizeIterator<Item = Term> {
        (0..self.terms.len()).map(|partition| self.term_at(partition))
    }

    /// The present term of this key's partition. Every member holds every key, so it costs nothing that
    /// most keys change partition whenever the size of the view does.
    pub fn term_of(&self, key: &[u8]) -> Term {
        self.term_at(xxh3_64(key) as u32 as usize % self.terms.len())
    }

    fn term_at(&self, partition: usize) -> Term {
        Term { view: self.view.id, partition: partition as u8, number: self.terms[partition] }
    }

    /// The present term of the same partition, if the view is the same.
    pub fn latest(&self, term: Term) -> Option<Term> {
        let number = *self.terms.get(usize::from(term.partition))?;
        (term.view == self.view.id).then_some(Term { number, ..term })
    }

    /// Who decides in a term of this view.
    pub fn owner(&self, term: Term) -> &Member {
        &self.view.members[self.panel(term).owner]
    }

    /// Who would take over from that owner, if anyone could before the view ends.
    pub fn successor(&self, term: Term) -> Option<&Member> {
        self.panel(term).followers.map(|(successor, _)| &self.view.members[successor])
    }

    /// Takes whatever another assignment knows that is newer. Returns whether there was anything.
    pub fn merge(&mut self, other: &Assignment) -> bool {
        let (ours, theirs) = (self.view.id, other.view.id);
        if ours.epoch != theirs.epoch || ours < theirs {
            *self = other.clone();
            return true;
        }
        let mut is_news = false;
        for (known, heard) in self.terms.iter_mut().zip(&other.terms).filter(|_| ours == theirs) {
            is_news |= heard > known;
            *known = (*known).max(*heard);
        }
        is_news
    }

    fn panel(&self, term: Term) -> Panel {
        Panel::of(term, self.view.members.len(), self.first_home(), self.settle_at)
    }
}

/// The ranks of the members that look after a partition in one term.
#[derive(Clone, Copy)]
pub(super) struct Panel {
    pub owner: usize,
    /// The successor and the arbiter. There are none if the partition cannot change hands.
    pub followers: Option<(usize, usize)>,
}

impl Panel {
    pub fn of(term: Term, members: usize, first_home: usize, settle_at: Stage) -> Panel {
        let after_home =
            |steps: u32| (first_home + usize::from(term.partition) + steps as usize) % members;
        let away = term.number % 2;
        let can_move = members >= 3 && settle_at == Stage::Committed;
        Panel {
            owner: after_home(away),
            followers: can_move.then(|| (after_home(1 - away), after_home(2))),
        }
    }

    pub fn has_follower(&self, rank: usize) -> bool {
        self.followers.is_some_and(|(successor, arbiter)| rank == successor || rank == arbiter)
    }
}

/// Which of these servers has a group's first partition, if [owners are spread](crate::Ownership::spreading_owners). Groups that
/// share servers choose unrelated ones, and the choice changes only when the chosen server comes or goes.
pub fn likely_owner<'a>(
    group: &Name,
    servers: impl IntoIterator<Item = &'a Name>,
) -> Option<&'a Name> {
    let seed = xxh3_64(group.as_bytes());
    servers.into_iter().max_by_key(|server| xxh3_64_with_seed(server.as_bytes(), seed))
}

/// A member's place in a view.
#[derive(Clone, Copy)]
pub(super) struct Membership {
    pub me: usize,
    pub members: usize,
    pub first_home: usize,
    pub settle_at: Stage,
}
