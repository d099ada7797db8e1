//! Where this member gets each sender's chunks from, and so where it sends its acknowledgements.
//!
//! There is one repair. If a neighbour holds more of a stream than this member, and none of it has come
//! for a few round trips, this member asks such a neighbour for it as well. It does so at once if the source
//! has left it unanswered for that long already. It stops asking when the usual
//! source is the first with a chunk again. Nobody else has to agree, or to know why.

use std::time::Duration;

use tracing::debug;

use super::grid::{Grid, Via};
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;

struct Source {
    usual: Rank,
    present: Rank,
    /// The most that any neighbour is known to hold.
    most_held: u64,
    /// Since when this member has had nothing, although it holds less than that.
    starved_since: Option<Time>,
}

pub(super) struct Sources {
    sources: Vec<Source>,
    /// The streams in which a neighbour may be ahead.
    behind: Ranks,
    /// The streams whose source has changed since the last call of [`Sources::take_moved`].
    moved: Ranks,
}

impl Sources {
    pub fn new(grid: Grid, me: Rank, via: Via) -> Sources {
        let source = |sender| {
            let usual = grid.usual_source(me, sender, via);
            Source { usual, present: usual, most_held: 0, starved_since: None }
        };
        Sources {
            sources: (0..grid.size()).map(source).collect(),
            behind: Ranks::NONE,
            moved: Ranks::NONE,
        }
    }

    pub fn of(&self, sender: Rank) -> Rank {
        self.sources[sender].present
    }

    /// The streams that this member takes from this neighbour.
    pub fn taken_from(&self, neighbour: Rank) -> Ranks {
        (0..self.sources.len()).filter(|&sender| self.of(sender) == neighbour).collect()
    }

    /// Those of them for which it is not the usual source, and has to be asked.
    pub fn asked_of(&self, neighbour: Rank) -> Ranks {
        self.taken_from(neighbour)
            .iter()
            .filter(|&it| self.sources[it].usual != neighbour)
            .collect()
    }

    /// The view has taken another route. A source that was chosen on the old one is given up too. It may
    /// now take the stream from this member, and acknowledgements would go round between the two.
    pub fn set_usual(&mut self, sender: Rank, usual: Rank) {
        let source = &mut self.sources[sender];
        source.usual = usual;
        if std::mem::replace(&mut source.present, usual) != usual {
            source.starved_since = None;
            self.moved.insert(sender);
        }
    }

    pub fn handle_held(&mut self, sender: Rank, held: u64) {
        if held > self.sources[sender].most_held {
            self.sources[sender].most_held = held;
            self.behind.insert(sender);
        }
    }

    /// A neighbour has brought a chunk that this member lacked.
    pub fn handle_chunk(&mut self, sender: Rank, from: Rank) {
        let source = &mut self.sources[sender];
        // Any progress counts. To change source for mere lag makes a member that is catching up thrash.
        source.starved_since = None;
        if from == source.usual && source.present != from {
            debug!("went back to the usual source of a stream");
            source.present = from;
            self.moved.insert(sender);
        }
    }

    /// `ahead_in` gives the neighbours that are known to hold more of a stream than this member.
    /// The `silent` ones have owed an answer for all of `patience`.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        patience: Duration,
        silent: Ranks,
        ahead_in: impl Fn(Rank) -> Ranks,
    ) {
        for sender in self.behind.iter() {
            let source = &mut self.sources[sender];
            if streams.held(sender) >= source.most_held {
                self.behind.remove(sender);
                continue;
            }
            let since = source.starved_since.get_or_insert(cx.now);
            let is_starved = cx.now - *since >= patience;
            if is_starved || silent.contains(source.present) {
                let ahead = if is_starved { ahead_in(sender) } else { ahead_in(sender) - silent };
                if is_starved || !ahead.is_empty() {
                    *since = cx.now;
                }
                // Each in turn, since the one that holds the most may be the one that has stalled.
                let next = (ahead - Ranks::all(source.present + 1)).first().or(ahead.first());
                if let Some(next) = next.filter(|&next| next != source.present) {
                    debug!("turned to another source of a stream");
                    source.present = next;
                    self.moved.insert(sender);
                }
            }
            cx.wake_at(*since + patience);
        }
    }

    pub fn take_moved(&mut self) -> Ranks {
        std::mem::take(&mut self.moved)
    }
}
