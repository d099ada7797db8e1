//! A connection's socket, beneath any TLS: what a stranger may send on it, and whether the client has gone.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, Ready};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{Instant, sleep};

use crate::far_end::FarEnd;
use crate::limits::{STRANGER_BYTES, STRANGER_BYTES_PER_TURN};

/// How often a socket whose input is not being read is asked whether the client has closed it.
const HANG_UP_CHECK: Duration = Duration::from_millis(250);
/// How often a socket that is neither read nor written is asked about its far end.
const FAR_END_CHECK: Duration = Duration::from_secs(1);
/// The kernel counts an age in whole ticks, of at most this length, so a new connection can seem one tick old.
const KERNEL_TICK: Duration = Duration::from_millis(10);
/// TLS records with nothing in them, or input that is being thrown away, could otherwise make a turn endless.
const READS_PER_TURN: usize = 128;
/// A full socket holds at least this much.
const FULL_BYTES: usize = 32 << 10;

pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Socket for T {}

/// A socket that can be asked about its input without reading it.
pub(crate) trait RawSocket: Socket {
    /// Ready if there may be input, or the end of it.
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()>;

    /// Whether the end of the input has arrived, however much is unread before it.
    fn has_hung_up(&self) -> bool;

    /// How much input is waiting.
    fn unread_bytes(&self) -> usize {
        0
    }

    /// Whether the end of the input is waiting to get in. Only TCP holds it back.
    fn far_end(&self) -> FarEnd {
        FarEnd::Open
    }

    /// Whether so much is unread that it may be held back.
    fn may_be_full(&self) -> bool {
        false
    }

    /// How long ago the kernel took the connection, and whether its client has closed it since. The age holds until anything
    /// is written. Only TCP can tell.
    fn wait_in_kernel(&self) -> io::Result<(Duration, bool)> {
        Ok((Duration::ZERO, false))
    }
}

impl RawSocket for TcpStream {
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.poll_read_ready(cx).map(drop)
    }

    fn has_hung_up(&self) -> bool {
        is_read_closed(self.ready(Interest::READABLE))
    }

    fn unread_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(self).unwrap_or(0) as usize
    }

    fn far_end(&self) -> FarEnd {
        let ends = self.peer_addr().ok().zip(self.local_addr().ok());
        ends.map_or(FarEnd::Closed, |(client, server)| FarEnd::of(client, server))
    }

    fn may_be_full(&self) -> bool {
        let unread = SockRef::from(self).peek(&mut [MaybeUninit::uninit(); FULL_BYTES]);
        unread.is_ok_and(|bytes| bytes == FULL_BYTES)
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    fn wait_in_kernel(&self) -> io::Result<(Duration, bool)> {
        const ESTABLISHED: u8 = 1;
        let socket = std::os::fd::AsRawFd::as_raw_fd(self);
        let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
        let mut size = size_of_val(&info) as libc::socklen_t;
        // SAFETY: the socket is open while it is borrowed, the kernel writes at most `size` bytes, and any bytes are
        // a `tcp_info`.
        let (status, info) = unsafe {
            let to = info.as_mut_ptr().cast();
            (
                libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut size),
                info.assume_init(),
            )
        };
        match status {
            0 => {
                let age = Duration::from_millis(info.tcpi_last_data_sent.into());
                Ok((age.saturating_sub(KERNEL_TICK), info.tcpi_state != ESTABLISHED))
            }
            _ => Err(io::Error::last_os_error()),
        }
    }
}

impl RawSocket for UnixStream {
    fn poll_input(&self, cx: &mut Context<'_>) -> Poll<()> {
        self.poll_read_ready(cx).map(drop)
    }

    fn has_hung_up(&self) -> bool {
        is_read_closed(self.ready(Interest::READABLE))
    }

    fn unread_bytes(&self) -> usize {
        rustix::io::ioctl_fionread(self).unwrap_or(0) as usize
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
    reads_this_turn: Option<usize>,
    written_bytes: u64,
    /// Whether it has been read or written since [`Line::hung_up`] last looked.
    has_moved: bool,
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
        Line(Mutex::new(State {
            socket,
            ration,
            reads_this_turn: None,
            written_bytes: 0,
            has_moved: false,
        }))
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

    pub fn has_hung_up(&self) -> bool {
        self.state().socket.has_hung_up()
    }

    /// The same, but asks the kernel. After a pause, the runtime may have yet to hear.
    pub fn has_hung_up_by_now(&self) -> bool {
        let socket = &self.state().socket;
        socket.has_hung_up() || socket.wait_in_kernel().is_ok_and(|(_, is_closed)| is_closed)
    }

    pub fn unread_bytes(&self) -> usize {
        self.state().socket.unread_bytes()
    }

    pub fn written_bytes(&self) -> u64 {
        self.state().written_bytes
    }

    /// For a task that the runtime does not limit. Call it at the start of each of its turns.
    pub fn limit_reads(&self) {
        self.state().reads_this_turn = Some(READS_PER_TURN);
    }

    pub fn admit(&self) {
        self.state().ration = None;
    }

    pub fn is_admitted(&self) -> bool {
        self.state().ration.is_none()
    }

    /// Completes once the client has closed its side, even if nothing is reading. An idle connection
    /// sets no timer.
    ///
    /// A dead client that is out of sight behind a full socket looks just like one that is being
    /// pushed back on. So this fails once such a connection has not moved for all of `stall`, if there is one.
    pub async fn hung_up(&self, stall: impl Fn() -> Option<Duration>) -> io::Result<()> {
        let mut moved_at = Instant::now();
        while !self.state().socket.has_hung_up() {
            poll_fn(|cx| self.state().socket.poll_input(cx)).await;
            let is_still = moved_at.elapsed() >= FAR_END_CHECK && !self.state().has_moved;
            sleep(if is_still { FAR_END_CHECK } else { HANG_UP_CHECK }).await;
            let mut state = self.state();
            if std::mem::take(&mut state.has_moved) {
                moved_at = Instant::now();
            } else if is_still && state.socket.may_be_full() {
                match state.socket.far_end() {
                    FarEnd::Closed => break,
                    FarEnd::Hidden if stall().is_some_and(|it| moved_at.elapsed() >= it) => {
                        return Err(io::Error::other("its socket is full, and nothing moves"));
                    }
                    FarEnd::Hidden | FarEnd::Open => {}
                }
            }
        }
        Ok(())
    }

    /// Completes once nothing has been written for a whole `timeout`.
    pub async fn fallen_silent(&self, timeout: impl Fn() -> Duration) {
        let mut before = None;
        while before.replace(self.written_bytes()) != Some(self.written_bytes()) {
            sleep(timeout()).await;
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
        let State { socket, ration, reads_this_turn, has_moved, .. } = &mut *self.state();
        match reads_this_turn {
            Some(0) => {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            Some(left) => *left -= 1,
            None => {}
        }
        let read = match ration {
            Some(ration) => ration.poll_read(Pin::new(socket), cx, buffer),
            None => Pin::new(socket).poll_read(cx, buffer),
        };
        *has_moved |= read.is_ready();
        read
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
        if let Poll::Ready(Ok(bytes)) = written {
            state.written_bytes += bytes as u64;
        }
        state.has_moved |= written.is_ready();
        written
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.state().socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::time::timeout;

    use super::*;

    const STALL: Duration = Duration::from_secs(30);

    /// A socket with unread input, whose client is at such a far end.
    struct Unread {
        far_end: FarEnd,
        is_full: bool,
    }

    impl RawSocket for Unread {
        fn poll_input(&self, _: &mut Context<'_>) -> Poll<()> {
            Poll::Ready(())
        }

        fn has_hung_up(&self) -> bool {
            false
        }

        fn far_end(&self) -> FarEnd {
            self.far_end
        }

        fn may_be_full(&self) -> bool {
            self.is_full
        }
    }

    impl AsyncRead for Unread {
        fn poll_read(
            self: Pin<&mut Self>,
            _: &mut Context<'_>,
            _: &mut ReadBuf<'_>,
        ) -> Poll<io::Result<()>> {
            Poll::Pending
        }
    }

    impl AsyncWrite for Unread {
        fn poll_write(
            self: Pin<&mut Self>,
            _: &mut Context<'_>,
            bytes: &[u8],
        ) -> Poll<io::Result<usize>> {
            Poll::Ready(Ok(bytes.len()))
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }
    }

    /// After how many seconds the client is given up, if it gets so many replies, 20 s apart.
    async fn given_up_after(far_end: FarEnd, is_full: bool, replies: usize) -> Option<u64> {
        let (line, began) = (Line::new(Box::new(Unread { far_end, is_full })), Instant::now());
        let reply = async {
            for _ in 0..replies {
                sleep(Duration::from_secs(20)).await;
                (&line).write_all(b"+OK\r\n").await.unwrap();
            }
        };
        let (ended, ()) = tokio::join!(timeout(100 * STALL, line.hung_up(|| Some(STALL))), reply);
        ended.ok().map(|_| began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_client_out_of_sight_is_given_up_for_a_full_socket_on_which_nothing_moves() {
        assert_eq!(given_up_after(FarEnd::Hidden, true, 0).await, Some(30));
        assert_eq!(given_up_after(FarEnd::Hidden, true, 5).await, Some(130));
        assert_eq!(given_up_after(FarEnd::Hidden, false, 0).await, None);
        assert_eq!(given_up_after(FarEnd::Open, true, 0).await, None);
    }
}
