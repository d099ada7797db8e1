//! `viewsync-cache backup`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use viewsync::directory::is_directory_group;
use viewsync::{Epoch, Name, Origin};
use viewsync_ops::{Client, GroupOverview, Health, Overview, Survey, few, print_line, size};

use crate::coverage::Entries;
use crate::draft::{self, Draft};
use crate::fetch::Fetch;
use crate::file::{Header, Held, Lineage, Reader, Record, Writer};
use crate::source::LastLoss;
use crate::target::Target;

/// How far this machine's clock may be ahead of a server's.
const CLOCKS_DIFFER_MS: u64 = 3_600_000;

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
        let (client, shown) = (self.target.client().await?, self.file.display());
        let mut survey = client.survey().await;
        let (groups, lacks) = self.choose(&client, &mut survey).await?;
        let will_not_replace = || format!("will not replace {shown}");
        let earlier = self.check_earlier(&client, &groups).with_context(will_not_replace)?;
        let cannot_write = || format!("cannot write {shown}");
        let path = draft::follow_links(&self.file).with_context(cannot_write)?;
        let dir = path.parent().context("that is not a file's name")?;
        let (draft, file) = Draft::begin(dir, &path).with_context(cannot_write)?;

        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let header = Header::new(client.fleet().cluster().clone(), now_ms, lacks.clone());
        let mut writer = Writer::new(BufWriter::new(&file), &header)?;
        let mut epochs = BTreeMap::new();
        for group in &groups {
            let (name, copied) = (&group.group, copy(&client, &survey, group, &mut writer).await);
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
        let (earlier, held_before) = earlier.unzip();
        for (name, before) in held_before.iter().flatten() {
            // An epoch's round is no lower than the time at which it began.
            let began_ms = epochs[name].round.saturating_add(CLOCKS_DIFFER_MS);
            let may_be_newer = earlier.as_ref().is_some_and(|it| it.taken_at_ms < began_ms);
            self.check_lineage(name, before, &held[name], may_be_newer, draft.path())
                .with_context(will_not_replace)?;
        }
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
    ) -> anyhow::Result<Option<(Header, BTreeMap<Name, Held>)>> {
        let Some(earlier) = self.earlier()? else { return Ok(None) };
        let (header, held) =
            earlier.check().context("cannot tell what it has, so give another name")?;
        let cluster = &header.cluster;
        ensure!(
            cluster == client.fleet().cluster(),
            "it is of cluster {cluster}: give another name"
        );
        let dropped = few(held.keys().filter(|name| groups.iter().all(|it| it.group != **name)), 8);
        ensure!(
            dropped.is_empty(),
            "it has {dropped}, which the new backup would lack: give another name"
        );
        Ok(Some((header, held)))
    }

    /// Only where no loss has come between is a missing key known to have been deleted.
    fn check_lineage(
        &self,
        name: &Name,
        before: &Held,
        now: &Held,
        epoch_may_be_newer: bool,
        draft: &Path,
    ) -> anyhow::Result<()> {
        let may_have_lost = match before.lineage.zip(now.lineage) {
            Some((before, now)) => before != now,
            // A file of release 0.2.0 does not say.
            None => now.keys == 0 || epoch_may_be_newer,
        };
        if may_have_lost {
            // Keys with a deadline are meant to go.
            let missed = Entries::in_file(draft, name)?.keys_missed(&self.file, name, u64::MAX)?;
            ensure!(
                missed == 0,
                "{name} may have lost data since, and {missed} keys of that file are missing or \
                 changed: restore from it, move it away, or give another name"
            );
        }
        Ok(())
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
    let lineage = Some(Lineage { identity: view.identity, last_loss });
    let was_halted = Some(is_halted);
    to.write(Record::Group { name: name.clone(), app, was_halted, lineage, format })?;
    fetch.read(&format!("copying {name}"), |part| Ok(to.write(Record::Part(part))?)).await?;
    Ok((is_halted, view.id.epoch))
}
