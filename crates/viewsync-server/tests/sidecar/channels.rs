//! Groups in which the sidecar is the member.

use rustix::process::Signal;

use crate::client::{Client, STABLE, assert_error, eventually, words};
use crate::cluster::{Cluster, NO_EVICTION};

fn talker(cluster: &Cluster, index: u16, group: &str) -> Client {
    let mut client = cluster.connect(index);
    let line = format!("SEND {group} anyone");
    eventually("the channel to form", || (client.call(&line) == STABLE).then_some(()));
    client
}

#[test]
fn a_slow_reader_holds_nobody_up_and_is_told_what_it_missed() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let mut talker = talker(&cluster, 0, "chat");
    let mut reader = cluster.connect(2);
    assert_error(reader.call("JOIN chat"), "ERR chat is a channel");
    assert_eq!(reader.read_until("chat", "message").pop().unwrap()[2], "anyone");
    assert!(reader.events("NEXT chat TIMEOUT 10").is_empty());

    (0..1500).for_each(|number| talker.start(&format!("SEND chat {number}")));
    (0..1500).for_each(|_| assert_eq!(talker.reply(), Some(STABLE)));
    assert_eq!(reader.events("NEXT chat COUNT 1"), [["missed", "476"]]);
    let kept = reader.events("NEXT chat").into_iter().map(|event| event[2].parse::<u32>().unwrap());
    assert!(kept.eq(476..1500));
}

#[test]
fn a_reload_adds_a_channel_and_leaves_it_only_if_it_becomes_an_ordinary_group() {
    let cluster = Cluster::start(1, "");
    let mut client = cluster.connect(0);
    assert_error(client.call("SEND news early"), "NOGROUP");
    cluster.configure("[groups.news]\nroster = [\"s0\"]\napp.channel = true");
    cluster.signal(0, Signal::HUP);
    talker(&cluster, 0, "news");
    let groups = words(client.call("GROUPS")).join(" ");
    assert!(groups.contains("name news kind channel phase primary"), "{groups}");
    assert!(groups.contains("name g kind group phase out"), "{groups}");

    client.read_until("news", "message");
    cluster.configure("[groups.other]\nroster = [\"s0\"]\napp.channel = true");
    cluster.signal(0, Signal::HUP);
    talker(&cluster, 0, "other");
    assert_eq!(client.call("SEND news omitted"), STABLE);

    cluster.configure("[groups.news]\nroster = [\"s0\"]");
    cluster.signal(0, Signal::HUP);
    let error = eventually("the channel to close", || match client.call("NEXT news") {
        viewsync_resp::Value::Array(_) => None,
        error => Some(error),
    });
    let is_gone = matches!(&error, viewsync_resp::Value::Error(it) if it.starts_with("NOGROUP"));
    assert_error(error, if is_gone { "NOGROUP" } else { "NOTJOINED" });
    assert_error(client.call("NEXT news"), "NOTJOINED");
}
