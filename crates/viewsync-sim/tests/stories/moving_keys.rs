//! The buyers' keys move between two groups of three while they sell, with a fault at each moment of the move.
//! The simulator judges every reply, as in any run of the cache.

use viewsync_owners::{Stage as AnswerAt, likely_owner};
use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, Load, MS, Micros, SECOND};

use crate::stage::Stage;

const BEGINS: &str = "begins to copy a piece";
const OPENS: &str = "opens a piece that it has been given";
/// The latency. Nothing happens in between but what one message has caused.
const STEP: Micros = MS;
const GROUPS: [[usize; 3]; 2] = [[0, 1, 2], [3, 4, 5]];

/// The source has just begun to copy. Its keys take several parts, and then come the buyers' edits.
fn moving(answer_at: AnswerAt, durable: bool) -> Stage {
    let groups = GROUPS.map(|it| (it.into(), Delivery::OnReceipt)).into();
    let plain = Layout::plain(6, Delivery::OnReceipt);
    let mut stage =
        Stage::boot(Layout { cache: Some(answer_at), moves: true, groups, durable, ..plain });
    stage.await_moves().unwrap();
    stage.wait(5 * SECOND);
    stage.say((0, 0), "SETRANGE large:1 200000 x\nSETRANGE large:2 200000 x\nSETRANGE large:3 9 x");
    stage.set_load(Some(Load { gap: 4 * MS, burst: 2, bytes: 16 }));
    stage.wait(50 * MS);
    stage.begin_move();
    stage.until_anyone(BEGINS);
    stage
}

fn owner(stage: &Stage, group: usize) -> usize {
    let (view, name) = (stage.latest_view(group).unwrap(), format!("g{group}").parse().unwrap());
    stage.server_named(likely_owner(&name, view.members.iter().map(|it| &it.server)).unwrap())
}

fn at_every_step(durable: bool, fault: impl Fn(&mut Stage)) {
    for answer_at in [AnswerAt::Stable, AnswerAt::Committed] {
        let mut steps_after_opening = 0;
        for step in 0.. {
            let mut stage = moving(answer_at, durable);
            stage.wait(step * STEP);
            steps_after_opening += stage.count(OPENS);
            fault(&mut stage);
            stage.wait(100 * MS);
            stage.set_load(Some(Load::LIGHT));
            stage.await_moves().unwrap();
            stage.await_buyers().unwrap();
            assert_eq!((stage.holder(), stage.eras_of_keys()), (1, 0), "at step {step}");
            stage.say((3, 1), "STRLEN large:2");
            stage.wait(SECOND);
            assert_eq!(stage.heard((3, 1)), ":200001\r\n");
            if steps_after_opening > 8 {
                assert!(step > 20, "the move has only {step} steps");
                break;
            }
        }
    }
}

#[test]
fn the_sources_owner_crashes_at_every_step() {
    at_every_step(false, |stage| stage.restart(owner(stage, 0), Disk::Empty));
}

#[test]
fn the_targets_owner_crashes_at_every_step() {
    at_every_step(false, |stage| stage.restart(owner(stage, 1), Disk::Empty));
}

#[test]
fn both_owners_vanish_with_their_last_words_at_every_step() {
    at_every_step(true, |stage| {
        let owners = [0, 1].map(|group| owner(stage, group));
        for server in owners {
            stage.vanish(server);
            stage.lose_last_words(server);
        }
        stage.start_all(&owners);
    });
}

#[test]
fn either_owner_stalls_at_every_step() {
    for group in 0..2 {
        at_every_step(false, |stage| {
            let server = owner(stage, group);
            stage.pause(server, false);
            stage.wait(80 * MS);
            stage.resume(server);
        });
    }
}

/// It stays in the view, and its buyers ask it about keys that it thinks it has.
#[test]
fn another_member_of_the_source_stalls_at_every_step() {
    at_every_step(false, |stage| {
        let server = (owner(stage, 0) + 1) % 3;
        stage.pause(server, false);
        stage.wait(80 * MS);
        stage.resume(server);
    });
}

#[test]
fn the_power_is_cut_at_every_step() {
    for servers in [&GROUPS[0], &GROUPS[1], &GROUPS.concat()[..]] {
        at_every_step(true, |stage| {
            servers.iter().for_each(|server| stage.vanish(*server));
            stage.start_all(servers);
        });
    }
}

/// The slots of `seat:b` and `seat:c` are on either side of the cut.
#[test]
fn listings_and_commands_of_several_keys_are_whole_at_every_step_of_a_cut_and_a_move() {
    let keys = ["seat:{b}", "seat:{c}", "g1:x"];
    let groups = GROUPS.map(|it| (it.into(), Delivery::OnReceipt)).into();
    let plain = Layout::plain(7, Delivery::OnReceipt);
    let cache = Some(AnswerAt::Stable);
    let mut stage =
        Stage::boot(Layout { cache, moves: true, has_seats_apart: true, groups, ..plain });
    stage.await_moves().unwrap();
    stage.wait(5 * SECOND);
    keys.iter().for_each(|key| stage.say((6, 0), &format!("SET {key} x")));
    stage.wait(SECOND);
    let lines = format!("DBSIZE\nEXISTS {}\nKEYS seat:{{c*", keys.join(" "));
    for from in [0, 1] {
        stage.begin_to_move_seats(from, [5000, 9000]);
        for step in 1..300 {
            stage.say((step % 7, 1000 * from + step), &lines);
            stage.wait(STEP);
        }
        stage.await_moves().unwrap();
        stage.wait(SECOND);
        for step in 1..300 {
            assert_eq!(
                stage.heard((step % 7, 1000 * from + step)),
                ":3\r\n:3\r\n*1\r\n$8\r\nseat:{c}\r\n"
            );
        }
    }
    assert!(stage.moves() == 2 && stage.count("sent a request on to its piece's new group") > 0);
}

#[test]
fn the_record_goes_back_to_before_the_move_at_every_step() {
    for step in 0..40 {
        let mut stage = moving(AnswerAt::Stable, false);
        stage.wait(step * 2 * STEP);
        stage.set_record_back(3);
        stage.wait(SECOND);
        stage.set_load(Some(Load::LIGHT));
        stage.await_moves().unwrap();
        stage.await_buyers().unwrap();
        assert_eq!(
            (stage.holder(), stage.eras_of_keys()),
            (stage.count(OPENS) as usize, 0),
            "at step {step}"
        );
    }
}

/// Both groups have the same epoch, and the key's version at the target is one that the source has had.
#[test]
fn a_key_that_is_watched_before_a_move_and_written_during_it_fails_its_transaction() {
    let groups = GROUPS.map(|it| (it.into(), Delivery::OnReceipt)).into();
    let (cache, plain) = (Some(AnswerAt::Stable), Layout::plain(6, Delivery::OnReceipt));
    let mut stage =
        Stage::boot(Layout { cache, moves: true, groups, starts_by_itself: false, ..plain });
    assert!(stage.init(0, &[]) && stage.init(1, &[]));
    stage.await_moves().unwrap();
    stage.wait(5 * SECOND);
    let [source, target] = [0, 1].map(|group| stage.latest_view(group).unwrap().id.epoch.nonce);
    assert_eq!(source, target);
    let mut say = |console, lines: &str| {
        stage.say((0, console), lines);
        stage.wait(SECOND);
    };
    say(0, &"INCR g0:filler\n".repeat(100));
    say(1, "WATCH watched");
    say(0, "SET watched ann");
    stage.begin_move();
    stage.await_moves().unwrap();
    stage.say((0, 0), &"INCR g1:filler\n".repeat(200));
    stage.wait(SECOND);
    stage.say((0, 1), "MULTI\nSET watched bob\nEXEC");
    stage.wait(SECOND);
    assert_eq!(stage.heard((0, 1)), "+OK\r\n+OK\r\n+QUEUED\r\n*-1\r\n");
}
