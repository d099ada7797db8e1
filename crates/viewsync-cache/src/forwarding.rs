//! Sees one batch through to its owner, and through broken connections and changes of owner.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};
use viewsync::Origin;
use viewsync::owners::{Assignment, Term};

use crate::ledger::{BatchId, Fate};
use crate::op::Replies;
use crate::shard::{POLL_EVERY, Shard};
use crate::wire::{Answer, Batch, PATIENCE, Question, Route};

/// A batch that has waited this long is reported to its owner's successor, and then again ever less often.
const OVERDUE_AFTER: Duration = Duration::from_millis(10);
/// How long the answer to a report is waited for.
const REPORT_WAIT: Duration = Duration::from_millis(100);

/// Where a batch goes.
#[derive(Clone, Copy)]
pub struct Trip<'s, 'a> {
    pub shard: &'s Shard,
    pub assignment: &'a Assignment,
    pub term: Term,
}

/// A batch with writes that may or may not have happened.
pub struct Doubt<'s> {
    pub id: BatchId,
    /// The question that carries it, if that has yet to be answered or to fail.
    pub asked: Option<BoxFuture<'s, Answer>>,
}

/// What the owner's answer says of a batch, if anything.
fn replies_in(answer: Answer) -> Option<Replies> {
    match answer {
        Answer::Replies(replies) => Some(replies),
        Answer::Retry | Answer::Unreachable | Answer::OtherEra(_) => Some(Replies::new()),
        _ => None,
    }
}

impl<'s> Trip<'s, '_> {
    /// Hands a batch to its owner, once.
    pub async fn carry(self, batch: Batch) -> Result<Replies, Doubt<'s>> {
        let (Trip { shard, term, .. }, id, era) = (self, batch.id, batch.era);
        let owner = self.assignment.owner(term).server.clone();
        if id.is_some() && !self.finds_owner_there().await {
            shard.doubt.notify_one();
            return Ok(Replies::new());
        }
        let sent_at = Instant::now();
        let mut asked: BoxFuture<'s, Answer> =
            Box::pin(async move { shard.ask(&owner, Question::Execute(term, batch)).await });
        let (replies, asked) = tokio::select! {
            biased;
            answer = &mut asked => match answer {
                Answer::Replies(replies) => {
                    shard.peers.note_served(&self.assignment.owner(term).server, term, sent_at);
                    era.into_iter().for_each(|era| shard.era().note_served(era, sent_at));
                    return Ok(replies);
                }
                Answer::OtherEra(heard) => {
                    shard.era().hear(heard);
                    return Ok(Replies::new());
                }
                other => (replies_in(other), None),
            },
            () = self.wait(PATIENCE) => (None, Some(asked)),
        };
        shard.doubt.notify_one();
        match id {
            Some(id) if replies.is_none() => Err(Doubt { id, asked }),
            _ => Ok(Replies::new()),
        }
    }

    /// A write that goes into a dead connection is in doubt, and after a loss it stays so. A server outside the
    /// group knows of no such loss, so unless it has lately heard from the owner, it asks for the route first.
    async fn finds_owner_there(self) -> bool {
        let (shard, owner) = (self.shard, &self.assignment.owner(self.term).server);
        if !shard.is_outside() || !shard.peers.is_unproven(owner, self.term) {
            return true;
        }
        let answer = tokio::select! {
            biased;
            answer = shard.ask(owner, Question::Route) => answer,
            () = self.wait(PATIENCE) => return false,
        };
        let Answer::Route(route) = answer else { return false };
        route.assignment().into_iter().for_each(|heard| shard.hear(heard));
        route.has(self.term)
    }

    /// Finds out what became of a batch that is in doubt. `None` if there is no telling.
    ///
    /// After a loss no member can speak for an old term. But the batch may never have left this server, or its
    /// owner may be about to turn it back, so the question that carries it is heard out.
    pub async fn resolve(self, Doubt { id, asked }: Doubt<'s>) -> Option<Replies> {
        let mut fate = std::pin::pin!(self.fate(id));
        let Some(mut asked) = asked else { return fate.await };
        tokio::select! {
            biased;
            answer = &mut asked => match replies_in(answer) {
                None => fate.await,
                known => known,
            },
            known = &mut fate => match known {
                // With no majority in reach, errors are promised promptly.
                None if !self.shard.route().refuses() => replies_in(asked.await),
                known => known,
            },
        }
    }

    /// Has the owner refuse a batch that was given up on, should it still arrive. Returns whether the
    /// owner has either done that or had already dealt with the batch.
    pub async fn fence(self, id: BatchId) -> bool {
        let owner = [self.assignment.owner(self.term).server.clone()];
        let accept = |_: &_, answer| match answer {
            Answer::Fate(Fate::Applied(_) | Fate::NotApplied | Fate::Forgotten) => Some(()),
            _ => None,
        };
        tokio::select! {
            biased;
            () = self.shard.canvass(&owner, || Question::Fate(self.term, id), accept) => true,
            () = self.wait(PATIENCE) => false,
        }
    }

    /// Waits for so long, unless the term ends first.
    pub async fn wait(self, longest: Duration) {
        let mut routes = self.shard.route.subscribe();
        tokio::select! {
            biased;
            _ = routes.wait_for(|route| !route.has(self.term)) => {}
            () = sleep(longest) => {}
            never = self.report_overdue() => match never {},
        }
    }

    /// The successor takes the keys over if the owner has stalled, and tells an outsider when it has.
    async fn report_overdue(self) -> Infallible {
        let began = Instant::now();
        loop {
            let pause = (began.elapsed() / 4).clamp(OVERDUE_AFTER, REPORT_WAIT);
            sleep(self.shard.backed_off(pause, began)).await;
            if began.elapsed() >= POLL_EVERY {
                self.shard.doubt.notify_one();
            }
            if let Some(successor) = self.assignment.successor(self.term) {
                let asked = self.shard.ask(&successor.server, Question::Overdue(self.term));
                if let Ok(Answer::Route(Route::Primary(heard))) =
                    timeout(self.shard.peers.paced(REPORT_WAIT), asked).await
                {
                    self.shard.hear(&heard);
                }
            }
        }
    }

    /// Finds out what became of writes that their owner did not answer. While the term lasts only
    /// the owner can say, and afterwards any member can. `None` if there is no telling.
    async fn fate(self, id: BatchId) -> Option<Replies> {
        let Trip { shard, term, .. } = self;
        let accept = |_: &_, answer| match answer {
            Answer::Fate(Fate::Applied(replies)) => Some(Some(replies)),
            Answer::Fate(Fate::NotApplied) => Some(Some(Replies::new())),
            Answer::Fate(Fate::Forgotten) => Some(None),
            _ => None,
        };
        let mut routes = shard.route.subscribe();
        loop {
            let route = routes.borrow_and_update().clone();
            let latest = match &route {
                Route::Loading => self.assignment,
                Route::Primary(now)
                    if now.view().id.epoch == term.view.epoch
                        || now.view().origin == Origin::NothingLost =>
                {
                    now
                }
                Route::Primary(_) | Route::Minority | Route::CutOff => return None,
            };
            // Within a view, the partition's present owner is the first to know.
            let first =
                latest.latest(term).map_or(shard.server.name(), |now| &latest.owner(now).server);
            let mut witnesses =
                Vec::from_iter(latest.view().members.iter().map(|it| it.server.clone()));
            witnesses.sort_by_key(|witness| (witness != first, witness != shard.server.name()));
            tokio::select! {
                replies = shard.canvass(&witnesses, || Question::Fate(term, id), accept) => return replies,
                _ = routes.changed() => {}
                never = self.report_overdue(), if route.has(term) => match never {},
            }
        }
    }
}
