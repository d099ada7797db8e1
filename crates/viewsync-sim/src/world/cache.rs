//! Drives the [cache](crate::cache), in a world that has one.

use viewsync_proto::Time;

use super::{Process, World, group_name};
use crate::agenda::SECOND;
use crate::app::{App, Surroundings};
use crate::cache::{CacheServer, GROUP, History, losses};
use crate::expectations::await_that;
use crate::marks::{self, server_name};
use crate::oracle::Oracle;
use crate::violation::Checked;

/// The oracles of all groups but the first, and a process's applications.
type Rest<'a> = (&'a mut [Oracle], &'a mut [Option<App>]);

impl World {
    /// `wall_us` is what the new process's wall clock says.
    pub(super) fn start_cache(&mut self, server: usize, wall_us: i64) {
        let Some(answer_at) = self.layout.cache else { return };
        let names =
            (self.servers[server].name.clone(), self.cache_groups().map(group_name).collect());
        let (budget_bytes, offset_us) =
            (self.layout.servers[server].group_budget_bytes, wall_us - self.now() as i64);
        self.cache_history.work = self.layout.work;
        let cache = CacheServer::new(
            names,
            (answer_at, self.layout.work),
            budget_bytes,
            offset_us,
            self.dice.any(),
        );
        self.process(server).cache = Some(Box::new(cache));
        self.reload_cache(server);
    }

    pub(super) fn cache_groups(&self) -> std::ops::Range<usize> {
        0..1 + usize::from(self.layout.moves)
    }

    pub(super) fn reload_cache(&mut self, server: usize) {
        if self.layout.cache.is_some() {
            let servers = self.names(&Vec::from_iter(self.servers()));
            let slots = &self.servers[server].slots[self.cache_groups()];
            let files = slots.iter().map(|it| it.records.file.clone()).collect();
            self.with_cache(server, |cache, _, _, _| cache.read_files(servers, files));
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
        let are_behind = Vec::from_iter(self.cache_groups().map(|it| self.pace(server, it) > 0));
        let tended = self.with_cache(server, |cache, at, (others, apps), history| {
            let again_at = cache.tend(at, others, apps, history, &are_behind)?;
            Ok((again_at, std::mem::take(&mut cache.reports)))
        });
        let (again_at, reports) = tended.unwrap_or(Ok((Time::NEVER, Vec::new())))?;
        for (group, asked, report) in reports {
            self.directory.hear(group, &asked, report);
        }
        Ok(again_at)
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
                    world.with_cache(server, |it, _, _, history| it.stale_seat(history))??;
                Some(format!("a client of {} still has seat {seat} as free", server_name(server)))
            })
        })
        .map(drop)
    }

    pub(super) fn with_cache<T>(
        &mut self,
        server: usize,
        act: impl FnOnce(&mut CacheServer, &mut Surroundings<'_>, Rest<'_>, &mut History) -> T,
    ) -> Option<T> {
        let (now, running) = (self.now(), self.is_running(server));
        let process = self.servers[server].process.as_mut().filter(|_| running)?;
        let clock = process.clock(now);
        let Process { node, apps, cache: Some(cache), .. } = process else { return None };
        marks::attribute(now, server);
        let (oracle, others) = self.oracles[GROUP..].split_first_mut()?;
        if !self.layout.moves {
            self.cache_history.era = losses(oracle);
        }
        let at = &mut Surroundings { now, clock, node, oracle, dice: &mut self.dice };
        Some(act(cache, at, (others, apps), &mut self.cache_history))
    }
}
