//! The simulated fleet: what it consists of, and what can be seen of it from outside.

mod backups;
mod cache;
mod controls;
mod datagrams;
mod driver;
mod files;
mod founding;
mod logs;
mod majority;
mod moves;
mod orders;
mod reasons;
mod roll_call;
mod splices;
mod stops;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use viewsync_proto::{Action, ConnectionId, Epoch, GroupStatus, Name, Node, Outcome, Time, View};

use self::backups::{Backup, Rollback};
use self::files::Records;
use self::founding::Participants;
use self::majority::MajorityWatch;
use self::splices::Splices;
use self::stops::Stopping;
use crate::agenda::{Agenda, Micros};
use crate::app::App;
use crate::cache::{CacheServer, Directory, History};
use crate::dice::Dice;
use crate::drive::Drive;
use crate::layout::{Layout, Load};
use crate::marks::{self, Mark, Verbosity};
use crate::network::{Host, Network, Path, Socket};
use crate::oracle::Oracle;
use crate::state::MessageId;

/// A fleet of servers that run the real protocol, the network between them, and the oracles that
/// watch. Whatever moves it on returns the first broken promise.
pub struct World {
    layout: Layout,
    dice: Dice,
    disk_dice: Dice,
    agenda: Agenda<Task>,
    network: Network,
    servers: Vec<Server>,
    oracles: Vec<Oracle>,
    cache_history: History,
    directory: Directory,
    /// The directory begins and cancels moves by itself.
    is_restless: bool,
    /// By socket: what its process knows of it.
    handles: Vec<Option<Handle>>,
    splices: Splices,
    load: Option<Load>,
    /// Tells the current load's bursts from those of an earlier one.
    load_number: u64,
    /// Whether datagrams have faults of their own, beside those of their paths.
    pub(crate) spoils_udp: bool,
    unreported: VecDeque<(usize, Mark)>,
    reached: BTreeMap<Mark, u64>,
    /// By founder's ballot and group: what those who answered it knew.
    participants: BTreeMap<(String, usize), Participants>,
    steps: u64,
    changes: u64,
}

enum Task {
    Turn {
        server: usize,
    },
    Datagram {
        socket: Socket,
        bytes: Vec<u8>,
    },
    Timer {
        server: usize,
    },
    /// Its applications have a question before its protocol has caught up with the world.
    Wake {
        server: usize,
    },
    Work {
        server: usize,
        group: usize,
    },
    Drive {
        server: usize,
        group: usize,
    },
    Sync {
        server: usize,
        group: usize,
    },
    Burst {
        group: usize,
        load_number: u64,
    },
    Direct,
    AskWhy {
        group: usize,
        since: Micros,
    },
}

struct Server {
    pub name: Name,
    pub process: Option<Process>,
    pub slots: Vec<MemberSlot>,
    /// Its protocol has installed a view that the oracles have not been shown.
    pub has_installed: bool,
    /// Its disk has at some time been unable to hold a snapshot.
    pub has_held_in_memory: bool,
    pub majority: MajorityWatch,
    /// How far ahead its wall clock will be when it next starts, in microseconds.
    pub clock_error: i64,
    /// The least that an append to one of its logs takes.
    pub sync_takes: Micros,
    /// The same for a request on a checkpoint or a saved file.
    pub write_takes: Micros,
    /// The orders that it has recorded on its disk.
    pub fences: viewsync_proto::Fences,
    /// The simulator's own account of those: a group, a mark, and a server that was passed over.
    pub passed_over: BTreeSet<(usize, u64, usize)>,
}

/// What outlives a server's processes, for one group.
struct MemberSlot {
    pub records: Records,
    pub drive: Drive,
    /// When the drive takes its next step.
    pub drive_at: Option<Micros>,
    /// Whether its log has a step on the agenda.
    pub is_syncing: bool,
    /// Oldest first.
    pub backups: Vec<Backup>,
    pub rollback: Option<Rollback>,
    /// Whether the server means to be in the group.
    pub wanted: bool,
    /// How long its application takes over an event; 0 if it is prompt.
    pub pace: Micros,
    /// When its application next works.
    pub work_at: Option<Micros>,
}

impl MemberSlot {
    fn new(group: usize, records: Records) -> MemberSlot {
        let (drive_at, backups, rollback, wanted, pace, work_at) = Default::default();
        let drive = Drive::new(&group_name(group));
        MemberSlot {
            records,
            drive,
            drive_at,
            is_syncing: false,
            backups,
            rollback,
            wanted,
            pace,
            work_at,
        }
    }
}

struct Process {
    pub node: Node,
    pub stopping: Option<Stopping>,
    /// How far its clock is from the world's.
    pub clock_offset: i64,
    /// When it was paused, if its clock stopped with it.
    pub frozen_at: Option<Micros>,
    pub apps: Vec<Option<App>>,
    pub cache: Option<Box<CacheServer>>,
    pub sockets: BTreeMap<ConnectionId, Socket>,
    /// For each group in which it holds an order, the servers that the order names as gone.
    pub orders: BTreeMap<usize, BTreeSet<Name>>,
    pub started_at: Micros,
    /// Actions that were taken from the node between two turns.
    pub put_off: VecDeque<Action>,
    pub turn_due: bool,
    pub timer_at: Micros,
    /// Turns in a row that ended with a deadline already past.
    pub spins: u32,
}

struct Handle {
    pub connection: ConnectionId,
    /// The protocol has announced something to transmit.
    pub wanted: bool,
    pub unwritten: VecDeque<Bytes>,
    pub udp: Option<datagrams::Udp>,
}

impl Process {
    pub fn clock(&self, now: Micros) -> Time {
        Time::from_micros(self.frozen_at.unwrap_or(now).saturating_add_signed(self.clock_offset))
    }
}

fn name(text: &str) -> Name {
    text.parse().expect("the simulator makes up only valid names")
}

fn group_name(group: usize) -> Name {
    name(&format!("g{group}"))
}

impl World {
    /// A world in which no server has been started.
    pub fn new(layout: Layout, seed: u64, verbosity: Verbosity) -> World {
        marks::listen(verbosity);
        let mut dice = Dice::new(seed);
        let server = |index| {
            let names =
                |roster: &[usize]| roster.iter().map(|it| name(&marks::server_name(*it))).collect();
            let files =
                (0..layout.groups.len()).map(|group| Records::new(layout.file(group, names)));
            Server {
                name: name(&marks::server_name(index)),
                process: None,
                has_installed: false,
                has_held_in_memory: false,
                clock_error: 0,
                sync_takes: 0,
                write_takes: 0,
                fences: Default::default(),
                passed_over: BTreeSet::new(),
                majority: MajorityWatch::default(),
                slots: files.enumerate().map(|(group, it)| MemberSlot::new(group, it)).collect(),
            }
        };
        let mut agenda = Agenda::new();
        (0..layout.groups.len()).for_each(|group| agenda.at(0, Task::AskWhy { group, since: 0 }));
        if layout.moves {
            agenda.at(0, Task::Direct);
        }
        World {
            agenda,
            network: Network::new(layout.servers.len(), layout.wiring, dice.fork()),
            servers: (0..layout.servers.len()).map(server).collect(),
            oracles: layout.groups.iter().map(|_| Oracle::new(layout.starts_by_itself)).collect(),
            cache_history: History::default(),
            directory: Directory::new([0, 1].map(group_name), layout.has_seats_apart),
            is_restless: false,
            handles: Vec::new(),
            splices: Splices::default(),
            load: None,
            load_number: 0,
            spoils_udp: true,
            unreported: VecDeque::new(),
            reached: BTreeMap::new(),
            participants: BTreeMap::new(),
            steps: 0,
            changes: 0,
            layout,
            dice,
            disk_dice: Dice::new(!seed),
        }
    }

    /// The simulated time.
    pub fn now(&self) -> Micros {
        self.agenda.now()
    }

    /// What it was made from.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The indices of all servers.
    pub fn servers(&self) -> std::ops::Range<usize> {
        0..self.servers.len()
    }

    /// The indices of all groups.
    pub fn groups(&self) -> std::ops::Range<usize> {
        0..self.oracles.len()
    }

    /// Every pair of a server and a group.
    pub(crate) fn slots(&self) -> impl Iterator<Item = (usize, usize)> + use<> {
        let groups = self.groups();
        self.servers().flat_map(move |server| groups.clone().map(move |group| (server, group)))
    }

    /// The index of the server with this name.
    pub fn server_named(&self, name: &Name) -> usize {
        let found = self.servers.iter().position(|server| server.name == *name);
        found.expect("the protocol knows only the names that it was given")
    }

    fn group_named(&self, name: &Name) -> usize {
        self.groups().find(|it| group_name(*it) == *name).expect("it was joined")
    }

    /// The servers of a view's members, by rank.
    pub fn servers_of(&self, view: &View) -> Vec<usize> {
        view.members.iter().map(|member| self.server_named(&member.server)).collect()
    }

    /// Whether the server has a process, paused or not.
    pub fn is_alive(&self, server: usize) -> bool {
        self.servers[server].process.is_some()
    }

    /// Whether the server has a process that is not paused.
    pub fn is_running(&self, server: usize) -> bool {
        self.network.host(server) == Host::Running
    }

    /// What a living server says of its connections.
    pub fn peers(&self, server: usize) -> Vec<viewsync_proto::PeerStatus> {
        let process = self.servers[server].process.as_ref();
        process.map_or(Vec::new(), |it| it.node.peers(it.clock(self.now())))
    }

    /// How long the server's application takes over an event; 0 if it is prompt.
    pub fn pace(&self, server: usize, group: usize) -> Micros {
        self.servers[server].slots[group].pace
    }

    /// The state of the network from one server to another.
    pub fn path(&self, from: usize, to: usize) -> Path {
        self.network.path(from, to)
    }

    /// What one server's kernel has sent to another since the run began.
    pub fn tcp_counts(&self, from: usize, to: usize) -> crate::TcpCounts {
        self.network.tcp_counts_between(from, to)
    }

    /// A server's application, unless it is dead or has left the group.
    pub fn app(&self, server: usize, group: usize) -> Option<&App> {
        self.servers[server].process.as_ref()?.apps[group].as_ref()
    }

    /// What the server's protocol would tell an operator.
    pub fn status(&mut self, server: usize, group: usize) -> Option<GroupStatus> {
        let process = self.servers[server].process.as_mut()?;
        let clock = process.clock(self.agenda.now());
        process.apps[group].as_ref()?.status(&mut process.node, clock)
    }

    /// The newest view that any application has installed.
    pub fn latest_view(&self, group: usize) -> Option<&Arc<View>> {
        self.oracles[group].latest()
    }

    /// Every view that any application has installed, oldest first.
    pub fn history(&self, group: usize) -> impl Iterator<Item = &Arc<View>> {
        self.oracles[group].history()
    }

    /// The servers that have resumed their places in this view from a file.
    pub(crate) fn resumed_in(&mut self, group: usize, view: &View) -> Vec<usize> {
        let mut servers = self.servers_of(view);
        servers.retain(|&it| self.is_alive(it) && self.standing(it, group).has_resumed());
        servers
    }

    /// Every server of the roster is in one view, so from now on only a new fault excuses a loss.
    pub(crate) fn declare_whole(&mut self) {
        self.oracles.iter_mut().for_each(|oracle| oracle.is_harmed = false);
    }

    /// How many epochs have been founded since this one. If a clock was wrong, their numbers do not tell.
    pub(crate) fn age_of(&self, group: usize, epoch: Epoch) -> Option<usize> {
        self.oracles[group].founded.iter().rev().position(|it| *it == epoch)
    }

    /// The last that a message's sender was told of it.
    pub fn outcome(&self, group: usize, message: MessageId) -> Option<Outcome> {
        self.oracles[group].outcome(message)
    }

    /// Whether a message's sender was told that it is committed.
    pub fn is_committed(&self, group: usize, message: MessageId) -> bool {
        self.oracles[group].is_committed(message)
    }

    /// How often each of the protocol's marks has been reached.
    pub fn reached(&self) -> &BTreeMap<Mark, u64> {
        &self.reached
    }

    /// How many faults have been begun or undone, and orders given.
    pub(crate) fn changes(&self) -> u64 {
        self.changes
    }

    /// How many things have happened.
    pub fn steps(&self) -> u64 {
        self.steps
    }
}
