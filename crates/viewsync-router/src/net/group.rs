//! One group as this server sees it, member or not.

use std::sync::Arc;
use std::time::Duration;

use viewsync_proto::{Configuration, Name, Time};
use viewsync_replica::{
    GroupSettings, KnownEra, Placement, Position, Route, Share, Summary, Term, likely_owner,
};

use super::paths::Way;
use super::referrals::Referrals;
use crate::FiledGroup;
use crate::timing::{CUT_OFF_WAIT, Clock, LOADING_WAIT, TIMEOUT};

/// Where this server sends a group's requests.
#[derive(Clone, Default, PartialEq)]
pub enum Reach {
    /// Nowhere yet: they wait.
    #[default]
    Loading,
    /// Nowhere: they fail.
    Minority,
    /// None of the group's servers answers: they fail, unless that ends at once.
    CutOff,
    Owner(Placement),
}

/// What this server's own replica has said.
#[derive(Default)]
pub struct Membership {
    pub route: Route,
    pub summary: Summary,
}

pub struct Group {
    pub name: Name,
    pub filed: Option<FiledGroup>,
    /// From the latest view that this process has heard of, or else from its note.
    pub agreed: Option<(Arc<Configuration>, GroupSettings)>,
    /// Its servers, if the file lacks it and its share is not known.
    pub(super) heard_on: Vec<Name>,
    /// `None` while no roster lists this server.
    pub membership: Option<Membership>,
    pub reach: Reach,
    /// When a member that vouched for the owner was last asked.
    pub confirmed_at: Option<Time>,
    /// When one was last asked that said that it has no majority.
    pub(super) minority_at: Time,
    /// When it last had an owner, if nothing has since been found wrong with it. It may only be moving.
    pub(super) lost_owner_at: Option<Time>,
    /// The owner that was last heard of, and since when it has had its pieces.
    last_owner: Option<Name>,
    pub owner_since: Time,
    pub era: KnownEra,
    /// While an answer is being handed out: the changes that its requests are known to have seen.
    pub answer_is_after: Option<Position>,
    pub referrals: Referrals,
    pub(super) approach: Approach,
}

/// How the present owner is being tried.
#[derive(Default)]
pub(super) struct Approach {
    /// The way to take instead of the usual, and when that is next due for a trial. It is kept until that passes one.
    pub detour: Option<(Way, Time)>,
    pub pause: Duration,
    pub not_before: Time,
    pub is_being_tested: bool,
}

impl Group {
    pub fn new(name: Name) -> Group {
        let (filed, agreed, membership, reach, confirmed_at, era, approach) = Default::default();
        Group {
            name,
            filed,
            agreed,
            heard_on: Vec::new(),
            membership,
            reach,
            confirmed_at,
            minority_at: Time::default(),
            lost_owner_at: None,
            last_owner: None,
            owner_since: Time::default(),
            era,
            answer_is_after: None,
            referrals: Referrals::default(),
            approach,
        }
    }

    pub fn placement(&self) -> Option<&Placement> {
        if let Reach::Owner(placement) = &self.reach { Some(placement) } else { None }
    }

    pub(super) fn note_owner(&mut self, owner: &Name, now: Time) {
        if self.last_owner.as_ref() != Some(owner) {
            (self.last_owner, self.owner_since) = (Some(owner.clone()), now);
        }
    }

    pub fn term(&self) -> Option<Term> {
        self.placement().map(Placement::term)
    }

    /// Whether it has to learn the owner from others. So it forwards while it joins, and once it has left.
    pub fn is_outside(&self) -> bool {
        self.membership.as_ref().is_none_or(|it| matches!(it.route, Route::Loading))
    }

    pub fn is_refusing(&self) -> bool {
        matches!(self.reach, Reach::Minority | Reach::CutOff)
    }

    /// The keys that it holds, if this server knows that it has started.
    pub fn agreed_share(&self) -> Option<&Share> {
        self.agreed.as_ref().map(|(_, settings)| &settings.share)
    }

    /// Whether its settings say so.
    pub fn is_movable(&self) -> bool {
        let filed = self.filed.as_ref().map(|it| &it.settings);
        self.agreed.as_ref().map(|it| &it.1).or(filed).is_some_and(|it| it.is_movable)
    }

    /// If not, it has been removed, or only its name has been heard.
    pub fn may_hold_keys(&self) -> bool {
        self.filed.is_some() || self.agreed.is_some() || !self.heard_on.is_empty()
    }

    /// Whether this server's file has it, or this server has joined it.
    pub fn is_vouched_for(&self) -> bool {
        self.filed.is_some() || self.membership.is_some()
    }

    pub fn deadline_ms(&self) -> u64 {
        self.agreed.as_ref().map_or(0, |(_, settings)| settings.deadline_ms)
    }

    /// Those on either roster. The first is the most likely to be the owner.
    pub fn likely_members(&self) -> Vec<Name> {
        let agreed = self.agreed.as_ref().map(|(configuration, _)| &configuration.roster);
        let filed = self.filed.as_ref().map(|it| &it.roster);
        let mut servers = Vec::from_iter(agreed.into_iter().chain(filed).flatten().cloned());
        servers.extend_from_slice(&self.heard_on);
        servers.sort();
        servers.dedup();
        let owner = agreed.or(filed).and_then(|roster| likely_owner(&self.name, roster));
        let first = servers.iter().position(|it| Some(it) == owner);
        servers.rotate_left(first.unwrap_or(0));
        servers
    }

    /// How long a request is held while the group answers nothing.
    pub fn timeout(&self, clock: &Clock) -> Duration {
        match self.reach {
            Reach::Loading if self.lost_owner_at.is_some_and(|at| clock.running - at < TIMEOUT) => {
                TIMEOUT
            }
            Reach::Loading => LOADING_WAIT,
            // The majority may be back, so an outsider refuses only what arrived before it last asked.
            Reach::Minority if self.is_outside() => CUT_OFF_WAIT.min(clock.now - self.minority_at),
            Reach::Minority => Duration::ZERO,
            Reach::CutOff => CUT_OFF_WAIT,
            Reach::Owner(_) => TIMEOUT,
        }
    }

    /// The error for a request that is then given up on, and had no effect.
    pub fn unavailable(&self) -> String {
        let group = &self.name;
        match self.reach {
            Reach::Loading | Reach::CutOff if self.agreed.is_none() => {
                format!("CLUSTERDOWN this server cannot find group {group} running")
            }
            Reach::Minority | Reach::CutOff => {
                format!("CLUSTERDOWN no majority of group {group} can be reached")
            }
            Reach::Loading => {
                format!("CLUSTERDOWN this server has not caught up with group {group}")
            }
            Reach::Owner(_) => format!("CLUSTERDOWN the key's owner in {group} does not answer"),
        }
    }
}
