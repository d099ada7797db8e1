//! The requests that wait for one partition: whose go next, and how many.
//!
//! An owner answers only as much of a batch as fits in one message, which may be two large values. So
//! a backlog can be far longer than a batch. Clients then take turns, and a batch carries little more
//! than will be answered, or the whole backlog would be sent again for every two replies.

use std::collections::VecDeque;

use hashbrown::HashMap;

/// Says whose an item is. Those of one client keep their order.
pub trait OfClient {
    fn client(&self) -> usize;
}

pub struct Backlog<T> {
    /// The clients that have something waiting, with the next to be served first.
    turns: VecDeque<usize>,
    by_client: HashMap<usize, VecDeque<T>>,
    batch_limit: usize,
}

impl<T> Default for Backlog<T> {
    fn default() -> Backlog<T> {
        Backlog { turns: VecDeque::new(), by_client: HashMap::new(), batch_limit: usize::MAX }
    }
}

impl<T: OfClient> Backlog<T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push_back(&mut self, item: T) {
        let own = self.by_client.entry(item.client()).or_default();
        if own.is_empty() {
            self.turns.push_back(item.client());
        }
        own.push_back(item);
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let client = self.turns.pop_front()?;
        let own = self.by_client.get_mut(&client)?;
        let item = own.pop_front();
        match own.is_empty() {
            true => drop(self.by_client.remove(&client)),
            false => self.turns.push_back(client),
        }
        item
    }

    /// Undoes a [`Backlog::pop_front`], so that its client does not lose the turn.
    pub fn push_front(&mut self, item: T) {
        let own = self.by_client.entry(item.client()).or_default();
        if !own.is_empty() {
            let place = self.turns.iter().rposition(|&client| client == item.client());
            place.map(|place| self.turns.remove(place));
        }
        self.turns.push_front(item.client());
        own.push_front(item);
    }

    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.pop_front())
    }

    pub fn retain_mut(&mut self, mut stays: impl FnMut(&mut T) -> bool) {
        self.by_client.retain(|_, own| {
            own.retain_mut(&mut stays);
            !own.is_empty()
        });
        self.turns.retain(|client| self.by_client.contains_key(client));
    }

    /// The most requests that are worth sending at once.
    pub fn batch_limit(&self) -> usize {
        self.batch_limit
    }

    /// The owner has answered this many of a batch, which is at least one.
    pub fn note_answered(&mut self, answered: usize, sent: usize) {
        let has_fitted = if answered < sent { answered } else { self.batch_limit };
        self.batch_limit = has_fitted.saturating_mul(2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl OfClient for (usize, usize) {
        fn client(&self) -> usize {
            self.0
        }
    }

    /// Works a backlog off through an owner that answers two at a time. Also counts what was sent.
    fn answer_in_twos(mut backlog: Backlog<(usize, usize)>) -> (Vec<(usize, usize)>, usize) {
        let (mut answered, mut sent) = (Vec::new(), 0);
        while !backlog.is_empty() {
            let limit = backlog.batch_limit();
            let mut batch: Vec<_> = backlog.drain().take(limit).collect();
            let fits = batch.len().min(2);
            sent += batch.len();
            backlog.note_answered(fits, batch.len());
            answered.extend(batch.drain(..fits));
            batch.into_iter().rev().for_each(|item| backlog.push_front(item));
        }
        (answered, sent)
    }

    fn backlog_of(lengths: &[usize]) -> Backlog<(usize, usize)> {
        let mut backlog = Backlog::default();
        for (client, &length) in lengths.iter().enumerate() {
            (0..length).for_each(|number| backlog.push_back((client, number)));
        }
        backlog
    }

    #[test]
    fn a_modest_client_does_not_wait_for_all_of_anothers_backlog() {
        let (answered, _) = answer_in_twos(backlog_of(&[100, 100, 100, 2]));
        assert_eq!((answered[3], answered[7]), ((3, 0), (3, 1)));
        for client in 0..3 {
            assert!(answered.iter().filter(|it| it.0 == client).map(|it| it.1).eq(0..100));
        }
    }

    #[test]
    fn a_long_backlog_is_not_sent_again_for_every_two_replies() {
        let (answered, sent) = answer_in_twos(backlog_of(&[1000]));
        assert_eq!(answered.len(), 1000);
        assert!(sent <= 3000, "{sent}");
    }

    #[test]
    fn batches_grow_again_once_they_are_answered_whole() {
        let mut backlog = backlog_of(&[]);
        backlog.note_answered(2, 100);
        (0..10).for_each(|_| backlog.note_answered(4, 4));
        assert_eq!(backlog.batch_limit(), 4096);
    }
}
