//! Judges what buyers are told.
//!
//! Every write says where it came in the order of writes: a claim names the seat's holder, and an order is pushed onto
//! one list and told its place. So the replies are linearizable if they all fit one list and one holder for each seat,
//! and none is behind a reply that had been given before its request was made. That needs no search.
//!
//! A loss begins a new era, in which the replies need fit only each other, and what is known of the keys that it spared.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::ViewId;

use crate::layout::Work;
use crate::violation::{Checked, broken, require};

/// Numbers the requests of a run, from 0. It is also the value that a request writes.
pub type RequestId = usize;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Request {
    Claim {
        seat: u64,
    },
    ReadSeat {
        seat: u64,
    },
    /// Like a claim, for a key that soon expires.
    Hold {
        hold: u64,
    },
    /// Its holder, and the time that it has left.
    ReadHold {
        hold: u64,
    },
    /// Pushes its id onto the list, and counts that in another key, atomically.
    Order,
    /// The list's length, and its last few orders.
    ReadOrders,
    /// Its reply is not judged.
    Other,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Reply {
    Nil,
    Number(usize),
    Text,
    Error(String),
    List(Vec<Reply>),
}

struct Made {
    request: Request,
    connection: u64,
    /// How many losses there had been, and how many replies.
    era: usize,
    after_replies: usize,
    had_no_effect: bool,
    has_been_seen: bool,
}

#[derive(Clone, Default)]
struct Era {
    may_be_open: bool,
    /// Each seat's holder, with the number of the reply that first showed it.
    holders: BTreeMap<u64, (RequestId, usize)>,
    holds: BTreeMap<u64, Vec<Holder>>,
    /// Those that workers have been given.
    jobs: BTreeSet<usize>,
    /// Places count from 1.
    order_at: BTreeMap<usize, RequestId>,
    /// By connection and request.
    place_of: BTreeMap<(u64, RequestId), usize>,
    /// How long the list was known to be after each reply, and to each connection.
    length_after: BTreeMap<usize, usize>,
    length_for: BTreeMap<u64, usize>,
    /// How long each request found it, by connection.
    found_by: BTreeMap<(u64, RequestId), usize>,
}

/// One of those that have had a hold, with the numbers of the replies that first showed that, and that it was over.
#[derive(Clone)]
struct Holder {
    id: RequestId,
    seen: usize,
    gone: Option<usize>,
}

#[derive(Default)]
pub struct History {
    /// How often the buyers' keys may have been lost.
    pub era: usize,
    /// The groups that a roll call has had cause to give pieces, which they were not sure of. Only that halts one with no loss.
    pub given_pieces: BTreeSet<usize>,
    pub work: Option<Work>,
    requests: Vec<Made>,
    replies: usize,
    connections: u64,
    eras: BTreeMap<usize, Era>,
    /// A digest of the data with which each group's views began.
    views: BTreeMap<(usize, ViewId), u64>,
}

impl History {
    pub fn next_request(&self) -> RequestId {
        self.requests.len()
    }

    pub fn connect(&mut self) -> u64 {
        self.connections += 1;
        self.connections
    }

    pub fn made(&mut self, request: Request, connection: u64, era: usize) {
        let (after_replies, had_no_effect, has_been_seen) = (self.replies, false, false);
        self.requests.push(Made {
            request,
            connection,
            era,
            after_replies,
            had_no_effect,
            has_been_seen,
        });
    }

    pub fn resumed(&mut self, era: usize) {
        self.eras.entry(era).or_default().may_be_open = true;
    }

    /// Begins an era in which only these keys may be other than they were. The holds are in one piece with the orders.
    pub fn lose(&mut self, is_lost: impl Fn(&str) -> bool) {
        let last = self.eras.get(&self.era).cloned().unwrap_or_default();
        let mut holders = last.holders.clone();
        holders.retain(|seat, _| !is_lost(&format!("seat:{seat}")));
        let spared = if is_lost("orders") { Era::default() } else { last };
        self.era += 1;
        self.eras.insert(self.era, Era { may_be_open: true, holders, ..spared });
    }

    pub fn took(&mut self, job: usize) -> Checked {
        tracing::debug!("a worker has taken a job");
        let is_new = self.eras.entry(self.era).or_default().jobs.insert(job);
        require!(is_new, "cache-exactly-once", "job {job} is given out twice");
        Ok(())
    }

    pub fn entered(&mut self, group: usize, view: ViewId, digest: u64) -> Checked {
        let first = *self.views.entry((group, view)).or_insert(digest);
        require!(first == digest, "cache-same-data", "replicas enter {view} with different data");
        Ok(())
    }

    pub fn replied(&mut self, id: RequestId, reply: &Reply, era: usize) -> Checked {
        self.replies += 1;
        let made = &mut self.requests[id];
        if let Reply::Error(error) = reply {
            let code = error.split(' ').next().unwrap_or_default();
            let is_expected = ["CLUSTERDOWN", "LOADING", "INDOUBT", "HALTED", "MISCONF"].contains(&code)
// These come from a server whose file has lost the group.
|| code == "EXECABORT" || error.starts_with("ERR no group");
            let is_full = code == "OOM" && self.work.is_some_and(Work::fills);
            require!(
                is_expected || is_full || made.request == Request::Other,
                "cache-errors",
                "r{id} gets {error}"
            );
            made.had_no_effect = code != "INDOUBT";
            return self.check_effect(id);
        }
        // It may have been carried out in either era.
        if made.era != era || made.request == Request::Other {
            return Ok(());
        }
        let is_open = self.eras.entry(era).or_default().may_be_open
            || era == 0
            || self.work == Some(Work::Evicting);
        require!(is_open, "cache-halts", "r{id} is served after a loss, with no RESUME");
        match (made.request, reply) {
            (Request::Claim { seat }, Reply::Nil) => self.see_holder(id, seat, Some(id)),
            (Request::Claim { .. }, Reply::Number(holder)) if *holder == id => {
                broken!("cache-exactly-once", "r{id} loses a seat to itself")
            }
            (Request::ReadSeat { seat }, Reply::Nil) => self.see_holder(id, seat, None),
            (Request::Claim { seat } | Request::ReadSeat { seat }, &Reply::Number(holder)) => {
                self.see_holder(id, seat, Some(holder))
            }
            (Request::Hold { hold }, Reply::Nil) => self.see_hold(id, hold, Some(id)),
            (Request::Hold { hold }, &Reply::Number(it)) => self.see_hold(id, hold, Some(it)),
            (Request::ReadHold { hold }, Reply::List(results)) => match results[..] {
                [Reply::Nil, Reply::Text] => self.see_hold(id, hold, None),
                [Reply::Number(it), Reply::Number(_)] => self.see_hold(id, hold, Some(it)),
                _ => broken!("cache-errors", "r{id} gets {results:?}"),
            },
            (Request::Order, Reply::List(results)) => {
                let [Reply::Number(place), .., Reply::Number(count)] = results[..] else {
                    broken!("cache-errors", "r{id} gets {results:?}");
                };
                require!(place == count, "cache-atomic", "r{id} is order {place} of {count}");
                self.see_length(id, place - 1, place)?;
                self.see_order(era, id, place)
            }
            (Request::ReadOrders, Reply::List(results)) => {
                let [Reply::Number(length), Reply::List(orders)] = &results[..] else {
                    broken!("cache-errors", "r{id} gets {results:?}");
                };
                self.see_length(id, *length, *length)?;
                (length + 1 - orders.len()..).zip(orders).try_for_each(|(place, order)| match order
                {
                    Reply::Number(order) => self.see_order(era, *order, place),
                    other => broken!("cache-errors", "r{id} reads {other:?}"),
                })
            }
            (request, _) => broken!("cache-errors", "r{id}, {request:?}, gets {reply:?}"),
        }
    }

    /// Its connection was closed before it started.
    pub fn dismissed(&mut self, id: RequestId) -> Checked {
        self.requests[id].had_no_effect = true;
        self.check_effect(id)
    }

    /// The places in the list that are known to be filled, although no reply has said by whom.
    pub fn orders_of_nobody(&self) -> usize {
        let unknown = |it: &Era| it.length_after.values().max().unwrap_or(&0) - it.order_at.len();
        self.eras.values().map(unknown).sum()
    }

    fn see_holder(&mut self, id: RequestId, seat: u64, holder: Option<RequestId>) -> Checked {
        let Made { era, after_replies, .. } = self.requests[id];
        let holders = &mut self.eras.entry(era).or_default().holders;
        let Some(holder) = holder else {
            let was_sold = holders.get(&seat).is_some_and(|&(_, reply)| reply <= after_replies);
            require!(
                !was_sold,
                "cache-reads-the-latest",
                "r{id} finds seat {seat} free after its sale"
            );
            return Ok(());
        };
        let (first, _) = *holders.entry(seat).or_insert((holder, self.replies));
        require!(
            first == holder,
            "cache-sells-once",
            "seat {seat} is sold to r{first} and r{holder}"
        );
        self.see(holder)
    }

    pub fn is_sold(&self, era: usize, seat: u64) -> bool {
        self.eras.get(&era).is_some_and(|it| it.holders.contains_key(&seat))
    }

    /// A hold is over once a request that was made after it was seen has missed it. So a stale read is caught here too.
    fn see_hold(&mut self, id: RequestId, hold: u64, holder: Option<RequestId>) -> Checked {
        let Made { era, after_replies, .. } = self.requests[id];
        let holders = self.eras.entry(era).or_default().holds.entry(hold).or_default();
        for it in holders.iter_mut().filter(|it| it.seen <= after_replies) {
            if Some(it.id) != holder {
                it.gone.get_or_insert(self.replies);
            } else if it.gone.is_some_and(|reply| reply <= after_replies) {
                broken!("cache-expires-once", "r{id} finds the hold of r{}, which was over", it.id);
            }
        }
        let Some(holder) = holder else { return Ok(()) };
        if holders.iter().all(|it| it.id != holder) {
            holders.push(Holder { id: holder, seen: self.replies, gone: None });
        }
        self.see(holder)
    }

    /// The request found the list with one length, and left it with another.
    fn see_length(&mut self, id: RequestId, found: usize, left: usize) -> Checked {
        let Made { era, after_replies, connection, .. } = self.requests[id];
        let era = self.eras.entry(era).or_default();
        let known = |replies| era.length_after.range(..=replies).next_back().map_or(0, |it| *it.1);
        let (before, now) = (known(after_replies), known(self.replies));
        require!(
            found >= before,
            "cache-reads-the-latest",
            "r{id} finds {found} orders of {before}"
        );
        let own = era.length_for.insert(connection, left).unwrap_or(0);
        require!(
            found >= own,
            "cache-in-order",
            "r{id} overtakes an earlier request of its connection"
        );
        let earlier = era.place_of.range((connection, 0)..(connection, id)).next_back();
        require!(
            earlier.is_none_or(|it| *it.1 <= found),
            "cache-in-order",
            "r{id} misses an earlier order of its connection"
        );
        era.found_by.insert((connection, id), found);
        era.length_after.insert(self.replies, now.max(left));
        Ok(())
    }

    fn see_order(&mut self, era: usize, order: RequestId, place: usize) -> Checked {
        let (era, key) =
            (self.eras.entry(era).or_default(), (self.requests[order].connection, order));
        match era.order_at.insert(place, order) {
            Some(known) if known == order => return Ok(()),
            Some(other) => {
                broken!("cache-one-order", "r{order} and r{other} are both order {place}")
            }
            None => {}
        }
        if let Some(other) = era.place_of.insert(key, place) {
            broken!("cache-exactly-once", "r{order} is both order {other} and order {place}");
        }
        let earlier = era.place_of.range((key.0, 0)..key).next_back();
        let later = era.place_of.range(key..(key.0 + 1, 0)).nth(1);
        let fits = earlier.is_none_or(|it| *it.1 < place) && later.is_none_or(|it| *it.1 > place);
        let next = era.found_by.range((key.0, order + 1)..(key.0 + 1, 0)).next();
        let fits = fits && next.is_none_or(|it| *it.1 >= place);
        require!(fits, "cache-in-order", "r{order} is out of its connection's order");
        self.see(order)
    }

    fn see(&mut self, write: RequestId) -> Checked {
        self.requests[write].has_been_seen = true;
        self.check_effect(write)
    }

    fn check_effect(&self, id: RequestId) -> Checked {
        let Made { had_no_effect, has_been_seen, .. } = self.requests[id];
        require!(
            !(had_no_effect && has_been_seen),
            "cache-errors",
            "r{id} was refused, and happened"
        );
        Ok(())
    }
}
