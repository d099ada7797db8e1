//! Giving a running fleet a directory, or replacing the one that it has (D3).

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use viewsync::Name;
use viewsync::directory::{
    Adoption, Answer, Assurance, Generation, Key, Plan, Record, Summary, is_directory_group,
};

use super::remote::{ManagedFleet, PATIENCE};
use crate::client::directory::Request;
use crate::client::{Client, RequestError};
use crate::error::Error;
use crate::record_files::{describe, fleet_of};
use crate::words::few;

/// Each request has the whole description, which is megabytes in a large fleet.
const COMPARED_AT_ONCE: usize = 64;
/// Every server has to find the new controller, and to answer it several times.
const PATIENCE_PER_SERVER: Duration = Duration::from_millis(100);

/// An adoption that has been planned, and has changed nothing yet.
pub struct Proposal {
    client: Client,
    adoption: Adoption,
    plan: Plan,
}

impl Proposal {
    /// Asks every server, and promises nothing.
    pub async fn new(client: Client, adoption: Adoption) -> Result<Proposal, Error> {
        Proposal::make(client, adoption).await.map_err(plain)
    }

    /// Returns once the new directory has published.
    pub async fn carry_out(self) -> Result<ManagedFleet, Error> {
        self.adopt().await.map_err(plain)
    }

    async fn make(mut client: Client, mut adoption: Adoption) -> anyhow::Result<Proposal> {
        adoption.answers = look(&client, None).await?;
        // The newest copy may have more servers, and parked ones are asked too.
        if let Some(record) = base(&client, &adoption).await? {
            let fleet = fleet_of(client.fleet(), record.description());
            client = client.with_fleet(fleet.map_err(anyhow::Error::msg)?);
            adoption.answers = look(&client, None).await?;
        }
        let plan = plan(&client, &adoption, adoption.next_generation(fastrand::u64(..))).await?;
        Ok(Proposal { client, adoption, plan })
    }

    async fn adopt(self) -> anyhow::Result<ManagedFleet> {
        let Proposal { client, mut adoption, plan: shown } = self;
        let (generation, again) =
            (shown.record.version().generation, "the adoption was cut short, so run `adopt` again");
        adoption.answers = look(&client, Some(generation)).await.context(again)?;
        let plan = plan(&client, &adoption, generation).await.context(again)?;
        ensure!(plan.assurance >= shown.assurance, "fewer copies answered this time: {again}");
        let mut fleet = ManagedFleet::at(client.clone(), plan.record.clone());
        fleet.bear_witness();
        let offers = adoption
            .answers
            .iter()
            .map(|(it, answer)| (it.clone(), Request::Take(plan.offer(answer))));
        all_agree(client.ask_directories(offers).await).context(again)?;
        let starts = plan.record.directory_servers().into_iter().map(|it| (it, Request::Start));
        all_agree(client.ask_directories(starts).await).context(again)?;

        let has_settled = |it: &ManagedFleet, summary: &Summary| {
            let is_down = |key: &Key| match key {
                Key::Server(server) => !adoption.answers.contains_key(server),
                Key::Group(group) => summary.stopped.contains(group),
                Key::Setting(_) => false,
            };
            it.is_published()
                && (!it.record().is_in_doubt() || it.roll_call_waits_only_for(is_down))
        };
        fleet
            .wait_until(PATIENCE + PATIENCE_PER_SERVER * adoption.answers.len() as u32, has_settled)
            .await;
        ensure!(
            fleet.is_published(),
            "the directory has started, and has yet to publish: see `viewsync status`"
        );
        Ok(fleet)
    }
}

/// What the operator is to be told first.
impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.plan.assurance {
            Assurance::FromFiles if self.adoption.remains.is_some() => {
                "No server that answers has a record as new as this file, so it is rebuilt from the file. \
                 Whatever was changed after that was saved is lost."
            }
            Assurance::FromFiles => {
                "The fleet's record is made from this file, which must have every server and group. \
                 Afterwards only `apply` changes the fleet, and there is no way back."
            }
            Assurance::Quorum => {
                "The record is taken from the servers' copies. No published edit is lost."
            }
            Assurance::BareMajority => {
                "The record is taken from the copies of a bare majority, so one old disk could hide an edit."
            }
            Assurance::Minority => {
                "No majority has a copy of the record, so edits may be lost. Erase the named servers \
                 before they start again."
            }
        })?;
        let is_short = !self.adoption.absent.is_empty() || !self.adoption.gone.is_empty();
        if self.plan.record.is_in_doubt()
            && (is_short || self.plan.assurance != Assurance::FromFiles)
        {
            f.write_str(
                "\nA roll call then waits for every server that is not named as gone, and for every group. It rests on your word:\n\
                 - The gone will be erased before they start again.\n\
                 - Every server that can still run is known to this file, its .roll file, or a server that answers.\n\
                 - If you then `create` a group, no earlier sale of its keys counts.",
            )?;
        }
        write!(f, "\nThe directory will run on {}.", few(self.plan.record.directory_servers(), 5))
    }
}

fn plain(error: anyhow::Error) -> Error {
    Error::Directory(format!("{error:#}"))
}

/// A server that refuses is running, so it cannot be passed over as silent.
async fn look(
    client: &Client,
    promise: Option<Generation>,
) -> anyhow::Result<BTreeMap<Name, Answer>> {
    let requests =
        client.fleet().servers().iter().map(|it| (it.name.clone(), Request::Look(promise)));
    let mut answers = BTreeMap::new();
    for (server, reply) in client.ask_directories(requests).await {
        match reply {
            Ok(answer) => _ = answers.insert(server, answer),
            Err(RequestError::Refused(why)) if why.starts_with("GET /") => {
                bail!("{server} cannot be adopted: upgrade it first")
            }
            Err(RequestError::Refused(why)) if !why.ends_with("is at its address") => {
                bail!("{server} cannot be adopted: {why}")
            }
            Err(_) => {}
        }
    }
    Ok(answers)
}

fn all_agree(replies: BTreeMap<Name, Result<(), RequestError>>) -> anyhow::Result<()> {
    replies.into_iter().try_for_each(|(server, it)| it.map_err(|why| anyhow!("{server}: {why}")))
}

async fn base(client: &Client, adoption: &Adoption) -> anyhow::Result<Option<Record>> {
    let Some((server, _)) = adoption.source()? else { return Ok(None) };
    let mut replies = client.ask_directories([(server.clone(), Request::Fetch)]).await;
    replies.remove(server).context("it was not asked")?.with_context(|| server.clone())
}

async fn plan(
    client: &Client,
    adoption: &Adoption,
    generation: Generation,
) -> anyhow::Result<Plan> {
    if let Some(record) = base(client, adoption).await? {
        return Ok(adoption.plan(generation, &record)?);
    }
    let (files, cluster) = (describe(client.fleet()), client.fleet().cluster().clone());
    // The file may be one that `show` printed, before every disk was lost.
    if let Some(group) = files.groups.keys().find(|it| is_directory_group(it)) {
        bail!(
            "no server has the record that this file came from: take [groups.\"{group}\"] out of every file"
        );
    }
    if let Some((server, _)) = files.servers.iter().find(|(_, it)| it.http.is_none()) {
        bail!("{server} has no `http` address, which every server of a managed fleet needs");
    }
    let plan = adoption.plan_from_files(generation, cluster.clone(), &files, &BTreeMap::new())?;
    // No group need be running, and the roll call finds whatever servers have.
    if adoption.remains.is_some() {
        return Ok(plan);
    }
    for some in Vec::from_iter(adoption.answers.keys()).chunks(COMPARED_AT_ONCE) {
        let requests = some.iter().map(|&it| (it.clone(), Request::Compare(files.clone())));
        all_agree(client.ask_directories(requests).await)?;
    }
    Ok(adoption.plan_from_files(generation, cluster, &files, &holders(client).await?)?)
}

/// The servers that each group is on, or has left files at. Only a running group shows that there are no others.
async fn holders(client: &Client) -> anyhow::Result<BTreeMap<Name, BTreeSet<Name>>> {
    let (fleet, survey) = (client.fleet(), client.survey().await);
    if let Some(group) = survey.groups().into_iter().find(|it| fleet.group(it).is_none()) {
        bail!("servers have group {group}, and this file does not: put it back, or remove it");
    }
    let holders_of = |group: &Name| {
        let [view] = survey.primaries(group)[..] else {
            bail!(
                "{group} is not running: start it or, if it never has run, take it out of every file"
            );
        };
        let servers = view.configuration.roster.iter().chain(survey.remembering(group));
        Ok((group.clone(), servers.cloned().collect()))
    };
    fleet.groups().iter().map(|it| holders_of(&it.name)).collect()
}
