//! What a command's plan rests on, so that whoever holds the state can refuse a stale one (D9).

use minicbor::{Decode, Encode};
use viewsync_proto::Name;

use crate::copy::LocalCopy;
use crate::custody::Custody;
use crate::description::Key;
use crate::record::Record;
use crate::version::{Generation, Version};

/// The part of a version that says what a group's removal would destroy. Other groups' changes leave it as it is.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Basis {
    #[n(0)]
    generation: Generation,
    #[n(1)]
    custody: Option<Custody>,
}

impl Record {
    /// What a removal of this group that is decided on now rests on.
    pub fn basis_of(&self, group: &Name) -> Basis {
        Basis { generation: self.version().generation, custody: self.custody().get(group).cloned() }
    }
}

/// Why a server takes no part in an order.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StaleOrder {
    /// It was planned from a file, and the server has a record.
    #[error(
        "this fleet is managed, and the order names no record: run the command again, with this release's program"
    )]
    NoRecord,
    /// The server has promised this generation, which is later than the order's.
    #[error(
        "a later directory, {0}, has taken over since the plan was made: run the command again"
    )]
    Replaced(Generation),
    /// The group's entry is newer than the order.
    #[error("{0} has been changed since the plan was made: run the command again")]
    Changed(Name),
}

impl LocalCopy {
    /// Judges an order for this group, which was planned from that version of the record, or from none.
    pub fn check_order(&self, group: &Name, based_on: Option<Version>) -> Result<(), StaleOrder> {
        let Some(version) = based_on else {
            return self.record().map_or(Ok(()), |_| Err(StaleOrder::NoRecord));
        };
        let has_changed = |record: &Record| {
            let is_gone =
                record.version() > version && !record.description().groups.contains_key(group);
            record.version().generation == version.generation
                && (is_gone || record.changed_at(&Key::Group(group.clone())) > version.count)
        };
        match self.answer().promise {
            promise if promise > version.generation => Err(StaleOrder::Replaced(promise)),
            _ if self.record().is_some_and(|it| has_changed(it)) => {
                Err(StaleOrder::Changed(group.clone()))
            }
            _ => Ok(()),
        }
    }
}
