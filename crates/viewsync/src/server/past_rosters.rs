//! The rosters that a server's fleet files have given each group.
//!
//! A group may have moved while the servers of its old roster were away. If the old file is then put back,
//! nothing else tells an order where to look for it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use viewsync_proto::Name;

use super::Server;

/// The rosters that one server's files have given a group since it was last seen to run as they said.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct PastRosters(Vec<Entry>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Entry {
    roster: Vec<Name>,
    /// No earlier file had this roster, so this one was not put back.
    is_first: bool,
}

impl PastRosters {
    /// The servers that the group may have moved to since it had the `noted` roster. Only the files from
    /// before the first with that roster are known to be older.
    pub fn since(&self, noted: Option<&[Name]>) -> impl Iterator<Item = &Name> + use<'_> {
        let first = self.0.iter().position(|it| it.is_first && Some(&it.roster[..]) == noted);
        self.0[first.unwrap_or(0)..].iter().flat_map(|it| &it.roster)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    /// A checksum of each roster that the group has ever been given.
    seen: BTreeSet<u32>,
    recent: PastRosters,
}

impl History {
    /// Returns whether that has changed anything.
    pub fn add(&mut self, roster: &[Name]) -> bool {
        let recent = &mut self.recent.0;
        if recent.last().is_some_and(|it| it.roster == roster) {
            return false;
        }
        let is_first = self.seen.insert(crc32fast::hash(roster.join(",").as_bytes()));
        recent.retain(|it| it.is_first || it.roster != roster);
        recent.push(Entry { roster: roster.to_vec(), is_first });
        true
    }

    /// Returns whether that has changed anything.
    fn settle(&mut self, roster: &[Name]) -> bool {
        let recent = &mut self.recent.0;
        let has_news = recent.len() > 1 && recent.last().is_some_and(|it| it.roster == roster);
        if has_news {
            recent.drain(..recent.len() - 1);
        }
        has_news
    }
}

impl Server {
    /// The rosters that its fleets have given each of these groups. They are kept in the data directory.
    pub fn past_rosters(&self, groups: &[Name]) -> BTreeMap<Name, PastRosters> {
        let all = self.0.past_files.rosters.list();
        groups.iter().filter_map(|it| Some((it.clone(), all.get(it)?.recent.clone()))).collect()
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
    use super::*;

    /// Each letter is a file with that one server on the roster. A capital is a `reload` that saw it run.
    fn suspects(files: &str, noted: Option<char>) -> String {
        let roster = |it: char| [it.to_ascii_lowercase().to_string().parse().unwrap()];
        let mut history = History::default();
        for file in files.chars() {
            _ = if file.is_uppercase() {
                history.settle(&roster(file))
            } else {
                history.add(&roster(file))
            };
        }
        let noted = noted.map(roster);
        let suspects = history.recent.since(noted.as_ref().map(|it| &it[..]));
        BTreeSet::from_iter(suspects).into_iter().map(|it| it.to_string()).collect()
    }

    #[test]
    fn a_roster_is_ruled_out_by_a_note_of_a_later_one_or_by_a_reload_that_saw_another_run() {
        assert_eq!(suspects("abc", Some('b')), "bc");
        assert_eq!(suspects("abc", None), "abc");
        assert_eq!(suspects("abaA", Some('a')), "a");
        assert_eq!(suspects("abA", Some('a')), "ab");
    }

    #[test]
    fn a_file_that_was_put_back_rules_nothing_out() {
        for files in ["aba", "abBa", "baba", "babBa", "babAa"] {
            assert_eq!(suspects(files, Some('a')), "ab", "{files}");
        }
    }
}
