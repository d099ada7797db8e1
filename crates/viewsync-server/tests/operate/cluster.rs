//! A fleet file in a temporary directory, and `viewsync serve` processes that run it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use tempfile::TempDir;
use viewsync_harness::{Process, Signal, Wait, append_to};
use viewsync_ops::{GroupOverview, Health, Overview};

pub const TIMEOUT: Duration = Duration::from_secs(30);
/// So that a busy test machine evicts nobody, and a test that stalls a member can look at it.
pub const NO_EVICTION: &str = "settings.evict_after_ms = 120000\n";
/// As in a real fleet. The files of these tests otherwise set `auto_init`.
pub const TOLD_TO_START: &str = "auto_init = false\n";
pub const SECURED: &str = "tls.dir = 'certs'\nauth.operator_token_file = 'operator.token'\n";
const MOST_SERVERS: u16 = 10;

/// A group that the sidecar joins by itself. Servers have one-letter names, so "abc" is a roster.
pub fn channel(name: &str, roster: &str) -> String {
    group(name, roster) + &format!("groups.{name}.app.channel = true\n")
}

/// A group that clients must join.
pub fn group(name: &str, roster: &str) -> String {
    let roster: Vec<_> = roster.chars().map(String::from).collect();
    format!("groups.{name}.roster = {roster:?}\n")
}

#[track_caller]
pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    Wait { limit: TIMEOUT, pause: Duration::from_millis(50) }.until(what, attempt)
}

/// The status and body of a plain HTTP request, or `None` if the port gives no answer.
pub fn http(port: u16, line: &str, headers: &str) -> Option<(u16, String)> {
    let mut stream = TcpStream::connect(("127.0.0.1", port)).ok()?;
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n").as_bytes()).ok()?;
    let mut response = String::new();
    stream.read_to_string(&mut response).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
}

/// What a command printed, on either stream, and how it exited.
pub struct Ran {
    pub code: i32,
    pub text: String,
}

impl Ran {
    #[track_caller]
    pub fn expect(self, code: i32, phrases: &[&str]) -> Ran {
        assert_eq!(self.code, code, "{}", self.text);
        // Tables pad their columns to fit.
        let squeezed = self.text.split_whitespace().collect::<Vec<_>>().join(" ");
        for phrase in phrases {
            assert!(squeezed.contains(phrase), "no {phrase:?} in:\n{}", self.text);
        }
        self
    }
}

pub struct Cluster {
    dir: TempDir,
    first_port: u16,
    running: BTreeMap<char, Process>,
}

impl Cluster {
    /// With a fleet file of these servers and the `rest`, and nothing running.
    pub fn new(servers: &str, rest: &[&str]) -> Cluster {
        let first_port = viewsync_ops::free_ports(3 * MOST_SERVERS).unwrap();
        let cluster = Cluster { dir: TempDir::new().unwrap(), first_port, running: [].into() };
        cluster.write_fleet(servers, rest);
        if rest.contains(&SECURED) {
            cluster.run("certs").expect(0, &["made an authority", "made a token"]);
        }
        cluster
    }

    /// With every server running and every group whole.
    pub fn formed(servers: &str, rest: &[&str]) -> Cluster {
        let mut cluster = Cluster::new(servers, rest);
        cluster.start_all(servers);
        if rest.contains(&TOLD_TO_START) {
            cluster.run("init").expect(0, &["started"]);
        }
        cluster.wait_until_whole();
        cluster
    }

    /// Waits until `status` asks for a `force` that calls nobody gone, and gives it.
    #[track_caller]
    pub fn force_as_advised(&self, group: &str) {
        let command = self.advised(group, &format!("force {group}")).to_owned();
        self.run(&format!("{command} --yes")).expect(0, &[]);
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn peer_port(&self, server: char) -> u16 {
        self.first_port + 3 * (server as u16 - 'a' as u16)
    }

    pub fn client_port(&self, server: char) -> u16 {
        self.peer_port(server) + 1
    }

    pub fn http_port(&self, server: char) -> u16 {
        self.peer_port(server) + 2
    }

    pub fn write_fleet(&self, servers: &str, rest: &[&str]) {
        let start = if rest.contains(&TOLD_TO_START) { "" } else { "auto_init = true\n" };
        let mut text = format!("cluster = 'test'\n{}{start}", rest.concat());
        for server in servers.chars() {
            let ports = [
                ("address", self.peer_port(server)),
                ("client", self.client_port(server)),
                ("http", self.http_port(server)),
            ];
            for (key, port) in ports {
                text += &format!("servers.{server}.{key} = '127.0.0.1:{port}'\n");
            }
        }
        fs::write(self.path("fleet.toml"), text).unwrap();
    }

    pub fn edit_fleet(&self, from: &str, to: &str) {
        let text = fs::read_to_string(self.path("fleet.toml")).unwrap();
        assert!(text.contains(from));
        fs::write(self.path("fleet.toml"), text.replace(from, to)).unwrap();
    }

    /// Gives a server that has yet to start a copy of the file as it is now, in place of the shared one.
    pub fn copy_fleet_to(&self, server: char) {
        fs::copy(self.path("fleet.toml"), self.path(&format!("{server}.toml"))).unwrap();
    }

    pub fn wipe(&self, server: char) {
        fs::remove_dir_all(self.path(&format!("data-{server}"))).unwrap();
    }

    /// Stops them first, so that they die as one and not in steps that a group could follow.
    pub fn kill_together(&mut self, servers: &str) {
        servers.chars().for_each(|server| self.signal(server, Signal::STOP));
        servers.chars().for_each(|server| _ = self.stop(server, Signal::KILL));
    }

    pub fn start_all(&mut self, servers: &str) {
        servers.chars().for_each(|server| self.start(server));
    }

    /// Waits until `status` advises this command for a group, and returns it ready to run.
    #[track_caller]
    pub fn advised<'a>(&self, group: &str, command: &'a str) -> &'a str {
        let advice = format!("viewsync {command}");
        self.wait_for(group, |it| it.remedy.iter().any(|it| it.command.as_ref() == Some(&advice)));
        self.run("status").expect(3, &[&format!("{advice} Risk:")]);
        command
    }

    pub fn command(&self, args: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_viewsync"));
        command.args(args.split(' ')).current_dir(&self.dir);
        command.env_remove("VIEWSYNC_FLEET").env_remove("RUST_LOG");
        command
    }

    pub fn run(&self, args: &str) -> Ran {
        self.run_typing(args, "")
    }

    pub fn run_typing(&self, args: &str, input: &str) -> Ran {
        let mut command = self.command(args);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let _ = child.stdin.take().unwrap().write_all(input.as_bytes());
        let output = child.wait_with_output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        Ran { code: output.status.code().unwrap(), text }
    }

    pub fn start(&mut self, server: char) {
        let log = append_to(self.log_path(server)).unwrap();
        let args = format!("serve --name {server} --data-dir data-{server} --log-format json");
        let own_file = format!("{server}.toml");
        let file = if self.path(&own_file).exists() { &own_file } else { "fleet.toml" };
        let mut command = self.command(&format!("{args} --supervised --fleet {file}"));
        command.stdin(Stdio::piped()).stderr(log);
        assert!(self.running.insert(server, Process::spawn_in_test(command)).is_none());
        eventually("the server is up", || self.get(server, "/healthz"));
    }

    pub fn signal(&self, server: char, which: Signal) {
        self.running[&server].signal(which).unwrap();
    }

    pub fn stop(&mut self, server: char, how: Signal) -> ExitStatus {
        self.signal(server, how);
        self.wait(server)
    }

    pub fn wait(&mut self, server: char) -> ExitStatus {
        let child = self.running.get_mut(&server).unwrap();
        let status = eventually("the server has ended", || child.try_wait().unwrap());
        self.running.remove(&server);
        status
    }

    fn log_path(&self, server: char) -> PathBuf {
        self.path(&format!("{server}.log"))
    }

    pub fn log(&self, server: char) -> String {
        fs::read_to_string(self.log_path(server)).unwrap_or_default()
    }

    pub fn get(&self, server: char, path: &str) -> Option<(u16, String)> {
        http(self.http_port(server), &format!("GET {path}"), "")
    }

    pub fn has_metric(&self, server: char, line: &str) -> bool {
        self.get(server, "/metrics").unwrap().1.lines().any(|metric| metric.starts_with(line))
    }

    pub fn client(&self, server: char) -> redis::Connection {
        let client = redis::Client::open(("127.0.0.1", self.client_port(server))).unwrap();
        let connection = eventually("clients are served", || client.get_connection().ok());
        connection.set_read_timeout(Some(TIMEOUT)).unwrap();
        connection
    }

    /// `STABLE`, or the error.
    pub fn send(&self, server: char, group: &str) -> String {
        let reply = redis::cmd("SEND").arg(group).arg("hello").query(&mut self.client(server));
        reply.unwrap_or_else(|error: redis::RedisError| error.to_string())
    }

    pub fn overview(&self) -> Overview {
        let text = self.run("status --json").text;
        serde_json::from_str(&text).unwrap_or_else(|_| panic!("{text}"))
    }

    /// What `status` says of this server or group, under this kind of concern.
    pub fn concern(&self, kind: &str, name: &str) -> Option<String> {
        let concern = self.overview().concerns.into_iter().find(|it| it.kind == kind)?;
        concern.cases.into_iter().find(|(it, _)| &**it == name).map(|(_, what)| what)
    }

    #[track_caller]
    pub fn wait_for(&self, name: &str, test: impl Fn(&GroupOverview) -> bool) -> GroupOverview {
        eventually(&format!("{name} is as expected"), || {
            self.overview().groups.into_iter().find(|group| &*group.group == name && test(group))
        })
    }

    /// Until every group has its whole roster, and every server says that it is ready.
    #[track_caller]
    pub fn wait_until_whole(&self) {
        let is_ready = |server: &char| self.get(*server, "/readyz").is_some_and(|it| it.0 == 200);
        eventually("every group is whole", || {
            let whole = self.overview().groups.iter().all(|group| group.health == Health::Ok);
            (whole && self.running.keys().all(is_ready)).then_some(())
        });
    }
}

/// The servers in a group's view, as a roster.
pub fn members(group: &GroupOverview) -> String {
    let mut members = group.view.as_ref().map_or(Vec::new(), |view| view.members.clone());
    members.sort();
    members.concat()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.run("status --members").text);
            ('a'..='f').for_each(|server| eprintln!("---- {server}\n{}", self.log(server)));
        }
        // Before their directory goes.
        self.running.clear();
    }
}
