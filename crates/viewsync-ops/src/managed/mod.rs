//! A managed fleet: each server's copy of the record, the directory's group, and the requests between them.
//!
//! The rules are in [`viewsync::directory`]. In a fleet that nobody has adopted, none of this does anything.

mod admin;
mod adopting;
mod beside;
mod completion;
mod custodian;
mod follower;
mod frames;
mod joining;
mod keeper;
mod member;
mod orders;
mod remote;
mod reporter;
mod stray;

use std::sync::Arc;

pub use self::admin::GroupAdmin;
pub use self::adopting::Proposal;
pub(crate) use self::beside::BesideDirectory;
pub use self::custodian::{Custodian, Mandate};
pub use self::joining::JoinArgs;
pub(crate) use self::keeper::{Keeper, Reply};
pub use self::remote::{ManagedFleet, PATIENCE};
pub use crate::client::directory::{Command, Request};
pub use crate::record_files::{
    describe, edit_of, fleet_of, group_table, local_settings, remains_in, to_text,
};
pub use crate::roll_file::RollFile;

/// Does a server's part, from the moment that it has a copy.
pub(crate) async fn run(keeper: Arc<Keeper>) {
    tokio::spawn(stray::borrow_a_copy(keeper.clone()));
    keeper.runtime.get_or_init(tokio::runtime::Handle::current);
    let mut copies = keeper.copy.subscribe();
    let _ = copies.wait_for(|it| it.as_ref().is_some_and(|it| it.record().is_some())).await;
    if let Some(record) = keeper.record() {
        let groups = record.groups_at(keeper.server.name()).filter(|it| !record.is_starting(it));
        keeper.first_groups.get_or_init(|| groups.cloned().collect());
    }
    tokio::spawn(follower::run(keeper.clone()));
    tokio::spawn(reporter::run(keeper.clone()));
    tokio::spawn(stray::run(keeper.clone()));
    tokio::spawn(orders::run(keeper));
}
