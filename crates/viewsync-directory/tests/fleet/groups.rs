//! Groups that are created and removed. Each one's files are at its servers, and its start is one step.

use std::collections::BTreeMap;

use viewsync_directory::*;
use viewsync_proto::{Identity, Name};

use crate::world::*;

pub fn identity(number: u64) -> Identity {
    decode(&encode(&number)).unwrap()
}

/// What a server has of a created group.
#[derive(Clone)]
pub struct Files {
    pub mark: u64,
    pub identity: Identity,
    pub roster: Vec<Name>,
}

impl World {
    pub fn command(
        &mut self,
        owner: usize,
        ask: impl FnOnce(&Controller, Time, &Directory) -> Result<Option<Entry>, Refusal>,
    ) -> Result<(), Refusal> {
        let Owner { directory, controller, .. } = &self.owners[owner];
        let entry = ask(controller, self.now, directory)?;
        entry.inspect(|it| self.broadcast(owner, it));
        Ok(())
    }

    pub fn create_at(
        &mut self,
        owner: usize,
        called: &str,
        roster: &[usize],
    ) -> Result<(), Refusal> {
        let (groups, mark) = (BTreeMap::from([(name(called), group(roster))]), self.draw());
        self.command(owner, |it, now, directory| {
            it.create(now, directory, &groups, mark, |_| Ok([].into()))
        })
    }

    pub fn remove_at(&mut self, owner: usize, group: &str) -> Result<(), Refusal> {
        let Some(mark) = self.owners[owner].directory.record().mark_of(&name(group)) else {
            return Ok(());
        };
        // The operator means whichever group of that name the directory can hear of.
        let heard = self.owners[owner]
            .controller
            .reports(self.now)
            .flat_map(|(_, it)| it.groups.get(group));
        self.oracle.condemn(mark, heard.filter_map(|it| it.identity));
        self.command(owner, |it, now, directory| {
            it.remove(now, directory, &name(group), mark, None)
        })
    }

    pub fn create(&mut self, group: &str, roster: &[usize]) -> Result<(), Refusal> {
        self.create_at(self.newest(), group, roster)
    }

    pub fn remove(&mut self, group: &str) {
        self.remove_at(self.newest(), group).unwrap();
    }

    pub fn retire(&mut self, host: usize) -> Result<(), Refusal> {
        self.command(self.newest(), |it, now, directory| {
            it.retire(now, directory, &server(host), false)
        })
    }

    pub fn call_gone(&mut self, hosts: &[usize]) -> Result<(), Refusal> {
        let servers = Vec::from_iter(hosts.iter().map(|it| server(*it)));
        self.command(self.newest(), |it, now, directory| it.call_gone(now, directory, &servers))
    }

    fn orders(&self, host: usize) -> BTreeMap<Name, Life> {
        let Some(Process { id, copy, published: Some(published), .. }) =
            self.hosts.get(host).and_then(|it| it.process.as_ref())
        else {
            return BTreeMap::new();
        };
        let me = server(host);
        let orders = copy.record().into_iter().flat_map(|it| it.orders_for(&me, *id, *published));
        orders.map(|(group, life)| (group.clone(), life.clone())).collect()
    }

    pub fn obey(&mut self, host: usize) {
        for (group, life) in self.orders(host) {
            if let Stage::Starting(processes) = &life.stage {
                self.start_group(&group, life.mark, processes.keys().cloned().collect());
            } else if life.covers(self.hosts[host].groups.get(&group).map(|it| it.identity)) {
                let Host { groups, process, .. } = &mut self.hosts[host];
                groups.remove(&group).inspect(|it| self.oracle.destroyed(it.mark, it.identity));
                process.as_mut().unwrap().cleaned.insert(group, life);
            }
        }
    }

    fn start_group(&mut self, group: &Name, mark: u64, roster: Vec<Name>) {
        let is_ready = |it: &Name| {
            !self.hosts[index_of(it)].groups.contains_key(group)
                && self.orders(index_of(it)).get(group).is_some_and(|it| it.mark == mark)
        };
        if roster.iter().all(is_ready) {
            let record = self.copy(index_of(&roster[0])).record().unwrap().clone();
            let holders =
                (0..self.hosts.len()).filter(|it| self.hosts[*it].groups.contains_key(group));
            let holders = Vec::from_iter(holders.filter(|it| !record.is_retired(&server(*it))));
            self.oracle.started(mark, &holders);
            let files = Files { mark, identity: identity(self.draw()), roster };
            for server in &files.roster {
                self.hosts[index_of(server)].groups.insert(group.clone(), files.clone());
            }
        }
    }

    pub fn holders(&self, group: &str) -> Vec<usize> {
        (0..self.hosts.len()).filter(|it| self.hosts[*it].groups.contains_key(group)).collect()
    }

    pub fn summary(&mut self) -> Summary {
        let owner = self.owners.last_mut().unwrap();
        owner.controller.summary(self.now, &owner.directory)
    }
}

pub fn with_gala(servers: usize, roster: &[usize]) -> World {
    let mut world = World::new(servers, &[0]);
    world.create("gala", roster).unwrap();
    world.settle();
    assert_eq!(world.holders("gala"), roster);
    world
}

#[track_caller]
pub fn assert_refused(outcome: Result<(), Refusal>, reason: &str) {
    let refusal = outcome.unwrap_err().to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

#[test]
fn a_group_starts_only_once_its_creation_is_published() {
    let mut world = World::new(5, &[0]);
    world.create("gala", &[0, 1]).unwrap();
    world.settle_among(&[0, 1]);
    assert_eq!(world.holders("gala"), [0; 0]);
    world.settle();
    assert_eq!(world.holders("gala"), [0, 1]);
    assert_eq!(world.record().lives()["gala"].stage, Stage::Started);
}

#[test]
fn a_group_that_loses_every_disk_before_it_is_recorded_is_not_started_again() {
    let mut world = World::new(3, &[0]);
    world.create("gala", &[1, 2]).unwrap();
    assert_refused(world.apply([Item::Group(name("gala"), group(&[0]))]), "can only be removed");
    while world.holders("gala").is_empty() {
        (0..3).for_each(|it| world.exchange(0, it));
        world.poll(0);
        world.obey(1);
    }
    for host in [1, 2] {
        world.hosts[host].groups.clear();
        world.start(host);
    }
    world.settle();
    assert_eq!((world.holders("gala").len(), world.summary().failed.len()), (0, 1));
    // It may be given other servers, for a `force`. They do not start it either.
    world.apply([Item::Group(name("gala"), group(&[0]))]).unwrap();
    world.settle();
    assert_eq!((world.holders("gala"), world.summary().stopped), (vec![], vec![name("gala")]));
    world.remove("gala");
    world.settle();
    world.create("gala", &[1, 2]).unwrap();
}

#[test]
fn a_repeated_creation_changes_nothing_and_another_is_refused() {
    let mut world = with_gala(3, &[1]);
    let (groups, mark) =
        (BTreeMap::from([(name("gala"), group(&[1]))]), world.record().lives()["gala"].mark);
    let before = world.record();
    world
        .command(0, |it, now, directory| {
            it.create(now, directory, &groups, mark, |_| Err("no".into()))
        })
        .unwrap();
    assert_refused(world.create("gala", &[1]), "exists already");
    assert_refused(world.create("seats", &[1]), "exists already");
    assert_refused(world.create(&Generation::default().group(), &[1]), "are the directory's");
    world.crash(&[2]);
    world.settle();
    assert_refused(world.create("ball", &[1, 2]), "s2 is not running");
    assert_eq!(world.record(), before);
    world.create("directory", &[0]).unwrap();
    world.create("directory.1.a", &[0]).unwrap();
}

#[test]
fn nothing_is_destroyed_before_its_tombstone_is_published() {
    let mut world = with_gala(5, &[0, 1]);
    world.remove("gala");
    world.settle_among(&[0, 1]);
    assert_eq!(world.holders("gala"), [0, 1]);
    world.settle();
    assert_eq!((world.holders("gala").len(), world.record().mark_of(&name("gala"))), (0, None));
}

#[test]
fn a_name_is_free_once_every_site_has_deleted_its_files_or_is_retired() {
    let mut world = with_gala(7, &[4, 5, 6]);
    world.crash(&[5, 6]);
    world.remove("gala");
    world.settle();
    assert_refused(world.create("gala", &[0]), "its removal waits for s5, s6");
    world.start(5);
    world.settle();
    assert_refused(world.create("gala", &[0]), "its removal waits for s6");
    // A removed group reports no view, and that must not keep its dead site from retiring.
    assert_refused(world.retire(6), "add --erased");
    let erased = world
        .command(world.newest(), |it, now, directory| it.retire(now, directory, &server(6), true));
    erased.unwrap();
    world.create("gala", &[0]).unwrap();
    world.settle();
    assert!(!world.record().description().servers.contains_key("s6"));
}

#[test]
fn a_server_that_a_group_has_left_must_delete_its_files_too() {
    let mut world = World::new(7, &[5, 6]);
    world.apply([Item::Group(name("seats"), group(&[4, 5]))]).unwrap();
    world.settle();
    world.crash(&[6]);
    world.agreed.remove("seats");
    world.remove("seats");
    world.settle();
    assert_refused(world.create("seats", &[0]), "its removal waits for s6");
}

#[test]
fn a_restored_copy_with_the_tombstone_of_an_earlier_namesake_destroys_nothing() {
    let mut world = with_gala(5, &[4]);
    world.remove("gala");
    world.settle_among(&[0, 1, 2, 3]);
    world.exchange(0, 4);
    let image = world.hosts[4].disk.clone();
    world.depose(0);
    world.settle();
    world.create("gala", &[4]).unwrap();
    world.settle();

    world.restart_with(4, image);
    world.exchange(0, 4);
    world.obey(4);
    assert_eq!(world.holders("gala"), [4]);
}

#[test]
fn a_late_report_of_an_earlier_removal_frees_no_name() {
    let mut world = with_gala(5, &[4]);
    world.remove("gala");
    let mut late = world.report(4).unwrap();
    while late.cleaned.is_empty() {
        world.poll(0);
        (0..5).for_each(|it| world.exchange(0, it));
        world.obey(4);
        late = world.report(4).unwrap();
    }
    world.settle();
    world.create("gala", &[4]).unwrap();
    world.settle();
    world.remove("gala");
    world.hear(0, 4, late);
    world.poll(0);
    assert_refused(world.create("gala", &[0]), "its removal waits for s4");
}

#[test]
fn files_that_the_record_never_heard_of_go_only_at_a_second_removal() {
    let mut world = with_gala(5, &[4]);
    world.crash(&[4]);
    world.settle();
    world.hosts[4].groups.get_mut("gala").unwrap().identity = identity(99);
    world.remove("gala");
    world.start(4);
    world.settle();
    assert_eq!(world.holders("gala"), [4]);
    world.remove("gala");
    world.settle();
    assert_eq!(world.holders("gala"), [0; 0]);
}

#[test]
fn a_group_that_a_short_adoption_has_missed_is_taken_in_and_keeps_its_name() {
    let mut world = World::new(5, &[0, 4]);
    world.crash(&[4]);
    world.create("gala", &[0]).unwrap();
    world.settle();
    world.crash(&[0, 1, 2, 3]);
    world.start(4);
    world.stuck.insert(name("seats"));
    world.adopt(&[0, 1, 2, 3], &[]).unwrap();
    world.settle();
    assert_refused(world.create("ball", &[4]), "It waits for s0, s1, s2, s3, seats");
    world.stuck.clear();
    world.start(0);
    world.settle();
    assert_refused(world.create("ball", &[4]), "It waits for s1, s2, s3:");
    world.call_gone(&[1, 2, 3]).unwrap();
    world.settle();
    assert_eq!(world.holders("gala"), [0]);
    assert_refused(world.create("gala", &[4]), "it exists already");
    world.create("ball", &[4]).unwrap();
}

#[test]
fn a_group_that_turns_up_after_the_roll_call_is_left_alone_and_keeps_its_name() {
    let mut world = World::new(5, &[4]);
    world.crash(&[4]);
    world.create("gala", &[0]).unwrap();
    world.settle();
    world.crash(&[0, 1, 2, 3]);
    world.start(4);
    world.adopt(&[], &[0, 1, 2, 3]).unwrap();
    world.settle();
    world.start(0);
    world.settle();
    assert_eq!((world.holders("gala"), world.record().mark_of(&name("gala"))), (vec![0], None));
    assert_refused(world.create("gala", &[4]), "s0 runs a group of that name");
}

#[test]
fn a_server_that_an_adoption_did_not_hear_holds_up_every_removal() {
    let mut world = with_gala(7, &[0]);
    world.crash(&[6]);
    world.adopt(&[6], &[]).unwrap();
    world.settle();
    world.remove("gala");
    world.settle();
    assert_refused(world.create("gala", &[0]), "its removal waits for s6");
}

#[test]
fn a_dead_server_is_retired_only_once_its_groups_have_agreed_that_it_has_left() {
    let mut world = World::new(7, &[0, 1, 2]);
    assert_refused(world.retire(6), "may still be running");
    world.crash(&[2]);
    world.settle();
    assert_refused(world.retire(2), "it is on the roster of seats");
    world.stuck.insert(name("seats"));
    world.apply([Item::Group(name("seats"), group(&[0, 1, 3]))]).unwrap();
    world.retire(2).unwrap();
    world.settle();
    assert_eq!(world.record().directory_servers(), group(&[0, 1, 3, 4, 5]).roster);
    assert_refused(world.retire(2), "has yet to agree");
    world.stuck.clear();
    world.settle();
    world.retire(2).unwrap();
    world.settle();
    assert_eq!(
        (world.fleet_at(0).len(), world.record().site(&name("seats"), &server(2))),
        (6, None)
    );

    world.start(2);
    world.settle();
    world.adopt(&[], &[]).unwrap();
    world.settle();
    assert_eq!(world.fleet_at(0), [0, 1, 3, 4, 5, 6]);
    assert_refused(world.apply([server_item(2)]), "has been retired");
}

#[test]
fn a_newcomer_takes_a_name_that_is_free_or_parked() {
    let mut world = World::new(7, &[0]);
    let join = |world: &mut World, host: usize, address: &str| {
        let entry = ServerEntry { address: address.into(), ..ServerEntry::default() };
        world.command(0, |it, now, directory| {
            it.join(now, directory, &server(host), &entry, |_| Ok(()))
        })
    };
    join(&mut world, 7, "h7:1").unwrap();
    join(&mut world, 7, "h7:1").unwrap();
    assert_refused(join(&mut world, 6, "elsewhere:1"), "that name is in use, at h6:1");
    world.crash(&[5, 6]);
    world.wait(REPLACE_AFTER);
    world.settle();
    join(&mut world, 6, "elsewhere:1").unwrap();
    world.retire(5).unwrap();
    assert_refused(join(&mut world, 5, "h5:1"), "has been retired");
}

#[test]
fn a_new_controller_calls_no_server_silent_before_it_has_had_time_to_report() {
    let mut world = World::new(7, &[0]);
    world.crash(&[6]);
    world.depose(0);
    assert_eq!((world.summary().silent.len(), world.summary().behind.len()), (0, 7));
    assert_refused(world.retire(6), "may still be running");
    world.settle();
    assert_eq!(world.summary().silent, [server(6)]);
}

#[test]
fn a_removal_is_refused_once_its_group_has_been_given_something() {
    let mut world = World::new(3, &[0]);
    world.create("gala", &[1]).unwrap();
    world.settle();
    let (gala, mark) = (name("gala"), world.record().lives()["gala"].mark);
    let entrust = |world: &mut World, group: &str| {
        let custody = Custody { bytes: vec![1].into(), objection: None };
        let (version, custody) = (world.record().version(), [(name(group), custody)].into());
        world.command(0, |it, now, directory| it.entrust(now, directory, version, &custody))
    };
    let remove = |world: &mut World, basis: &Basis| {
        world.command(0, |it, now, directory| it.remove(now, directory, &gala, mark, Some(basis)))
    };
    let stale = world.record().basis_of(&gala);
    entrust(&mut world, "gala").unwrap();
    assert_eq!(remove(&mut world, &stale), Err(Refusal::Overtaken));
    let fresh = world.record().basis_of(&gala);
    entrust(&mut world, "seats").unwrap();
    assert_eq!(remove(&mut world, &fresh), Ok(()));
    assert!(!world.record().description().groups.contains_key("gala"));
}

#[test]
fn a_server_refuses_an_order_that_rests_on_an_older_record() {
    let mut world = World::new(3, &[0]);
    let (seats, planned) = (name("seats"), Some(world.record().version()));
    assert_eq!(LocalCopy::blank(name("c")).check_order(&seats, None), Ok(()));
    assert_eq!(world.copy(2).check_order(&seats, None), Err(StaleOrder::NoRecord));
    world.apply([setting("x", 1)]).unwrap();
    world.settle();
    assert_eq!(world.copy(2).check_order(&seats, planned), Ok(()));
    world.apply([Item::Group(seats.clone(), group(&[1]))]).unwrap();
    world.settle();
    assert_eq!(world.copy(2).check_order(&seats, planned), Err(StaleOrder::Changed(seats.clone())));
    let planned = Some(world.record().version());
    let later = world.adopt(&[], &[]).unwrap().record.version().generation;
    assert_eq!(world.copy(2).check_order(&seats, planned), Err(StaleOrder::Replaced(later)));
}
