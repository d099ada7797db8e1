//! Seeded stories in which a majority is lost while servers learn, and again while the group recovers.
//!
//! The ordinary seeds seldom leave a learner as the best survivor. Here every fault falls on a step of
//! a transfer, a view change or a recovery. `STORMS=FROM..TO` plays other seeds.

use std::ops::DerefMut;
use std::panic::catch_unwind;

use fastrand::Rng;
use viewsync_proto::{Cause, Delivery};
use viewsync_sim::{Disk, Layout, MS, Mark, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

/// Storms that have shown a bug. A change to the generator or to the protocol's timing may blunt them.
const FRUITFUL: [u64; 6] = [623, 809, 1680, 1721, 105_699, 302_661];
const FRUITFUL_WITH_ONLY_LEARNERS: [u64; 3] = [1190, 1801, 2082];

const LARGE_BYTES: usize = 60_000;

const STEPS: [Mark; 10] = [
    "began to feed a learner",
    "a learner holds a whole snapshot",
    "a learner followed its donor into another view",
    "a learner is ready to be admitted",
    "a learner was admitted",
    "a learner abandoned its attempt",
    "wedged",
    "accepted a proposal",
    "installed a view",
    "fetching chunks from a witness",
];

/// What a learner goes through in turn, and whether it is the one to take that step.
const WAY_IN: [(Mark, bool); 8] = [
    ("began to feed a learner", false),
    ("a learner holds a whole snapshot", true),
    ("a learner followed its donor into another view", true),
    ("a learner is ready to be admitted", true),
    ("wedged", false),
    ("a learner was admitted", true),
    ("installed a view", true),
    ("installed a view", true),
];

struct Storm {
    stage: Stage,
    rng: Rng,
    everyone: Vec<usize>,
    /// Those that will outlive the next loss. The first of them is made to learn.
    survivors: Vec<usize>,
    doomed: Vec<usize>,
    message_bytes: usize,
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}

fn draw_layout(rng: &mut Rng) -> Layout {
    let delivery = pick(rng, &[Delivery::OnReceipt, Delivery::OnReceipt, Delivery::Safe]);
    let mut layout = Layout::plain(pick(rng, &[3, 4, 5, 5, 6, 7, 7]), delivery);
    let (budget, most) = (pick(rng, &[64 << 10, 1 << 20, 16 << 20]), pick(rng, &[1, 1, 64]));
    for server in &mut layout.servers {
        server.group_budget_bytes = budget * pick(rng, &[1, most, most]);
    }
    layout.snapshot_ballast = pick(rng, &[0, 0, 3_000, 70_000]);
    layout.spill_records = pick(rng, &[None, Some(4), Some(10_000), Some(10_000)]);
    layout.wiring.jitter = pick(rng, &[0, MS]);
    Layout { starts_by_itself: false, ..layout }
}

impl Storm {
    fn new(seed: u64, quick_return: bool) -> Storm {
        let mut rng = Rng::with_seed(Rng::with_seed(seed).u64(..));
        let mut stage = Stage::boot(Layout { quick_return, ..draw_layout(&mut rng) });
        let everyone: Vec<_> = stage.servers().collect();
        stage.init(0, &[]);
        stage.until_view_of(&everyone);
        stage.wait(5 * SECOND);
        let message_bytes = pick(&mut rng, &[16, 16, 16, 400, 400, 3_000, 3_000, LARGE_BYTES]);
        Storm { stage, rng, everyone, survivors: Vec::new(), doomed: Vec::new(), message_bytes }
    }

    fn draw_survivors(&mut self) {
        self.doomed = self.everyone.clone();
        self.rng.shuffle(&mut self.doomed);
        let count = self.rng.usize(2..=self.everyone.len().div_ceil(2));
        self.survivors = self.doomed.drain(..count).collect();
    }

    /// Has the group drop some of the survivors, which then begin to learn.
    fn make_learners(&mut self) {
        let count = self.rng.usize(1..=(self.everyone.len() - 1) / 2);
        let learners = self.survivors[..count.min(self.survivors.len())].to_vec();
        for &learner in &learners {
            match self.rng.bool() {
                true => self.stage.pause(learner, false),
                false => self.stage.crash(learner),
            }
        }
        let rest = self.everyone.iter().filter(|it| !learners.contains(it));
        self.stage.until_view_of(&rest.copied().collect::<Vec<_>>());
        self.sell();
        for learner in learners {
            self.stage.resume(learner);
            self.stage.start(learner, Disk::Kept);
        }
    }

    fn sell(&mut self) {
        let seller = pick(&mut self.rng, &self.everyone);
        for _ in 0..pick(&mut self.rng, &[1, 1, 2, 8]) {
            self.stage
                .deref_mut()
                .send(seller, 0, self.message_bytes, self.rng.u8(..8) == 0)
                .unwrap();
        }
    }

    /// Sells until a server takes such a step, and returns that server.
    fn until(&mut self, timeout: Micros, is_it: impl Fn(usize, Mark) -> bool) -> Option<usize> {
        let (deadline, mut gap) = (self.stage.now() + timeout, MS);
        while self.stage.now() < deadline {
            self.sell();
            let until = self.stage.now() + gap;
            while let Some((server, mark)) = self.stage.advance(until).unwrap() {
                if is_it(server, mark) {
                    return Some(server);
                }
            }
            gap = (gap + gap / 2).min(40 * MS);
        }
        None
    }

    /// Follows the group for some steps. `odds` is how many of them pass for each fault.
    fn rage(&mut self, steps: u32, odds: u32) {
        for _ in 0..steps {
            let timeout = pick(&mut self.rng, &[5 * MS, 100 * MS, SECOND]);
            let step = self.until(timeout, |_, mark| STEPS.contains(&mark));
            let survivor = step.filter(|it| self.survivors.contains(it));
            // The survivors' own steps are few, and matter most.
            if self.rng.u32(..if survivor.is_some() { odds } else { 4 * odds }) == 0 {
                let any = pick(&mut self.rng, &self.survivors);
                let target = pick(&mut self.rng, &[any, survivor.unwrap_or(any)]);
                self.strike(target);
            }
        }
    }

    /// Follows the first learner part of its way. Each survivor's application stops at one step of
    /// that, and its server is cut off at another, so that they end up at all distances from each other.
    fn escort(&mut self) {
        let (learner, steps) = (self.survivors[0], WAY_IN.len());
        let last = pick(&mut self.rng, &[2, 3, 4, 5, 6, 7, 7, 7]);
        let mut fates =
            vec![(self.rng.usize(last - 2..=last), self.rng.usize(last - 1..steps + 2))];
        for _ in 1..self.survivors.len() {
            let stops_at = self.rng.usize(..steps);
            fates.push((
                pick(&mut self.rng, &[0, 1, stops_at]),
                self.rng.usize(last - 2..=last + 1),
            ));
        }
        for (step, (mark, is_own)) in WAY_IN.into_iter().enumerate().take(last + 1) {
            let timeout = if step == 1 { 10 * MS } else { SECOND };
            self.until(timeout, |server, it| it == mark && (!is_own || server == learner));
            (0..self.rng.u8(..6)).for_each(|_| self.sell());
            for (&survivor, &(stops_at, cut_at)) in self.survivors.iter().zip(&fates) {
                if stops_at == step {
                    self.stage.set_pace(survivor, 0, NEVER);
                }
                if cut_at == step {
                    self.stage.isolate(survivor);
                }
            }
            if self.rng.u8(..8) < [0, 7, 1, 0, 0, 0, 3, 1][step] {
                self.stage.crash(pick(&mut self.rng, &self.doomed));
            }
        }
        let span = pick(&mut self.rng, &[0, 2 * MS, 10 * MS, 200 * MS]);
        self.until(span, |_, _| false);
        if self.message_bytes == LARGE_BYTES {
            self.flood_without(learner);
        }
    }

    /// Leaves the members with more that is not stable than a learner with a small budget has room for.
    fn flood_without(&mut self, learner: usize) {
        self.stage.isolate(learner);
        for _ in 0..40 {
            self.sell();
            self.stage.wait(MS);
        }
    }

    fn strike(&mut self, survivor: usize) {
        let other = pick(&mut self.rng, &self.doomed);
        match self.rng.u8(..16) {
            0..5 => self.stage.set_pace(survivor, 0, NEVER),
            5 => self.stage.set_pace(survivor, 0, pick(&mut self.rng, &[MS, 20 * MS])),
            6 => self.stage.set_pace(survivor, 0, 0),
            7..9 => self.stage.isolate(survivor),
            9 => self.stage.mute(survivor, &self.everyone),
            10 => self.stage.set_paths(&[survivor], &self.everyone, Path::Slow(20 * MS)),
            11 => self.stage.heal(),
            12 => self.stage.set_pace(other, 0, pick(&mut self.rng, &[0, 20 * MS, NEVER])),
            _ => self.stage.restart(other, Disk::Kept),
        }
    }

    fn lose_the_doomed(&mut self) {
        for &server in &self.doomed {
            self.stage.lose_last_words(server);
            self.stage.restart(server, Disk::Kept);
            self.stage.set_pace(server, 0, 0);
        }
        if self.rng.u8(..4) > 0 {
            for &one in &self.survivors {
                let others = self.survivors.iter().filter(|other| one < **other);
                others.for_each(|&other| self.stage.sever(one, other));
            }
        }
        self.stage.heal();
    }

    fn is_whole(&self) -> bool {
        let latest = self.stage.latest_view(0);
        latest.is_some_and(|view| view.members.len() == self.everyone.len())
            && self.everyone.iter().all(|&it| {
                self.stage.app(it, 0).is_some_and(|app| app.view() == latest && !app.in_minority())
            })
    }

    /// An operator is needed only if no state has survived.
    fn recover(&mut self) {
        self.stage.heal();
        self.everyone.iter().for_each(|&server| self.stage.set_pace(server, 0, 0));
        let deadline = self.stage.now() + 60 * SECOND;
        self.stage.wait(SECOND);
        while !self.is_whole() {
            assert!(self.stage.now() < deadline, "not all return: {:?}", self.stage.judge(0, None));
            if self.stage.judge(0, None).is_err_and(|it| it.cause == Cause::NoSurvivor) {
                self.stage.force(0, &[]);
            }
            self.stage.wait(SECOND / 2);
        }
        self.stage.check_at_rest().unwrap();
    }

    fn play(mut self) {
        self.draw_survivors();
        self.make_learners();
        let (steps, odds) = (self.rng.u32(1..80), pick(&mut self.rng, &[1, 2, 4]));
        match self.rng.u8(..4) {
            0 => self.rage(steps, odds),
            _ => self.escort(),
        }
        self.lose_the_doomed();
        for _ in 0..pick(&mut self.rng, &[0, 0, 1, 2]) {
            let steps = self.rng.u32(1..12);
            self.rage(steps, odds);
            if self.rng.bool() {
                self.draw_survivors();
            }
            self.lose_the_doomed();
        }
        if self.rng.u8(..4) > 0 {
            self.stage.wait(2 * SECOND);
        }
        self.recover();
    }

    /// Has the members hear each other's sends in different orders, and the learners fall behind.
    fn skew(&mut self) {
        let (from, to) = (pick(&mut self.rng, &self.doomed), pick(&mut self.rng, &self.doomed));
        let learner = pick(&mut self.rng, &self.survivors);
        match self.rng.u8(..16) {
            0..5 if from != to => self.stage.mute(from, &[to]),
            0..8 => self.stage.set_paths(&self.doomed, &self.doomed, Path::Open),
            8 => self.stage.mute(from, &[learner]),
            9 => self.stage.set_pace(learner, 0, pick(&mut self.rng, &[0, MS, NEVER])),
            _ => self.sell(),
        }
    }

    /// Every member crashes, at some step of the way in of two or three learners.
    fn play_until_only_learners_are_left(mut self) {
        self.doomed = self.everyone.clone();
        self.rng.shuffle(&mut self.doomed);
        self.survivors = self.doomed.drain(..(self.everyone.len() - 1) / 2).collect();
        self.survivors.iter().for_each(|&learner| self.stage.crash(learner));
        self.stage.until_view_of(&self.doomed);
        self.survivors.iter().for_each(|&learner| self.stage.start(learner, Disk::Kept));
        let early = pick(&mut self.rng, &[0, 2, 4, 6]) * MS;
        match pick(&mut self.rng, &["", "", "a learner is ready to be admitted", "wedged"]) {
            "" => self.stage.wait(early),
            step => _ = self.until(SECOND, |_, mark| mark == step),
        }
        for _ in 0..pick(&mut self.rng, &[4, 6, 8, 12, 20, 40]) {
            (0..4).for_each(|_| self.skew());
            self.until(MS, |_, _| false);
        }
        self.lose_the_doomed();
        self.stage.wait(pick(&mut self.rng, &[0, 2 * SECOND]));
        self.recover();
    }
}

fn play(usual: impl Iterator<Item = u64>, quick_return: bool, story: fn(Storm)) {
    let seeds: Vec<u64> = match std::env::var("STORMS") {
        Ok(range) => {
            let (from, to) = range.split_once("..").expect("STORMS is FROM..TO");
            (from.parse().unwrap()..to.parse().unwrap()).collect()
        }
        Err(_) => usual.collect(),
    };
    let failed: Vec<_> = seeds
        .into_iter()
        .filter(|&seed| {
            catch_unwind(|| story(Storm::new(seed, quick_return)))
                .inspect_err(|_| eprintln!("that was storm {seed}"))
                .is_err()
        })
        .collect();
    assert!(failed.is_empty(), "these storms broke a promise: {failed:?}");
}

#[test]
fn majorities_that_are_lost_while_servers_learn_break_no_promise() {
    play((0..200).chain(FRUITFUL), false, Storm::play);
}

#[test]
fn majorities_that_are_lost_while_members_return_break_no_promise() {
    play(0..200, true, Storm::play);
}

#[test]
fn views_that_only_learners_survive_break_no_promise() {
    play(
        (0..200).chain(FRUITFUL_WITH_ONLY_LEARNERS),
        false,
        Storm::play_until_only_learners_are_left,
    );
}
