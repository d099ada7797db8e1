//! Which server a question is handed to.
//!
//! If each of 600 servers called each of 150 owners, nearly every request would need a TLS handshake. So the
//! servers are divided into rows, and the first few of each row relay for the rest, each to its share of the fleet.
//! One alone would need a whole row's CPU time, which it cannot get on a crowded machine. A server calls an owner itself
//! only if the two have a connection anyway, or enough traffic to pay for one.
//!
//! Rows follow racks, so a rack that fails takes no relay from the servers that are left.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_engine::slot;
use viewsync_proto::{Name, Time};

use crate::limits::{BATCHES_WORTH_A_CONNECTION, NEIGHBOURS, ROW_RELAYS, ROW_SERVERS};
use crate::timing::{DETOUR_LASTS, NEWS_LASTS};
use crate::{FiledServers, Layout};

#[derive(Debug, Clone, PartialEq)]
pub enum Way {
    /// Through the row's relay, unless there is a reason not to.
    Usual,
    /// Through the next relay, since the usual one may be cut off.
    Aside,
    /// Through this member, since the direct path is dead.
    Through(Name),
    /// Through nobody, since every relay that has been asked is silent.
    Direct,
}

/// How many relays are tried before a server calls for itself. Each that is silent costs a dial's timeout.
const RELAYS_TRIED: usize = 3;

#[derive(Default)]
pub struct Paths {
    /// For each share, the best first. Another row's has its connections already, so a failure costs one dial.
    /// A relay has none for its own share.
    relays: [Vec<Name>; ROW_RELAYS],
    /// The relays that have failed, and when each is next due for a trial. Until it passes one, it is not used.
    avoided: BTreeMap<Name, Time>,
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
        self.relays = relays_of(me, &*layout.servers);
        self.avoided.retain(|it, _| self.relays.iter().any(|relays| relays.contains(it)));
        let servers = layout.servers.names().into_iter();
        let rank = servers.clone().take_while(|it| *it < me).count();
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
            Way::Direct => return None,
            _ if self.partners.contains(server) => return None,
            _ if self.contacts.get(server).is_some_and(|it| now < it.busy_until) => {
                return None;
            }
            Way::Usual | Way::Aside => {
                let relays = self.relays[share_of(server)].iter();
                let working = relays.filter(|it| !self.avoided.contains_key(*it));
                working.take(if *way == Way::Aside { 2 } else { 1 }).last()?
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
        if self.relays.iter().any(|it| it.contains(server))
            && (self.avoided.contains_key(server) || may_turn())
        {
            self.avoided.insert(server.clone(), now + DETOUR_LASTS);
        }
    }

    /// A relay to this server that is due to be asked whether it is back. No request waits for the answer.
    pub fn begin_trial(&mut self, server: &Name, now: Time) -> Option<Name> {
        if self.avoided.is_empty() {
            return None;
        }
        let relays = &self.relays[share_of(server)];
        let due = relays.iter().find(|it| self.avoided.get(*it).is_some_and(|at| *at <= now))?;
        self.avoided.insert(due.clone(), Time::NEVER);
        Some(due.clone())
    }

    pub fn note_passed_trial(&mut self, relay: &Name) {
        self.avoided.remove(relay);
    }
}

fn share_of(server: &Name) -> usize {
    usize::from(slot(server.as_bytes())) % ROW_RELAYS
}

/// For each share: its own row's relay and then those of the next rows, taken from each rack in turn, and its own first.
/// So if its rack cannot reach an owner's, the way aside leads through another.
fn relays_of(me: &Name, servers: &dyn FiledServers) -> [Vec<Name>; ROW_RELAYS] {
    let placed = |it| (servers.get(it).and_then(|it| it.rack), it);
    let mut all = Vec::from_iter(servers.names().into_iter().map(placed));
    if all.len() <= ROW_SERVERS {
        return Default::default();
    }
    all.sort();
    let (own, rows) = (placed(me), all.chunks(ROW_SERVERS).enumerate());
    let own_row = all.partition_point(|it| *it < own) / ROW_SERVERS;
    std::array::from_fn(|share| {
        // The places shift, or racks that are dealt out in turn could have one share's relays in every row.
        let relays = rows.clone().cycle().skip(own_row).take(rows.len());
        let relays = relays.filter_map(|(number, row)| row.get((share + number / 2) % ROW_RELAYS));
        let mut turns = BTreeMap::new();
        let mut relays =
            Vec::from_iter(relays.take_while(|it| **it != own).map(|(rack, relay)| {
                let turn = turns.entry(rack).and_modify(|it| *it += 1).or_insert(0);
                ((*turn, *rack != own.0), *relay)
            }));
        relays.sort_by_key(|it| it.0);
        relays.into_iter().take(RELAYS_TRIED).map(|it| it.1.clone()).collect()
    })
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
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), Some(name(65)));
        (0..BATCHES_WORTH_A_CONNECTION).for_each(|_| paths.note_batch(&owner, now));
        assert_eq!(paths.relay_to(&owner, &Way::Usual, now), None);
        let later = now + DETOUR_LASTS;
        assert_eq!(paths.relay_to(&owner, &Way::Usual, later), Some(name(65)));
        assert_eq!(paths.begin_trial(&owner, now), None);
        assert_eq!(paths.begin_trial(&owner, later), Some(name(32)));
        assert_eq!(paths.begin_trial(&owner, later), None);
        paths.note_passed_trial(&name(32));
        assert_eq!(paths.relay_to(&owner, &Way::Usual, later), Some(name(32)));
    }

    /// So many servers, which are dealt out to so many racks in turn.
    #[derive(Debug)]
    struct Dealt(Vec<Name>, usize);

    impl FiledServers for Dealt {
        fn names(&self) -> Vec<&Name> {
            self.0.iter().collect()
        }

        fn get(&self, server: &Name) -> Option<crate::FiledServer<'_>> {
            let rack = ["a", "b", "c", "d", "e"][self.0.binary_search(server).ok()? % self.1];
            Some(crate::FiledServer { rack: Some(rack), ..Default::default() })
        }
    }

    #[test]
    fn a_server_uses_the_relays_of_its_own_rack_and_then_those_of_others() {
        for (servers, racks) in [(600, 3), (600, 5), (192, 4), (200, 2)] {
            let fleet = Dealt((0..servers).map(name).collect(), racks);
            let rack = |it: &Name| fleet.get(it).unwrap().rack;
            for server in &fleet.0 {
                let relays = relays_of(server, &fleet);
                assert!(relays.iter().flat_map(|it| it.first()).all(|it| rack(it) == rack(server)));
                assert!(relays.iter().flat_map(|it| it.get(1)).all(|it| rack(it) != rack(server)));
            }
        }
    }

    #[test]
    fn racks_that_the_file_does_not_name_never_have_all_of_a_servers_relays() {
        for (server, racks) in (0..512).flat_map(|it| (2..=8).map(move |racks| (it, racks))) {
            for relays in paths_of(server, 600).relays.iter().filter(|it| !it.is_empty()) {
                let rack = |it: &Name| it[1..].parse::<usize>().unwrap() % racks;
                assert!(relays.iter().any(|it| rack(it) != rack(&relays[0])), "{relays:?}");
            }
        }
    }

    #[test]
    fn a_small_fleet_has_no_relays() {
        assert_eq!(paths_of(9, 32).relay_to(&name(20), &Way::Usual, Time::default()), None);
    }
}
