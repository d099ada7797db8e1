//! The first start of a group, ordered by its own servers' applications.
//!
//! Servers only tell each other their standings, and whom they pass over. No order crosses the network, so a peer cannot give one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use viewsync_proto::{Answers, Cause, Fence, Name, Order, OrderError, Plan, Quorum, Wait, Why};

use super::Server;
use super::fences::FenceFile;
use super::roll_call::draw;
use super::standings::Standings;
use crate::channel::{Channel, Inbox};
use crate::error::Error;
use crate::state::Hold;

/// A plan is given only if a second look, this much later, leads to it too. A server that is running
/// the group out of sight calls at least once a second, so by then it has been seen at the door.
pub const SECOND_LOOK_AFTER: Duration = Duration::from_millis(1200);

const FENCES: &str = "viewsync: fences";
const LOOK_EVERY: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(10);
const MOST_AT_ONCE: usize = 16;

impl Server {
    /// Starts a group that **has never run**, as `viewsync init GROUP` does. Call it at every server of the roster,
    /// once that has [joined](Server::join). It returns when the group is running, at once if it was already.
    ///
    /// ```no_run
    /// # async fn example(server: viewsync::Server) -> anyhow::Result<()> {
    /// server.reload(server.fleet().edit().group("event-42", ["a", "b", "c"]).build()?)?;
    /// let (group, events) = server.join("event-42")?;
    /// server.init("event-42", &[]).await?;
    /// # Ok(())
    /// # }
    /// ```
    ///
    /// Every server of the fleet must answer within ten seconds, but for those in `absent`. That is your word that
    /// they are stopped, and stay so until this returns. They must be a minority of the roster. It fails if any
    /// server remembers the group. It does not look for [rivals](super::ServerBuilder::rivals).
    ///
    /// **Do not call it at every start.** A group that has lost every disk would begin empty, as if it were new.
    pub async fn init(&self, group: &str, absent: &[&str]) -> Result<(), Error> {
        let fleet = self.fleet();
        let spec = fleet.group(group).ok_or_else(|| Error::UnknownGroup(group.to_owned()))?;
        self.0.hold.lock().ok_or(Error::Stopped)?.find(group).ok_or(OrderError::NotJoined)?;
        let past = self.past_rosters(std::slice::from_ref(&spec.name));
        let present = fleet.servers().iter().map(|it| &it.name);
        let everyone =
            BTreeSet::from_iter(present.chain(past.values().flat_map(|it| it.servers())));
        let named = |name: &&str| {
            let known = everyone.iter().find(|it| &****it == *name);
            known.map(|&it| it.clone()).ok_or_else(|| Error::UnknownServer(name.to_string()))
        };
        let order = Order::Init { absent: absent.iter().map(named).collect::<Result<_, _>>()? };

        let (roster, deadline) = (spec.roster.iter().collect(), Instant::now() + TIMEOUT);
        loop {
            let error = match self.look(&spec.name, &order, &roster).await {
                Ok(None) => return Ok(()),
                Ok(Some(plan)) if plan.founder == *self.name() => {
                    let Err(error) = self.lead(&spec.name, &order, &everyone).await else {
                        return Ok(());
                    };
                    error
                }
                // Only the founder asks the whole fleet, until there is a failure to explain.
                Ok(Some(_)) if Instant::now() < deadline => Error::NotFormed(Vec::new()),
                Ok(Some(plan)) => {
                    let is_running = self.look(&spec.name, &order, &everyone).await?.is_none();
                    return is_running.then_some(()).ok_or(Error::InitNotCalled(plan.founder));
                }
                Err(error) => error,
            };
            if Instant::now() >= deadline || self.has_stopped() {
                return Err(error);
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn lead(
        &self,
        group: &Name,
        order: &Order,
        everyone: &BTreeSet<&Name>,
    ) -> Result<(), Error> {
        let first = self.look(group, order, everyone).await?;
        sleep(SECOND_LOOK_AFTER).await;
        match self.look(group, order, everyone).await? {
            None => Ok(()),
            Some(mut plan) if first.as_ref() == Some(&plan) => {
                self.spread(&plan.fence(group, draw(), order.excused().clone()), everyone).await?;
                tokio::select! {
                    founded = self.found(group, plan) => founded,
                    // `found` also waits for the application to take that view, and it may be waiting for this.
                    () = self.first_view(group) => Ok(()),
                }
            }
            Some(_) => Err(Error::PlanChanged),
        }
    }

    /// It fails if the absent could find a quorum only because some server has not synced the fence.
    async fn spread(&self, fence: &Fence, everyone: &BTreeSet<&Name>) -> Result<(), Error> {
        let channel = Channel::new(self.0.hold.clone(), self.name().clone(), FENCES);
        let present = everyone.iter().filter(|it| !fence.silent.contains(**it));
        let requests = Vec::from_iter(present.map(|it| failure_to_record(&channel, it, fence)));
        let failed: Vec<_> = stream::iter(requests).buffer_unordered(MOST_AT_ONCE).collect().await;
        let failed = Vec::from_iter(failed.into_iter().flatten());
        let is_unaware = |it: &Name| fence.silent.contains(it) || failed.contains(it);
        let is_open = !fence.silent.is_empty()
            && Quorum::new(&fence.group, everyone.iter().copied()).is_met_by(is_unaware);
        let culprit = failed.first().filter(|_| is_open);
        culprit.map_or(Ok(()), |it| Err(Error::NotRecorded(format!("{it} has not synced it"))))
    }

    async fn first_view(&self, group: &Name) {
        while self.status_of(group).is_none_or(|it| it.view.is_none()) {
            sleep(LOOK_EVERY / 10).await;
        }
    }

    /// The plan that these servers' answers lead to, or `None` if the group is running.
    async fn look(
        &self,
        group: &Name,
        order: &Order,
        servers: &BTreeSet<&Name>,
    ) -> Result<Option<Plan>, Error> {
        let channel = Standings::new(self.0.hold.clone(), self.name().clone());
        let questions = Vec::from_iter(servers.iter().map(|it| channel.ask(it, group)));
        let replies: Vec<_> =
            stream::iter(questions).buffer_unordered(MOST_AT_ONCE).collect().await;
        let standings = Vec::from_iter(replies.into_iter().flatten());
        let has_answered = |server: &Name| standings.iter().any(|it| it.server() == server);
        let silent =
            servers.iter().filter(|it| !has_answered(it) && !order.excused().contains(**it));
        let silent =
            Vec::from_iter(silent.map(|&it| Wait { server: it.clone(), why: Why::Silent }));
        match Answers::gather(&standings).judge(Some(order)) {
            Err(it) if it.cause == Cause::Running => Ok(None),
            Err(it) => Err(Error::NotFormed(it.waiting_for)),
            Ok(plan) => match order.excused().iter().find(|it| has_answered(it)) {
                Some(server) => Err(Error::NotAbsent(server.clone())),
                None if silent.is_empty() => Ok(Some(plan)),
                None => Err(Error::NotFormed(silent)),
            },
        }
    }
}

async fn failure_to_record(channel: &Channel, server: &Name, fence: &Fence) -> Option<Name> {
    let request = serde_json::to_vec(fence).expect("a fence is plain data");
    let problem = channel.ask(server, request).await;
    (!problem.is_ok_and(|it| it.is_empty())).then(|| server.clone())
}

pub(super) fn record_fences(hold: Hold, me: Name, file: FenceFile) -> impl Future<Output = ()> {
    let mut requests: Inbox = Channel::new(hold.clone(), me, FENCES).listen();
    async move {
        while let Some(request) = requests.next().await {
            let Ok(fence) = serde_json::from_slice::<Fence>(&request.payload) else { continue };
            // Only a group's own servers may start it, and nobody may fill the disk with made-up groups.
            let own = hold.lock().map(|mut it| it.node.standing(hold.now(), &fence.group));
            let is_recorded = own.is_some_and(|it| {
                it.names(&request.from) || it.names_nobody() && file.has_room_for(&request.payload)
            }) && file.add(&hold, vec![fence], None).await.is_ok();
            request.reply(if is_recorded { "" } else { "not recorded" });
        }
    }
}
