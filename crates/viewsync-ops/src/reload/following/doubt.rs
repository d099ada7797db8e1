//! Beside a record in doubt, this server's own files know better (D10).

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync::directory::{
    Description, Findings, FoundGroup, GroupEntry, Record, Stage, is_directory_group,
};
use viewsync::toml::{Table, Value};
use viewsync::{Configuration, Delivery, Fleet, MessageOrder, Name, Note, Origin, Plan, app_table};

use crate::reload::Reloader;

fn set(table: &mut Table, key: &str, value: impl Into<Value>) {
    table.insert(key.into(), value.into());
}

impl Reloader {
    /// The notes of the groups that this server has a part in. One that has left a group keeps its note for ever.
    pub(super) fn own_notes(&self) -> BTreeMap<Name, Note> {
        let notes = self.server.notes().into_iter().filter(|it| !is_directory_group(&it.0));
        let notes = notes.filter_map(|(group, it)| Some((group, it.legible()?.clone())));
        notes.filter(|(_, it)| it.configuration.lists(self.server.name())).collect()
    }

    /// What the record lacks of this server's groups. Only one that runs can take the place of another of its name.
    pub(crate) fn findings(&self, record: &Record, runs: impl Fn(&Name) -> bool) -> Findings {
        let mut findings = Findings { holders: Some(self.holders(record)), ..Findings::default() };
        for (group, note) in self.own_notes() {
            let (life, agreed) = (record.lives().get(&group), &*note.configuration);
            let is_another = || {
                let began = life.and_then(|it| it.app.as_ref());
                let both = self.application.custodial().zip(began);
                both.is_some_and(|(it, began)| !it.is_same_group(began, &agreed.app))
            };
            match record.description().groups.get(&group) {
                Some(_) if life.is_some_and(|it| it.stage != Stage::Started) => {}
                Some(_) if runs(&group) && is_another() => {}
                Some(entry) => {
                    findings.settings.extend(self.stronger(entry, agreed).map(|it| (group, it)));
                    continue;
                }
                None => {}
            }
            let (entry, app) = (self.entry_of(agreed), agreed.app.to_vec().into());
            findings.groups.insert(
                group,
                FoundGroup { entry, identity: note.identity, app, as_of: note.as_of },
            );
        }
        findings
    }

    /// A group that the record has must run or be forced, which accounts for its past servers. Nothing would for any other.
    fn holders(&self, record: &Record) -> BTreeMap<Name, Name> {
        let mut groups = self.server.unsettled_groups();
        groups.extend(self.server.fleet().groups().iter().map(|it| it.name.clone()));
        groups.retain(|it| !record.description().groups.contains_key(it));
        let mut holders = BTreeMap::new();
        for (group, rosters) in self.server.past_rosters(&groups) {
            let lacking = rosters.servers().filter(|it| record.lacks(it));
            holders.extend(lacking.map(|it| (it.clone(), group.clone())));
        }
        holders
    }

    /// The entry's settings with the stronger of each, unless it has those.
    pub(super) fn stronger(&self, entry: &GroupEntry, agreed: &Configuration) -> Option<String> {
        let old = app_table(entry.settings.as_bytes()).ok()?;
        let mut table = old.clone();
        match self.application.custodial() {
            Some(application) => application.strengthen(&mut table, agreed),
            None if agreed.durable => set(&mut table, "durable", true),
            None => {}
        }
        if agreed.order == MessageOrder::Total {
            set(&mut table, "order", "total");
        } else if agreed.delivery == Delivery::Safe && table.get("order") != Some(&"total".into()) {
            set(&mut table, "delivery", "safe");
        }
        (table != old).then(|| table.to_string())
    }

    fn entry_of(&self, agreed: &Configuration) -> GroupEntry {
        let (mut table, mut app) = (Table::new(), app_table(&agreed.app).unwrap_or_default());
        self.application.custodial().inspect(|it| it.as_written(&mut app));
        set(&mut table, "durable", agreed.durable);
        table.extend((!app.is_empty()).then(|| ("app".into(), app.into())));
        if agreed.evict_after
            != Duration::from_millis(self.server.fleet().settings().evict_after_ms)
        {
            set(&mut table, "evict_after_ms", agreed.evict_after.as_millis() as i64);
        }
        let entry = GroupEntry {
            roster: agreed.roster.clone(),
            settings: table.to_string(),
            replicas: None,
        };
        GroupEntry { settings: self.stronger(&entry, agreed).unwrap_or(entry.settings), ..entry }
    }

    /// The roll call would only undo it, since it cannot tell such an edit from one that the record has lost.
    pub(super) fn check_none_is_weakened(
        &self,
        record: &Record,
        running: &Fleet,
        result: &Description,
    ) -> Result<(), String> {
        for (group, entry) in &result.groups {
            let is_changed = record
                .description()
                .groups
                .get(group)
                .is_some_and(|it| it.settings != entry.settings);
            if is_changed
                && running
                    .configuration(group)
                    .is_some_and(|it| self.stronger(entry, &it).is_some())
            {
                return Err(format!(
                    "the record may have lost edits, so {group} cannot promise less until the roll call ends: see `viewsync status`"
                ));
            }
        }
        Ok(())
    }

    /// A record in doubt cannot say what a group holds, so the group must wait to be told.
    pub(crate) fn check_loss(
        &self,
        record: &Record,
        group: &Name,
        plan: &Plan,
    ) -> Result<(), String> {
        let entry = record.description().groups.get(group);
        let entry = entry.filter(|_| record.is_in_doubt() && plan.origin == Origin::MayHaveLost);
        let Some((application, entry)) = self.application.custodial().zip(entry) else {
            return Ok(());
        };
        let waits = |it: &GroupEntry| {
            app_table(it.settings.as_bytes()).is_ok_and(|it| application.waits_to_be_told(&it))
        };
        // One that starts from a note with other settings halts until it has the record's.
        if waits(entry)
            && (plan.app_settings_in_doubt || waits(&self.entry_of(&plan.configuration)))
        {
            return Ok(());
        }
        Err("the record may have lost edits, and the group would not wait to be told its keys: run the command \
             again, with this release's program".into())
    }
}
