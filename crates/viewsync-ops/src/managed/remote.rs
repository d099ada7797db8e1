//! A managed fleet as a command sees it: finding its controller, asking for a change, and waiting for that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout_at};
use viewsync::directory::{Answer, Key, Offer, Record, Stage, Summary, Version};
use viewsync::{Fleet, Name, toml};

use crate::client::Client;
use crate::client::directory::{Command, Outcome, Port, Request, Shown};
use crate::error::Error;
use crate::record_files::{fleet_of, new_groups};
use crate::words::few;

/// How long a change waits for a controller. A new one takes a few seconds to hear from every server.
pub const PATIENCE: Duration = Duration::from_secs(15);
/// How many of a file's servers are asked whether the fleet is managed.
const MOST_TRIED: usize = 8;
/// Once one of them has said no, the others get this long to differ. That one may have an empty disk.
const GRACE: Duration = Duration::from_millis(250);
const SHORTEST_REST: Duration = Duration::from_millis(5);
const LONGEST_REST: Duration = Duration::from_millis(200);
/// How long a creation waits for servers off the roster to know of it, so that clients can use any.
const SPREADS_WITHIN: Duration = Duration::from_secs(2);

/// A fleet that keeps its own description.
pub struct ManagedFleet {
    /// It has the caller's own certificates and token.
    client: Client,
    /// Where to ask for a newer copy, if the directory is no longer where this one says.
    sources: Vec<Port>,
    record: Arc<Record>,
    controller: Option<(Port, Summary)>,
}

impl ManagedFleet {
    /// A client for the fleet that this file leads to: the record's if that is managed, and otherwise the file's own.
    pub async fn reach(
        file: &Path,
        seeds: &[String],
        timeout: Duration,
    ) -> Result<(Client, Option<ManagedFleet>), Error> {
        let fleet = if seeds.is_empty() { Fleet::load(file) } else { Fleet::load_local(file) };
        let client = Client::new(fleet?, timeout)?.with_seeds(seeds);
        match ManagedFleet::find(&client, seeds).await {
            Some(fleet) => Ok((fleet.client()?, Some(fleet))),
            None if seeds.is_empty() => Ok((client, None)),
            None => Err(ManagedFleet::why_not_found(&client, seeds).await),
        }
    }

    /// Asks the `seeds`, which are any servers' operator ports, or else a few of the client's own servers.
    /// Gives `None` if none that answers has a record, as in a fleet that has never been adopted.
    pub async fn find(client: &Client, seeds: &[String]) -> Option<ManagedFleet> {
        let mut fleet = ManagedFleet::copied(client, seeds).await?;
        fleet.refresh().await;
        Some(fleet)
    }

    /// The same, from one server's copy, without a word to the controller.
    pub(super) async fn copied(client: &Client, seeds: &[String]) -> Option<ManagedFleet> {
        let listed = client.fleet().servers().iter().filter_map(|it| it.http.as_ref());
        let addresses =
            if seeds.is_empty() { Vec::from_iter(listed) } else { seeds.iter().collect() };
        let all = Vec::from_iter(
            addresses.into_iter().map(|it| Port { address: it.clone(), server: None }),
        );
        let mut sources =
            Vec::from_iter(all.iter().step_by(all.len().div_ceil(MOST_TRIED).max(1)).cloned());
        let mut found = first_copy(client, &sources).await;
        if found.is_err() && sources.len() < all.len() {
            found = first_copy(client, &all).await;
        }
        let source = found.ok()??;
        let record: Option<Record> = client.ask_port(&source, Request::Fetch).await.ok()?;
        sources.push(source);
        Some(ManagedFleet { sources, ..ManagedFleet::at(client.clone(), record?.into()) })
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
        ManagedFleet { client, sources: Vec::new(), record, controller: None }
    }

    /// The newest copy at this one's directory and at a few other servers, since the directory may have moved.
    pub(super) async fn newest_copy(client: Client, record: Arc<Record>) -> Arc<Record> {
        let others = fastrand::choose_multiple(record.description().servers.keys(), MOST_TRIED);
        let sources = others.into_iter().filter_map(|it| Port::of(&record, it)).collect();
        let mut fleet = ManagedFleet { sources, ..ManagedFleet::at(client, record) };
        fleet.find_newer_copy().await;
        fleet.record
    }

    /// The controller's record at the latest look or, if it did not answer, the newest copy that was found.
    pub fn record(&self) -> &Arc<Record> {
        &self.record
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

    /// A client for the servers and groups of the record. Parked servers are left out, as they are from restarts.
    pub fn client(&self) -> Result<Client, Error> {
        let fleet = fleet_of(self.client.fleet(), &self.record.counted_fleet())
            .map_err(Error::Directory)?;
        let mut client = self.client.with_fleet(fleet);
        client.is_by_record = true;
        let is_sure = self.summary().is_some_and(|it| it.can_publish) && !self.record.is_in_doubt();
        Ok(if is_sure { client.with_record(self.record.clone()) } else { client })
    }

    /// Gives these servers the record, unless they have it. One that fails to take it is offered it again by the controller.
    pub async fn lend_record(&self, servers: impl IntoIterator<Item = &Name>) {
        let ports = servers.into_iter().filter_map(|it| Port::of(&self.record, it));
        let offers = ports.map(|it| (it, Request::Take(Offer::lending(self.record.clone()))));
        self.client.ask_ports::<()>(offers).join_all().await;
    }

    /// Looks once.
    pub async fn refresh(&mut self) {
        let known = self.controller.take().map(|(port, _)| port);
        if known.is_some() && self.show(Vec::from_iter(known)).await {
            return;
        }
        while !self.show(Port::of_directory(&self.record)).await && self.find_newer_copy().await {}
    }

    async fn show(&mut self, ports: Vec<Port>) -> bool {
        let requests = ports.into_iter().map(|it| (it, Request::Show(self.record.version())));
        let mut asking = self.client.ask_ports::<Shown>(requests);
        while let Some(reply) = asking.join_next().await {
            if let Ok((port, Ok(Shown { record, summary }))) = reply {
                self.record = record.map_or(self.record.clone(), Arc::new);
                self.controller = Some((port, summary));
                return true;
            }
        }
        false
    }

    async fn find_newer_copy(&mut self) -> bool {
        let ports = Port::of_directory(&self.record).into_iter().chain(self.sources.clone());
        let ports = BTreeMap::from_iter(ports.map(|it| (it.address.clone(), it))).into_values();
        let looks = self.client.ask_ports::<Answer>(ports.map(|it| (it, Request::Look(None))));
        let copies = looks
            .join_all()
            .await
            .into_iter()
            .filter_map(|(port, it)| Some((it.ok()?.version?, port)));
        let Some((_, port)) = copies.max().filter(|(it, _)| *it > self.record.version()) else {
            return false;
        };
        let fetched = self.client.ask_port::<Option<Record>>(&port, Request::Fetch).await;
        let newer = fetched.ok().flatten().filter(|it| it.version() > self.record.version());
        newer.map(|it| self.record = it.into()).is_some()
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

    /// Returns once a version that has the change is published.
    pub async fn change(&mut self, command: Command) -> Result<Version, Error> {
        let (deadline, mut is_unsure) = (Instant::now() + PATIENCE, false);
        let version = loop {
            if self.controller.is_none() {
                self.refresh().await;
            }
            let mut why = self.why_down();
            // An entry that cannot be published now would take effect when nobody expects it.
            if let Some((port, summary)) = self.controller.take() {
                if summary.can_publish || summary.trouble.is_some() {
                    match self.client.ask_port(&port, Request::Change(command.clone())).await {
                        Ok(Outcome::Done(version)) => {
                            self.controller = Some((port, summary));
                            break version;
                        }
                        Ok(Outcome::Refused(why)) => return Err(Error::Directory(why)),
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
                return Err(Error::Directory(why + doubt));
            }
            sleep(LONGEST_REST).await;
        };
        let is_published = |it: &ManagedFleet, summary: &Summary| {
            it.record.extends(version) && summary.published >= Some(version.count)
        };
        match self.wait_until(PATIENCE, is_published).await {
            true => Ok(version),
            false => Err(Error::Directory(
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
            problems if !problems.is_empty() => return Err(Error::Directory(problems)),
            _ => self.wait_until(SPREADS_WITHIN, |_, it| it.have_followed(version)).await,
        };
        Ok(())
    }

    /// What to say of a group that has been created, and has not been seen running.
    pub fn why_not_started(&self, group: &Name) -> String {
        let Some(summary) = self.summary() else {
            return format!("{group} has not been seen to start, and {}", self.why_down());
        };
        if let Some(server) = summary.failed.get(group) {
            return format!(
                "{group} has not been seen to start, and {server} has restarted since its creation. \
                 Unless it comes back by itself, remove it, and create it again"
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
        let deadline = Instant::now() + PATIENCE;
        // A group that was just starting may have files that the first tombstone does not name.
        loop {
            self.change(Command::Remove(group.clone(), mark)).await?;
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

/// The first of these that has a copy. It is an error if none answers at all.
async fn first_copy(client: &Client, ports: &[Port]) -> Result<Option<Port>, ()> {
    let mut looks =
        client.ask_ports::<Answer>(ports.iter().map(|it| (it.clone(), Request::Look(None))));
    let mut deadline = None;
    loop {
        let next = match deadline {
            Some(deadline) => timeout_at(deadline, looks.join_next()).await.ok().flatten(),
            None => looks.join_next().await,
        };
        match next {
            Some(Ok((port, Ok(answer)))) if answer.version.is_some() => return Ok(Some(port)),
            Some(Ok((_, Err(crate::RequestError::Unreachable(_))))) => {}
            Some(_) => _ = deadline.get_or_insert(Instant::now() + GRACE),
            None => return deadline.map(|_| None).ok_or(()),
        }
    }
}
