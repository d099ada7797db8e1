//! Answering strangers from the server's state, however many ask, without keeping the groups from it.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const REST: Duration = Duration::from_millis(20);

/// The latest answer, and when the look for it began and ended.
#[derive(Debug, Default)]
pub(super) struct Glance<T>(Mutex<Option<(T, Instant, Instant)>>);

impl<T: Clone> Glance<T> {
    /// The answer of a look that began after this call. Callers that come together share one.
    pub async fn take(&self, look: impl FnOnce() -> T) -> T {
        let asked = Instant::now();
        let mut latest = self.0.lock().await;
        match &*latest {
            Some((answer, began, _)) if *began > asked => return answer.clone(),
            Some((.., ended)) => sleep_until(*ended + REST).await,
            None => {}
        }
        let began = Instant::now();
        latest.insert((look(), began, Instant::now())).0.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn looks_are_far_apart_and_no_answer_is_older_than_its_question() {
        let (shared, began) = (Arc::<(Glance<bool>, AtomicUsize)>::default(), Instant::now());
        let ask = |shared: Arc<(Glance<bool>, AtomicUsize)>| async move {
            let (glance, looks) = &*shared;
            glance.take(|| looks.fetch_add(1, Relaxed) < usize::MAX).await
        };
        let crowd: tokio::task::JoinSet<_> = (0..100).map(|_| ask(shared.clone())).collect();
        assert_eq!(crowd.join_all().await, [true; 100]);
        assert!(shared.1.load(Relaxed) as u32 <= 1 + began.elapsed().div_duration_f32(REST) as u32);
        assert!(!shared.0.take(|| false).await);
    }
}
