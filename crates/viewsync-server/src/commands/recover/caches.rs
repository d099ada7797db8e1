//! The end of a cache's recovery: saying what it must be given before it opens.
//!
//! Nothing here resumes a group. Its disks cannot show that it lacks no sale, since one of them may be old.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::{Fleet, Name, Origin, Plan};
use viewsync_moves::Ledger;
use viewsync_ops::{Client, GroupOverview, Health, Overview};
use viewsync_plan::settings;
use viewsync_replica::{GroupSettings, OnLoss};

use crate::commands::target::LOOK_EVERY;
use crate::commands::text::{few, say};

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

/// Says what a halted group needs, and returns whether it is halted.
pub fn say_refill(group: &GroupOverview, fleet: &Fleet, ledger: &Ledger) -> bool {
    let name = &group.group;
    let member =
        group.figures.owner.as_ref().or(group.view.as_ref().and_then(|it| it.members.first()));
    let address = member.and_then(|it| fleet.server(it)?.client.as_deref()?.rsplit_once(':'));
    match (halt_of(group), cache_settings(group), address) {
        _ if group.health != Health::Halted => return false,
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
                ledger
                    .groups
                    .get(name)
                    .map_or(settings.share.to_string(), |it| few(it.pieces(), usize::MAX))
            ));
        }
        _ => say(format_args!(
            "\n{name} is halted: {}",
            group.app_trouble().unwrap_or("see `viewsync status`")
        )),
    }
    true
}

fn quoted(path: &std::path::Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}
