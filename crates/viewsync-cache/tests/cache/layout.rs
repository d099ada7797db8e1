//! No edit of the fleet file moves a key to another group, where its seat would be for sale again.

use std::time::Duration;

use tokio::runtime::Runtime;
use viewsync_ops::{Census, Client};

use crate::fleet::{Fleet, eventually};

const G: &str = "groups.g.roster = ['s0', 's1', 's2']";
const H_BESIDE_G: &str = "groups.h.roster = ['s0', 's1', 's2']";
const H_APART: &str = "groups.h.roster = ['s3', 's4', 's5']";

/// The first three of these servers are running, and ann has every seat.
fn sold(servers: u16, toml: &str) -> Fleet {
    let mut fleet = Fleet::stopped(servers, 0, &format!("auto_init = true\n{toml}"));
    (0..3).for_each(|server| fleet.restart(server));
    fleet.init();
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

#[track_caller]
fn assert_vetoed(fleet: &Fleet, group: &str, why: &str) {
    let veto = fleet.start_veto(&[group]);
    assert!(veto.as_ref().is_some_and(|veto| veto.contains(why)), "{veto:?}");
}

/// Starts s3, s4 and s5 with this file, under which groups wait for an operator.
fn start_the_rest(fleet: &mut Fleet, toml: &str) {
    fleet.configure(&format!("auto_init = false\n{toml}"));
    (3..6).for_each(|server| fleet.restart(server));
    (3..6).for_each(|server| drop(fleet.client(server)));
}

#[test]
fn a_file_that_would_move_keys_is_refused_by_members_and_in_every_dry_run() {
    let mut fleet = sold(6, G);
    fleet.restart(3);
    assert_still_sold(&fleet, 0..4);
    for (edit, why) in edits_that_would_move_keys() {
        fleet.configure(&edit);
        // `viewsync check` and `viewsync reload` both begin with this dry run.
        let file = viewsync::Fleet::load(fleet.dir.path().join("fleet.toml")).unwrap();
        let client = Client::new(file, Duration::from_secs(60)).unwrap();
        let previews = Runtime::new().unwrap().block_on(async {
            let survey = client.survey().await;
            client.preview(survey.answers.keys(), &Census::of(&survey)).await
        });
        assert_eq!(previews.len(), 4);
        for preview in previews.into_values() {
            assert!(preview.unwrap_err().to_string().contains(why));
        }
        for server in 0..3 {
            let reply = fleet.post(server, "/reload", "{}");
            assert!(reply.starts_with("HTTP/1.1 409") && reply.contains(why), "{reply}");
        }
        assert_still_sold(&fleet, 0..4);
        // A server outside the group cannot judge a SIGHUP. It takes the file, and no key moves.
        fleet.reload([3], &format!("auto_init = false\n{edit}"));
        assert_eq!(fleet.sell(3, "bob"), ["ann"]);
        fleet.reload([3], G);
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
        (0..3).for_each(|server| assert!(fleet.log(server).contains(why), "s{server}: {edit}"));
        start_the_rest(&mut fleet, &edit);
        (0..6)
            .for_each(|server| assert_eq!(fleet.sell(server, "bob"), ["ann"], "s{server}: {edit}"));
        assert_vetoed(&fleet, "h", why);

        // The notes have the share that g started with, and so it has that after a loss too.
        fleet.destroy_states(0..3);
        (0..3).for_each(|server| fleet.restart(server));
        fleet.until(0..3, "group_g:state=loading");
        fleet.force_as_advised("g");
        fleet.until(0..3, "group_g:state=halted");
        assert_vetoed(&fleet, "h", why);
    }
}

/// Only h's own servers have the new file, so nobody has had a chance to refuse it.
#[test]
fn a_second_group_for_the_same_keys_may_not_start_whether_or_not_the_first_answers() {
    for layout in ["", "groups.h.app.prefix = 'seat:'"] {
        let mut fleet = sold(6, G);
        start_the_rest(&mut fleet, &format!("{G}\n{H_APART}\n{layout}"));
        assert_vetoed(&fleet, "h", "group h would take keys that g holds");
        (0..2).for_each(|server| fleet.kill(server));
        assert_vetoed(&fleet, "h", "group h would take keys that g holds");
        fleet.kill(2);
        assert_vetoed(&fleet, "h", "group g may hold some of the keys of h");
        // A server that is blank does not speak for those that are silent.
        std::fs::remove_dir_all(fleet.dir.path().join("data/s0")).unwrap();
        fleet.restart(0);
        fleet.client(0);
        assert_vetoed(&fleet, "h", "group g may hold some of the keys of h");
        // Unless the operator starts both, and so says that g has never run.
        assert_eq!(fleet.start_veto(&["h", "g"]), None);
    }
}

#[test]
fn a_group_that_was_never_started_is_forgotten_when_the_file_drops_it() {
    let mut fleet = sold(6, G);
    start_the_rest(&mut fleet, &format!("{G}\n{H_APART}"));
    fleet.until(3..6, "group_h:state=loading");
    fleet.reload(3..6, &format!("auto_init = false\n{G}"));
    for server in 3..6 {
        eventually("h to be left", || !fleet.client(server).say("INFO").contains("group_h"));
    }
    assert_still_sold(&fleet, 0..6);
}

#[test]
fn a_silent_group_that_the_file_drops_or_changes_counts_while_any_server_has_the_old_file() {
    let changed = format!("{G}\ngroups.g.app.prefix = 'other:'\ngroups.h.app.prefix = 'seat:'");
    for old_group in ["", &changed] {
        let mut fleet = sold(7, G);
        fleet.restart(6);
        fleet.client(6);
        (0..3).for_each(|server| fleet.kill(server));
        start_the_rest(&mut fleet, &format!("{H_APART}\n{old_group}"));
        assert_vetoed(&fleet, "h", "s6 refuses: group g may hold some of the keys of h");
    }
}

#[test]
fn a_group_may_not_start_from_files_other_than_the_one_that_was_judged() {
    let seats = format!("{G}\ngroups.g.app.prefix = 'seat:'\n{H_APART}");
    let mut fleet = sold(6, &format!("{G}\ngroups.g.app.prefix = 'seat:'"));
    start_the_rest(&mut fleet, &format!("{seats}\ngroups.h.app.prefix = 'seat:'"));
    fleet.until(3..6, "group_h");
    fleet.configure(&format!("{seats}\ngroups.h.app.prefix = 'cart:'"));
    assert_vetoed(&fleet, "h", "the file at s3 has other settings");
}

#[test]
fn a_new_group_starts_and_serves_while_an_unrelated_one_is_down() {
    let seats = format!("{G}\ngroups.g.app.prefix = 'seat:'");
    let mut fleet = sold(6, &seats);
    (0..3).for_each(|server| fleet.kill(server));
    let both = format!("{seats}\n{H_APART}\ngroups.h.app.prefix = 'cart:'");
    start_the_rest(&mut fleet, &both);
    // No server of the old file would hear of it.
    assert_vetoed(&fleet, "h", "only new servers answer");
    fleet.restart(0);
    fleet.until(0..1, "group_g:state=loading");
    assert_eq!(fleet.start_veto(&["h"]), None);
    fleet.init_group("h");
    fleet.client(3).transcript("SET cart:1 ann NX => OK");
}

/// Nothing starts there without an operator, and `init` sees that the group is running.
#[test]
fn servers_whose_file_wrongly_puts_the_group_on_them_forward_to_it() {
    let mut fleet = sold(6, G);
    start_the_rest(&mut fleet, "groups.g.roster = ['s3', 's4', 's5']");
    (0..6).for_each(|server| assert_eq!(fleet.sell(server, "bob"), ["ann"]));
}

/// By the file, g would then hold every key with its prefix, and so would ask for another share.
#[test]
fn a_group_keeps_its_part_of_a_prefix_and_can_move_when_the_other_part_has_been_removed() {
    let mut fleet = sold(6, &format!("{G}\n{H_BESIDE_G}"));
    fleet.reload(0..3, G);
    for server in 0..3 {
        assert!(fleet.post(server, "/remove", r#"{"group": "h"}"#).starts_with("HTTP/1.1 200"));
    }
    let moved = "groups.g.roster = ['s3', 's4', 's5']";
    start_the_rest(&mut fleet, moved);
    fleet.reload(0..3, &format!("auto_init = false\n{moved}"));
    fleet.until(3..6, "group_g:state=serving");
    let homeless =
        "last_clusterdown:this key's group is not in the fleet file, and cannot be found";
    assert_eq!(fleet.sell(3, "bob"), ["CLUSTERDOWN ", "ann"]);
    assert!(fleet.client(3).say("INFO").contains(homeless));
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
    fleet.kill(1);
    fleet.destroy_states(0..1);
    fleet.restart(0);
    fleet.force_as_advised_without("g", 1);
    fleet.client(0).transcript("SET cart:1 bob NX => OK");
}

#[test]
fn a_second_group_for_the_same_keys_does_not_start_by_itself_and_one_for_other_keys_does() {
    let seats = format!("{G}\ngroups.g.app.prefix = 'seat:'");
    let mut fleet = sold(6, &seats);
    let carts = "groups.i = { roster = ['s3', 's4', 's5'], app.prefix = 'cart:' }";
    fleet.configure(&format!("{seats}\n{H_APART}\ngroups.h.app.prefix = 'seat:'\n{carts}"));
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_i:state=serving");
    let is_settled = || {
        fleet.log(3).contains("does not allow it beside g")
            || fleet.client(3).say("INFO").contains("group_h:state=serving")
    };
    eventually("h to be refused or started", is_settled);
    assert!(!fleet.sell(3, "bob").contains(&"nil".into()), "a seat was sold twice");
}

#[test]
fn a_group_that_is_left_out_of_the_file_hides_no_other_from_a_command_for_every_group() {
    let kept = "groups.g.roster = ['s0']";
    let fleet = Fleet::start(2, &format!("{kept}\ngroups.h.roster = ['s1']"));
    fleet.until(0..2, "members=1");
    let sales = (0..40).map(|seat| format!("SET seat:{seat} ann"));
    assert_eq!(fleet.client(0).pipeline(sales), ["OK"; 40]);
    fleet.reload(0..2, &format!("auto_init = false\n{kept}"));
    fleet.client(1).transcript("DBSIZE => :40 \n FLUSHDB => OK");
    fleet.client(0).transcript("DBSIZE => :0");
}
