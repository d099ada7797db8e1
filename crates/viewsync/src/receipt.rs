//! What a send and a barrier return.

use std::pin::Pin;
use std::task::{Context, Poll};

pub use viewsync_proto::Uncommitted;
use viewsync_proto::{Outcome, Refusal};

use crate::answer::Answer;

/// What will become of a send. Await it for the [`Outcome`], or drop it: the send goes out either way.
///
/// A send is [committed](Receipt::committed) before it is stable, and no single slow member delays that.
///
/// Sends that travel together share one allocation, so any number of receipts can be in flight.
#[derive(Debug, Clone)]
pub struct Receipt(pub(crate) Answer<Outcome>);

impl Receipt {
    /// The latest outcome, if there is one yet.
    #[inline]
    pub fn peek(&self) -> Option<Outcome> {
        self.0.latest()
    }

    /// Whether the send is known to be committed. Once true, it stays so, whatever the outcome.
    #[inline]
    pub fn is_committed(&self) -> bool {
        self.0.has_passed_milestone()
    }

    /// Waits until a majority of the view holds the send. It will then never be refused, and every
    /// member that survives into the next view delivers it in this one. Some may not have yet, and
    /// that includes this member.
    ///
    /// If this member then loses its majority, the outcome is still [`Outcome::InDoubt`], since it
    /// cannot tell whether everyone has delivered the send. That the send is committed is not in doubt.
    pub fn committed(&self) -> impl Future<Output = Result<(), Uncommitted>> + Send + use<> {
        commitment(self.0.clone(), false)
    }

    /// As [`committed`](Receipt::committed), but waits past a minority, as
    /// [`resolved`](Receipt::resolved) does.
    pub fn commit_resolved(&self) -> impl Future<Output = Result<(), Uncommitted>> + Send + use<> {
        commitment(self.0.clone(), true)
    }

    /// Waits past [`Outcome::InDoubt`] until the send is stable or refused. The answer is still
    /// `InDoubt` if this member is excluded first, and so can never know.
    pub fn resolved(&self) -> impl Future<Output = Outcome> + Send + use<> {
        self.0.clone().settled()
    }
}

async fn commitment(answer: Answer<Outcome>, patient: bool) -> Result<(), Uncommitted> {
    answer.milestone(patient).await.map_err(|outcome| match outcome {
        Outcome::Refused(why) => Uncommitted::Refused(why),
        Outcome::InDoubt => Uncommitted::InDoubt,
        Outcome::Stable => unreachable!("a send is reported committed before it is stable"),
    })
}

impl Future for Receipt {
    type Output = Outcome;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Outcome> {
        Pin::new(&mut self.0).poll(cx)
    }
}

/// A barrier that has begun: see [`Group::barrier`](crate::Group::barrier).
#[derive(Debug, Clone)]
#[must_use = "a barrier proves nothing until it has completed"]
pub struct Barrier(pub(crate) Answer<Result<(), Refusal>>);

impl Barrier {
    /// The result, if there is one yet.
    pub fn peek(&self) -> Option<Result<(), Refusal>> {
        self.0.latest()
    }
}

impl Future for Barrier {
    type Output = Result<(), Refusal>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(cx)
    }
}
