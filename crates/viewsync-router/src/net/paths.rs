//! Which server a question is handed to.
//!
//! If each of 600 servers called each of 150 owners, nearly every request would need a TLS handshake. So the
//! servers are divided into rows, and the first of each row relays for the rest. A server calls an owner itself
//! only if the two have a connection anyway, or enough traffic to pay for one.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::{Name, Time};

use crate::Layout;
use crate::limits::{BATCHES_WORTH_A_CONNECTION, NEIGHBOURS, ROW_SERVERS};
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
    /// Its own row's and then the others', each with the time until which it is avoided. Another row's has its
    /// connections already, so a failure costs one dial. A relay itself has none.
    relays: Vec<(Name, Time)>,
    /// Those that share a group with this one.
    partners: BTreeSet<Name>,
    /// The next few in the order of names.
    pub neighbours: Vec<Name>,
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
        let firsts = servers.clone().step_by(ROW_SERVERS);
        let rows =
            if servers.len() > ROW_SERVERS && rank % ROW_SERVERS > 0 { firsts.len() } else { 0 };
        let relays = firsts.cycle().skip(rank / ROW_SERVERS).take(rows);
        self.relays = relays.map(|it| (it.clone(), Time::default())).collect();
        let around = servers.clone().skip(rank).chain(servers.take(rank));
        self.neighbours = around.filter(|it| *it != me).take(NEIGHBOURS).cloned().collect();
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
                let working = self.relays.iter().filter(|(_, until)| *until <= now);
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

    pub fn note_failure(&mut self, server: &Name, now: Time) {
        self.contacts.remove(server);
        if let Some((_, until)) = self.relays.iter_mut().find(|(relay, _)| relay == server) {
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
        assert!(connections.len() < 6 * 600, "{}", connections.len());
    }

    #[test]
    fn a_relay_is_left_out_once_it_fails_or_the_traffic_pays_for_a_connection() {
        let (mut paths, owner, now) = (paths_of(40, 600), name(99), Time::default());
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), Some(name(32)));
        paths.note_failure(&name(32), now);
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
