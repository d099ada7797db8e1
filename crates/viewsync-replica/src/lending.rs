//! Which owner may go on with the engine's *loans*, by which pops are put back.
//!
//! An owner of release 0.4.0 ends no loan, and a delete that finds nothing leaves no trace of it. So each owner that has
//! loans signs them with its term, by a decision, and the next keeps them only if no other term came between.

use viewsync_owners::{Ownership, Term};
use xxhash_rust::xxh3::xxh3_64;

use crate::state::State;

/// For an owner that has applied all that came before it.
pub fn take_over(state: &mut State, ownership: &Ownership, term: Term) {
    if !state.engine.has_taken_loans_over() {
        let is_unbroken = |last: Term| last == term || ownership.term_before(term) == Some(last);
        state.engine.take_loans_over(state.loans_signed_in.is_some_and(is_unbroken));
    }
}

/// What a receipt calls this term. A loan may move to another group.
pub fn nonce(group: &str, term: Term) -> u64 {
    xxh3_64(&minicbor::to_vec((group, term)).expect("writing to a Vec cannot fail"))
}
