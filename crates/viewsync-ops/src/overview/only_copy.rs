//! A halted group whose missing data may be with a server that stays out of it.

use viewsync::{AppState, Name};

use crate::words::few;

/// What such a server's application says of its files.
const CLAIM: &str = "may have the only copy";

/// Takes the place of the members' own steps. They cannot know of those files, which are given up once the group serves.
pub(super) fn put_it_first(group: &Name, members: &[Name], apps: Vec<(&Name, &mut AppState)>) {
    let (inside, outside): (Vec<_>, Vec<_>) =
        apps.into_iter().partition(|it| members.contains(it.0));
    let claims = |app: &AppState| matches!(app, AppState::Halted(why) if why.contains(CLAIM));
    let keepers = few(outside.iter().filter(|it| claims(it.1)).map(|it| it.0), 8);
    if keepers.is_empty() {
        return;
    }
    let steps = format!(
        "{keepers} {CLAIM} of later writes, and gives that up if the group is resumed. If the last owner is among \
         those, stop the other members, move {group}.note and {group}.saved to a safe place there, start them, and run \
         `viewsync force {group}`. If not, stop {keepers}, and ask again"
    );
    for (_, app) in inside {
        if let AppState::Halted(why) = app {
            why.clone_from(&steps);
        }
    }
}
