//! Which movable group has each piece, and which pieces are to move.

use std::collections::BTreeMap;
use std::ops::Range;

use minicbor::{Decode, Encode};
use viewsync_proto::{Epoch, Name};
use viewsync_replica::{Claim, Piece, Report, Serial};

/// The cache's part of the fleet's record.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Ledger {
    /// Every movable group.
    pub groups: BTreeMap<Name, Holding>,
}

/// What the record says of one movable group.
#[derive(Debug, Clone, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Holding {
    /// Each with the version that last left it here.
    #[n(0)]
    pub(crate) pieces: Vec<(Piece, Serial)>,
    /// The last epoch for which it was told its pieces, and by which version.
    #[n(1)]
    pub assigned: Option<(Epoch, Serial)>,
    /// The last move that it took part in, and whether that left the piece with it.
    #[n(2)]
    pub(crate) last_move: Option<(Serial, bool)>,
    /// What it is to give away.
    #[n(3)]
    pub plan: Option<Plan>,
    /// Why its last plan ended early.
    #[n(4)]
    pub failure: Option<String>,
    /// What it has passed on, and release 0.4.0 has found no group for. A roll call gives that back.
    #[n(5)]
    pub(crate) orphans: Option<Vec<Piece>>,
    /// The version since which some of its pieces may lack sales. Every assignment halts it, until it is seen resumed.
    #[n(6)]
    pub needs_refill: Option<Serial>,
    /// The pieces that a roll call has taken from it whole, because another group has some of their keys.
    #[n(7)]
    pub dropped: Option<Vec<(Piece, Serial)>>,
    /// What its last plan was for, if that was a split, and it has been given nothing since.
    #[n(8)]
    pub split: Option<Split>,
    /// The creation of the youngest group that began, empty, with any of its pieces. It is for backups.
    #[n(9)]
    pub(crate) youngest: Option<Serial>,
}

/// The half that a split chose. A repeat goes by it, since half of what is left would be another quarter.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
pub struct Split {
    /// The target.
    #[n(0)]
    pub to: Name,
    /// Each piece's origin and slots.
    #[n(1)]
    pub half: Vec<(String, Range<u16>)>,
}

/// Pieces that are to move to one group, one after another.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Plan {
    /// The target.
    #[n(0)]
    pub to: Name,
    /// Those that are left. Each may be only some slots of one that the source has.
    #[n(1)]
    pub pieces: Vec<Piece>,
    /// The move of the first, once that has been opened.
    #[n(2)]
    pub open: Option<Serial>,
    /// Why it is to end as soon as it can.
    #[n(3)]
    pub cancelled: Option<String>,
}

impl Holding {
    /// The pieces that the group holds.
    pub fn pieces(&self) -> impl Iterator<Item = &Piece> + Clone {
        self.pieces.iter().map(|it| &it.0)
    }

    /// Whether it needs a refill, and the report shows that it has been halted for that. It may since have been resumed.
    pub fn has_halted_for_refill(&self, report: &Report) -> bool {
        report.awaits_pieces.is_none()
            && self.needs_refill.is_some_and(|it| report.record.gained >= it)
    }

    pub(crate) fn lose(&mut self, lost: &Piece) {
        let left = |(piece, serial): (Piece, Serial)| {
            piece.without([lost]).into_iter().map(move |it| (it, serial))
        };
        self.pieces = std::mem::take(&mut self.pieces).into_iter().flat_map(left).collect();
    }

    pub(crate) fn gain(&mut self, piece: Piece, serial: Serial) {
        let at = self.pieces.partition_point(|it| it.0.order() < piece.order());
        self.pieces.insert(at, (piece, serial));
    }
}

impl Ledger {
    /// Why the group cannot be removed. Nothing could take over only some of a share's slots.
    pub(crate) fn objection(&self, group: &Name) -> Option<String> {
        if self.plan_of(group).is_some() {
            return Some("keys are moving to or from it: see `viewsync moves`".into());
        }
        let is_akin = |it: &Piece| self.groups[group].pieces().any(|own| own.origin == it.origin);
        let (other, _) = self.pieces().find(|(other, it)| *other != group && is_akin(it))?;
        Some(format!(
            "it shares its keys' slots with {other}: run `viewsync merge {group} --into {other}`"
        ))
    }

    /// Every piece, with its group.
    pub fn pieces(&self) -> impl Iterator<Item = (&Name, &Piece)> + Clone {
        self.groups.iter().flat_map(|(group, it)| it.pieces().map(move |piece| (group, piece)))
    }

    /// The pieces that have changed groups since this version, and may have begun since too, in the place of removed keys.
    pub fn begun_since(&self, version: Serial) -> impl Iterator<Item = &Piece> {
        let holdings = self.groups.values().filter(move |it| it.youngest > Some(version));
        holdings.flat_map(|it| &it.pieces).filter(move |it| it.1 > version).map(|it| &it.0)
    }

    /// Whether release 0.4.0 has left pieces with no group.
    pub fn has_orphans(&self) -> bool {
        self.groups.values().any(|it| it.orphans.is_some())
    }

    /// Every plan, with its source.
    pub fn plans(&self) -> impl Iterator<Item = (&Name, &Plan)> {
        self.groups.iter().filter_map(|(group, it)| Some((group, it.plan.as_ref()?)))
    }

    /// The one in which this group takes part.
    pub fn plan_of(&self, group: &Name) -> Option<(&Name, &Plan)> {
        self.plans().find(|(from, plan)| *from == group || plan.to == *group)
    }

    /// What routers are told.
    pub fn claims(&self) -> Vec<Claim> {
        let mut claims = Vec::new();
        for (group, holding) in &self.groups {
            let claim = |serial, pieces| Claim { group: group.clone(), serial, pieces };
            claims.push(claim(holding.assigned.unwrap_or_default().1, Vec::new()));
            claims
                .extend(holding.pieces.iter().map(|(it, serial)| claim(*serial, vec![it.clone()])));
        }
        claims
    }

    /// Plans to move these pieces, or says why not.
    pub fn begin(&mut self, from: &Name, to: &Name, pieces: Vec<Piece>) -> Result<(), String> {
        for group in [from, to] {
            if !self.groups.contains_key(group) {
                return Err(format!("the directory has yet to take up the pieces of {group}"));
            } else if let Some((source, plan)) = self.plan_of(group) {
                return Err(format!(
                    "keys are moving from {source} to {}, and a group takes part in one move at a time",
                    plan.to
                ));
            }
        }
        let source = self.groups.get_mut(from).expect("it has been found");
        if from == to || pieces.is_empty() {
            return Err("no key would move".into());
        } else if let Some(it) = pieces.iter().find(|it| !it.without(source.pieces()).is_empty()) {
            return Err(format!("{from} does not hold {it}"));
        }
        let plan = Plan { to: to.clone(), pieces, open: None, cancelled: None };
        (source.plan, source.failure, source.split) = (Some(plan), None, None);
        self.groups.get_mut(to).expect("it has been found").split = None;
        Ok(())
    }

    /// Ends the plan in which this group takes part. A piece that has been given still arrives.
    pub fn cancel(&mut self, group: &Name, why: &str) {
        let source = self.plan_of(group).map(|it| it.0.clone());
        if let Some(plan) = source.and_then(|it| self.groups.get_mut(&it)?.plan.as_mut()) {
            plan.cancelled.get_or_insert_with(|| why.into());
        }
    }
}
