//! A server that is neither a member nor a learner, and looks for a donor to catch up from.

use std::sync::Arc;
use std::time::Duration;

use tracing::warn;

use super::context::Context;
use super::join::Learner;
use super::recovery::Survey;
use crate::configuration::{Configuration, MAX_MEMBERS};
use crate::name::Name;
use crate::status::{Wait, Why};
use crate::time::Time;
use crate::view::{Member, View};
use crate::wire::{PathFault, Stage, Standing};

/// The longest that a seeker waits for a donor in its own zone.
const GIVES_WAY_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Seeker {
    /// The donors of the attempts that have failed since it was last a member, the latest last.
    tried: Vec<Name>,
    rest_until: Time,
    /// Whether the group's traffic has outrun any of those attempts.
    was_outrun: bool,
    has_warned_of_loss: bool,
    /// Since when it has let another server of its zone go first.
    gave_way_at: Option<Time>,
}

impl Seeker {
    /// An attempt to learn has failed. One that was outrun may have held the group up, so after two it rests for long.
    pub fn give_up_on(mut self, cx: &mut Context, learner: &Learner) -> Seeker {
        let (donor, mut rest) = (learner.donor(), cx.timing().rest_between_attempts());
        if learner.was_outrun() && std::mem::replace(&mut self.was_outrun, true) {
            rest *= 64;
        }
        self.tried.retain(|tried| tried != donor);
        self.tried.push(donor.clone());
        self.tried.drain(..self.tried.len().saturating_sub(MAX_MEMBERS));
        Seeker { rest_until: cx.now + rest + cx.jitter(cx.tick()), ..self }
    }

    /// What keeps it out of this primary.
    pub fn waiting_for(&self, cx: &Context, view: &View) -> Vec<Wait> {
        let apart = Seeker::apart_from(cx, view);
        let donor =
            self.tried.last().filter(|it| apart.is_empty() && view.rank_of_server(it).is_some());
        donor.map_or(apart, |it| vec![Wait { server: it.clone(), why: Why::Donating }])
    }

    /// The members that only outsiders link this server to, if they are so many that it would be dropped again.
    fn apart_from(cx: &Context, view: &View) -> Vec<Wait> {
        let bridged = cx.bridged(view);
        let wait =
            |rank: usize| Wait { server: view.members[rank].server.clone(), why: Why::Silent };
        bridged.iter().filter(|_| 2 * bridged.len() > view.members.len()).map(wait).collect()
    }

    /// Every feed is a copy of all the traffic. So a zone that has no member sends one server ahead, and the rest
    /// learn from that one.
    fn gives_way(&mut self, cx: &mut Context, survey: &Survey, view: &View) -> bool {
        let is_ahead = |Standing { server, has_joined, .. }: &Standing| {
            *has_joined
                && !cx.zones().are_apart(cx.server(), server)
                && view.configuration.lists(server)
                && (server < cx.server() || view.rank_of_server(server).is_some())
        };
        if !survey.answers().any(is_ahead) {
            return false;
        }
        let since = *self.gave_way_at.get_or_insert(cx.now);
        !cx.has_come(since + GIVES_WAY_FOR)
    }

    /// Chooses a member of `view`, a live primary, to learn from.
    pub fn choose_donor(
        &mut self,
        cx: &mut Context,
        own: &Standing,
        survey: &Survey,
        view: &Arc<View>,
        returns_from: Option<&View>,
    ) -> Option<Member> {
        let knows_better = (own.place.view.as_ref())
            .is_some_and(|known| known.id.epoch == view.id.epoch && known.id > view.id);
        // There is no point in giving up a state for a snapshot that cannot lead to admission. This
        // also rules out a view that still lists this server, whose state may be the best there is.
        let reaches_all = view.members.iter().all(|member| survey.has_answer_from(&member.server));
        let apart = Seeker::apart_from(cx, view);
        apart.iter().for_each(|it| cx.need_direct(&it.server));
        cx.wake_at(self.rest_until);
        if cx.now < self.rest_until || knows_better || !reaches_all || !apart.is_empty() {
            return None;
        }
        let members = survey.answers().filter(|it| view.rank_of_server(&it.server).is_some());
        let faults = members.filter_map(|it| it.path_to_asker);
        if PathFault::bar_from_view(faults, view.members.len() + 1) {
            if !std::mem::replace(&mut self.has_warned_of_loss, true) {
                warn!(group = %cx.group(), "stays out while its paths to most members lose packets");
            }
            return None;
        }
        let on_roster = view.configuration.lists(cx.server());
        let wanted: Option<&Arc<Configuration>> =
            own.wanted.as_ref().filter(|wanted| wanted.lists(cx.server()));
        // A newcomer that wanted anything else would, once a member, hold up the rest of the move.
        let welcomes = |theirs: &Standing| {
            on_roster || theirs.is_moving && wanted.is_some() && theirs.wanted.as_ref() == wanted
        };
        let willing = survey
            .answers()
            .filter(|it| it.place.primary && !it.is_at(Stage::Resumed) && welcomes(it));
        let ranks = Vec::from_iter(willing.filter_map(|it| view.rank_of(it.place.me.as_ref()?)));
        let is_far = |rank: &usize| cx.zones().are_apart(cx.server(), &view.members[*rank].server);
        if !ranks.is_empty() && ranks.iter().all(is_far) && self.gives_way(cx, survey, view) {
            return None;
        }
        // Each donor gets a turn before any gets a second. A slow machine has no time to spare, the younger half has the
        // least other work, and a snapshot from the same zone comes sooner and costs less.
        let donor = ranks.into_iter().min_by_key(|&rank| {
            let tried = self.tried.iter().position(|tried| *tried == view.members[rank].server);
            let lacks_retained_log =
                returns_from.is_some_and(|it| !it.members.contains(&view.members[rank]));
            let is_far = cx.zones().are_apart(cx.server(), &view.members[rank].server);
            let is_slow = cx.health(&view.members[rank].server).is_slow();
            (tried, lacks_retained_log, is_slow, rank < view.members.len() / 2, is_far, cx.random())
        })?;
        Some(view.members[donor].clone())
    }
}
