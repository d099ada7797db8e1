//! Which group holds a key, and which member owns it.

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use viewsync::{Fleet, Name};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A group's `[groups.NAME.app]` table in the fleet file.
#[derive(Clone, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GroupSettings {
    /// A key goes to one of the groups with the longest prefix that it starts with.
    pub prefix: String,
    pub max_memory_mib: usize,
    pub on_loss: OnLoss,
}

/// What a group does when it is formed anew and may have lost data.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OnLoss {
    Halt,
    CarryOn,
}

impl Default for GroupSettings {
    fn default() -> GroupSettings {
        GroupSettings { prefix: String::new(), max_memory_mib: 1024, on_loss: OnLoss::Halt }
    }
}

/// The groups of a fleet. Keys never move between them, so this is fixed while the cache runs.
pub struct Layout {
    /// Longest prefix first, then by name.
    pub groups: Vec<(Name, GroupSettings)>,
    /// The same on any two servers that put every key in the same group, and halt the same groups.
    /// Each member decides to halt by itself, so one that carried on would sell lost seats again.
    pub fingerprint: u64,
}

impl Layout {
    pub fn of(fleet: &Fleet) -> anyhow::Result<Layout> {
        let mut groups: Vec<(Name, GroupSettings)> = Vec::new();
        for group in fleet.groups() {
            let settings = group.app.clone().try_into();
            let settings = settings.with_context(|| format!("in [groups.{}.app]", group.name))?;
            groups.push((group.name.clone(), settings));
        }
        groups.sort_by_key(|(name, settings)| (!settings.prefix.len(), name.clone()));
        if groups.is_empty() {
            bail!("the fleet file has no groups to keep keys in");
        }
        let agreed: Vec<_> =
            groups.iter().map(|(name, it)| (name, &it.prefix, it.on_loss)).collect();
        Ok(Layout { fingerprint: xxh3_64(&postcard::to_stdvec(&agreed)?), groups })
    }

    /// The key's place in [`Layout::groups`].
    pub fn group_of(&self, key: &[u8]) -> Option<usize> {
        let prefix = |place: usize| self.groups[place].1.prefix.as_bytes();
        let first = (0..self.groups.len()).find(|&place| key.starts_with(prefix(place)))?;
        let rivals = || (first..self.groups.len()).filter(|&place| prefix(place) == prefix(first));
        rivals().nth(hash(key, b"group") % rivals().count())
    }
}

/// The rank of the key's owner. Every member holds every key, so it costs nothing that most keys
/// change hands whenever the view does.
pub fn owner_of(key: &[u8], members: usize) -> usize {
    hash(key, b"owner") % members
}

/// The same on every machine, and unrelated for different purposes.
pub fn hash(key: &[u8], purpose: &[u8]) -> usize {
    xxh3_64_with_seed(key, xxh3_64(purpose)) as u32 as usize
}
