//! The one assumption, judged from the simulator's own records and not from the protocol's reasoning.
//!
//! Whenever a group starts a new epoch, the servers that take part must still name, between them,
//! in their notes, views or files, every server on the roster of its last view.
//!
//! To break it excuses an epoch only where its servers saw just what they would after a plain restart
//! of a majority: a survivor, and a note at every server of the roster, some from an old backup.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use viewsync_proto::{Epoch, Name, Note, View};

use super::World;
use crate::marks::{server_name, tell};
use crate::violation::{Checked, broken, require};

/// What the servers that took part in a founder's first round had when they answered.
#[derive(Default)]
pub(super) struct Participants {
    /// Their notes, and those that their views would make.
    notes: Vec<Note>,
    /// The notes in their answers. One in memory can be of a later view than its copy on disk.
    answered_notes: Vec<Note>,
    in_files: BTreeSet<Name>,
    /// The servers on the notes that they had lost.
    once_named: BTreeSet<Name>,
    /// Those of them that had a legible note.
    with_note: BTreeSet<Name>,
    /// Those of them that had state in memory.
    survivors: BTreeSet<Name>,
    /// The application's settings in the file of each. One that has left the group and answered
    /// again can confirm only its last answer.
    app_settings: BTreeMap<Name, Option<Bytes>>,
}

impl Participants {
    /// A note names nobody once another tells of a later view of its epoch.
    fn name(&self, server: &Name) -> bool {
        let is_current = |old: &&Note| {
            !self.notes.iter().any(|it| it.as_of.epoch == old.as_of.epoch && it.as_of > old.as_of)
        };
        self.in_files.contains(server)
            || self.notes.iter().filter(is_current).any(|note| note.configuration.lists(server))
    }

    /// Whether old backups hid this server from them, and nothing else was amiss on that roster.
    fn were_restored_from_before(&self, unnamed: &Name, roster: &[Name]) -> bool {
        self.once_named.contains(unnamed)
            && roster.iter().all(|it| self.with_note.contains(it))
            && roster.iter().any(|it| self.survivors.contains(it))
    }
}

impl World {
    /// A ballot does not say which group it is for, so this records them all.
    pub(super) fn record_answer(&mut self, server: usize, ballot: String) {
        for group in self.groups() {
            let (status, answer) = (self.status(server, group), self.standing(server, group));
            let has_state = status.as_ref().is_some_and(|it| it.state_as_of.is_some());
            let (view, name) = (status.and_then(|it| it.view), &self.servers[server].name);
            let records = &self.servers[server].slots[group].records;
            let all = self.participants.entry((ballot.clone(), group)).or_default();
            all.notes.extend(
                records.note().legible().cloned().into_iter().chain(view.as_ref().map(Note::of)),
            );
            all.answered_notes.extend(answer.notes());
            all.in_files.extend(records.file.iter().flat_map(|it| it.roster.iter().cloned()));
            all.once_named.extend(records.named_by_lost_notes().cloned());
            all.with_note.extend(records.note().legible().map(|_| name.clone()));
            all.survivors.extend(has_state.then(|| name.clone()));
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
        let mut unnamed = last.iter().filter(|server| !participants.name(server));
        if unnamed.any(|it| participants.were_restored_from_before(it, &first.configuration.roster))
        {
            tell!("== {epoch} breaks the assumption: the last view's roster is {last:?}");
            self.oracles[group].founded_in_ignorance.push(epoch);
        }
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
        let untrue = notes.iter().find(|note| decided(note).is_some_and(|it| it != **note));
        require!(untrue.is_none(), "noted", "a server answers with {untrue:?}, unlike that view");
        Ok(())
    }

    /// The assumption is about what faults and operators destroy. So a note that the protocol fails to
    /// write is a violation of its own, and never an excuse.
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

    /// The epochs of this run that broke the assumption in the one way that is excused.
    pub fn epochs_founded_in_ignorance(&self) -> impl Iterator<Item = &Epoch> {
        self.oracles.iter().flat_map(|oracle| &oracle.founded_in_ignorance)
    }
}
