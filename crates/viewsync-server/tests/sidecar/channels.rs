//! Groups in which the sidecar is the member.

use viewsync_harness::Signal;
use viewsync_resp::Value;

use crate::client::{Client, STABLE, assert_error, eventually, words};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::{Replica, three};

/// A channel then keeps 512 KiB, which is 1,024 messages of 256 bytes.
fn with_a_small_budget() -> String {
    format!("{NO_EVICTION}group_budget_mib = 1\n")
}

fn talker(cluster: &Cluster, index: u16, group: &str) -> Client {
    let mut client = cluster.connect(index);
    let line = format!("SEND {group} anyone");
    eventually("the channel to form", || (client.call(&line) == STABLE).then_some(()));
    client
}

#[test]
fn a_slow_reader_holds_nobody_up_and_is_told_what_it_missed() {
    let cluster = Cluster::start(3, &with_a_small_budget());
    let mut talker = talker(&cluster, 0, "chat");
    let mut reader = cluster.connect(2);
    assert_error(reader.call("JOIN chat"), "ERR chat is a channel");
    assert_eq!(reader.read_until("chat", "message").pop().unwrap()[2], "anyone");
    assert!(reader.events("NEXT chat TIMEOUT 10").is_empty());

    (0..1500).for_each(|number| talker.start(&format!("SEND chat {number:0256}")));
    (0..1500).for_each(|_| assert_eq!(talker.reply(), Some(STABLE)));
    assert_eq!(reader.events("NEXT chat COUNT 1"), [["missed", "476"]]);
    let kept = (0..4).flat_map(|_| reader.events("NEXT chat"));
    assert!(kept.map(|event| event[2].parse::<u32>().unwrap()).eq(476..1500));
}

#[test]
fn a_reader_that_pauses_for_a_second_of_the_peak_misses_nothing() {
    let cluster = Cluster::start(1, NO_EVICTION);
    let (mut talker, mut reader) = (talker(&cluster, 0, "chat"), cluster.connect(0));
    reader.read_until("chat", "message");
    for first in (0..80_000).step_by(1000) {
        let sends: String =
            (first..first + 1000).map(|it| format!("SEND chat {it:064}\r\n")).collect();
        talker.write(sends.as_bytes());
        (0..1000).for_each(|_| assert_eq!(talker.reply(), Some(STABLE)));
    }
    let read = std::iter::repeat_with(|| reader.events("NEXT chat")).flatten().take(80_000);
    assert!(read.map(|event| event.last().unwrap().parse::<u32>().unwrap()).eq(0..80_000));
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
        Value::Array(_) => None,
        error => Some(error),
    });
    let is_gone = matches!(&error, Value::Error(it) if it.starts_with("NOGROUP"));
    assert_error(error, if is_gone { "NOGROUP" } else { "NOTJOINED" });
    assert_error(client.call("NEXT news"), "NOTJOINED");
}

/// Joins `g` as soon as the sidecar has found out that it is no channel.
fn join_when_allowed(cluster: &Cluster, index: u16) -> Replica {
    let mut client = cluster.connect(index);
    eventually("a client to get the seat", || (client.call("JOIN g") == Value::OK).then_some(()));
    Replica::resume(client)
}

/// These servers have no data directory, so after a restart one knows only what its file says.
#[test]
fn a_blank_server_whose_file_alone_says_channel_never_becomes_a_member_itself() {
    let mut cluster = Cluster::start(3, NO_EVICTION);
    let [a, _b, _c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g sold"), STABLE);
    cluster.edit("[groups.g]\n", "[groups.g]\napp.channel = true\n");
    cluster.restart(2);

    let c = join_when_allowed(&cluster, 2);
    let view = c.view_of(3);
    assert_eq!(c.state(), ["sold"]);
    eventually("the same view", || (a.view_of(3) == view).then_some(()));
    let views = a.events("view");
    assert_eq!(views[views.len() - 2][4..].len(), 2, "the sidecar was a member: {views:?}");
}

#[test]
fn a_group_becomes_a_channel_only_once_its_members_have_agreed() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g sold"), STABLE);
    let is_channel = |index, group: &str| {
        let groups = words(cluster.connect(index).call("GROUPS")).join(" ");
        groups.contains(&format!("name {group} kind channel"))
    };
    cluster.configure(&format!("{NO_EVICTION}[groups.new]\nroster = ['s2']\napp.channel = true"));
    cluster.edit("[groups.g]\n", "[groups.g]\napp.channel = true\n");
    cluster.signal(2, Signal::HUP);
    eventually("the reload", || is_channel(2, "new").then_some(()));
    assert!(!is_channel(2, "g"));

    drop(c.stop());
    let c = join_when_allowed(&cluster, 2);
    c.view_of(3);
    assert_eq!(c.state(), ["sold"]);

    cluster.signal(0, Signal::HUP);
    cluster.signal(1, Signal::HUP);
    eventually("the edit", || (0..3).all(|index| is_channel(index, "g")).then_some(()));
    drop((a, b));
}

/// A channel's events have no `reset` before them, so a member's loop would apply them to its old state.
#[test]
fn a_member_that_has_read_left_reads_no_channel_until_it_has_been_told_of_it() {
    let cluster = Cluster::start(1, NO_EVICTION);
    let mut member = cluster.connect(0);
    assert_eq!(member.call("JOIN g"), Value::OK);
    member.read_until("g", "view");
    cluster.edit("[groups.g]\n", "[groups.g]\napp.channel = true\n");
    cluster.signal(0, Signal::HUP);
    member.read_until("g", "view");
    assert_eq!(member.call("LEAVE g"), Value::OK);
    member.read_until("g", "left");
    eventually("the channel", || {
        words(member.call("GROUPS")).join(" ").contains("name g kind channel").then_some(())
    });

    (0..2).for_each(|_| assert_error(member.call("NEXT g TIMEOUT 0"), "NOTJOINED"));
    assert_error(member.call("JOIN g"), "ERR g is a channel");
    assert!(matches!(member.call("NEXT g TIMEOUT 0"), Value::Array(_)));
}

/// Sidecars hold the first two seats of what was an ordinary group. The third server has restarted with the
/// file from before that edit.
fn with_a_channel_and_an_old_file() -> Cluster {
    let mut cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, c] = three(&cluster);
    assert_eq!(cluster.connect(0).call("SEND g sold"), STABLE);
    let before = c.view_of(3);
    cluster.edit("[groups.g]\n", "[groups.g]\napp.channel = true\n");
    (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    eventually("the edit", || (c.view_of(3) != before).then_some(()));
    for (index, replica) in [(0, a), (1, b)] {
        drop(replica.stop());
        let mut reader = cluster.connect(index);
        eventually("the sidecar to take the seat", || {
            matches!(reader.call("NEXT g"), Value::Array(_)).then_some(())
        });
    }

    cluster.configure(NO_EVICTION);
    cluster.restart(2);
    cluster
}

/// Its sidecar may notice first that the donor has gone, and withdraw the snapshot unread. `channel_snapshots.rs`
/// has the other order without that race.
#[test]
fn a_client_that_is_slow_to_read_a_channels_snapshot_does_not_take_it_once_the_edit_is_undone() {
    let cluster = with_a_channel_and_an_old_file();
    let mut slow = cluster.connect(2);
    slow.call("JOIN g");
    slow.read_until("g", "reset");
    (0..2).for_each(|index| cluster.signal(index, Signal::HUP));
    eventually("the edit to be undone", || {
        matches!(cluster.connect(0).call("NEXT g TIMEOUT 1"), Value::Error(_)).then_some(())
    });
    let event = eventually("an event, or the end of its transfer", || {
        let event = slow.events("NEXT g COUNT 1 TIMEOUT 100").pop();
        let is_seeking =
            words(slow.call("GROUPS")).join(" ").contains("g kind group phase seeking");
        (event.is_some() || is_seeking).then_some(event)
    });
    assert!(event.as_ref().is_none_or(|it| it[0] == "left"), "{event:?}");
}

/// Were the edit undone, that client would go on as a holder of the group's state, and give it to others.
#[test]
fn a_client_never_takes_a_channels_empty_snapshot_for_the_state() {
    let cluster = with_a_channel_and_an_old_file();
    let c = Replica::join(&cluster, 2);
    let end =
        eventually("its transfer to end", || c.events("view").pop().or(c.events("left").pop()));
    assert_eq!(end, ["left", "off-roster"], "it is a member, with {:?}", c.state());
    talker(&cluster, 2, "g");
}

#[test]
fn off_the_roster_a_channel_is_read_to_its_end_and_no_further() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let (mut talker, mut reader) = (talker(&cluster, 2, "chat"), cluster.connect(2));
    reader.read_until("chat", "message");
    assert_eq!(talker.call("SEND chat once"), STABLE);
    cluster.edit("\"s1\", \"s2\"]\napp.channel", "\"s1\"]\napp.channel");
    (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    eventually("the sidecar to leave", || match talker.call("JOIN chat") {
        Value::Error(text) if text.starts_with("NOGROUP") => Some(()),
        _ => None,
    });

    let rest = reader.events("NEXT chat");
    let messages = rest.iter().filter(|event| event[0] == "message");
    assert!(messages.map(|event| &event[2]).eq(["once"]), "{rest:?}");
    assert_error(reader.call("NEXT chat"), "NOGROUP");
    assert_error(talker.call("NEXT chat"), "NOGROUP");
}

#[test]
fn a_reader_is_told_what_it_missed_after_its_server_was_put_back_on_the_roster() {
    let cluster = Cluster::start(3, &with_a_small_budget());
    let (mut other, mut reader) = (talker(&cluster, 2, "chat"), cluster.connect(2));
    reader.read_until("chat", "message");
    cluster.edit("\"s1\", \"s2\"]\napp.channel", "\"s1\"]\napp.channel");
    (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    eventually("the sidecar to leave", || match other.call("JOIN chat") {
        Value::Error(text) if text.starts_with("NOGROUP") => Some(()),
        _ => None,
    });
    eventually("the end", || matches!(reader.call("NEXT chat"), Value::Error(_)).then_some(()));

    cluster.configure(&with_a_small_budget());
    (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
    let mut talker = talker(&cluster, 2, "chat");
    (0..1500).for_each(|number| talker.start(&format!("SEND chat {number:0256}")));
    (0..1500).for_each(|_| assert_eq!(talker.reply(), Some(STABLE)));
    assert_eq!(reader.events("NEXT chat COUNT 1")[0][0], "missed");
}

#[test]
fn a_reader_is_told_what_it_missed_of_a_whole_stay_between_two_others() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let (mut other, mut reader) = (talker(&cluster, 2, "chat"), cluster.connect(2));
    reader.read_until("chat", "message");
    for _ in 0..2 {
        cluster.edit("\"s1\", \"s2\"]\napp.channel", "\"s1\"]\napp.channel");
        (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
        eventually("the sidecar to leave", || match other.call("JOIN chat") {
            Value::Error(text) if text.starts_with("NOGROUP") => Some(()),
            _ => None,
        });
        cluster.configure(NO_EVICTION);
        (0..3).for_each(|index| cluster.signal(index, Signal::HUP));
        talker(&cluster, 2, "chat");
    }
    let events = reader.read_until("chat", "message");
    assert!(events.iter().any(|event| event[0] == "missed"), "{events:?}");
}
