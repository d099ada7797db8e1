//! What a send and a barrier return.

use std::pin::Pin;
use std::task::{Context, Poll};

use viewsync_proto::{Outcome, Refusal};

use crate::answer::Answer;

/// What will become of a send. Await it for the [`Outcome`], or drop it: the send goes out either way.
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

    /// Waits past [`Outcome::InDoubt`] until the send is stable or refused. The answer is still
    /// `InDoubt` if this member is excluded first, and so can never know.
    pub fn resolved(&self) -> impl Future<Output = Outcome> + Send + use<> {
        self.0.clone().settled()
    }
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
