//! No client's request takes more of a server's memory or time than the manual says.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit};

use crate::failures::StopOnDrop;
use crate::fleet::{Client, Fleet, eventually};

fn send(client: &mut Client, line: &str) {
    let command = redis::Cmd::new().arg(Vec::from_iter(line.split(' '))).get_packed_command();
    client.0.send_packed_command(&command).unwrap();
}

/// Each limit on one request: just under it, and well over it, with how the reply begins.
fn requests_around_each_limit() -> Vec<(String, &'static str)> {
    let text = |kib: usize| "x".repeat(kib << 10);
    let mset = |mib| format!("MSET{}", format!(" large {}", text(1023)).repeat(mib));
    let heap = |mib| format!("EVAL local\tt={{}}for\tn=1,{mib}\tdo\tt[n]=('x'):rep(2^20-n)end 0");
    let stack = |count| format!("EVAL return#{{unpack({{}},1,{count})}}>=0 0");
    let depth = |count| format!("EVAL local\tt=1;for\t_=1,{count}\tdo\tt={{t}}end;return(t) 0");
    vec![
        (format!("SET {} v", text(8)), "OK"),
        (format!("SET {} v", text(800)), "ERR key is larger"),
        (format!("SET large {}", text(1024)), "OK"),
        (format!("SET large {}", text(10 << 10)), "ERR value is larger"),
        (mset(12), "OK"),
        (mset(15), "ERR request writes more"),
        (mset(100), "ERR command is larger"),
        (format!("MGET{}", " large".repeat(16)), "xxx"),
        (format!("MGET{}", " large".repeat(10_000)), "ERR reply is larger"),
        (depth(99), ":1"),
        (depth(10_000), "ERR reply is nested"),
        (format!("EVAL return--{} 0", text(255)), "nil"),
        (format!("EVAL return--{} 0", text(2560)), "ERR script is larger"),
        (heap(30), "nil"),
        (heap(3000), "ERR script uses more"),
        (stack(7900), ":1"),
        (stack(7999), "ERR script ran out of stack"),
        (stack(1_000_000), "ERR user_script:1: too many results"),
        ("EVAL repeat\tuntil(false) 0".into(), TOO_LONG),
        ("SADD set member".into(), ":1"),
        ("SRANDMEMBER set -1000000000".into(), TOO_LONG),
        (format!("SUBSCRIBE {}", text(1)), "subscribe"),
        (format!("SUBSCRIBE {}", text(1000)), "ERR a channel or a pattern"),
        (
            format!("SUBSCRIBE{}", String::from_iter((0..15_000).map(|it| format!(" {it:01000}")))),
            "ERR this server has no room",
        ),
        (
            format!(
                "CLIENT TRACKING ON BCAST{}",
                String::from_iter((0..64).map(|it| format!(" PREFIX {it}:")))
            ),
            "OK",
        ),
        (
            format!(
                "CLIENT TRACKING ON BCAST{}",
                String::from_iter((0..6400).map(|it| format!(" PREFIX {it}:")))
            ),
            "ERR a connection can track",
        ),
        ("EVAL for\tn=1,62\tdo\tredis.call('copy','large',n)end 0".into(), "nil"),
        ("EVAL for\tn=63,6000\tdo\tredis.call('copy','large',n)end 0".into(), "OOM"),
    ]
}

/// On a busy machine, any large request may pass this limit first.
const TOO_LONG: &str = "ERR request takes too long";

/// No server can allocate more than 1 GiB. The buyer is at s3, which is outside its group.
fn beside_a_buyer(more_toml: &str, most_mib: u64, test: impl FnOnce(&Fleet)) {
    let toml = "groups.g = { roster = ['s0', 's1', 's2'], app.max_memory_mib = 64 }";
    let mut fleet =
        Fleet::stopped(4, 0, &format!("{toml}\n{more_toml}\nsettings.evict_after_ms = 2000"));
    (fleet.ulimit, fleet.options) = (Some("-d 1048576"), &["--max-clients", "2048"]);
    (0..4).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");
    let view = || {
        fleet.client(0).say("INFO").split(',').find(|it| it.starts_with("view=")).map(String::from)
    };
    let (first_view, stop) = (view().unwrap(), &AtomicBool::new(false));
    std::thread::scope(|scope| {
        let (_stop, mut buyer) = (StopOnDrop(stop), fleet.client(3));
        scope.spawn(move || {
            for sold in (1..).take_while(|_| !stop.load(Relaxed)) {
                assert_eq!(buyer.say("INCR sold"), format!(":{sold}"));
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        test(&fleet);
    });
    assert_eq!(view().unwrap(), first_view);
    let peaks = [0, 1, 2, 3].map(|it| fleet.peak_memory_mib(it));
    assert!(peaks.iter().all(|it| *it < most_mib), "{peaks:?}");
}

#[test]
fn requests_under_and_over_each_limit_leave_a_buyer_alone() {
    beside_a_buyer("", 400, |fleet| {
        for (request, expected) in requests_around_each_limit() {
            eventually("a request to fit in its time", || {
                let reply = fleet.client(3).say(&request);
                assert!(
                    reply.starts_with(expected) || reply.starts_with(TOO_LONG),
                    "{request:.60}: {reply:.200}"
                );
                reply.starts_with(expected)
            });
        }
    });
}

#[test]
fn transactions_and_patterns_under_and_over_each_limit_leave_a_buyer_alone() {
    beside_a_buyer("groups.h = { roster = ['s0'], app.prefix = 'h:' }", 400, |fleet| {
        fleet.until_ready([0]);
        let (mut client, text) = (fleet.client(3), |kib: usize| "a".repeat(kib << 10));
        let large = format!("SET k {}", text(1023));
        for (command, fitting, refusal) in [
            ("PING", 150_000, "ERR transaction has more"),
            (&large, 16, "ERR transaction is larger"),
        ] {
            client.transcript("MULTI => OK");
            let replies = client.pipeline(std::iter::repeat_n(command, 3 * fitting));
            assert!(replies[fitting - 1] == "QUEUED" && replies[fitting].starts_with(refusal));
            client.transcript("EXEC => EXECABORT...");
        }
        let mut subscriber = fleet.client(3);
        subscriber.pipeline((0..100).map(|it| format!("SUBSCRIBE {it:a>1000}")));
        client.transcript(&format!(
            "SCRIPT EXISTS {} => :0
             SCRIPT EXISTS {} => ERR a command for every group...
             CONFIG GET maxmemory-policy {} => maxmemory-policy...
             CONFIG GET {} => ERR the patterns...
             PUBSUB CHANNELS *{:a>60} => aaa...
             PUBSUB CHANNELS *{:a>500} => ERR request takes too long...",
            text(511),
            text(1000),
            text(15),
            text(1000),
            7,
            7
        ));
    });
}

#[test]
fn crowds_under_and_over_each_limit_of_a_server_leave_a_buyer_alone() {
    let files = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })
        .unwrap();
    beside_a_buyer("", 700, |fleet| {
        let mut crowd = Vec::from_iter((0..2040).map(|_| fleet.client(3)));
        let is_served = |it: &mut Client| redis::cmd("PING").exec(&mut it.0).is_ok();
        crowd.extend((0..500).filter_map(|_| fleet.try_client(3).ok()));
        crowd.retain_mut(is_served);
        assert_eq!(crowd.len(), 2047, "clients, besides the buyer");
        crowd.truncate(200);

        // Unanswered commands: 60 MB, and 200.
        let set = &format!("SET large {}", "x".repeat(1_000_000));
        for count in [60, 200] {
            std::thread::scope(|scope| {
                for client in &mut crowd[..count] {
                    scope.spawn(|| eventually("a write", || client.say(set) == "OK"));
                }
            });
        }

        // Unread replies: 240 MB are kept, and 2,400 are not.
        crowd.truncate(12);
        crowd.iter_mut().for_each(|it| (0..20).for_each(|_| send(it, "GET large")));
        std::thread::sleep(Duration::from_secs(6));
        crowd
            .iter_mut()
            .for_each(|it| (0..20).for_each(|_| assert_eq!(it.hear().len(), 1_000_000)));
        crowd.iter_mut().for_each(|it| (0..200).for_each(|_| send(it, "GET large")));
        eventually("one to be closed", || fleet.log(3).contains("has stopped reading"));
        drop(crowd);

        // Tracked keys: 58 MiB are kept, and 87 are not.
        let (mut tracker, mut listener) = (fleet.client(3), fleet.client(3));
        let id = listener.say("CLIENT ID");
        listener.say("SUBSCRIBE __redis__:invalidate");
        tracker.transcript(&format!("CLIENT TRACKING ON REDIRECT {} => OK", &id[1..]));
        tracker.pipeline((0..7400).map(|it| format!("GET {it:08000}")));
        listener.transcript("PING => pong...");
        tracker.pipeline((7400..11_000).map(|it| format!("GET {it:08000}")));
        listener.transcript("PING => message,__redis__:invalidate,000...");
    });
}

fn thirty_groups() -> Fleet {
    let groups =
        (0..30).map(|it| format!("groups.g{it} = {{ roster = ['s0'], durable = false }}\n"));
    let fleet = Fleet::start(2, &String::from_iter(groups));
    fleet.until_ready([0]);
    fleet
}

#[test]
fn a_pattern_counts_once_for_each_group() {
    let fleet = thirty_groups();
    let names = |first| String::from_iter((first..first + 1000).map(|it| format!(" {it:01000}")));
    let (mut first, mut second) = (fleet.client(1), fleet.client(1));
    assert!(first.say(&format!("PSUBSCRIBE{}", names(0))).starts_with("psubscribe"));
    assert!(
        second
            .say(&format!("PSUBSCRIBE{}", names(1000)))
            .starts_with("ERR this server has no room")
    );
    assert!(second.say(&format!("SUBSCRIBE{}", names(1000))).starts_with("subscribe"));
    drop(first);
    eventually("room again", || {
        fleet.client(1).say(&format!("PSUBSCRIBE{}", names(1000))).starts_with("psubscribe")
    });
}

#[test]
fn the_copies_of_a_command_for_every_group_wait_for_room() {
    let fleet = thirty_groups();
    let mut clients = Vec::from_iter((0..120).map(|_| fleet.client(1)));
    clients[0].transcript("DBSIZE => :0");
    let script = format!("SCRIPT LOAD return(1)--{}", "x".repeat(200_000));
    let began = Instant::now();
    clients.iter_mut().for_each(|it| send(it, &script));
    // The copies come to 720 MB, which a slow machine cannot send in the 10 s for which a command is held.
    let is_late = || began.elapsed() >= Duration::from_secs(10);
    let mut digest = None;
    for reply in clients.iter_mut().map(Client::hear) {
        match reply.split(' ').next().unwrap() {
            "BUSY" => {}
            "CLUSTERDOWN" | "INDOUBT" if is_late() => {}
            _ => {
                assert_eq!(reply.len(), 40, "{reply}");
                digest = Some(reply);
            }
        }
    }
    assert!(fleet.peak_memory_mib(1) < 400, "{} MiB", fleet.peak_memory_mib(1));
    let digest = digest.expect("one of them finds room");
    clients[0].transcript(&format!("EVALSHA {digest} 0 => :1 \n SCRIPT KILL => NOTBUSY..."));
}

#[test]
fn news_that_is_too_large_to_send_is_a_gap_and_later_news_arrives() {
    let fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    fleet.until([0], "state=serving");
    let (mut writer, mut tracker, mut events) = (fleet.client(0), fleet.client(1), fleet.client(1));
    let id = tracker.say("CLIENT ID");
    tracker.transcript(&format!("CLIENT TRACKING ON BCAST REDIRECT {} => OK", &id[1..]));
    tracker.say("SUBSCRIBE __redis__:invalidate");
    events.say("PSUBSCRIBE __keyevent@0__:*");
    let pairs = String::from_iter((0..1200).map(|it| format!(" {it:08000} v")));
    // A slow machine may refuse so large a write, which then has no effect and makes no news.
    // It may leave one in doubt, which may make a gap of its own.
    let (mut reply, mut doubts) = (String::new(), 0);
    eventually("the write to fit its time", || {
        reply = writer.say(&format!("MSETEX 1200{pairs} EX 600"));
        doubts += usize::from(reply.starts_with("INDOUBT"));
        assert!(doubts <= 1, "{reply}");
        !reply.starts_with(TOO_LONG) && !reply.starts_with("INDOUBT")
    });
    assert_eq!(reply, ":1");
    let gap = "message,__redis__:invalidate,nil";
    assert_eq!(tracker.hear(), gap);
    writer.transcript("SET seat ann => OK");
    let later = (0..=doubts).map(|_| tracker.hear()).find(|it| it != gap);
    assert!(later.is_some_and(|it| it == "message,__redis__:invalidate,seat"));
}

#[test]
fn a_large_message_is_held_once_for_all_its_subscribers() {
    let fleet = Fleet::start(1, "groups.g.roster = ['s0']");
    fleet.until([0], "state=serving");
    let mut subscribers = Vec::from_iter((0..400).map(|_| fleet.client(0)));
    for (number, subscriber) in subscribers.iter_mut().enumerate() {
        subscriber.say(&format!("PSUBSCRIBE ma[p{number}]"));
    }
    let messages = ["x".repeat(1 << 20), "small".into(), "y".repeat(20_000)];
    fleet.client(0).pipeline(messages.iter().map(|it| format!("PUBLISH map {it}")));
    for (number, subscriber) in subscribers.iter_mut().enumerate().step_by(20) {
        assert!(
            messages
                .iter()
                .all(|it| subscriber.hear() == format!("pmessage,ma[p{number}],map,{it}"))
        );
    }
    assert!(fleet.peak_memory_mib(0) < 150, "{} MiB", fleet.peak_memory_mib(0));
}

#[test]
fn a_costly_pattern_costs_only_its_own_client() {
    let fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    fleet.until([0], "state=serving");
    let [mut costly, mut plain, mut other] = [1; 3].map(|it| fleet.client(it));
    let (pattern, channel) = (format!("*{}b", "a".repeat(1000)), "a".repeat(100_000));
    costly.say(&format!("PSUBSCRIBE {pattern}"));
    plain.say("PSUBSCRIBE a*");
    other.say(&format!("PUBLISH {channel} hello"));
    assert!(plain.hear() == format!("pmessage,a*,{channel},hello"));
    assert!(redis::cmd("PING").exec(&mut costly.0).is_err());

    (0..100).for_each(|it| drop(plain.say(&format!("SUBSCRIBE {it:a>1000}"))));
    other.transcript(&format!(
        "
        PUBSUB CHANNELS *{}b => ERR request takes too long...
        PUBSUB CHANNELS {channel} => ERR a channel or a pattern is larger...
        CONFIG GET {channel} => ERR the patterns...
        PUBSUB CHANNELS *a7 => {:a>1000}
        ",
        &channel[..500],
        7
    ));
}

#[test]
fn news_that_takes_many_turns_to_match_arrives_whole_and_in_order() {
    let fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    fleet.until([0], "state=serving");
    let mut subscriber = fleet.client(1);
    subscriber.pipeline((0..200).map(|it| format!("PSUBSCRIBE *:{it}")));
    fleet.client(0).pipeline((0..3000).map(|it| format!("PUBLISH basket:{} {it}", it % 400)));
    for it in (0..3000).filter(|it| it % 400 < 200) {
        assert_eq!(subscriber.hear(), format!("pmessage,*:{0},basket:{0},{it}", it % 400));
    }
}
