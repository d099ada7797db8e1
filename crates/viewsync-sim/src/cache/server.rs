//! One process's router, replica and buyers, joined as the cache's program joins them.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use viewsync_owners::{Input, Network, Receipt, Stage};
use viewsync_proto::{Configuration, GroupId, Name, Origin, SendError, Time, ViewId};
use viewsync_replica::{GroupSettings, Moment, Output, Replica, Route};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::{Action, FiledGroup, Router};

use super::buyer::{Buyer, seat_on_sale};
use super::console::Console;
use super::direct::{self, Questions};
use super::flood::Flood;
use super::history::{History, RequestId};
use super::near_cache::NearCache;
use crate::app::{App, Surroundings, Tapped};
use crate::oracle::Oracle;
use crate::violation::{Checked, require};

const BUYERS: usize = 3;
/// Enough for a decision to span three messages.
const LARGE_BYTES: u64 = 600_000;

pub struct CacheServer {
    server: Name,
    group: Name,
    read_settings: fn(&Configuration) -> Result<GroupSettings, String>,
    budget_bytes: usize,
    /// How far its wall clock is ahead of the world's time.
    wall_offset_us: i64,
    /// Its buyers only read. A write would hold up the reads of an owner that has been replaced, and so hide them.
    only_reads: bool,
    /// Or else they mostly lose their claims.
    is_late: bool,
    /// Its replica suspects the owner, and says that it is itself behind, for no reason. So owners change often.
    is_fickle: bool,
    router: Router,
    /// With the application that it rides on.
    replica: Option<(GroupId, Replica)>,
    questions: Questions,
    buyers: Vec<Buyer>,
    pub flood: Flood,
    near_cache: Option<NearCache>,
    /// For stories.
    consoles: BTreeMap<usize, Console>,
}

struct Timeless;

impl viewsync_replica::Surroundings for Timeless {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn has_one_group(&self) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

fn answering_at(answer_at: Stage) -> Result<GroupSettings, String> {
    Ok(GroupSettings { answer_at, ..GroupSettings::default() })
}

/// How many epochs may have lost data.
fn era(oracle: &Oracle) -> usize {
    oracle
        .origins()
        .enumerate()
        .filter(|&(at, it)| it != Origin::NothingLost && (at, it) != (0, Origin::FirstStart))
        .count()
}

impl CacheServer {
    pub fn new(
        (server, group): (Name, Name),
        answer_at: Stage,
        budget_bytes: usize,
        wall_offset_us: i64,
        seed: u64,
    ) -> CacheServer {
        let read_settings = match answer_at {
            Stage::Stable => |_: &Configuration| answering_at(Stage::Stable),
            Stage::Committed => |_: &Configuration| answering_at(Stage::Committed),
        };
        let config =
            viewsync_router::Config { server: server.clone(), seed, process_id: 0, read_settings };
        let (router, (replica, questions, buyers)) = (Router::new(config), Default::default());
        CacheServer {
            server,
            group,
            read_settings,
            budget_bytes,
            wall_offset_us,
            only_reads: seed.is_multiple_of(3),
            is_late: seed % 4 == 1,
            is_fickle: seed % 5 < 3,
            router,
            replica,
            questions,
            buyers,
            flood: Flood::default(),
            near_cache: None,
            consoles: BTreeMap::new(),
        }
    }

    pub fn read_file(&mut self, servers: Vec<Name>, file: Option<&Configuration>) {
        let filed =
            file.map(|it| FiledGroup { roster: it.roster.clone(), ..FiledGroup::default() });
        self.router.set_layout(viewsync_router::Layout {
            servers: Box::new(std::collections::BTreeSet::from_iter(servers)),
            groups: filed.map(|it| (self.group.clone(), it)).into_iter().collect(),
        });
    }

    /// Has one buyer send a pipeline of this many requests.
    pub fn shop(&mut self, at: &mut Surroundings<'_>, history: &mut History, requests: u64) {
        let most_bytes = LARGE_BYTES.min(self.budget_bytes as u64 / 2);
        if let Some((_, replica)) = self.replica.as_mut().filter(|_| self.is_fickle)
            && let Route::Primary(placement) = replica.route()
        {
            replica.suspect(placement.term());
        }
        if self.only_reads {
            let mut open = || Console::open(&mut self.router, at.clock, history.connect());
            let near_cache = self.near_cache.take().unwrap_or_else(|| NearCache::new(open()));
            self.near_cache.insert(near_cache).read(seat_on_sale(history) + at.dice.between(0, 2));
        }
        let (kind, buyer) = ((self.only_reads, self.is_late), self.some_buyer(at, history));
        for _ in 0..requests {
            match kind {
                (true, _) => buyer.browse(history, era(at.oracle), at.dice),
                (_, true) => buyer.come_late(history, era(at.oracle), at.dice),
                _ => buyer.shop(history, era(at.oracle), at.dice, most_bytes),
            }
        }
    }

    /// It is connected when it is first asked for.
    pub fn console(&mut self, now: Time, history: &mut History, number: usize) -> &mut Console {
        let open = || Console::open(&mut self.router, now, history.connect());
        self.consoles.entry(number).or_insert_with(open)
    }

    /// A seat that has been sold, and that its near cache takes to be free.
    pub fn stale_seat(&self, at: &Surroundings<'_>, history: &History) -> Option<u64> {
        self.near_cache.as_ref()?.stale_seat(history, era(at.oracle))
    }

    pub fn begin_flood(&mut self, at: &mut Surroundings<'_>, history: &mut History) {
        let era = era(at.oracle);
        self.flood = Flood::new(at, &mut self.router, history, era);
    }

    /// Whether all is answered, and this request or a later one has been served. Until then it keeps asking.
    pub fn has_served(
        &mut self,
        at: &mut Surroundings<'_>,
        history: &mut History,
        from: RequestId,
    ) -> bool {
        if self.buyers.iter().any(Buyer::is_waiting) {
            return false;
        }
        let has_served =
            self.buyers.iter().take(BUYERS).any(|it| it.served >= Some(from) && !it.has_met_a_halt);
        if !has_served {
            self.some_buyer(at, history).read_orders(history, era(at.oracle));
        }
        has_served
    }

    fn some_buyer(&mut self, at: &mut Surroundings<'_>, history: &mut History) -> &mut Buyer {
        while self.buyers.len() < BUYERS {
            self.connect(at, history);
        }
        let chosen = at.dice.below(BUYERS);
        if let Some(view) = at.oracle.latest().filter(|_| self.buyers[chosen].has_met_a_halt) {
            self.buyers[chosen].has_met_a_halt = false;
            // A connection whose writes have been refused may not resume the group.
            let group = self.group.clone();
            self.connect(at, history).resume(history, era(at.oracle), &group, view.id.epoch);
        }
        &mut self.buyers[chosen]
    }

    fn connect(&mut self, at: &Surroundings<'_>, history: &mut History) -> &mut Buyer {
        let (place, connection) = (self.buyers.len(), history.connect());
        let client =
            self.router.open(at.clock, Handshake::unguarded(connection, Router::commands()));
        self.buyers.push(Buyer::new(client, connection));
        &mut self.buyers[place]
    }

    /// Does all that there is to do. Returns when to call it again.
    pub fn tend(
        &mut self,
        at: &mut Surroundings<'_>,
        mut app: Option<&mut App>,
        history: &mut History,
        is_behind: bool,
    ) -> Checked<Time> {
        let now = Moment {
            wall_us: self.wall_offset_us + at.now as i64,
            steady_us: at.clock.as_micros() as i64,
        };
        self.follow_app(at, now, app.as_ref().map(|app| app.group));
        let mut notices = self.questions.receive(at.node, at.clock, &mut self.router);
        loop {
            let mut again_at = Time::NEVER;
            if let Some(((_, replica), app)) = self.replica.as_mut().zip(app.as_deref_mut()) {
                let mut network = Outlet { at, app, checked: Ok(()) };
                network.feed(replica, history, now)?;
                for (from, notice) in notices.drain(..) {
                    let is_behind = is_behind || self.is_fickle && network.at.dice.one_in(2);
                    replica.handle_notice(&mut network, now, &from, &notice, is_behind);
                }
                again_at = replica.poll(&mut network, now);
                network.checked?;
                while let Some(output) = replica.poll_output() {
                    if matches!(&output, Output::Local(_, Some(it)) if it.replies.count() > 0) {
                        tracing::debug!("answered requests by a mark");
                    }
                    self.router.handle_replica(&self.group, output);
                }
                self.router.handle_summary(&self.group, replica.summary());
                drop(replica.take_garbage());
            }
            if !self.route(at, history)? {
                let deadlines =
                    [self.router.deadline(), self.questions.deadline(), self.flood.deadline()];
                return Ok(deadlines.into_iter().flatten().fold(again_at, Time::min));
            }
        }
    }

    fn follow_app(&mut self, at: &mut Surroundings<'_>, now: Moment, joined: Option<GroupId>) {
        if self.replica.take_if(|(id, _)| Some(*id) != joined).is_some() {
            self.router.handle_departure(&self.group);
        }
        if let (None, Some(id)) = (&self.replica, joined) {
            let config = viewsync_replica::Config {
                server: self.server.clone(),
                group: self.group.clone(),
                seed: at.dice.any(),
                read_settings: self.read_settings,
                surroundings: Arc::new(Timeless),
                long_requests: Default::default(),
            };
            let replica = Replica::new(config, self.budget_bytes, now);
            self.router.handle_summary(&self.group, replica.summary());
            self.replica = Some((id, replica));
        }
    }

    /// Returns whether the router did anything that may have made more work.
    fn route(&mut self, at: &mut Surroundings<'_>, history: &mut History) -> Checked<bool> {
        let mut has_acted = self.flood.tend(at.clock, &mut self.router, history, era(at.oracle))?;
        for buyer in &mut self.buyers {
            let flow = buyer.offer_input(&mut self.router, at.clock);
            require!(
                [Flow::Read, Flow::Wait].contains(&flow),
                "cache-errors",
                "a buyer is disconnected"
            );
            has_acted |= flow == Flow::Read && !buyer.unsent.is_empty();
        }
        has_acted |= self.near_cache.as_mut().is_some_and(|it| it.tend(&mut self.router, at.clock));
        for console in self.consoles.values_mut() {
            has_acted |= console.tend(&mut self.router, at.clock);
        }
        self.router.poll(at.clock);
        while let Some(action) = self.router.poll_action() {
            has_acted = true;
            let replica = self.replica.as_mut().map(|(_, replica)| replica);
            match action {
                Action::Ask(ticket, to, question) => self.questions.ask(ticket, to, question),
                Action::Reply(ticket, reply) => {
                    self.questions.reply(at.node, at.clock, ticket, &reply)
                }
                Action::Submit(_, token, batch) => {
                    replica.expect("it has joined").submit(token, batch)
                }
                Action::TryLocally(_, token, runs) => {
                    replica.expect("it has joined").try_locally(token, runs)
                }
                Action::Suspect(_, term) => replica.into_iter().for_each(|it| it.suspect(term)),
                Action::Wake(_)
                | Action::Report { .. }
                | Action::Introduce(..)
                | Action::Correct(..) => {}
            }
        }
        for buyer in &mut self.buyers {
            buyer.take_output(&mut self.router, history, era(at.oracle))?;
        }
        Ok(self.questions.poll(at.node, at.clock, &mut self.router) || has_acted)
    }
}

struct Outlet<'a, 'b> {
    at: &'a mut Surroundings<'b>,
    app: &'a mut App,
    /// The first promise that a send has shown to be broken.
    checked: Checked,
}

impl Outlet<'_, '_> {
    /// Gives the replica all that its application has been told.
    fn feed(&mut self, replica: &mut Replica, history: &mut History, now: Moment) -> Checked {
        let tap = self.app.tap.get_or_insert_default();
        tap.update_receipts(self.at.oracle);
        for event in std::mem::take(&mut tap.events) {
            let input = match &event {
                Tapped::View(view, me) => Input::View { view, me: &view.members[*me] },
                Tapped::Message(from, payload) => Input::Message { from, payload },
                Tapped::SnapshotPart(part) => Input::SnapshotPart(part),
                Tapped::Plain(input) => *input,
                Tapped::SnapshotWanted(id) => {
                    self.app.preface_snapshot(*id, replica.snapshot(now));
                    continue;
                }
            };
            replica.handle_event(self, now, input);
            if let Input::View { view, .. } = input {
                let mut digest = DefaultHasher::new();
                (Vec::from_iter(replica.data()), replica.summary().is_halted).hash(&mut digest);
                history.entered(view.id, digest.finish())?;
            }
        }
        let has_cause = era(self.at.oracle) > 0 || !replica.summary().is_halted;
        require!(has_cause, "cache-halts", "a replica halts with no loss: {:?}", replica.trouble());
        Ok(())
    }
}

impl Network for Outlet<'_, '_> {
    fn broadcast(&mut self, view: ViewId, message: &[u8]) -> Result<Box<dyn Receipt>, SendError> {
        match self.app.send_cargo(self.at, view, message) {
            Ok(sent) => Ok(Box::new(sent?)),
            Err(violation) => {
                self.checked = Err(violation);
                Err(SendError::Full)
            }
        }
    }

    fn barrier(&mut self, view: ViewId) -> Box<dyn Receipt> {
        Box::new(self.app.begin_tapped_barrier(self.at, view))
    }

    fn tell(&mut self, server: &Name, notice: Bytes) {
        direct::tell(self.at.node, self.at.clock, server, &notice);
    }

    fn lateness(&self) -> Duration {
        self.at.node.lateness(self.at.clock)
    }

    fn distance(&self, server: &Name) -> Duration {
        self.at.node.distance(server)
    }

    fn resign(&mut self) {
        panic!("a replica gives up its place, though nobody here lies");
    }
}
