//! Which servers sit in which groups, on which machines, and how much each sends.
//!
//! Servers, groups and machines are known by their numbers, from 0.

use std::collections::VecDeque;

use fastrand::Rng;
use viewsync::{Delivery, Member, MessageOrder};

use super::arrivals::Traffic;
use super::derive_seed;
use super::scenario::Scenario;

pub struct Layout {
    pub scenario: Scenario,
    pub machines: usize,
    pub groups: Vec<GroupPlan>,
    /// For each server, the groups that it sits in.
    pub groups_of: Vec<Vec<usize>>,
}

pub struct GroupPlan {
    /// Its servers, the busiest first.
    pub roster: Vec<usize>,
    pub delivery: Delivery,
    pub order: MessageOrder,
    pub durable: bool,
    /// Its part of the scenario's rate.
    share: f64,
}

impl Layout {
    pub fn deal(scenario: Scenario, machines: usize) -> Layout {
        let fleet = &scenario.fleet;
        let servers = fleet.servers * fleet.copies;
        let rng = Rng::with_seed(derive_seed(scenario.seed, "seats", 0));
        let mut deck = Deck { cards: VecDeque::new(), rng, servers, machines };
        let shares = zipf(fleet.groups_per_copy(), scenario.load.group_skew);
        let shapes = fleet.groups.iter().flat_map(|shape| std::iter::repeat_n(shape, shape.count));
        let (mut groups, mut groups_of) = (Vec::new(), vec![Vec::new(); servers]);
        for (shape, &share) in shapes.zip(&shares).cycle().take(shares.len() * fleet.copies) {
            let roster = deck.hand(shape.size);
            roster.iter().for_each(|&server| groups_of[server].push(groups.len()));
            groups.push(GroupPlan {
                roster,
                delivery: shape.delivery,
                order: shape.order,
                durable: shape.durable,
                share,
            });
        }
        Layout { scenario, machines, groups, groups_of }
    }

    /// Differs between any two layouts that could differ in what they do.
    pub fn fingerprint(&self) -> u64 {
        derive_seed(0, &format!("{:?}", self.scenario), self.machines)
    }

    pub fn servers(&self) -> usize {
        self.groups_of.len()
    }

    pub fn machine_of(&self, server: usize) -> usize {
        server % self.machines
    }

    pub fn zone_of(&self, server: usize) -> usize {
        server % self.scenario.fleet.zones
    }

    pub fn servers_on(&self, machine: usize) -> impl Iterator<Item = usize> + use<> {
        (machine..self.servers()).step_by(self.machines)
    }

    /// Padded, so that names sort as their numbers do.
    pub fn server_name(&self, server: usize) -> String {
        format!("s{server:0width$}", width = (self.servers() - 1).max(1).ilog10() as usize + 1)
    }

    pub fn server_names(&self, servers: &[usize]) -> Vec<String> {
        servers.iter().map(|&server| self.server_name(server)).collect()
    }

    pub fn traffic(&self, group: usize, server: usize) -> Traffic {
        let (plan, load) = (&self.groups[group], &self.scenario.load);
        let rank = plan.roster.iter().position(|&listed| listed == server).expect("it has a seat");
        let share = plan.share * zipf(plan.roster.len(), load.sender_skew)[rank];
        Traffic {
            seed: derive_seed(self.scenario.seed, &group_name(group), rank),
            rate: load.rate.map(|rate| rate * share),
            bursts: load.bursts.clone(),
            payload: load.payload.clone(),
        }
    }

    /// All that a server sends in a second. In a closed loop, how many groups it sends to.
    pub fn rate_of(&self, server: usize) -> f64 {
        let slots = self.groups_of[server].iter();
        slots.map(|&group| self.traffic(group, server).rate.unwrap_or(1.0)).sum()
    }
}

pub fn group_name(group: usize) -> String {
    format!("g{group}")
}

/// The number in a server's or a group's name.
pub fn number_of(name: &str) -> usize {
    name[1..].parse().expect("the lab chose the name")
}

pub fn server_of(member: &Member) -> usize {
    number_of(&member.server)
}

fn zipf(count: usize, exponent: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| (rank as f64).powf(-exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| weight / total).collect()
}

/// Shuffled packs of all the servers, one after another, so that each is dealt equally often.
struct Deck {
    cards: VecDeque<usize>,
    rng: Rng,
    servers: usize,
    machines: usize,
}

impl Deck {
    /// Distinct servers, with as few as can be on any one machine.
    fn hand(&mut self, size: usize) -> Vec<usize> {
        let (machines, most) = (self.machines, size.div_ceil(self.machines));
        let mut hand: Vec<usize> = Vec::new();
        while hand.len() < size {
            let fits = |card: &usize| {
                let neighbours = hand.iter().filter(|&held| held % machines == card % machines);
                !hand.contains(card) && neighbours.count() < most
            };
            match self.cards.iter().position(fits) {
                Some(place) => hand.extend(self.cards.remove(place)),
                None => {
                    let mut pack: Vec<usize> = (0..self.servers).collect();
                    self.rng.shuffle(&mut pack);
                    self.cards.extend(pack);
                }
            }
        }
        hand
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::plan::load::parse;

    #[test]
    fn slots_are_even_and_spread_over_machines_and_carry_the_whole_rate() {
        for (text, machines, rate) in [
            (include_str!("../../../../scenarios/fleet-peak.toml"), 100, 80_000.0),
            (include_str!("../../../../scenarios/tenfold.toml"), 1000, 800_000.0),
        ] {
            let layout = Layout::deal(parse(text).unwrap(), machines);
            assert!(layout.groups_of.iter().all(|groups| (1..=2).contains(&groups.len())));
            for GroupPlan { roster, .. } in &layout.groups {
                let used: BTreeSet<_> = roster.iter().map(|&s| layout.machine_of(s)).collect();
                assert_eq!(used.len(), roster.len());
            }
            let total: f64 = (0..layout.servers()).map(|server| layout.rate_of(server)).sum();
            assert!((total - rate).abs() < 1.0);
        }
    }
}
