//! Looking at the groups whose restart this server would hold up, by a fence or by its note of a rival.
//!
//! An epoch that it sees running is later than either, and gets a pass, unless an order said that its servers were stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use viewsync_proto::{Configuration, Name, ScopeIndex, ScopeOf, Sighting, Standing};

use super::{FenceFile, wall_clock_ms};
use crate::config::Fleet;
use crate::server::standings::Standings;
use crate::state::Hold;

const SHORTEST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// Every server asks the same few, so those of a large fleet ask less often.
const REST_PER_SERVER: Duration = Duration::from_millis(50);

struct Watch<'a> {
    file: &'a FenceFile,
    hold: &'a Hold,
    me: &'a Name,
    standings: Standings,
    /// The groups that it has seen running since the last news.
    seen: BTreeSet<Name>,
    /// For each group, the servers that have since said that they have no state of it in memory.
    idle: BTreeSet<(Name, Name)>,
}

/// A group that is worth a look.
struct Subject {
    group: Name,
    its: Configuration,
    /// Whether this server would hold up its restart, and has not seen it running since the last news.
    needs_a_pass: bool,
    /// The servers that were passed over, and have yet to be seen back on its roster, or idle off it.
    awaited: Vec<Name>,
    /// The rivals that this server has a note of.
    rivals: Vec<Name>,
}

pub(super) async fn watch(
    file: &FenceFile,
    hold: &Hold,
    me: &Name,
    mut fleet: watch::Receiver<Arc<Fleet>>,
    scope_of: &ScopeOf,
) -> Option<()> {
    let standings = Standings::new(hold.clone(), me.clone());
    let mut watch =
        Watch { file, hold, me, standings, seen: BTreeSet::new(), idle: BTreeSet::new() };
    let (mut rest, mut look_at) = (SHORTEST_REST, None);
    loop {
        let present = fleet.borrow_and_update().clone();
        let subjects = watch.subjects(&present, scope_of)?;
        let pause = rest + REST_PER_SERVER * present.servers().len() as u32;
        // News must not put off a look, since it can come at every roll call.
        let due = look_at.unwrap_or(Instant::now() + pause);
        look_at = (!subjects.is_empty()).then_some(due);
        tokio::select! {
            () = sleep_until(due), if look_at.is_some() => {
                for subject in subjects {
                    watch.look_at(subject).await?;
                }
                (rest, look_at) = (LONGEST_REST.min(2 * rest), None);
            }
            () = file.news.notified() => (watch.seen, watch.idle, rest) = (BTreeSet::new(), BTreeSet::new(), SHORTEST_REST),
            news = fleet.changed() => news.ok()?,
        }
    }
}

impl Watch<'_> {
    fn subjects(&self, fleet: &Fleet, scope_of: &ScopeOf) -> Option<Vec<Subject>> {
        let (record, are_rivals) = (self.file.record(), &self.file.are_rivals);
        let notes = self.hold.lock()?.notes.clone();
        let noted =
            notes.iter().filter_map(|(it, note)| Some((it, &note.legible()?.configuration)));
        let noted = BTreeMap::from_iter(noted);
        let scopes = noted.iter().filter_map(|(it, theirs)| Some((scope_of(theirs)?, *it)));
        let scopes = ScopeIndex::from_iter(scopes);
        let subject = |group: &Name| {
            let its = fleet.configuration(group)?;
            let passed_over = record.passed_over_on(group, &its, are_rivals);
            let near = scope_of(&its).map(|it| scopes.near(&it)).into_iter().flatten().copied();
            let rivals = near.filter(|other| *other != group && are_rivals(&its, noted[other]));
            let rivals = Vec::from_iter(rivals.cloned());
            let is_doubted = !passed_over.is_empty() || !rivals.is_empty();
            let suspects = record.suspects(group).filter(|&it| {
                fleet.server(it).is_some() && !self.idle.contains(&(group.clone(), it.clone()))
            });
            let awaited = passed_over.into_iter().filter(|it| it.1).map(|it| it.0);
            let awaited = Vec::from_iter(BTreeSet::from_iter(awaited.chain(suspects.cloned())));
            let needs_a_pass = is_doubted && !self.seen.contains(group);
            (needs_a_pass || !awaited.is_empty()).then(|| Subject {
                group: group.clone(),
                its,
                needs_a_pass,
                awaited,
                rivals,
            })
        };
        Some(fleet.groups().iter().filter_map(|it| subject(&it.name)).collect())
    }

    async fn look_at(&mut self, subject: Subject) -> Option<()> {
        let Subject { group, its, needs_a_pass, awaited, rivals } = subject;
        // While the awaited stay dead, or have nothing to do with the group, the members are left alone.
        if !needs_a_pass {
            let answers = self.standings.of_each(&awaited, &group).await;
            if answers.iter().all(|it| it.state_as_of().is_none() && !its.lists(it.server())) {
                self.idle.extend(answers.iter().map(|it| (group.clone(), it.server().clone())));
                return Some(());
            }
        }
        let before = self.file.record();
        let own = |it: &Name| Some(self.hold.lock()?.node.standing(self.hold.now(), it));
        let in_rivals: Vec<Standing> = rivals.iter().map(own).collect::<Option<_>>()?;
        let asked = Vec::from_iter(BTreeSet::from_iter(its.roster.iter().cloned().chain(awaited)));
        let answers = self.standings.of_group(&asked, &group).await;
        let is_current = self.file.record() == before;
        let false_order = before.false_order(&group, self.me, &answers, wall_clock_ms());
        if let Some(it) = false_order.filter(|_| is_current) {
            self.hold.lock()?.node.tell_of_split(self.hold.now(), it);
            return Some(());
        }
        let idle = answers.iter().filter(|it| !it.has_state_in_memory());
        self.idle.extend(idle.map(|it| (group.clone(), it.server().clone())));
        let mut contents = self.file.kept.list();
        let record = &mut contents.orders;
        if let Some(it) = Sighting::of(&group, &answers).filter(|_| *record == before) {
            record.see(&it, &self.file.are_rivals);
            rivals
                .iter()
                .zip(&in_rivals)
                .for_each(|(rival, own)| record.see_successor(&it, rival, own));
            self.seen.insert(group.clone());
        }
        answers.iter().for_each(|it| record.welcome(&group, it));
        let is_news = *record != before;
        drop(contents);
        if is_news { self.file.publish(self.hold) } else { Some(()) }
    }
}
