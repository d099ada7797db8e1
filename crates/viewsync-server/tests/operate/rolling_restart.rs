//! Every server is restarted in turn while all of them send as fast as they can.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use viewsync_harness::Signal;

use crate::cluster::{Cluster, NO_EVICTION, SECURED, TOLD_TO_START, channel, eventually, group};
use crate::load::{App, Sent, wait_for_progress};

const SERVERS: &str = "abcde";
const GROUPS: [(&str, &str); 2] = [("five", "abcde"), ("three", "ace")];

#[test]
fn a_rolling_restart_under_load_loses_no_send_and_refuses_none_at_a_server_that_stays() {
    let rosters = GROUPS.map(|(name, roster)| group(name, roster)).concat();
    let mut cluster = Cluster::new(SERVERS, &[SECURED, NO_EVICTION, &rosters]);
    let start = |cluster: &mut Cluster, server, life| {
        cluster.start(server);
        let groups = GROUPS.iter().filter(|(_, roster)| roster.contains(server));
        groups.map(|(group, _)| App::start(cluster, server, group, life)).collect::<Vec<_>>()
    };
    let mut apps: Vec<_> = SERVERS.chars().flat_map(|at| start(&mut cluster, at, 1)).collect();
    let mut sent = Vec::new();
    wait_for_progress(&apps);

    for server in SERVERS.chars() {
        let leaving: Vec<_> = apps.extract_if(.., |app| app.server == server).collect();
        leaving.iter().for_each(|app| app.shared.server_is_leaving.store(true, Relaxed));
        assert!(cluster.stop(server, Signal::TERM).success());
        for app in leaving {
            sent.push((app.group, app.name, app.sender.join().unwrap()));
            app.replica.join().unwrap();
        }
        apps.extend(start(&mut cluster, server, 2));
        // Only what an orchestrator would wait for.
        eventually("it is ready", || cluster.get(server, "/readyz").filter(|it| it.0 == 200));
    }
    wait_for_progress(&apps);

    apps.iter().for_each(|app| app.shared.finished.store(true, Relaxed));
    let mut replicas = Vec::new();
    for app in apps {
        sent.push((app.group, app.name, app.sender.join().unwrap()));
        assert!(!app.replica.is_finished());
        replicas.push((app.group, app.shared));
    }
    for (group, sender, Sent { stable, unanswered }) in &sent {
        assert_eq!(*unanswered, 0, "{sender} was not told what became of its sends to {group}");
        for (_, replica) in replicas.iter().filter(|(other, _)| other == group) {
            let applied = replica.counts.lock().unwrap().get(sender).copied().unwrap_or(0);
            assert_eq!(applied, *stable, "from {sender} in {group}");
        }
    }
    // From the logs, because a restarted server's status has forgotten the earlier views.
    let logs: String = SERVERS.chars().map(|server| cluster.log(server).to_lowercase()).collect();
    for server in SERVERS.chars() {
        assert!(["left", "joined"].iter().all(|how| logs.contains(&format!("{server}: {how}"))));
    }
    assert!(!logs.contains("crashed"));
    replicas.iter().for_each(|(_, replica)| replica.server_is_leaving.store(true, Relaxed));
    println!("{} sends were stable", sent.iter().map(|(.., sent)| sent.stable).sum::<u64>());
}

#[test]
fn a_rebuilt_server_is_not_ready_while_a_roster_that_its_file_has_dropped_still_lists_it() {
    let (old, new) = (channel("g", "abc"), channel("g", "def"));
    let mut cluster = Cluster::formed("abcdef", &[TOLD_TO_START, NO_EVICTION, &old]);
    cluster.stop('a', Signal::TERM);
    cluster.wipe('a');
    cluster.write_fleet("abcdef", &[TOLD_TO_START, NO_EVICTION, &new]);
    cluster.start('a');
    eventually("it says why", || {
        cluster.get('a', "/readyz").filter(|(_, why)| why.starts_with("missed by b, c:"))
    });
    assert_eq!(cluster.get('a', "/readyz").unwrap().0, 503);

    // With the file that the group runs with, it is soon back.
    cluster.write_fleet("abcdef", &[TOLD_TO_START, NO_EVICTION, &old]);
    cluster.run("reload").expect(0, &[]);
    cluster.wait_until_whole();
}

/// Rebuilds a, of a group of two, with a file that moves the group. Meanwhile b is sent this signal.
fn with_one_of_two_rebuilt(signal: Signal) -> Cluster {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, &channel("g", "ab")]);
    cluster.stop('a', Signal::KILL);
    cluster.wipe('a');
    cluster.write_fleet("abcd", &[TOLD_TO_START, &channel("g", "cd")]);
    cluster.signal('b', signal);
    cluster.start('a');
    cluster
}

fn wait_until_claimed(cluster: &Cluster) {
    let is_claimed = |(_, status): &(u16, String)| status.contains(r#""claimed_by":["b"]"#);
    eventually("b's word", || cluster.get('a', "/status").filter(is_claimed));
}

#[test]
fn a_rebuilt_server_believes_the_only_member_of_a_group_that_misses_it() {
    let cluster = with_one_of_two_rebuilt(Signal::CONT);
    wait_until_claimed(&cluster);
    let (code, why) = cluster.get('a', "/readyz").unwrap();
    assert!(code == 503 && why.starts_with("missed by b:"), "{code} {why}");
}

#[test]
fn one_callers_word_does_not_make_a_server_unready_once_it_has_been_ready() {
    // The note of another group spares it a look at the fleet.
    let h = channel("h", "acd");
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, &channel("g", "ab"), &h]);
    cluster.stop('a', Signal::KILL);
    std::fs::remove_file(cluster.path("data-a/g.note")).unwrap();
    cluster.write_fleet("abcd", &[TOLD_TO_START, &channel("g", "cd"), &h]);
    cluster.signal('b', Signal::STOP);
    cluster.start('a');
    eventually("it is ready", || cluster.get('a', "/readyz").filter(|it| it.0 == 200));
    cluster.signal('b', Signal::CONT);
    wait_until_claimed(&cluster);
    assert_eq!(cluster.get('a', "/readyz").unwrap().0, 200);
}

#[test]
fn a_rebuilt_server_waits_for_a_silent_member_of_a_group_that_misses_it() {
    let cluster = with_one_of_two_rebuilt(Signal::STOP);
    let has_listened = |(_, why): &(u16, String)| !why.starts_with("starting");
    let (code, why) =
        eventually("its verdict", || cluster.get('a', "/readyz").filter(has_listened));
    assert_eq!(code, 503, "the next restart would lose the data");
    assert!(why.starts_with("no answer from b:"), "{why}");
}

#[test]
fn a_rebuilt_server_finds_a_roster_that_lists_it_although_no_member_can_call_it() {
    let (old, new) = (channel("g", "ab"), channel("g", "cd"));
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, &old]);
    cluster.stop('a', Signal::KILL);
    // Without its record of orders it would call the members, which could then answer.
    std::fs::remove_file(cluster.path("data-a/g.note")).unwrap();
    cluster.write_fleet("abcd", &[TOLD_TO_START, &new]);
    cluster.edit_fleet("a.address = '127.0.0.1", "a.address = '127.0.0.2");
    cluster.start('a');
    let has_listened = |(_, why): &(u16, String)| !why.starts_with("starting");
    let (code, why) =
        eventually("its verdict", || cluster.get('a', "/readyz").filter(has_listened));
    assert!(code == 503 && why.starts_with("missed in g:"), "{code} {why}");
}

#[test]
fn one_dead_machine_does_not_keep_a_rebuilt_server_from_being_ready() {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, &channel("g", "abc")]);
    cluster.kill_together("ad");
    cluster.wipe('a');
    cluster.start('a');
    cluster.wait_until_whole();
}

#[test]
fn the_members_of_a_first_start_are_ready_beside_a_silent_group() {
    let mut cluster =
        Cluster::new("abc", &[TOLD_TO_START, &channel("g", "ab"), &channel("h", "c")]);
    cluster.start_all("ab");
    cluster.run("init g --absent c").expect(0, &["started g"]);
    eventually("it is ready", || cluster.get('a', "/readyz").filter(|it| it.0 == 200));
}

#[test]
fn a_server_is_not_ready_before_the_members_have_had_time_to_call_it() {
    for (settings, seconds) in [("", 3), (NO_EVICTION, 7)] {
        let mut cluster = Cluster::new("ab", &[settings, &channel("g", "b")]);
        cluster.start('b');
        let began = Instant::now();
        cluster.start('a');
        eventually("it is ready", || cluster.get('a', "/readyz").filter(|it| it.0 == 200));
        assert!(began.elapsed() >= Duration::from_secs(seconds));
    }
}
