//! A small run that keeps every promise, and doctored copies that must each break one.

use viewsync::{Epoch, Member, Origin, ViewId};

use super::story::{Story, Times};
use super::{judge_group, judge_life};
use crate::clock::{MILLISECOND, Micros, NEVER, SECOND, Window};
use crate::plan::scenario::Kind;
use crate::record::life::{
    DeliveryTime, Digest, Ending, Installed, Life, Outcomes, Spell, Stay, Tally,
};
use crate::record::ranges::Ranges;
use crate::record::timeline::{Fault, Timeline};

pub const KILL: Micros = 10 * SECOND;
pub const ANSWER: Micros = KILL + 20 * MILLISECOND;
pub const TIMES: Times = Times {
    window: Window { warmup: 0, start: 0, end: 30 * SECOND },
    finished: 31 * SECOND,
    skew: 0,
};

pub struct Run {
    pub lives: Vec<Life>,
    pub timeline: Timeline,
    safe: bool,
}

fn member(server: usize) -> Member {
    Member { server: format!("s{server}").parse().unwrap(), process: server as u64, stay: 1 }
}

/// A view in which each member has ten messages delivered.
fn view(number: u64, at: Micros, servers: &[usize], count: u64) -> Installed {
    let tally =
        Tally { seqs: (number * 10 - 9..number * 10 + 1).into(), hash: 7, samples: Vec::new() };
    Installed {
        at,
        id: ViewId { epoch: Epoch::default(), number },
        members: servers.iter().copied().map(member).collect(),
        origin: Origin::FirstStart,
        state: Digest { count, total: 0 },
        delivered: Some(vec![tally; servers.len()]),
    }
}

fn life(server: usize, me: Member, views: Vec<Installed>) -> Life {
    let stable = (1..views.len() as u64 * 10 + 1).into();
    let sends = Outcomes { stable, ..Outcomes::default() };
    let stay =
        Stay { group: 0, me, views, spells: Vec::new(), excluded_at: NEVER, places: 0..0, sends };
    Life {
        died: TIMES.finished,
        ending: Ending::Finished,
        stays: vec![stay],
        ..Life::new(server, 0)
    }
}

impl Run {
    /// Three servers, of which the last is killed.
    pub fn good() -> Run {
        let views = vec![view(1, 0, &[0, 1, 2], 0), view(2, ANSWER, &[0, 1], 30)];
        let lives = (0..3).map(|server| life(server, member(server), views.clone())).collect();
        let mut run = Run { lives, timeline: Timeline::default(), safe: false };
        run.stay(2).views.pop();
        run.stay(2).sends.stable = (1..9).into();
        run.kill(2, KILL);
        run
    }

    pub fn stay(&mut self, server: usize) -> &mut Stay {
        &mut self.lives[server].stays[0]
    }

    fn tally(&mut self, server: usize, view: usize, sender: usize) -> &mut Tally {
        &mut self.stay(server).views[view].delivered.as_mut().unwrap()[sender]
    }

    fn survivors(&mut self, change: impl Fn(&mut Run, usize)) {
        (0..2).for_each(|server| change(self, server));
    }

    pub fn kill(&mut self, server: usize, at: Micros) {
        self.timeline.0.push(Fault::new(self.timeline.0.len(), Kind::Kill, vec![server], at));
        (self.lives[server].died, self.lives[server].ending) = (at, Ending::Abrupt);
        self.stay(server).views.last_mut().unwrap().delivered = None;
    }

    /// The last server lives on, and learns that it is out, having delivered like the others.
    pub fn cut_instead(&mut self) {
        self.timeline.0[0].kind = Kind::Cut;
        (self.lives[2].died, self.lives[2].ending) = (TIMES.finished, Ending::Finished);
        self.stay(2).views[0] = view(1, 0, &[0, 1, 2], 0);
        self.stay(2).spells.push(Spell { from: KILL + SECOND, until: NEVER, taken_in: None });
    }

    /// The second server dies too, and the first founds an epoch from this many messages.
    pub fn form_anew(&mut self, count: u64) {
        self.kill(1, 20 * SECOND);
        self.stay(0).excluded_at = 21 * SECOND;
        let me = Member { stay: 2, ..member(0) };
        let mut first =
            Installed { members: vec![me.clone()], ..view(1, 22 * SECOND, &[0], count) };
        first.id.epoch.round = 1;
        let founder = life(0, me, vec![first]).stays;
        self.lives[0].stays.extend(founder);
    }

    pub fn story(&self) -> Story<'_> {
        Story::new(0, &self.lives.iter().collect::<Vec<_>>(), self.timeline.clone(), TIMES)
    }
}

fn broken_by(doctor: impl FnOnce(&mut Run)) -> Vec<String> {
    let mut run = Run::good();
    doctor(&mut run);
    let lives = run.lives.iter().flat_map(|life| judge_life(life, "s", &run.timeline, TIMES));
    let findings = judge_group(&run.story(), run.safe);
    let broken = lives.chain(findings.violations).map(|violation| violation.promise);
    broken.chain(findings.unjudged.iter().map(|_| "unjudged".into())).collect()
}

#[track_caller]
fn assert_breaks(promise: &str, doctor: impl FnOnce(&mut Run)) {
    let broken = broken_by(doctor);
    assert!(broken.iter().any(|found| found == promise), "{promise} is not among {broken:?}");
}

#[test]
fn sound_runs_break_nothing() {
    assert_eq!(broken_by(|_| {}), [""; 0]);
    assert_eq!(broken_by(Run::cut_instead), [""; 0]);
    assert_eq!(broken_by(|run| run.form_anew(50)), [""; 0]);
}

#[test]
fn a_new_process_carries_a_majority_over_only_if_the_last_was_stopped() {
    let lacks_majority = |kind, ending, is_back: bool| {
        let broken = broken_by(|run| {
            run.stay(1).views.pop();
            run.kill(1, KILL);
            (run.timeline.0[1].kind, run.lives[1].ending) = (kind, ending);
            run.stay(0).views[1] = view(2, ANSWER, &[0], 30);
            run.stay(0).views[1]
                .members
                .extend(is_back.then(|| Member { process: 9, ..member(1) }));
        });
        broken.iter().any(|it| *it == "majority")
    };
    assert!(!lacks_majority(Kind::Stop, Ending::Stopped, true));
    assert!(lacks_majority(Kind::Stop, Ending::Stopped, false));
    assert!(lacks_majority(Kind::Stop, Ending::Abrupt, true));
    assert!(lacks_majority(Kind::Kill, Ending::Abrupt, true));
}

#[test]
fn each_check_of_views_can_fail() {
    assert_breaks("view-agreement", |run| run.stay(1).views[1].members.push(member(2)));
    assert_breaks("self-inclusion", |run| run.stay(2).views.push(view(2, ANSWER, &[0, 1], 30)));
    assert_breaks("view-chain", |run| run.survivors(|run, s| run.stay(s).views[1].id.number = 3));
    assert_breaks("majority", |run| {
        run.stay(1).views.pop();
        run.stay(0).views[1] = view(2, ANSWER, &[0], 30);
    });
    assert_breaks("exclusion-final", |run| run.stay(1).excluded_at = KILL);
    assert_breaks("exclusion-final", |run| {
        run.stay(0).views.push(view(3, 20 * SECOND, &[0, 1, 2], 50))
    });
    assert_breaks("state-transfer", |run| run.stay(1).views[1].state.total = 1);
    assert_breaks("state-transfer", |run| {
        run.survivors(|run, s| run.stay(s).views[1].state.count = 29)
    });
}

#[test]
fn each_check_of_epochs_can_fail() {
    assert_breaks("epoch-keeps-stable", |run| run.form_anew(49));
    assert_breaks("one-epoch", |run| {
        run.form_anew(50);
        run.lives[0].stays[1].views[0].at = KILL;
    });
    assert_breaks("epoch-justified", |run| {
        run.form_anew(50);
        run.timeline.0.pop();
        (run.lives[1].died, run.stay(0).excluded_at) = (NEVER, NEVER);
    });
}

#[test]
fn each_check_of_deliveries_can_fail() {
    assert_breaks("same-deliveries", |run| run.tally(1, 0, 2).seqs = (1..10).into());
    assert_breaks("same-deliveries", |run| run.tally(1, 1, 0).seqs = (11..20).into());
    assert_breaks("integrity", |run| run.tally(1, 0, 2).hash = 8);
    assert_breaks("one-view", |run| {
        run.cut_instead();
        run.survivors(|run, s| run.tally(s, 1, 0).seqs = (10..21).into());
    });
    assert_breaks("no-gaps", |run| {
        run.survivors(|run, s| run.tally(s, 0, 2).seqs = (2..11).into())
    });
    let saw_more = |run: &mut Run| {
        run.cut_instead();
        run.tally(2, 0, 2).seqs = (1..12).into();
    };
    assert_eq!(broken_by(saw_more), [""; 0]);
    assert_breaks("uniform", |run| {
        saw_more(run);
        run.safe = true;
    });
    assert_breaks("one-view", |run| {
        run.cut_instead();
        run.tally(2, 0, 0).seqs = (1..12).into();
    });
}

#[test]
fn each_check_of_outcomes_can_fail() {
    assert_breaks("stable", |run| run.stay(2).sends.stable = (1..12).into());
    assert_breaks("refused-undelivered", |run| run.stay(2).sends.refused = (10..11).into());
    assert_breaks("one-outcome", |run| run.stay(2).sends.refused = (8..9).into());
    assert_breaks("no-lost-sends", |run| run.stay(0).sends.open = (21..22).into());
    assert_breaks("no-lost-sends", |run| run.stay(0).sends.in_doubt = (21..22).into());
    assert_breaks("refused-for-cause", |run| run.stay(0).sends.refused_at.push(KILL));
    assert_breaks("minority-refuses", |run| {
        run.cut_instead();
        run.stay(2).spells[0].taken_in = Some((KILL + SECOND, 10));
    });
}

/// The first server's 20th send became stable this long before the end. It has ten more under way,
/// of which it has delivered six, and the second server three.
fn behind(since: Micros, doctor: impl FnOnce(&mut Run)) -> Vec<String> {
    broken_by(|run| {
        run.stay(0).sends.stable_at = vec![(20, TIMES.finished - since)];
        run.stay(0).sends.open = (21..31).into();
        (run.tally(0, 1, 0).seqs, run.tally(1, 1, 0).seqs) = ((11..27).into(), (11..24).into());
        doctor(run);
    })
}

#[test]
fn a_backlog_that_is_still_shrinking_is_not_judged() {
    assert_eq!(behind(SECOND, |_| {}), ["unjudged"]);
    assert_eq!(behind(SECOND, |run| run.safe = true), ["unjudged"]);
    assert_eq!(behind(SECOND, |run| run.tally(1, 1, 0).seqs = (11..21).into()), ["unjudged"]);
}

#[test]
fn a_backlog_excuses_no_send_that_is_lost() {
    let both = ["same-deliveries", "no-lost-sends"];
    assert_eq!(behind(5 * SECOND, |_| {}), both, "it has stood still");
    let overtaken = |run: &mut Run| {
        run.stay(0).sends.stable = Ranges::from(1..21).without(&(15..16).into());
        run.stay(0).sends.in_doubt = (15..16).into();
    };
    assert_eq!(behind(SECOND, overtaken), both);

    let differs = ["same-deliveries", "unjudged"];
    let lacks_a_stable_one = |run: &mut Run| run.tally(1, 1, 0).seqs = (11..20).into();
    assert_eq!(behind(SECOND, lacks_a_stable_one), differs);
    let skips_one = |run: &mut Run| run.tally(1, 1, 0).seqs.insert(25..26);
    assert_eq!(behind(SECOND, skips_one), differs);
    let of_another_sender = |run: &mut Run| run.tally(1, 1, 1).seqs = (11..22).into();
    assert_eq!(behind(SECOND, of_another_sender), differs);
    let in_an_earlier_view = |run: &mut Run| run.tally(1, 0, 0).seqs = (1..10).into();
    assert!(behind(SECOND, in_an_earlier_view).ends_with(&differs.map(String::from)));
    let another_is_stuck = |run: &mut Run| run.stay(1).sends.open = (21..22).into();
    assert_eq!(behind(SECOND, another_is_stuck), ["no-lost-sends", "unjudged"]);
}

/// The first server's sends 1 to 5 were reported stable at 2 s and the rest of that view's at 3 s.
/// A server had not finished with one of them at this time.
fn sampled(server: usize, seq: u64, at: Micros) -> impl FnOnce(&mut Run) {
    move |run| {
        run.cut_instead();
        run.stay(0).sends.stable_at = vec![(5, 2 * SECOND), (10, 3 * SECOND)];
        run.tally(server, 0, 0).samples.push(DeliveryTime { seq, at, waited: 0 });
    }
}

#[test]
fn a_survivor_must_have_delivered_a_message_by_the_time_that_it_is_reported_stable() {
    assert_eq!(broken_by(sampled(1, 5, 2 * SECOND)), [""; 0]);
    assert_eq!(broken_by(sampled(1, 5, 2 * SECOND + 1)), ["stable-not-early"]);
    assert_eq!(broken_by(sampled(1, 6, 2 * SECOND + 1)), [""; 0]);
    assert_eq!(broken_by(sampled(0, 6, 3 * SECOND + 1)), ["stable-not-early"]);
}

#[test]
fn stable_does_not_wait_for_a_member_that_is_dropped() {
    assert_eq!(broken_by(sampled(2, 5, 20 * SECOND)), [""; 0]);
}

/// The last server is cut off from 10 to 18 s, and the other two are frozen from 17 to 28 s. It
/// reports a minority from 11 s on, but for a moment at `primary_at`.
fn stale_majority(primary_at: Micros) -> impl FnOnce(&mut Run) {
    move |run| {
        run.cut_instead();
        run.timeline.0[0].until = 18 * SECOND;
        let pause = Fault::new(1, Kind::Pause, vec![0, 1], 17 * SECOND);
        run.timeline.0.push(Fault { until: 28 * SECOND, ..pause });
        run.stay(2).spells[0].until = primary_at;
        run.stay(2).spells.push(Spell { from: primary_at + 1, until: NEVER, taken_in: None });
    }
}

#[test]
fn a_minority_must_not_claim_a_majority_at_any_moment() {
    for at in [12 * SECOND, 18 * SECOND + 1, 26 * SECOND] {
        assert_eq!(broken_by(stale_majority(at)), ["no-false-primary"], "at {at}");
    }
    assert_eq!(broken_by(stale_majority(28 * SECOND - MILLISECOND)), [""; 0]);
    let is_then_excluded = |run: &mut Run| {
        stale_majority(23 * SECOND)(run);
        run.stay(2).excluded_at = 23 * SECOND + 20 * MILLISECOND;
    };
    assert!(broken_by(is_then_excluded).iter().any(|promise| promise == "no-false-primary"));
    let nobody_is_frozen = |run: &mut Run| {
        stale_majority(18 * SECOND + 1)(run);
        run.timeline.0.pop();
    };
    assert_eq!(broken_by(nobody_is_frozen), [""; 0]);
}

#[test]
fn a_minority_must_not_accept_a_send_even_if_nobody_delivers_it() {
    let taken_in = |run: &mut Run| {
        run.cut_instead();
        run.stay(2).spells[0].taken_in = Some((20 * SECOND, 11));
    };
    assert_eq!(broken_by(taken_in), ["minority-refuses"]);
    let and_refused = |run: &mut Run| {
        taken_in(run);
        run.stay(2).sends.refused = (11..12).into();
    };
    assert_eq!(broken_by(and_refused), [""; 0]);
}

#[test]
fn faults_that_keep_changing_do_not_put_off_the_report_of_a_minority() {
    assert_breaks("minority-detected", |run| {
        run.cut_instead();
        run.stay(2).spells.clear();
        for at in (12..30).map(|second| second * SECOND) {
            let hiccup = Fault::new(run.timeline.0.len(), Kind::Pause, vec![0], at);
            run.timeline.0.push(Fault { until: at + MILLISECOND, ..hiccup });
        }
    });
}

#[test]
fn each_deadline_can_fail() {
    assert_breaks("recovery", |run| {
        run.survivors(|run, s| run.stay(s).views[1].at = KILL + 6 * SECOND)
    });
    assert_breaks("recovery", |run| {
        run.stay(0).spells.push(Spell { from: KILL, until: KILL + 6 * SECOND, taken_in: None });
    });
    assert_breaks("minority-detected", |run| {
        run.cut_instead();
        run.stay(2).spells[0].from = KILL + 6 * SECOND;
    });
    assert_breaks("no-crash", |run| run.timeline.0.clear());
    assert_breaks("no-crash", |run| run.lives[2].died = KILL - SECOND);
}

#[test]
fn a_fault_of_uncertain_time_is_judged_wherever_every_possible_time_agrees() {
    // The cut began between 10 and 12 s, and ended up to 2 s after `until`.
    let broken = |until, told, answered| {
        broken_by(|run| {
            run.cut_instead();
            (run.timeline.0[0].until, run.timeline.0[0].slack) = (until, 2 * SECOND);
            run.timeline.0[0].undo_slack = 2 * SECOND;
            (run.stay(2).spells[0].from, run.stay(2).spells[0].until) = (told, until);
            run.survivors(|run, s| run.stay(s).views[1].at = answered);
        })
    };
    let (due, healed) = (KILL + 7 * SECOND, KILL + 7 * SECOND + 1);
    assert_eq!(broken(healed, due, due), [""; 0]);
    assert_eq!(broken(healed + 1, due + 1, due), ["minority-detected"]);
    assert_eq!(broken(healed, due, due + 1), ["recovery"]);
    // It may have healed before the deadline.
    assert_eq!(broken(due, due + 1, due + 1), [""; 0]);
}

#[test]
fn the_deadline_after_an_undo_runs_from_the_undos_own_bound() {
    // The cut began between 10 and 12 s, and ended between 13 and 14 s.
    let broken = |stuck_until| {
        broken_by(|run| {
            run.cut_instead();
            let cut = &mut run.timeline.0[0];
            (cut.until, cut.slack, cut.undo_slack) = (KILL + 3 * SECOND, 2 * SECOND, SECOND);
            run.stay(0).spells.push(Spell { from: KILL, until: stuck_until, taken_in: None });
        })
    };
    let due = KILL + 9 * SECOND;
    assert_eq!(broken(due - 1), [""; 0]);
    assert_eq!(broken(due + 1), ["recovery"]);
}
