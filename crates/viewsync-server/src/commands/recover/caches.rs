//! The end of a cache's recovery: opening it again, or saying what it must be given first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::{Fleet, Name, Origin};
use viewsync_moves::Ledger;
use viewsync_ops::{Client, GroupOverview, Health, Overview};
use viewsync_plan::settings;
use viewsync_replica::{GroupSettings, OnLoss};

use crate::commands::force::Forced;
use crate::commands::target::LOOK_EVERY;
use crate::commands::text::{few, say, say_problems};

/// For a group that has just been forced to halt, choose an owner, and take a `RESUME`.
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

/// Waits for the forced groups to serve or halt, and resumes those that are `whole`. Gives every group as it then is.
pub async fn reopen(
    client: &Client,
    forced: &BTreeMap<Name, Forced>,
    whole: &BTreeSet<&Name>,
) -> Vec<GroupOverview> {
    let (deadline, mut resumed, mut refusals) =
        (Instant::now() + SETTLES_WITHIN, BTreeSet::new(), BTreeMap::new());
    loop {
        let groups = Overview::of(client.fleet(), &client.survey().await).groups;
        let mut is_settled = true;
        for (group, (name, Forced { plan, .. })) in
            groups.iter().filter_map(|it| Some((it, forced.get_key_value(&it.group)?)))
        {
            let will_halt = plan.origin == Origin::MayHaveLost
                && cache_settings(group).is_some_and(|it| it.on_loss == OnLoss::Halt);
            // A later epoch may have lost more than the plan said.
            let is_ours =
                |epoch: &str| plan.mark.is_some_and(|it| epoch.ends_with(&format!("-{it:x}")));
            is_settled &= match halt_of(group) {
                _ if resumed.contains(name) => group.health != Health::Halted,
                Some(epoch) if whole.contains(name) && is_ours(epoch) => {
                    let member = group.figures.owner.as_ref().unwrap_or(&plan.founder);
                    match viewsync_backup::resume(client, member, name, epoch).await {
                        Ok(()) => {
                            say(format_args!("resumed {name}"));
                            resumed.insert(name);
                        }
                        Err(why) => _ = refusals.insert(name, format!("{why:#}")),
                    }
                    false
                }
                Some(_) => true,
                None => group.has_primary && !will_halt,
            };
        }
        if is_settled || Instant::now() >= deadline {
            say_problems(
                "cannot resume",
                refusals.into_iter().filter(|(it, _)| !resumed.contains(it)),
            );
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
