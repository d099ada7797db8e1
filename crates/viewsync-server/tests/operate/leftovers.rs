//! Old files, old notes and old states: what they hold up, and what `status` says will end that.

use viewsync_harness::Signal;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, members};

fn write_roster(cluster: &Cluster, roster: &str) {
    write_roster_beside(cluster, roster, "");
}

fn write_roster_beside(cluster: &Cluster, roster: &str, other: &str) {
    cluster.write_fleet("abcdef", &[TOLD_TO_START, NO_EVICTION, &channel("g", roster), other]);
}

/// Unless some disk that answers has a group, no server can be named as absent.
fn bystander() -> String {
    channel("h", "e")
}

/// The group starts on a, b and c, and moves to a, b and d. Server c never gets the new file, so it
/// keeps its state. Then the others lose their disks.
fn only_a_retired_server_has_state(other: &str) -> Cluster {
    let mut cluster =
        Cluster::new("abcdef", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc"), other]);
    cluster.copy_fleet_to('c');
    cluster.start_all("abcdef");
    cluster.run("init").expect(0, &["started g"]);
    cluster.wait_until_whole();
    write_roster_beside(&cluster, "abd", other);
    cluster.run("reload a b d").expect(0, &[]);
    eventually("c knows", || cluster.send('c', "g").contains("not-member").then_some(()));
    cluster.kill_together("abd");
    "abd".chars().for_each(|server| cluster.wipe(server));
    cluster
}

#[test]
fn status_and_force_say_that_a_state_off_the_roster_is_kept() {
    let mut cluster = only_a_retired_server_has_state("");
    cluster.start_all("abd");
    let force = cluster.advised("g", "force g");
    let kept = "It keeps the state at c";
    cluster.run("status").expect(3, &["c (holds_state)", kept, "restart its holder"]);
    cluster.run_typing(force, "g\n").expect(0, &[kept]);
    cluster.wait_for("g", |g| members(g) == "abd");
}

#[test]
fn a_retired_server_with_the_state_of_an_earlier_life_is_no_second_primary() {
    let mut cluster = only_a_retired_server_has_state(&bystander());
    cluster.signal('c', Signal::STOP);
    cluster.start_all("abd");
    cluster
        .run_typing(cluster.advised("g", "force g --absent c"), "g\n")
        .expect(0, &["starts empty"]);
    cluster.signal('c', Signal::CONT);

    cluster.wait_for("g", |g| members(g) == "abd" && g.remedy.is_some());
    cluster.run("status").expect(0, &["g ok", "The state at c is from another group"]);
    assert_eq!(cluster.send('a', "g"), "STABLE");
    cluster.kill_together("c");
    cluster.start('c');
    assert!(cluster.wait_for("g", |g| g.has_primary).remedy.is_none());
}

#[test]
fn a_stale_file_that_names_a_dead_server_is_named_and_correcting_it_ends_the_wait() {
    let mut cluster = Cluster::new("abcdef", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.start_all("abc");
    cluster.run("init --absent d,e,f").expect(0, &["started g"]);
    cluster.wait_until_whole();
    cluster.kill_together("abc");
    write_roster(&cluster, "abcf");
    cluster.copy_fleet_to('c');
    write_roster(&cluster, "abc");
    cluster.start_all("cab");

    cluster.advised("g", "force g --gone f --absent d,e");
    cluster.run("status").expect(3, &["It waits for f.", "The file at c has another roster"]);
    cluster.copy_fleet_to('c');
    cluster.run("reload c --no-wait").expect(0, &[]);
    cluster.run_typing(cluster.advised("g", "force g --absent d,e,f"), "g\n").expect(0, &[]);
    cluster.wait_for("g", |g| members(g) == "abc");
}

#[test]
fn the_note_of_an_earlier_life_is_older_than_the_living_groups() {
    let mut cluster = Cluster::formed(
        "abcdef",
        &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc"), &bystander()],
    );
    cluster.kill_together("abc");
    "ab".chars().for_each(|server| cluster.wipe(server));
    write_roster_beside(&cluster, "def", &bystander());
    cluster.start_all("ab");
    cluster.run("reload --no-wait").expect(3, &["no answer from c"]);
    let force = cluster.advised("g", "force g --absent c");
    cluster.run_typing(force, "g\n").expect(0, &["Roster: d, e, f"]);
    cluster.wait_for("g", |g| members(g) == "def");

    cluster.kill_together("def");
    cluster.start_all("cd");
    assert_eq!(cluster.wait_for("g", |_| true).agreed.unwrap().roster.concat(), "def");
    let force = cluster.advised("g", "force g --gone e,f");
    cluster.run_typing(force, "g\n").expect(0, &["Roster: d, e, f Founder: d"]);
}

#[test]
fn a_running_server_that_has_lost_the_group_is_not_waited_for() {
    let (g, h) = (channel("g", "abc"), channel("h", "abc"));
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &g, &h]);
    cluster.kill_together("abc");
    cluster.wipe('a');
    cluster.write_fleet("abc", &[TOLD_TO_START, NO_EVICTION, &h]);
    cluster.start_all("abc");
    cluster.force_as_advised("g");
    cluster.wait_for("g", |g| g.has_primary && members(g) == "bc");
}

#[test]
fn force_goes_by_the_files_if_the_whole_roster_of_the_newest_note_is_lost() {
    let mut cluster =
        Cluster::formed("abcdef", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    write_roster(&cluster, "ab");
    cluster.run("reload").expect(0, &[]);
    // `reload` does not wait for this, and until then c has a state, which `force` would keep.
    let has_left = |(_, status): &(u16, String)| status.contains(r#""groups":[]"#);
    eventually("c has dropped its state", || cluster.get('c', "/status").filter(has_left));
    cluster.kill_together("ab");
    write_roster(&cluster, "def");
    cluster.run("reload --no-wait").expect(3, &["no answer from a, b"]);
    let plan = ["Roster: d, e, f", "Without: a, which is named by c"];
    cluster.run_typing(cluster.advised("g", "force g --gone a,b"), "g\n").expect(0, &plan);
    cluster.wait_for("g", |g| members(g) == "def");
}

#[test]
fn a_server_whose_old_note_leaves_it_out_is_not_ready_while_the_agreed_roster_lists_it() {
    let mut cluster =
        Cluster::formed("abcdef", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    let note = cluster.path("data-c/g.note");
    let as_a_member = std::fs::read(&note).unwrap();
    write_roster(&cluster, "ab");
    cluster.run("reload").expect(0, &[]);
    let retired = || std::fs::read(&note).ok().filter(|it| *it != as_a_member);
    let retired = eventually("c has noted that it is retired", retired);
    write_roster(&cluster, "abc");
    cluster.run("reload").expect(0, &[]);

    cluster.kill_together("abc");
    std::fs::write(&note, retired).unwrap();
    cluster.start_all("bc");
    eventually("c is not ready", || cluster.get('c', "/readyz").filter(|it| it.0 == 503));
}

#[test]
fn status_names_a_retired_servers_note_that_holds_up_only_force() {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")]);
    let note = cluster.path("data-c/g.note");
    let as_a_member = std::fs::read(&note).unwrap();
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ab")]);
    cluster.run("reload").expect(0, &[]);
    for server in ['a', 'b'] {
        let note = || std::fs::read_to_string(cluster.path(&format!("data-{server}/g.note"))).ok();
        eventually("the move is noted", || note().filter(|it| it.contains(r#"["a","b"]"#)));
    }
    cluster.kill_together("abcd");
    std::fs::write(&note, as_a_member).unwrap();
    cluster.start_all("abc");

    cluster.advised("g", "force g --gone d");
    cluster.run("status").expect(3, &["c (old_note)", "It waits for d.", "The note at c"]);
}
