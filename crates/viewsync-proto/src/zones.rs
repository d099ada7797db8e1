//! Which servers are near each other. Traffic between zones is slower, loses more and is paid for.
//!
//! Only the choice of relays and donors rests on this, which each server makes alone. So servers need not agree on it.

use std::collections::BTreeMap;

use crate::name::Name;
use crate::ranks::Ranks;
use crate::view::View;

/// Each server's zone, as the fleet file gives it.
#[derive(Debug, Clone, Default)]
pub struct Zones(BTreeMap<Name, usize>);

impl Zones {
    /// From servers and the names of their zones. Case and surrounding spaces do not tell zones apart.
    pub fn new<'a>(servers: impl IntoIterator<Item = (Name, &'a str)>) -> Zones {
        let mut numbers = BTreeMap::new();
        let numbered = servers.into_iter().map(|(server, zone)| {
            let next = numbers.len();
            (server, *numbers.entry(zone.trim().to_lowercase()).or_insert(next))
        });
        Zones(numbered.collect())
    }

    pub(crate) fn are_apart(&self, one: &Name, other: &Name) -> bool {
        self.0.get(one) != self.0.get(other)
    }

    /// The members of a view, zone by zone. Those that have no zone count as sharing one.
    pub(crate) fn divide(&self, view: &View) -> Vec<Ranks> {
        let mut zones = BTreeMap::<_, Ranks>::new();
        for (rank, member) in view.members.iter().enumerate() {
            zones.entry(self.0.get(&member.server)).or_default().insert(rank);
        }
        zones.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::tests::view_of;

    #[test]
    fn zones_are_read_as_people_type_them_and_the_unplaced_share_one() {
        let typed = [("a", "east"), ("b", "west"), ("d", " East "), ("x", "north")];
        let zones = Zones::new(typed.map(|(server, zone)| (server.parse().unwrap(), zone)));
        let expected = [&[2, 4][..], &[0, 3], &[1]].map(|it| it.iter().copied().collect::<Ranks>());
        assert_eq!(zones.divide(&view_of("abcde", "abcde")), expected);
    }
}
