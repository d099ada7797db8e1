//! `viewsync-cache restore`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, bail, ensure};
use viewsync::{Cause, Name, Order, app_table};
use viewsync_engine::Loader;
use viewsync_ops::{
    Client, GroupOverview, Health, Overview, Role, SECOND_LOOK_AFTER, Survey, duration, few,
    print_line, start_vetoes,
};

use crate::connection::Connection;
use crate::file::{Held, Reader, Record};
use crate::filler::Filler;
use crate::progress::Progress;
use crate::target::Target;

const FORM_WITHIN: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// About half a mebibyte of commands.
const PARTS_AT_ONCE: u64 = 8;

/// The arguments of `restore`.
#[derive(Debug, clap::Args)]
pub struct Restore {
    /// A file that `backup` wrote
    file: PathBuf,
    /// The groups to fill [default: all that the file has]
    groups: Vec<Name>,
    // Gains: buyers are served with no second command. Off because a seat that was sold after the backup,
    // and that no member has kept, would be sold again. Turn it on when there is no such sale to put
    // back. See journal/2027-01-08-backups.md.
    /// Afterwards open the groups that were new or empty: your word that no later sale is missing
    #[arg(long)]
    resume: bool,
    /// Take a backup of this other cluster
    #[arg(long, value_name = "NAME")]
    from_cluster: Option<Name>,
    #[command(flatten)]
    target: Target,
}

/// A group that is to be filled.
struct Destination {
    server: Name,
    epoch: String,
    was_halted: bool,
}

impl Restore {
    /// Nothing changes unless the whole file is sound and belongs to these groups.
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, shown) = (self.target.client()?, self.file.display());
        let unusable = || format!("cannot restore from {shown}, so nothing was changed");
        let (age_ms, held) = self.check_file(&client).with_context(unusable)?;
        let survey = client.survey().await;
        let new = check_groups(&client, &survey, &held).await.with_context(unusable)?;
        let mut groups = start(&client, survey, &new, &held).await?;
        halt(&client, &groups).await?;
        let filled = self.fill(&client, &groups, &held).await;
        let mixed = filled
            .context("the restore was cut short, and its groups stay halted: run it again")?;

        // Nothing tells a key that is newer than the backup from one that a lagging survivor has kept.
        groups.retain(|name, _| !mixed.contains(name));
        for (group, it) in groups.iter().filter(|_| self.resume) {
            it.order(&client, "RESUME", group)
                .await
                .with_context(|| format!("cannot open {group}"))?;
        }
        let (names, age) = (few(groups.keys(), 8), duration(age_ms));
        match self.resume {
            _ if groups.is_empty() => {}
            true => print_line(format!("open to clients: {names}. The backup was {age} old.")),
            false => print_line(format!(
                "still halted: {names}. The backup is {age} old, so refill any later sales and send \
                 RESUME, as `viewsync status` says."
            )),
        }
        if !mixed.is_empty() {
            let warning = format!(
                "still halted, with keys of their own that may be older than the backup: {}. Refill \
                 all sales, from before the backup too, and send RESUME, as `viewsync status` says. \
                 Or, to have the backup alone, send its REFILL and then FLUSHDB, and run this again.",
                few(&mixed, 8)
            );
            ensure!(!self.resume, warning);
            print_line(warning);
        }
        Ok(())
    }

    fn check_file(&self, client: &Client) -> anyhow::Result<(u64, BTreeMap<Name, Held>)> {
        let (header, mut held) = Reader::open(&self.file)?.check()?;
        let cluster = &header.cluster;
        ensure!(
            cluster == self.from_cluster.as_ref().unwrap_or(client.fleet().cluster()),
            "it is of cluster {cluster}: if you mean that, add --from-cluster {cluster}"
        );
        if let Some(name) = self.groups.iter().find(|it| !held.contains_key(*it)) {
            bail!("it has no group {name}, but only {}", few(held.keys(), 8));
        }
        held.retain(|name, _| self.groups.is_empty() || self.groups.contains(name));
        Ok(((UNIX_EPOCH.elapsed()?.as_millis() as u64).saturating_sub(header.taken_at_ms), held))
    }

    /// Returns the groups that had keys already.
    async fn fill(
        &self,
        client: &Client,
        groups: &BTreeMap<Name, Destination>,
        held: &BTreeMap<Name, Held>,
    ) -> anyhow::Result<Vec<Name>> {
        let (mut file, mut mixed) = (Reader::open(&self.file)?, Vec::new());
        let mut progress = Progress::new(Some(file.total_bytes));
        while let Some(record) = file.next()? {
            let Record::Group { name, app } = record else { continue };
            let Some(Destination { server, epoch, .. }) = groups.get(&name) else { continue };
            let mut connection = Connection::open(client, server).await?;
            connection.call(&["REFILL", &name, epoch]).await?;
            let (own_keys, share) = (connection.key_count(&name).await?, share_in(&app)?);
            let mut filler =
                Filler::new(share.get("prefix").and_then(|it| it.as_str()).unwrap_or(""));
            let (mut loader, mut parts) = (Loader::default(), 0);
            while !loader.is_whole() {
                let Some(Record::Part(part)) = file.next()? else { bail!("the file has changed") };
                loader.scan(&part, |edit| filler.add(edit))?;
                parts += 1;
                if loader.is_whole() {
                    filler.end_collection();
                } else if parts % PARTS_AT_ONCE != 0 {
                    continue;
                }
                filler
                    .send(&mut connection)
                    .await
                    .with_context(|| format!("cannot fill {name}"))?;
                progress.show(format_args!("restoring {name}"), file.read_bytes);
            }
            let (keys, kept) = (held[&name].keys, filler.kept);
            print_line(format!("{name}: restored {} keys, and kept its own {kept}", keys - kept));
            mixed.extend((own_keys + kept > 0).then_some(name));
        }
        Ok(mixed)
    }
}

fn share_in(app: &[u8]) -> anyhow::Result<viewsync::toml::Value> {
    app_table(app)?.remove("share").context("that is not a group of the cache")
}

/// Returns the groups that no server remembers.
async fn check_groups(
    client: &Client,
    survey: &Survey,
    held: &BTreeMap<Name, Held>,
) -> anyhow::Result<Vec<Name>> {
    let (fleet, mut new) = (client.fleet(), Vec::new());
    for (name, Held { app, .. }) in held {
        ensure!(fleet.group(name).is_some(), "the fleet file has no group {name}");
        let configuration = match survey.primaries(name)[..] {
            [view] => view.configuration.clone(),
            _ => {
                let is_new =
                    survey.judge(name, fleet, None).is_err_and(|it| it.cause == Cause::NotStarted);
                let plan = survey.judge(name, fleet, Some(&force())).ok().filter(|_| is_new);
                new.push(name.clone());
                let stuck = || format!("{name} has no one primary: see `viewsync status {name}`");
                plan.with_context(stuck)?.configuration
            }
        };
        let (then, now) = (share_in(app)?, share_in(&configuration.app)?);
        ensure!(then == now, "{name} held other keys then ({then}) than it does now ({now})");
    }
    Ok(new)
}

/// Unlike `init`, it claims nothing of a group's past, and so the group begins halted.
fn force() -> Order {
    Order::Force { gone: [].into() }
}

/// Starts the `new` groups, and says where to reach them all.
async fn start(
    client: &Client,
    mut survey: Survey,
    new: &[Name],
    held: &BTreeMap<Name, Held>,
) -> anyhow::Result<BTreeMap<Name, Destination>> {
    if !new.is_empty() {
        tokio::time::sleep(SECOND_LOOK_AFTER).await;
        survey = client.survey().await;
        let (new, order) = (check_groups(client, &survey, held).await?, force());
        if let Some((name, why)) =
            start_vetoes(client, &survey, &order, &[], &new).await.pop_first()
        {
            bail!("nothing was changed: first start {name} with `viewsync force`, since {why}");
        }
        let plan =
            |it: &Name| Some((it.clone(), survey.judge(it, client.fleet(), Some(&order)).ok()?));
        for (name, reply) in client.found(new.iter().filter_map(plan)).await {
            reply.with_context(|| format!("cannot start {name}"))?;
        }
    }
    let began = Instant::now();
    loop {
        let groups = Overview::of_groups(client.fleet(), &survey, held.keys()).groups;
        match groups.iter().map(Destination::of).collect() {
            Err(_) if began.elapsed() < FORM_WITHIN => tokio::time::sleep(LOOK_EVERY).await,
            found => return found,
        }
        survey = client.survey().await;
    }
}

/// Or buyers could claim seats that are yet to be restored. If any group refuses, the others are opened again.
async fn halt(client: &Client, groups: &BTreeMap<Name, Destination>) -> anyhow::Result<()> {
    for (name, it) in groups {
        if let Err(error) = it.order(client, "HALT", name).await {
            for (name, it) in groups.range::<Name, _>(..name).filter(|(_, it)| !it.was_halted) {
                it.order(client, "RESUME", name).await?;
            }
            return Err(error.context(format!(
                "nothing was restored, since {name} is not halted, and only a group with no keys can be"
            )));
        }
    }
    Ok(())
}

impl Destination {
    fn of(group: &GroupOverview) -> anyhow::Result<(Name, Destination)> {
        let serves = Role::Joined(viewsync::Phase::Primary);
        let member = group.servers.iter().find(|it| it.in_view && it.role == serves);
        let Some((view, member)) = group.view.as_ref().zip(member) else {
            bail!("{0} has no primary: see `viewsync status {0}`", group.group);
        };
        // A group that has only just recovered may not have reported its halt yet.
        let was_halted =
            group.health == Health::Halted || view.origin == viewsync::Origin::MayHaveLost;
        let (server, epoch) = (member.server.clone(), view.epoch.clone());
        Ok((group.group.clone(), Destination { server, epoch, was_halted }))
    }

    async fn order(&self, client: &Client, verb: &str, group: &str) -> anyhow::Result<()> {
        Connection::open(client, &self.server)
            .await?
            .call(&[verb, group, "EPOCH", &self.epoch])
            .await
    }
}
