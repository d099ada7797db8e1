//! Clean stops, and the driver's part in saving and loading.

use viewsync_proto::{FileRequest, Name, Unsaved};

use super::{Task, World, group_name};
use crate::disk::Disk;
use crate::drive::{Health, Target};
use crate::marks::{self, server_name};
use crate::network::Host;
use crate::violation::{Checked, require};

/// A process that has been told to stop.
#[derive(Default)]
pub(super) struct Stopping {
    /// What the next one finds, if that is to start as soon as this one has ended.
    pub then_start: Option<Disk>,
}

impl World {
    /// SIGTERM: the server leaves all its groups, and its process ends once they have saved.
    pub fn stop(&mut self, server: usize) {
        if self.is_alive(server) && !self.is_stopping(server) {
            self.announce(server, format_args!("is told to stop"));
            self.process(server).stopping = Some(Stopping::default());
            self.begin_stop(server);
        }
    }

    /// Whether the server has been told to stop, and its process has yet to end.
    pub fn is_stopping(&self, server: usize) -> bool {
        self.servers[server].process.as_ref().is_some_and(|it| it.stopping.is_some())
    }

    /// Whether the server's disk has a saved state of the group, spent or not.
    pub fn has_saved_file(&self, server: usize, group: usize) -> bool {
        self.servers[server].slots[group].drive.has_file()
    }

    /// Changes how a living server's disk treats its saved files.
    pub fn set_health(&mut self, server: usize, health: Health) {
        if self.is_alive(server) && self.servers[server].slots[0].drive.health() != health {
            self.announce(server, format_args!("has a disk that is {health:?}"));
            for group in self.groups() {
                self.servers[server].slots[group].drive.set_health(health);
                self.hinder(server, group);
                self.tell_of_room(server, group);
                self.spin_drive(server, group);
            }
        }
    }

    /// Damages a log under a living server, which finds out only if it reads it.
    pub fn damage_log(&mut self, server: usize, group: usize) {
        self.announce(server, format_args!("has a damaged log"));
        self.servers[server].slots[group].drive.log.damage();
        self.oracles[group].is_harmed = true;
    }

    pub(super) fn begin_stop(&mut self, server: usize) {
        if self.is_running(server) && self.is_stopping(server) {
            self.groups().for_each(|group| self.leave(server, group));
            self.touched(server);
        }
    }

    pub(super) fn finish_stop(&mut self, server: usize) {
        let is_done = |group| {
            self.app(server, group).is_none() && self.servers[server].slots[group].drive.is_idle()
        };
        if self.is_stopping(server) && self.groups().all(is_done) {
            let next = self.process(server).stopping.take().and_then(|it| it.then_start);
            self.end_process(server, Host::NoProcess, "has stopped");
            next.into_iter().for_each(|disk| self.start(server, disk));
        }
    }

    /// Tells a new process of its saved file and its log.
    pub(super) fn find_saved_file(&mut self, server: usize, group: usize) {
        let slot = &mut self.servers[server].slots[group];
        let saved = slot.drive.find();
        if slot.records.note().is_blank() && slot.drive.has_file() {
            return slot.drive.restore(Default::default());
        }
        if let Some((head, is_spent)) = saved {
            let known = self.process(server).node.know_saved(group_name(group), &head, is_spent);
            known.expect("a whole file has the head that this server wrote");
        }
        self.find_log(server, group);
    }

    pub(super) fn ask_drive(
        &mut self,
        server: usize,
        group: &Name,
        target: Target,
        request: FileRequest,
    ) {
        let group = self.group_named(group);
        self.servers[server].slots[group].drive.ask(target, request);
        self.spin_drive(server, group);
    }

    pub(super) fn spin_drive(&mut self, server: usize, group: usize) {
        self.spin_log(server, group);
        // A request takes two steps.
        let least = self.servers[server].write_takes / 2;
        let (now, slot) = (self.now(), &mut self.servers[server].slots[group]);
        if slot.drive_at.is_none() && !slot.drive.is_idle() {
            let due = now + self.disk_dice.spread(1, self.layout.disk_delay).max(least);
            slot.drive_at = Some(due);
            self.agenda.at(due, Task::Drive { server, group });
        }
    }

    pub(super) fn step_drive(&mut self, server: usize, group: usize) {
        let (now, is_running) = (self.now(), self.is_running(server));
        let slot = &mut self.servers[server].slots[group];
        slot.drive_at = None;
        if !is_running || slot.drive.health() == Health::Hung {
            return;
        }
        marks::attribute(now, server);
        if let Some(answer) = slot.drive.step() {
            let process = self.process(server);
            process.node.handle_file(process.clock(now), &group_name(group), answer);
            self.tell_of_length(server, group);
        }
        self.touched(server);
        self.spin_drive(server, group);
    }

    /// A fault has begun or ended that may keep a leaver from saving.
    pub(super) fn hinder(&mut self, server: usize, group: usize) {
        let app = self.servers[server].process.as_mut().and_then(|it| it.apps[group].as_mut());
        app.into_iter().for_each(|app| app.is_hindered |= app.leaving);
    }

    /// The application has left. Its state must be on disk, unless a fault excuses that.
    pub(super) fn check_save(&mut self, server: usize, group: usize) -> Checked {
        self.check_outcome(server, group)?;
        if self.app(server, group).is_some() && self.servers[server].slots[group].drive.has_file() {
            self.servers[server].slots[group].back_up();
        }
        Ok(())
    }

    fn check_outcome(&self, server: usize, group: usize) -> Checked {
        let (process, slot) = (&self.servers[server].process, &self.servers[server].slots[group]);
        let Some((process, app)) = process.as_ref().zip(self.app(server, group)) else {
            return Ok(());
        };
        let (unsaved, has_file) = (process.node.unsaved(app.group), slot.drive.has_file());
        let is_right = match unsaved {
            None => has_file || !app.had_state || app.may_retire,
            Some(Unsaved::NoDisk) => !self.layout.saves,
            Some(Unsaved::NoSnapshot) => app.is_hindered || slot.pace > 0,
            Some(Unsaved::WriteFailed) => app.is_hindered || slot.drive.health() != Health::Sound,
        };
        let name = server_name(server);
        require!(is_right, "stops-save", "{name} has saved nothing, and says {unsaved:?}");
        Ok(())
    }

    /// A stop that saves nothing is a crash from then on, however late its application reads `Left`.
    pub(super) fn count_a_failed_save(&mut self, server: usize, group: usize) -> Checked {
        let joined = self.servers[server].process.as_ref().zip(self.app(server, group));
        let unsaved = joined.and_then(|(process, app)| process.node.unsaved(app.group));
        if unsaved.is_some() && !std::mem::replace(&mut self.oracles[group].is_harmed, true) {
            self.check_outcome(server, group)?;
        }
        Ok(())
    }
}
