//! The replica.
use crate::*;
/// One member of one group.
pub struct Replica;
#[allow(unused_variables)]
impl Replica {
    /// Takes a batch, from this server's router or another's. An [`Output::Answer`] with this token follows.
    pub fn submit(&mut self, token: u64, batch: Batch) {
        todo!()
    }
    /// Says that a batch has waited 10 ms for this term's owner. Call it at the successor, and again while the batch waits.
    pub fn suspect(&mut self, term: Term) {
        todo!()
    }
    /// The next thing for the router. Take them all after each poll.
    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }
    /// Where the group's requests should go.
    pub fn route(&self) -> &Route {
        todo!()
    }
    /// Its figures.
    pub fn summary(&self) -> Summary {
        todo!()
    }
}
