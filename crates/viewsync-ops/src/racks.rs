//! Whether one rack can stop a group, and which are down.

use std::collections::BTreeMap;

use viewsync::directory::rack_key;
use viewsync::{Fleet, Name};

/// The rack without which these servers have no majority, if there is one, and how many of them it has.
/// Case and surrounding spaces do not tell racks apart.
pub fn critical_rack<'a>(fleet: &'a Fleet, servers: &[Name]) -> Option<(&'a str, usize)> {
    let mut racks = BTreeMap::new();
    for rack in servers.iter().filter_map(|it| fleet.server(it)?.rack.as_deref()).map(str::trim) {
        racks.entry(rack_key(rack)).or_insert((rack, 0)).1 += 1;
    }
    racks.into_values().find(|(_, there)| 2 * there >= servers.len())
}

/// The racks none of whose servers answer, with those servers.
pub(crate) fn down_racks(
    fleet: &Fleet,
    answers: impl Fn(&Name) -> bool,
) -> BTreeMap<String, Vec<Name>> {
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (server, rack) in
        fleet.servers().iter().filter_map(|it| Some((&it.name, it.rack.as_deref()?)))
    {
        racks.entry(rack_key(rack)).or_default().push(server.clone());
    }
    racks.retain(|_, servers| !servers.iter().any(&answers));
    racks
}
