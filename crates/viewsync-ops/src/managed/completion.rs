//! The controller shows what groups have agreed. Whether that is on disk is asked of their own servers.

use std::time::Duration;

use viewsync::Name;

use super::remote::ManagedFleet;
use crate::completion::{Completion, Goal};
use crate::error::Error;
use crate::words::few;

impl ManagedFleet {
    /// [`Client::complete`](crate::Client::complete), for these groups of the record.
    pub async fn complete<'a>(
        &self,
        groups: impl IntoIterator<Item = &'a Name>,
        goal: Goal,
        within: Duration,
    ) -> Result<Completion, Error> {
        let known =
            groups.into_iter().filter(|it| self.record().description().groups.contains_key(*it));
        let goals = Vec::from_iter(known.map(|it| (it.clone(), goal.clone())));
        Ok(self.client()?.complete(goals, within).await)
    }

    pub(super) async fn await_creation(
        &self,
        groups: &[Name],
        within: Duration,
    ) -> Result<(), Error> {
        let unfinished = self.complete(groups, Goal::Running, within).await?.unfinished;
        match few(
            unfinished.iter().map(|(group, why)| format!("{group} has started, but {why}")),
            5,
        ) {
            none if none.is_empty() => Ok(()),
            problems => Err(Error::Directory(problems)),
        }
    }
}
