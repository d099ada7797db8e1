//! One connection's replies: how they wait their turn, and how they leave in order.

use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::AsyncWrite;
use tokio::sync::mpsc;

use crate::intake::{Lease, REPLY_BYTES};
use crate::limits::BUFFER_BYTES;
use crate::reserve::if_ready;
use crate::session::Reply;
use crate::spool::Spool;
use crate::value::{Protocol, Value};
use crate::wire::put_line;

/// A proxy closes a connection that is silent, and a stalled client can be silent on all of its own: the one that it
/// has stopped reading, and the one that is full of commands. So only this end can keep them open.
const HEARTBEAT: &[u8] = b">1\r\n$9\r\nheartbeat\r\n";
const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// A reply waiting its turn. The queue needs no bound, since all but the last hold a lease.
type Queued = (Outgoing, Option<Lease>);

enum Outgoing {
    Reply(Reply, Protocol),
    /// Short replies in a row, encoded already. More may be added until it is taken off the queue.
    Run(Arc<Mutex<BytesMut>>),
}

/// Where replies are put, in the order of their commands.
pub(crate) struct Queue {
    sender: mpsc::UnboundedSender<Queued>,
    /// The last in the queue, if that is a run.
    run: Weak<Mutex<BytesMut>>,
}

struct Outlet<'a, W> {
    spool: Spool<'a, W>,
    buffer: BytesMut,
    wants_heartbeats: Arc<AtomicBool>,
}

/// The future writes what is put in the queue, and closes the output once that has been dropped.
pub(crate) fn open<W: AsyncWrite + Unpin>(
    spool: Spool<'_, W>,
    wants_heartbeats: Arc<AtomicBool>,
) -> (Queue, impl Future<Output = io::Result<()>>) {
    let (sender, queued) = mpsc::unbounded_channel();
    let outlet = Outlet { spool, buffer: BytesMut::new(), wants_heartbeats };
    (Queue { sender, run: Weak::new() }, outlet.run(queued))
}

impl Queue {
    pub fn push(&mut self, reply: Reply, protocol: Protocol, lease: Lease) {
        match reply {
            Reply::Now(value) if value.size() <= REPLY_BYTES / 2 => {
                self.push_short(&value, protocol, lease);
            }
            reply => self.send(Outgoing::Reply(reply, protocol), Some(lease)),
        }
    }

    pub fn finish(mut self, last: Value, protocol: Protocol) {
        self.send(Outgoing::Reply(last.into(), protocol), None);
    }

    /// Short replies share a lease. The reply ahead of them may be waiting for the very commands that
    /// follow, as a read waits for acknowledgements, and those must not run out of memory first.
    fn push_short(&mut self, value: &Value, protocol: Protocol, lease: Lease) {
        let has_room = |run: &Arc<_>| lock(run).len() <= REPLY_BYTES / 2;
        let run = self.run.upgrade().filter(has_room).unwrap_or_else(|| {
            let run = Arc::<Mutex<BytesMut>>::default();
            self.send(Outgoing::Run(run.clone()), Some(lease));
            self.run = Arc::downgrade(&run);
            run
        });
        value.encode(protocol, &mut lock(&run));
    }

    fn send(&mut self, outgoing: Outgoing, lease: Option<Lease>) {
        self.run = Weak::new();
        let _ = self.sender.send((outgoing, lease));
    }
}

fn lock(run: &Mutex<BytesMut>) -> MutexGuard<'_, BytesMut> {
    run.lock().expect("nothing panics while holding this lock")
}

impl<W: AsyncWrite + Unpin> Outlet<'_, W> {
    async fn run(mut self, mut queued: mpsc::UnboundedReceiver<Queued>) -> io::Result<()> {
        while let Some((outgoing, _lease)) = self.flush_before(queued.recv()).await? {
            match outgoing {
                Outgoing::Reply(Reply::Now(value), protocol) => self.write(value, protocol).await?,
                Outgoing::Reply(Reply::Later(answer), protocol) => {
                    let value = self.flush_before(answer).await?;
                    self.write(value, protocol).await?;
                }
                Outgoing::Run(run) => {
                    self.buffer.extend_from_slice(&lock(&run));
                    // Before any wait, or more would be added to it.
                    drop(run);
                    self.flush_if_full().await?;
                }
            }
        }
        self.flush().await?;
        self.spool.close().await
    }

    /// Waits for something, but never while holding back replies that are ready.
    async fn flush_before<T>(&mut self, wait: impl Future<Output = T>) -> io::Result<T> {
        let mut wait = pin!(wait);
        if let Some(ready) = if_ready(wait.as_mut()).await {
            return Ok(ready);
        }
        loop {
            self.flush().await?;
            let wants_heartbeats = self.wants_heartbeats.load(Ordering::Relaxed);
            let silence = async {
                self.spool.catch_up().await?;
                match wants_heartbeats {
                    true => tokio::time::sleep(HEARTBEAT_EVERY).await,
                    false => std::future::pending().await,
                }
                io::Result::Ok(())
            };
            tokio::select! {
                biased;
                ended = silence => ended?,
                ready = &mut wait => return Ok(ready),
            }
            self.buffer.extend_from_slice(HEARTBEAT);
        }
    }

    /// Encodes a piece at a time, so that a large reply never needs a large buffer.
    async fn write(&mut self, value: Value, protocol: Protocol) -> io::Result<()> {
        let mut next = Some(value);
        let mut later = Vec::new();
        while let Some(value) = next.take().or_else(|| later.pop()) {
            match &value {
                Value::Bulk(bytes) if bytes.len() > BUFFER_BYTES => {
                    put_line(&mut self.buffer, '$', bytes.len());
                    self.flush().await?;
                    self.spool.send(bytes).await?;
                    self.buffer.extend_from_slice(b"\r\n");
                }
                small => small.encode_head(protocol, &mut self.buffer),
            }
            match value {
                Value::Array(items) => later.extend(items.into_iter().rev()),
                Value::Map(fields) => {
                    later.extend(fields.into_iter().rev().flat_map(|(key, value)| [value, key]));
                }
                _ => {}
            }
            self.flush_if_full().await?;
        }
        Ok(())
    }

    async fn flush_if_full(&mut self) -> io::Result<()> {
        if self.buffer.len() >= BUFFER_BYTES { self.flush().await } else { Ok(()) }
    }

    async fn flush(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            self.spool.send(&self.buffer).await?;
            self.buffer.clear();
        }
        Ok(())
    }
}
