//! `viewsync-cache backup`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, ensure};
use viewsync::Name;
use viewsync_ops::{Client, GroupOverview, Health, Overview, few, print_line, size};

use crate::file::{Reader, Record, Writer};
use crate::progress::Progress;
use crate::source::{Page, Request};
use crate::target::Target;

/// Time for a group to replace an owner that has just failed.
const BEGIN_WITHIN: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// The arguments of `backup`.
#[derive(Debug, clap::Args)]
pub struct Backup {
    /// The file to write. An earlier backup there is replaced once the new one is whole, unless a group is halted
    file: PathBuf,
    /// The groups to copy [default: all]
    groups: Vec<Name>,
    #[command(flatten)]
    target: Target,
}

impl Backup {
    /// After an error, any earlier file is as it was.
    pub async fn run(self) -> anyhow::Result<()> {
        let (client, shown) = (self.target.client()?, self.file.display());
        let replaces = self.file.metadata().is_ok_and(|it| !it.is_file() || it.len() > 0);
        if replaces {
            Reader::open(&self.file).with_context(|| format!("will not replace {shown}"))?;
        }
        let groups = self.choose(&client).await?;
        let path = self.file.canonicalize().or_else(|_| std::path::absolute(&self.file))?;
        let dir = path.parent().context("that is not a file's name")?;
        let cannot_write = || format!("cannot write {shown}");
        let draft = tempfile::NamedTempFile::with_suffix_in(".unfinished-backup", dir);
        let draft = draft.with_context(cannot_write)?;

        let now_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let mut writer =
            Writer::new(BufWriter::new(&draft), client.fleet().cluster().clone(), now_ms)?;
        let mut halted = Vec::new();
        for group in &groups {
            let (name, copied) = (&group.group, copy(&client, group, &mut writer).await);
            let is_halted =
                copied.with_context(|| format!("cannot copy {name}, so nothing was written"))?;
            ensure!(
                !(is_halted && replaces),
                "will not replace {shown}, since {name} is halted and may have lost keys that only \
                 that file has: restore from it, or give another name"
            );
            halted.push(is_halted);
        }
        writer.finish().and_then(|()| draft.as_file().sync_all()).with_context(cannot_write)?;
        let (_, held) = Reader::open(draft.path())?.check().context("the copy is not sound")?;
        let bytes = draft.persist(&path).with_context(cannot_write)?.metadata()?.len();
        File::open(dir)?.sync_all().with_context(cannot_write)?;

        for (GroupOverview { group, .. }, is_halted) in groups.iter().zip(halted) {
            let doubt = if is_halted { ", but it is halted and may lack some" } else { "" };
            print_line(format!("{group}: {} keys{doubt}", held[group].keys));
        }
        print_line(format!("wrote and checked {shown} ({})", size(bytes)));
        Ok(())
    }

    async fn choose(&self, client: &Client) -> anyhow::Result<Vec<GroupOverview>> {
        let mut groups = Overview::of(client.fleet(), &client.survey().await).groups;
        for name in &self.groups {
            ensure!(groups.iter().any(|it| it.group == *name), "the fleet has no group {name}");
        }
        groups.retain(|it| self.groups.is_empty() || self.groups.contains(&it.group));
        groups.sort_by(|one, other| one.group.cmp(&other.group));
        let down = groups.iter().filter(|it| !it.has_primary || it.health == Health::TwoPrimaries);
        let down = few(down.map(|it| &it.group), 8);
        ensure!(
            down.is_empty(),
            "nothing was written, since there is no one primary in {down}: see `viewsync status`, \
             or name the groups to copy"
        );
        Ok(groups)
    }
}

/// Returns whether the group was halted.
async fn copy(
    client: &Client,
    group: &GroupOverview,
    to: &mut Writer<impl Write>,
) -> anyhow::Result<bool> {
    let app = group.agreed.as_ref().context("it has no settings")?.app.to_vec().into();
    to.write(Record::Group { name: group.group.clone(), app })?;
    let (server, mut answer) = begin(client, group).await?;
    let (mut progress, mut bytes, mut was_halted) = (Progress::new(None), 0, false);
    loop {
        let Page { parts, next, is_halted } = minicbor::decode(&answer)?;
        was_halted |= is_halted;
        parts.into_iter().try_for_each(|part| to.write(Record::Part(part)))?;
        let Some(ticket) = next else { return Ok(was_halted) };
        bytes += answer.len() as u64;
        progress.show(format_args!("copying {}", group.group), bytes);
        let asked = client.ask_application(server, &Request::Next(ticket)).await;
        answer = asked.with_context(|| format!("{server} failed half way: run this again"))?;
    }
}

/// The member that has taken a snapshot, and its first page.
async fn begin<'a>(
    client: &Client,
    group: &'a GroupOverview,
) -> anyhow::Result<(&'a Name, viewsync::Bytes)> {
    let (began, request) = (Instant::now(), Request::Begin(group.group.clone()));
    loop {
        let mut refusals = Vec::new();
        for it in group.servers.iter().filter(|it| it.role != viewsync_ops::Role::Unreachable) {
            match client.ask_application(&it.server, &request).await {
                Ok(page) => return Ok((&it.server, page)),
                Err(why) => refusals.push(format!("{}: {why}", it.server)),
            }
        }
        ensure!(began.elapsed() < BEGIN_WITHIN, "no member gave a snapshot ({})", few(refusals, 3));
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
}
