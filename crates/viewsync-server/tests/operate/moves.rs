//! Groups that change their rosters and settings while they are busy.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use viewsync::{Delivery, Phase, ServerStatus};
use viewsync_harness::Signal;
use viewsync_ops::{Role, ServerInGroup};

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, group, members};
use crate::load::{App, Sent, listener, wait_for_progress};

fn start_apps(cluster: &Cluster, servers: &str) -> Vec<App> {
    servers.chars().map(|server| App::start(cluster, server, "g", 1)).collect()
}

/// Ends the load, and checks that those who stayed hold exactly what was reported stable.
fn assert_nothing_lost(staying: Vec<App>, retired: Vec<App>) {
    let replicas: Vec<_> = staying.iter().map(|app| app.shared.clone()).collect();
    replicas.iter().for_each(|replica| replica.finished.store(true, Relaxed));
    let outcome = |app: App| (app.name, app.sender.join().unwrap());
    let sent: Vec<_> = retired.into_iter().chain(staying).map(outcome).collect();
    for (sender, Sent { stable, unanswered }) in sent {
        assert!(stable > 0 && unanswered == 0, "{sender}");
        for replica in &replicas {
            assert_eq!(replica.counts.lock().unwrap().get(&sender), Some(&stable), "{sender}");
        }
    }
    replicas.iter().for_each(|replica| replica.server_is_leaving.store(true, Relaxed));
}

#[test]
fn replacing_every_server_in_one_edit_under_load_keeps_the_data() {
    let mut cluster = Cluster::new("abc", &[TOLD_TO_START, NO_EVICTION, &group("g", "abc")]);
    cluster.start_all("abc");
    let old = start_apps(&cluster, "abc");
    cluster.run("init").expect(0, &["started g"]);
    wait_for_progress(&old);
    let epoch = cluster.wait_for("g", |_| true).view.unwrap().epoch;

    cluster.write_fleet("abcdef", &[TOLD_TO_START, NO_EVICTION, &group("g", "def")]);
    cluster.start_all("def");
    let new = start_apps(&cluster, "def");
    // The file's roster is all strangers, and they are ready to start.
    cluster.run("init").expect(0, &["already running: g"]);
    cluster.run("check").expect(0, &["g: will add d, e, f; take off a, b, c"]);
    for app in &old {
        app.shared.server_is_leaving.store(true, Relaxed);
        app.shared.is_retiring.store(true, Relaxed);
    }
    cluster.run("reload").expect(0, &["6 of 6", "now running as the file says: g"]);

    let g = cluster.wait_for("g", |_| true);
    assert_eq!([members(&g), g.roster.concat()], ["def"; 2]);
    assert_eq!(g.view.unwrap().epoch, epoch);
    wait_for_progress(&new);
    eventually("the old clients are told", || {
        old.iter().all(|it| it.replica.is_finished()).then_some(())
    });
    assert_nothing_lost(new, old);
    cluster.wait_until_whole();
    cluster.run("check").expect(0, &["no group will change"]);
}

#[test]
fn a_stale_file_delays_a_change_of_settings_and_nothing_else() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &group("g", "abc")]);
    cluster.copy_fleet_to('c');
    cluster.start_all("abc");
    let apps = start_apps(&cluster, "abc");
    wait_for_progress(&apps);
    let settings = || {
        let agreed = cluster.wait_for("g", |_| true).agreed.unwrap();
        (agreed.delivery, agreed.evict_after)
    };

    let edit = "groups.g.delivery = 'safe'\ngroups.g.evict_after_ms = 90000\n";
    cluster.write_fleet("abc", &[NO_EVICTION, &group("g", "abc"), edit]);
    let changes =
        "change delivery from on_receipt to safe; change evict_after_ms from 120000 to 90000";
    cluster
        .run("reload")
        .expect(1, &[changes, "c read a file", "waits for c (it has another file)"]);
    cluster.run("status").expect(0, &["the file at a, b asks to", "waits for c (file_differs)"]);
    // Two servers have the new file, but it is the group's agreement that counts.
    cluster.run("check").expect(0, &[changes]);
    let waiting = r#"viewsync_group_move_waiting_for{group="g",peer="c",why="file_differs"} 1"#;
    assert!(cluster.has_metric('a', waiting));
    wait_for_progress(&apps);
    assert_eq!(settings(), (Delivery::OnReceipt, Duration::from_secs(120)));
    cluster.run("reload a").expect(3, &["waits for c"]);
    cluster.run("reload a --no-wait").expect(0, &[]);

    cluster.copy_fleet_to('c');
    cluster.run("reload").expect(0, &["now running as the file says: g"]);
    assert_eq!(settings(), (Delivery::Safe, Duration::from_secs(90)));
    wait_for_progress(&apps);
    assert_nothing_lost(apps, Vec::new());
}

#[test]
fn reload_notices_that_a_group_has_moved_since_the_dry_run() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &channel("g", "abc")]);
    "abc".chars().for_each(|server| cluster.copy_fleet_to(server));
    cluster.start_all("abc");
    cluster.wait_until_whole();
    let original = fs::read_to_string(cluster.path("fleet.toml")).unwrap();
    let give_edit_to = |server| {
        let edited = format!("{original}groups.g.delivery = 'safe'\n");
        fs::write(cluster.path(&format!("{server}.toml")), edited).unwrap();
        cluster.signal(server, Signal::HUP);
    };
    "ab".chars().for_each(give_edit_to);
    let differs = r#"viewsync_group_file_differs{group="g"} 1"#;
    eventually("a has the edit", || cluster.has_metric('a', differs).then_some(()));

    // The edit is undone at a, through a pipe, which holds the command up after its dry run.
    let path = cluster.path("a.toml");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::scope(|scope| {
        let undo = scope.spawn(|| cluster.run("reload a"));
        let mut pipe = fs::File::options().write(true).open(&path).unwrap();
        give_edit_to('c');
        eventually("the edit has been agreed", || {
            let status: ServerStatus =
                serde_json::from_str(&cluster.get('c', "/status")?.1).ok()?;
            (status.groups[0].configuration.as_ref()?.delivery == Delivery::Safe).then_some(())
        });
        pipe.write_all(original.as_bytes()).unwrap();
        drop(pipe);
        undo.join().unwrap().expect(3, &["b (it has another file)"]);
    });
}

#[test]
fn an_edit_that_deletes_the_members_before_they_have_agreed_is_refused() {
    let cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.write_fleet("ade", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ade")]);
    let why = "cannot move g: this file also deletes b, c from [servers], so they cannot be told";
    cluster.run("check").expect(1, &[why]);
    cluster.run("reload").expect(1, &[why, "no server was told"]);
    assert!(cluster.has_metric('a', "viewsync_group_file_differs{group=\"g\"} 0"));

    cluster.write_fleet("def", &[TOLD_TO_START, NO_EVICTION, &channel("g", "def")]);
    cluster.run("check").expect(0, &["nobody can tell them: put them back under [servers]"]);
}

#[test]
fn reload_names_a_new_server_that_cannot_reach_the_group() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    let wanted = [TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")];
    cluster.write_fleet("abcd", &wanted);
    cluster.edit_fleet("address = '127.0.0.1", "address = '127.0.0.2");
    cluster.copy_fleet_to('d');
    cluster.start('d');
    cluster.write_fleet("abcd", &wanted);
    cluster.run("reload a b c").expect(3, &["waits for d (it has not reached the members)"]);
    assert_eq!(cluster.send('a', "g"), "STABLE");
}

#[test]
fn a_server_that_restarts_with_a_file_that_has_dropped_it_still_takes_part_until_it_is_retired() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &group("g", "abc")]);
    cluster.start_all("abc");
    let apps = ['a', 'b', 'c'].map(|server| listener(&cluster, server, "g"));
    eventually("all are in", || apps.iter().all(|it| it.in_view.load(Relaxed)).then_some(()));
    cluster.kill_together("abc");

    cluster.write_fleet("abc", &[NO_EVICTION, &group("g", "ab")]);
    cluster.start_all("abc");
    let _staying = ['a', 'b'].map(|server| listener(&cluster, server, "g"));
    cluster.wait_for("g", |g| {
        g.servers.iter().filter(|it| matches!(it.role, Role::Joined(_))).count() == 2
    });
    cluster.run("status").expect(3, &["No application has joined it at c"]);
    assert_eq!(cluster.get('c', "/readyz"), Some((503, "g: not_joined\n".into())));
    let _leaving = listener(&cluster, 'c', "g");
    cluster.wait_for("g", |g| g.has_primary && g.roster.concat() == "ab");
}

#[test]
fn a_client_that_hears_late_of_a_move_that_was_undone_is_still_told_to_join_again() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &group("g", "abc")]);
    cluster.start_all("abc");
    let apps = ['a', 'b', 'c'].map(|server| listener(&cluster, server, "g"));
    // The client at c reads `excluded`, and gets no further until the edit has been undone.
    apps[2].pauses_before_leaving.store(true, Relaxed);
    eventually("all are in", || apps.iter().all(|it| it.in_view.load(Relaxed)).then_some(()));
    assert_eq!(
        redis::cmd("SEND").arg("g").arg("a 1").query(&mut cluster.client('a')),
        Ok("STABLE".to_owned())
    );
    cluster.write_fleet("abc", &[NO_EVICTION, &group("g", "ab")]);
    cluster.run("reload").expect(0, &["will take off c"]);
    let has_left = |it: &ServerInGroup| &*it.server == "c" && it.role == Role::Joined(Phase::Left);
    cluster.wait_for("g", |g| g.servers.iter().any(has_left));
    cluster.write_fleet("abc", &[NO_EVICTION, &group("g", "abc")]);
    cluster.run("reload --no-wait").expect(0, &[]);

    apps[2].hung.store(false, Relaxed);
    eventually("c's client is told why", || apps[2].was_taken_off.load(Relaxed).then_some(()));
    let _again = listener(&cluster, 'c', "g");
    cluster.run("reload").expect(0, &[]);
    assert_eq!(members(&cluster.wait_for("g", |_| true)), "abc");
}
