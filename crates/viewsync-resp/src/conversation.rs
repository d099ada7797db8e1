//! A connection whose bytes the caller handles itself, a whole read at a time.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncWriteExt, ReadBuf};

use crate::admission::{Admission, LINGER};
use crate::line::{Line, Socket};
use crate::scheduler::{Task, wake_after_others};

/// The most that one connection is read of before every other task has had a turn.
const READ_BYTES: usize = 64 << 10;
/// A client with less than this under way is modest. Want of memory never makes a read shorter, since a full read
/// says that its client is behind.
pub const MODEST_BYTES: usize = 16 << 10;
/// The most that is written to one connection before every other task has had a turn. One message can give every client a megabyte at once.
const WRITE_BYTES: usize = 32 << 10;
/// A first turn is shorter still while many wait for their next.
const CROWDED_WRITE_BYTES: usize = 1 << 10;
/// Those that had more to write share this in their next turns, so that a few are not held back.
const ROUND_BYTES: usize = 64 << 20;
/// Only about so many of them have a turn before the runtime's other tasks have another.
const WRITERS_AT_ONCE: usize = 128;
/// A client that closes its side sooner than this after a request is only saying that it has no more.
pub(crate) const LEAST_PATIENCE: Duration = Duration::from_millis(10);

/// The caller's side of one connection. It is dropped when the connection ends.
///
/// Unlike a [`Session`](crate::Session), it parses its own commands and bounds its own memory.
pub trait Conversation: Send + 'static {
    /// Takes one read. `is_behind` says that more may be waiting in the socket. If none was, an empty read follows.
    fn receive(&mut self, input: &[u8], is_behind: bool);

    /// The most that the next read may bring, just after [`Flow::Read`]. It is at least 1.
    fn read_bytes(&self) -> usize;

    /// What follows [`Flow::Measure`]: how much is waiting in the socket, and whether the client has closed its side.
    fn note_unread(&mut self, bytes: usize, has_hung_up: bool);

    /// Whether to close the connection unread, if its client has hung up while the server was too busy to look.
    fn may_be_dropped(&self) -> bool;

    /// Its client has hung up while it waited. Count it, unless it waited for something that has answered nobody since
    /// it asked. Fewer clients would not help then.
    fn note_giving_up(&mut self, count: &AtomicUsize);

    /// The client has closed its side, and may still want its replies.
    fn end_input(&mut self);

    /// Says what to do next. `written` bytes have gone out since the last call. If `output` is empty, it is given
    /// the next bytes to write. The task must be woken when there are more, or when the answer would change.
    fn poll_flow(&mut self, cx: &mut Context<'_>, written: usize, output: &mut Bytes) -> Flow;
}

/// What a [`Conversation`] wants of its socket, besides writing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Flow {
    /// It has room for more input.
    Read,
    /// It has none.
    Wait,
    /// It wants to be [told](Conversation::note_unread) what is in the socket, and then asked again.
    Measure,
    /// It has handed over all of its output. Close once that is written. Until then it is given input, to throw away.
    Finish,
    /// Close at once.
    Abort,
}

struct Pump<'a, S, C> {
    socket: S,
    line: &'a Line,
    task: &'a Task,
    conversation: C,
    output: Bytes,
    written: usize,
    has_input: bool,
    /// The last read filled the buffer.
    is_behind: bool,
    /// When it was read, if nothing has been written since.
    asked_at: Option<Instant>,
    /// Its weak references count the connections whose last turn was too short for their output.
    writers: Arc<()>,
    place_among_writers: Option<Weak<()>>,
    /// How often it has yet to give way. One with more to read does so too, or a publisher would outrun its subscribers.
    turns_to_skip: usize,
}

enum Event {
    InputEnded,
    Finished,
}

pub(crate) async fn run(
    socket: impl Socket,
    conversation: impl Conversation,
    line: &Line,
    task: &Task,
    admission: &Admission,
) -> io::Result<()> {
    let mut pump = Pump::new(socket, line, task, conversation, admission.writers.clone());
    let first = poll_fn(|cx| pump.poll(cx)).await;
    let has_waited = pump.asked_at.is_some_and(|at| at.elapsed() >= LEAST_PATIENCE);
    match task.is_late() {
        _ if !line.is_admitted() => {}
        true if has_waited || first.is_err() => _ = admission.given_up.fetch_add(1, Relaxed),
        false if has_waited => pump.conversation.note_giving_up(&admission.given_up),
        _ => {}
    }
    let first = first?;
    let rest = async {
        if let Event::InputEnded = first {
            poll_fn(|cx| pump.poll(cx)).await?;
        }
        close(pump.socket).await
    };
    // One that has not hung up may be writing the end of a pipeline, and a reset would cost it its replies.
    let linger = || if line.has_hung_up() { admission.linger() } else { LINGER };
    tokio::select! {
        biased;
        ended = rest => ended,
        () = line.fallen_silent(linger) => Err(io::ErrorKind::TimedOut.into()),
    }
}

/// Closing with unread input resets the connection, which can cost the client the error that says why.
pub(crate) async fn close(mut socket: impl Socket) -> io::Result<()> {
    socket.shutdown().await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}

impl<'a, S: Socket, C: Conversation> Pump<'a, S, C> {
    fn new(socket: S, line: &'a Line, task: &'a Task, conversation: C, writers: Arc<()>) -> Self {
        Pump {
            socket,
            line,
            task,
            conversation,
            output: Bytes::new(),
            written: 0,
            has_input: true,
            is_behind: false,
            asked_at: None,
            writers,
            place_among_writers: None,
            turns_to_skip: 0,
        }
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Event>> {
        if self.turns_to_skip > 0 {
            self.turns_to_skip -= 1;
            wake_after_others(cx);
            return Poll::Pending;
        }
        // A client that has closed only its own side looks the same, so this is done only under overload.
        if self.has_input
            && self.task.is_late()
            && self.line.has_hung_up()
            && self.conversation.may_be_dropped()
        {
            return Poll::Ready(Err(io::Error::other("it hung up while it waited")));
        }
        let (mut has_read, writers) = (false, Arc::weak_count(&self.writers));
        let mut room = match self.place_among_writers.take() {
            Some(_) => WRITE_BYTES.max(ROUND_BYTES / writers),
            None if writers < WRITERS_AT_ONCE => WRITE_BYTES,
            None => CROWDED_WRITE_BYTES,
        };
        loop {
            let written = std::mem::take(&mut self.written);
            let flow = self.conversation.poll_flow(cx, written, &mut self.output);
            if flow == Flow::Abort {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            } else if flow == Flow::Measure {
                self.conversation
                    .note_unread(self.line.unread_bytes(), self.line.has_hung_up_by_now());
                continue;
            }
            let is_all_out = self.poll_write(cx, room)?.is_ready();
            room -= self.written;
            match flow {
                _ if self.written > 0 => {}
                Flow::Finish if is_all_out => return Poll::Ready(Ok(Event::Finished)),
                Flow::Read | Flow::Finish if self.has_input && !has_read => {
                    ready!(self.poll_read(cx));
                    if !self.has_input {
                        return Poll::Ready(Ok(Event::InputEnded));
                    }
                    has_read = true;
                }
                _ => return Poll::Pending,
            }
        }
    }

    fn give_way(&mut self, cx: &mut Context<'_>) {
        self.turns_to_skip = Arc::weak_count(&self.writers) / WRITERS_AT_ONCE;
        wake_after_others(cx);
    }

    fn poll_write(&mut self, cx: &mut Context<'_>, room: usize) -> Poll<io::Result<()>> {
        let socket = Pin::new(&mut self.socket);
        if self.output.is_empty() {
            return socket.poll_flush(cx);
        } else if room == 0 {
            self.place_among_writers = Some(Arc::downgrade(&self.writers));
            self.give_way(cx);
            return Poll::Pending;
        }
        let part = &self.output[..self.output.len().min(room)];
        self.written = ready!(socket.poll_write(cx, part))?;
        self.output.advance(self.written);
        self.asked_at = None;
        if self.output.is_empty() {
            self.output = Bytes::new();
        }
        Poll::Ready(if self.written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(()) })
    }

    /// Reads until the socket is empty or the buffer full, and sees that the task is woken for the rest.
    fn poll_read(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let mut room = [const { MaybeUninit::uninit() }; READ_BYTES];
        let mut buffer =
            ReadBuf::uninit(&mut room[..self.conversation.read_bytes().clamp(1, READ_BYTES)]);
        while self.has_input && buffer.remaining() > 0 {
            let before = buffer.remaining();
            match Pin::new(&mut self.socket).poll_read(cx, &mut buffer) {
                Poll::Ready(read) => self.has_input = read.is_ok() && buffer.remaining() < before,
                Poll::Pending if buffer.filled().is_empty() && !self.is_behind => {
                    return Poll::Pending;
                }
                Poll::Pending => break,
            }
        }
        self.is_behind = buffer.remaining() == 0;
        if !buffer.filled().is_empty() {
            self.asked_at.get_or_insert_with(Instant::now);
        }
        self.conversation.receive(buffer.filled(), self.is_behind);
        if self.is_behind {
            self.give_way(cx);
        } else if !self.has_input {
            self.conversation.end_input();
        }
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Reads(Vec<(usize, bool)>);

    impl Conversation for Reads {
        fn receive(&mut self, input: &[u8], is_behind: bool) {
            self.0.push((input.len(), is_behind));
        }

        fn read_bytes(&self) -> usize {
            READ_BYTES
        }

        fn note_unread(&mut self, _: usize, _: bool) {}

        fn may_be_dropped(&self) -> bool {
            true
        }

        fn note_giving_up(&mut self, _: &AtomicUsize) {}

        fn end_input(&mut self) {}

        fn poll_flow(&mut self, _: &mut Context<'_>, _: usize, _: &mut Bytes) -> Flow {
            Flow::Read
        }
    }

    #[tokio::test]
    async fn a_large_reply_is_written_over_many_turns_only_among_many_others() {
        let each = |left| vec![left; 1 + 2048 / WRITERS_AT_ONCE];
        assert_eq!(
            left_after_each_turn(2047).await,
            [each(3), each(2), each(1), vec![0; 18]].concat()
        );
        assert_eq!(left_after_each_turn(20).await, [3, 0]);
    }

    async fn left_after_each_turn(other_writers: usize) -> Vec<usize> {
        let (_client, socket) = tokio::io::duplex(1 << 20);
        let (line, task) = (Line::new(Box::new(tokio::io::duplex(1).0)), Task::default());
        let mut pump = Pump {
            output: vec![0; 4 * WRITE_BYTES].into(),
            ..Pump::new(socket, &line, &task, Reads(Vec::new()), Arc::default())
        };
        let _others = Vec::from_iter((0..other_writers).map(|_| Arc::downgrade(&pump.writers)));
        let mut left = Vec::new();
        poll_fn(|cx| {
            assert!(pump.poll(cx).is_pending());
            left.push(pump.output.len() / WRITE_BYTES);
            if pump.output.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        left
    }

    #[tokio::test(start_paused = true)]
    async fn a_conversation_is_told_if_nothing_follows_a_full_read() {
        let (mut client, socket) = tokio::io::duplex(READ_BYTES);
        client.write_all(&[0; READ_BYTES]).await.unwrap();
        let (line, task) = (Line::new(Box::new(tokio::io::duplex(1).0)), Task::default());
        let mut pump = Pump::new(socket, &line, &task, Reads(Vec::new()), Arc::default());
        let idle = std::time::Duration::from_secs(1);
        assert!(tokio::time::timeout(idle, poll_fn(|cx| pump.poll(cx))).await.is_err());
        assert_eq!(pump.conversation.0, [(READ_BYTES, true), (0, false)]);
    }
}
