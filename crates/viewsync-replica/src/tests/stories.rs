//! What a group answers, and when.

use super::*;

#[test]
fn batches_share_one_broadcast_and_reads_and_lost_claims_share_one_barrier() {
    let mut group = Group::new();
    for (commands, last, cost) in [
        ("SET seat ann NX; INCR n", "$-1 :10", (1, 0)),
        ("SET seat bob NX; GET n", "$-1 $2 10", (0, 1)),
    ] {
        let (broadcasts, barriers) = (group.wire.broadcasts.len(), group.wire.barriers);
        (0..9).for_each(|_| _ = group.submit(&group.batch([run(commands)])));
        assert_eq!(group.ask(run(commands)), last);
        group.wait_ms(1000);
        group.run(ALL);
        assert_eq!(
            (group.wire.broadcasts.len() - broadcasts, group.wire.barriers - barriers),
            cost
        );
    }
    assert!(group.replicas.iter().all(|it| it.summary().keys == 2));
}

#[test]
fn at_stable_a_dead_owners_write_is_not_shown_until_every_survivor_has_applied_it() {
    let mut group = Group::new();
    let (dead, mut batch) =
        (group.owner(), group.batch([run("GET n; INCR n; GET n"), run("GET n")]));
    group.send(&batch);
    group.view.members.remove(dead);
    group.change_view();
    batch.doubt();
    batch.retry_in(group.term());
    let tokens = [group.submit(&batch), group.submit(&group.batch([run("GET n")]))];
    group.run(&[group.owner()]);
    assert_eq!(tokens.map(|it| group.answer(it)), ["nothing"; 2]);
    group.run(&group.members());
    assert_eq!(tokens.map(|it| group.answer(it)), ["$-1 :1", "$1 1"]);
}

#[test]
fn replies_for_the_owners_own_router_are_not_broadcast_and_the_next_owner_says_which_stand() {
    let mut group = Group::new();
    group.ask(run("SET seat annabel"));
    let (old, local) = (group.owner(), LocalReplies::default());
    let mut batch = group.batch([run("GET seat; SET seat bob NX GET; INCR n; GET n")]);
    batch.local_replies = Some(local.clone());
    assert_eq!(group.send_again(&mut batch), "$7 annabel $7 annabel :1 $1 1");
    let (_, decision, _) = group.wire.broadcasts.last().unwrap();
    assert!(!decision.windows(7).any(|it| it == b"annabel"));

    group.restart_from(&group.snapshot(old));
    group.view.members.remove(old);
    group.change_view();
    batch.local_replies = None;
    assert!(group.send_again(&mut batch).starts_with("Happened(1, "));
    assert_eq!(local.take(1).unwrap().bytes(), "$7\r\nannabel\r\n$7\r\nannabel\r\n:1\r\n");
    assert_eq!(group.ask(run("GET n")), "$1 1");
}

#[test]
fn a_second_attempt_takes_the_place_of_one_that_is_under_way_and_a_late_one_is_refused() {
    let mut group = Group::new();
    let first = group.batch([run("INCR n")]);
    let token = group.submit(&first);
    group.run(&[group.owner()]);
    assert_eq!(group.send_again(&mut first.clone()), ":1");
    assert_eq!([group.answer(token), group.send(&first)], ["InDoubt", "NotOwner"]);

    let [given_up, read] = [(2, "INCR n"), (3, "GET n")]
        .map(|(number, it)| Batch::new(first.session, number, group.term(), vec![run(it)]));
    assert_eq!([group.send(&read), group.send(&given_up)], ["$1 1", "NotOwner"]);
    group.change_view();
    assert_eq!(group.send(&given_up), "NotOwner");
}

#[test]
fn a_transaction_of_8_mib_happens_once_though_every_member_is_replaced() {
    let (mut group, value) = (Group::new(), "v".repeat(1 << 20));
    let keys = ["a", "b", "c", "d", "e", "f", "g", "h"];
    let mut commands = Vec::from(keys.map(|key| vec!["APPEND", key, &value]));
    commands.push(vec!["GET", "a"]);
    let mut batch =
        group.batch([encoded(|out| request::transaction(out, &[] as &[(&str, _)], &commands))]);
    let replies = group.send(&batch);
    assert!(replies.starts_with("*9 :1048576") && replies.ends_with(&value));
    let snapshot = group.snapshot((group.owner() + 1) % 3);
    assert!(snapshot.iter().all(|part| part.len() <= viewsync_proto::MAX_MESSAGE_BYTES));
    group.restart_from(&snapshot);
    assert!(group.send_again(&mut batch) == replies);
    assert_eq!(group.ask(run("STRLEN h")), ":1048576");
}

#[test]
fn an_owners_snapshot_has_nothing_that_has_yet_to_be_delivered_to_it() {
    let mut group = Group::new();
    group.ask(run("SET a 1"));
    group.submit(&group.batch([run("SET b 1")]));
    group.poll(group.owner());
    assert_eq!(group.replicas[group.owner()].summary().keys, 2);
    group.restart_from(&group.snapshot(group.owner()));
    assert_eq!(group.ask(run("KEYS *")), "*1 $1 a");
}

#[test]
fn a_loss_halts_the_group_ends_every_watch_and_leaves_a_resent_batch_in_doubt() {
    let mut group = Group::new();
    group.ask(encoded(|out| request::watch(out, &["seat"])));
    let Answer::Replies(replies, _) = &group.answers[&group.tokens] else { panic!() };
    let watched = [("seat", Watch::from_reply(replies.bytes()).unwrap())];
    let exec = encoded(|out| request::transaction(out, &watched, &[["INCR", "n"]]));
    assert_eq!(group.ask(exec.clone()), "*1 :1");
    let mut lost = group.batch([run("INCR n")]);

    group.lose_data();
    assert_eq!(group.send_again(&mut lost), "Forgotten");
    assert!(group.ask(run("GET n")).starts_with("-HALTED"));
    assert_eq!([group.resume(), group.ask(exec)], ["+OK", "*-1"]);
}

#[test]
fn a_sale_that_outlives_a_loss_is_not_confirmed_after_it() {
    let mut group = Group::new();
    let mut sale = group.batch([run("SET seat ann NX")]);
    assert_eq!(group.send_again(&mut sale), "+OK");

    group.lose_data();
    assert_eq!(group.send_again(&mut sale), "Forgotten");
}

#[test]
fn a_write_from_before_a_loss_is_not_repeated_though_the_new_epoch_ranks_lower() {
    let mut group = Group::new();
    let (empty, mut write) = (group.snapshot(0), group.batch([run("DECR left")]));
    assert_eq!(group.send(&write), ":-1");

    (group.view.id.epoch, group.view.origin) = (Epoch { round: 3, nonce: 1 }, Origin::MayHaveLost);
    group.restart_from(&empty);
    assert_eq!([group.resume(), group.send_again(&mut write)], ["+OK", "Forgotten"]);
}

#[test]
fn a_write_from_a_lost_epoch_is_not_repeated_once_a_later_one_outranks_it() {
    let mut group = Group::new();
    let (empty, mut write) = (group.snapshot(0), group.batch([run("DECR left")]));
    assert_eq!(group.send(&write), ":-1");
    let later = Epoch { round: group.view.id.epoch.round + 1, nonce: 1 };

    (group.view.id.epoch, group.view.origin) = (Epoch { round: 3, nonce: 1 }, Origin::MayHaveLost);
    group.restart_from(&empty);
    assert_eq!(group.resume(), "+OK");
    let resumed = group.snapshot(0);
    (group.view.id.epoch, group.view.origin) = (later, Origin::NothingLost);
    group.restart_from(&resumed);
    assert_eq!(group.send_again(&mut write), "Forgotten", "the write ran again");
}

#[test]
fn a_write_in_doubt_happens_once_after_recoveries_that_lost_nothing() {
    let mut group = Group::new();
    let mut done = group.batch([run("INCR n")]);
    assert_eq!(group.send(&done), ":1");
    let mut unsent = group.batch([run("INCR n")]);
    for _ in 0..3 {
        let saved = group.snapshot(0);
        group.view.id.epoch.round += 1;
        group.view.origin = Origin::NothingLost;
        group.restart_from(&saved);
    }
    assert_eq!([group.send_again(&mut done), group.send_again(&mut unsent)], [":1", ":2"]);
}

/// Every view of an epoch repeats how that began, so a group that has been resumed must remember its epoch.
#[test]
fn a_loaded_state_keeps_its_halt_and_its_era_unless_there_is_a_new_loss() {
    for (was_halted, later, origin, halts) in [
        (false, false, Origin::MayHaveLost, false),
        (true, false, Origin::MayHaveLost, true),
        (false, true, Origin::NothingLost, false),
        (true, true, Origin::NothingLost, true),
        (false, true, Origin::MayHaveLost, true),
    ] {
        let mut group = Group::new();
        group.lose_data();
        if !was_halted {
            assert_eq!(group.resume(), "+OK");
        }
        let (saved, era) = (group.snapshot(0), group.replicas[0].state.era.id());
        if later {
            group.view.id.epoch = Epoch { round: 9, nonce: 0 };
        }
        group.view.origin = origin;
        group.restart_from(&saved);
        assert_eq!(group.halts(), [halts; 3]);
        for replica in &group.replicas {
            assert_eq!(replica.state.era.id() == era, halts == was_halted);
        }
    }
}

/// The others halt if it does.
#[test]
fn no_decision_of_a_correct_owner_takes_its_group_beyond_the_limit() {
    let (mut group, mut dice) = (Group::new(), fastrand::Rng::with_seed(1));
    group.agree_on("1");
    let mut refusals = 0;
    for _ in 0..300 {
        let commands = [(); 3].map(|()| match (dice.usize(1..50), dice.u8(..3)) {
            (key, 0) => format!("DEL {key}"),
            (key, _) => format!("SET {key} {}", "v".repeat(dice.usize(1..100_000))),
        });
        let tokens = commands.map(|it| group.submit(&group.batch([run(&it)])));
        group.run(ALL);
        refusals += tokens.iter().filter(|&&it| group.answer(it).starts_with("-OOM")).count();
        assert_eq!(group.halts(), [false; 3]);
        assert!(group.replicas.iter().all(|it| it.summary().memory_bytes <= 1 << 20));
    }
    assert!((1..300).contains(&refusals), "{refusals} writes met the limit");
}

#[test]
fn a_loaded_state_halts_for_a_new_loss_and_not_again_for_an_old_one() {
    let mut group = Group::new();
    group.lose_data();
    group.resume();
    group.restart_from(&group.snapshot(0));
    assert_eq!(group.halts(), [false; 3]);
    group.lose_data();
    assert_eq!(group.halts(), [true; 3]);
}

#[test]
fn a_joiner_reports_a_halt_before_it_is_in_a_view() {
    let mut group = Group::new();
    group.lose_data();
    group.load(1, &group.snapshot(0));
    assert_eq!(group.replicas[1].trouble(), Some(Trouble::JoiningHalted));
    group.handle(1, Input::Reset);
    assert_eq!(group.replicas[1].trouble(), None);
}

#[test]
fn a_write_that_names_no_halt_is_refused_before_and_behind_one_that_does() {
    let mut group = Group::new();
    let (epoch, mut era) = (group.view.id.epoch, KnownEra::default());
    let reply = group.ask(group.as_operator(encoded(|out| request::halt(out, epoch))));
    assert_eq!(reply, format!("+OK {}", group.replicas[0].state.exclusive_halt.unwrap()));
    assert_ne!(group.replicas[0].state.epoch_of_halt(), Some(epoch));
    let now = group.now.steady();
    era.hear(group.replicas[0].state.era.age(now), now, now);
    let opened = now + std::time::Duration::from_millis(1);
    let runs = [None, group.replicas[0].state.epoch_of_halt(), None].map(|refill| {
        let operator = Some(era.operator(opened, refill));
        Run { caller: Caller { operator, ..Caller::default() }, ..run("SET seat ann") }
    });
    let refused = refusal::unnamed(&super::group());
    assert_eq!(group.send(&group.batch(runs.clone())), format!("-{refused}|+OK|-{refused}"));

    group.resume();
    assert_eq!(group.send(&group.batch(runs)), "||", "they were judged in an era that is over");
    assert!(
        group
            .ask(group.as_operator(encoded(|out| request::halt(out, epoch))))
            .contains("holds keys")
    );
}

#[test]
fn no_write_is_refused_for_the_room_that_expired_keys_take() {
    let mut group = Group::new();
    group.agree_on("1");
    let holds = Vec::from_iter((0..6000).map(|key| format!("SET hold:{key} ann PX 500"))).join(";");
    assert!(group.ask(run(&holds)).ends_with("'maxmemory'."));
    group.wait_ms(501);
    assert_eq!(group.ask(run(&format!("SET session {}", "v".repeat(1_000_000)))), "+OK");
    assert!(group.replicas.iter().all(|it| it.summary().keys == 1));
}

#[test]
fn a_published_message_reaches_no_router_until_it_is_settled() {
    let mut group = Group::new();
    group.submit(&group.batch([run("PUBLISH sold seat")]));
    group.run(&[group.owner(), (group.owner() + 1) % 3]);
    assert_eq!(group.changes, [0; 3]);
    group.run(ALL);
    assert_eq!(group.changes, [1; 3]);
}

#[test]
fn with_a_full_disk_writes_are_refused_with_no_effect_and_reads_go_on() {
    let mut group = Group::new();
    group.ask(run("SET hold ann PX 10"));
    group.wire.refusal = Some(Refusal::DiskFull);
    assert_eq!(group.ask(run("INCR n")), "NotOwner");
    let refused = refusal::disk_full(&super::group());
    assert_eq!(group.ask(run("INCR n; GET n")), format!("-{refused} $-1"));
    group.wait_ms(20);
    assert_eq!(group.ask(run("GET hold; GET n")), format!("-{refused} $-1"));
    group.wire.refusal = None;
    group.wait_ms(250);
    assert_eq!(group.ask(run("INCR n; GET hold")), ":1 $-1");
}

#[test]
fn after_a_long_request_another_is_put_off_with_no_effect_and_brief_ones_pass_it() {
    let mut group = Group::new();
    group.stopwatch.step_us.store(100, Relaxed);
    let runaway = encoded(|out| {
        request::command(out, &["INCR", "n"]);
        request::command(out, &["EVAL", "redis.call('INCR', 'n') while true do end", "0"]);
        request::command(out, &["INCR", "n"]);
    });
    let both = |group: &Group| group.batch([runaway.clone(), run("GET n")]);
    assert!(group.send(&both(&group)).starts_with(":1 -ERR request takes too long"));
    assert_eq!(group.send(&both(&group)), ":2|$1 2");
    group.wait_ms(200);
    assert!(group.send(&both(&group)).starts_with(":3 -ERR request takes too long"));
}

/// Eight sessions have a runaway script each, and the modest script has once run away too.
#[test]
fn a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones() {
    let script = |name: u64, count: &str| {
        let text = format!("for _{name} = 1, ARGV[1] do end return 1");
        encoded(|out| request::command(out, &["EVAL", &text, "0", count]))
    };
    let mut group = Group::new();
    group.stopwatch.step_us.store(2, Relaxed);
    let mut is_answered = |session, run| {
        let began_us = group.stopwatch.now_us.load(Relaxed);
        let answer = group.send(&Batch::new(session, group.tokens + 1, group.term(), vec![run]));
        group.wait_ms(1 + (group.stopwatch.now_us.load(Relaxed) - began_us) as i64 / 1000);
        !answer.is_empty()
    };
    assert!(is_answered(0, script(0, "1e12")));
    assert!((0..100).position(|_| is_answered(8, script(8, "1e12"))) > Some(0));
    let (mut runaways, mut waited_for) = (0, 0);
    for session in (0..=8).cycle().take(900) {
        if session < 8 && is_answered(session, script(session, "1e12")) {
            (runaways, waited_for) = (runaways + 1, waited_for + 1);
            assert!(waited_for <= 2, "it waits for every runaway");
        } else if session == 8 && is_answered(session, script(session, "2.5e5")) {
            waited_for = 0;
        }
    }
    assert!(runaways >= 16, "only {runaways} runaways had a turn");
}

#[test]
fn a_script_of_a_few_milliseconds_passes_the_runaway_ones_of_its_own_batch() {
    use crate::execution::{BRIEF, BRIEF_STEPS, Execution};
    use viewsync_engine::Context;

    let (mut group, long) = (Group::new(), crate::SharedLongRequests::default());
    let in_a_rest = Context { time_limit: BRIEF, step_limit: BRIEF_STEPS, ..Context::at(0) };
    let mut runs =
        Vec::from_iter((0..8).map(|it| run(&format!("EVAL repeat--[[]]until(false) 0 {it}"))));
    runs.push(encoded(|out| request::command(out, &["EVAL", "for _ = 1, 3e5 do end", "0"])));
    let (state, name) = (&mut group.replicas[0].state, super::group());
    let executed = Execution::new(state, &name, in_a_rest, &long, false).run(&runs);
    assert_eq!(executed.replies.counts, [0, 0, 0, 0, 0, 0, 0, 0, 1]);
}
