//! A model of who is on the roll (D10 and D11), in a fleet that has outgrown the record which an adoption takes.
//!
//! `recoveries` shows that a roll call is safe if it hears every server that holds keys. This shows that it does.
//! Any server may miss any edit, and any may be the only one that answers the adoption.

use clap::{Parser, ValueEnum};
use stateright::{Checker, Model, Property};

const MOST_SERVERS: usize = 5;
/// The first two servers are in the operator's file. The others add themselves.
const IN_THE_FILE: Set = 0b11;

type Set = u8;

fn bit(server: usize) -> Set {
    1 << server
}

/// What may happen in a search. Server 0 begins with the keys.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many servers there are.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=MOST_SERVERS as i64))]
    servers: u8,
    /// How many disks are emptied, or put back to the first copy, besides those of the gone.
    #[arg(long, default_value_t = 0)]
    losses: u8,
    /// How many adoptions there are.
    #[arg(long, default_value_t = 1)]
    adoptions: u8,
    /// The file's servers begin with release 0.4.0, whose copies keep nothing of those that they replace.
    #[arg(long)]
    last_release: bool,
    /// Keys also move with no command, or by one with another file. A server must then answer that saw them move.
    #[arg(long)]
    unattended: bool,
    /// A rule or an assumption to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// The record is sure, and has not heard the server that holds the keys.
    Overlooked,
    /// That server can never get onto the roll.
    Stranded,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// Commands note no servers beside the operator's file.
    NoNote,
    /// The same, but a server is given keys only once every copy lists it. That design was rejected.
    KnownToAll,
    /// A server answers with its copies alone, and not with the rosters that it has seen.
    NoPastRosters,
    /// A server takes a record that lacks it.
    TakesAnyRecord,
    /// A server that the record has lost is let back with no roll call.
    QuietReturn,
    /// An assumption: no server that saw the keys move answers, and no command saw it.
    NoWitness,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    generation: u8,
    /// The servers of its copy, and of those that this has replaced.
    listed: Set,
    /// The servers that any of its copies has given the keys to.
    rosters: Set,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    disks: [Option<Disk>; MOST_SERVERS],
    not_upgraded: Set,
    /// The server that got the keys last, until its disk is lost.
    holder: Option<usize>,
    note: Set,
    generation: u8,
    listed: Set,
    /// The servers that are on the roll by name alone.
    named: Set,
    /// Those that have answered this roll call, or were called gone.
    heard: Set,
    is_in_doubt: bool,
    losses: u8,
    /// Not in the code: whether the assumption of a witness is met, since the last adoption.
    has_witness: bool,
    /// Not in the code: whether the keys last moved with no command.
    was_unattended: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Join(usize),
    GiveKeys { to: usize, by_command: bool },
    Sync(usize),
    EmptyDisk(usize),
    OldDisk(usize),
    Upgrade(usize),
    AdoptFrom(usize),
    Answer(usize),
    CallGone(usize),
    AskToReturn(usize),
    EndTheDoubt,
}

const FIRST_DISK: Disk = Disk { generation: 0, listed: IN_THE_FILE, rosters: 1 };

impl Search {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn flaw(&self, fleet: &Fleet) -> Option<Flaw> {
        let holder = fleet.holder.filter(|_| fleet.generation > 0)?;
        let is_listed = fleet.listed & bit(holder) != 0;
        let must_be_heard = is_listed || fleet.has_witness || self.makes(Mistake::NoWitness);
        if !fleet.is_in_doubt && must_be_heard && fleet.heard & bit(holder) == 0 {
            return Some(Flaw::Overlooked);
        }
        (!is_listed && fleet.disks[holder]?.listed & bit(holder) == 0).then_some(Flaw::Stranded)
    }

    fn steps_of(&self, fleet: &Fleet, server: usize, out: &mut Vec<Step>) {
        let (me, is_first) = (bit(server), fleet.generation == 0);
        let (is_listed, is_upgraded) = (fleet.listed & me != 0, fleet.not_upgraded & me == 0);
        let is_awaited = fleet.is_in_doubt && (fleet.listed | fleet.named) & !fleet.heard & me != 0;
        let mut offer = |is_possible: bool, step| out.extend(is_possible.then_some(step));
        offer(is_first && !is_listed, Step::Join(server));
        offer(is_awaited, Step::CallGone(server));
        offer(!is_upgraded, Step::Upgrade(server));
        offer(is_listed || !is_first && self.makes(Mistake::TakesAnyRecord), Step::Sync(server));
        let Some(disk) = fleet.disks[server] else { return };
        let is_known_to_all = fleet.disks.iter().flatten().all(|it| it.listed & me != 0);
        let may_hold = is_first && (is_known_to_all || !self.makes(Mistake::KnownToAll));
        offer(may_hold, Step::GiveKeys { to: server, by_command: true });
        offer(may_hold && self.unattended, Step::GiveKeys { to: server, by_command: false });
        offer(fleet.losses < self.losses, Step::EmptyDisk(server));
        offer(fleet.losses < self.losses && IN_THE_FILE & me != 0, Step::OldDisk(server));
        offer(fleet.generation < self.adoptions, Step::AdoptFrom(server));
        let has_the_record = is_listed && disk.generation == fleet.generation;
        offer(is_awaited && has_the_record && is_upgraded, Step::Answer(server));
        offer(!is_listed && disk.listed & me != 0 && is_upgraded, Step::AskToReturn(server));
    }

    fn sync(&self, fleet: &mut Fleet, server: usize) {
        let old = fleet.disks[server].unwrap_or_default();
        let keeps = (fleet.listed & !fleet.not_upgraded) & bit(server) != 0;
        let holder = fleet.holder.filter(|_| fleet.generation == 0);
        fleet.disks[server] = Some(Disk {
            generation: fleet.generation,
            listed: fleet.listed | if keeps { old.listed } else { 0 },
            rosters: old.rosters | holder.map_or(0, bit),
        });
    }

    fn take(&self, fleet: &mut Fleet, step: Step) {
        let lose = |fleet: &mut Fleet, server: usize, disk| {
            fleet.disks[server] = disk;
            fleet.holder.take_if(|it| *it == server);
        };
        match step {
            Step::Join(server) => {
                fleet.listed |= bit(server);
                self.sync(fleet, server);
            }
            Step::GiveKeys { to, by_command } => {
                (fleet.holder, fleet.was_unattended) = (Some(to), !by_command);
                let notes = !self.makes(Mistake::NoNote) && !self.makes(Mistake::KnownToAll);
                fleet.note |= if by_command && notes { fleet.listed } else { 0 };
                self.sync(fleet, to);
            }
            Step::Sync(server) => self.sync(fleet, server),
            Step::EmptyDisk(server) | Step::OldDisk(server) => {
                fleet.losses += 1;
                lose(fleet, server, matches!(step, Step::OldDisk(_)).then_some(FIRST_DISK));
            }
            Step::Upgrade(server) => fleet.not_upgraded &= !bit(server),
            Step::AdoptFrom(server) => {
                fleet.generation += 1;
                fleet.listed = fleet.disks[server].expect("it has answered").listed;
                (fleet.named, fleet.heard, fleet.is_in_doubt) = (fleet.note, 0, true);
                fleet.has_witness = !fleet.was_unattended;
            }
            Step::Answer(server) => {
                let disk = fleet.disks[server].expect("it has the record");
                fleet.heard |= bit(server);
                fleet.listed |= disk.listed;
                fleet.named |= if self.makes(Mistake::NoPastRosters) { 0 } else { disk.rosters };
                fleet.has_witness |= fleet.holder.is_some_and(|it| disk.rosters & bit(it) != 0);
            }
            Step::CallGone(server) => {
                fleet.heard |= bit(server);
                lose(fleet, server, None);
            }
            Step::AskToReturn(server) => {
                fleet.listed |= bit(server);
                if !fleet.is_in_doubt && !self.makes(Mistake::QuietReturn) {
                    (fleet.heard, fleet.is_in_doubt) = (0, true);
                }
            }
            Step::EndTheDoubt => fleet.is_in_doubt = false,
        }
    }

    /// What it finds, the number of states, and a shortest way there.
    pub fn find_flaw(&self) -> (Option<Flaw>, usize, Vec<String>) {
        let checker = self.clone().checker().spawn_bfs().join();
        let path = checker.discovery(PROPERTY);
        let flaw = path.as_ref().and_then(|it| self.flaw(it.last_state()));
        let steps = path.into_iter().flat_map(|it| it.into_actions());
        (flaw, checker.unique_state_count(), steps.map(|it| format!("{it:?}")).collect())
    }
}

const PROPERTY: &str = "no flaw";

impl Model for Search {
    type State = Fleet;
    type Action = Step;

    fn init_states(&self) -> Vec<Fleet> {
        vec![Fleet {
            disks: std::array::from_fn(|it| (IN_THE_FILE & bit(it) != 0).then_some(FIRST_DISK)),
            not_upgraded: if self.last_release { IN_THE_FILE } else { 0 },
            holder: Some(0),
            listed: IN_THE_FILE,
            ..Fleet::default()
        }]
    }

    fn actions(&self, fleet: &Fleet, steps: &mut Vec<Step>) {
        (0..self.servers.into()).for_each(|it| self.steps_of(fleet, it, steps));
        let has_heard_all = (fleet.listed | fleet.named) & !fleet.heard == 0;
        steps.extend((fleet.is_in_doubt && has_heard_all).then_some(Step::EndTheDoubt));
    }

    fn next_state(&self, fleet: &Fleet, step: Step) -> Option<Fleet> {
        let mut next = fleet.clone();
        self.take(&mut next, step);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROPERTY, |search, fleet: &Fleet| search.flaw(fleet).is_none())]
    }
}
