//! What becomes of a data directory while its server is down.

use viewsync_proto::SavedNote;

use super::{MemberSlot, World, group_name};
use crate::dice::Dice;
use crate::disk::Disk;
use crate::drive::Files;

/// A copy of one group's files, made just after a save or a sync.
pub(super) struct Backup {
    notes: Vec<SavedNote>,
    files: Files,
}

/// How a disk has been rolled back, until its server is in a view that lists its present process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rollback {
    /// Or, in a durable group, it has lost its log.
    Note,
    SavedFile,
}

impl MemberSlot {
    pub fn back_up(&mut self) {
        let files = self.drive.image();
        // Nothing could show that the only disk of a roster is old.
        let is_alone =
            self.records.note().legible().is_none_or(|it| it.configuration.roster.len() == 1);
        if !is_alone && self.backups.last().is_none_or(|last| last.files != files) {
            self.backups.push(Backup { notes: self.records.disk.clone(), files });
        }
    }

    /// Says whether there was an older copy.
    fn roll_back(&mut self, saves: usize) -> bool {
        let present = self.drive.image();
        let older = self.backups.iter().rev().filter(|it| it.files != present);
        let Some(Backup { notes, files }) = older.take(saves + 1).last() else { return false };
        self.records.disk = notes.clone();
        self.drive.restore(files.clone());
        self.rollback = Some(Rollback::SavedFile);
        true
    }
}

impl World {
    /// Does this to a group's files at a server that is not running it.
    pub(super) fn tamper(&mut self, server: usize, group: usize, disk: Disk) {
        let worst = self.servers().filter(|it| *it != server);
        let worst = worst.filter_map(|it| self.servers[it].slots[group].rollback).max();
        let is_only_disk = self.layout.durable && self.agreed_roster(group) == [server];
        let is_last_fence =
            !self.may_roll_back_orders_of(server) && self.fences_a_state(server, group);
        let mut is_replaced = matches!(disk, Disk::Old | Disk::Copied)
            || disk == Disk::Empty && self.is_named_as_gone(server, group);
        let slot = &mut self.servers[server].slots[group];
        if self.layout.durable
            && matches!(disk, Disk::Empty | Disk::Garbled | Disk::TornSave | Disk::LostSave)
        {
            let has_any = slot.drive.has_file() || !slot.records.note().is_blank();
            if worst == Some(Rollback::SavedFile) && has_any {
                return;
            }
            slot.rollback = slot.rollback.max(has_any.then_some(Rollback::Note));
        }
        // The promises assume that no other disk is old beside one with an old saved file.
        match disk {
            Disk::Kept => return,
            Disk::OldSave(_) if worst.is_some() || is_only_disk || is_last_fence => return,
            Disk::Old | Disk::Copied if worst == Some(Rollback::SavedFile) => return,
            Disk::OldSave(saves) => is_replaced = slot.roll_back(saves),
            Disk::Old | Disk::Copied => {
                slot.rollback = slot.rollback.max(slot.records.disk.pop().map(|_| Rollback::Note));
                slot.drive.restore(Files::default());
            }
            Disk::Empty => {
                slot.records.disk.clear();
                slot.drive.restore(Files::default());
            }
            Disk::Garbled => {
                slot.records.disk.last_mut().into_iter().for_each(|it| *it = SavedNote::Illegible)
            }
            Disk::TornSave => slot.drive.damage(&mut self.disk_dice),
            Disk::LostSave => slot.drive.restore(Files::default()),
        }
        if disk == Disk::Copied {
            self.copy_note(server, group);
        }
        self.oracles[group].is_harmed = true;
        // A gap may stand for a record that it was not allowed to lose unawares.
        if is_replaced
            && matches!(disk, Disk::Old | Disk::OldSave(_))
            && !self.servers[server].fences.has_gap()
            && self.may_roll_back_orders_of(server)
        {
            self.roll_back_orders(server);
        } else if is_replaced && self.others_remember_orders_of(server) {
            self.forget_orders(server);
        }
    }

    /// What a server may find at its next start. A run that spoilt most saved files would seldom resume from any.
    pub(crate) fn draw_disk(&self, server: usize, dice: &mut Dice) -> Disk {
        let Some(odds) = self.layout.stops_for_each_bad_disk else { return Disk::draw(dice) };
        let has_saved =
            self.is_stopping(server) || self.groups().any(|it| self.has_saved_file(server, it));
        let (any, old) = (Disk::draw(dice), Disk::OldSave(dice.pick(&[0, 0, 0, 1, 3])));
        match (has_saved, dice.one_in(odds)) {
            (true, true) => dice.pick(&[any, any, old, old, Disk::TornSave, Disk::LostSave]),
            (true, false) => Disk::Kept,
            (false, true) => old,
            (false, false) => any,
        }
    }

    /// Copies a group's files at a server, in place of earlier copies. Returns what restores them.
    pub fn copy_disk(&mut self, server: usize, group: usize) -> Disk {
        let slot = &mut self.servers[server].slots[group];
        slot.backups.clear();
        slot.back_up();
        Disk::OldSave(usize::MAX - 1)
    }

    pub(crate) fn discard_backups(&mut self) {
        self.servers.iter_mut().flat_map(|it| &mut it.slots).for_each(|slot| slot.backups.clear());
    }

    /// The server whose saved file is an old copy, or was when it last started.
    pub(crate) fn restored_server(&self, group: usize) -> Option<usize> {
        let rollback = |server: &usize| self.servers[*server].slots[group].rollback;
        self.servers().find(|it| rollback(it) == Some(Rollback::SavedFile))
    }

    /// Deletes a server's saved state of a group that it is not running, and every copy of that.
    pub(crate) fn erase_saved_files(&mut self, server: usize, group: usize) {
        let slot = &mut self.servers[server].slots[group];
        self.oracles[group].is_harmed |= slot.drive.has_file();
        let lost_log = slot.drive.log.has_state().then_some(Rollback::Note);
        slot.drive.restore(Files::default());
        slot.backups.clear();
        slot.rollback = slot.rollback.min(Some(Rollback::Note)).or(lost_log);
        if let Some(process) = &mut self.servers[server].process {
            process.node.discard_saved(&group_name(group));
        }
    }
}
