//! Groups that the application does not allow beside each other, such as two caches of the same keys.

use std::sync::Arc;

use crate::configuration::Configuration;
use crate::note::Records;
use crate::wire::{GroupKey, Rivals};

/// Whether a group with the first configuration may not start beside another group with the second.
pub type AreRivals = Arc<dyn Fn(&Configuration, &Configuration) -> bool + Send + Sync>;

/// What a server with these records of other groups knows of this one's rivals, and those that it has a note of.
pub(crate) fn rivals_of(
    group: &Configuration,
    others: impl Iterator<Item = (GroupKey, Records)>,
    are_rivals: &AreRivals,
) -> (Rivals, Vec<GroupKey>) {
    let (mut rivals, mut noted) = (Rivals::default(), Vec::new());
    for (key, Records { note, wanted }) in others {
        if note.legible().is_some_and(|it| are_rivals(group, &it.configuration)) {
            rivals.is_noted = true;
            noted.push(key);
        }
        if let Some(wanted) = wanted.filter(|it| are_rivals(group, it)) {
            rivals.servers.extend(wanted.roster.iter().cloned());
        }
    }
    (rivals, noted)
}
