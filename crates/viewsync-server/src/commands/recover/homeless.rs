//! Groups whose servers are all gone. No order can start one until it has others.

use std::collections::BTreeMap;

use anyhow::ensure;
use tokio::time::{Instant, sleep};
use viewsync::directory::{Description, Edit, GroupEntry, Placement};
use viewsync::{Name, Why};
use viewsync_ops::managed::{Command, ManagedFleet, PATIENCE};
use viewsync_ops::{GroupOverview, Overview};

use crate::commands::status::{asks_for_force, silent_roster};
use crate::commands::target::LOOK_EVERY;
use crate::commands::text::{few, say};

/// A new roster for each group that has lost all of its own to the `gone`, from the servers that answer.
pub async fn plan(fleet: &ManagedFleet, gone: &[Name]) -> anyhow::Result<Edit> {
    let (client, record) = (fleet.client()?, fleet.record());
    let survey = client.survey().await;
    let may_take = |it: &Name| survey.answers.contains_key(it) && !record.is_drained(it);
    let (mut placement, mut groups) =
        (Placement::of(record.description(), may_take), BTreeMap::new());
    for group in Overview::of(client.fleet(), &survey).groups {
        if silent_roster(record, &group, |it| gone.contains(it)).is_some() {
            let (name, old) = (&group.group, &record.description().groups[&group.group]);
            let roster = placement.place(name, old.replicas.map_or(old.roster.len(), usize::from));
            ensure!(!roster.is_empty(), "no server can take {name}: add one, or `undrain` one");
            say(format_args!(
                "{name} was on {}, which are all gone, so it is given to {}.",
                few(&old.roster, 8),
                few(&roster, 8)
            ));
            groups.insert(name.clone(), GroupEntry { roster, ..old.clone() });
        }
    }
    let items = Description { groups, ..Description::default() };
    Ok(Edit { based_on: Some(record.version()), items })
}

/// Returns whether some of those groups can then be forced. A sidecar's cannot, until its clients have joined.
pub async fn rehouse(fleet: &mut ManagedFleet, edit: Edit) -> anyhow::Result<bool> {
    let groups = Vec::from_iter(edit.items.groups.keys().cloned());
    let version = fleet.change(Command::Apply(edit)).await?;
    fleet.wait_until(PATIENCE, |_, it| it.have_followed(version)).await;
    let (client, deadline) = (fleet.client()?, Instant::now() + PATIENCE);
    let is_ready = |it: &GroupOverview| {
        asks_for_force(it) && it.waiting_for.iter().all(|wait| wait.why != Why::NotJoined)
    };
    loop {
        let found = Overview::of_groups(client.fleet(), &client.survey().await, &groups).groups;
        if found.iter().all(is_ready) || Instant::now() >= deadline {
            return Ok(found.iter().any(asks_for_force));
        }
        sleep(LOOK_EVERY).await;
    }
}
