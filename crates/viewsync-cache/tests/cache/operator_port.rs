//! What the cache tells an operator about itself.

use viewsync_ops::Health;

use crate::fleet::{Fleet, eventually};

#[track_caller]
fn until_it_says(fleet: &Fleet, server: usize, path: &str, text: &str) {
    eventually(&format!("{text} at {path} of s{server}"), || {
        fleet.get(server, path).contains(text)
    });
}

#[test]
fn a_halted_group_is_not_ready_and_can_still_be_resumed() {
    let mut fleet = Fleet::start(3, "groups.g.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    fleet.client(0).transcript("SET seat ann => OK");
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "halted,");
    // This one learns of the halt from a snapshot.
    fleet.restart(2);
    fleet.until(0..3, "halted,");
    for server in 0..3 {
        until_it_says(&fleet, server, "/readyz", "g: halted: data may have been lost");
        assert!(fleet.get(server, "/readyz").starts_with("HTTP/1.1 503"));
        assert!(fleet.get(server, "/healthz").starts_with("HTTP/1.1 200"));
        assert!(fleet.get(server, "/metrics").contains("viewsync_group_halted{group=\"g\"} 1"));
    }
    until_it_says(&fleet, 0, "/fleet", r#""health":"halted""#);

    let mut operator = fleet.client(2);
    eventually("the group to resume", || operator.say(&fleet.resume(2, "g")) == "OK");
    (0..3).for_each(|server| until_it_says(&fleet, server, "/readyz", "HTTP/1.1 200"));
    until_it_says(&fleet, 0, "/fleet", r#""health":"ok""#);
}

#[test]
fn a_full_group_fails_status_and_stays_ready_until_it_has_room_again() {
    let limited =
        |mib| format!("groups.g = {{ roster = ['s0', 's1', 's2'], app.max_memory_mib = {mib} }}");
    let fleet = Fleet::start(3, &limited(1));
    fleet.until(0..3, "members=3");
    let (mut client, value) = (fleet.client(0), "v".repeat(1000));
    let mut keys = 0..;
    for mib in [1, 2] {
        eventually("status to pass", || fleet.status().is_well());
        keys.find(|key| client.say(&format!("SET {key} {value}")).starts_with("OOM"));
        for server in 0..3 {
            until_it_says(&fleet, server, "/metrics", "viewsync_group_app_failing{group=\"g\"} 1");
        }
        eventually("status to fail", || fleet.status().groups[0].health == Health::Failing);
        let status = fleet.status();
        assert!(!status.is_well());
        assert!(
            status.groups[0].app_trouble().unwrap().contains(&format!("max_memory_mib from {mib}"))
        );
        fleet.until_ready(0..3);
        client.transcript("GET 0 => v...");
        fleet.reload(0..3, &limited(2));
    }
    client.pipeline((0..300).map(|key| format!("DEL {key}")));
    eventually("status to pass", || fleet.status().is_well());
}

/// The two sides have no server in common, so they never meet, and only an operator can see both.
#[test]
fn status_reveals_a_false_force_onto_other_servers() {
    let on = |roster| format!("auto_init = false\ngroups.g.roster = {roster}");
    let mut fleet = Fleet::stopped(6, 0, "groups.g.roster = ['s0', 's1', 's2']");
    (0..3).for_each(|server| fleet.restart(server));
    fleet.init();
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    fleet.configure(&on("['s3', 's4', 's5']"));
    (3..6).for_each(|server| fleet.restart(server));
    fleet.until(3..6, "group_g:state=loading");
    fleet.force("g", &["s0", "s1", "s2"]);
    fleet.until(3..6, "members=3");
    eventually("the group to resume", || fleet.client(3).say(&fleet.resume(3, "g")) == "OK");
    eventually("status to pass", || fleet.status().is_well());

    (0..3).for_each(|server| fleet.signal(server, "CONT"));
    assert_eq!(fleet.sell(3, "bob"), ["nil"]);
    eventually("the old side to sell", || fleet.sell(0, "bob") == ["ann"]);
    eventually("status to show both sides", || {
        let status = fleet.status();
        let group = &status.groups[0];
        let sides: Vec<_> = group.sides.iter().map(|side| side.servers.len()).collect();
        group.health == Health::TwoPrimaries && sides == [3, 3] && !status.is_well()
    });
}

#[test]
fn metrics_count_keys_memory_commands_and_errors() {
    let fleet = Fleet::start(1, "groups.g = { roster = ['s0'], app.max_memory_mib = 1 }");
    let mut client = fleet.client(0);
    let value = "v".repeat(110_000);
    let replies = client.pipeline((0..10).map(|key| format!("SET {key} {value}")));
    assert_eq!(replies.iter().filter(|reply| reply.starts_with("OOM")).count(), 1);
    client.transcript("GET none => nil \n NONSENSE => ERR...");

    until_it_says(&fleet, 0, "/metrics", "viewsync_cache_keys{group=\"g\"} 9\n");
    for line in [
        "memory_bytes{group=\"g\"} 991809",
        "memory_limit_bytes{group=\"g\"} 1048576",
        "commands_total{command=\"set\"} 10",
        "command_seconds_count{command=\"get\"} 1",
        "errors_total{code=\"OOM\"} 1",
        "errors_total{code=\"ERR\"} 1",
        "errors_total{code=\"INDOUBT\"} 0",
        "connections 1",
    ] {
        until_it_says(&fleet, 0, "/metrics", &format!("\nviewsync_cache_{line}\n"));
    }
}

fn concern(fleet: &Fleet, kind: &str) -> String {
    let found = fleet.status().concerns.into_iter().find(|it| it.kind == kind);
    found.map(|it| it.cases[0].1.clone()).unwrap_or_default()
}

#[test]
fn status_names_a_server_that_turns_clients_away() {
    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    fleet.ulimit = Some("-n 256");
    fleet.restart(0);
    let mut held = vec![fleet.client(0)];
    held.extend((0..256).map_while(|_| fleet.try_client(0).ok()));
    eventually("status to say so", || {
        fleet.try_client(0).is_err()
            && concern(&fleet, "refusing_clients").ends_with("limit of 32 clients")
    });
    let metrics = fleet.get(0, "/metrics");
    assert!(
        metrics.contains("\nviewsync_clients 32\n")
            && metrics.contains("\nviewsync_clients_refused_total ")
    );
    assert!(!metrics.contains("\nviewsync_clients_refused_total 0\n"));
}

#[test]
fn a_group_that_nobody_has_loaded_since_a_crash_is_not_said_to_be_empty() {
    let mut fleet = Fleet::start(3, "groups.g.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    fleet.client(0).transcript("SET seat ann => OK");
    (0..3).for_each(|server| fleet.kill(server));
    let figures = |fleet: &Fleet| fleet.status().groups.remove(0).figures;
    (0..2).for_each(|server| fleet.restart(server));
    eventually("the servers to say what they know", || {
        assert_eq!(figures(&fleet).keys, None);
        figures(&fleet).is_size_unknown
    });
    assert!(!fleet.get(0, "/metrics").contains("viewsync_cache_keys{"));
    fleet.restart(2);
    eventually("the keys to be counted", || figures(&fleet).keys == Some(1));
    assert!(!figures(&fleet).is_size_unknown);
}

#[test]
fn status_has_a_groups_owner_size_and_traffic_and_the_errors_that_buyers_get() {
    let fleet =
        Fleet::start(3, "groups.g = { roster = ['s0', 's1', 's2'], app.max_memory_mib = 1 }");
    fleet.until(0..3, "members=3");
    let (mut client, value) = (fleet.client(0), "v".repeat(110_000));
    eventually("the figures", || {
        client.pipeline((0..10).map(|key| format!("SET {key} {value}")));
        let status = fleet.status();
        let (figures, all) = (&status.groups[0].figures, status.traffic.unwrap_or_default());
        figures.owner.as_deref() == Some(&format!("s{}", fleet.owner(0..3, "g")))
            && (figures.keys, figures.limit_bytes) == (Some(9), Some(1 << 20))
            && figures.traffic.is_some_and(|it| it.per_s > 0.0 && it.p99_ms.is_some())
            && all.per_s > 0.0
            && all.failed_per_s > 0.0
            && concern(&fleet, "failing_requests").contains(" OOM")
            && concern(&fleet, "nearly_full").ends_with("of 1.0MiB")
    });
}
