//! A log that nobody reads, and files that never answer, stop neither buyers nor the liveness probe.

use std::io::{PipeReader, PipeWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{CWD, Mode, OFlags};

use crate::fleet::{Fleet, eventually};

const THREE: &str = "groups.g.roster = ['s0', 's1', 's2']";
const GUARDED: &str =
    "groups.g.roster = ['s0']\ntls.dir = 'certs'\nauth.operator_token_file = 'operator.token'";

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![b'\n'; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    (reader, writer)
}

/// To open a FIFO blocks, as it does on a hung mount. Returns what the file held.
fn hang(path: &Path) -> Vec<u8> {
    let contents = std::fs::read(path).unwrap();
    std::fs::remove_file(path).unwrap();
    rustix::fs::mkfifoat(CWD, path, Mode::RWXU).unwrap();
    contents
}

fn is_alive(fleet: &Fleet, server: usize) -> bool {
    fleet.get(server, "/healthz").starts_with("HTTP/1.1 200")
}

fn as_operator(fleet: &Fleet, request: &str) -> String {
    fleet
        .request(0, &format!("{request} HTTP/1.1\r\nAuthorization: Bearer operator-secret\r\n\r\n"))
}

#[test]
fn servers_whose_log_is_not_read_start_change_views_and_stop() {
    let (mut fleet, (_stalled, log)) = (Fleet::stopped(3, 0, THREE), full_pipe());
    (0..3).for_each(|server| fleet.restart_logging_to(server, log.try_clone().unwrap()));
    fleet.until(0..3, "members=3");
    fleet.client(0).transcript("SET seat ann => OK");
    fleet.kill(2);
    fleet.until(0..2, "members=2");
    fleet.restart_logging_to(2, log);
    fleet.until(0..3, "members=3");
    for server in 0..3 {
        fleet.client(server).transcript("GET seat => ann");
        assert!(is_alive(&fleet, server));
    }
    fleet.signal(0, "TERM");
    assert!(fleet.exit_status(0).success());
}

#[test]
fn a_server_that_cannot_start_ends_although_its_log_is_not_read() {
    let (mut fleet, (_stalled, log)) = (Fleet::stopped(3, 0, THREE), full_pipe());
    std::fs::write(fleet.dir.path().join("fleet.toml"), "nonsense").unwrap();
    fleet.restart_logging_to(0, log);
    assert_eq!(fleet.exit_status(0).code(), Some(1));
    fleet.restart(0);
    assert_eq!(fleet.exit_status(0).code(), Some(1));
    assert!(fleet.log(0).contains("fleet.toml"));
}

#[test]
fn log_lines_that_are_lost_are_counted() {
    let mut fleet = Fleet::stopped(3, 0, THREE);
    fleet.restart_logging_to(0, std::io::pipe().map(|(_gone, log)| log).unwrap());
    (1..3).for_each(|server| fleet.restart(server));
    fleet.until(0..3, "members=3");
    let dropped = |server| {
        let metrics = fleet.get(server, "/metrics");
        let count =
            |line: &str| line.strip_prefix("viewsync_log_lines_dropped_total ")?.parse().ok();
        metrics.lines().find_map::<u64, _>(count).unwrap()
    };
    eventually("the lines to be counted", || dropped(0) > 0);
    assert_eq!(dropped(1), 0);
}

#[test]
fn a_reload_whose_file_hangs_is_refused_and_holds_nothing_else_up() {
    let files = ["fleet.toml", "client.token", "operator.token", "certs/ca.pem", "certs/s0.key"];
    std::thread::scope(|threads| {
        for file in files {
            threads.spawn(move || reload_while_this_hangs(file));
        }
    });
}

fn reload_while_this_hangs(file: &str) {
    let fleet = Fleet::start(1, GUARDED);
    fleet.until_ready([0]);
    let path = fleet.dir.path().join(file);
    let contents = hang(&path);
    fleet.signal(0, "HUP");
    let mut silent_writer = None;
    eventually("the server to open the file", || {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
        silent_writer = rustix::fs::open(&path, flags, Mode::empty()).ok();
        silent_writer.is_some()
    });

    eventually("the reload to be refused", || {
        let asked = Instant::now();
        assert!(is_alive(&fleet, 0));
        fleet.client(0).transcript("SET seat ann => OK");
        assert!(asked.elapsed() < Duration::from_secs(5));
        fleet.log(0).contains("look for a hung mount")
    });
    assert!(as_operator(&fleet, "GET /metrics").contains("viewsync_reload_refused 1"));

    std::fs::remove_file(&path).unwrap();
    std::fs::write(&path, contents).unwrap();
    assert!(as_operator(&fleet, "POST /reload").starts_with("HTTP/1.1 200"));
}

#[test]
fn between_reloads_no_token_or_certificate_is_read() {
    let fleet = Fleet::start(1, GUARDED);
    fleet.until_ready([0]);
    for file in ["client.token", "operator.token", "certs/ca.pem", "certs/s0.pem"] {
        hang(&fleet.dir.path().join(file));
    }
    fleet.client(0).transcript("RESUME g a-guess => NOPERM...");
    assert!(as_operator(&fleet, "GET /fleet").starts_with("HTTP/1.1 200"));
}
