//! A managed cache's recovery as a whole, on seeds: groups are created, moved, removed, lost and forgotten, beside
//! adoptions that go back or branch. No two groups may be sure of one key, no sale may be lost unnoticed, and the
//! operator's steps must end with every key served. `SEEDS=100000 FROM=5000` runs other seeds.

mod fleet;
mod group;
mod oracle;
#[path = "../../../viewsync-owners/src/tests/views.rs"]
mod views;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use viewsync::directory::{Controller, Edit, GroupEntry, Record, Stage, is_directory_group};
use viewsync::{Name, toml};
use viewsync_moves::Mover;
use viewsync_plan::{pieces, settings};
use viewsync_replica::{OnLoss, Piece, SLOTS, Share};

use crate::fleet::{Fleet, HOSTS, app_of, name, server};
use crate::oracle::{PREFIXES, keys};

const TICK_MS: u32 = 100;

fn table(prefix: &str, halts: bool) -> toml::Table {
    format!(
        "app = {{ prefix = {prefix:?}, on_loss = {:?} }}",
        if halts { "halt" } else { "carry_on" }
    )
    .parse()
    .unwrap()
}

fn share_of(prefix: &str) -> Share {
    Share::of(&name("g"), &[(name("g"), prefix.into())].into())
}

fn caches(record: &Record) -> Vec<Name> {
    record.description().groups.keys().filter(|it| !is_directory_group(it)).cloned().collect()
}

impl Fleet {
    fn tick(&mut self, is_lossy: bool) -> BTreeMap<String, Name> {
        self.now = self.now + Duration::from_millis(TICK_MS.into());
        for at in 0..HOSTS {
            if !is_lossy || self.rng.u8(..4) > 0 {
                self.exchange(at);
            }
        }
        (0..self.owners.len()).for_each(|it| self.direct(it));
        self.run_groups(TICK_MS, is_lossy);
        let groups = self.hosts.iter_mut().flat_map(|it| &mut it.groups);
        self.oracle.buy(groups.filter_map(|(name, it)| Some((name, it.running.as_mut()?))))
    }

    /// With no prefix, it gets its keys from others.
    fn create(&mut self, owner: usize, prefix: Option<&str>) {
        let (record, mark) = (self.record(owner), self.rng.u64(1..));
        let (group, mut table) = (
            name(&format!("g{}", mark % 1_000_000)),
            table(prefix.unwrap_or(""), self.rng.u8(..4) > 0),
        );
        let share = prefix.map_or_else(Share::none, share_of);
        if prefix.is_none() {
            table = pieces::made_movable(table);
        }
        // As the cache's veto, which needs whole fleet files.
        let began = record.lives().iter().filter_map(|(it, life)| {
            settings::from_agreed(life.app.as_ref()?).ok()?.share.first_piece(it)
        });
        let held = Vec::from_iter(
            pieces::ledger(&record).unwrap().pieces().map(|it| it.1.clone()).chain(began),
        );
        if share.first_piece(&group).is_none_or(|new| !held.iter().any(|it| it.overlaps(&new))) {
            let entry = GroupEntry {
                roster: vec![server(self.rng.usize(..HOSTS))],
                settings: table.to_string(),
                replicas: None,
            };
            let (groups, apps) =
                ([(group.clone(), entry)].into(), [(group, app_of(&table, &share))].into());
            self.command(owner, |it, now, directory| {
                it.create(now, directory, &groups, mark, |_| Ok(apps))
            });
        }
    }

    fn remove(&mut self, owner: usize, group: &Name) {
        let record = self.record(owner);
        let Some(mark) = record.mark_of(group) else { return };
        if self.command(owner, |it, now, directory| it.remove(now, directory, group, mark, None)) {
            self.oracle.condemn(group, record.version().generation);
        }
    }

    /// As `move-keys`, which gives no key to a group that promises less.
    fn begin_move(&mut self, owner: usize, from: &Name, to: &Name) {
        let record = self.record(owner);
        let halts = |fleet: &mut Fleet, it| {
            Some(
                settings::agreed(&fleet.running(it)?.view.configuration).ok()?.on_loss
                    == OnLoss::Halt,
            )
        };
        if record.is_in_doubt()
            || halts(self, from).zip(halts(self, to)).is_none_or(|(from, to)| from && !to)
        {
            return;
        } else if let Some(edit) = pieces::enrolment(&record, [from, to]) {
            self.apply(owner, &edit);
            return;
        }
        let mut ledger = pieces::ledger(&record).unwrap();
        let Some(whole) =
            self.rng.choice(Vec::from_iter(ledger.pieces().filter(|it| it.0 == from)))
        else {
            return;
        };
        let half = whole.1.in_slots(whole.1.slots.start..whole.1.slots.end.min(SLOTS / 2));
        let piece = if half.slots.is_empty() || self.rng.bool() { whole.1.clone() } else { half };
        if ledger.begin(from, to, vec![piece]).is_ok() {
            let custody = ledger.changes(record.custody());
            self.command(owner, |it, now, directory| {
                it.entrust(now, directory, record.version(), &custody)
            });
        }
    }

    /// The operator leaves alone a group that is moving keys, whose target might then promise less.
    fn set_to_halt(&mut self, owner: usize, group: &Name) {
        let record = self.record(owner);
        let Some(entry) = record.description().groups.get(group) else { return };
        if pieces::ledger(&record).unwrap().plan_of(group).is_none() {
            let mut edit = Edit { based_on: Some(record.version()), ..Edit::default() };
            let settings = entry.settings.replace("carry_on", "halt");
            edit.items.groups.insert(group.clone(), GroupEntry { settings, ..entry.clone() });
            self.apply(owner, &edit);
        }
    }

    fn refill(&mut self, group: &Name) {
        let mut running =
            self.hosts.iter_mut().filter_map(|it| it.groups.get_mut(group)?.running.as_mut());
        running.next().into_iter().for_each(|it| self.oracle.refill(group, it));
    }

    fn lose(&mut self, group: &Name) {
        let (kind, draw) = (self.rng.u8(..3), self.rng.usize(..));
        let Some(files) = self.files(group) else { return };
        files.keep_image();
        match kind {
            0 => files.fall_back(files.images.len()),
            1 => files.fall_back(1 + draw % files.images.len()),
            _ => self.hosts.iter_mut().for_each(|it| _ = it.groups.remove(group)),
        }
        self.oracle.lost(group);
    }

    fn adopt_among(&mut self, hosts: &[usize]) {
        self.adopt(hosts);
        let record = self.record(self.owners.len() - 1);
        self.oracle.doubted.extend(record.is_in_doubt().then_some(record.version().generation));
    }

    /// Something that an operator or a fault may do. Commands go to the directory of any server.
    fn disturb(&mut self) {
        let (at, newest) = (self.rng.usize(..HOSTS), self.owners.len() - 1);
        let owner = self.hosts[at].side.min(newest);
        let groups = caches(&self.record(owner));
        let [group, other] =
            [0; 2].map(|_| self.rng.choice(&groups).cloned().unwrap_or(name("none")));
        match self.rng.u16(..1000) {
            0..200 => self.begin_move(owner, &group, &other),
            200..215 if groups.len() < 5 => self.create(owner, None),
            215..255 if groups.len() < 6 => self.create(owner, Some(PREFIXES[at % PREFIXES.len()])),
            255..265 => self.remove(owner, &group),
            265..280 => self.lose(&group),
            280..480 => self.force(owner, &group),
            480..640 => self.refill(&group),
            640..700 => self.files(&group).into_iter().for_each(|it| it.keep_image()),
            700..710 => self.hosts[at].side = usize::MAX,
            710..740 => self.hosts[at].side = self.hosts[at].side.max(newest),
            740..770 => self.hosts[at].side = newest,
            770..774 => {
                let (owner, now) = (&mut self.owners[owner], self.now);
                (owner.controller, owner.mover) =
                    (Controller::with_custodian(now), Mover::default());
            }
            774..782 => {
                // Those that have been cut off have the oldest copies.
                let (side, is_side) = (self.hosts[at].side, self.rng.bool());
                let hosts = (0..HOSTS).filter(|it| {
                    *it == at
                        || if is_side { self.hosts[*it].side == side } else { self.rng.bool() }
                });
                let hosts = Vec::from_iter(hosts);
                self.adopt_among(&hosts);
            }
            782..850
                if self.owners[newest]
                    .controller
                    .trouble(self.now, &self.owners[newest].directory)
                    .is_some() =>
            {
                self.adopt_among(&Vec::from_iter(0..HOSTS));
            }
            990.. => self.set_to_halt(owner, &group),
            _ => {}
        }
    }

    fn rage(&mut self, cut_off: Option<usize>) {
        for _ in 0..self.rng.u32(20..200) {
            self.disturb();
            cut_off.into_iter().for_each(|it| self.hosts[it].side = usize::MAX);
            self.tick(true);
        }
    }

    /// Every server returns, and the operator does only what `status` and `recover` say.
    fn recover(&mut self) {
        let mut hinted = Vec::<Piece>::new();
        for _ in 0..1000 {
            let owner = self.owners.len() - 1;
            self.hosts.iter_mut().for_each(|it| it.side = owner);
            let sellers = self.tick(false);
            let record = self.record(owner);
            if self.owners[owner]
                .controller
                .trouble(self.now, &self.owners[owner].directory)
                .is_some()
            {
                self.adopt_among(&Vec::from_iter(0..HOSTS));
                hinted.clear();
                continue;
            }
            let held = pieces::of_record(&record).unwrap();
            if hinted.is_empty() {
                hinted.extend(held.values().flatten().cloned());
            }
            let is_removed =
                |it: &(&Name, &viewsync::directory::Life)| matches!(it.1.stage, Stage::Removed(_));
            let unfinished = record.lives().iter().filter(is_removed).map(|it| it.0.clone());
            let never_started = caches(&record).into_iter().filter(|it| {
                record.is_starting(it) && (record.is_in_doubt() || self.rng.u8(..20) == 0)
            });
            for group in Vec::from_iter(unfinished.chain(never_started)) {
                self.remove(owner, &group);
            }
            for group in &caches(&record) {
                self.force(owner, group);
                self.refill(group);
            }

            let ledger = pieces::ledger(&record).unwrap();
            let holder = |key: &String| {
                held.iter()
                    .find(|it| it.1.iter().any(|it| it.contains(key.as_bytes())))
                    .map(|it| it.0)
            };
            let mut files = self.hosts.iter().flat_map(|it| it.groups.keys());
            if !record.is_in_doubt()
                && ledger.groups.values().all(|it| it.plan.is_none() && it.needs_refill.is_none())
                && files.all(|it| held.contains_key(it))
                && keys().all(|key| sellers.get(&key) == holder(&key))
            {
                let all = Vec::from_iter(held.values().flatten());
                for piece in &all {
                    let hole = piece.in_slots(0..SLOTS).without(all.iter().copied());
                    let is_taken = |it: &Piece| all.iter().any(|other| other.overlaps(it));
                    assert!(
                        hole.iter().all(is_taken),
                        "no group holds {hole:?}, and none can be created for that"
                    );
                }
                let forgotten =
                    hinted.iter().find(|it| !all.iter().any(|other| other.overlaps(it)));
                return assert!(
                    forgotten.is_none(),
                    "the record had {forgotten:?}, which no group holds"
                );
            }
        }
        for (group, files) in self.hosts.iter_mut().flat_map(|it| &mut it.groups) {
            self.oracle.note(format_args!(
                "{group} is left with {:?}",
                files.running.as_mut().map(|it| it.replica.report())
            ));
        }
        let owner = self.owners.last_mut().unwrap();
        panic!(
            "the steps do not end with every key served: {:?}",
            owner.controller.summary(self.now, &owner.directory)
        );
    }
}

/// Returns how many sales and roll calls there were.
fn run(seed: u64) -> (u64, usize) {
    let groups = [("a", "a:", seed.is_multiple_of(2)), ("b", "b:", true)];
    let mut fleet = Fleet::new(
        seed,
        &groups.map(|(it, prefix, halts)| (name(it), table(prefix, halts), share_of(prefix))),
    );
    let outcome = catch_unwind(AssertUnwindSafe(|| {
        for _ in 0..3 {
            fleet.recover();
            // The worst adoption is at a server that has missed everything, as a group loses data.
            let stale = Some(fleet.rng.usize(..2 * HOSTS)).filter(|it| *it < HOSTS);
            fleet.rage(stale);
            if let Some(at) = stale {
                fleet.adopt_among(&[at]);
                let group = name(["a", "b"][fleet.rng.usize(..2)]);
                fleet.lose(&group);
                fleet.rage(None);
            }
        }
        fleet.recover();
    }));
    if let Err(panic) = outcome {
        eprintln!("{}\nseed {seed} failed", fleet.oracle.story.join("\n"));
        resume_unwind(panic);
    }
    (fleet.oracle.sales, fleet.oracle.doubted.len())
}

#[test]
#[should_panic(expected = "and none can be created for that")]
// known issue: A removal can leave half a prefix with no group
fn known_issue_a_removal_leaves_half_a_prefix_with_no_group() {
    run(2074);
}

#[test]
fn no_key_is_sold_twice_and_the_printed_steps_end_with_every_key_served() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (from, seeds) = (setting("FROM", 0), setting("SEEDS", 300));
    let threads = std::thread::available_parallelism().map_or(1, |it| it.get().min(4));
    let runs = std::thread::scope(|scope| {
        let some = |first| {
            scope.spawn(move || {
                Vec::from_iter((from + first as u64..from + seeds).step_by(threads).map(run))
            })
        };
        Vec::from_iter(
            Vec::from_iter((0..threads).map(some)).into_iter().flat_map(|it| it.join().unwrap()),
        )
    });
    let (sales, doubts) = runs.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1 as u64));
    assert!(sales > 500 * seeds && doubts > seeds, "only {sales} sales and {doubts} roll calls");
}
