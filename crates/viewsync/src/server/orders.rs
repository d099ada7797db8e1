//! What only an operator may decide: that a group is new, that servers are gone, that data may go.

use std::time::Duration;

use tokio::time::Instant;
use viewsync_proto::{ForceError, GroupStatus, InitError, Name, ORDER_LASTS, Phase};

use super::Server;
use crate::error::Error;

const CHECK_EVERY: Duration = Duration::from_millis(20);

impl Server {
    /// Starts a group that has never run, and waits until this server is in its first view. Call it
    /// on one server of the roster. A majority of the roster must have [joined](Server::join) the
    /// group with the same fleet, and be reading its [`Events`](crate::Events).
    ///
    /// It is safe to repeat: it returns `false`, and does nothing, if this server is in the group's
    /// primary or on its way there. It fails if the group is not running and a server remembers it.
    pub async fn init(&self, group: &str) -> Result<bool, Error> {
        let first = self.status_of(group).ok_or(InitError::NotJoined)?;
        if matches!(first.phase, Phase::Primary | Phase::Flushing | Phase::Learning) {
            return Ok(false);
        }
        {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            let id = state.find(group).ok_or(InitError::NotJoined)?;
            state.node.init(self.0.hold.now(), id)?;
        }
        self.until_primary(group).await.map(|()| true)
    }

    /// Forms a group anew without servers that are gone for good, and waits until this server is
    /// in the new primary. Every other server of the roster must answer, and the group's
    /// [`Events`](crate::Events) must be read meanwhile. With nobody named as gone, it restarts a
    /// group that too few servers remember.
    ///
    /// Whatever only the gone servers held is lost, and the new epoch never passes for a first start.
    /// If the group is in fact running somewhere out of reach, there will be two primaries. They
    /// both stop when they meet.
    pub async fn force(&self, group: &str, gone: &[Name]) -> Result<(), Error> {
        {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            let id = state.find(group).ok_or(ForceError::NotJoined)?;
            state.node.force(self.0.hold.now(), id, gone.to_vec())?;
        }
        self.until_primary(group).await
    }

    /// Drops a group for good at this server: its [`Events`](crate::Events) end, and its note is
    /// deleted. To the other servers that is a crash, and once all have done it the group's state is
    /// gone. It is refused while this server's fleet still puts it in the group.
    pub async fn remove(&self, group: &Name) -> Result<(), Error> {
        if self.fleet().group(group).is_some_and(|spec| spec.lists(self.name())) {
            return Err(Error::StillWanted(group.clone()));
        }
        {
            let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
            state.remove(self.0.hold.now(), group);
            self.notes_at_start().remove(group);
            self.brief_node(&mut state, &self.fleet());
        }
        let Some(notes) = self.0.data_dir.as_ref().map(|dir| dir.notes.clone()) else {
            return Ok(());
        };
        let name = group.clone();
        let deleted = tokio::task::spawn_blocking(move || notes.delete(&name)).await;
        deleted
            .map_err(|_| Error::Stopped)?
            .map_err(|error| Error::NoteRemains(group.clone(), error))
    }

    /// Waits for as long as an order lasts.
    async fn until_primary(&self, group: &str) -> Result<(), Error> {
        let deadline = Instant::now() + ORDER_LASTS;
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            let status = self.status_of(group).ok_or(ForceError::NotJoined)?;
            if status.phase == Phase::Primary {
                return Ok(());
            } else if Instant::now() >= deadline {
                return Err(Error::NotFormed(status.waiting_for));
            }
        }
    }

    fn status_of(&self, group: &str) -> Option<GroupStatus> {
        self.status().groups.into_iter().find(|status| &*status.group == group)
    }
}
