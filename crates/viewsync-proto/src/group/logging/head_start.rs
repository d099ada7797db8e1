//! A member writes its first log before it asks for the group to become durable, since a durable view confirms
//! nothing until the whole state is on disk.
//!
//! Nothing waits for that log, so it may lack the member's votes, and no restart may find it. Its checkpoint is
//! therefore finished only once a durable view follows it on disk. Until then it is no log, just as any other is not
//! before its first checkpoint.

use tracing::{debug, info};

use super::{Context, Group, Role};
use crate::group::newcomers::FirstLog;
use crate::storage::FileRequest;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum HeadStart {
    #[default]
    NotBegun,
    /// A checkpoint is being written or is held unfinished, and the log follows the member.
    Running,
    /// The disk or the application has failed, so the group will wait for this member's log or evict it.
    Forgone,
}

impl Group {
    /// Returns whether the member's wish has changed.
    pub(super) fn step_head_start(&mut self, cx: &mut Context) -> bool {
        let is_wanted = self.wanted.as_ref().is_some_and(|it| it.durable);
        let is_in_memory = match &self.role {
            Role::Member(member) => !member.view().configuration.durable,
            _ => self.logging.has_head_start(),
        };
        match self.logging.head_start {
            _ if !(is_wanted && is_in_memory) => self.drop_head_start(cx),
            HeadStart::NotBegun => self.begin_head_start(cx),
            HeadStart::Running => self.run_head_start(cx),
            HeadStart::Forgone => {}
        }
        let readiness = match self.logging.head_start {
            HeadStart::Running if self.logging.is_held_unfinished() => FirstLog::Written,
            HeadStart::Forgone => FirstLog::Later,
            HeadStart::NotBegun | HeadStart::Running => FirstLog::Awaited,
        };
        self.set_first_log(cx, readiness)
    }

    fn begin_head_start(&mut self, cx: &mut Context) {
        let Some(member) = self.membership().filter(|it| !it.has_resumed()) else { return };
        // A saved file takes any log with it when it goes, and a founder keeps its own while it is alone.
        let has_saved_file = cx.saved_head().is_some();
        let keeps_it = has_saved_file && member.is_settled() && !member.has_outgrown_saved_state();
        if keeps_it || !cx.keeps_files() || cx.is_disk_failing() {
            self.logging.head_start = HeadStart::Forgone;
        } else if !(has_saved_file || self.logging.is_on || self.newcomers.refuses_first_log)
            && self.app.inbox.checkpoint_request.is_none()
            && self.is_checkpoint_due(cx)
        {
            self.begin_checkpoint(cx);
            if let Some(saver) = &mut self.logging.checkpoint {
                debug!(group = %cx.group(), "began its log before the group is durable");
                saver.hold();
                self.logging.head_start = HeadStart::Running;
            }
        }
    }

    fn run_head_start(&mut self, cx: &mut Context) {
        self.log_news(cx);
        self.poll_checkpoint(cx);
        // No sender is slowed for this log, so only giving it up can bound what waits for the disk.
        let most_bytes = cx.settings().window_bytes() as usize / 2;
        let log = &cx.file().log;
        let has_failed = log.is_failing() || log.is_full || log.unsent_bytes() > most_bytes;
        if has_failed || log.is_overlong || self.logging.checkpoint.is_none() {
            let is_only_old = !has_failed && self.logging.is_held_unfinished();
            self.drop_head_start(cx);
            if !is_only_old {
                info!(group = %cx.group(), "cannot write its log before the group is durable");
                self.logging.head_start = HeadStart::Forgone;
            }
        }
    }

    /// Call before anything else can use the disk.
    pub(in crate::group) fn drop_head_start(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.logging.head_start) == HeadStart::Running {
            self.forget_retained_log(cx);
            cx.file().remove_log(FileRequest::Delete);
        }
    }

    /// Call once a durable view has been added to the log.
    pub(super) fn end_head_start(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.logging.head_start) == HeadStart::Running
            && let Some(saver) = &mut self.logging.checkpoint
        {
            saver.finish_after(cx.file().log.end());
        }
    }
}
