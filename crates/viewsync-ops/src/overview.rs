//! The fleet at a glance: what many servers said, merged into one account of each group.
//!
//! The fleet file says only whom to ask. A group's roster is the one that it has agreed on.

mod concerns;
mod figures;
mod group;
mod moves;
mod only_copy;
mod remedy;
mod sides;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use viewsync::{Fleet, Format, Name, Plaintext, ServerStatus};

pub use self::concerns::{Concern, RENEW_WITHIN_DAYS};
pub use self::figures::{GroupFigures, ServerFigures, Traffic};
pub use self::group::{GroupOverview, Health, Role, ServerInGroup, ViewSummary};
pub use self::moves::{Move, differences};
pub use self::remedy::Remedy;
pub use self::sides::Side;
use crate::survey::Survey;

/// A path that loses this much is named.
const NOTABLE_LOSS_PERCENT: u8 = 4;

/// Every group that was asked about, worst first.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Overview {
    /// The cluster's name.
    pub cluster: Name,
    /// How many servers there are, in the file or on a group's roster.
    pub servers: usize,
    /// Those that gave no answer, and why.
    pub unreachable: BTreeMap<Name, String>,
    /// The racks or zones none of whose servers answered, with those servers.
    #[serde(default)]
    pub down_racks: BTreeMap<String, Vec<Name>>,
    /// For each server, the peers that it cannot talk to directly, and why.
    pub peer_problems: BTreeMap<Name, BTreeMap<Name, String>>,
    /// For each server, the peers that are up, but that its application's messages do not reach.
    #[serde(default)]
    pub failing_paths: BTreeMap<Name, BTreeSet<Name>>,
    /// For each server that is less protected than `[tls]` suggests, what it allows, and for each that
    /// cannot write its list of known groups, why not.
    pub warnings: BTreeMap<Name, String>,
    /// The names under which some server has seen two processes running at once.
    pub duplicated: BTreeSet<Name>,
    /// The groups, worst first and then by name.
    pub groups: Vec<GroupOverview>,
    /// What else is hurting clients, or soon will. It has no bearing on [`Overview::is_well`].
    #[serde(default)]
    pub concerns: Vec<Concern>,
    /// What clients have lately asked of all servers, if their program counts that.
    #[serde(default)]
    pub traffic: Option<Traffic>,
    /// Each server of the file or, if only some groups were asked about, of those.
    #[serde(default)]
    pub by_server: Vec<ServerFigures>,
    /// The newest format that every server has, if some group has yet to take it up.
    #[serde(default)]
    pub unused_format: Option<Format>,
}

impl Overview {
    /// Of every group that is in the fleet, or that a server runs although the fleet leaves it out.
    pub fn of(fleet: &Fleet, survey: &Survey) -> Overview {
        let mut names = survey.groups();
        names.extend(fleet.groups().iter().map(|spec| &spec.name));
        Overview::merge(fleet, survey, names).with_servers(fleet, survey, |_| true)
    }

    /// Whether every group serves, and every path that is needed works. If not, `viewsync status` fails.
    pub fn is_well(&self) -> bool {
        self.is_well_but_for_paths() && self.failing_paths.is_empty()
    }

    /// The same, whatever [`Overview::failing_paths`] has.
    pub fn is_well_but_for_paths(&self) -> bool {
        let serves = |group: &GroupOverview| {
            group.has_primary && group.health > Health::Contested && group.hung_founder.is_none()
        };
        self.groups.iter().all(serves) && self.duplicated.is_empty()
    }

    /// Of these groups alone.
    pub fn of_groups<'a>(
        fleet: &Fleet,
        survey: &Survey,
        names: impl IntoIterator<Item = &'a Name>,
    ) -> Overview {
        let overview = Overview::merge(fleet, survey, names);
        let servers = overview.groups.iter().flat_map(|it| &it.servers);
        let servers: BTreeSet<_> = servers.map(|it| it.server.clone()).collect();
        overview.with_servers(fleet, survey, |it| servers.contains(it))
    }

    fn with_servers(
        self,
        fleet: &Fleet,
        survey: &Survey,
        is_wanted: impl Fn(&Name) -> bool,
    ) -> Overview {
        let specs = || fleet.servers().iter().filter(|it| is_wanted(&it.name));
        let names = Vec::from_iter(specs().map(|it| &it.name));
        Overview {
            concerns: Concern::all(fleet, survey, &self.groups, &names),
            by_server: specs().map(|it| ServerFigures::of(it, survey)).collect(),
            ..self
        }
    }

    fn merge<'a>(
        fleet: &Fleet,
        survey: &Survey,
        names: impl IntoIterator<Item = &'a Name>,
    ) -> Overview {
        let merge = |group| GroupOverview::merge(group, fleet, survey);
        let mut groups: Vec<_> = names.into_iter().map(merge).collect();
        groups.sort_by(|a, b| (a.health, &a.group).cmp(&(b.health, &b.group)));

        let mut unreachable = survey.unreachable.clone();
        let unlisted =
            groups.iter().flat_map(|it| &it.roster).filter(|it| fleet.server(it).is_none());
        unreachable
            .extend(unlisted.map(|it| (it.clone(), "not under [servers] in this file".into())));

        let (mut peer_problems, mut warnings) = (BTreeMap::new(), BTreeMap::new());
        for (server, status) in &survey.answers {
            let problem_of = |peer: &viewsync::PeerStatus| {
                let relayed =
                    peer.via.as_ref().map(|via| format!("dead or slow, relayed by {via}"));
                let lossy =
                    (peer.connected && peer.loss_percent >= NOTABLE_LOSS_PERCENT).then(|| {
                        match &peer.via {
                            None => format!("loses {}% of its packets", peer.loss_percent),
                            Some(via) => format!(
                                "loses {}% of its packets, relayed by {via}",
                                peer.loss_percent
                            ),
                        }
                    });
                let blocked = (peer.connected && peer.transport == viewsync::Transport::UdpBlocked)
                    .then(|| "loses packets, and UDP is blocked, so it uses TCP alone".to_owned());
                let unconnected = peer.problem.clone().filter(|_| !peer.connected);
                Some((
                    peer.server.clone(),
                    lossy
                        .or(relayed)
                        .or(unconnected)
                        .or(peer.slow.map(|it| it.to_string()))
                        .or(blocked)?,
                ))
            };
            let problems: BTreeMap<_, _> = status.peers.iter().filter_map(problem_of).collect();
            peer_problems.extend((!problems.is_empty()).then(|| (server.clone(), problems)));
            let own = [tls_warning(fleet, status), status.known_groups_problem.as_deref()];
            let own = Vec::from_iter(own.into_iter().flatten());
            warnings.extend((!own.is_empty()).then(|| (server.clone(), own.join("; "))));
        }
        let common = survey.answers.values().map(|it| it.newest_format).min();
        let in_use = groups.iter().filter_map(|it| Some(it.agreed.as_ref()?.format)).min();
        let unused_format =
            common.filter(|_| unreachable.is_empty() && in_use.is_some() && in_use < common);
        let peers = survey.answers.values().flat_map(|status| &status.peers);
        Overview {
            cluster: fleet.cluster().clone(),
            servers: survey.answers.len() + unreachable.len(),
            unreachable,
            down_racks: crate::racks::down_racks(fleet, |it| survey.answers.contains_key(it)),
            peer_problems,
            failing_paths: failing_paths(survey),
            warnings,
            duplicated: peers.filter(|it| it.duplicated).map(|it| it.server.clone()).collect(),
            groups,
            concerns: Vec::new(),
            traffic: Traffic::at(survey.vitals.values()),
            by_server: Vec::new(),
            unused_format,
        }
    }
}

/// A failing path to a server that is down is no news.
fn failing_paths(survey: &Survey) -> BTreeMap<Name, BTreeSet<Name>> {
    let mut paths = BTreeMap::<_, BTreeSet<_>>::new();
    for (server, status) in &survey.answers {
        let failing = status.peers.iter().filter(|peer| peer.undeliverable);
        for peer in failing.filter(|peer| survey.answers.contains_key(&peer.server)) {
            paths.entry(server.clone()).or_default().insert(peer.server.clone());
        }
    }
    paths
}

fn tls_warning(fleet: &Fleet, status: &ServerStatus) -> Option<&'static str> {
    match status.tls {
        None => fleet.tls_dir().map(|_| "running without TLS until restarted"),
        Some(Plaintext::Everyone) => Some(
            "plain text is allowed from everyone: once every server has TLS, remove \
             `tls.allow_plaintext` and restart each again",
        ),
        Some(Plaintext::Clients | Plaintext::Loopback) => None,
    }
}

#[cfg(test)]
mod tests;
