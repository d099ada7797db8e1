//! The process that holds a dying server's memory, so that its sockets close first.
#![cfg(target_os = "linux")]

use std::io::{BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

const TEST: &str = "a_killed_process_loses_its_port_before_its_memory_and_leaves_nothing_behind";
const IS_VICTIM: &str = "VIEWSYNC_TEST_IS_VICTIM";

#[test]
fn a_killed_process_loses_its_port_before_its_memory_and_leaves_nothing_behind() {
    if env::var_os(IS_VICTIM).is_some() {
        return be_the_victim();
    }
    let mut command = Command::new(env::current_exe().unwrap());
    command.args([TEST, "--nocapture"]).env(IS_VICTIM, "1").stdout(Stdio::null());
    let mut victim = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(victim.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    let is_keeper = |pid: &String| {
        field(pid, "PPid") == Some(victim.id().to_string())
            && field(pid, "Name").as_deref() == Some("viewsync-keeper")
    };
    let keeper = wait_for(|| {
        let names = fs::read_dir("/proc").unwrap().flatten().map(|it| it.file_name());
        names.filter_map(|name| name.into_string().ok()).find(is_keeper)
    });
    assert_eq!(fs::read_dir(format!("/proc/{keeper}/fd")).unwrap().count(), 1);
    TcpStream::connect(&line).unwrap();

    // A supervisor sends SIGTERM to all of a service's processes. The pause keeps it to be looked at.
    signal("TERM", &keeper);
    signal("STOP", &keeper);
    wait_for(|| field(&keeper, "State").filter(|it| it.starts_with('T')));
    victim.kill().unwrap();
    victim.wait().unwrap();
    assert!(field(&keeper, "VmRSS").is_some(), "the memory has not been freed yet");
    assert!(TcpStream::connect(&line).is_err());

    signal("CONT", &keeper);
    wait_for(|| field(&keeper, "VmRSS").is_none().then_some(()));
}

fn be_the_victim() {
    // An address that no other test listens on, so that nobody takes the port over.
    let listener = TcpListener::bind("127.77.0.1:0").unwrap();
    viewsync::close_sockets_before_memory().unwrap();
    eprintln!("{}", listener.local_addr().unwrap());
    io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

fn field(pid: &str, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix(':')?.trim().into()))
}

fn signal(name: &str, pid: &str) {
    let status = Command::new("sh").args(["-c", &format!("kill -{name} {pid}")]).status();
    assert!(status.unwrap().success());
}

fn wait_for<T>(look: impl Fn() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "waited for a minute");
        thread::sleep(Duration::from_millis(5));
    }
}
