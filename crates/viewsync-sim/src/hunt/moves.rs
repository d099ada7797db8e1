//! What a hunt can do. Unlike a single fault, a move rearranges the whole fleet around its target.

use viewsync_proto::View;

use crate::agenda::{Agenda, MS, Micros, SECOND};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::marks::Mark;
use crate::network::Path;
use crate::violation::Checked;
use crate::world::World;

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Move {
    Pass,
    /// The target is cut off, and all the others are reunited.
    Exile,
    /// Likewise, and its machine is suspended until it is reunited with anyone.
    Suspend,
    /// The target is cut off, and nothing else changes.
    Shed,
    /// The target and up to half of the servers are cut off from the rest.
    Split,
    /// The largest minority of the newest view, the target among them, is cut off from the rest.
    Maroon,
    /// Likewise a bare majority, which can go on alone.
    Secede,
    /// Every open link is cut, and every cut link opened.
    Invert,
    BreakLink,
    /// The target's last message reaches only one member, and then it dies.
    Fray,
    /// The target is cut off, and misses a message that reaches all the others, though perhaps not
    /// their applications.
    Overlook,
    Kill,
    Restart,
    /// The largest minority of the newest view restarts.
    Cull,
    /// Just too many restart for the newest view to go on.
    Outage,
    /// Half of the newest view restarts, the target not among them, and the network heals.
    Halve,
    /// The target and all whom it can reach restart, and the network heals.
    Wipe,
    /// Only a bare majority of the newest view lives on, and it is those who know least.
    Behead,
    Leave,
    /// The target is stopped and started while time stands still for the others, so it saves its place.
    Bounce,
    /// Likewise a bare majority of the newest view.
    BounceMost,
    /// Likewise every server.
    BounceAll,
    /// The target restarts from a backup of its last save.
    RollBack,
    SlowApp,
    /// The target's application takes a message, and is slow to acknowledge it. It becomes the holder.
    Choke,
    /// The target is suspended, and all that is said to it is held up. It becomes the holder.
    Deafen,
    /// The suspended target hears what its heir has just said, and no more. Its own words are held up.
    Blink,
    /// The target wakes, and its links to dead servers open, so that it finds out about them first.
    Wake,
    /// Every link opens.
    Reunite,
}

/// The world, as one hunt treats it.
pub(super) struct Field<'a> {
    pub world: &'a mut World,
    pub group: usize,
    pub dice: Dice,
    /// See `Target::Holder`.
    pub holder: usize,
    /// Whether a server that is exiled is suspended too, and so notices nothing.
    freezes: bool,
    /// Whether a cut loses all that is on its way, or only holds it up.
    loses: bool,
    restarts: Agenda<usize>,
}

impl<'a> Field<'a> {
    pub fn new(world: &'a mut World, group: usize, mut dice: Dice) -> Field<'a> {
        let (freezes, loses) = (dice.one_in(2), dice.one_in(2));
        let holder = dice.below(world.servers().len());
        Field { world, group, dice, holder, freezes, loses, restarts: Agenda::new() }
    }

    /// Runs until the given time, or until a server reaches a mark, which is returned.
    pub fn advance(&mut self, until: Micros) -> Checked<Option<(usize, Mark)>> {
        loop {
            let reached = self.world.advance(self.restarts.next_due().min(until))?;
            while let Some(server) = self.restarts.pop(self.world.now()) {
                self.start(server);
            }
            if reached.is_some() || self.world.now() >= until {
                return Ok(reached);
            }
        }
    }

    pub fn make(&mut self, chosen: Move, target: usize) -> Checked {
        let size = self.members().len();
        let majority = size / 2 + 1;
        match chosen {
            Move::Pass => {}
            Move::Exile | Move::Suspend => {
                self.divide(&[target]);
                if self.freezes || chosen == Move::Suspend {
                    self.world.pause(target, true);
                }
            }
            Move::Shed => self.rewire(|open, ends| open && !ends.contains(&target)),
            Move::Split => {
                let count = self.dice.between(1, self.world.servers().len().div_ceil(2) as u64);
                let mut side = self.dice.shuffled(self.world.servers().filter(|s| *s != target));
                side.insert(0, target);
                self.divide(&side[..count as usize]);
            }
            Move::Maroon | Move::Secede => {
                let count =
                    if chosen == Move::Secede { majority } else { size - majority.min(size) };
                let side = self.party(target, count);
                self.divide(&side);
            }
            Move::Invert => self.rewire(|open, _| !open),
            Move::BreakLink => {
                let link = self.party(target, 2);
                self.rewire(|open, ends| open && !ends.iter().all(|end| link.contains(end)));
            }
            Move::Fray => self.fray(target)?,
            Move::Overlook => {
                self.divide(&[target]);
                let (others, pace) = (self.members_but(target), self.dice.pick(&[0, SECOND]));
                others.iter().for_each(|other| self.world.set_pace(*other, self.group, pace));
                let sender = others.first().copied().unwrap_or(target);
                self.world.send(sender, self.group, 0, false)?;
                self.world.run_for(4 * self.world.layout().longest_hop())?;
            }
            Move::Kill => self.kill(target),
            Move::Restart => self.restart(&[target]),
            Move::Cull | Move::Outage => {
                let count = (size + usize::from(chosen == Move::Outage)).saturating_sub(majority);
                let party = self.party(target, count);
                self.restart(&party);
            }
            Move::Halve => {
                let others = self.members_but(target);
                self.restart(&others[..others.len().min(size / 2)]);
                self.divide(&[]);
            }
            Move::Wipe => {
                let side = self.world.servers().filter(|other| self.is_open([target, *other]));
                self.restart(&side.collect::<Vec<_>>());
                self.divide(&[]);
            }
            Move::Behead => self.behead(),
            Move::Leave => {
                self.world.leave(target, self.group);
                if self.dice.one_in(2) {
                    self.world.join(target, self.group);
                }
            }
            Move::Bounce => self.bounce(&[target])?,
            Move::BounceMost => {
                let party = self.party(target, majority);
                self.bounce(&party)?;
            }
            Move::BounceAll => self.bounce(&Vec::from_iter(self.world.servers()))?,
            Move::RollBack => {
                self.end_process(target);
                self.world.start(target, Disk::OldSave(0));
            }
            Move::Choke => self.choke(target)?,
            Move::Deafen => {
                self.holder = target;
                self.world.servers().for_each(|from| self.world.set_path(from, target, Path::Cut));
                self.world.pause(target, true);
            }
            Move::Blink => self.blink(target)?,
            Move::Wake => {
                let dead: Vec<_> =
                    self.world.servers().filter(|it| !self.world.is_alive(*it)).collect();
                self.world.set_paths(&[target], &dead, Path::Open);
                self.world.resume(target);
            }
            Move::Reunite => self.divide(&[]),
            Move::SlowApp => {
                self.world.set_pace(target, self.group, self.dice.spread(10 * MS, 2 * SECOND));
            }
        }
        Ok(())
    }

    /// Makes these servers one side of a partition, and all the others the other.
    fn divide(&mut self, side: &[usize]) {
        self.rewire(|_, [one, other]| side.contains(&one) == side.contains(&other));
    }

    /// `connects` is told whether a link is open, and its two ends, and says whether it is to be.
    fn rewire(&mut self, connects: impl Fn(bool, [usize; 2]) -> bool) {
        for one in self.world.servers() {
            for other in 0..one {
                let was_open = self.is_open([one, other]);
                let open = connects(was_open, [one, other]);
                self.world.set_paths(&[one], &[other], if open { Path::Open } else { Path::Cut });
                if open {
                    self.world.resume(one);
                    self.world.resume(other);
                } else if was_open && self.loses {
                    self.world.sever(one, other);
                }
            }
        }
    }

    fn is_open(&self, [one, other]: [usize; 2]) -> bool {
        self.world.path(one, other).passes() && self.world.path(other, one).passes()
    }

    fn fray(&mut self, target: usize) -> Checked {
        self.holder = self.members_but(target).first().copied().unwrap_or(target);
        let deaf = self.world.servers().filter(|other| *other != self.holder);
        let deaf: Vec<_> = deaf.filter(|other| self.is_open([target, *other])).collect();
        deaf.iter().for_each(|other| self.world.set_path(target, *other, Path::Cut));
        self.world.send(target, self.group, 0, false)?;
        self.world.run_for(2 * self.world.layout().longest_hop())?;
        self.kill(target);
        deaf.iter().for_each(|other| self.world.set_path(target, *other, Path::Open));
        Ok(())
    }

    fn choke(&mut self, target: usize) -> Checked {
        self.holder = target;
        self.world.set_pace(target, self.group, self.dice.between(50 * MS, 200 * MS));
        let sender = self.members().first().copied().unwrap_or(target);
        self.world.send(sender, self.group, 0, false)?;
        self.world.run_for(self.world.pace(target, self.group))
    }

    fn blink(&mut self, target: usize) -> Checked {
        let is_heir = |it: &usize| *it != target && self.world.is_running(*it);
        let Some(heir) = self.members().into_iter().find(is_heir) else { return Ok(()) };
        self.world.servers().for_each(|to| self.world.set_path(target, to, Path::Cut));
        self.world.set_path(heir, target, Path::Open);
        self.world.resume(target);
        self.world.run_for(2 * self.world.layout().longest_hop())?;
        self.world.set_path(heir, target, Path::Cut);
        self.world.pause(target, true);
        Ok(())
    }

    fn bounce(&mut self, servers: &[usize]) -> Checked {
        let everyone = Vec::from_iter(self.world.servers());
        let pairs = everyone.iter().flat_map(|&from| everyone.iter().map(move |&to| (from, to)));
        let paths: Vec<_> = pairs.map(|(from, to)| (from, to, self.world.path(from, to))).collect();
        let mut others = everyone.clone();
        others.retain(|it| self.world.is_running(*it) && !servers.contains(it));
        others.iter().for_each(|it| self.world.pause(*it, true));
        self.world.set_paths(servers, &everyone, Path::Cut);
        for &server in servers {
            self.world.resume(server);
            self.world.stop(server);
        }
        let end = self.world.now() + 4 * SECOND;
        while servers.iter().any(|it| self.world.is_stopping(*it)) && self.world.now() < end {
            self.world.run_for(20 * MS)?;
        }
        paths.into_iter().for_each(|(from, to, path)| self.world.set_path(from, to, path));
        servers.iter().for_each(|it| self.start(*it));
        others.iter().for_each(|it| self.world.resume(*it));
        Ok(())
    }

    fn kill(&mut self, server: usize) {
        self.end_process(server);
        if self.dice.one_in(2) {
            self.restarts.at(self.world.now() + self.dice.spread(MS, 200 * MS), server);
        }
    }

    fn restart(&mut self, servers: &[usize]) {
        for &server in servers {
            self.end_process(server);
            self.start(server);
        }
    }

    fn start(&mut self, server: usize) {
        self.world.start(server, self.world.draw_disk(server, &mut self.dice));
    }

    fn end_process(&mut self, server: usize) {
        if !self.dice.one_in(6) {
            self.world.lose_last_words(server);
        }
        let how = if self.dice.one_in(5) { World::vanish } else { World::crash };
        how(self.world, server);
    }

    fn behead(&mut self) {
        let Some(newest) = self.newest_view().cloned() else { return };
        // A view lists its members by age, so this puts joiners before the old hands.
        let mut spared: Vec<_> = self.members().into_iter().rev().collect();
        spared.retain(|member| self.world.is_alive(*member));
        spared.sort_by_cached_key(|member| {
            let view = self.world.status(*member, self.group).and_then(|status| status.view);
            view.is_some_and(|view| view.id == newest.id)
        });
        spared.truncate(newest.majority());
        for server in self.world.servers().filter(|server| !spared.contains(server)) {
            self.end_process(server);
        }
    }

    fn newest_view(&self) -> Option<&View> {
        self.world.newest_decided(self.group)
    }

    /// The members of the newest view, by age.
    pub fn members(&self) -> Vec<usize> {
        self.newest_view().map_or(Vec::new(), |view| self.world.servers_of(view))
    }

    /// The same in any order, without this server.
    pub fn members_but(&mut self, server: usize) -> Vec<usize> {
        self.dice.shuffled(self.members().into_iter().filter(|member| *member != server))
    }

    /// The target, and as many members as make up this count.
    fn party(&mut self, target: usize, count: usize) -> Vec<usize> {
        let others = self.members_but(target).into_iter().take(count.saturating_sub(1));
        others.chain([target]).collect()
    }

    pub fn anyone(&mut self) -> usize {
        self.dice.below(self.world.servers().len())
    }
}
