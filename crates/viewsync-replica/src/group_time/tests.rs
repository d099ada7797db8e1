use super::*;

const SECOND_US: i64 = 1_000_000;
const HOUR_US: i64 = 3600 * SECOND_US;
const START_US: i64 = 1_800_000_000 * SECOND_US;
const ROUND_TRIP_US: i64 = 2000;

/// Servers `s0`, `s1` and so on, as `s0` sees them.
struct World {
    time: GroupTime,
    true_us: i64,
    /// How far each server's wall clock is ahead, or `None` if it does not answer.
    errors_us: Vec<Option<i64>>,
    /// How long the steady clock of `s0` has stood still.
    suspended_us: i64,
    questions: usize,
}

fn name(server: usize) -> Name {
    format!("s{server}").parse().unwrap()
}

impl World {
    /// All are on the roster, and the first few are members. Nobody has been asked yet.
    fn new(members: usize, errors_us: &[Option<i64>]) -> World {
        let time =
            GroupTime::new(Moment { wall_us: START_US + errors_us[0].unwrap(), steady_us: 0 });
        let errors_us = errors_us.to_vec();
        let mut world = World { time, true_us: START_US, errors_us, suspended_us: 0, questions: 0 };
        world.enter_view(members);
        world
    }

    fn agreeing(members: usize) -> World {
        let mut world = World::new(members, &vec![Some(0); members]);
        world.ask();
        world
    }

    fn enter_view(&mut self, members: usize) {
        let others = Vec::from_iter((1..self.errors_us.len()).map(name));
        self.time.enter_view(&others[..members - 1], &others, &[]);
    }

    fn moment(&self) -> Moment {
        let steady_us = self.true_us - START_US - self.suspended_us;
        Moment { wall_us: self.true_us + self.errors_us[0].unwrap(), steady_us }
    }

    fn ask(&mut self) {
        self.ask_taking(ROUND_TRIP_US / 2, ROUND_TRIP_US / 2);
    }

    fn ask_taking(&mut self, out_us: i64, back_us: i64) {
        let (asked, read_at_us) = (self.moment(), self.true_us + out_us);
        self.true_us += out_us + back_us;
        for peer in self.time.take_due(asked) {
            let error_us = self.errors_us[peer[1..].parse::<usize>().unwrap()];
            self.time.hear(&peer, asked, error_us.map(|it| read_at_us + it), self.moment());
            self.questions += 1;
        }
    }

    /// How far each end of the group's time is ahead of the truth, if it is known.
    fn errors_ms(&mut self) -> Option<(i64, i64)> {
        let (now, true_ms) = (self.time.now(self.moment())?, self.true_us / 1000);
        Some((now.earliest_ms - true_ms, now.latest_ms - true_ms))
    }

    #[track_caller]
    fn assert_is_right(&mut self) {
        let errors_ms = self.errors_ms();
        assert!(matches!(errors_ms, Some((-2..=0, 0..=2))), "{errors_ms:?}, {:?}", self.errors_us);
    }
}

#[test]
fn clocks_that_agree_give_the_exact_time_however_slow_the_path() {
    for members in 1..=40 {
        let mut world = World::new(members, &vec![Some(0); members]);
        (0..2).for_each(|_| world.ask_taking(3 * SECOND_US, SECOND_US));
        assert_eq!(world.errors_ms(), Some((0, 0)));
    }
}

#[test]
fn one_wrong_clock_of_three_or_more_is_outvoted_whether_it_began_so_or_jumped() {
    for (members, error_us) in (3..=8).flat_map(|it| [(it, HOUR_US), (it, -HOUR_US), (it, 9000)]) {
        for wrong in 0..members {
            let mut jumped = World::agreeing(members);
            jumped.errors_us[wrong] = Some(error_us);
            jumped.true_us += READING_LASTS_US;
            for mut world in [World::new(members, &jumped.errors_us), jumped] {
                assert_eq!(world.errors_ms(), None);
                world.ask();
                world.assert_is_right();
            }
        }
    }
}

#[test]
fn a_jump_of_its_own_clock_spoils_a_members_readings_at_once() {
    let mut world = World::agreeing(3);
    world.errors_us[0] = Some(HOUR_US);
    assert_eq!(world.errors_ms(), None);
    world.ask();
    world.assert_is_right();
}

#[test]
fn between_two_clocks_a_wrong_one_makes_keys_late_unless_a_third_is_on_the_roster() {
    for (wrong, error_us) in [(0, HOUR_US), (0, -HOUR_US), (1, HOUR_US), (1, -HOUR_US)] {
        let mut errors_us = [Some(0), Some(0), None];
        errors_us[wrong] = Some(error_us);
        let mut world = World::new(2, &errors_us);
        world.ask();
        assert!(matches!(world.errors_ms(), Some((..=0, 0..))));
        (world.errors_us[2], world.true_us) = (Some(0), world.true_us + ASK_EVERY_US);
        world.ask();
        world.assert_is_right();
    }
}

/// The same readings come if `s1` is right and `s0` is fast, and a key must then not expire.
#[test]
#[should_panic(expected = "keys expire late")]
// known issue: Keys expire late in a fleet of two
fn known_issue_keys_expire_on_time_beside_a_slow_clock_in_a_fleet_of_two() {
    let mut world = World::new(2, &[Some(0), Some(-HOUR_US)]);
    world.ask();
    assert!(world.errors_ms().unwrap().0 > -1000, "keys expire late");
}

#[test]
fn a_stalled_member_is_waited_for_only_to_settle_a_disagreement() {
    for (error_us, known) in [(0, Some((0, 0))), (HOUR_US, None)] {
        let mut world = World::new(3, &[Some(0), Some(error_us), None]);
        world.ask();
        assert_eq!(world.errors_ms(), known);
    }
}

#[test]
fn and_only_briefly_if_that_is_too_small_to_be_reported() {
    let mut world = World::new(3, &[Some(0), Some(0), None]);
    let asked = world.moment();
    assert_eq!(world.time.take_due(asked).len(), 2);
    world.time.hear(&name(1), asked, Some(asked.wall_us + 300_000), asked);
    assert_eq!(world.errors_ms(), None);
    world.true_us += 101_000;
    assert_eq!(world.errors_ms(), Some((0, 300)));
}

#[test]
fn a_founder_goes_by_the_servers_that_have_yet_to_join_it() {
    let mut world = World::new(1, &[Some(HOUR_US), Some(0), Some(0)]);
    assert_eq!(world.errors_ms(), None);
    world.ask();
    world.assert_is_right();
}

#[test]
fn a_server_that_is_left_alone_keeps_the_groups_time_until_no_key_depends_on_it() {
    let mut world = World::new(3, &[Some(HOUR_US), Some(0), Some(0)]);
    world.ask();
    (world.errors_us[1], world.errors_us[2]) = (None, None);
    world.enter_view(1);
    for error_us in [HOUR_US, 5 * HOUR_US, -HOUR_US] {
        world.true_us += IDLE_ASK_EVERY_US;
        world.ask();
        world.errors_us[0] = Some(error_us);
        world.assert_is_right();
    }
    world.time.forget_steps(world.moment());
    assert_eq!(world.errors_ms(), Some((-3_600_000, -3_600_000)));
}

#[test]
fn a_group_of_one_follows_its_wall_clocks_rate_and_not_its_jumps() {
    let mut world = World::agreeing(1);
    for _ in 0..100_000 {
        // Its steady clock loses a ten-thousandth.
        world.true_us += 250_000;
        world.suspended_us += 25;
        world.ask();
    }
    world.errors_us[0] = Some(HOUR_US);
    assert_eq!(world.errors_ms(), Some((0, 0)));
}

#[test]
fn a_member_that_was_suspended_does_not_go_by_its_old_readings() {
    for wall_stood_still in [false, true] {
        let mut world = World::agreeing(3);
        (world.true_us, world.suspended_us) = (world.true_us + HOUR_US, HOUR_US);
        if wall_stood_still {
            world.errors_us[0] = Some(-HOUR_US);
            world.time.forget_readings();
        }
        assert_eq!(world.errors_ms(), None);
        world.ask();
        world.assert_is_right();
    }
}

#[test]
fn a_stall_does_not_make_a_fast_clock_seem_to_agree() {
    let mut world = World::new(3, &[Some(5 * SECOND_US), Some(0), Some(0)]);
    world.ask_taking(6 * SECOND_US, 0);
    assert_eq!(world.errors_ms(), None);
    world.ask();
    world.assert_is_right();
}

/// Time daemons go this fast.
#[test]
fn a_clock_that_is_slewed_by_a_twelfth_ends_nothing_early_and_holds_nothing_up() {
    let mut world = World::agreeing(3);
    for step in 1..1000 {
        world.true_us += 12_000;
        world.errors_us[0] = Some(step * 1000);
        assert!(matches!(world.errors_ms(), Some((-100..=0, 0..=100))), "{step}");
        world.ask();
    }
}

#[test]
fn an_idle_member_asks_nothing_until_its_clock_jumps_and_then_knows_whose_is_wrong() {
    let mut world = World::agreeing(40);
    for _ in 0..1000 {
        world.true_us += 250_000;
        world.ask();
    }
    assert_eq!(world.questions, MEMBERS_ASKED);
    world.errors_us[0] = Some(HOUR_US);
    world.ask();
    assert_eq!(world.time.own_skew(world.moment()).round(), 3600.0);
    assert!(world.time.skewed(world.moment()).map(|it| it.1.round()).eq([-3600.0; MEMBERS_ASKED]));
}

#[test]
fn whatever_one_clock_does_the_truth_is_within_a_round_trip_of_the_groups_time() {
    let mut known = 0;
    for seed in 0..2000 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let roster = dice.usize(2..8);
        let (mut world, wrong) = (World::agreeing(roster), dice.usize(..roster));
        for _ in 0..100 {
            let size_us = dice.choice([5000, 200_000, 3 * SECOND_US, HOUR_US]).unwrap();
            match dice.u8(..5) {
                0 => world.errors_us[wrong] = Some(dice.i64(-size_us..size_us)),
                1 => world.true_us += dice.i64(0..size_us),
                2 => world.enter_view(dice.usize(1..=roster)),
                _ => world.ask_taking(dice.i64(0..1000), dice.i64(0..1000)),
            }
            let errors_ms = world.errors_ms();
            assert!(matches!(errors_ms, None | Some((..=2, -2..))), "{seed}: {errors_ms:?}");
            known += usize::from(errors_ms.is_some());
        }
    }
    assert!(known > 100_000);
}

#[test]
fn no_answer_overflows() {
    for wall_us in [i64::MIN, i64::MAX] {
        let mut world = World::new(2, &[Some(0); 2]);
        let now = world.moment();
        world.time.take_due(now);
        world.time.hear(&name(1), now, Some(wall_us), now);
        assert!(matches!(world.errors_ms(), Some((..=0, 0..))));
    }
}
