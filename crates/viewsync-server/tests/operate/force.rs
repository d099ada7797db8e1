use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::atomic::Ordering::Relaxed;

use viewsync::Origin;
use viewsync_harness::Signal;
use viewsync_ops::Health;

use crate::cluster::{
    Cluster, NO_EVICTION, SECURED, TOLD_TO_START, channel, eventually, group, members,
};
use crate::load::listener;

#[test]
fn force_forms_a_group_anew_only_when_told_the_truth_and_confirmed() {
    let mut cluster = Cluster::formed("abcde", &[SECURED, NO_EVICTION, &channel("g", "abcde")]);
    let old_epoch = cluster.wait_for("g", |_| true).view.unwrap().epoch;
    cluster.run("force g --gone c,d,e --yes").expect(1, &["has a primary"]);

    cluster.kill_together("cde");
    cluster.wait_for("g", |g| !g.has_primary);
    cluster.run("force g --gone b,c,d,e --yes").expect(1, &["b is not gone"]);
    cluster.run("force g --gone c,d --yes").expect(1, &["It waits for e."]);
    cluster.run("force g --gone c,d,e,z --yes").expect(1, &["z is not one of"]);
    cluster
        .run_typing("force g --gone c,d,e", "y\n")
        .expect(1, &["only c, d, e had is lost", "not confirmed"]);
    cluster.run("status").expect(3, &["g no_primary"]);

    let phrases = ["Without: c, which is named by a, b", "has a primary; applications are told"];
    cluster.run_typing(cluster.advised("g", "force g --gone c,d,e"), "g\n").expect(0, &phrases);
    let view = cluster.wait_for("g", |g| g.has_primary && members(g) == "ab").view.unwrap();
    assert_eq!(view.origin, Origin::MayHaveLost);
    assert_ne!(view.epoch, old_epoch);
    assert_eq!(cluster.send('a', "g"), "STABLE");
    cluster.run("status").expect(0, &["began with possible loss"]);

    cluster.start('c');
    let rejoined = cluster.wait_for("g", |g| members(g) == "abc");
    assert_eq!(rejoined.view.unwrap().epoch, view.epoch);
}

#[test]
fn force_takes_every_group_that_asks_for_it_at_once() {
    let groups = [channel("g", "acd"), channel("h", "bde"), channel("sound", "ab")].concat();
    let mut cluster = Cluster::formed("abcde", &[TOLD_TO_START, NO_EVICTION, &groups]);
    cluster.run("force --all --yes").expect(1, &["no group asks"]);
    cluster.kill_together("cde");
    cluster.advised("g", "force g --gone c,d --absent e");
    cluster.advised("h", "force h --gone d,e --absent c");
    cluster.run("status").expect(3, &["viewsync force --all"]);

    cluster.run("force --all --gone c,d --absent e --yes").expect(1, &["h cannot be forced"]);
    cluster.run_typing("force --all --gone c,d,e", "g\n").expect(1, &["2 groups", "not confirmed"]);
    cluster.run("status").expect(3, &["2 no_primary"]);
    let forced = cluster.run_typing("force --all --gone c,d,e", "all\n");
    let forced = forced.expect(0, &["g has a primary", "h has a primary"]);
    assert!(!forced.text.contains("sound"), "{}", forced.text);
    assert_eq!([cluster.send('a', "g"), cluster.send('b', "h")], ["STABLE"; 2]);
}

#[test]
fn force_must_account_for_the_agreed_roster_and_for_the_operators_file() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.kill_together("bc");
    cluster.write_fleet("ad", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ad")]);
    let force = cluster.advised("g", "force g --gone b,c,d");
    cluster.run("force g --gone d --yes").expect(1, &["It waits for b, c."]);
    cluster.run("force g --gone b,c --yes").expect(1, &["It waits for d."]);
    cluster.run("status --fleet ./fleet.toml").expect(3, &["--gone b,c,d --fleet ./fleet.toml"]);
    cluster.run_typing(force, "g\n").expect(0, &["Roster: a, b, c", "has a primary"]);

    cluster.start('d');
    cluster.run("reload").expect(0, &["will add d; take off b, c"]);
    cluster.wait_until_whole();
}

#[test]
fn force_must_name_a_silent_server_that_nothing_puts_in_the_group_and_says_what_that_means() {
    let mut cluster = Cluster::formed("abcde", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.kill_together("abce");
    "abc".chars().for_each(|server| cluster.start(server));
    let phrases =
        ["e did not answer. This order is your word that they run neither g", "not confirmed"];
    cluster.run("force g --yes").expect(1, &["e did not answer", "add --absent e"]);
    cluster.run_typing(cluster.advised("g", "force g --absent e"), "n\n").expect(1, &phrases);
}

#[test]
fn status_offers_no_force_whose_founder_has_no_address_for_a_participant() {
    let mut cluster = Cluster::formed("a", &[TOLD_TO_START, &channel("g", "a")]);
    eventually("the note", || cluster.path("data-a/g.note").exists().then_some(()));
    cluster.kill_together("a");
    cluster.copy_fleet_to('a');
    cluster.write_fleet("ab", &[TOLD_TO_START, &channel("g", "b")]);
    cluster.start_all("ab");
    let g = cluster.wait_for("g", |g| {
        g.remedy.as_ref().is_some_and(|it| it.advice.contains("the file at a lacks b"))
    });
    assert_eq!(g.remedy.unwrap().command, None);

    cluster.kill_together("a");
    cluster.copy_fleet_to('a');
    cluster.start('a');
    cluster.force_as_advised("g");
}

#[test]
fn two_primaries_stop_and_say_so_until_one_side_is_discarded() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, &channel("g", "abc")]);
    "ab".chars().for_each(|server| cluster.signal(server, Signal::STOP));
    cluster.wait_for("g", |g| !g.has_primary);
    cluster.run("force g --gone a,b --yes").expect(0, &["there will be two primaries"]);
    assert_eq!(cluster.send('c', "g"), "STABLE");

    "ab".chars().for_each(|server| cluster.signal(server, Signal::CONT));
    let has_stopped = |at| cluster.has_metric(at, "viewsync_group_two_primaries{group=\"g\"} 1");
    eventually("both have stopped", || "abc".chars().all(has_stopped).then_some(()));
    let g = cluster.wait_for("g", |g| g.health == Health::TwoPrimaries);
    assert!(g.sides.iter().map(|side| side.servers.concat()).eq(["ab", "c"]));
    cluster.run("status").expect(3, &["TWO PRIMARIES in g", "delete only g.note"]);
    cluster.run("force g --yes").expect(1, &["has had two primaries"]);
    for server in "abc".chars() {
        assert!(cluster.send(server, "g").contains("REFUSED"));
        assert_eq!(cluster.get(server, "/readyz").unwrap().0, 503);
    }

    cluster.stop('c', Signal::TERM);
    cluster.wipe('c');
    cluster.start('c');
    cluster.force_as_advised("g");
    cluster.wait_until_whole();
    assert_eq!(cluster.wait_for("g", |_| true).view.unwrap().origin, Origin::MayHaveLost);
}

#[test]
fn a_hung_application_does_not_block_force() {
    let mut cluster =
        Cluster::new("abcde", &["settings.evict_after_ms = 2000\n", &group("g", "abcde")]);
    cluster.start_all("abcde");
    let apps = ['a', 'b', 'c', 'd', 'e'].map(|server| listener(&cluster, server, "g"));
    cluster.wait_until_whole();
    let has_read_its_view = || apps.iter().all(|app| app.in_view.load(Relaxed)).then_some(());
    eventually("every client has read its view", has_read_its_view);
    apps[4].hung.store(true, Relaxed);
    // It may take one more batch of events before it hangs.
    for payload in ["a 1", "a 2"] {
        redis::cmd("SEND").arg("g").arg(payload).exec(&mut cluster.client('a')).unwrap();
    }
    cluster.wait_for("g", |g| members(g) == "abcd");

    cluster.kill_together("abc");
    let force = cluster.advised("g", "force g --gone a,b,c");
    cluster.run_typing(force, "g\n").expect(0, &["Founder: d", "has a primary"]);
    apps[4].hung.store(false, Relaxed);
    cluster.wait_for("g", |g| members(g) == "de");
    assert_eq!(apps[4].counts.lock().unwrap()["a"], 2);
}

#[test]
fn one_force_makes_one_primary_when_the_survivors_have_different_files() {
    let mut cluster = Cluster::new("abcde", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    "abc".chars().for_each(|server| cluster.copy_fleet_to(server));
    cluster.start_all("abc");
    cluster.run("init --absent d,e").expect(0, &["started g"]);
    cluster.wait_until_whole();
    cluster.kill_together("bc");
    cluster.write_fleet("abcde", &[TOLD_TO_START, NO_EVICTION, &channel("g", "cde")]);
    cluster.start_all("bde");

    let force = cluster.advised("g", "force g --gone c");
    let plan = ["Roster: a, b, c Founder: a", "keeps the state at a", "named by a, b, d, e"];
    cluster.run_typing(force, "g\n").expect(0, &plan);
    cluster.wait_for("g", |g| members(g) == "ab");
    assert_eq!(cluster.send('a', "g"), "STABLE");
    assert!("de".chars().all(|server| cluster.send(server, "g").contains("REFUSED")));
}

#[test]
fn force_says_when_nothing_will_be_lost() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.stop('c', Signal::KILL);
    cluster.wait_for("g", |g| members(g) == "ab");
    assert_eq!(cluster.send('a', "g"), "STABLE");
    cluster.stop('b', Signal::KILL);
    cluster.start('c');

    let force = cluster.advised("g", "force g --gone b");
    cluster.run("status").expect(3, &["Risk: Nothing is lost"]);
    cluster.run_typing(force, "g\n").expect(0, &["Nothing is lost", "nothing was lost"]);
    let view = cluster.wait_for("g", |g| members(g) == "ac").view.unwrap();
    assert_eq!(view.origin, Origin::NothingLost);
}

#[test]
fn force_does_nothing_if_a_server_restarts_while_the_operator_thinks() {
    let mut cluster = Cluster::formed("abcd", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abcd")]);
    cluster.kill_together("cd");
    let mut force = cluster.command(cluster.advised("g", "force g --gone c,d"));
    force.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut force = force.spawn().unwrap();
    let mut lines = BufReader::new(force.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("two primaries")));

    cluster.stop('b', Signal::KILL);
    cluster.start('b');
    force.stdin.take().unwrap().write_all(b"g\n").unwrap();
    let errors = String::from_utf8(force.wait_with_output().unwrap().stderr).unwrap();
    assert!(errors.contains("a server has changed since the plan was made"), "{errors}");
    assert!(!cluster.wait_for("g", |_| true).has_primary);
}

/// The group moves from a to b. Then a is restored from before that, while b is paused.
#[test]
fn force_waits_for_a_silent_server_that_only_an_outsiders_file_puts_in_the_group() {
    let on = |roster| channel("g", roster);
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, &on("a")]);
    let note = cluster.path("data-a/g.note");
    let backup = eventually("the note", || std::fs::read(&note).ok());
    cluster.write_fleet("abc", &[TOLD_TO_START, &on("b")]);
    cluster.run("reload").expect(0, &[]);
    cluster.wait_for("g", |g| g.health == Health::Ok && members(g) == "b");
    cluster.signal('b', Signal::STOP);
    cluster.stop('a', Signal::KILL);
    cluster.wipe('a');
    std::fs::create_dir(cluster.path("data-a")).unwrap();
    std::fs::write(&note, backup).unwrap();

    // With the second file, only c knows that there is a b.
    for servers in ["abc", "ac"] {
        cluster.write_fleet(servers, &[TOLD_TO_START, &on("a")]);
        cluster.start('a');
        cluster.advised("g", "force g --absent b");
        cluster.run("force g --yes").expect(1, &["b did not answer"]);
        cluster.stop('a', Signal::KILL);
    }

    cluster.stop('b', Signal::KILL);
    cluster.start('a');
    let force = cluster.advised("g", "force g --absent b");
    cluster.run_typing(force, "g\n").expect(0, &["has a primary"]);
}

/// As above, but every server gets the old file back, and it need not list b.
#[test]
fn force_waits_for_a_silent_server_that_only_an_earlier_file_put_in_the_group() {
    let on = |roster| channel("g", roster);
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, &on("a")]);
    let note = cluster.path("data-a/g.note");
    let backup = eventually("the note", || std::fs::read(&note).ok());
    cluster.write_fleet("abc", &[TOLD_TO_START, &on("b")]);
    cluster.run("reload").expect(0, &[]);
    let has_b = |list: &String| list.contains(r#"["b"]"#);
    let list = cluster.path("data-c/known-rosters.json");
    eventually("the list", || std::fs::read_to_string(&list).ok().filter(has_b));
    cluster.signal('b', Signal::STOP);
    cluster.kill_together("ac");
    cluster.wipe('a');
    std::fs::create_dir(cluster.path("data-a")).unwrap();
    std::fs::write(&note, backup).unwrap();

    for servers in ["abc", "ac"] {
        cluster.write_fleet(servers, &[TOLD_TO_START, &on("a")]);
        cluster.start_all("ac");
        cluster.advised("g", "force g --absent b");
        cluster.run("force g --yes").expect(1, &["b did not answer"]);
        cluster.kill_together("ac");
    }
}

#[test]
fn force_need_not_name_a_deleted_server_that_reload_has_seen_the_group_come_back_from() {
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, &channel("g", "a")]);
    for roster in ["b", "a"] {
        cluster.write_fleet("abc", &[TOLD_TO_START, &channel("g", roster)]);
        cluster.run("reload").expect(0, &[]);
    }
    let lacks_b = |list: &String| list.contains(r#""g":[["a"]]"#);
    let list = cluster.path("data-a/known-rosters.json");
    eventually("the list", || std::fs::read_to_string(&list).ok().filter(lacks_b));
    cluster.kill_together("ab");
    cluster.write_fleet("ac", &[TOLD_TO_START, &channel("g", "a")]);
    cluster.run("reload c --no-wait").expect(0, &[]);
    cluster.start('a');
    cluster.force_as_advised("g");
}

#[test]
fn a_server_that_was_stopped_with_the_only_state_takes_a_force() {
    let patient = "settings.evict_after_ms = 3000\n";
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, patient, &channel("g", "abc")]);
    cluster.signal('c', Signal::STOP);
    let mut send = redis::cmd("SEND");
    let _: String = send.arg(&["g", "sale", "COMMITTED"]).query(&mut cluster.client('a')).unwrap();
    cluster.signal('a', Signal::TERM);
    cluster.stop('b', Signal::KILL);
    cluster.start('b');
    assert!(cluster.wait('a').success());
    cluster.start('a');
    cluster.advised("g", "force g --gone c");
    cluster.run("force g --gone c --yes").expect(0, &["It keeps the state at a"]);
}
