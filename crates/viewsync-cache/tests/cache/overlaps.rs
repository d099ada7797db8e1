//! No order gives two groups the same keys, and `status` fails if anything else has.

use std::time::{Duration, Instant};

use viewsync::Order;
use viewsync_ops::{Health, Remedy};

use crate::fleet::{Fleet, eventually};

const TOLD: &str = "auto_init = false\n";
const WITHOUT_S2: [usize; 3] = [0, 1, 3];

fn group(name: &str, server: usize, prefix: &str) -> String {
    format!("groups.{name} = {{ roster = ['s{server}'], app.prefix = '{prefix}' }}\n")
}

fn init(absent: &[&str]) -> Order {
    Order::Init { absent: absent.iter().map(|server| server.parse().unwrap()).collect() }
}

fn force() -> Order {
    Order::Force { gone: [].into() }
}

/// Starts a server with this file, and waits until it has joined this group.
fn start(fleet: &mut Fleet, server: usize, toml: &str, group: &str) {
    fleet.configure(toml);
    fleet.restart(server);
    fleet.until([server], &format!("group_{group}"));
    let has_joined = || fleet.get(server, "/status").contains(&format!(r#""group":"{group}""#));
    eventually("the group to be joined", has_joined);
}

#[track_caller]
fn assert_says(veto: Option<String>, why: &str) {
    assert!(veto.as_ref().is_some_and(|veto| veto.contains(why)), "{veto:?}");
}

#[test]
fn force_is_judged_by_the_share_that_its_plan_takes_from_a_retired_servers_note() {
    let mut fleet = Fleet::stopped(4, 0, "");
    let wide = "groups.g = { roster = ['s0', 's1', 's2'], app.prefix = 'x:' }";
    (0..3).for_each(|server| start(&mut fleet, server, &format!("{TOLD}{wide}"), "g"));
    fleet.force("g", &[]);
    fleet.until(0..3, "members=3");
    fleet.reload(0..3, &format!("{TOLD}{}", wide.replace(", 's2'", "")));
    let is_retired = || {
        let status = fleet.get(2, "/status");
        status.contains(r#""groups":[]"#) && status.contains(r#""unwritten_notes":[]"#)
    };
    eventually("s2 to have left", is_retired);
    (0..3).for_each(|server| fleet.kill(server));
    for server in 0..2 {
        std::fs::remove_dir_all(fleet.dir.path().join(format!("data/s{server}"))).unwrap();
    }

    // The prefix and the name are both used again.
    let h = format!("{TOLD}{}", group("h", 3, "x:"));
    start(&mut fleet, 3, &h, "h");
    fleet.force("h", &[]);
    let both = format!("{h}groups.g = {{ roster = ['s0', 's1'], app.prefix = 'y:' }}");
    (0..2).for_each(|server| start(&mut fleet, server, &both, "g"));
    fleet.restart(2);
    fleet.client(2);
    assert_says(fleet.veto(&force(), &["g"]), "group g would take keys that h holds");
}

#[test]
fn two_inits_with_different_files_refuse_each_other() {
    let mut fleet = Fleet::stopped(2, 0, "");
    let files = [("g", 0), ("h", 1)].map(|(name, at)| format!("{TOLD}{}", group(name, at, "x:")));
    start(&mut fleet, 0, &files[0], "g");
    start(&mut fleet, 1, &files[1], "h");
    assert_says(fleet.veto(&init(&[]), &["h"]), "s0 refuses: its file gives some keys of h to g");
    fleet.configure(&files[0]);
    assert_says(fleet.veto(&init(&[]), &["g"]), "s1 refuses: its file gives some keys of g to h");

    fleet.reload([1], &files[0]);
    assert_eq!(fleet.veto(&init(&[]), &["g"]), None);
}

#[test]
fn init_needs_every_server_of_any_file_to_answer_or_be_named() {
    let (mut fleet, file) = (Fleet::stopped(3, 0, ""), format!("{TOLD}{}", group("h", 0, "x:")));
    start(&mut fleet, 0, &file, "h");
    assert_says(fleet.veto(&init(&[]), &["h"]), "s1, s2 did not answer");
    // The operator's file has deleted s2, but that of s0 still has it.
    fleet.listed = 2;
    fleet.configure(&file);
    assert_says(fleet.veto(&init(&["s1"]), &["h"]), "s2 did not answer");
    fleet.restart(1);
    fleet.client(1);
    assert_says(fleet.veto(&init(&[]), &["h"]), "s2 did not answer");
    assert_eq!(fleet.veto(&init(&["s2"]), &["h"]), None);
}

#[test]
fn force_is_refused_for_other_settings_only_if_it_would_start_the_group() {
    let mut fleet = Fleet::stopped(1, 0, "");
    let file = format!("{TOLD}{}", group("g", 0, "x:"));
    start(&mut fleet, 0, &file, "g");
    fleet.configure(&file.replace(" }", ", app.max_memory_mib = 7 }"));
    assert_says(fleet.veto(&force(), &["g"]), "this file has other settings");
    fleet.configure(&file);
    assert_eq!(fleet.veto(&force(), &["g"]), None);

    fleet.force("g", &[]);
    fleet.configure(&file.replace("x:", "y:"));
    assert_eq!(fleet.veto(&force(), &["g"]), None);
}

#[test]
fn status_fails_while_two_running_groups_hold_the_same_keys() {
    let mut fleet = Fleet::stopped(2, 0, "");
    for (name, server) in [("g", 0), ("h", 1)] {
        let file = group(name, server, "x:").replace(" }", ", app.on_loss = 'carry_on' }");
        start(&mut fleet, server, &format!("{TOLD}{file}"), name);
        // This gives the plan straight to its founder, and asks for no vetoes.
        fleet.force(name, &[]);
    }
    let status = fleet.status();
    assert!(!status.is_well());
    for group in status.groups {
        assert_eq!(group.health, Health::Contested);
        assert!(group.remedy.unwrap().advice.contains("some of the same keys"));
    }
}

/// Every file has dropped g, which runs on the silent s1.
#[test]
fn force_of_a_group_that_nobody_remembers_needs_every_server_to_answer_or_be_named() {
    let mut fleet = Fleet::stopped(2, 0, "");
    start(&mut fleet, 1, &format!("{TOLD}{}", group("g", 1, "x:")), "g");
    fleet.force("g", &[]);
    fleet.signal(1, "STOP");
    start(&mut fleet, 0, &format!("{TOLD}{}", group("h", 0, "x:")), "h");
    assert_says(fleet.veto(&init(&[]), &["h"]), "s1 did not answer");
    assert_says(fleet.veto(&force(), &["h"]), "s1 did not answer");

    fleet.kill(1);
    let command = fleet.status().groups.remove(0).remedy.unwrap().command;
    assert_eq!(command.as_deref(), Some("viewsync force h --absent s1"));
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["h"]), None);

    // To be remembered is not enough, while half of the fleet could have given its keys away unseen.
    fleet.force("h", &[]);
    eventually("the note", || fleet.dir.path().join("data/s0/h.note").exists());
    fleet.destroy_states(0..1);
    start(&mut fleet, 0, &format!("{TOLD}{}", group("h", 0, "x:")), "h");
    let command = fleet.status().groups.remove(0).remedy.unwrap().command;
    assert_eq!(command.as_deref(), Some("viewsync force h --absent s1"));
    assert_says(fleet.veto(&force(), &["h"]), "s1 did not answer");
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["h"]), None);
}

/// s0 was down while g was given up, and h has had its keys since, on s1. Now s1 is silent, and s0 is
/// back with its old file, which is the operator's too. Also returns the new file.
fn with_a_silent_successor() -> (Fleet, String) {
    let mut fleet = Fleet::stopped(3, 0, "");
    let old = format!("{TOLD}{}", group("g", 0, "x:"));
    start(&mut fleet, 0, &old, "g");
    fleet.force("g", &[]);
    eventually("the note", || fleet.dir.path().join("data/s0/g.note").exists());
    fleet.destroy_states(0..1);
    let new = format!("{TOLD}{}", group("h", 1, "x:"));
    start(&mut fleet, 1, &new, "h");
    fleet.force("h", &[]);
    fleet.signal(1, "STOP");

    start(&mut fleet, 0, &old, "g");
    (fleet, new)
}

#[test]
fn force_of_a_remembered_group_is_refused_if_the_file_gives_its_keys_to_a_silent_one() {
    let (fleet, new) = with_a_silent_successor();
    fleet.configure(&new);
    assert_says(fleet.veto(&force(), &["g"]), "s1, s2 did not answer");
}

#[test]
fn force_of_a_remembered_group_is_refused_if_a_servers_file_gives_its_keys_to_a_silent_one() {
    let (mut fleet, new) = with_a_silent_successor();
    fleet.configure(&new);
    fleet.restart(2);
    fleet.client(2);
    fleet.configure(&format!("{TOLD}{}", group("g", 0, "x:")));
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
}

/// Most of the fleet is silent, so no file that tells of h need be among the answers.
#[test]
fn force_of_a_remembered_group_is_refused_while_a_successor_in_no_answering_file_is_silent() {
    let (fleet, _) = with_a_silent_successor();
    let veto = fleet.veto(&force(), &["g"]);
    assert!(veto.is_some(), "a group may not start on keys that a silent group holds");
}

/// Most of the fleet was down when h started, and is back with the old file. All who answer see just what
/// they see in an ordinary recovery of g while an unrelated server is down.
#[test]
fn force_overlooks_no_silent_successor_that_most_files_lack() {
    let (mut fleet, _) = with_a_silent_successor();
    fleet.restart(2);
    fleet.client(2);
    let veto = fleet.veto(&force(), &["g"]);
    assert!(veto.is_some(), "a group may not start on keys that a silent group holds");
}

#[test]
fn a_group_whose_whole_roster_is_lost_is_forced_onto_others_as_status_says_and_sells() {
    let mut fleet = Fleet::stopped(2, 0, "");
    let before = format!("{TOLD}{}", group("g", 0, "x:"));
    start(&mut fleet, 0, &before, "g");
    fleet.restart(1);
    fleet.client(1);
    fleet.init();
    fleet.kill(0);
    start(&mut fleet, 1, &format!("{TOLD}{}", group("g", 1, "x:")), "g");

    let command = fleet.status().groups.remove(0).remedy.unwrap().command;
    assert_eq!(command.as_deref(), Some("viewsync force g --absent s0"));
    assert_eq!(fleet.veto_without(&["s0"], &force(), &["g"]), None);
    fleet.force("g", &[]);
    fleet.until([1], "members=1");
    fleet.client(1).transcript(&format!("{} => OK\nSET x:1 bob NX => OK", fleet.resume(1, "g")));
    fleet.until_ready([1]);
}

fn g_on(roster: [usize; 3]) -> String {
    format!("{TOLD}groups.g.roster = {:?}", roster.map(|server| format!("s{server}")))
}

/// Starts every server, with g on the first three, and sells its seats.
fn sold(servers: u16) -> Fleet {
    let fleet = Fleet::start(servers, &g_on([0, 1, 2]));
    (0..servers.into()).for_each(|server| drop(fleet.client(server)));
    fleet.init();
    fleet.until_ready(0..3);
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet
}

/// Forces g onto this roster as `status` says, which must be with these servers absent, and resumes it.
fn start_afresh(fleet: &Fleet, roster: [usize; 3], absent: &[&str]) {
    let advice = Some(format!("viewsync force g --absent {}", absent.join(",")));
    eventually("force to be advised", || {
        let g = fleet.status().groups.remove(0);
        g.remedy.is_some_and(|remedy| remedy.command == advice)
            && g.waiting_for.iter().all(|wait| wait.why != viewsync::Why::NotJoined)
    });
    assert_says(fleet.veto(&force(), &["g"]), "did not answer");
    assert_eq!(fleet.veto_without(absent, &force(), &["g"]), None);
    fleet.force("g", &[]);
    fleet.until(roster, "members=3");
    fleet.client(roster[0]).transcript(&format!("{} => OK", fleet.resume(roster[0], "g")));
    fleet.until_ready(roster);
}

#[test]
fn a_group_whose_rack_is_lost_is_forced_onto_servers_that_ran_all_along_and_sells() {
    let mut fleet = sold(6);
    assert_eq!(fleet.sell(3, "bob"), ["ann"]);
    (0..3).for_each(|server| fleet.kill(server));
    fleet.reload(3..6, &g_on([3, 4, 5]));
    start_afresh(&fleet, [3, 4, 5], &["s0", "s1", "s2"]);
    assert_eq!(fleet.sell(3, "bob"), ["nil"]);
}

/// Puts s3 in the place of s2, which is not told.
fn replace_s2(fleet: &Fleet) {
    fleet.reload(WITHOUT_S2, &g_on(WITHOUT_S2));
    eventually("g to have moved", || {
        let g = fleet.status().groups.remove(0);
        let is_agreed = g.agreed.is_some_and(|it| it.roster.concat() == "s0s1s3");
        is_agreed && g.moving.is_none() && g.health == Health::Ok
    });
}

fn lose_every_disk_and_sell_again(fleet: &mut Fleet) {
    WITHOUT_S2.into_iter().for_each(|server| fleet.kill(server));
    for server in WITHOUT_S2 {
        std::fs::remove_dir_all(fleet.dir.path().join(format!("data/s{server}"))).unwrap();
        fleet.restart(server);
    }
    start_afresh(fleet, WITHOUT_S2, &["s2"]);
    assert_eq!(fleet.sell(0, "bob"), ["nil"]);
}

#[test]
fn a_retired_server_that_sleeps_through_a_force_is_no_second_primary() {
    let mut fleet = sold(4);
    replace_s2(&fleet);
    fleet.signal(2, "STOP");
    lose_every_disk_and_sell_again(&mut fleet);

    fleet.signal(2, "CONT");
    eventually("s2 to reach the new group", || fleet.sell(2, "cy") == ["bob"]);
    // Two primaries stay so until an operator acts.
    eventually("g to be well", || fleet.status().groups[0].health == Health::Ok);
    assert_eq!(fleet.sell(0, "cy"), ["bob"]);
}

#[test]
fn a_retired_server_that_was_off_through_a_force_forwards_to_the_new_group() {
    let mut fleet = sold(4);
    eventually("the note", || fleet.dir.path().join("data/s2/g.note").exists());
    fleet.kill(2);
    replace_s2(&fleet);
    lose_every_disk_and_sell_again(&mut fleet);

    fleet.restart(2);
    fleet.client(2);
    let began = Instant::now();
    eventually("s2 to reach the new group", || fleet.sell(2, "cy") == ["bob"]);
    assert!(began.elapsed() < Duration::from_secs(8), "{:?}", began.elapsed());
}

/// A later `force` with an old file would not know to ask them.
#[test]
fn no_group_starts_on_servers_that_an_answering_file_lacks() {
    let mut fleet = Fleet::stopped(7, 0, "");
    let old = format!("{TOLD}{}", group("g", 1, "y:"));
    let new = format!("{old}{}", group("h", 3, "x:"));
    fleet.listed = 3;
    fleet.configure(&old);
    for server in 1..7 {
        if server == 3 {
            fleet.listed = 7;
            start(&mut fleet, 3, &new, "h");
        } else {
            fleet.restart(server);
            fleet.client(server);
        }
    }
    assert_says(fleet.veto(&init(&["s0"]), &["h"]), "the files at s1, s2 lack some of its");
    let Remedy { advice, command, .. } = remedy(&fleet, "h");
    assert_says(Some(advice), "the files at s1, s2 lack some of its");
    assert_eq!(command, None);
    fleet.reload([1, 2], &new);
    assert_eq!(fleet.veto(&init(&["s0"]), &["h"]), None);
}

#[test]
fn status_names_the_absent_although_the_operators_file_lacks_them_or_the_group() {
    let mut fleet = Fleet::stopped(4, 0, "");
    let (without_h, with_h) = (TOLD.to_owned() + &group("g", 0, "y:"), group("h", 1, "x:"));
    let with_h = format!("{without_h}{with_h}");
    start(&mut fleet, 1, &with_h, "h");
    fleet.restart(2);
    fleet.client(2);
    fleet.listed = 3;
    start(&mut fleet, 0, &with_h, "g");
    for (listed, file) in [(3, &with_h), (4, &without_h)] {
        fleet.listed = listed;
        fleet.configure(file);
        let h = fleet.status().groups.into_iter().find(|it| &*it.group == "h").unwrap();
        assert_says(fleet.veto(&force(), &["h"]), "s3 did not answer");
        assert_eq!(h.remedy.unwrap().command.as_deref(), Some("viewsync force h --absent s3"));
        assert_eq!(fleet.veto_without(&["s3"], &force(), &["h"]), None);
    }
}

#[test]
fn status_offers_no_force_that_too_few_files_allow() {
    let mut fleet = Fleet::start(3, &format!("{TOLD}{}", group("g", 1, "y:")));
    (0..3).for_each(|server| drop(fleet.client(server)));
    start(&mut fleet, 0, &format!("{TOLD}{}{}", group("g", 1, "y:"), group("h", 0, "x:")), "h");
    let h = fleet.status().groups.into_iter().find(|it| &*it.group == "h").unwrap();
    let is_offered = h.remedy.is_some_and(|remedy| remedy.command.is_some());
    let works = fleet.veto(&force(), &["h"]).is_none();
    assert!(works || !is_offered, "the command that status prints must work");
}

fn remedy(fleet: &Fleet, group: &str) -> Remedy {
    fleet.status().groups.into_iter().find(|it| &*it.group == group).unwrap().remedy.unwrap()
}

/// The files differ in nothing but a prefix.
#[test]
fn status_gives_the_reason_in_place_of_a_force_that_any_file_would_refuse() {
    let mut fleet =
        Fleet::start(3, &format!("{TOLD}{}{}", group("g", 0, "x:"), group("h", 0, "y:")));
    (0..3).for_each(|server| drop(fleet.client(server)));
    let file = format!("{TOLD}{}{}", group("g", 0, "y:"), group("h", 0, "x:"));
    fleet.kill(0);
    start(&mut fleet, 0, &file, "h");
    assert_says(fleet.veto(&force(), &["h"]), "its file gives some keys of h to g");
    let Remedy { advice, command, .. } = remedy(&fleet, "h");
    assert_says(Some(advice), "its file gives some keys of h to g");
    assert_eq!(command, None);

    fleet.reload([1, 2], &file);
    assert_eq!(remedy(&fleet, "h").command.as_deref(), Some("viewsync force h"));
}

#[test]
fn status_offers_no_force_onto_the_keys_of_a_running_group() {
    let (fleet, _) = with_a_silent_successor();
    fleet.signal(1, "CONT");
    let Remedy { advice, command, .. } = remedy(&fleet, "g");
    assert_says(Some(advice), "group g would take keys that h holds");
    assert_eq!(command, None);
}

#[test]
fn force_waits_for_a_silent_successor_although_every_file_has_been_put_back() {
    let (mut fleet, new) = with_a_silent_successor();
    fleet.configure(&new);
    fleet.restart(2);
    eventually("the list", || fleet.dir.path().join("data/s2/known-groups.json").exists());
    fleet.kill(2);
    fleet.configure(&format!("{TOLD}{}", group("g", 0, "x:")));
    fleet.restart(2);
    fleet.client(2);
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g --absent s1"));
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
}

#[test]
fn a_list_of_groups_that_cannot_be_written_shows_in_status_and_is_tried_until_it_can() {
    let mut fleet = Fleet::stopped(1, 0, &format!("{TOLD}{}", group("h", 0, "x:")));
    let list = fleet.dir.path().join("data/s0/known-groups.json");
    std::fs::create_dir_all(&list).unwrap();
    fleet.restart(0);
    let warns =
        || fleet.status().warnings.values().any(|it| it.contains("cannot write known-groups.json"));
    eventually("the warning", warns);
    std::fs::remove_dir(&list).unwrap();
    eventually("the list", || list.is_file() && !warns());
    assert!(std::fs::read_to_string(list).unwrap().contains(r#""h":"#));
}

#[test]
fn a_list_that_was_read_and_then_cannot_be_written_is_tried_until_it_can() {
    let mut fleet = Fleet::stopped(1, 0, &format!("{TOLD}{}", group("h", 0, "x:")));
    let list = fleet.dir.path().join("data/s0/known-groups.json");
    fleet.restart(0);
    fleet.client(0);
    eventually("the list", || list.is_file());
    std::fs::remove_file(&list).and_then(|()| std::fs::create_dir(&list)).unwrap();
    fleet.reload([0], &format!("{TOLD}{}", group("g", 0, "y:")));
    let warns =
        || fleet.status().warnings.values().any(|it| it.contains("cannot write known-groups.json"));
    eventually("the warning", warns);
    std::fs::remove_dir(&list).unwrap();
    eventually("the list", || list.is_file() && !warns());
    assert!(std::fs::read_to_string(list).unwrap().contains(r#""g":"#));
}

/// The files are put back one edit at a time, and the last to have h is not the one that it ran with.
fn assert_h_is_remembered_after(earlier: &str, last: &str) {
    let (mut fleet, new) = with_a_silent_successor();
    fleet.configure(&new);
    fleet.restart(2);
    fleet.client(2);
    for groups in [earlier, last] {
        fleet.reload([2], &format!("{TOLD}{groups}"));
    }
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
}

#[test]
fn force_waits_for_a_silent_successor_that_an_earlier_file_put_on_other_servers() {
    assert_h_is_remembered_after(&group("h", 0, "x:"), &group("g", 0, "x:"));
}

#[test]
fn force_waits_for_a_silent_successor_whose_name_an_earlier_file_gave_to_other_keys() {
    let both = format!("{}{}", group("g", 0, "x:"), group("h", 1, "y:"));
    assert_h_is_remembered_after(&both, &both);
}

/// s0 has had a file that gave `x:` to h on s1, which its present file does not list.
fn with_a_successor_on_a_deleted_server(present: &str) -> Fleet {
    let mut fleet = Fleet::stopped(2, 0, &format!("{TOLD}{}", group("h", 1, "x:")));
    fleet.restart(0);
    eventually("the list", || fleet.dir.path().join("data/s0/known-groups.json").exists());
    fleet.kill(0);
    fleet.listed = 1;
    fleet.configure(&format!("{TOLD}{present}"));
    fleet.restart(0);
    fleet.client(0);
    fleet
}

#[test]
fn a_group_with_no_note_waits_for_a_successor_on_servers_that_only_an_earlier_file_lists() {
    let fleet = with_a_successor_on_a_deleted_server(&group("g", 0, "x:"));
    for order in [force(), Order::Init { absent: [].into() }] {
        assert_says(fleet.veto(&order, &["g"]), "s1 did not answer");
    }
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
    assert_eq!(fleet.veto(&Order::Init { absent: ["s1".parse().unwrap()].into() }, &["g"]), None);
}

#[test]
fn a_group_with_no_note_waits_for_the_servers_that_an_earlier_file_gave_to_its_own_name() {
    let fleet = with_a_successor_on_a_deleted_server(&group("h", 0, "x:"));
    for order in [force(), Order::Init { absent: [].into() }] {
        assert_says(fleet.veto(&order, &["h"]), "s1 did not answer");
    }
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["h"]), None);
}

#[test]
fn a_note_does_not_hide_the_servers_that_an_earlier_file_gave_to_the_same_name() {
    let mut fleet = with_a_successor_on_a_deleted_server(&group("h", 0, "x:"));
    let has_joined = |fleet: &Fleet| fleet.get(0, "/status").contains(r#""group":"h""#);
    eventually("h to be joined", || has_joined(&fleet));
    fleet.force("h", &[]);
    eventually("the note", || fleet.dir.path().join("data/s0/h.note").exists());
    fleet.destroy_states(0..1);
    fleet.restart(0);
    fleet.client(0);
    eventually("h to be joined again", || has_joined(&fleet));
    assert_says(fleet.veto(&force(), &["h"]), "s1 did not answer");
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["h"]), None);
}

#[test]
fn force_waits_for_a_silent_roster_of_a_file_that_was_put_back() {
    let on = |server| format!("{TOLD}{}", group("g", server, "x:"));
    let mut fleet = Fleet::stopped(3, 0, "");
    start(&mut fleet, 0, &on(0), "g");
    fleet.force("g", &[]);
    eventually("the note", || fleet.dir.path().join("data/s0/g.note").exists());
    fleet.destroy_states(0..1);
    fleet.restart(2);
    fleet.client(2);
    fleet.reload([2], &on(1));
    fleet.reload([2], &on(0));
    start(&mut fleet, 0, &on(0), "g");
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g --absent s1"));
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
}

/// s2 is new since the move, so it sees just what it would in an ordinary move from s1 to s0.
#[test]
fn force_doubts_a_file_that_was_put_back_at_servers_that_never_had_it() {
    let on = |server| format!("{TOLD}{}", group("g", server, "x:"));
    let mut fleet = Fleet::stopped(3, 0, "");
    start(&mut fleet, 0, &on(0), "g");
    fleet.force("g", &[]);
    eventually("the note", || fleet.dir.path().join("data/s0/g.note").exists());
    fleet.destroy_states(0..1);
    fleet.configure(&on(1));
    fleet.restart(2);
    fleet.client(2);
    fleet.reload([2], &on(0));
    start(&mut fleet, 0, &on(0), "g");
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g --absent s1"));
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
}

#[test]
fn a_damaged_list_of_groups_is_kept_and_warned_of_until_it_is_deleted() {
    let (mut fleet, new) = with_a_silent_successor();
    let list = fleet.dir.path().join("data/s2/known-groups.json");
    fleet.configure(&new);
    fleet.restart(2);
    eventually("the list", || list.exists());
    fleet.kill(2);
    let mut damaged = std::fs::read(&list).unwrap();
    damaged.pop();
    std::fs::write(&list, &damaged).unwrap();
    fleet.configure(&format!("{TOLD}{}", group("g", 0, "x:")));
    fleet.restart(2);
    fleet.client(2);

    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
    assert_says(fleet.status().warnings.remove("s2"), "it could not be read");
    assert_eq!(std::fs::read(&list).unwrap(), damaged);

    std::fs::remove_file(&list).unwrap();
    eventually("a new list", || list.exists() && fleet.status().warnings.is_empty());
}

#[test]
fn a_successor_that_is_still_in_the_file_is_remembered_with_the_servers_that_the_file_has_lost() {
    let mut fleet = with_a_successor_on_a_deleted_server(&group("h", 0, "x:"));
    fleet.kill(0);
    std::fs::write(fleet.dir.path().join("data/s0/known-rosters.json"), "{}").unwrap();
    start(&mut fleet, 0, &format!("{TOLD}{}", group("h", 0, "x:")), "h");
    assert_says(fleet.veto(&force(), &["h"]), "s1 did not answer");
}

/// Gives s0 a memory of so many more groups, with 4 KiB of settings each, on a server that is gone.
/// Their names put half of them before h, and half after.
fn remember_more_groups(fleet: &mut Fleet, count: usize) {
    fleet.kill(0);
    let path = fleet.dir.path().join("data/s0/known-groups.json");
    let known = std::fs::read_to_string(&path).unwrap();
    let (_, like_h) = known.split_once(r#""h":"#).unwrap();
    // The settings are a list of bytes. These have the prefix `y:`, and a long comment.
    let padded = format!(r#""app":[{}10,"#, "35,".repeat(4000));
    let description = like_h.strip_suffix('}').unwrap().replace("120,58", "121,58");
    let description = description.replace(r#""app":["#, &padded).replace("s1", "gone");
    let more = (0..count).map(|it| format!(r#""{}{it}":{description},"#, ["a", "z"][it % 2]));
    std::fs::write(path, format!("{{{}{}", String::from_iter(more), &known[1..])).unwrap();
    fleet.restart(0);
    fleet.client(0);
}

#[test]
fn an_order_heeds_every_former_group_although_they_are_more_than_one_request_holds() {
    let mut fleet = with_a_successor_on_a_deleted_server(&group("g", 0, "x:"));
    remember_more_groups(&mut fleet, 360);
    let list = fleet.dir.path().join("data/s0/known-groups.json");
    assert!(list.metadata().unwrap().len() > 4 << 20);
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g --absent s1"));
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
}

#[test]
fn a_server_answers_however_many_former_groups_it_remembers() {
    let mut fleet = with_a_successor_on_a_deleted_server(&group("g", 0, "x:"));
    remember_more_groups(&mut fleet, 1400);
    assert!(fleet.status().unreachable.is_empty(), "a running server is taken for silent");
}

/// It may have moved since that file was written.
#[test]
fn force_waits_for_any_silent_server_if_a_file_gives_its_keys_to_another_group() {
    let (mut fleet, _) = with_a_silent_successor();
    fleet.configure(&format!("{TOLD}{}", group("h", 0, "x:")));
    fleet.restart(2);
    fleet.client(2);
    fleet.configure(&format!("{TOLD}{}", group("g", 0, "x:")));
    assert_says(fleet.veto(&force(), &["g"]), "s1 did not answer");
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g --absent s1"));
    assert_eq!(fleet.veto_without(&["s1"], &force(), &["g"]), None);
}

/// Each could be forced but for the other's silent server.
#[test]
fn status_offers_no_force_that_the_silent_servers_of_another_stopped_group_rule_out() {
    let pair = |name, prefix| {
        format!("groups.{name} = {{ roster = ['s0', 's1'], app.prefix = '{prefix}' }}\n")
    };
    let file = format!("{TOLD}{}{}", pair("g", "x:"), pair("h", "x:y"));
    let mut fleet = Fleet::stopped(2, 0, "");
    start(&mut fleet, 0, &file, "g");
    eventually("h to be joined", || fleet.get(0, "/status").contains(r#""group":"h""#));
    let order = Order::Force { gone: ["s1".parse().unwrap()].into() };
    assert_says(fleet.veto(&order, &["g"]), "group h may hold some of the keys of g");
    let Remedy { advice, command, .. } = remedy(&fleet, "g");
    assert_eq!(command, None);
    assert_says(Some(advice), "group h may hold some of the keys of g");
}

#[test]
fn force_does_not_wait_for_a_deleted_server_of_an_earlier_file_that_had_other_keys() {
    let fleet = with_a_successor_on_a_deleted_server(&group("g", 0, "y:"));
    assert_eq!(fleet.veto(&force(), &["g"]), None);
    assert_eq!(remedy(&fleet, "g").command.as_deref(), Some("viewsync force g"));
}

/// They may come back with their old files, but a `force` of an older group must then account for s0.
#[test]
fn a_group_is_given_keys_while_most_of_the_fleet_is_silent_only_if_all_of_those_are_named() {
    let (mut fleet, file) = (Fleet::stopped(3, 0, ""), format!("{TOLD}{}", group("h", 0, "x:")));
    start(&mut fleet, 0, &file, "h");
    assert_says(fleet.veto(&init(&["s1"]), &["h"]), "s2 did not answer");
    assert_says(fleet.veto_without(&["s1"], &force(), &["h"]), "s2 did not answer");
    assert_eq!(fleet.veto(&init(&["s1", "s2"]), &["h"]), None);
    fleet.init();

    fleet.signal(0, "STOP");
    start(&mut fleet, 1, &format!("{TOLD}{}", group("g", 1, "x:")), "g");
    fleet.restart(2);
    fleet.client(2);
    assert_says(fleet.veto(&force(), &["g"]), "s0 did not answer");
}

fn alone_on_x(name: &str, server: usize, durable: bool) -> String {
    TOLD.to_owned() + &group(name, server, "x:").replace(" }", &format!(", durable = {durable} }}"))
}

/// Stops g, on s0, and gives its keys to h on s2. The order is true, since s0 stays stopped until it has
/// ended. Then s0 starts with its saved state and its old file, which has this many servers.
fn assert_a_stopped_group_gives_way(servers_in_old_file: usize, durable: bool) {
    let mut fleet = Fleet::stopped(3, 0, "");
    let [old, new] = [("g", 0), ("h", 2)].map(|(name, at)| alone_on_x(name, at, durable));
    start(&mut fleet, 0, &old, "g");
    fleet.init_group("g");
    fleet.until([0], "members=1");
    fleet.signal(0, "TERM");
    assert!(fleet.exit_status(0).success());

    start(&mut fleet, 2, &new, "h");
    fleet.restart(1);
    fleet.client(1);
    assert_eq!(fleet.veto(&init(&["s0"]), &["h"]), None);
    fleet.init_group("h");
    eventually("h to sell", || fleet.client(2).say("SET x:1 ann NX") == "OK");

    fleet.listed = servers_in_old_file;
    start(&mut fleet, 0, &old, "g");
    let is_held_back = || fleet.get(0, "/status").contains("knows_rival");
    let has_resumed = || fleet.log(0).contains("resumed its place");
    eventually("s0 to have asked the fleet", || is_held_back() || has_resumed());
    assert_ne!(fleet.client(0).say("SET x:1 bob NX"), "OK", "a seat was sold twice");
    assert!(is_held_back() && !has_resumed());
}

#[test]
fn a_stopped_group_does_not_resume_with_keys_that_were_given_away() {
    [false, true].into_iter().for_each(|it| assert_a_stopped_group_gives_way(3, it));
}

#[test]
fn a_stopped_group_does_not_resume_with_keys_that_went_to_servers_which_its_file_lacks() {
    [false, true].into_iter().for_each(|it| assert_a_stopped_group_gives_way(2, it));
}

#[test]
fn a_stopped_group_resumes_beside_a_rival_that_has_never_run() {
    [false, true].into_iter().for_each(resume_beside_a_rival_that_has_never_run);
}

fn resume_beside_a_rival_that_has_never_run(durable: bool) {
    let mut fleet = Fleet::stopped(2, 0, "");
    let [old, new] = [("g", 0), ("h", 1)].map(|(name, at)| alone_on_x(name, at, durable));
    start(&mut fleet, 0, &old, "g");
    fleet.init_group("g");
    eventually("g to sell", || fleet.client(0).say("SET x:1 ann NX") == "OK");
    fleet.signal(0, "TERM");
    assert!(fleet.exit_status(0).success());

    start(&mut fleet, 1, &new, "h");
    start(&mut fleet, 0, &old, "g");
    eventually("g to resume", || fleet.client(0).say("GET x:1") == "ann");
}
