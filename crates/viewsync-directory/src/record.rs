//! The record: a fleet's description, and what the directory has noted about it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};
use viewsync_proto::Name;

use crate::custody::Custody;
use crate::description::{Description, Item, Key};
use crate::entry::{Change, Entry};
use crate::life::{Life, Stage};
use crate::version::{History, Version, is_directory_group};
use crate::voters::Voters;

/// A server that has been on a group's roster. It ceases to be one only by being retired (D6).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Site {
    /// It is on the wanted roster, or may be on the agreed one.
    #[n(0)]
    Present,
    /// The group has agreed on a roster without it.
    #[n(1)]
    Left,
}

/// One version of all that the directory holds. It has no views, so a crash or a rejoin changes nothing here.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Record {
    #[n(0)]
    cluster: Name,
    #[n(1)]
    pub(crate) history: History,
    #[n(2)]
    description: Description,
    /// The count at which each item last changed, if that was after the first adoption.
    #[n(3)]
    changed: BTreeMap<Key, u64>,
    #[n(4)]
    parked: BTreeSet<Name>,
    #[n(5)]
    pub(crate) voters: Voters,
    #[n(6)]
    pub(crate) sites: BTreeMap<Name, BTreeMap<Name, Site>>,
    /// The servers that an adoption did not hear, and which are therefore sites of every group. Some may have no entry.
    #[n(7)]
    named: BTreeSet<Name>,
    #[n(8)]
    is_in_doubt: bool,
    /// A group from before the first adoption has none until it has been seen running, or is removed.
    #[n(9)]
    lives: BTreeMap<Name, Life>,
    #[n(10)]
    retired: BTreeSet<Name>,
    /// The count at which the controller last changed each group's roster.
    #[n(11)]
    placed: BTreeMap<Name, u64>,
    #[n(12)]
    drained: BTreeSet<Name>,
    #[n(13)]
    is_held: bool,
    #[n(14)]
    is_rebalancing: bool,
    #[n(15)]
    custody: BTreeMap<Name, Custody>,
    #[n(16)]
    custody_is_unchecked: bool,
    /// The servers that have been called gone during this doubt.
    #[n(17)]
    gone: Option<BTreeSet<Name>>,
}

/// The default of [`Record::replace_after`]. It is longer than a reboot.
pub const REPLACE_AFTER: Duration = Duration::from_secs(300);
/// The setting that changes it, in seconds.
pub const REPLACE_AFTER_KEY: &str = "replace_after_s";

/// The count that the first adoption makes.
pub(crate) const FIRST_COUNT: u64 = 1;

impl Record {
    /// What the first adoption starts from.
    pub(crate) fn empty(cluster: Name) -> Record {
        Record {
            cluster,
            history: History::beginning_with(Version::default()),
            description: Description::default(),
            changed: BTreeMap::new(),
            parked: BTreeSet::new(),
            voters: Voters::default(),
            sites: BTreeMap::new(),
            named: BTreeSet::new(),
            is_in_doubt: false,
            lives: BTreeMap::new(),
            retired: BTreeSet::new(),
            placed: BTreeMap::new(),
            drained: BTreeSet::new(),
            is_held: false,
            is_rebalancing: false,
            custody: BTreeMap::new(),
            custody_is_unchecked: false,
            gone: None,
        }
    }

    /// The cluster's name.
    pub fn cluster(&self) -> &Name {
        &self.cluster
    }

    /// Its version.
    pub fn version(&self) -> Version {
        self.history.newest
    }

    /// Whether it is that version, or came from it.
    pub fn extends(&self, version: Version) -> bool {
        self.history.covers(version)
    }

    /// Every item, parked servers and the directory's own group included.
    pub fn description(&self) -> &Description {
        &self.description
    }

    /// The name of the directory's group.
    pub fn directory_group(&self) -> Name {
        self.version().generation.group()
    }

    /// The servers that may be in that group: its wanted roster first, and then those that have yet to leave.
    pub fn directory_servers(&self) -> Vec<Name> {
        let group = self.directory_group();
        let wanted = self.description.groups.get(&group).map_or(&[][..], |it| &it.roster);
        let leaving = self.present_in(&group).filter(|it| !wanted.contains(it));
        wanted.iter().chain(leaving).cloned().collect()
    }

    /// The life of each group that is starting, has been seen running, or has a tombstone.
    pub fn lives(&self) -> &BTreeMap<Name, Life> {
        &self.lives
    }

    /// The groups that this process must start, or whose files it must delete, given that the controller
    /// has called that version published (D2). Nothing starts while the record is in doubt.
    pub fn orders_for<'a>(
        &'a self,
        me: &'a Name,
        process: u64,
        published: Version,
    ) -> impl Iterator<Item = (&'a Name, &'a Life)> {
        let is_ours = published.generation == self.version().generation && self.extends(published);
        self.lives().iter().filter(move |(_, life)| {
            let is_mine = match &life.stage {
                Stage::Starting(processes) => {
                    !self.is_in_doubt && processes.get(me) == Some(&process)
                }
                Stage::Started => false,
                Stage::Removed(awaited) => awaited.contains(me),
            };
            is_mine && is_ours && life.ordered_at <= published.count
        })
    }

    /// The [mark](Life::mark) of the group of this name, unless the name is free.
    pub fn mark_of(&self, group: &Name) -> Option<u64> {
        let adopted = || self.description.groups.contains_key(group).then_some(0);
        self.lives.get(group).map(|it| it.mark).or_else(adopted)
    }

    /// Whether the group has been created, and has not been seen running.
    pub fn is_starting(&self, group: &Name) -> bool {
        self.lives.get(group).is_some_and(|it| matches!(it.stage, Stage::Starting(_)))
    }

    /// Whether this name can never be a server's again.
    pub fn is_retired(&self, server: &Name) -> bool {
        self.retired.contains(server)
    }

    /// Whether a server is to stop counting, because it has stopped with no group or was called gone.
    pub fn is_parked(&self, server: &Name) -> bool {
        self.parked.contains(server)
    }

    /// Whether a server is to leave every group that has `replicas`, and to be given no other.
    pub fn is_drained(&self, server: &Name) -> bool {
        self.drained.contains(server)
    }

    /// Whether the controller is to change no roster by itself.
    pub fn is_held(&self) -> bool {
        self.is_held
    }

    /// Whether it is to move groups until no swap would spread them better.
    pub fn is_rebalancing(&self) -> bool {
        self.is_rebalancing
    }

    /// How long a server may be out of a group before it is replaced there, or silent with none before it is parked.
    pub fn replace_after(&self) -> Duration {
        let seconds =
            self.description.settings.get(REPLACE_AFTER_KEY).and_then(|it| it.parse().ok());
        seconds.map_or(REPLACE_AFTER, Duration::from_secs)
    }

    /// Whether a server's copy counts towards publishing.
    pub fn is_voter(&self, server: &Name) -> bool {
        self.voters.contains(server)
    }

    /// Whether an adoption may have missed a published edit, and the roll call has yet to end. It is then only a hint (D10).
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether the operator has said, during this doubt, that a server will be erased before it starts again.
    pub fn is_gone(&self, server: &Name) -> bool {
        self.gone.as_ref().is_some_and(|it| it.contains(server))
    }

    /// Whether a roll call must hear this server (D10). It may know no more of it than its name.
    pub fn is_on_the_roll(&self, server: &Name) -> bool {
        self.description.servers.contains_key(server) && !self.is_retired(server)
            || self.named.contains(server)
    }

    /// The servers on the roll that it knows only by name.
    pub fn unlisted(&self) -> impl Iterator<Item = &Name> {
        self.named.iter().filter(|it| !self.description.servers.contains_key(*it))
    }

    /// Whether it has no entry for this server, and has not retired it.
    pub fn lacks(&self, server: &Name) -> bool {
        !self.description.servers.contains_key(server) && !self.is_retired(server)
    }

    pub(crate) fn has_never_heard_of(&self, server: &Name) -> bool {
        self.lacks(server) && !self.named.contains(server)
    }

    /// What a server is to a group, if it may ever have been on its roster.
    pub fn site(&self, group: &Name, server: &Name) -> Option<Site> {
        let known = self.sites.get(group)?.get(server).copied();
        known.or(self.named.contains(server).then_some(Site::Left))
    }

    /// The fleet that this server should run, which is also the one that its groups' restarts count.
    ///
    /// A parked server is left out only once it is no voter, which shows that its parking was published. Otherwise a
    /// directory that is cut off could shrink the fleet to its own side, where nobody has heard of a `force`.
    pub fn fleet_for(&self, me: &Name) -> Description {
        self.fleet_with(Some(me))
    }

    /// The same, for a caller that is no server.
    pub fn counted_fleet(&self) -> Description {
        self.fleet_with(None)
    }

    fn fleet_with(&self, me: Option<&Name>) -> Description {
        let (mut fleet, busy) = (self.description.clone(), self.on_rosters());
        for server in &self.parked {
            if Some(server) != me && !self.is_voter(server) && !busy.contains(server) {
                fleet.servers.remove(server);
            }
        }
        fleet
    }

    /// The servers that are on some wanted roster, or may be on an agreed one.
    pub(crate) fn on_rosters(&self) -> BTreeSet<&Name> {
        let sites = self.sites.values().flatten();
        sites.filter(|(_, site)| **site == Site::Present).map(|(server, _)| server).collect()
    }

    /// Whether a server is on some wanted roster, or may be on an agreed one.
    pub fn is_on_a_roster(&self, server: &Name) -> bool {
        self.groups_at(server).next().is_some()
    }

    /// Whether a server can be parked as it stops: it has no group, or only a directory that the controller can move.
    pub fn can_park(&self, server: &Name) -> bool {
        let is_placed =
            |it: &Name| self.description.groups.get(it).is_some_and(|it| it.replicas.is_some());
        self.groups_at(server).all(|it| is_directory_group(it) && is_placed(it))
    }

    /// The groups whose wanted roster has this server, or whose agreed one may.
    pub fn groups_at<'a>(&'a self, server: &'a Name) -> impl Iterator<Item = &'a Name> {
        self.sites.iter().filter(|(_, it)| it.get(server) == Some(&Site::Present)).map(|it| it.0)
    }

    pub(crate) fn present_in(&self, group: &Name) -> impl Iterator<Item = &Name> + use<'_> {
        let sites = self.sites.get(group).into_iter().flatten();
        sites.filter(|(_, site)| **site == Site::Present).map(|(server, _)| server)
    }

    /// Whether some server has yet to leave this group.
    pub(crate) fn is_leaving(&self, group: &Name) -> bool {
        let wanted = self.description.groups.get(group);
        self.present_in(group).any(|server| wanted.is_none_or(|it| !it.roster.contains(server)))
    }

    /// Whether the group's entry was made by that version, or a later one.
    pub fn has_changed_since(&self, group: &Name, version: Version) -> bool {
        self.changed_at(&Key::Group(group.clone())) >= version.count
    }

    pub(crate) fn changed_at(&self, key: &Key) -> u64 {
        let placed = if let Key::Group(group) = key { self.placed.get(group) } else { None };
        self.edited_at(key).max(placed.copied().unwrap_or(0))
    }

    /// The same, without the controller's own changes.
    pub(crate) fn edited_at(&self, key: &Key) -> u64 {
        self.changed.get(key).copied().unwrap_or(FIRST_COUNT)
    }

    pub(crate) fn entry(&self, changes: Vec<Change>) -> Entry {
        Entry { parent: self.version(), generation: self.version().generation, changes }
    }

    /// Does nothing, and returns false, if the entry was made for another version.
    pub(crate) fn apply(&mut self, entry: &Entry) -> bool {
        if entry.parent != self.version() {
            return false;
        }
        let version = entry.version();
        if version.generation != entry.parent.generation {
            let replaced = self.directory_group();
            self.description.groups.remove(&replaced);
            self.sites.remove(&replaced);
            self.placed.remove(&replaced);
            self.changed.remove(&Key::Group(replaced));
            (self.voters.since, self.gone) = (version.count, None);
        }
        self.history.push(version);
        entry.changes.iter().for_each(|change| self.make(change.clone(), version.count));
        match self.is_in_doubt {
            true => self.gone.get_or_insert_default().extend(entry.gone().cloned()),
            false => self.gone = None,
        }
        self.forget_what_has_ended();
        true
    }

    /// That of each group which has any.
    pub fn custody(&self) -> &BTreeMap<Name, Custody> {
        &self.custody
    }

    /// Whether the record has been [in doubt](Record::is_in_doubt) since the application last wrote. Release 0.4.0 ended a
    /// doubt before it did, so its records can have this without one.
    pub fn custody_is_unchecked(&self) -> bool {
        self.custody_is_unchecked
    }

    /// A tombstone ends with the last site's files, and a retired server's entry with its vote.
    fn forget_what_has_ended(&mut self) {
        self.lives.retain(|group, life| {
            let is_over = matches!(&life.stage, Stage::Removed(it) if it.is_empty());
            if is_over {
                self.custody.remove(group);
            }
            !is_over
        });
        let has_ended = |it: &&Name| self.retired.contains(*it) && !self.voters.contains(it);
        for server in Vec::from_iter(self.parked.iter().filter(has_ended).cloned()) {
            self.parked.remove(&server);
            self.description.servers.remove(&server);
            self.changed.remove(&Key::Server(server));
        }
    }

    fn make(&mut self, change: Change, count: u64) {
        match change {
            Change::Set(item) => {
                if let Item::Group(group, wanted) = &item {
                    wanted.roster.iter().for_each(|it| self.note(group, it, Site::Present));
                }
                if count > FIRST_COUNT {
                    self.changed.insert(item.key(), count);
                }
                self.description.set(item);
            }
            Change::Park(server) => _ = self.parked.insert(server),
            Change::Unpark(server) => {
                self.gone.iter_mut().for_each(|it| _ = it.remove(&server));
                self.parked.remove(&server);
            }
            Change::Arrive { group, server } => self.note(&group, &server, Site::Present),
            Change::Leave { group, server } => self.note(&group, &server, Site::Left),
            Change::SetVoters { add, remove } => {
                self.voters.former = Some(self.voters.present.clone());
                self.voters.present.extend(add);
                remove.iter().for_each(|it| _ = self.voters.present.remove(it));
                self.voters.since = count;
            }
            Change::DropFormerVoters => (self.voters.former, self.voters.since) = (None, count),
            Change::Name(server) if self.is_retired(&server) => {}
            Change::Name(server) => {
                self.awaited().for_each(|it| _ = it.insert(server.clone()));
                self.named.insert(server);
            }
            Change::SetDoubt(is_in_doubt) => {
                self.is_in_doubt = is_in_doubt;
                self.custody_is_unchecked |= is_in_doubt;
                // Release 0.4.0 also kept that of groups which the record lacked.
                if !self.custody_is_unchecked {
                    self.custody.retain(|it, _| self.lives.contains_key(it));
                }
            }
            Change::Entrust(custody) => {
                self.custody.extend(custody);
                self.custody_is_unchecked = false;
            }
            Change::ForgetBefore(count) => self.history.forget_before(count),
            Change::Create { group, mark, app, processes } => {
                let (stage, app) = (Stage::Starting(processes), Some(app));
                self.lives
                    .insert(group, Life { mark, stage, app, ordered_at: count, ..Life::default() });
            }
            Change::Run { group, identity, app } => {
                let life = self.lives.entry(group).or_default();
                (life.stage, life.app) = (Stage::Started, life.app.take().or(app));
                life.identities.insert(identity);
            }
            Change::Remove { group, identities } => {
                let life = self.lives.entry(group.clone()).or_default();
                if let Some(sites) = self.sites.remove(&group) {
                    life.stage =
                        Stage::Removed(sites.into_keys().chain(self.named.clone()).collect());
                }
                life.identities.extend(identities);
                life.ordered_at = count;
                self.description.groups.remove(&group);
                self.placed.remove(&group);
                self.changed.remove(&Key::Group(group));
            }
            Change::Clean { group, server } => {
                if let Some(Life { stage: Stage::Removed(awaited), .. }) =
                    self.lives.get_mut(&group)
                {
                    awaited.remove(&server);
                }
            }
            Change::Retire(server) => {
                self.sites.values_mut().for_each(|it| _ = it.remove(&server));
                self.awaited().for_each(|it| _ = it.remove(&server));
                self.named.remove(&server);
                self.parked.insert(server.clone());
                self.drained.remove(&server);
                self.retired.insert(server);
            }
            Change::Place { group, roster } => {
                roster.iter().for_each(|it| self.note(&group, it, Site::Present));
                self.placed.insert(group.clone(), count);
                self.description.groups.entry(group).and_modify(|it| it.roster = roster);
            }
            Change::SetDrained(server, true) => _ = self.drained.insert(server),
            Change::SetDrained(server, false) => _ = self.drained.remove(&server),
            Change::SetHeld(is_held) => self.is_held = is_held,
            Change::SetRebalancing(is_rebalancing) => self.is_rebalancing = is_rebalancing,
        }
    }

    fn awaited(&mut self) -> impl Iterator<Item = &mut BTreeSet<Name>> {
        let stages = self.lives.values_mut().map(|it| &mut it.stage);
        stages.filter_map(|it| if let Stage::Removed(awaited) = it { Some(awaited) } else { None })
    }

    fn note(&mut self, group: &Name, server: &Name, site: Site) {
        self.sites.entry(group.clone()).or_default().insert(server.clone(), site);
    }
}
