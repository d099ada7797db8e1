//! One client's connection: what it sends, in RESP, and reading the replies.

use std::collections::VecDeque;
use std::fmt::Write;

use viewsync_proto::{Epoch, Time};
use viewsync_resp::Flow;
use viewsync_router::{ClientId, Router};

use super::history::{History, Reply, Request, RequestId};
use crate::dice::Dice;
use crate::marks::tell;
use crate::violation::{Checked, broken};

/// Its second argument makes the decision larger.
const ORDER: &str = "local place = redis.call('RPUSH', 'orders', ARGV[1]) \
    redis.call('SET', 'ballast', string.rep('x', ARGV[2])) redis.call('DEL', 'ballast') \
    return {place, redis.call('INCR', 'count')}";
const CLAIM: &str = "return redis.call('SET', KEYS[1], ARGV[1], 'NX', 'GET')";
/// The seats on sale move on by one in so many requests, so that each is both contested and read.
const REQUESTS_PER_SEAT: u64 = 12;
/// Likewise for those that are held, each of which is taken again and again.
const REQUESTS_PER_HOLD: u64 = 200;
const HOLD_MS: u64 = 150;
const MOST_AWAITED: usize = 30;

pub struct Buyer {
    pub client: ClientId,
    connection: u64,
    pub most_awaited: usize,
    pub unsent: String,
    unread: Vec<u8>,
    /// One for each reply to come. Those to `MULTI` and its commands belong to no request.
    awaited: VecDeque<Option<RequestId>>,
    /// The latest request that got no error.
    pub served: Option<RequestId>,
    pub has_met_a_halt: bool,
    /// It has been told that its connection is closed for overload.
    pub is_dismissed: bool,
}

impl Buyer {
    pub fn new(client: ClientId, connection: u64) -> Buyer {
        let (unsent, unread, awaited, served, has_met_a_halt, is_dismissed) = Default::default();
        Buyer {
            client,
            connection,
            most_awaited: MOST_AWAITED,
            unsent,
            unread,
            awaited,
            served,
            has_met_a_halt,
            is_dismissed,
        }
    }

    pub fn is_waiting(&self) -> bool {
        !self.awaited.is_empty()
    }

    pub fn shop(&mut self, history: &mut History, era: usize, dice: &mut Dice, most_bytes: u64) {
        if self.awaited.len() >= self.most_awaited {
            return;
        }
        let id = history.next_request();
        let seat = seat_on_sale(history) + dice.between(0, 2);
        let (id, key) = (&*id.to_string(), &*format!("seat:{seat}"));
        let ballast = if dice.one_in(40) { most_bytes } else { dice.spread(1, 100) }.to_string();
        let (request, words): (_, &[&str]) = match dice.below(16) {
            0..4 => (Request::Claim { seat }, &["SET", key, id, "NX", "GET"]),
            4..6 => (Request::ReadSeat { seat }, &["GET", key]),
            6..8 => (Request::Order, &["EVAL", ORDER, "1", "orders", id, &ballast]),
            roll @ 8..11 => {
                let between = if roll == 8 { "PUBLISH" } else { "SET" };
                self.write(None, &["MULTI"]);
                self.write(None, &["RPUSH", "orders", id]);
                self.write(None, &[between, "latest", id]);
                self.write(None, &["INCR", "count"]);
                (Request::Order, &["EXEC"])
            }
            11 => return self.hold(history, era),
            _ => return self.read_orders(history, era),
        };
        self.make(history, era, request, words);
    }

    /// Nearly all its claims lose, so its own server's member gets to answer them.
    pub fn come_late(&mut self, history: &mut History, era: usize, dice: &mut Dice) {
        if self.awaited.len() >= self.most_awaited {
            return;
        }
        let seat = seat_on_sale(history).saturating_sub(dice.between(0, 3));
        let (id, key) = (&*history.next_request().to_string(), &*format!("seat:{seat}"));
        match dice.below(8) {
            0..3 => {
                self.make(history, era, Request::Claim { seat }, &["SET", key, id, "NX", "GET"])
            }
            3 => self.make(history, era, Request::Claim { seat }, &["EVAL", CLAIM, "1", key, id]),
            4..6 => self.hold(history, era),
            _ => self.browse(history, era, dice),
        }
    }

    pub fn browse(&mut self, history: &mut History, era: usize, dice: &mut Dice) {
        if self.awaited.len() >= self.most_awaited || !dice.one_in(3) {
            return self.read_orders(history, era);
        }
        let hold = history.next_request() as u64 / REQUESTS_PER_HOLD;
        let key = &*format!("hold:{hold}");
        self.write(None, &["MULTI"]);
        self.write(None, &["GET", key]);
        self.write(None, &["PTTL", key]);
        self.make(history, era, Request::ReadHold { hold }, &["EXEC"]);
    }

    fn hold(&mut self, history: &mut History, era: usize) {
        let (id, ms) = (history.next_request(), &*HOLD_MS.to_string());
        let hold = id as u64 / REQUESTS_PER_HOLD;
        let words = ["SET", &format!("hold:{hold}"), &id.to_string(), "NX", "GET", "PX", ms];
        self.make(history, era, Request::Hold { hold }, &words);
    }

    pub fn read_orders(&mut self, history: &mut History, era: usize) {
        if self.awaited.len() >= self.most_awaited {
            return;
        }
        self.write(None, &["MULTI"]);
        self.write(None, &["LLEN", "orders"]);
        self.write(None, &["LRANGE", "orders", "-16", "-1"]);
        self.make(history, era, Request::ReadOrders, &["EXEC"]);
    }

    /// As an operator who has nothing to put back.
    pub fn resume(&mut self, history: &mut History, era: usize, group: &str, epoch: Epoch) {
        history.resumed(era);
        self.make(history, era, Request::Other, &["RESUME", group, "EPOCH", &epoch.to_string()]);
    }

    fn make(&mut self, history: &mut History, era: usize, request: Request, words: &[&str]) {
        let id = history.next_request();
        tell!("buyer {} sends r{id}, {request:?} by {}", self.connection, words[0]);
        history.made(request, self.connection, era);
        self.write(Some(id), words);
    }

    fn write(&mut self, id: Option<RequestId>, words: &[&str]) {
        let _ = write!(self.unsent, "*{}\r\n", words.len());
        words.iter().for_each(|word| _ = write!(self.unsent, "${}\r\n{word}\r\n", word.len()));
        self.awaited.push_back(id);
    }

    /// Commands that take room and do nothing.
    pub fn pad(&mut self, commands: usize, bytes_each: usize) {
        (0..commands).for_each(|_| self.write(None, &["EXISTS", &"x".repeat(bytes_each)]));
    }

    /// Gives the router one read, if it will have one.
    pub fn offer_input(&mut self, router: &mut Router, now: Time) -> Flow {
        let flow = router.flow(self.client);
        if flow == Flow::Measure {
            router.handle_unread(self.client, self.unsent.len(), false);
            return self.offer_input(router, now);
        } else if flow == Flow::Read && !self.unsent.is_empty() {
            let rest = self.unsent.split_off(self.unsent.len().min(router.read_bytes(self.client)));
            let input = std::mem::replace(&mut self.unsent, rest);
            router.handle_input(now, self.client, input.as_bytes(), !self.unsent.is_empty());
        }
        flow
    }

    pub fn take_output(
        &mut self,
        router: &mut Router,
        history: &mut History,
        era: usize,
    ) -> Checked {
        while let Some(output) = router.poll_output(self.client) {
            router.handle_written(self.client, output.len());
            self.receive(history, era, &output)?;
        }
        Ok(())
    }

    fn receive(&mut self, history: &mut History, era: usize, bytes: &[u8]) -> Checked {
        self.unread.extend_from_slice(bytes);
        let mut rest = str::from_utf8(&self.unread).expect("buyers write only text");
        while let Some((reply, after)) = parse(rest) {
            rest = after;
            let Some(awaited) = self.awaited.pop_front() else {
                broken!("cache-errors", "nobody asked for {reply:?}");
            };
            if matches!(&reply, Reply::Error(error) if error.starts_with("BUSY")) {
                self.is_dismissed = true;
                let mut refused = awaited.into_iter().chain(self.awaited.drain(..).flatten());
                refused.try_for_each(|id| history.dismissed(id))?;
                continue;
            }
            let Some(id) = awaited else { continue };
            tell!("buyer {} is told of r{id}: {reply:?}", self.connection);
            match &reply {
                Reply::Error(error) => self.has_met_a_halt |= error.starts_with("HALTED"),
                _ => self.served = Some(id),
            }
            history.replied(id, &reply, era)?;
        }
        self.unread = rest.into();
        Ok(())
    }
}

pub fn seat_on_sale(history: &History) -> u64 {
    history.next_request() as u64 / REQUESTS_PER_SEAT
}

/// `None` until the reply is whole. No value here has a line break in it. A seat's name is taken for its number.
pub fn parse(text: &str) -> Option<(Reply, &str)> {
    let (line, mut rest) = text.split_once("\r\n")?;
    let number =
        |text: &str| text.trim_start_matches("seat:").parse().map_or(Reply::Text, Reply::Number);
    let reply = match line.split_at(1) {
        ("$" | "*", "-1") | ("_", _) => Reply::Nil,
        ("-", error) => Reply::Error(error.into()),
        ("$", _) => return rest.split_once("\r\n").map(|(value, rest)| (number(value), rest)),
        (kind @ ("*" | ">" | "%"), count) => {
            let count = count.parse::<usize>().ok()? << u8::from(kind == "%");
            let item = |_| parse(rest).inspect(|(_, after)| rest = after).map(|(item, _)| item);
            Reply::List((0..count).map(item).collect::<Option<_>>()?)
        }
        (_, simple) => number(simple),
    };
    Some((reply, rest))
}
