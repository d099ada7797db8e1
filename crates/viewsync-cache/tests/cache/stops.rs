//! A stop loses no sale. Only a group in memory writes a saved file, so the tests of that file use one.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use crate::fleet::*;

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']\nauto_init = false";

fn selling(toml: &str) -> Fleet {
    let fleet = Fleet::start(3, &format!("{THREE}\n{toml}"));
    fleet.init();
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet
}

fn in_each_mode(test: impl Fn(&str)) {
    of_each_kind(|kind| at_each_stage(|stage| test(&format!("{kind}\n{stage}"))));
}

#[track_caller]
pub fn stop(fleet: &mut Fleet, servers: Range<usize>) {
    servers.clone().for_each(|server| fleet.signal(server, "TERM"));
    servers.for_each(|server| assert!(fleet.exit_status(server).success(), "s{server}"));
}

/// Counts up on one key until the server has gone, and returns the last count that was confirmed.
fn count(port: u16, key: usize) -> u64 {
    let mut buyer = TcpStream::connect(("127.0.0.1", port)).unwrap();
    write!(buyer, "AUTH {CLIENT_TOKEN}\r\n").unwrap();
    let replies = BufReader::new(&buyer).lines().map_while(Result::ok);
    let counts = replies.filter_map(|reply| {
        let _ = (&buyer).write_all(format!("INCR {key}\r\n").as_bytes());
        reply.strip_prefix(':')?.parse().ok()
    });
    counts.last().unwrap()
}

#[test]
fn a_fleet_that_is_stopped_whole_under_load_comes_back_by_itself_with_every_write() {
    in_each_mode(|mode| {
        let mut fleet = selling(mode);
        for _stop in 0..3 {
            let buyers = Vec::from_iter((0..9).map(|key| {
                let port = fleet.port(key % 3);
                std::thread::spawn(move || count(port, key))
            }));
            let read = |fleet: &Fleet| -> Vec<u64> {
                let counts = fleet.client(0).pipeline((0..9).map(|key| format!("INCRBY {key} 0")));
                counts.iter().map(|it| it[1..].parse().expect(it)).collect()
            };
            let before = read(&fleet);
            eventually("sales", || {
                read(&fleet).iter().zip(&before).all(|(now, it)| *now > it + 20)
            });
            stop(&mut fleet, 0..3);
            let confirmed = Vec::from_iter(buyers.into_iter().map(|it| it.join().unwrap()));

            (0..3).for_each(|server| fleet.restart(server));
            fleet.until_ready(0..3);
            let kept = read(&fleet);
            assert!(
                kept.iter().zip(&confirmed).all(|(kept, it)| kept >= it),
                "{kept:?} {confirmed:?}"
            );
            assert_eq!(fleet.sell(1, "bob"), ["ann"]);
        }
    });
}

#[test]
fn one_damaged_file_costs_no_sale_and_is_kept_where_only_its_owner_can_read_it() {
    let mut fleet = selling(IN_MEMORY);
    stop(&mut fleet, 2..3);
    stop(&mut fleet, 0..2);
    let dir = fleet.dir.path().join("data/s2");
    let bytes = std::fs::read(dir.join("g.saved")).unwrap();
    std::fs::write(dir.join("g.saved"), &bytes[..bytes.len() - 1]).unwrap();

    (0..3).for_each(|server| fleet.restart(server));
    fleet.until_ready(0..3);
    assert_eq!(fleet.sell(2, "bob"), ["ann"]);
    assert!(fleet.log(2).contains("the saved state is damaged"));
    let mode = |name| dir.join(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(""), mode("g.saved-aside-1")), (0o700, 0o600));
}

#[test]
fn servers_whose_disks_are_full_at_the_stop_save_once_there_is_room() {
    let mut fleet = selling(IN_MEMORY);
    stop(&mut fleet, 2..3);
    for server in 0..2 {
        // A failed save removes its draft, and so this link.
        let draft = fleet.dir.path().join(format!("data/s{server}/g.saving"));
        std::os::unix::fs::symlink("/dev/full", draft).unwrap();
    }
    stop(&mut fleet, 0..2);
    assert!((0..2).all(|server| fleet.log(server).contains("No space left")));

    (0..3).for_each(|server| fleet.restart(server));
    fleet.until_ready(0..3);
    assert_eq!(fleet.sell(2, "bob"), ["ann"]);
}

#[test]
fn a_server_that_cannot_save_exits_with_3_once_the_others_have_gone_on() {
    let mut fleet = selling(IN_MEMORY);
    std::fs::create_dir(fleet.dir.path().join("data/s2/g.saving")).unwrap();
    fleet.signal(2, "TERM");
    assert_eq!(fleet.exit_status(2).code(), Some(3));
    assert!(fleet.log(2).contains("counts as a crash"));
    assert_eq!(fleet.sell(0, "bob"), ["ann"]);
}

/// Claims a seat on each of forty connections, half before `meanwhile`. Returns those that were confirmed.
fn claim_around(fleet: &Fleet, server: usize, meanwhile: impl FnOnce()) -> Vec<usize> {
    let connect = |_| {
        let mut buyer = TcpStream::connect(("127.0.0.1", fleet.port(server))).unwrap();
        write!(buyer, "AUTH {CLIENT_TOKEN}\r\n").unwrap();
        buyer
    };
    let buyers = Vec::from_iter((0..40).map(connect));
    // A server may reset a connection as it exits.
    let claim = |seat: usize| drop(write!(&buyers[seat], "SET late:{seat} ann NX\r\n"));
    (0..20).for_each(claim);
    meanwhile();
    (20..40).for_each(claim);
    let reply = |seat: &usize| BufReader::new(&buyers[*seat]).lines().map_while(Result::ok).nth(1);
    (0..40).filter(|seat| reply(seat).is_some_and(|it| it == "+OK")).collect()
}

#[test]
fn servers_that_are_stopped_beside_a_paused_member_come_back_with_all_that_they_sold() {
    for stopped in [0..1, 0..2] {
        in_each_mode(|mode| {
            let mut fleet = selling(&format!("{mode}\nsettings.evict_after_ms = 1500"));
            fleet.signal(2, "STOP");
            let sold = claim_around(&fleet, 1, || {
                std::thread::sleep(Duration::from_millis(200));
                stopped.clone().for_each(|server| fleet.signal(server, "TERM"));
            });
            for server in stopped.clone() {
                assert!(fleet.exit_status(server).success());
            }
            fleet.signal(2, "CONT");
            stopped.clone().for_each(|server| fleet.restart(server));

            fleet.until_ready(0..3);
            assert_eq!(fleet.sell(2, "bob"), ["ann"]);
            for seat in sold {
                assert_eq!(fleet.client(2).say(&format!("SET late:{seat} bob NX GET")), "ann");
            }
        });
    }
}

#[test]
fn a_server_saves_each_of_its_groups_although_each_has_lost_a_member() {
    let h = "groups.h = { roster = ['s0', 's3', 's4'], durable = false }";
    let mut fleet = Fleet::start(5, &format!("{THREE}\n{IN_MEMORY}\n{h}"));
    fleet.init();
    fleet.until_ready(0..5);
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    for server in [2, 3] {
        fleet.signal(server, "STOP");
    }
    stop(&mut fleet, 0..1);
    let saved = ["g", "h"].map(|group| fleet.dir.path().join(format!("data/s0/{group}.saved")));
    assert!(saved.iter().all(|file| file.exists()));

    for server in [2, 3] {
        fleet.signal(server, "CONT");
    }
    fleet.restart(0);
    fleet.until_ready(0..5);
    assert_eq!(fleet.sell(1, "bob"), ["ann"]);
}
