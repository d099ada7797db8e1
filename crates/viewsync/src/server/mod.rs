//! One process's part in a fleet.

mod copy_file;
mod creation;
mod fences;
mod first_logs;
mod init;
mod kept;
mod moves;
mod orders;
mod past_files;
mod past_rosters;
mod reload;
mod revocations;
mod roll_call;
mod standings;
mod start;
mod state_sizes;
mod warrants;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use tokio::sync::{Notify, watch};
use viewsync_proto::{
    Configuration, GroupConfig, GroupStatus, Name, PeerStatus, Phase, SavedNote, Unsaved,
};

use crate::answer::Answer;
use crate::app_state::AppState;
use crate::channel::{Channel, Inbox};
use crate::config::{Fleet, Plaintext};
use crate::data_dir::{DataDir, DiskStatus};
use crate::error::Error;
use crate::events::Events;
use crate::group::Group;
use crate::net::Network;
use crate::state::{Hold, State};
use crate::tls::Credentials;
pub use copy_file::read_copy;
pub use init::SECOND_LOOK_AFTER;
use past_files::{PastFiles, Summary};
pub use past_rosters::PastRosters;
pub use revocations::read_revocations;
pub use start::ServerBuilder;

/// A running server, which takes part in any number of groups over one connection to each peer.
///
/// Clones share it. It shuts down when they, and every [`Group`] and [`Events`], have been dropped.
#[derive(Clone)]
pub struct Server(Arc<Inner>);

struct Inner {
    name: Name,
    local_addr: SocketAddr,
    hold: Hold,
    fleet: watch::Sender<Arc<Fleet>>,
    /// A copy for the application, which may call this server while it has that borrowed.
    published: watch::Sender<Arc<Fleet>>,
    network: Arc<Network>,
    data_dir: Option<DataDir>,
    started_blank: bool,
    moves: Arc<moves::Moves>,
    past_files: PastFiles,
    fences: fences::FenceFile,
    revocations: Option<revocations::RevocationFile>,
    /// Tells the roll call that a group has been joined, or that the fleet has changed.
    news: Arc<Notify>,
    stopped: Answer<()>,
}

fn check_data_dir(fleet: &Fleet, server: &Name, dir: Option<&DataDir>) -> Result<(), Error> {
    let durable = fleet.groups_of(server).find(|it| it.durable == Some(true) && dir.is_none());
    durable.map_or(Ok(()), |it| Err(Error::NoDataDir(it.name.clone())))
}

/// Everything that one server knows of how its groups are doing.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    /// The cluster's name.
    pub cluster: Name,
    /// The server's name.
    pub server: Name,
    /// Its [`BUILD`](crate::BUILD).
    #[serde(default)]
    pub build: String,
    /// The newest format that its build has.
    #[serde(default)]
    pub newest_format: crate::Format,
    /// Whether it has been told to shut down.
    #[serde(default)]
    pub is_stopping: bool,
    /// Whether it has yet to catch up on its fleet's orders, which takes the whole fleet, or four fifths that have.
    #[serde(default)]
    pub is_new_to_fleet: bool,
    /// The groups that it has joined, by name.
    #[serde(deserialize_with = "sorted")]
    pub groups: Vec<GroupStatus>,
    /// The servers that it shares them with.
    pub peers: Vec<PeerStatus>,
    /// Who may use plain text at its ports, or `None` if it has no TLS.
    pub tls: Option<Plaintext>,
    /// What the application has [reported](Group::report), for each group where it is not just serving.
    #[serde(default)]
    pub app_states: BTreeMap<Name, AppState>,
    /// For each group whose note, move, log or saved state cannot be written to the data directory, why not. It is being retried.
    #[serde(default)]
    pub disk_problems: BTreeMap<Name, String>,
    /// For each group that has a log here, or is loading its state.
    #[serde(default)]
    pub disks: BTreeMap<Name, DiskStatus>,
    /// For each group, the files of its data directory that hold a state which has been set aside.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub set_aside: BTreeMap<Name, Vec<String>>,
    /// The groups whose latest note has yet to reach the disk or, if they are durable, whose latest view and its state have.
    #[serde(default)]
    pub unwritten_notes: BTreeSet<Name>,
    /// What it remembers of each group for which it has no view to show, joined or not.
    #[serde(default)]
    pub notes: BTreeMap<Name, SavedNote>,
    /// The servers that have lately called it, and were not let in.
    #[serde(default)]
    pub turned_away: Vec<Name>,
    /// The servers that say that it is on the agreed roster of a group, although neither its fleet nor
    /// its notes do. It takes no part in that group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missed_by: Vec<Name>,
    /// Those, and any that says so with nothing to bear it out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub claimed_by: Vec<Name>,
    /// The [`Fleet::layout_digest`] of its fleet.
    #[serde(default)]
    pub layout_digest: u32,
    /// Why a list of the groups or rosters that its fleets have had cannot be written to disk, if it cannot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub known_groups_problem: Option<String>,
    /// It differs between servers that have other `app` tables for groups which are their own rivals.
    #[serde(default)]
    pub apps_digest: u32,
    /// It differs between servers with other [`Server::groups_on_deleted_servers`], and is 0 if there are none.
    #[serde(default)]
    pub past_digest: u32,
}

impl ServerStatus {
    /// The group of this name, if the server has joined it.
    pub fn group(&self, name: &str) -> Option<&GroupStatus> {
        let index = self.groups.binary_search_by(|it| str::cmp(&it.group, name)).ok()?;
        Some(&self.groups[index])
    }
}

/// Release 0.3.0 gives them in the order in which it joined them.
fn sorted<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<GroupStatus>, D::Error> {
    let mut groups = Vec::<GroupStatus>::deserialize(deserializer)?;
    groups.sort_by(|one, other| one.group.cmp(&other.group));
    Ok(groups)
}

impl Server {
    /// The groups that this server should take part in: those whose roster lists it, in its fleet
    /// or as last agreed. So a group that a file leaves out by mistake is still here after a restart.
    /// So is any group of which it has a saved state, since the others may need that.
    pub fn groups(&self) -> Vec<Name> {
        self.all_groups()
            .into_iter()
            .filter(|it| !viewsync_directory::is_directory_group(it))
            .collect()
    }

    /// Those, and the groups of the fleet's directory, which are not the application's to join.
    pub fn all_groups(&self) -> Vec<Name> {
        let has_saved =
            |group: &Name| self.0.hold.lock().is_some_and(|it| it.node.has_saved(group));
        let noted = self.notes().into_iter().filter(|(group, note)| {
            note.legible().is_some_and(|it| it.configuration.lists(self.name()) || has_saved(group))
        });
        let mut groups: BTreeSet<Name> = noted.map(|(group, _)| group).collect();
        groups.extend(self.fleet().groups_of(self.name()).map(|spec| spec.name.clone()));
        groups.into_iter().collect()
    }

    /// The newest roster and settings that this server knows a group to have agreed on, or `None` if it
    /// remembers none. An application should act on these, and not on what its own file asks for. A joiner
    /// knows them before it is given any state.
    pub fn agreed(&self, group: &Name) -> Option<Arc<Configuration>> {
        let mut state = self.0.hold.lock()?;
        Some(state.latest_note(group)?.legible()?.configuration.clone())
    }

    /// Changes whenever this server learns of a newer answer to [`Server::agreed`], for any group.
    pub fn watch_agreed(&self) -> watch::Receiver<()> {
        self.0
            .hold
            .lock()
            .map_or_else(|| watch::channel(()).1, |state| state.noted.signal.subscribe())
    }

    /// The newest note of each group that this server remembers.
    pub fn notes(&self) -> BTreeMap<Name, SavedNote> {
        self.0.hold.lock().map_or_else(BTreeMap::new, |state| state.notes.clone())
    }

    /// Call when the fleet has changed, or a note has been deleted.
    fn brief_node(&self, state: &mut State, fleet: &Fleet) {
        let servers = fleet.servers().iter().map(|spec| spec.name.clone());
        state.node.set_fleet(self.0.hold.now(), servers);
        let placed =
            fleet.servers().iter().filter_map(|it| Some((it.name.clone(), it.rack.as_deref()?)));
        state.node.set_zones(viewsync_proto::Zones::new(placed));
        state.node.set_format_of_new_groups(fleet.named_format().unwrap_or(crate::Format::NEWEST));
        let notes = state.notes.clone();
        let named = fleet.groups().iter().map(|spec| &spec.name).chain(notes.keys());
        state.node.know_of(named.collect::<BTreeSet<_>>().into_iter().map(|group| {
            (
                group.clone(),
                fleet.configuration(group),
                notes.get(group).cloned().unwrap_or_default(),
            )
        }));
    }

    /// Starts to take part in one of [`Server::groups`]. The server finds the others, fetches the
    /// state, and joins again whenever it is excluded; [`Events`] tells the story. The events end when
    /// the group has moved to a roster without this server.
    ///
    /// A group that has never run waits for [`Server::init`] or `viewsync init`, unless [`Fleet::auto_init`] is set.
    pub fn join(&self, group: &str) -> Result<(Group, Events), Error> {
        if viewsync_directory::is_directory_group(group) {
            return Err(Error::UnknownGroup(group.to_owned()));
        }
        self.join_any(group)
    }

    /// The same, for any of [`Server::all_groups`]. It is for `viewsync-ops`, which runs the directory.
    pub fn join_any(&self, group: &str) -> Result<(Group, Events), Error> {
        let unknown = || Error::UnknownGroup(group.to_owned());
        let name: Name = group.parse().map_err(|_| unknown())?;
        let budget_bytes = (self.fleet().settings().group_budget_mib as usize) << 20;
        let spill = self.0.data_dir.as_ref().map(|dir| dir.spill(budget_bytes));

        let mut state = self.0.hold.lock().ok_or(Error::Stopped)?;
        // Read under the lock, so that a reload cannot pass this group by.
        let fleet = self.fleet();
        let wanted = fleet.configuration(group);
        let note = state.latest_note(&name).cloned().unwrap_or_default();
        if wanted.is_none() && note.legible().is_none() {
            return Err(unknown());
        }
        let first_start = fleet.first_start(group);
        let config = GroupConfig { name: name.clone(), wanted, note, first_start, spill };
        let (id, signals) = state.join(self.0.hold.now(), config)?;
        if self.0.data_dir.is_some() {
            state.node.allow_newcomers(self.0.hold.now(), id, self.0.moves.allowed(&name));
            state.node.allow_first_log(self.0.hold.now(), id, false);
        }
        self.0.news.notify_one();
        let group = Group::new(self.0.hold.clone(), self.0.name.clone(), id, name, signals);
        Ok((group.clone(), Events::new(group)))
    }

    /// Opens a channel for messages to single servers, which arrive at their channels of the same name.
    /// It takes the place of any that has that name here.
    pub fn channel(&self, name: &str) -> (Channel, Inbox) {
        Channel::open(self.0.hold.clone(), self.0.name.clone(), name)
    }

    /// Where this server would dial that one. It never dials one that a reload has deleted from the
    /// fleet, unless that is still on a roster of one of its groups.
    pub fn address_of(&self, server: &Name) -> Option<String> {
        let is_barred = self.0.hold.lock().is_some_and(|state| state.node.is_barred(server));
        self.0.network.address_of(server).filter(|_| !is_barred)
    }

    /// Gives the `address` of a server that the fleet file lacks, until the next reload. With TLS, whoever
    /// answers there must still have that server's certificate. Beyond 4,096 such servers it does nothing.
    pub fn introduce(&self, server: Name, address: String) {
        self.0.network.introduce(server, address);
    }

    /// This server's name.
    pub fn name(&self) -> &Name {
        &self.0.name
    }

    /// Whether it found no legible note when it started, and so may have been in groups that it knows nothing of.
    pub fn started_blank(&self) -> bool {
        self.0.started_blank
    }

    /// Where it listens for peers.
    pub fn local_addr(&self) -> SocketAddr {
        self.0.local_addr
    }

    /// The fleet, as last loaded.
    pub fn fleet(&self) -> Arc<Fleet> {
        self.0.fleet.borrow().clone()
    }

    /// Changes with each [`Server::reload`], so that the application can join new groups. A reload
    /// does not return while the value is borrowed.
    pub fn watch_fleet(&self) -> watch::Receiver<Arc<Fleet>> {
        self.0.published.subscribe()
    }

    /// This server's certificate, for its other ports. `None` if the fleet does not use TLS.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.0.network.credentials.as_ref()
    }

    /// How each group is doing, and whom it is waiting for.
    pub fn status(&self) -> ServerStatus {
        let is_new_to_fleet = self.0.fences.has_gap();
        let (groups, mut peers, app_states, mut unwritten_notes) =
            self.0.hold.lock().map_or_else(Default::default, |mut state| {
                let now = self.0.hold.now();
                let mut unwritten: BTreeSet<Name> = state.notes_to_write().collect();
                let unsynced =
                    state.joined().into_iter().filter(|it| state.node.is_view_unsynced(it.0));
                unwritten.extend(unsynced.map(|(_, group)| group));
                (state.statuses(now), state.node.peers(now), state.app_states(), unwritten)
            });
        for peer in peers.iter_mut().filter(|peer| !peer.connected) {
            peer.problem = self.0.network.problems.of(&peer.server).or(peer.problem.take());
        }
        let fleet = self.fleet();
        let (cluster, tls) =
            (fleet.cluster().clone(), fleet.tls_dir().map(|_| fleet.allow_plaintext()));
        let mut disk_problems = self.0.hold.lock().map(|it| it.save_problems()).unwrap_or_default();
        disk_problems.extend(self.0.moves.problems());
        disk_problems.extend(self.0.data_dir.iter().flat_map(|dir| dir.notes.problems()));
        disk_problems.extend(self.0.data_dir.iter().flat_map(|dir| dir.stores.problems()));
        if let Some(problem) = self.0.data_dir.as_ref().and_then(DataDir::problem) {
            disk_problems.extend(groups.iter().map(|it| (it.group.clone(), problem.clone())));
        }
        let mut disks = self.0.data_dir.as_ref().map(|it| it.stores.statuses()).unwrap_or_default();
        // A load is given up without a word to the disk if a primary turns up.
        for status in groups.iter().filter(|it| it.phase != Phase::Seeking) {
            disks.entry(status.group.clone()).and_modify(|it| it.load = None);
        }
        unwritten_notes.extend(self.0.data_dir.iter().flat_map(|dir| dir.notes.unwritten()));
        let server = self.0.name.clone();
        let Summary { apps_digest, past_digest, .. } = *self.0.past_files.summary();
        let mut notes = self.notes();
        groups.iter().filter(|it| it.view.is_some()).for_each(|it| _ = notes.remove(&it.group));
        ServerStatus {
            is_new_to_fleet,
            cluster,
            server,
            build: crate::BUILD.to_owned(),
            newest_format: crate::Format::NEWEST,
            is_stopping: self.is_shutting_down(),
            groups,
            peers,
            tls,
            app_states,
            disk_problems,
            disks,
            set_aside: self.0.data_dir.as_ref().map(DataDir::set_aside).unwrap_or_default(),
            unwritten_notes,
            notes,
            turned_away: self.turned_away(),
            missed_by: self.missed_by(),
            claimed_by: self.claimed_by(),
            layout_digest: fleet.layout_digest(),
            known_groups_problem: self.0.past_files.problem().or_else(|| self.0.fences.problem()),
            apps_digest,
            past_digest,
        }
    }

    /// The groups of [`Server::status`], but not all as of one moment. So it holds up none of them for long, however
    /// many there are.
    pub fn sample_groups(&self) -> Vec<GroupStatus> {
        let joined = self.0.hold.lock().map(|state| state.joined()).unwrap_or_default();
        joined.iter().filter_map(|(_, group)| self.status_of(group)).collect()
    }

    fn status_of(&self, group: &str) -> Option<GroupStatus> {
        self.0.hold.lock()?.status_of(self.0.hold.now(), group)
    }

    fn missed_by(&self) -> Vec<Name> {
        self.0.hold.lock().map_or_else(Vec::new, |state| state.node.missed_by(self.0.hold.now()))
    }

    fn claimed_by(&self) -> Vec<Name> {
        self.0.hold.lock().map_or_else(Vec::new, |state| state.node.claimed_by(self.0.hold.now()))
    }

    fn turned_away(&self) -> Vec<Name> {
        self.0.hold.lock().map_or_else(Vec::new, |state| state.node.turned_away(self.0.hold.now()))
    }

    /// [Leaves](Group::leave) every group, which saves its state, and then closes the server's sockets.
    /// Keep reading each group's [`Events`] meanwhile, and look at [`Server::unsaved`] afterwards.
    pub async fn shutdown(&self) {
        if let Some(mut state) = self.0.hold.lock() {
            state.close(self.0.hold.now());
        }
        self.0.stopped.clone().await;
    }

    /// The groups that this server has left without saving the state that it held, and has not joined
    /// since. To such a group, that was a crash.
    pub fn unsaved(&self) -> BTreeMap<Name, Unsaved> {
        self.0.hold.unsaved()
    }

    /// Whether the server has stopped for good: it has shut down, or has panicked and can no longer be
    /// trusted. To its peers that is a crash, and only a new server can take its place.
    pub fn has_stopped(&self) -> bool {
        self.0.hold.lock().is_none()
    }

    /// Whether [`Server::shutdown`] has been called. If a group's events end although it has not, and
    /// the application has not left, then the server was taken off the roster. It may be back on it already.
    pub fn is_shutting_down(&self) -> bool {
        self.0.hold.lock().is_none_or(|state| state.is_closing())
    }
}

impl fmt::Debug for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Server").field("name", &self.0.name).finish_non_exhaustive()
    }
}
