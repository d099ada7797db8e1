//! When each fault is due, and whom it picks.

use fastrand::Rng;

use super::derive_seed;
use super::layout::{Layout, group_name};
use super::scenario::{FaultSpec, Kind, Pick};
use crate::clock::{Micros, NEVER, SECOND, Window, from_seconds};

/// How long a forecast allows for a server to rejoin.
const REJOIN: Micros = 5 * SECOND;

/// One occurrence of one of the scenario's faults.
#[derive(Debug, Clone)]
pub struct Firing {
    /// The same on every machine.
    pub id: usize,
    pub due: Micros,
    pub spec: FaultSpec,
    /// The spec's group, in the copy of the fleet that this firing is for.
    pub group: Option<usize>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Victims {
    pub servers: Vec<usize>,
    /// The far side of a cut, if that is not everybody else.
    pub far: Option<Vec<usize>>,
}

/// All firings in order. One that waits for a flush comes after the others of its moment, which
/// are what will cause that flush.
pub fn firings(layout: &Layout, window: Window) -> Vec<Firing> {
    let fleet = &layout.scenario.fleet;
    let mut all = Vec::new();
    for spec in &layout.scenario.faults {
        let first = window.start + from_seconds(spec.at_s);
        for due in (first..window.end).step_by(spec.every_s.map_or(NEVER, from_seconds) as usize) {
            all.extend((0..fleet.copies).map(|copy| {
                let group = spec.group.map(|group| copy * fleet.groups_per_copy() + group);
                Firing { id: 0, due, spec: spec.clone(), group }
            }));
        }
    }
    all.sort_by_key(|firing| (firing.due, firing.spec.when.is_some()));
    all.into_iter().enumerate().map(|(id, firing)| Firing { id, ..firing }).collect()
}

impl Firing {
    /// How long it lasts.
    pub fn length(&self) -> Micros {
        self.spec.for_s.map_or(NEVER, from_seconds)
    }

    /// Picks among the servers that are present, which are given in the order of their view.
    pub fn pick(&self, layout: &Layout, mut present: Vec<usize>) -> Victims {
        let mut rng = Rng::with_seed(derive_seed(layout.scenario.seed, "fault", self.id));
        let mut shuffle = |servers: &mut Vec<usize>| {
            servers.sort_unstable();
            rng.shuffle(servers);
        };
        match (self.spec.pick, self.group) {
            (Pick::Coordinator, _) => {}
            (Pick::Random, _) => shuffle(&mut present),
            (Pick::Busiest, Some(group)) => {
                let roster = &layout.groups[group].roster;
                present.sort_by_key(|server| roster.iter().position(|listed| listed == server));
            }
            // Rates are positive, so their bits sort as they do.
            (Pick::Busiest, None) => {
                present.sort_by_cached_key(|&server| !layout.rate_of(server).to_bits());
            }
        }
        let mut others = match self.spec.zone {
            Some(zone) => present.extract_if(.., |it| layout.zone_of(*it) != zone).collect(),
            None => present.split_off(self.spec.count.min(present.len())),
        };
        let far = self.spec.from_count.map(|count| {
            let shares_a_group = |other: &usize| {
                let mut groups =
                    layout.groups_of[*other].iter().map(|&group| &layout.groups[group]);
                groups.any(|group| present.iter().any(|picked| group.roster.contains(picked)))
            };
            others.retain(shares_a_group);
            shuffle(&mut others);
            others.truncate(count);
            others
        });
        Victims { servers: present, far }
    }
}

/// Every firing's victims, worked out from the scenario alone, for machines that cannot ask each
/// other. It takes the first view to stand until the first fault, and a server that returns to come last.
pub fn forecast(layout: &Layout, firings: &[Firing]) -> Vec<Victims> {
    let mut free_at = vec![Micros::MIN; layout.servers()];
    let mut joined_at = free_at.clone();
    let pick = |firing: &Firing| {
        let mut present = match firing.group {
            Some(group) => layout.groups[group].roster.clone(),
            None => (0..layout.servers()).collect(),
        };
        present.retain(|&server| free_at[server] <= firing.due);
        let rank = |server| firing.group.map(|group| first_rank(layout, group, server));
        present.sort_by_cached_key(|&server| (joined_at[server], rank(server), server));
        let victims = firing.pick(layout, present);
        let evict_after = layout.scenario.settings.evict_after_ms as Micros * 1_000;
        for &server in &victims.servers {
            free_at[server] = firing.due + firing.length() + REJOIN;
            if firing.spec.kind != Kind::Pause || firing.length() > evict_after {
                joined_at[server] = free_at[server];
            }
        }
        victims
    };
    firings.iter().map(pick).collect()
}

/// Sorts servers as the library ranks them in a group's first view: by a number drawn from the
/// FNV-1a hash of the two names. That is no promise of the library's, so `merge` checks each victim.
fn first_rank(layout: &Layout, group: usize, server: usize) -> u64 {
    let names = format!("{}\0{}\0", group_name(group), layout.server_name(server));
    let mix = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x0100_0000_01b3);
    Rng::with_seed(names.bytes().fold(0xcbf2_9ce4_8422_2325, mix)).u64(..)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::load::parse;

    #[test]
    fn the_victims_of_blocked_listener_send_little_of_their_groups_load() {
        let scenario = parse(include_str!("../../../../scenarios/blocked-listener.toml")).unwrap();
        let window = scenario.window(0);
        let layout = Layout::deal(scenario, 1);
        for victims in forecast(&layout, &firings(&layout, window)) {
            assert!(layout.rate_of(victims.servers[0]) < 50.0, "{victims:?}");
        }
    }

    #[test]
    fn faults_of_one_moment_pick_different_servers_and_flush_faults_pick_last() {
        let scenario = parse(include_str!("../../../../scenarios/flush-crash.toml")).unwrap();
        let window = scenario.window(0);
        let layout = Layout::deal(scenario, 11);
        let firings = firings(&layout, window);
        let times: Vec<f64> = firings.iter().map(|firing| window.at_s(firing.due)).collect();
        assert_eq!(times, [3.0, 3.0, 15.0, 15.0, 15.0, 27.0, 27.0]);
        let picks: Vec<usize> = forecast(&layout, &firings).iter().map(|v| v.servers[0]).collect();
        let busiest = layout.groups[0].roster[0];
        assert_eq!([picks[0], picks[2], picks[5]], [busiest; 3]);
        // As real servers rank themselves.
        assert_eq!(picks[1], 5);
        assert!(picks[3] != picks[1] && picks[3] != picks[4] && picks[4] != busiest);
    }
}
