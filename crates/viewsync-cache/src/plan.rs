//! The two rules that keep a key in one group, whatever fleet files say.
//!
//! 1. **A group keeps the share that it started with.** Its servers ask for that share, and never for
//!    the one that their files would give it.
//! 2. **A group starts only if no other holds any of its keys.** An operator's command brings a
//!    [`Census`] of the whole fleet to judge by. Under `auto_init` a server has only its own groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{bail, ensure};
use viewsync::{Configuration, Fleet, GroupSpec, Name, toml};
use viewsync_ops::{Application, Census};

use crate::layout::{GroupSettings, Share};

/// A group, and what it has agreed on, when this server asks it for another share.
pub type Correction = (Name, Arc<Configuration>);

pub struct Planner;

impl Application for Planner {
    fn prepare(&self, file: &Fleet, census: &Census) -> Result<Fleet, String> {
        in_words(Plan::new(file, census).and_then(|plan| plan.fleet()))
    }

    fn allow_reload(&self, file: &Fleet, running: &Fleet, census: &Census) -> Result<(), String> {
        in_words(Plan::new(file, census).and_then(|plan| plan.check_edit(running)))
    }

    fn start_vetoes(
        &self,
        file: &Fleet,
        running: &Fleet,
        census: &Census,
    ) -> Result<BTreeMap<Name, String>, String> {
        in_words(Plan::new(file, census).and_then(|plan| plan.start_vetoes(running)))
    }
}

fn in_words<T>(outcome: anyhow::Result<T>) -> Result<T, String> {
    outcome.map_err(|error| format!("{error:#}"))
}

struct Plan<'a> {
    file: &'a Fleet,
    census: &'a Census,
    /// As the file has them.
    prefixes: BTreeMap<Name, String>,
    /// The shares of the groups that have started, in the file or not.
    held: Vec<(&'a Name, Share)>,
    /// What each group holds or, if it has not started, would hold.
    shares: BTreeMap<Name, Share>,
}

impl<'a> Plan<'a> {
    fn new(file: &'a Fleet, census: &'a Census) -> anyhow::Result<Plan<'a>> {
        let (mut prefixes, mut held) = (BTreeMap::new(), Vec::new());
        for group in file.groups() {
            prefixes.insert(group.name.clone(), GroupSettings::wanted(group)?.prefix);
        }
        for (group, configuration) in &census.started {
            held.push((group, GroupSettings::agreed(configuration)?.share));
        }
        let by_file = prefixes.keys().map(|group| (group.clone(), Share::of(group, &prefixes)));
        let mut shares: BTreeMap<_, _> = by_file.collect();
        shares.extend(held.iter().map(|(group, share)| ((*group).clone(), share.clone())));
        Ok(Plan { file, census, prefixes, held, shares })
    }

    /// The file, with each group's share in its `app` table, and `answer_at` spelt out so that every build
    /// reads it alike.
    fn fleet(&self) -> anyhow::Result<Fleet> {
        let answer_at = toml::Value::try_from(GroupSettings::default().answer_at)?;
        let fleet = self.file.with_group_apps(|group, app| {
            app.entry("answer_at").or_insert(answer_at.clone());
            let share = &self.shares[group];
            app.insert("prefix".into(), share.prefix.clone().into());
            app.insert("share".into(), toml::Value::try_from(share).expect("a share fits TOML"));
        })?;
        // Under `auto_init` no operator's command stands between such a group and its start.
        let intruders =
            self.unstarted().filter(|it| self.file.auto_init() && self.overlap(it).is_some());
        Ok(fleet.without_groups(&Vec::from_iter(intruders.cloned())))
    }

    /// A group that the running fleet has already is left to [`Plan::start_vetoes`]. It may well have
    /// started, with another share, on servers that the census does not cover.
    fn check_edit(&self, running: &Fleet) -> anyhow::Result<()> {
        const CURE: &str = "Keys cannot move between groups, so undo that edit";
        for (group, wanted) in &self.prefixes {
            let agreed = &self.shares[group].prefix;
            ensure!(
                agreed == wanted,
                "group {group} has the prefix {agreed:?}, and not {wanted:?}. {CURE}"
            );
        }
        let mut added = self.unstarted().filter(|group| running.group(group).is_none());
        match added.find_map(|group| self.overlap(group)) {
            Some(overlap) => bail!("{overlap}. {CURE}"),
            None => Ok(()),
        }
    }

    fn start_vetoes(&self, running: &Fleet) -> anyhow::Result<BTreeMap<Name, String>> {
        // This server's own file may still have a group that the operator's has dropped or changed.
        let is_silent = |spec: &&GroupSpec| {
            !self.census.has_started(&spec.name)
                && !self.census.starting.contains(&spec.name)
                && spec.roster.iter().any(|server| self.census.silent.contains(server))
        };
        let mut silent = Vec::new();
        for spec in self.file.groups().iter().chain(running.groups()).filter(is_silent) {
            silent.push((&spec.name, GroupSettings::wanted(spec)?.prefix));
        }
        // A file cannot say which other groups there were when a silent one started, and so not
        // which of the keys with its prefix it holds.
        let doubt = |group: &Name| {
            let share = Some(&self.shares[group]).filter(|_| !self.census.has_started(group))?;
            let (other, _) =
                silent.iter().find(|(it, prefix)| *it != group && share.is_related_to(prefix))?;
            Some(format!(
                "group {other} may hold some of the keys of {group}, and some of its servers do not \
                 answer: bring them back or, if they are gone for good, take them off its roster and reload"
            ))
        };
        let veto =
            |group: &Name| Some((group.clone(), self.overlap(group).or_else(|| doubt(group))?));
        Ok(self.shares.keys().filter_map(veto).collect())
    }

    fn unstarted(&self) -> impl Iterator<Item = &Name> {
        self.prefixes.keys().filter(|group| !self.census.has_started(group))
    }

    fn overlap(&self, group: &Name) -> Option<String> {
        let share = &self.shares[group];
        let (holder, _) =
            self.held.iter().find(|(it, held)| *it != group && held.overlaps(share))?;
        Some(format!("group {group} would take keys that {holder} holds"))
    }
}
