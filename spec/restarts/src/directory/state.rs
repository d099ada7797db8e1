//! What there is: versions, servers' copies, and up to two directories and two adoptions.

use arrayvec::ArrayVec;

use super::{Flaw, Search};

pub const MOST_SERVERS: usize = 5;
pub const MOST_VERSIONS: usize = 7;

/// An index into [`Fleet::versions`]. A set of them is a mask.
pub type Id = u8;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Version {
    /// Itself included.
    pub ancestors: u8,
    /// Those, and the acts that groups have reported.
    pub knows: u8,
    /// It stands for a number and its tiebreak together.
    pub generation: u8,
    pub is_in_doubt: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Server {
    pub copy: Option<Id>,
    pub promise: u8,
    /// For each directory, whether it has heard that this server synced its newest version.
    pub has_acked: [bool; 2],
    /// For each adoption, the copy that it answered with.
    pub told: [Option<Option<Id>>; 2],
    /// The versions in which it is a voter, and those in which it is a former voter. They differ only during a change.
    pub votes_in: [u8; 2],
    pub is_stopped: bool,
}

/// How many more of each event there may be.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Budget {
    pub losses: u8,
    pub rollbacks: u8,
    pub rivals: u8,
    pub empty: u8,
    pub old: u8,
    pub changes: u8,
    pub stops: u8,
    pub deaths: u8,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub versions: ArrayVec<Version, MOST_VERSIONS>,
    pub servers: ArrayVec<Server, MOST_SERVERS>,
    /// Each running directory's newest version.
    pub heads: [Option<Id>; 2],
    /// The generation of each adoption that is under way.
    pub adopting: [Option<u8>; 2],
    pub generations_used: u8,
    /// The versions that were acted on, which the groups remember. Only the last is kept unless servers can die.
    pub acts: u8,
    pub last_act: Id,
    pub left: Budget,
    pub broken: Option<Flaw>,
}

pub fn has(set: u8, member: u8) -> bool {
    set & 1 << member != 0
}

impl Fleet {
    pub fn new(search: &Search) -> Fleet {
        let &Search { losses, rollbacks, rivals, empty, old, changes, stops, deaths, .. } = search;
        let server = |index| {
            let is_voter = search.voters.is_none_or(|voters| index < voters);
            Server {
                copy: is_voter.then_some(0),
                promise: is_voter.into(),
                has_acked: [false; 2],
                told: [None; 2],
                votes_in: [is_voter.into(); 2],
                is_stopped: false,
            }
        };
        let first = Version { ancestors: 1, knows: 1, generation: 1, is_in_doubt: false };
        Fleet {
            versions: ArrayVec::from_iter([first]),
            servers: (0..search.servers).map(server).collect(),
            heads: [Some(0), None],
            adopting: [None; 2],
            generations_used: 0,
            acts: 1,
            last_act: 0,
            left: Budget { losses, rollbacks, rivals, empty, old, changes, stops, deaths },
            broken: None,
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = Id> + use<> {
        0..self.versions.len() as Id
    }

    pub fn version(&self, id: Id) -> &Version {
        &self.versions[usize::from(id)]
    }

    pub fn extends(&self, later: Id, earlier: Id) -> bool {
        has(self.version(later).ancestors, earlier)
    }

    pub fn generation(&self, id: Id) -> u8 {
        self.version(id).generation
    }

    pub fn count(&self, id: Id) -> u32 {
        self.version(id).ancestors.count_ones()
    }

    pub fn is_changing_voters(&self, id: Id) -> bool {
        self.servers.iter().any(|it| has(it.votes_in[0] ^ it.votes_in[1], id))
    }

    /// Whether the servers that count meet every majority of the voters, and of the former voters, in `overlap` servers.
    pub fn meets(&self, id: Id, overlap: usize, counts: impl Fn(&Server) -> bool) -> bool {
        (0..2).all(|list| {
            let voters = || self.servers.iter().filter(|it| has(it.votes_in[list], id));
            let (size, count) = (voters().count(), voters().filter(|it| counts(it)).count());
            2 * count >= size + overlap || count == size
        })
    }

    pub fn set_head(&mut self, directory: usize, head: Option<Id>) {
        self.heads[directory] = head;
        self.servers.iter_mut().for_each(|it| it.has_acked[directory] = false);
    }

    /// Makes a child of this version, and makes that the directory's newest.
    pub fn add(&mut self, directory: usize, parent: Id) -> Id {
        let (id, mut version) = (self.versions.len() as Id, *self.version(parent));
        version.ancestors |= 1 << id;
        version.knows |= 1 << id;
        self.versions.push(version);
        for votes_in in self.servers.iter_mut().flat_map(|it| &mut it.votes_in) {
            *votes_in |= u8::from(has(*votes_in, parent)) << id;
        }
        self.set_head(directory, Some(id));
        id
    }

    pub fn set_voters(&mut self, id: Id, list: usize, votes: impl Fn(usize, &Server) -> bool) {
        for (index, server) in self.servers.iter_mut().enumerate() {
            let votes = u8::from(votes(index, server));
            server.votes_in[list] = server.votes_in[list] & !(1 << id) | votes << id;
        }
    }
}
