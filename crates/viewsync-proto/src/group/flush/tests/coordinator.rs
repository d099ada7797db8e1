use super::{ballot, promise};
use crate::group::failure::{Detector, Introspection};
use crate::group::flush::{Coordinator, Step};
use crate::group::rig::{A, B, C, D, E, Rig};
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::wire::{Ballot, HealthReport, InView, Lag, ProbeKind, Proposal};

/// One of five members, whose detector hears the same health reports every millisecond.
struct Scene {
    rig: Rig,
    me: Rank,
    /// `None` for a member that says nothing.
    reports: [Option<HealthReport>; 5],
    detector: Detector,
    coordinator: Coordinator,
    promised: Option<(Ballot, Time)>,
    last_begun: Option<Ballot>,
}

impl Scene {
    fn calm(me: Rank) -> Scene {
        let rig = Rig::new(5, me);
        let detector = Detector::new(rig.now, rig.view.clone(), me);
        let (reports, coordinator) = ([Some(HealthReport::default()); 5], Coordinator::default());
        Scene { rig, me, reports, detector, coordinator, promised: None, last_begun: None }
    }

    /// Everyone has seen `E` crash.
    fn after_a_crash(me: Rank) -> Scene {
        let mut scene = Scene::calm(me);
        scene.crash(E);
        scene
    }

    fn crash(&mut self, rank: Rank) {
        self.detector.handle_gone(rank);
        self.reports[rank] = None;
        self.everyone_says(|report| report.crashed.insert(rank));
    }

    fn everyone_says(&mut self, change: impl FnMut(&mut HealthReport)) {
        self.reports.iter_mut().flatten().for_each(change);
    }

    fn says(&mut self, rank: Rank) -> &mut HealthReport {
        self.reports[rank].get_or_insert_default()
    }

    fn poll(&mut self) -> Option<Step> {
        let view = self.rig.view.clone();
        let cx = &mut self.rig.cx();
        for (from, report) in self.reports.iter().enumerate() {
            if let Some(report) = report.filter(|_| from != self.me) {
                self.detector.hear(cx, from);
                self.detector.handle_health_report(
                    cx,
                    from,
                    report,
                    ProbeKind::Answering(cx.now.as_micros()),
                );
            }
        }
        self.detector.review(cx, &Introspection::default());
        // A context of its own, so that the rig's timer is the coordinator's alone.
        self.coordinator.poll(&mut self.rig.cx(), &view, self.me, &mut self.detector, self.promised)
    }

    /// It is stalled for half a second, and then hears only this member say that `E` has crashed.
    fn wake_to_word_of_a_crash(&mut self, from: Rank) {
        self.rig.stall(500);
        self.reports = [None; 5];
        self.says(from).crashed.insert(E);
        self.poll();
    }

    /// Runs for up to three seconds, until a step that `pick` takes. Returns the milliseconds too.
    fn until<T>(&mut self, pick: impl Fn(Step) -> Option<T>) -> Option<(u64, T)> {
        (0..3000).find_map(|millis| {
            self.rig.wait(millis.min(1));
            Some((millis, pick(self.poll()?)?))
        })
    }

    /// How many milliseconds pass before it begins another ballot.
    fn until_ballot(&mut self) -> Option<u64> {
        let last = self.last_begun;
        let (millis, ballot) = self.until(|step| match step {
            Step::Vote(InView::Prepare(ballot)) if Some(ballot) != last => Some(ballot),
            _ => None,
        })?;
        self.last_begun = Some(ballot);
        self.coordinator.observe(&mut self.rig.cx(), ballot);
        Some(millis)
    }

    fn until_proposal(&mut self) -> Option<(u64, Proposal)> {
        self.until(|step| match step {
            Step::Proposed(InView::Accept(_, proposal), _) => Some(*proposal),
            _ => None,
        })
    }

    /// These promise its latest ballot. Each holds a chunk of its own that no other does.
    fn promise(&mut self, ranks: &[Rank]) {
        for &from in ranks {
            let held = [A, B, C, D, E].map(|sender| if sender == from { 2 } else { 1 });
            self.coordinator.handle_promise(from, self.last_begun.unwrap(), promise(&held));
        }
    }

    /// `A`, which has just proposed a view without `E`.
    fn proposing() -> Scene {
        let mut scene = Scene::after_a_crash(A);
        scene.until_ballot();
        scene.promise(&[A, B, C, D]);
        assert!(matches!(scene.until_proposal(), Some((0, _))), "the crashed are not waited for");
        scene
    }
}

fn members(proposal: &Proposal) -> String {
    proposal.next.members.iter().map(|member| &*member.server).collect()
}

#[test]
fn a_ballot_needs_a_reason_and_a_wedged_member_is_one() {
    let mut scene = Scene::calm(A);
    assert_eq!(scene.until_ballot(), None);
    scene.says(C).wedged = true;
    assert_eq!(scene.until_ballot(), Some(0));
}

#[test]
fn after_a_crash_a_send_that_has_just_become_stable_shows_that_everyone_is_there() {
    for (millis_ago, begins) in [(10, true), (11, false)] {
        let mut scene = Scene::after_a_crash(A);
        scene.reports[D] = None;
        scene.coordinator.observe_stable(scene.rig.now, 7);
        scene.rig.wait(millis_ago);
        scene.coordinator.observe_stable(scene.rig.now, 7);
        assert_eq!(scene.poll().is_some(), begins);
    }
}

#[test]
fn a_member_is_asked_about_a_crash_only_if_it_does_not_tell_of_it() {
    let mut scene = Scene::after_a_crash(A);
    scene.reports[D] = None;
    for (wait, is_asked) in [(0, false), (9, false), (1, true)] {
        scene.rig.wait(wait);
        scene.poll();
        let asked = scene
            .rig
            .take_recipients(|it| matches!(it, InView::HealthReport(_, ProbeKind::Asking(_))));
        assert_eq!(asked.contains(&D), is_asked);
    }
}

#[test]
fn a_starved_member_adds_up_word_of_a_crash_across_its_stalls() {
    let mut scene = Scene::calm(A);
    scene.detector.handle_gone(E);
    for (from, crashed) in [(B, Ranks::NONE), (C, Ranks::only(E))] {
        scene.wake_to_word_of_a_crash(from);
        assert_eq!(scene.detector.verdict().crashed, crashed);
    }
}

/// A firewall may have refused their dials then, and may be refusing only this member's now.
#[test]
fn old_word_of_a_crash_does_not_count_if_it_came_before_the_members_own_finding() {
    let mut scene = Scene::calm(A);
    [B, C].into_iter().for_each(|from| scene.wake_to_word_of_a_crash(from));
    scene.detector.handle_gone(E);
    scene.poll();
    assert!(scene.detector.verdict().out().is_empty());
}

#[test]
fn members_take_their_turns_a_tick_apart() {
    let turns = [A, B, C, D].map(|me| Scene::after_a_crash(me).until_ballot());
    assert_eq!(turns, [0, 100, 200, 300].map(Some));
}

#[test]
fn a_coordinator_asks_to_be_woken_for_its_turn_and_for_the_end_of_a_phase() {
    let mut scene = Scene::after_a_crash(C);
    scene.poll();
    assert_eq!(scene.rig.timer(), Some(200));

    let mut scene = Scene::proposing();
    scene.crash(D);
    scene.poll();
    assert_eq!(scene.rig.timer(), Some(25));
}

#[test]
fn turns_are_counted_afresh_when_the_first_in_line_fails() {
    let mut scene = Scene::after_a_crash(C);
    scene.poll();
    scene.rig.wait(150);
    scene.crash(A);
    assert_eq!(scene.until_ballot(), Some(100));
}

#[test]
fn a_member_that_is_to_be_dropped_neither_coordinates_nor_is_waited_for() {
    for (me, begins) in [(A, None), (B, Some(0))] {
        let mut scene = Scene::calm(me);
        scene.everyone_says(|report| report.silent.insert(A));
        assert_eq!(scene.until_ballot(), begins);
    }
}

#[test]
fn nobody_wedges_a_view_for_a_verdict_that_would_leave_no_majority() {
    let mut scene = Scene::calm(A);
    scene.everyone_says(|report| report.silent = [C, D, E].into_iter().collect());
    assert_eq!(scene.until_ballot(), None);
}

#[test]
fn a_leave_waits_for_everyones_answer_which_the_first_in_line_asks_for() {
    let is_question = |body: &InView| matches!(body, InView::HealthReport(_, ProbeKind::Asking(_)));
    for (me, asked, begins) in [(A, vec![D], 0), (B, vec![], 100)] {
        let mut scene = Scene::calm(me);
        scene.says(C).wants_change = true;
        scene.reports[D] = None;
        assert!(scene.poll().is_none() && scene.poll().is_none());
        assert_eq!(scene.rig.take_recipients(is_question), asked);
        scene.says(D);
        assert_eq!(scene.until_ballot(), Some(begins));
    }
}

#[test]
fn a_member_that_has_just_paused_puts_off_a_leave_for_good_and_an_eviction_for_a_while() {
    let leave: fn(&mut Scene) = |scene| scene.says(C).wants_change = true;
    let wedge: fn(&mut Scene) = |scene| scene.says(C).wedged = true;
    for (cause, begins) in [(leave, None), (|scene| scene.crash(E), Some(500)), (wedge, Some(0))] {
        let mut scene = Scene::calm(A);
        scene.poll();
        scene.reports[D] = None;
        scene.rig.wait(11);
        cause(&mut scene);
        assert_eq!(scene.until_ballot(), begins);
    }
}

#[test]
fn a_member_that_has_promised_gives_its_coordinator_time_unless_that_has_crashed() {
    for (coordinator, begins) in [(A, 700), (B, 100), (E, 100)] {
        let mut scene = Scene::after_a_crash(B);
        scene.promised = Some((ballot(1, coordinator), scene.rig.now));
        assert_eq!(scene.until_ballot(), Some(begins));
    }
}

#[test]
fn a_coordinator_that_is_outbid_rests_ever_longer_and_then_bids_higher() {
    let mut scene = Scene::after_a_crash(A);
    scene.until_ballot();
    for (round, rest) in [(10, 100), (20, 200), (30, 400), (40, 800), (50, 800)] {
        scene.coordinator.observe(&mut scene.rig.cx(), ballot(round, B));
        assert!((rest..=2 * rest).contains(&scene.until_ballot().unwrap()));
        assert_eq!(scene.last_begun, Some(ballot(round + 1, A)));
    }
}

#[test]
fn a_request_is_repeated_each_tick_to_those_who_have_not_answered() {
    let mut scene = Scene::after_a_crash(A);
    let is_prepare = |body: &InView| matches!(body, InView::Prepare(_));
    scene.until_ballot();
    assert_eq!(scene.rig.take_recipients(is_prepare), [B, C, D, E]);
    scene.promise(&[A, C]);
    for (wait, asked) in [(99, vec![]), (1, vec![B, D, E])] {
        scene.rig.wait(wait);
        assert!(scene.poll().is_none(), "its own acceptor has answered");
        assert_eq!(scene.rig.take_recipients(is_prepare), asked);
    }
}

#[test]
fn a_ballot_that_no_majority_promises_is_abandoned_for_a_rest() {
    let mut scene = Scene::after_a_crash(A);
    scene.until_ballot();
    for (phase, rest) in [(500, 100), (600, 1500)] {
        scene.promise(&[A, B]);
        assert!((phase + rest..=phase + rest + 25).contains(&scene.until_ballot().unwrap()));
    }
}

#[test]
fn answers_count_only_for_the_ballot_that_they_name() {
    let mut scene = Scene::after_a_crash(A);
    scene.until_ballot();
    for from in [A, B, C, D] {
        scene.coordinator.handle_promise(from, ballot(0, A), promise(&[1; 5]));
    }
    assert!(scene.poll().is_none());

    let mut scene = Scene::proposing();
    for (round, from, decides) in [(0, A, false), (1, B, false), (1, C, false), (1, D, true)] {
        scene.coordinator.handle_accepted(from, ballot(round, A), false);
        assert_eq!(matches!(scene.poll(), Some(Step::Decided(_))), decides);
    }
}

#[test]
fn a_straggler_gets_its_time_once_in_a_flush_and_a_tick_in_each_later_ballot() {
    let mut scene = Scene::after_a_crash(A);
    for wait in [500, 100] {
        scene.until_ballot();
        scene.promise(&[A, B, C]);
        let (waited, proposal) = scene.until_proposal().unwrap();
        assert_eq!((waited, members(&proposal)), (wait, "abc".into()));
    }
}

#[test]
fn nobody_waits_for_the_promise_of_a_member_that_is_to_be_dropped() {
    let mut scene = Scene::calm(A);
    scene.says(E).lag = Lag::Lagging;
    scene.until_ballot();
    scene.promise(&[A, B, C, D]);
    assert_eq!(scene.until_proposal().unwrap().0, 0);
}

/// A member that is far away is heard just too late in every view.
#[test]
fn a_member_that_was_accused_when_the_ballot_began_is_dropped_even_if_it_promises() {
    for is_pardoned in [false, true] {
        let mut scene = Scene::calm(A);
        scene.everyone_says(|report| report.silent.insert(E));
        scene.until_ballot();
        if is_pardoned {
            scene.everyone_says(|report| report.silent = Ranks::NONE);
        }
        scene.promise(&[A, B, C, D, E]);
        assert_eq!(members(&scene.until_proposal().unwrap().1), "abcd");
    }
}

#[test]
fn a_member_that_crashes_after_its_promise_is_dropped_on_the_coordinators_word_alone() {
    let mut scene = Scene::after_a_crash(A);
    scene.until_ballot();
    scene.promise(&[A, B, C, D]);
    scene.detector.handle_gone(D);
    assert_eq!(members(&scene.until_proposal().unwrap().1), "abc");
}

#[test]
fn a_proposal_that_no_majority_accepts_is_abandoned_and_sooner_if_a_holder_has_crashed() {
    assert!((500..=525).contains(&Scene::proposing().until_ballot().unwrap()));
    let mut scene = Scene::proposing();
    scene.crash(D);
    assert!((25..=50).contains(&scene.until_ballot().unwrap()));
}

/// It may hold the whole cut, and be unable to pass it on. Those who have promised wait for as long as it tries.
#[test]
fn a_coordinator_that_has_run_out_of_time_twice_lets_the_others_lead() {
    for is_promised_again in [false, true] {
        let mut scene = Scene::proposing();
        scene.coordinator.handle_accepted(A, ballot(1, A), false);
        scene.until_ballot();
        if is_promised_again {
            scene.promise(&[A, B, C, D]);
            scene.until_proposal();
            scene.coordinator.handle_accepted(A, ballot(2, A), false);
        }
        let mut last_in_line = Scene::after_a_crash(D);
        last_in_line.promised = Some((ballot(2, A), last_in_line.rig.now));
        assert!(scene.until_ballot().unwrap() > 500 + last_in_line.until_ballot().unwrap());
    }
}
