//! The rosters that a server's fleet files have given each group.
//!
//! A group may have moved while the servers of its old roster were away. If the old file is then put back,
//! nothing else tells an order where to look for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use viewsync_proto::{Configuration, Name};

use super::Server;
use crate::config::Fleet;

/// The rosters that one server's files have given a group since it was last seen to run as they said. The
/// latest is last. Their order rules none out: to a server that missed a file, putting it back looks like a move.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PastRosters(Vec<Vec<Name>>);

impl PastRosters {
    /// The servers that the group may be running on.
    pub fn servers(&self) -> impl Iterator<Item = &Name> {
        self.0.iter().flatten()
    }

    /// Makes this the latest roster. Returns whether that has changed anything.
    pub fn add(&mut self, roster: &[Name]) -> bool {
        let has_news = !self.ends_with(roster);
        self.0.retain(|it| it != roster);
        self.0.reserve_exact(1);
        self.0.push(roster.to_vec());
        has_news
    }

    /// Whether there is more to them than the roster that this fleet gives the group.
    pub fn tell_more_than(&self, fleet: &Fleet, group: &Name) -> bool {
        self.0.len() > 1 || fleet.group(group).is_none_or(|it| !self.servers().all(|s| it.lists(s)))
    }

    /// Returns whether that has changed anything.
    fn settle(&mut self, roster: &[Name]) -> bool {
        let has_news = self.0.len() > 1 && self.ends_with(roster);
        if has_news {
            self.0.drain(..self.0.len() - 1);
        }
        has_news
    }

    fn ends_with(&self, roster: &[Name]) -> bool {
        self.0.last().is_some_and(|it| it == roster)
    }
}

impl Server {
    /// The rosters that its fleets have given each of these groups. They are kept in the data directory.
    pub fn past_rosters(&self, groups: &[Name]) -> BTreeMap<Name, PastRosters> {
        let all = self.0.past_files.rosters.list();
        groups.iter().filter_map(|it| Some((it.clone(), all.get(it)?.clone()))).collect()
    }

    /// The groups that its earlier fleets put on servers which the present one lacks, if they are their own
    /// [rivals](super::ServerBuilder::rivals). Each is here once for every `app` table that it had, with all
    /// the servers that were ever on its roster. They are kept in the data directory.
    pub fn groups_on_deleted_servers(&self) -> Vec<Configuration> {
        self.0.past_files.summary().on_deleted_servers.clone()
    }

    /// The groups to which an earlier fleet gave a roster that the present one does not.
    pub fn unsettled_groups(&self) -> Vec<Name> {
        let (fleet, all) = (self.fleet(), self.0.past_files.rosters.list());
        let unsettled =
            all.iter().filter(|(group, it)| it.0.len() > 1 || fleet.group(group).is_none());
        unsettled.map(|(group, _)| group.clone()).collect()
    }

    /// Says that each of these groups has just been seen to run with this roster, and no member to want
    /// another. Where that is the roster in this server's fleet, it forgets the earlier ones.
    pub fn settle_rosters(&self, running: &BTreeMap<Name, Vec<Name>>) {
        let (kept, mut has_news) = (&self.0.past_files.rosters, false);
        for (group, roster) in running {
            has_news |= kept.list().get_mut(group).is_some_and(|it| it.settle(roster));
        }
        if has_news {
            kept.save_soon();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Each letter is a file with that one server on the roster. A capital is a `reload` that saw it run.
    fn suspects(files: &str) -> String {
        let roster = |it: char| [it.to_ascii_lowercase().to_string().parse().unwrap()];
        let mut history = PastRosters::default();
        for file in files.chars() {
            _ = if file.is_uppercase() {
                history.settle(&roster(file))
            } else {
                history.add(&roster(file))
            };
        }
        BTreeSet::from_iter(history.servers()).into_iter().map(|it| it.to_string()).collect()
    }

    #[test]
    fn a_roster_is_ruled_out_only_by_a_reload_that_saw_another_run() {
        assert_eq!(suspects("abc"), "abc");
        assert_eq!(suspects("abBc"), "bc");
        assert_eq!(suspects("abaA"), "a");
        assert_eq!(suspects("abA"), "ab");
    }

    #[test]
    fn a_file_that_was_put_back_rules_nothing_out() {
        for files in ["ba", "bBa", "aba", "abBa", "baba", "babBa", "babAa"] {
            assert_eq!(suspects(files), "ab", "{files}");
        }
    }
}
