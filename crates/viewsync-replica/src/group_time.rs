//! The group's time, by which keys expire. No one wrong clock can move it.
//!
//! A member asks a few others what their wall clocks say. It sets deadlines by the upper median of those and its
//! own, and expires keys by the lower median. Among three clocks a wrong one is outvoted, and between two it makes
//! keys late. Deadlines stay times of day, so they mean the same to a new owner, to a joiner and after a restart.
//!
//! A machine can be frozen with both its clocks, so a new deadline rests only on answers to questions that were asked
//! after its request came. If the time still [steps](Step) forward, the owner [postpones](crate::deadlines) every deadline.
//!
//! This module does no I/O and reads no clock. Its driver asks whoever is [due](GroupTime::take_due), and
//! [hands in](GroupTime::hear) the answers.

use viewsync_proto::{Name, Time};

/// How many other members are asked. Five clocks outvote two, and cost the same in a group of any size.
const MEMBERS_ASKED: usize = 4;
/// How often each is asked while deadlines are in use or clocks disagree, and how long an answer lasts.
const ASK_EVERY_US: i64 = 1_000_000;
const READING_LASTS_US: i64 = 2 * ASK_EVERY_US;
/// Deadlines are in use for this long after the time was last needed.
const IN_USE_FOR_US: i64 = 10_000_000;
/// Otherwise clocks are compared only so that operators hear of one that drifts.
const IDLE_ASK_EVERY_US: i64 = 300_000_000;
const ASK_MEMBER_AGAIN_US: i64 = 25_000;
/// The most uncertainty that is put up with while a better answer may be on its way.
const TOLERANCE_US: i64 = 100_000;
/// A smaller change in the group's time may be only drift, or a slow answer.
pub const LEAST_STEP_MS: i64 = 500;
/// Operators are told of clocks that differ by this much.
pub const REPORTED_SKEW_SECONDS: f64 = 1.0;

/// What this server's two clocks say at one instant.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Moment {
    /// Unix time, which may be wrong, and may jump.
    pub wall_us: i64,
    /// From any start. Nothing sets it or slews it, but it may stand still while the machine is suspended.
    pub steady_us: i64,
}

impl Moment {
    /// The steady clock, as the protocol counts time.
    pub fn steady(self) -> Time {
        Time::from_micros(self.steady_us as u64)
    }

    /// How much further the wall clock has gone than the steady one.
    fn gain_since(self, then: Moment) -> i64 {
        (self.wall_us - then.wall_us) - (self.steady_us - then.steady_us)
    }
}

/// The Unix times between which it is now.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Now {
    pub earliest_ms: i64,
    pub latest_ms: i64,
}

/// The group's time has gone further than this server's steady clock, and the deadlines may not have followed.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Step {
    pub by_ms: i64,
    pub to_ms: i64,
}

/// How far some clock is ahead of this server's wall clock.
#[derive(Clone, Copy, Default)]
struct Lead {
    least_us: i64,
    most_us: i64,
}

impl Lead {
    /// Further out than any clock, and far from overflowing.
    const UNKNOWN: Lead = Lead { least_us: -(1 << 60), most_us: 1 << 60 };

    /// The lower median and the upper.
    fn median(mut leads: Vec<Lead>) -> Lead {
        let (lower, upper) = ((leads.len() - 1) / 2, leads.len() / 2);
        let least_us = leads.select_nth_unstable_by_key(lower, |it| it.least_us).1.least_us;
        let most_us = leads.select_nth_unstable_by_key(upper, |it| it.most_us).1.most_us;
        Lead { least_us, most_us }
    }

    fn at(self, now: Moment) -> Now {
        let ms = |lead_us: i64| (now.wall_us + lead_us).div_euclid(1000);
        Now { earliest_ms: ms(self.least_us), latest_ms: ms(self.most_us) }
    }

    fn nearest_us(self) -> i64 {
        0.clamp(self.least_us, self.most_us)
    }

    fn furthest_us(self) -> i64 {
        if -self.least_us > self.most_us { self.least_us } else { self.most_us }
    }
}

#[derive(Clone, Copy)]
struct Reading {
    lead: Lead,
    at: Moment,
}

impl Reading {
    /// Either this server's wall clock has been moved, or its steady clock has stood still. A small difference
    /// is allowed for both ways, and a large one spoils the reading.
    fn lead_at(self, now: Moment) -> Option<Lead> {
        let (gain_us, Lead { least_us, most_us }) = (now.gain_since(self.at), self.lead);
        let lead = Lead { least_us: least_us - gain_us.max(0), most_us: most_us - gain_us.min(0) };
        (gain_us.abs() <= TOLERANCE_US).then_some(lead)
    }

    /// With nobody to ask, it is taken to be the wall clock that was moved. A thousandth is just its proper rate.
    fn carried_to(self, now: Moment) -> Reading {
        let drift_us = (now.steady_us - self.at.steady_us) / 1000;
        let gain_us = now.gain_since(self.at);
        let step_us = if gain_us.abs() <= drift_us { 0 } else { gain_us };
        let Lead { least_us, most_us } = self.lead;
        Reading { lead: Lead { least_us: least_us - step_us, most_us: most_us - step_us }, at: now }
    }
}

struct Peer {
    name: Name,
    is_member: bool,
    /// Otherwise it is asked only while deadlines are in use, since that takes a connection.
    is_on_roster: bool,
    /// When the question that is under way was asked.
    asked: Option<Moment>,
    heard: Heard,
    /// When the question for that was asked.
    heard_since_us: i64,
    /// Its latest answer took longer than the tolerance.
    was_slow: bool,
}

#[derive(Clone, Copy)]
enum Heard {
    Nothing,
    Failure(Moment),
    Reading(Reading),
}

impl Peer {
    fn is_silent(&self, now: Moment) -> bool {
        matches!(self.heard, Heard::Failure(_))
            || self.asked.is_some_and(|at| now.steady_us - at.steady_us > TOLERANCE_US)
    }

    fn lead_at(&self, now: Moment, oldest_us: i64) -> Option<Lead> {
        let Heard::Reading(reading) = self.heard else { return None };
        reading.lead_at(now).filter(|_| now.steady_us - reading.at.steady_us < oldest_us)
    }
}

pub struct GroupTime {
    peers: Vec<Peer>,
    /// The group's time, when it was last known.
    known: Reading,
    /// Whether deadlines may have been set by that.
    is_relied_on: bool,
    /// How far its latest reading is ahead of the earliest time by which any may have been set.
    slack_ms: i64,
    step: Option<Step>,
    /// Whether the deadlines rest on no other clock, and whether none has ever been heard.
    pub is_alone: bool,
    pub was_always_alone: bool,
    in_use_until_us: i64,
    /// A request waits for answers to questions that were asked no earlier than this.
    wanted_since_us: i64,
}

impl GroupTime {
    pub fn new(now: Moment) -> GroupTime {
        let known = Reading { lead: Lead::default(), at: now };
        GroupTime {
            peers: Vec::new(),
            known,
            is_relied_on: false,
            slack_ms: 0,
            step: None,
            is_alone: true,
            was_always_alone: true,
            in_use_until_us: now.steady_us,
            wanted_since_us: 0,
        }
    }

    /// The lists leave this server out, and the members begin with the next in rank. A view of one or two cannot
    /// outvote a clock, so the rest of the roster is asked too, and then some of the fleet.
    pub fn enter_view(&mut self, members: &[Name], roster: &[Name], fleet: &[Name]) {
        let beyond = fleet.iter().filter(|it| !roster.contains(it));
        let beyond = beyond.take(MEMBERS_ASKED.saturating_sub(roster.len()));
        let outsiders =
            roster.iter().chain(beyond).filter(|it| members.len() < 2 && !members.contains(it));
        let old = std::mem::take(&mut self.peers);
        for name in members.iter().take(MEMBERS_ASKED).chain(outsiders) {
            let heard = old.iter().find(|it| it.name == *name).map(|it| it.heard);
            let heard =
                heard.filter(|it| matches!(it, Heard::Reading(_))).unwrap_or(Heard::Nothing);
            self.peers.push(Peer {
                name: name.clone(),
                is_member: members.contains(name),
                is_on_roster: members.contains(name) || roster.contains(name),
                asked: None,
                heard,
                heard_since_us: 0,
                was_slow: false,
            });
        }
    }

    /// This server has been out of touch, perhaps because it was suspended with both its clocks.
    pub fn forget_readings(&mut self) {
        self.peers.iter_mut().for_each(|peer| (peer.asked, peer.heard) = (None, Heard::Nothing));
    }

    /// No key has a deadline, so no step matters, and a server that is alone can go back to its wall clock.
    pub fn forget_steps(&mut self, now: Moment) {
        (self.step, self.slack_ms) = (None, 0);
        if self.peers.iter().all(|it| !it.is_member && !matches!(it.heard, Heard::Reading(_))) {
            self.known = Reading { lead: Lead::default(), at: now };
        }
    }

    pub fn step(&self) -> Option<Step> {
        self.step
    }

    /// The earliest time by which a deadline may have been set, once they have all followed any step.
    pub fn of_deadlines(&self, now: Now) -> i64 {
        now.latest_ms - self.slack_ms
    }

    /// An owner has brought the deadlines into line with this time.
    pub fn note_stamp(&mut self, at_ms: i64) {
        self.step.take_if(|step| step.to_ms <= at_ms);
    }

    /// `None` until more answers have come. After a freeze it may be behind, so it is not for setting deadlines.
    pub fn now(&mut self, now: Moment) -> Option<Now> {
        self.after(Time::default(), now)
    }

    /// Likewise, but it is no earlier than the time was at `since`.
    pub fn after(&mut self, since: Time, now: Moment) -> Option<Now> {
        let since_us = since.as_micros() as i64;
        self.in_use_until_us = now.steady_us + IN_USE_FOR_US;
        self.wanted_since_us = self.wanted_since_us.max(since_us);
        let lead = self.work_out(since_us, now)?;
        self.is_relied_on = true;
        Some(lead.at(now))
    }

    /// Good enough to tell whether [`GroupTime::now`] is worth calling. It causes no question.
    pub fn guess(&self, now: Moment) -> Now {
        self.known.carried_to(now).lead.at(now)
    }

    fn work_out(&mut self, since_us: i64, now: Moment) -> Option<Lead> {
        let (mut leads, mut is_complete, mut is_awaited) = (vec![Lead::default()], true, false);
        for peer in &self.peers {
            let lead =
                peer.lead_at(now, READING_LASTS_US).filter(|_| peer.heard_since_us >= since_us);
            // A member that never answers is evicted.
            let is_given_up = !peer.is_member && matches!(peer.heard, Heard::Failure(_));
            is_complete &= lead.is_some() || is_given_up;
            is_awaited |= lead.is_none() && !peer.is_silent(now);
            leads.extend(lead.or(peer.is_member.then_some(Lead::UNKNOWN)));
        }
        if leads.len() == 1 {
            self.is_alone |= is_complete;
            return is_complete.then(|| self.carry_known(now));
        }
        let lead = Lead::median(leads);
        // Operators are told of a wider disagreement. With this one, keys are as late as in a view without the silent.
        let most_doubt_us =
            if is_awaited { TOLERANCE_US } else { (REPORTED_SKEW_SECONDS * 1e6) as i64 };
        (is_complete || lead.most_us - lead.least_us <= most_doubt_us).then(|| {
            self.adopt(lead, now);
            lead
        })
    }

    /// Keys expire by the earliest time. So clocks that merely disagree are no step, unless that moves on too.
    fn adopt(&mut self, lead: Lead, now: Moment) {
        let (from_ms, time) = (self.of_deadlines(self.guess(now)), lead.at(now));
        let to_ms = from_ms.max(time.earliest_ms).min(time.latest_ms);
        let moved_ms = to_ms - from_ms;
        self.slack_ms = if self.is_relied_on { time.latest_ms - to_ms } else { 0 };
        if self.is_relied_on && moved_ms.abs() >= LEAST_STEP_MS {
            let by_ms = moved_ms + self.step.map_or(0, |it| it.by_ms);
            self.step = (by_ms >= LEAST_STEP_MS).then_some(Step { by_ms, to_ms });
        }
        (self.known, self.is_relied_on) = (Reading { lead, at: now }, true);
        // A restart forgets the slack, so stamps stay in doubt until the other clocks bear this one out.
        self.is_alone &= self.slack_ms >= LEAST_STEP_MS;
        self.was_always_alone = false;
    }

    fn carry_known(&mut self, now: Moment) -> Lead {
        let carried = self.known.carried_to(now);
        // Over less time, drift cannot be told from the jitter of reading two clocks.
        if now.steady_us - self.known.at.steady_us >= ASK_EVERY_US {
            self.known = carried;
        }
        carried.lead
    }

    /// The servers that must now be asked what their wall clocks say. Call it a few times a second, and
    /// whenever the time was needed and not known.
    pub fn take_due(&mut self, now: Moment) -> Vec<Name> {
        self.carry_known(now);
        let is_idle = now.steady_us >= self.in_use_until_us && self.skewed(now).next().is_none();
        let every_us = if is_idle { IDLE_ASK_EVERY_US } else { ASK_EVERY_US };
        let is_due = |peer: &&mut Peer| match peer.heard {
            _ if peer.asked.is_some() || is_idle && !peer.is_on_roster => false,
            Heard::Failure(at) if peer.is_member => {
                now.steady_us - at.steady_us >= ASK_MEMBER_AGAIN_US
            }
            Heard::Failure(at) => now.steady_us - at.steady_us >= every_us,
            Heard::Nothing | Heard::Reading(_) => {
                peer.lead_at(now, every_us).is_none() || peer.heard_since_us < self.wanted_since_us
            }
        };
        let ask = |peer: &mut Peer| {
            peer.asked = Some(now);
            peer.name.clone()
        };
        self.peers.iter_mut().filter(is_due).map(ask).collect()
    }

    /// Call it once for each question, with the moment at which that was due, and the answer if there was one.
    pub fn hear(&mut self, from: &Name, asked: Moment, wall_us: Option<i64>, now: Moment) {
        let is_asked = |peer: &&mut Peer| peer.name == *from && peer.asked == Some(asked);
        let Some(peer) = self.peers.iter_mut().find(is_asked) else { return };
        let took_us = (now.wall_us - asked.wall_us).max(now.steady_us - asked.steady_us);
        let is_slow = took_us > TOLERANCE_US;
        peer.heard = match wall_us {
            None => Heard::Failure(now),
            Some(_) if now.gain_since(asked).abs() > TOLERANCE_US => Heard::Nothing,
            // One slow answer is a stall, and the next will be better. Two are a slow path.
            Some(_) if is_slow && !peer.was_slow => Heard::Nothing,
            Some(wall_us) => Heard::Reading(read(wall_us, took_us, now)),
        };
        (peer.asked, peer.was_slow) = (None, is_slow && wall_us.is_some());
        peer.heard_since_us = asked.steady_us;
        self.work_out(0, now);
    }

    /// The servers whose clocks are far from this one's, and by how many seconds each is ahead.
    pub fn skewed(&self, now: Moment) -> impl Iterator<Item = (&Name, f64)> {
        self.peers.iter().filter_map(move |peer| {
            let ahead = peer.lead_at(now, i64::MAX)?.nearest_us() as f64 / 1e6;
            (ahead.abs() >= REPORTED_SKEW_SECONDS).then_some((&peer.name, ahead))
        })
    }

    /// By how many seconds this server's clock may be ahead of the group's time.
    pub fn own_skew(&self, now: Moment) -> f64 {
        -self.known.carried_to(now).lead.furthest_us() as f64 / 1e6
    }
}

/// The other clock said this at some time in the round trip. If this one did too, the two are taken to agree,
/// so that a round trip adds nothing to a key's life.
fn read(wall_us: i64, took_us: i64, now: Moment) -> Reading {
    let least_us = wall_us.clamp(0, Lead::UNKNOWN.most_us / 2) - now.wall_us;
    let lead = Lead { least_us, most_us: least_us + took_us };
    Reading { lead: if lead.nearest_us() == 0 { Lead::default() } else { lead }, at: now }
}

#[cfg(test)]
mod tests;
