//! Cache processes that a test can signal, kill and restart.

use std::fmt::Write as _;
use std::io::Write as _;
use std::net::TcpStream;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use redis::{Connection, RedisResult, Value};
use tempfile::TempDir;
use viewsync_harness::{Process, Signal, Wait, append_to};

use crate::relay::Relay;

pub const GENEROUS: Duration = Duration::from_secs(60);
pub const CLIENT_TOKEN: &str = "client-secret";

pub const COMMITTED: &str = "groups.g.app.answer_at = 'committed'";

/// Runs a test with a line of the fleet file for each `answer_at` of group `g`.
pub fn at_each_stage(test: impl Fn(&str)) {
    for stage in [COMMITTED, "groups.g.app.answer_at = 'stable'"] {
        eprintln!("with {stage}");
        test(stage);
    }
}

/// Groups are durable by default. A test that uses this line says why.
pub const IN_MEMORY: &str = "groups.g.durable = false";

/// Runs a test of what differs between the two, with a line of the fleet file for a durable `g` and for one in memory.
pub fn of_each_kind(test: impl Fn(&str)) {
    for kind in ["groups.g.durable = true", IN_MEMORY] {
        eprintln!("with {kind}");
        test(kind);
    }
}

/// Servers `s0`, `s1` and so on.
pub struct Fleet {
    pub dir: TempDir,
    /// One in front of each server, or none.
    pub relays: Vec<Relay>,
    /// Arguments for `ulimit`, for the servers that are started from now on.
    pub ulimit: Option<&'static str>,
    /// For `serve`.
    pub options: &'static [&'static str],
    preloaded: Option<std::path::PathBuf>,
    /// How many of the servers are in the files that are written from now on.
    pub listed: usize,
    first_port: u16,
    processes: Vec<Option<Process>>,
}

pub struct Client(pub Connection);

impl Fleet {
    /// `toml` is all of the fleet file but the servers.
    pub fn start(servers: u16, toml: &str) -> Fleet {
        Fleet::stopped(servers, 0, toml).start_all()
    }

    /// Servers call each other through [`Fleet::relays`]. Clients do not.
    pub fn start_relayed(servers: u16, toml: &str) -> Fleet {
        Fleet::stopped(servers, servers, toml).start_all()
    }

    fn start_all(mut self) -> Fleet {
        (0..self.processes.len()).for_each(|server| self.restart(server));
        self
    }

    pub fn stopped(servers: u16, relays: u16, toml: &str) -> Fleet {
        let first_port = viewsync_ops::free_ports(4 * servers).unwrap();
        let ports = (0..relays).map(|server| first_port + 4 * server);
        let relays = ports.map(|port| Relay::start(port + 2, port + 1)).collect();
        let processes = (0..servers).map(|_| None).collect();
        let (dir, listed) = (TempDir::new().unwrap(), servers.into());
        let fleet = Fleet {
            dir,
            relays,
            ulimit: None,
            options: &[],
            preloaded: None,
            listed,
            first_port,
            processes,
        };
        std::fs::write(fleet.dir.path().join("client.token"), CLIENT_TOKEN).unwrap();
        std::fs::write(fleet.dir.path().join("operator.token"), "operator-secret").unwrap();
        fleet.configure(toml);
        fleet
    }

    pub fn configure(&self, toml: &str) {
        let start = if toml.contains("auto_init") { "" } else { "auto_init = true\n" };
        let mut text =
            format!("cluster = 'test'\nauth.client_token_file = 'client.token'\n{start}{toml}\n");
        for server in 0..self.listed {
            let (port, peer_port) = (self.port(server), self.port(server) + 1);
            let called_at = peer_port + u16::from(!self.relays.is_empty());
            writeln!(text, "servers.s{server}.client = '127.0.0.1:{port}'").unwrap();
            writeln!(text, "servers.s{server}.address = '127.0.0.1:{called_at}'").unwrap();
            writeln!(text, "servers.s{server}.listen = '127.0.0.1:{peer_port}'").unwrap();
            writeln!(text, "servers.s{server}.http = '127.0.0.1:{}'", self.port(server) + 3)
                .unwrap();
        }
        let path = self.dir.path().join("fleet.toml");
        // A server that is starting must not read half a file.
        std::fs::write(path.with_extension("new"), text).unwrap();
        std::fs::rename(path.with_extension("new"), &path).unwrap();
        let fleet = viewsync::Fleet::load(&path).unwrap();
        if let Some(dir) = fleet.tls_dir() {
            viewsync::tls::issue_missing(&fleet, dir, 100 * GENEROUS).unwrap();
        }
    }

    /// Gives `NAME.c` as a library to the servers that are started from now on.
    pub fn preload(&mut self, name: &str) {
        let library = self.dir.path().join(format!("{name}.so"));
        let source = format!("{}/tests/cache/{name}.c", env!("CARGO_MANIFEST_DIR"));
        let built =
            Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status();
        assert!(built.unwrap().success());
        self.preloaded = Some(library);
    }

    pub fn port(&self, server: usize) -> u16 {
        self.first_port + 4 * server as u16
    }

    pub fn restart(&mut self, server: usize) {
        let log = self.dir.path().join(format!("s{server}.log"));
        self.restart_logging_to(server, append_to(log).unwrap());
    }

    pub fn restart_logging_to(&mut self, server: usize, log: impl Into<Stdio>) {
        self.kill(server);
        let limit = self.ulimit.map(|limit| format!("ulimit {limit} &&")).unwrap_or_default();
        let mut command = Command::new("sh");
        command.args(["-c", &format!("{limit} exec \"$@\""), "sh"]);
        command.arg(env!("CARGO_BIN_EXE_viewsync-cache"));
        command.args(["serve", "--name", &format!("s{server}")]).current_dir(&self.dir);
        command.args(self.options);
        if let Some(library) = &self.preloaded {
            command.env("LD_PRELOAD", library).env("CLOCK_FILE", format!("s{server}.clock"));
            command.env("DISK_FILE", format!("s{server}.disk"));
        }
        command.stderr(log);
        self.processes[server] = Some(Process::spawn_in_test(command));
    }

    pub fn kill(&mut self, server: usize) {
        self.processes[server] = None;
    }

    /// Kills these servers at one moment, and deletes their states. They keep their notes.
    pub fn destroy_states(&mut self, servers: std::ops::Range<usize>) {
        let running = servers.clone().filter(|it| self.processes[*it].is_some());
        running.for_each(|server| self.signal(server, "STOP"));
        for server in servers {
            self.kill(server);
            for file in self.dir.path().join(format!("data/s{server}")).read_dir().unwrap() {
                let path = file.unwrap().path();
                let kind = path.extension().unwrap_or_default().to_string_lossy();
                if ["checkpoint", "log", "sav"].iter().any(|it| kind.starts_with(it)) {
                    std::fs::remove_file(&path).unwrap();
                }
            }
        }
    }

    pub fn signal(&self, server: usize, signal: &str) {
        let signal = match signal {
            "CONT" => Signal::CONT,
            "HUP" => Signal::HUP,
            "KILL" => Signal::KILL,
            "STOP" => Signal::STOP,
            "TERM" => Signal::TERM,
            other => panic!("no test has sent SIG{other} yet"),
        };
        self.process(server).signal(signal).unwrap();
    }

    fn process(&self, server: usize) -> &Process {
        self.processes[server].as_ref().unwrap()
    }

    pub fn exit_status(&mut self, server: usize) -> ExitStatus {
        let process = self.processes[server].as_mut().unwrap();
        eventually("the server to end", || process.try_wait().unwrap().is_some());
        process.wait().unwrap()
    }

    pub fn peak_memory_mib(&self, server: usize) -> u64 {
        let (_, peak) = self.process(server).resident_kib().unwrap();
        peak >> 10
    }

    /// The connections that this server has made to those others, at the port for peers or for clients.
    pub fn connections(&self, server: usize, to: impl Iterator<Item = usize>) -> usize {
        let id = self.process(server).id();
        let files = std::fs::read_dir(format!("/proc/{id}/fd")).unwrap().flatten();
        let own: Vec<_> = files.filter_map(|file| std::fs::read_link(file.path()).ok()).collect();
        let ports = to.flat_map(|it| [self.port(it), self.port(it) + 1]);
        let ports: Vec<_> = ports.map(|port| format!(":{port:04X}")).collect();
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        let counts = |row: &Vec<&str>| {
            let (far_end, is_established, inode) = (row[2], row[3] == "01", row[9]);
            is_established
                && ports.iter().any(|port| far_end.ends_with(port))
                && own.contains(&format!("socket:[{inode}]").into())
        };
        table.lines().skip(1).map(|row| row.split_whitespace().collect()).filter(counts).count()
    }

    /// How many threads it has started for its clients' sockets.
    pub fn fronts(&self, server: usize) -> usize {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.process(server).id()));
        let names = threads.unwrap().flatten().map(|it| std::fs::read(it.path().join("comm")));
        names.flatten().filter(|it| it.starts_with(b"front-")).count()
    }

    pub fn open_files(&self, server: usize) -> usize {
        self.process(server).open_files().unwrap()
    }

    /// What `viewsync init` would hold against the first of these groups, given the current file, if
    /// it were told that every server which is not running is absent.
    pub fn start_veto(&self, groups: &[&str]) -> Option<String> {
        let stopped = (0..self.processes.len()).filter(|it| self.processes[*it].is_none());
        let absent = stopped.map(|server| format!("s{server}").parse().unwrap()).collect();
        self.veto(&viewsync::Order::Init { absent }, groups)
    }

    /// The same for any order.
    pub fn veto(&self, order: &viewsync::Order, groups: &[&str]) -> Option<String> {
        self.veto_without(&[], order, groups)
    }

    /// The same with `--absent`, for a `force`.
    pub fn veto_without(
        &self,
        absent: &[&str],
        order: &viewsync::Order,
        groups: &[&str],
    ) -> Option<String> {
        let absent: Vec<_> = absent.iter().map(|server| server.parse().unwrap()).collect();
        let fleet = viewsync::Fleet::load(self.dir.path().join("fleet.toml")).unwrap();
        let client = viewsync_ops::Client::new(fleet, Duration::from_secs(3)).unwrap();
        let groups: Vec<_> = groups.iter().map(|group| group.parse().unwrap()).collect();
        let vetoes = async {
            let survey = client.survey().await;
            viewsync_ops::start_vetoes(&client, &survey, order, &absent, &groups).await
        };
        tokio::runtime::Runtime::new().unwrap().block_on(vetoes).remove(&groups[0])
    }

    pub fn log(&self, server: usize) -> String {
        std::fs::read_to_string(self.dir.path().join(format!("s{server}.log"))).unwrap_or_default()
    }

    pub fn client(&self, server: usize) -> Client {
        let mut client = None;
        eventually("the client port to open", || {
            client = self.try_client(server).ok();
            client.is_some()
        });
        client.unwrap()
    }

    pub fn try_client(&self, server: usize) -> RedisResult<Client> {
        let url = format!("redis://:{CLIENT_TOKEN}@127.0.0.1:{}", self.port(server));
        let connection = redis::Client::open(url)?.get_connection_with_timeout(GENEROUS)?;
        connection.set_read_timeout(Some(GENEROUS))?;
        Ok(Client(connection))
    }

    /// The whole response to a request at the operator port.
    pub fn get(&self, server: usize, path: &str) -> String {
        self.request(server, &format!("GET {path} HTTP/1.1\r\n\r\n"))
    }

    pub fn post(&self, server: usize, path: &str, json: &str) -> String {
        let headers = format!("Content-Type: application/json\r\nContent-Length: {}", json.len());
        self.request(server, &format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{json}"))
    }

    /// What `viewsync status` would show, given the current file.
    pub fn status(&self) -> viewsync_ops::Overview {
        let fleet = viewsync::Fleet::load(self.dir.path().join("fleet.toml")).unwrap();
        let client = viewsync_ops::Client::new(fleet, Duration::from_secs(3)).unwrap();
        let survey = tokio::runtime::Runtime::new().unwrap().block_on(client.survey());
        viewsync_ops::Overview::of(client.fleet(), &survey)
    }

    /// The `RESUME` for the epoch that this server has the group in.
    pub fn resume(&self, server: usize, group: &str) -> String {
        let mut view = None;
        eventually("a view", || {
            let response = self.request(
                server,
                "GET /status HTTP/1.1\r\nAuthorization: Bearer operator-secret\r\n\r\n",
            );
            let (_, json) = response.split_once("\r\n\r\n").unwrap();
            let status: viewsync::ServerStatus = serde_json::from_str(json).unwrap();
            view = status.groups.into_iter().find(|it| &*it.group == group).and_then(|it| it.view);
            view.is_some()
        });
        format!("RESUME {group} EPOCH {}", view.unwrap().id.epoch)
    }

    /// Does what `viewsync force` would.
    pub fn force(&self, group: &str, gone: &[&str]) {
        self.give_force(group, gone, false);
    }

    /// The same, but the servers that answer first record the order.
    pub fn force_and_record(&self, group: &str, gone: &[&str]) {
        self.give_force(group, gone, true);
    }

    fn give_force(&self, group: &str, gone: &[&str], is_recorded: bool) {
        let fleet = viewsync::Fleet::load(self.dir.path().join("fleet.toml")).unwrap();
        let client = viewsync_ops::Client::new(fleet, Duration::from_secs(1)).unwrap();
        let gone = gone.iter().map(|server| server.parse().unwrap()).collect();
        let (group, order) =
            (group.parse::<viewsync::Name>().unwrap(), viewsync::Order::Force { gone });
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let survey = client.survey().await;
            let plans =
                [(group.clone(), survey.judge(&group, client.fleet(), Some(&order)).unwrap())];
            let replies = match is_recorded {
                true => client.order(&survey, plans).await,
                false => client.found(plans).await,
            };
            assert_eq!(replies[&group], Ok(()));
        });
    }

    /// Starts every group of the file, whatever `viewsync init` would hold against that. Groups do not
    /// start by themselves while any server of the file is down.
    pub fn init(&self) {
        let fleet = viewsync::Fleet::load(self.dir.path().join("fleet.toml")).unwrap();
        fleet.groups().iter().for_each(|spec| self.init_group(&spec.name));
    }

    pub fn init_group(&self, group: &str) {
        let fleet = viewsync::Fleet::load(self.dir.path().join("fleet.toml")).unwrap();
        let client = viewsync_ops::Client::new(fleet, GENEROUS).unwrap();
        let (group, order) = (&group.parse().unwrap(), viewsync::Order::Init { absent: [].into() });
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let start = async || {
            let survey = client.survey().await;
            if let Ok(plan) = survey.judge(group, client.fleet(), Some(&order)) {
                client.found([(group.clone(), plan)]).await;
            }
            !survey.primaries(group).is_empty()
        };
        eventually("the group to start", || runtime.block_on(start()));
    }

    /// Gives a `force` that names nobody, once `status` shows that the group waits for nothing else.
    #[track_caller]
    pub fn force_as_advised(&self, group: &str) {
        self.force_when_advised(group, format!("viewsync force {group}"));
    }

    /// The same, while this server of no concern to the group is silent.
    #[track_caller]
    pub fn force_as_advised_without(&self, group: &str, absent: usize) {
        self.force_when_advised(group, format!("viewsync force {group} --absent s{absent}"));
    }

    #[track_caller]
    fn force_when_advised(&self, group: &str, command: String) {
        let advice = Some(command);
        let is_advised = |it: &viewsync_ops::GroupOverview| {
            it.remedy.iter().any(|remedy| remedy.command == advice)
                && it.waiting_for.iter().all(|wait| wait.why != viewsync::Why::NotJoined)
        };
        eventually("force to be advised", || self.status().groups.iter().any(is_advised));
        self.force(group, &[]);
    }

    pub fn request(&self, server: usize, text: &str) -> String {
        let mut socket = TcpStream::connect(("127.0.0.1", self.port(server) + 3)).unwrap();
        socket.set_read_timeout(Some(GENEROUS)).unwrap();
        socket.write_all(text.as_bytes()).unwrap();
        std::io::read_to_string(socket).unwrap()
    }

    /// Writes a fleet file, which each of these servers must take.
    #[track_caller]
    pub fn reload(&self, servers: impl IntoIterator<Item = usize>, toml: &str) {
        self.configure(toml);
        for server in servers {
            let response = self.post(server, "/reload", "{}");
            assert!(response.starts_with("HTTP/1.1 200"), "s{server}: {response}");
        }
    }

    pub fn until_ready(&self, servers: impl IntoIterator<Item = usize>) {
        for server in servers {
            self.client(server);
            let is_ready = || self.get(server, "/readyz").starts_with("HTTP/1.1 200");
            eventually(&format!("s{server} to be ready"), is_ready);
        }
    }

    /// Claims the same forty seats for this buyer, and returns the different replies.
    pub fn sell(&self, server: usize, buyer: &str) -> Vec<String> {
        let claims = (0..40).map(|seat| format!("SET seat:{seat} {buyer} NX GET"));
        let mut replies = self.client(server).pipeline(claims);
        replies.sort();
        replies.dedup();
        replies
    }

    /// Until then a new server's consent to a restart does not count.
    pub fn until_orders_are_known(&self, servers: std::ops::Range<usize>) {
        for server in servers {
            let file = self.dir.path().join(format!("data/s{server}/known-orders.json"));
            eventually("it to catch up", || {
                std::fs::read_to_string(&file).is_ok_and(|it| it.contains(r#""since_gap":null"#))
            });
        }
    }

    /// Which of these servers owns the group.
    pub fn owner(&self, servers: std::ops::Range<usize>, group: &str) -> usize {
        let mut owner = None;
        eventually("an owner", || {
            let passes =
                |it: &usize| self.get(*it, &format!("/owner/{group}")).starts_with("HTTP/1.1 200");
            owner = servers.clone().find(passes);
            owner.is_some()
        });
        owner.unwrap()
    }

    /// Waits until `INFO` says this on each of the servers.
    pub fn until(&self, servers: impl IntoIterator<Item = usize>, text: &str) {
        for server in servers {
            let mut client = self.client(server);
            eventually(&format!("{text} on s{server}"), || client.say("INFO").contains(text));
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for server in 0..self.processes.len() {
            self.kill(server);
            if std::thread::panicking() {
                eprintln!("--- s{server}\n{}", self.log(server));
            }
        }
    }
}

impl Client {
    /// Sends words separated by spaces, and shows the reply much as `redis-cli` would.
    pub fn say(&mut self, line: &str) -> String {
        self.pipeline([line]).remove(0)
    }

    pub fn pipeline(&mut self, lines: impl IntoIterator<Item = impl AsRef<str>>) -> Vec<String> {
        let mut pipeline = redis::pipe();
        for line in lines {
            let words: Vec<_> = line.as_ref().split(' ').collect();
            pipeline.cmd(words[0]).arg(&words[1..]);
        }
        self.0.send_packed_command(&pipeline.get_packed_pipeline()).unwrap();
        (0..pipeline.len()).map(|_| show(self.0.recv_response())).collect()
    }

    /// The next thing that it is sent.
    pub fn hear(&mut self) -> String {
        show(self.0.recv_response())
    }

    /// The command must get `CLUSTERDOWN`, and nobody else one for another reason.
    #[track_caller]
    pub fn why_down(&mut self, line: &str) -> String {
        assert_eq!(self.say(line), "CLUSTERDOWN ");
        let info = self.say("INFO");
        info.lines().find_map(|it| it.strip_prefix("last_clusterdown:")).unwrap().into()
    }

    /// Checks lines of the form `COMMAND => REPLY`. A reply that ends in `...` need only start so.
    #[track_caller]
    pub fn transcript(&mut self, lines: &str) {
        for line in lines.trim().lines() {
            let (command, expected) = line.trim().split_once(" => ").unwrap();
            let reply = self.say(command);
            let start = expected.strip_suffix("...");
            let matches = start.map_or(reply == expected, |start| reply.starts_with(start));
            assert!(matches, "{command:.80}: got {reply:.200}, not {expected:.200}");
        }
    }
}

fn show(reply: RedisResult<Value>) -> String {
    match reply.unwrap() {
        Value::Nil => "nil".into(),
        Value::Okay => "OK".into(),
        Value::Int(number) => format!(":{number}"),
        Value::SimpleString(text) => text,
        Value::BulkString(bytes) => String::from_utf8(bytes).unwrap(),
        Value::Array(items) => Vec::from_iter(items.into_iter().map(Ok).map(show)).join(","),
        Value::Push { kind, data } => format!(">{kind} {}", show(Ok(Value::Array(data)))),
        Value::Map(pairs) => {
            show(Ok(Value::Array(pairs.into_iter().flat_map(<[_; 2]>::from).collect())))
        }
        Value::ServerError(error) => format!("{} {}", error.code(), error.details().unwrap_or("")),
        other => panic!("unexpected reply {other:?}"),
    }
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    Wait { limit: GENEROUS, pause: Duration::from_millis(20) }
        .until(what, || holds().then_some(()));
}
