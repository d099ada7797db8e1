//! What an owner chooses for a decision, and what it learns of it.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};

use viewsync_proto::Uncommitted;

/// When members apply a decision. Its owner may answer only once it is settled, whichever is chosen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Apply {
    /// When they hear that it is settled: from the next decision, or else from an empty one 100 ms later.
    OnceSettled,
    /// Likewise, but the empty one follows at once.
    PromptlyOnceSettled,
    /// As soon as it is delivered, so it takes one broadcast. A member that is about to be dropped may then apply
    /// what the others never do. At committed this is `OnceSettled`, since a takeover can drop a delivered decision.
    OnDelivery,
}

/// What will become of a decision. Await it before answering.
///
/// If it is `Ok`, it has been applied here, and every later owner will have applied it. If it was
/// refused, it never will be. It is in doubt if the owner lost the term, or its majority, too soon to know.
#[derive(Debug, Clone)]
#[must_use = "nothing may be answered until the decision is settled"]
pub struct Decision(Arc<Mutex<Shared>>);

#[derive(Debug, Default)]
struct Shared {
    outcome: Option<Result<(), Uncommitted>>,
    waiters: Vec<Waker>,
}

impl Decision {
    /// The latest outcome, if there is one yet. Doubt can give way to `Ok` while the term lasts.
    pub fn peek(&self) -> Option<Result<(), Uncommitted>> {
        self.lock().outcome
    }

    pub(crate) fn pending() -> Decision {
        Decision(Arc::default())
    }

    pub(crate) fn give(&self, outcome: Result<(), Uncommitted>) {
        let given = Shared { outcome: Some(outcome), waiters: Vec::new() };
        let before = std::mem::replace(&mut *self.lock(), given);
        before.waiters.into_iter().for_each(Waker::wake);
    }

    fn lock(&self) -> MutexGuard<'_, Shared> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Future for Decision {
    type Output = Result<(), Uncommitted>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut shared = self.lock();
        if shared.outcome.is_none() && !shared.waiters.iter().any(|it| it.will_wake(cx.waker())) {
            shared.waiters.push(cx.waker().clone());
        }
        shared.outcome.map_or(Poll::Pending, Poll::Ready)
    }
}
