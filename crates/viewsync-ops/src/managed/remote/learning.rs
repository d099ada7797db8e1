//! The one way to learn a managed fleet's record from its servers (D8).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use viewsync::Name;
use viewsync::directory::{Answer, Generation, Record, Seen, Summary, Version};

use crate::client::directory::{Port, Request, Shown};
use crate::client::{Client, RequestError};

/// How many servers are asked first. In a fleet that is well, any of them leads to the controller.
const FEW: usize = 8;
/// Few enough to fit a limit of 1,024 open files.
const AT_ONCE: usize = 512;

/// When a search may end.
#[derive(Clone, Copy)]
pub(super) enum Goal<'a> {
    /// For a command with this file: once a controller vouches for a record that has all that the file shows,
    /// or else every server of the file, of its notes and of the newest copy has answered or timed out.
    Certainty(&'a Seen),
    /// For a caller that waits for the controller, and so will ask again: once that answers, or a few servers have.
    Controller,
    /// For a server that has none, since it will only borrow it: at the first copy.
    AnyCopy,
    /// For a server that has one, since that only goes forward: once a few servers have answered.
    NewerCopy,
}

/// What a search found.
#[derive(Default)]
pub(super) struct Learned {
    /// The record of a controller that can publish, or else the newest copy.
    pub record: Option<Arc<Record>>,
    pub controller: Option<(Port, Summary)>,
    pub answers: BTreeMap<Name, Answer>,
    /// The ports that could not be reached.
    pub silent: BTreeMap<Port, RequestError>,
    /// A port that only the notes led to, and whose record lacks a server that the caller knows. It may be another
    /// fleet's, and then so may all the rest.
    pub stranger: Option<Port>,
}

enum Reply {
    Looked(Result<Answer, RequestError>),
    Fetched(Option<Record>),
    Shown(Option<(Arc<Record>, Summary)>),
}

struct Search<'a> {
    client: &'a Client,
    goal: Goal<'a>,
    learned: Learned,
    asking: JoinSet<(Port, Reply)>,
    turns: Arc<Semaphore>,
    looked: BTreeSet<Port>,
    shown: BTreeSet<(Generation, Port)>,
    /// The copies that have been heard of, and not yet fetched.
    copies: BTreeSet<(Version, Port)>,
    /// The latest generation among all that have.
    generation: Generation,
    has_heard: bool,
    is_fetching: bool,
    showing: usize,
    /// The record's version when the search last widened.
    widened: Option<Option<Version>>,
    kin: Kin,
}

/// Which records are of the caller's fleet. The notes cannot tell, since the file may have been edited to list another.
#[derive(Default)]
struct Kin {
    /// The file's servers, the seeds, and the servers of each record that those have led to.
    ports: BTreeSet<Port>,
    /// Those that such servers have. No two fleets share one, since its tiebreak is random.
    generations: BTreeSet<Generation>,
    /// Where the other records came from.
    others: BTreeMap<Generation, Port>,
}

impl Kin {
    /// One that only the notes lead to must account for every server that the caller knows, since two fleets can share some.
    fn meet(&mut self, port: Port, record: &Record) {
        let known = self.ports.iter().filter_map(|it| Some((it.server.as_ref()?, it)));
        let serving = Vec::from_iter(known.filter(|(name, _)| !record.is_retired(name)));
        let has_all = serving.iter().all(|(name, it)| Port::of(record, name).as_ref() == Some(*it));
        if self.ports.contains(&port) || has_all && !serving.is_empty() {
            self.ports.extend(ports_in(record));
        } else {
            self.others.insert(record.version().generation, port);
        }
    }

    fn stranger(self) -> Option<Port> {
        self.others.into_iter().find(|(it, _)| !self.generations.contains(it)).map(|it| it.1)
    }
}

/// Begins with the `known` record, or else with the `seeds`, or else with the client's own servers.
pub(super) async fn learn(
    client: &Client,
    seeds: &[Port],
    known: Option<Arc<Record>>,
    goal: Goal<'_>,
) -> Learned {
    let ports = ports_in_file(client).chain(seeds.to_vec());
    let ports = ports.chain(known.iter().flat_map(|it| ports_in(it))).collect();
    let mut search = Search {
        client,
        goal,
        generation: known.as_ref().map(|it| it.version().generation).unwrap_or_default(),
        has_heard: known.is_some(),
        learned: Learned { record: known, ..Learned::default() },
        asking: JoinSet::new(),
        turns: Arc::new(Semaphore::new(AT_ONCE)),
        looked: BTreeSet::new(),
        shown: BTreeSet::new(),
        copies: BTreeSet::new(),
        is_fetching: false,
        showing: 0,
        widened: None,
        kin: Kin { ports, ..Kin::default() },
    };
    if search.learned.record.is_none() {
        search.look(if seeds.is_empty() { a_few(ports_in_file(client)) } else { seeds.to_vec() });
    }
    while !search.has_reached_its_goal() {
        search.follow_leads();
        if search.is_out_of_leads() {
            search.widen(seeds);
        }
        match search.asking.join_next().await {
            Some(reply) => search.handle(reply.expect("a request does not panic")),
            None => break,
        }
    }
    Learned { stranger: search.kin.stranger(), ..search.learned }
}

impl Search<'_> {
    fn version(&self) -> Option<Version> {
        self.learned.record.as_ref().map(|it| it.version())
    }

    fn is_vouched_for(&self) -> bool {
        self.learned.controller.as_ref().is_some_and(|(_, it)| it.can_publish)
    }

    fn has_reached_its_goal(&self) -> bool {
        let Some(record) = &self.learned.record else { return false };
        match self.goal {
            Goal::Certainty(seen) => self.is_vouched_for() && seen.check(record).is_ok(),
            Goal::Controller => self.learned.controller.is_some(),
            Goal::AnyCopy => true,
            Goal::NewerCopy => false,
        }
    }

    fn is_out_of_leads(&self) -> bool {
        let awaits_a_controller = self.showing > 0 && self.learned.controller.is_none();
        self.asking.is_empty() || self.has_heard && !self.is_fetching && !awaits_a_controller
    }

    /// Fetches the newest copy, and asks its directory.
    fn follow_leads(&mut self) {
        if !self.is_fetching
            && !self.is_vouched_for()
            && let Some((version, port)) = self.copies.pop_last()
            && Some(version) > self.version()
        {
            self.is_fetching = true;
            let client = self.client.clone();
            self.asking.spawn(async move {
                let fetched = client.ask_port(&port, Request::Fetch).await;
                (port, Reply::Fetched(fetched.ok().flatten()))
            });
        }
        let wants_a_controller = matches!(self.goal, Goal::Certainty(_) | Goal::Controller);
        let Some(record) = self.learned.record.clone().filter(|_| wants_a_controller) else {
            return;
        };
        for port in Port::of_directory(&record) {
            if self.shown.insert((record.version().generation, port.clone())) {
                self.showing += 1;
                let (client, record) = (self.client.clone(), record.clone());
                self.asking.spawn(async move {
                    let shown = show(&client, &port, record).await;
                    (port, Reply::Shown(shown))
                });
            }
        }
    }

    /// Each newer copy may have more servers.
    fn widen(&mut self, seeds: &[Port]) {
        let record = self.learned.record.clone();
        if self.widened.replace(self.version()) == Some(self.version()) {
            return;
        }
        let recorded = record.iter().flat_map(|it| ports_in(it));
        let ports = match (self.goal, &record) {
            (Goal::Certainty(_), None) if !seeds.is_empty() => Vec::new(),
            (Goal::Certainty(seen), _) => {
                let noted = seen
                    .noted
                    .servers
                    .iter()
                    .map(|(name, http)| Port { address: http.clone(), server: Some(name.clone()) });
                recorded.chain(ports_in_file(self.client)).chain(noted).collect()
            }
            (_, None) => Vec::new(),
            (_, Some(it)) => [Port::of_directory(it), a_few(recorded), seeds.to_vec()].concat(),
        };
        self.look(ports);
    }

    fn look(&mut self, ports: Vec<Port>) {
        for port in ports.into_iter().filter(|it| self.looked.insert(it.clone())) {
            let (client, turns) = (self.client.clone(), self.turns.clone());
            self.asking.spawn(async move {
                let _turn = turns.acquire().await;
                let answer = client.ask_port(&port, Request::Look(None)).await;
                (port, Reply::Looked(answer))
            });
        }
    }

    fn handle(&mut self, (port, reply): (Port, Reply)) {
        match reply {
            Reply::Looked(Ok(answer)) => {
                self.has_heard = true;
                self.learned.answers.extend(port.server.clone().map(|it| (it, answer)));
                if let Some(version) = answer.version {
                    self.hear_of(version);
                    if self.kin.ports.contains(&port) {
                        self.kin.generations.insert(version.generation);
                    }
                    self.copies.insert((version, port));
                }
            }
            // An old file's address may be another server's by now.
            Reply::Looked(Err(RequestError::Refused(_))) => {
                self.has_heard = true;
                let nameless = Port { server: None, address: port.address.clone() };
                if self.kin.ports.contains(&port) {
                    self.kin.ports.insert(nameless.clone());
                }
                self.look(vec![nameless]);
            }
            Reply::Looked(Err(error)) => _ = self.learned.silent.insert(port, error),
            Reply::Fetched(record) => {
                self.is_fetching = false;
                if let Some(record) = record {
                    self.kin.meet(port, &record);
                    self.hear_of(record.version());
                    if Some(record.version()) > self.version() && !self.is_vouched_for() {
                        self.learned.record = Some(record.into());
                    }
                }
            }
            Reply::Shown(shown) => {
                self.showing -= 1;
                let Some((record, summary)) = shown else { return };
                self.hear_of(record.version());
                if record.version().generation == self.generation && !self.is_vouched_for() {
                    if summary.can_publish || Some(record.version()) > self.version() {
                        self.learned.record = Some(record);
                    }
                    self.learned.controller = Some((port, summary));
                }
            }
        }
    }

    /// A controller that has been replaced may not know it.
    fn hear_of(&mut self, version: Version) {
        if version.generation > self.generation {
            (self.generation, self.learned.controller) = (version.generation, None);
        }
    }
}

/// The controller's record and summary, if it is at this port.
pub(super) async fn show(
    client: &Client,
    port: &Port,
    known: Arc<Record>,
) -> Option<(Arc<Record>, Summary)> {
    let Shown { record, summary } =
        client.ask_port(port, Request::Show(known.version())).await.ok()?;
    Some((record.map_or(known, Arc::new), summary))
}

fn ports_in_file(client: &Client) -> impl Iterator<Item = Port> {
    let servers = client.fleet().servers().iter();
    servers.filter_map(|it| Some(Port { address: it.http.clone()?, server: Some(it.name.clone()) }))
}

fn ports_in(record: &Record) -> impl Iterator<Item = Port> {
    record.description().servers.keys().filter_map(|it| Port::of(record, it))
}

fn a_few(ports: impl Iterator<Item = Port>) -> Vec<Port> {
    fastrand::choose_multiple(ports, FEW)
}
