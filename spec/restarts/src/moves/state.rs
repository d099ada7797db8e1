//! The two groups, the directory, and the messages between them.

use std::collections::BTreeSet;

use super::Flaw;

/// A bit for each write.
pub type Keys = u8;

/// A serial, an attempt, and how many parts come before.
pub type Place = (u8, u8, u8);

/// What a group's decisions add up to.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    /// Otherwise its keys are hidden.
    pub holds: bool,
    pub keys: Keys,
    pub closed: u8,
    pub opened: u8,
    pub under_way: Option<(Role, Place)>,
    /// The loss for which it has yet to be told what it holds.
    pub doubt: u8,
    pub is_halted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Role {
    Sending,
    Given,
    Receiving,
}

/// In the source's owner's memory.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Attempt {
    pub place: Place,
    pub backlog: Keys,
    pub is_awaiting_receipt: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub settled: Log,
    pub ahead: Log,
    pub attempt: Option<Attempt>,
    /// The writes that are ahead.
    pub unconfirmed: Keys,
    /// What an old disk has.
    pub old: Option<Log>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    Send(u8),
    Keep(u8),
    Close(u8),
    /// The answer to a loss, which closes every move so far.
    Assign {
        loss: u8,
        holds: bool,
        serial: u8,
    },
    Part(Place, Keys),
    Receipt(Place),
    Open(Place),
}

/// What the directory can have heard of its open move.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Reports {
    pub has_kept: bool,
    pub has_given: bool,
    pub has_refused: bool,
    pub has_opened: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Fleet {
    pub groups: [Group; 2],
    pub confirmed: Keys,
    /// Each with the group that it is for.
    pub messages: BTreeSet<(usize, Message)>,
    pub holder: usize,
    pub serial: u8,
    pub open_move: Option<Reports>,
    /// For each group, the last loss that the directory has heard of, and has answered.
    pub heard: [u8; 2],
    pub answered: [u8; 2],
    pub writes: u8,
    pub owners: u8,
    pub losses: u8,
}

impl Log {
    pub fn serves(&self) -> bool {
        self.holds && self.doubt == 0 && !self.is_halted
    }

    pub fn as_role(&self, role: Role) -> Option<Place> {
        self.under_way.filter(|it| it.0 == role).map(|it| it.1)
    }

    pub fn close(&mut self, serial: u8) {
        (self.closed, self.under_way) = (serial, None);
        self.keys *= u8::from(self.holds);
    }
}

impl Fleet {
    pub fn new() -> Fleet {
        let first = Log { holds: true, keys: 1, ..Log::default() };
        let groups = [Group { settled: first, ahead: first, ..Group::default() }, Group::default()];
        Fleet { groups, confirmed: 1, ..Fleet::default() }
    }

    pub fn flaw(&self) -> Option<Flaw> {
        let logs = self.groups.map(|it| it.settled);
        let is_stranded = |(source, target): (&Log, &Log)| {
            source.as_role(Role::Given).is_some_and(|place| {
                target.opened < place.0 && target.as_role(Role::Receiving) != Some(place)
            })
        };
        if logs.iter().all(Log::serves) {
            Some(Flaw::TwoSellers)
        } else if logs.iter().any(|it| it.serves() && it.keys != self.confirmed) {
            Some(Flaw::WrongKeys)
        } else if self.losses == 0 && logs.iter().zip(logs.iter().rev()).any(is_stranded) {
            Some(Flaw::Stranded)
        } else {
            None
        }
    }
}
