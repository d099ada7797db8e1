//! Which group holds which keys, by a managed fleet's record.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use viewsync::directory::{Edit, GroupEntry, Record, Stage, decode, is_directory_group};
use viewsync::{Name, app_table, toml};
use viewsync_moves::{Facts, Ledger};
use viewsync_ops::{Client, few};
use viewsync_replica::{OnLoss, Piece, Report, Share};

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

/// Which keys have been left with no group, if any have.
pub fn orphans(record: &Record) -> anyhow::Result<Option<String>> {
    let ledger = ledger(record)?;
    let lost = few(ledger.orphans().map(|(from, piece)| format!("{piece}, which left {from}")), 8);
    Ok((!lost.is_empty()).then(|| format!("no group holds {lost}")))
}

/// What the mover goes by. `strays` are the running groups that the record lacks, with their `app` tables.
pub fn facts(record: &Record, strays: &BTreeMap<Name, Vec<u8>>) -> anyhow::Result<Facts> {
    let lives = record
        .lives()
        .iter()
        .filter(|(it, life)| !is_directory_group(it) && life.stage == Stage::Started);
    let apps = lives.filter_map(|(group, life)| Some((group, &life.app.as_ref()?[..])));
    let (mut groups, mut halting) = (BTreeMap::new(), BTreeSet::new());
    for (group, app) in apps.chain(strays.iter().map(|(group, app)| (group, &app[..]))) {
        // One whose table cannot be read is halted, or is no cache's.
        if let (Ok(settings), false) = (settings::from_agreed(app), is_directory_group(group)) {
            groups.insert(group.clone(), Vec::from_iter(settings.share.first_piece(group)));
            let now =
                record.description().groups.get(group).and_then(|it| app_setting(it, "on_loss"));
            if settings.on_loss == OnLoss::Halt || now.is_some_and(|it| it.as_str() == Some("halt"))
            {
                halting.insert(group.clone());
            }
        }
    }
    let movable =
        groups.keys().filter(|it| record.description().groups.get(*it).is_some_and(is_movable));
    Ok(Facts {
        version: record.version(),
        ledger: ledger(record)?,
        needs_audit: record.custody_needs_audit(),
        movable: movable.cloned().collect(),
        set_to_halt: groups
            .keys()
            .filter(|it| record.mark_of(it).is_some() && !carries_on(record, it))
            .cloned()
            .collect(),
        groups,
        halting,
    })
}

/// The pieces of every cache group that has started, movable or not.
pub fn of_record(record: &Record) -> anyhow::Result<BTreeMap<Name, Vec<Piece>>> {
    let Facts { ledger, mut groups, .. } = facts(record, &BTreeMap::new())?;
    for (group, holding) in ledger.groups {
        groups.entry(group).and_modify(|it| *it = holding.pieces().cloned().collect());
    }
    Ok(groups)
}

fn app_setting(group: &GroupEntry, key: &str) -> Option<toml::Value> {
    app_table(group.settings.as_bytes()).ok()?.get("app")?.get(key).cloned()
}

/// By its present settings, whatever it began with.
pub fn carries_on(record: &Record, group: &Name) -> bool {
    let setting = record.description().groups.get(group).and_then(|it| app_setting(it, "on_loss"));
    setting.is_some_and(|it| it.as_str() == Some("carry_on"))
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
