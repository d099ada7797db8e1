//! What the servers record, what can happen to that, and who then consents.

use std::fmt;

use arrayvec::ArrayVec;

use super::{Flaw, Mistake, Search};
use crate::set::{MAX_SERVERS, ServerId, Set};

const MOST_ORDERS: usize = 3;
const QUORUM: u32 = 4;

/// A bit for each order's mark, for the epoch of each order whose founder drops the mark, and for the first epoch.
type Marks = u8;
const FIRST_EPOCH: Marks = 1 << (2 * MOST_ORDERS);

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
struct Epoch {
    mark: Marks,
    /// Its own, and those of the epochs that it is known to follow.
    lineage: Marks,
}

const FIRST: Epoch = Epoch { mark: FIRST_EPOCH, lineage: FIRST_EPOCH };

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
struct Record {
    /// For each order that it has: its mark, and what is known to be later.
    passes: [Marks; MOST_ORDERS],
    /// The orders that it was to found, and has not. Only a mistake goes by this.
    unfounded: Marks,
    /// What is known to be later than its gap, if it has one.
    gap: Option<Marks>,
}

impl Record {
    fn learn_of_later(&mut self, mark: Marks) {
        let held = self.passes.iter_mut().filter(|it| **it != 0);
        held.chain(&mut self.gap).for_each(|it| *it |= mark);
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Hash)]
struct Order {
    founder: ServerId,
    silent: Set,
    /// Those that lack its record, and cannot tell.
    unaware: Set,
}

#[derive(Debug, Clone, PartialEq, Hash)]
pub struct Fleet {
    places: [Option<Epoch>; MAX_SERVERS],
    records: [Record; MAX_SERVERS],
    orders: ArrayVec<Order, MOST_ORDERS>,
    is_ordering: bool,
    latest: Epoch,
    running: Option<Epoch>,
    /// Those that have seen the latest epoch run since the last order, and since their records last changed.
    onlookers: Set,
    losses: u8,
    rollbacks: u8,
    looks: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Stop,
    Resume(ServerId),
    Order(ServerId, Set),
    Found,
    Fail,
    See(ServerId, Marks),
    Pool(ServerId, Set),
    Lose(ServerId),
    RollBack(ServerId),
    RollBackLog(ServerId),
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = Set::only;
        match *self {
            Step::Stop => write!(f, "the group stops"),
            Step::Resume(it) => write!(f, "{} resumes", name(it)),
            Step::Order(it, silent) => {
                write!(f, "an order for {} passes over [{silent}]", name(it))
            }
            Step::Found => write!(f, "it is carried out"),
            Step::Fail => write!(f, "it fails"),
            Step::See(it, mark) => write!(f, "{} sees epoch {mark:#b}", name(it)),
            Step::Pool(it, heard) => write!(f, "{} pools the records of {heard}", name(it)),
            Step::Lose(it) => write!(f, "{} loses its record", name(it)),
            Step::RollBack(it) => write!(f, "{} is rolled back to the start", name(it)),
            Step::RollBackLog(it) => write!(f, "only the log of {} is rolled back", name(it)),
        }
    }
}

fn all() -> Set {
    Set::first(MAX_SERVERS)
}

fn first_place(server: ServerId) -> Option<Epoch> {
    (server < 2).then_some(FIRST)
}

impl Fleet {
    pub fn new() -> Fleet {
        Fleet {
            places: std::array::from_fn(first_place),
            records: Default::default(),
            orders: ArrayVec::new(),
            is_ordering: false,
            latest: FIRST,
            running: Some(FIRST),
            onlookers: Set::NONE,
            losses: 0,
            rollbacks: 0,
            looks: 0,
        }
    }

    pub fn offer_steps(&self, search: &Search, steps: &mut Vec<Step>) {
        if self.is_ordering {
            return steps.extend([Step::Found, Step::Fail]);
        }
        steps.extend(self.running.map(|_| Step::Stop));
        for server in all().iter() {
            if self.running.is_none() {
                let may_resume = all().subsets().any(|it| self.has_consent(search, server, it));
                steps.extend(may_resume.then_some(Step::Resume(server)));
                // The servers with no place in the first epoch are alike, so one of them will do as a founder.
                if self.orders.len() < search.orders.into() && server < 3 {
                    let silent = (all() - Set::only(server)).subsets();
                    steps.extend(silent.map(|it| Step::Order(server, it)));
                }
            }
            if self.looks < search.looks {
                let files = self.places.iter().filter(|_| search.makes(Mistake::FileIsRunning));
                let seen = files.flatten().chain(&self.running);
                steps.extend(seen.map(|it| Step::See(server, it.mark)));
                let heard = all().subsets();
                let heard = heard.filter(|it| it.has(server) && self.records[server].gap.is_some());
                steps.extend(heard.map(|it| Step::Pool(server, it)));
            }
            steps.extend((self.losses < search.losses).then_some(Step::Lose(server)));
            if self.rollbacks < search.rollbacks {
                steps.extend([Step::RollBack(server), Step::RollBackLog(server)]);
            }
        }
    }

    pub fn take(&mut self, search: &Search, step: Step) {
        match step {
            Step::Stop => self.running = None,
            Step::Resume(server) => self.running = self.places[server],
            Step::Order(founder, silent) => self.record_order(founder, silent),
            Step::Found => self.found(),
            Step::Fail => self.is_ordering = false,
            Step::See(server, mark) => {
                self.looks += 1;
                self.onlookers.insert(server);
                if !search.makes(Mistake::SightIsIgnored) {
                    self.records[server].learn_of_later(mark);
                }
                self.records[server].gap.take_if(|_| search.makes(Mistake::SightClosesGap));
            }
            Step::Pool(server, heard) => self.pool(search, server, heard),
            Step::Lose(server) => {
                self.losses += 1;
                let gap = (!search.makes(Mistake::MissingIsWhole)).then_some(0);
                self.records[server] = Record { gap, ..Record::default() };
                self.onlookers.remove(server);
            }
            Step::RollBack(server) => {
                self.rollbacks += 1;
                (self.places[server], self.records[server]) =
                    (first_place(server), Record::default());
                self.orders.iter_mut().for_each(|it| it.unaware.insert(server));
                self.onlookers.remove(server);
            }
            Step::RollBackLog(server) => {
                self.rollbacks += 1;
                self.places[server] = first_place(server);
            }
        }
    }

    fn record_order(&mut self, founder: ServerId, silent: Set) {
        let (index, unaware) = (self.orders.len(), silent);
        for server in (all() - unaware).iter() {
            let record = &mut self.records[server];
            record.learn_of_later(1 << index);
            record.passes[index] = 1 << index;
            record.unfounded |= Marks::from(server == founder) << index;
        }
        self.orders.push(Order { founder, silent, unaware });
        (self.is_ordering, self.onlookers) = (true, Set::NONE);
    }

    fn found(&mut self) {
        let index = self.orders.len() - 1;
        let Order { founder, silent, .. } = self.orders[index];
        let mark = 1 << index;
        let given_up = (all() - silent).iter().filter_map(|it| self.places[it].take());
        self.latest = Epoch { mark, lineage: given_up.fold(mark, |all, it| all | it.lineage) };
        self.records[founder].unfounded &= !mark;
        (self.places[founder], self.running) = (Some(self.latest), Some(self.latest));
        self.is_ordering = false;
    }

    fn pool(&mut self, search: &Search, server: ServerId, heard: Set) {
        self.looks += 1;
        self.onlookers.remove(server);
        let is_whole =
            |it: ServerId| self.records[it].gap.is_none() || search.makes(Mistake::GapsCloseGaps);
        let is_complete = heard == all() || heard.filter(is_whole).len() >= QUORUM;
        for other in heard.iter() {
            let theirs = self.records[other].passes;
            self.records[server].passes.iter_mut().zip(theirs).for_each(|(own, it)| *own |= it);
        }
        self.records[server].gap.take_if(|_| is_complete);
    }

    /// No note is counted on to object, since any may have been deleted.
    fn has_consent(&self, search: &Search, asker: ServerId, heard: Set) -> bool {
        let Some(Epoch { lineage, .. }) = self.places[asker] else { return false };
        let unfounded = heard.iter().fold(0, |all, it| all | self.records[it].unfounded);
        let holds = |keeper: ServerId, index: usize| {
            let sources =
                if search.makes(Mistake::NothingIsShared) { Set::only(keeper) } else { heard };
            let is_earlier = sources.iter().any(|it| self.records[it].passes[index] & lineage != 0);
            let has_failed = search.makes(Mistake::FailureRevokes) && unfounded & 1 << index != 0;
            let is_exempt =
                search.makes(Mistake::OnlySilentAreFenced) && !self.orders[index].silent.has(asker);
            self.records[keeper].passes[index] != 0 && !is_earlier && !has_failed && !is_exempt
        };
        let refusing = heard.filter(|it| (0..self.orders.len()).any(|index| holds(it, index)));
        let remembers = |it: ServerId| {
            it == asker && search.makes(Mistake::OwnGapIsIgnored)
                || self.records[it].gap.is_none_or(|it| it & lineage != 0)
        };
        let unasked = Set::only(asker).filter(|_| search.makes(Mistake::OwnRecordIsIgnored));
        let consenting = heard - (refusing - unasked);
        heard.has(asker) && (consenting == all() || consenting.filter(remembers).len() >= QUORUM)
    }

    /// Some server has a record of each order, or of a later one against the same servers,
    /// and those who lack that unawares are no quorum.
    pub fn is_within_the_promises(&self) -> bool {
        let is_remembered = |index: usize| {
            let mut keepers = all().iter();
            self.orders[index].unaware.len() < QUORUM
                && keepers.any(|it| self.records[it].passes[index] != 0)
        };
        self.orders.iter().enumerate().all(|(index, order)| {
            let repeats = |it: &usize| order.silent - self.orders[*it].silent == Set::NONE;
            (index..self.orders.len()).filter(repeats).any(is_remembered)
        })
    }

    pub fn flaw(&self, search: &Search) -> Option<Flaw> {
        if self.running.is_some_and(|it| it != self.latest) {
            return Some(Flaw::GoneResume);
        }
        let has_answered_all = |it| self.orders.iter().all(|order| !order.silent.has(it));
        // An order that was cut short must be repeated.
        let is_finished =
            self.orders.is_empty() || self.latest.mark == 1 << (self.orders.len() - 1);
        let is_plain =
            is_finished && self.losses + self.rollbacks == 0 && all().iter().any(has_answered_all);
        let waits = |asker| {
            let is_seen = self.onlookers.has(asker) && self.onlookers.len() >= QUORUM;
            is_plain && !self.has_consent(search, asker, all())
                || is_seen && !self.has_consent(search, asker, self.onlookers)
        };
        let holders = all().filter(|it| self.places[it] == Some(self.latest));
        (!self.is_ordering && holders.iter().any(waits)).then_some(Flaw::NeedlessWait)
    }
}
