//! What may happen in one search. These comments are also the text of `one --help`.

use clap::{Args, ValueEnum, value_parser};

use crate::mistake::Mistake;
use crate::set::{MAX_SERVERS, Set};

/// A count of faults that stands for no limit.
pub const UNLIMITED: u8 = 9;

// Each switch widens or narrows the model, and is off because the states of all together do not fit.
// `tests/restarts-model.sh` turns on those that each rule needs. See journal/2027-01-08-modelling-restarts.md.
#[derive(Debug, Clone, Args)]
pub struct Options {
    /// The size of the fleet.
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(1..=MAX_SERVERS as i64))]
    pub servers: u8,
    /// The first roster, such as `ab`. It is the whole fleet by default.
    #[arg(long)]
    pub roster: Option<Set>,
    /// The first view. It is the whole roster by default.
    #[arg(long)]
    pub first: Option<Set>,
    /// The group begins as one that saves only at a stop. It is durable by default.
    #[arg(long)]
    pub no_log: bool,

    /// Ballots in the whole run.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(0..=6))]
    pub ballots: u8,
    /// Ballots in one view.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=6))]
    pub rounds: u8,
    /// How often the group may recover, at any moment.
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(0..=3))]
    pub epochs: u8,
    /// It may also recover with the origin "may have lost".
    #[arg(long)]
    pub lossy: bool,
    /// A founder may restart after everyone has confirmed, and before its first view is on its disk.
    #[arg(long)]
    pub abandons: bool,
    /// Any view change may add servers to the roster, and take others off it.
    #[arg(long)]
    pub moves: bool,
    /// A roster of two may shrink to one, by recovery.
    #[arg(long)]
    pub to_one: bool,
    /// A roster of two, of which one has nothing, may move to the rest of the fleet, by recovery.
    #[arg(long)]
    pub stranded: bool,
    /// Any view change may turn `durable` on or off.
    #[arg(long)]
    pub switches: bool,
    /// In a durable view of so many, a member delivers a committed send, and promises, before it has synced (rules 10 and 11).
    #[arg(long, default_value_t = 5)]
    pub early_from: u32,
    /// There, promises of so many rounds go unsynced. The code's first round has a ballot for each coordinator.
    #[arg(long, default_value_t = 0)]
    pub first_rounds: u8,
    /// Nothing is sent, which leaves room for more of the rest.
    #[arg(long)]
    pub no_send: bool,

    /// Servers restart only with another fault. The others then count in full, which is the worst case for a flush.
    #[arg(long)]
    pub no_restarts: bool,
    /// How often a server may be restored, from an image of any earlier moment.
    #[arg(long, default_value_t = 0)]
    pub old: u8,
    /// How often a server may restart with an empty disk. 9 is no limit.
    #[arg(long, default_value_t = 0)]
    pub wipes: u8,
    /// How often a server that does not log may crash, and keep its note and its spent file. 9 is no limit.
    #[arg(long, default_value_t = 0)]
    pub crashes: u8,
    /// How often a member may give up its place for no reason. 9 is no limit.
    #[arg(long, default_value_t = 0)]
    pub quits: u8,
    /// While one of these disks is old, no other is old or (if the group is ever durable) empty.
    #[arg(long)]
    pub in_turn: Option<Disks>,
    /// A note may be ahead of its server's state: servers hear of decisions and retire, and logs are damaged.
    #[arg(long)]
    pub notes: bool,

    /// An operator may force the group. This is what becomes of the servers that are called gone.
    #[arg(long)]
    pub force: Option<Gone>,
    /// `force` may put the group on servers that are off its roster.
    #[arg(long)]
    pub elsewhere: bool,
    /// A restarted server asks before it votes (rules 3, 6 and 9), and any other may be out of its reach. By default it does not ask.
    #[arg(long)]
    pub asks: bool,
    /// A server outside the group is told of its views (rule 13).
    #[arg(long, requires = "asks")]
    pub outsider: bool,
    /// Disks are harmed only all at once, in a power cut after which none has the view that the outsider knows.
    #[arg(long, requires = "outsider")]
    pub long_ago: bool,

    /// From every state, the servers must come to a primary with nothing lost and no operator.
    #[arg(long)]
    pub heals: bool,
    /// Pass over every violation but the silent loss of a stable send.
    #[arg(long)]
    pub only_stable: bool,
    /// Break a rule.
    #[arg(long = "mistake")]
    pub mistakes: Vec<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Disks {
    /// Those of all servers, retired ones included.
    All,
    /// Only those of the newest roster.
    Roster,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Gone {
    /// Their files are erased before they run again.
    Erased,
    /// They come back with their files, unless the plan says that they cannot be fenced.
    Return,
    /// They come back with their files, and the others turn their calls away.
    TurnedAway,
}

impl Options {
    pub fn fleet(&self) -> Set {
        Set::first(self.servers.into())
    }

    /// Rule 9: four fifths of the fleet.
    pub fn is_quorum(&self, servers: Set) -> bool {
        5 * servers.len() >= 4 * self.fleet().len()
    }

    pub fn makes(&self, mistake: Mistake) -> bool {
        self.mistakes.contains(&mistake)
    }
}
