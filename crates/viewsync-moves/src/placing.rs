//! Who holds what after a roll call (rule 4): a sure group keeps its pieces, and every other piece is given halted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::Name;
use viewsync_replica::{Move, Piece, Report, SLOTS, Serial};

use crate::ledger::{Holding, Ledger};
use crate::step::Facts;

/// One that is not movable awaits nothing after a loss, and only halts.
fn is_sure(report: &Report) -> bool {
    report.awaits_pieces.is_none() && (report.is_movable || !report.is_halted)
}

/// Whether both can be cut from one piece. A name can be used again, for other keys.
fn are_akin(one: &Piece, other: &Piece) -> bool {
    (&one.origin, &one.prefix, &one.except) == (&other.origin, &other.prefix, &other.except)
}

/// Pieces with their groups, by prefix and by origin.
#[derive(Default)]
struct Placed<'a> {
    by_prefix: BTreeMap<String, Vec<(&'a Name, Piece)>>,
    by_origin: BTreeMap<String, (&'a Name, Piece)>,
}

impl<'a> Placed<'a> {
    fn add(&mut self, group: &'a Name, piece: Piece) {
        self.by_origin.entry(piece.origin.clone()).or_insert_with(|| (group, piece.clone()));
        self.by_prefix.entry(piece.prefix.clone()).or_default().push((group, piece));
    }

    fn overlapping<'b>(&'b self, piece: &'b Piece) -> impl Iterator<Item = &'b (&'a Name, Piece)> {
        let prefix = &piece.prefix;
        let shorter =
            prefix.char_indices().filter_map(|(end, _)| self.by_prefix.get(&prefix[..end]));
        let longer =
            self.by_prefix.range(prefix.clone()..).take_while(move |it| it.0.starts_with(prefix));
        shorter.chain(longer.map(|it| it.1)).flatten().filter(|it| it.1.overlaps(piece))
    }

    /// The slots of this piece in which none of its keys is placed, and whether it leaves any others with no group.
    fn free_part(&self, piece: &Piece) -> (Vec<Piece>, bool) {
        if self.by_origin.get(&piece.origin).is_some_and(|it| !are_akin(&it.1, piece)) {
            return (Vec::new(), true);
        }
        let taken = self.overlapping(piece).map(|it| &it.1);
        let taken = Vec::from_iter(taken.map(|it| (piece.in_slots(it.slots.clone()), it)));
        let has_other_keys =
            |it: &Piece| (&it.prefix, &it.except) != (&piece.prefix, &piece.except);
        (piece.without(taken.iter().map(|it| &it.0)), taken.iter().any(|it| has_other_keys(it.1)))
    }
}

/// What the record has, newest first. A group that is not in its ledger has what it began with.
fn hints(facts: &Facts) -> Vec<(&Name, &Piece)> {
    let mut hints = Vec::new();
    for (group, first) in &facts.groups {
        let Some(Holding { pieces, orphans, .. }) = facts.ledger.groups.get(group) else {
            hints.extend(first.iter().map(|it| (None, group, it)));
            continue;
        };
        hints.extend(pieces.iter().map(|(it, serial)| (Some(*serial), group, it)));
        hints.extend(orphans.iter().flatten().map(|it| (None, group, it)));
    }
    hints.sort_by_key(|it| Reverse(it.0));
    hints.into_iter().map(|(_, group, piece)| (group, piece)).collect()
}

/// The ledger that these final answers lead to.
pub fn place_pieces(facts: &Facts, answers: &BTreeMap<Name, Report>, serial: Serial) -> Ledger {
    let served = |wanted| {
        let groups = answers.iter().filter(move |(_, it)| is_sure(it) == wanted);
        groups.flat_map(|(group, it)| it.served().map(move |piece| (group, piece)))
    };
    let (hints, mut claimed) = (hints(facts), Placed::default());
    // Two sure groups share a key only if release 0.4.0 has left them so, or an assumption is broken.
    served(true).for_each(|(group, piece)| claimed.add(group, piece.clone()));
    let (mut contested, kept): (Vec<_>, Vec<_>) = served(true)
        .partition(|(group, piece)| claimed.overlapping(piece).any(|it| it.0 != *group));
    contested.sort_by_key(|it| (it.1.prefix.len(), !hints.contains(it)));

    let (mut placed, mut dropped) = (Placed::default(), BTreeMap::<_, Vec<_>>::new());
    kept.into_iter().for_each(|(group, piece)| placed.add(group, piece.clone()));
    let mut halting = BTreeSet::from_iter(contested.iter().map(|it| it.0));
    let listed = contested.iter().chain(&hints).map(|it| (*it, true));
    for ((group, piece), is_listed) in listed.chain(served(false).map(|it| (it, false))) {
        let (free, is_dropped) = placed.free_part(piece);
        halting.extend((!free.is_empty()).then_some(group));
        free.into_iter().for_each(|it| placed.add(group, it));
        if is_dropped && is_listed {
            dropped.entry(group).or_default().push((piece.clone(), serial));
        }
    }
    // `create` cannot make the rest of a share.
    let known = BTreeSet::from_iter(hints.iter().map(|it| &it.1.origin));
    for (group, piece) in placed.by_origin.clone().into_values() {
        let mut firsts = facts.groups.get(&*piece.origin).into_iter().flatten();
        let whole = match firsts.find(|it| are_akin(it, &piece)) {
            Some(first) => first.clone(),
            None if known.contains(&piece.origin) => continue,
            None => piece.in_slots(0..SLOTS),
        };
        let (rest, _) = placed.free_part(&whole);
        halting.extend((!rest.is_empty()).then_some(group));
        rest.into_iter().for_each(|it| placed.add(group, it));
    }

    let mut ledger = Ledger::default();
    for (group, old) in &facts.ledger.groups {
        let failure = old.plan.as_ref().map(|_| "the directory was replaced".into());
        let noted = old.dropped.iter().flatten().filter(|it| it.1 == serial).cloned();
        let dropped = Some(Vec::from_iter(noted)).filter(|it| !it.is_empty());
        let failure = failure.or(old.failure.clone());
        ledger.groups.insert(group.clone(), Holding { failure, dropped, ..Holding::default() });
    }
    for (group, piece) in placed.by_prefix.into_values().flatten() {
        ledger.groups.entry(group.clone()).or_default().gain(piece, serial);
    }
    let known = facts.ledger.groups.values().filter_map(|it| it.youngest);
    let youngest = known.chain(facts.created.values().copied()).max();
    for (group, report) in answers {
        let holding = ledger.groups.entry(group.clone()).or_default();
        holding.youngest = youngest;
        let is_kept = |it: &Move| it.piece.without(holding.pieces()).is_empty();
        holding.last_move =
            report.record.under_way.as_ref().map(|it| (it.progress.serial, is_kept(it)));
        holding.needs_refill = match report.is_halted {
            _ if halting.contains(group) => Some(serial),
            // Its refill may be under way, and must not be made to begin again.
            true if is_sure(report) => Some(report.record.gained),
            is_halted => is_halted.then_some(serial),
        };
        holding.dropped = holding.dropped.take().or(dropped.remove(group));
        let has_only_its_share = !report.is_movable
            && !facts.movable.contains(group)
            && !facts.ledger.groups.contains_key(group)
            && holding.pieces().eq(&facts.groups[group])
            && (report.is_halted || !halting.contains(group));
        if has_only_its_share {
            ledger.groups.remove(group);
        }
    }
    ledger
}
