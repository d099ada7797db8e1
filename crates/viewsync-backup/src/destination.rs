//! Getting groups ready for a restore: starting those that are new, and halting them all.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use viewsync::{Cause, Name, Order, Plan, app_table};
use viewsync_engine::{Loader, Piece};
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{
    Client, GroupOverview, Overview, Role, SECOND_LOOK_AFTER, Survey, print_error, start_vetoes,
};
use viewsync_replica::{GroupSettings, OnLoss};

use crate::connection::Connection;
use crate::fetch::Fetch;
use crate::file::share_in;
use crate::layout::{Filling, are_within};

const FORM_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A group that is to be filled.
pub struct Destination {
    pub group: GroupOverview,
    /// The only one, from `HALT` to `RESUME`. The group refuses it once any other has halted or written.
    pub connection: Connection,
    epoch: String,
    /// It served clients until this restore.
    was_open: bool,
    pieces: Option<Vec<Piece>>,
}

pub type Destinations = BTreeMap<Name, Destination>;

/// Changes nothing. Returns the groups that are running, and the plans that would start the others.
pub async fn check(
    client: &Client,
    held: &BTreeMap<Name, Filling>,
) -> anyhow::Result<(Destinations, BTreeMap<Name, Plan>)> {
    let mut new = check_groups(client, &client.survey().await, held)?;
    if !new.is_empty() {
        tokio::time::sleep(SECOND_LOOK_AFTER).await;
        let survey = client.survey().await;
        new = check_groups(client, &survey, held)?;
        let names = Vec::from_iter(new.keys().cloned());
        if let Some((name, why)) =
            start_vetoes(client, &survey, &force(), &[], &names).await.pop_first()
        {
            bail!("first start {name} with `viewsync force`, since {why}");
        }
    }
    let running = Vec::from_iter(held.keys().filter(|it| !new.contains_key(*it)).cloned());
    let running = reach(client, &running).await?;
    for (name, served) in running.iter().filter_map(|(name, it)| Some((name, it.pieces.as_ref()?)))
    {
        let wanted = &held[name].keys.pieces;
        ensure!(
            are_within(served, wanted.iter()) && are_within(wanted, served.iter()),
            "{name} has other pieces than the record says: see `viewsync moves`, and run this again"
        );
    }
    Ok((running, new))
}

/// Or buyers could claim seats that are yet to be restored. If that fails, the groups that were open are opened again.
pub async fn halt(
    client: &Client,
    managed: Option<&ManagedFleet>,
    running: Destinations,
    new: BTreeMap<Name, Plan>,
) -> anyhow::Result<Destinations> {
    if let Some(name) = new.keys().next() {
        ensure!(
            managed.is_none_or(|it| it.certainty().has_every_edit()),
            "nothing was restored, since the record may have lost edits: first start {name} with `viewsync recover`"
        );
    }
    let version = managed.map(|it| it.record().version());
    let mut halted = Destinations::new();
    let outcome = async {
        halt_each(running, &mut halted).await?;
        let names = Vec::from_iter(new.keys().cloned());
        for (name, reply) in client.order_by(version, &client.survey().await, new).await {
            reply.with_context(|| format!("cannot start {name}"))?;
        }
        halt_each(reach(client, &names).await?, &mut halted).await
    };
    let Err(error) = outcome.await else { return Ok(halted) };
    for (name, it) in halted.iter_mut().filter(|(_, it)| it.was_open) {
        if let Err(why) = it.order("RESUME").await {
            print_error(format!("cannot open {name} again: {why:#}"));
        }
    }
    Err(error.context("nothing was restored"))
}

async fn halt_each(groups: Destinations, halted: &mut Destinations) -> anyhow::Result<()> {
    for (name, mut it) in groups {
        it.order("HALT").await.with_context(|| format!("cannot halt {name}"))?;
        halted.insert(name, it);
    }
    Ok(())
}

/// Returns a plan for each group that no server remembers.
fn check_groups(
    client: &Client,
    survey: &Survey,
    held: &BTreeMap<Name, Filling>,
) -> anyhow::Result<BTreeMap<Name, Plan>> {
    let (fleet, mut new) = (client.fleet(), BTreeMap::new());
    for (name, Filling { keys, format, .. }) in held {
        let configuration = match survey.primaries(name)[..] {
            [view] => view.configuration.clone(),
            _ => {
                let is_new =
                    survey.judge(name, fleet, None).is_err_and(|it| it.cause == Cause::NotStarted);
                let plan = survey.judge(name, fleet, Some(&force())).ok().filter(|_| is_new);
                let stuck = || format!("{name} has no one primary: see `viewsync status {name}`");
                let mut plan = plan.with_context(stuck)?;
                // With that doubt it begins halted, like any other.
                let settings: GroupSettings = app_table(&plan.configuration.app)?.try_into()?;
                plan.doubt_is_ordered = settings.on_loss == OnLoss::CarryOn;
                plan.format_limit = Some(*format);
                new.entry(name.clone()).or_insert(plan).configuration.clone()
            }
        };
        let share = share_in(&configuration.app)?;
        ensure!(
            keys.share.as_ref().is_none_or(|it| *it == share),
            "the servers of {name} give it other keys than this fleet file does: use theirs"
        );
    }
    Ok(new)
}

/// Unlike `init`, it claims nothing of a group's past, and so the group begins halted.
fn force() -> Order {
    Order::Force { gone: [].into() }
}

/// Waits for these groups to have primaries, and connects to each.
async fn reach(client: &Client, names: &[Name]) -> anyhow::Result<Destinations> {
    let (began, mut reached) = (Instant::now(), Destinations::new());
    while reached.len() < names.len() {
        let rest = names.iter().filter(|it| !reached.contains_key(*it));
        let survey = client.survey().await;
        for group in Overview::of_groups(client.fleet(), &survey, rest).groups {
            let name = group.group.clone();
            match Destination::connect(client, group).await? {
                Some(it) => drop(reached.insert(name, it)),
                None if began.elapsed() < FORM_WITHIN => {
                    tokio::time::sleep(LOOK_EVERY).await;
                    break;
                }
                None => bail!("{name} has no primary: see `viewsync status {name}`"),
            }
        }
    }
    Ok(reached)
}

impl Destination {
    /// Gives `None` if the group has no primary, and fails if it could not be halted.
    async fn connect(client: &Client, group: GroupOverview) -> anyhow::Result<Option<Destination>> {
        let (name, serves) = (&group.group, Role::Joined(viewsync::Phase::Primary));
        let member = group.servers.iter().find(|it| it.in_view && it.role == serves);
        let Some((view, member)) = group.view.as_ref().zip(member) else { return Ok(None) };
        let (mut connection, epoch) =
            (Connection::open(client, &member.server).await?, view.epoch.clone());
        connection.call(&["REFILL", name, &epoch]).await?;

        // The owner is asked last. So if the group halts after its answer, this connection's `HALT` is refused.
        let page = Fetch::begin(client, &group).await?.first;
        let (mut loader, mut has_keys) = (Loader::default(), false);
        for part in &page.parts {
            loader.scan(part, |edit| has_keys |= edit.key().is_some())?;
        }
        ensure!(
            page.is_halted || !has_keys,
            "{name} is not halted, and only a group with no keys can be"
        );
        Ok(Some(Destination {
            group,
            connection,
            epoch,
            was_open: !page.is_halted,
            pieces: page.pieces,
        }))
    }

    pub async fn order(&mut self, verb: &str) -> anyhow::Result<()> {
        self.connection.call(&[verb, &self.group.group, "EPOCH", &self.epoch]).await
    }
}
