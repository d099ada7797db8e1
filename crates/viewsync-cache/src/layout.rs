//! Which group holds a key.
//!
//! The fleet file gives each group a prefix. From all of those comes each group's [`Share`] of the
//! keys, which is written into the group's configuration when it first starts and never changes.

use std::collections::BTreeMap;

use anyhow::Context;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Deserializer, Serialize, de};
use viewsync::owners::Stage;
use viewsync::{Configuration, GroupSpec, Name};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Far more groups than any fleet has. It keeps the sums of a share that came from a peer in range.
const MOST_PARTS: usize = 1 << 24;

/// A group's `app` table.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GroupSettings {
    /// A key goes to one of the groups with the longest prefix that it starts with.
    pub prefix: String,
    pub max_memory_mib: usize,
    pub on_loss: OnLoss,
    // `"committed"` gains: no write waits for a stalled member. Beside one that pauses for 120 ms
    // each second, the p99 was 1.3 to 1.4 ms, against 117 ms at `"stable"` with the other fixes of
    // that time. Off because two crashes of three then lost 123 to 162 confirmed sales that the
    // survivor lacked. Turn it on only if such sales can be put back from elsewhere. See
    // journal/2027-01-05-w2-answer-at-stable.md and journal/2027-01-05-the-fixes-together.md.
    pub answer_at: Stage,
    /// Not for operators to write: [`crate::plan`] fills it in.
    pub share: Share,
}

/// What a group does when it is formed anew and may have lost data.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OnLoss {
    Halt,
    // Gains: the group serves again with no operator. The time that saves was not measured. Off
    // because a seat whose sale was lost is then sold again. Turn it on only for keys that may be
    // lost, such as cached pages. See journal/2027-01-05-refilling.md.
    CarryOn,
}

impl Default for GroupSettings {
    fn default() -> GroupSettings {
        let (prefix, answer_at, share) = Default::default();
        GroupSettings { prefix, max_memory_mib: 1024, on_loss: OnLoss::Halt, answer_at, share }
    }
}

impl GroupSettings {
    /// What a fleet asks for.
    pub fn wanted(group: &GroupSpec) -> anyhow::Result<GroupSettings> {
        group.app.clone().try_into().with_context(|| format!("in [groups.{}.app]", group.name))
    }

    /// What a group's members have agreed on.
    pub fn agreed(configuration: &Configuration) -> anyhow::Result<GroupSettings> {
        GroupSettings::from_agreed(&configuration.app).context("the agreed `app` table")
    }

    /// Members that read one view differently would each take itself for a key's owner. A table without
    /// `answer_at` comes from a build whose default was `committed`, and which may be in the same view.
    /// [`crate::plan`] always writes it.
    fn from_agreed(app: &[u8]) -> anyhow::Result<GroupSettings> {
        let mut table = viewsync::app_table(app)?;
        table.entry("answer_at").or_insert("committed".into());
        Ok(table.try_into()?)
    }
}

/// The keys that one group holds. The default is all of them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct Share {
    #[n(0)]
    pub prefix: String,
    /// Longer prefixes, whose keys other groups hold.
    #[n(1)]
    except: Vec<String>,
    /// Groups with the same prefix divide its keys by hash. This many come before this group in
    /// the order of their names, and this many after.
    #[serde(deserialize_with = "count_of_groups")]
    #[n(2)]
    before: usize,
    #[serde(deserialize_with = "count_of_groups")]
    #[n(3)]
    after: usize,
}

fn count_of_groups<'de, D: Deserializer<'de>>(deserializer: D) -> Result<usize, D::Error> {
    let count = Some(usize::deserialize(deserializer)?).filter(|count| *count < MOST_PARTS);
    count.ok_or_else(|| de::Error::custom("no fleet has a share like that"))
}

impl Share {
    /// The share of one of these groups, which are given with their prefixes.
    pub fn of(group: &Name, prefixes: &BTreeMap<Name, String>) -> Share {
        let prefix = prefixes[group].clone();
        let alike = prefixes.iter().filter(|(_, other)| **other == prefix).map(|(name, _)| name);
        let longer = prefixes.values().filter(|it| it.starts_with(&prefix) && **it != prefix);
        let mut except: Vec<String> = longer.cloned().collect();
        except.sort();
        except.dedup_by(|next, kept| next.starts_with(kept.as_str()));
        let before = alike.clone().filter(|name| *name < group).count();
        let after = alike.filter(|name| *name > group).count();
        Share { prefix, except, before, after }
    }

    pub fn is_possible(&self) -> bool {
        self.before.max(self.after) < MOST_PARTS
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.covers(key) && hash(key, b"group") % self.parts() == self.before
    }

    /// Whether the key belongs to this group or to another with the same prefix.
    fn covers(&self, key: &[u8]) -> bool {
        let has = |prefix: &String| key.starts_with(prefix.as_bytes());
        has(&self.prefix) && !self.except.iter().any(has)
    }

    /// Whether some key may be in both.
    pub fn overlaps(&self, other: &Share) -> bool {
        if self.prefix == other.prefix {
            self.parts() != other.parts() || self.before == other.before
        } else {
            self.covers(other.prefix.as_bytes()) || other.covers(self.prefix.as_bytes())
        }
    }

    /// Whether the two might hold a key in common, whatever other groups there were when they started.
    pub fn is_related_to(&self, prefix: &str) -> bool {
        self.prefix.starts_with(prefix) || prefix.starts_with(&self.prefix)
    }

    fn parts(&self) -> usize {
        self.before + 1 + self.after
    }
}

/// The same on every machine, and unrelated for different purposes.
pub fn hash(key: &[u8], purpose: &[u8]) -> usize {
    xxh3_64_with_seed(key, xxh3_64(purpose)) as u32 as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    const PREFIXES: [&str; 5] = ["", "a", "ab", "abc", "b"];

    /// Every way to give prefixes to up to three groups.
    fn layouts() -> impl Iterator<Item = Vec<Share>> {
        (0..6usize.pow(3)).map(|choice| {
            let groups = ["g", "h", "i"].into_iter().zip([choice % 6, choice / 6 % 6, choice / 36]);
            let prefixes: BTreeMap<Name, String> = groups
                .filter_map(|(name, it)| Some((name.parse().ok()?, PREFIXES.get(it)?.to_string())))
                .collect();
            prefixes.keys().map(|group| Share::of(group, &prefixes)).collect()
        })
    }

    fn keys() -> Vec<String> {
        PREFIXES.iter().flat_map(|prefix| (0..40).map(move |it| format!("{prefix}{it}"))).collect()
    }

    #[test]
    fn an_agreed_table_from_an_earlier_build_means_what_it_means_to_that_build() {
        let answer_at = |app: &str| GroupSettings::from_agreed(app.as_bytes()).unwrap().answer_at;
        assert_eq!(answer_at("prefix = ''"), Stage::Committed);
        assert_eq!(answer_at("answer_at = 'stable'"), Stage::Stable);
    }

    #[test]
    fn one_layout_gives_a_key_to_one_group_with_the_longest_prefix() {
        for shares in layouts() {
            for key in keys() {
                let matching = shares.iter().filter(|it| key.starts_with(&it.prefix));
                let longest = matching.map(|it| it.prefix.len()).max();
                let holders = shares.iter().filter(|it| it.contains(key.as_bytes()));
                assert!(holders.map(|it| it.prefix.len()).eq(longest), "{key} in {shares:?}");
            }
            for (place, share) in shares.iter().enumerate() {
                assert!(!shares[..place].iter().any(|other| other.overlaps(share)), "{shares:?}");
            }
        }
    }

    #[test]
    fn shares_from_any_two_layouts_overlap_if_they_have_a_key_in_common() {
        let (keys, mut shares) = (keys(), Vec::new());
        for share in layouts().flatten() {
            if !shares.contains(&share) {
                shares.push(share);
            }
        }
        for (one, other) in shares.iter().flat_map(|one| shares.iter().map(move |it| (one, it))) {
            let is_in_both = |key: &[u8]| one.contains(key) && other.contains(key);
            let have_a_key = keys.iter().any(|key| is_in_both(key.as_bytes()));
            assert!(one.overlaps(other) || !have_a_key, "{one:?} and {other:?}");
        }
    }

    /// Any admitted server can put such a table in its answer to a lookup.
    #[test]
    fn an_agreed_table_that_is_nested_too_deeply_for_the_stack_is_refused() {
        let open = format!("{{y{}=", ".y".repeat(70)).repeat(28);
        let app = format!("x={open}1{}", "}".repeat(28));
        assert!(app.len() <= viewsync::MAX_APP_BYTES);
        let error = GroupSettings::from_agreed(app.as_bytes()).err().unwrap().to_string();
        assert!(error.contains("nested more than"), "{error}");
    }
}
