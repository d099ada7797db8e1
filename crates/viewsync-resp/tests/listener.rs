//! A listener on real sockets, with limits small enough to reach.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use viewsync_resp::{
    Command, CommandSpec, Gate, Limits, ListenError, Listener, Operator, Reply, Security, Session,
    Value, encode_command,
};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Counts {
    started: AtomicUsize,
    dropped: AtomicUsize,
}

struct Probe {
    counts: Arc<Counts>,
}

impl Session for Probe {
    const COMMANDS: &[CommandSpec] = &[
        CommandSpec::new("slow", 2, "key", "Answers later").keys(1, 1, 1),
        CommandSpec::new("late", 1, "", "Answers after a second"),
        CommandSpec::new("never", -1, "", "Never answers"),
        CommandSpec::new("stuck", 1, "", "Never lets the next command start"),
        CommandSpec::new("table", 1, "", "Answers at length"),
    ];

    async fn call(&mut self, mut command: Command) -> Reply {
        self.counts.started.fetch_add(1, Ordering::SeqCst);
        match command.name {
            "late" => {
                return Reply::later(async {
                    sleep(Duration::from_secs(1)).await;
                    Value::OK
                });
            }
            "never" => return Reply::later(std::future::pending()),
            "stuck" => return std::future::pending().await,
            "table" => return Value::Array(vec![Value::Null; 10_000]).into(),
            _ => {}
        }
        Reply::later(async move {
            sleep(Duration::from_millis(20)).await;
            Value::Bulk(command.args.remove(0))
        })
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.counts.dropped.fetch_add(1, Ordering::SeqCst);
    }
}

async fn serve(limits: Limits, token: Option<&str>) -> (SocketAddr, Arc<Counts>, Gate) {
    let mut listener = Listener::new(limits, with_token(token));
    let address = listener.add_tcp(std::net::TcpListener::bind("127.0.0.1:0").unwrap()).unwrap();
    let (counts, gate) = (Arc::<Counts>::default(), listener.gate());
    let shared = counts.clone();
    tokio::spawn(listener.serve(move || Probe { counts: shared.clone() }));
    (address, counts, gate)
}

fn with_token(token: Option<&str>) -> Security {
    Security { tokens: Vec::from_iter(token.map(String::from)), ..Security::default() }
}

async fn until(counter: &AtomicUsize, at_least: usize) {
    let reached = async {
        while counter.load(Ordering::SeqCst) < at_least {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, reached).await.unwrap();
}

struct Client(TcpStream, BytesMut);

impl Client {
    async fn connect(address: SocketAddr) -> Client {
        Client(TcpStream::connect(address).await.unwrap(), BytesMut::new())
    }

    async fn write(&mut self, bytes: impl AsRef<[u8]>) {
        self.0.write_all(bytes.as_ref()).await.unwrap();
    }

    /// `None` once the server has closed the connection.
    async fn reply(&mut self) -> Option<Value> {
        loop {
            if let Some(value) = Value::parse(&mut self.1, 1 << 20).unwrap() {
                return Some(value);
            }
            let read = timeout(TIMEOUT, self.0.read_buf(&mut self.1)).await.unwrap();
            read.ok().filter(|&bytes| bytes > 0)?;
        }
    }

    async fn call(&mut self, line: &str) -> Value {
        self.write(command(&line.split(' ').collect::<Vec<_>>())).await;
        self.reply().await.unwrap()
    }
}

fn command(words: &[&str]) -> BytesMut {
    let mut wire = BytesMut::new();
    encode_command(words, &mut wire);
    wire
}

#[track_caller]
fn assert_error(reply: impl Into<Option<Value>>, start: &str) {
    let reply = reply.into();
    assert!(matches!(&reply, Some(Value::Error(text)) if text.starts_with(start)), "{reply:?}");
}

#[tokio::test]
async fn clients_cannot_crowd_out_the_operator_or_pass_for_it() {
    let (address, _, gate) = serve(Limits { clients: 1, ..Limits::default() }, None).await;
    let operator = Operator::Tokens(vec!["key".into()]);
    gate.replace(Security { operator, ..with_token(Some("secret")) }).unwrap();
    let mut client = Client::connect(address).await;
    assert_error(client.call("AUTH operator secret").await, "WRONGPASS");
    assert_error(client.call("AUTH key").await, "WRONGPASS");
    assert_eq!(client.call("AUTH secret").await, Value::OK);
    assert_error(Client::connect(address).await.call("AUTH secret").await, "ERR max number");
    assert_eq!(Client::connect(address).await.call("AUTH operator key").await, Value::OK);
}

#[tokio::test]
async fn replies_keep_their_order_and_outlast_a_half_close() {
    let mut client = Client::connect(serve(Limits::default(), None).await.0).await;
    client.write("SLOW a\r\nECHO b\r\nnonsense\r\nslow\r\nslow c\r\n").await;
    client.0.shutdown().await.unwrap();
    assert_eq!(client.reply().await, Some(Value::bulk("a")));
    assert_eq!(client.reply().await, Some(Value::bulk("b")));
    assert_error(client.reply().await, "ERR unknown command 'nonsense'");
    assert_error(client.reply().await, "ERR wrong number of arguments");
    assert_eq!(client.reply().await, Some(Value::bulk("c")));
    assert_eq!(client.reply().await, None);
}

#[tokio::test]
async fn hello_switches_protocol_and_command_describes_keys() {
    let mut client = Client::connect(serve(Limits::default(), None).await.0).await;
    assert!(matches!(client.call("HELLO").await, Value::Array(_)));
    assert_error(client.call("HELLO 4").await, "NOPROTO");
    let Value::Map(hello) = client.call("HELLO 3 SETNAME me").await else { panic!("not RESP3") };
    assert!(hello.contains(&(Value::bulk("proto"), Value::Integer(3))));
    assert_eq!(client.call("CLIENT GETNAME").await, Value::bulk("me"));
    let Value::Array(infos) = client.call("COMMAND INFO SLOW what").await else { panic!() };
    let [Value::Array(slow), Value::Null] = &infos[..] else { panic!("{infos:?}") };
    assert_eq!((slow.len(), &slow[3..6]), (10, &[1, 1, 1].map(Value::Integer)[..]));
}

#[tokio::test]
async fn nothing_between_multi_and_exec_is_called() {
    let (address, counts, _) = serve(Limits::default(), None).await;
    let mut client = Client::connect(address).await;
    client.write("MULTI\r\nslow a\r\nMULTI\r\nnonsense\r\nslow b\r\nEXEC\r\nEXEC\r\n").await;
    assert_eq!(client.reply().await, Some(Value::OK));
    assert_error(client.reply().await, "ERR Command not allowed inside a transaction");
    assert_error(client.reply().await, "ERR MULTI calls can not be nested");
    assert_error(client.reply().await, "ERR unknown command");
    assert_error(client.reply().await, "ERR Command not allowed inside a transaction");
    assert_error(client.reply().await, "EXECABORT");
    assert_error(client.reply().await, "ERR EXEC without MULTI");

    assert_eq!(client.call("MULTI").await, Value::OK);
    assert_error(client.call("slow c").await, "ERR Command not allowed inside a transaction");
    assert_eq!(client.call("DISCARD").await, Value::OK);
    assert_eq!(counts.started.load(Ordering::SeqCst), 0);
    assert_eq!(client.call("slow d").await, Value::bulk("d"));
}

#[tokio::test]
async fn nothing_is_called_before_authentication() {
    let (address, counts, gate) = serve(Limits::default(), Some("secret")).await;
    let mut client = Client::connect(address).await;
    for line in ["slow a", "PING", "HELLO 3", "COMMAND"] {
        assert_error(client.call(line).await, "NOAUTH");
    }
    for line in ["AUTH secre", "AUTH secrets", "AUTH secret x", "HELLO 3 AUTH me x", "AUTH "] {
        assert_error(client.call(line).await, "WRONGPASS");
    }
    assert_eq!(client.reply().await, None);
    assert_eq!(counts.started.load(Ordering::SeqCst), 0);

    let mut client = Client::connect(address).await;
    assert_eq!(client.call("AUTH secret").await, Value::OK);
    gate.replace(with_token(Some("newer"))).unwrap();
    assert_eq!(client.call("slow a").await, Value::bulk("a"));
    assert_error(Client::connect(address).await.call("AUTH secret").await, "WRONGPASS");
}

#[tokio::test]
async fn strangers_get_little_time_and_memory() {
    let limits = Limits { authenticate_within: Duration::from_secs(2), ..Limits::default() };
    let (address, ..) = serve(limits, Some("secret")).await;
    let mut known = Client::connect(address).await;
    assert_eq!(known.call("AUTH secret").await, Value::OK);
    let mut greedy = Client::connect(address).await;
    greedy.write("*2\r\n$4\r\nAUTH\r\n$100000\r\n").await;
    assert_error(greedy.reply().await, "ERR command is larger");
    assert_eq!(greedy.reply().await, None);
    assert_eq!(Client::connect(address).await.reply().await, None);
    assert_eq!(known.call("PING").await, Value::simple("PONG"));
}

#[tokio::test]
async fn a_crowd_of_strangers_cannot_lock_clients_out() {
    let limits =
        Limits { strangers: 4, clients: 1, authenticate_within: TIMEOUT * 2, ..Limits::default() };
    let (address, ..) = serve(limits, Some("secret")).await;
    let mut crowd = Vec::new();
    for _ in 0..20 {
        crowd.push(Client::connect(address).await);
    }
    let mut client = Client::connect(address).await;
    assert_eq!(client.call("AUTH secret").await, Value::OK);
    for stranger in &mut crowd[..17] {
        assert_eq!(stranger.reply().await, None);
    }
    assert_error(crowd[19].call("AUTH secret").await, "ERR max number of clients");
}

#[tokio::test]
async fn a_session_is_dropped_when_its_client_goes_even_with_a_reply_pending() {
    let (address, counts, _) = serve(Limits::default(), None).await;
    let mut client = Client::connect(address).await;
    client.write("never\r\n").await;
    until(&counts.started, 1).await;
    drop(client);
    until(&counts.dropped, 1).await;
}

#[tokio::test]
async fn a_close_is_seen_during_any_wait_and_behind_unread_commands() {
    let limits = Limits { shared_bytes: 700 << 10, pipeline_bytes: 700 << 10, ..Limits::default() };
    let (address, counts, _) = serve(limits, None).await;
    let waits = [
        // For the session, for memory for a command, and for memory for a reply.
        format!("stuck\r\n{}", "PING\r\n".repeat(5000)),
        "never\r\n".repeat(5000),
        format!("never\r\n{}", "table\r\n".repeat(3)),
    ];
    for wait in &waits {
        Client::connect(address).await.write(wait).await;
    }
    until(&counts.dropped, waits.len()).await;
}

/// The close stays in the client's kernel, behind the commands for which the server has no room.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_close_behind_a_full_socket_is_seen_within_seconds() {
    let (address, counts, _) = serve(Limits::default(), None).await;
    let mut client = Client::connect(address).await;
    client.write("stuck\r\n").await;
    let more = "PING\r\n".repeat(10_000);
    while timeout(Duration::from_secs(1), client.write(&more)).await.is_ok() {}
    drop(client);
    let seen = timeout(Duration::from_secs(12), until(&counts.dropped, 1)).await;
    assert!(seen.is_ok(), "a close is seen during every wait");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_live_client_on_this_machine_is_pushed_back_on_for_as_long_as_it_takes() {
    let limits = Limits { stall: Duration::from_secs(1), ..Limits::default() };
    let (address, counts, _) = serve(limits, None).await;
    let mut client = Client::connect(address).await;
    client.write("stuck\r\n").await;
    let more = "PING\r\n".repeat(10_000);
    while timeout(Duration::from_secs(9), client.write(&more)).await.is_ok() {}
    assert_eq!(counts.dropped.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn a_client_that_has_closed_only_its_own_side_is_served_for_as_long_as_replies_come() {
    let limits = Limits { command_bytes: 1 << 10, pipeline_bytes: 2 << 10, ..Limits::default() };
    let mut client = Client::connect(serve(limits, None).await.0).await;
    // Few of these can start at a time, and together they take 7 s.
    client.write("SLOW a\r\n".repeat(350)).await;
    client.0.shutdown().await.unwrap();
    for _ in 0..350 {
        assert_eq!(client.reply().await, Some(Value::bulk("a")));
    }
}

#[tokio::test]
async fn a_client_that_has_pipelined_quit_gets_its_replies_however_scarce_places_are() {
    let (address, counts, _) = serve(Limits { clients: 8, ..Limits::default() }, None).await;
    let mut clients = Vec::new();
    for _ in 0..8 {
        clients.push(Client::connect(address).await);
        clients.last_mut().unwrap().call("PING").await;
    }
    clients[0].write("LATE\r\nQUIT\r\n").await;
    assert_eq!(clients[0].reply().await, Some(Value::OK));
    assert_eq!(clients[0].reply().await, Some(Value::OK));
    assert_eq!(counts.started.load(Ordering::SeqCst), 1);
}

#[tokio::test]
async fn hogs_are_held_to_the_shared_budget_and_small_commands_go_on() {
    let limits = Limits { shared_bytes: 2 << 20, pipeline_bytes: 1 << 20, ..Limits::default() };
    let (address, counts, _) = serve(limits, None).await;
    for _ in 0..8 {
        let mut hog = Client::connect(address).await;
        let wire = command(&["never", &"x".repeat(100 << 10)]).repeat(40);
        tokio::spawn(async move {
            hog.write(wire).await;
            sleep(TIMEOUT).await;
        });
    }
    until(&counts.started, 14).await;
    let mut modest = Client::connect(address).await;
    for _ in 0..200 {
        assert_eq!(modest.call("PING").await, Value::simple("PONG"));
    }
    assert!(counts.started.load(Ordering::SeqCst) <= 20);
}

#[tokio::test]
async fn an_unfinished_large_command_gives_its_memory_back() {
    let stall = Duration::from_secs(1);
    let limits = Limits { shared_bytes: 700 << 10, stall, ..Limits::default() };
    let (address, ..) = serve(limits, None).await;
    let mut idlers = [Client::connect(address).await, Client::connect(address).await];
    for idler in &mut idlers {
        idler.write(format!("*2\r\n$4\r\nECHO\r\n$300000\r\n{}", "x".repeat(50_000))).await;
    }
    let large = "x".repeat(300_000);
    let echo = Client::connect(address).await.call(&format!("ECHO {large}")).await;
    assert!(echo == Value::bulk(large));
    assert_error(idlers[0].reply().await, "ERR command took too long");
}

#[tokio::test]
async fn a_browser_cannot_smuggle_commands() {
    let (address, counts, _) = serve(Limits::default(), None).await;
    let mut client = Client::connect(address).await;
    client.write("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nslow a\r\n").await;
    assert_error(client.reply().await, "ERR this port speaks RESP");
    assert_eq!(client.reply().await, None);
    assert_eq!(counts.started.load(Ordering::SeqCst), 0);
}

#[tokio::test]
async fn off_loopback_needs_a_token_or_saying_insecure() {
    let mut open = Listener::new(Limits::default(), Security::default());
    assert!(matches!(
        open.add_tcp(std::net::TcpListener::bind("0.0.0.0:0").unwrap()),
        Err(ListenError::Unprotected(_))
    ));

    let mut guarded = Listener::new(Limits::default(), with_token(Some("secret")));
    guarded.add_tcp(std::net::TcpListener::bind("0.0.0.0:0").unwrap()).unwrap();
    assert!(guarded.gate().replace(Security::default()).is_err());
    assert!(guarded.gate().replace(Security { insecure: true, ..Security::default() }).is_ok());
}

#[tokio::test]
async fn a_unix_socket_replaces_only_an_abandoned_one() {
    let dir = tempfile::tempdir().unwrap();
    let (path, file) = (dir.path().join("socket"), dir.path().join("file"));
    let listener = || Listener::new(Limits::default(), Security::default());
    drop(std::os::unix::net::UnixListener::bind(&path).unwrap());
    let mut first = listener();
    first.bind_unix(&path).unwrap();
    assert!(listener().bind_unix(&path).is_err());
    std::fs::write(&file, "precious").unwrap();
    assert!(listener().bind_unix(&file).is_err());
    drop(first);
    assert!(!path.exists() && file.exists());
}

#[tokio::test]
async fn large_replies_to_small_commands_do_not_pile_up() {
    let (address, counts, _) = serve(Limits::default(), None).await;
    let mut client = Client::connect(address).await;
    client.write(format!("never\r\n{}", "table\r\n".repeat(1000))).await;
    until(&counts.started, 2).await;
    sleep(Duration::from_millis(200)).await;
    assert!(counts.started.load(Ordering::SeqCst) <= 3, "{:?}", counts.started);
}
