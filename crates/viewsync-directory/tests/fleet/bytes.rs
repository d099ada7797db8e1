//! The stored and sent forms.

use viewsync_directory::*;

use crate::world::*;

fn stored_copy() -> Vec<u8> {
    let mut world = World::new(3, &[0, 1]);
    world.apply([setting("x", 1), server_item(3)]).unwrap();
    world.settle();
    world.hosts.remove(0).disk.unwrap()
}

#[test]
fn a_later_format_and_a_cut_file_are_refused() {
    let mut bytes = stored_copy();
    for length in 0..bytes.len() {
        assert!(matches!(decode::<LocalCopy>(&bytes[..length]), Err(BadBytes::Damaged(_))));
    }
    assert_eq!(std::mem::replace(&mut bytes[0], 9), 8);
    assert!(matches!(decode::<LocalCopy>(&bytes), Err(BadBytes::TooNew(_))));
}

#[test]
fn no_changed_byte_causes_a_panic() {
    let (bytes, mut read) = (stored_copy(), 0);
    let world = World::new(3, &[0, 1]);
    for (at, value) in (0..bytes.len()).flat_map(|at| [0, 1, 0x17, 0x80, 0xf6].map(|it| (at, it))) {
        let mut bytes = bytes.clone();
        bytes[at] = value;
        let Ok(copy) = decode::<LocalCopy>(&bytes) else { continue };
        read += 1;
        let _ = (copy.take(&world.copy(0).lend(), 0), world.copy(0).take(&copy.lend(), 0));
        if let Some(record) = copy.record() {
            let (directory, mut controller) =
                (Directory::new(record.clone()), Controller::new(world.now));
            for host in 0..3 {
                controller.handle_report(
                    world.now,
                    &directory,
                    &server(host),
                    world.report(host).unwrap(),
                );
            }
            let _ =
                (controller.poll_entry(world.now, &directory), controller.may_act_on(&directory));
        }
    }
    assert!(read > 100);
}

#[test]
fn another_clusters_record_is_refused() {
    let offer = World::new(1, &[0]).copy(0).lend();
    let rejection = LocalCopy::blank(name("other")).take(&offer, 0).unwrap_err();
    assert_eq!(rejection, Rejection::OtherCluster(name("c")));
}

#[test]
fn a_version_reads_back_from_its_text() {
    let version = World::new(1, &[0]).record().version();
    assert_eq!(version.to_string().parse(), Ok(version));
    assert!("1.a-2".parse::<Version>().unwrap_err().contains("is not a version"));
}
