//! The end of a cache's recovery: saying what it must be given before it opens.
//!
//! Nothing here resumes a group. Its disks cannot show that it lacks no sale, since one of them may be old.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::directory::Key;
use viewsync::{Fleet, Name, Origin, Plan};
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{Client, GroupOverview, Health, Overview};
use viewsync_plan::{pieces, settings};
use viewsync_replica::{GroupSettings, OnLoss, Report};

use crate::commands::keys::{moved_keys, say_dropped};
use crate::commands::target::LOOK_EVERY;
use crate::commands::text::say;

/// For a group that has just been forced to halt and choose an owner.
const SETTLES_WITHIN: Duration = Duration::from_secs(30);

fn cache_settings(group: &GroupOverview) -> Option<GroupSettings> {
    let agreed = group.agreed.as_ref().filter(|it| settings::is_a_caches(&it.app))?;
    settings::agreed(agreed).ok()
}

/// The epoch that a halted cache asks its `RESUME` to name, once it has an owner to take that.
fn halt_of(group: &GroupOverview) -> Option<&str> {
    let epoch = &*group.view.as_ref()?.epoch;
    (group.health == Health::Halted && group.app_trouble()?.ends_with(epoch)).then_some(epoch)
}

/// Waits for the forced groups to serve or halt, and for the directory to say which keys they hold, unless that
/// needs the operator. Gives every group as it then is.
pub async fn settled(
    mut client: Client,
    mut managed: Option<&mut ManagedFleet>,
    forced: &BTreeMap<Name, Plan>,
) -> anyhow::Result<(Client, Vec<GroupOverview>)> {
    let is_settled = |group: &GroupOverview| {
        let Some(plan) = forced.get(&group.group) else { return true };
        let will_halt = plan.origin == Origin::MayHaveLost
            && cache_settings(group)
                .is_some_and(|it| it.on_loss == OnLoss::Halt || plan.doubt_is_ordered);
        halt_of(group).is_some() || group.has_primary && !will_halt
    };
    let deadline = Instant::now() + SETTLES_WITHIN;
    loop {
        let mut untold = Vec::new();
        if let Some(fleet) = managed.as_mut() {
            fleet.refresh().await;
            client = fleet.client()?;
            untold = yet_to_be_told(&client, fleet, forced).await?;
        }
        // Being told may change a group's epoch, so this look comes second.
        let survey = client.survey().await;
        let groups = Overview::of(client.fleet(), &survey).groups;
        let runs = |name: &Name| groups.iter().any(|it| it.group == *name && it.has_primary);
        let is_down = |key: &Key| match key {
            Key::Server(server) => !survey.answers.contains_key(server),
            Key::Group(group) => !runs(group) && !forced.contains_key(group),
            Key::Setting(_) => false,
        };
        let is_over = match managed
            .as_deref()
            .filter(|it| it.summary().is_some_and(|it| it.can_publish))
        {
            Some(fleet) if fleet.record().is_in_doubt() => fleet.roll_call_waits_only_for(is_down),
            Some(fleet) => {
                let ledger = pieces::ledger(fleet.record())?;
                let is_moving = |it: &GroupOverview| {
                    ledger
                        .plan_of(&it.group)
                        .is_some_and(|(from, plan)| runs(from) && runs(&plan.to))
                };
                groups
                    .iter()
                    .all(|it| is_settled(it) && !(it.health == Health::Halted && is_moving(it)))
                    && !untold.iter().any(runs)
            }
            None => groups.iter().all(is_settled),
        };
        if is_over || Instant::now() >= deadline {
            return Ok((client, groups));
        }
        sleep(LOOK_EVERY).await;
    }
}

/// The groups that the directory is about to give their keys, or to halt.
async fn yet_to_be_told(
    client: &Client,
    fleet: &ManagedFleet,
    forced: &BTreeMap<Name, Plan>,
) -> anyhow::Result<Vec<Name>> {
    let (ledger, mut untold) = (pieces::ledger(fleet.record())?, Vec::new());
    let concerned = ledger.groups.iter().filter(|(group, it)| {
        (it.needs_refill.is_some() || forced.contains_key(*group))
            && ledger.plan_of(group).is_none()
    });
    for (group, holding) in concerned.filter(|_| !fleet.record().is_in_doubt()) {
        let is_told = |it: Report| match holding.needs_refill {
            Some(_) => holding.has_halted_for_refill(&it),
            None => it.is_movable && it.awaits_pieces.is_none(),
        };
        if !pieces::report(client, group).await.is_some_and(is_told) {
            untold.push(group.clone());
        }
    }
    Ok(untold)
}

/// Says what each of these needs.
pub fn say_refills(
    halted: &[&GroupOverview],
    fleet: &Fleet,
    managed: Option<&ManagedFleet>,
) -> anyhow::Result<()> {
    let ledger = managed.map(|it| pieces::ledger(it.record())).transpose()?;
    let known = managed.zip(ledger.as_ref());
    for group in halted {
        match known.map_or(Ok(None), |(fleet, ledger)| moved_keys(fleet, ledger, &group.group)) {
            Ok(keys) => say_refill(group, fleet, keys),
            Err(why) => say(format_args!("\n{} is halted, but {why}.", group.group)),
        }
    }
    known.inspect(|(fleet, ledger)| say_dropped(fleet, ledger));
    Ok(())
}

fn say_refill(group: &GroupOverview, fleet: &Fleet, moved_keys: Option<String>) {
    let name = &group.group;
    let member =
        group.figures.owner.as_ref().or(group.view.as_ref().and_then(|it| it.members.first()));
    let address = member.and_then(|it| fleet.server(it)?.client.as_deref()?.rsplit_once(':'));
    match (halt_of(group), cache_settings(group), address) {
        (Some(epoch), Some(settings), Some((host, port))) => {
            let tls = fleet
                .tls_dir()
                .map(|it| format!(" --tls --cacert {}", quoted(&it.join("ca.pem"))))
                .unwrap_or_default();
            let token = fleet
                .auth()
                .operator_token_file
                .as_ref()
                .or(fleet.auth().client_token_file.as_ref());
            let token = token.map_or("none".into(), |it| format!("$(cat {})", quoted(it)));
            let cli = format!(
                "REDISCLI_AUTH={token} redis-cli -h {} -p {port}{tls} --user operator",
                host.trim_matches(['[', ']'])
            );
            let on_loss = match settings.on_loss {
                OnLoss::Halt => "it halts after a loss",
                OnLoss::CarryOn => {
                    "it CARRIES ON after a loss, so `apply` app.on_loss = \"halt\" first if they are seats"
                }
            };
            say(format_args!(
                "\n{name} is halted, since it may have lost sales. It holds {}.\n\
                 1. Wait for longer than your clients' timeout. Only then export a file from your system of record, with this\n   \
                    first line, and then one SET or DEL for each of those keys:\n     REFILL {name} {epoch}\n\
                 2. {cli} --pipe <FILE\n   After any error but NOTHALTED, send the whole file again.\n\
                 3. {cli} RESUME {name} EPOCH {epoch}\n   That accepts its on_loss for those keys: {on_loss}.",
                moved_keys.unwrap_or(settings.share.to_string())
            ));
        }
        _ => say(format_args!(
            "\n{name} is halted: {}",
            group.app_trouble().unwrap_or("see `viewsync status`")
        )),
    }
}

fn quoted(path: &std::path::Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}
