//! Answers what the engine asks in the middle of a request.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::interface::Surroundings;
use crate::share::Share;

pub struct Host {
    pub surroundings: Arc<dyn Surroundings>,
    /// The keys that the group serves. They are those of its first view, whatever later ones say.
    pub share: OnceLock<Share>,
    has_published: AtomicBool,
}

impl Host {
    pub fn new(surroundings: Arc<dyn Surroundings>) -> Host {
        Host { surroundings, share: OnceLock::new(), has_published: AtomicBool::new(false) }
    }

    /// Whether a message has been published since the last call.
    pub fn take_published(&self) -> bool {
        self.has_published.swap(false, Relaxed)
    }
}

impl viewsync_engine::Host for Host {
    fn stopwatch(&self) -> Duration {
        self.surroundings.stopwatch()
    }

    fn serves(&self, key: &[u8]) -> bool {
        self.share.get().is_some_and(|share| share.contains(key))
    }

    fn serves_all(&self, prefix: &[u8]) -> bool {
        self.share.get().is_some_and(|share| share.contains_all(prefix))
            || self.surroundings.has_one_group()
    }

    fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize {
        self.has_published.store(true, Relaxed);
        self.surroundings.subscribers(channel, is_sharded)
    }
}
