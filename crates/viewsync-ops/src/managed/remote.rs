//! A managed fleet as a command sees it: finding its controller, asking for a change, and waiting for that.

mod learning;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use viewsync::directory::{
    Answer, Certainty, Key, Offer, Record, Seen, ServerEntry, Stage, Summary, Version,
};
use viewsync::{Fleet, Name, toml};

use self::learning::{Goal, Learned, learn, show};
use crate::client::directory::{Command, Outcome, Port, Request};
use crate::client::{Client, RequestError};
use crate::error::Error;
use crate::output::print_error;
use crate::record_files::{fleet_of, new_groups};
use crate::roll_file::RollFile;
use crate::words::few;

/// How long a change waits for a controller. A new one takes a few seconds to hear from every server.
pub const PATIENCE: Duration = Duration::from_secs(15);
const RECORD_IS_LOST: &str = "no server that answers has the record that this file was saved from: start those that \
    have it or, if it is lost, run `viewsync recover`. To begin a new fleet, delete the `# for recover` lines";
const PARKED_ANSWER_IN: Duration = Duration::from_millis(500);
const SHORTEST_REST: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_millis(200);
/// How long a creation waits for servers off the roster to know of it, so that clients can use any.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);

/// A fleet that keeps its own description.
pub struct ManagedFleet {
    /// It has the caller's own certificates and token.
    client: Client,
    seeds: Vec<Port>,
    /// What the caller's file shows.
    seen: Seen,
    record: Arc<Record>,
    controller: Option<(Port, Summary)>,
    /// What the servers said when the record was first sought.
    answers: BTreeMap<Name, Answer>,
}

fn ports_of(seeds: &[String]) -> Vec<Port> {
    seeds.iter().map(|it| Port { address: it.clone(), server: None }).collect()
}

impl ManagedFleet {
    /// A client for the fleet that this file leads to: the record's if some server has one, and otherwise the file's own.
    /// It fails if that record is [behind](Certainty::Behind) the file, or if the file was saved from one that is lost.
    pub async fn reach(
        file: &Path,
        seeds: &[String],
        timeout: Duration,
    ) -> Result<(Client, Option<ManagedFleet>), Error> {
        let (client, managed, is_lost) = ManagedFleet::seek(file, seeds, timeout).await?;
        managed.iter().try_for_each(ManagedFleet::check_not_behind)?;
        match is_lost {
            true => Err(Error::Directory(RECORD_IS_LOST.into())),
            false => Ok((client, managed)),
        }
    }

    /// The same with any record, for a command that only looks.
    pub async fn glance(
        file: &Path,
        seeds: &[String],
        timeout: Duration,
    ) -> Result<(Client, Option<ManagedFleet>), Error> {
        ManagedFleet::seek(file, seeds, timeout).await.map(|(client, fleet, _)| (client, fleet))
    }

    /// It also says whether servers answer with no record, although the file was saved from one.
    async fn seek(
        file: &Path,
        seeds: &[String],
        timeout: Duration,
    ) -> Result<(Client, Option<ManagedFleet>, bool), Error> {
        let fleet = if seeds.is_empty() { Fleet::load(file) } else { Fleet::load_local(file) };
        let mut client = Client::new(fleet?, timeout)?.with_seeds(seeds);
        let roll = RollFile::beside(file);
        let seen = roll.seen()?;
        let mut learned = learn(&client, &ports_of(seeds), None, Goal::Certainty(&seen)).await;
        if let Some(Port { address, .. }) = &learned.stranger {
            return Err(Error::Directory(format!(
                "{} leads to a fleet of this name at {address}, which does not have all this file's servers. If you \
                 mean another fleet, rename the fleet file, or move the .roll file away. If you mean that one, \
                 give `--seed {address}`",
                roll.path().display()
            )));
        }
        let silent = std::mem::take(&mut learned.silent);
        let is_lost = seen.has_remains && !learned.answers.is_empty();
        let (has_noted_a_record, noted) =
            (seen.noted.generation.is_some(), seen.noted.servers.clone());
        client.roll = Some(roll);
        match ManagedFleet::of(&client, seeds, seen, learned) {
            Some(fleet) => {
                // A command that only looks need not have a folder that it can write.
                let _ = fleet.note_its_servers();
                Ok((fleet.client()?.having_missed(silent), Some(fleet), false))
            }
            None if seeds.is_empty() => {
                (client.found_no_record, client.has_noted_a_record) = (true, has_noted_a_record);
                client.lost = Arc::new(noted.into_keys().collect());
                Ok((client.having_missed(silent), None, is_lost))
            }
            None => Err(ManagedFleet::why_not_found(&client, seeds).await),
        }
    }

    /// Asks the `seeds`, which are any servers' operator ports, or else the client's own servers.
    /// Gives `None` if none that answers has a record, as in a fleet that has never been adopted.
    pub async fn find(client: &Client, seeds: &[String]) -> Option<ManagedFleet> {
        let seen = Seen::default();
        let learned = learn(client, &ports_of(seeds), None, Goal::Certainty(&seen)).await;
        ManagedFleet::of(client, seeds, seen, learned)
    }

    /// One server's copy, without a word to the controller.
    pub(super) async fn copied(client: &Client, seeds: &[String]) -> Option<ManagedFleet> {
        let learned = learn(client, &ports_of(seeds), None, Goal::AnyCopy).await;
        ManagedFleet::of(client, seeds, Seen::default(), learned)
    }

    fn of(client: &Client, seeds: &[String], seen: Seen, learned: Learned) -> Option<ManagedFleet> {
        let Learned { record, controller, answers, .. } = learned;
        let (client, seeds) = (client.clone(), ports_of(seeds));
        Some(ManagedFleet { client, seeds, seen, record: record?, controller, answers })
    }

    /// What to say when [`ManagedFleet::find`] has found nothing.
    pub async fn why_not_found(client: &Client, seeds: &[String]) -> Error {
        let listed = client.fleet().servers().iter().find_map(|it| it.http.as_ref());
        let address = seeds.first().or(listed).cloned().unwrap_or_default();
        let port = Port { address, server: None };
        Error::Directory(match client.ask_port::<Answer>(&port, Request::Look(None)).await {
            Ok(_) => "this fleet is not managed: run `viewsync adopt`".into(),
            Err(why) => {
                format!("no server has shown a managed fleet's record ({}: {why})", port.address)
            }
        })
    }

    /// For a caller that has a record already. The controller has yet to be asked.
    pub fn at(client: Client, record: Arc<Record>) -> ManagedFleet {
        let (seeds, seen, answers) = Default::default();
        ManagedFleet { client, seeds, seen, record, controller: None, answers }
    }

    /// The newest copy at this one's directory and at a few other servers, since the directory may have moved.
    pub(super) async fn newest_copy(client: Client, record: Arc<Record>) -> Arc<Record> {
        learn(&client, &[], Some(record.clone()), Goal::NewerCopy).await.record.unwrap_or(record)
    }

    /// The controller's record at the latest look or, if it did not answer, the newest copy that was found.
    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    /// How far [`ManagedFleet::record`] can be trusted.
    pub fn certainty(&self) -> Certainty {
        let is_vouched_for = self.summary().is_some_and(|it| it.can_publish);
        Certainty::of(&self.record, is_vouched_for, &self.answers, &self.seen)
    }

    /// Fails if the record is fit only to be looked at.
    pub fn check_not_behind(&self) -> Result<(), Error> {
        match self.certainty() {
            Certainty::Behind(why) => Err(Error::Directory(why.to_string())),
            Certainty::Sure | Certainty::Copy(_) => Ok(()),
        }
    }

    /// Whether the caller's file was saved later than any copy that answers, and those are no quorum.
    pub fn is_older_than_the_file(&self) -> bool {
        let is_behind = matches!(self.certainty(), Certainty::Behind(_));
        let is_vouched_for = self.summary().is_some_and(|it| it.can_publish);
        let alone = Certainty::of(&self.record, false, &self.answers, &Seen::default());
        let is_older = Some(self.record.version()) < self.seen.version;
        is_behind && is_older && !is_vouched_for && !alone.has_every_edit()
    }

    /// The groups of the caller's file whose creation the record may have missed.
    pub fn groups_missed(&self) -> Vec<Name> {
        let may_miss = !self.certainty().has_every_edit();
        self.seen.groups_beyond(&self.record).filter(|_| may_miss).cloned().collect()
    }

    /// What the controller said at the latest look, if it answered.
    pub fn summary(&self) -> Option<&Summary> {
        self.controller.as_ref().map(|(_, summary)| summary)
    }

    /// Whether the controller is taking edits, and has published them all.
    pub fn is_published(&self) -> bool {
        self.summary()
            .is_some_and(|it| it.can_publish && it.published == Some(self.record.version().count))
    }

    /// Whether the record is in doubt, and its roll call waits for some such servers and groups, and no others.
    pub fn roll_call_waits_only_for(&self, is_such: impl Fn(&Key) -> bool) -> bool {
        let awaited = self.summary().and_then(|it| it.roll_call.as_ref());
        awaited.is_some_and(|it| !it.is_empty() && it.keys().all(is_such))
    }

    /// A client for the servers and groups of the record. Parked servers are left out, as they are from restarts,
    /// unless it may have missed their return.
    pub fn client(&self) -> Result<Client, Error> {
        let certainty = self.certainty();
        let fleet = match certainty.has_every_edit() {
            true => fleet_of(self.client.fleet(), &self.record.counted_fleet()),
            false => fleet_of(self.client.fleet(), self.record.description()),
        };
        let mut client = self.client.with_fleet(fleet.map_err(Error::Directory)?);
        client.is_by_record = true;
        let lost = self.record.unlisted().chain(self.seen.noted.beyond(&self.record));
        let lost = lost.filter(|it| !certainty.has_every_edit() && !self.record.is_gone(it));
        client.lost = Arc::new(lost.cloned().collect());
        let is_sure = certainty == Certainty::Sure;
        Ok(if is_sure { client.with_record(self.record.clone()) } else { client })
    }

    /// Gives the record to each of these servers whose copy is older. Returns those, and whether each has taken it.
    pub async fn lend_record(
        &self,
        servers: impl IntoIterator<Item = &Name>,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        let ports = servers.into_iter().filter_map(|it| Port::of(&self.record, it));
        let looks = self.client.ask_ports::<Answer>(ports.map(|it| (it, Request::Look(None))));
        let mut behind = looks.join_all().await;
        behind.retain(|(_, it)| {
            !it.as_ref().is_ok_and(|it| it.version >= Some(self.record.version()))
        });
        let offer = Request::Take(Offer::lending(self.record.clone()));
        let offers = self.client.ask_ports(behind.into_iter().map(|(it, _)| (it, offer.clone())));
        offers.join_all().await.into_iter().filter_map(|(at, it)| Some((at.server?, it))).collect()
    }

    /// The parked servers that answer at once. Most are dead, so it does not wait for them.
    pub async fn parked_yet_running(&self) -> BTreeSet<Name> {
        let parked =
            self.record.description().servers.keys().filter(|it| self.record.is_parked(it));
        let looks =
            parked.filter_map(|it| Some((Port::of(&self.record, it)?, Request::Look(None))));
        let (mut looks, mut running) = (self.client.ask_ports::<Answer>(looks), BTreeSet::new());
        let deadline = Instant::now() + PARKED_ANSWER_IN;
        while let Ok(Some(Ok((port, answer)))) = timeout_at(deadline, looks.join_next()).await {
            running.extend(port.server.filter(|_| answer.is_ok()));
        }
        running
    }

    /// Looks once.
    pub async fn refresh(&mut self) {
        if let Some((port, _)) = self.controller.take()
            && let Some((record, summary)) = show(&self.client, &port, self.record.clone()).await
        {
            (self.record, self.controller) = (record, Some((port, summary)));
            return;
        }
        let known = Some(self.record.clone());
        let learned = learn(&self.client, &self.seeds, known, Goal::Controller).await;
        self.record = learned.record.unwrap_or(self.record.clone());
        self.controller = learned.controller;
    }

    /// Looks until the controller shows that this is so, or the time is up. Returns which.
    pub async fn wait_until(
        &mut self,
        within: Duration,
        mut test: impl FnMut(&ManagedFleet, &Summary) -> bool,
    ) -> bool {
        let (deadline, mut rest) = (Instant::now() + within, SHORTEST_REST);
        loop {
            self.refresh().await;
            let is_so = self.summary().is_some_and(|it| test(self, it));
            if is_so || Instant::now() >= deadline {
                return is_so;
            }
            sleep(rest).await;
            rest = LONGEST_REST.min(rest * 3 / 2);
        }
    }

    /// What to say when the controller does not answer.
    pub fn why_down(&self) -> String {
        format!(
            "the directory is not running on {}: start those servers, or replace it with `viewsync adopt`",
            few(self.record.directory_servers(), 5)
        )
    }

    fn note_its_servers(&self) -> std::io::Result<()> {
        self.client.roll.as_ref().map_or(Ok(()), |it| it.note(&self.record))
    }

    /// Makes sure that a recovery with the caller's file will know of this record's servers, or says that it will not (D11).
    pub(super) fn bear_witness(&mut self) {
        let Err(error) = self.note_its_servers() else { return };
        let Some(roll) = self.client.roll.take() else { return };
        if !roll.file_shows(&self.record) {
            let path = roll.path();
            print_error(format!(
                "warning: cannot write {}: {error}. `recover` needs to know what your fleet file lacks, \
                 so keep a file from `viewsync show`.",
                path.display()
            ));
        }
    }

    /// Returns once the record lists this server again, or has retired it.
    pub(super) async fn take_back(
        &mut self,
        server: &Name,
        entry: &ServerEntry,
    ) -> Result<(), Error> {
        while self.record.lacks(server) {
            self.change(Command::TakeBack(server.clone(), entry.clone())).await?;
        }
        Ok(())
    }

    /// Returns once a version that has the change is published.
    pub async fn change(&mut self, command: Command) -> Result<Version, Error> {
        let (deadline, mut is_unsure) = (Instant::now() + PATIENCE, false);
        let version = loop {
            if self.controller.is_none() {
                self.refresh().await;
            }
            self.bear_witness();
            let mut why = self.why_down();
            // An entry that cannot be published now would take effect when nobody expects it.
            if let Some((port, summary)) = self.controller.take() {
                if summary.can_publish || summary.trouble.is_some() {
                    match self.client.ask_port(&port, Request::Change(command.clone())).await {
                        Ok(Outcome::Done(version)) => {
                            self.controller = Some((port, summary));
                            break version;
                        }
                        Ok(Outcome::Refused(why)) => {
                            return Err(Error::Directory(why).in_doubt_if(is_unsure));
                        }
                        Ok(Outcome::NotYet(reason)) => why = reason,
                        Err(error) => {
                            (is_unsure, why) = (true, format!("{}: {error}", port.address))
                        }
                    }
                } else {
                    why = format!(
                        "most servers are not reporting ({}): start them or, if they are gone, run `viewsync adopt`",
                        few(&summary.silent, 5)
                    );
                }
            }
            if Instant::now() >= deadline {
                let doubt = if is_unsure { ". The change may have been made" } else { "" };
                return Err(Error::Directory(why + doubt).in_doubt_if(is_unsure));
            }
            sleep(LONGEST_REST).await;
        };
        let is_published = |it: &ManagedFleet, summary: &Summary| {
            it.record.extends(version) && summary.published >= Some(version.count)
        };
        let is_published = self.wait_until(PATIENCE, is_published).await;
        self.bear_witness();
        match is_published {
            true => Ok(version),
            false => Err(Error::InDoubt(
                "the change is made, but is not known to have reached most servers: see `viewsync status`".into(),
            )),
        }
    }

    /// Creates groups, from their tables in a fleet file, and returns once they have started. Each needs every server
    /// of its roster to be running, and its application there to join. After `within`, it may still start.
    pub async fn create_groups(
        &mut self,
        tables: toml::Table,
        within: Duration,
    ) -> Result<(), Error> {
        self.refresh().await;
        let groups =
            new_groups(self.client.fleet(), &self.record, tables).map_err(Error::Directory)?;
        let (names, mark) = (Vec::from_iter(groups.keys().cloned()), fastrand::u64(1..));
        let version = self.change(Command::Create(groups, mark)).await?;
        let has_ended = |it: &ManagedFleet, summary: &Summary| {
            names
                .iter()
                .all(|group| !it.record.is_starting(group) || summary.failed.contains_key(group))
        };
        self.wait_until(within, has_ended).await;
        let problem =
            |group: &Name| match self.record.lives().get(group).filter(|it| it.mark == mark) {
                Some(life) if life.stage == Stage::Started => None,
                Some(_) if self.record.is_starting(group) => Some(self.why_not_started(group)),
                _ => Some(format!("{group} has been removed meanwhile")),
            };
        match few(names.iter().filter_map(problem), 5) {
            problems if !problems.is_empty() => return Err(Error::InDoubt(problems)),
            _ => self.wait_until(SPREADS_WITHIN, |_, it| it.have_followed(version)).await,
        };
        self.await_creation(&names, within).await.map_err(|it| it.in_doubt_if(true))
    }

    /// What to say of a group that has been created, and has not been seen running.
    pub fn why_not_started(&self, group: &Name) -> String {
        let Some(summary) = self.summary() else {
            return format!("{group} has not been seen to start, and {}", self.why_down());
        };
        if let Some(server) = summary.failed.get(group) {
            return format!(
                "{group} has not been seen to start, and {server} has restarted since its creation. \
                 It may have run unseen, so force it, which reports a possible loss. Only if it can have served \
                 nobody, remove it, and create it again"
            );
        }
        let mut reasons = summary
            .waiting
            .iter()
            .filter_map(|(at, it)| Some((at, it.get(&Key::Group(group.clone()))?)));
        let reason =
            reasons.next().map(|(at, why)| format!(" (at {at}: {why})")).unwrap_or_default();
        format!(
            "{group} has yet to start{reason}. It will once it has been joined at every server of its roster"
        )
    }

    /// Removes the group that has this name in [`ManagedFleet::record`], with all its data. Returns the servers
    /// that have yet to delete their files. Its name and keys are free once there are none.
    pub async fn remove_group(&mut self, group: &Name) -> Result<BTreeSet<Name>, Error> {
        self.remove_group_if(group, |_| Ok(())).await
    }

    /// The same, if `check` passes what the record has for the group at the moment of its removal.
    pub async fn remove_group_if(
        &mut self,
        group: &Name,
        check: impl Fn(&Record) -> Result<(), String>,
    ) -> Result<BTreeSet<Name>, Error> {
        let unknown = || Error::Directory(format!("the fleet has no group {group}"));
        let mark = self.record.mark_of(group).ok_or_else(unknown)?;
        let awaited = |it: &ManagedFleet| match it.record.lives().get(group) {
            Some(life) if life.mark == mark => match &life.stage {
                Stage::Removed(awaited) => awaited.clone(),
                _ => BTreeSet::new(),
            },
            _ => BTreeSet::new(),
        };
        let is_over = |it: &ManagedFleet, summary: &Summary| {
            awaited(it)
                .iter()
                .all(|server| summary.silent.contains(server) || it.record.is_parked(server))
        };
        let (deadline, mut may_have_acted) = (Instant::now() + PATIENCE, false);
        // A controller of release 0.4.0 ignores the basis, so the look is as late as it can be.
        self.refresh().await;
        // A group that was just starting may have files that the first tombstone does not name.
        loop {
            if self.record.description().groups.contains_key(group) {
                check(&self.record)
                    .map_err(|it| Error::Directory(it).in_doubt_if(may_have_acted))?;
            }
            let basis = self.record.basis_of(group);
            let removal = Command::Remove(group.clone(), mark, Some(basis.clone()));
            if let Err(error) = self.change(removal).await {
                may_have_acted |= matches!(error, Error::InDoubt(_));
                self.refresh().await;
                if self.record.basis_of(group) == basis || Instant::now() >= deadline {
                    return Err(error.in_doubt_if(may_have_acted));
                }
                continue;
            }
            may_have_acted = true;
            if self.wait_until(SPREADS_WITHIN / 2, is_over).await || Instant::now() >= deadline {
                return Ok(awaited(self));
            }
        }
    }

    /// Bans a stopped server's name for good. It must be on no roster but the directory's own.
    /// If a removal waits for it, the caller must know that it is switched off and `is_erased`.
    pub async fn retire(&mut self, server: &Name, is_erased: bool) -> Result<(), Error> {
        loop {
            self.change(Command::Retire { server: server.clone(), is_erased }).await?;
            if self.record.is_retired(server) {
                let is_gone = |it: &ManagedFleet, _: &Summary| {
                    !it.record.description().servers.contains_key(server) && it.is_published()
                };
                self.wait_until(PATIENCE, is_gone).await;
                return Ok(());
            }
        }
    }
}
