//! Gives other servers leave to send their large questions, in turn, so that none is taken in and then declined.
//!
//! A question has room from its leave until its reply. Askers take turns, and each one's questions keep their order.

use std::collections::{HashMap, HashSet, VecDeque};

use viewsync::Name;

use super::{Exchange, PART_BYTES};

/// The parts that may be on their way. One asker, which may be slow, has no more than half unless it has one question.
const MOST_ARRIVING: usize = (48 << 20) / PART_BYTES;
/// Those and the unanswered ones, for one group. The rest of what a router holds is left for small questions.
const MOST_FOR_A_GROUP: usize = (48 << 20) / PART_BYTES;
const MOST_WAITING: usize = 1 << 13;

/// What one question takes.
#[derive(Clone)]
pub struct Room {
    /// `None` if it is only to be passed on.
    pub group: Option<Name>,
    pub parts: usize,
}

/// `T` is for telling an asker to go on.
pub struct Line<T> {
    waiting: VecDeque<(Exchange, Room, T)>,
    arriving: HashMap<Exchange, Room>,
    by_group: HashMap<Option<Name>, usize>,
}

impl<T> Default for Line<T> {
    fn default() -> Line<T> {
        Line { waiting: VecDeque::new(), arriving: HashMap::new(), by_group: HashMap::new() }
    }
}

impl<T> Line<T> {
    pub fn join(&mut self, exchange: Exchange, room: Room, asker: T) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back((exchange, room, asker));
        }
    }

    /// The next that may be sent. A group that has no room holds up no other.
    pub fn admit(&mut self) -> Option<(Exchange, T)> {
        let mut full_groups = HashSet::new();
        let at = self.waiting.iter().position(|((asker, _), room, _)| {
            let held = self.by_group.get(&room.group).copied().unwrap_or(0);
            if held + room.parts > MOST_FOR_A_GROUP || full_groups.contains(&room.group) {
                full_groups.insert(&room.group);
                return false;
            }
            let own = self.arriving_from(|it| it == asker);
            own == 0 || own + room.parts <= MOST_ARRIVING / 2
        })?;
        (self.arriving_parts() + self.waiting[at].1.parts <= MOST_ARRIVING).then_some(())?;
        let (exchange, room, asker) = self.waiting.remove(at)?;
        self.waiting.make_contiguous().sort_by_key(|it| it.0.0 == exchange.0);
        *self.by_group.entry(room.group.clone()).or_default() += room.parts;
        self.arriving.insert(exchange.clone(), room).into_iter().for_each(|it| self.release(&it));
        Some((exchange, asker))
    }

    fn arriving_from(&self, is_asker: impl Fn(&Name) -> bool) -> usize {
        self.arriving.iter().filter(|it| is_asker(&it.0.0)).map(|it| it.1.parts).sum()
    }

    pub fn arriving_parts(&self) -> usize {
        self.arriving_from(|_| true)
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How many parts it has leave for, if any.
    pub fn leave_of(&self, exchange: &Exchange) -> Option<usize> {
        self.arriving.get(exchange).map(|it| it.parts)
    }

    /// No more of it will come. Its room is to be [released](Line::release).
    pub fn finish(&mut self, exchange: &Exchange) -> Option<Room> {
        self.arriving.remove(exchange)
    }

    pub fn release(&mut self, room: &Room) {
        self.by_group.entry(room.group.clone()).and_modify(|it| *it -= room.parts);
        self.by_group.retain(|_, parts| *parts > 0);
    }

    /// Takes back its leave and its places.
    pub fn forget(&mut self, asker: &Name) {
        self.waiting.retain(|it| it.0.0 != *asker);
        let rooms = Vec::from_iter(self.arriving.extract_if(|it, _| it.0 == *asker));
        rooms.iter().for_each(|it| self.release(&it.1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each question is of 10 MiB, and is named by its asker's letter and its group's.
    fn line_of(questions: &str) -> Line<&str> {
        let mut line = Line::default();
        for (number, it) in (0..).zip(questions.split(' ')) {
            let room = Room { group: it[1..].parse().ok(), parts: 40 };
            line.join((it[..1].parse().unwrap(), number), room, it);
        }
        line
    }

    /// Lets in all that it can, and gives their rooms once they have arrived.
    fn take_in<'a>(line: &mut Line<&'a str>) -> (Vec<&'a str>, Vec<Room>) {
        let admitted = Vec::from_iter(std::iter::from_fn(|| line.admit()));
        admitted.into_iter().map(|(exchange, it)| (it, line.finish(&exchange).unwrap())).unzip()
    }

    #[test]
    fn askers_take_turns_and_a_group_that_answers_nothing_holds_up_no_other() {
        let mut line = line_of("ag ag ag bg bg cg cg dg eh");
        let (first, rooms) = take_in(&mut line);
        assert_eq!(first, ["ag", "bg", "cg", "dg"]);
        assert_eq!(take_in(&mut line).0, ["eh"]);
        rooms.iter().for_each(|it| line.release(it));
        assert_eq!(take_in(&mut line).0, ["ag", "bg", "cg", "ag"]);
    }

    #[test]
    fn an_asker_that_sends_nothing_keeps_only_half_of_the_room_until_it_is_forgotten() {
        let mut line = line_of("ag ah ai aj");
        assert_eq!(std::iter::from_fn(|| line.admit()).count(), 2);
        line.forget(&"a".parse().unwrap());
        assert!(!line.has_waiters() && line.by_group.is_empty() && line.arriving_parts() == 0);
    }
}
