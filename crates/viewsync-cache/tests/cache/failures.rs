//! What clients see when servers crash, pause, leave and come back.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::fleet::{Fleet, at_each_stage, eventually};

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']";
const ALL_THREE: &str = "members=3";

pub struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn losing_an_owner_neither_fails_nor_repeats_a_write() {
    at_each_stage(|stage| {
        // The default would let a busy test machine evict the very servers that must stay.
        let mut fleet =
            Fleet::start(4, &format!("{THREE}\nsettings.evict_after_ms = 2000\n{stage}"));
        fleet.until(0..3, ALL_THREE);
        let (stop, rounds) = (&AtomicBool::new(false), &[AtomicU64::new(0), AtomicU64::new(0)]);
        std::thread::scope(|scope| {
            let _stop = StopOnDrop(stop);
            // Through a member, and through a server that is not in the group.
            for (server, rounds) in [0, 3].into_iter().zip(rounds) {
                let mut client = fleet.client(server);
                scope.spawn(move || {
                    while !stop.load(Relaxed) {
                        let replies =
                            client.pipeline((0..100).map(|key| format!("INCR {server}:{key}")));
                        assert_eq!(replies, vec![format!(":{}", rounds.load(Relaxed) + 1); 100]);
                        rounds.fetch_add(1, Relaxed);
                    }
                });
            }
            for (turn, signal) in
                ["KILL", "STOP", "TERM", "KILL", "KILL", "KILL"].iter().enumerate()
            {
                let victim = 1 + turn % 2;
                fleet.signal(victim, signal);
                fleet.until([0], "members=2");
                for rounds in rounds {
                    let before = rounds.load(Relaxed);
                    eventually("writes to go on", || rounds.load(Relaxed) > before + 2);
                }
                match *signal {
                    "STOP" => fleet.signal(victim, "CONT"),
                    "TERM" => {
                        assert!(fleet.exit_status(victim).success());
                        fleet.restart(victim);
                    }
                    _ => fleet.restart(victim),
                }
                fleet.until(0..3, ALL_THREE);
            }
        });
    });
}

#[test]
fn a_restarted_server_answers_only_once_it_has_every_key() {
    at_each_stage(|stage| {
        let mut fleet = Fleet::start(3, &format!("{THREE}\n{stage}"));
        fleet.until(0..3, ALL_THREE);
        let value = "v".repeat(1000);
        fleet.client(0).pipeline((0..5000).map(|key| format!("SET {key} {value} EX 9000")));
        for server in 0..3 {
            fleet.restart(server);
            let values = fleet.client(server).pipeline((0..5000).map(|key| format!("GET {key}")));
            assert!(values.iter().all(|got| *got == value));
            fleet.until(0..3, ALL_THREE);
        }
        fleet.client(0).transcript("TTL 0 => :8...");
    });
}

#[test]
fn a_minority_answers_with_errors() {
    at_each_stage(|stage| {
        let fleet = Fleet::start(4, &format!("{THREE}\n{stage}"));
        fleet.until(0..3, ALL_THREE);
        fleet.client(3).transcript("SET seat ann => OK");
        [1, 2].into_iter().for_each(|server| fleet.signal(server, "STOP"));
        fleet.until([0], "state=minority");
        for server in [0, 3] {
            fleet
                .client(server)
                .transcript("GET seat => CLUSTERDOWN... \n DEL seat => CLUSTERDOWN...");
        }
        [1, 2].into_iter().for_each(|server| fleet.signal(server, "CONT"));
        let mut outsider = fleet.client(3);
        eventually("the seat to be readable", || outsider.say("GET seat") == "ann");
    });
}

#[test]
fn a_server_outside_a_group_notices_by_itself_that_the_majority_is_back() {
    let fleet = Fleet::start(4, THREE);
    fleet.until(0..3, ALL_THREE);
    let mut outsider = fleet.client(3);
    outsider.transcript("SET seat ann => OK");
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "STOP"));
    fleet.until([0], "state=minority");
    assert!(outsider.why_down("GET seat").starts_with("no majority"));
    // News of the fleet, such as a reload or a restart, interrupts its search for a view.
    for spare in 0..5 {
        fleet.reload([3], &format!("{THREE}\ngroups.g.app.max_memory_mib = {}", 100 + spare));
        std::thread::sleep(Duration::from_millis(100));
    }
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "CONT"));
    eventually("the seat to be readable", || outsider.say("GET seat") == "ann");
}

#[test]
fn an_owner_that_is_briefly_in_a_minority_fails_no_write_that_was_forwarded_to_it() {
    at_each_stage(|stage| {
        let fleet = Fleet::start(4, &format!("{THREE}\nsettings.evict_after_ms = 2000\n{stage}"));
        fleet.until(0..3, ALL_THREE);
        let mut outsider = fleet.client(3);
        let mut count = move || outsider.pipeline((0..30).map(|key| format!("INCR {key}")));
        assert_eq!(count(), [":1"; 30]);
        [1, 2].into_iter().for_each(|server| fleet.signal(server, "STOP"));
        let counted = std::thread::spawn(count);
        // Its updates are now in doubt. But the view goes on, so its end will not settle them.
        fleet.until([0], "state=minority");
        [1, 2].into_iter().for_each(|server| fleet.signal(server, "CONT"));
        assert_eq!(counted.join().unwrap(), [":2"; 30]);
    });
}

#[test]
fn a_write_whose_followers_are_all_gone_does_not_hold_up_the_next() {
    let mut fleet = Fleet::start(2, "groups.g = { roster = ['s0'], app.on_loss = 'carry_on' }");
    let mut outsider = fleet.client(1);
    outsider.transcript("SET seat ann => OK");
    fleet.signal(0, "STOP");
    let lost = std::thread::spawn(move || outsider.say("SET seat bob"));
    std::thread::sleep(Duration::from_millis(200));
    fleet.destroy_states(0..1);
    fleet.restart(0);
    fleet.until([0], "state=serving");
    let began = Instant::now();
    fleet.client(1).transcript("SET seat cy NX => OK");
    assert!(began.elapsed() < Duration::from_secs(5), "{:?}", began.elapsed());
    assert!(lost.join().unwrap().starts_with("INDOUBT"));
}

#[test]
fn a_group_that_may_have_lost_data_waits_for_an_operator() {
    let mut fleet = Fleet::start(
        3,
        "auth.operator_token_file = 'operator.token'
         groups.seats.roster = ['s0', 's1', 's2']
         groups.sessions.roster = ['s0', 's1', 's2']
         groups.sessions.app = { prefix = 'session:', on_loss = 'carry_on' }",
    );
    fleet.client(0).transcript("SET seat ann NX => OK \n SET session:1 ann => OK");
    // A server notes the epoch on its disk in the background.
    std::thread::sleep(Duration::from_secs(1));
    fleet.destroy_states(0..3);
    (0..3).for_each(|server| fleet.restart(server));
    let halted = "SET seat bob NX => HALTED... \n GET seat => HALTED... \n GET session:1 => nil";
    (0..3).for_each(|server| fleet.client(server).transcript(halted));

    // A joiner learns from the snapshot that the group is halted, and later that it is not.
    fleet.until(0..3, "halted,");
    fleet.restart(1);
    fleet.client(1).transcript(halted);
    let resume = fleet.resume(1, "seats");
    let guard = resume.strip_prefix("RESUME seats ").unwrap();
    fleet.client(1).transcript(&format!(
        "
        RESUME seats {guard} => NOPERM...
        RESUME seats client-secret {guard} => NOPERM...
        RESUME stalls operator-secret {guard} => ERR no such group
        RESUME seats operator-secret => ERR RESUME needs EPOCH...
        RESUME seats operator-secret EPOCH soon => ERR that is not an epoch
        RESUME seats operator-secret {guard} => OK
        SET seat bob NX => OK
        ",
    ));
    fleet.restart(2);
    (0..3).for_each(|server| fleet.client(server).transcript("GET seat => bob"));
}

/// An operator who took it for a refusal would refill the group again, over live sales.
#[test]
fn a_resume_that_may_yet_take_effect_is_answered_in_doubt() {
    let fleet = Fleet::start(3, &format!("{THREE}\nsettings.evict_after_ms = 4000"));
    fleet.until(0..3, ALL_THREE);
    // A new owner takes nothing until it has heard from the others.
    fleet.client(0).transcript("SET seat ann => OK");
    let (mut operator, resume) = (fleet.client(0), fleet.resume(0, "g"));
    // It waits in their connections, and they deliver it when they wake.
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "STOP"));
    operator.transcript(&format!("{resume} => INDOUBT..."));
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "CONT"));
    eventually("it to be repeated", || operator.say(&resume) == "OK");
}

/// The operator says that two servers are gone, when they are only paused.
#[test]
fn two_primaries_stop_selling_when_they_meet_and_the_one_that_is_kept_halts() {
    let mut fleet = Fleet::start(3, THREE);
    fleet.until(0..3, "serving,view");
    fleet.until(0..3, ALL_THREE);
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "STOP"));
    fleet.until([0], "state=minority");
    fleet.force("g", &["s1", "s2"]);
    fleet.until([0], "halted,");
    fleet.client(0).transcript(&format!("{} => OK \n SET seat ann NX => OK", fleet.resume(0, "g")));

    // Each side has to be a working primary before it hears of the other.
    fleet.signal(0, "STOP");
    [1, 2].into_iter().for_each(|server| fleet.signal(server, "CONT"));
    fleet.until([1, 2], "members=2");
    fleet.signal(0, "CONT");
    fleet.until(0..3, "state=loading");
    std::thread::scope(|scope| {
        for mut client in (0..3).map(|server| fleet.client(server)) {
            scope.spawn(move || client.transcript("SET seat bob NX => CLUSTERDOWN..."));
        }
    });

    fleet.destroy_states(0..1);
    fleet.restart(0);
    fleet.until(0..3, "halted,");
    (0..3).for_each(|server| fleet.client(server).transcript("SET seat bob NX => HALTED..."));
}
