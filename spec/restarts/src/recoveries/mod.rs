//! A model of a managed cache's recovery: groups that lose data, beside a record that can go back or branch.
//!
//! A replaced directory runs on until every group's servers have promised a later one, and its last instructions can
//! arrive at any time. The rules have the numbers of crates/viewsync-moves/README.md.

mod directory;
mod faults;
mod groups;
mod search;
mod state;

use clap::{Parser, ValueEnum};

use self::state::{Entry, GROUPS, Group, Life, NOBODY, PIECES, Record, State, Step, Steps, bit};

/// What may happen in a search. Groups A and B begin with one piece each.
#[derive(Debug, Clone, Parser)]
pub struct Search {
    /// What the search must find. It then looks for nothing else. By default it must find nothing.
    #[arg(long)]
    pub finds: Option<Flaw>,
    /// How many moves, creations, removals, merges and changes of `on_loss` are asked for.
    #[arg(long, default_value_t = 0)]
    commands: u8,
    /// How often a group loses its last writes, all but its first state, or every disk.
    #[arg(long, default_value_t = 0)]
    losses: u8,
    /// How many adoptions there are. Each has a quorum, or takes the newest copy, an old one or a branch.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=6))]
    adoptions: u8,
    /// How often a group stops or is cut off.
    #[arg(long, default_value_t = 0)]
    absences: u8,
    /// How many of A and B carry on after a loss.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=2))]
    carry_on: u8,
    /// A begins with both pieces.
    #[arg(long)]
    one_group: bool,
    /// The adopted ledger is arbitrary.
    #[arg(long)]
    any_record: bool,
    /// No group is removed, and no setting changed.
    #[arg(long)]
    moves_only: bool,
    /// A rule or an assumption to break.
    #[arg(long)]
    pub mistake: Option<Mistake>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, ValueEnum)]
pub enum Flaw {
    /// Two groups serve one piece.
    TwoServe,
    /// A piece is served without a sale that a group which halts had confirmed.
    SoldTwice,
    /// A group that lost nothing had its keys deleted, and nobody ran `remove`.
    HealthyErased,
    /// The helpful steps do not end with every piece served.
    DeadEnd,
}

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
pub enum Mistake {
    /// Rule 1: a group that has forgotten its moves serves its first share.
    FirstShare,
    /// Rule 1: a group is told its pieces before it has the record's settings.
    WeakSettings,
    /// Rule 1: a new generation repeats an old one's assignment.
    OldAssignment,
    /// Rule 2: a group is created during the doubt.
    CreateInDoubt,
    /// Rule 2: an old tombstone is obeyed.
    OldTombstone,
    /// Rule 2: a running group takes the hint's weaker settings.
    HintWeakens,
    /// Rule 3: only the servers that answer are heard.
    NoRoll,
    /// Rule 3: groups are asked before every server has promised.
    AsksEarly,
    /// Rule 3: a group that the record lacks is not taken in.
    NotTakenIn,
    /// Rule 3: a group still obeys an earlier generation.
    NoHeed,
    /// Rule 3: a group answers in the middle of a move.
    AnswersInMove,
    /// Rule 3: the record does not take a group's stronger settings.
    WeakRecord,
    /// Rule 4: the hint beats a sure group.
    HintFirst,
    /// Rule 4: a group that carries on is given a piece, and not halted.
    NoHalt,
    /// Rule 4: the ledger does not remember the halt.
    ForgetsHalt,
    /// Rule 4: a sure group takes no assignment.
    SureIgnores,
    /// Rule 4: it is not applied to two losses in a move.
    TwoLosses,
    /// A removal names no version.
    NoVersion,
    /// An assumption: a server that was named gone returns with its files.
    GoneReturn,
    /// An assumption: a group is created for sold keys that nothing remembers.
    FalseCreate,
    /// An assumption: seats are resumed in a group that carries on.
    FalseResume,
}

impl Search {
    fn makes(&self, mistake: Mistake) -> bool {
        self.mistake == Some(mistake)
    }

    fn first_groups(&self) -> [Group; GROUPS] {
        let firsts = if self.one_group { [3, 0, 0] } else { [1, 2, 0] };
        std::array::from_fn(|g| {
            let (first, halts) = (firsts[g], g >= self.carry_on.into());
            let blank = Group { promise: 1, ..Group::default() };
            let started = Group { has_files: true, first, held: first, halts, heeds: 1, ..blank };
            if first == 0 { blank } else { started }
        })
    }

    fn start(&self) -> State {
        let Search { commands, losses, adoptions, absences, .. } = *self;
        let (groups, holder) = (self.first_groups(), [0, u8::from(!self.one_group)]);
        let entries = groups.map(|Group { has_files, first, halts, .. }| {
            let life = if has_files { Life::Live } else { Life::Unknown };
            Entry { life, first, halts, ..Entry::default() }
        });
        let record = Record { generation: 1, holder, groups: entries, ..Record::default() };
        let mut start = State {
            groups,
            records: [record, Record::default()],
            stale: if self.any_record { Record::default() } else { self.copy_of(&record) },
            known: bit(PIECES) - 1,
            commands,
            losses,
            adoptions,
            absences,
            ..State::default()
        };
        start.sell();
        start.tidy();
        start
    }

    /// Each piece is served where the record says. One that was removed, or that nothing remembers, is free for `create`.
    fn is_well(&self, s: &State) -> bool {
        let record = &s.records[0];
        let is_right = |g: usize| s.groups[g].served() == record.pieces_of(g);
        let is_placed = |p: usize| record.holder[p] != NOBODY || s.known & bit(p) == 0;
        !record.is_in_doubt
            && record.plan.serial == 0
            && (0..GROUPS).all(is_right)
            && (0..PIECES).all(is_placed)
    }

    fn steps(&self, state: &State, all: &mut Vec<Step>) {
        all.clear();
        let out = &mut Steps { state, all };
        self.faults(out);
        self.adoptions(out);
        self.groups(out);
        for d in (0..2).filter(|d| state.records[*d].generation != 0) {
            self.instructions(out, d);
            if state.can_publish(d) {
                self.sites(out, d);
                self.commands(out, d);
                match state.records[d].is_in_doubt {
                    false => self.mover(out, d),
                    true => self.roll_call(out, d),
                }
            }
        }
    }
}
