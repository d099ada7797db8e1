//! Making connections, and choosing one when there are two.
//!
//! Either side dials, since either may be the one that needs to know whether the other has crashed.
//! Each dial has a generation above any that its maker has seen, and both sides keep the connection
//! of the highest generation, so they settle on the same one without talking about it.

use std::time::Duration;

use tracing::{debug, error, info, warn};

use super::connection::{Connection, Stage};
use super::peer::Peer;
use super::{Links, Notice, Source};
use crate::action::{Action, Closed, ConnectionId, Relay};
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::{CONNECT_TIMEOUT, LONGEST_HANDSHAKE, Timing};
use crate::wire::{Hello, MOST_TURNED_AWAY, UNVERIFIED_CALLER};

/// For TLS and the hello. A peer whose host answers and whose process does not may be starved, and
/// a fixed limit would have it spend all that it has on handshakes that come too late. So a dialler
/// waits twice as long each time, and whoever is dialled always waits the longest. Brief dials
/// are made meanwhile, in case the handshake was swallowed.
const HELLO_TIMEOUTS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(8), LONGEST_HANDSHAKE];
/// How long a caller that was turned away is remembered: several times the longest wait between
/// its dials.
const TURNED_AWAY_FOR: Duration = Duration::from_secs(10);
/// How long a connection that has been turned down stays open, so that its last bytes can leave.
const LINGER: Duration = Duration::from_millis(200);
/// How long a late dial goes on once one beside it has opened. A peer that has just woken reads both hellos.
const OVERTAKEN_DIAL_LASTS: Duration = Duration::from_millis(500);

impl Links {
    pub(super) fn dial(
        &mut self,
        now: Uptime,
        server: &Name,
        timeout: Duration,
        via: Option<Relay>,
    ) {
        let id = self.add_connection(now + timeout, Stage::Dialling, Some(server.clone()));
        let (Some(peer), Some(connection)) =
            (self.peers.get_mut(server), self.connections.get_mut(&id))
        else {
            return;
        };
        // The generation in between is for the dials beside this one.
        peer.generation = peer.generation.saturating_add(2);
        match via {
            Some(_) => peer.detour = Some(id),
            None => (peer.dial, peer.dialled_at) = (Some(id), now),
        }
        connection.via = via.as_ref().map(|relay| relay.server.clone());
        (connection.generation, connection.process) = (peer.generation, peer.process);
        self.actions.push_back(Action::Dial { connection: id, server: server.clone(), via });
    }

    /// A proxy that has swallowed a handshake looks just like a starved peer. So the dial keeps its time,
    /// and brief ones beside it find out when the path has healed. They lose to it, or a peer that gets
    /// round to one that has been given up would close the one that has not. Returns when the next is due.
    pub(super) fn dial_beside(&mut self, now: Uptime, server: &Name) -> Uptime {
        let Some(peer) = self.peers.get(server).filter(|it| it.side_dial.is_none()) else {
            return Uptime::NEVER;
        };
        let late = peer.dial.and_then(|id| self.connections.get(&id));
        let Some(late) = late.filter(|it| it.stage == Stage::AwaitingHello) else {
            return Uptime::NEVER;
        };
        if now < peer.side_dial_at {
            return peer.side_dial_at;
        }
        self.begin_side_dial(now, server, late.generation - 1);
        Uptime::NEVER
    }

    /// If a group needs the direct path however slow it is, one dial beside the brief ones gets the full time.
    pub(super) fn dial_patiently(&mut self, now: Uptime, server: &Name) {
        if let Some(peer) = self.peers.get(server)
            && peer.replacement.is_needed(now)
            && peer.via.is_some()
            && peer.side_dial.is_none()
            && now >= peer.side_dial_at
        {
            self.begin_side_dial(now, server, peer.generation.saturating_add(1));
        }
    }

    fn begin_side_dial(&mut self, now: Uptime, server: &Name, generation: u64) {
        let until = now + CONNECT_TIMEOUT;
        let id = self.add_connection(until, Stage::Dialling, Some(server.clone()));
        self.connections.entry(id).and_modify(|it| it.generation = generation);
        self.peers
            .entry(server.clone())
            .and_modify(|it| (it.side_dial, it.side_dial_at) = (Some(id), until));
        self.actions.push_back(Action::Dial { connection: id, server: server.clone(), via: None });
    }

    /// A lost peer is back, so a cut may have healed. Dials that it swallowed begin again now, and
    /// not when TCP or a back-off gets round to it, so that the rest come back together.
    pub(super) fn hurry_dials(&mut self, now: Uptime) {
        let long_ago = now + CONNECT_TIMEOUT - self.timing.tick;
        for connection in self.connections.values_mut() {
            let is_direct_dial = connection.stage == Stage::Dialling && connection.via.is_none();
            if is_direct_dial && connection.deadline <= long_ago {
                connection.deadline = now;
                let peer = connection.peer.as_ref().and_then(|server| self.peers.get_mut(server));
                peer.into_iter().for_each(Peer::forgive);
            }
        }
        self.peers.values_mut().for_each(|peer| peer.redial_at = now);
        self.deadline = now;
    }

    pub fn handle_accepted(&mut self, now: Uptime, identity: Option<Name>) -> ConnectionId {
        self.add_connection(now + LONGEST_HANDSHAKE, Stage::AwaitingHello, identity)
    }

    fn add_connection(
        &mut self,
        deadline: Uptime,
        stage: Stage,
        peer: Option<Name>,
    ) -> ConnectionId {
        self.last_id += 1;
        self.deadline = self.deadline.min(deadline);
        let connection = Connection {
            stage,
            peer,
            process: None,
            dialled: stage == Stage::Dialling,
            is_outdated: false,
            via: None,
            generation: 0,
            format: Default::default(),
            hello: None,
            greeted_at: None,
            deadline,
            retransmitted_before_ping: 0,
            tally: Default::default(),
            counted: Default::default(),
            sample_at: Default::default(),
            deframer: Default::default(),
            output: Default::default(),
            datagrams: Default::default(),
        };
        self.connections.insert(ConnectionId(self.last_id), connection);
        ConnectionId(self.last_id)
    }

    pub fn handle_connected(&mut self, now: Uptime, id: ConnectionId) {
        let server = self.connections.get(&id).and_then(|it| it.peer.as_ref());
        let doubts_relay = server.is_some_and(|server| self.doubts_relay(server));
        if let Some(connection) = self.connections.get_mut(&id)
            && connection.stage == Stage::Dialling
            && let Some(peer) = connection.peer.as_ref().and_then(|it| self.peers.get_mut(it))
        {
            if peer.dial == Some(id) {
                peer.connected_in = Some(now - peer.dialled_at);
            }
            connection.stage = Stage::AwaitingHello;
            // While a relay serves, the direct path must show that it is quick.
            if peer.is_served_by_relay(now) && !doubts_relay && peer.dial == Some(id) {
                connection.deadline = now + self.timing.prompt_handshake(peer.round_trip);
            } else if peer.dial == Some(id) {
                connection.deadline =
                    now + *HELLO_TIMEOUTS.get(peer.late_hellos).unwrap_or(&LONGEST_HANDSHAKE);
                peer.side_dial_at = now + CONNECT_TIMEOUT;
            }
            let generation = connection.generation;
            self.say_hello(now, id, generation);
        }
    }

    pub fn set_segment_bytes(&mut self, id: ConnectionId, bytes: usize) {
        self.connections.entry(id).and_modify(|it| it.output.segment_bytes = bytes);
    }

    fn say_hello(&mut self, now: Uptime, id: ConnectionId, generation: u64) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        connection.greeted_at = Some(now);
        let hello = Hello { generation, via: connection.via.clone(), ..self.me.clone() };
        self.write(id, |output| output.push_hello(&hello));
    }

    pub(super) fn handle_hello(&mut self, now: Uptime, id: ConnectionId, body: &[u8]) {
        let Some(connection) = self.connections.get(&id) else { return };
        let (dialled, expected) = (connection.dialled, connection.peer.clone());
        let hello = Hello::decode(body).map(|(hello, format)| {
            self.connections.entry(id).and_modify(|it| it.format = format);
            hello
        });
        if hello.is_err() && Hello::is_one(body) && !dialled {
            self.note_turned_away(now, expected.clone());
        }
        let claimed = hello.as_ref().ok().map(|hello| hello.server.clone());
        let checked = hello.and_then(|hello| self.check(now, hello, expected.as_ref(), dialled));
        if !dialled {
            let known = checked.as_ref().ok().and_then(|hello| self.peers.get(&hello.server));
            self.say_hello(now, id, known.map_or(0, |peer| peer.generation));
        }
        match checked {
            Ok(hello) if self.may_keep_connection_to(&hello, id) => self.hold(now, id, hello),
            Ok(hello) => self.open(now, id, hello),
            Err(problem) => self.turn_away(now, id, expected.or(claimed), problem),
        }
    }

    /// Only one direction of a call has carried a full packet yet, so a relay that works is kept for now.
    /// So is a direct connection, since the caller [thinks again](Links::withdraw_dials) if that answers first.
    fn may_keep_connection_to(&self, other: &Hello, new: ConnectionId) -> bool {
        let Some(peer) = self.peers.get(&other.server) else { return false };
        let new = &self.connections[&new];
        let has_worked = peer.current.is_some() && peer.fastest.is_some();
        let is_direct = other.via.is_none() && new.via.is_none();
        match peer.via {
            Some(_) => !new.dialled && !self.is_overdue(&other.server),
            None => has_worked && is_direct && peer.process == Some(other.process),
        }
    }

    /// A peer that wakes answers on both connections at once, and in either order. So a caller gives the
    /// pong a moment, as it does after an offer to relay.
    fn hold(&mut self, now: Uptime, id: ConnectionId, hello: Hello) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.dialled {
            let waited = now - self.peers[&hello.server].dialled_at;
            connection.deadline = now + self.timing.dial_settles_after(waited);
            self.deadline = self.deadline.min(connection.deadline);
        }
        (connection.stage, connection.hello) = (Stage::Unproven, Some(hello));
    }

    pub fn replace(&mut self, now: Uptime, id: ConnectionId) -> bool {
        let server = self.connections.get(&id).and_then(|it| it.peer.clone());
        let Some(server) = server.filter(|it| self.current(it) == Some(id)) else { return false };
        self.connections.entry(id).and_modify(|it| it.is_outdated = true);
        if self.peers[&server].dial.is_none() {
            self.dial(now, &server, CONNECT_TIMEOUT, None);
        }
        true
    }

    /// The open connection has answered after all, and to replace it would lose its requests and replies.
    /// But a server whose own dial has crossed this one lets go of it.
    pub(super) fn withdraw_dials(&mut self, now: Uptime, server: &Name) {
        if let Some(peer) = self.peers.get_mut(server).filter(|it| it.is_direct())
            && peer.dialled_at > peer.opened_at
            && peer.current.is_none_or(|it| !self.connections[&it].is_outdated)
        {
            let dials = [peer.dial.take(), peer.side_dial.take()];
            dials.into_iter().flatten().for_each(|id| self.close(now, id));
        }
    }

    fn check(
        &mut self,
        now: Uptime,
        hello: Hello,
        expected: Option<&Name>,
        dialled: bool,
    ) -> Result<Hello, String> {
        if hello.cluster != self.me.cluster {
            Err(format!(
                "it is in cluster {} and this server in {}: correct `cluster` or the address",
                hello.cluster, self.me.cluster
            ))
        } else if let Some(expected) = expected.filter(|&name| *name != hello.server) {
            Err(format!(
                "it says that it is {}, not {expected}: correct the address or the certificate",
                hello.server
            ))
        } else if hello.server == self.me.server {
            Err("it has this server's own name: correct the address".to_owned())
        } else if !self.admits(&hello.server, dialled) {
            self.note_turned_away(now, Some(hello.server));
            Err("it is not in this server's fleet file".to_owned())
        } else {
            Ok(hello)
        }
    }

    /// A server has called and was not let in. `None` if it could not prove who it is.
    pub fn note_turned_away(&mut self, now: Uptime, caller: Option<Name>) {
        let caller = caller.unwrap_or_else(|| UNVERIFIED_CALLER.parse().expect("it is a name"));
        self.turned_away.retain(|(earlier, _)| *earlier != caller);
        self.turned_away.push_front((caller, now));
        self.turned_away.truncate(MOST_TURNED_AWAY);
    }

    /// The servers that have lately called, and were not let in.
    pub fn turned_away(&self, now: Uptime) -> Vec<Name> {
        let recent = self.turned_away.iter().filter(|(_, at)| now - *at < TURNED_AWAY_FOR);
        recent.map(|(caller, _)| caller.clone()).collect()
    }

    fn turn_away(&mut self, now: Uptime, id: ConnectionId, server: Option<Name>, problem: String) {
        debug!(?server, problem, "turned a connection away");
        if let Some(connection) = self.connections.get_mut(&id) {
            connection.stage = Stage::Lingering;
            connection.deadline = now + LINGER;
            self.deadline = self.deadline.min(connection.deadline);
        }
        if let Some(server) = server
            && let Some(peer) = self.peers.get_mut(&server)
            && peer.problem.as_ref() != Some(&problem)
            && peer.dial == Some(id)
        {
            warn!(%server, "cannot talk to a peer: {problem}");
            peer.problem = Some(problem);
        }
    }

    /// The peer has said more on an unproven connection, or the one that it replaces has closed or had its time.
    pub(super) fn open_proven(&mut self, now: Uptime, id: ConnectionId) {
        match self.connections.get_mut(&id).and_then(|it| it.hello.take()) {
            Some(hello) if self.admits(&hello.server, false) => self.open(now, id, hello),
            _ => self.close(now, id),
        }
    }

    fn open(&mut self, now: Uptime, id: ConnectionId, hello: Hello) {
        self.peers.entry(hello.server.clone()).or_insert_with(|| Peer::new(now, true));
        let (Some(peer), Some(connection)) =
            (self.peers.get_mut(&hello.server), self.connections.get_mut(&id))
        else {
            return;
        };
        if !connection.dialled {
            (connection.generation, connection.via) = (hello.generation, hello.via);
        }
        connection.peer = Some(hello.server.clone());
        connection.process = Some(hello.process);
        connection.stage = Stage::Open;
        peer.generation = peer.generation.max(hello.generation);
        peer.dial.take_if(|dial| *dial == id);
        peer.detour.take_if(|dial| *dial == id);
        let is_side_dial = peer.side_dial.take_if(|dial| *dial == id).is_some();
        peer.duplicates.note_hello(now, hello.process);

        // Between equal generations, the dial of the server whose name sorts first wins.
        let i_sort_first = self.me.server < hello.server;
        let precedence = |c: &Connection| (c.generation, c.dialled == i_sort_first);
        let (offered, via) = (precedence(connection), connection.via.clone());
        let rival = peer.current.and_then(|current| self.connections.get(&current));
        if rival.is_some_and(|c| c.process == Some(hello.process) && precedence(c) > offered) {
            debug!("kept the better of two connections");
            return self.close(now, id);
        }
        self.note_end_of_connection(now, &hello.server);
        let Some(peer) = self.peers.get_mut(&hello.server) else { return };
        match (&via, &peer.via) {
            (Some(via), _) => {
                warn!(server = %hello.server, %via, "went around a dead or slow path")
            }
            (None, Some(_)) => info!(server = %hello.server, "returned to the direct path"),
            (None, None) => {}
        }
        // A dial that began before this one would lose to it. One that has yet to connect may be on
        // the slow path that this one goes around.
        let is_outdated = |dial: &ConnectionId| {
            let dial = &self.connections[dial];
            precedence(dial) < offered || dial.stage == Stage::Dialling && via.is_some()
        };
        let dials = [
            peer.dial.take_if(|it| is_outdated(it)),
            peer.detour.take_if(|it| is_outdated(it)),
            peer.side_dial.take_if(|it| is_outdated(it)),
        ];
        // The peer would still prefer the late dial, so to close that now might leave neither.
        if is_side_dial && let Some(late) = peer.dial.and_then(|it| self.connections.get_mut(&it)) {
            late.deadline = late.deadline.min(now + OVERTAKEN_DIAL_LASTS);
            self.deadline = self.deadline.min(late.deadline);
            // Its end says nothing of the peer, and no new dial need wait for it.
            peer.side_dial = peer.dial.take();
        }
        let replaced = peer.current.replace(id);
        peer.meet(now, hello.process);
        // A new connection on the same path is as far, until a pong says otherwise.
        let is_same_path = via.is_none() && !peer.was_relayed;
        peer.round_trip = peer.round_trip.min(peer.earlier_round_trip) * is_same_path.into();
        (peer.fastest, peer.lateness.said, peer.lateness.told) = Default::default();
        peer.was_relayed = via.is_some();
        (peer.via, peer.search, peer.opened_at) = (via, Default::default(), now);
        (peer.problem, peer.late_hellos, peer.replacement) = Default::default();
        dials.into_iter().chain([replaced]).flatten().for_each(|id| self.close(now, id));
        self.hear(now, &hello.server);
        self.begin_on_new_path(now, &hello.server);
        self.notices.push_back(Notice::Connected(hello.server));
    }

    /// The open connection to this server, if there is one, is about to be lost or replaced.
    fn note_end_of_connection(&mut self, now: Uptime, server: &Name) {
        if let Some(peer) = self.peers.get_mut(server).filter(|it| it.current.is_some()) {
            (peer.frames.moved_at, peer.frames.has_carried_one) = Default::default();
            if peer.via.is_some() {
                peer.left_relay_at = Some(now);
            }
        }
    }

    fn begin_on_new_path(&mut self, now: Uptime, server: &Name) {
        let Some(peer) = self.peers.get_mut(server) else { return };
        (peer.owed_since, peer.is_half_back) = (None, false);
        if peer.via.is_some() {
            peer.give_time(now, &mut self.rng);
        } else {
            // It has heard none of our seeks.
            let soon = now + self.timing.seek_again_after(Duration::ZERO);
            self.peers.values_mut().for_each(|peer| peer.search.repeat_by(soon));
            self.deadline = self.deadline.min(soon);
        }
        self.overdue_at.retain(|(_, it)| it != server);
        self.ping(now, server);
    }

    /// The first bytes after a peer's hello have come.
    pub(super) fn note_answer(&mut self, now: Uptime, id: ConnectionId, source: &Source) {
        if let Some(greeted_at) = self.connections.get_mut(&id).and_then(|c| c.greeted_at.take())
            && let Some(Peer { duplicates, .. }) = self.peers.get_mut(&source.server)
        {
            let was_known = duplicates.overlap(now);
            duplicates.note_answer(source.process, greeted_at);
            if duplicates.overlap(now) && !was_known {
                error!(server = %source.server, "two processes are running under one name: stop one of them");
            }
        }
    }

    pub fn close(&mut self, now: Uptime, id: ConnectionId) {
        if self.connections.contains_key(&id) {
            self.actions.push_back(Action::Close(id));
            self.handle_closed(now, id, Closed::Broken);
        }
    }

    pub fn handle_closed(&mut self, now: Uptime, id: ConnectionId, how: Closed) {
        self.relaying.splices.remove(&id);
        self.inspections.end(id);
        let Some(Connection { peer: Some(server), process, stage, deadline, .. }) =
            self.connections.remove(&id)
        else {
            return;
        };
        if self.current(&server) == Some(id) {
            self.note_end_of_connection(now, &server);
        }
        let Some(peer) = self.peers.get_mut(&server) else { return };
        if peer.current == Some(id) && peer.is_guest && peer.called_at.is_none() {
            self.peers.remove(&server);
            return;
        } else if peer.current == Some(id) {
            peer.lose(now, &mut self.rng);
            let is_theirs =
                |it: &Connection| it.hello.as_ref().is_some_and(|it| it.server == server);
            if let Some((&unproven, _)) = self.connections.iter().rfind(|(_, it)| is_theirs(it)) {
                return self.open_proven(now, unproven);
            }
        } else if peer.detour.take_if(|dial| *dial == id).is_some() {
            // Whatever went wrong may have been the relay's doing, so it says nothing of the peer.
            peer.search.repeat_by(now + self.timing.seek_again_after(peer.owed_for(now)));
            self.deadline = now;
            return;
        } else if peer.side_dial.take_if(|dial| *dial == id).is_some() {
            self.deadline = now;
            return;
        } else if peer.dial.take_if(|dial| *dial == id).is_none() {
            return;
        } else if peer.via.is_some() {
            // The peer answers through a relay, so a refusal is a firewall's.
            peer.give_time(now, &mut self.rng);
            self.deadline = self.deadline.min(peer.redial_at);
            return;
        } else if how == Closed::Refused || stage == Stage::Lingering {
            peer.give_time(now, &mut self.rng);
        } else {
            let late = stage == Stage::AwaitingHello && deadline <= now;
            peer.late_hellos = if late { peer.late_hellos + 1 } else { 0 };
            peer.back_off(now, &mut self.rng);
        }
        self.deadline = self.deadline.min(peer.redial_at);

        // A refusal says nothing of a process that has said hello since we dialled, nor of one that
        // has lost its relay. And a crash closes connections, so beside an open one it is a wrong address.
        if how == Closed::Refused
            && process == peer.process
            && !peer.was_relayed
            && peer.current.is_none()
        {
            peer.problem = Some("nothing listens at its address".to_owned());
            if let Some(process) = process.filter(|&process| !peer.has_ended(process)) {
                debug!(%server, "a refused dial shows that a peer has crashed");
                peer.mark_ended(process);
                self.notices.push_back(Notice::Crashed(server));
            }
        }
    }
}

impl Timing {
    /// How long its handshake may then take (200 ms more than two round trips).
    fn prompt_handshake(self, round_trip: Duration) -> Duration {
        2 * (self.tick + round_trip)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::settings::Config;

    fn links(me: &str, peer: &str) -> Links {
        let mut links =
            Links::new(&Config::of(me.parse().unwrap()), 1, fastrand::Rng::with_seed(1));
        links.me.cluster = "cluster".parse().unwrap();
        links.set_peers(Uptime::default(), vec![[peer.parse().unwrap()].into()]);
        links
    }

    fn carry(now: Uptime, from: (&mut Links, ConnectionId), to: (&mut Links, ConnectionId)) {
        let mut out = VecDeque::new();
        while from.0.poll_transmit(from.1, &mut out) {}
        let bytes = Vec::from_iter(out.into_iter().flatten());
        to.0.handle_bytes(now, to.1, &bytes, |_, _, _, _, _| Ok(()));
    }

    /// The dialler, the peer, the time, and both ends of a late dial and of one beside it.
    fn two_dials() -> (Links, Links, Uptime, Vec<(ConnectionId, ConnectionId)>) {
        let (mut a, mut b, mut now) = (links("a", "b"), links("b", "a"), Uptime::default());
        let mut dials = Vec::new();
        for began in [now, now + CONNECT_TIMEOUT] {
            now = began;
            a.poll(now);
            let Some(Action::Dial { connection, .. }) = a.actions.pop_back() else { panic!() };
            a.handle_connected(now, connection);
            dials.push((connection, b.handle_accepted(now, None)));
        }
        (a, b, now, dials)
    }

    /// A peer reads the hellos of these dials, where 0 is the first and 1 is beside it. Returns the one
    /// that both ends keep.
    fn kept_after(hellos: &[usize]) -> usize {
        let (mut a, mut b, now, dials) = two_dials();
        hellos.iter().for_each(|&it| carry(now, (&mut a, dials[it].0), (&mut b, dials[it].1)));
        hellos.iter().for_each(|&it| carry(now, (&mut b, dials[it].1), (&mut a, dials[it].0)));
        a.poll(now + OVERTAKEN_DIAL_LASTS);
        assert_eq!(a.connections.values().filter(|it| it.stage != Stage::Dialling).count(), 1);
        dials.iter().position(|&(out, back)| a.is_open(out) && b.is_open(back)).unwrap()
    }

    #[test]
    fn a_dial_beside_a_late_one_is_kept_only_if_that_was_swallowed() {
        assert_eq!([kept_after(&[1]), kept_after(&[0]), kept_after(&[0, 1])], [1, 0, 0]);
    }

    /// A peer that wakes from a pause finishes both handshakes together, and in either order.
    #[test]
    fn a_dial_that_just_overtakes_a_late_one_does_not_cost_both() {
        let (mut a, mut b, now, dials) = two_dials();
        let mut on_its_way = VecDeque::new();
        while a.poll_transmit(dials[0].0, &mut on_its_way) {}
        carry(now, (&mut a, dials[1].0), (&mut b, dials[1].1));
        carry(now, (&mut b, dials[1].1), (&mut a, dials[1].0));
        let hello = Vec::from_iter(on_its_way.into_iter().flatten());
        b.handle_bytes(now, dials[0].1, &hello, |_, _, _, _, _| Ok(()));
        carry(now, (&mut b, dials[0].1), (&mut a, dials[0].0));
        let is_kept = dials.iter().any(|&(out, back)| a.is_open(out) && b.is_open(back));
        assert!(is_kept, "each end closed the connection that the other kept");
    }
}
