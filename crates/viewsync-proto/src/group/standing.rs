//! Where this server stands in the group, as it tells other servers, the driver and the operator.

use super::flush::ClosedView;
use super::membership::Membership;
use super::recovery::Clearance;
use super::{Context, Group, Role, StartQuestion};
use crate::name::Name;
use crate::status::{GroupStatus, Need, Phase, Wait, Why};
use crate::timing::Timing;
use crate::view::{Epoch, Member, View, ViewId};
use crate::wire::{HeldState, Place, Reach, Stage, Standing, StateMark, Testimony};

impl Group {
    pub fn has_primary(&self) -> bool {
        matches!(self.role, Role::Member(_) | Role::Installer(_)) && !self.app.is_minority()
    }

    pub fn lasting_epoch(&self) -> Option<Epoch> {
        self.history.lasting_epoch()
    }

    /// The view whose end this server is still concerned with.
    pub(super) fn unfinished_view(&self) -> Option<ViewId> {
        match &self.role {
            Role::Member(member) => Some(member.view().id),
            Role::Installer(_) => self.history.closed().map(|closed| closed.view().id),
            Role::Learner(learner, _) => learner.committed_in(),
            Role::Seeker(_) | Role::Left => None,
        }
    }

    /// The member that the newest view lists for this server, if it is still that member.
    pub(super) fn me(&self) -> Option<&Member> {
        let rank = match &self.role {
            Role::Member(member) => member.rank(),
            Role::Installer(installer) => installer.rank(),
            Role::Seeker(_) | Role::Learner(..) | Role::Left => return None,
        };
        self.history.newest().map(|view| &view.members[rank])
    }

    /// The servers that it needs connections to.
    pub fn peers(&self) -> impl Iterator<Item = &Name> {
        let wanted = self.wanted.iter().flat_map(|wanted| &wanted.roster);
        let asked =
            self.recovery.survey.asked().chain(self.clearances().flat_map(Clearance::asked));
        self.history.servers().chain(wanted).chain(asked).chain(self.recovery.awaited_by_founder())
    }

    /// Others that the server `me` calls, for as long as its file has them.
    pub fn gone_called_by(&self, me: &Name) -> impl Iterator<Item = &Name> {
        self.history
            .newest()
            .filter(|_| !self.has_left())
            .into_iter()
            .flat_map(|it| it.gone_called_by(me))
    }

    /// What it is asking the fleet, as a member or as a founder.
    pub(super) fn clearances(&self) -> impl Iterator<Item = &Clearance> {
        self.restart.clearance.iter().chain(&self.recovery.clearance)
    }

    /// The servers that it knows to be on an agreed roster, and so talks to even if its file has dropped them.
    pub fn on_rosters(&self) -> impl Iterator<Item = &Name> {
        let servers = self.history.servers().chain(self.recovery.survey.on_live_rosters());
        servers.filter(|_| !self.has_left())
    }

    /// Whether its views, its votes, its note or its file name this server, or lead to an answer that does.
    /// To have called is not enough, since any server of the fleet may.
    pub(super) fn knows(&self, server: &Name) -> bool {
        self.history.servers().any(|it| it == server)
            || self.wanted.as_ref().is_some_and(|wanted| wanted.lists(server))
            || self.membership().is_some_and(|member| member.may_have_admitted(server))
            || self.recovery.survey.traces(server)
    }

    pub fn timing(&self) -> Timing {
        if let Some(steady) = self.steady {
            return steady.timing;
        }
        let of_view = self.membership().map(|member| &member.view().configuration);
        let configuration = of_view.or(self.history.configuration()).or(self.wanted.as_ref());
        configuration.map_or_else(Timing::default, |it| Timing::new(it.evict_after))
    }

    fn testimony(&self) -> Testimony {
        let newest = self.history.newest().map(|view| view.id);
        match &self.role {
            Role::Member(member) => {
                member.testimony(&self.app.inbox, self.restart.clearance.is_none())
            }
            Role::Learner(learner, _) if newest.is_some() && learner.committed_in() == newest => {
                Testimony::Joiner(learner.me().clone())
            }
            _ => Testimony::None,
        }
    }

    /// The members that left the roster as the newest view began, if that lists this server, and it
    /// has never had the whole cut.
    fn leavers_with_the_cut(&self, cx: &Context) -> Vec<Name> {
        let Some(closed) = self.history.closed() else { return Vec::new() };
        let next = &closed.decision().next;
        let lacks_the_cut = self.history.newest().is_some_and(|newest| newest.id == next.id)
            && next.rank_of_server(cx.server()).is_some()
            && !self.recovery.salvage.has_installed(next.id);
        let servers = closed.view().members.iter().map(|member| &member.server);
        servers.filter(|it| lacks_the_cut && !next.configuration.lists(it)).cloned().collect()
    }

    /// The snapshot that a learner has all of, and is handing to an application that has been reset.
    fn loading(&self) -> Option<StateMark> {
        let Role::Learner(learner, _) = &self.role else { return None };
        learner.loading(&self.app.inbox)
    }

    /// The state that it has in memory.
    pub(super) fn held_state(&self, cx: &Context) -> Option<HeldState> {
        self.app.inbox.state().or(self.loading()).map(|mark| HeldState {
            leavers: self.leavers_with_the_cut(cx),
            saved: self.loaded_state(),
            ..self.recovery.held_state(mark, self.tails.learnt_spans(mark.view))
        })
    }

    /// A saved file's state has none, since a crash may have come between.
    pub(super) fn reach(&self, cx: &Context) -> Option<Reach> {
        let inbox = &self.app.inbox;
        let is_from_a_stop = self.restart.saved_at_ms.is_some() && !cx.has_logged_state();
        let state = inbox.state().filter(|_| !is_from_a_stop && !self.has_primary())?;
        let (view, streams) = match (&self.role, self.history.closed()) {
            (Role::Member(member), _) => (member.view(), member.streams()),
            (Role::Installer(_), Some(it)) if it.view().rank_of_server(cx.server()).is_some() => {
                (it.view(), it.streams()?)
            }
            _ => return self.tails.reach(state.view).or_else(|| self.recovery.salvage.reach()),
        };
        let is_reached = inbox.has_reached(view.id) || inbox.is_one_view_short_of(view.id);
        Some(Reach { view: view.clone(), spans: streams.spans(), is_reached, is_torn: None })
    }

    /// As much of that as proves anything, if its state is still the one that it loaded.
    fn proven_reach(&self, cx: &Context) -> Option<Reach> {
        let loaded = self.restart.saved_at_ms.and(cx.saved_head());
        self.reach(cx).filter(|_| loaded.is_none_or(|it| !it.is_outdated))
    }

    /// Its standing for a keeper of orders. That differs from moment to moment, so surveys do without.
    pub fn timed_standing(&self, cx: &Context) -> Standing {
        let has_run_for_ms = self.history.entered_at().map(|it| (cx.now - it).as_millis() as u64);
        Standing { has_run_for_ms, ..self.standing(cx) }
    }

    pub fn standing(&self, cx: &Context) -> Standing {
        let me = match &self.role {
            Role::Installer(installer) if !installer.is_hopeful(cx) => None,
            Role::Learner(learner, _) => learner.committed_in().map(|_| learner.me()),
            _ => self.me(),
        };
        let is_going = self.departure.asked_at().is_some();
        let in_memory = self.held_state(cx);
        let stage = if is_going { Stage::OnDisk } else { Stage::Loading };
        let on_disk = cx.state_on_disk(stage).filter(|_| in_memory.is_none());
        let is_loading =
            self.loading().is_some() || on_disk.is_some() || self.has_more_in_its_log(cx);
        let (view, held) = (self.history.newest(), in_memory.or(on_disk));
        let state = held.as_ref().map(|it| it.mark);
        let bare = cx.bare_standing(self.records());
        let known = view.map(|it| it.id).into_iter().chain(state.map(|it| it.view));
        let primary = self.has_primary() && self.membership().is_some();
        let standing = Standing {
            place: Place {
                view: view.cloned(),
                hearsay: self.history.is_hearsay(),
                me: me.cloned(),
                primary,
                testimony: self.testimony(),
                newcomers: (self.membership())
                    .map_or_else(|| self.history.newcomers().to_vec(), Membership::newcomers),
            },
            held,
            reach: self
                .proven_reach(cx)
                .filter(|it| it.view.configuration.durable || cx.has_logged_state()),
            // One that is going will neither found an epoch nor be a member of it.
            // One that is loading a whole snapshot can do neither yet, and is waited for.
            has_joined: self.has_primary() || !is_going && !is_loading,
            is_moving: self.membership().is_some_and(Membership::is_moving),
            highest_round: known.map(|id| id.epoch.round).fold(bare.highest_round, u64::max),
            missed_order: self.clearances().find_map(Clearance::missed_order),
            is_behind: Some(!self.has_primary() && !self.app.inbox.has_caught_up()),
            has_met_a_gap: self.clearances().any(Clearance::has_met_a_gap).then_some(true),
            is_outrun: self.clearances().any(Clearance::is_outrun).then_some(true),
            is_synced: primary.then(|| !self.is_view_unsynced()),
            ..bare
        };
        self.recovery.complete(cx.now, standing, matches!(self.role, Role::Seeker(_)))
    }

    pub fn start_question(&self, cx: &Context) -> Option<StartQuestion> {
        match self.role {
            Role::Seeker(_) | Role::Member(_) if !self.has_primary() => {
                self.recovery.start_question(cx.now, &self.standing(cx))
            }
            _ => None,
        }
    }

    pub fn status(&self, cx: &Context) -> GroupStatus {
        let (phase, mut waiting_for) = match &self.role {
            Role::Seeker(seeker) => {
                let primary = self.recovery.live_primary();
                (Phase::Seeking, primary.map(|it| seeker.waiting_for(cx, it)).unwrap_or_default())
            }
            Role::Learner(learner, _) => (Phase::Learning, learner.waiting_for()),
            Role::Installer(_) => (self.app.phase(true), Vec::new()),
            // It has not asked the members for their health reports, so their silence means nothing.
            Role::Member(_) if self.restart.clearance.is_some() => {
                (self.app.phase(true), Vec::new())
            }
            Role::Member(member) => {
                (self.app.phase(member.is_wedged()), member.waiting_for(cx, self.app.is_minority()))
            }
            Role::Left => (Phase::Left, Vec::new()),
        };
        // A donor goes on feeding in a minority, and its learner may be the one to found the next epoch.
        let is_fed = phase == Phase::Learning
            && !waiting_for.is_empty()
            && !self.recovery.survey.has_found_no_primary();
        let (mut needs, mut is_missed) = (None, false);
        if !self.has_primary() && phase != Phase::Left && !is_fed {
            let own = self.standing(cx);
            let (mut more, need) = self.recovery.obstacles(&own);
            let asked = self.restart.clearance.iter().flat_map(|it| it.waiting_for());
            waiting_for.extend(asked.filter(|it| more.iter().all(|wait| wait.server != it.server)));
            if cx.is_disk_failing() || self.has_failed_to_load(cx) {
                waiting_for.push(Wait { server: cx.server().clone(), why: Why::BrokenDisk });
            }
            is_missed = self.recovery.is_on_agreed_roster(&own) == Some(true);
            more.retain(|wait| waiting_for.iter().all(|known| known.server != wait.server));
            waiting_for.append(&mut more);
            let has_no_room = self.stash.rests_until().and(self.recovery.live_primary()).is_some();
            needs = need.or((has_no_room || cx.is_disk_full()).then_some(Need::Room));
            needs = self.is_outdated.then_some(Need::Upgrade).or(needs);
        }
        let view = self.history.newest().filter(|_| !matches!(phase, Phase::Seeking | Phase::Left));
        let on_disk = cx.saved_head().filter(|_| self.app.inbox.state().is_none());
        let agreed = self.history.configuration();
        GroupStatus {
            group: cx.group().clone(),
            identity: self.history.note().legible().map(|note| note.identity),
            configuration: agreed.cloned(),
            wanted: self.wanted.as_ref().map(|it| it.asked_of(agreed.unwrap_or(it))),
            phase,
            me: self.me().cloned(),
            view: view.map(|view| View::clone(view)),
            state_as_of: self
                .app
                .inbox
                .state()
                .or(on_disk.map(|it| it.state.mark))
                .map(|it| it.view),
            saved_at_ms: self.restart.saved_at_ms.or(on_disk.map(|it| it.saved_at_ms)),
            waiting_for,
            needs,
            is_missed,
            move_waits_for: self.membership().map_or_else(Vec::new, Membership::move_waits_for),
            lag_ms: self.app.inbox.lag(cx.now).as_millis() as u64,
            oldest_unstable_ms: self.app.outbox.oldest_unstable(cx.now).as_millis() as u64,
            memory_bytes: self.memory_bytes() as u64,
            counters: self.journal.add_to(self.app.counters()),
            recent_views: self.journal.recent(cx.now),
        }
    }

    /// The chunks that it holds as a member, a joiner or a survivor.
    pub(super) fn chunk_bytes(&self) -> usize {
        let current = self.membership().map_or(0, |member| member.streams().bytes());
        let closed = self.history.closed().map_or(0, ClosedView::bytes);
        current + closed + self.recovery.salvage.bytes()
    }

    /// Those, a learner's, and whatever waits for the application.
    pub(super) fn message_bytes(&self) -> usize {
        let queued = self.app.inbox.bytes() + self.recovery.salvage.unread_bytes();
        // The inbox mostly refers to the same chunks as the streams.
        (self.chunk_bytes() + self.tails.bytes()).max(queued)
    }

    pub fn memory_bytes(&self) -> usize {
        self.message_bytes()
            + self.app.outbox.waiting_bytes()
            + self.save.saver().map_or(0, |it| it.bytes())
            + self.donor.bytes()
            + self.backlog.bytes()
            + self.stash.bytes()
    }
}
