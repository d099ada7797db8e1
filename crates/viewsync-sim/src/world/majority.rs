//! Promise 4: a member may leave a minority only if a majority of its view has lately been running.

use viewsync_proto::{Member, Phase, View};

use super::World;
use crate::agenda::{MS, Micros};
use crate::marks::{Mark, server_name};
use crate::violation::{Checked, require};

/// The protocol's marks at the two ends of a minority.
const MARKS: [Mark; 2] =
    ["cannot reach a majority, and refuses sends", "the majority is back in reach"];
/// A running member of a minority takes a turn at least once a tick, so a longer gap is a pause.
const LONGEST_GAP: Micros = 150 * MS;
/// Two pongs and an answer, each as slow as any is waited for.
const DELAY_MATTERS_FOR: Micros = 4_500 * MS;

/// What is noted of one server.
#[derive(Default)]
pub(super) struct MajorityWatch {
    ran_at: Micros,
    /// When it last woke from a pause in which its clock stood still, and how far ahead that clock is.
    woke_at: Micros,
    clock_offset: i64,
    /// The end and the length of each such pause that was too short to count as one.
    short_stops: Vec<(Micros, Micros)>,
    has_news: bool,
    /// Its members that were in a minority when it last had news.
    in_minority: Vec<Member>,
}

impl MajorityWatch {
    pub fn hear(&mut self, mark: Mark) {
        self.has_news |= MARKS.contains(&mark);
    }

    /// When it was, that the server's own clock says was `span` ago.
    fn by_its_clock(&self, now: Micros, span: Micros) -> Micros {
        self.short_stops.iter().rev().fold(now.saturating_sub(span), |then, &(ended_at, length)| {
            if ended_at > then { then.saturating_sub(length) } else { then }
        })
    }
}

impl World {
    /// A member cannot tell which part of a round trip was slow, so an answer may be as old as all of it,
    /// and it stays fresh for two ticks.
    fn longest_slow_answer(&self, server: usize, view: &View, evict_after: Micros) -> Micros {
        let since = self.now().saturating_sub(DELAY_MATTERS_FOR);
        let others = self.servers_of(view).into_iter().filter(|&other| other != server);
        match others.map(|other| self.network.longest_round_trip(server, other, since)).max() {
            None | Some(0) => 0,
            Some(round_trip) => (round_trip + evict_after).min(evict_after * 15 / 2),
        }
    }

    /// Call after each of a server's turns.
    pub(super) fn check_majority(&mut self, server: usize) -> Checked {
        let offset = self.process(server).clock_offset;
        let (now, watch) = (self.now(), &mut self.servers[server].majority);
        let lost = std::mem::replace(&mut watch.clock_offset, offset) - offset;
        let gap = now - std::mem::replace(&mut watch.ran_at, now);
        if gap > LONGEST_GAP && lost != 0 {
            watch.woke_at = now;
        } else if (1..=gap as i64).contains(&lost) {
            watch.short_stops.push((now, lost as Micros));
        }
        if !std::mem::take(&mut watch.has_news) {
            return Ok(());
        }
        let (before, woke_at) = (std::mem::take(&mut watch.in_minority), watch.woke_at);
        for group in self.groups() {
            let Some(status) = self.status(server, group) else { continue };
            let Some((me, view)) = status.me.zip(status.view) else { continue };
            // Half a second with the default, since a slow network lengthens the timeout.
            let evict_after = view.configuration.evict_after.as_micros() as u64;
            let usual = (evict_after * 5 / 2).min(500 * MS).max(evict_after);
            let slow = self.longest_slow_answer(server, &view, evict_after);
            let lately = self.servers[server].majority.by_its_clock(now, usual.max(slow));
            if status.phase == Phase::Minority {
                self.servers[server].majority.in_minority.push(me);
            // One whose clock has stopped cannot tell how old an answer is.
            } else if before.contains(&me) && woke_at < lately {
                let has_run = |other: &usize| self.servers[*other].majority.ran_at >= lately;
                require!(
                    self.servers_of(&view).into_iter().filter(has_run).count() >= view.majority(),
                    "minority-refuses",
                    "{} claims a majority of {}, most of which is not running",
                    server_name(server),
                    view.id
                );
            }
        }
        Ok(())
    }
}
