//! `viewsync-cache restore`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use viewsync::{Name, directory};
use viewsync_engine::{Edit, Loader};
use viewsync_ops::{Client, GroupOverview, Health, Overview, few, print_line};

use crate::coverage::Entries;
use crate::destination::{self, Destination, Destinations};
use crate::fetch::Fetch;
use crate::file::{Copies, Header, Reader, Record};
use crate::filler::Filler;
use crate::inventory::{Comparison, Inventory};
use crate::layout::{self, Filling, contains};
use crate::progress::Progress;
use crate::target::Target;

/// About half a mebibyte of commands.
const PARTS_AT_ONCE: u64 = 8;

/// The arguments of `restore`.
#[derive(Debug, clap::Args)]
pub struct Restore {
    /// A file that `backup` wrote
    file: PathBuf,
    /// The groups to fill [default: all that hold keys of the file]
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
        let ((client, managed), shown) = (self.target.reach().await?, self.file.display());
        let record = managed.as_ref().map(|it| &**it.record());
        let unusable = || format!("cannot restore from {shown}, so nothing was changed");
        let (mut file, mut held) = self.check_file(&client, record).await.with_context(unusable)?;
        let header = file.header().clone();
        pass_over_open_groups(&client, &mut file, &mut held).await.with_context(unusable)?;
        let (running, new) = destination::check(&client, &held).await.with_context(unusable)?;
        let mut groups = destination::halt(&client, managed.as_ref(), running, new).await?;
        let mixed = fill(&client, &mut file, &mut groups, &held).await.context(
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
        // Later sales are chosen by this, so it is never rounded down.
        let (names, age) = (few(groups.keys(), 8), format!("{}s", age_ms.div_ceil(1000)));
        match self.resume {
            _ if groups.is_empty() => {}
            true => print_line(format!("open to clients: {names}. The backup was {age} old.")),
            false => print_line(format!(
                "still halted: {names}. The backup is {age} old, so refill any sales from Unix time {} \
                 on, and send RESUME, as `viewsync status` says. If a group is forced before then, restore it again.",
                header.taken_at_ms / 1000
            )),
        }
        self.warn(&mixed, &doubtful)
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

    async fn check_file(
        &self,
        client: &Client,
        record: Option<&directory::Record>,
    ) -> anyhow::Result<(Copies, BTreeMap<Name, Filling>)> {
        let (header, held) = Reader::open(&self.file)?.check()?;
        let Header { cluster, .. } = &header;
        ensure!(
            cluster == self.from_cluster.as_ref().unwrap_or(client.fleet().cluster()),
            "it is of cluster {cluster}: if you mean that, add --from-cluster {cluster}"
        );
        let mut file = Copies::open(&self.file)?;
        ensure!(*file.header() == header, "the file has changed");
        let groups = layout::present(client, record).await?;
        let fillings = layout::fillings(&mut file, &held, groups, &self.groups)?;
        let ledger = record.map(viewsync_plan::pieces::ledger).transpose()?.unwrap_or_default();
        if let Some((from, plan)) = fillings.keys().find_map(|it| ledger.plan_of(it)) {
            bail!("keys are moving from {from} to {}: see `viewsync moves`", plan.to);
        }
        Ok((file, fillings))
    }
}

/// A restore that was cut short while it opened its groups has left some open, and the rest halted.
async fn pass_over_open_groups(
    client: &Client,
    file: &mut Copies,
    held: &mut BTreeMap<Name, Filling>,
) -> anyhow::Result<()> {
    let groups = Overview::of_groups(client.fleet(), &client.survey().await, held.keys()).groups;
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
        let Filling { copies, keys, .. } = &held[name];
        let missed = copies.iter().map(|it| entries.keys_missed(file, it, &keys.pieces, now_ms));
        if missed.sum::<anyhow::Result<u64>>()? > 0 {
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

/// Returns the groups that had keys which are not the backup's.
async fn fill(
    client: &Client,
    file: &mut Copies,
    groups: &mut Destinations,
    fillings: &BTreeMap<Name, Filling>,
) -> anyhow::Result<Vec<Name>> {
    let mut mixed = Vec::new();
    for (name, to) in groups {
        let filled = fill_group(client, file, &fillings[name], to).await;
        let Comparison { kept, restored, is_mixed, .. } =
            filled.with_context(|| format!("cannot fill {name}"))?;
        print_line(format!("{name}: restored {restored} keys, and kept its own {kept}"));
        mixed.extend(is_mixed.then(|| name.clone()));
    }
    Ok(mixed)
}

/// Adds the keys that the group lacks from its copies, and checks what it then holds.
async fn fill_group(
    client: &Client,
    file: &mut Copies,
    Filling { keys, copies, .. }: &Filling,
    Destination { group, connection, .. }: &mut Destination,
) -> anyhow::Result<Comparison> {
    let mut filler = Filler::new(keys.pieces.clone(), file.header().taken_at_ms);
    let [mut saved, mut before, mut after] = <[Inventory; 3]>::default();
    let mut leftovers = BTreeSet::new();
    read_group(client, group, |edit| match edit.key().filter(|it| filler.is_scratch(it)) {
        Some(key) => drop(leftovers.insert(key.to_vec())),
        None => before.add(edit),
    })
    .await?;
    leftovers.iter().for_each(|key| filler.delete(key));
    filler.send(connection).await?;

    for copy in copies {
        let (file, mut loader, mut parts) = (file.at(copy)?, Loader::default(), 0);
        let mut progress = Progress::new(Some(file.total_bytes));
        while !loader.is_whole() {
            let Some(Record::Part(part)) = file.next()? else { bail!("the file has changed") };
            loader.scan(&part, |edit| {
                let Some(key) = edit.key().filter(|it| contains(&keys.pieces, it)) else { return };
                saved.add(edit);
                if !before.has(key) {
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
