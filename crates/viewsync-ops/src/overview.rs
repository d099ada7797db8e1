//! The fleet at a glance: what many servers said, merged into one account of each group.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use viewsync::{AppState, GroupStatus, Name, Origin, Phase, View, ViewChange, Wait, Why};

/// Every group that was asked about, worst first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Overview {
    /// The cluster's name.
    pub cluster: Name,
    /// How many servers were asked.
    pub servers: usize,
    /// Those that gave no answer, and why.
    pub unreachable: BTreeMap<Name, String>,
    /// For each server, the peers that it cannot talk to, and why.
    pub peer_problems: BTreeMap<Name, BTreeMap<Name, String>>,
    /// For each server that is less protected than `[tls]` suggests, what it allows.
    pub warnings: BTreeMap<Name, String>,
    /// The names under which some server has seen two processes running at once.
    pub duplicated: BTreeSet<Name>,
    /// The groups, worst first and then by name.
    pub groups: Vec<GroupOverview>,
}

/// One group, from the answers of the servers on its roster.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupOverview {
    /// The group's name.
    pub group: Name,
    /// How it is doing, in a word.
    pub health: Health,
    /// Whether a member of the newest view says that it can reach a majority.
    pub has_primary: bool,
    /// The newest view that any server is a member of.
    pub view: Option<ViewSummary>,
    /// The size of the primary view or, if there is no primary, how many still answer as members.
    pub members: usize,
    /// Who is holding the group up, most widely blamed first.
    pub waiting_for: Vec<Blame>,
    /// The age of the oldest send that is not yet stable.
    pub oldest_unstable_ms: u64,
    /// The roster, and any member that has been taken off it but has not left.
    pub servers: Vec<ServerInGroup>,
    /// The latest views, oldest first.
    pub recent_views: Vec<ViewChange>,
}

/// How a group is doing. Ordered from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    /// No server is in a primary view. Sends are refused.
    NoPrimary,
    /// There is a primary, but a member's application refuses to serve.
    Halted,
    /// Too few servers answered to tell.
    Unknown,
    /// There is a primary, but its sends are waiting for somebody.
    HeldUp,
    /// A view change is under way.
    Flushing,
    /// Working, but without some of its roster, or with an application that reports trouble.
    Degraded,
    /// Working, with all of its roster.
    Ok,
}

/// A view, as an operator reads it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ViewSummary {
    /// The epoch, as logs show it.
    pub epoch: String,
    /// The view's number in its epoch.
    pub number: u64,
    /// Whether data may have been lost when the epoch began.
    pub origin: Origin,
    /// The members' servers, oldest first.
    pub members: Vec<Name>,
}

/// A server that others are waiting for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blame {
    /// Which one.
    pub server: Name,
    /// What is wrong with it, by the commonest account.
    pub why: Why,
    /// How many servers are waiting for it.
    pub reported_by: usize,
}

/// One server's part in one group, by its own account.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerInGroup {
    /// The server's name.
    pub server: Name,
    /// What it is doing.
    pub role: Role,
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
    /// Whether it is running with another roster than the one in the fleet file.
    pub roster_differs: bool,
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

/// What each server that answered said of its groups.
pub(crate) type Answers = BTreeMap<Name, Vec<GroupStatus>>;

/// Whether a server in this phase has its state and takes sends.
pub(crate) fn in_primary(phase: Phase) -> bool {
    matches!(phase, Phase::Primary | Phase::Flushing)
}

/// The view that a server is a member of, as opposed to one that it follows or has left.
fn own_view(status: &GroupStatus) -> Option<&View> {
    status.view.as_ref().filter(|_| in_primary(status.phase) || status.phase == Phase::Minority)
}

impl GroupOverview {
    pub(crate) fn merge(group: &Name, roster: &[Name], answers: &Answers) -> GroupOverview {
        let status_at = |server| answers.get(server)?.iter().find(|status| status.group == *group);
        let all: Vec<_> = answers.keys().filter_map(status_at).collect();

        // A server that has just woken up still believes in an old view, so only the newest counts.
        let newest = all.iter().copied().filter_map(own_view).max_by_key(|view| view.id);
        let is_current = |status: &&GroupStatus| {
            in_primary(status.phase) && own_view(status).map(|v| v.id) == newest.map(|v| v.id)
        };
        let primary: Vec<_> = all.iter().copied().filter(is_current).collect();
        // Whoever is cut off blames everybody else. That is only news if there is no primary.
        let witnesses = if primary.is_empty() { &all } else { &primary };

        let members: Vec<Name> =
            newest.iter().flat_map(|view| &view.members).map(|m| m.server.clone()).collect();
        let off_roster = members.iter().filter(|server| !roster.contains(server));
        let servers: Vec<_> = (roster.iter().chain(off_roster))
            .map(|server| {
                let status = answers.get(server).map(|_| status_at(server));
                ServerInGroup::new(server, status, members.contains(server), roster)
            })
            .collect();

        // A primary goes on without absent servers: only its own members can hold it up.
        let mut waiting_for = blame(witnesses);
        waiting_for.retain(|blame| primary.is_empty() || members.contains(&blame.server));

        let health = if all.is_empty() && servers.iter().all(|s| s.role == Role::Unreachable) {
            Health::Unknown
        } else if primary.is_empty() {
            Health::NoPrimary
        } else if !waiting_for.is_empty() {
            Health::HeldUp
        } else if primary.iter().any(|status| status.phase == Phase::Flushing) {
            Health::Flushing
        } else if servers.iter().any(|server| !server.in_view) {
            Health::Degraded
        } else {
            Health::Ok
        };
        GroupOverview {
            group: group.clone(),
            health,
            has_primary: !primary.is_empty(),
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
            waiting_for,
            oldest_unstable_ms: witnesses.iter().map(|s| s.oldest_unstable_ms).max().unwrap_or(0),
            servers,
            recent_views: history(&all),
        }
    }

    /// Adds what each server's application has reported for this group. Only the primary's members
    /// affect its health, since a server that is out of it may have an old state.
    pub(crate) fn add_app_states(&mut self, at: impl Fn(&Name) -> Option<AppState>) {
        for server in &mut self.servers {
            server.app = at(&server.server).unwrap_or_default();
            if server.in_view && matches!(server.role, Role::Joined(phase) if in_primary(phase)) {
                self.health = self.health.min(match server.app {
                    AppState::Serving => Health::Ok,
                    AppState::Degraded(_) => Health::Degraded,
                    AppState::Halted(_) => Health::Halted,
                });
            }
        }
    }
}

impl ServerInGroup {
    /// `answer` is `None` if the server gave none, and `Some(None)` if it has not joined the group.
    fn new(
        server: &Name,
        answer: Option<Option<&GroupStatus>>,
        in_view: bool,
        roster: &[Name],
    ) -> ServerInGroup {
        let status = answer.flatten();
        ServerInGroup {
            server: server.clone(),
            role: match answer {
                None => Role::Unreachable,
                Some(None) => Role::NotJoined,
                Some(Some(status)) => Role::Joined(status.phase),
            },
            in_view,
            app: AppState::Serving,
            lag_ms: status.map_or(0, |status| status.lag_ms),
            memory_bytes: status.map_or(0, |status| status.memory_bytes),
            state_as_of: status.and_then(|status| status.state_as_of).map(|id| id.to_string()),
            roster_differs: status.is_some_and(|status| {
                status.roster().len() != roster.len()
                    || !status.roster().iter().all(|listed| roster.contains(listed))
            }),
            waiting_for: status.map_or_else(Vec::new, |status| status.waiting_for.clone()),
        }
    }
}

fn blame(witnesses: &[&GroupStatus]) -> Vec<Blame> {
    let mut accounts = BTreeMap::<&Name, Vec<Why>>::new();
    for wait in witnesses.iter().flat_map(|status| &status.waiting_for) {
        accounts.entry(&wait.server).or_default().push(wait.why);
    }
    let mut blamed: Vec<_> = (accounts.into_iter())
        .filter_map(|(server, whys)| {
            let why = *whys.iter().max_by_key(|why| whys.iter().filter(|w| w == why).count())?;
            Some(Blame { server: server.clone(), why, reported_by: whys.len() })
        })
        .collect();
    blamed.sort_by_key(|blame| Reverse(blame.reported_by));
    blamed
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

#[cfg(test)]
mod tests;
