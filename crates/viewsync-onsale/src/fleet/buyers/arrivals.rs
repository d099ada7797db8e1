//! The load: buyers arrive at random, whether or not earlier ones have been answered.
//!
//! Events are as popular as Zipf's law says, and the largest groups have the most popular. Some
//! requests claim a seat, and the rest look at one that was lately on sale. A fifth go to eight hot
//! seats in each event, which change ten times a second. Which seats are on sale depends only on the
//! time, so buyers on different machines race for the same ones.

use std::fmt;

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use crate::fleet::plan::Plan;
use crate::sale::Buyer;

const HOT_SEATS: u64 = 8;
pub const FIRST_HOT: u64 = 1 << 40;

/// It prints as its key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seat {
    pub event: usize,
    pub number: u64,
}

impl fmt::Display for Seat {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "e{}:{}", self.event, self.number)
    }
}

pub struct Request {
    pub seat: Seat,
    /// `None` for a read.
    pub buyer: Option<Buyer>,
    pub phase: usize,
    pub due_s: f64,
    pub random: Rng,
}

fn weights(plan: &Plan) -> Vec<f64> {
    let mut weights = Vec::from_iter((1..=plan.rosters[0].len()).map(|rank| 1.0 / rank as f64));
    if let Some(percent) = plan.options.busiest.filter(|_| weights.len() > 1).map(f64::from) {
        weights[0] = weights[1..].iter().sum::<f64>() * percent / (100.0 - percent);
    }
    weights
}

/// One part of the load: this `index` `of` so many.
pub fn arrivals(plan: &Plan, index: u64, of: u64) -> impl Iterator<Item = Request> {
    let mut random = Rng::with_seed(plan.options.seed ^ (index + 1) << 32);
    let (weights, mut total) = (weights(plan), 0.0);
    let mut add = |weight| {
        total += weight;
        total
    };
    let popularity: Vec<f64> = weights.iter().copied().map(&mut add).collect();
    let claims = f64::from(plan.options.claims) / 100.0;
    let (mut phase, mut due_s) = (0, 0.0);
    (0..).map_while(move |count: u64| {
        due_s -= (1.0 - random.f64()).ln() * of as f64 / f64::from(plan.phases[phase].rate);
        while due_s >= plan.phases.get(phase)?.span.end {
            phase += 1;
        }
        let draw = random.f64() * total;
        let event = popularity.partition_point(|sum| *sum < draw);
        // A new seat goes on sale for each of the event's claims.
        let newest = plan.requests_by(due_s) * weights[event] / total * claims;
        let is_claim = random.f64() < claims;
        let number = match random.u8(..5) {
            0 => FIRST_HOT + (due_s * 10.0) as u64 * HOT_SEATS + random.u64(..HOT_SEATS),
            _ if is_claim => newest as u64 + random.u64(..100),
            _ => (newest as u64).saturating_sub(random.u64(..100)),
        };
        let buyer = is_claim.then_some(count * of + index);
        Some(Request { seat: Seat { event, number }, buyer, phase, due_s, random: random.fork() })
    })
}
