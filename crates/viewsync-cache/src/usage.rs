//! The requests and sizes that `status` and the status page show.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use viewsync::Name;
use viewsync_ops::{GroupUsage, Requests, Usage};
use viewsync_replica::{Answer, Output, Summary};
use viewsync_router::{CommandStats, Time};

use crate::clients::SharedRouter;
use crate::clock;

/// The errors that are the cache's fault, and not the client's.
const FAILURES: [&str; 8] =
    ["BUSY", "CLUSTERDOWN", "HALTED", "INDOUBT", "LOADING", "MISCONF", "OOM", "TRYAGAIN"];

type Figures = BTreeMap<Name, (Summary, CommandStats)>;

/// What each group's [`Meter`] last published.
#[derive(Clone, Default)]
pub struct Published(Arc<Mutex<Figures>>);

/// Times the batches that one replica answers, as its group's owner or for its own server.
pub struct Meter {
    group: Name,
    published: Published,
    /// Each one's token, oldest first.
    unanswered: VecDeque<(u64, Time)>,
    answered: CommandStats,
}

impl Published {
    pub fn meter(&self, group: &Name) -> Meter {
        let (unanswered, answered) = Default::default();
        Meter { group: group.clone(), published: self.clone(), unanswered, answered }
    }

    /// For the operator's thread.
    pub fn reader(&self, router: SharedRouter) -> impl Fn() -> Usage + use<> {
        let published = self.clone();
        move || {
            let (stats, mut requests) = (router.lock().router.stats().clone(), Requests::default());
            stats.commands().for_each(|(_, it)| requests.add(&by_latency(it)));
            let failed =
                stats.errors().filter(|(code, count)| *count > 0 && FAILURES.contains(code));
            requests.failed = failed.map(|(code, count)| (code.to_owned(), count)).collect();
            let group = |(name, (summary, answered)): (&Name, &(Summary, CommandStats))| {
                let usage = GroupUsage {
                    is_loading: !summary.is_loaded,
                    keys: summary.keys as u64,
                    bytes: summary.memory_bytes as u64,
                    limit_bytes: summary.max_memory_bytes as u64,
                    evicts: summary.evicts,
                    requests: by_latency(answered),
                };
                (name.clone(), usage)
            };
            Usage { requests, groups: published.lock().iter().map(group).collect() }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Figures> {
        self.0.lock().expect("a panic ends the process")
    }
}

fn by_latency(stats: &CommandStats) -> Requests {
    let used = stats.buckets().into_iter().filter(|(_, count)| *count > 0);
    let by_latency = used.map(|(seconds, count)| ((seconds * 1e6).round() as u32, count));
    Requests { by_latency: by_latency.collect(), ..Requests::default() }
}

impl Meter {
    pub fn note_batch(&mut self, token: u64) {
        self.unanswered.push_back((token, clock::now()));
    }

    pub fn note_output(&mut self, output: &Output) {
        let (token, replies) = match output {
            Output::Answer(token, Answer::Replies(replies, _)) => (token, Some(replies)),
            Output::Answer(token, _) => (token, None),
            Output::Local(token, answer) => (token, answer.as_ref().map(|it| &it.replies)),
            _ => return,
        };
        let index = self.unanswered.iter().position(|(it, _)| it == token);
        if let Some((_, since)) = index.and_then(|index| self.unanswered.remove(index))
            && let Some(replies) = replies
        {
            self.answered.observe_many(replies.count(), clock::now() - since);
        }
    }

    pub fn publish(&self, summary: &Summary) {
        self.published.lock().insert(self.group.clone(), (*summary, self.answered.clone()));
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.published.lock().remove(&self.group);
    }
}
