//! Random faults, within what the model shows to be safe. `SEEDS=100000 FROM=5000` runs other seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use viewsync_directory::*;

use crate::world::*;

/// What may go wrong in one run, besides crashes, cuts, late and lost messages, and changes of owner.
#[derive(Debug, Default)]
struct Faults {
    old_disks: u8,
    empty_disks: u8,
    /// Directories go back in silence.
    has_rollbacks: bool,
    /// Adoptions begin beside a running directory, and beside each other.
    has_rivals: bool,
    /// Servers move between groups, are scaled in and are called gone.
    has_changes: bool,
    deaths: u8,
}

const GROUPS: [&str; 2] = ["gala", "ball"];

enum Message {
    Report { from: usize, owner: usize, report: Box<Report> },
    Offer { to: usize, offer: Offer },
}

struct Run {
    world: World,
    rng: Rng,
    faults: Faults,
    network: Vec<Message>,
    cut_off: BTreeSet<usize>,
    dead: Vec<usize>,
    adoptions: Vec<(Generation, Adoption)>,
}

impl Run {
    fn new(seed: u64) -> Run {
        let mut rng = Rng::with_seed(seed);
        let (mut servers, none) = (rng.usize(3..=7), Faults::default());
        let faults = match seed % 5 {
            0 => Faults { old_disks: 1, empty_disks: 2, ..none },
            1 => Faults { has_rollbacks: true, has_rivals: true, has_changes: rng.bool(), ..none },
            2 => {
                servers = 5;
                let old_disks = rng.u8(..=1);
                Faults { has_rivals: true, old_disks, empty_disks: 1 - old_disks, ..none }
            }
            3 => Faults { has_changes: true, has_rivals: rng.bool(), ..none },
            _ => Faults { deaths: servers as u8 - 1, has_changes: rng.bool(), ..none },
        };
        let roster = Vec::from_iter(0..if faults.has_changes { 2 } else { servers });
        let (world, network, adoptions) = (World::new(servers, &roster), Vec::new(), Vec::new());
        Run { world, rng, faults, network, cut_off: BTreeSet::new(), dead: Vec::new(), adoptions }
    }

    fn step(&mut self) {
        let host = self.rng.usize(..self.world.hosts.len());
        let owners = Vec::from_iter(
            (0..self.world.owners.len()).filter(|it| !self.world.owners[*it].is_dead),
        );
        let owner = self.rng.choice(owners);
        self.world.wait(Duration::from_millis(20));
        match (self.rng.u16(..1000), owner) {
            (0..230, Some(owner)) if !self.cut_off.contains(&host) => {
                let report = self.world.report(host).map(Box::new);
                self.network.extend(report.map(|report| Message::Report {
                    from: host,
                    owner,
                    report,
                }));
            }
            (230..680, _) => self.deliver(),
            (680..780, Some(owner)) => {
                // No roll call ends until the operator has named the dead.
                let dead = Vec::from_iter(self.dead.iter().map(|it| server(*it)));
                let _ = self
                    .world
                    .command(owner, |it, now, directory| it.call_gone(now, directory, &dead));
                self.world.poll(owner)
            }
            (780..810, Some(owner)) => self.edit(owner),
            (810..820, _) => self.world.move_groups(),
            (820..830, _) => self.lend(host),
            (830..910, _) => self.advance_adoption(host),
            (910..930, _) => self.begin_adoption(),
            (930..945, Some(owner)) => self.hurt_directory(owner),
            (945..999, _) if !self.dead.contains(&host) => self.hurt_server(host),
            (999, _) => self.world.wait(REPLACE_AFTER),
            _ => {}
        }
    }

    /// Groups of two names come and go, and some lose their files.
    fn step_groups(&mut self) {
        let (host, group) = (self.rng.usize(..self.world.hosts.len()), GROUPS[self.rng.usize(..2)]);
        let owners = (0..self.world.owners.len()).filter(|it| !self.world.owners[*it].is_dead);
        let owners = Vec::from_iter(owners);
        let owner =
            if self.rng.u8(..4) == 0 { self.rng.choice(owners) } else { owners.last().copied() };
        match (self.rng.u16(..1000), owner) {
            (0..40, Some(owner)) => {
                let roster = self.some_servers();
                let _ = self.world.create_at(owner, group, &roster);
            }
            (40..50, Some(owner)) => _ = self.world.remove_at(owner, group),
            (50..52, _) if self.world.hosts[host].process.is_some() => {
                self.world.hosts[host].groups.clear();
                self.world.start(host);
            }
            (52..60, Some(owner)) if self.dead.contains(&host) => {
                let _ = self.world.command(owner, |it, now, directory| {
                    it.retire(now, directory, &server(host), true)
                });
            }
            (60..350, _) => {
                let before = self.world.oracle.starts.len();
                self.world.obey(host);
                // The worst moment for a group to lose every disk is before its start has been reported.
                if self.world.oracle.starts.len() > before && self.rng.u8(..4) == 0 {
                    for holder in self.world.holders(group) {
                        self.world.hosts[holder].groups.clear();
                        if self.world.hosts[holder].process.is_some() {
                            self.world.start(holder);
                        }
                    }
                }
            }
            (350..500, Some(owner)) => self.world.poll(owner),
            (500.., Some(owner)) if !self.cut_off.contains(&host) => {
                self.world.exchange(owner, host)
            }
            _ => {}
        }
    }

    /// Most messages arrive at once, and some very late, twice or never.
    fn deliver(&mut self) {
        let Some(last) = self.network.len().checked_sub(1) else { return };
        let at = if self.rng.u8(..8) == 0 { self.rng.usize(..=last) } else { last };
        let message = self.network.remove(at);
        match &message {
            _ if self.rng.u8(..16) == 0 => {}
            Message::Report { from, owner, report } if !self.world.owners[*owner].is_dead => {
                let offer = self.world.hear(*owner, *from, *report.clone());
                self.network.push(Message::Offer { to: *from, offer });
            }
            Message::Report { .. } => {}
            Message::Offer { to, offer } => self.world.deliver(*to, offer),
        }
        if self.rng.u8(..8) == 0 {
            self.network.insert(0, message);
        }
    }

    fn some_servers(&mut self) -> Vec<usize> {
        let mut servers = Vec::from_iter(0..self.world.hosts.len());
        self.rng.shuffle(&mut servers);
        servers[..self.rng.usize(1..=3)].to_vec()
    }

    fn edit(&mut self, owner: usize) {
        let record = self.world.owners[owner].directory.record().clone();
        let own = record.directory_group();
        let item = match self.rng.u8(..if self.faults.has_changes { 3 } else { 1 }) {
            0 => setting("x", self.rng.u32(..)),
            1 => Item::Group(name("seats"), group(&self.some_servers())),
            _ => {
                let settings = record.description().groups[&own].settings.clone();
                Item::Group(own, GroupEntry { settings, ..group(&self.some_servers()) })
            }
        };
        let edit = Edit { based_on: Some(record.version()), items: described([item]) };
        let outcome = self.world.apply_at(owner, &edit);
        let names_the_retired =
            edit.items.groups.values().flat_map(|it| &it.roster).any(|it| record.is_retired(it));
        match outcome {
            Err(Refusal::Trouble(_)) => {}
            Err(Refusal::BadItem(Key::Group(_), why)) if names_the_retired => {
                assert!(why.starts_with("there is no server"), "{why}")
            }
            outcome => assert!(outcome.is_ok() && !names_the_retired, "{outcome:?}"),
        }
    }

    fn lend(&mut self, to: usize) {
        if let Some(from) = self.rng.choice(self.world.running()) {
            self.network.push(Message::Offer { to, offer: self.world.copy(from).lend() });
        }
    }

    fn hurt_server(&mut self, host: usize) {
        let Faults { old_disks, empty_disks, deaths, has_changes, .. } = &mut self.faults;
        let Host { process, images, .. } = &mut self.world.hosts[host];
        match (self.rng.u8(..12), process) {
            (0..6, None) => self.world.start(host),
            (0..2, _) => self.world.crash(&[host]),
            (2..4, Some(process)) if *has_changes => process.is_stopping = true,
            (4, _) if *old_disks > 0 && !images.is_empty() => {
                *old_disks -= 1;
                let image = self.rng.choice(images.iter()).cloned();
                self.world.restart_with(host, image);
            }
            (5, _) if *empty_disks > 0 => {
                *empty_disks -= 1;
                images.clear();
                self.world.restart_with(host, None);
            }
            (6, _) if *deaths > 0 => {
                *deaths -= 1;
                self.dead.push(host);
                self.world.crash(&[host]);
                self.world.owners.iter_mut().for_each(|it| it.is_dead = true);
                self.adoptions.clear();
            }
            (7..9, _) => _ = self.cut_off.insert(host),
            _ => _ = self.cut_off.remove(&host),
        }
    }

    fn hurt_directory(&mut self, owner: usize) {
        let Owner { is_deposed, is_dead, past, directory, .. } = &mut self.world.owners[owner];
        let earlier = self.rng.choice(past.iter().rev().take(4).collect::<Vec<_>>()).cloned();
        let generation = directory.record().version().generation;
        match (self.rng.u8(..5), earlier) {
            _ if *is_deposed => *is_dead = true,
            (0, _) => _ = self.world.depose(owner),
            (1 | 2, Some(earlier)) if self.faults.has_rollbacks => {
                *is_dead = true;
                self.world.new_owner(Directory::new(earlier));
            }
            (3, Some(earlier)) => {
                self.end_generation(generation);
                let next = self.world.new_owner(Directory::new(earlier));
                self.world.owners[next].directory.handle_possible_loss();
            }
            (4, _) => self.end_generation(generation),
            _ => {}
        }
    }

    fn end_generation(&mut self, generation: Generation) {
        for owner in &mut self.world.owners {
            owner.is_dead |= owner.directory.record().version().generation == generation;
        }
    }

    fn begin_adoption(&mut self) {
        let is_down = |it: &Owner| {
            it.is_dead
                || it.controller.trouble(self.world.now, &it.directory)
                    == Some(Trouble::MayHaveLost)
        };
        let is_quiet = self.adoptions.is_empty() && self.world.owners.iter().all(is_down);
        if is_quiet || self.faults.has_rivals && self.rng.u8(..3) == 0 {
            let look = self.world.survey(&self.world.running(), None);
            self.adoptions.push((look.next_generation(self.world.draw()), Adoption::default()));
        }
    }

    /// The operator accepts any assurance that this run's faults allow, and names whoever has not answered yet.
    fn advance_adoption(&mut self, host: usize) {
        let Some(at) = self.rng.choice(0..self.adoptions.len()) else { return };
        let (generation, adoption) = &mut self.adoptions[at];
        if !adoption.answers.contains_key(&server(host)) {
            let answer = self.world.ask(host, Some(*generation));
            adoption.answers.extend(answer.map(|it| (server(host), it)));
        }
        let (generation, mut adoption) = (*generation, adoption.clone());
        let silent =
            (0..self.world.hosts.len()).filter(|it| !adoption.answers.contains_key(&server(*it)));
        let silent = Vec::from_iter(silent);
        let named = if self.faults.has_changes { &mut adoption.gone } else { &mut adoption.absent };
        named.extend(silent.iter().map(|it| server(*it)));
        let are_names_true =
            !self.dead.is_empty() && silent.iter().all(|it| self.dead.contains(it));
        let least = match self.faults.has_changes {
            _ if are_names_true => Assurance::Minority,
            true => Assurance::BareMajority,
            false => Assurance::Quorum,
        };
        let plan = self.world.plan(&adoption, generation).ok().filter(|it| it.assurance >= least);
        if let Some(plan) = &plan {
            if plan.assurance == Assurance::Minority {
                self.world.oracle.excuse(plan.record.version());
            }
            for (server, answer) in &adoption.answers {
                self.network
                    .push(Message::Offer { to: index_of(server), offer: plan.offer(answer) });
            }
            self.world.begin_directory(plan);
        }
        if plan.is_some() || self.rng.u8(..40) == 0 {
            self.adoptions.remove(at);
        }
    }

    /// A command reaches some of the servers, and no controller. Returns whether it may trust their newest copy.
    fn learn(&mut self) -> bool {
        let mut hosts = self.world.running();
        hosts.retain(|_| self.rng.u8(..3) > 0);
        let look = self.world.survey(&hosts, None);
        let Some((source, version)) = look.source().unwrap() else { return false };
        let record = self.world.copy(index_of(source)).record().unwrap();
        let is_trusted =
            Certainty::of(record, false, &look.answers, &Seen::default()).has_every_edit();
        if is_trusted {
            self.world.oracle.trusted(version);
        }
        is_trusted
    }

    /// With every living server running, `adopt` must lead to an edit that all of them have. It takes a second only if a group
    /// turns out to remember a generation that the survivors missed.
    fn heal(&mut self) -> usize {
        let world = &mut self.world;
        let living = Vec::from_iter((0..world.hosts.len()).filter(|it| !self.dead.contains(it)));
        living.iter().for_each(|it| world.start(*it));
        let owner = &world.owners[world.newest()];
        let is_running = !owner.is_dead && !owner.is_deposed;
        if is_running {
            world.settle();
        }
        if !is_running || !world.can_publish() {
            let look = world.survey(&living, None);
            let source = look.source().unwrap().map(|it| it.0.clone());
            let has_old_disk = living.iter().any(|it| world.has_gone_back(*it));
            match world.adopt(&[], &self.dead) {
                Err(CannotAdopt::Branched(..)) if self.faults.has_rollbacks => {
                    world.adopt_among(&living, Adoption { pick: source, ..look }).unwrap();
                }
                // The operator has been told that one old disk could hide an edit, and one that votes is still old.
                Ok(plan) if plan.assurance == Assurance::BareMajority && has_old_disk => {
                    world.oracle.excuse(plan.record.version());
                }
                outcome => _ = outcome.unwrap(),
            }
        }
        world.apply([Item::Group(name("seats"), group(&living)), setting("x", "last")]).unwrap();
        // An operator forces `seats` onto the living.
        world.agreed.insert(name("seats"), group(&living).roster);
        let own = world.record().directory_group();
        world.agreed.insert(own, group(&living).roster);
        world.settle();
        if !self.dead.is_empty() && matches!(world.trouble(), Some(Trouble::Superseded(_))) {
            world.adopt(&[], &self.dead).unwrap();
            world.settle();
        }
        world.call_gone(&self.dead).unwrap();
        world.settle();
        for group in GROUPS.repeat(2) {
            if world.record().mark_of(&name(group)).is_some() {
                world.remove(group);
                world.settle();
            }
        }
        assert!(world.may_act(), "the last version is not published");
        for host in living {
            assert_eq!(world.copy(host).record(), Some(&world.record()));
            assert!(
                world.record().is_voter(&server(host)) && !world.copy(host).answer().is_borrowed
            );
        }
        world.oracle.acts
    }
}

pub fn number(variable: &str, default: u64) -> u64 {
    std::env::var(variable).map_or(default, |it| it.parse().unwrap())
}

#[test]
fn no_published_edit_is_lost_and_every_fleet_heals() {
    let (from, count) = (number("FROM", 0), number("SEEDS", 2000));
    let mut acts = 0;
    for seed in from..from + count {
        let run = || {
            let mut run = Run::new(seed);
            (0..1500).for_each(|_| run.step());
            run.heal()
        };
        acts += std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    println!("{acts} versions were acted on");
    assert!(acts as u64 >= 3 * count || count < 100, "the faults leave too little to check");
}

#[test]
fn a_copy_that_a_command_trusts_has_every_published_edit() {
    let (from, count) = (number("FROM", 0), number("SEEDS", 2000) / 4);
    let mut trusted = 0;
    for seed in from..from + count {
        let run = || {
            let mut run = Run::new(seed);
            let is_trusted = |_: &u32| {
                run.step();
                run.learn()
            };
            (0..1500).filter(is_trusted).count()
        };
        trusted += std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    println!("{trusted} copies were trusted");
    assert!(trusted as u64 >= 100 * count || count < 100, "the faults leave too little to check");
}

#[test]
fn no_group_is_started_twice_and_only_a_removed_one_is_destroyed() {
    let (from, count) = (number("FROM", 0), number("SEEDS", 2000) / 4);
    let mut starts = 0;
    for seed in from..from + count {
        let run = || {
            let mut run = Run::new(seed);
            for _ in 0..1500 {
                run.step();
                (0..3).for_each(|_| run.step_groups());
            }
            run.heal();
            for life in run.world.record().lives().values() {
                let Stage::Removed(awaited) = &life.stage else { continue };
                assert!(
                    awaited.iter().all(|it| run.dead.contains(&index_of(it))),
                    "a removal never ends"
                );
            }
            run.world.oracle.starts.len()
        };
        starts += std::panic::catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed} failed"));
    }
    println!("{starts} groups were started");
    assert!(starts as u64 >= 2 * count || count < 100, "the faults leave too little to check");
}
