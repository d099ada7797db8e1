//! Promise 5: heals no more than the promise needs, and demands a working view within five seconds.
//!
//! Healing everything would hide a protocol that a cut-off minority can keep from settling.

use viewsync_proto::{Outcome, View};

use crate::agenda::{Micros, SECOND};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::expectations::{GLANCE, not_settled_in, overdue, unaware_minority};
use crate::marks::tell;
use crate::network::Path;
use crate::operator::Operator;
use crate::state::MessageId;
use crate::violation::Checked;
use crate::world::World;

const DEADLINE: Micros = 5 * SECOND;

pub(crate) struct Recovery<'a> {
    pub world: &'a mut World,
    pub operator: &'a mut Operator,
    pub group: usize,
    pub dice: Dice,
}

impl Recovery<'_> {
    /// Returns how long the group took.
    ///
    /// A decision that only the dead knew of may come to light, and leave the healed servers no
    /// majority of the view that it made. Then more are healed, and only then does the clock restart.
    pub fn demand(mut self) -> Checked<Micros> {
        let (mut healed, mut probes, mut since) = (Vec::new(), Vec::new(), self.world.now());
        let mut whole_roster = false;
        loop {
            if !whole_roster {
                let before = self.world.changes();
                whole_roster = !self.heal_majority(&mut healed);
                if whole_roster {
                    healed = self.heal_roster();
                }
                if self.world.changes() != before {
                    (since, probes) = (self.world.now(), Vec::new());
                }
            }
            if whole_roster {
                self.operator.look_in(self.world);
            }
            let Some(what) = self.missing(&healed, &probes) else {
                return Ok(self.world.now() - since);
            };
            if self.world.now() >= since + DEADLINE {
                return Err(overdue(self.world, "recovery", DEADLINE, &what));
            }
            if !self.any_stable(&probes) {
                let sent = self.world.send(self.dice.pick(&healed), self.group, 0, false)?;
                probes.extend(sent.and_then(Result::ok));
            }
            self.world.run_for(GLANCE)?;
        }
    }

    fn any_stable(&self, probes: &[MessageId]) -> bool {
        probes.iter().any(|probe| self.world.outcome(self.group, *probe) == Some(Outcome::Stable))
    }

    /// A stable send proves more than a view does: every member of that view is at work.
    fn missing(&self, healed: &[usize], probes: &[MessageId]) -> Option<String> {
        let Some(view) = self.world.latest_view(self.group).filter(|_| self.any_stable(probes))
        else {
            return Some("no new send is stable".into());
        };
        let members =
            self.world.servers_of(view).into_iter().filter(|member| healed.contains(member));
        let unsettled = |member| not_settled_in(self.world, member, self.group, view);
        members.into_iter().find_map(unsettled).or_else(|| unaware_minority(self.world, self.group))
    }

    /// Makes sure that a majority of the newest view is healed. False if too few are left.
    fn heal_majority(&mut self, healed: &mut Vec<usize>) -> bool {
        let Some((view, living)) = self.newest_view() else { return false };
        if living.len() < view.majority() {
            return false;
        }
        let (mut chosen, rest): (Vec<_>, Vec<_>) = living.iter().partition(|s| healed.contains(s));
        if chosen.len() < view.majority() {
            chosen
                .extend(self.dice.shuffled(rest).into_iter().take(view.majority() - chosen.len()));
            tell!("== healing {chosen:?}, a majority of {}", view.id);
            heal(self.world, &chosen, &mut self.dice);
            healed.extend(chosen);
        }
        true
    }

    /// The newest view, whether or not an application has heard of it, and who is still in it.
    fn newest_view(&mut self) -> Option<(View, Vec<usize>)> {
        let (world, group) = (&mut *self.world, self.group);
        let statuses: Vec<_> =
            world.servers().filter_map(|s| Some((s, world.status(s, group)?))).collect();
        let staying = |server: &usize| world.app(*server, group).is_some_and(|app| !app.leaving);
        let told = world.latest_view(group).map(|view| View::clone(view));
        let is_over = |view: &View| {
            told.as_ref().is_some_and(|told| told.id.epoch != view.id.epoch)
                && world.history(group).any(|old| old.id.epoch == view.id.epoch)
        };
        let held = statuses.iter().filter_map(|(_, status)| status.view.as_ref());
        let held = held.filter(|view| !is_over(view)).max_by_key(|view| view.id).cloned();
        let view = match (held, told) {
            (Some(held), Some(told)) if told.id.epoch == held.id.epoch && told.id > held.id => told,
            (held, told) => held.or(told)?,
        };
        let listed = statuses
            .iter()
            .filter(|(_, s)| s.me.as_ref().is_some_and(|me| view.members.contains(me)));
        let living = listed.map(|(server, _)| *server).filter(staying).collect();
        Some((view, living))
    }

    /// Brings back the whole roster or, now and then, the living ones and an operator's word.
    fn heal_roster(&mut self) -> Vec<usize> {
        let roster = self.operator.roster().to_vec();
        let (living, dead): (Vec<usize>, _) = roster.iter().partition(|s| self.world.is_alive(**s));
        let forced = !living.is_empty() && !dead.is_empty() && self.dice.one_in(5);
        let chosen = if forced { living } else { roster };
        tell!("== no majority is left: healing {chosen:?}");
        chosen.iter().for_each(|server| self.world.resume(*server));
        self.operator.settle(self.world);
        heal(self.world, &chosen, &mut self.dice);
        chosen.iter().for_each(|server| self.world.join(*server, self.group));
        self.operator.give_up_on(if forced { dead } else { Vec::new() });
        chosen
    }
}

/// Undoes every fault on these servers and between them.
pub(crate) fn heal(world: &mut World, servers: &[usize], dice: &mut Dice) {
    world.set_paths(servers, servers, Path::Open);
    for &server in servers {
        world.start(server, Disk::draw(dice));
        world.resume(server);
        world.groups().for_each(|group| world.set_pace(server, group, 0));
    }
}
