//! The two rules that keep a key in one group, whatever fleet files say.
//!
//! 1. **A group keeps the share that it started with.** Its servers ask for that share, and never for
//!    the one that their files would give it.
//! 2. **A group starts only if no other holds any of its keys.** An operator's command brings a
//!    [`Census`] of the whole fleet to judge by. Under `auto_init` the servers ask each other instead.
//!
//! In a managed fleet a *movable* group's share says only what it began with, and its [`pieces`] say what it holds.

mod custodial;
pub mod pieces;
pub mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use viewsync::{Configuration, Fleet, GroupSpec, Name, Order, Scope, ScopeIndex, toml};
use viewsync_moves::Ledger;
use viewsync_ops::{Application, Census, Custodial};
use viewsync_replica::{GroupSettings, Share};

/// A group, and what it has agreed on, when this server asks it for another share.
pub type Correction = (Name, Arc<Configuration>);

const ONLY_MANAGED: &str =
    "`app.movable` is only for a fleet that is managed already: take it out of the file";

/// The cache's say in fleet files and in orders.
pub struct Planner;

impl Application for Planner {
    fn prepare(&self, file: &Fleet, census: &Census) -> Result<Fleet, String> {
        let fleet =
            in_words(Plan::new(file, census).and_then(|plan| plan.fleet()))?.durable_by_default();
        fleet.check_auto_init().map(|()| fleet).map_err(|error| error.to_string())
    }

    fn allow_reload(&self, file: &Fleet, running: &Fleet, census: &Census) -> Result<(), String> {
        in_words(Plan::new(file, census).and_then(|plan| plan.check_edit(running)))
    }

    fn start_vetoes(
        &self,
        file: &Fleet,
        running: &Fleet,
        census: &Census,
    ) -> Result<BTreeMap<Name, String>, String> {
        in_words(Plan::new(file, census).and_then(|plan| plan.start_vetoes(running)))
    }

    fn are_rivals(&self, new: &Configuration, other: &Configuration) -> bool {
        may_overlap(&share_of(new), &share_of(other))
    }

    fn scope(&self, group: &Configuration) -> Option<Scope> {
        Some(share_of(group).map(|it| it.scope()).unwrap_or_default())
    }

    fn rival_pairs(&self, new: &[&Configuration], others: &[Configuration]) -> Vec<(usize, usize)> {
        let others: Vec<_> = others.iter().map(share_of).collect();
        let shares = new.iter().filter(|_| !others.is_empty()).map(|it| share_of(it));
        let rivals_of = |(it, share)| {
            let rivals = (0..others.len()).filter(|&other| may_overlap(&share, &others[other]));
            Vec::from_iter(rivals.map(|other| (it, other)))
        };
        shares.enumerate().flat_map(rivals_of).collect()
    }

    fn conflicts(&self, census: &Census) -> BTreeMap<Name, String> {
        let shares = census.started.iter().map(|(it, agreed)| (it, settings::agreed(agreed)));
        let shares =
            Shares::new(shares.filter_map(|(it, read)| Some((it, read.ok()?.share))).collect());
        let conflict = |(group, share): &(&Name, Share)| {
            let other = shares.overlapping(group, share)?;
            let advice = format!(
                "It holds some of the same keys as {other}, so a seat may have been sold in both. Remove one \
                 of the two, and check the other against your system of record. If it has halted, refill it."
            );
            Some(((*group).clone(), advice))
        };
        shares.all.iter().filter_map(conflict).collect()
    }

    fn custodial(&self) -> Option<&dyn Custodial> {
        Some(&custodial::Cache)
    }
}

fn share_of(configuration: &Configuration) -> Option<Share> {
    settings::agreed(configuration).ok().map(|it| it.share)
}

/// A share that cannot be read may hold any key.
fn may_overlap(one: &Option<Share>, other: &Option<Share>) -> bool {
    one.as_ref().zip(other.as_ref()).is_none_or(|(one, other)| one.overlaps(other))
}

/// Some groups with their shares.
struct Shares<'a> {
    all: Vec<(&'a Name, Share)>,
    index: ScopeIndex<usize>,
}

impl<'a> Shares<'a> {
    fn new(all: Vec<(&'a Name, Share)>) -> Shares<'a> {
        let index = all.iter().map(|(_, share)| share.scope()).zip(0..).collect();
        Shares { all, index }
    }

    fn near(&self, share: &Share) -> impl Iterator<Item = &(&'a Name, Share)> {
        self.index.near(&share.scope()).into_iter().map(|&it| &self.all[it])
    }

    /// The first of them, other than this one, that has some key of this share.
    fn overlapping(&self, group: &Name, share: &Share) -> Option<&'a Name> {
        let mut near = self.near(share);
        near.find(|(other, theirs)| *other != group && theirs.overlaps(share)).map(|it| it.0)
    }
}

fn in_words<T>(outcome: anyhow::Result<T>) -> Result<T, String> {
    outcome.map_err(|error| format!("{error:#}"))
}

struct Plan<'a> {
    file: &'a Fleet,
    census: &'a Census,
    started: BTreeSet<&'a Name>,
    /// As the file has them.
    prefixes: BTreeMap<Name, String>,
    movable: BTreeSet<&'a Name>,
    /// The shares of the groups that have started, in the file or not.
    held: Shares<'a>,
    /// The shares that an order would start groups with.
    planned: Shares<'a>,
    /// What each group holds or, if it has not started, would hold.
    shares: BTreeMap<Name, Share>,
    /// Over half of the file's servers did not answer.
    is_mostly_silent: bool,
}

impl<'a> Plan<'a> {
    fn new(file: &'a Fleet, census: &'a Census) -> anyhow::Result<Plan<'a>> {
        let (mut prefixes, mut held, mut planned) = (BTreeMap::new(), Vec::new(), Vec::new());
        let mut movable = BTreeSet::new();
        for group in file.groups() {
            let GroupSettings { prefix, is_movable, .. } = settings::wanted(file, group)?;
            prefixes.insert(group.name.clone(), prefix);
            movable.extend(is_movable.then_some(&group.name));
        }
        ensure!(movable.is_empty() || !file.auto_init(), ONLY_MANAGED);
        // One that is created movable gets its keys from others.
        let mut sharing = prefixes.clone();
        for &group in &movable {
            let began = census.started.iter().find(|it| it.0 == *group);
            if began.and_then(|it| share_of(&it.1)).is_none_or(|it| it.is_none()) {
                sharing.remove(group);
            }
        }
        let mut shares = BTreeMap::from_iter(movable.iter().map(|&it| (it.clone(), Share::none())));
        shares.extend(Share::of_all(&sharing));
        for (group, configuration) in &census.started {
            // A group whose settings cannot be read is halted, and is asked to take the file's.
            let by_file = || shares.get(group).cloned();
            let agreed = settings::agreed(configuration).ok().map(|it| it.share);
            held.extend(agreed.or_else(by_file).map(|share| (group, share)));
        }
        shares.extend(held.iter().map(|(group, share)| ((*group).clone(), share.clone())));
        for (group, configuration) in &census.planned {
            let share = settings::agreed(configuration)?.share;
            planned.push((group, share));
        }
        let silent = census.silent.iter().filter(|it| file.server(it).is_some());
        let is_mostly_silent = 2 * silent.count() > file.servers().len();
        let (held, planned) = (Shares::new(held), Shares::new(planned));
        let started = census.started_groups();
        Ok(Plan {
            file,
            census,
            started,
            prefixes,
            movable,
            held,
            planned,
            shares,
            is_mostly_silent,
        })
    }

    /// The file, with each group's share in its `app` table, and `answer_at` spelt out so that every build
    /// reads it alike.
    fn fleet(&self) -> anyhow::Result<Fleet> {
        let answer_at = toml::Value::try_from(GroupSettings::default().answer_at)?;
        let fleet = self.file.with_group_apps(|group, app| {
            app.entry("answer_at").or_insert(answer_at.clone());
            let share = &self.shares[group];
            app.insert("prefix".into(), share.prefix.clone().into());
            app.insert("share".into(), toml::Value::try_from(share).expect("a share fits TOML"));
        });
        let fleet = fleet.context(
            "a group's settings list every longer prefix that begins with its own, so give it one that fewer do",
        )?;
        // Under `auto_init` no operator's command stands between such a group and its start.
        let intruders =
            self.unstarted().filter(|it| self.file.auto_init() && self.overlap(it).is_some());
        Ok(fleet.packed().without_groups(&Vec::from_iter(intruders.cloned())))
    }

    /// A group that the running fleet has already is left to [`Plan::start_vetoes`]. It may well have
    /// started, with another share, on servers that the census does not cover.
    fn check_edit(&self, running: &Fleet) -> anyhow::Result<()> {
        const CURE: &str = "No edit moves keys between groups, so undo that one";
        // Only an edit is refused, since a server must start with any file that release 0.2.0 took.
        for key in settings::KEYS {
            let value = self.file.app().get(key);
            ensure!(value.is_none() || value == running.app().get(key), settings::misplaced(key));
        }
        for spec in self.file.groups() {
            let (group, before) = (&spec.name, running.group(&spec.name));
            let was = before
                .is_some_and(|it| settings::wanted(running, it).is_ok_and(|it| it.is_movable));
            let is = self.movable.contains(group);
            ensure!(is || !was, "group {group} must stay `movable`, since its keys may have moved");
            ensure!(was || !is || self.census.custody.is_some(), ONLY_MANAGED);
        }
        for (group, wanted) in &self.prefixes {
            let agreed = &self.shares[group].prefix;
            ensure!(
                agreed == wanted,
                "group {group} has the prefix {agreed:?}, and not {wanted:?}. {CURE}"
            );
        }
        let mut added = self.unstarted().filter(|group| running.group(group).is_none());
        match added.find_map(|group| self.overlap(group)) {
            Some(overlap) => bail!("{overlap}. {CURE}"),
            None => Ok(()),
        }
    }

    fn start_vetoes(&self, running: &'a Fleet) -> anyhow::Result<BTreeMap<Name, String>> {
        let (silent, rivals) = (self.silent_groups(running)?, self.rivals(running)?);
        let mut shares: BTreeMap<&Name, &Share> = self.shares.iter().collect();
        shares.extend(self.planned.all.iter().map(|(group, share)| (*group, share)));
        let ledger = self.census.custody.as_ref().map(Ledger::read).transpose()?;
        let is_init = matches!(self.census.order, Some(Order::Init { .. }));
        let veto = |group: &Name, share: &Share| {
            match &ledger {
                None if is_init && self.movable.contains(group) => {
                    return Some(ONLY_MANAGED.into());
                }
                Some(ledger) if !self.started.contains(group) => {
                    if let why @ Some(_) = pieces::veto(ledger, group, share) {
                        return why;
                    }
                }
                _ => {}
            }
            let holder = self.held.overlapping(group, share);
            if let Some(holder) = holder.or_else(|| self.planned.overlapping(group, share)) {
                return Some(format!("group {group} would take keys that {holder} holds"));
            } else if self.held.near(share).any(|(it, held)| *it == group && held == share) {
                // It takes no key that it did not have, and the order vouches for the silent servers.
                return None;
            }
            doubt(&silent, group, share)
                .or_else(|| rivalry(&rivals, group, share))
                .or_else(|| self.too_few_to_tell(group))
                .or_else(|| self.only_new_servers_to_tell(group))
        };
        let vetoes = shares.into_iter().map(|(group, share)| (group, veto(group, share)));
        Ok(vetoes.filter_map(|(group, why)| Some((group.clone(), why?))).collect())
    }

    /// A server whose file lacks a group asks a majority of the fleet, so at least half must hear of its start.
    /// That matters only beside an older group, whose keys such a server would take for all that there are.
    fn too_few_to_tell(&self, group: &Name) -> Option<String> {
        let Census { order: Some(Order::Init { .. }), silent, starting, .. } = self.census else {
            return None;
        };
        let may_be_older = |spec: &GroupSpec| {
            !starting.contains(&spec.name)
                && (self.started.contains(&spec.name)
                    || spec.roster.iter().any(|server| silent.contains(server)))
        };
        (self.is_mostly_silent && self.file.groups().iter().any(may_be_older)).then(|| {
            format!(
                "most servers do not answer, and could later leave {group} out of KEYS and FLUSHDB: \
                 bring some back or, if they are gone for good, take them out of the fleet file"
            )
        })
    }

    /// It also asks only the servers of that file, so one of those must hear of the start.
    fn only_new_servers_to_tell(&self, group: &Name) -> Option<String> {
        let Census { order: Some(Order::Init { .. }), silent, started, are_all_new: true, .. } =
            self.census
        else {
            return None;
        };
        let is_silent = |spec: &&GroupSpec| spec.roster.iter().all(|it| silent.contains(it));
        let older = &self.file.groups().iter().find(is_silent).filter(|_| started.is_empty())?.name;
        Some(format!(
            "only new servers answer, so those of {older} could later leave {group} out of KEYS and \
             FLUSHDB: start one of them or, if they hold nothing, take {older} out of the fleet file"
        ))
    }

    /// The groups that may have started on servers that do not answer, with their prefixes. This
    /// server's own file may still have one that the operator's has dropped or changed.
    fn silent_groups(&self, running: &'a Fleet) -> anyhow::Result<Vec<(&'a Name, String)>> {
        // A `force` is for one group, so several that `status` asks about do not vouch for each other.
        let is_force = matches!(self.census.order, Some(Order::Force { .. }));
        let is_silent = |spec: &&GroupSpec| {
            !self.started.contains(&spec.name)
                && (is_force || !self.census.starting.contains(&spec.name))
                && spec.roster.iter().any(|server| self.census.silent.contains(server))
        };
        let of_fleet = |fleet: &'a Fleet| {
            let specs = fleet.groups().iter().filter(is_silent);
            specs.map(move |spec| Ok((&spec.name, settings::wanted(fleet, spec)?.prefix)))
        };
        [self.file, running].into_iter().flat_map(of_fleet).collect()
    }

    /// The groups of this server's own file that another operator may be starting just now. Each of
    /// two such orders asks the other's servers, so at least the later one is refused.
    fn rivals(&self, running: &'a Fleet) -> anyhow::Result<Shares<'a>> {
        let specs = running.groups().iter().filter(|spec| !self.started.contains(&spec.name));
        let shares = specs.map(|spec| Ok((&spec.name, settings::wanted(running, spec)?.share)));
        shares.collect::<anyhow::Result<_>>().map(Shares::new)
    }

    fn unstarted(&self) -> impl Iterator<Item = &Name> {
        self.prefixes.keys().filter(|group| !self.started.contains(group))
    }

    fn overlap(&self, group: &Name) -> Option<String> {
        let holder = self.held.overlapping(group, &self.shares[group])?;
        Some(format!("group {group} would take keys that {holder} holds"))
    }
}

/// A file cannot say which other groups there were when a silent one started, and so not which of the
/// keys with its prefix it holds.
fn doubt(silent: &[(&Name, String)], group: &Name, share: &Share) -> Option<String> {
    let (other, _) =
        silent.iter().find(|(it, prefix)| *it != group && share.is_related_to(prefix))?;
    Some(format!(
        "group {other} may hold some of the keys of {group}, and some of its servers do not \
         answer: bring them back or, if they are gone for good, take them off its roster and reload"
    ))
}

fn rivalry(rivals: &Shares, group: &Name, share: &Share) -> Option<String> {
    let other = rivals.overlapping(group, share)?;
    Some(format!(
        "its file gives some keys of {group} to {other}, which somebody may be starting: give every \
         server the same file, and reload"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn auto_init_is_refused_for_durable_groups_that_halt_outside_the_loopback_address() {
        let prepare = |host: &str, group: &str| {
            let text = format!(
                "cluster = 't'\nauto_init = true\ninsecure = true\nservers.a.address = '{host}:1'\n\
                 [groups.g]\nroster = ['a']\n{group}"
            );
            let file = Fleet::from_toml(&text).map_err(|it| it.to_string())?;
            Planner.prepare(&file, &Census::default()).map(drop)
        };
        for group in ["", "durable = true", "app.on_loss = 'halt'"] {
            assert!(prepare("a.example", group).unwrap_err().contains("`viewsync init`"));
            assert_eq!(prepare("127.0.0.1", group), Ok(()));
        }
        for group in ["durable = false", "app.on_loss = 'carry_on'"] {
            assert_eq!(prepare("a.example", group), Ok(()));
        }
    }

    #[test]
    fn only_a_group_that_carries_on_in_format_8_may_evict() {
        let prepare = |top: &str, app: &str| {
            let rest = "cluster = 't'\nservers.a.address = '127.0.0.1:1'\ngroups.g.roster = ['a']";
            let file =
                Fleet::from_toml(&format!("{top}\n{rest}\ngroups.g.app = {{ {app} }}")).unwrap();
            Planner.prepare(&file, &Census::default()).map(drop)
        };
        let evicts = "when_full = 'evict_expiring', on_loss = 'carry_on'";
        assert_eq!(prepare("format = 8", evicts), Ok(()));
        assert_eq!(prepare("format = 8", "when_full = 'refuse'"), Ok(()));
        for app in
            ["when_full = 'evict_expiring'", "when_full = 'evict_expiring', on_loss = 'halt'"]
        {
            assert!(prepare("format = 8", app).unwrap_err().contains("a hold must never vanish"));
        }
        for (top, app) in [("", evicts), ("format = 7", evicts), ("", "when_full = 'refuse'")] {
            assert!(prepare(top, app).unwrap_err().contains("`format = 8`"));
        }
    }

    #[test]
    fn a_reload_may_not_put_a_groups_setting_at_the_top_of_the_file() {
        let [plain, misplaced] = ["", "app.max_memory_mib = 1"].map(|top| {
            let rest = "cluster = 't'\nservers.a.address = '127.0.0.1:1'\ngroups.g.roster = ['a']";
            Fleet::from_toml(&format!("{top}\n{rest}")).unwrap()
        });
        let reload = |from, to| {
            let running = Planner.prepare(from, &Census::default()).unwrap();
            Planner.allow_reload(to, &running, &Census::default())
        };
        assert!(reload(&plain, &misplaced).unwrap_err().contains("set it for each group"));
        assert_eq!(reload(&misplaced, &misplaced).and(reload(&misplaced, &plain)), Ok(()));
    }

    #[test]
    fn a_note_whose_settings_cannot_be_read_does_not_keep_a_server_from_starting() {
        let file =
            Fleet::builder("test").server("a", "127.0.0.1:1").group("g", ["a"]).build().unwrap();
        let by_file = Planner.prepare(&file, &Census::default()).unwrap();
        for app in [
            "nonsense",
            "share = { prefix = '', except = [], before = 18446744073709551615, after = 0 }",
        ] {
            let agreed = Arc::new(Configuration {
                app: app.into(),
                ..Configuration::new(["a".parse().unwrap()])
            });
            let started = ["g", "other"].map(|group| (group.parse().unwrap(), agreed.clone()));
            let fleet = Planner
                .prepare(&file, &Census { started: started.into(), ..Census::default() })
                .unwrap();
            assert_eq!(fleet.group("g").unwrap().app, by_file.group("g").unwrap().app);
        }
    }
}
