//! Asks other servers what their wall clocks say, and answers them, for the [group's time](crate::group_time).

use minicbor::{Decode, Encode};
use viewsync_owners::{NOTICE_TAG, Network};
use viewsync_proto::{Name, View, tagged};

use crate::group_time::{GroupTime, Moment};

const TAG: u8 = NOTICE_TAG + 1;

/// A question or its answer may be lost, so it is repeated this often. A server outside the view that has not
/// answered by then is taken to be down.
const REPEAT_AFTER_US: i64 = 200_000;

#[derive(Encode, Decode)]
enum Notice {
    /// It is named by the asker's steady clock.
    #[n(0)]
    Question {
        #[n(0)]
        asked_us: i64,
    },
    #[n(1)]
    Answer {
        #[n(0)]
        asked_us: i64,
        #[n(1)]
        wall_us: i64,
    },
}

struct Question {
    peer: Name,
    asked: Moment,
    repeat_at_us: i64,
}

pub struct Clocks {
    pub time: GroupTime,
    members: Vec<Name>,
    under_way: Vec<Question>,
}

impl Clocks {
    pub fn new(now: Moment) -> Clocks {
        Clocks { time: GroupTime::new(now), members: Vec::new(), under_way: Vec::new() }
    }

    pub fn enter_view(&mut self, view: &View, me: &Name) {
        self.members = view.members.iter().map(|it| it.server.clone()).collect();
        let rank = self.members.iter().position(|it| it == me);
        self.members.rotate_left(rank.unwrap_or_default());
        let mut roster = view.configuration.roster.clone();
        [&mut self.members, &mut roster].iter_mut().for_each(|list| list.retain(|it| it != me));
        self.time.enter_view(&self.members, &roster);
        self.under_way.clear();
    }

    /// This server has been out of touch, perhaps because it was suspended with both its clocks.
    pub fn forget_readings(&mut self) {
        self.time.forget_readings();
        self.under_way.clear();
    }

    /// Returns whether it was one of the clocks' notes.
    pub fn handle_notice(
        &mut self,
        network: &mut dyn Network,
        now: Moment,
        from: &Name,
        notice: &[u8],
    ) -> bool {
        let Some(notice) = notice.strip_prefix(&[TAG]) else { return false };
        match minicbor::decode(notice) {
            Ok(Notice::Question { asked_us }) => {
                tell(network, from, Notice::Answer { asked_us, wall_us: now.wall_us });
            }
            Ok(Notice::Answer { asked_us, wall_us }) => {
                let is_answered =
                    |it: &mut Question| it.peer == *from && it.asked.steady_us == asked_us;
                for question in self.under_way.extract_if(.., is_answered) {
                    self.time.hear(from, question.asked, Some(wall_us), now);
                }
            }
            Err(_) => {}
        }
        true
    }

    /// Call it a few times a second, and whenever the time was needed and not known.
    pub fn poll(&mut self, network: &mut dyn Network, now: Moment) {
        let is_down = |it: &mut Question| {
            now.steady_us >= it.repeat_at_us && !self.members.contains(&it.peer)
        };
        for Question { peer, asked, .. } in self.under_way.extract_if(.., is_down) {
            self.time.hear(&peer, asked, None, now);
        }
        let due = self.time.take_due(now).into_iter();
        self.under_way.extend(due.map(|peer| Question {
            peer,
            asked: now,
            repeat_at_us: i64::MIN,
        }));
        for question in self.under_way.iter_mut().filter(|it| now.steady_us >= it.repeat_at_us) {
            question.repeat_at_us = now.steady_us + REPEAT_AFTER_US;
            tell(network, &question.peer, Notice::Question { asked_us: question.asked.steady_us });
        }
    }
}

fn tell(network: &mut dyn Network, peer: &Name, notice: Notice) {
    network.tell(peer, tagged::append(vec![TAG], &notice).into());
}
