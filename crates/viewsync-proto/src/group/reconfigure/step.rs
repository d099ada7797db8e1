//! Whether a wanted configuration is approved, and the next safe step towards it. Pure arithmetic.
//!
//! Settings change at once, but for the format, which waits for the whole roster.
//! A new server enters the roster in the view change that admits it, so a
//! name that nobody answers to never does. Old servers go only when all the new ones have come.

use std::sync::Arc;

use crate::configuration::{Configuration, MAX_MEMBERS};
use crate::name::Name;
use crate::ranks::{Rank, Ranks};
use crate::view::{Member, View};

/// A move that the members of one view have approved.
#[derive(Debug, Clone)]
pub(crate) struct Move {
    target: Arc<Configuration>,
}

impl Move {
    /// `desired_by` gives what a member wants, if that is not the view's own configuration.
    ///
    /// A majority must want the same, and so must every member that is to stay. So one server's file
    /// can hold a move up, but never start one.
    pub fn approved<'a>(
        view: &View,
        desired_by: impl Fn(Rank) -> Option<&'a Arc<Configuration>>,
    ) -> Option<Move> {
        let ranks = 0..view.members.len();
        // A founder is alone in its view for a moment, while the rest of its roster catches up.
        let is_all_there_is = view.has_sole_survivor() || view.configuration.roster.len() == 1;
        let enough = view.majority().max(if is_all_there_is { 1 } else { 2 });
        let is_approved = |target: &&Arc<Configuration>| {
            let wanting: Ranks =
                ranks.clone().filter(|&rank| desired_by(rank) == Some(*target)).collect();
            wanting.len() >= enough && (staying(view, target) - wanting).is_empty()
        };
        // What a majority desires is the middle one, however they are sorted.
        let mut desired_configs: Vec<_> = ranks.clone().map(&desired_by).collect();
        desired_configs.sort_by_key(|desired| {
            desired.map(|it| {
                (&it.roster, it.delivery, it.evict_after, &it.app, it.durable, it.format, it.order)
            })
        });
        desired_configs[desired_configs.len() / 2]
            .filter(is_approved)
            .map(|target| Move { target: target.clone() })
    }

    pub fn target(&self) -> &Arc<Configuration> {
        &self.target
    }

    /// How many servers the roster has room to gain.
    pub fn room(view: &View) -> usize {
        MAX_MEMBERS - view.configuration.roster.len()
    }

    /// Whether this server, which is not on the roster, may join.
    pub fn admits(&self, view: &View, server: &Name) -> bool {
        self.target.lists(server) && Move::room(view) > 0
    }

    /// Whether the servers that are not wanted may go, given these members to carry on.
    fn sheds(&self, view: &View, kept: Ranks) -> bool {
        self.target.roster.iter().all(|server| view.configuration.lists(server))
            && (kept & staying(view, &self.target)).len() >= self.target.majority()
    }

    /// Whether it is time for this member to leave.
    pub fn retires(&self, view: &View, rank: Rank) -> bool {
        !self.target.lists(&view.members[rank].server)
            && self.sheds(view, Ranks::all(view.members.len()))
    }

    /// The configuration of a successor that has these `members`, of whom `kept` are in `view` too.
    pub fn step(&self, view: &View, kept: Ranks, members: &[Member]) -> Arc<Configuration> {
        let base = if self.sheds(view, kept) { &self.target } else { &view.configuration };
        let servers = base.roster.iter().chain(members.iter().map(|member| &member.server));
        let mut next = self.target.with_roster(servers.cloned());
        // Every member that stays has asked for the target, which a build does only if it has the format.
        let has_asked = |server| {
            self.target.lists(server)
                && view.rank_of_server(server).is_some_and(|it| kept.contains(it))
        };
        if next.format < view.configuration.format || !next.roster.iter().all(has_asked) {
            next.format = view.configuration.format;
        }
        Arc::new(next)
    }

    /// Whether a view change would bring the target nearer even if nobody came or went.
    pub fn has_step(&self, view: &View) -> bool {
        self.step(view, Ranks::all(view.members.len()), &view.members) != view.configuration
    }
}

fn staying(view: &View, target: &Configuration) -> Ranks {
    (0..view.members.len()).filter(|&rank| target.lists(&view.members[rank].server)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::Format;
    use crate::view::Forced;
    use crate::view::tests::{configuration, view_of};

    /// Each member's desired configuration is a roster, or empty if it is content.
    fn approved(view: &View, desired_configs: &[&str]) -> Option<Move> {
        let desired_configs: Vec<_> = desired_configs
            .iter()
            .map(|desired| (!desired.is_empty()).then(|| configuration(desired)))
            .collect();
        Move::approved(view, |rank| desired_configs[rank].as_ref())
    }

    #[test]
    fn a_member_that_is_to_stay_can_hold_a_move_up_and_one_that_is_to_go_cannot() {
        let view = view_of("abc", "abc");
        assert!(approved(&view, &["abcx", "abcx", ""]).is_none());
        assert!(approved(&view, &["abx", "abx", ""]).is_some());
        assert!(approved(&view, &["abx", "a", "abx"]).is_none());
    }

    #[test]
    fn one_file_starts_nothing_even_at_a_founder_that_is_alone_for_a_moment() {
        assert!(approved(&view_of("abc", "abc"), &["a", "", ""]).is_none());
        let mut alone = view_of("a", "abc");
        assert!(approved(&alone, &["a"]).is_none());
        alone.forced =
            Forced::inherit([].into_iter(), Vec::new(), &[].into(), Default::default(), true);
        assert!(approved(&alone, &["a"]).is_some());
    }

    #[test]
    fn old_servers_go_only_when_all_the_new_ones_have_come() {
        let waiting = view_of("abcxy", "abcxy");
        let moving = approved(&waiting, &["xyz"; 5]).unwrap();
        assert!(!moving.has_step(&waiting) && !moving.retires(&waiting, 0));

        let complete = view_of("abcxyz", "abcxyz");
        assert!(moving.retires(&complete, 0) && !moving.retires(&complete, 3));
        let next = moving.step(&complete, (2..6).collect(), &complete.members[2..]);
        assert_eq!(next, configuration("cxyz"), "a member that has to be kept stays on the roster");
    }

    fn with_format(roster: &str, format: u16) -> Arc<Configuration> {
        Arc::new(Configuration {
            format: Format(format),
            ..Configuration::clone(&configuration(roster))
        })
    }

    #[test]
    fn a_format_is_taken_up_only_by_a_whole_roster_that_has_asked_for_it() {
        let after = |members, roster, wanted, kept| {
            let (view, target) = (view_of(members, roster), with_format(wanted, 7));
            let moving = Move::approved(&view, |_| Some(&target)).unwrap();
            moving.step(&view, Ranks::all(kept), &view.members[..kept]).format.0
        };
        assert_eq!(after("abc", "abc", "abc", 3), 7);
        assert_eq!(after("abc", "abc", "abc", 2), 6, "c is dropped by this very change");
        assert_eq!(after("ab", "abc", "abc", 2), 6, "c is away");
        assert_eq!(after("abc", "abc", "ab", 3), 6, "c has yet to go, and need not have asked");
        assert_eq!(after("ab", "abc", "ab", 2), 7);

        let (view, target) = (view_of("abc", "abc"), with_format("abc", 7));
        assert!(Move::approved(&view, |rank| (rank < 2).then_some(&target)).is_none());
    }

    #[test]
    fn a_format_is_never_given_up() {
        let view = View { configuration: with_format("abc", 7), ..view_of("abc", "abc") };
        assert!(!approved(&view, &["abc"; 3]).unwrap().has_step(&view));
    }

    #[test]
    fn nobody_goes_if_those_who_stay_would_be_no_majority_of_the_new_roster() {
        let view = view_of("ac", "abc");
        let moving = approved(&view, &["ab", "ab"]).unwrap();
        assert!(!moving.has_step(&view) && !moving.retires(&view, 1));
    }
}
