//! Heavy, uneven traffic with hiccups, so that routes change and shares are requested, filled and given
//! back. Ordinary loads and faults seldom do that.

use viewsync_proto::{MessageOrder, Outcome};

use crate::agenda::{MS, Micros, NEVER, SECOND};
use crate::dice::Dice;
use crate::expectations::{TIMEOUT, await_that, unfinished};
use crate::layout::LARGE_VIEW;
use crate::marks::{server_name, tell};
use crate::network::Path;
use crate::state::MessageId;
use crate::violation::{Checked, require};
use crate::world::World;

/// The time from one of a busy member's sends to the next.
const STEP: Micros = 4 * MS;
/// An acknowledgement takes two hops, or a few more around a hiccup, and each may wait for a pass.
const PROMPT_HOPS: u64 = 16;
/// However short the hops are, a large view's passes are about this far apart.
const SHORTEST_TICK: Micros = MS;
/// A datagram that parity cannot mend is sent over TCP after two round trips and this long.
const REPAIR_WAIT: Micros = 16 * MS;
/// The longest that an application holds up a send which must then be prompt.
const LONGEST_LAG: Micros = 70 * MS;
/// With hops of a millisecond: ample time to go around a relay, or to turn to another root.
const WAY_AROUND: Micros = 180 * MS;

/// Works on the first group, which must be at rest. It may leave a member dead.
pub(crate) fn surge(world: &mut World, dice: &mut Dice) -> Checked {
    let Some(members) = world.latest_view(0).map(|view| world.servers_of(view)) else {
        return Ok(());
    };
    // An equal share is an eighth of the budget over the members. These messages fill one in 40 ms,
    // or all that a sender can ask for in about as long.
    let budget = world.layout().servers[0].group_budget_bytes;
    let bytes = (budget / dice.pick(&[80 * members.len(), 80])).min(8_000);
    tell!("== a surge of messages of {bytes} bytes");
    let mut surge = Surge { world, dice, members, bytes };
    let (first, second) = (surge.anyone(), surge.anyone());
    surge.hiccups(&[first], 250 * MS)?;
    // The first one's part of the traffic shrinks while it is still using its share.
    let last = surge.hiccups(&[first, second, second, second], 400 * MS)?;
    surge.demand_stability(second, last)?;
    surge.world.spoils_udp = false;
    surge.demand_promptness(0)?;
    surge.demand_a_way_around()?;
    surge.world.spoils_udp = true;
    if surge.world.layout().lossy {
        // Three hops may each need a repair. A member that is late for that may be given three times its last answer's time.
        let repair = REPAIR_WAIT + 5 * surge.world.layout().longest_hop();
        surge.demand_promptness(3 * (repair + LONGEST_LAG))?;
        surge.demand_a_way_around()?;
    }
    if surge.dice.one_in(2) { surge.fill_windows(second) } else { Ok(()) }
}

fn flushes(world: &World) -> Option<u64> {
    world.reached().get("wedged").copied()
}

struct Surge<'a> {
    world: &'a mut World,
    dice: &'a mut Dice,
    members: Vec<usize>,
    bytes: usize,
}

impl Surge<'_> {
    fn anyone(&mut self) -> usize {
        self.dice.pick(&self.members)
    }

    /// The busy members send heavily, and the others lightly. Returns the last heavy message.
    fn traffic(&mut self, busy: &[usize], span: Micros) -> Checked<Option<MessageId>> {
        let mut last = None;
        for _ in 0..span.div_ceil(STEP) {
            let other = self.anyone();
            self.world.send(other, 0, 0, false)?;
            for &sender in busy {
                last = self.world.send(sender, 0, self.bytes, false)?.and_then(Result::ok).or(last);
            }
            self.world.run_for(STEP)?;
        }
        Ok(last)
    }

    /// Traffic, while one thing after another stalls for a moment. An acknowledgement that leaves a
    /// member out shows only if that member is the last.
    fn hiccups(&mut self, busy: &[usize], span: Micros) -> Checked<Option<MessageId>> {
        let (end, mut last) = (self.world.now() + span, None);
        while self.world.now() < end {
            let (one, other, sender) = (self.anyone(), self.anyone(), self.dice.pick(busy));
            let pace = self.world.pace(one, 0);
            match self.dice.below(6) {
                0 => self.world.pause(one, false),
                1 => self.world.set_pace(one, 0, NEVER),
                2 => self.world.sever(sender, one),
                3 => self.world.sever(one, other),
                _ => {
                    // Many paths at once, so that those who go around one meet another.
                    for _ in 0..self.members.len().pow(2) / 4 {
                        let (other, to) = (self.anyone(), self.anyone());
                        let from = self.dice.pick(&[sender, other, other]);
                        self.world.set_path(from, to, Path::Cut);
                    }
                }
            }
            let span = self.dice.between(STEP, 60 * MS);
            last = self.traffic(busy, span)?.or(last);
            self.world.resume(one);
            self.world.set_pace(one, 0, pace);
            self.world.set_paths(&self.members, &self.members, Path::Open);
        }
        Ok(last)
    }

    /// Wherever the hiccups have left the routes, a sender's last message becomes stable without
    /// another, and while the others go on. Meanwhile passes come as close together as they can.
    fn demand_stability(&mut self, sender: usize, last: Option<MessageId>) -> Checked {
        let began = self.world.now();
        let is_open = |world: &World| last.is_some_and(|it| world.outcome(0, it).is_none());
        while is_open(self.world) || self.world.now() < began + 100 * MS {
            require!(
                self.world.now() < began + 20 * SECOND,
                "no-lost-sends",
                "{last:?} has no outcome, although nothing is wrong"
            );
            for member in self.dice.shuffled(self.members.clone()).into_iter().take(3) {
                if member != sender {
                    self.world.send(member, 0, 0, false)?;
                }
            }
            self.world.run_for(STEP.max(self.world.layout().longest_hop()))?;
        }
        Ok(())
    }

    /// A send is stable as soon as the last application has delivered it and word of that has gone
    /// round. If a wake-up is lost, a retry still comes to the rescue, so only a deadline shows it.
    fn demand_promptness(&mut self, allowance: Micros) -> Checked {
        let layout = self.world.layout();
        let deadline = PROMPT_HOPS * layout.longest_hop()
            + 3 * SHORTEST_TICK
            + layout.longest_sync()
            + allowance;
        for laggard in self.dice.shuffled(self.members.clone()).into_iter().take(3) {
            await_that(self.world, "no-lost-sends", TIMEOUT, |world| unfinished(world))?;
            let (sender, world) = (self.anyone(), &mut *self.world);
            let flushes_before = flushes(world);
            world.set_pace(laggard, 0, NEVER);
            let sent = world.send(sender, 0, 0, false)?;
            world.run_for(self.dice.between(40 * MS, LONGEST_LAG))?;
            world.set_pace(laggard, 0, 0);
            world.run_for(deadline)?;
            // A new view takes its own time.
            if let (Some(Ok(message)), true) = (sent, flushes(world) == flushes_before) {
                require!(
                    world.outcome(0, message) == Some(Outcome::Stable),
                    "prompt",
                    "{message:?} is not stable {deadline} µs after its last delivery"
                );
            }
        }
        Ok(())
    }

    /// In a quiet group nobody knows that it lacks a chunk. Yet a relay that is paused keeps none from
    /// the others, and that is mended long before it could be evicted.
    fn demand_a_way_around(&mut self) -> Checked {
        let layout = self.world.layout();
        if self.members.len() < LARGE_VIEW || layout.longest_hop() > MS || !layout.is_patient() {
            return Ok(());
        }
        let (sender, flushes_before) = (self.anyone(), flushes(self.world));
        // The sender learns again how long a round trip takes.
        for _ in 0..30 {
            self.world.send(sender, 0, 0, false)?;
            self.world.run_for(20 * MS)?;
        }
        // Its relays are the members just before it in rank.
        let (size, rank) = (self.members.len(), self.members.iter().position(|&it| it == sender));
        let paused = self.members[(rank.unwrap_or(0) + size - 1 - self.dice.below(4)) % size];
        self.world.pause(paused, false);
        let sent = self.world.send(sender, 0, 0, false)?;
        self.world.run_for(WAY_AROUND)?;
        if let (Some(Ok(message)), true) = (sent, flushes(self.world) == flushes_before) {
            let lacks = |&&it: &&usize| {
                let state = self.world.app(it, 0).map(|app| app.state());
                it != paused && state.is_some_and(|state| !state.contains(message))
            };
            let starved = self.members.iter().find(lacks).map(|&it| server_name(it));
            // Under total order, deliveries wait for the first in rank. Commits do not.
            let order = self.world.latest_view(0).map(|view| view.configuration.order);
            let awaits_sequencer = order == Some(MessageOrder::Total) && paused == self.members[0];
            let is_prompt =
                starved.is_none() || awaits_sequencer && self.world.is_committed(0, message);
            require!(is_prompt, "prompt", "a pause keeps {message:?} from {starved:?}");
        }
        self.world.resume(paused);
        Ok(())
    }

    /// The view ends while a stuck application holds all of a share that was requested.
    fn fill_windows(&mut self, busy: usize) -> Checked {
        self.traffic(&[busy], 200 * MS)?;
        let (stuck, victim) = (self.anyone(), self.anyone());
        self.world.set_pace(stuck, 0, NEVER);
        self.bytes *= 4;
        self.traffic(&[busy], 60 * MS)?;
        self.world.crash(victim);
        self.traffic(&[busy], 60 * MS)?;
        self.world.set_pace(stuck, 0, 0);
        Ok(())
    }
}
