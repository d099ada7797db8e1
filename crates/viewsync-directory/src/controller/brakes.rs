//! When absences look like a fault of the network or of a whole site, which replacing servers would only make worse.

use std::collections::{BTreeMap, BTreeSet};

use viewsync_proto::Name;

use crate::edit::some_of;
use crate::placement::rack_key;
use crate::record::Record;

/// So many servers may always be replaced, however small the fleet.
const FEW: usize = 2;

/// Drained servers are on their way out, and count for nothing here.
#[derive(Debug, Default)]
pub(super) struct Brakes {
    /// Why nothing may be replaced.
    pub reason: Option<String>,
    /// The servers of the racks that are down.
    pub stranded: BTreeSet<Name>,
}

impl Brakes {
    pub fn of(record: &Record, is_absent: impl Fn(&Name) -> bool) -> Brakes {
        let (fleet, mut brakes) = (record.description(), Brakes::default());
        let busy =
            || fleet.groups.values().flat_map(|it| &it.roster).filter(|it| !record.is_drained(it));
        let absent =
            Vec::from_iter(BTreeSet::from_iter(busy().filter(|it| is_absent(it)).cloned()));
        if absent.len() > FEW && 10 * absent.len() > BTreeSet::from_iter(busy()).len() {
            brakes.reason = Some(format!(
                "over a tenth of the servers on rosters are absent ({})",
                some_of(&absent)
            ));
        }
        let suspects = absent.iter().filter_map(|it| fleet.servers.get(it)?.rack.as_deref());
        let mut racks = BTreeMap::from_iter(suspects.map(|it| (rack_key(it), Vec::new())));
        if racks.is_empty() {
            return brakes;
        }
        for (server, entry) in &fleet.servers {
            let rack = entry.rack.as_deref().and_then(|it| racks.get_mut(&rack_key(it)));
            if let Some(rack) =
                rack.filter(|_| !record.is_parked(server) && !record.is_drained(server))
            {
                rack.push(server.clone());
            }
        }
        for (rack, servers) in racks {
            if servers.len() > 1 && servers.iter().all(&is_absent) {
                brakes.reason = Some(format!("all of {rack} is absent ({})", some_of(&servers)));
                brakes.stranded.extend(servers);
            }
        }
        brakes
    }
}
