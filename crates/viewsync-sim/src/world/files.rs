//! Each server's fleet file and its note on disk: the two records of a roster that outlive a process.

use viewsync_proto::{Configuration, Name, Note, SavedNote, View};

use super::{World, group_name};
use crate::disk::Disk;

/// What one server has of one group, and what it has had and lost.
#[derive(Default)]
pub(super) struct Records {
    pub file: Option<Configuration>,
    /// Every note that it has written and not lost, oldest first.
    pub disk: Vec<SavedNote>,
    /// Likewise, with those that it has lost.
    written: Vec<Note>,
}

impl Records {
    pub fn new(file: Configuration) -> Records {
        Records { file: Some(file), ..Records::default() }
    }

    pub fn write(&mut self, note: Note) {
        self.disk.push(SavedNote::Legible(note.clone()));
        self.written.push(note);
    }

    pub fn note(&self) -> &SavedNote {
        self.disk.last().unwrap_or(&SavedNote::Blank)
    }

    /// Those of its note and its file.
    pub fn rosters(&self) -> impl Iterator<Item = &Configuration> {
        self.note().legible().map(|note| &*note.configuration).into_iter().chain(&self.file)
    }

    /// Whether the server would join the group.
    pub fn lists(&self, server: &Name) -> bool {
        self.rosters().any(|it| it.lists(server))
    }
}

impl World {
    /// What every server's file says of a group when the run begins.
    pub fn first_file(&self, group: usize) -> Configuration {
        self.layout.file(group, |roster| self.names(roster))
    }

    /// What a server's file says of a group.
    pub fn file(&self, server: usize, group: usize) -> Option<&Configuration> {
        self.servers[server].slots[group].records.file.as_ref()
    }

    /// The server's latest note of a group never reached its disk.
    pub fn fail_last_note(&mut self, server: usize, group: usize) {
        self.servers[server].slots[group].records.disk.pop();
    }

    /// A dead server's note of a group is a file that it will recognise as a copy.
    pub fn copy_note(&mut self, server: usize, group: usize) {
        if let Some(SavedNote::Legible(note)) =
            self.servers[server].slots[group].records.disk.last_mut()
        {
            note.is_restored = Some(true);
        }
    }

    /// What a server's disk says of a group.
    pub fn note(&self, server: usize, group: usize) -> &SavedNote {
        self.servers[server].slots[group].records.note()
    }

    /// The servers on a roster.
    pub fn servers_on(&self, configuration: &Configuration) -> Vec<usize> {
        configuration.roster.iter().map(|server| self.server_named(server)).collect()
    }

    /// Gives a server a file with this roster, and otherwise the one that it has.
    pub fn set_roster(&mut self, server: usize, group: usize, roster: &[usize]) {
        let file = self.file(server, group).cloned().unwrap_or_else(|| self.first_file(group));
        self.set_file(server, group, Some(file.with_roster(self.names(roster))));
    }

    /// Changes what a server's file says of a group. A paused server reloads it when it wakes.
    pub fn set_file(&mut self, server: usize, group: usize, file: Option<Configuration>) {
        if self.file(server, group) == file.as_ref() {
            return;
        }
        self.announce(server, format_args!("has for g{group} the file {file:?}"));
        self.servers[server].slots[group].records.file = file;
        self.reload(server, group);
    }

    pub(super) fn reload(&mut self, server: usize, group: usize) {
        let (file, me) = (self.file(server, group).cloned(), self.servers[server].name.clone());
        let first_start = self.first_start(server, group);
        let unchecked = self.with_app(server, group, |app, at| {
            at.node.set_first_start(app.group, first_start);
            app.may_retire |= file.as_ref().is_none_or(|file| !file.lists(&me));
            at.node.want(at.clock, app.group, file).expect("the file is valid");
            Ok(())
        });
        debug_assert!(unchecked.is_ok());
        self.reload_cache(server);
        self.tell_of_groups(server);
        self.open_app(server, group);
    }

    pub(super) fn tell_of_groups(&mut self, server: usize) {
        if self.is_running(server) {
            let known = self.servers[server].slots.iter().enumerate().map(|(group, slot)| {
                (group_name(group), slot.records.file.clone(), slot.records.note().clone())
            });
            let known: Vec<_> = known.collect();
            self.process(server).node.know_of(known);
        }
    }

    /// Deletes a server's files of a group that it is not running.
    pub fn scrap_disk(&mut self, server: usize, group: usize) {
        self.erase_saved_files(server, group);
        self.tamper(server, group, Disk::Empty);
        self.tell_of_groups(server);
    }

    /// Whether any server has ever had a note of the group.
    pub(crate) fn has_run(&self, group: usize) -> bool {
        let mut records = self.servers.iter().map(|server| &server.slots[group].records);
        records.any(|it| !it.written.is_empty())
    }

    /// The note of each server that has one.
    pub(crate) fn notes(&self, group: usize) -> impl Iterator<Item = &Note> {
        self.servers.iter().filter_map(move |server| server.slots[group].records.note().legible())
    }

    /// Whether some server of this roster has no legible note, or a copy.
    pub(crate) fn lacks_a_note(&self, group: usize, roster: &[Name]) -> bool {
        let slots = roster.iter().map(|it| &self.servers[self.server_named(it)].slots[group]);
        slots
            .map(|slot| slot.records.note())
            .any(|note| note.legible().is_none_or(|it| it.is_restored.is_some()))
    }

    /// The newest view that any server has installed.
    pub(crate) fn newest_decided(&self, group: usize) -> Option<&View> {
        self.oracles[group].newest_decided.as_ref()
    }

    /// The roster of that view, or of a later one that ended before anybody looked, and left a note.
    pub(crate) fn agreed_roster(&self, group: usize) -> Vec<usize> {
        let Some(seen) = self.newest_decided(group).map(Note::of) else { return Vec::new() };
        let later = (self.servers.iter())
            .flat_map(|server| &server.slots[group].records.written)
            .filter(|it| it.as_of.epoch == seen.as_of.epoch && it.supersedes(&seen));
        self.servers_on(&later.max_by_key(|note| note.as_of).unwrap_or(&seen).configuration)
    }
}
