//! Which group holds which keys, by a managed fleet's record.

use std::collections::BTreeMap;

use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use viewsync::directory::{Edit, GroupEntry, Record, Stage, Version, decode, is_directory_group};
use viewsync::{Name, app_table, toml};
use viewsync_moves::{Facts, Ledger};
use viewsync_ops::Client;
use viewsync_replica::{Piece, Report, Share};

use crate::settings;

/// What a cache answers on its operator port, besides `backup`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// Gets whether that member owns the group, and its [`Report`].
    Report(Name),
}

/// The report of this group's owner, if that answers, with the latest use of several slots that any member has seen.
pub async fn report(client: &Client, group: &Name) -> Option<Report> {
    let (roster, question) =
        (&client.fleet().group(group)?.roster, &Question::Report(group.clone()));
    let answers = join_all(roster.iter().map(|it| client.ask_application(it, question))).await;
    let reports =
        Vec::<(bool, Report)>::from_iter(answers.iter().flatten().flat_map(|it| decode(it)));
    let across_slots =
        reports.iter().filter_map(|it| it.1.across_slots.clone()).min_by_key(|it| it.1);
    reports.into_iter().find(|it| it.0).map(|it| Report { across_slots, ..it.1 })
}

/// The record's ledger.
pub fn ledger(record: &Record) -> anyhow::Result<Ledger> {
    Ledger::read(record.custody()).context("cannot read the record's pieces")
}

/// What the mover goes by.
pub fn facts(record: &Record) -> anyhow::Result<Facts> {
    let mut facts = Facts {
        version: record.version(),
        ledger: ledger(record)?,
        is_in_doubt: record.is_in_doubt(),
        ..Facts::default()
    };
    facts.needs_roll_call = record.custody_is_unchecked()
        || facts.ledger.has_orphans()
        || facts.ledger.groups.keys().any(|it| !record.lives().contains_key(it));
    for (group, entry) in record.description().groups.iter().filter(|it| !is_directory_group(it.0))
    {
        let life = record.lives().get(group).filter(|it| it.stage == Stage::Started);
        // One whose table cannot be read is halted, or is no cache's.
        if let Some(Ok(began)) = life.and_then(|it| Some(settings::from_agreed(it.app.as_ref()?))) {
            facts.groups.insert(group.clone(), Vec::from_iter(began.share.first_piece(group)));
            // A count is all that is kept. This generation can only make it seem later.
            let created = life.filter(|it| it.mark != 0 && !facts.groups[group].is_empty());
            let created =
                created.map(|it| Version { count: it.ordered_at, hash: 0, ..facts.version });
            facts.created.extend(created.map(|it| (group.clone(), it)));
            facts.movable.extend(is_movable(entry).then(|| group.clone()));
            facts.set_to_halt.extend((!carries_on(entry)).then(|| group.clone()));
        }
    }
    Ok(facts)
}

/// The pieces of every cache group that has started, movable or not.
pub fn of_record(record: &Record) -> anyhow::Result<BTreeMap<Name, Vec<Piece>>> {
    let Facts { ledger, mut groups, .. } = facts(record)?;
    for (group, holding) in ledger.groups {
        groups.entry(group).and_modify(|it| *it = holding.pieces().cloned().collect());
    }
    Ok(groups)
}

fn app_setting(group: &GroupEntry, key: &str) -> Option<toml::Value> {
    app_table(group.settings.as_bytes()).ok()?.get("app")?.get(key).cloned()
}

fn carries_on(group: &GroupEntry) -> bool {
    app_setting(group, "on_loss") == Some("carry_on".into())
}

fn is_movable(group: &GroupEntry) -> bool {
    app_setting(group, "movable") == Some(true.into())
}

/// A group's table, with `movable` set.
pub fn made_movable(mut table: toml::Table) -> toml::Table {
    if let toml::Value::Table(app) = table.entry("app").or_insert(toml::Table::new().into()) {
        app.insert("movable".into(), true.into());
    }
    table
}

/// The edit that makes these groups movable, unless they all are.
pub fn enrolment<'a>(record: &Record, groups: impl IntoIterator<Item = &'a Name>) -> Option<Edit> {
    let mut edit = Edit { based_on: Some(record.version()), ..Edit::default() };
    for group in groups {
        let entry = record.description().groups.get(group).filter(|it| !is_movable(it));
        if let Some((entry, Ok(table))) = entry.map(|it| (it, app_table(it.settings.as_bytes()))) {
            let settings = made_movable(table).to_string();
            // With none, a group that the fleet places stays wherever it has got to.
            let roster = if entry.replicas.is_some() { Vec::new() } else { entry.roster.clone() };
            edit.items
                .groups
                .insert(group.clone(), GroupEntry { settings, roster, ..entry.clone() });
        }
    }
    Some(edit).filter(|it| !it.items.groups.is_empty())
}

/// The same for those in the ledger, where a roll call may have put any.
pub fn lapsed_enrolment(record: &Record, facts: &Facts) -> Option<Edit> {
    let lapsed = facts.ledger.groups.keys().filter(|it| !facts.movable.contains(*it));
    enrolment(record, lapsed.filter(|_| !facts.is_in_doubt))
}

/// The same for the cache groups among these, which are about to be forced with a possible loss. A record in doubt
/// cannot show that their keys have never moved, so they must hold nothing until they are told.
pub fn enrolment_to_force<'a>(
    record: &Record,
    groups: impl IntoIterator<Item = &'a Name>,
) -> Option<Edit> {
    let is_cache = |it: &&Name| {
        record
            .lives()
            .get(*it)
            .and_then(|it| it.app.as_ref())
            .is_some_and(|it| settings::is_a_caches(it))
    };
    enrolment(record, groups.into_iter().filter(|it| record.is_in_doubt() && is_cache(it)))
}

/// Why a new group may not begin with this share. A piece outlives the group whose share it was, and keeps its name.
pub(crate) fn veto(ledger: &Ledger, group: &Name, share: &Share) -> Option<String> {
    let new = share.first_piece(group)?;
    let (holder, piece) =
        ledger.pieces().find(|(_, it)| it.origin == new.origin || it.overlaps(&new))?;
    Some(match piece.overlaps(&new) {
        true => format!("group {group} would take keys that {holder} holds"),
        false => format!("{holder} holds keys of an earlier group {group}: choose another name"),
    })
}
