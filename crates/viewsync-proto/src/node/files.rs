//! What a driver tells the node of its disk.

use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;

use super::Node;
use crate::action::GroupId;
use crate::group::{Head, LogSummary, SavedFile};
use crate::name::Name;
use crate::rivals::{AreRivals, GroupScopes, ScopeOf};
use crate::storage::{BadRecord, FileError, ResumeQuestion, Unsaved};
use crate::time::Time;
use crate::wire::{self};

/// Saved files.
impl Node {
    /// Says that the driver carries out [`Action::File`](crate::Action::File). Without that, a stop saves nothing.
    pub fn keep_files(&mut self) {
        self.host.keeps_files = true;
    }

    /// No group resumes from its files alone while a server of the fleet knows of a rival. By default there are none.
    /// Call it before the node is told of any group.
    pub fn set_rivals(&mut self, are_rivals: AreRivals, scope_of: ScopeOf) {
        self.host.are_rivals = are_rivals;
        self.scopes = GroupScopes::new(scope_of);
    }

    /// Whether the group's member waits for a roll call, or is pending if it yet may. The driver should ask the
    /// fleet afresh, and call [`Node::pass_over`]. Otherwise the member asks five servers a second.
    pub fn resume_question(&mut self, now: Time, group: GroupId) -> Poll<Option<ResumeQuestion>> {
        let Some(slot) = self.groups.get_mut(&group) else { return Poll::Ready(None) };
        let (group, cx) = slot.split(now, &mut self.host, &mut self.links);
        group.resume_question(&cx)
    }

    /// Spares that member from asking these servers. They have the same servers in their files as this one, and
    /// no part in the group or in any rival.
    pub fn pass_over(
        &mut self,
        group: GroupId,
        asked: &ResumeQuestion,
        strangers: impl Iterator<Item = Name>,
    ) {
        if let Some(group) = self.touch(group) {
            group.pass_over(asked, strangers);
        }
    }

    /// Tells the node of a group's saved file, by its first record. It answers from that whether or not
    /// the group is joined, so call it before accepting connections.
    pub fn know_saved(
        &mut self,
        group: Name,
        head: &[u8],
        is_spent: bool,
    ) -> Result<(), BadRecord> {
        let head = Head::parse(head, &self.host.server)?;
        self.file(&group).know_saved(head, is_spent);
        Ok(())
    }

    /// The group is polled soon, if it is joined.
    fn file(&mut self, group: &Name) -> &mut SavedFile {
        let key = wire::digest([&**group]);
        self.by_key.get(&key).copied().and_then(|id| self.touch(id));
        self.touched = true;
        self.host.files.get_or_add(key, group)
    }

    /// Whether the group has a saved file or a log. It can then be joined even if no roster lists this server.
    pub fn has_saved(&self, group: &Name) -> bool {
        self.host.files.get(&wire::digest([&**group])).is_some_and(|file| file.head().is_some())
    }

    /// Whether this member's log has yet to get its view, and the state that leads there. In a group that has
    /// just become durable, that takes a whole checkpoint.
    pub fn is_view_unsynced(&self, group: crate::GroupId) -> bool {
        self.groups.get(&group).is_some_and(|slot| slot.group.is_view_unsynced())
    }

    /// Answers the group's oldest [`Action::File`](crate::Action::File) that has had no answer. Only a read has any records.
    pub fn handle_file(&mut self, now: Time, group: &Name, result: Result<Vec<Bytes>, FileError>) {
        self.file(group).handle_reply(now, result);
    }

    /// Deletes the group's saved file or log. If the group is joined, its leave then saves nothing.
    pub fn discard_saved(&mut self, group: &Name) {
        let (key, now) = (wire::digest([&**group]), self.polled_at);
        let joined = self.by_key.get(&key).copied().and_then(|id| self.enter(now, id));
        joined.into_iter().for_each(|(group, mut cx)| group.forgo_save(&mut cx));
        self.host.files.get_mut(&key).into_iter().for_each(SavedFile::delete);
    }

    /// Whether a snapshot that the application is being given comes from this server's disk, and not from a donor.
    pub fn is_loading(&self, group: GroupId) -> bool {
        self.groups.get(&group).is_some_and(|slot| slot.group.has_no_donor())
    }

    /// Why the group's leave has saved nothing, if it had anything to save.
    pub fn unsaved(&self, group: GroupId) -> Option<Unsaved> {
        self.groups.get(&group)?.group.unsaved()
    }
}

/// The logs of durable groups. They need [`Node::keep_files`] too.
impl Node {
    /// As [`Node::know_saved`], and after that if the group has both.
    pub fn know_log(&mut self, group: Name, LogSummary(head): LogSummary) {
        self.file(&group).know_log(head);
    }

    /// Says whether this server may ask for a group that is not durable to become so. It may until this is called.
    pub fn allow_first_log(&mut self, now: Time, group: GroupId, is_allowed: bool) {
        if let Some((group, mut cx)) = self.enter(now, group) {
            group.allow_first_log(&mut cx, is_allowed);
        }
    }

    /// Asks a member's application for a snapshot, only to learn [its size](Node::take_state_bytes).
    pub fn measure_state(&mut self, now: Time, group: GroupId) {
        if let Some((group, _)) = self.enter(now, group) {
            group.measure_state();
        }
    }

    /// Gives the size of each such snapshot once.
    pub fn take_state_bytes(&mut self, group: GroupId) -> Option<u64> {
        self.groups.get_mut(&group)?.group.take_state_bytes()
    }

    /// Answers the group's oldest [`Action::Append`](crate::Action::Append).
    pub fn handle_append(&mut self, now: Time, group: &Name, result: Result<(), String>) {
        self.file(group).handle_append(now, result);
    }

    /// How long the member has been waiting for the oldest record that its log has yet to sync, beyond twice what is
    /// usual for its disk.
    pub fn disk_lag(&self, now: Time, group: GroupId) -> Duration {
        self.groups.get(&group).map_or(Duration::ZERO, |slot| slot.group.disk_lag(now))
    }

    /// Whether a restart could go on from the group's log as it is, so that nobody waits for its next checkpoint.
    pub fn is_log_whole(&self, group: &Name) -> bool {
        self.host.files.get(&wire::digest([&**group])).is_some_and(SavedFile::is_log_whole)
    }

    /// Says that the log has grown long. That stands until the next checkpoint is written.
    pub fn want_checkpoint(&mut self, group: &Name) {
        self.file(group).want_checkpoint();
    }

    /// Says whether the log has reached its bound. Until it says otherwise, a member acknowledges no more chunks, so
    /// that at most a window more can come, and a learner takes in nothing of a durable view. Votes and
    /// checkpoints go on.
    pub fn set_log_overlong(&mut self, group: &Name, is_overlong: bool) {
        self.file(group).log.is_overlong = is_overlong;
    }

    /// Says whether the log has its reserve of room. Say that it has not while there is still enough for
    /// votes and for the sends that are on their way. The member then leaves its view, or sends are refused.
    pub fn set_log_room(&mut self, group: &Name, has_room: bool) {
        self.file(group).log.is_full = !has_room;
    }
}
