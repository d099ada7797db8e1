//! A loss of power can take the notes of a move, so a server writes the move down before it asks for it.

use std::fs;
use std::time::{Duration, Instant};

use viewsync_harness::Signal;
use viewsync_ops::Health;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, members};

fn wait_for_record(cluster: &Cluster, servers: &str, exists: bool) {
    let is_so = |at| cluster.path(&format!("data-{at}/g.moving")).exists() == exists;
    eventually("the move's record is as expected", || servers.chars().all(is_so).then_some(()));
}

/// The group moves from abc to def while a sleeps. Then b and c come back with these files as they were
/// when they asked for the move, and with the old fleet file. The new roster is paused, and a wakes.
fn lose_power_after_a_move(files: &[&str]) -> Cluster {
    let (old, new) = (channel("g", "abc"), channel("g", "def"));
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, &old]);
    cluster.signal('a', Signal::STOP);
    cluster.wait_for("g", |g| members(g) == "bc");
    cluster.write_fleet("abcdef", &[TOLD_TO_START, &new]);
    "bc".chars().for_each(|server| cluster.signal(server, Signal::HUP));
    wait_for_record(&cluster, "bc", true);
    let paths =
        files.iter().flat_map(|it| ['b', 'c'].map(|at| cluster.path(&format!("data-{at}/{it}"))));
    // A copy would give itself away, which a file that a loss of power brings back does not.
    let synced =
        Vec::from_iter(paths.enumerate().map(|(n, it)| (cluster.path(&format!("synced-{n}")), it)));
    synced.iter().for_each(|(link, path)| fs::hard_link(path, link).unwrap());

    cluster.start_all("def");
    cluster.wait_for("g", |g| members(g) == "def" && g.roster.concat() == "def");
    wait_for_record(&cluster, "bcdef", false);
    "def".chars().for_each(|server| cluster.signal(server, Signal::STOP));
    cluster.kill_together("bc");
    "bc".chars().for_each(|server| cluster.wipe(server));
    for (link, path) in synced {
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::rename(link, path)).unwrap();
    }
    cluster.write_fleet("abc", &[TOLD_TO_START, &old]);
    cluster.start_all("bc");
    cluster.signal('a', Signal::CONT);
    cluster
}

#[test]
fn a_sleeper_beside_servers_that_lost_power_before_they_noted_a_move_founds_nothing() {
    let cluster = lose_power_after_a_move(&["g.note", "g.moving"]);
    cluster.advised("g", "force g --gone d,e,f");
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(5) {
        assert!(!cluster.wait_for("g", |_| true).has_primary, "there is a second primary");
    }
    cluster.run("force g --yes").expect(1, &["It waits for d, e, f."]);

    "def".chars().for_each(|server| cluster.signal(server, Signal::CONT));
    cluster.write_fleet("abcdef", &[TOLD_TO_START, &channel("g", "def")]);
    "abc".chars().for_each(|server| cluster.signal(server, Signal::HUP));
    cluster.wait_for("g", |g| g.health == Health::Ok && g.servers.len() == 3);
    assert_eq!(cluster.send('d', "g"), "STABLE");
    wait_for_record(&cluster, "abc", false);
}

/// The control. It is also why disks that were rolled back to before a move are an assumption.
#[test]
fn without_the_record_of_the_move_they_recover_the_group() {
    let cluster = lose_power_after_a_move(&["g.note"]);
    cluster.wait_for("g", |g| g.has_primary && members(g) == "abc");
}

#[test]
fn a_member_that_cannot_write_a_move_down_does_not_approve_it() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    fs::create_dir(cluster.path("data-b/g.moving")).unwrap();
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")]);
    cluster.start('d');
    cluster.run("reload").expect(3, &["its move cannot be written to disk at b", "g.moving"]);
    assert_eq!(cluster.wait_for("g", |_| true).roster.concat(), "abc");
    assert_eq!(cluster.send('b', "g"), "STABLE");

    fs::remove_dir(cluster.path("data-b/g.moving")).unwrap();
    cluster.wait_for("g", |g| members(g) == "abcd");
    wait_for_record(&cluster, "abcd", false);
}

#[test]
fn a_move_that_was_undone_is_forgotten_and_holds_no_recovery_up() {
    let on = |roster| channel("g", roster);
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &on("abc")]);
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &on("abcd")]);
    cluster.run("reload a b c --no-wait").expect(0, &[]);
    wait_for_record(&cluster, "abc", true);

    // One of them hears of it only by a restart.
    cluster.stop('a', Signal::KILL);
    cluster.write_fleet("abc", &[TOLD_TO_START, NO_EVICTION, &on("abc")]);
    cluster.start('a');
    cluster.run("reload b c --no-wait").expect(0, &[]);
    wait_for_record(&cluster, "abc", false);
    cluster.wait_until_whole();

    cluster.kill_together("bc");
    cluster.start_all("bc");
    cluster.wait_until_whole();
}
