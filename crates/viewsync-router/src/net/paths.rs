//! Which server a question is handed to.
//!
//! If each of 600 servers called each of 150 owners, nearly every request would need a TLS handshake. So the
//! servers are divided into rows, and the first few of each row relay for the rest, each to its share of the fleet.
//! One alone would need a whole row's CPU time, which it cannot get on a crowded machine. A server calls an owner itself
//! only if the two have a connection anyway, or enough traffic to pay for one.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_engine::slot;
use viewsync_proto::{Name, Time};

use crate::Layout;
use crate::limits::{BATCHES_WORTH_A_CONNECTION, NEIGHBOURS, ROW_RELAYS, ROW_SERVERS};
use crate::timing::{DETOUR_LASTS, NEWS_LASTS};

#[derive(Debug, Clone, PartialEq)]
pub enum Way {
    /// Through the row's relay, unless there is a reason not to.
    Usual,
    /// Through the next relay, since the usual one may be cut off.
    Aside,
    /// Through this member, since the direct path is dead.
    Through(Name),
}

#[derive(Default)]
pub struct Paths {
    /// For each share: its own row's and then the others', each with the time until which it is avoided. Another
    /// row's has its connections already, so a failure costs one dial. A relay has none for its own share.
    relays: [Vec<(Name, Time)>; ROW_RELAYS],
    /// Those that share a group with this one.
    partners: BTreeSet<Name>,
    /// The next few in the order of names.
    pub neighbours: Vec<Name>,
    /// As many, spread evenly over the fleet, since neighbours are apt to miss the same reload.
    pub sample: Vec<Name>,
    /// How many the file has beside this one.
    pub other_servers: usize,
    contacts: BTreeMap<Name, Contact>,
}

#[derive(Default)]
struct Contact {
    /// When the latest question that it has answered was asked. The answer may have waited through a pause.
    answered: Option<Time>,
    batches: u32,
    counted_until: Time,
    busy_until: Time,
}

impl Paths {
    pub fn file(&mut self, me: &Name, layout: &Layout) {
        let servers = layout.servers.names().into_iter();
        let rank = servers.clone().take_while(|it| *it < me).count();
        let rows = if servers.len() > ROW_SERVERS { usize::MAX } else { 0 };
        self.relays = std::array::from_fn(|place| {
            let column = servers.clone().skip(place).step_by(ROW_SERVERS).take(rows);
            let from_own_row = column.clone().cycle().skip(rank / ROW_SERVERS).take(column.len());
            from_own_row
                .take_while(|it| *it != me)
                .map(|it| (it.clone(), Time::default()))
                .collect()
        });
        let around = servers.clone().skip(rank).chain(servers.take(rank));
        let around = Vec::from_iter(around.filter(|it| *it != me));
        self.other_servers = around.len();
        let every = |step| around.iter().step_by(step).take(NEIGHBOURS).copied().cloned().collect();
        (self.neighbours, self.sample) =
            (every(1), every(around.len().div_ceil(NEIGHBOURS).max(1)));
        let rosters = layout.groups.values().map(|it| &it.roster).filter(|it| it.contains(me));
        self.partners = rosters.flatten().cloned().collect();
    }

    /// `None` to ask the server itself.
    pub fn relay_to(&self, server: &Name, way: &Way, now: Time) -> Option<Name> {
        let relay = match way {
            Way::Through(member) => member,
            _ if self.partners.contains(server) => return None,
            _ if self.contacts.get(server).is_some_and(|it| now < it.busy_until) => {
                return None;
            }
            Way::Usual | Way::Aside => {
                let relays = &self.relays[usize::from(slot(server.as_bytes())) % ROW_RELAYS];
                let working = relays.iter().filter(|(_, until)| *until <= now);
                &working.take(if *way == Way::Aside { 2 } else { 1 }).last()?.0
            }
        };
        (relay != server).then(|| relay.clone())
    }

    pub fn answered_at(&self, server: &Name) -> Option<Time> {
        self.contacts.get(server)?.answered
    }

    pub fn note_batch(&mut self, owner: &Name, now: Time) {
        let contact = self.contacts.entry(owner.clone()).or_default();
        if now >= contact.counted_until {
            (contact.batches, contact.counted_until) = (0, now + NEWS_LASTS);
        }
        contact.batches += 1;
        if contact.batches >= BATCHES_WORTH_A_CONNECTION {
            contact.busy_until = now + DETOUR_LASTS;
        }
    }

    pub fn note_answer(&mut self, server: Name, asked_at: Time) {
        let contact = self.contacts.entry(server).or_default();
        contact.answered = contact.answered.max(Some(asked_at));
    }

    pub fn note_failure(&mut self, server: &Name, now: Time, may_turn: impl FnOnce() -> bool) {
        self.contacts.remove(server);
        if let Some((_, until)) =
            self.relays.iter_mut().flatten().find(|(relay, _)| relay == server)
            && (now < *until || may_turn())
        {
            *until = now + DETOUR_LASTS;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(number: usize) -> Name {
        format!("s{number:03}").parse().unwrap()
    }

    fn paths_of(server: usize, servers: usize) -> Paths {
        let servers = Box::new(std::collections::BTreeSet::from_iter((0..servers).map(name)));
        let mut paths = Paths::default();
        paths.file(&name(server), &Layout { servers, ..Layout::default() });
        paths
    }

    #[test]
    fn six_hundred_servers_reach_150_owners_over_a_few_connections_each() {
        let mut connections = BTreeSet::new();
        for server in 0..600 {
            let paths = paths_of(server, 600);
            for owner in (0..600).step_by(4).map(name) {
                let relay = paths.relay_to(&owner, &Way::Usual, Time::default());
                connections.extend(relay.clone().map(|relay| (name(server), relay)));
                connections.insert((relay.unwrap_or(name(server)), owner));
            }
        }
        assert!(connections.len() < 13 * 600, "{}", connections.len());
        let of = |it| connections.iter().filter(|(from, to)| *from == it || *to == it).count();
        assert!((0..600).map(name).map(of).max() < Some(85));
    }

    #[test]
    fn a_relay_is_left_out_once_it_fails_or_the_traffic_pays_for_a_connection() {
        let (mut paths, owner, now) = (paths_of(40, 600), name(102), Time::default());
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), Some(name(32)));
        paths.note_failure(&name(32), now, || false);
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), Some(name(32)));
        paths.note_failure(&name(32), now, || true);
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), Some(name(64)));
        (0..BATCHES_WORTH_A_CONNECTION).for_each(|_| paths.note_batch(&owner, now));
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), None);
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now + DETOUR_LASTS), Some(name(32)));
    }

    #[test]
    fn a_small_fleet_has_no_relays() {
        assert_eq!(paths_of(9, 32).relay_to(&name(20), &Way::Usual, Time::default()), None);
    }
}
