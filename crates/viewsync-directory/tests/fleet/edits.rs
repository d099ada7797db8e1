//! What `apply` does, and what it refuses.

use viewsync_directory::*;

use crate::world::*;

#[test]
fn what_a_file_omits_stays_and_a_repeat_changes_nothing() {
    let mut world = World::new(3, &[0, 1]);
    let before = world.record();
    let edit = Edit { based_on: None, items: described([server_item(3)]) };
    world.apply_at(0, &edit).unwrap();
    let after = world.record();
    assert_eq!(Vec::from_iter(after.description().beyond(before.description())), [server_item(3)]);
    assert_eq!(before.description().beyond(after.description()).count(), 0);
    world.apply_at(0, &edit).unwrap();
    assert_eq!(world.record(), after);
}

#[test]
fn a_file_overwrites_only_what_it_has_seen() {
    let mut world = World::new(3, &[0, 1]);
    let shown = Some(world.record().version());
    world.apply([setting("x", 1)]).unwrap();
    world.settle();
    world.adopt(&[], &[]).unwrap();
    for (based_on, roster) in [(None, [1, 2]), (shown, [0, 2])] {
        let (before, moved) = (world.record(), Item::Group(name("seats"), group(&roster)));
        let edit = Edit { based_on, items: described([moved, setting("x", 2)]) };
        assert_eq!(world.apply_at(1, &edit), Err(Refusal::Stale(Key::Setting("x".into()))));
        assert_eq!(world.record(), before);
    }
    let untouched = described([Item::Group(name("seats"), group(&[2]))]);
    world.apply_at(1, &Edit { based_on: None, items: untouched }).unwrap();
    world.apply_at(1, &Edit { based_on: shown, items: described([setting("y", 1)]) }).unwrap();
    world.apply([setting("x", 2)]).unwrap();
}

#[test]
fn a_bad_edit_is_refused_whole_with_the_reason() {
    let mut world = World::new(3, &[0, 1]);
    world.apply((3..130).map(server_item)).unwrap();
    let before = world.record();
    let own = before.directory_group();
    for (items, reason) in [
        (vec![Item::Group(name("seats"), group(&[500]))], "groups.seats: there is no server s500"),
        (vec![Item::Group(Generation::default().group(), group(&[0]))], "are the directory's"),
        (vec![Item::Group(name("gala"), group(&[0]))], "use `create`"),
        (vec![Item::Group(own, group(&[0]))], "only its roster can be changed"),
        (vec![Item::Group(name("seats"), group(&Vec::from_iter(2..130)))], "move in steps"),
        (vec![setting("app", "x".repeat(1 << 20))], "apply the file in parts"),
        ((0..=MAX_SERVERS).map(server_item).collect(), "at most 20000 servers"),
    ] {
        let refusal = world.apply(items.into_iter().chain([setting("x", 1)])).unwrap_err();
        assert!(refusal.to_string().contains(reason), "{refusal}");
        assert_eq!(world.record(), before);
    }
}

#[test]
fn the_application_judges_the_whole_result() {
    let world = World::new(3, &[0, 1]);
    let Owner { directory, controller, .. } = &world.owners[0];
    let edit = Edit { based_on: None, items: described([server_item(3)]) };
    let check = |fleet: &Description| Err(format!("{} is too many", fleet.servers.len()));
    let refusal = controller.edit(world.now, directory, &edit, check);
    assert_eq!(refusal, Err(Refusal::Invalid("4 is too many".into())));
}

#[test]
fn of_two_entries_for_one_version_only_the_first_applies() {
    let mut world = World::new(3, &[0, 1]);
    let Owner { directory, controller, .. } = &mut world.owners[0];
    let entries = [1, 2].map(|value| {
        let edit = Edit { based_on: None, items: described([setting("x", value)]) };
        controller.edit(world.now, directory, &edit, |_| Ok(())).unwrap().unwrap()
    });
    assert_eq!(entries.map(|it| directory.handle_entry(it)), [true, false]);
}
