//! Promise 5 under faults that are never healed.
//!
//! [`Recovery`](crate::recovery::Recovery) gives a group a majority that runs freely and is joined by
//! good paths. Here one member fails for good while the rest have a handicap, and keep it.

use viewsync_proto::Outcome;

use crate::agenda::{MS, Micros, NEVER, SECOND};
use crate::dice::Dice;
use crate::expectations::{GLANCE, overdue};
use crate::marks::tell;
use crate::network::Path;
use crate::state::MessageId;
use crate::violation::Checked;
use crate::world::World;

const DEADLINE: Micros = 5 * SECOND;
/// Busy applications keep up with this, and have some time to spare.
const PROBE_GAP: Micros = 250 * MS;

/// What the members that are to go on have to bear.
#[derive(Debug, Clone, Copy)]
enum Handicap {
    /// Some are stopped for so long, and then run for so long, again and again.
    Throttled(Micros, Micros),
    /// Likewise for all of them at once, and so harshly that one alone would be dropped for it.
    AllThrottled(Micros, Micros),
    /// Their applications take this long over each event.
    Busy(Micros),
    /// The path between two of them. A dead one leaves them joined only through a relay.
    Path(Path),
}

/// How the other member fails.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Blow {
    Crash,
    Vanish,
    HungApplication,
    LosesLargePackets,
}

pub(crate) struct Ordeal<'a> {
    world: &'a mut World,
    handicap: Handicap,
    victim: usize,
    rest: Vec<usize>,
    throttled: Vec<usize>,
    /// What has been sent since the blow, and when the first of that was seen to be stable.
    probes: Vec<MessageId>,
    stable_at: Option<Micros>,
}

impl<'a> Ordeal<'a> {
    /// For the first group, which must be whole and at rest. One of under three can lose nobody.
    pub fn draw(world: &'a mut World, dice: &mut Dice) -> Option<Ordeal<'a>> {
        let mut rest = dice.shuffled(world.servers_of(world.latest_view(0)?));
        let victim = rest.pop().filter(|_| rest.len() >= 2)?;
        let slow = Path::Slow(dice.between(20 * MS, 150 * MS));
        // A path that is twice as slow can take longer: a known issue, with a story of its own.
        // Of three, two that are cut apart are no majority without the third.
        let handicaps = [
            Handicap::Throttled(dice.between(60 * MS, 95 * MS), dice.spread(15 * MS, SECOND)),
            Handicap::Throttled(dice.between(95 * MS, 150 * MS), dice.spread(110 * MS, SECOND)),
            Handicap::AllThrottled(dice.between(95 * MS, 150 * MS), dice.spread(20 * MS, 100 * MS)),
            Handicap::AllThrottled(
                dice.between(150 * MS, 400 * MS),
                dice.between(400 * MS, SECOND),
            ),
            Handicap::Busy(dice.between(25 * MS, 80 * MS)),
            Handicap::Path(slow),
            Handicap::Path(if rest.len() > 2 { Path::Cut } else { slow }),
        ];
        let (some, handicap) = (1 + dice.below(rest.len()), dice.pick(&handicaps));
        let is_shared = matches!(handicap, Handicap::AllThrottled(..));
        let throttled = if is_shared { rest.clone() } else { rest[..some].to_vec() };
        Some(Ordeal {
            world,
            handicap,
            victim,
            rest,
            throttled,
            probes: Vec::new(),
            stable_at: None,
        })
    }

    /// Returns how long it took until a send was stable. The faults are left in place.
    pub fn undergo(mut self, dice: &mut Dice) -> Checked<Micros> {
        use Blow::*;
        // A relay that loses large packets is a known issue, which has a story of its own.
        let may_relay = matches!(self.handicap, Handicap::Path(Path::Slow(_)));
        // So is the time that it takes to drop such a member beside servers that hardly run.
        let hardly_run = matches!(self.handicap, Handicap::AllThrottled(_, run) if run < 110 * MS);
        let blows = [Crash, Vanish, HungApplication, LosesLargePackets];
        let blow = dice.pick(&blows[..blows.len() - usize::from(may_relay || hardly_run)]);
        tell!("== an ordeal: {blow:?} beside {:?}", self.handicap);
        match self.handicap {
            Handicap::Throttled(..) | Handicap::AllThrottled(..) => {}
            Handicap::Busy(pace) => {
                self.rest.iter().for_each(|&it| self.world.set_pace(it, 0, pace))
            }
            Handicap::Path(path) => self.world.set_paths(&self.rest[..1], &self.rest[1..2], path),
        }
        let strike_at = self.world.now() + dice.between(0, 3 * SECOND);
        while self.world.now() < strike_at {
            self.world.send(dice.pick(&self.rest), 0, 0, false)?;
            self.pass_time()?;
        }
        // A handicap may itself have cost a member, and the rest may then be no majority.
        if self.world.latest_view(0).is_none_or(|view| view.members.len() <= self.rest.len()) {
            return Ok(0);
        }
        self.strike(blow);
        self.demand_progress(dice, if blow == LosesLargePackets { 20_000 } else { 0 })
    }

    fn strike(&mut self, blow: Blow) {
        let everyone: Vec<_> = self.world.servers().collect();
        match blow {
            Blow::Crash => self.world.crash(self.victim),
            Blow::Vanish => self.world.vanish(self.victim),
            Blow::HungApplication => self.world.set_pace(self.victim, 0, NEVER),
            Blow::LosesLargePackets => {
                self.world.set_paths(&[self.victim], &everyone, Path::Narrow)
            }
        }
    }

    fn demand_progress(&mut self, dice: &mut Dice, bytes: usize) -> Checked<Micros> {
        let since = self.world.now();
        while self.stable_at.is_none() && self.world.now() < since + DEADLINE {
            let sent = self.world.send(dice.pick(&self.rest), 0, bytes, false)?;
            self.probes.extend(sent.and_then(Result::ok));
            self.pass_time()?;
        }
        self.stable_at.map(|at| at - since).filter(|&took| took <= DEADLINE).ok_or_else(|| {
            let what = format!("no new send is stable beside {:?}", self.handicap);
            overdue("recovery", DEADLINE, &what)
        })
    }

    fn pass_time(&mut self) -> Checked {
        let (Handicap::Throttled(stall, run) | Handicap::AllThrottled(stall, run)) = self.handicap
        else {
            return self.watch_for(PROBE_GAP);
        };
        self.throttled.iter().for_each(|&server| self.world.pause(server, false));
        self.watch_for(stall)?;
        self.throttled.iter().for_each(|&server| self.world.resume(server));
        self.watch_for(run)
    }

    /// A stall and a run can take over a second, so a look after both would excuse that much.
    fn watch_for(&mut self, span: Micros) -> Checked {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.run_for(GLANCE.min(end - self.world.now()))?;
            if self.probes.iter().any(|it| self.world.outcome(0, *it) == Some(Outcome::Stable)) {
                self.stable_at.get_or_insert(self.world.now());
            }
        }
        Ok(())
    }
}
