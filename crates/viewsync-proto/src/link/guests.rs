//! How long guests take to answer, and so how long one may be silent.
//!
//! One silent guest among quick ones is behind a dead path, or is dead itself. When most are slow, the
//! fleet is overloaded. To give up on them then only adds new handshakes, and repeated requests, to its load.

use std::time::Duration;

use super::Links;
use super::peer::Peer;
use crate::name::Name;
use crate::time::Time;
use crate::timing::{
    CALL_UNANSWERED, CONGESTED_LATENESS, GUEST_ANSWER_COUNTS_FOR, LONGEST_CALL_UNANSWERED,
    STARVED_FOR, STARVED_REDIAL, STARVED_ROUND_TRIP,
};
use crate::wire::Congestion;

const ANSWERS_KEPT: usize = 8;
/// How many of the usual round trips a silence may last.
const ROUND_TRIPS_BORNE: u32 = 16;

/// The latest round trips to guests and when each ended, and how late the latest guests found their own peers.
#[derive(Default)]
pub(super) struct GuestAnswers([(Duration, Time); ANSWERS_KEPT], [Congestion; ANSWERS_KEPT]);

impl GuestAnswers {
    fn record(&mut self, now: Time, round_trip: Duration) {
        self.0.rotate_right(1);
        self.0[0] = (round_trip, now);
    }

    pub fn record_congestion(&mut self, theirs: Congestion) {
        self.1.rotate_right(1);
        self.1[0] = theirs;
    }

    /// A dial takes one round trip each for TCP, for TLS if there is any, and for the hello. If all took as
    /// long as the first, it is no sign of load.
    pub fn record_dial(&mut self, now: Time, took: Duration, connected_in: Option<Duration>) {
        let is_steady = |it: Duration| [2, 3].iter().any(|&n| took.abs_diff(n * it) <= it / 8);
        self.record(
            now,
            if connected_in.is_some_and(is_steady) { Duration::ZERO } else { took / 3 },
        );
    }

    /// Distance is steady, and load is not. So a round trip that repeats the fastest on its connection
    /// is no sign of load, however long it is.
    pub fn record_pong(&mut self, now: Time, round_trip: Duration, fastest: Option<Duration>) {
        let is_distance = fastest.is_some_and(|it| round_trip.abs_diff(it) <= it / 8);
        self.record(now, if is_distance { Duration::ZERO } else { round_trip });
    }
}

impl Links {
    /// What most of the latest round trips to guests have taken at least, if not for distance. Silence
    /// does not count, so a cut leaves this as it was.
    pub fn usual_round_trip(&self, now: Time) -> Duration {
        let mut round_trips = self.guest_answers.0.map(|(round_trip, at)| {
            if now - at < GUEST_ANSWER_COUNTS_FOR { round_trip } else { Duration::ZERO }
        });
        *round_trips.select_nth_unstable((ANSWERS_KEPT - 1) / 2).1
    }

    /// This server has lately been stalled, and most guests seem slow to it. So it is no one path that is.
    pub fn is_starved(&self, now: Time) -> bool {
        self.stalled_at.is_some_and(|at| now - at < STARVED_FOR)
            && self.usual_round_trip(now) >= STARVED_ROUND_TRIP
    }

    /// Whether half of the latest guests have said that their own peers are late. If not, then a starved
    /// server has only itself to blame for its long round trips.
    pub fn are_guests_congested(&self) -> bool {
        let is_late = |it: &&Congestion| Duration::from_micros(it.0.into()) >= CONGESTED_LATENESS;
        2 * self.guest_answers.1.iter().filter(is_late).count() >= ANSWERS_KEPT
    }

    /// Whether to leave the path to a peer as it is, with no new dial and no relay. Starved members
    /// would otherwise all shake hands with each other, again and again, and that would keep them starved.
    pub(super) fn is_given_time(&self, now: Time, server: &Name) -> bool {
        let is_in_time = |peer: &Peer| {
            let patience = self.guest_patience(now);
            peer.silent_for(now)
                < if peer.is_guest { patience } else { patience.min(STARVED_REDIAL) }
        };
        self.is_starved(now) && self.peers.get(server).is_some_and(is_in_time)
    }

    /// How long a server may be silent before direct messages for it fail.
    pub(super) fn call_patience(&self, now: Time) -> Duration {
        let earned = ROUND_TRIPS_BORNE * self.usual_round_trip(now);
        earned.clamp(CALL_UNANSWERED, LONGEST_CALL_UNANSWERED).max(self.timing.evict_after)
    }

    /// How long a guest may be silent before its connection is closed. It is kept for a while after
    /// its messages have begun to fail, since a late answer is the only way to learn that it was slow.
    pub(super) fn guest_patience(&self, now: Time) -> Duration {
        let earned = 2 * ROUND_TRIPS_BORNE * self.usual_round_trip(now);
        earned.clamp(2 * CALL_UNANSWERED, 2 * LONGEST_CALL_UNANSWERED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::ConnectionId;
    use crate::link::Reach;
    use crate::settings::Config;
    use crate::timing::{CONNECT_TIMEOUT, SLOWEST_REDIAL};
    use crate::wire::Hello;

    fn at(millis: u64) -> Time {
        Time::default() + Duration::from_millis(millis)
    }

    /// Ten guests have connected, and each has been pinged.
    fn with_guests() -> (Links, Vec<(Name, ConnectionId)>) {
        let config = Config::of("a".parse().unwrap());
        let mut links = Links::new(&config, 1, fastrand::Rng::with_seed(1));
        let names = Vec::from_iter((0..10).map(|n| format!("x{n}").parse::<Name>().unwrap()));
        links.set_fleet(at(0), names.iter().cloned().collect());
        let connect = |guest: Name| {
            let (id, mut hello) = (links.handle_accepted(at(0), None), Vec::new());
            Hello { server: guest.clone(), ..links.me.clone() }.encode(&mut hello);
            links.handle_bytes(at(0), id, &hello, |_, _, _, _, _| Ok(()));
            (guest, id)
        };
        let guests = names.into_iter().map(connect).collect();
        (links, guests)
    }

    /// The first guest stays silent, and so many others answer after 400 ms. Returns when messages for
    /// the first begin to fail, and when its connection is closed.
    fn given_up_at(slow: usize) -> (u64, u64) {
        let (mut links, guests) = with_guests();
        let ((silent, id), mut fails_at) = (&guests[0], None);
        for (guest, _) in &guests[1..=slow] {
            links.handle_pong(at(400), guest, Default::default());
        }
        for millis in (400..).step_by(100) {
            if links.reach(at(millis), silent) != Reach::Open(*id) {
                fails_at.get_or_insert(millis);
            }
            links.poll(at(millis));
            if !links.is_open(*id) {
                return (fails_at.unwrap(), millis);
            }
        }
        unreachable!()
    }

    #[test]
    fn a_silent_guest_is_gone_around_before_it_is_hung_up_on() {
        assert_eq!(given_up_at(0), (500, 1000));
    }

    #[test]
    fn a_few_slow_guests_do_not_hide_a_dead_path() {
        assert_eq!(given_up_at(4), (500, 1000));
    }

    #[test]
    fn a_guest_keeps_its_connection_and_its_requests_while_most_are_slow() {
        assert_eq!(given_up_at(9), (4000, 8000));
    }

    /// When a member that says nothing is dialled afresh, if nine guests have answered after so long.
    fn member_is_redialled_at(guests_took: u64, is_stalled: bool) -> u64 {
        let (mut links, guests) = with_guests();
        let member = guests[0].0.clone();
        links.set_peers(at(0), vec![[member.clone()].into()]);
        for (guest, _) in &guests[1..] {
            links.handle_pong(at(guests_took), guest, Default::default());
        }
        let is_dialled = |&millis: &u64| {
            links.stalled_at = is_stalled.then_some(at(millis));
            links.poll(at(millis));
            links.peers[&member].dial.is_some()
        };
        (500..).step_by(500).find(is_dialled).unwrap()
    }

    #[test]
    fn a_starved_server_is_in_no_hurry_to_replace_its_connections_to_members() {
        assert_eq!(member_is_redialled_at(125, true), 2500);
        assert_eq!(member_is_redialled_at(45, true), 1500, "32 round trips are less than that");
        assert_eq!(member_is_redialled_at(125, false), 500, "its guests are only far away");
        assert_eq!(member_is_redialled_at(1, true), 500, "it has only been stalled");
    }

    /// Promise 5 allows this long for a connection after a cut.
    #[test]
    fn however_slow_its_guests_a_starved_server_replaces_a_members_connection_in_time_for_a_view() {
        let allowed = (CONNECT_TIMEOUT + SLOWEST_REDIAL).as_millis() as u64;
        assert!([150, 250, 490].iter().all(|&took| member_is_redialled_at(took, true) <= allowed));
    }

    /// Eight guests are dialled. So many milliseconds pass until each has connected, said hello, and answered.
    fn usual_after_dials([connected, greeted, answered]: [u64; 3]) -> Duration {
        let config = Config::of("a".parse().unwrap());
        let mut links = Links::new(&config, 1, fastrand::Rng::with_seed(1));
        let names = Vec::from_iter((0..8).map(|n| format!("x{n}").parse::<Name>().unwrap()));
        links.set_fleet(at(0), names.iter().cloned().collect());
        for guest in &names {
            let Reach::Dialling(id) = links.reach(at(0), guest) else {
                panic!("it is not dialled")
            };
            let mut hello = Vec::new();
            Hello { server: guest.clone(), ..links.me.clone() }.encode(&mut hello);
            links.handle_connected(at(connected), id);
            links.handle_bytes(at(greeted), id, &hello, |_, _, _, _, _| Ok(()));
        }
        let after_dials = links.usual_round_trip(at(greeted));
        names.iter().for_each(|it| links.handle_pong(at(answered), it, Default::default()));
        after_dials.max(links.usual_round_trip(at(answered)))
    }

    #[test]
    fn a_far_server_that_keeps_dialling_new_guests_does_not_find_them_slow() {
        assert_eq!(usual_after_dials([450, 1355, 1810]), Duration::ZERO);
        assert_eq!(usual_after_dials([450, 905, 1360]), Duration::ZERO, "with no TLS");
        assert_eq!(usual_after_dials([1, 1350, 1800]), Duration::from_millis(450), "with load");
    }

    #[test]
    fn guests_that_are_slow_only_to_this_server_are_not_congested() {
        let are_congested = |late: usize| {
            let (mut links, guests) = with_guests();
            for (nth, (guest, _)) in guests[..ANSWERS_KEPT].iter().enumerate() {
                links.handle_pong(
                    at(400),
                    guest,
                    Congestion(if nth < late { 20_000 } else { 500 }),
                );
            }
            links.are_guests_congested()
        };
        assert_eq!([0, 3, 4].map(are_congested), [false, false, true]);
    }

    /// Each guest takes 400 ms to answer, and then so long.
    fn usual_after(second_took: u64) -> Duration {
        let (mut links, guests) = with_guests();
        for (guest, _) in &guests {
            links.handle_pong(at(400), guest, Default::default());
            links.ping(at(400), guest);
        }
        let now = at(400 + second_took);
        guests.iter().for_each(|(it, _)| links.handle_pong(now, it, Default::default()));
        links.usual_round_trip(now)
    }

    #[test]
    fn guests_that_are_only_far_away_are_not_slow() {
        assert_eq!([380, 420].map(usual_after), [Duration::ZERO; 2]);
        assert_eq!([300, 500].map(usual_after), [300, 500].map(Duration::from_millis));
    }

    #[test]
    fn slowness_is_forgotten_with_quick_answers_or_with_time() {
        let (mut links, guests) = with_guests();
        guests.iter().for_each(|(it, _)| links.handle_pong(at(400), it, Default::default()));
        assert_eq!(links.call_patience(at(10_400)), CALL_UNANSWERED);
        // It is in use, and so is never quiet.
        let busy = &guests[0].0;
        for millis in [500, 600, 700, 800] {
            assert!(links.call_patience(at(millis)) > CALL_UNANSWERED);
            links.hear(at(millis), busy);
            links.reach(at(millis), busy);
            links.handle_pong(at(millis + 1), busy, Default::default());
        }
        assert_eq!(links.call_patience(at(900)), CALL_UNANSWERED);
    }
}
