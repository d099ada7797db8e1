//! Answers what the engine asks in the middle of a request.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use viewsync_engine::Piece;

use crate::interface::Surroundings;
use crate::share::Share;
use crate::touched::Touched;

pub struct Host {
    pub surroundings: Arc<dyn Surroundings>,
    /// The keys that the group serves until it has pieces. They are those of its first view, whatever later ones say.
    pub share: OnceLock<Share>,
    /// For the present script or scan, in a group that has pieces.
    confinement: Mutex<Option<Confinement>>,
    has_published: AtomicBool,
    /// While they are wanted, the keys that the engine has asked about, which it does only for scripts.
    touched: Mutex<Option<Touched>>,
}

pub struct Confinement {
    pub piece: Arc<Piece>,
    pub is_the_only_piece: bool,
}

impl Host {
    pub fn new(surroundings: Arc<dyn Surroundings>) -> Host {
        Host {
            surroundings,
            share: OnceLock::new(),
            confinement: Mutex::default(),
            has_published: AtomicBool::new(false),
            touched: Mutex::default(),
        }
    }

    pub fn touched(&self) -> MutexGuard<'_, Option<Touched>> {
        self.touched.lock().expect("nothing panics while holding this lock")
    }

    pub fn confinement(&self) -> MutexGuard<'_, Option<Confinement>> {
        self.confinement.lock().expect("nothing panics while holding this lock")
    }

    pub fn holds(&self, key: &[u8]) -> bool {
        self.share.get().is_some_and(|share| share.contains(key))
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

    fn processor_time(&self) -> Option<Duration> {
        self.surroundings.processor_time()
    }

    fn serves(&self, key: &[u8]) -> bool {
        self.touched().iter_mut().for_each(|touched| touched.add(key));
        self.confinement().as_ref().map_or_else(|| self.holds(key), |it| it.piece.contains(key))
    }

    fn serves_all(&self, prefix: &[u8]) -> bool {
        let (has_all, is_alone) = match &*self.confinement() {
            Some(it) => (it.piece.contains_all(prefix), it.is_the_only_piece),
            None => (self.share.get().is_some_and(|it| it.piece("").contains_all(prefix)), true),
        };
        has_all || is_alone && self.surroundings.has_one_group()
    }

    fn piece(&self) -> Option<Arc<Piece>> {
        self.confinement().as_ref().map(|it| it.piece.clone())
    }

    fn subscribers(&self, channel: &[u8], is_sharded: bool) -> usize {
        self.has_published.store(true, Relaxed);
        self.surroundings.subscribers(channel, is_sharded)
    }
}
