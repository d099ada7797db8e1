//! Groups with `replicas`: where they go, when their servers are replaced, and when they are not (D7).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use viewsync_directory::*;

use crate::world::*;

pub const ZONES: usize = 3;
pub const PATIENCE: Duration = Duration::from_secs(60);

impl World {
    /// Server `i` is in zone `i % 3`. The groups `g0` and so on have three replicas each, on the first `used` servers.
    pub fn placed(servers: usize, used: usize, groups: usize) -> World {
        let entry = |it| ServerEntry {
            address: format!("h{it}:1"),
            rack: Some(format!("z{}", it % ZONES)),
            ..Default::default()
        };
        let items = (0..servers).map(|it| Item::Server(server(it), entry(it)));
        let mut files = described(items.chain([setting(REPLACE_AFTER_KEY, PATIENCE.as_secs())]));
        let mut placement = Placement::of(&files, |it| index_of(it) < used);
        for group in (0..groups).map(|it| name(&format!("g{it}"))) {
            let roster = placement.place(&group, 3);
            files.set(Item::Group(
                group,
                GroupEntry { roster, replicas: Some(3), ..Default::default() },
            ));
        }
        let mut world = World::unmanaged(files);
        world.adopt(&[], &[]).unwrap();
        world.settle();
        world
    }

    /// About half a minute each.
    pub fn settle_times(&mut self, times: usize) {
        (0..times).for_each(|_| self.settle());
    }

    pub fn roster(&self, group: &str) -> Vec<usize> {
        Vec::from_iter(BTreeSet::from_iter(
            self.record().description().groups[group].roster.iter().map(index_of),
        ))
    }

    pub fn drain(&mut self, hosts: &[usize], is_drained: bool) -> Result<(), Refusal> {
        let servers = Vec::from_iter(hosts.iter().map(|it| server(*it)));
        self.command(self.newest(), |it, now, directory| {
            it.drain(now, directory, &servers, is_drained)
        })
    }

    pub fn hold(&mut self, is_held: bool) {
        self.command(self.newest(), |it, now, directory| it.hold(now, directory, is_held)).unwrap();
    }

    pub fn rebalance(&mut self) -> Result<(), Refusal> {
        self.command(self.newest(), |it, now, directory| it.rebalance(now, directory))
    }

    pub fn loads(&self) -> Vec<usize> {
        let record = self.record();
        let groups = record.description().groups.iter().filter(|(it, _)| !is_directory_group(it));
        let places = Vec::from_iter(groups.flat_map(|(_, it)| &it.roster).map(index_of));
        (0..self.hosts.len()).map(|host| places.iter().filter(|it| **it == host).count()).collect()
    }

    fn rosters(&self) -> BTreeMap<viewsync_proto::Name, GroupEntry> {
        self.record().description().groups.clone()
    }
}

#[test]
fn a_dead_server_is_replaced_in_its_own_zone_once_its_time_is_up_and_then_ceases_to_count() {
    let mut world = World::placed(6, 3, 1);
    world.crash(&[1]);
    world.settle_times(2);
    assert_eq!(world.roster("g0"), [0, 1, 2]);
    world.settle_times(2);
    assert_eq!(world.roster("g0"), [0, 2, 4]);
    assert_eq!(world.roster(&world.record().directory_group()), [0, 2, 3, 4, 5]);
    assert_eq!(world.fleet_at(0), [0, 2, 3, 4, 5]);
}

#[test]
fn a_zone_is_not_replaced_however_long_it_is_away_nor_when_it_returns_unevenly() {
    let mut world = World::placed(6, 3, 1);
    let before = world.rosters();
    world
        .apply([Item::Group(
            world.record().directory_group(),
            GroupEntry {
                replicas: None,
                roster: group(&[1, 2, 4]).roster,
                ..before[&world.record().directory_group()].clone()
            },
        )])
        .unwrap();
    world.settle();
    world.crash(&[0, 3]);
    world.settle_times(10);
    assert!(world.summary().brake.unwrap().starts_with("all of z0 is absent"));
    assert!(world.rebalance().is_err());
    world.start(3);
    world.settle();
    assert_eq!(world.roster("g0"), [0, 1, 2]);
    world.settle_times(2);
    assert_eq!(world.roster("g0"), [1, 2, 3]);
}

#[test]
fn two_servers_are_replaced_together_and_three_are_not_unless_they_are_drained() {
    let mut world = World::placed(12, 9, 3);
    let [first, second, third] = [0, 1, 2].map(|it| world.roster(&format!("g{it}"))[it]);
    let before = world.rosters();
    world.crash(&[first, second, third]);
    world.settle_times(10);
    assert_eq!(world.rosters(), before);
    world.drain(&[first], true).unwrap();
    world.settle();
    assert_eq!([first, second, third].map(|it| world.loads()[it]), [0, 1, 1]);
    world.settle_times(3);
    assert_eq!([first, second, third].map(|it| world.loads()[it]), [0, 0, 0]);
}

#[test]
fn a_controller_that_hears_half_of_the_fleet_changes_nothing_even_for_a_drain() {
    let mut world = World::placed(8, 3, 1);
    world.settle_among(&[0, 1, 2, 3]);
    world.drain(&[0], true).unwrap();
    let version = world.record().version();
    (0..10).for_each(|_| world.settle_among(&[0, 1, 2, 3]));
    assert_eq!(world.record().version(), version);
}

#[test]
fn a_group_with_no_primary_or_a_roster_of_the_operators_is_left_alone() {
    let mut world = World::placed(9, 3, 2);
    world.apply([Item::Group(name("g0"), group(&[0, 1, 2]))]).unwrap();
    world.stuck.insert(name("g1"));
    world.crash(&[1]);
    world.settle();
    world.drain(&[2], true).unwrap();
    world.settle_times(10);
    assert_eq!([world.roster("g0"), world.roster("g1")], [[0, 1, 2]; 2]);
    world.drain(&[2], false).unwrap();
    world.stuck.clear();
    world.settle();
    assert_eq!(world.roster("g1"), [0, 1, 2], "the wait begins when the group runs");
}

#[test]
fn nothing_moves_under_a_hold_and_a_new_controller_waits_afresh() {
    let mut world = World::placed(6, 3, 1);
    world.hold(true);
    world.crash(&[1]);
    world.settle_times(5);
    world.depose(world.newest());
    world.hold(false);
    world.settle();
    assert_eq!(world.roster("g0"), [0, 1, 2]);
    world.settle_times(2);
    assert_eq!(world.roster("g0"), [0, 2, 4]);
}

#[test]
fn a_server_that_answers_from_outside_the_view_is_replaced_and_so_is_a_newcomer_that_cannot_join() {
    let mut world = World::placed(12, 3, 1);
    world.broken.extend([0, 3]);
    world.settle_times(3);
    assert_eq!(world.roster("g0"), [1, 2, 3]);
    world.settle_times(8);
    assert_eq!(world.agreed["g0"], group(&[1, 2, 6]).roster);
}

#[test]
fn servers_that_have_only_the_directory_hand_it_over_as_they_stop_unless_nobody_can_take_it() {
    let mut world = World::placed(5, 3, 0);
    world.hosts[2..].iter_mut().for_each(|it| it.process.as_mut().unwrap().is_stopping = true);
    world.settle();
    assert_eq!(world.running(), [0, 1]);
    assert_eq!(world.roster(&world.record().directory_group()).len(), 3);
    assert_eq!(world.fleet_at(0).len(), 3);
}

#[test]
fn a_move_that_waits_for_a_dead_server_ends_once_that_is_replaced() {
    let mut world = World::placed(12, 3, 1);
    world.crash(&[0]);
    let smaller = GroupEntry { replicas: Some(2), ..Default::default() };
    world.apply([Item::Group(name("g0"), smaller)]).unwrap();
    world.settle();
    assert_eq!((world.roster("g0"), world.agreed["g0"].len()), (vec![0, 1], 3));
    world.settle_times(3);
    assert_eq!(world.agreed["g0"].len(), 2);
    assert!(!world.agreed["g0"].contains(&server(0)));
}

#[test]
fn a_drain_waits_for_a_server_that_can_take_the_group() {
    let mut world = World::placed(4, 3, 1);
    world.crash(&[3]);
    world.settle();
    world.drain(&[0], true).unwrap();
    world.settle();
    assert!(world.summary().unplaced.contains("g0"));
    world.start(3);
    world.settle();
    assert_eq!(world.roster("g0"), [1, 2, 3]);
    assert!(!world.record().is_on_a_roster(&server(0)));
}

#[test]
fn a_rebalancing_evens_the_loads_in_as_many_moves_as_its_plan_and_ends() {
    let mut world = World::placed(12, 3, 8);
    let record = world.record();
    assert_eq!(
        Placement::of(record.description(), |_| true).rebalancing(record.description()).len(),
        18
    );
    world.rebalance().unwrap();
    world.settle_times(6);
    assert_eq!(world.loads(), [2; 12]);
    assert!(!world.record().is_rebalancing());
}

#[test]
fn replicas_are_placed_at_creation_and_can_be_changed_by_a_file_from_before_a_move() {
    let mut world = World::placed(9, 3, 1);
    let wanted = |replicas| GroupEntry { replicas: Some(replicas), ..Default::default() };
    let create = |world: &mut World, replicas| {
        let groups = BTreeMap::from([(name("gala"), wanted(replicas))]);
        world.command(0, |it, now, directory| {
            it.create(now, directory, &groups, 7, |_| Ok([].into()))
        })
    };
    assert!(create(&mut world, 10).unwrap_err().to_string().contains("only 9 servers"));
    create(&mut world, 3).unwrap();
    assert_eq!(world.roster("gala"), [3, 4, 5]);

    let based_on = Some(world.record().version());
    let old = described([Item::Group(name("g0"), world.rosters()["g0"].clone())]);
    world.drain(&[0], true).unwrap();
    world.settle();
    assert!(matches!(world.apply_at(0, &Edit { based_on, items: old }), Err(Refusal::Stale(_))));
    world
        .apply_at(0, &Edit { based_on, items: described([Item::Group(name("g0"), wanted(5))]) })
        .unwrap();
    world.settle();
    assert_eq!(world.roster("g0"), [1, 2, 6, 7, 8]);
    world.apply([Item::Group(name("g0"), wanted(3))]).unwrap();
    world.settle();
    assert_eq!(BTreeSet::from_iter(world.roster("g0").iter().map(|it| it % ZONES)).len(), 3);
}
