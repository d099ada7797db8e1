//! What a server needs a roll for, and when an earlier roll will no longer do.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::{Arc, Mutex, PoisonError};

use viewsync_proto::{Epoch, GroupId, Name, Note, ResumeQuestion, StartQuestion};

use crate::config::Fleet;

/// A number that is drawn afresh at every start and every reload. From a server's answer on, its wish
/// keeps rivals from starting. That ends with its process or its file, and so must the worth of the roll.
/// So too when a group that has run comes to a stop: since any earlier roll it may have moved to others.
/// And it may have run unseen, if a server that would start it has restarted, and so may have forgotten that.
#[derive(Default)]
pub(crate) struct Stamp(Mutex<Option<Drawn>>);

struct Drawn {
    number: u64,
    fleet: Arc<Fleet>,
    waiting: BTreeMap<Name, Occasion>,
    /// The processes of those whom this server has to call itself, as they last answered.
    called: BTreeMap<Name, u64>,
}

/// What a group was last seen waiting with: the epoch in its note, and its participants' processes.
pub(super) type Occasion = (Option<Epoch>, BTreeMap<Name, u64>);

impl Stamp {
    /// `called` have answered this server after its roll, and so count only if they were running before it.
    pub(super) fn of(
        &self,
        fleet: &Arc<Fleet>,
        ready: &[Candidate],
        called: &BTreeMap<Name, u64>,
    ) -> u64 {
        let mut last = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        last.take_if(|drawn| !Arc::ptr_eq(&drawn.fleet, fleet));
        let drawn = last.get_or_insert_with(|| Drawn {
            number: draw(),
            fleet: fleet.clone(),
            waiting: BTreeMap::new(),
            called: BTreeMap::new(),
        });
        for (server, &process) in called {
            if drawn.called.insert(server.clone(), process) != Some(process) {
                drawn.number = draw();
            }
        }
        for Candidate { group, question, .. } in ready {
            let occasion @ (epoch, _) = question.occasion();
            let before = drawn.waiting.insert(group.clone(), occasion.clone());
            // The first start of a fleet is spared a roll. With no note, each of the roster needs its own.
            if before.map_or(epoch.is_some(), |before| before != occasion) {
                drawn.number = draw();
            }
        }
        drawn.number
    }
}

pub(crate) fn draw() -> u64 {
    RandomState::new().hash_one(())
}

/// A group that waits for nothing but a roll call.
pub(super) struct Candidate {
    pub id: GroupId,
    pub group: Name,
    pub question: Question,
}

pub(super) enum Question {
    /// With what this server has in its note, if that is legible.
    Start(StartQuestion, Option<Note>),
    Resume(ResumeQuestion),
}

impl Question {
    pub fn occasion(&self) -> Occasion {
        match self {
            Question::Start(it, noted) => {
                (noted.as_ref().map(|note| note.as_of.epoch), it.participants.clone())
            }
            Question::Resume(ResumeQuestion { member, note }) => {
                (Some(note.as_of.epoch), [(member.server.clone(), member.stay.into())].into())
            }
        }
    }
}
