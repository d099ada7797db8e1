//! The process that holds a dying server's memory, so that its sockets close first.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, io};

use viewsync_harness::{Process, Signal, Wait, signal, status_field as field};

const TEST: &str = "a_killed_process_loses_its_port_before_its_memory_and_leaves_nothing_behind";
const IS_VICTIM: &str = "VIEWSYNC_TEST_IS_VICTIM";

#[test]
fn a_killed_process_loses_its_port_before_its_memory_and_leaves_nothing_behind() {
    if env::var_os(IS_VICTIM).is_some() {
        return be_the_victim();
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args([TEST, "--nocapture"]).env(IS_VICTIM, "1").stdout(Stdio::null());
    let mut victim = Process::spawn(command.stdin(Stdio::piped()).stderr(Stdio::piped())).unwrap();
    let line = BufReader::new(victim.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let is_keeper = |&pid: &u32| {
        field(pid, "PPid") == Some(victim.id().to_string())
            && field(pid, "Name").as_deref() == Some("viewsync-keeper")
    };
    let keeper = wait_for(|| {
        let names = fs::read_dir("/proc").unwrap().flatten().map(|it| it.file_name());
        names.filter_map(|name| name.to_str()?.parse().ok()).find(is_keeper)
    });
    assert_eq!(fs::read_dir(format!("/proc/{keeper}/fd")).unwrap().count(), 1);
    TcpStream::connect(&line).unwrap();

    // A supervisor sends SIGTERM to all of a service's processes. The pause keeps it to be looked at.
    signal(keeper, Signal::TERM).unwrap();
    signal(keeper, Signal::STOP).unwrap();
    wait_for(|| field(keeper, "State").filter(|it| it.starts_with('T')));
    victim.kill().unwrap();
    victim.wait().unwrap();
    assert!(field(keeper, "VmRSS").is_some(), "the memory has not been freed yet");
    assert!(TcpStream::connect(&line).is_err());

    signal(keeper, Signal::CONT).unwrap();
    wait_for(|| field(keeper, "VmRSS").is_none().then_some(()));
}

fn be_the_victim() {
    // An address that no other test listens on, so that nobody takes the port over.
    let listener = TcpListener::bind("127.77.0.1:0").unwrap();
    viewsync::close_sockets_before_memory().unwrap();
    eprintln!("{}", listener.local_addr().unwrap());
    io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

fn wait_for<T>(look: impl Fn() -> Option<T>) -> T {
    Wait { limit: Duration::from_secs(60), pause: Duration::from_millis(5) }
        .until("the keeper", look)
}
