//! A halted group whose missing data may be with a server that stays out of it.

use viewsync::{AppState, Name};

use super::group::ServerInGroup;
use crate::words::few;

/// What such a server's application says of its files.
const CLAIM: &str = "may have the only copy";

/// Takes the place of the members' own steps. They cannot know of those files, which are given up once the group serves.
pub(super) fn put_it_first(group: &Name, servers: &mut [ServerInGroup]) {
    let claims = |it: &&ServerInGroup| {
        !it.in_view && matches!(&it.app, AppState::Halted(why) if why.contains(CLAIM))
    };
    let keepers = few(servers.iter().filter(claims).map(|it| &it.server), 8);
    if keepers.is_empty() {
        return;
    }
    let steps = format!(
        "{keepers} {CLAIM} of later writes, and gives that up if the group is resumed. If the last owner is among \
         those, stop the other members, delete {group}.note and {group}.saved there, start them, and run \
         `viewsync force {group}`. If not, stop {keepers}, and ask again"
    );
    for member in servers.iter_mut().filter(|it| it.in_view) {
        if let AppState::Halted(why) = &mut member.app {
            why.clone_from(&steps);
        }
    }
}
