use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::process::Stdio;
use std::time::Duration;

use viewsync_harness::{Process, Signal, signal};

use crate::cluster::{Cluster, eventually, http, members};

/// `viewsync dev`, with its fleet file where the cluster's commands look for one.
struct Dev {
    launcher: Process,
    pids: Vec<u32>,
    ports: std::ops::Range<u16>,
    cluster: Cluster,
}

impl Dev {
    fn start() -> Dev {
        let cluster = Cluster::new("a", &[]);
        let port = viewsync_ops::free_ports(6).unwrap();
        let args = format!("dev --servers 3 --port {port} --http-port {} --dir .", port + 3);
        cluster.run(&args).expect(1, &["somebody's own fleet file"]);
        std::fs::remove_file(cluster.path("fleet.toml")).unwrap();

        let mut command = cluster.command(&args);
        let mut launcher =
            Process::spawn(command.stdout(Stdio::piped()).stderr(Stdio::null())).unwrap();
        let lines = BufReader::new(launcher.stdout.take().unwrap()).lines().map(Result::unwrap);
        let pid = |line: String| line.split_once(" pid ")?.1.split(' ').next()?.parse().ok();
        let pids = lines.filter_map(pid).take(3).collect();
        let dev = Dev { launcher, pids, ports: port..port + 6, cluster };
        for port in port + 3..port + 6 {
            eventually("it is ready", || http(port, "GET /readyz", "").filter(|it| it.0 == 200));
        }
        assert_eq!(dev.open_ports(), 6);
        dev
    }

    fn open_ports(&self) -> usize {
        self.ports.clone().filter(|port| TcpStream::connect(("127.0.0.1", *port)).is_ok()).count()
    }
}

#[test]
fn killing_one_server_leaves_the_others_and_interrupting_the_launcher_ends_them() {
    let mut dev = Dev::start();
    dev.cluster.run("status").expect(0, &[]);
    signal(dev.pids[0], Signal::KILL).unwrap();
    dev.cluster.wait_for("chat", |chat| chat.has_primary && members(chat) == "s2s3");

    signal(dev.launcher.id(), Signal::INT).unwrap();
    assert!(dev.launcher.wait().unwrap().success());
    assert_eq!(dev.open_ports(), 0);
}

#[test]
fn no_server_outlives_a_killed_launcher_even_if_it_is_paused() {
    let dev = Dev::start();
    signal(dev.pids[1], Signal::STOP).unwrap();
    signal(dev.launcher.id(), Signal::KILL).unwrap();
    eventually("every port is closed", || (dev.open_ports() == 0).then_some(()));
}

#[test]
fn further_sigterms_cut_no_save_short() {
    let mut dev = Dev::start();
    while dev.launcher.try_wait().unwrap().is_none() {
        signal(dev.launcher.id(), Signal::TERM).unwrap();
        std::thread::sleep(Duration::from_micros(100));
    }
    for server in ["s1", "s2", "s3"] {
        assert!(dev.cluster.path(&format!("data/{server}/chat.saved")).exists(), "{server}");
    }
}
