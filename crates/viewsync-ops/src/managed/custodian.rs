//! An application's own part of the record: reading it at any server, and keeping it beside the controller.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use viewsync::Name;
use viewsync::directory::{Custody, Generation, Record, Version};

use super::keeper::Keeper;
use crate::client::directory::{Command, Outcome};

/// The end of a controller's trouble, or of its server's isolation, is not announced.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// From [`Operations::custodian`](crate::Operations::custodian). In a fleet that is not managed, nothing ever comes of it.
#[derive(Debug, Clone)]
pub struct Custodian(pub(crate) Arc<Keeper>);

/// A published version whose orders may be carried out, even if that cannot be undone. If it is in doubt, its roll call
/// waits only for the application to ask its groups, and [settle](Command::Settle).
pub type Mandate = Arc<Record>;

impl Custodian {
    /// This server's copy.
    pub fn record(&self) -> Option<Arc<Record>> {
        self.0.record()
    }

    /// This server's copy, once it has one of another version.
    pub async fn record_after(&self, known: Option<Version>) -> Arc<Record> {
        let mut copies = self.0.copy.subscribe();
        loop {
            if let Some(record) = self.record().filter(|it| Some(it.version()) != known) {
                return record;
            }
            let _ = copies.changed().await;
        }
    }

    /// Returns once this server is the controller, and may act on another version than that.
    pub async fn mandate_after(&self, known: Option<Version>) -> Mandate {
        let mut members = self.0.member.subscribe();
        loop {
            let member = members.borrow_and_update().clone();
            let Some(member) = member else {
                let _ = members.changed().await;
                continue;
            };
            let mut news = member.watch();
            if self.version_to_act_on().is_some_and(|it| Some(it) != known)
                && let Some(mandate) = member.mandate()
            {
                return mandate;
            }
            let _ = tokio::time::timeout(LOOK_EVERY, news.changed()).await;
        }
    }

    /// The controller's version, if that is at this server and may be acted on.
    pub fn version_to_act_on(&self) -> Option<Version> {
        self.0.member.borrow().as_ref()?.version_to_act_on()
    }

    /// Whether this server is the controller.
    pub fn is_controller(&self) -> bool {
        self.0.member.borrow().as_ref().is_some_and(|it| it.view().is_ok())
    }

    /// Puts these into the record, unless that is no longer at this version.
    pub async fn entrust(
        &self,
        based_on: Version,
        custody: BTreeMap<Name, Custody>,
    ) -> Result<(), String> {
        self.command(Command::Entrust(based_on, custody)).await
    }

    /// Has this server's controller carry out a command.
    pub async fn command(&self, command: Command) -> Result<(), String> {
        let member = self.0.member.borrow().clone().ok_or(super::member::NOT_CONTROLLER)?;
        let keeper = self.0.clone();
        // Judging an edit reads the whole fleet, which must not hold up the caller's thread.
        let change = async move { member.change(&command, &keeper.reloader).await };
        let runtime = self.0.runtime.get().ok_or(super::member::NOT_CONTROLLER)?;
        match runtime.spawn(change).await.map_err(|it| it.to_string())?? {
            Outcome::Done(_) => Ok(()),
            Outcome::NotYet(why) | Outcome::Refused(why) => Err(why),
        }
    }

    /// Some group has obeyed this later directory. The present one then stops, and `status` asks for an adoption.
    pub async fn yield_to(&self, generation: Generation) {
        let keeper = self.0.clone();
        if let Some(runtime) = self.0.runtime.get() {
            let _ = runtime.spawn(async move { keeper.look(Some(generation)).await }).await;
        }
    }
}
