//! The driver's part in a durable group's log.

use viewsync_proto::{Append, Name};

use super::{Task, World, group_name};
use crate::drive::Health;
use crate::marks;

/// One append in so many is followed by a copy of the disk, which may be restored later.
const APPENDS_FOR_EACH_BACKUP: u64 = 30;
/// How far a log may grow once a checkpoint is due.
const OVERDUE_RECORDS: usize = 100;

impl World {
    /// From now on, every append to a log of this server takes at least so long.
    pub fn set_sync_time(&mut self, server: usize, takes: crate::Micros) {
        self.servers[server].sync_takes = takes;
    }

    /// The same for each write of a checkpoint.
    pub fn set_write_time(&mut self, server: usize, takes: crate::Micros) {
        self.servers[server].write_takes = takes;
    }

    /// Whether the server's disk has a log of the group with a checkpoint in it.
    pub fn has_log(&self, server: usize, group: usize) -> bool {
        self.servers[server].slots[group].drive.log.has_state()
    }

    /// How many records follow the checkpoint in a server's log.
    pub fn log_length(&self, server: usize, group: usize) -> usize {
        self.servers[server].slots[group].drive.log.appended_records()
    }

    /// Whether no crash can destroy anything.
    pub(crate) fn is_all_on_disk(&self) -> bool {
        self.oracles.iter().all(|oracle| oracle.is_on_disk)
    }

    /// Tells a new process of its log.
    pub(super) fn find_log(&mut self, server: usize, group: usize) {
        let (name, slot) = (&self.servers[server].name, &self.servers[server].slots[group]);
        if let Some(summary) = slot.drive.log.summary(name) {
            self.process(server).node.know_log(group_name(group), summary);
        }
    }

    pub(super) fn append(&mut self, server: usize, group: &Name, append: Append) {
        let group = self.group_named(group);
        self.servers[server].slots[group].drive.log.ask(append);
        self.spin_log(server, group);
    }

    pub(super) fn spin_log(&mut self, server: usize, group: usize) {
        // An append takes two steps.
        let least = self.servers[server].sync_takes / 2;
        let slot = &mut self.servers[server].slots[group];
        if !slot.drive.log.is_idle() && !std::mem::replace(&mut slot.is_syncing, true) {
            let delay = self.disk_dice.spread(1, self.layout.disk_delay).max(least);
            self.agenda.after(delay, Task::Sync { server, group });
        }
    }

    pub(super) fn step_log(&mut self, server: usize, group: usize) {
        let (now, is_running) = (self.now(), self.is_running(server));
        let slot = &mut self.servers[server].slots[group];
        slot.is_syncing = false;
        if !is_running || slot.drive.health() == Health::Hung || slot.drive.log.awaits_room() {
            return;
        }
        marks::attribute(now, server);
        let answers = slot.drive.log.step(&mut self.disk_dice);
        if !answers.is_empty() {
            if self.disk_dice.one_in(APPENDS_FOR_EACH_BACKUP) && slot.drive.log.has_state() {
                slot.back_up();
            }
            let is_long =
                slot.drive.log.appended_records() > self.layout.records_between_checkpoints;
            let (process, name) = (self.process(server), group_name(group));
            answers
                .into_iter()
                .for_each(|it| process.node.handle_append(process.clock(now), &name, it));
            if is_long {
                process.node.want_checkpoint(&name);
            }
            self.tell_of_length(server, group);
        }
        self.touched(server);
        self.spin_log(server, group);
    }

    pub(super) fn tell_of_length(&mut self, server: usize, group: usize) {
        let records = self.servers[server].slots[group].drive.log.appended_records();
        let most = self.layout.records_between_checkpoints.saturating_add(OVERDUE_RECORDS);
        let (node, name) = (&mut self.process(server).node, group_name(group));
        node.set_log_overlong(&name, records > most);
        if records > most {
            node.want_checkpoint(&name);
        }
    }

    pub(super) fn tell_of_room(&mut self, server: usize, group: usize) {
        let is_full = self.servers[server].slots[group].drive.health() == Health::Full;
        if self.layout.durable && (!is_full || self.has_log(server, group)) {
            self.process(server).node.set_log_room(&group_name(group), !is_full);
            self.oracles[group].has_had_full_disk |= is_full;
            if self.is_running(server) {
                self.touched(server);
            }
        }
    }

    /// A server has lost what it had in memory.
    pub(super) fn count_crash(&mut self, group: usize) {
        let oracle = &mut self.oracles[group];
        oracle.is_harmed |= !oracle.is_on_disk;
    }
}
