//! A crowd of conversations, most of whose sockets are on other threads.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::task::{Context, Waker};
use std::thread::ThreadId;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};
use viewsync_resp::{Conversation, Flow, Limits, Listener, Security};

const TIMEOUT: Duration = Duration::from_secs(60);
const CROWD: usize = 200;
const READ_BYTES: usize = 5000;
/// After this byte it reads no more, and has its socket measured whenever it is woken.
const STOP: u8 = 0xff;

/// Sends back what it gets, and must only ever be called on the listener's thread.
struct Echo {
    home: ThreadId,
    held: BytesMut,
    has_ended: bool,
    has_stopped: bool,
    must_measure: bool,
    waker: Option<Waker>,
    measures: mpsc::UnboundedSender<(usize, Waker)>,
    _alive: Arc<()>,
}

impl Conversation for Echo {
    fn receive(&mut self, input: &[u8], _: bool) {
        assert!(input.len() <= READ_BYTES && self.held.is_empty() && !self.has_stopped);
        self.held.extend_from_slice(input);
        self.has_stopped = input.contains(&STOP);
    }

    fn read_bytes(&self) -> usize {
        READ_BYTES
    }

    fn note_unread(&mut self, bytes: usize, _: bool) {
        let _ = self.measures.send((bytes + self.held.len(), self.waker.clone().unwrap()));
    }

    fn may_be_dropped(&self) -> bool {
        false
    }

    fn note_giving_up(&mut self, _: &AtomicUsize) {}

    fn end_input(&mut self) {
        self.has_ended = true;
    }

    fn poll_flow(&mut self, cx: &mut Context<'_>, _: usize, output: &mut Bytes) -> Flow {
        assert_eq!(std::thread::current().id(), self.home);
        self.waker = Some(cx.waker().clone());
        if self.has_stopped {
            self.must_measure = !self.must_measure;
            return if self.must_measure { Flow::Measure } else { Flow::Wait };
        } else if output.is_empty() {
            *output = self.held.split().freeze();
        }
        match self.held.is_empty() {
            false => Flow::Wait,
            true if self.has_ended => Flow::Finish,
            true => Flow::Read,
        }
    }
}

struct Server {
    address: SocketAddr,
    task: JoinHandle<()>,
    alive: Arc<()>,
    measures: mpsc::UnboundedReceiver<(usize, Waker)>,
}

impl Server {
    fn start() -> Server {
        let mut listener = Listener::new(Limits::default(), Security::default());
        let address =
            listener.add_tcp(std::net::TcpListener::bind("127.0.0.1:0").unwrap()).unwrap();
        let (home, alive) = (std::thread::current().id(), Arc::new(()));
        let ((sender, measures), weak) = (mpsc::unbounded_channel(), Arc::downgrade(&alive));
        let task = tokio::spawn(listener.converse(&[], move |_| Echo {
            home,
            held: BytesMut::new(),
            has_ended: false,
            has_stopped: false,
            must_measure: false,
            waker: None,
            measures: sender.clone(),
            _alive: weak.upgrade().unwrap(),
        }));
        Server { address, task, alive, measures }
    }

    async fn crowd(&self) -> Vec<TcpStream> {
        let mut crowd = Vec::new();
        for _ in 0..CROWD {
            crowd.push(TcpStream::connect(self.address).await.unwrap());
        }
        self.until_open(CROWD).await;
        crowd
    }

    async fn until_open(&self, conversations: usize) {
        let counted = async {
            while Arc::strong_count(&self.alive) != 1 + conversations {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(TIMEOUT, counted).await.unwrap();
    }
}

#[tokio::test]
async fn every_byte_comes_back_in_order_before_the_end() {
    let (server, mut clients) = (Server::start(), JoinSet::new());
    for (number, mut socket) in server.crowd().await.into_iter().enumerate() {
        clients.spawn(async move {
            let sent =
                Vec::from_iter((0..number.pow(3) / 20).map(|at| ((at + number) % 251) as u8));
            let ((mut input, mut output), mut heard) = (socket.split(), Vec::new());
            let write = async { output.write_all(&sent).await.and(output.shutdown().await) };
            tokio::try_join!(write, input.read_to_end(&mut heard)).unwrap();
            assert!(heard == sent, "client {number} heard {} bytes of {}", heard.len(), sent.len());
        });
    }
    timeout(TIMEOUT, clients.join_all()).await.unwrap();
    server.until_open(0).await;
}

#[tokio::test]
async fn what_a_front_has_read_ahead_counts_as_unread() {
    let mut server = Server::start();
    let mut last = server.crowd().await.pop().unwrap();
    last.write_all(&[STOP; 4 * READ_BYTES]).await.unwrap();
    let measured = async {
        while let (bytes, waker) = server.measures.recv().await.unwrap()
            && bytes != 4 * READ_BYTES
        {
            waker.wake();
        }
    };
    timeout(TIMEOUT, measured).await.unwrap();
}

#[tokio::test]
async fn dropping_the_listener_ends_every_connection() {
    let server = Server::start();
    let crowd = server.crowd().await;
    server.task.abort();
    for mut socket in crowd {
        assert_eq!(timeout(TIMEOUT, socket.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
    server.until_open(0).await;
    assert!(TcpStream::connect(server.address).await.is_err());
}
