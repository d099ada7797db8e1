//! A managed fleet's record in the place of the fleet file: running it, and judging a change to it.

mod doubt;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, MutexGuard, PoisonError};

use viewsync::directory::{Description, Item, Key, Record, Stage, Version};
use viewsync::{Configuration, Fleet, Name, Order};

use super::Reloader;
use crate::census::Census;
use crate::record_files::{describe, fleet_of};

type Started = BTreeMap<Name, Arc<Configuration>>;

/// What this server runs of the record.
#[derive(Debug, Default)]
pub(super) struct Following {
    /// It takes the place of all but the file's paths and listeners.
    pub description: Option<Arc<Description>>,
    /// What each group began with, which no server then needs to ask it.
    started: Arc<Started>,
    marks: BTreeMap<Name, u64>,
}

fn with_app(roster: &[Name], app: &[u8]) -> Arc<Configuration> {
    Configuration { app: app.to_vec().into(), ..Configuration::new(roster.iter().cloned()) }.into()
}

/// A removed group is among them for as long as it has a tombstone, since it may still be running somewhere.
fn started_in(record: &Record) -> Started {
    let started = record.lives().iter().filter_map(|(group, life)| {
        let roster = record.description().groups.get(group).map_or(&[][..], |it| &it.roster);
        Some((group.clone(), with_app(roster, life.app.as_ref()?)))
    });
    started.collect()
}

fn census_of(started: Started) -> Census {
    Census { started: started.into_iter().collect(), ..Census::default() }
}

impl Reloader {
    pub(super) fn following(&self) -> MutexGuard<'_, Following> {
        self.following.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn follows_a_record(&self) -> bool {
        self.following().description.is_some()
    }

    /// The record knows better than a note, which may be of an earlier group of the name.
    pub(super) fn with_record(&self, mut census: Census) -> Census {
        let started = self.following().started.clone();
        census.started.retain(|(group, _)| !started.contains_key(group));
        census.started.extend(Started::clone(&started));
        census
    }

    /// [`Reloader::follow`], on a thread of its own and never during a reload.
    pub(crate) async fn follow_later(
        self: &Arc<Self>,
        record: Arc<Record>,
    ) -> Result<BTreeMap<Key, String>, String> {
        let (_reloading, reloader) = (self.reloading.lock().await, self.clone());
        tokio::task::spawn_blocking(move || reloader.follow(&record))
            .await
            .map_err(|it| it.to_string())?
    }

    /// Runs as much of the record as this server can without a restart. Returns the rest, with the reasons.
    pub(crate) fn follow(&self, record: &Record) -> Result<BTreeMap<Key, String>, String> {
        let _replacing = self.replacing.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut wanted, mut started) = (record.fleet_for(self.server.name()), started_in(record));
        for (group, note) in record.is_in_doubt().then(|| self.own_notes()).into_iter().flatten() {
            started.remove(&group);
            if let Some(entry) = wanted.groups.get_mut(&group)
                && let Some(settings) = self.stronger(entry, &note.configuration)
            {
                entry.settings = settings;
            }
        }
        let started = Arc::new(started);
        let marks =
            BTreeMap::from_iter(record.lives().iter().map(|(it, life)| (it.clone(), life.mark)));
        let mut following = self.following();
        let running = following.description.clone();
        let is_new = |(it, mark): &(&Name, &u64)| {
            running.is_some() && **mark != 0 && following.marks.get(*it) != Some(mark)
        };
        let new = Vec::from_iter(marks.iter().filter(is_new).map(|(it, _)| it.clone()));
        if running.as_deref() == Some(&wanted) && following.started == started && new.is_empty() {
            return Ok(BTreeMap::new());
        }
        (following.started, following.marks) = (started, marks);
        drop(following);

        new.iter().for_each(|it| self.expect_new_group(record, it));
        let (fleet, description, waiting) = self.usable_part(wanted, running)?;
        if fleet != *self.server.fleet() || !new.is_empty() {
            let _home = self.home.enter();
            self.server.reload_with(fleet, None).map_err(|error| error.to_string())?;
        }
        self.following().description = Some(description.into());
        Ok(waiting)
    }

    fn expect_new_group(&self, record: &Record, group: &Name) {
        let life = &record.lives()[group];
        let precedes = |version: &str| {
            let is_earlier = |it: Version| it.count < life.ordered_at && record.extends(it);
            !matches!(life.stage, Stage::Removed(_)) && version.parse().is_ok_and(is_earlier)
        };
        let roster = record.description().groups.get(group).map_or(&[][..], |it| &it.roster);
        let its = with_app(roster, life.app.as_ref().map_or(&[], |it| it));
        self.server.expect_new_group((group, &its), life.mark, precedes);
    }

    fn usable_part(
        &self,
        wanted: Description,
        running: Option<Arc<Description>>,
    ) -> Result<(Fleet, Description, BTreeMap<Key, String>), String> {
        let usable = |description: &Description| {
            let fleet = self.prepared(description)?;
            self.check(&fleet).map(|()| fleet).map_err(|error| error.to_string())
        };
        if let Ok(fleet) = usable(&wanted) {
            return Ok((fleet, wanted, BTreeMap::new()));
        }
        let running = running.unwrap_or_else(|| describe(&self.server.fleet()).into());
        let mut base = Description::clone(&running);
        for (name, server) in &wanted.servers {
            base.servers.entry(name.clone()).or_insert_with(|| server.clone());
        }
        let me = self.server.name();
        // Only what concerns this server can need its restart, or its disk.
        let objection = |item: &Item| match item {
            Item::Server(name, _) if name != me => None,
            Item::Group(_, group) if !group.roster.contains(me) => None,
            _ => {
                let mut trial = base.clone();
                trial.set(item.clone());
                usable(&trial).err()
            }
        };
        let (part, waiting) = wanted.in_place_of(&running, objection);
        Ok((usable(&part)?, part, waiting))
    }

    /// What the application makes of a description, at this server.
    pub(crate) fn prepared(&self, description: &Description) -> Result<Fleet, String> {
        let file = fleet_of(&self.server.fleet(), description)?;
        self.application.prepare(&file, &self.own_census())
    }

    /// Whether the library and the application allow a change of the record to this result, beside running groups
    /// that it lacks. Gives the `app` table that each new group is to start with.
    pub(crate) fn judge(
        &self,
        record: &Record,
        strays: BTreeMap<Name, Vec<u8>>,
        result: &Description,
    ) -> Result<BTreeMap<Name, Vec<u8>>, String> {
        let local = self.server.fleet();
        let (before, file) = (fleet_of(&local, record.description())?, fleet_of(&local, result)?);
        check_edit(record, &before, &file)?;
        let mut started = started_in(record);
        started.extend(strays.into_iter().map(|(it, app)| (it, with_app(&[], &app))));
        let census = Census { custody: Some(record.custody().clone()), ..census_of(started) };
        let application = &self.application;
        let running = application.prepare(&before, &census)?;
        application.allow_reload(&file, &running, &census)?;
        if record.is_in_doubt() {
            self.check_none_is_weakened(record, &running, result)?;
        }
        let fleet = application.prepare(&file, &census)?;

        let names = result.groups.keys().filter(|it| before.group(it).is_none());
        let planned = Started::from_iter(
            names.filter_map(|it| Some((it.clone(), fleet.configuration(it)?.into()))),
        );
        let apps = planned.iter().map(|(it, planned)| (it.clone(), planned.app.to_vec())).collect();
        let (starting, order) =
            (BTreeSet::from_iter(planned.keys().cloned()), Some(Order::Init { absent: [].into() }));
        if !starting.is_empty() {
            let census = Census { starting, planned, order, ..census };
            let mut vetoes = application.start_vetoes(&file, &running, &census)?;
            census.starting.iter().find_map(|it| vetoes.remove(it)).map_or(Ok(()), Err)?;
        }
        Ok(apps)
    }
}

fn check_edit(record: &Record, before: &Fleet, after: &Fleet) -> Result<(), String> {
    let moves = |it: &&viewsync::ServerSpec| {
        let is_dialled = !record.is_parked(&it.name) || record.is_voter(&it.name);
        is_dialled && before.server(&it.name).is_some_and(|was| was.address != it.address)
    };
    if after
        .named_format()
        .is_some_and(|it| it < before.named_format().unwrap_or(viewsync::Format::V8))
    {
        Err("`format` can never be lowered".into())
    } else if let Some(it) = after.servers().iter().find(|it| it.http.is_none()) {
        Err(format!("servers.{}: every server of a managed fleet needs an `http` address", it.name))
    } else if after.servers().iter().filter(moves).count() > 1 {
        Err("servers could not find each other if several changed `address` at once: change one, restart it, and then the next".into())
    } else {
        Ok(())
    }
}
