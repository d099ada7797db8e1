//! The hard cases, step by step.

use viewsync_directory::*;

use crate::world::*;

fn move_directory(world: &mut World, roster: &[usize]) {
    let (record, own) = (world.record(), world.record().directory_group());
    let settings = record.description().groups[&own].settings.clone();
    world.apply([Item::Group(own, GroupEntry { settings, ..group(roster) })]).unwrap();
    world.settle();
}

fn value_of_x(record: &Record) -> Option<&str> {
    record.description().settings.get("x").map(String::as_str)
}

fn stop(world: &mut World, hosts: &[usize]) {
    hosts.iter().for_each(|it| world.hosts[*it].process.as_mut().unwrap().is_stopping = true);
    world.settle();
    assert!(hosts.iter().all(|it| world.hosts[*it].process.is_none()), "they were let go");
}

#[test]
fn adopt_restores_the_record_from_the_copies() {
    let mut world = World::new(7, &[5, 6]);
    world.apply([setting("x", 1)]).unwrap();
    world.settle_among(&[0, 1, 2, 3]);
    let old_group = world.record().directory_group();
    [0, 1].into_iter().for_each(|it| world.restart_with(it, None));

    assert_eq!(world.adopt(&[], &[]).unwrap().assurance, Assurance::Quorum);
    world.settle();
    assert_eq!(value_of_x(world.copy(0).record().unwrap()), Some("1"));
    assert!(world.may_act() && !world.copy(0).answer().is_borrowed);
    assert!(!world.record().description().groups.contains_key(&old_group));
}

#[test]
fn an_adoption_says_how_sure_it_is() {
    use Assurance::*;
    for (servers, absent, assurance) in
        [(3, 0, Quorum), (3, 1, BareMajority), (3, 2, Minority), (4, 1, Quorum), (4, 2, Minority)]
    {
        let (mut world, absent) = (World::new(servers, &[0]), Vec::from_iter(0..absent));
        world.crash(&absent);
        if !absent.is_empty() {
            let silent = absent.iter().map(|it| server(*it)).collect();
            assert_eq!(world.adopt(&[], &[]).unwrap_err(), CannotAdopt::Silent(silent));
        }
        let plan = world.adopt(&absent, &[]).unwrap();
        assert_eq!((plan.assurance, plan.record.is_in_doubt()), (assurance, assurance != Quorum));
    }
}

#[test]
fn a_refused_adoption_leaves_the_directory_running() {
    let mut world = World::new(3, &[0]);
    assert_eq!(world.adopt(&[1], &[]).unwrap_err(), CannotAdopt::NotStopped(server(1)));
    assert_eq!(world.adopt(&[], &[9]).unwrap_err(), CannotAdopt::Unknown(server(9)));
    world.settle();
    assert_eq!(world.trouble(), None);
}

#[test]
fn a_copy_that_is_behind_the_operators_file_is_not_adopted() {
    let mut world = World::new(3, &[0]);
    let old = world.record().version();
    world.apply([setting("x", 1)]).unwrap();
    world.settle_among(&[0, 1]);
    let new = world.record().version();
    world.crash(&[0, 1]);
    let mut adopt = |version, servers: &[usize]| {
        let servers = servers.iter().map(|it| server(*it)).collect();
        let seen = Seen { version, servers, ..Seen::default() };
        let gone = [0, 1].map(server).into();
        world.adopt_among(&[2], Adoption { gone, seen, ..Adoption::default() }).map(drop)
    };
    let behind = |version, servers| Err(CannotAdopt::Behind(Behind { version, servers }));
    assert_eq!(adopt(Some(new), &[0, 1, 2]), behind(Some(new), vec![]));
    assert_eq!(adopt(None, &[2, 9]), behind(None, vec![server(9)]));
    assert_eq!(adopt(Some(old), &[0, 1, 2]), Ok(()));
}

#[test]
fn only_a_quorum_excuses_a_parked_server() {
    let mut world = World::new(6, &[0, 1, 2]);
    move_directory(&mut world, &[0, 1, 2]);
    stop(&mut world, &[3, 4, 5]);
    assert!((3..6).all(|it| world.record().is_parked(&server(it))));
    assert_eq!(world.adopt(&[], &[]).unwrap().assurance, Assurance::Quorum);
    world.settle();
    world.crash(&[1, 2]);
    let parked = Vec::from_iter((3..6).map(server));
    assert_eq!(world.adopt(&[], &[1, 2]).unwrap_err(), CannotAdopt::Silent(parked));
    assert_eq!(world.adopt(&[3, 4, 5], &[1, 2]).unwrap().assurance, Assurance::Minority);
}

#[test]
fn a_command_is_told_how_sure_its_record_is() {
    let mut world = World::new(3, &[0]);
    let old = world.record();
    world.apply([setting("x", 1)]).unwrap();
    world.settle();
    let new = world.record();
    let mut certainty = |record: &Record, is_vouched_for, hosts: &[usize], seen: &Seen| {
        Certainty::of(record, is_vouched_for, &world.survey(hosts, None).answers, seen)
    };
    let saved = Seen { version: Some(new.version()), ..Seen::default() };
    assert_eq!(certainty(&new, true, &[], &saved), Certainty::Sure);
    assert_eq!(certainty(&new, false, &[0, 1, 2], &saved), Certainty::Copy(Assurance::Quorum));
    assert_eq!(certainty(&new, false, &[0], &saved), Certainty::Copy(Assurance::Minority));
    let unfetched = certainty(&old, false, &[0, 1, 2], &Seen::default());
    assert_eq!(unfetched, Certainty::Copy(Assurance::Minority));
    let behind = Certainty::Behind(Behind { version: saved.version, servers: vec![] });
    assert_eq!(certainty(&old, true, &[], &saved), behind);

    let by_hand = Seen { servers: [server(9)].into(), ..Seen::default() };
    assert_eq!(certainty(&new, true, &[], &by_hand), Certainty::Sure);
    let behind = Certainty::Behind(Behind { version: None, servers: vec![server(9)] });
    assert_eq!(certainty(&new, false, &[0, 1, 2], &by_hand), behind);

    let file = |based_on, value| Edit { based_on, items: described([setting("x", value)]) };
    let key = setting("x", 1).key();
    assert_eq!(new.may_have_missed(&file(Some(old.version()), 0)), []);
    assert_eq!(new.may_have_missed(&file(Some(new.version()), 2)), std::slice::from_ref(&key));
    assert_eq!(new.may_have_missed(&file(None, 2)), [key]);
}

#[test]
fn a_borrowed_copy_has_no_vote() {
    let mut world = World::new(3, &[0]);
    world.apply([setting("x", 1)]).unwrap();
    world.settle_among(&[0, 1]);
    for host in [0, 1] {
        world.restart_with(host, None);
        world.deliver(host, &world.copy(2).lend());
    }
    assert_eq!(world.adopt(&[], &[]).unwrap().assurance, Assurance::Minority);
}

#[test]
fn neither_a_deposed_owner_nor_a_late_reply_gives_an_empty_disk_a_vote() {
    let mut world = World::new(3, &[0]);
    world.restart_with(0, None);
    world.hear(0, 0, world.report(0).unwrap());
    world.poll(0);
    let late = world.hear(0, 0, world.report(0).unwrap());
    world.depose(0);
    world.apply([setting("x", 1)]).unwrap();
    world.settle();

    world.restart_with(0, None);
    world.deliver(0, &late);
    for _ in 0..3 {
        world.exchange(0, 0);
        world.poll(0);
    }
    assert!(world.copy(0).answer().is_borrowed);
    world.settle();
    assert!(!world.copy(0).answer().is_borrowed);
}

#[test]
fn a_directory_that_may_have_lost_edits_makes_none_and_gives_no_copy() {
    let mut world = World::new(3, &[0]);
    world.owners[0].directory.handle_possible_loss();
    world.depose(0);
    world.restart_with(0, None);
    world.settle();
    assert_eq!(world.apply([setting("x", 1)]), Err(Trouble::MayHaveLost.into()));
    assert_eq!(world.copy(0).record(), None);
}

#[test]
fn branches_stop_the_directory_and_the_operator_picks_one() {
    let mut world = World::new(5, &[0]);
    let image = world.record();
    world.apply([setting("x", "published")]).unwrap();
    world.settle_among(&[0, 1, 2]);
    world.new_owner(Directory::new(image));
    world.apply([setting("x", "longer")]).unwrap();
    world.apply([setting("y", 1)]).unwrap();
    world.settle_among(&[3, 4]);
    world.settle();
    assert_eq!(world.trouble(), Some(Trouble::Branched(server(0))));
    world.deliver(0, &world.copy(4).lend());
    assert_eq!(world.adopt(&[], &[]).unwrap_err(), CannotAdopt::Branched(server(4), server(0)));

    let dropped =
        Edit { based_on: Some(world.record().version()), items: described([setting("x", 3)]) };
    let pick = Adoption { pick: Some(server(1)), ..Adoption::default() };
    assert!(world.adopt_among(&world.running(), pick).unwrap().record.is_in_doubt());
    world.settle();
    assert_eq!(value_of_x(world.copy(4).record().unwrap()), Some("published"));
    assert_eq!(world.apply_at(world.newest(), &dropped), Err(Refusal::UnknownVersion));
}

#[test]
fn after_a_short_adoption_nothing_is_final_until_every_group_has_reported() {
    let mut world = World::new(5, &[0, 1, 4]);
    for value in 0..5 {
        world.apply([setting("x", value)]).unwrap();
    }
    world.settle_among(&[0, 1, 2]);
    let lost = world.record().version();
    world.crash(&[0, 1, 2]);
    world.stuck.insert(name("seats"));
    let plan = world.adopt(&[], &[0, 1, 2]).unwrap();
    assert_eq!((plan.assurance, value_of_x(&plan.record)), (Assurance::Minority, None));
    assert!(plan.record.version().count < lost.count && plan.record.version() > lost);
    world.settle();
    assert!(!world.may_act());

    assert_eq!(world.adopt(&[], &[]).unwrap().assurance, Assurance::Quorum);
    world.settle();
    assert!(!world.may_act(), "a second adoption knows no more");
    world.call_gone(&[0, 1, 2]).unwrap();
    world.settle();
    assert!(!world.may_act());
    world.stuck.clear();
    world.settle();
    assert!(world.may_act());
    assert_eq!(world.record().site(&name("seats"), &server(2)), Some(Site::Left));
}

#[test]
fn a_replaced_server_stops_counting_after_five_minutes() {
    let mut world = World::new(4, &[0, 1, 2]);
    world.crash(&[2]);
    move_directory(&mut world, &[0, 1, 3]);
    world.apply([Item::Group(name("seats"), group(&[0, 1, 3]))]).unwrap();
    world.settle();
    assert_eq!(world.fleet_at(0), [0, 1, 2, 3]);
    world.wait(REPLACE_AFTER);
    world.settle();
    assert_eq!(world.fleet_at(0), [0, 1, 3]);
    assert_eq!(world.record().site(&name("seats"), &server(2)), Some(Site::Left));

    world.restart_with(2, None);
    world.settle();
    assert_eq!(world.fleet_at(0), [0, 1, 2, 3], "its name can be used again");
    assert!(world.record().is_voter(&server(2)));
}

#[test]
fn a_server_on_an_agreed_roster_is_never_parked() {
    let mut world = World::new(7, &[4, 5, 6]);
    world.stuck.insert(name("seats"));
    world.crash(&[6]);
    world.apply([Item::Group(name("seats"), group(&[3, 4, 5]))]).unwrap();
    world.wait(REPLACE_AFTER);
    world.settle();
    assert!(!world.record().is_parked(&server(6)));
}

#[test]
fn a_move_that_is_called_off_and_happens_anyway_keeps_its_servers() {
    let mut world = World::new(7, &[4, 5]);
    for roster in [[5, 6], [4, 5]] {
        world.apply([Item::Group(name("seats"), group(&roster))]).unwrap();
    }
    world.settle();
    assert_eq!(world.record().site(&name("seats"), &server(6)), Some(Site::Left));
    world.agreed.insert(name("seats"), group(&[5, 6]).roster);
    world.exchange(0, 5);
    world.poll(0);
    assert_eq!(world.record().site(&name("seats"), &server(6)), Some(Site::Present));
}

#[test]
fn a_fleet_can_be_scaled_in_by_three_quarters_at_once() {
    let mut world = World::new(12, &[0, 1, 2]);
    move_directory(&mut world, &[0, 1, 2]);
    stop(&mut world, &Vec::from_iter(3..12));
    assert_eq!(world.fleet_at(0), [0, 1, 2]);
    world.apply([setting("x", 1)]).unwrap();
    world.settle();
    assert!(world.may_act());
    assert_eq!(world.adopt(&[], &[]).unwrap().assurance, Assurance::Quorum);
}

#[test]
fn a_server_on_a_roster_stops_at_once_and_still_counts() {
    let mut world = World::new(3, &[0, 1, 2]);
    let before = world.record();
    stop(&mut world, &[2]);
    assert_eq!(world.record(), before);
}

#[test]
fn a_dead_zone_stops_counting_once_its_groups_have_moved() {
    let mut world = World::new(9, &[0, 3, 6]);
    world.crash(&[6, 7, 8]);
    world.apply([Item::Group(name("seats"), group(&[0, 3, 4]))]).unwrap();
    world.wait(REPLACE_AFTER);
    world.settle();
    assert_eq!(world.fleet_at(0), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_directory_that_is_cut_off_cannot_shrink_the_fleet() {
    let mut world = World::new(12, &[0, 1, 2]);
    move_directory(&mut world, &[0, 1, 2]);
    let before = world.record();
    world.wait(REPLACE_AFTER);
    world.settle_among(&[0, 1, 2]);
    assert_eq!(world.record(), before);

    // Now it hears everyone stop, and is cut off before they learn of their parking.
    for host in 3..12 {
        world.hear(0, host, Report { is_stopping: true, ..world.report(host).unwrap() });
    }
    world.settle_among(&[0, 1, 2]);
    assert!(world.record().is_parked(&server(11)));
    assert_eq!(world.fleet_at(0).len(), 12);
}

#[test]
fn the_last_of_three_can_adopt_and_publish_before_a_force() {
    let mut world = World::new(3, &[0, 1, 2]);
    world.crash(&[1, 2]);
    world.settle();
    assert!(!world.can_publish());
    world.adopt(&[], &[1, 2]).unwrap();
    world.apply([Item::Group(name("seats"), group(&[0]))]).unwrap();
    world.settle();
    assert!(world.can_publish() && world.may_act());
    assert_eq!(world.fleet_at(0), [0]);
}

#[test]
fn gone_servers_that_return_cannot_hide_an_edit_from_the_next_adoption() {
    let mut world = World::new(5, &[0]);
    world.crash(&[3, 4]);
    let adoption = Adoption { gone: [3, 4].map(server).into(), ..Adoption::default() };
    let generation = world.survey(&[0, 1, 2], None).next_generation(7);
    let answers = world.survey(&[0, 1, 2], Some(generation)).answers;
    let plan = world.plan(&Adoption { answers, ..adoption }, generation).unwrap();
    world.begin_directory(&plan);
    world.settle_among(&[0, 1]);
    assert!(!world.can_publish(), "2, 3 and 4 are still a majority that has not seen this version");
    world.settle();
    assert!(world.may_act() && !world.record().is_voter(&server(3)));
}

#[test]
fn servers_that_are_listed_and_never_start_hold_up_nothing() {
    let mut world = World::new(3, &[0]);
    world.apply((3..20).map(server_item)).unwrap();
    world.settle();
    assert!(world.may_act());
}

#[test]
fn a_setting_that_needs_a_restart_holds_up_no_other() {
    let mut world = World::new(7, &[4, 5, 6]);
    let running = world.record().fleet_for(&server(0));
    world.apply([setting("settings.group_budget_mib", 128)]).unwrap();
    world.apply([Item::Group(name("seats"), group(&[0, 4, 5])), setting("x", 1)]).unwrap();
    world.settle();
    stop(&mut world, &[6]);
    let wanted = world.copy(0).record().unwrap().fleet_for(&server(0));

    let budget = Key::Setting("settings.group_budget_mib".into());
    let object_to = |key: Key| move |item: &Item| (item.key() == key).then(|| "no".to_owned());
    let (next, waiting) = wanted.clone().in_place_of(&running, object_to(budget.clone()));
    assert_eq!(Vec::from_iter(waiting.keys()), [&budget]);
    assert_eq!(Vec::from_iter(next.settings.keys()), ["x"]);
    assert_eq!((&next.groups, &next.servers), (&wanted.groups, &wanted.servers));

    let (next, _) = wanted.in_place_of(&running, object_to(Key::Group(name("seats"))));
    assert_eq!(
        (next.groups, next.servers, next.settings.len()),
        (running.groups, running.servers, 2)
    );
}

#[test]
fn of_two_adoptions_with_one_number_one_wins() {
    let mut world = World::new(3, &[0]);
    let look = world.survey(&[0, 1, 2], None);
    let [low, high] = [1, 2].map(|it| look.next_generation(it));
    let adoptions = [low, high].map(|it| (it, world.survey(&[0, 1, 2], Some(it))));
    let plans = adoptions.map(|(generation, it)| world.plan(&it, generation).unwrap());
    for (host, plan) in plans.iter().enumerate() {
        world.deliver(host, &plan.offer(&Answer::default()));
        world.begin_directory(plan);
    }
    world.settle();
    assert!(world.may_act());
    assert_eq!(world.copy(0).answer().version.unwrap().generation, high);
    let late = world.survey(&[0, 1, 2], Some(low));
    assert_eq!(world.plan(&late, low).unwrap_err(), CannotAdopt::Outbid(server(0)));
}

#[test]
fn an_interrupted_adoption_is_reported() {
    let mut world = World::new(3, &[0]);
    let generation = world.survey(&[0, 1, 2], None).next_generation(0);
    world.ask(1, Some(generation));
    world.restart_with(1, world.hosts[1].disk.clone());
    world.settle();
    let refusal = world.apply([setting("x", 1)]).unwrap_err().to_string();
    assert_eq!(refusal, "server s1 has promised to follow a later directory: run `adopt` again");
    world.adopt(&[], &[]).unwrap();
    world.settle();
    assert_eq!(world.trouble(), None);
}

#[test]
fn the_record_stays_small_and_a_server_catches_up_from_any_distance() {
    let mut world = World::new(3, &[0, 1, 2]);
    world.crash(&[2]);
    for value in 0..5000 {
        world.apply([setting("x", value), setting("y", value)]).unwrap();
        if value % 500 == 0 {
            world.settle();
            world.owners[0].past.clear();
        }
    }
    assert!(encode(&**world.owners[0].directory.record()).len() < 25_000);
    world.start(2);
    world.settle();
    assert_eq!(world.copy(2).record(), Some(&world.record()));
}

#[test]
fn the_directory_is_spread_over_racks() {
    let mut files = described((0..9).map(server_item));
    for (server, entry) in &mut files.servers {
        entry.rack = Some(format!("r{}", index_of(server) / 3));
    }
    let record = World::unmanaged(files).adopt(&[], &[]).unwrap().record;
    assert_eq!(
        record.description().groups[&record.directory_group()].roster,
        group(&[0, 3, 6, 1, 4]).roster
    );
}

#[test]
fn a_parked_server_can_be_the_last_survivor() {
    let mut world = World::new(6, &[0]);
    stop(&mut world, &[5]);
    world.crash(&[0, 1, 2, 3, 4]);
    world.start(5);
    world.adopt(&[], &[0, 1, 2, 3, 4]).unwrap();
    world.settle();
    assert!(world.can_publish());
}

#[test]
fn a_survivor_that_missed_a_generation_uses_no_lower_serial() {
    let mut world = World::new(5, &[0, 1, 4]);
    world.crash(&[4]);
    for _ in 0..2 {
        world.adopt(&[4], &[]).unwrap();
        world.settle();
    }
    let last = world.record().version();
    world.crash(&[0, 1, 2, 3]);
    world.start(4);
    world.stuck.insert(name("seats"));
    assert!(world.adopt(&[], &[0, 1, 2, 3]).unwrap().record.version() < last);

    world.stuck.clear();
    world.settle();
    assert_eq!((world.may_act(), world.trouble()), (false, Some(Trouble::Superseded(server(4)))));
    world.adopt(&[], &[0, 1, 2, 3]).unwrap();
    world.settle();
    assert!(world.may_act() && world.record().version() > last);
}
