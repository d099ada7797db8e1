//! Telling a few servers outside a durable group of each view that lasts, so that they can object to a restart from old disks.
//!
//! Nothing waits for it. The answers that a restart already needs carry what they know.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use viewsync_proto::{KnownView, Name, Origin, Phase, Quorum, View, ViewId};

use super::FenceFile;
use crate::channel::{Channel, Inbox};
use crate::config::Fleet;
use crate::server::standings::Standings;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: known views";
/// A view is told once it has been seen twice, so a storm of changes costs no calls.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// No quorum can do without all of so many of the first servers.
const TOLD: usize = Quorum::SHORTEST_PREFIX / 5 + 1;

type Fleets = watch::Receiver<Arc<Fleet>>;

pub(super) async fn run(file: &FenceFile, hold: &Hold, me: &Name, fleet: Fleets) -> Option<()> {
    let (channel, inbox) = Channel::open(hold.clone(), me.clone(), CHANNEL);
    tokio::select! {
        end = hear(file, hold, &fleet, inbox) => end,
        end = tell(hold, me, &fleet, channel) => end,
    }
}

async fn hear(file: &FenceFile, hold: &Hold, fleet: &Fleets, mut inbox: Inbox) -> Option<()> {
    loop {
        let request = inbox.next().await?;
        let Ok((group, view)) = serde_json::from_slice(&request.payload) else { continue };
        let fleet = fleet.borrow().clone();
        let is_news =
            file.kept.list().orders.know_view(group, view, |it| fleet.group(it).is_some());
        if is_news {
            file.publish(hold)?;
        }
        request.reply("");
    }
}

async fn tell(hold: &Hold, me: &Name, fleet: &Fleets, channel: Channel) -> Option<()> {
    let standings = Standings::new(hold.clone(), me.clone());
    let (mut seen, mut told) = (BTreeMap::<Name, ViewId>::new(), BTreeMap::new());
    loop {
        sleep(LOOK_EVERY).await;
        let views = views_led_by(hold, me)?;
        told.retain(|group, id| views.get(group).is_some_and(|it| it.id == *id));
        for (group, view) in views.iter().filter(|(group, it)| seen.get(*group) == Some(&it.id)) {
            let fleet = fleet.borrow().clone();
            if told.contains_key(group) {
                continue;
            }
            let quorum = Quorum::new(group, fleet.servers().iter().map(|it| &it.name));
            let first = quorum.prefix(Quorum::SHORTEST_PREFIX);
            let outsiders = Vec::from_iter(first.filter(|it| !view.configuration.lists(it)));
            if !outsiders.is_empty() {
                let members = Vec::from_iter(view.members.iter().map(|it| it.server.clone()));
                let answers = standings.of_each(&members, group).await;
                let Some(known) = KnownView::of(view, &answers) else { continue };
                tell_a_few(&channel, outsiders, &(group, known)).await;
            }
            told.insert(group.clone(), view.id);
        }
        seen = views.into_iter().map(|(group, it)| (group, it.id)).collect();
    }
}

/// The durable views whose first member is here. Nothing comes before a group's very first.
fn views_led_by(hold: &Hold, me: &Name) -> Option<BTreeMap<Name, View>> {
    let is_worth_telling = |it: &View| {
        it.configuration.durable
            && it.members[0].server == *me
            && (it.id.number > 1 || it.origin != Origin::FirstStart)
    };
    let joined = hold.lock()?.joined();
    let led = joined.into_iter().filter_map(|(_, group)| {
        let status = hold.lock()?.status_of(hold.now(), &group)?;
        let view = status.view.filter(|_| status.phase == Phase::Primary)?;
        is_worth_telling(&view).then_some((group, view))
    });
    Some(led.collect())
}

/// The next takes the place of one that is down, or runs 0.4.0.
async fn tell_a_few(channel: &Channel, outsiders: Vec<&Name>, news: &(&Name, KnownView)) {
    let (request, mut left) = (serde_json::to_vec(news).expect("a view is plain data"), TOLD);
    for server in outsiders {
        if left > 0 && channel.ask(server, request.clone()).await.is_ok() {
            left -= 1;
        }
    }
}
