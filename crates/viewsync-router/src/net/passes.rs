//! Keeps the batches of a server's earlier process from landing after those of its present one.
//!
//! A process may answer `INDOUBT` and end while the batch still waits in a relay or a socket. The next knows nothing of
//! that session, so it cannot fence it. Instead, a server takes a batch only with the latest *pass* that it has given to
//! the sender's name. A new process has none, and asking for one voids the last. No clock has to order the two.

use std::collections::BTreeMap;

use viewsync_proto::Name;

use crate::limits::PASSES;
use crate::wire::Sender;

#[derive(Default)]
pub struct Passes {
    given: BTreeMap<Name, u64>,
    held: BTreeMap<Name, u64>,
}

impl Passes {
    /// The error is the pass that the sender must show.
    pub fn check(&mut self, sender: Sender, random: &mut fastrand::Rng) -> Result<(), u64> {
        match sender.pass.zip(self.given.get(&sender.server).copied()) {
            Some((shown, latest)) if shown == latest => Ok(()),
            Some((_, latest)) => Err(latest),
            None => {
                let pass = random.u64(..);
                remember(&mut self.given, sender.server, pass);
                Err(pass)
            }
        }
    }

    pub fn held_for(&self, server: &Name) -> Option<u64> {
        self.held.get(server).copied()
    }

    pub fn receive(&mut self, from: Name, pass: u64) {
        remember(&mut self.held, from, pass);
    }
}

/// To forget a pass costs only a round trip.
fn remember(passes: &mut BTreeMap<Name, u64>, server: Name, pass: u64) {
    if passes.len() >= PASSES {
        passes.pop_first();
    }
    passes.insert(server, pass);
}
