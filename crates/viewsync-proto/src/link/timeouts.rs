//! How long each kind of silence may last, given the [slowness](crate::slowness).
//!
//! An eviction, a new connection and a repeated request all add to the load. So under load each is put off.

use std::time::Duration;

use super::Links;
use super::peer::Peer;
use crate::name::Name;
use crate::slowness::Pressure;
use crate::status::Slow;
use crate::time::{Time, Uptime};
use crate::timing::{
    CALL_UNANSWERED, LONGEST_CALL_UNANSWERED, LONGEST_COUNTED_STALL, LONGEST_HANDSHAKE,
    LONGEST_ROUND_TRIP, LONGEST_UNANSWERED, STALLED_AFTER, Timing,
};

/// How many times the lateness a peer may be silent before its connection is doubted.
pub(super) const LATENESSES_BORNE: u32 = 16;
const MOST_HANDSHAKES_UNDER_LOAD: usize = 40;

impl Links {
    /// A poll of the node begins.
    pub fn wake(&mut self, now: Time) {
        if let Some(late) = self.clock.wake(now) {
            self.slowness.record_timer(self.clock.read(now), late);
        }
    }

    /// It ends, and the next is `due`.
    pub fn sleep_until(&mut self, now: Time, due: Time) {
        let timeout = self.timeout(self.clock.read(now), self.timing, Duration::ZERO);
        self.clock.sleep_until(due.max(now), (timeout / 4).min(LONGEST_COUNTED_STALL));
    }

    /// The timeout of a group whose farthest member has this round trip.
    pub fn timeout(&self, now: Uptime, timing: Timing, distance: Duration) -> Duration {
        let for_distance = distance + distance.min(3 * timing.tick);
        let for_slowness = timing.timeout(self.lateness(now), self.slowness.longest_pause(now));
        for_slowness.max(for_distance.min(timing.longest_timeout()))
    }

    /// The silence that load alone may cause.
    pub(super) fn silence_of_load(&self, now: Uptime) -> Duration {
        (LATENESSES_BORNE * self.lateness(now)).min(LONGEST_CALL_UNANSWERED)
    }

    /// How long a server may be silent before direct messages for it fail.
    pub(super) fn call_timeout(&self, now: Uptime) -> Duration {
        self.silence_of_load(now).max(CALL_UNANSWERED).max(self.timing.evict_after)
    }

    /// How long it may be silent before its connection is replaced or, if it is a guest, closed.
    pub(super) fn connection_timeout(&self, now: Uptime, peer: &Peer) -> Duration {
        let timeout = 2 * self.silence_of_load(now).max(CALL_UNANSWERED);
        if peer.is_guest { timeout } else { timeout.min(LONGEST_UNANSWERED) }
    }

    /// Whether so many peers owe a pong under load that a handshake with each would keep the load up.
    pub(super) fn is_swamped(&self, now: Uptime) -> bool {
        self.pressure(now) != Pressure::Calm
            && self.peers.values().filter(|it| it.owed_since.is_some()).count()
                > MOST_HANDSHAKES_UNDER_LOAD
    }

    /// Whether this member has a connection or a dial that is then left alone.
    pub(super) fn can_wait(&self, now: Uptime, server: &Name) -> bool {
        self.peers.get(server).is_some_and(|peer| {
            !peer.is_guest
                && peer.current.or(peer.dial).is_some()
                && peer.silent_for(now) < LONGEST_HANDSHAKE
        })
    }

    pub(super) fn why_slow(&self, now: Uptime, peer: &Peer) -> Option<Slow> {
        if self.pressure(now) == Pressure::Own && self.slowness.lateness(now) >= STALLED_AFTER {
            Some(Slow::Starved)
        } else if peer.fastest? > LONGEST_ROUND_TRIP {
            Some(Slow::Distant)
        } else {
            let is_held_up = peer.owed_for(now).max(peer.round_trip) > 2 * peer.fastest?;
            (peer.steady_round_trip() > LONGEST_ROUND_TRIP
                || peer.frames.is_moving(now) && is_held_up)
                .then_some(Slow::Congested)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::action::ConnectionId;
    use crate::link::Reach;
    use crate::settings::Config;
    use crate::wire::Hello;

    fn at(millis: u64) -> Uptime {
        Uptime::default() + Duration::from_millis(millis)
    }

    /// A guest has connected, and never answers its ping.
    fn with_silent_guest() -> (Links, Name, ConnectionId) {
        let [me, guest] = ["a", "x"].map(|name| name.parse::<Name>().unwrap());
        let mut links = Links::new(&Config::of(me), 1, fastrand::Rng::with_seed(1));
        links.set_fleet(at(0), [guest.clone()].into());
        let (id, mut hello) = (links.handle_accepted(at(0), None), Vec::new());
        Hello { server: guest.clone(), ..links.me.clone() }.encode(&mut hello);
        links.handle_bytes(at(0), id, &hello, |_, _, _, _, _| Ok(()));
        (links, guest, id)
    }

    /// When this first `holds`, if every timer is so many milliseconds `late`.
    fn first(
        links: &mut Links,
        late: u64,
        mut holds: impl FnMut(&mut Links, Uptime) -> bool,
    ) -> u64 {
        let holds_at = |&millis: &u64| {
            links.slowness.record_timer(at(millis), Duration::from_millis(late));
            links.poll(at(millis));
            holds(links, at(millis))
        };
        (0..).step_by(100).find(holds_at).unwrap()
    }

    /// When messages for the guest begin to fail, and when its connection is closed.
    fn given_up_at(late: u64) -> (Uptime, u64) {
        let ((mut links, guest, id), mut fails_at) = (with_silent_guest(), None);
        let closed_at = first(&mut links, late, |links, now| {
            if links.reach(now, &guest) != Reach::Open(id) {
                fails_at.get_or_insert(now);
            }
            !links.is_open(id)
        });
        (fails_at.unwrap(), closed_at)
    }

    #[test]
    fn a_silent_guest_is_gone_around_before_it_is_hung_up_on() {
        assert_eq!(given_up_at(0), (at(500), 1000));
    }

    #[test]
    fn a_guest_keeps_its_connection_and_its_requests_under_load() {
        assert_eq!(given_up_at(400), (at(4000), 8000));
    }

    /// Promise 5 allows 2.5 s for a connection after a cut.
    #[test]
    fn a_starved_server_is_in_no_hurry_to_replace_a_members_connection_but_does_so_in_time() {
        let redialled_at = |late| {
            let (mut links, member, _) = with_silent_guest();
            links.set_peers(at(0), vec![[member.clone()].into()]);
            first(&mut links, late, |links, _| links.peers[&member].dial.is_some())
        };
        assert_eq!([0, 45, 125, 490].map(redialled_at), [100, 1400, 2500, 2500]);
    }
}
