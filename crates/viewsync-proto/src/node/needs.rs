//! What the groups need of the links. Most need the same, so each kind of need is kept once, with a count.

use std::collections::{BTreeMap, BTreeSet};

use crate::group::Group;
use crate::link::Links;
use crate::name::Name;
use crate::time::Uptime;
use crate::timing::Timing;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Need {
    timing: Timing,
    on_rosters: BTreeSet<Name>,
    peers: BTreeSet<Name>,
}

impl Need {
    pub fn of(group: &Group, me: &Name, links: &Links) -> Need {
        let gone = group.gone_called_by(me).filter(|it| links.is_in_fleet(it));
        Need {
            timing: group.timing(),
            on_rosters: group.on_rosters().cloned().collect(),
            peers: group.peers().chain(gone).cloned().collect(),
        }
    }
}

#[derive(Default)]
pub(super) struct Needs(BTreeMap<Need, usize>);

impl Needs {
    /// Changes what one group is counted with.
    pub fn replace(&mut self, counted: &mut Option<Need>, new: Option<Need>) {
        if *counted == new {
            return;
        }
        if let Some(new) = new.clone() {
            *self.0.entry(new).or_default() += 1;
        }
        if let Some(old) = std::mem::replace(counted, new) {
            let count = self.0.get_mut(&old).expect("it has been counted");
            *count -= 1;
            if *count == 0 {
                self.0.remove(&old);
            }
        }
    }

    pub fn tell(&self, now: Uptime, links: &mut Links) {
        links.timing = self.0.keys().map(|it| it.timing).min().unwrap_or_default();
        links.set_rosters(self.0.keys().flat_map(|it| &it.on_rosters).cloned().collect());
        let peers = self.0.iter().map(|(need, groups)| (need.peers.clone(), *groups));
        links.set_counted_peers(now, peers.collect());
    }
}
