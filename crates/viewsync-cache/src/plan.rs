//! What the cache asks of its groups, given a fleet file and the groups that exist.
//!
//! Keys cannot move between groups, so a group that exists is always asked for the share that it has,
//! whatever the file says. A reload that says otherwise is refused. A server that starts with such a
//! file goes on without the part that is wrong, since to stop would turn a bad edit into an outage.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::bail;
use viewsync::{Fleet, Name, Server, toml};
use viewsync_ops::Application;

use crate::atlas::{Atlas, Sighting};
use crate::layout::{GroupSettings, Share};

pub struct Planner(pub Arc<Atlas>);

struct Plan {
    /// With each group's share in its `app` table.
    fleet: Fleet,
    /// For each group that the file would give other keys than it may have, why it may not.
    objections: BTreeMap<Name, String>,
    /// Those of them that have not started, and must not.
    unwelcome: Vec<Name>,
}

impl Application for Planner {
    fn prepare(&self, file: Fleet, running: Option<&Server>) -> Result<Fleet, String> {
        let prepared = || {
            let plan = self.plan(&file, running)?;
            if let Some(objection) = plan.objections.values().next() {
                bail!("{objection}. Keys cannot move between groups, so undo that edit");
            }
            Ok(plan.fleet)
        };
        prepared().map_err(|error| format!("{error:#}"))
    }
}

impl Planner {
    /// Brings a running server's fleet into line with what has been learnt since it was loaded. New
    /// groups are judged only once the other servers have been asked.
    pub fn revise(&self, server: &Server, has_surveyed: bool) -> anyhow::Result<()> {
        let current = server.fleet();
        let Plan { mut fleet, mut objections, unwelcome } = self.plan(&current, Some(server))?;
        if has_surveyed {
            fleet = fleet.without_groups(&unwelcome);
        }
        objections.retain(|group, _| fleet.group(group) != current.group(group));
        if fleet != *current && server.amend(&current, fleet)? {
            for objection in objections.values() {
                tracing::error!("{objection}. That part of the fleet file is ignored");
            }
        }
        Ok(())
    }

    fn plan(&self, file: &Fleet, running: Option<&Server>) -> anyhow::Result<Plan> {
        let known = running.map(|server| self.0.groups(server.name())).unwrap_or_default();
        let (mut prefixes, mut objections) = (BTreeMap::new(), BTreeMap::new());
        for group in file.groups() {
            prefixes.insert(group.name.clone(), GroupSettings::wanted(group)?.prefix);
        }
        for (group, Sighting { holding, .. }) in &known {
            let agreed = &holding.share.prefix;
            if let Some(wanted) = prefixes.get(group).filter(|wanted| *wanted != agreed) {
                let why = format!("group {group} has the prefix {agreed:?}, and not {wanted:?}");
                objections.insert(group.clone(), why);
            }
            // A group that the file leaves out still has its keys.
            if holding.is_open || prefixes.contains_key(group) {
                prefixes.insert(group.clone(), agreed.clone());
            }
        }

        let (mut shares, mut unwelcome) = (BTreeMap::new(), Vec::new());
        for group in file.groups().iter().map(|spec| &spec.name) {
            let held = known.get(group).map(|it| &it.holding);
            let share = held.map_or_else(|| Share::of(group, &prefixes), |it| it.share.clone());
            if !held.is_some_and(|it| it.is_open)
                && let Some((rival, Sighting { server, holding })) =
                    self.0.rivals(group, None, &share).first()
            {
                let why = format!("group {group} would take keys that {rival} holds, at {server}");
                objections.insert(group.clone(), why);
                unwelcome.extend((held.is_none() && holding.is_open).then(|| group.clone()));
            }
            shares.insert(group, (share.prefix.clone(), toml::Value::try_from(share)?));
        }
        let fleet = file.with_group_apps(|group, app| {
            let (prefix, share) = shares[group].clone();
            app.extend([("prefix".into(), prefix.into()), ("share".into(), share)]);
        })?;
        Ok(Plan { fleet, objections, unwelcome })
    }
}
