//! What one cache server can ask another (or itself) about a group.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use viewsync::owners::{Assignment, Term};
use viewsync::{Epoch, MAX_MESSAGE_BYTES, Name, ViewId};

use crate::era::{EraAge, EraId};
use crate::ledger::{BatchId, Fate};
use crate::lookup::Lead;
use crate::op::{MAX_KEY_BYTES, MAX_VALUE_BYTES, Op, Replies};

/// How long a request is held before it gets an error: twice what a view change may take.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// How long it is held for a group that has no view, and may be about to start or to form anew.
pub const ROUTE_WAIT: Duration = Duration::from_secs(3);

/// How long it is held for a group whose servers are all out of reach. A dial is repeated only once a
/// second, so until then the path may have been mended without this server knowing.
const CUT_OFF_WAIT: Duration = Duration::from_millis(1500);

/// The most that a batch's requests come to, and likewise its changes and replies together.
pub const BATCH_BYTES: usize = MAX_MESSAGE_BYTES - 1024;
/// Covers the encoding of a request, or of its change and its reply.
pub const OVERHEAD_BYTES: usize = 128;

// One request always fits: a key, its new value and, for `SET ... GET`, the old one.
const _: () = assert!(MAX_KEY_BYTES + 2 * MAX_VALUE_BYTES + OVERHEAD_BYTES <= BATCH_BYTES);

/// A client's command for one key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub key: Bytes,
    pub op: Op,
    /// A halted group serves only these.
    pub by_operator: bool,
    /// The halt that its connection has [named](crate::refill). It matters only in a write of the operator's.
    pub meant_for: Option<Epoch>,
}

impl Request {
    /// An ordinary client's.
    pub fn new(key: Bytes, op: Op) -> Request {
        Request { key, op, by_operator: false, meant_for: None }
    }

    pub fn is_operators_write(&self) -> bool {
        self.by_operator && !self.op.is_read()
    }

    pub fn size(&self) -> usize {
        let value = if let Op::Set { value, .. } = &self.op { value.len() } else { 0 };
        OVERHEAD_BYTES + self.key.len() + value
    }
}

/// Requests for one owner, to be carried out in order.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// `None` if they are all reads, which can be repeated freely.
    pub id: Option<BatchId>,
    /// If it has writes of the operator's, they are for this era alone.
    pub era: Option<EraId>,
    pub requests: Vec<Request>,
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Carry this out as its keys' owner, in this term or not at all.
    Execute(Term, Batch),
    /// Say what became of this batch, and if nothing has, see that nothing does.
    Fate(Term, BatchId),
    Route,
    /// As `Route`, from a server whose batch this term's owner has kept waiting.
    Overdue(Term),
    /// Let the group serve again, if this view is still current.
    Resume(ViewId),
    /// Say where the group is. If the question names none, it is the one that holds this key.
    Locate(Bytes),
    /// Ask that server this encoded question, since the path to it from here is dead.
    PassOn(Name, Bytes),
    /// Refuse the writes of every connection that the operator has open, if this view is still current.
    EndEra(ViewId),
    /// Say what your wall clock says. It is about no group.
    Time,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Replies(Replies),
    Fate(Fate),
    Route(Route),
    Lead(Lead),
    /// Nothing was done, and nothing will be.
    Retry,
    /// Likewise, but because the question could not be delivered.
    Unreachable,
    /// The connection broke, or the owner itself does not know how its update ended.
    Lost,
    /// Nothing was done, because the group is in this era and the batch was for another.
    OtherEra(EraAge),
    Time {
        wall_us: i64,
    },
}

/// Where a server sends a group's requests.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub enum Route {
    /// Nowhere yet: they wait.
    #[default]
    Loading,
    /// Nowhere: they fail.
    Minority,
    /// None of the group's servers can be reached at all: they fail, unless that ends at once.
    CutOff,
    Primary(Arc<Assignment>),
}

impl Route {
    pub fn refuses(&self) -> bool {
        matches!(self, Route::Minority | Route::CutOff)
    }

    /// How long after its arrival a request is given up on.
    pub fn holds_for(&self) -> Duration {
        match self {
            Route::Loading => ROUTE_WAIT,
            Route::CutOff => CUT_OFF_WAIT,
            Route::Minority | Route::Primary(_) => PATIENCE,
        }
    }

    pub fn assignment(&self) -> Option<&Arc<Assignment>> {
        if let Route::Primary(assignment) = self { Some(assignment) } else { None }
    }

    pub fn has(&self, term: Term) -> bool {
        self.assignment().is_some_and(|it| it.latest(term) == Some(term))
    }
}
