//! A dry run sends the whole file to only a few servers of each kind, and must still hear every objection.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use viewsync::{Fleet, FleetBuilder, Server};
use viewsync_ops::{Application, Census, Client, Operations, RequestError};

use crate::cluster::TIMEOUT;

const SERVERS: u16 = 30;

/// Refuses any file while it runs a group called `old`, and counts how often it is asked.
#[derive(Default)]
struct Wary(AtomicUsize);

impl Application for Wary {
    fn allow_reload(&self, _: &Fleet, running: &Fleet, _: &Census) -> Result<(), String> {
        self.0.fetch_add(1, Relaxed);
        running.group("old").map_or(Ok(()), |_| Err("it runs the old file".into()))
    }
}

#[tokio::test]
async fn a_few_servers_of_each_kind_judge_a_file_and_each_checks_its_own_part() {
    let first_port = viewsync_ops::free_ports(2 * SERVERS + 1).unwrap();
    let address = |index| format!("127.0.0.1:{}", first_port + index);
    let add = |fleet: FleetBuilder, it| {
        let name = format!("s{it:02}");
        fleet.server(&name, address(2 * it)).http(&name, address(2 * it + 1))
    };
    let usual = (0..SERVERS).fold(Fleet::builder("test"), add).group("g", ["s10", "s11"]);
    let (application, mut running) = (Arc::<Wary>::default(), Vec::new());
    for index in 0..SERVERS {
        let fleet = if index < 20 { usual.clone() } else { usual.clone().group("old", ["s00"]) };
        let server = Server::start(fleet.build().unwrap(), &format!("s{index:02}")).await.unwrap();
        running
            .push(Operations::builder(&server).application(application.clone()).start().unwrap());
    }

    let edited = usual.listen("s15", address(2 * SERVERS)).build().unwrap();
    let client = Client::new(edited.clone(), TIMEOUT).unwrap();
    let previews =
        client.preview(edited.servers().iter().map(|it| &it.name), &Census::default()).await;
    assert_eq!((previews.len(), application.0.load(Relaxed)), (SERVERS.into(), 2 * 8));
    for (index, preview) in previews.into_values().enumerate() {
        if index >= 20 {
            assert_eq!(preview.unwrap_err(), RequestError::Refused("it runs the old file".into()));
            continue;
        }
        let preview = preview.unwrap();
        assert_eq!(preview.refusal.is_some(), index == 15);
        assert_eq!(preview.configurations.contains_key("g"), [10, 11].contains(&index));
    }
}
