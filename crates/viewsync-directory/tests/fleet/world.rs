//! Servers, disks and directories. A directory's group is one step, as in the model. All that is stored or sent goes through its bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use viewsync_directory::*;
use viewsync_proto::{Name, Time};

use crate::groups::{Files, identity};
use crate::oracle::Oracle;

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn server(index: usize) -> Name {
    name(&format!("s{index}"))
}

pub fn index_of(server: &Name) -> usize {
    server[1..].parse().unwrap()
}

pub fn group(roster: &[usize]) -> GroupEntry {
    GroupEntry { roster: roster.iter().map(|it| server(*it)).collect(), ..Default::default() }
}

pub fn server_item(index: usize) -> Item {
    Item::Server(
        server(index),
        ServerEntry { address: format!("h{index}:1"), ..Default::default() },
    )
}

pub fn setting(key: &str, value: impl ToString) -> Item {
    Item::Setting(key.to_owned(), value.to_string())
}

pub fn described(items: impl IntoIterator<Item = Item>) -> Description {
    let mut description = Description::default();
    items.into_iter().for_each(|it| description.set(it));
    description
}

#[derive(Default)]
pub struct Host {
    pub disk: Option<Vec<u8>>,
    /// All that the disk has held.
    pub images: Vec<Vec<u8>>,
    pub process: Option<Process>,
    pub groups: BTreeMap<Name, Files>,
}

pub struct Process {
    pub id: u64,
    pub copy: LocalCopy,
    pub is_stopping: bool,
    pub published: Option<Version>,
    /// The tombstones that it has obeyed.
    pub cleaned: BTreeMap<Name, Life>,
}

pub struct Owner {
    pub directory: Directory,
    pub controller: Controller,
    /// It still answers, but can neither broadcast nor pass a barrier.
    pub is_deposed: bool,
    pub is_dead: bool,
    pub past: Vec<Arc<Record>>,
}

pub struct World {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub owners: Vec<Owner>,
    pub files: Description,
    /// Each group's agreed roster.
    pub agreed: BTreeMap<Name, Vec<Name>>,
    /// Groups that have no primary, and so neither move nor report.
    pub stuck: BTreeSet<Name>,
    /// Servers that report, and can be in no group.
    pub broken: BTreeSet<usize>,
    pub oracle: Oracle,
    /// The latest generation that `seats` has obeyed.
    obeyed: Generation,
    draws: u64,
}

impl World {
    /// A fleet that has been adopted. Its one group, `seats`, has this roster.
    pub fn new(servers: usize, roster: &[usize]) -> World {
        let items =
            (0..servers).map(server_item).chain([Item::Group(name("seats"), group(roster))]);
        let mut world = World::unmanaged(described(items));
        world.adopt(&[], &[]).unwrap();
        world.settle();
        world
    }

    pub fn unmanaged(files: Description) -> World {
        let mut world = World {
            now: Time::default(),
            hosts: files.servers.keys().map(|_| Host::default()).collect(),
            owners: Vec::new(),
            agreed: files
                .groups
                .iter()
                .map(|(it, wanted)| (it.clone(), wanted.roster.clone()))
                .collect(),
            files,
            stuck: BTreeSet::new(),
            broken: BTreeSet::new(),
            oracle: Oracle::default(),
            obeyed: Generation::default(),
            draws: 0,
        };
        (0..world.hosts.len()).for_each(|it| world.start(it));
        world
    }

    pub fn draw(&mut self) -> u64 {
        self.draws += 1;
        self.draws.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    pub fn start(&mut self, host: usize) {
        let disk = self.hosts[host].disk.as_deref();
        let copy = disk.map_or_else(|| LocalCopy::blank(name("c")), |it| decode(it).unwrap());
        let (is_stopping, published, cleaned) = Default::default();
        self.hosts[host].process =
            Some(Process { id: self.draw(), copy, is_stopping, published, cleaned });
    }

    pub fn crash(&mut self, hosts: &[usize]) {
        hosts.iter().for_each(|it| self.hosts[*it].process = None);
    }

    pub fn restart_with(&mut self, host: usize, disk: Option<Vec<u8>>) {
        let Host { disk: present, images, .. } = &mut self.hosts[host];
        images.extend(std::mem::replace(present, disk.clone()).filter(|_| disk.is_some()));
        self.start(host);
    }

    /// Whether its copy has a vote, and lacks a version that its disk once held.
    pub fn has_gone_back(&self, host: usize) -> bool {
        let now = self.copy(host).answer();
        let mut images = self.hosts[host].images.iter().map(|it| decode::<LocalCopy>(it).unwrap());
        !now.is_borrowed && images.any(|it| it.answer().version > now.version)
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|it| self.hosts[*it].process.is_some()).collect()
    }

    pub fn copy(&self, host: usize) -> &LocalCopy {
        &self.hosts[host].process.as_ref().unwrap().copy
    }

    fn sync(&mut self, host: usize, next: Unsynced) {
        let host = &mut self.hosts[host];
        host.images.extend(host.disk.replace(next.bytes()));
        let copy = &mut host.process.as_mut().unwrap().copy;
        let old = std::mem::replace(copy, next.synced());
        if let Some(old) = old.answer().version {
            self.oracle.synced(old, copy.answer().version.unwrap());
        }
    }

    pub fn deliver(&mut self, host: usize, offer: &Offer) {
        let Some(process) = &mut self.hosts[host].process else { return };
        let offer: Offer = decode(&encode(offer)).unwrap();
        process.published = offer.published.or(process.published);
        let stops = process.is_stopping && offer.may_stop;
        if let Ok(Some(next)) = process.copy.take(&offer, process.id) {
            self.sync(host, next);
        }
        if stops {
            self.crash(&[host]);
        }
    }

    pub fn ask(&mut self, host: usize, promise: Option<Generation>) -> Option<Answer> {
        let copy = &self.hosts[host].process.as_ref()?.copy;
        if let Some(Ok(next)) = promise.map(|it| copy.promise(it)) {
            self.sync(host, next);
        }
        Some(self.answer(host))
    }

    fn answer(&self, host: usize) -> Answer {
        let seats = self.agreed.get("seats").filter(|_| !self.stuck.contains("seats"));
        let is_member = seats.is_some_and(|it| it.contains(&server(host)));
        self.copy(host).answer().having_obeyed(if is_member {
            self.obeyed
        } else {
            Generation::default()
        })
    }

    pub fn report(&self, host: usize) -> Option<Report> {
        let Process { id, is_stopping, cleaned, copy, .. } = self.hosts[host].process.as_ref()?;
        let groups = (self.agreed.iter())
            .filter(|(group, roster)| {
                roster.contains(&server(host))
                    && !self.stuck.contains(*group)
                    && !self.broken.contains(&host)
            })
            .map(|(it, roster)| (it, roster, identity(1)));
        let created =
            self.hosts[host].groups.iter().map(|(it, files)| (it, &files.roster, files.identity));
        let groups = groups.chain(created).map(|(group, roster, identity)| {
            let (agreed, identity, app) = (roster.clone(), Some(identity), Some(Vec::new().into()));
            (
                group.clone(),
                GroupReport {
                    agreed,
                    is_following: true,
                    is_settled: true,
                    identity,
                    app,
                    ..GroupReport::default()
                },
            )
        });
        let cleaned = cleaned.iter().filter(|(group, obeyed)| {
            let life = copy.record().and_then(|it| it.lives().get(*group));
            life.is_some_and(|it| (it.mark, it.ordered_at) == (obeyed.mark, obeyed.ordered_at))
        });
        let report = Report {
            process: *id,
            disk: self.answer(host),
            is_stopping: *is_stopping,
            groups: groups.collect(),
            cleaned: cleaned.map(|(group, _)| group.clone()).collect(),
            findings: self.findings(host),
            ..Report::default()
        };
        Some(decode(&encode(&report)).unwrap())
    }

    fn findings(&self, host: usize) -> Option<Findings> {
        let copy = self.copy(host);
        let record = copy.record().filter(|it| it.is_in_doubt())?;
        let has_started =
            |it: &Name| record.lives().get(it).is_some_and(|it| it.stage == Stage::Started);
        let unknown = self.hosts[host].groups.iter().filter(|(it, _)| !has_started(it));
        let groups = unknown.map(|(name, files)| {
            let entry = GroupEntry { roster: files.roster.clone(), ..Default::default() };
            let (identity, app, as_of) = (files.identity, Vec::new().into(), Default::default());
            (name.clone(), FoundGroup { entry, identity, app, as_of })
        });
        let servers = copy.forgotten().map(|(name, it)| (name.clone(), it.clone())).collect();
        Some(Findings { servers, groups: groups.collect(), ..Findings::default() })
    }

    /// A group moves once every running server on its roster wants the same, and its newcomers can join.
    /// It drops servers only for a roster of which a majority is running.
    pub fn move_groups(&mut self) {
        for (group, agreed) in self.agreed.iter_mut().filter(|it| !self.stuck.contains(it.0)) {
            let members = agreed.iter().filter_map(|it| self.hosts[index_of(it)].process.as_ref());
            let wanted =
                members.map(|it| Some(&it.copy.record()?.description().groups.get(group)?.roster));
            if let [Some(roster)] = Vec::from_iter(BTreeSet::from_iter(wanted))[..] {
                let can_join =
                    |it: usize| self.hosts[it].process.is_some() && !self.broken.contains(&it);
                if roster.iter().all(|it| agreed.contains(it) || can_join(index_of(it))) {
                    let running = roster.iter().filter(|it| can_join(index_of(it))).count();
                    let stays = |it: &&Name| 2 * running <= roster.len() && !roster.contains(it);
                    *agreed = roster.iter().chain(agreed.iter().filter(stays)).cloned().collect();
                }
            }
        }
    }

    pub fn hear(&mut self, owner: usize, host: usize, report: Report) -> Offer {
        let Owner { directory, controller, .. } = &mut self.owners[owner];
        controller.handle_report(self.now, directory, &server(host), report);
        controller.offer(directory, &server(host))
    }

    /// One report and its reply.
    pub fn exchange(&mut self, owner: usize, host: usize) {
        if let Some(report) = self.report(host) {
            let offer = self.hear(owner, host, report);
            self.deliver(host, &offer);
        }
    }

    pub fn broadcast(&mut self, owner: usize, entry: &Entry) {
        let Owner { directory, is_deposed, past, .. } = &mut self.owners[owner];
        let parent = directory.record().clone();
        if !*is_deposed && directory.handle_entry(decode(&encode(entry)).unwrap()) {
            self.oracle.made(directory.record().version(), parent.version());
            past.push(parent);
        }
    }

    /// The controller acts, passes its barrier and takes its next step, as far as it can.
    pub fn poll(&mut self, owner: usize) {
        let Owner { directory, controller, is_deposed, .. } = &mut self.owners[owner];
        controller.published(directory);
        if controller.may_act_on(directory) {
            self.obeyed = self.obeyed.max(directory.record().version().generation);
            self.oracle.acted_on(directory.record().version());
        }
        if let Some(barrier) = controller.poll_barrier().filter(|_| !*is_deposed) {
            controller.handle_barrier_passed(barrier);
        }
        if let Some(entry) = controller.poll_entry(self.now, directory) {
            self.broadcast(owner, &entry);
        }
    }

    pub fn apply_at(&mut self, owner: usize, edit: &Edit) -> Result<(), Refusal> {
        let Owner { directory, controller, .. } = &self.owners[owner];
        let entry = controller.edit(self.now, directory, edit, |_| Ok(()))?;
        entry.inspect(|it| self.broadcast(owner, it));
        Ok(())
    }

    pub fn new_owner(&mut self, directory: Directory) -> usize {
        let (controller, past) = (Controller::new(self.now), Vec::new());
        self.owners.push(Owner { directory, controller, is_deposed: false, is_dead: false, past });
        self.newest()
    }

    /// Another member takes over, from the group's snapshot.
    pub fn depose(&mut self, owner: usize) -> usize {
        self.owners[owner].is_deposed = true;
        let next = self.new_owner(decode(&encode(&self.owners[owner].directory)).unwrap());
        self.owners[next].past = self.owners[owner].past.clone();
        next
    }

    pub fn survey(&mut self, hosts: &[usize], promise: Option<Generation>) -> Adoption {
        let answers = hosts.iter().filter_map(|it| Some((server(*it), self.ask(*it, promise)?)));
        Adoption { answers: answers.collect(), ..Adoption::default() }
    }

    pub fn plan(
        &mut self,
        adoption: &Adoption,
        generation: Generation,
    ) -> Result<Plan, CannotAdopt> {
        let Some((source, version)) = adoption.source()? else {
            return adoption.plan_from_files(generation, name("c"), &self.files, &BTreeMap::new());
        };
        let process = self.hosts[index_of(source)].process.as_ref();
        let base = process.and_then(|it| it.copy.record()).ok_or(CannotAdopt::WrongBase)?;
        let plan = adoption.plan(generation, base)?;
        self.oracle.made(plan.record.version(), version);
        Ok(plan)
    }

    pub fn begin_directory(&mut self, plan: &Plan) -> usize {
        let group = plan.record.directory_group();
        let roster = plan.record.description().groups[&group].roster.clone();
        self.agreed.insert(group, roster);
        self.new_owner(Directory::new(plan.record.clone()))
    }

    /// The whole command, among these servers.
    pub fn adopt_among(&mut self, hosts: &[usize], orders: Adoption) -> Result<Plan, CannotAdopt> {
        let look = Adoption { answers: self.survey(hosts, None).answers, ..orders };
        let generation = look.next_generation(self.draw());
        self.plan(&look, generation)?;
        let adoption = Adoption { answers: self.survey(hosts, Some(generation)).answers, ..look };
        let plan = self.plan(&adoption, generation)?;
        if plan.assurance <= Assurance::Minority || adoption.pick.is_some() {
            self.oracle.excuse(plan.record.version());
        }
        for (server, answer) in &adoption.answers {
            self.deliver(index_of(server), &plan.offer(answer));
        }
        self.begin_directory(&plan);
        Ok(plan)
    }

    pub fn adopt(&mut self, absent: &[usize], gone: &[usize]) -> Result<Plan, CannotAdopt> {
        let [absent, gone] = [absent, gone].map(|it| it.iter().map(|it| server(*it)).collect());
        self.adopt_among(&self.running(), Adoption { absent, gone, ..Adoption::default() })
    }

    pub fn newest(&self) -> usize {
        self.owners.len() - 1
    }

    pub fn record(&self) -> Arc<Record> {
        self.owners[self.newest()].directory.record().clone()
    }

    /// Edits what `show` prints now, at the newest owner.
    pub fn apply(&mut self, items: impl IntoIterator<Item = Item>) -> Result<(), Refusal> {
        let edit = Edit { based_on: Some(self.record().version()), items: described(items) };
        self.apply_at(self.newest(), &edit)
    }

    /// The newest owner and these servers talk, for longer than it takes to count the others as silent.
    pub fn settle_among(&mut self, hosts: &[usize]) {
        for _ in 0..16 {
            self.wait(REPORT_EVERY);
            hosts.iter().for_each(|it| self.exchange(self.newest(), *it));
            hosts.iter().for_each(|it| self.obey(*it));
            self.move_groups();
            self.poll(self.newest());
        }
    }

    pub fn settle(&mut self) {
        self.settle_among(&self.running());
    }

    pub fn wait(&mut self, span: Duration) {
        self.now = self.now + span;
    }

    pub fn trouble(&self) -> Option<Trouble> {
        let owner = &self.owners[self.newest()];
        owner.controller.trouble(self.now, &owner.directory)
    }

    pub fn may_act(&mut self) -> bool {
        let owner = self.owners.last_mut().unwrap();
        owner.controller.may_act_on(&owner.directory)
    }

    pub fn can_publish(&self) -> bool {
        let owner = &self.owners[self.newest()];
        owner.controller.can_publish(self.now, &owner.directory)
    }

    /// The servers that this one's groups count when they restart.
    pub fn fleet_at(&self, host: usize) -> Vec<usize> {
        let fleet = self.copy(host).record().unwrap().fleet_for(&server(host));
        Vec::from_iter(BTreeSet::from_iter(fleet.servers.keys().map(index_of)))
    }
}
