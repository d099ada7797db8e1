use std::fs;
use std::io::Write;
use std::process::Command;

use viewsync::{Origin, ServerStatus};
use viewsync_harness::Signal;

use crate::cluster::{
    Cluster, NO_EVICTION, SECURED, TOLD_TO_START, channel, eventually, http, members,
};

fn roster_at(cluster: &Cluster, server: char) -> String {
    let status = cluster.get(server, "/status").unwrap().1;
    serde_json::from_str::<ServerStatus>(&status).unwrap().groups[0].roster().concat()
}

#[test]
fn servers_and_groups_come_and_go_without_a_restart() {
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    let epoch = cluster.wait_for("g", |_| true).view.unwrap().epoch;

    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abcd"), &channel("h", "bcd")]);
    let waits = ["3 of 4 servers reloaded", "no answer from d", "move waits for d (not started"];
    cluster.run("reload").expect(3, &waits);
    cluster.run("status g").expect(0, &["g ok", "asks to add d. That waits for d (not_joined)"]);
    cluster.start('d');
    cluster.wait_for("g", |g| members(g) == "abcd");
    cluster.wait_until_whole();
    assert_eq!([cluster.send('d', "g"), cluster.send('b', "h")], ["STABLE"; 2]);

    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "bcd"), &channel("h", "bcd")]);
    "abcd".chars().for_each(|server| cluster.signal(server, Signal::HUP));
    let g = cluster.wait_for("g", |g| members(g) == "bcd");
    assert_eq!(g.view.unwrap().epoch, epoch);
    eventually("a is out", || cluster.send('a', "g").contains("NOGROUP").then_some(()));
    assert_eq!(roster_at(&cluster, 'b'), "bcd");
    assert_eq!(cluster.send('b', "g"), "STABLE");
    cluster.run("views").expect(0, &["d joined", "a left"]);

    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abcd"), &channel("h", "bcd")]);
    cluster.run("reload").expect(0, &["g: will add a", "now running as the file says: g"]);
    eventually("a is back", || (cluster.send('a', "g") == "STABLE").then_some(()));
}

#[test]
fn a_server_that_is_deleted_from_the_file_and_never_told_is_retired_and_is_no_problem() {
    let cluster = Cluster::formed("abcd", &[NO_EVICTION, &channel("g", "abcd")]);
    cluster.write_fleet("abc", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("reload").expect(0, &["will take off d", "also deletes d from [servers]"]);
    assert_eq!(members(&cluster.wait_for("g", |_| true)), "abc");
    eventually("d is out", || cluster.send('d', "g").contains("REFUSED").then_some(()));

    // Its own file still lists it, so it waits to be put back.
    cluster.wait_until_whole();
    assert!(!cluster.has_metric('d', "viewsync_group_primary{"));
    assert!(cluster.has_metric('d', "viewsync_group_file_differs{group=\"g\"} 1"));
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("status").expect(0, &["g ok", "3/3", "not on the roster"]);
}

#[test]
fn a_reload_cannot_make_a_minority_into_a_second_primary() {
    let cluster = Cluster::formed("abc", &[&channel("g", "abc")]);
    let epoch = cluster.wait_for("g", |_| true).view.unwrap().epoch;
    "bc".chars().for_each(|server| cluster.signal(server, Signal::STOP));
    cluster.wait_for("g", |g| !g.has_primary);

    cluster.write_fleet("a", &[&channel("g", "a")]);
    cluster.run("reload").expect(3, &["1 of 1 server reloaded", "g: it has no primary"]);
    assert!(cluster.send('a', "g").contains("REFUSED"));
    assert_eq!(cluster.wait_for("g", |_| true).view.unwrap().epoch, epoch);
}

#[test]
fn neither_a_reload_nor_a_restart_with_a_shorter_roster_makes_a_second_primary() {
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.stop('a', Signal::KILL);
    cluster.wait_for("g", |g| members(g) == "bc");
    "bc".chars().for_each(|server| cluster.signal(server, Signal::STOP));
    cluster.start('a');
    cluster.wait_for("g", |g| g.waiting_for.len() == 2);

    cluster.write_fleet("a", &[NO_EVICTION, &channel("g", "a")]);
    for _ in ["reloaded", "restarted"] {
        // It takes three seconds to give up.
        cluster.run("reload").expect(3, &["g: it has no primary"]);
        assert!(cluster.send('a', "g").contains("REFUSED"));
        assert_eq!(roster_at(&cluster, 'a'), "abc");
        cluster.stop('a', Signal::KILL);
        cluster.start('a');
    }
    cluster.run("status").expect(3, &["b, c: not under [servers] in this file"]);
}

#[test]
fn a_roster_of_two_shrinks_to_one_with_nothing_lost() {
    let cluster = Cluster::formed("ab", &[NO_EVICTION, &channel("g", "ab")]);
    cluster.write_fleet("ab", &[NO_EVICTION, &channel("g", "a")]);
    cluster.run("reload").expect(0, &["will take off b"]);
    let g = cluster.wait_for("g", |g| g.has_primary && members(g) == "a");
    assert_eq!(g.view.unwrap().origin, Origin::NothingLost);
}

#[test]
fn when_one_of_two_has_gone_it_takes_force_and_not_an_edit_to_go_on_without_it() {
    let mut cluster = Cluster::formed("ab", &[NO_EVICTION, &channel("g", "ab")]);
    cluster.stop('b', Signal::TERM);
    cluster.wait_for("g", |g| !g.has_primary);
    cluster.write_fleet("a", &[NO_EVICTION, &channel("g", "a")]);
    cluster.run("reload").expect(3, &["g: it has no primary"]);
    cluster.run_typing(cluster.advised("g", "force g --gone b"), "g\n").expect(0, &[]);
    let g = cluster.wait_for("g", |g| g.has_primary && g.roster.concat() == "a");
    assert_eq!(g.view.unwrap().origin, Origin::NothingLost);
}

#[test]
fn check_and_reload_both_fail_for_what_needs_a_restart() {
    let cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("check").expect(0, &["no group will change"]);
    cluster.edit_fleet(NO_EVICTION, &format!("{NO_EVICTION}settings.group_budget_mib = 8\n"));
    let refusal = "refused by a, b, c: `settings.group_budget_mib` cannot change";
    cluster.run("check").expect(1, &[refusal]);
    assert!(cluster.has_metric('a', "viewsync_reload_refused 0"));
    cluster.run("check --offline").expect(0, &[]);
    cluster.run("reload").expect(1, &[refusal]);
}

#[test]
fn a_bad_file_is_refused_and_the_old_one_stays() {
    let good = [NO_EVICTION, &channel("g", "abc")];
    let cluster = Cluster::formed("abc", &good);
    let reload =
        || http(cluster.http_port('a'), "POST /reload", "Content-Type: application/json\r\n");
    let own_port = cluster.http_port('a').to_string();
    for (from, to, complaint) in [
        ("roster", "rooster", "rooster"),
        ("\"c\"]", "\"z\"]", "there is no server z"),
        ("'test'", "'other'", "cluster"),
        ("'test'", "'test'\nauth.operator_token_file = 'missing'", "cannot be read"),
        (&own_port, "9", "cannot change while it runs"),
    ] {
        cluster.write_fleet("abc", &good);
        cluster.edit_fleet(from, to);
        let (status, why) = reload().unwrap();
        assert!(status == 409 && why.contains(complaint), "{status} {why}");
        assert_eq!(roster_at(&cluster, 'a'), "abc");
    }
    assert!(cluster.has_metric('a', "viewsync_reload_refused 1"));

    fs::write(cluster.path("fleet.toml"), "not even TOML").unwrap();
    cluster.signal('b', Signal::HUP);
    eventually("b complains", || cluster.log('b').contains("reload refused").then_some(()));
    assert_eq!(cluster.send('b', "g"), "STABLE");

    cluster.write_fleet("abc", &good);
    cluster.run("reload").expect(0, &["3 of 3"]);
    assert!(cluster.has_metric('a', "viewsync_reload_refused 0"));
}

#[test]
fn reload_says_when_the_new_file_has_not_reached_a_server() {
    let cluster = Cluster::formed("a", &[&channel("g", "a")]);
    let text = fs::read_to_string(cluster.path("fleet.toml")).unwrap();
    fs::write(cluster.path("mine.toml"), text + &channel("h", "a")).unwrap();
    cluster.run("reload --fleet mine.toml").expect(1, &["a read a file with other servers"]);
}

#[test]
fn certificates_and_the_token_are_replaced_without_a_view_change() {
    let cluster = Cluster::formed("abc", &[SECURED, NO_EVICTION, &channel("g", "abc")]);
    let view = || cluster.wait_for("g", |_| true).view.map(|view| (view.epoch, view.number));
    let expiry = |token: &str| {
        let header = format!("Authorization: Bearer {}\r\n", token.trim());
        let metrics = http(cluster.http_port('a'), "GET /metrics", &header)?.1;
        let name = "viewsync_certificate_expiry_timestamp_seconds ";
        metrics.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok())
    };
    let old_token = fs::read_to_string(cluster.path("operator.token")).unwrap();
    let (before, old_expiry) = (view(), expiry(&old_token).unwrap());

    cluster.run("certs --renew --days 800").expect(0, &["to a, b, c"]);
    fs::write(cluster.path("operator.token"), "new").unwrap();
    cluster.run("status").expect(3, &["token is missing or wrong"]);
    "abc".chars().for_each(|server| cluster.signal(server, Signal::HUP));
    cluster.wait_until_whole();
    assert!(eventually("a has reloaded", || expiry("new")) > old_expiry + 400.0 * 86400.0);
    assert_eq!(expiry(&old_token), None);
    assert_eq!(view(), before);
}

#[test]
fn reload_succeeds_only_once_the_new_roster_is_on_every_members_disk() {
    let cluster = Cluster::formed("abcd", &[NO_EVICTION, &channel("g", "abcd")]);
    fs::rename(cluster.path("data-b"), cluster.path("disk")).unwrap();
    fs::write(cluster.path("data-b"), "a file where the directory should be").unwrap();
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abc")]);
    for _ in 0..2 {
        cluster.run("reload").expect(3, &["g: its note cannot be written to disk at b"]);
    }
    assert_eq!(members(&cluster.wait_for("g", |_| true)), "abc");

    fs::remove_file(cluster.path("data-b")).unwrap();
    fs::rename(cluster.path("disk"), cluster.path("data-b")).unwrap();
    eventually("reload succeeds", || (cluster.run("reload").code == 0).then_some(()));
    let note = fs::read_to_string(cluster.path("data-b/g.note")).unwrap();
    assert!(note.contains(r#""roster":["a","b","c"]"#), "{note}");
}

#[test]
fn reload_succeeds_only_once_a_server_that_has_left_has_that_on_its_disk() {
    let cluster = Cluster::formed("abcd", &[NO_EVICTION, &channel("g", "abcd")]);
    fs::rename(cluster.path("data-d"), cluster.path("disk")).unwrap();
    fs::write(cluster.path("data-d"), "a file where the directory should be").unwrap();
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("reload --no-wait").expect(0, &[]);
    cluster.wait_for("g", |g| members(g) == "abc");
    eventually("d has tried to write its note", || {
        let status: ServerStatus = serde_json::from_str(&cluster.get('d', "/status")?.1).ok()?;
        status.disk_problems.contains_key("g").then_some(())
    });
    cluster.run("reload").expect(3, &["g: its note cannot be written to disk at d"]);

    fs::remove_file(cluster.path("data-d")).unwrap();
    fs::rename(cluster.path("disk"), cluster.path("data-d")).unwrap();
    eventually("reload succeeds", || (cluster.run("reload").code == 0).then_some(()));
    let note = fs::read_to_string(cluster.path("data-d/g.note")).unwrap();
    assert!(note.contains(r#""roster":["a","b","c"]"#), "{note}");
}

#[test]
fn reload_fails_if_a_server_that_has_left_falls_silent_with_its_note_unwritten() {
    let mut cluster = Cluster::new("abcd", &[NO_EVICTION, &channel("g", "abcd")]);
    cluster.copy_fleet_to('a');
    cluster.start_all("abcd");
    cluster.wait_until_whole();
    fs::rename(cluster.path("data-d"), cluster.path("disk")).unwrap();
    fs::write(cluster.path("data-d"), "a file where the directory should be").unwrap();
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.copy_fleet_to('a');
    cluster.run("reload --no-wait").expect(0, &[]);
    cluster.wait_for("g", |g| members(g) == "abc");

    // A pipe holds the command up after its dry run.
    let path = cluster.path("a.toml");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::scope(|scope| {
        let reload = scope.spawn(|| cluster.run("reload a"));
        let mut pipe = fs::File::options().write(true).open(&path).unwrap();
        cluster.signal('d', Signal::KILL);
        pipe.write_all(&fs::read(cluster.path("fleet.toml")).unwrap()).unwrap();
        drop(pipe);
        reload.join().unwrap().expect(3, &["there is no word that d has saved its note"]);
    });
}

#[test]
fn reload_fails_if_every_server_that_remembers_a_group_falls_silent_before_its_move() {
    let mut cluster = Cluster::new("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "b")]);
    cluster.copy_fleet_to('a');
    cluster.start_all("ab");
    cluster.run("init g").expect(0, &[]);
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "a")]);

    // A pipe holds the command up after its dry run.
    let path = cluster.path("a.toml");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::scope(|scope| {
        let reload = scope.spawn(|| cluster.run("reload a"));
        let mut pipe = fs::File::options().write(true).open(&path).unwrap();
        cluster.signal('b', Signal::KILL);
        pipe.write_all(&fs::read(cluster.path("fleet.toml")).unwrap()).unwrap();
        drop(pipe);
        reload.join().unwrap().expect(3, &["it has no primary"]);
    });
}

#[test]
fn reload_fails_if_the_only_server_that_remembers_a_group_missed_the_dry_run() {
    let mut cluster = Cluster::new("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "b")]);
    cluster.copy_fleet_to('a');
    cluster.start_all("ab");
    cluster.run("init g").expect(0, &[]);

    // A pipe shows when the dry run is over.
    let path = cluster.path("a.toml");
    fs::remove_file(&path).unwrap();
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    cluster.signal('b', Signal::STOP);
    std::thread::scope(|scope| {
        let reload = scope.spawn(|| cluster.run("reload"));
        let mut pipe = fs::File::options().write(true).open(&path).unwrap();
        cluster.signal('b', Signal::CONT);
        pipe.write_all(&fs::read(cluster.path("fleet.toml")).unwrap()).unwrap();
        drop(pipe);
        reload.join().unwrap().expect(3, &["2 of 2 servers reloaded", "b missed the dry run"]);
    });
}

#[test]
fn a_group_moves_at_once_to_a_stranger_that_reloads_after_the_members() {
    let cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.write_fleet("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "d")]);
    cluster.run("reload a b c --wait 1").expect(3, &["its move waits for d"]);
    cluster.run("reload d").expect(0, &["now running as the file says: g"]);
}

#[test]
fn reload_fails_while_most_of_the_old_roster_has_notes_from_before_the_move() {
    let mut cluster = Cluster::formed("abcd", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("reload").expect(0, &[]);
    let notes = ['a', 'b'].map(|server| cluster.path(&format!("data-{server}/g.note")));
    let before = notes.each_ref().map(|path| fs::read(path).unwrap());
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "d")]);
    cluster.run("reload").expect(0, &[]);

    // They come back as if their disks had never had the move, and know of nobody who could tell them.
    cluster.kill_together("ab");
    notes.iter().zip(before).for_each(|(path, note)| fs::write(path, note).unwrap());
    // These name d, and last a moment longer than the move.
    "ab".chars().for_each(|it| _ = fs::remove_file(cluster.path(&format!("data-{it}/g.moving"))));
    cluster.write_fleet("ab", &[NO_EVICTION]);
    "ab".chars().for_each(|server| cluster.copy_fleet_to(server));
    cluster.write_fleet("abcd", &[NO_EVICTION, &channel("g", "d")]);
    cluster.start_all("ab");
    cluster.run("reload d").expect(3, &["the notes at a, b are from before the move"]);

    cluster.kill_together("ab");
    notes.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_all("ab");
    cluster.run("reload d").expect(0, &[]);
}

#[test]
fn reload_fails_if_a_server_has_missed_a_change_to_who_may_use_its_ports() {
    let mut cluster = Cluster::new("ab", &[NO_EVICTION, &channel("g", "ab")]);
    fs::write(cluster.path("some.token"), "secret").unwrap();
    cluster.copy_fleet_to('b');
    cluster.start_all("ab");
    cluster.wait_until_whole();
    for line in ["insecure = true", "auth.client_token_file = 'some.token'"] {
        cluster.write_fleet("ab", &[line, "\n", NO_EVICTION, &channel("g", "ab")]);
        cluster.run("reload").expect(1, &["1 of 2 servers reloaded", "b read a file with other"]);
        cluster.copy_fleet_to('b');
        cluster.run("reload").expect(0, &["2 of 2 servers reloaded"]);
    }
}

#[test]
fn reload_fails_if_a_server_has_missed_a_new_token() {
    let mut cluster = Cluster::new("abc", &[]);
    let use_token = |cluster: &Cluster, file: &str| {
        let line = format!("auth.client_token_file = '{file}'\n");
        cluster.write_fleet("abc", &[&line, NO_EVICTION, &channel("g", "abc")]);
    };
    for file in ["b.token", "shared.token"] {
        fs::write(cluster.path(file), "old").unwrap();
    }
    use_token(&cluster, "b.token");
    cluster.copy_fleet_to('b');
    use_token(&cluster, "shared.token");
    cluster.copy_fleet_to('a');
    cluster.copy_fleet_to('c');
    cluster.start_all("abc");
    cluster.wait_until_whole();

    fs::write(cluster.path("shared.token"), "new").unwrap();
    for operators in ["shared.token", "missing.token"] {
        use_token(&cluster, operators);
        cluster.run("reload").expect(1, &["2 of 3 servers reloaded", "b read another token"]);
    }
    fs::write(cluster.path("b.token"), "new\n").unwrap();
    cluster.run("reload").expect(0, &["3 of 3 servers reloaded"]);

    fs::write(cluster.path("missing.token"), "newer").unwrap();
    cluster.run("reload").expect(1, &["a, b, c read another token"]);
}

#[test]
fn reload_tells_apart_two_tokens_whose_hashes_begin_alike() {
    let mut cluster = Cluster::new("a", &[]);
    for (file, token) in [("a.token", "old"), ("operators.token", "new-166631")] {
        fs::write(cluster.path(file), token).unwrap();
    }
    cluster.write_fleet("a", &["auth.client_token_file = 'a.token'\n", &channel("g", "a")]);
    cluster.copy_fleet_to('a');
    cluster.start_all("a");
    cluster.wait_until_whole();
    cluster.write_fleet("a", &["auth.client_token_file = 'operators.token'\n", &channel("g", "a")]);
    cluster.run("reload").expect(1, &["a read another token"]);
}

#[test]
fn reload_fails_if_a_server_has_missed_a_new_authority() {
    let mut cluster = Cluster::new("ab", &[SECURED, NO_EVICTION, &channel("g", "ab")]);
    fs::create_dir(cluster.path("own")).unwrap();
    for file in ["ca.pem", "b.pem", "b.key"] {
        fs::copy(cluster.path("certs").join(file), cluster.path("own").join(file)).unwrap();
    }
    cluster.edit_fleet("'certs'", "'own'");
    cluster.copy_fleet_to('b');
    cluster.edit_fleet("'own'", "'certs'");
    cluster.start_all("ab");
    cluster.wait_for("g", |g| g.members == 2);

    let authority = |of: &Cluster| fs::read_to_string(of.path("certs/ca.pem")).unwrap();
    let (old, new) = (authority(&cluster), authority(&Cluster::new("a", &[SECURED])));
    fs::write(cluster.path("certs/ca.pem"), format!("{old}{new}")).unwrap();
    cluster.run("reload").expect(1, &["1 of 2 servers reloaded", "b read other authorities"]);
    fs::write(cluster.path("own/ca.pem"), format!("{new}\n{old}").replace('\n', "\r\n")).unwrap();
    cluster.run("reload").expect(0, &["2 of 2 servers reloaded"]);
}

#[test]
fn reload_does_not_count_an_answer_from_another_server() {
    let mut cluster = Cluster::new("ab", &[&channel("g", "a")]);
    cluster.start('a');
    let [a, b] = ['a', 'b'].map(|server| cluster.http_port(server));
    cluster.edit_fleet(&format!("127.0.0.1:{b}"), &format!("localhost:{a}"));
    let phrases = ["0 of 1 server reloaded", "a of cluster test is at its address"];
    cluster.run("reload b --no-wait").expect(3, &phrases);
}
