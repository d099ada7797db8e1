//! `viewsync moves` and `viewsync where`, and what `status` says of moves.

use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;

use anyhow::ensure;
use futures_util::future::join_all;
use viewsync::Name;
use viewsync::directory::{Record, is_directory_group};
use viewsync_moves::Ledger;
use viewsync_ops::managed::{ManagedFleet, PATIENCE};
use viewsync_ops::{Client, GroupOverview, Health, Overview, size};
use viewsync_plan::{pieces, settings};
use viewsync_replica::{Piece, slot};

use super::transfer::{edit, progress, size_of};
use crate::commands::target::{RunningFleet, overview};
use crate::commands::text::{Table, few, say};

/// So many groups are asked at once.
const GROUPS_AT_ONCE: usize = 32;

#[derive(Debug, clap::Args)]
pub struct MovesArgs {
    /// End the move that this group takes part in. A piece that has been given stays given
    #[arg(long, value_name = "GROUP")]
    cancel: Option<Name>,
    #[command(flatten)]
    target: RunningFleet,
}

#[derive(Debug, clap::Args)]
pub struct WhereArgs {
    /// The keys
    #[arg(required = true)]
    keys: Vec<OsString>,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn moves(MovesArgs { cancel, target }: MovesArgs) -> anyhow::Result<()> {
    if let Some(group) = cancel {
        return self::cancel(&group, target).await;
    }
    let fleet = target.managed().await?;
    let (client, held) = (fleet.client()?, Vec::from_iter(pieces::of_record(fleet.record())?));
    let mut rows = Vec::new();
    for some in held.chunks(GROUPS_AT_ONCE) {
        let reports = join_all(some.iter().map(|it| pieces::report(&client, &it.0))).await;
        for ((group, pieces), report) in some.iter().zip(reports) {
            rows.extend(pieces.is_empty().then(|| [group, "none", "-", "-"].map(String::from)));
            rows.extend(pieces.iter().map(|piece| {
                let sizes = report.as_ref().map(|it| size_of(it, piece));
                let [keys, bytes] =
                    sizes.map_or(["-", "-"].map(String::from), |it| [it.0.to_string(), size(it.1)]);
                [group.to_string(), piece.to_string(), keys, bytes]
            }));
        }
    }
    say(Table::new(["GROUP", "PIECE", "KEYS", "SIZE"], rows.into_iter()));
    for (group, holding) in pieces::ledger(fleet.record())?.groups {
        holding
            .failure
            .inspect(|why| say(format_args!("the last move from {group} ended early: {why}")));
    }
    say_dropped(&fleet, &pieces::ledger(fleet.record())?);
    say_moves(&client, &fleet, &[]).await
}

/// A line for each piece that this generation's roll call has left out.
pub fn say_dropped(fleet: &ManagedFleet, ledger: &Ledger) {
    for (group, holding) in &ledger.groups {
        let dropped = holding.dropped.iter().flatten();
        for (piece, _) in
            dropped.filter(|it| it.1.generation == fleet.record().version().generation)
        {
            say(format_args!(
                "{group} no longer holds {piece}, since another group has some of those keys, or their first group's name. \
                 The rest count as removed."
            ));
        }
    }
}

async fn cancel(group: &Name, target: RunningFleet) -> anyhow::Result<()> {
    let mut fleet = target.directory().await?;
    let is_moving =
        |record: &Record| pieces::ledger(record).is_ok_and(|it| it.plan_of(group).is_some());
    ensure!(is_moving(fleet.record()), "no keys are moving to or from {group}");
    edit(&mut fleet, |ledger| {
        ledger.cancel(group, "an operator cancelled it");
        Ok(())
    })
    .await?;
    let has_ended = fleet.wait_until(PATIENCE, |it, _| !is_moving(it.record())).await;
    say(if has_ended { "the move has ended" } else { "the move will end once both groups run" });
    Ok(())
}

/// A line for each move, and for each of these groups that must be refilled with other keys than its prefix says.
pub async fn say_moves(
    client: &Client,
    fleet: &ManagedFleet,
    groups: &[GroupOverview],
) -> anyhow::Result<()> {
    let ledger = pieces::ledger(fleet.record())?;
    join_all(ledger.plans().map(|(from, plan)| progress(client, from, plan)))
        .await
        .iter()
        .for_each(say);
    for group in groups.iter().filter(|it| it.health == Health::Halted).map(|it| &it.group) {
        match moved_keys(fleet, &ledger, group) {
            Ok(Some(it)) => {
                say(format_args!("a refill of {group} must have just these keys: {it}"))
            }
            Ok(None) => {}
            Err(why) => say(why),
        }
    }
    Ok(())
}

/// What a halted group's refill must have, unless that is its share. It is an error while that may still change.
pub fn moved_keys(
    fleet: &ManagedFleet,
    ledger: &Ledger,
    group: &Name,
) -> Result<Option<String>, String> {
    let holding = ledger.groups.get(group);
    let until = if fleet.record().is_in_doubt() {
        "the roll call has ended"
    } else if ledger.plan_of(group).is_some() {
        "its move has ended, for which both groups must run"
    } else if holding.is_some() && fleet.summary().is_none_or(|it| !it.can_publish) {
        "the directory is running"
    } else {
        let listed = holding.map(|it| few(it.pieces(), usize::MAX));
        return Ok(listed.map(|it| if it.is_empty() { "no keys".into() } else { it }));
    };
    Err(format!("do not refill {group} yet: which keys it holds is not known until {until}"))
}

pub async fn where_is(WhereArgs { keys, target }: WhereArgs) -> anyhow::Result<()> {
    let (client, managed) = target.glance().await?;
    let Overview { groups, .. } = overview(&client, &[]).await?;
    let recorded = managed.as_ref().map(|it| pieces::of_record(it.record())).transpose()?;
    let pieces_of = |it: &GroupOverview| -> Option<Vec<Piece>> {
        match &recorded {
            Some(recorded) => recorded.get(&it.group).cloned(),
            None => Some(Vec::from_iter(
                settings::agreed(it.agreed.as_ref()?).ok()?.share.first_piece(&it.group),
            )),
        }
    };
    let caches = groups.iter().filter(|it| !is_directory_group(&it.group));
    let held = Vec::from_iter(caches.filter_map(|it| Some((it, pieces_of(it)?))));
    let row = |key: &OsString| {
        let key = key.as_bytes();
        let holder =
            held.iter().find(|(_, pieces)| pieces.iter().any(|it| it.contains(key))).map(|it| it.0);
        let [group, owner] =
            [holder.map(|it| &it.group), holder.and_then(|it| it.figures.owner.as_ref())]
                .map(|it| it.map_or("-".into(), Name::to_string));
        [key.escape_ascii().to_string(), slot(key).to_string(), group, owner]
    };
    say(Table::new(["KEY", "SLOT", "GROUP", "OWNER"], keys.iter().map(row)));
    Ok(())
}
