//! Joins the sockets on [fronts](crate::fronts) to their conversations, which stay on the listener's own thread.
//!
//! A connection's two halves share a [`Mailbox`]. To the conversation it is only more of the socket: it holds one read,
//! and the output that is being written. So the conversation still says what is taken in, and when.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::conversation::{Conversation, Flow, MODEST_BYTES};
use crate::handshake::Handshake;
use crate::scheduler::wake_after_others;

/// Each message of a group may wait for one.
const SLICE: Duration = Duration::from_micros(200);
/// A read of this size is not counted in the next.
const SMALL_READ_BYTES: usize = 2 << 10;
/// The larger reads that conversations have yet to take.
const UNTAKEN_BYTES: usize = 16 << 20;
/// A front is given about this much of a connection's output at once.
const OUTPUT_BYTES: usize = 256 << 10;
/// A pass through so many mailboxes outlasts a front's nap.
const LONG_PASS: usize = 128;

/// What all the fronts share.
#[derive(Default)]
pub(crate) struct Desk {
    queue: Mutex<Queue>,
    untaken_bytes: AtomicUsize,
}

#[derive(Default)]
struct Queue {
    mailboxes: VecDeque<Arc<Mailbox>>,
    idle_desk: Option<Waker>,
    /// How many the desk took for its present pass.
    pass: usize,
}

/// The mailboxes that one front has written to. They go to the desk together, which wakes it once.
pub(crate) struct Tray {
    desk: Arc<Desk>,
    mailboxes: Mutex<Vec<Arc<Mailbox>>>,
}

/// As a waker, it has the desk visit its conversation.
struct Mailbox {
    desk: Arc<Desk>,
    is_queued: AtomicBool,
    mail: Mutex<Mail>,
}

#[derive(Default)]
struct Mail {
    /// Its place among the desk's [`Seat`]s, from the first visit until the last.
    seat: Option<usize>,
    for_desk: ForDesk,
    for_front: ForFront,
}

/// What has happened on the socket since the last visit.
#[derive(Default)]
struct ForDesk {
    opening: Option<Box<Handshake>>,
    input: Option<Input>,
    has_ended: bool,
    written: usize,
    unread: Option<(usize, bool)>,
    has_given_up: bool,
    is_closed: bool,
}

#[derive(Default)]
struct ForFront {
    output: VecDeque<Bytes>,
    /// The conversation's last word, once it has had one.
    flow: Option<Flow>,
    must_measure: bool,
    /// The conversation has yet to take all of the last read.
    is_full: bool,
    must_be_kept: bool,
    /// The socket will not wake it.
    waits_to_read: bool,
    waker: Option<Waker>,
}

/// One read.
struct Input {
    bytes: Vec<u8>,
    taken: usize,
    is_behind: bool,
    /// If it counts against [`UNTAKEN_BYTES`].
    desk: Option<Arc<Desk>>,
}

/// A front's half of a connection.
pub(crate) struct Proxy {
    mailbox: Arc<Mailbox>,
    tray: Arc<Tray>,
    /// The socket has just been emptied, so more input will wake the connection.
    is_listening: bool,
}

/// The desk's half.
struct Seat<C> {
    conversation: C,
    waker: Waker,
    input: Option<Input>,
    has_ended: bool,
}

struct Seats<C> {
    all: Vec<Option<Seat<C>>>,
    free: Vec<usize>,
    /// The connections to wake at the end of the slice, so that a front is woken once for all of its own.
    to_wake: Vec<Waker>,
}

impl Desk {
    /// Visits conversations for a slice of time at once. Never returns.
    ///
    /// `home` runs this thread's own sockets. It has one turn after each pass through the queue, or its few connections
    /// would be served many times as often as a front's, and each at three times the cost to this thread.
    pub async fn run<C: Conversation>(
        &self,
        home: impl Future<Output = ()>,
        begin: impl Fn(Handshake) -> C,
        given_up: &AtomicUsize,
    ) {
        let mut seats = Seats { all: Vec::new(), free: Vec::new(), to_wake: Vec::new() };
        let (mut home, mut due) = (pin!(home), VecDeque::new());
        poll_fn(|cx| {
            if due.is_empty() {
                let _ = home.as_mut().poll(cx);
                self.refill(cx, &mut due);
            }
            if due.is_empty() {
                return Poll::Pending;
            }
            let began = Instant::now();
            while let Some(mailbox) = due.pop_front() {
                seats.visit(mailbox, &begin, given_up);
                if began.elapsed() >= SLICE {
                    break;
                }
            }
            seats.to_wake.drain(..).for_each(Waker::wake);
            wake_after_others(cx);
            Poll::Pending
        })
        .await
    }

    /// If there are none, the task is woken for the next.
    fn refill(&self, cx: &Context<'_>, empty: &mut VecDeque<Arc<Mailbox>>) {
        let mut queue = lock(&self.queue);
        std::mem::swap(&mut queue.mailboxes, empty);
        queue.pass = empty.len();
        queue.idle_desk = empty.is_empty().then(|| cx.waker().clone());
    }

    /// Returns whether they must wait for a long pass.
    fn add(&self, mailboxes: impl IntoIterator<Item = Arc<Mailbox>>) -> bool {
        let mut queue = lock(&self.queue);
        queue.mailboxes.extend(mailboxes);
        let (idle_desk, is_busy) = (queue.idle_desk.take(), queue.pass >= LONG_PASS);
        drop(queue);
        idle_desk.into_iter().for_each(Waker::wake);
        is_busy
    }
}

impl Tray {
    pub fn new(desk: Arc<Desk>) -> Tray {
        Tray { desk, mailboxes: Mutex::default() }
    }

    /// Call it after each slice. Returns whether there were any, and they must wait for a long pass.
    pub fn hand_in(&self) -> bool {
        let mut mailboxes = lock(&self.mailboxes);
        !mailboxes.is_empty() && self.desk.add(mailboxes.drain(..))
    }
}

impl Wake for Mailbox {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.desk.add([self.clone()]);
        }
    }
}

impl Drop for Input {
    fn drop(&mut self) {
        if let Some(desk) = &self.desk {
            desk.untaken_bytes.fetch_sub(self.bytes.len(), Relaxed);
        }
    }
}

impl<C: Conversation> Seats<C> {
    fn visit(
        &mut self,
        mailbox: Arc<Mailbox>,
        begin: impl Fn(Handshake) -> C,
        given_up: &AtomicUsize,
    ) {
        // Whatever the front writes after the lock below then queues it again.
        mailbox.is_queued.store(false, Relaxed);
        let mut mail = lock(&mailbox.mail);
        let mut news = std::mem::take(&mut mail.for_desk);
        if news.opening.is_some() {
            mail.seat = Some(self.free.pop().unwrap_or(self.all.len()));
        }
        let Some(at) = mail.seat else { return };
        mail.seat.take_if(|_| news.is_closed);
        let may_write = mail.for_front.output.is_empty();
        drop(mail);
        if let Some(handshake) = news.opening.take() {
            self.all.resize_with(self.all.len().max(at + 1), || None);
            let (conversation, waker) = (begin(*handshake), Waker::from(mailbox.clone()));
            self.all[at] = Some(Seat { conversation, waker, input: None, has_ended: false });
        }
        let seat = self.all[at].as_mut().expect("it has a seat until it is closed");
        if news.has_given_up {
            seat.conversation.note_giving_up(given_up);
        }
        if news.is_closed {
            self.all[at] = None;
            return self.free.push(at);
        }
        self.to_wake.extend(seat.converse(&mailbox, news, may_write));
    }
}

impl<C: Conversation> Seat<C> {
    /// Gives the connection's waker, if it has anything new to do.
    fn converse(&mut self, mailbox: &Mailbox, news: ForDesk, may_write: bool) -> Option<Waker> {
        let ForDesk { input, has_ended, mut written, unread, .. } = news;
        (self.input, self.has_ended) = (self.input.take().or(input), self.has_ended | has_ended);
        if let Some((bytes, has_hung_up)) = unread {
            let untaken = self.input.as_ref().map_or(0, |it| it.bytes.len() - it.taken);
            self.conversation.note_unread(bytes + untaken, has_hung_up);
        }
        let (mut room, mut has_read) = (if may_write { OUTPUT_BYTES } else { 0 }, false);
        let (mut must_measure, mut has_output) = (false, false);
        let flow = loop {
            // It is given no more while it seems to hold some.
            let mut output = Bytes::from_static(if room == 0 { b"held" } else { b"" });
            let cx = &mut Context::from_waker(&self.waker);
            let flow = self.conversation.poll_flow(cx, std::mem::take(&mut written), &mut output);
            let is_given = room > 0 && !output.is_empty();
            if is_given {
                (room, has_output) = (room.saturating_sub(output.len()), true);
                lock(&mailbox.mail).for_front.output.push_back(output);
            }
            match flow {
                Flow::Measure => must_measure = true,
                _ if is_given => {}
                Flow::Read if !has_read && self.input.is_some() => {
                    self.read();
                    has_read = true;
                }
                _ if self.input.is_none() && std::mem::take(&mut self.has_ended) => {
                    self.conversation.end_input();
                }
                _ => break flow,
            }
        };
        let had_input = has_read && self.input.is_none();
        if flow == Flow::Read && self.input.is_some() {
            self.waker.wake_by_ref();
        }
        let must_be_kept = !self.conversation.may_be_dropped();
        let front = &mut lock(&mailbox.mail).for_front;
        let is_news =
            front.flow.replace(flow) != Some(flow) && matches!(flow, Flow::Finish | Flow::Abort);
        (front.is_full, front.must_be_kept) = (front.is_full && !had_input, must_be_kept);
        front.must_measure |= must_measure;
        let may_read = front.may_read() && std::mem::take(&mut front.waits_to_read);
        front.waker.as_ref().filter(|_| is_news || has_output || must_measure || may_read).cloned()
    }

    fn read(&mut self) {
        let Some(input) = &mut self.input else { return };
        let rest = &input.bytes[input.taken..];
        let part = &rest[..rest.len().min(self.conversation.read_bytes().max(1))];
        let is_all = part.len() == rest.len();
        self.conversation.receive(part, input.is_behind || !is_all);
        input.taken += part.len();
        self.input.take_if(|_| is_all);
    }
}

impl ForFront {
    fn may_read(&self) -> bool {
        !self.is_full && self.flow.is_none_or(|it| it == Flow::Read)
    }
}

impl Proxy {
    pub fn new(handshake: Handshake, tray: Arc<Tray>) -> Proxy {
        let (is_queued, mail) = Default::default();
        let mailbox = Arc::new(Mailbox { desk: tray.desk.clone(), is_queued, mail });
        let proxy = Proxy { mailbox, tray, is_listening: false };
        proxy.post(|mail| mail.for_desk.opening = Some(Box::new(handshake)));
        proxy
    }

    fn post(&self, write: impl FnOnce(&mut Mail)) {
        write(&mut lock(&self.mailbox.mail));
        if !self.mailbox.is_queued.swap(true, Relaxed) {
            lock(&self.tray.mailboxes).push(self.mailbox.clone());
        }
    }
}

impl Conversation for Proxy {
    fn receive(&mut self, input: &[u8], is_behind: bool) {
        self.is_listening = !is_behind;
        let desk = (input.len() > SMALL_READ_BYTES).then(|| self.tray.desk.clone());
        desk.iter().for_each(|it| _ = it.untaken_bytes.fetch_add(input.len(), Relaxed));
        let input = Input { bytes: input.into(), taken: 0, is_behind, desk };
        self.post(|mail| {
            if mail.for_front.flow != Some(Flow::Finish) {
                (mail.for_desk.input, mail.for_front.is_full) = (Some(input), true);
            }
        });
    }

    fn read_bytes(&self) -> usize {
        UNTAKEN_BYTES.saturating_sub(self.tray.desk.untaken_bytes.load(Relaxed)).max(MODEST_BYTES)
    }

    fn note_unread(&mut self, bytes: usize, has_hung_up: bool) {
        self.post(|mail| mail.for_desk.unread = Some((bytes, has_hung_up)));
    }

    fn may_be_dropped(&self) -> bool {
        let front = &lock(&self.mailbox.mail).for_front;
        !front.must_be_kept && !front.is_full
    }

    fn note_giving_up(&mut self, _: &AtomicUsize) {
        self.post(|mail| mail.for_desk.has_given_up = true);
    }

    fn end_input(&mut self) {
        self.post(|mail| mail.for_desk.has_ended = true);
    }

    fn poll_flow(&mut self, cx: &mut Context<'_>, written: usize, output: &mut Bytes) -> Flow {
        if written > 0 {
            self.post(|mail| mail.for_desk.written += written);
        }
        let front = &mut lock(&self.mailbox.mail).for_front;
        front.waker.get_or_insert_with(|| cx.waker().clone());
        if output.is_empty() {
            *output = front.output.pop_front().unwrap_or_default();
        }
        let is_listening = std::mem::take(&mut self.is_listening);
        match front.flow {
            Some(last @ (Flow::Finish | Flow::Abort)) => last,
            _ if std::mem::take(&mut front.must_measure) => Flow::Measure,
            _ if front.may_read() => Flow::Read,
            _ => {
                front.waits_to_read |= !is_listening;
                Flow::Wait
            }
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.post(|mail| (mail.for_desk.is_closed, mail.for_front) = (true, ForFront::default()));
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while holding this lock")
}
