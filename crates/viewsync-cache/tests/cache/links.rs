//! What clients see when a connection between servers fails, and the view goes on.

use std::time::{Duration, Instant};

use crate::fleet::{Fleet, at_each_stage, eventually};
use crate::relay::State;

/// s3 is in no group. A busy test machine must not end the view, which would settle everything.
fn three_of_four(stage: &str) -> Fleet {
    let toml = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000";
    let fleet = Fleet::start_relayed(4, &format!("{toml}\n{stage}"));
    fleet.until(0..3, "members=3");
    fleet
}

fn each_key(command: &str) -> impl Iterator<Item = String> {
    (0..30).map(move |key| command.replace("KEY", &key.to_string()))
}

#[test]
fn a_reset_link_to_a_live_owner_neither_fails_nor_repeats_nor_reorders_a_write() {
    at_each_stage(|stage| {
        let fleet = three_of_four(stage);
        std::thread::scope(|scope| {
            let clients = [0, 3].map(|server| {
                let mut client = fleet.client(server);
                scope.spawn(move || {
                    for round in 1..=300 {
                        // Each reply depends on the command before it, and would differ after the next.
                        let (commands, expected): (Vec<_>, Vec<_>) =
                            each_key(&format!("{server}:KEY"))
                                .flat_map(|key| {
                                    [
                                        (format!("INCR n{key}"), format!(":{round}")),
                                        (format!("SET {key} ann NX"), "OK".into()),
                                        (format!("SET {key} bob NX"), "nil".into()),
                                        (format!("GET {key}"), "ann".into()),
                                        (format!("DEL {key}"), ":1".into()),
                                    ]
                                })
                                .unzip();
                        assert_eq!(client.pipeline(commands), expected);
                    }
                })
            });
            while !clients.iter().all(|client| client.is_finished()) {
                std::thread::sleep(Duration::from_millis(50));
                fleet.relays.iter().for_each(|relay| relay.set(State::Reset));
            }
        });
    });
}

#[test]
fn a_link_to_an_owner_that_vanished_and_came_back_loses_no_write() {
    at_each_stage(|stage| {
        let mut fleet = three_of_four(stage);
        let mut clients = [0, 3].map(|server| fleet.client(server));
        let mut count_to = |first: u32| {
            for (count, client) in (first..).zip(&mut clients) {
                assert_eq!(client.pipeline(each_key("INCR KEY")), vec![format!(":{count}"); 30]);
            }
        };
        count_to(1);
        fleet.relays[1].set(State::Stale);
        fleet.restart(1);
        fleet.until([1, 0, 2], "members=3");
        count_to(3);
    });
}

#[test]
fn a_silent_link_is_replaced_and_what_was_stuck_in_it_never_happens() {
    at_each_stage(|stage| {
        let fleet = three_of_four(stage);
        let mut client = fleet.client(3);
        assert_eq!(client.pipeline(each_key("SET KEY ann")), ["OK"; 30]);
        fleet.relays.iter().for_each(|relay| relay.set(State::Frozen));
        assert_eq!(client.pipeline(each_key("SET KEY bob NX")), ["nil"; 30]);
        // Through a member, so that nothing later from s3 has to stand in the stuck claims' way.
        assert_eq!(fleet.client(0).pipeline(each_key("DEL KEY")), [":1"; 30]);
        fleet.relays.iter().for_each(|relay| relay.set(State::Open));
        let thawed = Instant::now();
        while thawed.elapsed() < Duration::from_millis(500) {
            assert_eq!(client.pipeline(each_key("GET KEY")), ["nil"; 30]);
        }
    });
}

#[test]
fn a_dead_path_to_an_owner_is_gone_around() {
    at_each_stage(|stage| {
        let mut fleet = three_of_four(stage);
        // For a member and for an outsider, nothing listens at the owner's address.
        let (owner, file) = (fleet.owner(0..3, "g"), fleet.dir.path().join("fleet.toml"));
        let (text, field) =
            (std::fs::read_to_string(&file).unwrap(), format!("servers.s{owner}.address"));
        let line = text.lines().find(|line| line.starts_with(&field)).unwrap();
        std::fs::write(file, text.replace(line, &format!("{field} = '127.0.0.1:1'"))).unwrap();
        for (count, server) in [(1, (owner + 1) % 3), (2, 3)] {
            fleet.restart(server);
            fleet.until(0..3, "members=3");
            let mut client = fleet.client(server);
            assert_eq!(client.pipeline(each_key("INCR KEY")), vec![format!(":{count}"); 30]);
            assert_eq!(client.pipeline(each_key("GET KEY")), vec![count.to_string(); 30]);
        }
        // The members' connection works, since the owner has dialled it. The outsider's failing path is reported.
        let mut outsider = fleet.client(3);
        eventually("the path to be named", || {
            assert_eq!(outsider.pipeline(each_key("GET KEY")), ["2"; 30]);
            fleet
                .get(3, "/metrics")
                .contains(&format!(r#"viewsync_peer_undeliverable{{peer="s{owner}"}} 1"#))
        });
    });
}
