//! Which backlogs are refused, and which are only served late.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use viewsync_resp::{
    Command, CommandSpec, Limits, Listener, Operator, Reply, Security, Session, Value,
    encode_command,
};

/// With [`SLOW_MS`], that is 320 commands a second.
const AT_ONCE: usize = 16;
const SLOW_MS: u64 = 50;

type Started = Arc<Mutex<Vec<Bytes>>>;

struct Worker(Arc<Semaphore>, Started);

impl Session for Worker {
    const COMMANDS: &[CommandSpec] = &[
        CommandSpec::new("work", 3, "ms name", "Answers the name after a while").refusable(),
        CommandSpec::new("must", 3, "ms name", "The same, but is never refused"),
    ];

    async fn call(&mut self, Command { mut args, .. }: Command) -> Reply {
        let place = self.0.clone().acquire_owned().await;
        let (name, ms) = (args.remove(1), str::from_utf8(&args[0]).unwrap().parse().unwrap());
        self.1.lock().unwrap().push(name.clone());
        let done = Instant::now() + Duration::from_millis(ms);
        Reply::later(async move {
            if ms > 0 {
                sleep_until(done).await;
            }
            drop(place);
            Value::Bulk(name)
        })
    }
}

struct Replies(OwnedReadHalf, BytesMut);

impl Replies {
    /// Whether the command of this number was served. If not, it must have been refused.
    async fn is_served(&mut self, number: usize) -> bool {
        loop {
            match Value::parse(&mut self.1, 1 << 20).unwrap() {
                Some(reply) if reply == Value::bulk(name(number)) => return true,
                Some(Value::Error(text)) if text.starts_with("BUSY") => return false,
                Some(other) => panic!("command {number} got {other:?}"),
                None => {}
            }
            let read = timeout(Duration::from_secs(30), self.0.read_buf(&mut self.1));
            assert!(read.await.unwrap().unwrap() > 0);
        }
    }
}

async fn connect() -> (OwnedWriteHalf, Replies, Started) {
    let security = Security { operator: Operator::AnyClient, ..Security::default() };
    let mut listener = Listener::new(Limits::default(), security);
    let address = listener.bind_tcp("127.0.0.1:0").await.unwrap();
    let started = Started::default();
    let shared = started.clone();
    tokio::spawn(listener.serve(move || Worker(Semaphore::new(AT_ONCE).into(), shared.clone())));
    let (input, output) = TcpStream::connect(address).await.unwrap().into_split();
    (output, Replies(input, BytesMut::new()), started)
}

fn name(number: usize) -> String {
    format!("{number:020}")
}

/// From each command's verb, milliseconds and number.
fn wire(commands: impl IntoIterator<Item = (&'static str, u64, usize)>) -> BytesMut {
    let mut wire = BytesMut::new();
    for (verb, ms, number) in commands {
        encode_command(&[verb, &ms.to_string(), &name(number)], &mut wire);
    }
    wire
}

/// Served in order, nothing sent after the first tenth of a second would be answered within one.
#[tokio::test]
async fn a_storm_gets_timely_answers_and_what_is_refused_never_starts() {
    const EACH_TICK: usize = 100;
    const ALL: usize = 400 * EACH_TICK;
    let (mut output, mut replies, started) = connect().await;
    let began = Instant::now();
    let due = move |number| began + Duration::from_millis(20) * (number / EACH_TICK) as u32;
    let verb = |number| if number % 1000 == 0 { "MUST" } else { "WORK" };
    let _sender = tokio::spawn(async move {
        for first in (0..ALL).step_by(EACH_TICK) {
            sleep_until(due(first)).await;
            let commands = (first..first + EACH_TICK).map(|number| (verb(number), SLOW_MS, number));
            output.write_all(&wire(commands)).await.unwrap();
        }
        output
    });
    let (mut served, mut timely) = (Vec::new(), 0);
    for number in 0..ALL {
        if replies.is_served(number).await {
            served.push(Bytes::from(name(number)));
            timely += usize::from(number >= ALL / 2 && due(number).elapsed().as_secs() < 1);
        } else {
            assert_eq!(verb(number), "WORK");
        }
        assert!(began.elapsed().as_secs() < 20, "still at command {number}");
    }
    assert!(timely > 600, "{timely} timely answers in the last four seconds, of at most 1,280");
    assert!(served == *started.lock().unwrap());
}

#[tokio::test]
async fn a_bulk_load_is_not_refused_for_stalls() {
    const ALL: usize = 60_000;
    let (mut output, mut replies, _) = connect().await;
    let stall_ms = |number| match number {
        1000 => 3000,
        _ if number % 10_000 == 0 => 600,
        _ => 0,
    };
    let load = wire((0..ALL).map(|number| ("WORK", stall_ms(number), number)));
    let _sender = tokio::spawn(async move { output.write_all(&load).await.map(|()| output) });
    for number in 0..ALL {
        assert!(replies.is_served(number).await, "{number}");
    }
}

#[tokio::test]
async fn a_slow_bulk_load_is_refused_unless_it_is_the_operators() {
    const ALL: usize = 2000;
    let all_served = async |user: &str| {
        let (mut output, mut replies, _) = connect().await;
        output.write_all(format!("AUTH {user} token\r\n").as_bytes()).await.unwrap();
        replies.0.read_exact(&mut [0; b"+OK\r\n".len()]).await.unwrap();
        let load = wire((0..ALL).map(|number| ("WORK", SLOW_MS, number)));
        let _sender = tokio::spawn(async move { output.write_all(&load).await.map(|()| output) });
        let mut all = true;
        for number in 0..ALL {
            all &= replies.is_served(number).await;
        }
        all
    };
    assert_eq!(tokio::join!(all_served("default"), all_served("operator")), (false, true));
}

#[tokio::test]
async fn a_client_with_less_than_a_buffer_unanswered_is_never_refused() {
    const ALL: usize = 200;
    let (mut output, mut replies, _) = connect().await;
    output.write_all(&wire((0..ALL).map(|number| ("WORK", 300, number)))).await.unwrap();
    for number in 0..ALL {
        assert!(replies.is_served(number).await, "{number}");
    }
}

#[tokio::test]
async fn a_client_that_is_slow_to_read_is_not_refused() {
    const ALL: usize = 600_000;
    let (mut output, mut replies, _) = connect().await;
    let load = wire((0..ALL).map(|number| ("WORK", 0, number)));
    let _sender = tokio::spawn(async move { output.write_all(&load).await.map(|()| output) });
    sleep(Duration::from_secs(4)).await;
    for number in 0..ALL {
        assert!(replies.is_served(number).await, "{number}");
    }
}
