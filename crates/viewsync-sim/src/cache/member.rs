//! One process's replica of one group, which rides on that group's application.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use viewsync_owners::{Input, Network, Receipt};
use viewsync_proto::{Configuration, GroupId, Name, Origin, SendError, Time, ViewId};
use viewsync_replica::{GroupSettings, Moment, Output, Replica, Summary};
use viewsync_router::Router;

use super::direct;
use super::history::History;
use crate::app::{App, Surroundings, Tapped};
use crate::layout::Work;
use crate::oracle::Oracle;
use crate::violation::{Checked, require};

pub struct Member {
    pub index: usize,
    pub server: Name,
    pub group: Name,
    pub read_settings: fn(&Configuration) -> Result<GroupSettings, String>,
    pub budget_bytes: usize,
    /// It suspects the owner, and says that it is itself behind, for no reason. So owners change often.
    pub is_fickle: bool,
    /// With the application that it rides on.
    pub replica: Option<(GroupId, Replica)>,
    /// From other servers' replicas.
    pub notices: Vec<(Name, Bytes)>,
}

struct Timeless;

impl viewsync_replica::Surroundings for Timeless {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn has_one_group(&self) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

/// How many epochs may have lost data.
pub fn losses(oracle: &Oracle) -> usize {
    oracle
        .origins()
        .enumerate()
        .filter(|&(at, it)| it != Origin::NothingLost && (at, it) != (0, Origin::FirstStart))
        .count()
}

impl Member {
    pub fn replica(&mut self) -> Option<&mut Replica> {
        self.replica.as_mut().map(|(_, replica)| replica)
    }

    pub fn follow_app(
        &mut self,
        at: &mut Surroundings<'_>,
        router: &mut Router,
        now: Moment,
        joined: Option<GroupId>,
    ) {
        if self.replica.take_if(|(id, _)| Some(*id) != joined).is_some() {
            router.handle_departure(&self.group);
        }
        if let (None, Some(id)) = (&self.replica, joined) {
            let config = viewsync_replica::Config {
                server: self.server.clone(),
                group: self.group.clone(),
                seed: at.dice.any(),
                read_settings: self.read_settings,
                surroundings: Arc::new(Timeless),
                long_requests: Default::default(),
            };
            let replica = Replica::new(config, self.budget_bytes, now);
            router.handle_summary(&self.group, replica.summary());
            self.replica = Some((id, replica));
        }
    }

    /// Returns when to call it again.
    pub fn tend(
        &mut self,
        at: &mut Surroundings<'_>,
        (app, is_behind): (Option<&mut App>, bool),
        router: &mut Router,
        history: &mut History,
        now: Moment,
    ) -> Checked<Time> {
        let notices = std::mem::take(&mut self.notices);
        let Some(((_, replica), app)) = self.replica.as_mut().zip(app) else {
            return Ok(Time::NEVER);
        };
        let mut network = Outlet { at, app, group: self.index, checked: Ok(()) };
        network.feed(replica, history, now)?;
        for (from, notice) in notices {
            let is_behind = is_behind || self.is_fickle && network.at.dice.one_in(2);
            replica.handle_notice(&mut network, now, &from, &notice, is_behind);
        }
        let again_at = replica.poll(&mut network, now);
        network.checked?;
        while let Some(output) = replica.poll_output() {
            if matches!(&output, Output::Local(_, Some(it)) if it.replies.count() > 0) {
                tracing::debug!("answered requests by a mark");
            }
            router.handle_replica(&self.group, output);
        }
        router.handle_summary(&self.group, replica.summary());
        drop(replica.take_garbage());
        Ok(again_at)
    }
}

struct Outlet<'a, 'b> {
    at: &'a mut Surroundings<'b>,
    app: &'a mut App,
    group: usize,
    /// The first promise that a send has shown to be broken.
    checked: Checked,
}

impl Outlet<'_, '_> {
    /// Gives the replica all that its application has been told.
    fn feed(&mut self, replica: &mut Replica, history: &mut History, now: Moment) -> Checked {
        let tap = self.app.tap.get_or_insert_default();
        tap.has_large_parts = history.work.is_some_and(Work::fills);
        tap.update_receipts(self.at.oracle);
        for event in std::mem::take(&mut tap.events) {
            let input = match &event {
                Tapped::View(view, me) => Input::View { view, me: &view.members[*me] },
                Tapped::Message(from, payload) => Input::Message { from, payload },
                Tapped::SnapshotPart(part) => Input::SnapshotPart(part),
                Tapped::Plain(input) => *input,
                Tapped::SnapshotWanted(id) => {
                    self.app.preface_snapshot(*id, replica.snapshot(now));
                    continue;
                }
            };
            replica.handle_event(self, now, input);
            if let Input::View { view, .. } = input {
                let mut digest = DefaultHasher::new();
                // Only the memory shows hidden keys.
                let Summary { is_halted, memory_bytes, .. } = replica.summary();
                (Vec::from_iter(replica.data()), is_halted, memory_bytes).hash(&mut digest);
                history.entered(self.group, view.id, digest.finish())?;
            }
        }
        let has_cause = losses(self.at.oracle) > 0
            || history.given_pieces.contains(&self.group)
            || !replica.summary().is_halted;
        require!(has_cause, "cache-halts", "a replica halts with no loss: {:?}", replica.trouble());
        Ok(())
    }
}

fn has_applied(holds: bool) -> Checked {
    require!(holds, "cache-halts", "a replica cannot apply a decision, though nobody here lies");
    Ok(())
}

impl Network for Outlet<'_, '_> {
    fn broadcast(&mut self, view: ViewId, message: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
        match self.app.send_cargo(self.at, view, message) {
            Ok(sent) => Ok(Box::new(sent?)),
            Err(violation) => {
                self.checked = Err(violation);
                Err(SendError::Full)
            }
        }
    }

    fn barrier(&mut self, view: ViewId) -> Box<dyn Receipt> {
        Box::new(self.app.begin_tapped_barrier(self.at, view))
    }

    fn tell(&mut self, server: &Name, notice: Bytes) {
        direct::tell(self.at.node, self.at.clock, server, self.group, &notice);
    }

    fn lateness(&self) -> Duration {
        self.at.node.lateness(self.at.clock)
    }

    fn steady_lateness(&self) -> Duration {
        self.at.node.steady_lateness()
    }

    fn distance(&self, server: &Name) -> Duration {
        self.at.node.distance(server)
    }

    fn resign(&mut self) {
        panic!("a replica gives up its place, though nobody here lies");
    }

    fn stop_acknowledging(&mut self) {
        self.checked = has_applied(false);
    }
}
