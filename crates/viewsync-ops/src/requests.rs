//! The bodies of requests to the operator port, and of its answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use viewsync::{Configuration, Fleet, Name, PastRosters, Plan, Server, ServerStatus, Standing};

use crate::application::Application;
use crate::census::Census;
use crate::vitals::Vitals;

/// The answer to `GET /status`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    #[serde(flatten)]
    pub status: ServerStatus,
    #[serde(default)]
    pub vitals: Vitals,
}

/// The answer to a [`DryRun`]. That of a whole file has the configuration of every group in it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Verdict {
    #[serde(flatten)]
    pub preview: Preview,
    /// It is the same for servers that run one program with one fleet, whose applications judge alike.
    pub kind: String,
    /// The groups that this server knows, or would be in.
    pub own_groups: Vec<Name>,
}

/// A plan for a new epoch, on its way to its founder.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Founding {
    pub group: Name,
    pub plan: Plan,
}

/// The groups in which a server is asked where it stands.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Inquiry {
    pub groups: Vec<Name>,
    /// Whether to leave out those that it has no trace of, which in a large fleet is nearly all.
    #[serde(default)]
    pub only_with_trace: bool,
}

impl Inquiry {
    pub fn put_to(&self, server: &Server) -> Result<BTreeMap<Name, Standing>, viewsync::Error> {
        let mut standings = BTreeMap::new();
        for group in &self.groups {
            let standing = server.standing(group)?;
            if standing.has_trace() || !self.only_with_trace {
                standings.insert(group.clone(), standing);
            }
        }
        Ok(standings)
    }
}

/// A group that a server is asked to look for in its earlier files.
#[derive(Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Sought {
    Named(Name),
    /// Likewise, and any other that had some of this configuration's data.
    Described(Name, Arc<Configuration>),
}

/// The server of this process, which can be asked without a request.
#[derive(Clone, Copy)]
pub(crate) struct Own<'a> {
    pub server: &'a Server,
    pub application: &'a dyn Application,
}

impl Own<'_> {
    /// What its present file says is left out, if the caller knows the servers of the layout with this digest.
    pub fn past_rosters(
        self,
        sought: &[Sought],
        known: Option<u32>,
    ) -> BTreeMap<Name, PastRosters> {
        let names = sought.iter().map(|(Sought::Named(it) | Sought::Described(it, _))| it.clone());
        let mut found = self.server.past_rosters(&Vec::from_iter(names));
        let fleet = self.server.fleet();
        if known == Some(fleet.layout_digest()) {
            found.retain(|group, rosters| rosters.tell_more_than(&fleet, group));
        }
        let described = sought.iter().filter_map(|it| match it {
            Sought::Named(_) => None,
            Sought::Described(group, configuration) => Some((group, &**configuration)),
        });
        let (groups, described): (Vec<_>, Vec<_>) = described.unzip();
        let former = self.server.groups_on_deleted_servers();
        for (new, rival) in self.application.rival_pairs(&described, &former) {
            found.entry(groups[new].clone()).or_default().add(&former[rival].roster);
        }
        found
    }
}

/// The servers in a server's file, and each group's roster there.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Layout {
    #[serde(default)]
    pub digest: u32,
    pub servers: Vec<Name>,
    pub rosters: BTreeMap<Name, Vec<Name>>,
}

impl Layout {
    pub fn of(fleet: &Fleet) -> Layout {
        Layout {
            digest: fleet.layout_digest(),
            servers: fleet.servers().iter().map(|spec| spec.name.clone()).collect(),
            rosters: fleet.groups().iter().map(|it| (it.name.clone(), it.roster.clone())).collect(),
        }
    }
}

/// The group to remove.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Removal {
    pub group: Name,
}

/// The text of a fleet file, for a server to judge without taking it up.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DryRun {
    pub fleet: String,
    /// Without it the server judges by its own groups alone.
    pub census: Option<Census>,
}

/// What a server would make of a fleet file that its application does not refuse.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Preview {
    /// Why the server itself would refuse to reload it, if it would.
    pub refusal: Option<String>,
    /// What it would ask of each group that it knows or would be in, with whatever its
    /// application adds.
    pub configurations: BTreeMap<Name, Configuration>,
    /// The groups that its application would not let an operator start, and why. Of many servers with the
    /// same program and file, only the first few say.
    pub start_vetoes: BTreeMap<Name, String>,
}
