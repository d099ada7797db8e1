//! Messages from the application to one other server, over the connection that the groups use.
//!
//! They are outside every group, and are lost with their connection. A server that shares no group with
//! this one is dialled when there is a message for it, as a guest, and is hung up on once there have
//! been none for a while. So an idle server has connections only to the members of its own groups.

use std::time::Duration;

use bytes::Bytes;
use tracing::debug;

use super::Links;
use super::output::Output;
use super::peer::Peer;
use crate::action::ConnectionId;
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{CALL_UNANSWERED, CONNECT_TIMEOUT, REDIAL_UNANSWERED};
use crate::wire::{Envelope, Frame, Head, Malformed, Pieces};

/// The least time between two dials for direct messages.
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// A connection that was made for direct messages is closed this long after the last.
const CALL_LASTS: Duration = Duration::from_secs(5);

/// Whether a direct message could be sent to a server now.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// It could, on this connection.
    Open(ConnectionId),
    /// This connection is being made, or tested.
    Dialling(ConnectionId),
    /// The last dial failed, the server has stopped answering, it has been deleted from the fleet, or it is this one.
    Unreachable,
}

/// A direct message that has arrived.
#[derive(Debug)]
pub struct Direct {
    /// Who sent it.
    pub from: Name,
    /// The connection that it came on, which is where a reply belongs.
    pub connection: ConnectionId,
    /// What it is.
    pub envelope: Envelope,
    /// The application's bytes.
    pub payload: Bytes,
}

impl Peer {
    pub(super) fn is_undeliverable(&self, now: Uptime) -> bool {
        self.called_at.is_some_and(|at| now - at < CALL_UNANSWERED)
            && self.silent_for(now) >= REDIAL_UNANSWERED
    }
}

impl Links {
    /// Dials the server if need be. Call it again while waiting for a reply, so that silence is noticed.
    pub fn reach(&mut self, now: Uptime, server: &Name) -> Reach {
        if self.is_barred(server) || *server == self.me.server {
            return Reach::Unreachable;
        }
        let timeout = self.call_timeout(now);
        let (tick, is_brisk) = (self.timing.tick, self.lateness(now).is_zero());
        let is_quiet = |peer: &Peer| {
            // A member that is called again and again may be holding up its whole group.
            let is_awaited =
                is_brisk && !peer.is_guest && peer.called_at.is_some_and(|at| now - at < tick / 3);
            now - peer.heard_at >= if is_awaited { tick / 5 } else { tick }
                || peer.is_due_a_test(now)
        };
        let silent_for = match self.peers.get(server).is_some_and(is_quiet) {
            true => self.watch(now, server),
            false => Duration::ZERO,
        };
        let is_silent = silent_for >= timeout;
        // Only now, since that ping may have closed the connection, and a guest is forgotten with it.
        let peer = self.peers.entry(server.clone()).or_insert_with(|| Peer::new(now, true));
        peer.called_at = Some(now);
        if peer.is_guest && peer.current.or(peer.dial).is_none() && now >= peer.call_again_at {
            peer.call_again_at = now + CALL_AGAIN_AFTER;
            self.dial(now, server, CONNECT_TIMEOUT, None);
        }
        let peer = &self.peers[server];
        match (peer.current, peer.detour.or(peer.dial)) {
            _ if is_silent => Reach::Unreachable,
            (Some(open), _) => Reach::Open(open),
            (None, Some(dial)) => Reach::Dialling(dial),
            (None, None) => Reach::Unreachable,
        }
    }

    /// A request that crossed a guest's hang-up would be in doubt. So one that has long been quiet first answers a ping.
    pub fn reach_for_request(&mut self, now: Uptime, server: &Name) -> Reach {
        let may_hang_up = |peer: &Peer| peer.is_guest && now - peer.heard_at >= CALL_LASTS / 2;
        match self.reach(now, server) {
            Reach::Open(id) if may_hang_up(&self.peers[server]) => Reach::Dialling(id),
            reach => reach,
        }
    }

    pub fn send_direct(
        &mut self,
        now: Uptime,
        id: ConnectionId,
        envelope: Envelope,
        payload: &Bytes,
    ) {
        // The groups use this connection too, so it is better to lose the one message.
        if matches!(envelope, Envelope::OneWay(_)) && !self.has_room_for_message(id, payload.len())
        {
            return;
        }
        let mut frame = Frame::new(&Head::Direct(envelope));
        frame.push(0, 0, payload);
        if !self.has_room_for_request(id) {
            frame.shrink_to_fit();
        }
        let push =
            |output: &mut Output| output.push_direct(frame, matches!(envelope, Envelope::Reply(_)));
        if self.is_open(id) && self.write(id, push) == Some(false) {
            debug!("closed a connection on which direct messages were not being read");
            self.close(now, id);
        }
    }

    pub fn has_room_for_request(&self, id: ConnectionId) -> bool {
        self.connections.get(&id).is_none_or(|it| it.output.has_room_for_request())
    }

    pub fn has_room_for_message(&self, id: ConnectionId, bytes: usize) -> bool {
        self.connections.get(&id).is_none_or(|it| it.output.has_room_for_message(bytes))
    }

    pub(super) fn handle_direct(
        &mut self,
        from: &Name,
        connection: ConnectionId,
        envelope: Envelope,
        mut pieces: Pieces,
    ) -> Result<(), Malformed> {
        let piece = pieces.next().ok_or(Malformed("a direct message has no payload"))??;
        let payload = Bytes::copy_from_slice(piece.bytes);
        self.directs.push_back(Direct { from: from.clone(), connection, envelope, payload });
        Ok(())
    }

    /// Hangs up on the guests that have lately been neither called nor heard. One that awaits a reply keeps pinging.
    pub(super) fn end_idle_calls(&mut self, now: Uptime) {
        let mut idle = Vec::new();
        self.peers.retain(|_, peer| {
            let is_over =
                peer.called_at.take_if(|at| now - peer.heard_at.max(*at) >= CALL_LASTS).is_some();
            let hangs_up = is_over && peer.is_guest;
            idle.extend(
                [peer.current, peer.dial, peer.side_dial]
                    .into_iter()
                    .flatten()
                    .filter(|_| hangs_up),
            );
            !hangs_up
        });
        idle.into_iter().for_each(|id| self.close(now, id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::settings::Config;
    use crate::wire::Hello;

    /// The links of `me`, with a guest whose first ping has been answered.
    fn with_guest(me: &str, guest: &str) -> (Links, ConnectionId) {
        let [me, guest] = [me, guest].map(|name| name.parse::<Name>().unwrap());
        let (mut links, start) =
            (Links::new(&Config::of(me), 1, fastrand::Rng::with_seed(1)), Uptime::default());
        links.me.cluster = "cluster".parse().unwrap();
        links.set_fleet(start, [guest.clone()].into());
        let (id, mut hello) = (links.handle_accepted(start, None), Vec::new());
        Hello { server: guest.clone(), ..links.me.clone() }.encode(&mut hello);
        links.handle_bytes(start, id, &hello, |_, _, _, _, _| Ok(()));
        links.handle_pong(start, &guest, Default::default());
        output(&mut links, id);
        (links, id)
    }

    fn output(links: &mut Links, id: ConnectionId) -> Vec<u8> {
        let mut out = std::collections::VecDeque::new();
        while links.poll_transmit(id, &mut out) {}
        out.into_iter().flatten().collect()
    }

    #[test]
    fn a_request_that_takes_seconds_to_cross_is_not_taken_for_silence() {
        let ((mut asker, out), (mut owner, back)) = (with_guest("x", "a"), with_guest("a", "x"));
        let mut now = Uptime::default();
        asker.send_direct(now, out, Envelope::Request(1, 1), &vec![0; 200_000].into());
        for bytes in output(&mut asker, out).chunks(5000) {
            now = now + Duration::from_millis(100);
            asker.poll(now);
            assert_eq!(asker.reach(now, &owner.me.server), Reach::Open(out));
            owner.handle_bytes(now, back, bytes, |_, _, _, _, _| Ok(()));
            // Even an empty read would count as a sign of life.
            for bytes in output(&mut owner, back).chunks(5000) {
                asker.handle_bytes(now, out, bytes, |_, _, _, _, _| Ok(()));
            }
        }
        assert_eq!(owner.directs.len(), 1);
    }

    #[test]
    fn a_guest_is_hung_up_on_only_once_it_has_stopped_waiting_for_a_reply() {
        let ((mut asker, out), (mut callee, back)) = (with_guest("x", "a"), with_guest("a", "x"));
        let mut now = Uptime::default();
        callee.reach(now, &asker.me.server);
        while now < Uptime::default() + 2 * CALL_LASTS {
            now = now + Duration::from_millis(100);
            asker.reach(now, &callee.me.server);
            callee.handle_bytes(now, back, &output(&mut asker, out), |_, _, _, _, _| Ok(()));
            asker.handle_bytes(now, out, &output(&mut callee, back), |_, _, _, _, _| Ok(()));
            callee.poll(now);
            assert!(callee.is_open(back));
        }
        callee.poll(now + CALL_LASTS);
        assert!(!callee.is_open(back));
    }

    #[test]
    fn no_request_crosses_the_closing_of_an_idle_connection() {
        let path = Duration::from_millis(200);
        for idle in (0..50).map(|it| CALL_LASTS * it / 50) {
            let ((mut asker, out), (mut callee, back)) =
                (with_guest("x", "a"), with_guest("a", "x"));
            let (name, now) = (callee.me.server.clone(), Uptime::default() + idle);
            callee.reach(Uptime::default(), &asker.me.server);
            let is_sent = asker.reach_for_request(now, &name) == Reach::Open(out);
            callee.end_idle_calls(now + path);
            assert!(callee.is_open(back) || !is_sent, "lost after {idle:?}");
            if callee.is_open(back) {
                callee.handle_bytes(now + path, back, &output(&mut asker, out), |_, _, _, _, _| {
                    Ok(())
                });
                let now = now + 2 * path;
                for bytes in output(&mut callee, back).chunks(5000) {
                    asker.handle_bytes(now, out, bytes, |_, _, _, _, _| Ok(()));
                }
                assert_eq!(asker.reach_for_request(now, &name), Reach::Open(out));
                callee.end_idle_calls(now + path);
                assert!(callee.is_open(back));
            }
        }
    }

    /// A member wakes a second after it was dialled afresh. Returns whether the old connection is kept,
    /// once these of its answers have come: 0 is its pong, and 1 its hello.
    fn is_kept_after(answers: &[usize]) -> bool {
        let ((mut asker, out), (mut callee, back)) = (with_guest("x", "a"), with_guest("a", "x"));
        let (mut now, name) = (Uptime::default(), callee.me.server.clone());
        asker.set_peers(now, vec![[name.clone()].into()]);
        while asker.peers[&name].dial.is_none() {
            now = now + Duration::from_millis(100);
            asker.reach(now, &name);
            asker.poll(now);
        }
        let (dial, call) = (asker.peers[&name].dial.unwrap(), callee.handle_accepted(now, None));
        asker.handle_connected(now, dial);
        now = now + Duration::from_secs(1);
        for (from, to) in [(dial, call), (out, back)] {
            callee.handle_bytes(now, to, &output(&mut asker, from), |_, _, _, _, _| Ok(()));
        }
        for (from, to) in answers.iter().map(|&it| [(back, out), (call, dial)][it]) {
            asker.handle_bytes(now, to, &output(&mut callee, from), |_, _, _, _, _| Ok(()));
        }
        asker.poll(now + Duration::from_millis(100));
        assert!(callee.is_open(back) && asker.is_open(out) != asker.is_open(dial));
        asker.is_open(out)
    }

    #[test]
    fn a_member_that_wakes_keeps_the_connection_that_its_requests_are_on() {
        assert_eq!([&[0, 1][..], &[1, 0], &[1]].map(is_kept_after), [true, true, false]);
    }

    #[test]
    fn one_way_messages_that_do_not_fit_are_dropped_and_replies_are_kept() {
        let (large, now) = (Bytes::from(vec![0; 256 << 10]), Uptime::default());
        for (envelope, sent) in [(Envelope::OneWay(1), 59), (Envelope::Reply(1), 100)] {
            let (mut links, id) = with_guest("a", "x");
            (0..100).for_each(|_| links.send_direct(now, id, envelope, &large));
            assert!(links.is_open(id) && !links.has_room_for_message(id, large.len()));
            assert_eq!(output(&mut links, id).len() / large.len(), sent);
        }
    }

    /// Each of its requests is put off with a few bytes, which take about a hundred while they wait.
    #[test]
    fn a_peer_that_asks_and_never_reads_is_hung_up_on() {
        let ((mut links, id), now) = (with_guest("a", "x"), Uptime::default());
        for number in 0..1 << 18 {
            links.send_direct(now, id, Envelope::Deferred(number), &Bytes::new());
            assert!(links.is_open(id) || number > 1 << 16);
        }
        assert!(!links.is_open(id));
    }

    /// A cache server that has just left a group still has a route that names it as an owner.
    #[test]
    fn a_server_does_not_dial_itself() {
        let ((mut links, _), now) = (with_guest("a", "x"), Uptime::default());
        let me = links.me.server.clone();
        links.set_fleet(now, links.peers.keys().chain([&me]).cloned().collect());
        assert_eq!(links.reach(now, &me), Reach::Unreachable);
        assert!(!links.peers.contains_key(&me));
    }

    #[test]
    fn a_guest_whose_queue_is_overflowed_by_the_ping_of_a_call_is_dialled_afresh() {
        let [me, guest] = ["a", "x"].map(|name| name.parse::<Name>().unwrap());
        let (start, later) = (Uptime::default(), Uptime::default() + Duration::from_secs(1));
        let mut links = Links::new(&Config::of(me), 1, fastrand::Rng::with_seed(1));
        links.set_fleet(start, [guest.clone()].into());
        let (id, mut hello) = (links.handle_accepted(start, None), Vec::new());
        Hello { server: guest.clone(), ..links.me.clone() }.encode(&mut hello);
        links.handle_bytes(start, id, &hello, |_, _, _, _, _| Ok(()));
        links.handle_pong(start, &guest, Default::default());
        let pong = || Frame::new(&Head::Pong(0, None));
        while links.write(id, |output| output.push_urgent(pong())) == Some(0) {}

        assert!(matches!(links.reach(later, &guest), Reach::Dialling(_)));
        assert!(!links.is_open(id));
    }
}
