//! Finds each group's owner as a stock Sentinel client does.
//!
//! Like Jedis, it is given three sentinels, listens to each for `+switch-master`, and asks for the
//! master whenever it has connected to one. Like most clients, it also asks after a failure.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use redis::aio::PubSub;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::fleet::clock::Clock;
use crate::fleet::plan::Plan;
use crate::front_end::FrontEnd;
use crate::sale::RETRY_AFTER;

const SENTINELS: usize = 3;
const RECONNECT_AFTER: Duration = Duration::from_secs(1);
const UNKNOWN: usize = usize::MAX;

pub struct Owner {
    plan: Arc<Plan>,
    front_end: Arc<FrontEnd>,
    clock: Clock,
    group: usize,
    server: AtomicUsize,
    doubted: Notify,
}

impl Owner {
    pub fn follow(
        group: usize,
        plan: Arc<Plan>,
        front_end: Arc<FrontEnd>,
        clock: Clock,
        threads: &Handle,
    ) -> Arc<Owner> {
        let (server, doubted) = (UNKNOWN.into(), Notify::new());
        let owner = Arc::new(Owner { plan, front_end, clock, group, server, doubted });
        for place in 0..SENTINELS {
            let owner = owner.clone();
            threads.spawn(async move {
                loop {
                    if owner.listen(place).await.is_err() {
                        sleep(RECONNECT_AFTER).await;
                    }
                }
            });
        }
        threads.spawn(owner.clone().settle_doubts());
        owner
    }

    pub fn server(&self) -> Option<usize> {
        Some(self.server.load(Relaxed)).filter(|server| *server != UNKNOWN)
    }

    pub fn doubt(&self) {
        self.doubted.notify_one();
    }

    async fn settle_doubts(self: Arc<Owner>) {
        for place in (0..SENTINELS).cycle() {
            self.doubted.notified().await;
            if self.ask(self.sentinel(place)).await.is_none() {
                self.doubt();
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Until another server has that place on the roster.
    async fn listen(&self, place: usize) -> anyhow::Result<()> {
        let sentinel = self.sentinel(place);
        let (socket, settings) = self.front_end.dial(sentinel).await?;
        let mut news = PubSub::new(&settings, socket).await?;
        news.subscribe("+switch-master").await?;
        self.ask(sentinel).await.context("the sentinel knows no master")?;
        while sentinel == self.sentinel(place) {
            let Ok(next) = timeout(RECONNECT_AFTER, news.on_message().next()).await else {
                continue;
            };
            let text: String = next.context("the connection has ended")?.get_payload()?;
            if let [name, _, _, host, port] = Vec::from_iter(text.split(' '))[..]
                && name == self.name()
            {
                self.move_to(host, port);
            }
        }
        Ok(())
    }

    async fn ask(&self, sentinel: usize) -> Option<()> {
        let words = ["SENTINEL", "GET-MASTER-ADDR-BY-NAME", &self.name()];
        let master: Option<(String, String)> = self.front_end.call(sentinel, &words).await.ok()?;
        let (host, port) = master?;
        self.move_to(&host, &port);
        Some(())
    }

    fn move_to(&self, host: &str, port: &str) {
        let address = (host, port.parse().expect("a sentinel gives a port"));
        let server = (0..self.plan.servers()).find(|it| self.plan.address(*it) == address);
        self.server.store(server.expect("a master is one of the fleet"), Relaxed);
    }

    fn sentinel(&self, place: usize) -> usize {
        self.plan.roster_at(self.group, self.clock.now_s())[place]
    }

    fn name(&self) -> String {
        format!("g{}", self.group)
    }
}
