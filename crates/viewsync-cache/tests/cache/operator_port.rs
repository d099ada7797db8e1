//! What the cache tells an operator about itself.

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
    (0..3).for_each(|server| fleet.kill(server));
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
    eventually("the group to resume", || operator.say("RESUME g") == "OK");
    (0..3).for_each(|server| until_it_says(&fleet, server, "/readyz", "HTTP/1.1 200"));
    until_it_says(&fleet, 0, "/fleet", r#""health":"ok""#);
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
