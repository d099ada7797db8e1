//! Which movable group last got each piece.
//!
//! A piece changes groups here only when another claims it with a later serial. So claims may come from any source in
//! any order. Whatever nobody has claimed is still with the group whose share it is, unless the record lists that.
//! A roll call can leave a piece with no group, so a claim that is older than the record counts only for pieces that it has.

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
    recorded: Recorded,
}

/// One version of the record, and its pieces by their origins.
#[derive(Default)]
struct Recorded(Serial, BTreeMap<String, Vec<Piece>>);

impl Recorded {
    /// What may still be true of a claim to this piece.
    fn believed(&self, piece: &Piece, serial: Serial) -> Vec<Piece> {
        let akin =
            self.1.get(&piece.origin).into_iter().flatten().filter(|it| it.prefix == piece.prefix);
        piece.without(&if serial < self.0 { piece.without(akin) } else { Vec::new() })
    }
}

impl PieceMap {
    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.held.values().flatten()
    }

    pub fn of_origin(&self, origin: &str) -> &[Held] {
        self.held.get(origin).map_or(&[], |it| it)
    }

    pub fn version_of_record(&self) -> Serial {
        self.recorded.0
    }

    pub fn gained(&self, group: GroupId) -> Option<Serial> {
        self.gained.get(&group).copied()
    }

    /// Returns whether any keys have changed groups.
    pub fn hear(&mut self, group: GroupId, serial: Serial, pieces: &[Piece]) -> bool {
        let mut is_news =
            self.gained.insert(group, serial.max(self.gained(group).unwrap_or_default())).is_none();
        for piece in pieces.iter().flat_map(|it| self.recorded.believed(it, serial)) {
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

    /// Forgets the pieces that the record lacks, unless they are newer than it. Returns whether there were any.
    pub fn keep_only<'a>(
        &mut self,
        version: Serial,
        pieces: impl Iterator<Item = &'a Piece>,
    ) -> bool {
        self.recorded = Recorded(version, BTreeMap::new());
        pieces
            .for_each(|it| self.recorded.1.entry(it.origin.clone()).or_default().push(it.clone()));
        let mut is_news = false;
        for held in self.held.values_mut() {
            for old in std::mem::take(held) {
                let left = self.recorded.believed(&old.piece, old.serial);
                is_news |= left.first() != Some(&*old.piece);
                held.extend(left.into_iter().map(|it| Held { piece: it.into(), ..old }));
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
