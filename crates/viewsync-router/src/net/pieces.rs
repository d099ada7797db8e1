//! Which movable group last got each piece.
//!
//! A piece changes groups here only when another claims it with a later serial. So claims may come from any source in
//! any order. Whatever nobody has claimed is still with the group whose share it is, unless the record lists that.

use std::collections::BTreeMap;
use std::sync::Arc;

use viewsync_replica::{Piece, Serial};

use super::GroupId;

pub struct Held {
    pub piece: Arc<Piece>,
    pub group: GroupId,
    pub serial: Serial,
}

#[derive(Default)]
pub struct PieceMap {
    /// By their origins. No two have a slot in common.
    held: BTreeMap<String, Vec<Held>>,
    /// The latest serial of each group's claims.
    gained: BTreeMap<GroupId, Serial>,
}

impl PieceMap {
    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.held.values().flatten()
    }

    pub fn of_origin(&self, origin: &str) -> &[Held] {
        self.held.get(origin).map_or(&[], |it| it)
    }

    pub fn gained(&self, group: GroupId) -> Option<Serial> {
        self.gained.get(&group).copied()
    }

    /// Returns whether any keys have changed groups.
    pub fn hear(&mut self, group: GroupId, serial: Serial, pieces: &[Piece]) -> bool {
        let mut is_news =
            self.gained.insert(group, serial.max(self.gained(group).unwrap_or_default())).is_none();
        for piece in pieces {
            let held = self.held.entry(piece.origin.clone()).or_default();
            let won =
                piece.without(held.iter().filter(|it| it.serial >= serial).map(|it| &*it.piece));
            let own = || held.iter().filter(|it| it.group == group).map(|it| &*it.piece);
            is_news |= won.iter().any(|it| !own().any(|own| own == it));
            if !won.is_empty() {
                let left = held.iter().flat_map(|old| {
                    old.piece.without(&won).into_iter().map(|it| Held { piece: it.into(), ..*old })
                });
                *held = left.collect();
                held.extend(won.into_iter().map(|it| Held { piece: it.into(), group, serial }));
            }
        }
        is_news
    }

    /// Forgets the groups that the record lacks, unless they are newer than it. Returns whether there were any.
    pub fn forget_all_but(&mut self, version: Serial, is_kept: impl Fn(GroupId) -> bool) -> bool {
        let before = self.gained.len();
        self.gained.retain(|id, serial| is_kept(*id) || *serial > version);
        self.held.retain(|_, held| {
            held.retain(|it| self.gained.contains_key(&it.group));
            !held.is_empty()
        });
        self.gained.len() < before
    }
}
