//! Random faults and commands beside groups with `replicas`. Each roster that the controller chooses is judged by what really happened.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use viewsync_directory::*;
use viewsync_proto::Name;

use crate::placing::{PATIENCE, ZONES};
use crate::seeds::number;
use crate::world::*;

/// The controller takes a server's last report for the truth this long, and a step more.
const LAG: Duration = Duration::from_secs(12);

struct Run {
    world: World,
    rng: Rng,
    dead: Vec<usize>,
    /// The zone that is cut off, and since when.
    cut: Option<(usize, Time)>,
    /// When a zone was last cut off for long enough that the controller must have seen it.
    braked_at: Option<Time>,
    /// When each server last reported each group, and when anybody did.
    in_view_at: BTreeMap<(Name, usize), Time>,
    ran_at: BTreeMap<Name, Time>,
    /// When each group's wanted roster last changed.
    placed_at: BTreeMap<Name, Time>,
    replacements: usize,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut rng = Rng::with_seed(seed);
        let servers = ZONES * rng.usize(2..=5);
        let world = World::placed(servers, rng.usize(3..=servers), rng.usize(1..=6));
        let (dead, cut, braked_at, in_view_at, ran_at, placed_at, replacements) =
            Default::default();
        Run { world, rng, dead, cut, braked_at, in_view_at, ran_at, placed_at, replacements }
    }

    fn disturb(&mut self) {
        let world = &mut self.world;
        let host = self.rng.usize(..world.hosts.len());
        match self.rng.u16(..400) {
            _ if self.dead.contains(&host) => {}
            0..3 => world.crash(&[host]),
            3..40 if world.hosts[host].process.is_none() => world.start(host),
            40..42 if self.dead.len() < world.hosts.len() / 6 => {
                self.dead.push(host);
                world.crash(&[host]);
            }
            42..44 => _ = world.broken.insert(host),
            44..60 => _ = world.broken.remove(&host),
            60..62 => _ = self.cut.get_or_insert((host % ZONES, world.now)),
            62..68 => self.cut = None,
            68..70 => _ = world.depose(world.newest()),
            70..72 => world.drain(&[host], true).unwrap(),
            72..90 => world.drain(&[host], false).unwrap(),
            90 => world.hold(true),
            91..100 => world.hold(false),
            100..102 => _ = world.rebalance(),
            _ => {}
        }
    }

    /// A round of reports, and then the controller's step.
    fn tick(&mut self) {
        let world = &mut self.world;
        world.wait(REPORT_EVERY);
        let mut heard = world.running();
        heard.retain(|it| self.cut.is_none_or(|(zone, _)| it % ZONES != zone));
        let is_in =
            |it: &&Name| heard.contains(&index_of(it)) && !world.broken.contains(&index_of(it));
        let stuck =
            world.agreed.iter().filter(|(_, it)| 2 * it.iter().filter(is_in).count() <= it.len());
        world.stuck = stuck.map(|(it, _)| it.clone()).collect();
        if self.rng.u8(..3) == 0 {
            world.move_groups();
        }
        for &host in &heard {
            for group in world.report(host).unwrap().groups.into_keys() {
                self.in_view_at.insert((group.clone(), host), world.now);
                self.ran_at.insert(group, world.now);
            }
            world.exchange(world.newest(), host);
        }
        let before = world.record();
        if self.cut.is_some_and(|(zone, since)| world.now - since > LAG && is_in_use(&before, zone))
        {
            self.braked_at = Some(world.now);
        }
        world.poll(world.newest());
        let after = world.record();
        for (group, new) in &after.description().groups {
            if new.roster != before.description().groups[group].roster {
                self.judge(&before, group, &new.roster);
                self.placed_at.insert(group.clone(), self.world.now);
            }
        }
    }

    fn judge(&mut self, before: &Record, group: &Name, new: &[Name]) {
        let (now, agreed, groups) =
            (self.world.now, &self.world.agreed, &before.description().groups);
        let old = &groups[group].roster;
        assert!(!before.is_held(), "{group} moves under a hold");
        assert!(now - self.ran_at[group] <= LAG, "{group} moves with no primary");
        let after = self.world.record();
        assert!(
            new.iter().all(|it| after.site(group, it) == Some(Site::Present)),
            "{group} may move to a server that is no site"
        );
        let (added, dropped) = (lacking(new, old), lacking(old, new));
        let is_unfinished = |it: &Name| !lacking(&groups[it].roster, &agreed[it]).is_empty();
        if *new == agreed[group]
            || added.iter().all(|it| before.site(group, it) == Some(Site::Present))
                && !added.is_empty()
        {
            return;
        }
        assert!(
            added.len() <= 1 && dropped.len() <= 1 && !is_unfinished(group),
            "{group} moves by more than one server"
        );
        assert!(added.iter().all(|it| !before.is_drained(it)), "{group} goes to a drained server");
        let Some((_, from)) = added.first().zip(dropped.first()) else { return };
        let has_the_turn = |it: &Name| self.placed_at.get(it).is_none_or(|at| now - *at < PATIENCE);
        let is_moving = |it: &&Name| {
            is_unfinished(it) && self.ran_at.get(*it) == Some(&now) && has_the_turn(it)
        };
        assert_eq!(groups.keys().find(is_moving), None, "{group} moves beside another");
        if !before.is_drained(from) && !before.is_rebalancing() {
            let seen = self.in_view_at.get(&(group.clone(), index_of(from)));
            assert!(seen.is_none_or(|it| now - *it >= PATIENCE), "{from} is replaced early");
            assert!(
                self.braked_at.is_none_or(|it| now - it >= PATIENCE),
                "{from} is replaced while a zone is away"
            );
            self.replacements += 1;
        }
    }

    /// With no operator, every group must get back to three living servers. A rebalancing must then spread them.
    fn heal(&mut self) {
        let living =
            Vec::from_iter((0..self.world.hosts.len()).filter(|it| !self.dead.contains(it)));
        let world = &mut self.world;
        living.iter().for_each(|it| world.start(*it));
        world.broken.clear();
        world.drain(&living, false).unwrap();
        world.hold(false);
        self.cut = None;
        (0..200).for_each(|_| self.tick());
        if !self.world.stuck.is_empty() {
            return;
        }
        let groups = Vec::from_iter(self.world.agreed.keys().cloned());
        for group in &groups {
            let roster = self.world.roster(group);
            assert!(
                roster.len() >= 3 && roster.iter().all(|it| living.contains(it)),
                "{group} is on {roster:?}"
            );
        }
        self.world.rebalance().unwrap();
        (0..200).for_each(|_| self.tick());
        assert!(!self.world.record().is_rebalancing(), "the rebalancing does not end");
        for group in &groups {
            let zones =
                BTreeSet::from_iter(self.world.roster(group).into_iter().map(|it| it % ZONES));
            assert_eq!(zones.len(), ZONES, "{group} is not spread");
        }
        let loads = self.world.loads();
        for (one, other) in
            living.iter().flat_map(|it| living.iter().map(move |other| (*it, *other)))
        {
            assert!(
                one % ZONES != other % ZONES || loads[one] <= loads[other] + 1,
                "the loads are {loads:?}"
            );
        }
    }
}

fn lacking<'a>(these: &'a [Name], from: &[Name]) -> Vec<&'a Name> {
    these.iter().filter(|it| !from.contains(it)).collect()
}

/// Whether the zone has several servers that count, and one of them is on a roster.
fn is_in_use(record: &Record, zone: usize) -> bool {
    let counts = |it: &&Name| {
        index_of(it) % ZONES == zone && !record.is_parked(it) && !record.is_drained(it)
    };
    let mut busy = record.description().groups.values().flat_map(|it| &it.roster);
    record.description().servers.keys().filter(counts).count() > 1 && busy.any(|it| counts(&it))
}

#[test]
fn no_server_is_replaced_against_the_brakes_and_every_group_heals() {
    let (from, count) = (number("FROM", 0), number("SEEDS", 2000) / 40);
    let mut replacements = 0;
    for seed in from..from + count {
        let run = || {
            let mut run = Run::new(seed);
            for _ in 0..600 {
                run.disturb();
                run.tick();
            }
            run.heal();
            run.replacements
        };
        replacements +=
            std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    println!("{replacements} servers were replaced");
    assert!(replacements as u64 >= 2 * count || count < 50, "the faults leave too little to check");
}
