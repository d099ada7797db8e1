//! Answers what the engine asks in the middle of a request.

use std::sync::atomic::{AtomicBool, AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use viewsync_engine::{Piece, slot};

use crate::interface::Surroundings;
use crate::share::Share;
use crate::touched::Touched;

pub struct Host {
    pub surroundings: Arc<dyn Surroundings>,
    /// The keys that the group serves until it has pieces. They are those of its first view, whatever later ones say.
    pub share: OnceLock<Share>,
    /// For the present script or listing, in a group that has pieces.
    confinement: Mutex<Option<Confinement>>,
    has_published: AtomicBool,
    /// While they are wanted, the keys that the engine has asked about, which it does only for scripts.
    touched: Mutex<Option<Touched>>,
    /// The slot of the present script's last key, or `NO_SLOT`.
    script_slot: AtomicU16,
    /// The last command that has used keys of several slots together, which a cut could part, and when.
    across_slots: Mutex<Option<(&'static str, Duration)>>,
}

const NO_SLOT: u16 = u16::MAX;

pub struct Confinement {
    pub piece: Arc<Piece>,
    /// Those of its other keys, if it is [a renewal](crate::request::keys_per_renewed_lock).
    pub others: Vec<Arc<Piece>>,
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
            script_slot: AtomicU16::new(NO_SLOT),
            across_slots: Mutex::default(),
        }
    }

    pub fn begin_script(&self, slot: Option<u16>) {
        self.script_slot.store(slot.unwrap_or(NO_SLOT), Relaxed);
    }

    pub fn note_across_slots(&self, command: &'static str) {
        *self.across_slots() = Some((command, self.surroundings.stopwatch()));
    }

    /// With how many seconds ago that was.
    pub fn last_across_slots(&self) -> Option<(String, u64)> {
        let (command, at) = (*self.across_slots())?;
        Some((command.to_uppercase(), self.surroundings.stopwatch().saturating_sub(at).as_secs()))
    }

    fn across_slots(&self) -> MutexGuard<'_, Option<(&'static str, Duration)>> {
        self.across_slots.lock().expect("nothing panics while holding this lock")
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
        let slot = slot(key);
        if ![NO_SLOT, slot].contains(&self.script_slot.swap(slot, Relaxed)) {
            self.note_across_slots("eval");
        }
        self.confinement().as_ref().map_or_else(
            || self.holds(key),
            |it| it.piece.contains(key) || it.others.iter().any(|it| it.contains(key)),
        )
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
