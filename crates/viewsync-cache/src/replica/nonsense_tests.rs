//! What a faulty member, or one of another build, may hand a replica.

use viewsync::{Configuration, Fleet};
use viewsync_ops::{Application, Census};

use super::*;
use crate::plan::Planner;

const FILE: &str = "cluster = 'test'\nauto_init = true\ngroups.g.roster = ['a']\n\
                    servers.a = { address = '127.0.0.1:1', listen = '127.0.0.1:0' }\n";

/// The one member of a group that is serving.
async fn serving() -> Replica {
    let server = Server::start(Fleet::from_toml(FILE).unwrap(), "a").await.unwrap();
    let mut replica = Replica::join(&server, &"g".parse().unwrap()).unwrap();
    while replica.view().is_none() {
        let update = std::future::poll_fn(|cx| replica.poll_next(cx)).await;
        replica.handle(update.unwrap());
    }
    assert!(!replica.state.halted);
    replica
}

fn with_app(app: &str) -> Arc<Configuration> {
    let app = Bytes::copy_from_slice(app.as_bytes());
    Arc::new(Configuration { app, ..Configuration::new(["a".parse().unwrap()]) })
}

const IMPOSSIBLE_SHARE: &str =
    "share = { prefix = '', except = [], before = 18446744073709551615, after = 0 }";

#[tokio::test]
async fn a_message_that_cannot_be_read_halts_the_group_and_not_the_server() {
    let mut replica = serving().await;
    replica.handle(Update::Apply(Bytes::from_static(b"\x7f")));
    assert!(replica.state.halted);
}

#[tokio::test]
async fn a_snapshot_with_a_part_that_cannot_be_read_is_not_served() {
    let mut replica = serving().await;
    let healthy_header = Bytes::from_static(&[0; 4]);
    replica.handle(Update::Reset);
    replica.handle(Update::SnapshotPart(Bytes::from_static(b"\x7f")));
    replica.handle(Update::SnapshotPart(healthy_header));
    assert!(replica.state.halted);
}

#[tokio::test]
async fn settings_that_cannot_be_read_halt_the_group_and_give_it_no_keys() {
    for app in ["nonsense", IMPOSSIBLE_SHARE] {
        let mut replica = serving().await;
        let mut view = replica.view().unwrap().clone();
        view.configuration = with_app(app);
        replica.handle(Update::Reset);
        replica.handle(Update::View(Arc::new(view)));
        assert!(replica.state.halted && replica.state.share.is_none());
    }
}

#[test]
fn a_note_whose_settings_cannot_be_read_does_not_keep_a_server_from_starting() {
    let file = Fleet::from_toml(FILE).unwrap();
    let by_file = Planner.prepare(&file, &Census::default()).unwrap();
    for app in ["nonsense", IMPOSSIBLE_SHARE] {
        let started = ["g", "other"].map(|group| (group.parse().unwrap(), with_app(app)));
        let census = Census { started: started.into(), ..Census::default() };
        let fleet = Planner.prepare(&file, &census).unwrap();
        assert_eq!(fleet.group("g").unwrap().app, by_file.group("g").unwrap().app);
    }
}
