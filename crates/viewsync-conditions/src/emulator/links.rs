//! What each link does to a packet. All the emulator's threads share this.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use fastrand::Rng;

use super::Loss;
use crate::spec::{Between, End, holds};
use crate::{Conditions, NOT_YET, Nanos, Network, from_ms};

/// The longest that a packet waits for a server's card, and for a link between zones. Later ones are dropped.
const CARD_QUEUE: Nanos = 100_000_000;
const TRUNK_QUEUE: Nanos = 20_000_000;

pub(super) struct Links {
    pub servers: usize,
    pub seed: u64,
    /// When the measured time begins, and how long it is.
    pub start: AtomicI64,
    pub measured: AtomicI64,
    pub is_stopping: AtomicBool,
    zones: usize,
    network: Network,
    cards: Vec<Wire>,
    /// From each zone to each.
    trunks: Vec<Wire>,
    /// For each server, the bits of the percentages that it loses going out and coming in.
    losses: Vec<[AtomicU64; 2]>,
}

/// When it is next free.
#[derive(Default)]
struct Wire(AtomicI64);

impl Wire {
    /// When bytes that reach it `at` have passed, unless its queue is full.
    fn pass(&self, at: Nanos, bytes: usize, mbit: Option<f64>, queue: Nanos) -> Option<Nanos> {
        let Some(mbit) = mbit else { return Some(at) };
        let after = |free_at: Nanos| {
            (free_at - at <= queue).then(|| free_at.max(at) + (bytes as f64 * 8e3 / mbit) as Nanos)
        };
        after(self.0.fetch_update(Relaxed, Relaxed, after).ok()?)
    }
}

/// One direction between two servers, at one moment.
pub(super) struct Path<'a> {
    links: &'a Links,
    ends: (usize, usize),
    at: Nanos,
    delay: Nanos,
    /// The chance that a packet survives.
    survival: f64,
    mbit: Option<f64>,
}

impl Links {
    pub fn new(conditions: &Conditions, network: &Network) -> Links {
        fn many<T: Default>(count: usize) -> Vec<T> {
            std::iter::repeat_with(T::default).take(count).collect()
        }
        let &Conditions { servers, zones, seed, .. } = conditions;
        Links {
            servers,
            seed,
            start: NOT_YET.into(),
            measured: 0.into(),
            is_stopping: false.into(),
            zones,
            network: network.clone(),
            cards: many(servers),
            trunks: many(zones * zones),
            losses: many(servers),
        }
    }

    pub fn set_loss(&self, server: usize, loss: Loss) {
        self.losses[server][0].store(loss.outgoing.to_bits(), Relaxed);
        self.losses[server][1].store(loss.incoming.to_bits(), Relaxed);
    }

    pub fn crosses_zones(&self, (from, to): (usize, usize)) -> bool {
        from % self.zones != to % self.zones
    }

    pub fn path(&self, ends: (usize, usize), at: Nanos, rng: &mut Rng) -> Path<'_> {
        let elapsed = at - self.start.load(Relaxed);
        let (mut rtt_ms, mut jitter_ms, mut loss, mut burst_ms, mut mbit) =
            (0.0, 0.0, 0.0, 0.0, None);
        for rule in &self.network.links {
            if self.joins(rule.between, ends) && holds(rule.at_s, rule.for_s, elapsed) {
                rtt_ms = rule.rtt_ms.unwrap_or(rtt_ms);
                jitter_ms = rule.jitter_ms.unwrap_or(jitter_ms);
                loss = rule.loss_percent.unwrap_or(loss);
                burst_ms = rule.burst_ms.unwrap_or(burst_ms);
                mbit = rule.mbit.or(mbit);
            }
        }
        if let burst @ 1.. = from_ms(burst_ms) {
            // Every thread must agree on when the path is out, so this is no draw from `rng`.
            let fraction = |step: Nanos| {
                let hash =
                    BuildHasherDefault::<DefaultHasher>::new().hash_one((self.seed, ends, step));
                Rng::with_seed(hash).f64()
            };
            let phase = (fraction(-1) * burst as f64) as Nanos;
            loss = if fraction((at + phase) / burst) * 100.0 < loss { 100.0 } else { 0.0 };
        }
        let own = [&self.losses[ends.0][0], &self.losses[ends.1][1]];
        let losses = own.into_iter().map(|it| f64::from_bits(it.load(Relaxed))).chain([loss]);
        let survival = losses.map(|percent| 1.0 - percent / 100.0).product();
        let delay = from_ms(rtt_ms / 2.0 - jitter_ms * (1.0 - rng.f64()).ln());
        Path { links: self, ends, at, delay, survival, mbit }
    }

    fn joins(&self, between: Between, ends: (usize, usize)) -> bool {
        let is = |end, server| match end {
            End::Any => true,
            End::Zone(zone) => server % self.zones == zone,
            End::Server(named) => server == named,
        };
        match between {
            Between::Zones => self.crosses_zones(ends),
            Between::Ends { from, to, both_ways } => {
                is(from, ends.0) && is(to, ends.1)
                    || both_ways && is(from, ends.1) && is(to, ends.0)
            }
        }
    }
}

impl Path<'_> {
    /// When one packet arrives, if it does.
    pub fn carry(&self, bytes: usize, rng: &mut Rng) -> Option<Nanos> {
        let (Links { zones, network, cards, trunks, .. }, (from, to)) = (self.links, self.ends);
        let sent = cards[from].pass(self.at, bytes, network.nic_mbit, CARD_QUEUE)?;
        let trunk = &trunks[from % zones * zones + to % zones];
        let passed = trunk.pass(sent, bytes, self.mbit, TRUNK_QUEUE)?;
        (rng.f64() < self.survival).then_some(passed + self.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    fn links(rules: &str) -> Links {
        let conditions = Conditions { servers: 6, zones: 3, ..Conditions::default() };
        let links =
            Links::new(&conditions, &toml::from_str(&format!("links = [{rules}]")).unwrap());
        links.start.store(SECOND, Relaxed);
        links
    }

    /// The fates of packets that are sent 100 µs apart: how many microseconds each took.
    fn send(links: &Links, ends: (usize, usize), from: Nanos, count: Nanos) -> Vec<Option<Nanos>> {
        let mut rng = Rng::with_seed(1);
        let fate = |at| Some((links.path(ends, at, &mut rng).carry(1500, &mut rng)? - at) / 1_000);
        (0..count).map(|index| from + index * 100_000).map(fate).collect()
    }

    #[test]
    fn the_last_rule_that_fits_the_ends_and_the_time_wins() {
        let links = links(
            "{ between = 'all', rtt_ms = 0.1 }, { between = 'zones', rtt_ms = 1 },
             { between = 'z0:z2', rtt_ms = 30 }, { between = 's1>*', rtt_ms = 8, at_s = 2, for_s = 1 }",
        );
        let takes =
            |(ends, at_s): (_, Nanos)| send(&links, ends, (1 + at_s) * SECOND, 1)[0].unwrap();
        assert_eq!([((0, 3), 0), ((0, 1), 0), ((5, 3), 0)].map(takes), [50, 500, 15_000]);
        let around = [((1, 0), 1), ((1, 0), 2), ((0, 1), 2), ((1, 0), 3)];
        assert_eq!(around.map(takes), [500, 4_000, 500, 500]);
    }

    #[test]
    fn loss_has_its_rate_alone_in_bursts_and_beside_a_servers_own() {
        let lost = |links: &Links, ends| {
            let fates = send(links, ends, 0, 200_000);
            let outages = fates.windows(2).filter(|it| it[0].is_some() && it[1].is_none()).count();
            let lost = fates.iter().filter(|it| it.is_none()).count();
            ((lost + 1_000) / 2_000, lost / outages)
        };
        let even = links("{ between = 'all', loss_percent = 2 }");
        assert_eq!(lost(&even, (0, 1)), (2, 1));
        let bursts = links("{ between = 'all', loss_percent = 2, burst_ms = 1 }");
        assert_eq!(lost(&bursts, (0, 1)), (2, 10));
        even.set_loss(0, Loss { outgoing: 50.0, incoming: 0.0 });
        assert_eq!([lost(&even, (0, 1)).0, lost(&even, (1, 0)).0], [51, 2]);
    }

    #[test]
    fn a_full_link_carries_its_rate_behind_a_bounded_queue() {
        let fates = send(&links("{ between = 'zones', mbit = 60 }"), (0, 1), 0, 10_000);
        assert!((5_000..5_150).contains(&fates.iter().flatten().count()));
        assert!((20_000..20_300).contains(fates.iter().flatten().max().unwrap()));
    }
}
