//! Fires the scenario's faults, and undoes them.

use std::collections::VecDeque;

use anyhow::Result;
use viewsync_conditions::Loss;
use viewsync_harness::Signal;

use super::network;
use super::servers::Servers;
use super::site::Site;
use crate::clock::{MILLISECOND, Micros, NEVER, Window};
use crate::plan::faults::{Firing, Victims, firings, forecast};
use crate::plan::layout::group_name;
use crate::plan::scenario::{Direction, Disk, Kind, Pick};
use crate::record::board::{ANY_GROUP, Gauge};
use crate::record::diary::Jotting;
use crate::record::timeline::Fault;

/// How often to look whether a trap has sprung.
const TRAP_CHECK: Micros = MILLISECOND;
/// How long the first of several victims to wedge waits for the others to.
const TRAP_TIMEOUT: Micros = 20 * MILLISECOND;

pub struct Injector<'a> {
    site: &'a Site,
    window: Window,
    /// On many machines, each firing's victims.
    forecast: Option<Vec<Victims>>,
    coming: VecDeque<Firing>,
    /// Waiting for a flush.
    armed: Vec<(Firing, Victims)>,
    active: Vec<Active>,
    pub last_change: Micros,
}

struct Active {
    firing: Firing,
    /// The victims that are on this machine.
    servers: Vec<usize>,
    undo_at: Micros,
}

impl<'a> Injector<'a> {
    pub fn new(site: &'a Site, window: Window) -> Injector<'a> {
        let coming = firings(&site.layout, window);
        Injector {
            site,
            window,
            forecast: (site.layout.machines > 1).then(|| forecast(&site.layout, &coming)),
            coming: coming.into(),
            armed: Vec::new(),
            active: Vec::new(),
            last_change: window.start,
        }
    }

    /// For a machine that starts in mid-run. A server that should be down stays down, and the
    /// faults that the machine's outage cut short are undone.
    pub fn catch_up(&mut self) -> Result<()> {
        let (now, mut open) = (self.site.clock.now(), Vec::new());
        for jotting in self.site.diary.read()? {
            match jotting {
                Jotting::Fault(fault) => open.push(fault.id),
                Jotting::Undo { id, .. } => open.retain(|&other| other != id),
                _ => {}
            }
        }
        while let Some(firing) = pop_due(&mut self.coming, now) {
            let (undo_at, was_fired) = (firing.due + firing.length(), open.contains(&firing.id));
            let servers = self.local(
                &self.forecast.as_ref().map(|all| all[firing.id].clone()).unwrap_or_default(),
            );
            if firing.spec.kind.is_deadly() && undo_at > now && !servers.is_empty() {
                if !was_fired {
                    let fault = Fault::new(firing.id, firing.spec.kind, servers.clone(), now);
                    self.site.diary.jot(&Jotting::Fault(fault))?;
                }
                self.active.push(Active { firing, servers, undo_at });
            } else if was_fired {
                self.site.diary.jot(&Jotting::Undo { id: firing.id, at: now })?;
            }
        }
        Ok(())
    }

    pub fn holds(&self, server: usize) -> bool {
        self.active.iter().any(|active| active.servers.contains(&server))
    }

    /// When [`Injector::tick`] next has something to do.
    pub fn next_due(&self, now: Micros) -> Micros {
        let undos = self.active.iter().map(|active| active.undo_at).filter(|&at| at > now);
        let traps = (!self.armed.is_empty()).then_some(now + TRAP_CHECK);
        undos
            .chain(traps)
            .chain(self.coming.front().map(|firing| firing.due))
            .min()
            .unwrap_or(NEVER)
    }

    pub fn tick(&mut self, servers: &mut Servers<'_>) -> Result<()> {
        let now = self.site.clock.now();
        // A server that is still leaving has to finish before it can be started again.
        let is_ripe = |active: &mut Active| {
            let leaving = |server| {
                active.firing.spec.kind == Kind::Stop && servers.running.contains_key(server)
            };
            active.undo_at <= now
                && active.undo_at < self.window.end
                && !active.servers.iter().any(leaving)
        };
        for active in self.active.extract_if(.., is_ripe).collect::<Vec<_>>() {
            self.undo(active, servers)?;
        }
        self.spring_traps(servers, now)?;

        // Pick everyone and set every trap before anything is fired: a flush takes a millisecond.
        let (mut due, mut picked) = (Vec::new(), Vec::new());
        while let Some(firing) = pop_due(&mut self.coming, now) {
            if firing.spec.when.is_some() {
                self.armed.push((firing, Victims::default()));
            } else {
                let victims = self.pick(&firing, servers, &picked);
                picked.extend(&victims.servers);
                due.push((firing, victims));
            }
        }
        self.aim_traps(servers, picked);
        for (firing, victims) in due {
            let at = self.site.clock.now();
            self.fire(firing, victims, at, None, servers)?;
        }
        Ok(())
    }

    /// Takes away the traps that no flush has sprung.
    pub fn disarm(&mut self, servers: &mut Servers<'_>) -> Result<()> {
        for (firing, victims) in std::mem::take(&mut self.armed) {
            set_traps(servers, &victims, 0);
            if self.forecast.is_none() || !self.local(&victims).is_empty() {
                let at_s = self.window.at_s(firing.due);
                servers.remark(format!(
                    "no flush came for the {} due at {at_s} s",
                    firing.spec.kind
                ))?;
            }
        }
        Ok(())
    }

    fn local(&self, victims: &Victims) -> Vec<usize> {
        let is_here = |server: &usize| self.site.layout.machine_of(*server) == self.site.machine;
        victims.servers.iter().copied().filter(is_here).collect()
    }

    fn present(&self, firing: &Firing, servers: &Servers<'_>, taken: &[usize]) -> Vec<usize> {
        let mut present = match firing.group {
            Some(group) => servers.members(group),
            None => {
                let has_rejoined = |&server: &usize| {
                    let mut groups = self.site.layout.groups_of[server].iter();
                    groups.all(|&group| servers.member(server, group).is_some())
                };
                servers.running.keys().copied().filter(has_rejoined).collect()
            }
        };
        present.retain(|server| !self.holds(*server) && !taken.contains(server));
        present
    }

    fn pick(&self, firing: &Firing, servers: &Servers<'_>, taken: &[usize]) -> Victims {
        match &self.forecast {
            Some(forecast) => forecast[firing.id].clone(),
            None => firing.pick(&self.site.layout, self.present(firing, servers, taken)),
        }
    }

    /// Keeps each trap on servers that are still present, and on whoever is coordinator by now.
    fn aim_traps(&mut self, servers: &Servers<'_>, mut taken: Vec<usize>) {
        for index in 0..self.armed.len() {
            let (firing, old) = &self.armed[index];
            let (new, present) =
                (self.pick(firing, servers, &taken), self.present(firing, servers, &taken));
            let holds_good = old.servers.len() == firing.spec.count
                && firing.spec.pick != Pick::Coordinator
                && old.servers.iter().all(|server| present.contains(server));
            if !holds_good && new != *old && sprung(servers, old).is_empty() {
                set_traps(servers, old, 0);
                set_traps(servers, &new, firing.group.map_or(ANY_GROUP, |group| group as i64 + 1));
                self.armed[index].1 = new;
            }
            taken.extend(&self.armed[index].1.servers);
        }
    }

    fn spring_traps(&mut self, servers: &mut Servers<'_>, now: Micros) -> Result<()> {
        for (firing, victims) in std::mem::take(&mut self.armed) {
            let caught = sprung(servers, &victims);
            let has_all = caught.len() == self.local(&victims).len();
            match caught.into_iter().min().filter(|&(at, ..)| has_all || now > at + TRAP_TIMEOUT) {
                Some((at, group, view)) => {
                    set_traps(servers, &victims, 0);
                    self.fire(firing, victims, at, has_all.then_some((group, view)), servers)?;
                }
                None => self.armed.push((firing, victims)),
            }
        }
        // A process that has stopped itself goes on, unless its fault is to keep it stopped.
        for (server, process) in &mut servers.running {
            let is_wanted = self.armed.iter().any(|(_, victims)| victims.servers.contains(server));
            let is_paused = |active: &Active| {
                freezes(active.firing.spec.kind, self.site) && active.servers.contains(server)
            };
            if process.trapped.is_some() && !is_wanted && process.is_stopped() {
                process.trapped = None;
                if !self.active.iter().any(is_paused) {
                    process.signal(Signal::CONT)?;
                }
            }
        }
        Ok(())
    }

    fn fire(
        &mut self,
        firing: Firing,
        victims: Victims,
        at: Micros,
        trapped_in: Option<(usize, u64)>,
        servers: &mut Servers<'_>,
    ) -> Result<()> {
        let (spec, layout, here) = (&firing.spec, &self.site.layout, self.local(&victims));
        if victims.servers.len() < spec.count && self.site.machine == 0 {
            let found = victims.servers.len();
            servers
                .remark(format!("a {} of {} found only {found} present", spec.kind, spec.count))?;
        }
        if here.is_empty() {
            return Ok(());
        }
        let fault = Fault {
            far: victims.far,
            direction: spec.direction.unwrap_or(Direction::Both),
            trapped_in,
            swaps_disk: spec.disk.unwrap_or_default() != Disk::Kept,
            ..Fault::new(firing.id, spec.kind, here.clone(), at)
        };
        self.site.diary.jot(&Jotting::Fault(fault.clone()))?;
        let processes = here.iter().filter_map(|server| servers.running.get(server));
        processes.for_each(|process| process.board.hold(at));
        if cuts(spec.kind, self.site) {
            let far: Vec<usize> = (0..layout.servers()).filter(|&s| fault.is_far(s)).collect();
            network::cut(fault.id, &here, &far, fault.direction)?;
        }
        for &server in &here {
            let Some(process) = servers.running.get_mut(&server) else { continue };
            match spec.kind {
                kind if freezes(kind, self.site) => process.signal(Signal::STOP)?,
                Kind::Kill | Kind::Vanish => servers.kill(server)?,
                Kind::Stop => {
                    process.stopping_since = Some(at);
                    process.signal(Signal::TERM)?;
                }
                Kind::Slow => {
                    let nanos = 1e9 / spec.deliveries_per_s.unwrap_or_default();
                    process.board.set(Gauge::Blocking, i64::from(spec.blocking == Some(true)));
                    process.board.set(Gauge::DeliveryNanos, nanos.clamp(1.0, 1e15) as i64);
                }
                Kind::Lose => {
                    let unless = |spared| spec.percent.filter(|_| fault.direction != spared);
                    let [outgoing, incoming] =
                        [Direction::In, Direction::Out].map(|it| unless(it).unwrap_or(0.0));
                    self.site.rig.set_loss(server, Loss { outgoing, incoming });
                }
                Kind::Cut | Kind::Pause => {}
            }
        }
        let inside = trapped_in.map(|(group, _)| format!(", in a flush of {}", group_name(group)));
        let names = layout.server_names(&here).join(" ");
        servers
            .progress
            .say(at, &format!("FAULT {} {names}{}", spec.kind, inside.unwrap_or_default()));
        self.last_change = at;
        self.active.push(Active { undo_at: at + firing.length(), firing, servers: here });
        Ok(())
    }

    fn undo(&mut self, active: Active, servers: &mut Servers<'_>) -> Result<()> {
        let Firing { id, spec, .. } = &active.firing;
        if spec.kind.is_deadly() {
            active.servers.iter().try_for_each(|&server| servers.kill(server))?;
        }
        if cuts(spec.kind, self.site) {
            network::heal(*id)?;
        }
        let at = self.site.clock.now();
        self.site.diary.jot(&Jotting::Undo { id: *id, at })?;
        for &server in &active.servers {
            self.site.rig.set_loss(server, Loss::default());
            if spec.kind.is_deadly() {
                self.site.swap_disk(server, spec.disk.unwrap_or_default())?;
                servers.start(server)?;
            } else if let Some(process) = servers.running.get(&server) {
                process.board.set(Gauge::HeldUntil, at);
                process.board.set(Gauge::DeliveryNanos, 0);
                process.board.set(Gauge::Blocking, 0);
                process.signal(Signal::CONT)?;
            }
        }
        let names = self.site.layout.server_names(&active.servers).join(" ");
        servers.progress.say(at, &format!("undo {} {names}", spec.kind));
        self.last_change = at;
        Ok(())
    }
}

fn cuts(kind: Kind, site: &Site) -> bool {
    matches!(kind, Kind::Cut | Kind::Vanish) && site.network.can_drop_packets()
}

/// On many machines the lab leaves firewalls alone. There a server vanishes by being frozen until
/// its restart, so that no peer sees a socket close before then.
fn freezes(kind: Kind, site: &Site) -> bool {
    kind == Kind::Pause || kind == Kind::Vanish && !site.network.can_drop_packets()
}

fn pop_due(coming: &mut VecDeque<Firing>, now: Micros) -> Option<Firing> {
    if coming.front()?.due <= now { coming.pop_front() } else { None }
}

fn set_traps(servers: &Servers<'_>, victims: &Victims, value: i64) {
    let processes = victims.servers.iter().filter_map(|server| servers.running.get(server));
    processes.for_each(|process| process.board.set(Gauge::Trap, value));
}

fn sprung(servers: &Servers<'_>, victims: &Victims) -> Vec<(Micros, usize, u64)> {
    victims.servers.iter().filter_map(|server| servers.running.get(server)?.trapped).collect()
}
