//! Whom this server talks to. A certificate is never withdrawn, so this is how a key is revoked.
//!
//! Nothing that a server says of itself lets it in or keeps it in. It takes this server's file, one of its
//! rosters, or the word of another server that is admitted. One that has been deleted from the file is
//! barred in both directions, and only a file or an agreed roster lifts that.

use std::collections::BTreeSet;

use super::Links;
use super::peer::Peer;
use crate::name::Name;
use crate::time::Uptime;

#[derive(Default)]
pub(super) struct Admission {
    /// The servers in this server's file.
    fleet: BTreeSet<Name>,
    /// Those that were in an earlier file, and are not in this one.
    dropped: BTreeSet<Name>,
    /// Those on the agreed rosters of its groups.
    on_rosters: BTreeSet<Name>,
}

impl Admission {
    fn bars(&self, server: &Name) -> bool {
        self.dropped.contains(server) && !self.on_rosters.contains(server)
    }
}

impl Links {
    pub fn fleet(&self) -> impl Iterator<Item = &Name> {
        self.admission.fleet.iter()
    }

    pub fn is_in_fleet(&self, server: &Name) -> bool {
        self.admission.fleet.contains(server)
    }

    /// Whether this server's own file or rosters have it, so that it needs nobody's word.
    pub fn is_listed(&self, server: &Name) -> bool {
        self.is_in_fleet(server) || self.admission.on_rosters.contains(server)
    }

    pub fn is_barred(&self, server: &Name) -> bool {
        self.admission.bars(server)
    }

    /// That the application has messages for a server is no reason to take its call.
    pub(super) fn admits(&self, server: &Name, was_dialled: bool) -> bool {
        self.is_in_fleet(server)
            || self.peers.get(server).is_some_and(|peer| was_dialled || !peer.is_guest)
    }

    /// Follow it with [`Links::set_counted_peers`].
    pub fn set_fleet(&mut self, now: Uptime, fleet: BTreeSet<Name>) {
        let admission = &mut self.admission;
        admission.dropped.append(&mut admission.fleet);
        admission.dropped.retain(|server| !fleet.contains(server));
        self.turned_away.retain(|(caller, _)| !fleet.contains(caller));
        admission.fleet = fleet;
        self.keep_peers(now, |admission, server, peer| {
            !peer.is_guest || admission.fleet.contains(server)
        });
    }

    /// Follow it with [`Links::set_counted_peers`].
    pub fn set_rosters(&mut self, on_rosters: BTreeSet<Name>) {
        self.admission.on_rosters = on_rosters;
    }

    /// Keeps connections to these servers. Others of the fleet have to call, and are only guests.
    /// Each set comes with the number of groups that have it.
    pub fn set_counted_peers(&mut self, now: Uptime, groups: Vec<(BTreeSet<Name>, usize)>) {
        let mut wanted: BTreeSet<Name> = groups.iter().flat_map(|it| &it.0).cloned().collect();
        self.relaying.groups = groups;
        wanted.retain(|server| *server != self.me.server && !self.is_barred(server));
        self.keep_peers(now, |admission, server, peer| {
            let is_wanted = wanted.remove(server);
            peer.is_guest |= peer.called_at.is_some() && admission.fleet.contains(server);
            peer.is_guest &= !is_wanted;
            is_wanted || peer.is_guest
        });
        for server in wanted {
            self.peers.insert(server, Peer::new(now, false));
            self.deadline = now;
        }
    }

    #[cfg(test)]
    pub fn set_peers(&mut self, now: Uptime, groups: Vec<BTreeSet<Name>>) {
        self.set_counted_peers(now, groups.into_iter().map(|it| (it, 1)).collect());
    }

    /// Forgets the other peers, and closes their connections.
    fn keep_peers(
        &mut self,
        now: Uptime,
        mut keep: impl FnMut(&Admission, &Name, &mut Peer) -> bool,
    ) {
        let mut unwanted = Vec::new();
        self.peers.retain(|server, peer| {
            let is_kept = keep(&self.admission, server, peer);
            let connections =
                [peer.current, peer.dial, peer.detour, peer.side_dial].into_iter().flatten();
            unwanted.extend(connections.filter(|_| !is_kept));
            is_kept
        });
        unwanted.into_iter().for_each(|id| self.close(now, id));
    }
}
