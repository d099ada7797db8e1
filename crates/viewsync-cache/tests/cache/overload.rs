//! What clients can cost a server, and each other.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::failures::StopOnDrop;
use crate::fleet::{COMMITTED, Fleet, GENEROUS, eventually};
use crate::relay::State;

#[test]
fn clients_that_never_read_are_bounded_together_and_harm_no_other() {
    let fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    let (mut reader, value) = (fleet.client(1), "v".repeat(120 << 10));
    reader.transcript(&format!("SET big {value} => OK"));
    // Each is within its own limit, and together they ask for 900 MiB.
    let gets = redis::cmd("GET").arg("big").get_packed_command().repeat(128);
    let mut hoarders: Vec<_> = (0..60).map(|_| fleet.client(1)).collect();
    hoarders.iter_mut().for_each(|hoarder| hoarder.0.send_packed_command(&gets).unwrap());
    for _ in 0..50 {
        assert!(reader.pipeline(["GET big"; 16]).iter().all(|got| *got == value));
    }
    let peak_mib = fleet.peak_memory_mib(1);
    assert!(peak_mib < 350, "{peak_mib} MiB");
    eventually("a hoarder to be closed", || fleet.log(1).contains("too many replies are unread"));
}

#[test]
fn writes_that_wait_for_a_paused_member_do_not_hold_up_other_clients_reads() {
    let toml = "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 8000";
    let fleet = Fleet::start(3, &format!("{toml}\n{COMMITTED}"));
    fleet.until(0..3, "members=3");
    let mut clients: Vec<_> = (0..40).map(|_| fleet.client(0)).collect();
    let (writer, readers) = clients.split_first_mut().unwrap();
    fleet.signal(2, "STOP");
    for key in 0..30 {
        let set = redis::cmd("SET").arg(format!("written:{key}")).arg(1).get_packed_command();
        writer.0.send_packed_command(&set).unwrap();
    }
    std::thread::sleep(Duration::from_millis(200));
    // Some keys are the paused member's, so not every read can be answered.
    let began = Instant::now();
    let quick = std::thread::scope(|scope| {
        let reads = readers.iter_mut().enumerate().map(|(key, reader)| {
            scope.spawn(move || (reader.say(&format!("GET {key}")), began.elapsed()))
        });
        let reads: Vec<_> = reads.collect();
        std::thread::sleep(Duration::from_secs(2));
        fleet.signal(2, "CONT");
        let reads = reads.into_iter().map(|read| read.join().unwrap());
        reads.filter(|(reply, took)| reply == "nil" && *took < Duration::from_secs(2)).count()
    });
    assert!(quick > 15, "{quick} of 39");
}

#[test]
fn a_stock_client_can_write_a_large_pipeline_before_it_reads() {
    let fleet = Fleet::start(1, "groups.g.roster = ['s0']");
    let (mut client, value) = (fleet.client(0), "v".repeat(4000));
    client.transcript("SET formed yes => OK");
    let mut pipeline = redis::pipe();
    for key in 0..10_000 {
        pipeline.cmd("SET").arg(key).arg(&value).ignore().cmd("GET").arg(key);
    }
    let values: Vec<String> = pipeline.query(&mut client.0).unwrap();
    assert!(values.len() == 10_000 && values.iter().all(|got| *got == value));
}

#[test]
fn an_overloaded_fleet_refuses_no_modest_connection() {
    let groups =
        (0..8).map(|n| format!("groups.g{n} = {{ roster = ['s{n}'], app.prefix = '{n}:' }}\n"));
    let fleet = Fleet::start_relayed(9, &groups.collect::<String>());
    fleet.until(0..8, "members=1");
    let (mut modest, reads) = (fleet.client(8), || (0..8).map(|group| format!("GET {group}:a")));
    eventually("every group to be served", || modest.pipeline(reads()) == ["nil"; 8]);
    modest.transcript("CLIENT DEADLINE 1 => OK");
    let began = Instant::now();
    while began.elapsed() < GENEROUS {
        fleet.relays.iter().for_each(|relay| relay.set(State::Slow));
        let is_refused = modest.pipeline(reads()).iter().any(|reply| reply.starts_with("BUSY"));
        assert!(!is_refused, "a modest connection was refused");
    }
}

/// Each group used to stop the connection for half a second, which comes to 20 s.
#[test]
fn groups_that_have_not_been_seen_and_do_not_answer_do_not_add_up_their_waits() {
    let silent = [(); 40].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let far = silent.iter().enumerate().map(|(n, socket)| {
        let address = socket.local_addr().unwrap();
        format!(
            "servers.f{n} = {{ address = '{address}', client = '127.0.0.2:{}' }}\n\
             groups.f{n} = {{ roster = ['f{n}'], app.prefix = '{n}:' }}\n",
            address.port()
        )
    });
    let toml = format!("auto_init = false\n{}", far.collect::<String>());
    let keys = Vec::from_iter((0..40).map(|n| format!("{n}:key")));
    let each = keys.iter().map(|key| format!("GET {key}")).collect();
    for commands in [each, vec![format!("MGET {}", keys.join(" "))]] {
        let fleet = Fleet::start(1, &toml);
        let (mut client, began) = (fleet.client(0), Instant::now());
        let replies = client.pipeline(commands);
        assert!(began.elapsed() < Duration::from_secs(10), "{:?}", began.elapsed());
        assert!(replies.iter().all(|reply| reply == "CLUSTERDOWN "), "{replies:?}");
    }
}

#[test]
fn commands_that_wait_behind_those_for_a_dead_group_do_not_each_wait_in_full() {
    let mut fleet = Fleet::start(2, "groups.g.roster = ['s0']");
    let mut outsider = fleet.client(1);
    eventually("the group to start", || outsider.say("GET 0") == "nil");
    fleet.kill(0);
    outsider.transcript("GET 0 => CLUSTERDOWN...");
    let began = Instant::now();
    // They are short, so that too few bytes wait for the connection to count as overloaded.
    outsider.0.send_packed_command("GET 0\n".repeat(2000).as_bytes()).unwrap();
    for _ in 0..2000 {
        assert!(matches!(outsider.0.recv_response(), Ok(redis::Value::ServerError(_))));
    }
    let took = began.elapsed();
    assert!(took < Duration::from_secs(10), "{took:?}");
}

/// The search for a route then gives each member three seconds, so the error used to take nine.
#[test]
fn a_group_that_stops_just_after_a_slow_spell_is_soon_found_to_be_out_of_reach() {
    stop_a_group_after(State::Sluggish);
}

#[test]
fn a_group_that_stops_is_soon_found_to_be_out_of_reach_by_an_overloaded_server_too() {
    stop_a_group_after(State::Slow);
}

fn stop_a_group_after(spell: State) {
    let fleet = Fleet::start_relayed(
        4,
        "groups.g.roster = ['s0', 's1', 's2']\nsettings.evict_after_ms = 2000",
    );
    fleet.until(0..3, "members=3");
    let (mut outsider, reads) = (fleet.client(3), || (0..30).map(|seat| format!("GET {seat}")));
    eventually("the outsider to serve", || outsider.pipeline(reads()) == ["nil"; 30]);
    let began = Instant::now();
    fleet.relays.iter().for_each(|relay| relay.set(spell));
    while began.elapsed() < Duration::from_secs(3) {
        outsider.pipeline(reads());
    }
    (0..3).for_each(|server| fleet.signal(server, "STOP"));
    let began = Instant::now();
    let reply = outsider.say("GET 0");
    assert!(reply.starts_with("CLUSTERDOWN"), "{reply}");
    assert!(began.elapsed() < Duration::from_secs(6), "{:?}", began.elapsed());
}

/// Its round trips are as long as in an overloaded fleet, but its owners say that theirs are not.
#[test]
fn a_server_that_hardly_runs_refuses_nothing_if_the_fleet_is_well() {
    let groups =
        (0..8).map(|n| format!("groups.g{n} = {{ roster = ['s{n}'], app.prefix = '{n}:' }}\n"));
    let fleet = Fleet::start(9, &groups.collect::<String>());
    let (mut client, reads) = (fleet.client(8), || (0..8).map(|group| format!("GET {group}:a")));
    eventually("every group to be served", || client.pipeline(reads()) == ["nil"; 8]);
    client.transcript("CLIENT DEADLINE 1 => OK");
    let (stop, began) = (AtomicBool::new(false), Instant::now());
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(&stop);
        scope.spawn(|| {
            while !stop.load(Relaxed) {
                fleet.signal(8, "STOP");
                std::thread::sleep(Duration::from_millis(200));
                fleet.signal(8, "CONT");
                std::thread::sleep(Duration::from_micros(100));
            }
        });
        while began.elapsed() < Duration::from_secs(8) {
            let replies = client.pipeline(reads());
            assert!(!replies.iter().any(|reply| reply.starts_with("BUSY")), "{replies:?}");
        }
    });
}

#[test]
fn clients_that_wait_for_large_replies_are_all_answered() {
    let toml = "groups.g.roster = ['s0']\ngroups.h.roster = ['s1']";
    let (fleet, value) = (Fleet::start(2, toml), "v".repeat(100 << 10));
    fleet.until(0..2, "state=serving");
    assert_eq!(
        fleet.client(0).pipeline((0..100).map(|key| format!("SET {key} {value}"))),
        ["OK"; 100]
    );
    // Together the replies are twice what may be unread.
    let mget = &(0..100).fold("MGET".to_owned(), |line, key| format!("{line} {key}"));
    std::thread::scope(|scope| {
        for mut client in Vec::from_iter((0..50).map(|_| fleet.client(0))) {
            scope.spawn(move || assert_eq!(client.say(mget).len(), 100 * (100 << 10) + 99));
        }
    });
}

#[test]
fn more_large_commands_at_once_than_there_is_memory_for_are_all_taken() {
    let (fleet, value) = (Fleet::start(1, "groups.g.roster = ['s0']"), "v".repeat(1 << 20));
    fleet.until([0], "state=serving");
    let mset = &(0..4).fold("MSET".to_owned(), |line, key| format!("{line} {key} {value}"));
    std::thread::scope(|scope| {
        for mut client in Vec::from_iter((0..40).map(|_| fleet.client(0))) {
            scope.spawn(move || assert_eq!(client.say(mset), "OK"));
        }
    });
}

#[test]
fn a_backlog_is_refused_only_beyond_a_deadline_and_what_is_refused_has_no_effect() {
    let toml = "groups.g.roster = ['s0', 's1']\nsettings.evict_after_ms = 20000";
    for (in_file, greeting, commands, is_refused) in [
        (0, "PING", 100_000, false),
        (0, "CLIENT DEADLINE 50", 100_000, true),
        (50, "PING", 100_000, true),
        (50, "CLIENT DEADLINE 0", 100_000, false),
        (50, "PING", 700, false),
    ] {
        let fleet = Fleet::start(2, &format!("{toml}\ngroups.g.app.deadline_ms = {in_file}"));
        fleet.until(0..2, "members=2");
        let mut client = fleet.client(0);
        client.say(greeting);
        fleet.signal(1, "STOP");
        let load = std::thread::spawn(move || client.pipeline(vec!["INCR n"; commands]));
        eventually("the load to begin", || fleet.get(0, "/metrics").contains("incr"));
        std::thread::sleep(Duration::from_millis(300));
        fleet.signal(1, "CONT");
        let mut served = load.join().unwrap();
        served.retain(|reply| reply != "BUSY overloaded");
        assert_eq!(served.len() < commands, is_refused, "{in_file} ms in the file, and {greeting}");
        assert!(served.iter().zip(1..).all(|(reply, count)| *reply == format!(":{count}")));
        fleet.client(1).transcript(&format!("GET n => {}", served.len()));
    }
}

/// Its replies fill the socket, and stay there for longer than its deadline.
#[test]
fn a_client_that_is_slow_to_read_is_not_refused() {
    let fleet = Fleet::start(1, "groups.g.roster = ['s0']");
    let (mut client, value) = (fleet.client(0), "v".repeat(4000));
    client.transcript(&format!("SET seat {value} => OK \n CLIENT DEADLINE 3000 => OK"));
    client.0.send_packed_command("GET seat\n".repeat(10_000).as_bytes()).unwrap();
    std::thread::sleep(Duration::from_secs(4));
    (0..10_000).for_each(|number| assert!(client.hear() == value, "{number}"));
}
