//! One member of one group, and the recipe that keeps a seat from being sold twice:
//!
//! 1. The view names one owner for each key, and only the owner decides.
//! 2. The owner broadcasts its decision *tied to that view*, and answers once it is *stable*.
//! 3. An answer that changes nothing waits for a *barrier*, and for what it read to be stable.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ready};
use viewsync::{Event, Group, Outcome, Receipt, SendError, View, ViewId};

use crate::layout::{GroupSettings, owner_of};
use crate::ledger::{Ledger, RequestId};
use crate::op::{Op, Reply, error, now_ms};
use crate::state::{Message, State, encode};
use crate::store::cost;
use crate::tentative::Tentative;
use crate::wire::{Answer, Question, Request, Route};

/// Bounds the time that one sweep for expired keys takes.
const SWEEP_KEYS: usize = 4096;

/// An answer that has been decided, and is waiting until it is safe to give.
pub type Pending = BoxFuture<'static, Answer>;

pub struct Replica {
    group: Group,
    settings: GroupSettings,
    layout: u64,
    pub state: State,
    /// The latest view, and this member's rank in it. `None` until it has caught up.
    view: Option<(Arc<View>, usize)>,
    in_minority: bool,
    tentative: Tentative,
    ledger: Ledger,
}

impl Replica {
    pub fn new(group: Group, settings: GroupSettings, layout: u64) -> Replica {
        let (state, tentative, ledger) = Default::default();
        Replica {
            group,
            settings,
            layout,
            state,
            view: None,
            in_minority: false,
            tentative,
            ledger,
        }
    }

    /// Fails if this member can no longer keep the same state as the others.
    pub fn handle(&mut self, event: Event<'_>) -> anyhow::Result<()> {
        match event {
            Event::View { view, me } => {
                // Each of the last view's decisions has now been delivered, or never will be.
                self.tentative = Tentative::default();
                self.view = view.rank_of(me).map(|rank| (view.clone(), rank));
                self.in_minority = false;
                self.ledger.enter(view.id);
                self.state.enter(view, self.settings.on_loss);
            }
            Event::Message { payload, .. } => {
                if let Some((id, reply)) = self.state.apply(payload)? {
                    self.ledger.record(id, reply);
                }
            }
            Event::Minority => self.in_minority = true,
            Event::Primary => self.in_minority = false,
            // The state stays, since the group may have to be formed anew from it.
            Event::Excluded => (self.view, self.ledger, self.in_minority) = Default::default(),
            Event::SnapshotWanted(writer) => self.state.donate(self.layout, writer),
            Event::Reset => self.state.reset(),
            Event::SnapshotPart(part) => self.state.restore(self.layout, part)?,
            Event::SnapshotEnd => {}
            Event::Replay { payload, .. } => drop(self.state.apply(payload)?),
        }
        Ok(())
    }

    pub fn route(&self) -> Route {
        match &self.view {
            _ if self.in_minority => Route::Minority,
            Some((view, _)) => Route::Primary(view.clone()),
            None => Route::Loading,
        }
    }

    pub fn answer(&mut self, question: Question) -> Pending {
        match question {
            Question::Execute(view, Request { id, key, op }) if self.owns(view, &key) => {
                match op.check_size(&key) {
                    Ok(()) => self.decide(view, key, &op, Some(id)),
                    Err(text) => refuse(text.into()),
                }
            }
            Question::Execute(..) => at_once(Answer::Retry),
            Question::Fate(view, id) => at_once(Answer::Fate(self.ledger.fate(view, id))),
            Question::Route => at_once(Answer::Route(self.route())),
        }
    }

    /// Lets a halted group serve again. Tied to a view, so that it cannot excuse a later loss.
    pub fn resume(&self, view: ViewId) -> Pending {
        once_stable(self.group.try_send_in(view, &encode(&Message::Resume)), Reply::Ok)
    }

    /// Removes this member's expired keys, so that those which nobody reads do not stay for ever.
    pub fn sweep(&mut self) {
        self.tentative.settle();
        let Some(view) = self.route().view_id() else { return };
        let expired = self.state.store.expired(now_ms()).take(SWEEP_KEYS);
        let own: Vec<Bytes> = expired.filter(|key| self.owns(view, key)).cloned().collect();
        for key in own {
            drop(self.decide(view, key, &Op::Exists, None));
        }
    }

    fn owns(&self, id: ViewId, key: &[u8]) -> bool {
        (self.view.as_ref())
            .is_some_and(|(view, me)| view.id == id && owner_of(key, view.members.len()) == *me)
    }

    fn decide(&mut self, view: ViewId, key: Bytes, op: &Op, id: Option<RequestId>) -> Pending {
        if self.state.halted {
            let group = self.group.name();
            return refuse(format!("HALTED group {group} may have lost data: see RESUME"));
        }
        self.tentative.settle();
        let (held, unstable) = match self.tentative.get(&key) {
            Some(decision) => (decision.entry.as_ref(), Some(decision.receipt.clone())),
            None => (self.state.store.get(&key), None),
        };
        if let Some(Outcome::Refused(_)) = unstable.as_ref().and_then(Receipt::peek) {
            return at_once(Answer::Retry); // Nothing may be built on a decision that was refused.
        }

        let (reply, entry) = op.decide(held, now_ms());
        if entry.as_ref() == held {
            return self.once_confirmed(view, unstable, reply);
        }

        let growth = cost(&key, entry.as_ref()).saturating_sub(cost(&key, held));
        let needed = self.state.store.bytes() + self.tentative.growth_bytes() + growth;
        if growth > 0 && needed > self.settings.max_memory_mib.saturating_mul(1 << 20) {
            return refuse(format!("OOM group {} has reached max_memory_mib", self.group.name()));
        }
        let answers = id.map(|id| (id, reply.clone()));
        let update = Message::Update { key: key.clone(), entry: entry.clone(), answers };
        // Without the tie this could be delivered in a view in which the key has another owner.
        let sent = self.group.try_send_in(view, &encode(&update));
        if let Ok(receipt) = &sent {
            self.tentative.push(key, entry, receipt.clone(), growth);
        }
        once_stable(sent, reply)
    }

    fn once_confirmed(&self, view: ViewId, unstable: Option<Receipt>, reply: Reply) -> Pending {
        // Without the barrier, an owner that was paused or cut off would answer from the past.
        let barrier = self.group.barrier(view);
        Box::pin(async move {
            if let Some(receipt) = unstable
                && receipt.await != Outcome::Stable
            {
                return Answer::Retry;
            }
            if barrier.await.is_ok() { Answer::Reply(reply) } else { Answer::Retry }
        })
    }
}

fn once_stable(sent: Result<Receipt, SendError>, reply: Reply) -> Pending {
    let Ok(receipt) = sent else { return at_once(Answer::Retry) };
    Box::pin(receipt.map(|outcome| match outcome {
        Outcome::Stable => Answer::Reply(reply),
        Outcome::Refused(_) => Answer::Retry,
        Outcome::InDoubt => Answer::Lost,
    }))
}

pub fn at_once(answer: Answer) -> Pending {
    Box::pin(ready(answer))
}

fn refuse(text: String) -> Pending {
    at_once(Answer::Reply(error(text)))
}
