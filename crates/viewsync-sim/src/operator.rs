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
}

enum Job {
    /// This server has been told to leave, and nobody else has been told anything.
    Retiring(usize),
    /// These servers have yet to be given the roster, the last one first.
    RollingOut(Vec<usize>),
}

impl Operator {
    pub fn new(world: &World, group: usize) -> Operator {
        Operator { group, roster: world.layout().groups[group].0.clone(), job: None }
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
