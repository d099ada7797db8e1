//! What every server said of itself, when all were asked at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use viewsync::directory::Record;
use viewsync::{
    Answers, AppState, Attendance, Cause, Configuration, Epoch, Fleet, GroupStatus, Name, Obstacle,
    Order, Phase, Plan, ServerStatus, Standing, View, Wait, Why,
};

use crate::statuses::Statuses;
use crate::vitals::Vitals;
use crate::words::few;

/// The answers of a fleet's servers to a request for their status.
#[derive(Debug, Clone, Default)]
pub struct Survey {
    /// Those that answered.
    pub answers: Statuses,
    /// How each of those has lately fared.
    pub vitals: BTreeMap<Name, Vitals>,
    /// Those that did not, and why.
    pub unreachable: BTreeMap<Name, String>,
    /// For each group that is not running, where each server stands in it.
    pub standings: BTreeMap<Name, Vec<Standing>>,
    /// The running groups that their application says should not run side by side, and why.
    pub conflicts: BTreeMap<Name, String>,
    /// The groups whose `force` would be refused although it named every silent server, and why.
    pub vetoed: BTreeMap<Name, String>,
    /// If some group is not running: the servers that could not be asked, since only other files list them.
    /// Each is given with a server that has such a file.
    pub unlisted: BTreeMap<Name, Name>,
    /// Likewise, for each server with another file, the servers that answer and that its file lacks.
    pub lacking: BTreeMap<Name, Arc<BTreeSet<Name>>>,
    /// Likewise, for each group, the servers to which earlier files gave it, or some of its data. Those
    /// that only a present file gives it are left out.
    pub past_servers: BTreeMap<Name, BTreeSet<Name>>,
    /// A managed fleet's record, if its directory vouches that it has every server that each group has been on.
    pub record: Option<Arc<Record>>,
    /// Whether a record has been sought, and none was found.
    pub found_no_record: bool,
    /// Whether a command has found one before, with the same file.
    pub has_noted_a_record: bool,
}

impl Survey {
    /// A server has failed to answer a later question. Returns an empty answer in its place.
    pub(crate) fn lose<T: Default>(&mut self, server: Name, why: &impl ToString) -> T {
        self.answers.remove(&server);
        self.vitals.remove(&server);
        self.unreachable.insert(server, why.to_string());
        T::default()
    }

    /// A group as one server sees it, if that server answered and has joined the group.
    pub fn status(&self, server: &Name, group: &Name) -> Option<&GroupStatus> {
        self.answers.get(server)?.group(group)
    }

    /// A group as it is seen by each server that has joined it.
    pub fn statuses(&self, group: &Name) -> impl Iterator<Item = (&Name, &GroupStatus)> {
        self.answers
            .about(group)
            .filter_map(move |(server, status)| Some((server, status.group(group)?)))
    }

    /// Its peers see only that a server takes no part. Its own status may say why.
    pub(crate) fn clarify(&self, group: &Name, waits: &mut [Wait]) {
        for Wait { server, why } in waits {
            let Some(own) = self.answers.get(server) else { continue };
            let blames_its_disk = |it: &Wait| it.server == *server && it.why == Why::BrokenDisk;
            let own_waits = self.status(server, group).map_or(&[][..], |it| &it.waiting_for);
            *why = match *why {
                Why::NotJoined if own.is_stopping => Why::Stopping,
                Why::NotJoined if own.disks.get(group).is_some_and(|it| it.load.is_some()) => {
                    Why::Loading
                }
                Why::Silent | Why::Crashed if own_waits.iter().any(blames_its_disk) => {
                    Why::BrokenDisk
                }
                other => other,
            };
        }
    }

    /// The servers that know that this group has run.
    pub fn remembering(&self, group: &Name) -> Vec<&Name> {
        let remembers = |server: &&Name| {
            self.answers[*server].notes.contains_key(group)
                || self.status(server, group).is_some_and(|status| status.identity.is_some())
        };
        self.answers.about(group).map(|(server, _)| server).filter(remembers).collect()
    }

    /// Every group that some server has joined, or remembers being on the roster of.
    pub fn groups(&self) -> BTreeSet<&Name> {
        let mut groups = BTreeSet::new();
        for ServerStatus { server, groups: joined, notes, .. } in self.answers.values() {
            let noted = notes.iter().filter_map(|(group, note)| {
                note.legible()?.configuration.lists(server).then_some(group)
            });
            groups.extend(joined.iter().map(|it| &it.group).chain(noted));
        }
        groups
    }

    /// The newest view of each epoch in which a majority of the members say that they are a primary.
    /// One member's word is not enough: it may have been paused until a moment ago.
    pub fn primaries(&self, group: &Name) -> Vec<&View> {
        let mut epochs = BTreeMap::<Epoch, BTreeMap<&Name, &View>>::new();
        for (server, status) in self.statuses(group).filter(|(_, it)| in_primary(it.phase)) {
            let Some(view) = &status.view else { continue };
            epochs.entry(view.id.epoch).or_default().insert(server, view);
        }
        let live = epochs.into_values().filter_map(|claims| {
            let newest = claims.values().copied().max_by_key(|view| view.id)?;
            let claiming = newest.members.iter().filter(|it| claims.contains_key(&it.server));
            (claiming.count() >= newest.majority()).then_some(newest)
        });
        live.collect()
    }

    /// The servers that have a say in whether a group that is not running may begin a new epoch.
    pub fn participants(&self, group: &Name) -> Answers<'_> {
        Answers::gather(self.standings.get(group).into_iter().flatten())
    }

    /// What the group's own rules make of these answers. An order must also account for the roster in
    /// the operator's file, which is one more record of where the group may be running.
    pub fn judge(
        &self,
        group: &Name,
        fleet: &Fleet,
        order: Option<&Order>,
    ) -> Result<Plan, Obstacle> {
        if !self.primaries(group).is_empty() {
            return Err(Obstacle { cause: Cause::Running, waiting_for: Vec::new() });
        }
        let participants = self.participants(group);
        let mut verdict = participants.judge(order);
        if let Ok(plan) = &mut verdict {
            let lists =
                |at: &Name, it: &Name| self.lacking.get(at).is_none_or(|all| !all.contains(it));
            self.attendance(group).weigh(plan, group, self.statuses(group), lists);
        }
        let is_unheard_of = participants.iter().next().is_none();
        let mut obstacle = match &verdict {
            _ if order.is_none() && !is_unheard_of => return verdict,
            Ok(_) => Obstacle { cause: Cause::Absent, waiting_for: Vec::new() },
            Err(obstacle) if obstacle.cause == Cause::Absent => obstacle.clone(),
            Err(_) => return verdict,
        };
        let is_force = matches!(order, Some(Order::Force { .. }));
        let must_be_gone = is_force && self.may_hide_a_record(fleet);
        let roster = fleet.group(group).into_iter().flat_map(|spec| &spec.roster);
        for server in roster.chain(self.silent_about(group).filter(|_| must_be_gone)) {
            let why = match self.answers.contains_key(server) {
                true if is_unheard_of => Why::FileDiffers,
                false if !order.is_some_and(|it| it.excused().contains(server)) => Why::Silent,
                _ => continue,
            };
            if obstacle.waiting_for.iter().all(|wait| wait.server != *server) {
                obstacle.waiting_for.push(Wait { server: server.clone(), why });
            }
        }
        if obstacle.waiting_for.is_empty() { verdict } else { Err(obstacle) }
    }

    /// Whether the fleet may be managed although no server has shown a record. A silent one may then have the only
    /// word of which group holds which data, and nobody can tell a spare from that one. So none can be merely absent.
    pub fn may_hide_a_record(&self, fleet: &Fleet) -> bool {
        let is_empty = |it: &ServerStatus| {
            it.notes.is_empty() && it.groups.iter().all(|it| it.identity.is_none())
        };
        self.lacks_its_record(fleet) || self.found_no_record && self.answers.values().all(is_empty)
    }

    /// Whether the operator's files show that the fleet is managed, and no server has shown a record.
    pub fn lacks_its_record(&self, fleet: &Fleet) -> bool {
        self.found_no_record && (fleet.is_managed() || self.has_noted_a_record)
    }

    /// False proves nothing: a server that has restarted has not yet applied the end of its log.
    pub(crate) fn was_halted(&self, group: &Name) -> bool {
        self.answers
            .values()
            .any(|it| matches!(it.app_states.get(group), Some(AppState::Halted(_))))
    }

    /// The servers that `force` would have to be told are gone: the silent, and callers that are turned away.
    pub fn missing(&self, group: &Name, fleet: &Fleet) -> Vec<Wait> {
        let verdict = self.judge(group, fleet, Some(&Order::Force { gone: BTreeSet::new() }));
        let waits = verdict.err().into_iter().flat_map(|obstacle| obstacle.waiting_for);
        waits.filter(|wait| matches!(wait.why, Why::Silent | Why::TurnedAway)).collect()
    }

    /// The servers that an order would have to be told are absent: those that might be running the group
    /// unseen, although no participant names them. No present file need list them.
    pub fn unheard(&self, group: &Name, plan: &Plan) -> BTreeSet<&Name> {
        // No other server can have the group, and no other group its data (D6).
        let record = self.record.as_ref().filter(|it| it.description().groups.contains_key(group));
        let is_site = |server: &&Name| record.is_none_or(|it| it.site(group, server).is_some());
        plan.unheard(self.silent_about(group).filter(is_site))
    }

    /// The servers that any file has listed, that may have had this group, and that do not answer.
    pub(crate) fn silent_about<'a>(
        &'a self,
        group: &Name,
    ) -> impl Iterator<Item = &'a Name> + use<'a> {
        let listed = self.unreachable.keys().chain(self.unlisted.keys());
        let known = listed.chain(self.past_servers.get(group).into_iter().flatten());
        known.filter(|it| !self.answers.contains_key(*it))
    }

    fn attendance(&self, group: &Name) -> Attendance<'_> {
        Attendance {
            answering: self.answers.keys().collect(),
            silent: self.silent_about(group).collect(),
        }
    }

    /// The servers whose answers the holders of saved states say that they lack.
    pub(crate) fn awaited_after_a_stop(&self, group: &Name) -> BTreeSet<&Name> {
        let holders = self.statuses(group).filter(|(_, it)| it.saved_at_ms.is_some());
        let waits = holders.flat_map(|(_, it)| &it.waiting_for);
        let awaited = waits.filter(|wait| matches!(wait.why, Why::Silent | Why::BrokenDisk));
        awaited.map(|wait| &wait.server).collect()
    }

    /// What an order might start this group with: a configuration for each `app` table in a file or a note.
    pub(crate) fn descriptions(&self, group: &Name) -> Vec<Arc<Configuration>> {
        let joined =
            self.statuses(group).flat_map(|(_, it)| it.wanted.iter().chain(&it.configuration));
        let notes = self.answers.about(group).filter_map(|(_, it)| it.notes.get(group)?.legible());
        let all = joined.chain(notes.map(|note| &note.configuration));
        BTreeMap::from_iter(all.map(|it| (&it.app, it))).into_values().cloned().collect()
    }

    /// Why a later order, given with another server's file, would not know to ask this plan's servers.
    pub(crate) fn unknown_roster(&self, plan: &Plan) -> Option<String> {
        let lacks_one =
            |servers: &BTreeSet<Name>| servers.iter().any(|it| plan.configuration.lists(it));
        let files = few(self.lacking.iter().filter(|(_, it)| lacks_one(it)).map(|(at, _)| at), 8);
        (!files.is_empty()).then(|| {
            format!(
                "the files at {files} lack some of its servers: copy this one there, and reload"
            )
        })
    }

    /// Why the founder could not ask every participant, if it has no address for one and no sign of it.
    pub(crate) fn out_of_reach(&self, group: &Name, plan: &Plan) -> Option<String> {
        let founder = &plan.founder;
        let (status, standing) =
            (self.answers.get(founder)?, self.participants(group).of(founder)?);
        let is_in_touch = |server: &Name| {
            standing.names(server)
                || status.turned_away.contains(server)
                || status.peers.iter().any(|peer| peer.server == *server && peer.connected)
        };
        let mut lacking = self.lacking.get(founder)?.iter();
        let server = lacking.find(|it| plan.participants.contains_key(*it) && !is_in_touch(it))?;
        Some(format!(
            "the file at {founder} lacks {server}, which must take part: give every server the same \
             file, and reload"
        ))
    }

    /// Why some participants would not vote for this plan's founder, if any would not.
    pub(crate) fn unknown_founder(&self, group: &Name, plan: &Plan) -> Option<String> {
        let founder = &plan.founder;
        let strangers = few(self.participants(group).strangers_to(founder), 8);
        (!strangers.is_empty()).then(|| {
            format!(
                "{founder} must found it, but the files and notes at {strangers} do not name that \
                 server: add it to the roster in every file until the group runs, and reload"
            )
        })
    }

    /// The `force` that names as gone all the silent servers that the group waits for.
    pub fn fullest_force(&self, group: &Name, fleet: &Fleet) -> Order {
        let silent = self.missing(group, fleet).into_iter().filter(|wait| wait.why == Why::Silent);
        Order::Force { gone: silent.map(|wait| wait.server).collect() }
    }
}

/// Whether a server in this phase has its state and takes sends.
pub(crate) fn in_primary(phase: Phase) -> bool {
    matches!(phase, Phase::Primary | Phase::Flushing)
}
