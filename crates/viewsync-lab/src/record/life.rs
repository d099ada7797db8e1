//! The notes that a server process writes at each rare event, and the life that they add up to.

use serde::{Deserialize, Serialize};
use viewsync::{Member, Origin, ViewId};

use super::ranges::Ranges;
use crate::clock::{Micros, NEVER};

/// The file, in a process's folder, that holds its notes.
pub const NOTES: &str = "notes.jsonl";

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    #[serde(rename = "seat")]
    MemberSlot { at: Micros, group: usize, news: News },
    /// The process has written all that it will.
    End { at: Micros, ending: Ending },
}

/// Something that happened to a server in one group.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum News {
    /// `next_send` is the place in the schedule of the first send that has not been made.
    View {
        me: Member,
        view: Installed,
        next_send: u64,
    },
    /// The member is through with its view, and this is what it delivered there.
    Delivered(Vec<Tally>),
    Minority,
    Primary,
    /// The send with this number was the first that the library took in during a minority.
    TakenInMinority(u64),
    Excluded {
        next_send: u64,
    },
    /// The process is stopping itself, having wedged in the view with this number.
    Trapped(u64),
    /// Traffic is over, and every send has its outcome.
    Drained,
    /// It makes no more sends. One that the library never answered is on record only through this.
    Ended {
        next_send: u64,
    },
    Broken(Violation),
}

/// A broken promise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: String,
    pub evidence: String,
}

/// What the application's state reflects: how many messages, and the sum of their checksums.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub count: u64,
    pub total: u32,
}

/// What one member delivered from one sender in one view.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub seqs: Ranges,
    /// Of the checksums, in order.
    pub hash: u32,
    /// A few of these deliveries, and the last.
    pub samples: Vec<DeliveryTime>,
}

/// A delivery that was timed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryTime {
    pub seq: u64,
    /// The application had not finished with the message at this time.
    pub at: Micros,
    /// How long after the send was due that was.
    pub waited: Micros,
}

/// A view, as one member saw it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Installed {
    pub at: Micros,
    pub id: ViewId,
    pub members: Vec<Member>,
    pub origin: Origin,
    pub state: Digest,
    /// For each of `members`. Unknown if the process was killed in this view.
    pub delivered: Option<Vec<Tally>>,
}

/// A time during which a member was told that it is in a minority.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Spell {
    pub from: Micros,
    pub until: Micros,
    /// When the library first took in a send during it, and that send's number.
    pub taken_in: Option<(Micros, u64)>,
}

/// A member's sends, by their numbers and their last outcomes.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Outcomes {
    pub stable: Ranges,
    pub refused: Ranges,
    pub in_doubt: Ranges,
    /// Those that have none.
    pub open: Ranges,
    /// When refusals came; no more than one a second is listed.
    pub refused_at: Vec<Micros>,
    /// The last number of each run of sends that was reported stable, and when. In rising order.
    pub stable_at: Vec<(u64, Micros)>,
}

impl Outcomes {
    /// Those that are neither stable nor refused.
    pub fn unsettled(&self) -> Ranges {
        let mut unsettled = self.open.clone();
        unsettled.add(&self.in_doubt);
        unsettled
    }

    /// A time by which this send had been reported stable, if one is known.
    pub fn stable_by(&self, seq: u64) -> Option<Micros> {
        let (_, at) =
            self.stable_at.get(self.stable_at.partition_point(|&(last, _)| last < seq))?;
        self.stable.contains(seq).then_some(*at)
    }
}

/// One member, from its first view on.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Stay {
    pub group: usize,
    pub me: Member,
    /// Never empty.
    pub views: Vec<Installed>,
    pub spells: Vec<Spell>,
    pub excluded_at: Micros,
    /// The places in the schedule of its sends, which it numbered from 1.
    pub places: std::ops::Range<u64>,
    /// Filled in from the tape, after the run.
    pub sends: Outcomes,
}

impl Stay {
    pub fn joined_at(&self) -> Micros {
        self.views[0].at
    }

    pub fn last_view(&self) -> &Installed {
        &self.views[self.views.len() - 1]
    }

    pub fn spell_at(&self, time: Micros) -> Option<&Spell> {
        self.spells.iter().find(|spell| spell.from <= time && time < spell.until)
    }

    /// Whether it is in the primary partition, for all that has been heard of it.
    pub fn is_primary(&self) -> bool {
        self.excluded_at == NEVER && self.spells.last().is_none_or(|spell| spell.until != NEVER)
    }

    fn absorb(&mut self, at: Micros, news: News) {
        let open_spell = self.spells.last_mut().filter(|spell| spell.until == NEVER);
        match (news, open_spell) {
            (News::View { view, .. }, spell) => {
                spell.into_iter().for_each(|spell| spell.until = at);
                self.views.push(view);
            }
            (News::Delivered(tallies), _) => {
                self.views.last_mut().expect("a stay has a view").delivered = Some(tallies);
            }
            (News::Minority, None) => {
                self.spells.push(Spell { from: at, until: NEVER, taken_in: None })
            }
            (News::Primary, Some(spell)) => spell.until = at,
            (News::TakenInMinority(seq), Some(spell)) => spell.taken_in = Some((at, seq)),
            (News::Excluded { next_send }, _) if self.excluded_at == NEVER => {
                (self.excluded_at, self.places.end) = (at, next_send);
            }
            (News::Ended { next_send }, _) if self.excluded_at == NEVER => {
                self.places.end = next_send;
            }
            _ => {}
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// It wrote no last note: it was killed, or it crashed.
    Abrupt,
    /// It left its groups on SIGTERM.
    Stopped,
    /// It ran to the end.
    Finished,
}

/// One process of one server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Life {
    pub server: usize,
    pub born: Micros,
    pub died: Micros,
    pub ending: Ending,
    /// If it ended unbidden: its exit status and the end of its log.
    pub last_words: Option<String>,
    pub stays: Vec<Stay>,
    /// The promises that it saw broken with its own eyes.
    pub broken: Vec<Violation>,
    pub peak_rss_kib: i64,
}

impl Life {
    pub fn new(server: usize, born: Micros) -> Life {
        Life {
            server,
            born,
            died: NEVER,
            ending: Ending::Abrupt,
            last_words: None,
            stays: Vec::new(),
            broken: Vec::new(),
            peak_rss_kib: 0,
        }
    }

    pub fn absorb(&mut self, note: Note) {
        let (at, group, news) = match note {
            Note::End { at, ending } => return (self.died, self.ending) = (at, ending),
            Note::MemberSlot { news: News::Broken(violation), .. } => {
                return self.broken.push(violation);
            }
            Note::MemberSlot { at, group, news } => (at, group, news),
        };
        if let News::View { me, next_send, .. } = &news
            && self.latest_stay(group).is_none_or(|stay| stay.me != *me)
        {
            self.stays.push(Stay {
                group,
                me: me.clone(),
                views: Vec::new(),
                spells: Vec::new(),
                excluded_at: NEVER,
                places: *next_send..u64::MAX,
                sends: Outcomes::default(),
            });
        }
        if let Some(stay) = self.stays.iter_mut().rfind(|stay| stay.group == group) {
            stay.absorb(at, news);
        }
    }

    pub fn latest_stay(&self, group: usize) -> Option<&Stay> {
        self.stays.iter().rfind(|stay| stay.group == group)
    }
}
