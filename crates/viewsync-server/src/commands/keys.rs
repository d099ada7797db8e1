//! The commands about which cache group holds which keys.

mod look;
mod transfer;

use std::ops::Range;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, ensure};
use viewsync::Name;
use viewsync::directory::Record;
use viewsync::toml::Table;
use viewsync_moves::Split;
use viewsync_ops::managed::{ManagedFleet, PATIENCE};
use viewsync_plan::pieces;
use viewsync_replica::{Piece, Report, SLOTS, slot};

pub use self::look::{moved_keys, say_dropped, say_moves};
pub use self::transfer::Options;
use self::transfer::{Selection, Transfer};
use super::target::RunningFleet;
use super::text::say;

/// Only a group that has emptied can say what became of a write whose reply was lost as it gave its keys.
const EMPTY_GROUP_STAYS: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Move some of a cache's keys to another group, while they are served
    MoveKeys(MoveArgs),
    /// Move half of a cache group's keys to another, which is created if need be
    Split(SplitArgs),
    /// Move all of a cache group's keys to another, and remove it
    Merge(MergeArgs),
    /// Show which keys each cache group holds, and how far their moves have come
    Moves(look::MovesArgs),
    /// Show a key's slot, its cache group, and that group's owner
    Where(look::WhereArgs),
}

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("keys").required(true).multiple(true))]
pub struct MoveArgs {
    /// The group that is to hold them. With --replicas or --roster, it is created
    #[arg(long, value_name = "GROUP")]
    to: Name,
    /// Only keys that this group holds
    #[arg(long, group = "keys", value_name = "GROUP")]
    from: Option<Name>,
    /// Only keys of this prefix, which must be some group's whole `app.prefix`
    #[arg(long, group = "keys")]
    prefix: Option<String>,
    /// Only keys in these slots
    #[arg(long, group = "keys", value_parser = parse_slots, value_name = "FIRST-LAST")]
    slots: Option<Range<u16>>,
    /// Only keys in the slot of this {tag}
    #[arg(long, group = "keys", value_parser = slot_of_tag, conflicts_with = "slots")]
    tag: Option<Range<u16>>,
    #[command(flatten)]
    new: NewGroup,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
pub struct SplitArgs {
    /// The group that gives half
    group: Name,
    /// The group that gets it
    #[arg(long, value_name = "GROUP")]
    into: Name,
    #[command(flatten)]
    new: NewGroup,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// The group that gives everything
    group: Name,
    /// The group that gets it
    #[arg(long, value_name = "GROUP")]
    into: Name,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
struct NewGroup {
    /// The servers of a group that has to be created. It gets the settings of the one that its keys come from
    #[arg(long, value_delimiter = ',', value_name = "SERVER")]
    roster: Vec<Name>,
    /// Or how many servers it is kept on, which the fleet chooses
    #[arg(long, conflicts_with = "roster", value_name = "COUNT")]
    replicas: Option<u8>,
}

impl NewGroup {
    fn table(&self) -> Table {
        let roster = Vec::from_iter(self.roster.iter().map(|it| &**it));
        let roster = (!roster.is_empty()).then(|| ("roster".into(), roster.into()));
        roster.into_iter().chain(self.replicas.map(|it| ("replicas".into(), it.into()))).collect()
    }
}

fn parse_slots(text: &str) -> Result<Range<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse::<u16>(), last.parse::<u16>()) {
        (Ok(first), Ok(last)) if first <= last && last < SLOTS => Ok(first..last + 1),
        _ => Err(format!("give one slot or a range, from 0-{}", SLOTS - 1)),
    }
}

/// It may be written with its braces or without.
pub fn slot_of_tag(text: &str) -> Result<Range<u16>, String> {
    let tag = text.strip_prefix('{').and_then(|it| it.strip_suffix('}')).unwrap_or(text);
    if tag.is_empty() || tag.contains('}') {
        return Err("a tag is what a key has between its first { and the next }".into());
    }
    let slot = slot(format!("{{{tag}}}").as_bytes());
    Ok(slot..slot + 1)
}

impl Command {
    pub async fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::MoveKeys(args) => move_keys(args).await?,
            Command::Split(args) => split(args).await?,
            Command::Merge(args) => merge(args).await?,
            Command::Moves(args) => look::moves(args).await?,
            Command::Where(args) => look::where_is(args).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

async fn move_keys(args: MoveArgs) -> anyhow::Result<()> {
    let MoveArgs { to, from, prefix, slots, tag, new, options, target } = args;
    let mut fleet = target.directory().await?;
    ensure!(
        fleet.record().description().groups.contains_key(&to) || !new.table().is_empty(),
        "the fleet has no group {to}: to create it, add --replicas or --roster"
    );
    let selection = select(&fleet, from.as_ref(), prefix.as_deref(), slots.or(tag))?;
    Transfer { selection, to, table: new.table(), options, split: None }.run(&mut fleet).await
}

/// `create GROUP --tag TAG`. A repeat goes on where the last stopped.
pub async fn create_for(
    fleet: &mut ManagedFleet,
    (to, table): (Name, Table),
    slots: Range<u16>,
    options: Options,
) -> anyhow::Result<()> {
    let is_in_use = pieces::of_record(fleet.record())?
        .get(&to)
        .into_iter()
        .flatten()
        .any(|it| it.slots != slots);
    ensure!(!is_in_use, "{to} exists already, and has other keys: use `viewsync move-keys`");
    let table =
        if fleet.record().description().groups.contains_key(&to) { Table::new() } else { table };
    Transfer { selection: select(fleet, None, None, Some(slots))?, to, table, options, split: None }
        .run(fleet)
        .await
}

fn select(
    fleet: &ManagedFleet,
    from: Option<&Name>,
    prefix: Option<&str>,
    slots: Option<Range<u16>>,
) -> anyhow::Result<Selection> {
    let (mut all, slots) = (pieces::of_record(fleet.record())?, slots.unwrap_or(0..SLOTS));
    if let Some(from) = from {
        ensure!(all.contains_key(from), "the fleet has no cache group {from}");
        all.retain(|it, _| it == from);
    }
    let part =
        |it: &Piece| part_in(it, &slots).filter(|it| prefix.is_none_or(|all| it.prefix == all));
    all.values_mut().for_each(|it| *it = it.iter().filter_map(part).collect());
    all.retain(|_, it| !it.is_empty());
    ensure!(!all.is_empty(), "no piece has those keys: see `viewsync moves`");
    Ok(all)
}

async fn split(SplitArgs { group, into, new, options, target }: SplitArgs) -> anyhow::Result<()> {
    let mut fleet = target.directory().await?;
    let held = select(&fleet, Some(&group), None, None)?.remove(&group).unwrap_or_default();
    let (split, pieces) = match earlier_split(fleet.record(), &group, &into)? {
        Some(earlier) => earlier,
        None => {
            let half = half_of(&held, &transfer::report(&fleet, &group).await?);
            ensure!(
                !half.is_empty() && !half.iter().rev().eq(&held),
                "{group} has one slot, which cannot be divided"
            );
            let slots = half.iter().map(|it| (it.origin.clone(), it.slots.clone())).collect();
            (Split { to: into.clone(), half: slots }, half)
        }
    };
    let (selection, split) = ([(group, pieces)].into(), Some(split));
    Transfer { selection, to: into, table: new.table(), options, split }.run(&mut fleet).await
}

/// The split that this one repeats, if any, with what the source has yet to give.
fn earlier_split(
    record: &Record,
    from: &Name,
    to: &Name,
) -> anyhow::Result<Option<(Split, Vec<Piece>)>> {
    let (ledger, held) = (pieces::ledger(record)?, pieces::of_record(record)?);
    let split = ledger.groups.get(from).and_then(|it| it.split.clone());
    let Some(split) = split.filter(|it| it.to == *to) else { return Ok(None) };
    let part_at = |group: &Name| {
        let mut parts = Vec::new();
        for (origin, slots) in &split.half {
            let akin = held.get(group).into_iter().flatten().filter(|it| it.origin == *origin);
            parts.extend(akin.filter_map(|it| part_in(it, slots)));
        }
        parts
    };
    let (left, given) = (part_at(from), part_at(to));
    // The target may have passed some on since.
    let found = left.iter().chain(&given).map(|it| it.slots.len()).sum::<usize>();
    let is_whole = found == split.half.iter().map(|it| it.1.len()).sum::<usize>();
    Ok(is_whole.then_some((split, left)))
}

fn part_in(piece: &Piece, slots: &Range<u16>) -> Option<Piece> {
    let shared = piece.slots.start.max(slots.start)..piece.slots.end.min(slots.end);
    (!shared.is_empty()).then(|| piece.in_slots(shared))
}

/// By size, from the last piece back.
fn half_of(held: &[Piece], report: &Report) -> Vec<Piece> {
    // Every slot counts for something, so that a group with few keys is split too.
    let weight = |it: &Piece| transfer::size_of(report, it).1 + it.slots.len() as u64;
    let (mut wanted, mut half) = (held.iter().map(weight).sum::<u64>() / 2, Vec::new());
    for piece in held.iter().rev() {
        let (whole, slots) = (weight(piece), piece.slots.len() as u64);
        // A piece is not cut for the sake of a tenth of it.
        let count = match wanted * 10 / whole {
            0 => 0,
            9.. => slots,
            _ => (slots * wanted + whole / 2) / whole,
        };
        wanted = wanted.saturating_sub(whole * count / slots);
        half.extend(
            (count > 0).then(|| piece.in_slots(piece.slots.end - count as u16..piece.slots.end)),
        );
        if 0 < count && count < slots {
            break;
        }
    }
    half
}

async fn merge(MergeArgs { group, into, options, target }: MergeArgs) -> anyhow::Result<()> {
    let (mut fleet, is_dry_run) = (target.directory().await?, options.dry_run);
    let held = |fleet: &ManagedFleet, group: &Name| {
        let pieces = pieces::of_record(fleet.record())?.remove(group);
        pieces.with_context(|| format!("the fleet has no cache group {group}"))
    };
    ensure!(group != into, "a group cannot be merged into itself");
    let pieces = held(&fleet, &into).and(held(&fleet, &group))?;
    if !pieces.is_empty() {
        let selection = [(group.clone(), pieces)].into();
        Transfer { selection, to: into, table: Table::new(), options, split: None }
            .run(&mut fleet)
            .await?;
    }
    if is_dry_run {
        say(format_args!("{group} would then be removed"));
        return Ok(());
    }
    tokio::time::sleep(EMPTY_GROUP_STAYS).await;
    ensure!(fleet.wait_until(PATIENCE, |_, _| true).await, fleet.why_down());
    // The group's own word counts too, since a record may have gone back.
    let serves_keys = transfer::report(&fleet, &group).await?.served().next().is_some();
    let is_empty = |record: &Record| match pieces::of_record(record).map(|mut it| it.remove(&group))
    {
        _ if record.is_in_doubt() => {
            Err(format!("the record may have lost edits, so {group} stays: see `viewsync status`"))
        }
        Ok(Some(pieces)) if pieces.is_empty() && !serves_keys => Ok(()),
        _ => Err(format!("{group} has been given other keys meanwhile, and stays")),
    };
    fleet.remove_group_if(&group, is_empty).await?;
    say(format_args!("removed {group}"));
    Ok(())
}
