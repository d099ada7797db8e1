//! A server's side of a backup. The operator port's answers are brief, so a snapshot goes out in pages.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use viewsync::{Epoch, Name};
use viewsync_engine::{Piece, Snapshot};
use viewsync_replica::Serial;

/// 2 MiB at most.
const PARTS_PER_PAGE: usize = 32;
/// A snapshot keeps alive all that has changed since it was taken, so one that nobody reads is dropped.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Begin(Name),
    /// The [`Page::next`] of the last page. It can be used once.
    Next(u64),
}

#[derive(Default, Encode, Decode)]
#[cbor(map)]
pub struct Page {
    #[n(0)]
    pub parts: Vec<ByteVec>,
    #[n(1)]
    pub next: Option<u64>,
    /// In the first page: whether the group was halted when the snapshot was taken.
    #[n(2)]
    pub is_halted: bool,
    /// In the first page too.
    #[n(3)]
    pub last_loss: Option<LastLoss>,
    /// Likewise, from a movable group.
    #[n(4)]
    pub pieces: Option<Vec<Piece>>,
    #[n(5)]
    pub inherited_loss: Option<Serial>,
}

/// One moment of a group, with every write that was confirmed before it was asked for.
pub struct Moment {
    /// The keys that it served.
    pub snapshot: Snapshot,
    /// The pieces that those are in, unless it has only ever had its share.
    pub pieces: Option<Vec<Piece>>,
    /// Whether it was halted.
    pub is_halted: bool,
    /// Its latest epoch that may have lost data.
    pub lost_in: Option<Epoch>,
    /// The last move that gave it a piece which may have lost keys in another group.
    pub inherited_loss: Option<Serial>,
}

/// The latest epoch of a group that may have lost data, if any has.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct LastLoss(#[n(0)] pub Option<Epoch>);

/// The rest of each snapshot that is being read.
#[derive(Clone, Default)]
struct Unread(Arc<Mutex<HashMap<u64, Snapshot>>>);

type Answer = Pin<Box<dyn Future<Output = Result<Vec<u8>, String>> + Send>>;

/// Answers `backup`, for [`Operations::answer_with`](viewsync_ops::Operations::answer_with). `moment_of` may say why
/// this server cannot give one.
pub fn answerer<F>(
    moment_of: impl Fn(Name) -> F + Send + Sync + 'static,
) -> impl Fn(serde_json::Value) -> Answer + Send + Sync
where
    F: Future<Output = Result<Moment, String>> + Send + 'static,
{
    let (unread, moment_of) = (Unread::default(), Arc::new(moment_of));
    move |request| {
        let (unread, moment_of) = (unread.clone(), moment_of.clone());
        Box::pin(async move {
            let request = serde_json::from_value(request).map_err(|it| it.to_string())?;
            let (snapshot, page) = match request {
                Request::Begin(group) => {
                    let Moment { snapshot, pieces, is_halted, lost_in, inherited_loss } =
                        moment_of(group).await?;
                    let last_loss = Some(LastLoss(lost_in));
                    (
                        snapshot,
                        Page { is_halted, last_loss, pieces, inherited_loss, ..Page::default() },
                    )
                }
                Request::Next(ticket) => {
                    (unread.take(ticket).ok_or("it has dropped the snapshot")?, Page::default())
                }
            };
            let page = tokio::task::spawn_blocking(move || unread.page_of(snapshot, page));
            page.await.map_err(|it| it.to_string())
        })
    }
}

impl Unread {
    fn take(&self, ticket: u64) -> Option<Snapshot> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).remove(&ticket)
    }

    fn page_of(self, mut snapshot: Snapshot, page: Page) -> Vec<u8> {
        let parts = Vec::from_iter(snapshot.by_ref().take(PARTS_PER_PAGE).map(ByteVec::from));
        let next = (parts.len() == PARTS_PER_PAGE).then(|| self.keep(snapshot));
        minicbor::to_vec(Page { parts, next, ..page }).expect("writing to a Vec cannot fail")
    }

    fn keep(self, rest: Snapshot) -> u64 {
        let ticket = getrandom::u64().expect("the operating system has randomness");
        self.0.lock().unwrap_or_else(PoisonError::into_inner).insert(ticket, rest);
        tokio::spawn(async move {
            tokio::time::sleep(KEPT_FOR).await;
            self.take(ticket).map(|rest| tokio::task::spawn_blocking(move || drop(rest)))
        });
        ticket
    }
}
