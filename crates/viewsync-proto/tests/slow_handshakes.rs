//! A dialler grows patient with a peer that is starved, and stays quick with one that is cut off.

use std::time::Duration;

use viewsync_proto::{
    Action, Config, Configuration, FirstStart, GroupConfig, Name, Node, Settings, Time,
};

/// How many seconds each dial of a silent peer lasts, given whether it connects.
fn patience(connects: &[bool]) -> Vec<u64> {
    let name = |text: &str| text.parse::<Name>().unwrap();
    let mut now = Time::default();
    let config = Config {
        cluster: name("c"),
        server: name("a"),
        seed: 1,
        wall_clock: Default::default(),
        settings: Settings::default(),
    };
    let mut node = Node::new(config, now);
    let roster = vec![name("a"), name("b")];
    let (wanted, first_start) = (Some(Configuration::new(roster)), FirstStart::WhenTold);
    node.join(
        now,
        GroupConfig { name: name("g"), wanted, note: Default::default(), first_start, spill: None },
    )
    .unwrap();

    let (mut dialled_at, mut lasted) = (now, Vec::new());
    while lasted.len() < connects.len() {
        node.poll(now);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Dial { connection, .. } => {
                    dialled_at = now;
                    if connects.get(lasted.len()) == Some(&true) {
                        node.handle_connected(now, connection);
                    }
                }
                Action::Close(_) => lasted.push((now - dialled_at).as_secs()),
                _ => {}
            }
        }
        now = now + Duration::from_millis(10);
    }
    lasted
}

#[test]
fn only_a_peer_whose_host_answers_is_given_ever_longer() {
    assert_eq!(patience(&[true, true, true, true, false, false, true]), [4, 8, 16, 16, 2, 2, 4]);
}

/// A TCP proxy acknowledges bytes that it never passes on, and so looks just like a starved peer.
#[test]
#[should_panic(expected = "a heal may go unnoticed for over five seconds")]
fn known_issue_a_handshake_that_a_proxy_swallows_does_not_outlast_the_heal() {
    let longest = patience(&[true; 4]).into_iter().max().unwrap();
    assert!(longest < 5, "a heal may go unnoticed for over five seconds");
}
