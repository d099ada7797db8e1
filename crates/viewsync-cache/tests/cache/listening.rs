//! Subscribers and tracking clients hear of everything, at any server, or else are told that they have not.

use crate::fleet::*;
use crate::several_groups::two_groups;

#[track_caller]
pub fn assert_closed(client: &mut Client) {
    assert!(client.0.recv_response().is_err_and(|error| !error.is_timeout()));
}

#[test]
fn a_message_reaches_the_subscribers_of_every_server() {
    let fleet = two_groups();
    let [mut named, mut patterned, mut sharded, mut publisher] =
        [0, 1, 2, 2].map(|it| fleet.client(it));
    named.transcript("SUBSCRIBE {a}news => subscribe,{a}news,:1 \n GET k => ERR Can't execute... \n PING => pong,");
    patterned.transcript("PSUBSCRIBE *news => psubscribe,*news,:1");
    sharded.transcript("SSUBSCRIBE {a}news => ssubscribe,{a}news,:1");
    // The script runs in the other group.
    for (command, message) in
        [("PUBLISH {a}news 1 => :2", 1), ("EVAL redis.call('publish','{a}news',2) 1 {b} => nil", 2)]
    {
        publisher.transcript(command);
        assert_eq!(named.hear(), format!("message,{{a}}news,{message}"));
        assert_eq!(patterned.hear(), format!("pmessage,*news,{{a}}news,{message}"));
    }
    publisher.transcript("SPUBLISH {a}news 3 => :1");
    assert_eq!(sharded.hear(), "smessage,{a}news,3");
    named.transcript("UNSUBSCRIBE => unsubscribe,{a}news,:0 \n GET k => nil");
}

#[test]
fn a_lapsed_hold_is_announced() {
    let fleet = two_groups();
    let mut listener = fleet.client(2);
    listener.transcript("CONFIG SET notify-keyspace-events Ex => OK \n SUBSCRIBE __keyevent@0__:expired => subscribe...");
    fleet.client(0).transcript("SET kept ann => OK \n DEL kept => :1 \n SET hold ann PX 20 => OK");
    assert_eq!(listener.hear(), "message,__keyevent@0__:expired,hold");
}

#[test]
fn keyspace_events_name_their_commands_until_a_client_turns_them_off() {
    let fleet = two_groups();
    let [mut listener, mut beside, mut writer] = [2, 2, 0].map(|it| fleet.client(it));
    listener.transcript("SUBSCRIBE __keyspace@0__:k => subscribe...");
    let mut expect = |events: &[&str]| {
        events
            .iter()
            .for_each(|it| assert_eq!(listener.hear(), format!("message,__keyspace@0__:k,{it}")));
    };
    writer.pipeline(["SET other 1", "SET k 1 EX 90", "INCR k", "DEL k", "RPUSH k a b", "LPOP k 2"]);
    expect(&["set", "expire", "incrby", "del", "rpush", "lpop", "del"]);
    beside.transcript(
        "CONFIG GET notify-keyspace-events => notify-keyspace-events,AKE
         CONFIG SET notify-keyspace-events K? => ERR...
         CONFIG SET notify-keyspace-events Kh => OK
         CONFIG GET notify-keyspace-events => notify-keyspace-events,hK",
    );
    beside.transcript("PSUBSCRIBE * => psubscribe...");
    writer.pipeline(["SET k 1", "DEL k", "HSET k f v g w"]);
    expect(&["hset"]);
    assert_eq!(beside.hear(), "pmessage,*,__keyspace@0__:k,hset");
}

#[test]
fn with_noloop_a_client_is_told_only_of_the_changes_of_others() {
    let fleet = two_groups();
    for mode in ["NOLOOP", "BCAST NOLOOP"] {
        let [mut client, mut other] = [2; 2].map(|it| fleet.client(it));
        client.transcript(&format!("HELLO 3 => server... \n CLIENT TRACKING ON {mode} => OK"));
        client.pipeline(["MGET {a}own {a}both", "MSET {a}own 1 {a}both 1"]);
        other.transcript("SET {a}both 2 => OK");
        assert_eq!(client.hear(), ">invalidate {a}both");
        client.transcript("PEXPIRE {a}own 1 => :1");
        assert_eq!(client.hear(), ">invalidate {a}own");
    }
}

#[test]
fn a_client_is_told_when_its_invalidations_have_nowhere_to_go() {
    let fleet = two_groups();
    let [mut client, mut redirected, mut writer] = [2; 3].map(|it| fleet.client(it));
    let id = redirected.say("CLIENT ID");
    client.transcript(&format!(
        "HELLO 3 => server... \n CLIENT TRACKING ON BCAST REDIRECT {} => OK",
        &id[1..]
    ));
    drop(redirected);
    eventually("it to close", || {
        writer.say(&format!("CLIENT TRACKING ON REDIRECT {}", &id[1..])) != "OK"
    });
    writer.transcript("SET k 1 => OK");
    assert_eq!(client.hear(), format!(">tracking-redir-broken {id}"));
}

#[test]
fn a_subscriber_gets_each_message_once_and_in_order_while_owners_crash() {
    let mut fleet =
        Fleet::start(5, "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000");
    fleet.until(0..3, "members=3");
    let (mut listener, mut publisher) = (fleet.client(3), fleet.client(4));
    listener.transcript("SUBSCRIBE news => subscribe,news,:1");
    for _ in 0..3 {
        let owner = fleet.owner(0..3, "g");
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (0..200).for_each(|it| publisher.transcript(&format!("PUBLISH news {it} => :...")))
            });
            for number in 0..200 {
                assert_eq!(listener.hear(), format!("message,news,{number}"));
                if number == 20 {
                    fleet.kill(owner);
                }
            }
        });
        fleet.restart(owner);
        fleet.until([owner, 0, 1, 2], "members=3");
    }
}

#[test]
fn tracking_clients_are_told_of_what_they_may_hold() {
    let fleet = two_groups();
    let [mut reader, mut choosy, mut broad, mut old, mut redirected, mut writer] =
        [2, 2, 1, 0, 0, 0].map(|it| fleet.client(it));
    reader.transcript(
        "HELLO 3 => server... \n CLIENT TRACKING ON => OK \n MGET {a}1 {b}1 => nil,nil",
    );
    choosy.transcript("HELLO 3 => server... \n CLIENT TRACKING ON OPTIN => OK \n GET {a}1 => nil");
    choosy.pipeline(["CLIENT CACHING YES", "MULTI", "GET {b}1", "EXEC"]);
    broad.transcript("HELLO 3 => server... \n CLIENT TRACKING ON BCAST PREFIX {b} => OK");
    let id = redirected.say("CLIENT ID");
    redirected.transcript("SUBSCRIBE __redis__:invalidate => subscribe...");
    old.transcript(&format!("CLIENT TRACKING ON REDIRECT {} => OK \n GET {{b}}1 => nil", &id[1..]));

    writer.transcript("SET {a}1 x => OK");
    assert_eq!(reader.hear(), ">invalidate {a}1");
    writer.transcript("SET {a}1 y => OK \n SET {b}1 x => OK");
    for client in [&mut reader, &mut choosy, &mut broad] {
        assert_eq!(client.hear(), ">invalidate {b}1");
    }
    assert_eq!(redirected.hear(), "message,__redis__:invalidate,{b}1");
    writer.transcript("FLUSHDB => OK");
    assert_eq!(reader.hear(), ">invalidate nil");
}

#[test]
fn listeners_are_told_when_their_server_cannot_follow_a_group() {
    let fleet = two_groups();
    let [mut listener, mut other, mut reader] = [2; 3].map(|it| fleet.client(it));
    listener.transcript("SUBSCRIBE {a} => subscribe...");
    other.transcript("SUBSCRIBE {b} => subscribe...");
    reader.transcript("HELLO 3 => server... \n CLIENT TRACKING ON => OK \n GET {a} => nil");
    fleet.signal(1, "STOP");
    assert_eq!(reader.hear(), ">invalidate nil");
    assert_eq!(reader.hear(), ">invalidate {a}");
    assert_closed(&mut listener);
    for command in [
        "SUBSCRIBE {a}",
        "PSUBSCRIBE news.*",
        "SUBSCRIBE __keyevent@0__:set",
        "SUBSCRIBE __keyspace@0__:{b}",
    ] {
        let mut late = fleet.client(2);
        assert!(late.say(command).contains("subscribe"));
        assert_closed(&mut late);
    }
    fleet.client(0).transcript("PUBLISH {b} on => :1");
    assert_eq!(other.hear(), "message,{b},on");
}

#[test]
fn a_subscriber_whose_server_has_slept_through_too_much_is_closed() {
    let (fleet, value) = (two_groups(), "v".repeat(1 << 20));
    let (mut listener, mut writer) = (fleet.client(2), fleet.client(1));
    listener.transcript("SUBSCRIBE {a} => subscribe...");
    fleet.signal(2, "STOP");
    // The owner answers the question that it holds, and then has nobody to tell.
    std::thread::sleep(std::time::Duration::from_secs(2));
    writer.transcript("PUBLISH {a} missed => :...");
    (0..40).for_each(|_| writer.transcript(&format!("SET {{a}} {value} => OK")));
    fleet.signal(2, "CONT");
    assert_closed(&mut listener);
}

/// Lettuce would keep the value all the same, and never hear of the key again.
#[test]
fn a_write_from_before_a_read_invalidates_nothing() {
    let fleet = two_groups();
    let (mut reader, mut writer) = (fleet.client(2), fleet.client(1));
    reader.transcript("HELLO 3 => server... \n CLIENT TRACKING ON => OK");
    for key in 0..500 {
        writer.pipeline(["INCR {a}busy".into(), format!("SET {{a}}{key} v")]);
        reader.transcript(&format!("GET {{a}}{key} => v"));
    }
}

#[test]
fn a_read_that_races_with_a_write_sees_it_or_is_invalidated() {
    let fleet = two_groups();
    let (mut reader, mut writer) = (fleet.client(2), fleet.client(0));
    reader.transcript("HELLO 3 => server... \n CLIENT TRACKING ON => OK");
    for key in 0..500 {
        reader.0.send_packed_command(format!("GET {{a}}{key}\n").as_bytes()).unwrap();
        writer.transcript(&format!("SET {{a}}{key} v => OK"));
        if std::iter::repeat_with(|| reader.hear()).find(|it| !it.starts_with('>')).unwrap()
            == "nil"
        {
            assert_eq!(reader.hear(), format!(">invalidate {{a}}{key}"));
        }
    }
}

#[test]
fn a_channel_that_is_named_like_keyspace_events_gets_what_is_published() {
    let fleet = two_groups();
    for channel in ["__keys_changed", "__keyevent@0__:expired"] {
        let [mut named, mut patterned] = [2; 2].map(|it| fleet.client(it));
        named.transcript(&format!("SUBSCRIBE {channel} => subscribe..."));
        patterned.transcript("PSUBSCRIBE __key* => psubscribe...");
        fleet.client(0).transcript(&format!("PUBLISH {channel} hello => :..."));
        assert_eq!(named.hear(), format!("message,{channel},hello"));
        assert_eq!(patterned.hear(), format!("pmessage,__key*,{channel},hello"));
    }
}

#[test]
fn a_key_that_a_script_reads_without_naming_it_is_tracked() {
    let fleet = two_groups();
    let (mut reader, mut writer) = (fleet.client(2), fleet.client(0));
    writer.transcript("SET {a}seat free => OK");
    reader.transcript(
        "HELLO 3 => server...
         CLIENT TRACKING ON => OK
         EVAL_RO return(redis.call('get','{a}seat')) 1 {a} => free",
    );
    writer.transcript("SET {a}other 1 => OK \n SET {a}seat sold => OK");
    assert_eq!(reader.hear(), ">invalidate {a}seat");
    let script = "for n = 1, 99 do redis.call('get', '{a}' .. n .. string.rep('k', 4000)) end";
    redis::cmd("EVAL").arg(script).arg(1).arg("{a}").exec(&mut reader.0).unwrap();
    assert_eq!(reader.hear(), ">invalidate nil");
}

#[test]
fn tracked_prefixes_count_against_the_limit_until_their_client_stops_tracking() {
    let fleet = two_groups();
    let prefixes = String::from_iter((0..64).map(|it| format!(" PREFIX {it:0960}")));
    let track = format!("CLIENT TRACKING ON BCAST{prefixes}");
    let mut clients = Vec::from_iter((0..128).map(|_| fleet.client(2)));
    clients.iter_mut().for_each(|it| assert_eq!(it.say(&track), "OK"));
    let mut last = fleet.client(2);
    last.transcript("CLIENT TRACKING ON BCAST => ERR this server has no room...");
    clients[0].transcript("CLIENT TRACKING OFF => OK");
    assert_eq!(last.say(&track), "OK");
}
