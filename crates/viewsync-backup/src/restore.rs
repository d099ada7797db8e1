//! `viewsync-cache restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use viewsync::Name;
use viewsync_engine::{Edit, Loader};
use viewsync_ops::{Client, GroupOverview, Health, Overview, duration, few, print_line};

use crate::coverage::Entries;
use crate::destination::{self, Destination, Destinations, share_in};
use crate::fetch::Fetch;
use crate::file::{Header, Held, Reader, Record};
use crate::filler::Filler;
use crate::inventory::{Comparison, Inventory};
use crate::progress::Progress;
use crate::target::Target;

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
    /// Afterwards open the groups that equal the backup: your word that no later sale is missing
    #[arg(long)]
    resume: bool,
    /// Take a backup of this other cluster
    #[arg(long, value_name = "NAME")]
    from_cluster: Option<Name>,
    #[command(flatten)]
    target: Target,
}

impl Restore {
    /// Nothing changes unless the whole file is sound and belongs to these groups.
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, shown) = (self.target.client().await?, self.file.display());
        let unusable = || format!("cannot restore from {shown}, so nothing was changed");
        let (header, mut held) = self.check_file(&client).with_context(unusable)?;
        self.pass_over_open_groups(&client, &mut held).await.with_context(unusable)?;
        let (running, new) = destination::check(&client, &held).await.with_context(unusable)?;
        let mut groups = destination::halt(&client, running, new).await?;
        let mixed = self.fill(&client, &header, &mut groups, &held).await.context(
            "the restore was cut short, and has opened no group: run it again, unless another \
             restore or a refill has taken over",
        )?;
        if let Some(lacks) = header.lacks.filter(|it| !it.is_empty()) {
            print_line(format!("not in this backup: {}", few(lacks, 8)));
        }

        let doubtful = Vec::from_iter(held.keys().filter(|it| held[*it].was_halted));
        // Nothing tells a key that is newer than the backup from one that a lagging survivor has kept.
        groups.retain(|name, _| !mixed.contains(name) && !doubtful.contains(&name));
        for (group, it) in groups.iter_mut().filter(|_| self.resume) {
            it.order("RESUME").await.with_context(|| format!("cannot open {group}"))?;
        }
        let age_ms = (UNIX_EPOCH.elapsed()?.as_millis() as u64).saturating_sub(header.taken_at_ms);
        let (names, age) = (few(groups.keys(), 8), duration(age_ms));
        match self.resume {
            _ if groups.is_empty() => {}
            true => print_line(format!("open to clients: {names}. The backup was {age} old.")),
            false => print_line(format!(
                "still halted: {names}. The backup is {age} old, so refill any later sales and send \
                 RESUME, as `viewsync status` says. If a group is forced before then, restore it again."
            )),
        }
        self.warn(&mixed, &doubtful)
    }

    /// A restore that was cut short while it opened its groups has left some open, and the rest halted.
    async fn pass_over_open_groups(
        &self,
        client: &Client,
        held: &mut BTreeMap<Name, Held>,
    ) -> anyhow::Result<()> {
        let groups =
            Overview::of_groups(client.fleet(), &client.survey().await, held.keys()).groups;
        let (halted, open): (Vec<_>, Vec<_>) =
            groups.iter().filter(|it| it.has_primary).partition(|it| it.health == Health::Halted);
        if halted.is_empty() || open.is_empty() {
            return Ok(());
        }
        let mut restored = Vec::new();
        for group in &open {
            let (name, mut entries) = (&group.group, Entries::default());
            read_group(client, group, |edit| entries.add(edit)).await?;
            if entries.is_empty() {
                continue;
            }
            let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
            if entries.keys_missed(&self.file, name, now_ms)? > 0 {
                let halted = few(halted.iter().map(|it| &it.group), usize::MAX);
                print_line(format!(
                    "{name} is open, and differs from the backup. You can name the halted groups alone: {halted}"
                ));
                return Ok(());
            }
            restored.push(name);
        }
        held.retain(|name, _| !restored.contains(&name));
        if !restored.is_empty() {
            let names = few(restored, 8);
            print_line(format!("left open, with every unexpired key of the backup: {names}"));
        }
        Ok(())
    }

    /// Of the groups that may lack sales from before the backup.
    fn warn(&self, mixed: &[Name], doubtful: &[&Name]) -> anyhow::Result<()> {
        const REFILL: &str = "Refill all sales, from before the backup too, and send RESUME, as \
                              `viewsync status` says. Or send its REFILL and then FLUSHDB (other groups \
                              refuse that, so it may say INDOUBT), and restore";
        let mut warnings = Vec::new();
        if !mixed.is_empty() {
            warnings.push(format!(
                "still halted, with keys of their own that may be older than the backup: {}. {REFILL} again.",
                few(mixed, 8)
            ));
        }
        if !doubtful.is_empty() {
            warnings.push(format!(
                "still halted, as they were when the backup was taken: {}. {REFILL} an earlier backup.",
                few(doubtful, 8)
            ));
        }
        ensure!(!self.resume || warnings.is_empty(), warnings.join("\n"));
        warnings.into_iter().for_each(print_line);
        Ok(())
    }

    fn check_file(&self, client: &Client) -> anyhow::Result<(Header, BTreeMap<Name, Held>)> {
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
        Ok((header, held))
    }

    /// Returns the groups that had keys which are not the backup's.
    async fn fill(
        &self,
        client: &Client,
        header: &Header,
        groups: &mut Destinations,
        held: &BTreeMap<Name, Held>,
    ) -> anyhow::Result<Vec<Name>> {
        let (mut file, mut mixed) = (Reader::open(&self.file)?, Vec::new());
        ensure!(file.header == *header, "the file has changed");
        while let Some(record) = file.next()? {
            let Record::Group { name, app, .. } = record else { continue };
            let Some(to) = groups.get_mut(&name) else { continue };
            let filler = Filler::new(share_in(&app)?, header.taken_at_ms);
            let filled = fill_group(client, &mut file, filler, to).await;
            let Comparison { kept, is_mixed, .. } =
                filled.with_context(|| format!("cannot fill {name}"))?;
            let restored = held[&name].keys - kept;
            print_line(format!("{name}: restored {restored} keys, and kept its own {kept}"));
            mixed.extend(is_mixed.then_some(name));
        }
        Ok(mixed)
    }
}

/// Adds the keys that the group lacks from the file's next snapshot, and checks what it then holds.
async fn fill_group(
    client: &Client,
    file: &mut Reader<impl Read>,
    mut filler: Filler,
    Destination { group, connection, .. }: &mut Destination,
) -> anyhow::Result<Comparison> {
    let [mut saved, mut before, mut after] = <[Inventory; 3]>::default();
    let mut leftovers = BTreeSet::new();
    read_group(client, group, |edit| match edit.key().filter(|it| filler.is_scratch(it)) {
        Some(key) => drop(leftovers.insert(key.to_vec())),
        None => before.add(edit),
    })
    .await?;
    leftovers.iter().for_each(|key| filler.delete(key));
    filler.send(connection).await?;

    let (mut loader, mut parts) = (Loader::default(), 0);
    let mut progress = Progress::new(Some(file.total_bytes));
    while !loader.is_whole() {
        let Some(Record::Part(part)) = file.next()? else { bail!("the file has changed") };
        loader.scan(&part, |edit| {
            saved.add(edit);
            if edit.key().is_some_and(|key| !before.has(key)) {
                filler.add(edit);
            }
        })?;
        parts += 1;
        if loader.is_whole() {
            filler.end_collection();
        } else if parts % PARTS_AT_ONCE != 0 {
            continue;
        }
        filler.send(connection).await?;
        progress.show(format_args!("restoring {}", group.group), file.read_bytes);
    }

    read_group(client, group, |edit| after.add(edit)).await?;
    let found = saved.compare(&before, &after);
    // As a write, this also shows that no other has come between.
    let have_expired = filler.has_passed(found.must_have_passed_ms, connection).await?;
    ensure!(have_expired, "it lacks keys whose time is not up");
    ensure!(found.wrong == 0, "{} of its keys are not as the backup has them", found.wrong);
    Ok(found)
}

async fn read_group(
    client: &Client,
    group: &GroupOverview,
    mut visit: impl FnMut(Edit),
) -> anyhow::Result<()> {
    let (mut loader, step) = (Loader::default(), format!("checking {}", group.group));
    Fetch::begin(client, group).await?.read(&step, |part| Ok(loader.scan(&part, &mut visit)?)).await
}
