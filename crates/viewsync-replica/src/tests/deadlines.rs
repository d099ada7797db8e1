//! No freeze and no step of the group's time shortens a hold.

use super::*;

#[test]
fn a_deadline_that_a_frozen_owner_sets_as_it_thaws_is_counted_from_the_real_time() {
    let holds = [
        "SET seat ann EX 20",
        "set seat ann xx px 20000",
        "SETEX seat 20 ann",
        "PSETEX seat 20000 ann",
        "MSETEX 1 seat ann EX 20",
        "GETEX seat EX 20",
        "EXPIRE seat 20",
        "PEXPIRE seat 20000",
        "EVAL redis.call('expire',KEYS[1],20) 1 seat",
    ];
    for hold in holds {
        let mut group = Group::new();
        let owner = group.owner();
        group.ask(run("SET seat ann; TIME"));
        group.wait_ms(20_001);
        group.frozen_us[owner] = 20_000_000;
        group.ask(run(hold));
        let deadline_ms = group.replicas[(owner + 1) % 3].state.engine.next_deadline_ms();
        assert_eq!(deadline_ms, Some(group.now.wall_us as u64 / 1000 + 20_000), "{hold}");
    }
}

#[test]
fn deadlines_follow_a_jump_of_every_clock_once() {
    let mut group = Group::new();
    let holds = Vec::from_iter((0..2000).map(|seat| format!("SET {seat} ann PX 60000")));
    group.ask(run(&holds.join(";")));
    group.now.wall_us += 3_600_000_000;
    assert_eq!(group.ask(run("DBSIZE; PTTL 0")), ":2000 :60000");
    group.wait_ms(60_000);
    group.change_view();
    assert_eq!(group.ask(run("DBSIZE; PTTL 1999")), ":2000 :0");
}

#[test]
fn one_of_two_clocks_that_is_wrong_now_and_then_postpones_nothing_until_the_other_follows() {
    for skew_us in [3_600_000_000, 700_000, -3_600_000_000] {
        let (other, mut now) = ([name(1)], Group::new().now);
        let mut time = crate::group_time::GroupTime::new(now);
        time.enter_view(&other, &other, &[]);
        let mut step_after = |own_jump_us: i64, lead_us: i64| {
            now.wall_us += 1_000_000 + own_jump_us;
            now.steady_us += 1_000_000;
            time.now(now);
            assert_eq!(time.take_due(now), other);
            time.hear(&other[0], now, Some(now.wall_us + lead_us), now);
            time.step().map(|it| it.by_ms)
        };
        for lead_us in [0, skew_us, 0, skew_us] {
            assert_eq!(step_after(0, lead_us), None);
        }
        assert_eq!(step_after(skew_us, 0), (skew_us > 0).then_some(skew_us / 1000));
    }
}
