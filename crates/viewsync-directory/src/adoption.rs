//! Starting a directory, or replacing one (D3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use viewsync_proto::Name;

use crate::certainty::{Assurance, Behind, Seen};
use crate::controller::SMALL_DIRECTORY;
use crate::description::{Description, GroupEntry, Item};
use crate::edit::{Refusal, check_size, some_of};
use crate::entry::{Change, Entry};
use crate::life::Stage;
use crate::message::{Answer, Offer};
use crate::placement::Placement;
use crate::record::Record;
use crate::remains::{Remains, restoring};
use crate::version::{Generation, Version};

const REPLICAS: u8 = 5;
const GROUP_SETTINGS: &str =
    "durable = true\norder = \"total\"\n\n[app]\nviewsync_directory = true\n";

/// What `adopt` has been told, by the servers and by the operator.
///
/// Plan twice. First ask without a promise, and show the operator that plan, since a promise stops a healthy
/// directory. Then have each server [promise](crate::LocalCopy::promise), and plan again from those answers.
#[derive(Debug, Clone, Default)]
pub struct Adoption {
    /// The servers that answered.
    pub answers: BTreeMap<Name, Answer>,
    /// Those that the operator says are stopped for now.
    pub absent: BTreeSet<Name>,
    /// Those that the operator says are stopped for good. They are parked.
    pub gone: BTreeSet<Name>,
    /// The server whose branch the operator has picked.
    pub pick: Option<Name>,
    /// What the operator's file shows, which the copies that answer may have missed.
    pub seen: Seen,
    /// What that file keeps of each group, if it is to take the place of any copies, which are all older.
    pub remains: Option<BTreeMap<Name, Remains>>,
}

/// Why there is no plan.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CannotAdopt {
    /// These servers did not answer, and were not named.
    #[error("{} did not answer: start them, or name them with --absent or --gone", some_of(.0))]
    Silent(Vec<Name>),
    /// This one answered, and was named.
    #[error("{0} is running: do not name it")]
    NotStopped(Name),
    /// This one was named, and is not in the record.
    #[error("there is no server {0}")]
    Unknown(Name),
    /// The newest copy is older than the operator's file.
    #[error(transparent)]
    Behind(#[from] Behind),
    /// The copies of these two have branched.
    #[error("{0} and {1} have different edits: look at both, and choose one with --pick")]
    Branched(Name, Name),
    /// The operator picked this server, which has no copy of the newest generation.
    #[error("{0} has no copy from the latest directory: pick another server")]
    BadPick(Name),
    /// This server has promised a later generation.
    #[error("{0} has answered another `adopt`: let that finish, or run this again")]
    Outbid(Name),
    /// The record that was fetched is not the one that the answers lead to.
    #[error("the copies changed meanwhile: run this again")]
    WrongBase,
    /// The record would be in doubt, and all these run release 0.4.0, which has no roll call.
    #[error("upgrade one of {} first: the record may have lost edits, and 0.4.0 has no roll call", some_of(.0))]
    NoRollCall(Vec<Name>),
    /// No server of the record has answered.
    #[error("no server of the fleet answered")]
    Nobody,
    /// The fleet file cannot be a record.
    #[error(transparent)]
    BadFile(#[from] Refusal),
}

/// The first version of a new generation.
#[derive(Debug, Clone)]
pub struct Plan {
    /// That version. Its [group](Record::directory_group) is to be started once its roster has it.
    pub record: Arc<Record>,
    /// What the operator is to be told.
    pub assurance: Assurance,
    entry: Entry,
}

impl Plan {
    /// What to send a server that gave this answer. An empty disk only borrows it, until the new directory runs.
    pub fn offer(&self, answer: &Answer) -> Offer {
        if answer.version == Some(self.entry.parent) {
            Offer { entries: vec![self.entry.clone()], ..Offer::default() }
        } else {
            Offer { whole: Some(self.record.clone()), ..Offer::default() }
        }
    }
}

impl Adoption {
    /// The generation to ask promises for. The tiebreak must be random.
    ///
    /// It is above the file's too, since a silent server may have a record from before every other disk was lost.
    pub fn next_generation(&self, tiebreak: u64) -> Generation {
        let promised = self.answers.values().map(|it| it.promise.number);
        let seen = self.seen.version.map(|it| it.generation.number).max(self.seen.noted.generation);
        let highest = promised.chain(seen).max();
        Generation { number: highest.unwrap_or(0).saturating_add(1), tiebreak }
    }

    /// The server to fetch the record from, and its version. With none, plan from the files.
    pub fn source(&self) -> Result<Option<(&Name, Version)>, CannotAdopt> {
        let newest = self.copies().max_by_key(|(_, version)| *version);
        if self.remains.is_some() && newest.is_none_or(|it| Some(it.1) < self.seen.version) {
            return Ok(None);
        }
        let Some(pick) = &self.pick else { return Ok(newest) };
        let is_latest = |it: Version| newest.is_some_and(|new| new.1.generation == it.generation);
        let picked = self.copies().find(|(server, version)| *server == pick && is_latest(*version));
        picked.map(Some).ok_or_else(|| CannotAdopt::BadPick(pick.clone()))
    }

    fn copies(&self) -> impl Iterator<Item = (&Name, Version)> {
        self.answers.iter().filter_map(|(server, answer)| Some((server, answer.version?)))
    }

    /// Plans from the record of [`Adoption::source`].
    pub fn plan(&self, generation: Generation, base: &Record) -> Result<Plan, CannotAdopt> {
        let source = self.source()?.filter(|(_, version)| *version == base.version());
        let (source, _) = source.ok_or(CannotAdopt::WrongBase)?;
        let rival = self.copies().find(|(_, version)| !base.history.supersedes(*version));
        if let Some((rival, _)) = rival.filter(|_| self.pick.is_none()) {
            return Err(CannotAdopt::Branched(source.clone(), rival.clone()));
        }
        self.seen.check(base)?;
        let assurance = Assurance::of(base, &self.answers);
        // The operator's pick may drop a published branch.
        let is_in_doubt = base.is_in_doubt() || assurance < Assurance::Quorum || rival.is_some();
        let is_in_doubt = is_in_doubt || self.answers.values().any(|it| it.casts_doubt_on(base));
        let has_lost_a_server = self.seen.noted.beyond(base).next().is_some();
        let changes = vec![Change::SetDoubt(is_in_doubt || has_lost_a_server)];
        self.finish(generation, base, base.description(), changes, assurance)
    }

    /// Plans from the description that the servers' files share. `rosters` has, for each group, the other
    /// servers that any of them remembers on its roster.
    pub fn plan_from_files(
        &self,
        generation: Generation,
        cluster: Name,
        files: &Description,
        rosters: &BTreeMap<Name, BTreeSet<Name>>,
    ) -> Result<Plan, CannotAdopt> {
        if self.source()?.is_some() {
            return Err(CannotAdopt::WrongBase);
        }
        check_size(files)?;
        let base = Record::empty(cluster);
        let mut changes = self.remains.as_ref().map(restoring).unwrap_or_default();
        changes.push(Change::SetDoubt(true));
        for item in files.beyond(base.description()) {
            base.check_item(&item, files).map_err(|it| Refusal::BadItem(item.key(), it))?;
            changes.push(Change::Set(item));
        }
        for (group, servers) in rosters.iter().filter(|(it, _)| files.groups.contains_key(*it)) {
            let arrive = |it: &Name| Change::Arrive { group: group.clone(), server: it.clone() };
            changes.extend(servers.iter().map(arrive));
        }
        self.finish(generation, &base, files, changes, Assurance::FromFiles)
    }

    fn finish(
        &self,
        generation: Generation,
        base: &Record,
        fleet: &Description,
        mut changes: Vec<Change>,
        assurance: Assurance,
    ) -> Result<Plan, CannotAdopt> {
        self.check_names(generation, base, fleet, assurance)?;
        let has_answered = |it: &Name| self.answers.contains_key(it);
        let running = fleet.servers.keys().filter(|it| has_answered(it) && !base.is_retired(it));
        let running = Vec::from_iter(running.cloned());
        if running.is_empty() {
            return Err(CannotAdopt::Nobody);
        }
        changes.extend(self.absent.union(&self.gone).cloned().map(Change::Name));
        let lost = self.seen.noted.beyond(base).filter(|it| !fleet.servers.contains_key(*it));
        let lost = Vec::from_iter(lost.cloned());
        changes.extend(lost.iter().cloned().map(Change::Name));
        changes.extend(self.gone.iter().cloned().map(Change::Park));
        let is_in_doubt = changes.contains(&Change::SetDoubt(true));
        if is_in_doubt {
            changes.extend(self.void_tombstones(base, &lost));
        }
        changes.extend(running.iter().filter(|it| base.is_parked(it)).cloned().map(Change::Unpark));
        let hosts = self.hosts(&running, is_in_doubt)?;
        let size = if hosts.len() < REPLICAS.into() { SMALL_DIRECTORY } else { REPLICAS.into() };
        let servers = hosts.iter().map(|it| (it, fleet.servers[it].rack.as_deref()));
        let roster =
            Placement::new(servers, std::iter::empty(), |_| true).place(&generation.group(), size);
        let group =
            GroupEntry { roster, settings: GROUP_SETTINGS.into(), replicas: Some(REPLICAS) };
        changes.push(Change::Set(Item::Group(generation.group(), group)));
        // While the voters can still publish, the gone leave them by an ordinary change. Dropping them here
        // would let a later adoption miss every server that has an edit.
        if assurance == Assurance::FromFiles || !base.voters.are_met(1, has_answered) {
            let remove = base.voters.present.iter().filter(|it| running.binary_search(it).is_err());
            let remove = remove.cloned().collect();
            changes.extend([Change::SetVoters { add: running, remove }, Change::DropFormerVoters]);
        }
        let (entry, mut record) = (Entry { generation, ..base.entry(changes) }, base.clone());
        record.apply(&entry);
        Ok(Plan { record: record.into(), assurance, entry })
    }

    /// Those that may run the new directory. One of release 0.4.0 would end a doubt by its own rules, which is harmless
    /// only if no fleet has been managed before, and no server has a roll call to answer.
    fn hosts(&self, running: &[Name], is_in_doubt: bool) -> Result<Vec<Name>, CannotAdopt> {
        let upgraded = running.iter().filter(|it| self.answers[*it].can_call_the_roll());
        let is_first = self.copies().next().is_none()
            && self.remains.is_none()
            && self.seen.noted.generation.is_none();
        match Vec::from_iter(upgraded.cloned()) {
            upgraded if is_in_doubt && !upgraded.is_empty() => Ok(upgraded),
            _ if is_in_doubt && !is_first => Err(CannotAdopt::NoRollCall(running.into())),
            _ => Ok(running.into()),
        }
    }

    /// A lost edit may have given such a group new data. If it has files left, the roll call takes it in again (D10).
    fn void_tombstones(&self, base: &Record, lost: &[Name]) -> Vec<Change> {
        let mut changes = Vec::new();
        for (group, life) in base.lives() {
            let Stage::Removed(awaited) = &life.stage else { continue };
            let servers = awaited.iter().chain(&self.absent).chain(&self.gone).chain(lost);
            changes.extend(
                servers.map(|it| Change::Clean { group: group.clone(), server: it.clone() }),
            );
        }
        changes
    }

    fn check_names(
        &self,
        generation: Generation,
        base: &Record,
        fleet: &Description,
        assurance: Assurance,
    ) -> Result<(), CannotAdopt> {
        if let Some((server, _)) = self.answers.iter().find(|(_, it)| it.promise > generation) {
            return Err(CannotAdopt::Outbid(server.clone()));
        }
        for server in self.absent.union(&self.gone) {
            if self.answers.contains_key(server) {
                return Err(CannotAdopt::NotStopped(server.clone()));
            } else if !fleet.servers.contains_key(server)
                && !self.seen.noted.servers.contains_key(server)
                && base.has_never_heard_of(server)
            {
                return Err(CannotAdopt::Unknown(server.clone()));
            }
        }
        let is_accounted_for = |it: &Name| {
            // Fewer copies may all have missed its return.
            let is_still_parked = base.is_parked(it) && assurance == Assurance::Quorum;
            let is_excused = is_still_parked && !base.is_voter(it);
            is_excused
                || self.answers.contains_key(it)
                || self.absent.contains(it)
                || self.gone.contains(it)
        };
        let silent =
            Vec::from_iter(fleet.servers.keys().filter(|it| !is_accounted_for(it)).cloned());
        if silent.is_empty() { Ok(()) } else { Err(CannotAdopt::Silent(silent)) }
    }
}
