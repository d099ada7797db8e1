//! Checking a move, handing it to the directory, and watching it. From then on it needs no command.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Error, anyhow, bail, ensure};
use tokio::time::Instant;
use viewsync::toml::{Table, Value};
use viewsync::{Name, app_table};
use viewsync_moves::{Ledger, Plan, Split};
use viewsync_ops::managed::{Command, ManagedFleet, PATIENCE, group_table};
use viewsync_ops::{Client, Completion, Goal, size};
use viewsync_plan::{pieces, settings};
use viewsync_replica::{OnLoss, Piece, Report, Role, Stage};

use crate::commands::text::{duration, few, say};

/// A program that has used keys of several slots together this lately would probably break at a cut.
const ACROSS_SLOTS_COUNTS_FOR_S: u64 = 24 * 3600;
const SHOW_EVERY: Duration = Duration::from_secs(2);
/// How long servers get to hear of a step. One that is later is told by the groups.
const SPREADS_WITHIN: Duration = Duration::from_secs(5);
/// A request is compared with each piece of its group, and a group's pieces are one item of the record.
const MOST_PIECES: usize = 500;

/// For each source, the pieces that it is to give.
pub type Selection = BTreeMap<Name, Vec<Piece>>;

#[derive(Debug, clap::Args)]
#[group(id = "moving")]
pub struct Options {
    // It changes only whether the plan is carried out. Nothing was measured, and it has no journal entry.
    /// Only print the plan, or why it would be refused
    #[arg(long)]
    pub dry_run: bool,
    // Gains: cuts a piece whose clients have lately used keys of several slots together. Off because such requests
    // then get CROSSSLOT, for good. Turn it on once every program uses {tags}. See journal/2027-01-10-keys-move.md.
    /// Cut a piece although scripts or transactions have lately used keys of different slots together
    #[arg(long)]
    pub break_across_slots: bool,
}

pub struct Transfer {
    pub selection: Selection,
    pub to: Name,
    /// What the operator has said of the target's table in a fleet file, if it is to be created.
    pub table: Table,
    pub options: Options,
    /// What the ledger is to remember of it, if it is a split.
    pub split: Option<Split>,
}

pub async fn report(fleet: &ManagedFleet, group: &Name) -> anyhow::Result<Report> {
    let report = pieces::report(&fleet.client()?, group).await;
    report.with_context(|| {
        format!("{group} has no owner that answers: see `viewsync status {group}`")
    })
}

/// Its keys and their bytes, if they are spread evenly over the slots of the pieces that it is part of.
pub fn size_of(report: &Report, part: &Piece) -> (u64, u64) {
    report.pieces.iter().fold((0, 0), |(keys, bytes), it| {
        let all = it.piece.slots.len() as u64;
        let own =
            all - it.piece.without([part]).iter().map(|it| it.slots.len() as u64).sum::<u64>();
        (keys + it.keys * own / all, bytes + it.bytes * own / all)
    })
}

impl Transfer {
    pub async fn run(mut self, fleet: &mut ManagedFleet) -> anyhow::Result<()> {
        let (to, began) = (self.to.clone(), Instant::now());
        self.selection.remove(&to);
        self.await_earlier_try(fleet).await?;
        if self.selection.is_empty() {
            say(format_args!("{to} holds those keys already"));
            return Ok(());
        }
        let new = self.new_group(fleet)?;
        self.check(fleet, new.as_ref()).await.context("no keys were moved")?;
        if self.options.dry_run {
            return Ok(());
        }
        if let Some(table) = new {
            fleet
                .create_groups(Table::from_iter([(to.to_string(), table.into())]), PATIENCE)
                .await?;
            say(format_args!("created {to}"));
        }
        enrol(fleet, Vec::from_iter(self.selection.keys().chain([&to]))).await?;
        for (from, pieces) in &self.selection {
            edit(fleet, |ledger| match ledger.groups.get(from).and_then(|it| it.plan.as_ref()) {
                // An earlier try has got through.
                Some(plan) if plan.to == to => Ok(()),
                _ if has_arrived(ledger, &to, pieces) => Ok(()),
                _ => ledger.begin(from, &to, pieces.clone()).map(|()| {
                    ledger.groups.entry(from.clone()).or_default().split = self.split.clone();
                }),
            })
            .await?;
            watch(fleet, from, &to, pieces).await?;
        }
        let version = fleet.record().version();
        say(format_args!("moved to {to} in {}", duration(began.elapsed().as_millis() as u64)));
        fleet.wait_until(SPREADS_WITHIN, |_, it| it.have_followed(version)).await;
        Ok(())
    }

    /// An interrupted command's move goes on without it. Leaves in the selection only what that did not move.
    async fn await_earlier_try(&mut self, fleet: &mut ManagedFleet) -> anyhow::Result<()> {
        let ledger = pieces::ledger(fleet.record())?;
        for (from, pieces) in self.selection.iter_mut().filter(|_| !self.options.dry_run) {
            let is_ours = |plan: &&Plan| {
                plan.to == self.to && plan.pieces.iter().all(|it| it.without(&*pieces).is_empty())
            };
            let plan = ledger.groups.get(from).and_then(|it| it.plan.as_ref());
            if let Some(plan) = plan.filter(is_ours) {
                watch(fleet, from, &self.to, &plan.pieces).await?;
                *pieces = pieces.iter().flat_map(|it| it.without(&plan.pieces)).collect();
            }
        }
        self.selection.retain(|_, it| !it.is_empty());
        Ok(())
    }

    /// The table of the target, unless that exists. It follows the first of the sources that promise most.
    fn new_group(&self, fleet: &ManagedFleet) -> anyhow::Result<Option<Table>> {
        let (groups, to) = (&fleet.record().description().groups, &self.to);
        if let Some(group) = groups.get(to) {
            // An interrupted command may have created it.
            let mut existing = group_table(&group.roster, &group.settings).map_err(Error::msg)?;
            existing.extend(group.replicas.map(|it| ("replicas".into(), it.into())));
            ensure!(
                self.table.iter().all(|(key, it)| existing.get(key) == Some(it)),
                "{to} exists already: change its roster with `viewsync apply`"
            );
            return Ok(None);
        }
        let strengths = |it: &&Name| Promises::in_record(fleet, it).ok().map(|it| it.strengths);
        let model = self.selection.keys().rev().max_by_key(strengths).and_then(|it| groups.get(it));
        let mut table = app_table(model.map_or("", |it| &it.settings).as_bytes())?;
        let app = |table: &mut Table| {
            table.remove("app").and_then(|it| it.try_into::<Table>().ok()).unwrap_or_default()
        };
        let (mut given, mut inherited) = (self.table.clone(), app(&mut table));
        given.retain(|key, it| key != "roster" || *it != Value::Array(Vec::new()));
        if let Some(model) = model.filter(|_| !given.contains_key("roster")) {
            given
                .entry("replicas")
                .or_insert(model.replicas.unwrap_or(model.roster.len() as u8).into());
        }
        inherited.retain(|key, _| key != "prefix" && key != "share");
        inherited.extend(app(&mut given));
        table.extend(given.into_iter().chain([("app".into(), Value::Table(inherited))]));
        Ok(Some(pieces::made_movable(table)))
    }

    /// Prints the plan.
    async fn check(&self, fleet: &ManagedFleet, new: Option<&Table>) -> anyhow::Result<()> {
        let (record, to) = (fleet.record(), &self.to);
        let (ledger, mut held) = (pieces::ledger(record)?, pieces::of_record(record)?);
        for group in self.selection.keys().chain([to]) {
            if let Some((from, plan)) = ledger.plan_of(group) {
                bail!("keys are moving from {from} to {}: see `viewsync moves`", plan.to);
            }
        }
        let target = match new {
            Some(table) => Promises::of(table.clone()),
            None if held.contains_key(to) => Promises::in_record(fleet, to),
            None => Err(anyhow!("it is no cache group, or has not started")),
        };
        let target = target.with_context(|| format!("in group {to}"))?;
        let (room_bytes, in_effect) = match new {
            Some(_) => (target.max_memory_bytes, None),
            None => {
                (serving(fleet, to).await?.room_bytes, Some(Promises::on_disk(fleet, to).await?))
            }
        };
        let (mut all_bytes, mut count) = (0, held.remove(to).unwrap_or_default().len());
        for (from, pieces) in &self.selection {
            let report = serving(fleet, from).await?;
            let is_cut = |it: &Piece| report.served().any(|held| held.includes(it) && held != it);
            for piece in pieces {
                // Keys are not counted by slot, and one tag may have any number of them.
                let whole = report.served().find(|it| it.includes(piece) && *it != piece);
                let (keys, bytes) = size_of(&report, whole.unwrap_or(piece));
                let how_many = if whole.is_some() { "some of its piece's" } else { "about" };
                say(format_args!(
                    "{piece}: from {from} to {to}, {how_many} {keys} keys in {}",
                    size(bytes)
                ));
                all_bytes += size_of(&report, piece).1;
            }
            let source = Promises::in_record(fleet, from)?;
            if let Some(setting) = source.stronger_than(&target) {
                bail!("{to} has a weaker `{setting}` than {from}: change one of them first");
            } else if let Some(setting) = in_effect.as_ref().and_then(|it| source.stronger_than(it))
            {
                bail!("{to} has yet to take up its new `{setting}`: see `viewsync status {to}`");
            }
            count += pieces.len();
            if pieces.iter().any(is_cut) {
                self.check_cut(from, &report)?;
            }
        }
        ensure!(
            count <= MOST_PIECES,
            "{to} would have over {MOST_PIECES} pieces: choose another group"
        );
        ensure!(
            all_bytes <= room_bytes,
            "{to} has room for {}, and those keys take about {}: raise its `app.max_memory_mib`",
            size(room_bytes),
            size(all_bytes)
        );
        Ok(())
    }

    fn check_cut(&self, from: &Name, report: &Report) -> anyhow::Result<()> {
        ensure!(
            report.pieces.len() + 2 <= MOST_PIECES,
            "{from} would have over {MOST_PIECES} pieces"
        );
        say(format_args!(
            "That cuts a piece of {from} for good: keys that are used together must then share a {{tag}}."
        ));
        let lately = report.across_slots.as_ref().filter(|it| it.1 < ACROSS_SLOTS_COUNTS_FOR_S);
        match lately.filter(|_| !self.options.break_across_slots) {
            None => Ok(()),
            Some((command, seconds)) => bail!(
                "{seconds} s ago {from} ran {command} with keys of different slots, which could get \
                 CROSSSLOT after a cut: give such keys one {{tag}}, and add --break-across-slots"
            ),
        }
    }
}

async fn serving(fleet: &ManagedFleet, group: &Name) -> anyhow::Result<Report> {
    let report = report(fleet, group).await?;
    ensure!(
        !report.is_halted && !report.may_have_lost,
        "{group} is halted: see `viewsync status {group}`"
    );
    Ok(report)
}

/// What a group's settings promise of its keys.
struct Promises {
    strengths: [(&'static str, bool); 4],
    max_memory_bytes: u64,
}

impl Promises {
    fn in_record(fleet: &ManagedFleet, group: &Name) -> anyhow::Result<Promises> {
        let entry = fleet.record().description().groups.get(group);
        Promises::of(app_table(entry.map_or("", |it| &it.settings).as_bytes())?)
    }

    /// The record says only what the group has been asked for.
    async fn on_disk(fleet: &ManagedFleet, group: &Name) -> anyhow::Result<Promises> {
        let Completion { done, unfinished } =
            fleet.complete([group], Goal::Running, PATIENCE).await?;
        let why =
            || format!("{group} is not ready for keys, since {}", few(unfinished.values(), 1));
        let agreed = done.get(group).with_context(why)?;
        Promises::new(agreed.durable, &agreed.app)
    }

    fn of(table: Table) -> anyhow::Result<Promises> {
        let app =
            table.get("app").and_then(Value::as_table).map(Table::to_string).unwrap_or_default();
        Promises::new(table.get("durable") != Some(&false.into()), app.as_bytes())
    }

    fn new(is_durable: bool, app: &[u8]) -> anyhow::Result<Promises> {
        let app = settings::from_agreed(app)?;
        let strengths = [
            ("durable", is_durable),
            ("app.when_full", !app.evicts()),
            ("app.on_loss", app.on_loss == OnLoss::Halt),
            ("app.answer_at", app.answer_at == Stage::Stable),
        ];
        Ok(Promises {
            strengths,
            max_memory_bytes: (app.max_memory_mib as u64).saturating_mul(1 << 20),
        })
    }

    fn stronger_than(&self, other: &Promises) -> Option<&'static str> {
        self.strengths
            .iter()
            .zip(other.strengths)
            .find(|(ours, theirs)| ours.1 && !theirs.1)
            .map(|it| it.0.0)
    }
}

/// Makes these groups movable, and waits until the ledger has them and every server knows.
async fn enrol(fleet: &mut ManagedFleet, groups: Vec<&Name>) -> anyhow::Result<()> {
    if let Some(edit) = pieces::enrolment(fleet.record(), groups.iter().copied()) {
        fleet.change(Command::Apply(edit)).await?;
    }
    let is_listed = |it: &ManagedFleet| {
        let record = it.record();
        !record.is_in_doubt() && groups.iter().all(|it| record.custody().contains_key(*it))
    };
    if !fleet.wait_until(PATIENCE, |it, _| is_listed(it)).await {
        let summary = fleet.summary().with_context(|| fleet.why_down())?;
        bail!(
            "no keys can move until the roll call ends: see `viewsync status` {}",
            few(&summary.stopped, 8)
        );
    }
    let version = fleet.record().version();
    fleet.wait_until(SPREADS_WITHIN, |_, it| it.have_followed(version)).await;
    Ok(())
}

/// Repeats this on the newest ledger until it changes nothing, or its change has been published.
pub async fn edit(
    fleet: &mut ManagedFleet,
    change: impl Fn(&mut Ledger) -> Result<(), String>,
) -> anyhow::Result<()> {
    loop {
        let record = fleet.record().clone();
        ensure!(
            !record.is_in_doubt(),
            "no keys can move until the roll call ends: see `viewsync status`"
        );
        let mut ledger = pieces::ledger(&record)?;
        change(&mut ledger).map_err(Error::msg)?;
        let changes = ledger.changes(record.custody());
        if changes.is_empty() {
            return Ok(());
        }
        let Err(error) = fleet.change(Command::Entrust(record.version(), changes)).await else {
            return Ok(());
        };
        fleet.refresh().await;
        if fleet.record().version() == record.version() {
            return Err(error.into());
        }
    }
}

pub async fn progress(client: &Client, from: &Name, plan: &Plan) -> String {
    let (to, piece) = (&plan.to, &plan.pieces[0]);
    let (source, target) = tokio::join!(pieces::report(client, from), pieces::report(client, to));
    let bytes =
        |it: &Report| it.pieces.iter().find(|it| it.piece == *piece).map_or(0, |it| it.bytes);
    let state = match (source, target) {
        (None, _) => format!("waiting for {from}"),
        (_, None) => format!("waiting for {to}"),
        (Some(Report { obstacle: Some(why), .. }), _) => format!("{to} cannot take it: {why}"),
        (Some(source), Some(target)) => {
            match (
                source.pieces.iter().find_map(|it| it.cut),
                source.record.under_way.as_ref().map(|it| &it.role),
            ) {
                (Some(done), _) => format!("cutting, {}%", done / 10),
                (None, Some(Role::Sending(_))) => {
                    format!("copied {} of {}", size(bytes(&target)), size(bytes(&source)))
                }
                (None, Some(Role::Given(_))) => "given".into(),
                _ => "beginning".into(),
            }
        }
    };
    let rest = match (&plan.cancelled, plan.pieces.len() - 1) {
        (Some(why), _) => format!(" (to be undone, since {why})"),
        (None, 0) => String::new(),
        (None, more) => format!(" ({more} more to come)"),
    };
    format!("moving {piece} from {from} to {to}: {state}{rest}")
}

fn has_arrived(ledger: &Ledger, to: &Name, pieces: &[Piece]) -> bool {
    ledger
        .groups
        .get(to)
        .is_some_and(|held| pieces.iter().all(|it| it.without(held.pieces()).is_empty()))
}

async fn watch(
    fleet: &mut ManagedFleet,
    from: &Name,
    to: &Name,
    pieces: &[Piece],
) -> anyhow::Result<()> {
    let is_over = |fleet: &ManagedFleet| {
        let ledger = pieces::ledger(fleet.record()).unwrap_or_default();
        !fleet.record().is_in_doubt() && ledger.plans().all(|it| (it.0, &it.1.to) != (from, to))
    };
    let mut shown = String::new();
    while !fleet.wait_until(SHOW_EVERY, |it, _| is_over(it)).await {
        let ledger = pieces::ledger(fleet.record())?;
        let line = match (fleet.summary(), ledger.plan_of(from)) {
            (Some(_), Some((from, plan))) => progress(&fleet.client()?, from, plan).await,
            (Some(_), None) => "the directory is checking every group's pieces".into(),
            (None, _) => format!("the move goes on, but cannot be recorded: {}", fleet.why_down()),
        };
        if line != shown {
            say(&line);
            shown = line;
        }
    }
    let ledger = pieces::ledger(fleet.record())?;
    let why =
        ledger.groups.get(from).and_then(|it| it.failure.as_deref()).unwrap_or("it was cancelled");
    ensure!(
        has_arrived(&ledger, to, pieces),
        "the move has ended early, and {from} keeps what had not moved: {why}"
    );
    Ok(())
}
