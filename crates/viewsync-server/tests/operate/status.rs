use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use viewsync::Why;
use viewsync_harness::Signal;
use viewsync_ops::Health;

use crate::cluster::{Cluster, NO_EVICTION, SECURED, channel, eventually, group, http, members};
use crate::load::listener;

#[test]
fn status_follows_a_group_from_first_start_to_losing_its_majority() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &channel("g", "abc")]);
    cluster.run("status").expect(3, &["g unknown", "no status from a, b, c: connection refused"]);

    cluster.start('a');
    cluster.start('b');
    cluster.wait_for("g", |g| g.waiting_for.iter().map(|blame| &*blame.server).eq(["c"]));
    cluster.run("status").expect(3, &["g no_primary", "a seeking", "waiting for c"]);
    assert_eq!(cluster.get('a', "/readyz"), Some((503, "g: seeking\n".into())));

    cluster.start('c');
    cluster.wait_until_whole();
    cluster.run("status").expect(0, &["g ok", "3/3", "3 of 3 servers answered"]);
    cluster.run("status").expect(0, &[&format!("build at a, b, c: {}, with", viewsync::BUILD)]);
    assert!(cluster.has_metric('a', "viewsync_group_primary{group=\"g\"} 1"));

    cluster.stop('c', Signal::KILL);
    cluster.wait_for("g", |g| g.health == Health::Degraded && members(g) == "ab");
    cluster.run("status").expect(0, &["g degraded", "2/3", "c unreachable no"]);
    cluster.run("views").expect(0, &["formed", "c crashed"]);

    cluster.stop('b', Signal::KILL);
    cluster.wait_for("g", |g| !g.has_primary);
    cluster.run("status").expect(3, &["g no_primary", "1/3", "a minority", "waiting for b"]);
    assert_eq!(cluster.get('a', "/readyz"), Some((503, "g: minority\n".into())));
    assert_eq!(cluster.get('a', "/healthz").unwrap().0, 200);
    assert!(cluster.has_metric('a', "viewsync_group_primary{group=\"g\"} 0"));
}

#[test]
fn a_paused_server_is_named_as_the_one_that_holds_up_its_groups() {
    let groups = [NO_EVICTION, &channel("with", "abc"), &channel("without", "abd")];
    let cluster = Cluster::formed("abcd", &groups);
    cluster.signal('c', Signal::STOP);
    std::thread::scope(|scope| {
        let send = scope.spawn(|| cluster.send('a', "with"));
        let held = cluster.wait_for("with", |g| {
            g.oldest_unstable_ms > 0 && g.waiting_for.iter().any(|blame| blame.why == Why::Silent)
        });
        assert_eq!((held.health, held.waiting_for.len()), (Health::HeldUp, 1));
        let phrases = ["with held_up", "without ok", "waiting for c (silent): with test:"];
        cluster.run("status").expect(0, &phrases);
        let waited = r#"viewsync_group_waited_seconds_total{group="with",peer="c",why="silent"}"#;
        eventually("the wait is counted", || cluster.has_metric('a', waited).then_some(()));
        cluster.signal('c', Signal::CONT);
        assert_eq!(send.join().unwrap(), "STABLE");
    });
    cluster.wait_until_whole();
}

#[test]
fn a_server_is_not_ready_until_its_application_has_joined() {
    let mut cluster = Cluster::new("a", &[&group("g", "a")]);
    cluster.start('a');
    assert_eq!(cluster.get('a', "/readyz"), Some((503, "g: not_joined\n".into())));
    cluster.run("status g").expect(3, &["g no_primary", "a not_joined"]);
    cluster.run("status nonesuch").expect(1, &["no group nonesuch"]);
}

#[test]
fn what_an_application_reports_shows_in_status_readiness_and_metrics() {
    let cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    let report = |state: &[&str]| {
        redis::cmd("REPORT").arg("g").arg(state).exec(&mut cluster.client('b')).unwrap();
    };
    report(&["HALTED", "the books\ndo not balance"]);
    cluster.run("status").expect(3, &["g halted", "halted g: the books do not balance"]);
    let why = "g: halted: the books do not balance\n";
    assert_eq!(cluster.get('b', "/readyz"), Some((503, why.into())));
    assert_eq!(cluster.get('b', "/healthz").unwrap().0, 200);
    assert!(cluster.has_metric('b', "viewsync_group_halted{group=\"g\"} 1"));

    report(&["FAILING", "it is full"]);
    cluster.run("status").expect(3, &["g failing", "failing g: it is full"]);
    assert_eq!(cluster.get('b', "/readyz").unwrap().0, 200);
    assert!(cluster.has_metric('b', "viewsync_group_app_failing{group=\"g\"} 1"));

    report(&["DEGRADED", "nearly full"]);
    cluster.run("status").expect(0, &["g degraded", "degraded: nearly full"]);
    assert_eq!(cluster.get('b', "/readyz").unwrap().0, 200);
    assert!(cluster.has_metric('b', "viewsync_group_halted{group=\"g\"} 0"));
    assert!(cluster.has_metric('b', "viewsync_group_app_degraded{group=\"g\"} 1"));

    report(&["SERVING"]);
    cluster.run("status").expect(0, &["g ok"]);
}

#[test]
fn logs_have_a_line_for_each_view_and_are_otherwise_silent() {
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    let before = cluster.log('a');
    (0..50).for_each(|_| assert_eq!(cluster.send('a', "g"), "STABLE"));
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(cluster.log('a'), before);

    assert!(cluster.stop('c', Signal::TERM).success());
    cluster.wait_for("g", |g| members(g) == "ab");
    cluster.run("views g").expect(0, &["c left"]);
    let line = eventually("the view is logged", || {
        let log = cluster.log('a').split_off(before.len());
        let mut lines = log.lines().filter_map(|line| serde_json::from_str(line).ok());
        lines.find(|line: &serde_json::Value| line["target"] == "viewsync::view")
    });
    assert_eq!(line["group"], "g");
    assert!(line.to_string().to_lowercase().contains("left"), "{line}");
}

#[test]
fn two_processes_under_one_name_fail_the_status() {
    let cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    // A second c, on ports of its own, with the real addresses of a and b.
    let mut twin = Cluster::new("c", &[NO_EVICTION, &channel("g", "abc")]);
    let real = std::fs::read_to_string(cluster.path("fleet.toml")).unwrap();
    let peers = real.lines().filter(|line| line.starts_with("servers.") && !line.contains(".c."));
    let peers: String = peers.map(|line| format!("{line}\n")).collect();
    twin.edit_fleet("cluster = 'test'\n", &format!("cluster = 'test'\n{peers}"));
    twin.start('c');

    eventually("c is named", || (!cluster.overview().duplicated.is_empty()).then_some(()));
    cluster.run("status").expect(3, &["two processes are running as c"]);
    let logs = cluster.log('a') + &cluster.log('b');
    assert!(logs.contains("two processes are running under one name"));
}

#[test]
fn a_founder_whose_application_is_hung_is_named() {
    let mut cluster = Cluster::new("abc", &[&group("g", "abc")]);
    cluster.start_all("abc");
    let [_, _, c] = ['a', 'b', 'c'].map(|server| listener(&cluster, server, "g"));
    cluster.wait_until_whole();
    cluster.kill_together("ab");
    cluster.wait_for("g", |g| !g.has_primary);
    c.hung.store(true, Relaxed);
    cluster.start_all("ab");
    let _apps = ['a', 'b'].map(|server| listener(&cluster, server, "g"));

    cluster.wait_for("g", |g| g.hung_founder.is_some());
    cluster
        .run("status")
        .expect(3, &["waiting for c (lagging)", "The application at c is not taking its events"]);
    c.hung.store(false, Relaxed);
    cluster.wait_until_whole();
}

#[test]
fn a_note_that_cannot_be_written_shows_until_it_has_been() {
    let mut cluster = Cluster::new("abc", &[NO_EVICTION, &channel("g", "abc")]);
    std::fs::write(cluster.path("data-b"), "a file where the directory should be").unwrap();
    cluster.start_all("abc");
    let metric = "viewsync_group_note_unwritten{group=\"g\"}";
    eventually("b has tried", || cluster.has_metric('b', &format!("{metric} 1")).then_some(()));
    cluster.wait_for("g", |g| members(g) == "abc" && g.health == Health::Degraded);
    cluster.run("status").expect(0, &["disk problem at b: cannot write", "g.note"]);

    std::fs::remove_file(cluster.path("data-b")).unwrap();
    cluster.wait_until_whole();
    assert!(cluster.has_metric('b', &format!("{metric} 0")));
}

#[test]
fn a_member_that_runs_only_a_fifth_of_the_time_is_named() {
    let cluster = Cluster::formed("abc", &[NO_EVICTION, &channel("g", "abc")]);
    std::thread::scope(|scope| {
        let (_until_named, named) = std::sync::mpsc::channel::<()>();
        let cluster = &cluster;
        scope.spawn(move || {
            while named.recv_timeout(Duration::from_millis(20)) == Err(RecvTimeoutError::Timeout) {
                cluster.signal('c', Signal::STOP);
                std::thread::sleep(Duration::from_millis(80));
                cluster.signal('c', Signal::CONT);
            }
        });
        eventually("c is named", || cluster.concern("stalled", "c"));
        eventually("that is printed", || cluster.run("status").text.find("(stalled for"));
    });
    assert!(cluster.has_metric('c', "viewsync_stalled_seconds_total "));
    assert!(!cluster.has_metric('c', "viewsync_stalled_seconds_total 0.0"));
}

#[test]
fn check_and_status_warn_of_a_group_that_one_rack_can_stop() {
    let racks = "abcde".chars().zip(["r1", "R1 ", "r2", "r2", "r3"]);
    let racks = String::from_iter(racks.map(|(at, it)| format!("servers.{at}.rack = '{it}'\n")));
    let groups = channel("narrow", "abc") + &channel("wide", "abcde");
    let mut cluster = Cluster::formed("abcde", &[NO_EVICTION, &racks, &groups]);
    let warning = "one rack can stop group narrow: 2 of its 3 servers are in \"r1\"";
    cluster.run("check --strict").expect(3, &[warning, "1 warning"]);
    cluster
        .run("status")
        .expect(0, &["warning: narrow (rack", "has 2 of its 3 members). One rack"]);

    // The roster is as well spread as before, but a majority is of the view.
    cluster.stop('e', Signal::KILL);
    let why = eventually("the view is at risk", || cluster.concern("one_rack", "wide"));
    assert!(why.ends_with("has 2 of its 4 members"), "{why}");
}

#[test]
fn a_server_is_ready_for_one_group_while_another_has_stopped() {
    let groups = channel("g", "ab") + &channel("h", "ac");
    let mut cluster = Cluster::formed("abc", &[NO_EVICTION, SECURED, &groups]);
    cluster.stop('c', Signal::KILL);
    cluster.wait_for("h", |it| !it.has_primary);
    let ask = |query: &str| cluster.get('a', &format!("/readyz{query}")).unwrap();
    for query in ["?group=g", "?group=%67&other=h"] {
        assert_eq!(ask(query).0, 200, "{query}");
    }
    for query in ["", "?group=h", "?group=g&group=h", "?group=nonesuch", "?group="] {
        assert_eq!(ask(query), (503, "not ready\n".into()), "{query}");
    }
    let token = std::fs::read_to_string(cluster.path("operator.token")).unwrap();
    let header = format!("Authorization: Bearer {}\r\n", token.trim());
    let answer = http(cluster.http_port('a'), "GET /readyz?group=h", &header);
    assert_eq!(answer, Some((503, "h: minority\n".into())));
}
