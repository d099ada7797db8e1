//! Which of a connection's requests are tried at this server's own member, and which go straight to the owner.
//!
//! Nothing but speed depends on it. A write that is tried here and makes an edit has lost a round trip. And a
//! connection has one run under way, so each change of place in a pipeline costs it a whole round.

use std::collections::VecDeque;

use super::backlog::Request;

/// So many of the latest writes say whether the next is likely to make an edit.
const REMEMBERED_WRITES: i32 = 16;
/// They are tried here if fewer than one in so many did.
const WRITES_PER_EDIT: i32 = 3;
const REMEMBERED_REQUESTS: usize = 2048;
/// A pipeline is split around its edits only if they are this many requests apart, on average.
const LEAST_SPACING: usize = 32;
/// And only if a lane's connections can then still be given this many answers in each round.
const LEAST_ANSWERS_PER_ROUND: usize = 2048;
/// Fewer requests between two edits are not worth coming back for.
const LEAST_STRETCH: usize = 4;

/// What has become of one connection's latest requests.
#[derive(Default)]
pub struct Habits {
    /// Positive while few of its writes make edits. So a connection whose writes all do never has one tried.
    idle_writes: i32,
    requests: usize,
    edits: usize,
}

impl Habits {
    /// A read can make an edit too, by finding that a key's time is up.
    pub fn note_replies(&mut self, requests: usize, writes: usize, edits: usize) {
        let change = writes as i32 - WRITES_PER_EDIT * edits.min(writes) as i32;
        self.idle_writes = (self.idle_writes + change).clamp(-REMEMBERED_WRITES, REMEMBERED_WRITES);
        (self.requests, self.edits) = (self.requests + requests, self.edits + edits);
        while self.requests > REMEMBERED_REQUESTS {
            (self.requests, self.edits) = (self.requests / 2, self.edits / 2);
        }
    }

    /// How many of these to try here, in a lane with so many connections. With none, the first goes to the owner.
    pub fn local_run(&self, requests: &VecDeque<Request>, connections: usize) -> usize {
        let stretch = requests.iter().take_while(|it| self.is_worth_trying(it)).count();
        let may_meet_edit = self.edits > 0 && stretch > self.spacing();
        match self.splits(connections) {
            true if stretch < LEAST_STRETCH && stretch < requests.len() => 0,
            // What follows an edit is only copied in vain.
            true if may_meet_edit => stretch.min(4 * self.spacing()),
            true => stretch,
            false if stretch < requests.len() => 0,
            false if may_meet_edit && requests.iter().any(|it| it.writes) => 0,
            false => stretch,
        }
    }

    /// How many of these to send to the owner, given that the first must go.
    pub fn forwarded_run(&self, requests: &VecDeque<Request>, connections: usize) -> usize {
        if !self.splits(connections) {
            return requests.len();
        }
        let mut end = 1;
        while let Some(gap) =
            requests.iter().skip(end).take(LEAST_STRETCH).position(|it| !self.is_worth_trying(it))
        {
            end += gap + 1;
        }
        if end + LEAST_STRETCH > requests.len() { requests.len() } else { end }
    }

    pub fn is_worth_trying(&self, request: &Request) -> bool {
        !request.needs_owner && (!request.writes || self.idle_writes > 0)
    }

    fn spacing(&self) -> usize {
        self.requests / (self.edits + 1)
    }

    fn splits(&self, connections: usize) -> bool {
        self.spacing() >= LEAST_SPACING && self.spacing() * connections >= LEAST_ANSWERS_PER_ROUND
    }
}

#[cfg(test)]
mod tests {
    use super::super::backlog::Kind;
    use super::*;

    /// `r` reads, `c` is a claim, and `w` always writes.
    fn pipeline(letters: &str) -> VecDeque<Request> {
        let (slot, part, encoded_bytes, sent_bytes, arrived, started) = Default::default();
        let request = |letter| Request {
            kind: Kind::Watch,
            slot,
            part,
            encoded_bytes,
            sent_bytes,
            arrived,
            started,
            writes: letter != 'r',
            needs_owner: letter == 'w',
        };
        letters.chars().map(request).collect()
    }

    fn after(requests: usize, writes: usize, edits: usize) -> Habits {
        let mut habits = Habits::default();
        habits.note_replies(requests, writes, edits);
        habits
    }

    #[test]
    fn claims_are_tried_here_only_while_most_of_them_lose() {
        let (mut habits, claim) = (Habits::default(), pipeline("c"));
        assert_eq!((habits.local_run(&claim, 1), habits.local_run(&pipeline("r"), 1)), (0, 1));
        (0..1000).for_each(|_| habits.note_replies(1, 1, 0));
        let wins_in_vain = std::iter::from_fn(|| {
            (habits.local_run(&claim, 1) == 1).then(|| habits.note_replies(1, 1, 1))
        });
        assert_eq!(wins_in_vain.take(100).count(), 8);
    }

    #[test]
    fn a_pipeline_is_split_only_if_its_edits_are_rare_and_it_has_company() {
        let (rare, common) = (after(1000, 500, 9), after(1000, 100, 99));
        let (before, from) = (pipeline("rcrcrwrrwrcrcr"), pipeline("wrrwrcrcr"));
        assert_eq!((rare.local_run(&before, 50), rare.forwarded_run(&from, 50)), (5, 4));
        for (habits, connections) in [(&rare, 4), (&common, 5000)] {
            assert_eq!(habits.local_run(&before, connections), 0);
            assert_eq!(habits.forwarded_run(&before, connections), before.len());
        }
    }
}
