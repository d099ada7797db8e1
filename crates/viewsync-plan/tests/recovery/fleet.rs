//! Servers with the real copies, adoption, controller and mover. A directory's own group is one step.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fastrand::Rng;
use viewsync::directory::*;
use viewsync::{Configuration, Name, Origin, app_table, toml};
use viewsync_moves::{Facts, Mover, Step};
use viewsync_ops::{Application, Custodial};
use viewsync_plan::{Planner, pieces, settings};
use viewsync_proto::Identity;
use viewsync_replica::{Instruction, OnLoss, Share};

use crate::group::{Group, Start};
use crate::oracle::Oracle;

pub const HOSTS: usize = 5;

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn server(host: usize) -> Name {
    name(&format!("s{host}"))
}

fn cache() -> &'static dyn Custodial {
    Planner.custodial().unwrap()
}

/// The `app` table that a group with these settings agrees on.
pub fn app_of(settings: &toml::Table, share: &Share) -> Vec<u8> {
    let mut app = settings["app"].as_table().unwrap().clone();
    app.insert("share".into(), toml::Value::try_from(share).unwrap());
    app.to_string().into()
}

/// What a server's disk has of a group.
#[derive(Clone)]
pub struct Image {
    identity: Identity,
    app: Vec<u8>,
    state: Vec<Bytes>,
}

pub struct Files {
    identity: Identity,
    /// As in its note.
    app: Vec<u8>,
    /// With none, it needs `force`, and has only the last image.
    pub running: Option<Group>,
    pub images: Vec<Image>,
}

impl Files {
    pub fn keep_image(&mut self) {
        let image = |it: &Group| Image {
            identity: self.identity,
            app: self.app.clone(),
            state: it.snapshot(),
        };
        self.images.extend(self.running.as_ref().map(image));
    }

    /// It stops, and is left with so many of its images.
    pub fn fall_back(&mut self, images: usize) {
        self.images.truncate(images);
        let last = self.images.last().unwrap();
        (self.running, self.identity, self.app) = (None, last.identity, last.app.clone());
    }

    /// The settings that its server asks for, unless the record lacks it.
    fn wanted(&self, record: &Record, group: &Name) -> Option<toml::Table> {
        let mut table =
            app_table(record.description().groups.get(group)?.settings.as_bytes()).unwrap();
        if record.is_in_doubt() {
            cache().strengthen(
                &mut table,
                &Configuration { app: self.app.clone().into(), ..Configuration::new([]) },
            );
        }
        Some(table)
    }

    fn share(&self) -> Share {
        settings::from_agreed(&self.app).unwrap().share
    }
}

pub struct Host {
    pub copy: LocalCopy,
    /// It hears only the directory of this number.
    pub side: usize,
    pub groups: BTreeMap<Name, Files>,
    published: Option<Version>,
    /// The marks of the groups that it has started.
    started: Vec<u64>,
    cleaned: BTreeMap<Name, Life>,
}

pub struct Owner {
    pub directory: Directory,
    pub controller: Controller,
    pub mover: Mover,
    facts: Facts,
}

enum Sender {
    Owner(usize),
    Group(Name),
}

pub struct Fleet {
    pub rng: Rng,
    pub now: Time,
    pub hosts: Vec<Host>,
    pub owners: Vec<Owner>,
    pub oracle: Oracle,
    network: Vec<(Sender, Name, Instruction)>,
    epochs: u64,
}

impl Fleet {
    /// Groups with these settings run on the first servers, which have been adopted.
    pub fn new(seed: u64, groups: &[(Name, toml::Table, Share)]) -> Fleet {
        let host = |_| {
            let (side, groups, published, started, cleaned) = Default::default();
            Host { copy: LocalCopy::blank(name("c")), side, groups, published, started, cleaned }
        };
        let (rng, hosts) = (Rng::with_seed(seed), (0..HOSTS).map(host).collect());
        let (now, owners, oracle, network, epochs) = Default::default();
        let (mut fleet, mut files) =
            (Fleet { rng, now, hosts, owners, oracle, network, epochs }, Description::default());
        for host in 0..HOSTS {
            files.set(Item::Server(
                server(host),
                ServerEntry { address: format!("h{host}:1"), ..Default::default() },
            ));
        }
        for (host, (group, table, share)) in groups.iter().enumerate() {
            let entry = GroupEntry {
                roster: vec![server(host)],
                settings: table.to_string(),
                replicas: None,
            };
            files.set(Item::Group(group.clone(), entry));
            fleet.start(host, group, app_of(table, share), Origin::FirstStart);
        }
        let adoption = fleet.survey(&Vec::from_iter(0..HOSTS), None);
        let plan = adoption.plan_from_files(
            adoption.next_generation(0),
            name("c"),
            &files,
            &BTreeMap::new(),
        );
        fleet.begin(&adoption, &plan.unwrap());
        fleet
    }

    fn start(&mut self, host: usize, group: &Name, app: Vec<u8>, origin: Origin) {
        self.epochs += 1;
        let start =
            Start { round: self.epochs, origin, app: &app, is_app_in_doubt: false, state: &[] };
        let (running, identity) =
            (Some(Group::start(group, start)), decode(&encode(&self.epochs)).unwrap());
        let mut files = Files { identity, app, running, images: Vec::new() };
        files.keep_image();
        self.hosts[host].groups.insert(group.clone(), files);
    }

    pub fn files(&mut self, group: &Name) -> Option<&mut Files> {
        self.hosts.iter_mut().find_map(|it| it.groups.get_mut(group))
    }

    pub fn running(&mut self, group: &Name) -> Option<&mut Group> {
        self.files(group)?.running.as_mut()
    }

    pub fn record(&self, owner: usize) -> Arc<Record> {
        self.owners[owner].directory.record().clone()
    }

    fn survey(&mut self, hosts: &[usize], promise: Option<Generation>) -> Adoption {
        let mut adoption = Adoption::default();
        for (at, Host { copy, .. }) in self.hosts.iter_mut().enumerate() {
            if !hosts.contains(&at) {
                adoption.absent.insert(server(at));
                continue;
            } else if let Some(Ok(next)) = promise.map(|it| copy.promise(it)) {
                *copy = next.synced();
            }
            adoption.answers.insert(server(at), copy.answer());
        }
        adoption
    }

    /// The others are named as absent, and any directory that they have runs on.
    pub fn adopt(&mut self, hosts: &[usize]) {
        let generation = self.survey(hosts, None).next_generation(self.rng.u64(..));
        let mut adoption = self.survey(hosts, Some(generation));
        let source = adoption.source().unwrap().unwrap().0.clone();
        let base = self.hosts[source[1..].parse::<usize>().unwrap()].copy.record().unwrap().clone();
        adoption.pick = Some(source);
        self.begin(&adoption, &adoption.plan(generation, &base).unwrap());
    }

    fn begin(&mut self, adoption: &Adoption, plan: &Plan) {
        self.oracle.note(format_args!(
            "{:?} adopt {}: {:?}",
            adoption.answers.keys(),
            plan.record.version(),
            plan.assurance
        ));
        for at in 0..HOSTS {
            if let Some(answer) = adoption.answers.get(&server(at)) {
                self.hosts[at].side = self.owners.len();
                self.take(at, &plan.offer(answer));
            }
        }
        let (directory, controller) =
            (Directory::new(plan.record.clone()), Controller::with_custodian(self.now));
        self.owners.push(Owner {
            directory,
            controller,
            mover: Mover::default(),
            facts: Facts::default(),
        });
    }

    fn take(&mut self, at: usize, offer: &Offer) {
        let host = &mut self.hosts[at];
        if let Ok(Some(next)) = host.copy.take(offer, at as u64) {
            host.copy = next.synced();
        }
        host.published = offer.published.or(host.published);
    }

    fn report(&self, at: usize) -> Report {
        let Host { copy, groups, cleaned, .. } = &self.hosts[at];
        let (record, mut findings) = (copy.record().unwrap(), Findings::default());
        let mut report = Report { process: at as u64, disk: copy.answer(), ..Report::default() };
        for (group, files) in groups {
            let (identity, app, roster) =
                (files.identity, files.app.clone().into(), vec![server(at)]);
            match &files.running {
                Some(_) => {
                    let (agreed, identity, app) =
                        (roster.clone(), Some(identity), Some(files.app.clone().into()));
                    report.groups.insert(
                        group.clone(),
                        GroupReport { agreed, identity, app, ..Default::default() },
                    );
                }
                None => _ = report.idle.insert(group.clone(), identity),
            }
            let has_started = record.lives().get(group).is_none_or(|it| it.stage == Stage::Started);
            match files.wanted(record, group).filter(|_| has_started).map(|it| it.to_string()) {
                Some(it) if it == record.description().groups[group].settings => {}
                Some(stronger) => _ = findings.settings.insert(group.clone(), stronger),
                None => {
                    let mut written = app_table(&files.app).unwrap();
                    cache().as_written(&mut written);
                    let settings =
                        toml::Table::from_iter([("app".into(), written.into())]).to_string();
                    let entry = GroupEntry { roster, settings, replicas: None };
                    findings.groups.insert(
                        group.clone(),
                        FoundGroup { entry, identity, app, as_of: Default::default() },
                    );
                }
            }
        }
        let stands = |(group, life): &(&Name, &Life)| {
            record.lives().get(*group).is_some_and(|it| it.ordered_at == life.ordered_at)
        };
        report.cleaned = cleaned.iter().filter(stands).map(|it| it.0.clone()).collect();
        Report { findings: record.is_in_doubt().then_some(findings), ..report }
    }

    /// A server reports, takes the offer, follows its copy and obeys its orders.
    pub fn exchange(&mut self, at: usize) {
        let (report, me) = (self.report(at), server(at));
        if let Some(Owner { directory, controller, .. }) = self.owners.get_mut(self.hosts[at].side)
        {
            controller.handle_report(self.now, directory, &me, report);
            let offer = controller.offer(directory, &me);
            self.take(at, &offer);
        }
        let (record, published) =
            (self.hosts[at].copy.record().unwrap().clone(), self.hosts[at].published);
        for (group, life) in published.iter().flat_map(|it| record.orders_for(&me, at as u64, *it))
        {
            let host = &mut self.hosts[at];
            if matches!(life.stage, Stage::Starting(_)) && !host.started.contains(&life.mark) {
                host.started.push(life.mark);
                let app = life.app.clone().unwrap().to_vec();
                self.oracle.created(group, &settings::from_agreed(&app).unwrap().share);
                self.start(at, group, app, Origin::FirstStart);
            } else if matches!(life.stage, Stage::Removed(_))
                && life.covers(host.groups.get(group).map(|it| it.identity))
            {
                host.groups
                    .remove(group)
                    .inspect(|_| self.oracle.deleted(group, record.version().generation));
                host.cleaned.insert(group.clone(), life.clone());
            }
        }
        for (group, files) in &mut self.hosts[at].groups {
            let wanted = files.wanted(&record, group).map(|it| app_of(&it, &files.share()));
            let Some((running, wanted)) = files.running.as_mut().zip(wanted) else { continue };
            running
                .server
                .may_have_moved_keys
                .store(record.is_in_doubt() || record.custody().contains_key(group), Relaxed);
            if wanted != files.app && self.rng.bool() {
                let halts = |app| settings::from_agreed(app).unwrap().on_loss == OnLoss::Halt;
                assert!(
                    halts(&wanted) || !halts(&files.app) || !record.is_in_doubt(),
                    "a hint weakens {group}"
                );
                running.agree_on(&wanted);
                files.app = wanted;
            }
        }
    }

    /// Returns whether the controller took it.
    pub fn command(
        &mut self,
        owner: usize,
        ask: impl FnOnce(&mut Controller, Time, &Directory) -> Result<Option<Entry>, Refusal>,
    ) -> bool {
        let Owner { directory, controller, .. } = &mut self.owners[owner];
        let entry = ask(controller, self.now, directory);
        entry.map(|it| it.map(|it| directory.handle_entry(it))).is_ok()
    }

    pub fn apply(&mut self, owner: usize, edit: &Edit) -> bool {
        self.command(owner, |it, now, directory| it.edit(now, directory, edit, |_| Ok(())))
    }

    /// One step of the controller, and one of the mover, as the cache drives it.
    pub fn direct(&mut self, at: usize) {
        self.command(at, |it, now, directory| {
            it.poll_barrier().into_iter().for_each(|barrier| it.handle_barrier_passed(barrier));
            Ok(it.poll_entry(now, directory))
        });
        let (record, Owner { directory, controller, mover, facts }) =
            (self.record(at), &mut self.owners[at]);
        if controller.trouble(self.now, directory).is_some()
            || !controller.may_act_on(directory) && !controller.may_settle(directory)
        {
            return;
        } else if facts.version != record.version() {
            *facts = pieces::facts(&record).unwrap();
            self.oracle.note(format_args!(
                "{}: {:?}",
                facts.version,
                pieces::of_record(&record).unwrap()
            ));
        }
        let version = facts.version;
        if let Some(edit) = pieces::lapsed_enrolment(&record, facts) {
            self.apply(at, &edit);
            return;
        }
        match mover.poll(self.now, facts).0 {
            Step::Record(ledger) => {
                let custody = ledger.next_changes(record.custody());
                self.command(at, |it, now, directory| {
                    it.entrust(now, directory, version, &custody)
                });
            }
            Step::Settle(ledger) => {
                // A large ledger's entries would leave for later some groups that only lose pieces.
                let (mut custody, is_all) = ledger.first_changes(record.custody());
                let is_emptied = |it: &&Name| ledger.groups[*it].pieces().next().is_none();
                let later = custody.keys().find(is_emptied).filter(|_| custody.len() > 1).cloned();
                let is_last = later.and_then(|it| custody.remove(&it)).is_none() && is_all;
                self.command(at, |it, now, directory| {
                    it.settle(now, directory, version, &custody, is_last)
                });
            }
            Step::Doubt => {
                _ = self.command(at, |it, now, directory| it.doubt(now, directory, version))
            }
            Step::Instruct(all) => {
                let hears = |group: &Name| {
                    self.hosts.iter().any(|it| it.side == at && it.groups.contains_key(group))
                };
                let heard = all.into_iter().filter(|it| hears(&it.0));
                self.network
                    .extend(Vec::from_iter(heard.map(|(to, it)| (Sender::Owner(at), to, it))));
            }
            // It has been replaced.
            Step::Yield(_) => {}
        }
    }

    /// Every group works for this long. Each instruction then arrives, is lost, or is left to arrive at any time.
    pub fn run_groups(&mut self, ms: u32, is_lossy: bool) {
        for (group, files) in self.hosts.iter_mut().flat_map(|it| &mut it.groups) {
            let Some(running) = &mut files.running else { continue };
            running.run(ms.into());
            self.network.extend(
                running.outbox.drain(..).map(|(to, it)| (Sender::Group(group.clone()), to, it)),
            );
        }
        let mut late = Vec::new();
        for (age, message) in std::mem::take(&mut self.network).into_iter().enumerate() {
            let (sender, to, instruction) = &message;
            let is_old = age < 8;
            if is_lossy && self.rng.u8(..100) < if is_old { 90 } else { 20 } {
                late.extend((is_old || self.rng.bool()).then_some(message));
                continue;
            }
            let Some(report) = self.running(to).and_then(|it| it.instruct(instruction)) else {
                continue;
            };
            match sender {
                Sender::Owner(owner) => {
                    self.owners[*owner].mover.handle_report(to, instruction, report)
                }
                Sender::Group(source) => self
                    .running(source)
                    .into_iter()
                    .for_each(|it| it.replica.handle_report(to, report.clone())),
            }
        }
        self.network = late;
    }

    /// As `viewsync force`, which may have to be repeated. The group's server must have this directory's record.
    pub fn force(&mut self, owner: usize, group: &Name) {
        let record = self.record(owner);
        let Some((entry, life)) =
            record.description().groups.get(group).zip(record.lives().get(group))
        else {
            return;
        };
        let at: usize = entry.roster[0][1..].parse().unwrap();
        if self.running(group).is_some()
            || life.stage != Stage::Started
            || self.hosts[at].copy.record() != Some(&record)
        {
            return;
        } else if let Some(edit) = pieces::enrolment_to_force(&record, [group]) {
            self.apply(owner, &edit);
            return;
        }
        self.oracle.note(format_args!("{group} is forced by {}", record.version()));
        let Some(files) = self.hosts[at].groups.get_mut(group) else {
            let share = settings::from_agreed(life.app.as_ref().unwrap()).unwrap().share;
            let app = app_of(&app_table(entry.settings.as_bytes()).unwrap(), &share);
            return self.start(at, group, app, Origin::MayHaveLost);
        };
        self.epochs += 1;
        let wanted = app_of(&files.wanted(&record, group).unwrap(), &files.share());
        let (state, app) = (&files.images.last().unwrap().state, &files.app);
        let start = Start {
            round: self.epochs,
            origin: Origin::MayHaveLost,
            app,
            is_app_in_doubt: wanted != *app,
            state,
        };
        let running = files.running.insert(Group::start(group, start));
        running
            .server
            .may_have_moved_keys
            .store(record.is_in_doubt() || record.custody().contains_key(group), Relaxed);
    }
}
