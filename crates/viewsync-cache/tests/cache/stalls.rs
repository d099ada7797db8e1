//! What clients see when a member stalls and is not evicted.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::failures::StopOnDrop;
use crate::fleet::{COMMITTED, Fleet, at_each_stage, eventually};

/// No test waits for as long as this group does.
const PATIENT: &str = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 600000";

fn owned_by(fleet: &Fleet, server: usize) -> usize {
    let info = fleet.client(server).say("INFO");
    info.split_once("owns=").unwrap().1.trim().parse().unwrap()
}

#[test]
fn a_stalled_owner_loses_its_keys_but_not_its_place() {
    let fleet = Fleet::start(4, &format!("{PATIENT}\n{COMMITTED}"));
    fleet.until(0..3, "members=3");
    let view = || {
        fleet.client(0).say("INFO").split(',').find(|it| it.starts_with("view=")).map(String::from)
    };
    // It and s1 take turns, and s2 is their arbiter.
    fleet.until([0], "owns=1");
    let first_view = view();
    let (stop, rounds) = (&AtomicBool::new(false), &[0; 3].map(AtomicU64::new));
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        // Through a member, through a server that is not in the group, and through one that stalls.
        for (server, rounds) in [2, 3, 1].into_iter().zip(rounds) {
            let mut client = fleet.client(server);
            scope.spawn(move || {
                while !stop.load(Relaxed) {
                    let replies =
                        client.pipeline((0..30).map(|key| format!("INCR {server}:{key}")));
                    assert_eq!(replies, vec![format!(":{}", rounds.load(Relaxed) + 1); 30]);
                    rounds.fetch_add(1, Relaxed);
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
        }
        for victim in [0, 1, 0, 1, 0, 1, 0] {
            fleet.signal(victim, "STOP");
            for rounds in &rounds[..2] {
                let before = rounds.load(Relaxed);
                eventually("writes to go on", || rounds.load(Relaxed) > before + 2);
            }
            let owned = |server| owned_by(&fleet, server);
            eventually("the other to own the group", || owned(1 - victim) == 1);
            fleet.signal(victim, "CONT");
        }
    });
    assert_eq!(view(), first_view);
}

#[test]
fn a_group_that_answers_at_stable_waits_for_every_member() {
    assert_waits_for_every_member(&format!("{PATIENT}\ngroups.g.app.answer_at = 'stable'"));
}

/// A member that lacks a confirmed sale may be the only one to survive.
#[test]
fn by_default_no_sale_is_confirmed_until_every_member_has_it() {
    assert_waits_for_every_member(PATIENT);
}

fn assert_waits_for_every_member(toml: &str) {
    let fleet = Fleet::start(3, toml);
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(0, "ann"), ["nil"]);
    fleet.signal(1, "STOP");
    std::thread::scope(|scope| {
        let claims = Vec::from_iter((0..12).map(|seat| {
            let mut client = fleet.client(0);
            scope.spawn(move || client.say(&format!("SET other:{seat} ann NX")))
        }));
        std::thread::sleep(Duration::from_secs(1));
        let is_any_answered = claims.iter().any(|claim| claim.is_finished());
        fleet.signal(1, "CONT");
        assert!(!is_any_answered);
        claims.into_iter().for_each(|claim| assert_eq!(claim.join().unwrap(), "OK"));
    });
}

#[test]
fn large_writes_for_a_stuck_group_hold_up_none_for_another() {
    let other = "groups.other = { roster = ['s3'], app.prefix = 'other:' }";
    let fleet = Fleet::start(4, &format!("{PATIENT}\ngroups.g.app.prefix = 'g:'\n{other}"));
    fleet.until(0..3, "members=3");
    fleet.until([3], "members=1");
    let (mut bystander, value) = (fleet.client(3), "v".repeat(120 << 10));
    bystander.transcript("SET g:0 ann => OK");
    fleet.signal(1, "STOP");
    // Together they are 65 MiB, which is more than the memory that connections share. Each may hold only a little.
    for _ in 0..560 {
        let mut writer = fleet.client(3);
        let writes = redis::cmd("SETNX").arg("g:1").arg(&value).get_packed_command();
        std::thread::spawn(move || {
            let _ = writer.0.send_packed_command(&writes);
            while writer.0.recv_response().is_ok() {}
        });
    }
    eventually("the writes to start", || {
        let metrics = fleet.get(3, "/metrics");
        let rest = metrics.split_once(r#"commands_total{command="setnx"} "#).map(|it| it.1);
        rest.and_then(|it| it.lines().next()?.parse().ok()).is_some_and(|count: u32| count >= 560)
    });
    std::thread::sleep(Duration::from_millis(300));

    (0..3).for_each(|_| bystander.transcript(&format!("SET other:0 {value} => OK")));
    assert_eq!(bystander.say(&format!("MGET{}", " other:1".repeat(800))), ["nil"; 800].join(","));
    let metrics = fleet.get(3, "/metrics");
    let error = metrics.lines().find(|it| it.contains("errors_total{") && !it.ends_with(" 0"));
    assert_eq!(error, None, "it waited until the stuck group's writes ran out of time");
}

#[test]
fn writes_in_doubt_hold_up_no_other_key_once_their_server_has_found_the_group() {
    let find = |fleet: &Fleet| fleet.client(3).transcript("GET seat:0 => nil");
    at_each_stage(|stage| wake_two_epochs_later(stage, find));
}

#[test]
fn writes_in_doubt_hold_up_no_other_key() {
    at_each_stage(|stage| wake_two_epochs_later(stage, |_| {}));
}

/// Nobody can say what became of writes from two epochs ago, nor that nobody can.
fn wake_two_epochs_later(stage: &str, first: impl FnOnce(&Fleet)) {
    let toml = "groups.g.roster = ['s0', 's1', 's2']\ngroups.g.app.on_loss = 'carry_on'";
    let mut fleet = Fleet::start(4, &format!("{toml}\n{stage}"));
    fleet.until(0..3, "members=3");
    let mut outsider = fleet.client(3);
    assert_eq!(fleet.sell(3, "ann"), ["nil"]);
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    let lost =
        std::thread::spawn(move || outsider.pipeline((0..30).map(|key| format!("INCR {key}"))));
    let started = r#"commands_total{command="incr"} 30"#;
    eventually("the writes to start", || fleet.get(3, "/metrics").contains(started));
    std::thread::sleep(Duration::from_millis(200));
    fleet.signal(3, "STOP");
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    fleet.force_as_advised_without("g", 3);
    fleet.until(0..3, "members=3");
    fleet.kill(2);
    fleet.until([0], "members=2");
    fleet.destroy_states(1..3);
    (1..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");

    fleet.signal(3, "CONT");
    let began = Instant::now();
    first(&fleet);
    assert_eq!(fleet.sell(3, "bob"), ["nil"]);
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());
    assert!(lost.join().unwrap().iter().any(|reply| reply.starts_with("INDOUBT")));
}
