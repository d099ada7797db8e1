//! What the mover is given, and what it gives back.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use viewsync_directory::Generation;
use viewsync_proto::Name;
use viewsync_replica::{Instruction, Piece, Serial};

use crate::ledger::Ledger;

/// How often a group is asked while something is wanted of it.
pub(crate) const BUSY_EVERY: Duration = Duration::from_millis(20);

/// One published version of the record. If that is in doubt, every server on the roll has answered, and every group runs.
#[derive(Debug, Clone, Default)]
pub struct Facts {
    /// Which it is.
    pub version: Serial,
    /// Its ledger.
    pub ledger: Ledger,
    /// An adoption may have lost edits, so the ledger is only a hint.
    pub is_in_doubt: bool,
    /// Release 0.4.0 has left the ledger unchecked, or with keys that have no group in the record.
    pub needs_roll_call: bool,
    /// Every cache group that has started, with the pieces that it began with.
    pub groups: BTreeMap<Name, Vec<Piece>>,
    /// The version that created each of them, if that began with any pieces.
    pub created: BTreeMap<Name, Serial>,
    /// Those of them whose settings say so.
    pub movable: BTreeSet<Name>,
    /// Those of them whose settings say to halt after a loss.
    pub set_to_halt: BTreeSet<Name>,
}

/// What the driver is to do.
#[derive(Debug, PartialEq)]
pub enum Step {
    /// Put its [next changes](Ledger::next_changes) into the very next version. If another comes first, drop it.
    Record(Ledger),
    /// The same, for the result of a roll call, but only its [first changes](Ledger::first_changes). The last end the doubt.
    Settle(Ledger),
    /// Put the record in doubt.
    Doubt,
    /// Take each to its group's owner, in place of the last.
    Instruct(Vec<(Name, Instruction)>),
    /// A group has heeded this later directory, so the fleet must be adopted again.
    Yield(Generation),
}
