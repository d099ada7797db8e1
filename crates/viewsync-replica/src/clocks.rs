//! Asks other servers what their wall clocks say, and answers them, for the [group's time](crate::group_time).

use minicbor::{Decode, Encode};
use viewsync_owners::{NOTICE_TAG, Network};
use viewsync_proto::{Name, View, tagged};

use crate::group_time::{GroupTime, Moment};

const TAG: u8 = NOTICE_TAG + 1;

/// A question or its answer may be lost, so it is repeated this often. A server outside the view that has not
/// answered by then is taken to be down.
const REPEAT_AFTER_US: i64 = 200_000;
/// One that is not on the roster is asked once, by the driver, which may first have to dial it.
const FLEET_WAIT_US: i64 = 1_000_000;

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
    roster: Vec<Name>,
    fleet: Vec<Name>,
    /// Questions for servers that have no replica of this group to take a notice.
    pub for_the_fleet: Vec<(Name, Moment)>,
    under_way: Vec<Question>,
}

impl Clocks {
    pub fn new(now: Moment) -> Clocks {
        let (members, roster, fleet, for_the_fleet, under_way) = Default::default();
        Clocks { time: GroupTime::new(now), members, roster, fleet, for_the_fleet, under_way }
    }

    pub fn enter_view(&mut self, view: &View, me: &Name) {
        self.members = view.members.iter().map(|it| it.server.clone()).collect();
        let rank = self.members.iter().position(|it| it == me);
        self.members.rotate_left(rank.unwrap_or_default());
        self.roster = view.configuration.roster.clone();
        [&mut self.members, &mut self.roster]
            .iter_mut()
            .for_each(|list| list.retain(|it| it != me));
        self.choose_peers();
    }

    pub fn set_fleet(&mut self, others: &[Name]) {
        if self.fleet != others {
            self.fleet = others.into();
            self.choose_peers();
        }
    }

    fn choose_peers(&mut self) {
        self.time.enter_view(&self.members, &self.roster, &self.fleet);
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
                self.hear(from, asked_us, Some(wall_us), now)
            }
            Err(_) => {}
        }
        true
    }

    pub fn hear(&mut self, from: &Name, asked_us: i64, wall_us: Option<i64>, now: Moment) {
        let is_answered = |it: &mut Question| it.peer == *from && it.asked.steady_us == asked_us;
        for question in self.under_way.extract_if(.., is_answered) {
            self.time.hear(from, question.asked, wall_us, now);
        }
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
            let Question { peer, asked, repeat_at_us } = question;
            if self.members.contains(peer) || self.roster.contains(peer) {
                *repeat_at_us = now.steady_us + REPEAT_AFTER_US;
                tell(network, peer, Notice::Question { asked_us: asked.steady_us });
            } else {
                *repeat_at_us = now.steady_us + FLEET_WAIT_US;
                self.for_the_fleet.push((peer.clone(), *asked));
            }
        }
    }
}

fn tell(network: &mut dyn Network, peer: &Name, notice: Notice) {
    network.tell(peer, tagged::append(vec![TAG], &notice).into());
}
