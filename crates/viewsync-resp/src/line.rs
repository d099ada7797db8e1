//! A connection's socket, beneath any TLS: what a stranger may send on it, and whether the client has gone.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::sleep;

use crate::limits::{STRANGER_BYTES, STRANGER_BYTES_PER_TURN};

/// How often a socket whose input is not being read is asked whether the client has closed it.
const HANG_UP_CHECK: Duration = Duration::from_millis(250);

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// A socket that can be asked about its input without reading it.
pub(crate) trait RawSocket: Socket {
    /// Ready if there may be input, or the end of it.
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()>;

    /// Whether the end of the input has arrived, however much is unread before it.
    fn has_hung_up(&self) -> bool;
}

impl RawSocket for TcpStream {
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.poll_read_ready(cx).map(drop)
    }

    fn has_hung_up(&self) -> bool {
        is_read_closed(self.ready(Interest::READABLE))
    }
}

impl RawSocket for UnixStream {
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.poll_read_ready(cx).map(drop)
    }

    fn has_hung_up(&self) -> bool {
        is_read_closed(self.ready(Interest::READABLE))
    }
}

fn is_read_closed(readiness: impl Future<Output = io::Result<Ready>>) -> bool {
    let now = pin!(readiness).poll(&mut Context::from_waker(Waker::noop()));
    matches!(now, Poll::Ready(Ok(ready)) if ready.is_read_closed())
}

/// Shared by the parts of one task, which read and write through a reference to it.
pub(crate) struct Line(Mutex<State>);

struct State {
    socket: Box<dyn RawSocket>,
    /// `None` once the client has been admitted.
    ration: Option<Ration>,
    has_written: bool,
}

/// What a stranger may still send. It is counted here since blank lines, and TLS records with little
/// or nothing in them, cost time without ever adding up to a command.
struct Ration {
    bytes: usize,
    bytes_this_turn: usize,
}

impl Line {
    pub fn new(socket: Box<dyn RawSocket>) -> Line {
        let ration = Some(Ration { bytes: STRANGER_BYTES, bytes_this_turn: 0 });
        Line(Mutex::new(State { socket, ration, has_written: false }))
    }

    /// A stranger is read from only while its task polls this, which it does at the start of each turn.
    pub async fn hand_out_rations(&self) -> Infallible {
        poll_fn(|_| {
            if let Some(ration) = &mut self.state().ration {
                ration.bytes_this_turn = STRANGER_BYTES_PER_TURN;
            }
            Poll::Pending
        })
        .await
    }

    pub fn admit(&self) {
        self.state().ration = None;
    }

    pub fn is_admitted(&self) -> bool {
        self.state().ration.is_none()
    }

    /// Completes once the client has closed its side, even if nothing is reading. An idle connection
    /// sets no timer.
    pub async fn hung_up(&self) {
        while !self.state().socket.has_hung_up() {
            poll_fn(|cx| self.state().socket.poll_input(cx)).await;
            sleep(HANG_UP_CHECK).await;
        }
    }

    /// Completes once nothing has been written for a whole `patience`.
    pub async fn fallen_silent(&self, patience: impl Fn() -> Duration) {
        self.state().has_written = true;
        while std::mem::take(&mut self.state().has_written) {
            sleep(patience()).await;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

impl Ration {
    fn poll_read(
        &mut self,
        socket: Pin<&mut impl AsyncRead>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.bytes == 0 {
            return Poll::Ready(Err(io::Error::other("it has sent too much without a token")));
        }
        if self.bytes_this_turn == 0 {
            // Unlike a plain wake, this lets the runtime look at its sockets and timers first.
            let _ = pin!(tokio::task::yield_now()).poll(cx);
            return Poll::Pending;
        }
        let most = buffer.remaining().min(self.bytes_this_turn).min(self.bytes);
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(most));
        ready!(socket.poll_read(cx, &mut part))?;
        let bytes = part.filled().len();
        buffer.advance(bytes);
        self.bytes -= bytes;
        self.bytes_this_turn -= bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for &Line {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let State { socket, ration, .. } = &mut *self.state();
        match ration {
            Some(ration) => ration.poll_read(Pin::new(socket), cx, buffer),
            None => Pin::new(socket).poll_read(cx, buffer),
        }
    }
}

impl AsyncWrite for &Line {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state();
        let written = match slices {
            [only] => Pin::new(&mut state.socket).poll_write(cx, only),
            _ => Pin::new(&mut state.socket).poll_write_vectored(cx, slices),
        };
        state.has_written |= written.is_ready();
        written
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().socket).poll_shutdown(cx)
    }
}
