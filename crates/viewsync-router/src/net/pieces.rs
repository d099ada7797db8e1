//! Which managed group last got each piece.
//!
//! A piece changes groups here only when another claims it with a later serial. So words may come from any source in
//! any order, and a piece that is between two groups stays with the one that has given it.

use std::collections::BTreeSet;
use std::sync::Arc;

use viewsync_replica::{Piece, Serial};

use super::GroupId;

pub struct Claim {
    pub piece: Arc<Piece>,
    pub group: GroupId,
    serial: Serial,
}

#[derive(Default)]
pub struct PieceMap {
    /// No two overlap.
    claims: Vec<Claim>,
    heard_from: BTreeSet<GroupId>,
}

impl PieceMap {
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    pub fn has_heard_from(&self, group: GroupId) -> bool {
        self.heard_from.contains(&group)
    }

    /// Returns whether that is news.
    pub fn hear(&mut self, group: GroupId, serial: Serial, pieces: Vec<Arc<Piece>>) -> bool {
        let mut is_news = self.heard_from.insert(group);
        for piece in pieces {
            let mut rivals = self.claims.iter().filter(|it| it.piece.overlaps(&piece));
            if rivals.clone().all(|it| it.serial < serial) {
                is_news |= !rivals.any(|it| it.group == group && it.piece == piece);
                self.claims.retain(|it| !it.piece.overlaps(&piece));
                self.claims.push(Claim { piece, group, serial });
            }
        }
        is_news
    }
}
