//! What `viewsync init` does for a managed fleet, where every server is our own child.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use viewsync::directory::Adoption;
use viewsync::{Fleet, Order};

use crate::client::Client;
use crate::error::Error;
use crate::managed::{ManagedFleet, Proposal};
use crate::output::print_error;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);

pub(super) async fn run(fleet: Fleet) {
    let deadline = Instant::now() + GIVE_UP_AFTER;
    while fleet.is_managed() {
        match attempt(&fleet).await {
            Ok(()) => return,
            Err(_) if Instant::now() < deadline => sleep(LOOK_EVERY).await,
            Err(why) => return print_error(format!("the fleet has not started: {why}")),
        }
    }
}

async fn attempt(fleet: &Fleet) -> Result<(), Error> {
    let client = Client::new(fleet.clone(), REQUEST_TIMEOUT)?;
    if ManagedFleet::find(&client, &[]).await.is_some() {
        return Ok(());
    }
    // The rules give no plan for a group that any server remembers.
    let (survey, order) = (client.survey().await, Order::Init { absent: [].into() });
    let names = fleet.groups().iter().map(|it| &it.name);
    let plans =
        names.filter_map(|it| Some((it.clone(), survey.judge(it, fleet, Some(&order)).ok()?)));
    client.order(&survey, plans).await;
    Proposal::new(client, Adoption::default()).await?.carry_out().await.map(drop)
}
