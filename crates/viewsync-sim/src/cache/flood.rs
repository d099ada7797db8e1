//! More buyers than a server has time for. Nothing else in the simulator takes time, so their sockets are each looked at
//! only now and then.

use std::collections::VecDeque;
use std::time::Duration;

use viewsync_proto::Time;
use viewsync_resp::{Flow, Handshake};
use viewsync_router::Router;

use super::buyer::Buyer;
use super::history::History;
use crate::app::Surroundings;
use crate::violation::{Checked, require};

const BUYERS: usize = 48;
const REQUESTS_EACH: usize = 30;
const LOOK_TAKES: Duration = Duration::from_millis(4);

#[derive(Default)]
pub struct Flood {
    /// Those that are waiting, with the next to be looked at first.
    buyers: VecDeque<Buyer>,
    next_look: Time,
    closed: usize,
}

impl Flood {
    pub fn new(
        at: &mut Surroundings<'_>,
        router: &mut Router,
        history: &mut History,
        era: usize,
    ) -> Flood {
        let connect = |_| {
            let connection = history.connect();
            let client =
                router.open(at.clock, Handshake::unguarded(connection, Router::commands()));
            let mut buyer = Buyer::new(client, connection);
            buyer.most_awaited = usize::MAX;
            for _ in 0..REQUESTS_EACH {
                // With fewer, it would count as a bulk load.
                buyer.pad(5, 4 << 10);
                buyer.shop(history, era, at.dice, 100);
            }
            buyer
        };
        Flood { buyers: (0..BUYERS).map(connect).collect(), ..Flood::default() }
    }

    /// Returns whether it has looked at one.
    pub fn tend(
        &mut self,
        now: Time,
        router: &mut Router,
        history: &mut History,
        era: usize,
    ) -> Checked<bool> {
        if now < self.next_look {
            return Ok(false);
        }
        let Some(mut buyer) = self.buyers.pop_front() else { return Ok(false) };
        self.next_look = now + LOOK_TAKES;
        buyer.take_output(router, history, era)?;
        let is_open = [Flow::Read, Flow::Wait].contains(&buyer.offer_input(router, now));
        require!(
            is_open != buyer.is_dismissed,
            "cache-errors",
            "a buyer is closed without being told why"
        );
        self.closed += usize::from(!is_open);
        match buyer.is_waiting() {
            true => self.buyers.push_back(buyer),
            false => router.close(buyer.client),
        }
        Ok(true)
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.buyers.is_empty()).then_some(self.next_look)
    }

    /// Those that are waiting, and those that have been closed.
    pub fn counts(&self) -> (usize, usize) {
        (self.buyers.len(), self.closed)
    }
}
