//! No edit of the fleet file moves a key to another group, where its seat would be for sale again.

use crate::fleet::{Fleet, eventually};

const G: &str = "groups.g.roster = ['s0', 's1', 's2']";
const H_BESIDE_G: &str = "groups.h.roster = ['s0', 's1', 's2']";
const H_APART: &str = "groups.h.roster = ['s3', 's4', 's5']";

/// The first three of these servers are running, and ann has every seat.
fn sold(servers: u16, toml: &str) -> Fleet {
    let mut fleet = Fleet::stopped(servers, 0, &format!("auto_init = true\n{toml}"));
    (0..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet
}

#[track_caller]
fn assert_still_sold(fleet: &Fleet, servers: std::ops::Range<usize>) {
    fleet.until_ready(servers.clone());
    servers.for_each(|server| assert_eq!(fleet.sell(server, "bob"), ["ann"], "through s{server}"));
}

fn edits_that_would_move_keys() -> [(String, &'static str); 5] {
    let taken = "group h would take keys that g holds";
    [
        (format!("{G}\n{H_BESIDE_G}"), taken),
        (format!("{G}\n{H_APART}"), taken),
        (format!("{G}\n{H_BESIDE_G}\ngroups.h.app.prefix = 'seat:'"), taken),
        (H_BESIDE_G.into(), taken),
        (format!("{G}\ngroups.g.app.prefix = 'other:'"), "group g has the prefix"),
    ]
}

#[test]
fn a_reload_that_would_move_keys_is_refused_by_members_and_by_others() {
    let mut fleet = sold(6, G);
    fleet.restart(3);
    assert_still_sold(&fleet, 0..4);
    for (edit, why) in edits_that_would_move_keys() {
        fleet.configure(&edit);
        // `viewsync check` and `viewsync init` both begin with this dry run.
        let file = std::fs::read_to_string(fleet.dir.path().join("fleet.toml")).unwrap();
        let dry_run = format!("{{\"fleet\": {file:?}}}");
        for server in 0..4 {
            for (path, body) in [("/check", &*dry_run), ("/reload", "{}")] {
                let reply = fleet.post(server, path, body);
                assert!(reply.starts_with("HTTP/1.1 409") && reply.contains(why), "{reply}");
            }
            assert!(fleet.get(server, "/readyz").starts_with("HTTP/1.1 200"));
        }
        assert_still_sold(&fleet, 0..4);
    }
}

#[test]
fn restarting_each_server_with_such_a_file_moves_no_key_even_on_empty_disks() {
    for (edit, why) in edits_that_would_move_keys() {
        let mut fleet = sold(6, G);
        fleet.configure(&format!("auto_init = true\n{edit}"));
        // A server with no disk knows of a group only from its file.
        for wipes in [false, edit.contains(G)] {
            for server in 0..3 {
                fleet.kill(server);
                if wipes {
                    let disk = fleet.dir.path().join(format!("data/s{server}"));
                    std::fs::remove_dir_all(disk).unwrap();
                }
                fleet.restart(server);
                fleet.until(0..3, "members=3");
                assert_still_sold(&fleet, 0..3);
            }
        }
        (3..6).for_each(|server| fleet.restart(server));
        assert_still_sold(&fleet, 0..6);
        (0..6).for_each(|server| assert!(fleet.log(server).contains(why), "s{server}: {edit}"));
    }
}

#[test]
fn a_group_that_is_started_while_the_old_one_is_out_of_reach_serves_nothing() {
    let mut fleet = sold(6, G);
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    // By this file the two have no key in common, but g holds them all.
    let prefixes = "groups.g.app.prefix = 'other:'\ngroups.h.app.prefix = 'seat:'";
    fleet.configure(&format!("auto_init = true\n{G}\n{H_APART}\n{prefixes}"));
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_h:state=opening");
    let refusal =
        "CLUSTERDOWN group h is not serving yet: it has not heard which keys group g holds";
    assert_eq!(fleet.sell(3, "bob"), [refusal]);

    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    for server in 3..6 {
        eventually("g to be found", || {
            fleet.get(server, "/status").contains("holds some of its keys")
        });
    }
    fleet.until(0..3, "members=3");
    assert_still_sold(&fleet, 0..6);
    fleet.until(3..6, "group_h:state=opening");
}

/// The same name on other servers is another group, and the layer does not bring the two together.
#[test]
fn a_second_group_of_the_same_name_serves_nothing() {
    let mut fleet = sold(6, G);
    fleet.configure("auto_init = true\ngroups.g.roster = ['s3', 's4', 's5']");
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_g:state=opening");
    let replies = fleet.sell(3, "bob");
    assert!(replies.iter().all(|reply| reply.starts_with("CLUSTERDOWN")), "{replies:?}");
    assert!(fleet.get(3, "/status").contains("holds some of its keys"));
    assert_still_sold(&fleet, 0..3);
}

/// Nothing can tell the second from a new cache, until the first is back.
#[test]
fn two_groups_that_hold_the_same_keys_both_halt_when_they_meet() {
    let mut fleet = sold(6, G);
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    fleet.configure(&format!("auto_init = true\n{H_APART}"));
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_h:state=serving");
    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    fleet.until(0..6, "halted,");
    for server in [0, 3] {
        fleet.client(server).transcript("SET seat:1 bob NX => HALTED...");
    }

    fleet.reload(3..6, G);
    for server in 3..6 {
        assert!(fleet.post(server, "/remove", r#"{"group": "h"}"#).starts_with("HTTP/1.1 200"));
    }
    fleet.until(0..3, "state=serving");
    assert_still_sold(&fleet, 0..6);
}

#[test]
fn a_group_that_the_file_leaves_out_keeps_its_keys_through_reloads_and_restarts() {
    let mut fleet = sold(4, &format!("{G}\n{H_BESIDE_G}"));
    fleet.reload(0..3, G);
    assert_still_sold(&fleet, 0..3);
    for server in 0..4 {
        fleet.restart(server);
        fleet.until(0..3, "group_h:state=serving");
        fleet.until(0..3, "group_g:state=serving");
    }
    assert_still_sold(&fleet, 0..4);
    fleet.reload(0..4, &format!("{G}\n{H_BESIDE_G}"));
    assert_still_sold(&fleet, 0..4);
}

#[test]
fn a_reload_can_add_a_group_for_keys_that_no_group_holds() {
    let seats = format!("{G}\ngroups.g.app.prefix = 'seat:'");
    let fleet = sold(3, &seats);
    fleet.client(0).transcript("SET cart ann => ERR no group...");
    fleet.reload(0..3, &format!("{seats}\n{H_BESIDE_G}"));
    fleet.until(0..3, "group_h:state=serving");
    fleet.client(0).transcript("SET cart ann => OK");
    assert_still_sold(&fleet, 0..3);
}

#[test]
fn a_group_that_has_served_needs_no_other_group_to_serve_again() {
    let mut fleet = Fleet::start(
        2,
        "auto_init = true
         groups.g = { roster = ['s0'], app = { prefix = 'cart:', on_loss = 'carry_on' } }
         groups.h.roster = ['s1']",
    );
    fleet.client(0).transcript("SET cart:1 ann => OK");
    let files = || std::fs::read_dir(fleet.dir.path().join("data/s0")).unwrap().flatten();
    eventually("the file", || files().any(|it| it.path().extension() == Some("open".as_ref())));
    fleet.kill(1);
    fleet.restart(0);
    fleet.client(0).transcript("SET cart:1 bob NX => OK");
}
