//! Edits fleet files with no care at all, and gives the orders that a group asks for.
//!
//! Nothing protects the protocol from its edits: any server may get any file at any moment. Its orders
//! are truthful, since `init` and `force` are an operator's word for what no server can know.

use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::{
    Answers, Cause, Configuration, Delivery, GroupStatus, Name, Need, Order, Phase, Plan, Standing,
    Why,
};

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
    /// Dead servers that it is willing to declare gone for good.
    given_up: Vec<usize>,
    ordered_at: Option<Micros>,
    has_edited: bool,
    /// Founders that it has added to every file for now, since a server with a state did not name them.
    introduced: Vec<Name>,
}

impl Operator {
    pub fn new(world: &World, group: usize) -> Operator {
        let (old_plans, behind, given_up, ordered_at, has_edited, introduced) = Default::default();
        let plan = world.first_file(group);
        Operator { group, plan, old_plans, behind, given_up, ordered_at, has_edited, introduced }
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
            plan.order = world.layout().order_with(plan.delivery);
            plan.app = Bytes::from_static(dice.pick(&[b"", b"halt"]));
            plan.evict_after = Duration::from_micros(dice.pick(&world.layout().timeouts));
        }
        if world.layout().durable && dice.one_in(3) {
            plan.durable = !plan.durable || dice.one_in(2);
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

    /// These servers will not be restarted, so it may force the group on without them.
    pub fn give_up_on(&mut self, dead: Vec<usize>) {
        self.given_up = dead;
    }

    pub fn has_given_up(&self) -> bool {
        !self.given_up.is_empty()
    }

    /// Gives `init` if the group has never run, and `force` if it has or that is refused. It names the servers that `status`
    /// calls silent, and returns them if the order is taken.
    ///
    /// It gives no order that would be false. Those servers must be dead, and no paused server, which
    /// `status` cannot see, may be running the group or be about to.
    pub fn order(&mut self, world: &mut World) -> Option<Vec<usize>> {
        let gone = self.silent(world);
        let paused: Vec<_> = world.servers().filter(|it| !world.is_running(*it)).collect();
        let last_roster = world.agreed_roster(self.group);
        let is_at_work = |server| {
            // A survivor on the last roster recovers the group when it wakes.
            let may_found =
                |it: &GroupStatus| it.state_as_of.is_some() && last_roster.contains(&server);
            world.holds_order(server, self.group)
                || world.is_alive(server) && world.has_saved_file(server, self.group)
                || world
                    .status(server, self.group)
                    .is_some_and(|it| is_member(&it) || is_new_member(&it) || may_found(&it))
        };
        if paused.iter().copied().any(is_at_work) || gone.iter().any(|it| world.is_alive(*it)) {
            return None;
        }
        self.ordered_at = Some(world.now());
        let is_started =
            !world.has_run(self.group) && world.init_without(self.group, &gone, &paused);
        let is_taken = is_started || world.force_without(self.group, &gone, &paused);
        // It erases the silent only if the plan tells it to.
        let must_erase =
            is_taken && world.layout().durable && world.silent_are_a_quorum(self.group);
        for server in paused {
            if must_erase && !world.is_alive(server) {
                world.erase_saved_files(server, self.group);
            }
        }
        is_taken.then_some(gone)
    }

    /// The servers that `force` would have to be told are gone.
    fn silent(&self, world: &mut World) -> Vec<usize> {
        let obstacle = world.judge(self.group, Some(&Order::Force { gone: [].into() })).err();
        let waits = obstacle.into_iter().flat_map(|it| it.waiting_for);
        waits.filter(|it| it.why == Why::Silent).map(|it| world.server_named(&it.server)).collect()
    }

    fn statuses(&self, world: &mut World) -> Vec<(usize, GroupStatus)> {
        let running: Vec<_> = world.servers().filter(|it| world.is_running(*it)).collect();
        running.into_iter().filter_map(|it| Some((it, world.status(it, self.group)?))).collect()
    }

    /// Does what `status` would tell it to. All the servers that it has not given up on are healed.
    pub fn look_in(&mut self, world: &mut World) {
        self.discard_old_history(world);
        let statuses = self.statuses(world);
        self.introduce_the_founder(world, &statuses);
        if self.introduced.is_empty() {
            self.lend_files(world, &statuses);
        }
        if self.ordered_at.is_none_or(|at| world.now() - at >= SECOND / 2)
            && self.is_asked_for_an_order(world)
            && self.silent(world).iter().all(|it| self.given_up.contains(it))
        {
            self.order(world);
        }
    }

    fn is_asked_for_an_order(&self, world: &mut World) -> bool {
        let survey = world.survey(self.group);
        let answers = Answers::gather(&survey);
        let obstacle = match answers.judge(None) {
            Err(obstacle) => obstacle,
            // The operator hears from retired servers, which the founder may have no reason to ask.
            Ok(plan) => {
                let status = world.status(world.server_named(&plan.founder), self.group);
                let answers = |it: &Name| world.is_running(world.server_named(it));
                // It checks this, since a needless `force` would hide consent that is wrongly withheld.
                return status.and_then(|it| it.obstacle(answers)).is_some_and(|it| {
                    it.cause != Cause::Absent || world.lacks_consent(self.group, &plan)
                });
            }
        };
        match obstacle.cause {
            Cause::Running | Cause::TwoHistories | Cause::HasRun => false,
            Cause::NotStarted | Cause::StateOffRoster => true,
            Cause::Absent => obstacle.waiting_for.iter().any(|it| it.why != Why::NotJoined),
            // It checks these, since a needless `force` would hide a recovery that is stuck.
            Cause::FewNotes => answers
                .newest_note()
                .is_none_or(|it| world.lacks_a_note(self.group, &it.configuration.roster)),
            Cause::NoSurvivor => {
                let roster = answers.newest_note().map(|it| world.servers_on(&it.configuration));
                let mut holders = self.statuses(world);
                holders.retain(|(server, status)| {
                    status.state_as_of.is_some() && roster.iter().any(|it| it.contains(server))
                });
                let is_saved = |(_, it): &(usize, GroupStatus)| it.saved_at_ms.is_some();
                holders.is_empty() || holders.iter().any(is_saved)
            }
        }
    }

    /// A group that was forced back from nothing is a new one. If a server says that the two histories
    /// have met, those that hold the state of the old one are stopped, and their notes are deleted.
    /// The same goes for the states of older epochs, if the servers cannot tell that they are older.
    pub fn discard_old_history(&self, world: &mut World) {
        let statuses = self.statuses(world);
        let Some(live) = world.newest_decided(self.group).map(|view| view.identity) else { return };
        let must_choose = statuses.iter().any(|(_, it)| it.needs == Some(Need::Choice));
        let age = |it: &GroupStatus| world.age_of(self.group, it.state_as_of?.epoch);
        let ages: Vec<_> = statuses.iter().map(|(_, it)| age(it)).collect();
        let is_of_one_identity =
            statuses.iter().all(|(_, it)| it.state_as_of.is_none() || it.identity == Some(live));
        let youngest = ages.iter().flatten().min().copied().filter(|_| is_of_one_identity);
        for ((server, status), age) in statuses.iter().zip(ages).filter(|_| must_choose) {
            let is_older = youngest.is_some() && age > youngest;
            if is_older || status.state_as_of.is_some() && status.identity != Some(live) {
                world.abandon(*server, self.group);
                world.scrap_disk(*server, self.group);
                world.join(*server, self.group);
            }
        }
    }

    /// If a server with a state would not vote for the founder, every file lists that until there is a member.
    fn introduce_the_founder(&mut self, world: &mut World, statuses: &[(usize, GroupStatus)]) {
        if statuses.iter().any(|(_, it)| is_member(it)) {
            return self.introduced.clear();
        }
        let survey = world.survey(self.group);
        let answers = Answers::gather(&survey);
        let plan = answers.judge(None).or_else(|_| {
            let silent = self.silent(world);
            answers.judge(Some(&Order::Force { gone: world.names(&silent).into_iter().collect() }))
        });
        let is_needed = |plan: &Plan| {
            let founder = world.server_named(&plan.founder);
            let strangers = answers.strangers_to(&plan.founder);
            // It checks this, since a needless file would hide a vote that is wrongly withheld.
            strangers.iter().map(|it| world.server_named(it)).any(|stranger| {
                has_state(stranger, statuses)
                    && !self.leads_to(world, stranger, &survey).contains(&founder)
            })
        };
        if let Some(plan) = plan.ok().filter(is_needed) {
            self.introduced.push(plan.founder);
            let file =
                self.plan.with_roster(self.plan.roster.iter().chain(&self.introduced).cloned());
            world.servers().for_each(|it| world.set_file(it, self.group, Some(file.clone())));
        }
    }

    /// A server that is still on the roster takes no part if it has lost its disk and its file no
    /// longer lists it. If a status names it as the obstacle, it gets an old file until it is a member.
    fn lend_files(&self, world: &mut World, statuses: &[(usize, GroupStatus)]) {
        let members: Vec<_> = statuses.iter().filter(|(_, it)| is_member(it)).collect();
        for server in world.servers() {
            let name = &world.names(&[server])[0];
            let has_loan = world.file(server, self.group) != Some(&self.plan);
            let is_awaited = statuses.iter().any(|(_, status)| {
                status
                    .move_waits_for
                    .iter()
                    .any(|it| it.why == Why::NotJoined && it.server == *name)
            });
            let is_out = has_loan || world.app(server, self.group).is_none();
            let is_done = members.len() > 1 || members.iter().any(|(it, _)| *it == server);
            let notes = world.notes(self.group).filter(|note| note.configuration.lists(name));
            let old_file =
                notes.max_by_key(|note| note.as_of).map(|it| (*it.configuration).clone());
            let lent =
                old_file.filter(|_| is_awaited && is_out && !is_done && !self.plan.lists(name));
            let lent = lent.or_else(|| self.file_that_it_needs(world, server, statuses));
            world.set_file(server, self.group, Some(lent.unwrap_or_else(|| self.plan.clone())));
        }
    }

    /// A server that has the plan, and says that it needs another file, gets the agreed one until it has noted that.
    fn file_that_it_needs(
        &self,
        world: &mut World,
        server: usize,
        statuses: &[(usize, GroupStatus)],
    ) -> Option<Configuration> {
        let (_, own) = statuses.iter().find(|(it, _)| *it == server)?;
        let has_plan = own.wanted.as_deref() == Some(&self.plan);
        if has_plan && own.needs != Some(Need::File) {
            return None;
        }
        let survey = world.survey(self.group);
        let answers = Answers::gather(&survey);
        let members = statuses.iter().filter(|(_, it)| is_member(it));
        let view = members.filter_map(|(_, it)| it.view.as_ref()).max_by_key(|view| view.id);
        let agreed = match view {
            Some(view) => view.configuration.clone(),
            None => answers.newest_note()?.configuration,
        };
        let is_noting =
            own.wanted.as_ref() == Some(&agreed) && own.configuration.as_ref() != Some(&agreed);
        // It checks this too, since a needless file would hide a server that wrongly stays out.
        let known = self.leads_to(world, server, &survey);
        let has_a_stake = self.has_a_stake(world, server, &known, statuses);
        let is_real = if view.is_some() {
            has_a_stake
                && !statuses.iter().any(|(it, status)| known.contains(it) && is_member(status))
        } else {
            let founds =
                answers.judge(None).is_ok_and(|it| world.server_named(&it.founder) == server);
            (has_a_stake || founds)
                && !known.iter().any(|it| self.rosters_at(world, *it, &survey).contains(&agreed))
        };
        (has_plan && is_real || is_noting).then(|| (*agreed).clone())
    }

    /// Whether it has a state, or is on the roster of its note while a server that it knows may have one.
    fn has_a_stake(
        &self,
        world: &World,
        server: usize,
        known: &[usize],
        statuses: &[(usize, GroupStatus)],
    ) -> bool {
        let note = world.note(server, self.group).legible();
        let is_noted = note.is_some_and(|it| world.servers_on(&it.configuration).contains(&server));
        let is_up_and_empty = |it: &usize| world.is_running(*it) && !has_state(*it, statuses);
        has_state(server, statuses) || is_noted && !known.iter().all(is_up_and_empty)
    }

    /// This server, the servers that it names, those that they name, and so on.
    fn leads_to(&self, world: &World, server: usize, survey: &[Standing]) -> Vec<usize> {
        let names = world.names(&Vec::from_iter(world.servers()));
        let (mut found, mut next) = (vec![server], 0);
        while let Some(&near) = found.get(next) {
            let rosters = self.rosters_at(world, near, survey);
            let standing = survey.iter().find(|it| *it.server() == names[near]);
            for (other, name) in names.iter().enumerate() {
                // Only the server itself knows of its splits and leavers. Its word can but add to the rosters.
                let is_named = rosters.iter().any(|it| it.lists(name))
                    || standing.is_some_and(|it| it.names(name));
                if is_named && !found.contains(&other) {
                    found.push(other);
                }
            }
            next += 1;
        }
        found
    }

    /// What a server has in its file, on its disk, in its note and in its view, if it is running and
    /// so can tell others.
    fn rosters_at(&self, world: &World, server: usize, survey: &[Standing]) -> Vec<Configuration> {
        let Some(standing) = survey.iter().find(|it| world.server_named(it.server()) == server)
        else {
            return Vec::new();
        };
        let notes =
            world.note(server, self.group).legible().cloned().into_iter().chain(standing.notes());
        let noted = notes.map(|it| Configuration::clone(&it.configuration));
        noted.chain(world.file(server, self.group).cloned()).collect()
    }
}

fn has_state(server: usize, statuses: &[(usize, GroupStatus)]) -> bool {
    statuses.iter().any(|(it, status)| *it == server && status.state_as_of.is_some())
}

fn is_member(status: &GroupStatus) -> bool {
    matches!(status.phase, Phase::Primary | Phase::Flushing)
}

/// A member says that it is learning until its application has taken a view.
fn is_new_member(status: &GroupStatus) -> bool {
    let place = status.view.as_ref().zip(status.me.as_ref());
    status.phase == Phase::Learning && place.is_some_and(|(view, me)| view.members.contains(me))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, Layout, NEVER, Path, Verbosity};

    #[test]
    fn it_does_not_vouch_for_a_paused_founder_whose_application_has_yet_to_take_the_view() {
        let mut layout = Layout::plain(2, Delivery::OnReceipt);
        (layout.groups[0].0, layout.starts_by_itself) = (vec![0], false);
        let mut world = World::new(layout, 1, Verbosity::Quiet);
        world.servers().for_each(|server| world.start(server, Disk::Empty));
        world.set_pace(0, 0, NEVER);
        assert!(world.init(0, &[]));
        world.run_for(SECOND).unwrap();
        assert_eq!(world.status(0, 0).unwrap().phase, Phase::Learning);
        world.pause(0, true);

        let elsewhere = world.first_file(0).with_roster(world.names(&[1]));
        world.set_file(1, 0, Some(elsewhere));
        world.run_for(SECOND).unwrap();
        assert_eq!(Operator::new(&world, 0).order(&mut world), None);
    }

    #[test]
    fn it_lends_a_file_only_to_a_server_whose_rosters_lead_to_no_member() {
        let mut layout = Layout::plain(5, Delivery::OnReceipt);
        (layout.groups[0].0, layout.starts_by_itself) = (vec![0, 1, 2], false);
        let mut world = World::new(layout, 1, Verbosity::Quiet);
        world.servers().for_each(|server| world.start(server, Disk::Empty));
        assert!(world.init(0, &[]));
        world.run_for(5 * SECOND).unwrap();
        world.set_paths(&[0], &[1, 2, 3, 4], Path::Cut);
        (1..5).for_each(|server| world.set_roster(server, 0, &[0, 3, 4]));
        world.run_for(10 * SECOND).unwrap();

        let operator = Operator::new(&world, 0);
        let gets_a_file = |world: &mut World| {
            let mut statuses = operator.statuses(world);
            statuses[0].1.needs = Some(Need::File);
            operator.file_that_it_needs(world, 0, &statuses).is_some()
        };
        assert!(!gets_a_file(&mut world));
        [1, 2].into_iter().for_each(|server| world.vanish(server));
        assert!(gets_a_file(&mut world));
    }

    #[test]
    fn a_note_is_no_stake_while_all_that_it_leads_to_are_up_and_empty() {
        let mut layout = Layout::plain(3, Delivery::OnReceipt);
        layout.starts_by_itself = false;
        let mut world = World::new(layout, 1, Verbosity::Quiet);
        world.servers().for_each(|server| world.start(server, Disk::Empty));
        assert!(world.init(0, &[]));
        world.run_for(5 * SECOND).unwrap();
        world.servers().for_each(|server| world.crash(server));
        [0, 1].into_iter().for_each(|server| world.start(server, Disk::Kept));

        let operator = Operator::new(&world, 0);
        let has_a_stake = |world: &mut World| {
            let statuses = operator.statuses(world);
            operator.has_a_stake(world, 0, &[0, 1, 2], &statuses)
        };
        assert!(has_a_stake(&mut world));
        world.start(2, Disk::Kept);
        assert!(!has_a_stake(&mut world));
    }
}
