//! Total order: the stage between a view's streams and the inbox.
//!
//! The first member in rank is the view's *sequencer*. Among its own chunks it seals *orderings*, each of which
//! says how far the other streams had come. The order is the sequencer's stream, with the chunks that an ordering
//! adds just before it, by rank. When the view ends, whatever is outside the cut is left out, and whatever no
//! ordering covers comes last, by rank.
//!
//! An ordering is an ordinary chunk, so it is committed, logged, cut and fed to learners like any other, and the
//! order needs no agreement of its own. It comes after the chunks that it covers, so whoever has yet to deliver
//! those can still fetch it. And it is followed only once it is committed, and so in every cut.

use crate::chunk::Chunk;
use crate::configuration::MessageOrder;
use crate::group::stream::Streams;
use crate::ranks::Rank;
use crate::view::View;

const SEQUENCER: Rank = 0;

/// A sender's chunks up to this number, less those that have come before.
pub(crate) type Run = (Rank, u64);

/// What the sequencer's orderings cover so far.
pub(crate) struct Sequencer {
    covered: Vec<u64>,
}

impl Sequencer {
    /// `None` for any other member, and in a view that has no total order.
    pub fn of(view: &View, me: Rank) -> Option<Sequencer> {
        (view.configuration.order == MessageOrder::Total && me == SEQUENCER)
            .then(|| Sequencer { covered: vec![Streams::VIEW_CHUNK; view.members.len()] })
    }

    fn news<'a>(&'a self, streams: &'a Streams) -> impl Iterator<Item = Run> + 'a {
        let others = (SEQUENCER + 1..streams.len()).map(|sender| (sender, streams.held(sender)));
        others.filter(|&(sender, held)| held > self.covered[sender])
    }

    pub fn has_news(&self, streams: &Streams) -> bool {
        self.news(streams).next().is_some()
    }

    /// Whether the last chunk of its stream is an ordering.
    pub fn has_just_ordered(&self, streams: &Streams) -> bool {
        self.covered[SEQUENCER] == streams.held(SEQUENCER)
    }

    /// An ordering that covers all that it holds. It must be the next chunk of its stream.
    pub fn ordering(&mut self, streams: &Streams) -> Chunk {
        let ordering = Chunk::ordering(self.news(streams));
        self.covered = streams.all_held();
        self.covered[SEQUENCER] += 1;
        ordering
    }
}

/// What follows the chunks that have been queued, if its place is final and it may be delivered.
pub(crate) fn next_run(streams: &Streams) -> Option<Run> {
    let last_safe = |sender| streams.agreed(sender).committed.min(streams.deliverable(sender));
    let number = Some(streams.queued(SEQUENCER) + 1).filter(|&it| it <= last_safe(SEQUENCER))?;
    let is_new = |&(sender, last): &Run| streams.queued(sender) < last;
    let (sender, last) = runs_of(streams, number).find(is_new)?;
    Some((sender, last.min(last_safe(sender)))).filter(is_new)
}

/// The chunks after `given` and up to `lasts`, in the order of a view that ends at `lasts`. If they are a
/// prefix of the order instead, that is the same. Without orderings, it is one sender after another.
pub(crate) fn runs(streams: &Streams, given: &[u64], lasts: &[u64]) -> Vec<Run> {
    let numbers =
        (given[SEQUENCER]..lasts[SEQUENCER].min(streams.held(SEQUENCER))).map(|it| it + 1);
    let covered = numbers.flat_map(|number| runs_of(streams, number));
    let within = covered.map(|(sender, last)| (sender, last.min(lasts[sender])));
    within.chain(lasts.iter().copied().enumerate()).collect()
}

/// Each chunk of [`runs`], by its sender and number.
pub(crate) fn chunks(streams: &Streams, given: &[u64], lasts: &[u64]) -> Vec<(Rank, u64)> {
    let mut position = given.to_vec();
    let numbers_of = |(sender, last): Run| {
        let before = position[sender];
        position[sender] = before.max(last);
        (before..last).map(move |it| (sender, it + 1))
    };
    runs(streams, given, lasts).into_iter().flat_map(numbers_of).collect()
}

/// What one chunk of the sequencer's adds to the order: all that it covers, and then itself.
fn runs_of(streams: &Streams, number: u64) -> impl Iterator<Item = Run> {
    let covered = streams.get(SEQUENCER, number).into_iter().flat_map(Chunk::covers);
    let others = covered.filter(|(sender, _)| (SEQUENCER + 1..streams.len()).contains(sender));
    others.chain([(SEQUENCER, number)])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::rig::{self, chunk};
    use crate::wire::Agreed;

    /// The sequencer hears from rank 2, orders, sends, hears from both others, orders, and hears from both again.
    fn ordered_twice() -> Streams {
        let mut streams = Streams::new(&rig::view(3), u64::MAX);
        let mut sequencer = Sequencer { covered: streams.all_held() };
        for step in "2o021o21".chars() {
            let sender = step.to_digit(10).map(|it| it as Rank);
            let chunk = sender.map_or_else(|| sequencer.ordering(&streams), |_| chunk(8));
            streams.receive(sender.unwrap_or(SEQUENCER), chunk.bytes()).unwrap();
        }
        streams
    }

    const ORDER: [(Rank, u64); 8] =
        [(2, 2), (0, 2), (0, 3), (1, 2), (2, 3), (0, 4), (1, 3), (2, 4)];

    #[test]
    fn any_stretch_of_the_order_follows_from_its_two_ends() {
        let streams = ordered_twice();
        let position = |count: usize| {
            let mut position = vec![Streams::VIEW_CHUNK; 3];
            ORDER[..count].iter().for_each(|&(sender, number)| position[sender] = number);
            position
        };
        for end in 0..=ORDER.len() {
            for start in 0..=end {
                assert_eq!(chunks(&streams, &position(start), &position(end)), ORDER[start..end]);
            }
        }
    }

    #[test]
    fn a_cut_leaves_out_chunks_that_a_ordering_covers() {
        let order = chunks(&ordered_twice(), &[1, 1, 1], &[4, 3, 1]);
        assert_eq!(order, [(0, 2), (0, 3), (1, 2), (0, 4), (1, 3)]);
    }

    #[test]
    fn a_chunk_waits_until_both_it_and_its_ordering_are_committed() {
        for first in [0, 2] {
            let mut streams = ordered_twice();
            for (sender, run) in [(first, None), (2 - first, Some((2, 2)))] {
                streams.agree(sender, Agreed::new(4, 0));
                assert_eq!(next_run(&streams), run);
            }
        }
    }
}
