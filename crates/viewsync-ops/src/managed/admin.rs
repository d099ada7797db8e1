//! Making and removing groups from inside a server's program.

use std::collections::BTreeSet;
use std::sync::Arc;

use viewsync::directory::Version;
use viewsync::{Name, toml};

use super::keeper::Keeper;
use super::remote::{ManagedFleet, PATIENCE};
use crate::error::Error;
use crate::record_files::group_table;

/// Creates and removes the groups of a managed fleet, with this server's operator token. Clones share it.
///
/// ```no_run
/// # async fn example(operations: viewsync_ops::Operations) -> Result<(), Box<dyn std::error::Error>> {
/// let (admin, gala) = (operations.group_admin(), "gala".parse()?);
/// admin.create_group(&gala, &["a".parse()?, "b".parse()?, "c".parse()?], "order = 'total'").await?;
/// admin.remove_group(&gala).await?;
/// # Ok(()) }
/// ```
#[derive(Debug, Clone)]
pub struct GroupAdmin(pub(crate) Arc<Keeper>);

impl GroupAdmin {
    /// Returns once the group has started. `settings` is the rest of its table in a fleet file.
    /// With `replicas = N` there, the roster may be empty.
    ///
    /// The program at each server of the roster must join it meanwhile: see [`Server::watch_fleet`](viewsync::Server::watch_fleet).
    pub async fn create_group(
        &self,
        group: &Name,
        roster: &[Name],
        settings: &str,
    ) -> Result<(), Error> {
        let table = group_table(roster, settings).map_err(Error::Directory)?;
        let tables = toml::Table::from_iter([(group.to_string(), table.into())]);
        self.fleet()?.create_groups(tables, PATIENCE).await
    }

    /// Destroys the group and all its data. Returns the servers that have yet to delete their files, as dead ones have.
    /// It spares a group that is newer than this server's record was at the call.
    pub async fn remove_group(&self, group: &Name) -> Result<BTreeSet<Name>, Error> {
        self.remove_group_as_of(group, self.version()).await
    }

    /// The same for a request that may have been held up, and was made no earlier than this [version](GroupAdmin::version).
    pub async fn remove_group_as_of(
        &self,
        group: &Name,
        known: Option<Version>,
    ) -> Result<BTreeSet<Name>, Error> {
        let mut fleet = self.fleet()?;
        fleet.wait_until(PATIENCE, |_, _| true).await;
        let record = fleet.record();
        // Counts of different generations cannot be compared, since an adoption may lose entries.
        let known = known.filter(|it| it.generation == record.version().generation);
        let is_live = record.description().groups.contains_key(group);
        let life = record.lives().get(group).filter(|it| is_live && it.mark != 0);
        if life.is_some_and(|life| known.is_none_or(|it| life.ordered_at > it.count)) {
            return Err(Error::Directory(format!(
                "{group} may be newer than this request, so it stays: to remove it, ask again"
            )));
        }
        // That names the mark in this record, so the controller spares any later group.
        fleet.remove_group(group).await
    }

    /// The version of this server's record, if the fleet is managed.
    pub fn version(&self) -> Option<Version> {
        self.0.record().map(|it| it.version())
    }

    fn fleet(&self) -> Result<ManagedFleet, Error> {
        let fixed = || Error::Directory("this fleet is not managed: run `viewsync adopt`".into());
        Ok(ManagedFleet::at(self.0.client(), self.0.record().ok_or_else(fixed)?))
    }
}
