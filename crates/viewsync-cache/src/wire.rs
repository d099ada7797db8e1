//! What one cache server can ask another (or itself) about a group.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use viewsync::{View, ViewId};

use crate::ledger::{Fate, RequestId};
use crate::op::{Op, Reply};

/// How long a request is held before it gets an error: twice what a view change may take.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// A client's command for one key.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub id: RequestId,
    pub key: Bytes,
    pub op: Op,
}

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// Carry this out as the key's owner, in this view or not at all.
    Execute(ViewId, Request),
    Fate(ViewId, RequestId),
    Route,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    Reply(Reply),
    Fate(Fate),
    Route(Route),
    /// Nothing was done, and nothing will be.
    Retry,
    /// The connection broke, or the owner itself does not know how its update ended.
    Lost,
}

/// Where a server sends a group's requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub enum Route {
    /// Nowhere yet: they wait.
    #[default]
    Loading,
    /// Nowhere: they fail.
    Minority,
    Primary(Arc<View>),
}

impl Route {
    pub fn view_id(&self) -> Option<ViewId> {
        if let Route::Primary(view) = self { Some(view.id) } else { None }
    }
}
