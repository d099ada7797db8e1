//! How a server whose record of orders is new, or a copy, gets what it may have forgotten.
//!
//! It asks the whole fleet. In a new fleet all would ask all, so the one with the first name asks for the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use viewsync_proto::{Fences, Name};

use super::FenceFile;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: records of orders";
const MOST_AT_ONCE: usize = 16;
const SHORTEST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
enum Request {
    Show,
    /// Records that were all read while this process was running.
    Take {
        process: u64,
        pool: Fences,
    },
}

#[derive(Serialize, Deserialize)]
struct Answer {
    process: u64,
    record: Fences,
    is_asking: bool,
}

struct CatchUp<'a> {
    file: &'a FenceFile,
    hold: &'a Hold,
    me: &'a Name,
    fleet: watch::Receiver<Arc<Fleet>>,
    channel: Channel,
    process: u64,
}

pub(super) async fn run(
    file: &FenceFile,
    hold: &Hold,
    me: &Name,
    fleet: watch::Receiver<Arc<Fleet>>,
) {
    let (channel, inbox) = Channel::open(hold.clone(), me.clone(), CHANNEL);
    let process = getrandom::u64().expect("the operating system has randomness");
    let task = CatchUp { file, hold, me, fleet, channel, process };
    tokio::select! {
        () = task.answer(inbox) => {}
        () = task.ask() => {}
    }
}

impl CatchUp<'_> {
    /// A server with no disk would ask at every start, which only the quorum of a durable group is worth.
    fn is_needed(&self) -> bool {
        let fleet = self.fleet.borrow().clone();
        let mut groups = fleet.groups().iter().filter_map(|it| fleet.configuration(&it.name));
        let has_gap = self.file.kept.list().orders.has_gap();
        has_gap && (self.file.kept.has_disk() || groups.any(|it| it.durable))
    }

    async fn answer(&self, mut inbox: Inbox) {
        while let Some(request) = inbox.next().await {
            match serde_json::from_slice(&request.payload) {
                Ok(Request::Show) => {
                    let record = self.file.kept.list().orders.clone();
                    request.reply(encode(&Answer {
                        process: self.process,
                        record,
                        is_asking: self.is_needed(),
                    }));
                }
                Ok(Request::Take { process, pool })
                    if process == self.process && self.is_needed() =>
                {
                    self.file.kept.list().orders.close_gap(&pool);
                    self.file.publish(self.hold);
                    self.file.news.notify_one();
                    request.reply("");
                }
                _ => {}
            }
        }
    }

    async fn ask(&self) {
        let (mut fleet, mut rest) = (self.fleet.clone(), SHORTEST_REST);
        loop {
            tokio::select! {
                () = sleep(rest), if self.is_needed() => {
                    self.serve_all().await;
                    rest = LONGEST_REST.min(2 * rest);
                }
                Ok(()) = fleet.changed() => rest = SHORTEST_REST,
                else => return,
            }
        }
    }

    /// The first round finds the processes that the records of the second will do for.
    async fn serve_all(&self) -> Option<()> {
        self.is_needed().then_some(())?;
        let (first, _) = self.gather().await?;
        let (_, pool) = self.gather().await?;
        let gifts = first.iter().filter(|(_, it)| it.is_asking).map(|(server, it)| {
            self.channel
                .ask(server, encode(&Request::Take { process: it.process, pool: pool.clone() }))
        });
        // The last name first, or one whose neighbour had been served would ask the fleet itself.
        let gifts = Vec::from_iter(gifts.rev());
        stream::iter(gifts).buffer_unordered(MOST_AT_ONCE).count().await;
        Some(())
    }

    /// `None` if too few answer, or if another server does the asking.
    async fn gather(&self) -> Option<(BTreeMap<Name, Answer>, Fences)> {
        let mut servers =
            Vec::from_iter(self.fleet.borrow().servers().iter().map(|it| it.name.clone()));
        // Servers that were added together tend to be neighbours.
        servers.sort_by_cached_key(|it| (it >= self.me, std::cmp::Reverse(it.clone())));
        let mut questions = Vec::from_iter(servers.iter().map(|it| self.show(it))).into_iter();
        let mut nearest = None;
        while nearest.is_none() {
            nearest = questions.next()?.await;
        }
        let nearest = stream::iter([nearest]);
        let mut replies = nearest.chain(stream::iter(questions).buffer_unordered(MOST_AT_ONCE));
        let mut answers = BTreeMap::new();
        while let Some(reply) = replies.next().await {
            let defers =
                reply.as_ref().is_some_and(|(server, it)| it.is_asking && server < self.me);
            if defers || !self.is_needed() {
                return None;
            }
            answers.extend(reply);
        }
        let pool = Fences::pool(answers.values().map(|it| &it.record), servers.len())?;
        Some((answers, pool))
    }

    async fn show(&self, server: &Name) -> Option<(Name, Answer)> {
        let reply = self.channel.ask(server, encode(&Request::Show)).await.ok()?;
        Some((server.clone(), serde_json::from_slice(&reply).ok()?))
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(message).expect("a fence is plain data")
}
