//! The end of a cache's recovery: saying what it must be given before it opens.
//!
//! Nothing here resumes a group. Its disks cannot show that it lacks no sale, since one of them may be old.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::{Fleet, Name, Origin, Plan};
use viewsync_ops::managed::ManagedFleet;
use viewsync_ops::{Client, GroupOverview, Health, Overview};
use viewsync_plan::{pieces, settings};
use viewsync_replica::{GroupSettings, OnLoss};

use crate::commands::keys::moved_keys;
use crate::commands::target::LOOK_EVERY;
use crate::commands::text::say;

/// For a group that has just been forced to halt and choose an owner.
const SETTLES_WITHIN: Duration = Duration::from_secs(30);

fn cache_settings(group: &GroupOverview) -> Option<GroupSettings> {
    let agreed = group.agreed.as_ref()?;
    // Only a cache's servers fill in a share.
    viewsync::app_table(&agreed.app).ok()?.get("share")?;
    settings::agreed(agreed).ok()
}

/// The epoch that a halted cache asks its `RESUME` to name, once it has an owner to take that.
fn halt_of(group: &GroupOverview) -> Option<&str> {
    let epoch = &*group.view.as_ref()?.epoch;
    (group.health == Health::Halted && group.app_trouble()?.ends_with(epoch)).then_some(epoch)
}

/// Waits for the forced groups to serve or halt. Gives every group as it then is.
pub async fn settled(client: &Client, forced: &BTreeMap<Name, Plan>) -> Vec<GroupOverview> {
    let is_settled = |group: &GroupOverview| {
        let Some(plan) = forced.get(&group.group) else { return true };
        let will_halt = plan.origin == Origin::MayHaveLost
            && cache_settings(group).is_some_and(|it| it.on_loss == OnLoss::Halt);
        halt_of(group).is_some() || group.has_primary && !will_halt
    };
    let deadline = Instant::now() + SETTLES_WITHIN;
    loop {
        let groups = Overview::of(client.fleet(), &client.survey().await).groups;
        if groups.iter().all(is_settled) || Instant::now() >= deadline {
            return groups;
        }
        sleep(LOOK_EVERY).await;
    }
}

/// Says what each of these needs. If every group runs, the directory is given time to say which keys they hold.
pub async fn say_refills(
    halted: &[&GroupOverview],
    fleet: &Fleet,
    mut managed: Option<ManagedFleet>,
    all_run: bool,
) -> anyhow::Result<()> {
    let are_known = |fleet: &ManagedFleet| {
        let ledger = pieces::ledger(fleet.record()).unwrap_or_default();
        halted.iter().all(|it| moved_keys(fleet, &ledger, &it.group).is_ok())
    };
    if let Some(fleet) = managed.as_mut().filter(|it| all_run && !are_known(it)) {
        fleet.wait_until(SETTLES_WITHIN, |it, _| are_known(it)).await;
    }
    let ledger = managed.as_ref().map(|it| pieces::ledger(it.record())).transpose()?;
    for group in halted {
        let known = managed.as_ref().zip(ledger.as_ref());
        match known.map_or(Ok(None), |(fleet, ledger)| moved_keys(fleet, ledger, &group.group)) {
            Ok(keys) => say_refill(group, fleet, keys),
            Err(why) => say(format_args!("\n{} is halted, but {why}.", group.group)),
        }
    }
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
            say(format_args!(
                "\n{name} is halted, since it may have lost sales. It holds {}.\n\
                 1. Wait for longer than your clients' timeout. Only then export a file from your system of record, with this\n   \
                    first line, and then one SET or DEL for each of those keys:\n     REFILL {name} {epoch}\n\
                 2. {cli} --pipe <FILE\n   After any error but NOTHALTED, send the whole file again.\n\
                 3. {cli} RESUME {name} EPOCH {epoch}",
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
