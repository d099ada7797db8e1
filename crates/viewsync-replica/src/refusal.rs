//! The errors with which a group turns requests away. Each is a line for a client, without RESP's framing.

use viewsync_proto::Name;

pub(crate) const NAMES_ANOTHER_EPOCH: &str = "ERR the group is in another epoch, so it may have \
    lost data again, or been restored: start over from `viewsync status`";

/// For an operator's connection that is older than the group's era.
pub fn outdated(group: &Name) -> String {
    format!(
        "ERR group {group} has had a loss or a RESUME or HALT since this connection was opened, so the \
         command may belong to an abandoned refill: see `viewsync status {group}`, and connect again"
    )
}

/// For an operator's connection that has sent no `REFILL` for the group. A late write has the same bytes as a fresh one.
pub fn unnamed(group: &Name) -> String {
    format!(
        "ERR group {group} was not named by a REFILL on this connection, so the file may be older \
         than its halt: see `viewsync status {group}`. If the tool has reconnected, send its whole \
         file again"
    )
}

pub(crate) fn displaced(group: &Name) -> String {
    format!(
        "ERR another restore or refill has changed group {group} since this connection halted it: \
         see `viewsync status {group}`"
    )
}

pub(crate) fn refills_another_epoch(group: &Name) -> String {
    format!(
        "ERR group {group} is in another epoch than this refill names, so the file may be \
         out of date: start over from `viewsync status {group}`"
    )
}

pub(crate) fn halted(group: &Name) -> String {
    format!(
        "HALTED group {group} may have lost data: an operator must first put it back, as the user \
         `operator`, and then send RESUME. `viewsync status {group}` gives the commands"
    )
}

pub(crate) fn from_outside(group: &Name) -> String {
    format!(
        "NOPERM group {group} takes this only through a server on its roster: connect to one that \
         `viewsync status {group}` lists"
    )
}

pub(crate) fn not_halted(group: &Name) -> String {
    format!(
        "NOTHALTED group {group} holds this key and is open, so it takes no refill. \
         If this is no refill, send it as an ordinary client"
    )
}

pub(crate) fn foreign_key(group: &Name) -> String {
    format!("CLUSTERDOWN group {group} does not hold this key: see the fleet file")
}

pub(crate) fn not_empty(group: &Name) -> String {
    format!("ERR group {group} is open and holds keys, so it cannot be halted")
}

pub(crate) fn disk_full(group: &Name) -> String {
    format!(
        "MISCONF group {group} takes no writes, since a disk is full: see `viewsync status {group}`"
    )
}

pub(crate) fn other_pieces(group: &Name) -> String {
    format!("CLUSTERDOWN group {group} has other pieces than this server has heard of")
}

pub(crate) fn unassigned(group: &Name) -> String {
    format!("CLUSTERDOWN group {group} has yet to be told which keys it holds")
}

pub(crate) fn unmovable(group: &Name) -> String {
    format!("ERR group {group} cannot take part in a move")
}
