//! Changes a roster one server at a time, as the protocol's assumption demands: a server is in
//! everyone's configuration before it joins, and stays there until it has left.

use crate::dice::Dice;
use crate::world::World;

/// The person who looks after one group's roster.
pub(crate) struct Operator {
    group: usize,
    /// The roster that everyone has, or is being given.
    roster: Vec<usize>,
    job: Option<Job>,
    /// Dead servers that it is willing to declare gone for good, and those that it has.
    given_up: Vec<usize>,
    declared: Vec<usize>,
}

enum Job {
    /// This server has been told to leave, and nobody else has been told anything.
    Retiring(usize),
    /// These servers have yet to be given the roster, the last one first.
    RollingOut(Vec<usize>),
}

impl Operator {
    pub fn new(world: &World, group: usize) -> Operator {
        let roster = world.layout().groups[group].0.clone();
        Operator { group, roster, job: None, given_up: Vec::new(), declared: Vec::new() }
    }

    pub fn roster(&self) -> &[usize] {
        &self.roster
    }

    /// Begins to add the server to the roster, or to remove it if it is there.
    pub fn toggle(&mut self, world: &mut World, dice: &mut Dice, server: usize) {
        if self.job.is_some() || is_paused(world, server) {
            return;
        }
        if !self.roster.contains(&server) {
            let order = [vec![server], dice.shuffled(self.roster.clone())].concat();
            self.roster.push(server);
            self.job = Some(Job::RollingOut(order));
        } else if self.roster.len() > 1 {
            world.set_roster(server, self.group, &[]);
            self.job = Some(Job::Retiring(server));
        }
    }

    /// Takes the next step, if it can be taken. Says whether there is more to do.
    pub fn step(&mut self, world: &mut World, dice: &mut Dice) -> bool {
        match &mut self.job {
            Some(Job::Retiring(server)) if world.app(*server, self.group).is_none() => {
                self.roster.retain(|listed| listed != server);
                self.job = Some(Job::RollingOut(dice.shuffled(self.roster.clone())));
            }
            Some(Job::RollingOut(order)) => match order.pop_if(|next| !is_paused(world, *next)) {
                Some(server) => world.set_roster(server, self.group, &self.roster),
                None if order.is_empty() => self.job = None,
                None => {}
            },
            Some(Job::Retiring(_)) | None => {}
        }
        self.job.is_some()
    }

    /// These servers will not be restarted, so it may force the group on without them.
    pub fn give_up_on(&mut self, dead: Vec<usize>) {
        (self.given_up, self.declared) = (dead, Vec::new());
    }

    /// Forces the group on if it waits only for servers that are gone.
    ///
    /// Servers that were taken off the roster must need no such help, unless they could be a majority
    /// of some view or its successor: whoever knows no later one takes them for a primary, cut off.
    pub fn look_in(&mut self, world: &mut World) {
        let retired = |server: &usize| !self.roster.contains(server);
        let outvoted = world.decided(self.group).any(|view| {
            world.servers_of(view).into_iter().filter(retired).count() > view.majority() / 2
        });
        if self.given_up.is_empty() && !outvoted {
            return;
        }
        for &server in &self.roster {
            let waits = world.status(server, self.group).into_iter().flat_map(|s| s.waiting_for);
            let mut gone: Vec<usize> = waits.map(|wait| world.server_named(&wait.server)).collect();
            if !gone.is_empty() && gone.iter().all(|s| self.given_up.contains(s) || retired(s)) {
                gone.extend(&self.declared);
                gone.sort();
                gone.dedup();
                let taken = world.force(server, self.group, &gone);
                self.declared = if taken { gone } else { Vec::new() };
            }
        }
    }

    /// Makes every configuration agree at once. No server of the roster may be paused.
    pub fn settle(&mut self, world: &mut World) {
        let behind = match self.job.take() {
            Some(Job::Retiring(server)) => vec![server],
            Some(Job::RollingOut(order)) => order,
            None => return,
        };
        for server in behind.into_iter().rev() {
            world.set_roster(server, self.group, &self.roster);
        }
    }
}

fn is_paused(world: &World, server: usize) -> bool {
    world.is_alive(server) && !world.is_running(server)
}
