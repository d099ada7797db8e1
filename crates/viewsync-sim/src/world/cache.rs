//! Drives the [cache](crate::cache), in a world that has one.

use viewsync_proto::Time;

use super::{Process, World, group_name};
use crate::agenda::SECOND;
use crate::app::{App, Surroundings};
use crate::cache::{CacheServer, GROUP, History};
use crate::expectations::await_that;
use crate::marks::{self, server_name};
use crate::violation::Checked;

impl World {
    /// `wall_us` is what the new process's wall clock says.
    pub(super) fn start_cache(&mut self, server: usize, wall_us: i64) {
        let Some(answer_at) = self.layout.cache else { return };
        let names = (self.servers[server].name.clone(), group_name(GROUP));
        let (budget_bytes, offset_us) =
            (self.layout.servers[server].group_budget_bytes, wall_us - self.now() as i64);
        let cache = CacheServer::new(names, answer_at, budget_bytes, offset_us, self.dice.any());
        self.process(server).cache = Some(Box::new(cache));
        self.reload_cache(server);
    }

    pub(super) fn reload_cache(&mut self, server: usize) {
        if self.layout.cache.is_some() {
            let servers = self.names(&Vec::from_iter(self.servers()));
            let file = self.servers[server].slots[GROUP].records.file.clone();
            self.with_cache(server, |cache, _, _, _| cache.read_file(servers, file.as_ref()));
        }
    }

    /// Has a buyer send a pipeline of this many requests to the server.
    pub(super) fn shop(&mut self, server: usize, most_requests: u64) {
        let shopped = self.with_cache(server, |cache, at, _, history| {
            let requests = at.dice.between(1, most_requests);
            cache.shop(at, history, requests);
        });
        shopped.into_iter().for_each(|()| self.touched(server));
    }

    /// Has many more buyers connect to the server, and send more than it can read.
    pub fn flood(&mut self, server: usize) {
        self.with_cache(server, |cache, at, _, history| cache.begin_flood(at, history));
        self.touched(server);
    }

    /// Sends inline commands on one of a server's connections, which no check judges.
    pub fn say(&mut self, (server, console): (usize, usize), lines: &str) {
        self.with_cache(server, |it, at, _, history| {
            it.console(at.clock, history, console).say(lines)
        });
        self.touched(server);
    }

    /// What that connection has been sent since the last call.
    pub fn heard(&mut self, (server, console): (usize, usize)) -> String {
        let heard = self.with_cache(server, |cache, at, _, history| {
            std::mem::take(&mut cache.console(at.clock, history, console).heard)
        });
        heard.unwrap_or_default()
    }

    /// How many of those are still waiting, and how many the server has closed.
    pub fn flooders(&self, server: usize) -> (usize, usize) {
        let cache = self.servers[server].process.as_ref().and_then(|it| it.cache.as_ref());
        cache.map_or((0, 0), |it| it.flood.counts())
    }

    /// How many of the cache's orders have happened although no buyer has heard of them.
    pub fn orders_of_nobody(&self) -> usize {
        self.cache_history.orders_of_nobody()
    }

    /// Returns when the server's cache next needs a turn.
    pub(super) fn tend_cache(&mut self, server: usize) -> Checked<Time> {
        let is_behind = self.pace(server, GROUP) > 0;
        let tended = self
            .with_cache(server, |cache, at, app, history| cache.tend(at, app, history, is_behind));
        tended.unwrap_or(Ok(Time::NEVER))
    }

    /// In a world that has been healed, every request is answered, every server serves, and no near cache is stale.
    pub fn await_buyers(&mut self) -> Checked {
        let from = self.cache_history.next_request();
        await_that(self, "cache-serves", 15 * SECOND, |world| {
            let servers = world.servers();
            let is_unserved = |server: &usize| {
                let served = world.with_cache(*server, |cache, at, _, history| {
                    cache.has_served(at, history, from)
                });
                served.filter(|it| !it).inspect(|_| world.touched(*server)).is_some()
            };
            let unserved = Vec::from_iter(servers.filter(is_unserved));
            unserved.first().map(|&server| format!("{} serves no buyer", server_name(server)))
        })?;
        await_that(self, "cache-invalidates", 15 * SECOND, |world| {
            world.servers().find_map(|server| {
                let seat =
                    world.with_cache(server, |it, at, _, history| it.stale_seat(at, history))??;
                Some(format!("a client of {} still has seat {seat} as free", server_name(server)))
            })
        })
        .map(drop)
    }

    fn with_cache<T>(
        &mut self,
        server: usize,
        act: impl FnOnce(&mut CacheServer, &mut Surroundings<'_>, Option<&mut App>, &mut History) -> T,
    ) -> Option<T> {
        let (now, running) = (self.now(), self.is_running(server));
        let process = self.servers[server].process.as_mut().filter(|_| running)?;
        let clock = process.clock(now);
        let Process { node, apps, cache: Some(cache), .. } = process else { return None };
        marks::attribute(now, server);
        let (oracle, dice) = (&mut self.oracles[GROUP], &mut self.dice);
        let at = &mut Surroundings { now, clock, node, oracle, dice };
        Some(act(cache, at, apps[GROUP].as_mut(), &mut self.cache_history))
    }
}
