//! Carries out a plan.

use super::moves::{Field, Move};
use super::plans::{self, BALLOT, CANVASS, FEEDS, Target, When};
use crate::agenda::{MS, Micros};
use crate::dice::Dice;
use crate::marks::{Mark, server_name, tell};
use crate::violation::Checked;
use crate::world::World;

/// Long enough for the rest to give up on a silent member, and to change the view.
const EVICTION: Micros = 800 * MS;
/// How long a step waits for its mark.
const TIMEOUT: Micros = 1_500 * MS;

struct Hunter<'a> {
    field: Field<'a>,
    actor: usize,
    leader: usize,
    /// Whether applications send and begin barriers at every step, so that it finds some half done.
    chatters: bool,
    moved_at: Option<Micros>,
}

/// Makes a few moves against one group, and leaves the world as the last one did.
pub(crate) fn hunt(world: &mut World, group: usize, dice: Dice) -> Checked {
    let mut field = Field::new(world, group, dice);
    let members = field.members();
    let plan = plans::draw(&mut field.dice, members.len(), field.world.layout().has_stops());
    let chatters = !field.dice.one_in(6);
    let eldest = members.first().copied().unwrap_or_else(|| field.anyone());
    let mut hunter = Hunter { field, actor: eldest, leader: eldest, chatters, moved_at: None };
    hunter.linger()?;
    for (when, moves, target) in plan {
        hunter.wait(when)?;
        let (chosen, server) = (hunter.field.dice.pick(moves), hunter.find(target));
        tell!("== {when:?}: {chosen:?} at {} ({target:?})", server_name(server));
        if chosen != Move::Pass {
            hunter.field.make(chosen, server)?;
            hunter.moved_at = Some(hunter.field.world.now());
            hunter.chatter()?;
        }
    }
    Ok(())
}

impl Hunter<'_> {
    fn wait(&mut self, when: When) -> Checked {
        match when {
            When::Now => Ok(()),
            When::Soon => self.linger(),
            When::Later => (0..4).try_for_each(|_| {
                self.watch(EVICTION / 4, &[])?;
                self.chatter()
            }),
            When::At(marks) => self.watch(TIMEOUT, marks),
            When::After(marks) => {
                self.watch(TIMEOUT, marks)?;
                self.linger()
            }
        }
    }

    fn linger(&mut self) -> Checked {
        for _ in 0..2 {
            self.chatter()?;
            let span = self.field.dice.between(1, 3 * self.field.world.layout().longest_hop());
            self.watch(span, &[])?;
        }
        Ok(())
    }

    /// Runs for this long, or until a server reaches one of the marks.
    fn watch(&mut self, span: Micros, marks: &[Mark]) -> Checked {
        let end = self.field.world.now() + span;
        while let Some((server, mark)) = self.field.advance(end)? {
            match mark {
                BALLOT | CANVASS => {
                    self.leader = server;
                    self.chatter()?;
                }
                FEEDS => self.field.holder = server,
                _ => {}
            }
            // The other marks of the turn that the last move answered are no news.
            if marks.contains(&mark) && self.moved_at != Some(self.field.world.now()) {
                self.actor = server;
                break;
            }
        }
        Ok(())
    }

    fn find(&mut self, target: Target) -> usize {
        match target {
            Target::Actor => self.actor,
            Target::Leader => self.leader,
            Target::Holder => self.field.holder,
            Target::Follower => {
                let members = self.field.members_but(self.leader);
                let holder = self.field.holder;
                members.into_iter().min_by_key(|member| *member == holder).unwrap_or(self.leader)
            }
            Target::Anyone => self.field.anyone(),
        }
    }

    fn chatter(&mut self) -> Checked {
        let Field { world, group, dice, .. } = &mut self.field;
        if self.chatters {
            for server in dice.shuffled(world.servers()).into_iter().take(5) {
                world.send(server, *group, 0, dice.one_in(4))?;
                world.begin_barrier(server, *group)?;
            }
        }
        Ok(())
    }
}
