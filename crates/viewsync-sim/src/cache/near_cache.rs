//! A client that tracks its reads, and remembers which seats are free until it is told otherwise. A seat is written
//! only once, so no later change can make up for an invalidation that was missed.

use std::collections::{BTreeSet, VecDeque};

use viewsync_proto::Time;
use viewsync_router::Router;

use super::buyer::parse;
use super::console::Console;
use super::history::{History, Reply};

const MOST_AWAITED: usize = 8;

pub struct NearCache {
    console: Console,
    /// The seat of each reply to come. The first two have none.
    awaited: VecDeque<Option<u64>>,
    free_seats: BTreeSet<u64>,
}

impl NearCache {
    pub fn new(mut console: Console) -> NearCache {
        console.say("HELLO 3\nCLIENT TRACKING ON");
        NearCache { console, awaited: [None, None].into(), free_seats: BTreeSet::new() }
    }

    pub fn read(&mut self, seat: u64) {
        if self.awaited.len() < MOST_AWAITED && !self.free_seats.contains(&seat) {
            self.console.say(&format!("GET seat:{seat}"));
            self.awaited.push_back(Some(seat));
        }
    }

    /// Returns whether it has given the router anything.
    pub fn tend(&mut self, router: &mut Router, now: Time) -> bool {
        let has_said = self.console.tend(router, now);
        let mut rest = &self.console.heard[..];
        while let Some((reply, after)) = parse(rest) {
            match (std::mem::replace(&mut rest, after).starts_with('>'), reply) {
                (true, Reply::List(push)) => match &push[1] {
                    Reply::List(seats) => {
                        self.free_seats.retain(|it| !seats.contains(&Reply::Number(*it as usize)))
                    }
                    _ => self.free_seats.clear(),
                },
                (_, reply) => {
                    let seat = self.awaited.pop_front().flatten();
                    self.free_seats.extend(seat.filter(|_| reply == Reply::Nil));
                }
            }
        }
        self.console.heard = rest.into();
        has_said
    }

    /// One that it takes to be free, although it has been sold.
    pub fn stale_seat(&self, history: &History, era: usize) -> Option<u64> {
        self.free_seats.iter().copied().find(|it| history.is_sold(era, *it))
    }
}
