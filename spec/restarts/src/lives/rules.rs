//! What there is, what may happen next, and what that changes.

use super::{Flaw, Mistake, Search};

pub const MOST_SERVERS: usize = 5;

/// A bit for each server.
type Set = u8;

fn is_majority(these: Set, of: Set) -> bool {
    2 * (these & of).count_ones() > of.count_ones()
}

fn each(set: Set) -> impl Iterator<Item = usize> {
    (0..MOST_SERVERS).filter(move |it| set >> it & 1 == 1)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Free,
    Starting,
    Started,
    Removed,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Version {
    /// Counts the creations.
    life: u8,
    stage: Stage,
    wanted: Set,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Server {
    copy: u8,
    /// The lives whose creations name this process, and which it has not started.
    may_start: u8,
    /// The epoch that it has files of.
    files: Option<u8>,
}

/// What one start or one `force` began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Epoch {
    life: u8,
    is_first: bool,
    agreed: Set,
    members: Set,
}

impl Epoch {
    fn has_primary(&self) -> bool {
        is_majority(self.members, self.agreed)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    versions: Vec<Version>,
    servers: [Server; MOST_SERVERS],
    epochs: Vec<Epoch>,
    /// Under a tombstone, those that it waits for.
    sites: Set,
    /// The sites that have not been seen to leave.
    present: Set,
    dead: Set,
    retired: Set,
    crashes: u8,
    old: u8,
    has_destroyed_data: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Create(Set),
    Remove,
    Force(usize),
    Retire(usize),
    /// The controller swaps one server of the wanted roster for another.
    Replace(usize, usize),
    /// It asks for the agreed roster again.
    Withdraw,
    NoteStart,
    NoteRoster,
    NoteClean(usize),
    Sync(usize),
    Start(usize),
    /// The group of this member takes the roster that its copy wants.
    Move(usize),
    Rejoin(usize),
    Resume(usize),
    Destroy(usize),
    Crash(usize),
    Erase(usize),
    Die(usize),
    GoBack(usize),
}

impl Step {
    pub fn all(search: &Search) -> impl Iterator<Item = Step> {
        use Step::*;
        let servers = usize::from(search.servers);
        let own = [Force, Retire, NoteClean, Sync, Start, Move, Rejoin, Resume, Destroy];
        let own = own.into_iter().chain([Crash, Erase, Die, GoBack]);
        let pairs = (0..servers).flat_map(move |it| (0..servers).map(move |to| Replace(it, to)));
        (own.flat_map(move |step| (0..servers).map(step)).chain(pairs))
            .chain((1..1 << servers).map(Create))
            .chain([Remove, Withdraw, NoteStart, NoteRoster])
    }
}

impl Fleet {
    pub fn new(search: &Search) -> Fleet {
        let mut fleet = Fleet { versions: vec![Version::default()], ..Fleet::default() };
        if search.running {
            let roster = (1 << search.replicas) - 1;
            fleet.versions[0] = Version { life: 1, stage: Stage::Started, wanted: roster };
            (fleet.sites, fleet.present) = (roster, roster);
            fleet.begin(1, true, roster);
        }
        fleet
    }

    fn newest(&self) -> Version {
        self.versions[self.versions.len() - 1]
    }

    fn seen(&self, server: usize) -> Version {
        self.versions[usize::from(self.servers[server].copy)]
    }

    fn epoch_at(&self, server: usize) -> Option<(usize, Epoch)> {
        self.servers[server].files.map(|it| (it.into(), self.epochs[usize::from(it)]))
    }

    /// The primary of the record's group, if the controller can hear of one.
    fn running(&self) -> Option<Epoch> {
        self.epochs.iter().rfind(|it| it.life == self.newest().life && it.has_primary()).copied()
    }

    fn holders(&self, epoch: usize) -> Set {
        let holders = each(!self.dead).filter(|it| self.servers[*it].files == Some(epoch as u8));
        holders.map(|it| 1 << it).sum()
    }

    pub fn allows(&self, search: &Search, step: Step) -> bool {
        let (newest, running) = (self.newest(), self.running());
        let may_edit = self.versions.len() <= search.versions.into();
        let has_moved = running.is_some_and(|it| it.agreed == newest.wanted);
        let is_live = matches!(newest.stage, Stage::Starting | Stage::Started);
        match step {
            Step::Create(roster) => {
                let is_free = self.sites == 0 || search.makes(Mistake::ReuseAtOnce);
                may_edit
                    && !is_live
                    && is_free
                    && newest.life < 2
                    && roster.count_ones() == u32::from(search.replicas)
                    && roster & (self.dead | self.retired) == 0
            }
            Step::Remove => may_edit && is_live && !search.running,
            Step::Force(at) => {
                // Only sites answer or are named, and the operator tells the truth about those.
                let none_runs = search.makes(Mistake::ForceBySilence)
                    || self
                        .epochs
                        .iter()
                        .all(|it| !it.has_primary() || it.members & self.sites == 0);
                let forces = self.epochs.iter().filter(|it| !it.is_first).count();
                // One that was never seen to start may have run all the same.
                may_edit
                    && is_live
                    && none_runs
                    && forces < usize::from(search.forces)
                    && (newest.wanted & !self.dead) >> at & 1 == 1
            }
            // The controller cannot tell a dead server from one that is out of reach.
            Step::Retire(it) => {
                let holding = match newest.stage {
                    Stage::Removed if search.makes(Mistake::SilenceEndsTombstone) => 0,
                    Stage::Removed => self.sites & !self.dead,
                    _ if search.makes(Mistake::RetireEarly) => newest.wanted,
                    _ => self.present,
                };
                (holding | self.retired) >> it & 1 == 0
                    && self.retired.count_ones() < search.retirements.into()
            }
            Step::Replace(from, to) => {
                may_edit
                    && newest.stage == Stage::Started
                    && has_moved
                    && newest.wanted >> from & 1 == 1
                    && (newest.wanted | self.retired) >> to & 1 == 0
            }
            Step::Withdraw => {
                may_edit
                    && newest.stage == Stage::Started
                    && running.is_some()
                    && !has_moved
                    && !search.makes(Mistake::NoWithdrawal)
            }
            Step::NoteStart => may_edit && newest.stage == Stage::Starting && running.is_some(),
            Step::NoteRoster => is_live && running.is_some(),
            Step::NoteClean(it) => {
                let knows = self.seen(it) == newest || search.makes(Mistake::CleanWithoutTombstone);
                newest.stage == Stage::Removed
                    && knows
                    && self.servers[it].files.is_none()
                    && (self.sites & !self.dead) >> it & 1 == 1
            }
            Step::Sync(it)
            | Step::Start(it)
            | Step::Move(it)
            | Step::Rejoin(it)
            | Step::Resume(it)
            | Step::Destroy(it)
            | Step::Crash(it)
            | Step::Erase(it)
            | Step::Die(it)
            | Step::GoBack(it) => self.dead >> it & 1 == 0 && self.allows_at(search, step, it),
        }
    }

    fn allows_at(&self, search: &Search, step: Step, me: usize) -> bool {
        let (seen, copy) = (self.seen(me), self.servers[me].copy);
        match (step, self.epoch_at(me)) {
            (Step::Sync(_), _) => usize::from(copy) + 1 < self.versions.len(),
            (Step::Start(_), _) => {
                let is_ready = |it: usize| {
                    let Server { may_start, files, .. } = self.servers[it];
                    let is_named =
                        may_start >> seen.life & 1 == 1 || search.makes(Mistake::AnyProcess);
                    self.seen(it) == seen && is_named && files.is_none()
                };
                seen.stage == Stage::Starting
                    && seen.wanted & self.dead == 0
                    && each(seen.wanted).all(is_ready)
            }
            // Every member asks for it, and every newcomer has caught up.
            (Step::Move(_), Some((_, epoch))) => {
                let (newcomers, asks) = (seen.wanted & !epoch.agreed, |it| self.seen(it) == seen);
                epoch.has_primary()
                    && seen.life == epoch.life
                    && seen.stage == Stage::Started
                    && seen.wanted != epoch.agreed
                    && newcomers & self.dead == 0
                    && each(epoch.members | newcomers).all(asks)
                    && is_majority(epoch.members | newcomers, seen.wanted)
            }
            (Step::Rejoin(_), _) => self.running().is_some_and(|it| {
                seen.life == it.life
                    && seen.stage != Stage::Removed
                    && (it.agreed & !it.members) >> me & 1 == 1
            }),
            (Step::Resume(_), Some((index, epoch))) => {
                let is_fenced = self.epochs[index + 1..].iter().any(|it| it.life == epoch.life);
                !epoch.has_primary() && !is_fenced && is_majority(self.holders(index), epoch.agreed)
            }
            (Step::Destroy(_), Some((_, epoch))) => {
                seen.stage == Stage::Removed
                    && (seen.life == epoch.life || search.makes(Mistake::RemoveByName))
            }
            (Step::Crash(_) | Step::Erase(_), _) => self.crashes < search.crashes,
            (Step::Die(_), _) => self.dead.count_ones() < search.deaths.into(),
            (Step::GoBack(_), _) => self.old < search.old && copy > 0,
            _ => false,
        }
    }

    pub fn take(&mut self, search: &Search, step: Step) {
        let (newest, running) = (self.newest(), self.running());
        match step {
            Step::Create(wanted) => {
                let life = newest.life + 1;
                self.versions.push(Version { life, stage: Stage::Starting, wanted });
                (self.sites, self.present) = (wanted, wanted);
                each(wanted).for_each(|it| self.servers[it].may_start |= 1 << life);
            }
            Step::Remove => self.versions.push(Version { stage: Stage::Removed, ..newest }),
            Step::Force(at) => {
                self.versions.push(Version { stage: Stage::Started, wanted: 1 << at, ..newest });
                self.servers[at].copy = self.versions.len() as u8 - 1;
                self.epochs.iter_mut().for_each(|it| it.members &= !(1 << at));
                self.begin(newest.life, false, 1 << at);
            }
            Step::Retire(it) => {
                self.retired |= 1 << it;
                (self.sites, self.present) = (self.sites & !(1 << it), self.present & !(1 << it));
            }
            Step::Replace(from, to) => self.want(search, newest.wanted & !(1 << from) | 1 << to),
            Step::Withdraw => running.into_iter().for_each(|it| self.want(search, it.agreed)),
            Step::NoteStart => self.versions.push(Version { stage: Stage::Started, ..newest }),
            Step::NoteRoster => running.into_iter().for_each(|it| self.note_roster(search, it)),
            Step::NoteClean(it) => self.sites &= !(1 << it),
            Step::Sync(it) => self.servers[it].copy += 1,
            Step::Start(it) => {
                let Version { life, wanted, .. } = self.seen(it);
                each(wanted).for_each(|it| self.servers[it].may_start &= !(1 << life));
                self.begin(life, true, wanted);
            }
            Step::Move(it) => {
                let (wanted, (index, epoch)) = (self.seen(it).wanted, self.epoch_at(it).unwrap());
                each(epoch.members & !wanted).for_each(|it| self.servers[it].files = None);
                self.epochs[index].agreed = wanted;
                self.admit(index, (epoch.members | !epoch.agreed) & wanted);
            }
            Step::Rejoin(it) => {
                let index = self.epochs.iter().rposition(|it| Some(*it) == running).unwrap();
                self.admit(index, self.epochs[index].members | 1 << it);
            }
            Step::Resume(it) => {
                let (index, epoch) = self.epoch_at(it).unwrap();
                self.admit(index, self.holders(index) & epoch.agreed);
            }
            Step::Destroy(it) => {
                let life = self.epoch_at(it).unwrap().1.life;
                self.has_destroyed_data |= life == newest.life && newest.stage != Stage::Removed;
                self.epochs.iter_mut().for_each(|epoch| epoch.members &= !(1 << it));
                self.servers[it].files = None;
            }
            Step::Crash(it) | Step::Erase(it) => {
                self.crashes += 1;
                self.end_process(it);
                if step == Step::Erase(it) {
                    // Its new copy is the controller's.
                    self.servers[it] =
                        Server { copy: self.versions.len() as u8 - 1, ..Server::default() };
                }
            }
            Step::Die(it) => {
                self.dead |= 1 << it;
                self.end_process(it);
                self.servers[it] = Server::default();
            }
            Step::GoBack(it) => {
                self.old += 1;
                self.end_process(it);
                self.servers[it].copy = 0;
            }
        }
    }

    fn want(&mut self, search: &Search, wanted: Set) {
        self.versions.push(Version { wanted, ..self.newest() });
        if !search.makes(Mistake::SitesOnArrival) {
            (self.sites, self.present) = (self.sites | wanted, self.present | wanted);
        }
    }

    fn note_roster(&mut self, search: &Search, epoch: Epoch) {
        let arrivals = epoch.agreed & !self.retired;
        (self.sites, self.present) = (self.sites | arrivals, self.present | arrivals);
        let is_following =
            |it: &usize| usize::from(self.servers[*it].copy) + 1 == self.versions.len();
        let followers = each(epoch.members).filter(is_following).map(|it| 1 << it).sum();
        let is_final =
            is_majority(followers, epoch.agreed) || search.makes(Mistake::LeaveWithoutFollowers);
        if epoch.agreed == self.newest().wanted && is_final {
            self.present = arrivals;
        }
    }

    fn begin(&mut self, life: u8, is_first: bool, agreed: Set) {
        self.epochs.push(Epoch { life, is_first, agreed, members: 0 });
        self.admit(self.epochs.len() - 1, agreed);
    }

    fn admit(&mut self, epoch: usize, members: Set) {
        self.epochs[epoch].members = members;
        each(members).for_each(|it| self.servers[it].files = Some(epoch as u8));
    }

    fn end_process(&mut self, server: usize) {
        self.servers[server].may_start = 0;
        self.epochs.iter_mut().for_each(|it| it.members &= !(1 << server));
    }

    pub fn flaw(&self, search: &Search) -> Option<Flaw> {
        let starts = |life| self.epochs.iter().filter(|it| it.is_first && it.life == life).count();
        if starts(1) > 1 || starts(2) > 1 {
            Some(Flaw::StartedTwice)
        } else if self.has_destroyed_data {
            Some(Flaw::DataDestroyed)
        } else if self.old == 0 && self.epochs.iter().filter(|it| it.has_primary()).count() > 1 {
            Some(Flaw::TwoPrimaries)
        } else {
            self.is_stuck(search).then_some(Flaw::Stuck)
        }
    }

    fn is_stuck(&self, search: &Search) -> bool {
        let wanted = self.newest().wanted;
        let spares = ((1 << search.servers) - 1) & !(wanted | self.dead | self.retired);
        let helps = |it: &Step| {
            matches!(
                it,
                Step::Replace(..)
                    | Step::Withdraw
                    | Step::NoteStart
                    | Step::Sync(_)
                    | Step::Move(_)
            )
        };
        self.running().is_some()
            && self.newest().stage == Stage::Started
            && wanted & self.dead != 0
            && spares != 0
            && self.versions.len() <= search.versions.into()
            && !Step::all(search).filter(helps).any(|it| self.allows(search, it))
    }
}
