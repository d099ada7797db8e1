//! What a donor has yet to get across to one learner.

use std::collections::VecDeque;

use super::item::{Encoded, Item};
use crate::chunk::cost_of;
use crate::group::context::Context;
use crate::link::Lane;
use crate::name::Name;
use crate::wire::{Message, Report, Transfer};

/// A busy connection carries this much traffic for each byte of the snapshot.
const TRAFFIC_SHARES: usize = 2;

#[derive(Default)]
pub(super) struct Feed {
    /// The items that have yet to be sent. Traffic also waits for the learner to have room.
    snapshot: VecDeque<Encoded>,
    traffic: VecDeque<Encoded>,
    /// How much traffic may go before the snapshot's next item.
    traffic_due_bytes: isize,
    /// The items that have been sent, and not received. The first is number `received`.
    items: VecDeque<Encoded>,
    received: u64,
    /// How many of them were sent on the present connection.
    sent: usize,
    /// The cost of all three queues, and of all in them but the snapshot's parts.
    bytes: usize,
    backlog_bytes: usize,
    /// The cost of the largest item of the backlog so far. One such may overshoot any limit.
    largest_bytes: usize,
    /// The cost of all the traffic so far: recorded, sent, received, granted room, and replayed.
    recorded_bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
    granted_bytes: u64,
    replayed_bytes: u64,
    /// The costs of the parts that the learner has yet to apply or to store.
    parts: VecDeque<usize>,
    parts_bytes: usize,
    applied_parts: u64,
}

/// What one report says that the learner has done since the last.
pub(super) struct Progress {
    pub received_bytes: u64,
    pub replayed_bytes: u64,
}

impl Feed {
    /// A learner begins with room for its window.
    pub fn new(window_bytes: u64) -> Feed {
        Feed { granted_bytes: window_bytes, ..Feed::default() }
    }

    pub fn push(&mut self, item: Encoded) {
        let cost = cost_of(item.1.len());
        self.bytes += cost;
        if Item::is_part(item.0) {
            self.parts.push_back(cost);
            self.parts_bytes += cost;
        } else {
            self.backlog_bytes += cost;
            self.largest_bytes = self.largest_bytes.max(cost);
        }
        if Item::follows_snapshot(item.0) {
            self.recorded_bytes += cost as u64;
            self.traffic.push_back(item);
        } else {
            self.snapshot.push_back(item);
        }
    }

    fn has_traffic(&self) -> bool {
        !self.traffic.is_empty() && self.sent_bytes < self.granted_bytes
    }

    /// Returns whether there is an item to send, which it takes from the queue whose turn it is.
    fn has_next(&mut self) -> bool {
        if self.sent < self.items.len() {
            return true;
        }
        let is_contended = self.has_traffic() && !self.snapshot.is_empty();
        let is_traffic = self.has_traffic() && (!is_contended || self.traffic_due_bytes > 0);
        let queue = if is_traffic { &mut self.traffic } else { &mut self.snapshot };
        let Some(item) = queue.pop_front() else { return false };
        let cost = cost_of(item.1.len());
        self.sent_bytes += if is_traffic { cost as u64 } else { 0 };
        self.traffic_due_bytes = match is_traffic {
            _ if !is_contended => 0,
            true => self.traffic_due_bytes - cost as isize,
            false => self.traffic_due_bytes + (TRAFFIC_SHARES * cost) as isize,
        };
        self.items.push_back(item);
        true
    }

    pub fn handle_report(&mut self, report: &Report) -> Progress {
        let (bytes, replayed_bytes) = (self.bytes, self.replayed_bytes);
        while self.received < report.received
            && let Some((tag, item)) = self.items.pop_front()
        {
            let cost = cost_of(item.len());
            self.bytes -= cost;
            self.backlog_bytes -= if Item::is_part(tag) { 0 } else { cost };
            self.received_bytes += if Item::follows_snapshot(tag) { cost as u64 } else { 0 };
            (self.received, self.sent) = (self.received + 1, self.sent.saturating_sub(1));
        }
        while self.applied_parts < report.applied_parts
            && let Some(cost) = self.parts.pop_front()
        {
            self.parts_bytes -= cost;
            self.applied_parts += 1;
        }
        self.replayed_bytes = report.replayed_bytes.clamp(replayed_bytes, self.sent_bytes);
        self.granted_bytes = self.granted_bytes.max(report.granted_bytes);
        Progress {
            received_bytes: (bytes - self.bytes) as u64,
            replayed_bytes: self.replayed_bytes - replayed_bytes,
        }
    }

    pub fn transmit(&mut self, cx: &mut Context, to: &Name, transfer: u64) {
        while self.has_next() && cx.has_room(to, Lane::Feed) {
            let mut frame = cx.frame(&Message::Transfer(transfer, Transfer::Feed));
            while !frame.is_full() && self.has_next() {
                let (tag, bytes) = &self.items[self.sent];
                frame.push(*tag, self.received + self.sent as u64, bytes);
                self.sent += 1;
            }
            cx.send_bulk(to, Lane::Feed, frame);
        }
    }

    pub fn handle_reconnect(&mut self) {
        self.sent = 0;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How much of the snapshot must be on its way, if it is to have its share of the connection.
    pub fn fair_parts_bytes(&self) -> usize {
        (self.sent_bytes - self.received_bytes) as usize / TRAFFIC_SHARES
    }

    /// The cost of the items that are neither parts nor traffic, and have not been received.
    pub fn preamble_bytes(&self) -> usize {
        self.backlog_bytes - (self.recorded_bytes - self.received_bytes) as usize
    }

    pub fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    pub fn largest_bytes(&self) -> usize {
        self.largest_bytes
    }

    pub fn parts_bytes(&self) -> usize {
        self.parts_bytes
    }

    /// The traffic that the learner has yet to queue for its application, wherever that is waiting.
    pub fn lag_bytes(&self) -> u64 {
        self.recorded_bytes - self.replayed_bytes
    }
}
