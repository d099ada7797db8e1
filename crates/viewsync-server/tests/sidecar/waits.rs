//! No wait at the client port lasts for ever, or holds up another group.

use std::io::{ErrorKind, Write};
use std::time::Duration;

use bytes::BytesMut;
use viewsync::MAX_MESSAGE_BYTES;
use viewsync_resp::{Value, encode_command};

use crate::client::{Client, STABLE, TIMEOUT, assert_error, eventually};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::Replica;

/// One sidecar, and the only member of `g`, which has acknowledged its view and reads no more.
fn with_a_member(more_toml: &str) -> (Cluster, Client) {
    let cluster = Cluster::start(1, &format!("{NO_EVICTION}{more_toml}"));
    let member = Replica::join(&cluster, 0);
    member.view_of(1);
    let mut talker = cluster.connect(0);
    eventually("the channel", || (talker.call("SEND chat hello") == STABLE).then_some(()));
    (cluster, member.stop())
}

fn is_full(reply: &Value) -> bool {
    matches!(reply, Value::Error(text) if text.starts_with("FULL"))
}

fn fill_the_group(member: &mut Client) {
    let submit = format!("SUBMIT g {}", "x".repeat(MAX_MESSAGE_BYTES));
    // The first time that it is full, some may have yet to leave the outbox.
    for _ in 0..10 {
        while !is_full(&member.call(&submit)) {}
    }
}

fn echo(bytes: usize) -> BytesMut {
    let mut wire = BytesMut::new();
    encode_command(&["ECHO", &"x".repeat(bytes)], &mut wire);
    wire
}

#[test]
fn large_sends_that_wait_for_room_hold_up_neither_their_member_nor_another_group() {
    let (cluster, mut member) = with_a_member("");
    fill_the_group(&mut member);
    let mut senders: Vec<_> = (0..300).map(|_| cluster.connect(0)).collect();
    let send = format!("SEND g {}", "x".repeat(MAX_MESSAGE_BYTES));
    for sender in &mut senders {
        sender.start(&send);
        member.call("PING");
    }

    let large = "y".repeat(40_000);
    assert_eq!(cluster.connect(0).call(&format!("SEND chat {large}")), STABLE);
    assert!(is_full(&member.call(&format!("SUBMIT g {large}"))));

    let _member = Replica::resume(member);
    let replies: Vec<_> = senders.iter_mut().map(|sender| sender.reply().unwrap()).collect();
    assert!(replies.iter().all(|reply| *reply == STABLE || is_full(reply)));
    assert!(replies.iter().filter(|reply| **reply == STABLE).count() >= 256);
}

#[test]
fn a_member_is_served_while_others_hold_all_the_shared_memory() {
    let (cluster, mut member) = with_a_member("");
    let hog = || {
        let mut hog = cluster.tcp(0);
        hog.set_write_timeout(Some(Duration::from_millis(200))).unwrap();
        // The second of these waits for ever, and the echoes wait behind it.
        hog.write_all(b"NEXT chat\r\nNEXT chat\r\n").unwrap();
        let _ = hog.write_all(&echo(200_000).repeat(18));
        hog
    };
    let _hogs: Vec<_> = (0..24).map(|_| hog()).collect();
    // Each of these is a turn in which the sidecar reads from them all.
    (0..500).for_each(|_| drop(member.call("PING")));
    assert_eq!(member.call(&format!("SUBMIT g {}", "x".repeat(40_000))), Value::Integer(1));
}

#[test]
fn acknowledgements_take_effect_however_many_replies_wait_behind_a_read() {
    const MOST_UNACKNOWLEDGED: usize = 65_536;
    let (cluster, mut member) = with_a_member("");
    let mut sender = cluster.connect(0);
    sender.start("SEND g one");
    let Value::Array(read) = member.call("READ g") else { panic!("no events") };
    let Value::Integer(position) = read[0] else { panic!("no position") };

    member.start("READ g");
    member.write(&b"ACK g 0\r\n".repeat(MOST_UNACKNOWLEDGED));
    member.start(&format!("ACK g {position}"));
    assert_eq!(sender.reply(), Some(STABLE));

    sender.start("SEND g two");
    assert!(matches!(member.reply(), Some(Value::Array(_))));
    (0..=MOST_UNACKNOWLEDGED).for_each(|_| assert_eq!(member.reply(), Some(Value::OK)));
}

#[test]
fn a_read_gives_way_when_acknowledgements_cannot_be_read_for_the_replies_behind_it() {
    let (cluster, mut member) = with_a_member("");
    let mut sender = cluster.connect(0);
    sender.start("SEND g one");
    let Value::Array(read) = member.call("READ g") else { panic!("no events") };
    let Value::Integer(position) = read[0] else { panic!("no position") };

    member.start("READ g");
    member.write(&echo(10_000).repeat(450));
    member.start(&format!("ACK g {position}"));
    assert_error(member.reply(), "FULL");
    assert_eq!(sender.reply(), Some(STABLE));
}

#[test]
fn a_read_gives_way_in_each_of_the_groups_that_its_connection_has_joined() {
    let (cluster, mut member) = with_a_member("[groups.h]\nroster = ['s0']");
    assert_eq!(member.call("JOIN h"), Value::OK);
    member.read_until("h", "view");
    member.call("NEXT h TIMEOUT 1");
    for group in ["g", "h"] {
        let mut sender = cluster.connect(0);
        sender.start(&format!("SEND {group} one"));
        let read = format!("READ {group}");
        let Value::Array(events) = member.call(&read) else { panic!("no events") };
        let Value::Integer(position) = events[0] else { panic!("no position") };

        member.start(&read);
        member.write(&echo(10_000).repeat(450));
        member.start(&format!("ACK {group} {position}"));
        assert_error(member.reply(), "FULL");
        (0..450).for_each(|_| drop(member.reply()));
        assert_eq!(member.reply(), Some(Value::OK));
        assert_eq!(sender.reply(), Some(STABLE));
    }
}

#[test]
fn a_client_that_goes_while_its_send_waits_gives_up_its_slot() {
    let (cluster, mut member) = with_a_member("[groups.h]\nroster = ['s0']");
    fill_the_group(&mut member);
    let mut client = cluster.connect(0);
    assert_eq!(client.call("JOIN h"), Value::OK);
    client.start("SEND g waits");
    drop(client);

    let mut successor = cluster.connect(0);
    eventually("the seat", || (successor.call("JOIN h") == Value::OK).then_some(()));
}

#[test]
fn a_whole_pipeline_can_be_written_before_any_reply_is_read_up_to_a_limit() {
    let cluster = Cluster::start(1, "");
    let socket = cluster.tcp(0);
    socket.set_write_timeout(Some(TIMEOUT)).unwrap();
    let (mut hoarder, mut client) = (socket.try_clone().unwrap(), Client::new(socket));
    let thousand = echo(1000).repeat(1000);
    (0..40).for_each(|_| client.write(&thousand));
    let echoed = Some(Value::bulk("x".repeat(1000)));
    (0..40_000).for_each(|_| assert!(client.reply() == echoed));

    let error = (0..120).find_map(|_| hoarder.write_all(&thousand).err()).expect("no limit");
    assert_ne!(error.kind(), ErrorKind::WouldBlock);
}
