//! What ends a doubt (D10).

use viewsync_directory::*;

use crate::groups::{assert_refused, with_gala};
use crate::world::*;

/// Only the last server answers the adoption.
fn adopt_at_the_last(world: &mut World) {
    let (last, all) = (world.hosts.len() - 1, world.running());
    world.crash(&all);
    world.start(last);
    world.adopt(&Vec::from_iter(0..last), &[]).unwrap();
    world.settle();
}

fn awaited(world: &mut World) -> Option<Vec<String>> {
    Some(world.summary().roll_call?.keys().map(Key::to_string).collect())
}

#[test]
fn it_waits_for_a_parked_server_until_that_returns_or_is_called_gone() {
    for returns in [true, false] {
        let mut world = World::new(4, &[3]);
        adopt_at_the_last(&mut world);
        (0..2).for_each(|it| world.start(it));
        world.settle();
        world.wait(REPLACE_AFTER);
        world.settle();
        assert!(world.record().is_parked(&server(2)));
        assert_eq!(awaited(&mut world).unwrap(), ["servers.s2"]);
        assert_refused(world.retire(2), "may run groups that the record has lost");
        assert_refused(world.call_gone(&[1]), "has just reported");
        if returns {
            world.start(2)
        } else {
            world.call_gone(&[2]).unwrap()
        }
        world.settle();
        assert!(world.may_act() && awaited(&mut world).is_none());
    }
}

#[test]
fn a_server_that_was_called_gone_is_on_the_next_roll() {
    let mut world = World::new(3, &[2]);
    adopt_at_the_last(&mut world);
    world.call_gone(&[0]).unwrap();
    world.settle();
    world.adopt(&[0, 1], &[]).unwrap();
    world.settle();
    assert_eq!(awaited(&mut world).unwrap(), ["servers.s0", "servers.s1"]);
}

#[test]
fn a_server_that_only_a_replaced_copy_knew_is_on_the_roll_even_after_a_restart() {
    let mut world = World::new(3, &[2]);
    world.crash(&[2]);
    world.apply([server_item(7)]).unwrap();
    world.settle();
    adopt_at_the_last(&mut world);
    for host in 0..2 {
        world.start(host);
        world.deliver(host, &world.copy(2).lend());
        world.start(host);
    }
    world.settle();
    assert_eq!(awaited(&mut world).unwrap(), ["servers.s7"]);
    world.call_gone(&[7]).unwrap();
    world.settle();
    assert!(world.may_act());
}

#[test]
fn a_server_that_only_a_command_has_noted_is_on_the_roll_even_beside_a_quorum() {
    let mut world = World::new(3, &[2]);
    let noted = Noted { generation: Some(5), servers: [(server(7), String::new())].into() };
    let orders = Adoption { seen: Seen { noted, ..Seen::default() }, ..Adoption::default() };
    let plan = world.adopt_among(&[0, 1, 2], orders.clone()).unwrap();
    assert_eq!(plan.record.version().generation.number, 6);
    world.settle();
    assert_eq!(awaited(&mut world).unwrap(), ["servers.s7"]);
    world.call_gone(&[7]).unwrap();
    world.settle();
    assert!(world.may_act());
    world.retire(7).unwrap();
    world.settle();
    assert!(!world.adopt_among(&[0, 1, 2], orders).unwrap().record.is_in_doubt());
}

#[test]
fn a_server_that_is_remembered_only_on_a_roster_stays_on_the_roll() {
    let mut world = World::new(2, &[1]);
    adopt_at_the_last(&mut world);
    let holders = Some([(server(7), name("gala"))].into());
    let findings = Some(Findings { holders, ..Findings::default() });
    world.hear(world.newest(), 1, Report { findings, ..world.report(1).unwrap() });
    world.poll(world.newest());
    world.start(0);
    world.settle();
    assert_eq!(awaited(&mut world).unwrap(), ["servers.s7"]);
}

#[test]
fn a_server_that_the_record_has_lost_begins_a_roll_call_even_at_anothers_address() {
    for (address, is_free) in [("h7:1", true), ("h0:1", false)] {
        let mut world = World::new(3, &[2]);
        world.crash(&[1]);
        world.adopt(&[], &[1]).unwrap();
        world.settle();
        let entry = ServerEntry { address: address.into(), ..ServerEntry::default() };
        let mut ask = || {
            world.command(world.newest(), |it, now, directory| {
                it.take_back(now, directory, &server(7), &entry, |_| Ok(()))
            })
        };
        assert_eq!((ask().is_ok(), ask().is_ok()), (true, is_free));
        world.settle();
        assert_eq!(world.record().lacks(&server(7)), !is_free);
        assert_eq!(awaited(&mut world).unwrap(), ["servers.s7"]);
    }
}

#[test]
fn a_server_of_the_last_release_has_not_answered() {
    let mut world = World::new(2, &[1]);
    adopt_at_the_last(&mut world);
    world.start(0);
    world.deliver(0, &world.copy(1).lend());
    for _ in 0..8 {
        let offer =
            world.hear(world.newest(), 0, Report { findings: None, ..world.report(0).unwrap() });
        world.deliver(0, &offer);
        world.exchange(world.newest(), 1);
        world.poll(world.newest());
    }
    assert_eq!(world.summary().roll_call.unwrap()[&Key::Server(server(0))], "upgrade it");
}

/// What release 0.4.0 keeps of the directory's state. It makes no edit after a possible loss.
#[derive(minicbor::Encode, minicbor::Decode)]
struct OldDirectory {
    #[n(0)]
    record: Record,
    #[n(1)]
    may_have_lost: bool,
}

#[test]
fn the_last_release_takes_a_directory_in_doubt_for_a_lost_one() {
    let as_old = |it: &Directory| decode::<OldDirectory>(&encode(it)).unwrap();
    let controller = Controller::new(Time::default());
    let trouble =
        |bytes: Vec<u8>| controller.trouble(Time::default(), &decode::<Directory>(&bytes).unwrap());
    let world = World::new(2, &[1]);
    let mut directory = Directory::new(world.copy(0).record().unwrap().clone());
    assert!(!as_old(&directory).may_have_lost);
    assert_eq!(trouble(encode(&as_old(&directory))), None);

    let version = directory.record().version();
    let entry = controller.doubt(Time::default(), &directory, version).unwrap().unwrap();
    assert!(directory.is_for_the_roll_call(&entry) && directory.handle_entry(entry));
    for directory in [&directory, &Directory::new(directory.record().clone())] {
        assert!(as_old(directory).may_have_lost);
        assert_eq!(trouble(encode(directory)), None);
        // It has dropped every entry since, so it stays stopped when it is upgraded.
        assert_eq!(trouble(encode(&as_old(directory))), Some(Trouble::MayHaveLost));
    }
}

#[test]
fn an_old_tombstone_is_dropped_and_its_group_taken_in_again() {
    let mut world = with_gala(3, &[1]);
    world.crash(&[1]);
    world.remove("gala");
    world.settle();
    adopt_at_the_last(&mut world);
    (0..2).for_each(|it| world.start(it));
    world.settle();
    assert!(world.may_act() && world.holders("gala") == [1]);
    world.remove("gala");
    world.settle();
    assert_eq!((world.holders("gala"), world.record().mark_of(&name("gala"))), (vec![], None));
}

#[test]
fn a_creation_that_the_hint_has_is_not_carried_out() {
    let mut world = World::new(3, &[0]);
    world.create("gala", &[2]).unwrap();
    world.exchange(0, 2);
    world.crash(&[0, 1]);
    world.adopt(&[0, 1], &[]).unwrap();
    (0..2).for_each(|it| world.start(it));
    world.settle();
    assert_eq!(
        (world.holders("gala"), awaited(&mut world).unwrap()),
        (vec![], vec!["groups.gala".into()])
    );
    world.remove("gala");
    world.settle();
    assert!(world.may_act());
}

#[test]
fn a_copy_in_doubt_is_not_replaced_by_a_record_that_has_missed_that_doubt() {
    let mut world = World::new(5, &[0]);
    adopt_at_the_last(&mut world);
    world.crash(&[4]);
    (0..4).for_each(|it| world.start(it));
    for _ in 0..2 {
        assert!(!world.adopt(&[4], &[]).unwrap().record.is_in_doubt());
        world.settle();
    }
    world.start(4);
    world.deliver(4, &world.copy(0).lend());
    world.settle();
    assert_eq!(world.trouble(), Some(Trouble::Branched(server(4))));
    assert!(world.adopt(&[], &[]).unwrap().record.is_in_doubt());
    world.settle();
    assert!(world.may_act());
}
