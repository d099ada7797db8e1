//! The start of a group that a managed fleet's record has ordered.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Answers, Cause, Configuration, Name, Order, Wait, Why};

use super::Server;
use super::standings::Standings;
use crate::error::Error;

impl Server {
    /// Tries once to start a group of its fleet, if this server is to be its founder, and only if these `processes`
    /// take part. Nobody off the roster is asked, so it is only for a name that a managed fleet knows to be new.
    /// Returns whether the group runs.
    pub async fn start_ordered(
        &self,
        group: &Name,
        mark: u64,
        processes: &BTreeMap<Name, u64>,
    ) -> Result<bool, Error> {
        let roster = self
            .fleet()
            .group(group)
            .ok_or_else(|| Error::UnknownGroup(group.to_string()))?
            .roster
            .clone();
        let asking = Standings::new(self.0.hold.clone(), self.name().clone());
        let standings = asking.of_each(&roster, group).await;
        let answers = Answers::gather(&standings);
        let judge = |absent| answers.judge(Some(&Order::Init { absent }));
        // The record shows that the name is free, so no caller at the door can be running this group.
        let verdict = judge(BTreeSet::new()).or_else(|obstacle| {
            let callers = obstacle.waiting_for.into_iter().filter(|it| it.why == Why::TurnedAway);
            judge(callers.map(|it| it.server).filter(|it| !roster.contains(it)).collect())
        });
        match verdict {
            Err(it) if it.cause == Cause::Running => Ok(true),
            Err(it) => Err(Error::NotFormed(it.waiting_for)),
            Ok(plan) if processes.iter().any(|(it, id)| plan.participants.get(it) != Some(id)) => {
                let others =
                    processes.iter().filter(|(it, id)| plan.participants.get(*it) != Some(id));
                let crashed =
                    |(server, _): (&Name, _)| Wait { server: server.clone(), why: Why::Crashed };
                Err(Error::NotFormed(others.map(crashed).collect()))
            }
            Ok(plan) if plan.founder != *self.name() => Ok(false),
            Ok(mut plan) => {
                plan.mark = Some(mark);
                self.found(group, plan).await.map(|()| true)
            }
        }
    }

    /// Says that a group is about to start with this `mark`, with no word to this server. Its record of an order then holds
    /// up no restart of that group, if the order's [basis](crate::Fence::based_on) `precedes` the creation, or once it has seen it running.
    pub fn expect_new_group(
        &self,
        (group, its): (&Name, &Configuration),
        mark: u64,
        precedes: impl Fn(&str) -> bool,
    ) {
        self.0.fences.expect_new_group(&self.0.hold, (group, its), mark, precedes);
    }

    /// Tells this run of the server from every other.
    pub fn process(&self) -> Result<u64, Error> {
        self.standing(self.name()).map(|it| it.process())
    }
}
