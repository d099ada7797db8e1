//! What a new epoch's participants had, from the simulator's own records and not the protocol's reasoning.

use std::collections::BTreeMap;

use bytes::Bytes;
use viewsync_proto::{Name, Note, View};

use super::World;
use crate::marks::server_name;
use crate::violation::{Checked, broken, require};

/// What the servers that took part in a founder's first round had when they answered.
#[derive(Default)]
pub(super) struct Participants {
    /// Their notes, and those that their views would make.
    notes: Vec<Note>,
    /// The notes in their answers. One in memory can be of a later view than its copy on disk.
    answered_notes: Vec<Note>,
    /// The application's settings in the file of each. One that has left the group and answered
    /// again can confirm only its last answer.
    app_settings: BTreeMap<Name, Option<Bytes>>,
}

impl World {
    /// A ballot does not say which group it is for, so this records them all.
    pub(super) fn record_answer(&mut self, server: usize, ballot: String) {
        for group in self.groups() {
            let (status, answer) = (self.status(server, group), self.standing(server, group));
            let (view, name) = (status.and_then(|it| it.view), &self.servers[server].name);
            let records = &self.servers[server].slots[group].records;
            let all = self.participants.entry((ballot.clone(), group)).or_default();
            all.notes.extend(
                records.note().legible().cloned().into_iter().chain(view.as_ref().map(Note::of)),
            );
            all.answered_notes.extend(answer.notes());
            all.app_settings.insert(name.clone(), records.file.as_ref().map(|it| it.app.clone()));
        }
    }

    /// This is the first view of its epoch that anyone has been seen to install.
    pub(super) fn check_participants(&mut self, group: usize, first: &View) -> Checked {
        let (epoch, last) = (first.id.epoch, self.names(&self.agreed_roster(group)));
        let Some(participants) = self.participants.get(&(epoch.to_string(), group)) else {
            broken!("epoch-justified", "{} begins, and nobody was asked", first.id);
        };
        self.check_answered_notes(group, &participants.answered_notes)?;
        self.oracles[group].agreed_before.insert(epoch, last);
        // A founder that is alone has its new view by the time that its answer is recorded.
        let is_earlier =
            |note: &&Note| note.identity == first.identity && note.as_of.epoch != epoch;
        let notes =
            participants.notes.iter().chain(&participants.answered_notes).filter(is_earlier);
        let noted = notes.max_by_key(|note| note.as_of).map(|note| &note.configuration.app);
        let mut settings = participants.app_settings.values().flatten().chain(noted);
        let files_agree = settings.all(|it| *it == first.configuration.app);
        require!(
            first.id.number > 1 || first.app_settings_in_doubt != files_agree,
            "settings-in-doubt",
            "{epoch} is wrong about whether a participant's file, or the newest note, has other settings"
        );
        Ok(())
    }

    /// A server's word for its note counts only because it is held against the view that was decided.
    fn check_answered_notes(&self, group: usize, notes: &[Note]) -> Checked {
        let decided = |note: &Note| self.oracles[group].decided.get(&note.as_of).map(Note::of);
        let untrue = notes.iter().find(|note| {
            decided(note).is_some_and(|it| Note { is_restored: note.is_restored, ..it } != **note)
        });
        require!(untrue.is_none(), "noted", "a server answers with {untrue:?}, unlike that view");
        Ok(())
    }

    pub(super) fn check_note(&self, server: usize, group: usize, view: &View) -> Checked {
        let note = self.servers[server].slots[group].records.note();
        let is_stale = |note: &Note| {
            note.identity == view.identity
                && note.as_of < view.id
                && (note.as_of.epoch != view.id.epoch || note.configuration != view.configuration)
        };
        require!(
            !note.legible().is_some_and(is_stale),
            "noted",
            "{} is in {}, and has not noted its epoch and roster",
            server_name(server),
            view.id
        );
        Ok(())
    }
}
