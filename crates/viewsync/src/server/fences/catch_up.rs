//! How a server whose record of orders is new, or a copy, gets what it may have forgotten.
//!
//! It asks the whole fleet. In a new fleet all would ask all, so the one with the first name asks for the rest.
//! If the answers are too few to close the gap, it looks at each group instead, and gets a pass for the epoch that it sees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use viewsync_proto::{Fences, Name, Sighting};

use super::FenceFile;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::server::standings::Standings;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: records of orders";
const MOST_AT_ONCE: usize = 16;
const MOST_GROUPS_AT_ONCE: usize = 4;
const SHORTEST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
enum Request {
    Show,
    /// Records that were all read while this process was running.
    Take {
        process: u64,
        pool: Fences,
        /// The groups that it has no pass for are not waited for any longer.
        is_last: bool,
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
    /// Whether it has been given all that it can expect, until its file changes.
    is_served: AtomicBool,
}

pub(super) async fn run(
    file: &FenceFile,
    hold: &Hold,
    me: &Name,
    fleet: watch::Receiver<Arc<Fleet>>,
) {
    let (channel, inbox) = Channel::open(hold.clone(), me.clone(), CHANNEL);
    let process = getrandom::u64().expect("the operating system has randomness");
    let task = CatchUp { file, hold, me, fleet, channel, process, is_served: false.into() };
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
        self.file.has_gap() && (self.file.kept.has_disk() || groups.any(|it| it.durable))
    }

    fn is_asking(&self) -> bool {
        self.is_needed() && !self.is_served.load(Ordering::Relaxed)
    }

    async fn answer(&self, mut inbox: Inbox) {
        while let Some(request) = inbox.next().await {
            match serde_json::from_slice(&request.payload) {
                Ok(Request::Show) => {
                    let record = self.file.kept.list().orders.clone();
                    request.reply(encode(&Answer {
                        process: self.process,
                        record,
                        is_asking: self.is_asking(),
                    }));
                }
                Ok(Request::Take { process, pool, is_last })
                    if process == self.process && self.is_needed() =>
                {
                    self.file.kept.list().orders.catch_up(&pool);
                    let is_served = is_last || !self.lacks_a_pass();
                    self.is_served.fetch_or(is_served, Ordering::Relaxed);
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
                () = sleep(rest), if self.is_asking() => {
                    self.serve_all(rest == LONGEST_REST).await;
                    rest = LONGEST_REST.min(2 * rest);
                    continue;
                }
                news = fleet.changed() => if news.is_err() { return },
            }
            self.is_served.fetch_and(!self.lacks_a_pass(), Ordering::Relaxed);
            rest = SHORTEST_REST;
        }
    }

    fn lacks_a_pass(&self) -> bool {
        let fleet = self.fleet.borrow().clone();
        fleet.groups().iter().any(|it| self.file.kept.list().orders.has_gap_for(&it.name))
    }

    /// The first round finds the processes that the sightings, and the records of the second, will do for.
    async fn serve_all(&self, is_late: bool) -> Option<()> {
        self.is_asking().then_some(())?;
        let fleet = self.fleet.borrow().clone();
        let pool = |answers: &BTreeMap<Name, Answer>, sightings: &[Sighting]| {
            Fences::pool(answers.values().map(|it| &it.record), fleet.servers().len(), sightings)
        };
        let first = self.gather(&fleet).await?;
        let sightings = match pool(&first, &[]).has_gap() {
            true => self.look_at_groups(&fleet).await,
            false => Vec::new(),
        };
        let pool = pool(&self.gather(&fleet).await?, &sightings);
        // A server that is cut off, or is not let in yet, has no other way to find out when that ends.
        let is_last = is_late && (2 * first.len() > fleet.servers().len() || !sightings.is_empty());
        let takers = first.iter().filter(|(_, it)| it.is_asking || it.record.gains_by(&pool));
        let gifts = takers.map(|(server, it)| {
            let gift = Request::Take { process: it.process, pool: pool.clone(), is_last };
            self.channel.ask(server, encode(&gift))
        });
        // The last name first, or one whose neighbour had been served would ask the fleet itself.
        let gifts = Vec::from_iter(gifts.rev());
        stream::iter(gifts).buffer_unordered(MOST_AT_ONCE).count().await;
        Some(())
    }

    async fn look_at_groups(&self, fleet: &Fleet) -> Vec<Sighting> {
        let looks =
            Vec::from_iter(fleet.groups().iter().map(|it| self.look_at(&it.name, &it.roster)));
        let seen: Vec<_> =
            stream::iter(looks).buffer_unordered(MOST_GROUPS_AT_ONCE).collect().await;
        seen.into_iter().flatten().collect()
    }

    async fn look_at(&self, group: &Name, roster: &[Name]) -> Option<Sighting> {
        let standings = Standings::new(self.hold.clone(), self.me.clone());
        Sighting::of(group, &standings.of_group(roster, group).await)
    }

    /// `None` if another server does the asking.
    async fn gather(&self, fleet: &Fleet) -> Option<BTreeMap<Name, Answer>> {
        let mut servers = Vec::from_iter(fleet.servers().iter().map(|it| it.name.clone()));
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
            if defers || !self.is_asking() {
                return None;
            }
            answers.extend(reply);
        }
        Some(answers)
    }

    async fn show(&self, server: &Name) -> Option<(Name, Answer)> {
        let reply = self.channel.ask(server, encode(&Request::Show)).await.ok()?;
        Some((server.clone(), serde_json::from_slice(&reply).ok()?))
    }
}

fn encode(message: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(message).expect("a fence is plain data")
}
