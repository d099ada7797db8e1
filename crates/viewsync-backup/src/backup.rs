//! `viewsync-cache backup`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use viewsync::directory::{self, is_directory_group};
use viewsync::{Epoch, Name, Origin};
use viewsync_engine::Piece;
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{Client, GroupOverview, Health, Overview, Survey, few, print_line, size};
use viewsync_plan::pieces;

use crate::draft::{self, Draft};
use crate::fetch::Fetch;
use crate::file::{Header, Held, Lineage, Reader, Record, Writer};
use crate::layout::are_within;
use crate::replacing::check_no_key_is_lost;
use crate::source::LastLoss;
use crate::target::Target;

/// It begins again so often if keys move meanwhile, each time after a rest that is longer by this much.
const MOST_ATTEMPTS: u32 = 20;
const REST: Duration = Duration::from_millis(50);

/// Keys have changed groups between two groups' copies.
#[derive(Debug)]
struct KeysMoved;

impl std::fmt::Display for KeysMoved {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(
            "nothing was written, since some keys were between two groups: see `viewsync moves`",
        )
    }
}

/// The arguments of `backup`.
#[derive(Debug, clap::Args)]
pub struct Backup {
    /// The file to write. An earlier backup there is replaced once the new one is whole, unless it has something that the new one lacks
    file: PathBuf,
    /// The groups to copy [default: all]
    groups: Vec<Name>,
    #[command(flatten)]
    target: Target,
}

impl Backup {
    /// After an error, any earlier file is as it was.
    pub async fn run(self) -> anyhow::Result<()> {
        let (mut client, mut managed) = self.target.reach().await?;
        let mut attempts = 0;
        loop {
            let Err(error) = self.attempt(&client, managed.as_ref()).await else { return Ok(()) };
            attempts += 1;
            let has_moved = error.is::<KeysMoved>();
            let Some(before) = managed.filter(|_| attempts < MOST_ATTEMPTS) else {
                return Err(error);
            };
            tokio::time::sleep(REST * attempts).await;
            (client, managed) = self.target.reach().await?;
            // A move may create or remove a group too.
            let is_same = |it: &ManagedFleet| it.record().custody() == before.record().custody();
            if !has_moved && managed.as_ref().is_none_or(is_same) {
                return Err(error);
            }
        }
    }

    async fn attempt(&self, client: &Client, managed: Option<&ManagedFleet>) -> anyhow::Result<()> {
        let (shown, mut survey) = (self.file.display(), client.survey().await);
        let (groups, mut lacks) = self.choose(client, &mut survey).await?;
        let record = managed.map(|it| &**it.record());
        let mut missed = managed.map(ManagedFleet::groups_missed).unwrap_or_default();
        missed.retain(|name| !lacks.contains(name) && groups.iter().all(|it| it.group != *name));
        ensure!(
            missed.is_empty() || !self.groups.is_empty(),
            "nothing was written, since this fleet file has {}, and no copy of the record that answers does: start the \
             silent servers, name the groups to copy, or take any that has been removed out of the file",
            few(missed, 8)
        );
        lacks.extend(missed);
        let ledger = record.map(pieces::ledger).transpose()?.unwrap_or_default();
        ensure!(
            !self.groups.is_empty() || !ledger.has_orphans(),
            "nothing was written, since some keys have no group until the roll call ends: name the groups to copy"
        );
        let mut recorded = record.map(pieces::of_record).transpose()?.unwrap_or_default();
        recorded.retain(|name, _| !lacks.contains(name));
        let recorded = Vec::from_iter(recorded.into_values().flatten());
        let will_not_replace = || format!("will not replace {shown}");
        let earlier = self
            .check_earlier(client, &groups, record, &recorded)
            .with_context(will_not_replace)?;
        let cannot_write = || format!("cannot write {shown}");
        let path = draft::follow_links(&self.file).with_context(cannot_write)?;
        let dir = path.parent().context("that is not a file's name")?;
        let (draft, file) = Draft::begin(dir, &path).with_context(cannot_write)?;

        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let header = Header::new(client.fleet().cluster().clone(), now_ms, lacks.clone(), record);
        let mut writer = Writer::new(BufWriter::new(&file), &header)?;
        let mut epochs = BTreeMap::new();
        for group in &groups {
            let (name, copied) = (&group.group, copy(client, &survey, group, &mut writer).await);
            let (is_halted, epoch) =
                copied.with_context(|| format!("cannot copy {name}, so nothing was written"))?;
            epochs.insert(name, epoch);
            ensure!(
                !(is_halted && earlier.is_some()),
                "will not replace {shown}, since {name} is halted and may have lost keys that only \
                 that file has: restore from it, or give another name"
            );
        }
        writer.finish().and_then(|()| file.sync_all()).with_context(cannot_write)?;
        let bytes = file.metadata()?.len();
        drop(file);
        let (_, held) = Reader::open(draft.path())?.check().context("the copy is not sound")?;
        ensure!(has_each_key_once(&header, &held, &recorded), KeysMoved);
        if let Some(earlier) = &earlier {
            let new = earlier.0.record_version.into_iter().flat_map(|it| ledger.begun_since(it));
            let new = Vec::from_iter(new.cloned());
            check_no_key_is_lost((&self.file, earlier), (draft.path(), &held), &epochs, &new)
                .with_context(will_not_replace)?;
        }
        let earlier = earlier.map(|it| it.0);
        ensure!(
            self.earlier().with_context(will_not_replace)?.map(|it| it.header) == earlier,
            "will not replace {shown}, since it has changed while this backup was taken"
        );
        draft.persist(dir, &path).with_context(cannot_write)?;

        for (group, it) in held {
            let doubt = if it.was_halted { ", but it is halted and may lack some" } else { "" };
            print_line(format!("{group}: {} keys{doubt}", it.keys));
        }
        if !lacks.is_empty() {
            print_line(format!("not copied: {}", few(lacks, 8)));
        }
        print_line(format!("wrote and checked {shown} ({})", size(bytes)));
        Ok(())
    }

    fn earlier(&self) -> anyhow::Result<Option<Reader<std::io::BufReader<File>>>> {
        match self.file.metadata() {
            Ok(it) if it.is_file() && it.len() == 0 => Ok(None),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            _ => Reader::open(&self.file).map(Some),
        }
    }

    /// Describes the backup that a copy of these groups would replace, if there is one.
    fn check_earlier(
        &self,
        client: &Client,
        groups: &[GroupOverview],
        record: Option<&directory::Record>,
        pieces: &[Piece],
    ) -> anyhow::Result<Option<(Header, BTreeMap<Name, Held>)>> {
        let Some(earlier) = self.earlier()? else { return Ok(None) };
        let (header, held) =
            earlier.check().context("cannot tell what it has, so give another name")?;
        let cluster = &header.cluster;
        ensure!(
            cluster == client.fleet().cluster(),
            "it is of cluster {cluster}: give another name"
        );
        let is_movable = |name: &Name| record.is_some_and(|it| it.custody().contains_key(name));
        let is_dropped =
            |(name, copy): &(&Name, &Held)| match groups.iter().any(|it| it.group == **name) {
                true => {
                    (copy.share.is_none() || is_movable(name))
                        && !are_within(&copy.pieces, pieces.iter())
                }
                false => copy.pieces.iter().any(|it| !it.without(pieces).is_empty()),
            };
        let dropped = few(held.iter().filter(is_dropped).map(|it| it.0), 8);
        ensure!(
            dropped.is_empty(),
            "it has {dropped}, which the new backup would lack: give another name"
        );
        Ok(Some((header, held)))
    }

    /// The groups to copy, and the names of the fleet's others.
    async fn choose(
        &self,
        client: &Client,
        survey: &mut Survey,
    ) -> anyhow::Result<(Vec<GroupOverview>, Vec<Name>)> {
        let rosters = client.ask_for_other_layouts(survey).await;
        if let Some((server, lister)) = survey.unlisted.first_key_value() {
            ensure!(
                !self.groups.is_empty(),
                "nothing was written, since groups may run on {server}, which {lister}'s fleet file \
                 has and this one lacks: use the newest fleet file"
            );
        }
        let lost =
            few(survey.unreachable.keys().filter(|it| client.fleet().server(it).is_none()), 8);
        ensure!(
            lost.is_empty() || !self.groups.is_empty(),
            "nothing was written, since groups may run on {lost}, which the fleet's record has lost: see `viewsync status`"
        );
        let mut groups = Overview::of(client.fleet(), survey).groups;
        groups.retain(|it| !is_directory_group(&it.group));
        let mut others = BTreeSet::from_iter(groups.iter().map(|it| it.group.clone()));
        for name in &self.groups {
            ensure!(others.contains(name), "the fleet has no group {name}");
        }
        let may_run = |roster: &[Name]| roster.iter().any(|it| !survey.answers.contains_key(it));
        for (name, _) in
            rosters.into_iter().filter(|(it, roster)| may_run(roster) && !is_directory_group(it))
        {
            ensure!(
                !others.insert(name.clone()) || !self.groups.is_empty(),
                "nothing was written, since {name} may run on silent servers, and this fleet file \
                 lacks it: use the newest fleet file, or name the groups to copy"
            );
        }
        others.retain(|it| !self.groups.is_empty() && !self.groups.contains(it));
        groups.retain(|it| !others.contains(&it.group));
        groups.sort_by(|one, other| one.group.cmp(&other.group));
        let down = groups.iter().filter(|it| !it.has_primary || it.health == Health::TwoPrimaries);
        let down = few(down.map(|it| &it.group), 8);
        ensure!(
            down.is_empty(),
            "nothing was written, since there is no one primary in {down}: see `viewsync status`. \
             Meanwhile you can name the groups to copy, and write them to another file"
        );
        // A true order can leave a group contested too, and it still needs its backups.
        let contested = groups.iter().filter(|it| it.health == Health::Contested);
        for name in contested.map(|it| &it.group) {
            print_line(format!(
                "{name} is contested, so its copy may lack another side's sales: see `viewsync status`"
            ));
        }
        Ok((groups, others.into_iter().collect()))
    }
}

/// Each piece's copy is then from one moment, whichever group had it.
fn has_each_key_once(header: &Header, held: &BTreeMap<Name, Held>, recorded: &[Piece]) -> bool {
    if held.values().all(|it| it.share.is_some()) {
        return true;
    }
    let mut copied = Vec::from_iter(held.values().flat_map(|it| &it.pieces));
    copied.sort_by_key(|it| it.order());
    header.may_have_pieces()
        && copied.windows(2).all(|it| it[0].origin != it[1].origin || !it[0].overlaps(it[1]))
        && recorded.iter().all(|it| it.without(copied.iter().copied()).is_empty())
}

/// Returns whether the group was halted, and its epoch.
async fn copy(
    client: &Client,
    survey: &Survey,
    group: &GroupOverview,
    to: &mut Writer<impl Write>,
) -> anyhow::Result<(bool, Epoch)> {
    let (fetch, view) = Fetch::begin_in_a_known_epoch(client, group, survey).await?;
    let (app, format) = (view.configuration.app.to_vec().into(), Some(view.configuration.format));
    let (name, is_halted) = (&group.group, fetch.first.is_halted);
    // Release 0.2.0 does not say, so any epoch but the first may follow a loss.
    let at_the_latest = LastLoss(Some(view.id.epoch).filter(|_| view.origin != Origin::FirstStart));
    let last_loss = fetch.first.last_loss.unwrap_or(at_the_latest);
    let inherited_loss = fetch.first.inherited_loss;
    let lineage = Some(Lineage { identity: view.identity, last_loss, inherited_loss });
    let (was_halted, pieces) = (Some(is_halted), fetch.first.pieces.clone());
    to.write(Record::Group { name: name.clone(), app, was_halted, lineage, format, pieces })?;
    fetch.read(&format!("copying {name}"), |part| Ok(to.write(Record::Part(part))?)).await?;
    Ok((is_halted, view.id.epoch))
}
