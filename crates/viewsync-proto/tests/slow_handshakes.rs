//! A dialler grows patient with a peer that is starved, and stays quick with one that is cut off.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::{
    Action, Config, Configuration, FirstStart, GroupConfig, Name, Node, Settings, Time,
};

fn node_with_a_silent_peer() -> Node {
    let name = |text: &str| text.parse::<Name>().unwrap();
    let now = Time::default();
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
    node
}

/// When each dial of a silent peer begins, and how many seconds it lasts, given whether it connects.
/// Those that begin beside an earlier one always connect, and are listed second.
fn dials(connects: &[bool]) -> [Vec<(Time, u64)>; 2] {
    let (mut node, mut now) = (node_with_a_silent_peer(), Time::default());
    let (mut open, mut ended) = (BTreeMap::new(), [Vec::new(), Vec::new()]);
    while ended[0].len() < connects.len() {
        node.poll(now);
        while let Some(action) = node.poll_action() {
            match action {
                Action::Dial { connection, .. } => {
                    let is_beside = open.values().any(|&(_, is_beside): &(Time, bool)| !is_beside);
                    open.insert(connection, (now, is_beside));
                    if is_beside || connects.get(ended[0].len()) == Some(&true) {
                        node.handle_connected(now, connection);
                    }
                }
                Action::Close(connection) => {
                    let (began, is_beside) = open.remove(&connection).unwrap();
                    ended[usize::from(is_beside)].push((began, (now - began).as_secs()));
                }
                _ => {}
            }
        }
        assert!(open.len() <= 2, "a starved peer is given too many handshakes");
        now = now + Duration::from_millis(10);
    }
    ended
}

#[test]
fn only_a_peer_whose_host_answers_is_given_ever_longer() {
    let [dials, _] = dials(&[true, true, true, true, false, false, true]);
    assert_eq!(Vec::from_iter(dials.iter().map(|(_, lasted)| *lasted)), [4, 8, 16, 16, 2, 2, 4]);
}

/// A TCP proxy acknowledges bytes that it never passes on, and so looks just like a starved peer.
/// Of the five seconds, half are for the first dial after the heal.
#[test]
fn a_handshake_that_a_proxy_swallows_does_not_outlast_the_heal() {
    let dials = dials(&[true; 4]).concat();
    let mut times = Vec::from_iter(dials.iter().map(|(began, _)| *began));
    times.extend(dials.iter().map(|&(began, lasted)| began + Duration::from_secs(lasted)).max());
    times.sort();
    let longest = times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest <= Duration::from_millis(2500), "a heal may go unnoticed for {longest:?}");
}
