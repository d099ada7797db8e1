//! Where accepted connections wait until they have shown themselves to be a peer's.
//!
//! The lobby is bounded, but never turns a newcomer away: anyone could then lock real peers out by
//! filling it. It makes room by dropping the oldest caller from whichever source has the most.

use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};

use tokio::task::AbortHandle;

/// Twice the largest roster, and well within the usual limit of 1024 file descriptors.
const CAPACITY: usize = 256;

#[derive(Default)]
pub(super) struct Lobby {
    /// Oldest first.
    callers: VecDeque<Caller>,
}

struct Caller {
    source: IpAddr,
    task: AbortHandle,
    place: Weak<()>,
}

/// While a connection's task holds this, it may be aborted to make room.
pub(super) struct Place(#[expect(dead_code, reason = "it is only held")] Arc<()>);

impl Lobby {
    /// Runs a caller's task.
    pub fn admit<F>(&mut self, from: IpAddr, task: impl FnOnce(Place) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.callers.retain(Caller::is_waiting);
        if self.callers.len() >= CAPACITY {
            self.evict();
        }
        let held = Arc::new(());
        let place = Arc::downgrade(&held);
        let task = tokio::spawn(task(Place(held))).abort_handle();
        self.callers.push_back(Caller { source: source_of(from), task, place });
    }

    /// Drops one caller. False if there is none.
    pub fn evict(&mut self) -> bool {
        self.callers.retain(Caller::is_waiting);
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.callers.iter().for_each(|caller| *counts.entry(caller.source).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.callers.iter().position(|caller| counts.get(&caller.source) == most);
        let evicted = oldest.and_then(|index| self.callers.remove(index));
        evicted.map(|caller| caller.task.abort()).is_some()
    }
}

impl Drop for Lobby {
    fn drop(&mut self) {
        self.callers.iter().filter(|c| c.is_waiting()).for_each(|caller| caller.task.abort());
    }
}

impl Caller {
    fn is_waiting(&self) -> bool {
        self.place.strong_count() > 0
    }
}

/// One IPv6 host usually has a whole /64 to choose from.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_source_displaces_only_itself() {
        let mut lobby = Lobby::default();
        let wait = |place| async move {
            let _place = place;
            std::future::pending().await
        };
        let peer: IpAddr = "10.0.0.1".parse().unwrap();
        lobby.admit(peer, wait);
        for host in 0..3 * CAPACITY as u16 {
            lobby.admit(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host).into(), wait);
        }
        tokio::task::yield_now().await;
        assert_eq!(lobby.callers.len(), CAPACITY);
        assert_eq!(lobby.callers[0].source, peer);
    }
}
