//! Which members of a large view pass on what another writes to everyone, be that a wave or a ballot.
//!
//! Both take the same ways, so a flush finds its connections warm. A branch lies within one zone, so the bytes cross to a
//! zone only once for each relay there.

use super::context::Context;
use crate::ranks::{Rank, Ranks};
use crate::view::View;

/// A relay then writes as many copies as the root of the largest view that has no relays.
const LARGEST_FAR_BRANCH: usize = 9;

#[derive(Clone)]
pub(crate) struct Relays {
    me: Rank,
    /// The members, zone by zone.
    zones: Vec<Ranks>,
    /// Those that this view has admitted. They are busy, and their connections are cold.
    pub joiners: Ranks,
    /// Those that are far later than most. They would hold up a branch, and are given no work that another can do.
    pub slow: Ranks,
}

impl Relays {
    pub fn new(me: Rank, zones: Vec<Ranks>) -> Relays {
        Relays { me, zones, joiners: Ranks::NONE, slow: Ranks::NONE }
    }

    pub fn find_slow(&mut self, cx: &Context, view: &View) {
        let is_slow = |&it: &Rank| cx.health(&view.members[it].server).is_slow();
        self.slow = (0..view.members.len()).filter(is_slow).collect();
    }

    pub fn zone_of(&self, member: Rank) -> Ranks {
        self.zones.iter().copied().find(|it| it.contains(member)).unwrap_or_default()
    }

    /// Whether any zone has so many members that a relay there would save crossings.
    pub fn spans_zones(&self) -> bool {
        let is_far = |it: &Ranks| !it.contains(self.me) && it.len() > 2;
        self.zones.iter().any(is_far)
    }

    /// Chooses about `width` of these members, and gives each its share of the rest.
    pub fn among(&self, members: Ranks, width: usize) -> Vec<(Rank, Ranks)> {
        let choose = |order: Vec<Rank>| {
            let relay =
                order.iter().copied().find(|&it| !self.slow.contains(it)).unwrap_or(order[0]);
            (relay, Ranks::from_iter(order) - Ranks::only(relay))
        };
        self.deal(members, width).into_iter().map(choose).collect()
    }

    /// Deals these members into about `width` branches, each in the order in which they would be its relay.
    pub fn deal(&self, members: Ranks, width: usize) -> Vec<Vec<Rank>> {
        let (mut branches, near) = (Vec::with_capacity(width + 1), self.zone_of(self.me));
        for (district, relays) in districts(&self.zones, members, width) {
            // Each relay in another zone is one more copy on the link to it, so there are no more than its size needs.
            let is_far = width < members.len() && (district & near).is_empty();
            let largest = LARGEST_FAR_BRANCH.min(members.len() / 2).max(1);
            let relays = if is_far { relays.min(district.len().div_ceil(largest)) } else { relays };
            // They are counted down from this member, so that each root has others, and the first root's successors are none.
            let (joiners, old) = (district & self.joiners, district - self.joiners);
            let below = old & Ranks::all(self.me);
            let mut order =
                Vec::from_iter([joiners, old - below, below].iter().flat_map(|it| it.iter()));
            order.reverse();
            let branch = |first| order[first..].iter().copied().step_by(relays).collect();
            branches.extend((0..relays).map(branch));
        }
        // Each copy waits at the card for those before it, so the ones with furthest to go are first.
        branches.sort_by_key(|it: &Vec<Rank>| near.contains(it[0]));
        branches
    }
}

/// Divides these members into sets that share their relays, and gives each its part of about `width` relays.
/// A zone is such a set, unless it is too small to be worth a relay. Those are pooled.
fn districts(
    zones: &[Ranks],
    members: Ranks,
    width: usize,
) -> impl Iterator<Item = (Ranks, usize)> {
    let share =
        move |it: Ranks| (2 * it.len() * width + members.len()) / (2 * members.len()).max(1);
    let large = zones.iter().map(move |&it| it & members).filter(move |&it| share(it) > 0);
    let rest = large.clone().fold(members, |rest, it| rest - it);
    large
        .chain([rest])
        .filter(|it| !it.is_empty())
        .map(move |it| (it, share(it).clamp(1, it.len())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::MAX_MEMBERS;
    use crate::group::spread::DIRECT_UP_TO;

    /// Members dealt among zones in turn, but for so many, which have one to themselves.
    fn dealt(size: usize, count: usize, apart: usize) -> Vec<Ranks> {
        let zones = (0..count).map(|zone| (apart + zone..size).step_by(count).collect());
        zones.chain([Ranks::all(apart)]).collect()
    }

    /// Each relay, with its branch.
    fn branches(size: usize, root: Rank, zones: Vec<Ranks>) -> Vec<Ranks> {
        let plan = Relays::new(root, zones)
            .among(Ranks::all(size) - Ranks::only(root), (size - 1).isqrt());
        plan.iter().map(|&(relay, leaves)| leaves | Ranks::only(relay)).collect()
    }

    #[test]
    fn a_wave_reaches_everyone_once_and_no_branch_stands_between_the_root_and_a_majority() {
        for (size, root) in
            (DIRECT_UP_TO + 1..=MAX_MEMBERS).flat_map(|size| [(size, 0), (size, size / 2)])
        {
            for (count, apart) in [1, 2, 3, 4, 7, 20, size]
                .into_iter()
                .flat_map(|it| [0, 1, 3].map(|apart| (it, apart)))
            {
                let branches = branches(size, root, dealt(size, count, apart));
                assert!(branches.len() <= 2 * size.isqrt());
                let mut reached = Ranks::only(root);
                for branch in branches {
                    assert!((reached & branch).is_empty());
                    assert!(size - branch.len() > size / 2, "{size} in {count} zones, and {apart}");
                    reached = reached | branch;
                }
                assert_eq!(reached, Ranks::all(size));
            }
        }
    }

    #[test]
    fn forty_members_in_three_zones_have_two_branches_in_each() {
        let (zones, branches) = (dealt(40, 3, 0), branches(40, 0, dealt(40, 3, 0)));
        let within = |&zone: &Ranks| branches.iter().filter(|&&it| (it - zone).is_empty()).count();
        assert_eq!(
            (Vec::from_iter(zones.iter().map(within)), branches.len()),
            (vec![2, 2, 2, 0], 6)
        );
    }

    #[test]
    fn a_small_far_zone_has_one_relay_and_is_written_to_first() {
        let (zones, branches) = (dealt(17, 3, 0), branches(17, 2, dealt(17, 3, 0)));
        assert_eq!(branches, [zones[0], zones[1], zones[2] - Ranks::only(2)]);
        assert_eq!(self::branches(17, 0, dealt(17, 3, 0))[..2], zones[1..3]);
    }

    #[test]
    fn a_slow_member_is_a_leaf_of_the_branch_that_it_would_have_led() {
        let (mut relays, others) =
            (Relays::new(0, dealt(40, 3, 0)), Ranks::all(40) - Ranks::only(0));
        let before = relays.among(others, 6);
        relays.slow = before.iter().map(|it| it.0).collect();
        for ((relay, leaves), (slow, rest)) in relays.among(others, 6).into_iter().zip(before) {
            assert!(rest.contains(relay));
            assert_eq!(leaves | Ranks::only(relay), rest | Ranks::only(slow));
        }
    }

    #[test]
    fn a_join_leaves_every_other_member_with_the_relay_that_it_had() {
        let others = |size| Ranks::all(size) - Ranks::only(0);
        let before = Relays::new(0, dealt(39, 3, 0)).among(others(39), 6);
        let relays = Relays { joiners: Ranks::only(39), ..Relays::new(0, dealt(40, 3, 0)) };
        let after = relays.among(others(40), 6).into_iter();
        assert_eq!(Vec::from_iter(after.map(|(it, leaves)| (it, leaves - relays.joiners))), before);
    }
}
