//! `viewsync force`: it can lose data, and can make two primaries, so it shows its plan and asks.

mod rebuilding;

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use tokio::time::Instant;
use viewsync::directory::{Adoption, Description, Edit, GroupEntry, Summary, is_directory_group};
use viewsync::{Configuration, Fleet, Name, Order, Origin, Plan, UNVERIFIED_CALLER, Why};
use viewsync_ops::managed::{Command, ManagedFleet, Proposal};
use viewsync_ops::{
    Client, Goal, GroupOverview, Overview, SECOND_LOOK_AFTER, Survey, explain_obstacle,
    veto_for_silence, vetoes_of_plans,
};
use viewsync_plan::pieces;

use super::adopt;
use super::order::{await_disks, check_names, say_plan};
use super::status::{asks_for_force, say_remedy, say_servers};
use super::target::{RunningFleet, look};
use super::text::{confirm, confirm_by, count, few, say};

/// Time for a directory whose servers are running to change its controller, and for that to hear from the fleet.
const DIRECTORY_RETURNS_IN: Duration = Duration::from_secs(5);
const CHANGED: &str =
    "a server has changed since the plan was made, so nothing was done: run this again";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The group that has no primary
    #[arg(required_unless_present = "all")]
    pub group: Option<Name>,
    // Gains: one command for every stopped group. Off because each may lose data. Turn it on after reading what
    // `status` offers for each. Nothing was measured, and it has no journal entry.
    /// Every group for which `status` offers a `force`
    #[arg(long, conflicts_with = "group")]
    pub all: bool,
    /// The servers that are gone for good: switched off, and not just out of reach
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    pub gone: Vec<Name>,
    /// Every other server that does not answer, as `status` lists them: your word that they run
    /// neither this group nor another with the same data. If one was forced onto them, use --gone
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "SERVER")]
    pub absent: Vec<Name>,
    // Gains: an order that too few servers can record is carried out. Off because a named server that starts with its
    // files then resumes, as a second primary. Turn it on once those files are deleted. Nothing was measured. See
    // journal/2027-01-09-irrevocable-orders.md.
    /// Your word that no server named above will ever start with its files of the group. Needed only
    /// if the plan says CANNOT BE FENCED
    #[arg(long)]
    pub erased: bool,
    // Gains: runs with no terminal. Off because a false order starts a second primary. Turn it on
    // only in a script that has made sure that the named servers are gone. Nothing was measured.
    // See journal/bugs/2027-01-05-w10-false-orders.md.
    /// Do not ask for confirmation
    #[arg(long)]
    pub yes: bool,
    #[command(flatten)]
    pub target: RunningFleet,
}

pub async fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    let reached = args.reach(false).await?;
    let forcing = Forcing::show(&args, reached).await?;
    args.check_fences(&forcing.plans, &forcing.survey)?;
    match &args.group {
        _ if args.yes => {}
        Some(name) => confirm(name)?,
        None => confirm_by(
            &format!("`all`, for these {},", count(forcing.plans.len(), "group")),
            "all",
        )?,
    }
    let client = forcing.client.clone();
    Ok(await_disks(&client, Goal::Forced, forcing.carry_out(&args).await?.into_keys()).await)
}

/// Orders that have been planned and shown, and have changed nothing yet.
pub struct Forcing {
    client: Client,
    managed: Option<ManagedFleet>,
    adoption: Option<Proposal>,
    pub plans: BTreeMap<Name, Plan>,
    pub survey: Survey,
    second_look: Instant,
}

impl Forcing {
    pub async fn show(
        args: &Args,
        (client, mut managed): (Client, Option<ManagedFleet>),
    ) -> anyhow::Result<Forcing> {
        let adoption = match &managed {
            Some(fleet) => args.adoption(fleet).await?,
            None => None,
        };
        let (mut groups, mut survey) = args.look(&client).await?;
        // An adoption gives every server the record by itself.
        if let Some(fleet) = managed.as_mut().filter(|_| adoption.is_none())
            && lend_record(fleet, &groups, &survey).await?
        {
            (groups, survey) = args.look(&client).await?;
        }
        let second_look = Instant::now() + SECOND_LOOK_AFTER;
        ensure!(!groups.is_empty(), "no group asks for `force`: see `viewsync status`");
        let (fleet, order) = (client.fleet(), args.order());
        let names = Vec::from_iter(groups.iter().map(|it| it.group.clone()));
        if let [group] = &groups[..] {
            say_servers(&Overview::of_groups(fleet, &survey, []), group);
        }
        if let Some(record) = managed.as_ref().map(|it| it.record()).filter(|_| adoption.is_some())
        {
            let past = names.iter().filter_map(|it| survey.past_servers.get(it)).flatten();
            let retired = few(BTreeSet::from_iter(past.filter(|it| record.is_retired(it))), 8);
            if !retired.is_empty() {
                say(format_args!(
                    "Retired, but counted as absent while the directory is down: {retired}"
                ));
            }
        }
        check_names(&order, &names, fleet, &survey, managed.as_ref().map(|it| &**it.record()))?;
        let may_hide_a_record = survey.may_hide_a_record(fleet);
        let absent = args.absent.iter().filter(|it| !survey.answers.contains_key(*it));
        let absent = few(absent.filter(|it| may_hide_a_record && !args.gone.contains(it)), 8);
        ensure!(
            absent.is_empty(),
            "{absent} cannot be named as absent: the fleet may be managed, and no server that answers has its record, \
             so only they may know where its data has moved. Start them, or erase them and name them with --gone"
        );
        let plans = args.plans(&groups, fleet, &survey)?;
        plans.iter().for_each(|(name, plan)| say_risks(name, plan, &survey));
        if may_hide_a_record && !args.gone.is_empty() {
            say("No server has shown a record, so erase the gone before they start again.");
        }

        if let Some(adoption) = &adoption {
            say(format_args!(
                "\nThe fleet's directory cannot publish, so it is replaced first.\n{adoption}"
            ));
        }
        Ok(Forcing { client, managed, adoption, plans, survey, second_look })
    }

    /// Gives the plans that were obeyed.
    pub async fn carry_out(self, args: &Args) -> anyhow::Result<BTreeMap<Name, Plan>> {
        let Forcing { mut client, mut managed, adoption, mut plans, second_look, .. } = self;
        let (order, names) = (args.order(), Vec::from_iter(plans.keys().cloned()));
        if let Some(adoption) = adoption {
            managed = Some(adopt::carry_out(adoption).await?);
        }
        tokio::time::sleep_until(second_look).await;
        let (mut groups, mut survey) = args.look(&client).await?;
        ensure!(args.plans(&groups, client.fleet(), &survey)? == plans, CHANGED);
        if let Some(fleet) = &mut managed
            && make_them_wait(fleet, &plans).await?
        {
            client = fleet.client()?;
            (groups, survey) = args.look(&client).await?;
            // Any others have only just been taken into the record.
            groups.retain(|it| names.contains(&it.group));
            let shown =
                std::mem::replace(&mut plans, args.plans(&groups, client.fleet(), &survey)?);
            ensure!(
                plans.len() == shown.len()
                    && plans.values().map(but_for_app).eq(shown.values().map(but_for_app)),
                CHANGED
            );
        }
        args.check_fences(&plans, &survey)?;
        let plan_of = |group: &Name| plans.get(group).cloned();
        let vetoes =
            vetoes_of_plans(&client, &survey, &order, &args.silent(), &names, plan_of).await;
        if let Some((name, why)) = vetoes.first_key_value() {
            bail!("{name} may not start: {why}");
        }

        let mut failures = Vec::new();
        let version = managed.as_ref().map(|it| it.record().version());
        let replies = client.order_by(version, &survey, plans.clone()).await;
        for (name, reply) in replies {
            match (reply, plans[&name].origin) {
                (Ok(()), Origin::NothingLost) => {
                    say(format!("{name} has a primary; nothing was lost."))
                }
                (Ok(()), _) => say(format!(
                    "{name} has a primary; applications are told that data may have been lost."
                )),
                (Err(error), _) => failures
                    .push(format!("{name} was not forced: {}: {error}", plans[&name].founder)),
            }
        }
        if !failures.is_empty() {
            args.look(&client).await?.0.iter().for_each(|it| say_remedy(it, &args.target.file));
            bail!("{}", failures.join("\n"));
        }
        let gone: Vec<_> = args.gone.iter().filter(|it| &***it != UNVERIFIED_CALLER).collect();
        if let Some(fleet) = &mut managed {
            call_gone(fleet, &args.gone).await?;
            take_off_rosters(fleet, &names, &gone)
                .await
                .context("the gone are still on the rosters: take them off with `apply`")?;
        } else if !gone.is_empty() {
            say(format_args!(
                "Now take {} off the roster in every file, and reload. Until then, any later recovery \
             waits for them too.",
                few(&gone, 8)
            ));
        }
        Ok(plans)
    }
}

/// A server with an empty disk would plan from its file, and not know that its group must wait to be told its keys.
/// Returns whether any server was behind.
async fn lend_record(
    fleet: &mut ManagedFleet,
    groups: &[GroupOverview],
    survey: &Survey,
) -> anyhow::Result<bool> {
    let (version, mut lent) = (fleet.record().version(), Vec::new());
    for (server, reply) in fleet.lend_record(survey.answers.keys()).await {
        let takes_part = |it: &GroupOverview| survey.participants(&it.group).of(&server).is_some();
        match reply {
            Ok(()) => lent.push(server),
            Err(why) if groups.iter().any(takes_part) => {
                bail!("{server} has not taken the record: {why}")
            }
            Err(_) => {}
        }
    }
    let have_followed = |_: &ManagedFleet, it: &Summary| {
        it.have_followed(version) && lent.iter().all(|server| !it.silent.contains(server))
    };
    if !lent.is_empty() {
        fleet.wait_until(DIRECTORY_RETURNS_IN, have_followed).await;
    }
    Ok(!lent.is_empty())
}

/// While the record is in doubt, a cache that may have lost data must hold nothing until it is told. Returns whether
/// that has changed any group's settings.
async fn make_them_wait(
    fleet: &mut ManagedFleet,
    plans: &BTreeMap<Name, Plan>,
) -> anyhow::Result<bool> {
    fleet.refresh().await;
    let lossy = plans.iter().filter(|(_, it)| it.origin == Origin::MayHaveLost);
    let Some(edit) = pieces::enrolment_to_force(fleet.record(), lossy.map(|it| it.0)) else {
        return Ok(false);
    };
    let version = fleet.change(Command::Apply(edit)).await?;
    let have_followed = |_: &ManagedFleet, summary: &Summary| {
        plans.values().flat_map(|it| it.participants.keys()).all(|server| {
            !summary.silent.contains(server)
                && summary.behind.get(server).is_none_or(|it| *it >= version.count)
        })
    };
    fleet.wait_until(DIRECTORY_RETURNS_IN, have_followed).await;
    Ok(true)
}

/// The same, whatever its `app` table is, and whether that is in doubt.
fn but_for_app(plan: &Plan) -> Plan {
    let configuration =
        Configuration { app: Default::default(), ..Configuration::clone(&plan.configuration) };
    Plan { configuration: configuration.into(), app_settings_in_doubt: false, ..plan.clone() }
}

/// Takes these servers off the roll, if the record is in doubt.
pub async fn call_gone(fleet: &mut ManagedFleet, gone: &[Name]) -> anyhow::Result<()> {
    let record = fleet.record().clone();
    let is_awaited = |it: &&Name| record.is_on_the_roll(it) && !record.is_gone(it);
    let gone = Vec::from_iter(gone.iter().filter(is_awaited).cloned());
    if record.is_in_doubt() && !gone.is_empty() {
        fleet.change(Command::Gone(gone.clone())).await?;
        say(format_args!(
            "The roll call no longer waits for {}. ERASE them before they start again.",
            few(gone, 8)
        ));
    }
    Ok(())
}

async fn take_off_rosters(
    fleet: &mut ManagedFleet,
    groups: &[Name],
    gone: &[&Name],
) -> anyhow::Result<()> {
    fleet.refresh().await;
    let (record, mut items) = (fleet.record().clone(), Description::default());
    for (name, group) in record.description().groups.iter().filter(|(it, _)| groups.contains(it)) {
        let roster = Vec::from_iter(group.roster.iter().filter(|it| !gone.contains(it)).cloned());
        if (1..group.roster.len()).contains(&roster.len()) {
            items.groups.insert(name.clone(), GroupEntry { roster, ..group.clone() });
        }
    }
    if !items.groups.is_empty() {
        let changed = few(items.groups.keys(), 8);
        let next = match items.groups.values().all(|it| it.replicas.is_some()) {
            true => "Spare servers take their places. Afterwards,",
            false => "Put other servers there with `apply`, and",
        };
        fleet.change(Command::Apply(Edit { based_on: Some(record.version()), items })).await?;
        say(format_args!(
            "Took {} off the roster of {changed}. {next} `retire` these.",
            few(gone, 8)
        ));
    }
    Ok(())
}

impl Args {
    /// As [`RunningFleet::reach`], once a directory that is only restarting has had time to return, or a lost record
    /// has been rebuilt. With `names_the_silent`, the operator may confirm the gone for that, and need not name them.
    pub async fn reach(
        &mut self,
        names_the_silent: bool,
    ) -> anyhow::Result<(Client, Option<ManagedFleet>)> {
        let (mut client, mut managed) = self.target.glance().await?;
        if rebuilding::rebuild_if_lost(self, &client, managed.as_ref(), names_the_silent).await? {
            (client, managed) = self.target.reach().await?;
        }
        let Some(mut fleet) = managed else { return Ok((client, None)) };
        fleet
            .wait_until(DIRECTORY_RETURNS_IN, |it, summary| {
                it.is_published() || summary.trouble.is_some()
            })
            .await;
        fleet.check_not_behind()?;
        Ok((fleet.client()?, Some(fleet)))
    }

    /// An order waits until the rosters that it may use are published (D2). If they cannot be, this plans an adoption
    /// with the same names.
    pub async fn adoption(&self, fleet: &ManagedFleet) -> anyhow::Result<Option<Proposal>> {
        ensure!(
            self.group.as_ref().is_none_or(|it| !is_directory_group(it)),
            "the directory is never forced: run `viewsync adopt`"
        );
        if fleet.is_published() {
            return Ok(None);
        }
        let (record, seen) = (fleet.record(), self.target.file.seen()?);
        let is_known = |it: &&Name| {
            record.description().servers.contains_key(*it)
                || record.is_on_the_roll(it)
                || seen.noted.beyond(record).any(|lost| lost == *it)
        };
        let [absent, gone] =
            [&self.absent, &self.gone].map(|it| it.iter().filter(is_known).cloned().collect());
        let orders = Adoption { absent, gone, seen, ..Adoption::default() };
        let proposal = Proposal::new(fleet.client()?, orders).await;
        proposal.map(Some).context("the directory cannot publish, and cannot be replaced")
    }

    async fn look(&self, client: &Client) -> anyhow::Result<(Vec<GroupOverview>, Survey)> {
        if let Some(name) = &self.group {
            return look(client, name).await.map(|(group, survey)| (vec![group], survey));
        }
        let survey = client.survey().await;
        let groups = Overview::of(client.fleet(), &survey).groups;
        Ok((groups.into_iter().filter(asks_for_force).collect(), survey))
    }

    fn order(&self) -> Order {
        Order::Force { gone: self.gone.iter().cloned().collect() }
    }

    fn silent(&self) -> Vec<Name> {
        [&self.gone[..], &self.absent].concat()
    }

    pub fn check_fences(
        &self,
        plans: &BTreeMap<Name, Plan>,
        survey: &Survey,
    ) -> anyhow::Result<()> {
        for (name, plan) in plans.iter().filter(|_| !self.erased) {
            let unfenced = few(survey.unfenced(name, plan), 8);
            ensure!(
                unfenced.is_empty(),
                "nothing was done, since no record could keep {unfenced} from resuming {name}: \
                 erase their files of it, and run this again with --erased"
            );
        }
        Ok(())
    }

    /// An error for any one group stops them all.
    fn plans(
        &self,
        groups: &[GroupOverview],
        fleet: &Fleet,
        survey: &Survey,
    ) -> anyhow::Result<BTreeMap<Name, Plan>> {
        let plan_for = |group: &GroupOverview| {
            let (name, mut order) = (&group.group, self.order());
            if self.all {
                // A view records who was called gone, so each group is told only of its own servers.
                let own = survey.missing(name, fleet).into_iter().map(|it| it.server);
                order = Order::Force { gone: own.filter(|it| self.gone.contains(it)).collect() };
            }
            let mut plan = match plan(group, fleet, survey, &order)? {
                // Files cannot show that the group was not forced onto the rest of the gone.
                narrow if narrow.rests_on_files => plan(group, fleet, survey, &self.order())?,
                proved => proved,
            };
            // The record may have had stronger settings than the files, or given its data to a group that has.
            plan.doubt_is_ordered =
                plan.origin == Origin::MayHaveLost && survey.lacks_its_record(fleet);
            match veto_for_silence(survey, name, &plan, &self.silent()) {
                Some(why) => bail!("{name} cannot be forced: {why}"),
                None => Ok((name.clone(), plan)),
            }
        };
        groups.iter().map(plan_for).collect()
    }
}

fn say_risks(name: &Name, plan: &Plan, survey: &Survey) {
    say_plan(name, plan, survey);
    let place = match few(plan.order.iter().flat_map(Order::excused), 8) {
        gone if gone.is_empty() => gone,
        gone => format!("{gone}, or on "),
    };
    say(format_args!(
        "If {name} can still run on {place}servers that it has moved to since, there will be two \
         primaries, each taking sends. Make sure that they are switched off."
    ));
    say_the_silent(name, plan, survey);
}

/// No answer can show what a silent server runs, so the operator should see whom the order vouches for.
fn say_the_silent(group: &Name, plan: &Plan, survey: &Survey) {
    let silent = few(survey.unheard(group, plan), usize::MAX);
    if !silent.is_empty() {
        say(format_args!(
            "{silent} did not answer. This order is your word that they run neither {group} nor \
             another group with the same data. Nothing here can check that, so \
             be sure that this fleet file is the newest, or switch them off."
        ));
    }
}

/// The plan, unless what can be seen from here contradicts the operator.
fn plan(
    group: &GroupOverview,
    fleet: &Fleet,
    survey: &Survey,
    order: &Order,
) -> anyhow::Result<Plan> {
    let name = &group.group;
    ensure!(group.sides.len() < 2, "{name} has had two primaries: see `viewsync status {name}`");
    ensure!(!group.has_primary, "{name} has a primary, so there is nothing to force");
    if let Some(founder) = &group.hung_founder {
        bail!(
            "{name} has formed, and waits for the application at {founder}: see `viewsync status {name}`"
        );
    }
    let participants = survey.participants(name);
    if let Some(server) = order.excused().iter().find(|it| participants.of(it).is_some()) {
        bail!("{server} is not gone: it has just answered");
    }
    survey.judge(name, fleet, Some(order)).map_err(|obstacle| {
        let is_silent = obstacle.waiting_for.iter().any(|wait| wait.why == Why::Silent);
        let hint = if is_silent { " Name any that will never be back with --gone." } else { "" };
        anyhow!("{name} cannot be forced. {}{hint}", explain_obstacle(&obstacle))
    })
}
