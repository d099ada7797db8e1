//! Keeps the directory's group out of an application's sight.

use std::collections::BTreeMap;
use std::sync::Arc;

use viewsync::directory::is_directory_group;
use viewsync::{Configuration, Fleet, Name, Scope};

use crate::application::{Application, Custodial};
use crate::census::Census;

pub(crate) struct BesideDirectory(pub Arc<dyn Application>);

fn without_directory(fleet: &Fleet) -> Fleet {
    let names = fleet.groups().iter().map(|it| &it.name).filter(|it| is_directory_group(it));
    fleet.clone().without_groups(&Vec::from_iter(names.cloned()))
}

fn is_directory(configuration: &Configuration) -> bool {
    *configuration.app == *b"viewsync_directory = true\n"
}

impl Application for BesideDirectory {
    fn prepare(&self, file: &Fleet, census: &Census) -> Result<Fleet, String> {
        let fleet = self.0.prepare(&without_directory(file), census)?;
        let Some(spec) = file.groups().iter().find(|it| is_directory_group(&it.name)) else {
            return Ok(fleet);
        };
        let name = &spec.name;
        let fleet = fleet
            .edit()
            .group(name, &spec.roster)
            .order(name, spec.order)
            .durable(name, true)
            .replicas(name, spec.replicas);
        fleet.group_app(name, spec.app.clone()).build().map_err(|error| error.to_string())
    }

    fn allow_reload(&self, file: &Fleet, running: &Fleet, census: &Census) -> Result<(), String> {
        self.0.allow_reload(&without_directory(file), &without_directory(running), census)
    }

    fn start_vetoes(
        &self,
        file: &Fleet,
        running: &Fleet,
        census: &Census,
    ) -> Result<BTreeMap<Name, String>, String> {
        let (file, running) = (without_directory(file), without_directory(running));
        let mut vetoes = self.0.start_vetoes(&file, &running, census)?;
        let directories = census.starting.iter().filter(|it| is_directory_group(it));
        vetoes.extend(
            directories.map(|it| {
                (it.clone(), "the directory is never forced: run `viewsync adopt`".into())
            }),
        );
        Ok(vetoes)
    }

    fn are_rivals(&self, new: &Configuration, other: &Configuration) -> bool {
        !is_directory(new) && !is_directory(other) && self.0.are_rivals(new, other)
    }

    fn scope(&self, group: &Configuration) -> Option<Scope> {
        if is_directory(group) { None } else { self.0.scope(group) }
    }

    fn rival_pairs(&self, new: &[&Configuration], others: &[Configuration]) -> Vec<(usize, usize)> {
        let mut pairs = self.0.rival_pairs(new, others);
        pairs.retain(|&(it, other)| !is_directory(new[it]) && !is_directory(&others[other]));
        pairs
    }

    fn conflicts(&self, census: &Census) -> BTreeMap<Name, String> {
        self.0.conflicts(census)
    }

    fn custodial(&self) -> Option<&dyn Custodial> {
        self.0.custodial()
    }
}
