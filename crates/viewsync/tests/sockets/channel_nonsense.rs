//! Seeded random direct messages from a peer, into a server's channels and its open requests.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use viewsync::{MAX_MESSAGE_BYTES, Name};
use viewsync_proto::Envelope;

use crate::bad_input::{VERSION, frame, hello};
use crate::harness::*;

/// The first byte of a direct message.
const DIRECT: u8 = 1;
const PONG: [u8; 4] = [0x82, 1, 0x81, 0];

fn direct(envelope: Envelope, payload: &[u8]) -> Vec<u8> {
    let head = postcard::to_stdvec(&(DIRECT, envelope)).unwrap();
    frame(&[&head, &[0; 9][..], &(payload.len() as u32).to_le_bytes(), payload].concat())
}

/// Its number is mostly that of a request which has just been made.
fn absurd_direct(dice: &mut fastrand::Rng, asked: u64) -> Vec<u8> {
    let number = [asked.wrapping_sub(dice.u64(..4)), asked + 1, 0, u64::MAX][dice.usize(..4)];
    let channel = Envelope::channel(dice.choice(["echo", "echo", "unread", "unopened"]).unwrap());
    let envelopes = [
        Envelope::OneWay(channel),
        Envelope::Request(channel, number),
        Envelope::Reply(number),
        Envelope::Declined(number),
        Envelope::Dropped(number),
        Envelope::Deferred(number),
    ];
    let bytes = match dice.u8(..50) {
        0 => MAX_MESSAGE_BYTES + dice.usize(..2),
        _ => dice.usize(..3),
    };
    direct(dice.choice(envelopes).unwrap(), &vec![0; bytes])
}

/// Passes on the number of each request that the server makes.
async fn listen(mut from_server: OwnedReadHalf, numbers: mpsc::UnboundedSender<u64>) -> Option<()> {
    loop {
        let mut body = vec![0; from_server.read_u32_le().await.ok()? as usize];
        from_server.read_exact(&mut body).await.ok()?;
        if let Ok((DIRECT, Envelope::Request(_, number))) = postcard::from_bytes(&body) {
            numbers.send(number).ok()?;
        }
    }
}

#[tokio::test]
async fn no_run_of_absurd_direct_messages_stops_a_server_or_its_channels() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let a = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let ((channel, mut inbox), _unread) = (a.channel("echo"), a.channel("unread"));
    let (from_a, mut to_a) = TcpStream::connect(a.local_addr()).await.unwrap().into_split();
    let ((seen, mut numbers), b) = (mpsc::unbounded_channel(), "b".parse::<Name>().unwrap());
    tokio::spawn(listen(from_a, seen));
    to_a.write_all(&hello(VERSION, "b")).await.unwrap();
    to_a.as_ref().set_nodelay(true).unwrap();

    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, mut asked, mut replies) = (setting("NONSENSE_FROM", 0), 0, 0);
    let mut asks = JoinSet::new();
    for seed in first..first + setting("NONSENSE_SEEDS", 2000) {
        let mut dice = fastrand::Rng::with_seed(seed);
        asked = std::iter::from_fn(|| numbers.try_recv().ok()).last().unwrap_or(asked);
        let mut frames = Vec::from_iter((0..8).map(|_| absurd_direct(&mut dice, asked)));
        frames.extend([frame(&PONG), direct(Envelope::OneWay(Envelope::channel("echo")), b"last")]);
        soon(to_a.write_all(&frames.concat())).await.unwrap();
        while let Some(request) = soon(inbox.next()).await.filter(|it| it.payload != "last") {
            let payload = request.payload.clone();
            request.reply(payload);
        }
        assert!(!a.has_stopped(), "seed {seed}");

        let ended = std::iter::from_fn(|| asks.try_join_next());
        replies += ended.filter(|it| matches!(it, Ok(Ok(_)))).count();
        if asks.len() > 100 {
            asks = JoinSet::new();
        }
        let (channel, b) = (channel.clone(), b.clone());
        asks.spawn(async move { channel.ask(&b, "?").await });
    }
    assert!(replies > 0, "no forged reply met a request, so little was tested");
}
