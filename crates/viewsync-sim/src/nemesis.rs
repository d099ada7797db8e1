//! Does harm: at random times, and at the worst ones.
//!
//! Each run allows only some kinds of fault, in proportions of its own, and watches only some marks.
//! A run that has a little of everything gets deep into nothing (this is swarm testing).

use std::collections::BTreeMap;

use crate::agenda::{Agenda, MS, Micros, NEVER, SECOND};
use crate::dice::Dice;
use crate::drive::Health;
use crate::marks::{Mark, RARE_BRANCHES};
use crate::network::Path;
use crate::operator::Operator;
use crate::violation::Checked;
use crate::world::World;

#[derive(Debug, Clone, Copy)]
enum Fault {
    Crash,
    Vanish,
    /// Several servers crash together, which is what makes a group recover.
    Outage,
    Pause,
    SlowApp,
    Partition,
    /// Paths to or from the victim are cut, slowed or rejected.
    BadPaths,
    /// Paths all over the network stall, each for a time of its own.
    Weather,
    Reset,
    Leave,
    Stop,
    /// Several servers are stopped together, and often all.
    Shutdown,
    /// The disk fails or hangs, often just as its server is stopped.
    BadDisk,
    AbortSnapshots,
    /// The operator changes its plan, and hands it out.
    Edit,
    /// One server gets a wrong file.
    WrongFile,
    /// The operator gives `init` or `force` at once, without waiting to be asked for it.
    Order,
    /// No fault, but what makes one count: sends and barriers are in flight.
    Flurry,
}

/// With their weights. Every run allows at least one of the first four.
const FAULTS: [(u64, Fault); 15] = [
    (10, Fault::BadPaths),
    (4, Fault::Weather),
    (6, Fault::Crash),
    (6, Fault::Pause),
    (2, Fault::Vanish),
    (2, Fault::Outage),
    (3, Fault::SlowApp),
    (3, Fault::Partition),
    (3, Fault::Reset),
    (3, Fault::Leave),
    (1, Fault::AbortSnapshots),
    (3, Fault::Edit),
    (2, Fault::WrongFile),
    (3, Fault::Order),
    (3, Fault::Flurry),
];

/// Likewise, in a run that has stops.
const STOPS: [(u64, Fault); 3] = [(5, Fault::Stop), (3, Fault::Shutdown), (2, Fault::BadDisk)];

enum Plot {
    StrikeAtRandom,
    Strike(usize),
    Restart(usize),
    Resume(usize),
    MendDisk(usize),
    Hurry { server: usize, group: usize },
    Mend(Vec<(usize, usize)>),
    Rejoin { server: usize, group: usize },
    Operate(usize),
    Init(usize),
}

pub(crate) struct Nemesis<'a> {
    world: &'a mut World,
    operators: &'a mut [Operator],
    dice: Dice,
    plots: Agenda<Plot>,
    faults: Vec<(u64, Fault)>,
    mean_gap: Micros,
    /// The longest that a fault lasts, unless it lasts for ever.
    longest: Micros,
    /// One in this many marks is a trap.
    trap_rarity: u64,
    /// How many more times each mark that has been seen will spring.
    traps: BTreeMap<Mark, u64>,
    strikes_left: u64,
    end: Micros,
    /// Servers that an operator has declared gone for good.
    condemned: Vec<usize>,
}

impl<'a> Nemesis<'a> {
    pub fn new(world: &'a mut World, operators: &'a mut [Operator], mut dice: Dice) -> Nemesis<'a> {
        let odds = dice.pick(&[2, 2, 4]);
        let allow =
            |(weight, fault)| dice.one_in(odds).then(|| (weight * dice.spread(1, 7), fault));
        let stops = STOPS.into_iter().filter(|_| world.layout().has_stops());
        let mut faults: Vec<_> = FAULTS.into_iter().chain(stops).filter_map(allow).collect();
        faults.push(dice.pick(&FAULTS[..4]));
        let mut plots = Agenda::new();
        plots.set_now(world.now());
        Nemesis {
            world,
            operators,
            plots,
            faults,
            mean_gap: dice.spread(30 * MS, SECOND),
            longest: dice.pick(&[100 * MS, SECOND, 2 * SECOND]),
            trap_rarity: dice.pick(&[2, 4, 8, 16]),
            traps: BTreeMap::new(),
            strikes_left: u64::MAX,
            end: NEVER,
            condemned: Vec::new(),
            dice,
        }
    }

    /// Strikes at random and at marks, and leaves in place whatever it has not undone in the end.
    pub fn rage(mut self, duration: Micros) -> Checked {
        for server in self.world.servers().filter(|server| !self.world.is_alive(*server)) {
            self.plots.after(self.dice.spread(1, 200 * MS), Plot::Restart(server));
        }
        for group in self.world.groups().filter(|group| !self.world.has_run(*group)) {
            self.plots.after(self.dice.between(0, duration / 2), Plot::Init(group));
        }
        self.plots.after(self.dice.between(0, duration / 4), Plot::StrikeAtRandom);
        self.pursue(duration)
    }

    /// Edits the files, and rages while the group moves. Wrong files and reboots are always among the
    /// faults, since a roster is at most risk when the servers that knew of it forget.
    pub fn move_house(mut self, group: usize, duration: Micros) -> Checked {
        self.faults.extend([(4, Fault::WrongFile), (4, Fault::Edit), (6, Fault::Outage)]);
        self.faults.push((6, Fault::Partition));
        let victim = self.anyone();
        if self.dice.one_in(2) {
            let fault = self.dice.pick(&[Fault::Pause, Fault::Vanish, Fault::Partition]);
            self.inflict(fault, victim, group)?;
        }
        self.inflict(Fault::Edit, victim, group)?;
        self.rage(duration)
    }

    /// Stops servers, and rages while they save, load and resume. Half of the time nothing crashes, so that
    /// nothing may be lost.
    pub fn shut_down(mut self, group: usize, duration: Micros) -> Checked {
        if self.dice.one_in(2) {
            self.faults
                .retain(|(_, it)| !matches!(it, Fault::Crash | Fault::Vanish | Fault::Outage));
        }
        self.faults.extend(&STOPS[..2]);
        let victim = self.anyone();
        let prelude =
            self.dice.pick(&[Fault::Flurry, Fault::Partition, Fault::Weather, Fault::SlowApp]);
        for fault in [prelude, Fault::Flurry, Fault::Shutdown] {
            self.inflict(fault, victim, group)?;
        }
        self.rage(duration + SECOND)
    }

    /// Provokes one view change while messages are unevenly spread, strikes a few times in the
    /// middle of it, and often stops right there.
    pub fn ambush(mut self, duration: Micros) -> Checked {
        let (group, victim) = (self.dice.below(self.operators.len()), self.anyone());
        (self.trap_rarity, self.longest) = (self.dice.pick(&[1, 2, 3]), 2 * SECOND);
        self.strikes_left = self.dice.between(1, 6);
        if self.dice.one_in(2) {
            self.inflict(Fault::BadPaths, victim, group)?;
        }
        self.inflict(Fault::Flurry, victim, group)?;
        self.world.run_for(self.dice.between(0, 3 * self.world.layout().wiring.latency))?;
        self.plots.set_now(self.world.now());
        let bait = self.dice.pick(&[Fault::Leave, Fault::Leave, Fault::Crash, Fault::BadPaths]);
        let victim = if self.dice.one_in(2) { victim } else { self.anyone() };
        self.inflict(bait, victim, group)?;
        self.pursue(duration)
    }

    fn pursue(mut self, duration: Micros) -> Checked {
        self.end = self.world.now() + duration;
        while self.world.now() < self.end {
            let reached = self.world.advance(self.plots.next_due().min(self.end))?;
            self.plots.set_now(self.world.now());
            if let Some((server, mark)) = reached {
                self.on_mark(server, mark);
            }
            while let Some(plot) = self.plots.pop(self.world.now()) {
                self.carry_out(plot)?;
            }
        }
        Ok(())
    }

    fn on_mark(&mut self, server: usize, mark: Mark) {
        let is_rare = RARE_BRANCHES.contains(&mark);
        let (dice, rarity) = (&mut self.dice, if is_rare { 1 } else { self.trap_rarity });
        let arm = || if dice.one_in(rarity) { dice.between(1, 3) } else { 0 };
        let springs = self.traps.entry(mark).or_insert_with(arm);
        if *springs > 0 && self.strikes_left > 0 && (is_rare || self.dice.one_in(3)) {
            (*springs, self.strikes_left) = (*springs - 1, self.strikes_left - 1);
            // At once, or while the answer to what it has just said is on its way.
            let round_trips = 4 * self.world.layout().wiring.latency;
            let delay = if self.dice.one_in(2) { 0 } else { self.dice.spread(1, round_trips) };
            let victim = if self.dice.one_in(3) { self.anyone() } else { server };
            self.plots.after(delay, Plot::Strike(victim));
            if self.strikes_left == 0 && self.dice.one_in(2) {
                self.end = self.world.now() + delay + self.dice.between(1, round_trips);
            }
        }
    }

    fn carry_out(&mut self, plot: Plot) -> Checked {
        match plot {
            Plot::StrikeAtRandom => {
                self.plots.after(self.dice.between(1, 2 * self.mean_gap), Plot::StrikeAtRandom);
                let victim = self.anyone();
                self.strike(victim)?;
            }
            Plot::Strike(victim) => self.strike(victim)?,
            Plot::Restart(server) if self.condemned.contains(&server) => {}
            Plot::Restart(server) => {
                self.world.start(server, self.world.draw_disk(server, &mut self.dice))
            }
            Plot::MendDisk(server) => self.world.set_health(server, Health::Sound),
            Plot::Resume(server) => self.world.resume(server),
            Plot::Hurry { server, group } => self.world.set_pace(server, group, 0),
            Plot::Mend(paths) => {
                paths.into_iter().for_each(|(from, to)| self.world.set_path(from, to, Path::Open));
            }
            Plot::Rejoin { server, group } => self.world.join(server, group),
            Plot::Init(group) => self.order(group),
            Plot::Operate(group) => {
                if self.operators[group].step(self.world) {
                    self.plots.after(self.dice.spread(MS, 100 * MS), Plot::Operate(group));
                }
            }
        }
        Ok(())
    }

    fn strike(&mut self, victim: usize) -> Checked {
        let group = self.dice.below(self.operators.len());
        if self.dice.one_in(3) {
            self.inflict(Fault::Flurry, victim, group)?;
        }
        let fault = self.dice.weighted(&self.faults);
        self.inflict(fault, victim, group)
    }

    fn inflict(&mut self, fault: Fault, victim: usize, group: usize) -> Checked {
        match fault {
            Fault::Crash => self.kill(victim, World::crash),
            Fault::Vanish => self.kill(victim, World::vanish),
            Fault::Outage => {
                for server in self.some_with(victim) {
                    self.kill(server, World::crash);
                }
            }
            Fault::Pause => {
                self.world.pause(victim, self.dice.one_in(4));
                self.undo_later(Plot::Resume(victim));
            }
            Fault::SlowApp => {
                let pace = if self.dice.one_in(3) { NEVER } else { self.dice.spread(MS, 400 * MS) };
                self.world.set_pace(victim, group, pace);
                self.undo_later(Plot::Hurry { server: victim, group });
            }
            Fault::Partition | Fault::BadPaths | Fault::Weather
                if self.world.layout().lossy && self.dice.one_in(2) =>
            {
                let everyone = Vec::from_iter(self.world.servers());
                let (side, most) = match fault {
                    Fault::Weather => (everyone.clone(), 100),
                    Fault::Partition => (self.some_with(victim), 500),
                    _ => (vec![victim], 500),
                };
                let path = Path::Lossy(self.dice.between(10, most));
                self.spoil(&side, everyone, path);
            }
            Fault::Partition => {
                let side = self.some_with(victim);
                let rest = self.world.servers().filter(|server| !side.contains(server)).collect();
                self.spoil(&side, rest, Path::Cut);
            }
            Fault::BadPaths => {
                let slow = Path::Slow(self.dice.spread(MS, 600 * MS));
                let path = self.dice.weighted(&[(6, Path::Cut), (3, slow), (1, Path::Rejecting)]);
                let other = self.anyone();
                let others = self.some_with(other);
                self.spoil(&[victim], others, path);
            }
            Fault::Weather => {
                for _ in 0..self.dice.spread(1, 3 * self.world.servers().len() as u64) {
                    let (from, to) = (self.anyone(), self.anyone());
                    self.world.set_path(from, to, Path::Cut);
                    self.undo_later(Plot::Mend(vec![(from, to)]));
                }
            }
            Fault::Reset => {
                let other = self.anyone();
                let how = if self.dice.one_in(2) { World::sever } else { World::reset };
                self.some_with(other).into_iter().for_each(|other| how(self.world, victim, other));
            }
            Fault::Leave => {
                let how = if self.dice.one_in(5) { World::abandon } else { World::leave };
                how(self.world, victim, group);
                self.undo_later(Plot::Rejoin { server: victim, group });
            }
            Fault::Stop => self.stop(victim),
            Fault::Shutdown => {
                let all = self.dice.one_in(3).then(|| self.world.servers().collect());
                all.unwrap_or_else(|| self.some_with(victim))
                    .into_iter()
                    .for_each(|it| self.stop(it));
            }
            Fault::BadDisk => {
                let glitch = Health::Glitch(self.dice.between(0, 6));
                let kinds =
                    [glitch, glitch, Health::Full, Health::ReadOnly, Health::Dead, Health::Hung];
                self.world.set_health(victim, self.dice.pick(&kinds));
                self.undo_later(Plot::MendDisk(victim));
                if self.dice.one_in(2) {
                    self.stop(victim);
                }
            }
            Fault::AbortSnapshots => self.world.abort_snapshots(victim, group),
            Fault::WrongFile => self.operators[group].slip(self.world, &mut self.dice, victim),
            Fault::Edit => {
                self.operators[group].edit(self.world, &mut self.dice, victim);
                self.plots.after(0, Plot::Operate(group));
            }
            Fault::Order => self.order(group),
            Fault::Flurry => {
                for server in self.some_with(victim) {
                    self.world.send(server, group, 0, self.dice.one_in(4))?;
                    self.world.begin_barrier(server, group)?;
                }
            }
        }
        Ok(())
    }

    fn order(&mut self, group: usize) {
        self.condemned.extend(self.operators[group].order(self.world).unwrap_or_default());
    }

    fn stop(&mut self, victim: usize) {
        self.world.stop(victim);
        self.undo_later(Plot::Restart(victim));
    }

    fn kill(&mut self, victim: usize, how: fn(&mut World, usize)) {
        if self.dice.one_in(3) {
            self.world.lose_last_words(victim);
        }
        how(self.world, victim);
        self.undo_later(Plot::Restart(victim));
    }

    /// Spoils the paths between two sets of servers, in one direction or both.
    fn spoil(&mut self, these: &[usize], those: Vec<usize>, path: Path) {
        let (out, back) =
            self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        let pairs = these.iter().flat_map(|&one| those.iter().map(move |&other| (one, other)));
        let paths = pairs
            .flat_map(|(one, other)| [out.then_some((one, other)), back.then_some((other, one))]);
        let paths: Vec<_> = paths.flatten().collect();
        paths.iter().for_each(|&(from, to)| self.world.set_path(from, to, path));
        self.undo_later(Plot::Mend(paths));
    }

    fn undo_later(&mut self, plot: Plot) {
        let lasts = match self.dice.below(10) {
            0 => return,
            1..=4 => self.dice.spread(100, self.longest),
            _ => self.dice.between(0, self.longest),
        };
        self.plots.after(lasts, plot);
    }

    fn anyone(&mut self) -> usize {
        self.dice.below(self.world.servers().len())
    }

    fn some_with(&mut self, server: usize) -> Vec<usize> {
        let odds = self.dice.pick(&[1, 2, 2, 4, 1_000]);
        self.world.servers().filter(|other| *other == server || self.dice.one_in(odds)).collect()
    }
}
