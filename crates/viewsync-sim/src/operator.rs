//! Edits fleet files with no care at all, and gives the orders that a group asks for.
//!
//! Nothing protects the protocol from its edits: any server may get any file at any moment. Its orders
//! are truthful, since `init` and `force` are an operator's word for what no server can know.

use std::time::Duration;

use viewsync_proto::{Configuration, Delivery, GroupStatus, Name, Need, Phase, Why};

use crate::agenda::{Micros, SECOND};
use crate::dice::Dice;
use crate::world::World;

/// The person who looks after one group.
pub(crate) struct Operator {
    group: usize,
    /// The file that everyone is meant to have.
    plan: Configuration,
    /// Every plan before it.
    old_plans: Vec<Configuration>,
    /// These servers have yet to be given the plan, the last one first.
    behind: Vec<usize>,
    /// Dead servers that it is willing to declare gone for good, and those that it has.
    given_up: Vec<usize>,
    declared: Vec<usize>,
    /// The one server that it has told to start the group, while that process lives.
    starter: Option<(usize, u64)>,
    forced_at: Option<Micros>,
    has_edited: bool,
    has_balked: bool,
}

impl Operator {
    pub fn new(world: &World, group: usize) -> Operator {
        let (old_plans, behind, given_up, declared, starter, forced_at) = Default::default();
        let plan = world.first_file(group);
        Operator {
            group,
            plan,
            old_plans,
            behind,
            given_up,
            declared,
            starter,
            forced_at,
            has_edited: false,
            has_balked: false,
        }
    }

    pub fn plan(&self) -> &Configuration {
        &self.plan
    }

    /// Whether any server has ever had another file than the first.
    pub fn has_edited(&self) -> bool {
        self.has_edited
    }

    /// The servers that it wants in the group.
    pub fn roster(&self, world: &World) -> Vec<usize> {
        world.servers_on(&self.plan)
    }

    /// Changes its plan, whether or not the last has been carried out, and begins to hand it out.
    pub fn edit(&mut self, world: &mut World, dice: &mut Dice, server: usize) {
        if world.has_run(self.group) {
            let plan = self.draw(world, dice, server);
            self.has_edited = true;
            self.old_plans.push(std::mem::replace(&mut self.plan, plan));
            self.behind = dice.shuffled(world.servers());
            // Now and then some servers are forgotten until the end of the bout.
            let forgotten = if dice.one_in(3) { dice.between(1, 2) as usize } else { 0 };
            self.behind.truncate(self.behind.len().saturating_sub(forgotten));
            if dice.one_in(2) {
                while self.step(world) {}
            }
        }
    }

    /// Gives every server this roster at once.
    pub fn move_to(&mut self, world: &mut World, roster: &[usize]) {
        let plan = self.plan.with_roster(world.names(roster));
        self.old_plans.push(std::mem::replace(&mut self.plan, plan));
        self.has_edited = true;
        self.settle(world);
    }

    /// Gives one server a file that no other has: an old one, one without the group, or a new mistake.
    pub fn slip(&mut self, world: &mut World, dice: &mut Dice, server: usize) {
        if world.has_run(self.group) {
            let file = match dice.below(4) {
                0 => None,
                1 | 2 if !self.old_plans.is_empty() => {
                    Some(self.old_plans[dice.below(self.old_plans.len())].clone())
                }
                _ => Some(self.draw(world, dice, server)),
            };
            self.has_edited = true;
            world.set_file(server, self.group, file);
        }
    }

    fn draw(&self, world: &World, dice: &mut Dice, server: usize) -> Configuration {
        let (mut plan, mut roster) = (self.plan.clone(), self.roster(world));
        let spare: Vec<_> = world.servers().filter(|it| !roster.contains(it)).collect();
        match dice.weighted(&[
            (4, "toggle"),
            (3, "swap"),
            (3, "others"),
            (3, "any"),
            (2, "undo"),
            (2, ""),
        ]) {
            "toggle" if roster.contains(&server) => roster.retain(|it| *it != server),
            "toggle" => roster.push(server),
            "swap" if !spare.is_empty() => {
                let replaced = dice.below(roster.len());
                roster[replaced] = dice.pick(&spare);
            }
            "others" => roster = spare,
            "any" => roster = world.servers().filter(|_| dice.one_in(2)).collect(),
            "undo" => return self.old_plans.last().unwrap_or(&self.plan).clone(),
            _ => {}
        }
        if roster.is_empty() {
            roster.push(server);
        }
        if dice.one_in(3) {
            plan.delivery = dice.pick(&[Delivery::OnReceipt, Delivery::Safe]);
            plan.evict_after = Duration::from_micros(dice.pick(&world.layout().timeouts));
        }
        plan.with_roster(world.names(&roster))
    }

    /// Gives the plan to one more server. Says whether there are others to come.
    pub fn step(&mut self, world: &mut World) -> bool {
        if let Some(server) = self.behind.pop() {
            world.set_file(server, self.group, Some(self.plan.clone()));
        }
        !self.behind.is_empty()
    }

    /// Gives every server the plan at once.
    pub fn settle(&mut self, world: &mut World) {
        self.behind = world.servers().collect();
        while self.step(world) {}
    }

    /// Tells a server to start the group, if that has never run and no other may be starting it.
    pub fn init(&mut self, world: &mut World, server: usize) {
        let starter = self.starter.filter(|&(server, life)| world.life_of(server) == Some(life));
        let server = starter.map_or(server, |(server, _)| server);
        if !world.has_run(self.group) && world.init(self.group, &[]) {
            self.starter = world.life_of(server).map(|life| (server, life));
        }
    }

    /// These servers will not be restarted, so it may force the group on without them.
    pub fn give_up_on(&mut self, dead: Vec<usize>) {
        (self.given_up, self.declared, self.has_balked) = (dead, Vec::new(), false);
    }

    /// Whether it could not truthfully force the group on without those, and so needs them back.
    pub fn has_balked(&self) -> bool {
        self.has_balked && !self.given_up.is_empty()
    }

    /// Tells a server that these dead ones are gone. It first makes sure that the group is not running
    /// on servers which that one does not know of.
    pub fn force(&mut self, world: &mut World, server: usize, gone: &[usize]) -> bool {
        let Some(status) = world.status(server, self.group) else { return false };
        let (known, agreed) = (status.roster(), world.names(&world.agreed_roster(self.group)));
        let others: Vec<_> =
            world.servers().filter_map(|it| world.status(it, self.group)).collect();
        let is_living = |it: &Name| world.is_alive(world.server_named(it));
        let is_apart = |other: &GroupStatus| {
            let overlaps = other.roster().iter().any(|it| known.contains(it) && is_living(it));
            let is_outside = other.me.as_ref().is_some_and(|me| !known.contains(&me.server));
            // One that asks for an order has found that the group is running nowhere that it knows of.
            other.needs != Some(Need::Force)
                && (is_outside || other.identity.is_some() && !overlaps)
        };
        let is_elsewhere = agreed != known && others.iter().any(is_apart);
        self.has_balked |= is_elsewhere;
        !is_elsewhere && world.force(self.group, gone)
    }

    fn statuses(&self, world: &mut World) -> Vec<(usize, GroupStatus)> {
        let running: Vec<_> = world.servers().filter(|it| world.is_running(*it)).collect();
        running.into_iter().filter_map(|it| Some((it, world.status(it, self.group)?))).collect()
    }

    /// Does what `status` would tell it to. All the servers that it has not given up on are healed.
    pub fn look_in(&mut self, world: &mut World) {
        self.discard_old_history(world);
        let statuses = self.statuses(world);
        self.lend_files(world, &statuses);
        for (server, status) in &statuses {
            let waits = status.waiting_for.iter().map(|wait| world.server_named(&wait.server));
            // With no note anywhere, there is no roster to lend to a server that takes no part.
            let is_absent = |it: &usize| {
                status.needs == Some(Need::Init) && world.app(*it, self.group).is_none()
            };
            let mut gone: Vec<_> =
                waits.filter(|it| !world.is_alive(*it) || is_absent(it)).collect();
            let is_lost = match status.needs {
                Some(Need::Init) if !world.has_run(self.group) && gone.is_empty() => {
                    self.init(world, *server);
                    continue;
                }
                Some(Need::Init | Need::Force) => world.is_mostly_forgotten(self.group, status),
                _ => false,
            };
            let is_due = self.forced_at.is_none_or(|at| world.now() - at >= SECOND / 2);
            if gone.iter().all(|it| self.given_up.contains(it) || world.is_alive(*it))
                && (!gone.is_empty() || is_lost && is_due)
            {
                gone.extend(&self.declared);
                gone.sort();
                gone.dedup();
                let taken = self.force(world, *server, &gone);
                self.declared = if taken { gone } else { Vec::new() };
                self.forced_at = taken.then_some(world.now()).or(self.forced_at);
            }
        }
    }

    /// A group that was forced back from nothing is a new one. If a server says that the two histories
    /// have met, those that remember the old one have their data directories emptied.
    pub fn discard_old_history(&self, world: &mut World) {
        let statuses = self.statuses(world);
        let Some(live) = world.newest_decided(self.group).map(|view| view.identity) else { return };
        let must_choose = statuses.iter().any(|(_, it)| {
            it.needs == Some(Need::Choice)
                || it.waiting_for.iter().any(|it| it.why == Why::Diverged)
        });
        for (server, status) in statuses.iter().filter(|_| must_choose) {
            let identity = status.identity.or(status.view.as_ref().map(|view| view.identity));
            if status.configuration.is_some() && identity != Some(live) {
                world.abandon(*server, self.group);
                world.scrap_disk(*server, self.group);
                world.join(*server, self.group);
            }
        }
    }

    /// A server that is still on the roster takes no part if it has lost its disk and its file no
    /// longer lists it. If a status names it as the obstacle, it gets an old file until it is a member.
    fn lend_files(&self, world: &mut World, statuses: &[(usize, GroupStatus)]) {
        let is_member = |it: &GroupStatus| matches!(it.phase, Phase::Primary | Phase::Flushing);
        let members: Vec<_> = statuses.iter().filter(|(_, it)| is_member(it)).collect();
        for server in world.servers() {
            let name = &world.names(&[server])[0];
            let has_loan = world.file(server, self.group) != Some(&self.plan);
            let is_awaited = statuses.iter().any(|(_, status)| {
                let mut waits = status.move_waits_for.iter().filter(|it| it.why == Why::NotJoined);
                let is_unadmitted = status.needs == Some(Need::Admission);
                waits.any(|wait| wait.server == *name)
                    || is_unadmitted
                        && (has_loan || status.waiting_for.iter().any(|it| it.server == *name))
            });
            let is_out = has_loan || world.app(server, self.group).is_none();
            let is_done = members.len() > 1 || members.iter().any(|(it, _)| *it == server);
            let notes = world.notes(self.group).filter(|note| note.configuration.lists(name));
            let old_file =
                notes.max_by_key(|note| note.as_of).map(|it| (*it.configuration).clone());
            let lent =
                old_file.filter(|_| is_awaited && is_out && !is_done && !self.plan.lists(name));
            world.set_file(server, self.group, Some(lent.unwrap_or_else(|| self.plan.clone())));
        }
    }
}
