//! The groups that one server ought to be serving, which readiness and metrics are judged by.

use std::collections::BTreeSet;

use viewsync::directory::is_directory_group;
use viewsync::{Name, Need, Phase, Server, ServerStatus};

use crate::survey::in_primary;
use crate::words::word;

/// A server's part in a group whose agreed roster lists it, or that it is on its way into.
#[derive(Debug)]
pub(crate) struct Part {
    pub group: Name,
    pub in_primary: bool,
    /// The word for its [`Phase`], or `not_joined`.
    pub phase: String,
    /// Whether the server knows of no time at which the group has run.
    is_blank: bool,
    /// Whether the whole roster has answered that it knows of none either.
    pub awaits_init: bool,
}

impl Part {
    /// A server that has been taken off a roster has no part in that group, whatever its file says.
    pub fn all(server: &Server, status: &ServerStatus) -> Vec<Part> {
        let joined = status.groups.iter().map(|joined| joined.group.clone());
        // Nothing that a client needs ever waits for the directory.
        let joined = joined.filter(|it| !is_directory_group(it));
        let groups: BTreeSet<Name> = server.groups().into_iter().chain(joined).collect();
        let part = |group: Name| {
            let joined = status.group(&group);
            let phase = joined.map(|joined| joined.phase);
            let noted = || Some(&status.notes.get(&group)?.legible()?.configuration);
            let agreed = joined.and_then(|joined| joined.configuration.as_ref()).or_else(noted);
            let is_listed = agreed.is_none_or(|agreed| agreed.lists(server.name()))
                || joined.is_some_and(|joined| joined.is_missed);
            // Its note may also be of an earlier group of this name, which nobody will ever update.
            let is_retired = joined.is_some_and(|joined| {
                let is_dropped = joined.wanted.as_ref().is_some_and(|it| !it.lists(server.name()));
                is_dropped && joined.needs == Some(Need::Admission)
            });
            (is_listed && !is_retired || phase == Some(Phase::Learning)).then(|| Part {
                in_primary: phase.is_some_and(in_primary),
                phase: phase.map_or("not_joined".into(), word),
                is_blank: agreed.is_none() && !status.notes.contains_key(&group),
                awaits_init: joined
                    .is_some_and(|it| it.needs == Some(Need::Init) && it.waiting_for.is_empty()),
                group,
            })
        };
        groups.into_iter().filter_map(part).collect()
    }

    /// Whether the group is new to this server, and so is no reason to stop sending it other groups' work.
    ///
    /// A server that has restarted with an empty disk is blank too, and must not be ready before it
    /// is back in the groups that it started with. So for those it takes the whole roster's word.
    pub fn is_new(&self, groups_at_start: &BTreeSet<Name>) -> bool {
        self.is_blank && (self.awaits_init || !groups_at_start.contains(&self.group))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use viewsync::{AppState, Event, Fleet};

    use super::*;

    #[tokio::test]
    async fn a_founder_is_not_ready_until_it_has_reported_on_its_first_view() {
        let address = format!("127.0.0.1:{}", crate::free_ports(1).unwrap());
        let fleet = Fleet::builder("test").auto_init(true).server("a", address).group("g", ["a"]);
        let server = Server::start(fleet.build().unwrap(), "a").await.unwrap();
        let (group, mut events) = server.join("g").unwrap();
        group.promise_reports();
        group.report(AppState::Serving);
        while !matches!(events.next().await, Some(Event::View { .. })) {}
        let is_in_primary = || Part::all(&server, &server.status())[0].in_primary;
        assert!(!is_in_primary(), "it is ready for a moment");
        group.report(AppState::Halted("data may have been lost".into()));
        assert!(is_in_primary());
    }

    #[test]
    fn a_server_whose_first_view_waits_for_its_note_is_learning_and_not_ready() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
            let address = format!("127.0.0.1:{}", crate::free_ports(1).unwrap());
            let fleet =
                Fleet::builder("test").auto_init(true).server("a", address).group("g", ["a"]);
            let dir = tempfile::tempdir().unwrap();
            let server = Server::builder(fleet.build().unwrap(), "a").data_dir(dir.path());
            let server = server.start().await.unwrap();
            // The note queues behind this, so the view is held for as long as a view ever is.
            let (_until_the_end, hang) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || hang.recv());
            let (_group, mut events) = server.join("g").unwrap();

            let part = || Part::all(&server, &server.status()).remove(0);
            let mut last_phase = String::new();
            while !matches!(events.try_next(), Some(Event::View { .. })) {
                assert!(!part().in_primary);
                last_phase = part().phase;
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            assert_eq!(last_phase, "learning");
            assert!(part().in_primary);
        });
    }
}
