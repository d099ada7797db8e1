//! One group, as all the servers together see it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync::directory::is_directory_group;
use viewsync::{
    AppState, Cause, Configuration, DiskStatus, Fleet, GroupStatus, Name, Need, Obstacle, Order,
    Origin, Phase, View, ViewChange, Wait, Why,
};

use super::figures::GroupFigures;
use super::moves::Move;
use super::only_copy;
use super::remedy::Remedy;
use super::sides::Side;
use crate::survey::{Survey, in_primary};
use crate::words::age_ms;

/// How far behind an application must be before it is called hung.
const HUNG_AFTER_MS: u64 = 2000;

/// One group, from the answers of all the servers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupOverview {
    /// The group's name.
    pub group: Name,
    /// How it is doing, in a word.
    pub health: Health,
    /// Whether a member of the newest view says that it can reach a majority.
    pub has_primary: bool,
    /// Whether the fleet file names it. A group that is left out keeps running.
    pub in_file: bool,
    /// The newest roster and settings that any server knows to have been agreed.
    pub agreed: Option<Arc<Configuration>>,
    /// The agreed roster or, if no server remembers one, the file's.
    pub roster: Vec<Name>,
    /// The change that members' files ask for, if there is one.
    pub moving: Option<Move>,
    /// What can end its wait, if it is waiting for more than a moment's work.
    pub remedy: Option<Remedy>,
    /// The only member, if its application is hung so that nobody else can get the state.
    pub hung_founder: Option<Name>,
    /// If it has had two primaries: the servers of each epoch.
    pub sides: Vec<Side>,
    /// The newest view that any server is a member of.
    pub view: Option<ViewSummary>,
    /// The size of the primary view or, if there is no primary, how many still answer as members.
    pub members: usize,
    /// Who is holding the group up, most widely blamed first.
    pub waiting_for: Vec<Wait>,
    /// The age of the oldest send that is not yet stable.
    pub oldest_unstable_ms: u64,
    /// The roster, and any other server that has joined the group.
    pub servers: Vec<ServerInGroup>,
    /// The latest views, oldest first.
    pub recent_views: Vec<ViewChange>,
    /// Its owner, load and size.
    #[serde(default)]
    pub figures: GroupFigures,
}

/// How a group is doing. Ordered from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// It has two primaries, or has had, and they have stopped. An operator must discard one.
    TwoPrimaries,
    /// No server is in a primary view. Sends are refused.
    NoPrimary,
    /// There is a primary, but a member's application refuses to serve.
    Halted,
    /// There is a primary, but a member's application fails some of its requests, or its sends wait for room on disks, or for a second one.
    Failing,
    /// There is a primary, but something else may be serving the same data.
    Contested,
    /// Too few servers answered to tell.
    Unknown,
    /// There is a primary, but its sends are waiting for somebody.
    HeldUp,
    /// A view change is under way.
    Flushing,
    /// Working, but without some of its roster, or with an application or a disk in trouble.
    Degraded,
    /// Working, with all of its roster.
    Ok,
}

/// A view, as an operator reads it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ViewSummary {
    /// The epoch, as logs show it. If a halted application asks the operator to name another, it is that one.
    pub epoch: String,
    /// The view's number in its epoch.
    pub number: u64,
    /// Whether data may have been lost when the epoch began.
    pub origin: Origin,
    /// The members' servers, oldest first.
    pub members: Vec<Name>,
}

/// One server's part in one group, by its own account.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerInGroup {
    /// The server's name.
    pub server: Name,
    /// What it is doing.
    pub role: Role,
    /// Whether it is on the group's roster. If not, it is on its way in or out.
    pub on_roster: bool,
    /// Whether the newest view lists it.
    pub in_view: bool,
    /// What its application says of itself.
    pub app: AppState,
    /// How far behind its application is.
    pub lag_ms: u64,
    /// What the protocol holds there for this group.
    pub memory_bytes: u64,
    /// The last view that its application's state reflects, if it has any state.
    pub state_as_of: Option<String>,
    /// How long ago that state was saved, if it is from a stop and has entered no view since.
    pub saved_age_ms: Option<u64>,
    /// Whether its own file asks for another roster or other settings than the agreed ones.
    pub file_differs: bool,
    /// The group's use of its disk, if it has a log or is loading its state.
    #[serde(default)]
    pub disk: Option<DiskStatus>,
    /// Why it cannot write the group's files to its data directory, if it cannot.
    pub disk_problem: Option<String>,
    /// Whom it says that it is waiting for.
    pub waiting_for: Vec<Wait>,
}

/// A server's [`Phase`] in a group, or the reason why it has none.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Its operator port gave no answer.
    Unreachable,
    /// It is running, but its application has not joined the group.
    NotJoined,
    /// It has joined.
    #[serde(untagged)]
    Joined(Phase),
}

impl GroupOverview {
    /// The format that the group is known to have reached.
    pub fn format(&self) -> viewsync::Format {
        self.agreed.as_ref().map(|it| it.format).unwrap_or_default()
    }

    /// Merges what the servers said of one group.
    pub fn merge(group: &Name, fleet: &Fleet, survey: &Survey) -> GroupOverview {
        let (joined, all): (Vec<_>, Vec<_>) = survey.statuses(group).unzip();

        // A server that has just woken up still believes in an old view, so only the newest counts.
        let live = survey.primaries(group);
        let is_live = |view: &View| live.iter().any(|it| it.id.epoch == view.id.epoch);
        let newest = all.iter().copied().filter_map(own_view).max_by_key(|it| (is_live(it), it.id));
        let is_current = |status: &&GroupStatus| {
            in_primary(status.phase) && own_view(status).map(|v| v.id) == newest.map(|v| v.id)
        };
        let primary: Vec<_> = all.iter().copied().filter(is_current).collect();
        // Whoever is cut off blames everybody else. That is only news if there is no primary.
        let reporters = if primary.is_empty() { &all } else { &primary };

        let agreed = match newest.filter(|_| !primary.is_empty()) {
            Some(view) => Some(view.configuration.clone()),
            None => survey.participants(group).newest_note().map(|note| note.configuration),
        };
        let roster = (agreed.as_ref().map(|it| it.roster.clone()))
            .or_else(|| fleet.configuration(group).map(|it| it.roster))
            .or_else(|| all.first().map(|status| status.roster().to_vec()))
            .unwrap_or_default();
        let members: Vec<Name> =
            newest.iter().flat_map(|view| &view.members).map(|m| m.server.clone()).collect();
        let servers = (roster.iter().chain(joined).collect::<BTreeSet<_>>().into_iter())
            .map(|server| ServerInGroup {
                on_roster: roster.contains(server),
                in_view: members.contains(server),
                ..ServerInGroup::new(server, group, survey, agreed.as_ref())
            })
            .collect();

        // A primary goes on without absent servers: only its own members can hold it up.
        let mut waiting_for = blame(reporters);
        waiting_for.retain(|wait| primary.is_empty() || members.contains(&wait.server));
        let obstacle = match survey.judge(group, fleet, None) {
            Err(obstacle) => Some(obstacle),
            // Retired servers answer here, and the founder may have no reason to ask them.
            Ok(plan) => (survey.status(&plan.founder, group))
                .and_then(|founder| founder.obstacle(|it| survey.answers.contains_key(it))),
        };
        let obstacle = obstacle.filter(|it| primary.is_empty() && it.cause != Cause::Running);
        let obstacle = obstacle.map(|it| with_what_holds_up_force(it, group, fleet, survey));
        // Those who keep an earlier group's state beside a running primary are not a side of a split.
        let choosers = survey.statuses(group).filter(|(_, it)| it.needs == Some(Need::Choice));
        let (leftovers, stopped): (Vec<_>, Vec<_>) = choosers.partition(|(_, it)| {
            primary.first().is_some_and(|primary| primary.identity != it.identity)
                && it.waiting_for.iter().any(|wait| wait.why == Why::Diverged)
        });
        let is_split = live.len() > 1
            || obstacle.as_ref().is_some_and(|it| it.cause == Cause::TwoHistories)
            || !stopped.is_empty()
            || live.iter().any(|view| {
                survey.statuses(group).any(|(server, it)| is_other_side(server, it, view))
            });
        let hung_founder = survey.statuses(group).find(|(_, it)| is_hung_founder(it, newest));

        let mut overview = GroupOverview {
            group: group.clone(),
            health: Health::Ok,
            has_primary: !primary.is_empty(),
            in_file: fleet.group(group).is_some(),
            agreed,
            roster,
            moving: Move::among(&primary),
            remedy: None,
            hung_founder: hung_founder.map(|(server, _)| server.clone()),
            sides: if is_split { Side::all(group, survey) } else { Vec::new() },
            view: newest.map(|view| ViewSummary {
                epoch: view.id.epoch.to_string(),
                number: view.id.number,
                origin: view.origin,
                members: members.clone(),
            }),
            members: match primary.is_empty() {
                true => all.iter().filter(|status| status.phase == Phase::Minority).count(),
                false => members.len(),
            },
            waiting_for: obstacle.as_ref().map_or(waiting_for, |it| it.waiting_for.clone()),
            oldest_unstable_ms: reporters.iter().map(|s| s.oldest_unstable_ms).max().unwrap_or(0),
            servers,
            recent_views: history(&all),
            figures: GroupFigures::of(group, &members, survey),
        };
        survey.clarify(group, &mut overview.waiting_for);
        overview.servers.iter_mut().for_each(|it| survey.clarify(group, &mut it.waiting_for));
        if let Some(server) = overview.hung_founder.clone() {
            overview.waiting_for = vec![Wait { server, why: Why::Lagging }];
        }
        overview.health = if is_split { Health::TwoPrimaries } else { overview.judge(&primary) };
        if let Some((asked, view)) = overview.epoch_asked_for().zip(overview.view.as_mut()) {
            view.epoch = asked;
        }
        // One with an empty disk says the same of its files.
        let has_files = |it: &ServerInGroup| it.state_as_of.is_some() || it.saved_age_ms.is_some();
        let servers = overview.servers.iter_mut().filter(|it| it.in_view || has_files(it));
        let apps = servers.map(|it| (&it.server, &mut it.app));
        only_copy::put_it_first(group, &members, apps.collect());
        overview.remedy = match (&overview.hung_founder, &obstacle) {
            _ if overview.sides.len() > 1 => {
                Some(Remedy::choose_a_side(group, &overview.sides, survey))
            }
            _ if overview.health == Health::Unknown && all.is_empty() => None,
            (Some(founder), _) => Some(Remedy::wake_the_founder(founder)),
            (_, Some(obstacle)) => Some(Remedy::overcome(obstacle, group, fleet, survey)),
            _ if primary.is_empty() => Remedy::name_the_founder(group, fleet, survey)
                .or_else(|| Remedy::hand_out_the_roster(group, &overview.roster, survey))
                .or_else(|| Some(Remedy::mend_links(&overview.waiting_for))),
            _ => Remedy::discard_leftovers(group, leftovers.into_iter().map(|(server, _)| server))
                .or_else(|| Remedy::hand_out_the_roster(group, &overview.roster, survey))
                .or_else(|| Remedy::upgrade(group, survey))
                .or_else(|| Remedy::make_room(group, survey)),
        };
        if is_directory_group(group) && !overview.has_primary {
            overview.remedy = Some(Remedy::replace_the_directory(survey));
        }
        if let Some(remedy) = Remedy::end_contest(group, newest, survey) {
            overview.health = overview.health.min(Health::Contested);
            overview.remedy.get_or_insert(remedy);
        }
        let returned = (survey.statuses(group))
            .filter(|(server, it)| live.iter().any(|view| is_left_behind(server, it, view)));
        let returned = Vec::from_iter(returned.map(|(server, _)| server));
        if !is_split && !returned.is_empty() {
            overview.health = overview.health.min(Health::Contested);
            overview.remedy = Some(Remedy::check_the_gone(&returned, overview.remedy.take()));
        }
        overview
    }

    /// What the application gives as the reason, if it is `halted` or `failing`.
    pub fn app_trouble(&self) -> Option<&str> {
        let members = self.servers.iter().filter(|server| server.in_view);
        let reasons = members.filter_map(|server| match (self.health, &server.app) {
            (Health::Halted, AppState::Halted(reason))
            | (Health::Failing, AppState::Failing(reason)) => Some(reason.as_str()),
            _ => None,
        });
        let epoch = self.view.as_ref().map(|it| &*it.epoch);
        let of_apps = reasons.min_by_key(|it| self.epoch_named_by(it) != epoch);
        let full = "it refuses sends, since its members' disks are full: make room on them";
        of_apps.or(self.lacks_room().then_some(full))
    }

    /// If it is not the view's.
    fn epoch_asked_for(&self) -> Option<String> {
        let own = &self.view.as_ref()?.epoch;
        self.servers.iter().filter(|it| it.in_view).find_map(|server| {
            let AppState::Halted(steps) = &server.app else { return None };
            self.epoch_named_by(steps).filter(|it| it != own).map(String::from)
        })
    }

    /// A cache's steps end with the epoch for its `RESUME`, whose nonce changes at each restore.
    fn epoch_named_by<'a>(&self, steps: &'a str) -> Option<&'a str> {
        let (_, asked) = steps.rsplit_once(" EPOCH ")?;
        let (round, _) = self.view.as_ref()?.epoch.split_once('-')?;
        (asked.split_once('-')?.0 == round).then_some(asked)
    }

    /// Whether too few members have room for the rest to be left out.
    fn lacks_room(&self) -> bool {
        let is_full = |it: &&ServerInGroup| it.in_view && it.disk.is_some_and(|disk| disk.is_full);
        self.has_primary && 2 * self.servers.iter().filter(is_full).count() >= self.members
    }

    fn judge(&self, primary: &[&GroupStatus]) -> Health {
        let roster = || self.servers.iter().filter(|server| server.on_roster);
        // Only the primary's members count, since a server that is out of it may have an old state.
        let serving = roster()
            .filter(|it| it.in_view && matches!(it.role, Role::Joined(phase) if in_primary(phase)));
        let apps: Vec<_> = serving.map(|server| &server.app).collect();
        // A durable founder sends nothing until a second member has joined.
        let is_stranded = primary.iter().flat_map(|it| &it.view).any(View::awaits_second_disk)
            && roster().all(|it| it.in_view || !matches!(it.role, Role::Joined(_)));
        if roster().all(|server| server.role == Role::Unreachable) {
            Health::Unknown
        } else if primary.is_empty() {
            Health::NoPrimary
        } else if apps.iter().any(|app| matches!(app, AppState::Halted(_))) {
            Health::Halted
        } else if apps.iter().any(|app| matches!(app, AppState::Failing(_)))
            || self.lacks_room()
            || is_stranded
        {
            Health::Failing
        } else if !self.waiting_for.is_empty() {
            Health::HeldUp
        } else if primary.iter().any(|status| status.phase == Phase::Flushing) {
            Health::Flushing
        } else if roster().any(|server| !server.in_view || server.disk_problem.is_some())
            || apps.iter().any(|app| matches!(app, AppState::Degraded(_)))
        {
            Health::Degraded
        } else {
            Health::Ok
        }
    }
}

/// A group that lacks only an order waits for whomever that order would, such as those that an old note names.
/// After a stop it also waits for the rest of the fleet.
fn with_what_holds_up_force(
    obstacle: Obstacle,
    group: &Name,
    fleet: &Fleet,
    survey: &Survey,
) -> Obstacle {
    if !obstacle.waiting_for.is_empty() {
        return obstacle;
    }
    match survey.judge(group, fleet, Some(&Order::Force { gone: BTreeSet::new() })) {
        Err(Obstacle { cause: Cause::Absent, waiting_for }) => Obstacle { waiting_for, ..obstacle },
        _ => {
            let silent = |server: &Name| Wait { server: server.clone(), why: Why::Silent };
            let waiting_for = survey.awaited_after_a_stop(group).into_iter().map(silent).collect();
            Obstacle { waiting_for, ..obstacle }
        }
    }
}

/// The view that a server is a member of, as opposed to one that it follows or has left.
fn own_view(status: &GroupStatus) -> Option<&View> {
    status.view.as_ref().filter(|_| in_primary(status.phase) || status.phase == Phase::Minority)
}

/// Whether a false `force` lies between this server's state and a primary, of which it may not have heard.
fn is_other_side(server: &Name, status: &GroupStatus, primary: &View) -> bool {
    // A later epoch may have admitted them, and then forgotten the order.
    let has_replaced_it = |it: &View| it.id > primary.id && it.has_left_behind_members_of(primary);
    // A true order leaves files too.
    is_left_behind(server, status, primary) && status.saved_at_ms.is_none()
        || status.state_as_of.is_some() && status.view.as_ref().is_some_and(has_replaced_it)
}

/// Whether this server has a state that the primary was forced on without.
fn is_left_behind(server: &Name, status: &GroupStatus, primary: &View) -> bool {
    let view = status.view.as_ref();
    // A seeker shows no view, and its state could be one that it has learnt from this very primary.
    let is_known = view.is_some() || status.identity != Some(primary.identity);
    is_known && status.state_as_of.is_some() && primary.has_left_behind(server, view)
}

/// A founder begins alone in its view, so nobody can evict it. It shows as a learner until its
/// application has taken that view.
fn is_hung_founder(status: &GroupStatus, newest: Option<&View>) -> bool {
    let Some((view, me)) = status.view.as_ref().zip(status.me.as_ref()) else { return false };
    view.members == std::slice::from_ref(me)
        && view.configuration.roster.len() > 1
        && newest.is_none_or(|newest| newest.id <= view.id)
        && status.lag_ms >= HUNG_AFTER_MS
}

impl ServerInGroup {
    fn new(
        server: &Name,
        group: &Name,
        survey: &Survey,
        agreed: Option<&Arc<Configuration>>,
    ) -> ServerInGroup {
        let (answer, status) = (survey.answers.get(server), survey.status(server, group));
        // A server with no application has no status of the group, but it has a standing.
        let mut standings = survey.standings.get(group).into_iter().flatten();
        let on_disk = || standings.find(|it| it.server() == server)?.saved_at_ms();
        let saved_at_ms = status.and_then(|it| it.saved_at_ms).or_else(on_disk);
        ServerInGroup {
            server: server.clone(),
            role: match (answer, status) {
                (None, _) => Role::Unreachable,
                (_, None) => Role::NotJoined,
                (_, Some(status)) => Role::Joined(status.phase),
            },
            on_roster: false,
            in_view: false,
            app: answer.and_then(|it| it.app_states.get(group).cloned()).unwrap_or_default(),
            lag_ms: status.map_or(0, |status| status.lag_ms),
            memory_bytes: status.map_or(0, |status| status.memory_bytes),
            state_as_of: status.and_then(|status| status.state_as_of).map(|id| id.to_string()),
            saved_age_ms: saved_at_ms.map(age_ms),
            file_differs: agreed.is_some() && status.is_some_and(|it| it.wanted.as_ref() != agreed),
            disk: answer.and_then(|it| it.disks.get(group).copied()),
            disk_problem: answer.and_then(|it| it.disk_problems.get(group).cloned()),
            waiting_for: status.map_or_else(Vec::new, |status| status.waiting_for.clone()),
        }
    }
}

/// The most widely blamed server comes first. Each has the commonest account of what is wrong with it.
fn blame(reporters: &[&GroupStatus]) -> Vec<Wait> {
    let mut accounts = BTreeMap::<&Name, Vec<Why>>::new();
    for wait in reporters.iter().flat_map(|status| &status.waiting_for) {
        accounts.entry(&wait.server).or_default().push(wait.why);
    }
    let mut accounts: Vec<_> = accounts.into_iter().collect();
    accounts.sort_by_key(|(_, whys)| Reverse(whys.len()));
    let wait = |(server, whys): (&Name, Vec<Why>)| {
        let why = *whys.iter().max_by_key(|why| whys.iter().filter(|w| w == why).count())?;
        Some(Wait { server: server.clone(), why })
    };
    accounts.into_iter().filter_map(wait).collect()
}

/// The most views that a merged history keeps.
const HISTORY: usize = 32;

/// No one server need have seen every view. Each is given its first install and its longest flush,
/// since that is how long the group was held.
fn history(statuses: &[&GroupStatus]) -> Vec<ViewChange> {
    let mut views = BTreeMap::new();
    for change in statuses.iter().flat_map(|status| &status.recent_views) {
        let merged = views.entry(change.id).or_insert_with(|| change.clone());
        merged.age_ms = merged.age_ms.max(change.age_ms);
        merged.flush_micros = merged.flush_micros.max(change.flush_micros);
        if merged.changes.len() < change.changes.len() {
            merged.changes = change.changes.clone();
        }
    }
    let surplus = views.len().saturating_sub(HISTORY);
    views.into_values().skip(surplus).collect()
}
