//! Believes replies that are repeated after a pause of this server only if their keys have stayed in their group.
//!
//! They may have moved to one that lost them. An owner [says whether they have](Batch::spans_a_pause), unless it runs
//! release 0.4.0. That one is asked to read the same keys, in the same term and by the same last gain
//! of pieces. It turns that back if any has left, or has left and come back.

use viewsync_proto::Format;
use viewsync_replica::{Answer, Batch, Caller, Placement, Run, request};

use super::Trip;
use crate::net::{GroupId, Net};
use crate::wire::Reply;

/// An answer that waits for such a read.
pub(super) struct Check {
    answer: Answer,
    requests: usize,
}

impl Trip {
    /// Gives the reply to act on, unless it has begun a check.
    pub(super) fn check(&mut self, id: GroupId, net: &mut Net, reply: Reply) -> Option<Reply> {
        let may_move = |it: &Placement| it.view().configuration.format >= Format::V8;
        match (self.check.take(), reply) {
            (Some(Check { answer, requests }), Reply::Answer(Answer::Replies(replies, _))) => {
                let read = replies.runs().next().unwrap_or_default().iter();
                let have_stayed = read.filter(|it| !it.starts_with(b"-")).count() == requests
                    && !replies.has_turned_back();
                Some(Reply::Answer(if have_stayed { answer } else { Answer::Forgotten }))
            }
            (None, Reply::Answer(Answer::Replies(replies, _))) if replies.are_void() => {
                Some(Reply::Answer(Answer::Forgotten))
            }
            (None, Reply::Answer(answer))
                if self.batch.is_answered_blindly(&answer)
                    && net.groups[id].placement().is_none_or(may_move) =>
            {
                let (mut reads, runs) = (Vec::new(), self.batch.runs.iter().chain(&self.withdrawn));
                let requests = runs.map(|it| request::reads_for(&mut reads, &it.requests)).sum();
                let run = Run { caller: Caller::default(), requests: reads.into() };
                let mut batch = Batch::new(net.random.u64(..), 1, self.batch.term, vec![run]);
                batch.gained = self.batch.gained;
                self.ticket = Some(net.send_batch(id, batch));
                self.check = Some(Check { answer, requests });
                None
            }
            (_, reply) => Some(reply),
        }
    }
}
