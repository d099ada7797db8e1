//! Which of a file's copies have the keys of each group, however the fleet's keys are divided now.

use std::collections::BTreeMap;

use anyhow::{Error, ensure};
use viewsync::directory::{Record, is_directory_group};
use viewsync::{Format, Name};
use viewsync_engine::{Piece, SlottedKey};
use viewsync_ops::{Application, Census, Client, few};
use viewsync_plan::{Planner, pieces, settings};
use viewsync_replica::Share;

use crate::file::{Copies, Held};

/// The keys of one group.
pub struct Keys {
    /// Unless it is movable.
    pub share: Option<Share>,
    pub pieces: Vec<Piece>,
}

/// What one group is to be filled with.
pub struct Filling {
    pub keys: Keys,
    pub copies: Vec<Name>,
    pub was_halted: bool,
    /// The oldest that those copies were in.
    pub format: Format,
}

pub fn contains(pieces: &[Piece], key: &[u8]) -> bool {
    let mut key = SlottedKey::new(key);
    pieces.iter().any(|it| key.is_in(it))
}

pub fn overlap(one: &[Piece], other: &[Piece]) -> bool {
    one.iter().any(|one| other.iter().any(|it| it.overlaps(one)))
}

/// Whether those pieces have every key of these, whatever their origins.
pub fn are_within<'a>(these: &[Piece], those: impl Iterator<Item = &'a Piece> + Clone) -> bool {
    these.iter().all(|piece| {
        let is_outside = |prefix: &String| {
            !piece.overlaps(&Piece { prefix: prefix.clone(), except: Vec::new(), ..piece.clone() })
        };
        let wider = those
            .clone()
            .filter(|it| piece.prefix.starts_with(&it.prefix) && it.except.iter().all(is_outside));
        piece.without(&Vec::from_iter(wider.map(|it| piece.in_slots(it.slots.clone())))).is_empty()
    })
}

/// Those of every group, started or not.
pub async fn present(
    client: &Client,
    record: Option<&Record>,
) -> anyhow::Result<BTreeMap<Name, Keys>> {
    let census = Census::of(&client.survey().await);
    let groups = client.fleet().groups().iter().map(|it| it.name.clone());
    let file = client
        .fleet()
        .clone()
        .without_groups(&Vec::from_iter(groups.filter(|it| is_directory_group(it))));
    let (fleet, mut all) = (Planner.prepare(&file, &census).map_err(Error::msg)?, BTreeMap::new());
    let mut ledger = record.map(pieces::ledger).transpose()?.unwrap_or_default();
    let mut recorded = record.map(pieces::of_record).transpose()?.unwrap_or_default();
    for spec in fleet.groups() {
        let (name, share) = (&spec.name, settings::wanted(&fleet, spec)?.share);
        let pieces =
            recorded.remove(name).unwrap_or_else(|| Vec::from_iter(share.first_piece(name)));
        all.insert(
            name.clone(),
            Keys { share: ledger.groups.remove(name).is_none().then_some(share), pieces },
        );
    }
    Ok(all)
}

/// For the `named` groups, or else for all that have keys of the file.
pub fn fillings(
    file: &mut Copies,
    held: &BTreeMap<Name, Held>,
    mut groups: BTreeMap<Name, Keys>,
    named: &[Name],
) -> anyhow::Result<BTreeMap<Name, Filling>> {
    for name in named {
        let has_some = |it: &Keys| held.values().any(|copy| overlap(&copy.pieces, &it.pieces));
        match (groups.get(name), held.contains_key(name)) {
            (None, true) => anyhow::bail!("the fleet file has no group {name}"),
            (keys, _) => ensure!(
                keys.is_some_and(has_some),
                "it has no group {name}, but only {}",
                few(held.keys(), 8)
            ),
        }
    }
    let has_keys = |name: &Name| groups.get(name).is_some_and(|it| !it.pieces.is_empty());
    let are_the_rest_apart = file.header().lacks.iter().flatten().all(has_keys);
    groups.retain(|name, _| named.is_empty() || named.contains(name));
    for (name, copy) in held {
        // Where no key can have moved, the group that has the rest of these is probably as empty.
        let is_fixed =
            copy.share.is_some() && groups.get(name).is_some_and(|it| it.share.is_some());
        let all = groups.values().flat_map(|it| &it.pieces);
        if !named.is_empty() && !is_fixed || are_within(&copy.pieces, all.clone()) {
            continue;
        }
        ensure!(
            named.is_empty(),
            "{name} held other keys then ({}) than it does now ({}): name the groups that have the rest too, or none",
            few(&copy.pieces, 3),
            few(&groups[name].pieces, 3)
        );
        let (all, mut homeless) = (Vec::from_iter(all.cloned()), None);
        file.scan(name, |edit| {
            homeless =
                homeless.take().or(edit.key().filter(|it| !contains(&all, it)).map(Vec::from))
        })?;
        if let Some(key) = homeless {
            anyhow::bail!(
                "no group of this fleet holds the key \"{}\" of {name}",
                key.escape_ascii()
            );
        }
    }
    let mut fillings = BTreeMap::new();
    for (name, keys) in groups {
        let copies = held.iter().filter(|(_, it)| overlap(&it.pieces, &keys.pieces));
        let Some(format) = copies.clone().map(|it| it.1.format).min() else { continue };
        // Its namesake may have left out the prefix of a group that had been removed. But if a group that the
        // file lacks has gone since, the prefix may be that one's.
        let then = held.get(&name).and_then(|it| it.share.as_ref());
        let is_as_then = are_the_rest_apart
            && keys.share.as_ref().zip(then).is_some_and(|(now, then)| now.includes(then));
        ensure!(
            file.header().is_whole()
                || is_as_then
                || are_within(&keys.pieces, copies.clone().flat_map(|it| &it.1.pieces)),
            "it has only some of the keys that {name} holds now ({}), since it is not of every group",
            few(&keys.pieces, 3)
        );
        let was_halted = copies.clone().any(|it| it.1.was_halted);
        fillings.insert(
            name,
            Filling { copies: copies.map(|it| it.0.clone()).collect(), keys, was_halted, format },
        );
    }
    Ok(fillings)
}
