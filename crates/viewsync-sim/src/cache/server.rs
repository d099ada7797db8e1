//! One process's router, replicas and buyers, joined as the cache's program joins them.

use std::collections::BTreeMap;

use viewsync_owners::Stage;
use viewsync_proto::{Configuration, Epoch, Name, Time};
use viewsync_replica::{
    GroupSettings, Instruction, Moment, OnLoss, Report, Route, Share, Trouble, WhenFull,
};
use viewsync_resp::{Flow, Handshake};
use viewsync_router::{Action, FiledGroup, Router};

use super::GROUP;
use super::buyer::{Buyer, seat_on_sale};
use super::console::Console;
use super::direct::Questions;
use super::flood::Flood;
use super::history::{History, RequestId};
use super::member::Member;
use super::near_cache::NearCache;
use super::worker::Worker;
use crate::app::{App, Surroundings};
use crate::layout::Work;
use crate::oracle::Oracle;
use crate::violation::{Checked, require};

const BUYERS: usize = 3;
const WORKERS: usize = 4;
/// Enough for a decision to span three messages.
const LARGE_BYTES: u64 = 600_000;

pub struct CacheServer {
    /// How far its wall clock is ahead of the world's time.
    wall_offset_us: i64,
    /// Its buyers only read. A write would hold up the reads of an owner that has been replaced, and so hide them.
    only_reads: bool,
    /// Or else they mostly lose their claims.
    is_late: bool,
    pub router: Router,
    /// One for each group of the cache.
    members: Vec<Member>,
    /// For the directory, each with the group's index.
    pub reports: Vec<(usize, Instruction, Report)>,
    questions: Questions,
    buyers: Vec<Buyer>,
    pub flood: Flood,
    near_cache: Option<NearCache>,
    workers: Vec<Worker>,
    /// For stories.
    consoles: BTreeMap<usize, Console>,
}

fn settings(answer_at: Stage, is_movable: bool) -> Result<GroupSettings, String> {
    let share = if is_movable { Share::none() } else { Share::default() };
    Ok(GroupSettings { answer_at, is_movable, share, ..GroupSettings::default() })
}

fn small(answer_at: Stage, when_full: WhenFull) -> Result<GroupSettings, String> {
    let on_loss = if when_full == WhenFull::Refuse { OnLoss::Halt } else { OnLoss::CarryOn };
    Ok(GroupSettings { max_memory_mib: 1, when_full, on_loss, ..settings(answer_at, false)? })
}

impl CacheServer {
    /// With several groups, keys move between them.
    pub fn new(
        (server, groups): (Name, Vec<Name>),
        (answer_at, work): (Stage, Option<Work>),
        budget_bytes: usize,
        wall_offset_us: i64,
        seed: u64,
    ) -> CacheServer {
        let (refuses, evicts) = (work == Some(Work::Refusing), work == Some(Work::Evicting));
        let read_settings = match (answer_at, groups.len() > 1) {
            (Stage::Stable, _) if refuses => {
                |_: &Configuration| small(Stage::Stable, WhenFull::Refuse)
            }
            (Stage::Stable, _) if evicts => {
                |_: &Configuration| small(Stage::Stable, WhenFull::EvictExpiring)
            }
            (Stage::Committed, _) if refuses => {
                |_: &Configuration| small(Stage::Committed, WhenFull::Refuse)
            }
            (Stage::Committed, _) if evicts => {
                |_: &Configuration| small(Stage::Committed, WhenFull::EvictExpiring)
            }
            (Stage::Stable, false) => |_: &Configuration| settings(Stage::Stable, false),
            (Stage::Stable, true) => |_: &Configuration| settings(Stage::Stable, true),
            (Stage::Committed, false) => |_: &Configuration| settings(Stage::Committed, false),
            (Stage::Committed, true) => |_: &Configuration| settings(Stage::Committed, true),
        };
        let member = |(index, group)| Member {
            index,
            server: server.clone(),
            group,
            read_settings,
            budget_bytes,
            is_fickle: seed % 5 < 3,
            replica: None,
            notices: Vec::new(),
        };
        let members = groups.into_iter().enumerate().map(member).collect();
        let config = viewsync_router::Config { server, seed, process_id: 0, read_settings };
        let (router, (questions, buyers)) = (Router::new(config), Default::default());
        CacheServer {
            wall_offset_us,
            only_reads: seed.is_multiple_of(3),
            is_late: seed % 4 == 1,
            router,
            members,
            reports: Vec::new(),
            questions,
            buyers,
            flood: Flood::default(),
            near_cache: None,
            workers: Vec::new(),
            consoles: BTreeMap::new(),
        }
    }

    pub fn read_files(&mut self, servers: Vec<Name>, files: Vec<Option<Configuration>>) {
        let filed = |(member, file): (&Member, Option<Configuration>)| {
            let settings = settings(Stage::default(), self.has_moves()).ok()?;
            Some((member.group.clone(), FiledGroup { roster: file?.roster, settings }))
        };
        let groups = self.members.iter().zip(files).filter_map(filed).collect();
        let servers = Box::new(std::collections::BTreeSet::from_iter(servers));
        self.router.set_layout(viewsync_router::Layout { servers, groups });
    }

    fn has_moves(&self) -> bool {
        self.members.len() > 1
    }

    /// As an operator who has nothing to put back.
    pub fn resume(
        &mut self,
        at: &Surroundings<'_>,
        history: &mut History,
        group: usize,
        epoch: Epoch,
    ) {
        // A connection whose writes have been refused may not resume the group.
        let member = &mut self.members[group];
        let epoch = match member.replica().and_then(|it| it.trouble()) {
            Some(Trouble::Halted(of_the_halt)) => of_the_halt,
            _ => epoch,
        };
        let group = member.group.clone();
        self.connect(at, history).resume(history, history.era, &group, epoch);
    }

    /// Has one buyer send a pipeline of this many requests.
    pub fn shop(&mut self, at: &mut Surroundings<'_>, history: &mut History, requests: u64) {
        let most_bytes = LARGE_BYTES.min(self.members[0].budget_bytes as u64 / 2);
        for replica in self.members.iter_mut().filter(|it| it.is_fickle).filter_map(Member::replica)
        {
            if let Route::Primary(placement) = replica.route() {
                replica.suspect(placement.term());
            }
        }
        if self.only_reads {
            let mut open = || Console::open(&mut self.router, at.clock, history.connect());
            let near_cache = self.near_cache.take().unwrap_or_else(|| NearCache::new(open()));
            self.near_cache.insert(near_cache).read(seat_on_sale(history) + at.dice.between(0, 2));
        }
        if let Some(work) = history.work.filter(|_| !self.only_reads) {
            self.work(at, history, work);
        }
        let (kind, buyer) = ((self.only_reads, self.is_late), self.some_buyer(at, history));
        for _ in 0..requests {
            match kind {
                (true, _) => buyer.browse(history, history.era, at.dice),
                (_, true) => buyer.come_late(history, history.era, at.dice),
                _ => buyer.shop(history, history.era, at.dice, most_bytes),
            }
        }
    }

    fn work(&mut self, at: &mut Surroundings<'_>, history: &mut History, work: Work) {
        if at.dice.one_in(50) && !self.workers.is_empty() {
            self.router.close(self.workers.remove(0).console.client);
        }
        while self.workers.len() < WORKERS {
            self.workers.push(Worker::new(Console::open(
                &mut self.router,
                at.clock,
                history.connect(),
            )));
        }
        self.workers.iter_mut().for_each(|it| it.work(history, at.dice, work.fills()));
    }

    /// It is connected when it is first asked for.
    pub fn console(&mut self, now: Time, history: &mut History, number: usize) -> &mut Console {
        let open = || Console::open(&mut self.router, now, history.connect());
        self.consoles.entry(number).or_insert_with(open)
    }

    /// A seat that has been sold, and that its near cache takes to be free.
    pub fn stale_seat(&self, history: &History) -> Option<u64> {
        self.near_cache.as_ref()?.stale_seat(history, history.era)
    }

    pub fn begin_flood(&mut self, at: &mut Surroundings<'_>, history: &mut History) {
        let era = history.era;
        self.flood = Flood::new(at, &mut self.router, history, era);
    }

    /// Whether all is answered, and this request or a later one has been served. Until then it keeps asking.
    pub fn has_served(
        &mut self,
        at: &mut Surroundings<'_>,
        history: &mut History,
        from: RequestId,
    ) -> bool {
        if self.buyers.iter().any(Buyer::is_waiting) || self.workers.iter().any(Worker::is_waiting)
        {
            return false;
        }
        let has_served =
            self.buyers.iter().take(BUYERS).any(|it| it.served >= Some(from) && !it.has_met_a_halt);
        if !has_served {
            self.some_buyer(at, history).read_orders(history, history.era);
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
            self.resume(at, history, GROUP, view.id.epoch);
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
        others: &mut [Oracle],
        apps: &mut [Option<App>],
        history: &mut History,
        are_behind: &[bool],
    ) -> Checked<Time> {
        let now = Moment {
            wall_us: self.wall_offset_us + at.now as i64,
            steady_us: at.clock.as_micros() as i64,
        };
        for (member, app) in self.members.iter_mut().zip(&*apps) {
            member.follow_app(at, &mut self.router, now, app.as_ref().map(|app| app.group));
        }
        for (group, from, notice) in self.questions.receive(at.node, at.clock, &mut self.router) {
            self.members[group].notices.push((from, notice));
        }
        loop {
            let mut again_at = Time::NEVER;
            let oracles = [&mut *at.oracle].into_iter().chain(&mut *others);
            for (member, oracle) in self.members.iter_mut().zip(oracles) {
                let at = &mut Surroundings { oracle, node: at.node, dice: at.dice, ..*at };
                let app = (apps[member.index].as_mut(), are_behind[member.index]);
                again_at = again_at.min(member.tend(at, app, &mut self.router, history, now)?);
            }
            if !self.route(at, history)? {
                let deadlines =
                    [self.router.deadline(), self.questions.deadline(), self.flood.deadline()];
                return Ok(deadlines.into_iter().flatten().fold(again_at, Time::min));
            }
        }
    }

    fn member(&mut self, group: &Name) -> &mut Member {
        self.members.iter_mut().find(|it| it.group == *group).expect("it is the cache's")
    }

    /// Returns whether the router did anything that may have made more work.
    fn route(&mut self, at: &mut Surroundings<'_>, history: &mut History) -> Checked<bool> {
        let mut has_acted = self.flood.tend(at.clock, &mut self.router, history, history.era)?;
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
        self.router.set_steady_lateness(at.node.steady_lateness());
        self.router.poll(at.clock);
        while let Some(action) = self.router.poll_action() {
            has_acted = true;
            match action {
                Action::Ask(ticket, to, question) => self.questions.ask(ticket, to, question),
                Action::Reply(ticket, reply) => {
                    self.questions.reply(at.node, at.clock, ticket, &reply)
                }
                Action::Submit(group, token, batch) => {
                    self.member(&group).replica().expect("it has joined").submit(token, batch)
                }
                Action::TryLocally(group, token, runs) => {
                    self.member(&group).replica().expect("it has joined").try_locally(token, runs)
                }
                Action::Suspect(group, term) => {
                    self.member(&group).replica().into_iter().for_each(|it| it.suspect(term))
                }
                Action::Report { of, sender: Some(sender), exchange } => {
                    if let Some(replica) = self.member(&sender).replica() {
                        replica.handle_report(&of, exchange.1);
                    }
                }
                Action::Report { of, sender: None, exchange } => {
                    let group = self.member(&of).index;
                    self.reports.push((group, exchange.0, exchange.1));
                }
                Action::Wake(_) | Action::Introduce(..) | Action::Correct(..) => {}
            }
        }
        for buyer in &mut self.buyers {
            buyer.take_output(&mut self.router, history, history.era)?;
        }
        for worker in &mut self.workers {
            has_acted |= worker.tend(&mut self.router, at.clock, history)?;
        }
        Ok(self.questions.poll(at.node, at.clock, &mut self.router) || has_acted)
    }
}
