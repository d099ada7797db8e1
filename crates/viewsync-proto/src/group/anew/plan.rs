//! From the servers' standings to whether the group may be formed anew, and by whom.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::name::Name;
use crate::status::{Wait, Why};
use crate::view::{Epoch, Origin, View};
use crate::wire::{Standing, Witness};

pub(crate) type Standings<'a> = BTreeMap<&'a Name, &'a Standing>;

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Plan {
    pub founder: Name,
    /// Everyone who has to confirm, the founder included.
    pub participants: Vec<Name>,
    pub origin: Origin,
    /// With no state to hand on, all the participants can start together.
    pub stateless: bool,
}

#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Finding {
    /// The old chain can go on, or cannot be shown to have ended, until these servers are heard.
    Wait(Vec<Wait>),
    Found(Plan),
}

/// How many of a view's members still answer as themselves.
pub(crate) fn live_members(view: &View, standings: &Standings) -> usize {
    let lives =
        |member| standings.values().any(|standing| standing.place.me.as_ref() == Some(member));
    view.members.iter().filter(|member| lives(*member)).count()
}

/// `standings` includes the asker's own. `gone` are those whom an operator has named.
pub(crate) fn judge(
    roster: &[Name],
    roster_digest: u64,
    gone: &[Name],
    standings: &Standings,
) -> Finding {
    let places = standings.values().map(|standing| &standing.place);
    // A view that only learners have heard of cannot go on: its members would never get its decision.
    let first_hand = places.clone().filter(|place| !place.hearsay);
    let mut newest_by_epoch = BTreeMap::<Epoch, &View>::new();
    for view in first_hand.filter_map(|place| place.view.as_deref()) {
        let newest = newest_by_epoch.entry(view.id.epoch).or_insert(view);
        *newest = if view.id > newest.id { view } else { newest };
    }
    let newest = places.filter_map(|place| place.view.as_deref()).max_by_key(|view| view.id);
    let old_servers: Vec<_> =
        newest.iter().flat_map(|view| &view.members).map(|m| m.server.clone()).collect();
    let is_missing = |server: &&Name| !standings.contains_key(server) && !gone.contains(server);
    let wait = |why, servers: &mut dyn Iterator<Item = &Name>| {
        Finding::Wait(servers.map(|server| Wait { server: server.clone(), why }).collect())
    };
    let wait_for_missing = || {
        let off_roster = old_servers.iter().filter(|server| !roster.contains(server));
        wait(Why::Silent, &mut roster.iter().chain(off_roster).filter(is_missing))
    };

    let alive = standings.values().any(|standing| standing.place.primary)
        || newest_by_epoch.values().any(|view| live_members(view, standings) >= view.majority())
        // This can be so with the whole roster answering only if it was edited too early.
        || newest.is_some_and(|view| old_servers.iter().filter(is_missing).count() >= view.majority());
    let whole_roster = !roster.iter().any(|server| is_missing(&server));
    let whole_view =
        newest.is_some() && old_servers.iter().all(|server| standings.contains_key(server));
    if alive || !(whole_roster || whole_view) {
        return wait_for_missing();
    }

    let needed = if whole_roster { roster } else { &old_servers };
    let participants: Standings =
        needed.iter().filter_map(|server| Some((server, *standings.get(server)?))).collect();
    if participants.values().any(|standing| standing.roster_digest != roster_digest) {
        let differing =
            participants.iter().filter(|(_, standing)| standing.roster_digest != roster_digest);
        return wait(Why::RosterDiffers, &mut differing.map(|(server, _)| *server));
    }
    let most_advanced = participants.iter().max_by_key(|(server, standing)| {
        let complete = witness_of(newest, standing).map(|witness| witness.complete);
        (standing.state, complete, Reverse(**server))
    });
    let Some((&founder, best)) = most_advanced else { return wait_for_missing() };

    // If half of a view will never accept a successor, it has none: it was the last.
    let proof = witness_of(newest, best).filter(|founder| {
        let backs = |witness: &Witness| {
            witness.backed.as_ref().is_none_or(|backed| *backed == founder.member)
        };
        let witnesses = participants.values().filter_map(|standing| witness_of(newest, standing));
        backs(founder)
            && 2 * witnesses.filter(|witness| backs(witness)).count() >= old_servers.len()
    });
    // Those dropped from the view before are not asked, so their state must not be the better one.
    let level = best.state.zip(newest).is_some_and(|(state, view)| state.view.next() >= view.id);
    if !whole_roster && (proof.is_none() || !level) {
        return wait_for_missing();
    }
    let origin = if proof.is_some_and(|founder| founder.complete) && best.state.is_some() {
        Origin::NothingLost
    } else if participants.values().any(|standing| standing.remembers) {
        Origin::MayHaveLost
    } else {
        Origin::FirstStart
    };
    let participants = participants.keys().copied().cloned().collect();
    Finding::Found(Plan {
        founder: founder.clone(),
        participants,
        origin,
        stateless: best.state.is_none(),
    })
}

fn witness_of<'a>(view: Option<&View>, standing: &'a Standing) -> Option<&'a Witness> {
    let theirs = standing.place.view.as_ref()?;
    standing.place.witness.as_ref().filter(|_| view.is_some_and(|view| view.id == theirs.id))
}
