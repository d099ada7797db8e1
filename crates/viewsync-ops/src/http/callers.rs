//! Who keeps a place at the operator port, and how much of its thread a stranger gets.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use tokio::task::AbortHandle;

const MAX_CONNECTIONS: usize = 128;
/// TLS records can cost time without adding up to a request, and the probes share this thread.
const STRANGER_BYTES_PER_TURN: usize = 1 << 10;

/// The open connections, oldest first.
#[derive(Default)]
pub(super) struct Callers(Vec<(IpAddr, Arc<Caller>, AbortHandle)>);

#[derive(Default)]
pub(super) struct Caller {
    /// Its request has been granted access.
    is_operator: AtomicBool,
    bytes_this_turn: AtomicUsize,
}

/// A caller's input, of which a stranger's is read a little in each turn.
pub(super) struct Rationed<R>(pub R, pub Arc<Caller>);

impl Callers {
    /// Runs a connection's task. The newest is never turned away, or anybody could hold every place,
    /// fail the liveness probe, and so have the server restarted.
    pub fn admit<F>(&mut self, from: IpAddr, serve: impl FnOnce(Arc<Caller>) -> F)
    where
        F: Future<Output: Send> + Send + 'static,
    {
        self.0.retain(|(.., task)| !task.is_finished());
        if self.0.len() == MAX_CONNECTIONS {
            self.0.remove(self.least_wanted()).2.abort();
        }
        let caller = Arc::<Caller>::default();
        let (own, mut connection) = (caller.clone(), Box::pin(serve(caller.clone())));
        let task = tokio::spawn(std::future::poll_fn(move |cx| {
            own.bytes_this_turn.store(STRANGER_BYTES_PER_TURN, Relaxed);
            connection.as_mut().poll(cx).map(drop)
        }));
        self.0.push((source_of(from), caller, task.abort_handle()));
    }

    /// The oldest stranger from the source that has most, so that a flood displaces only itself.
    fn least_wanted(&self) -> usize {
        let strangers =
            || self.0.iter().enumerate().filter(|(_, it)| !it.1.is_operator.load(Relaxed));
        let mut counts = HashMap::<IpAddr, usize>::new();
        strangers().for_each(|(_, (source, ..))| *counts.entry(*source).or_default() += 1);
        let most = counts.values().max();
        strangers()
            .find(|(_, (source, ..))| counts.get(source) == most)
            .map_or(0, |(index, _)| index)
    }
}

impl Caller {
    pub fn trust(&self) {
        self.is_operator.store(true, Relaxed);
    }
}

/// One IPv6 host usually has a whole /64 to choose from.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(v6) => Ipv6Addr::from_bits(v6.to_bits() >> 64 << 64).into(),
        v4 => v4,
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Rationed<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Rationed(input, caller) = &mut *self;
        if caller.is_operator.load(Relaxed) {
            return Pin::new(input).poll_read(cx, buffer);
        }
        let left = caller.bytes_this_turn.load(Relaxed);
        if left == 0 {
            // Unlike a plain wake, this lets the runtime look at its sockets and timers first.
            let _ = pin!(tokio::task::yield_now()).poll(cx);
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(left.min(buffer.remaining())));
        ready!(Pin::new(input).poll_read(cx, &mut part))?;
        let bytes = part.filled().len();
        buffer.advance(bytes);
        caller.bytes_this_turn.store(left - bytes, Relaxed);
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_source_displaces_only_itself() {
        let mut callers = Callers::default();
        let operator: IpAddr = "10.0.0.1".parse().unwrap();
        callers.admit(operator, |_| std::future::pending::<()>());
        for host in 0..3 * MAX_CONNECTIONS as u16 {
            let from = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host);
            callers.admit(from.into(), |_| std::future::pending::<()>());
        }
        assert_eq!((callers.0.len(), callers.0[0].0), (MAX_CONNECTIONS, operator));
    }

    #[tokio::test]
    async fn other_tasks_run_after_each_kibibyte_from_a_stranger() {
        let (done, mut is_done) = oneshot::channel();
        Callers::default().admit([10, 0, 0, 1].into(), async |caller| {
            let read = Rationed(&[0; 40 << 10][..], caller).read_to_end(&mut Vec::new()).await;
            done.send(read.unwrap())
        });
        let mut turns = 0;
        while is_done.try_recv().is_err() {
            tokio::task::yield_now().await;
            turns += 1;
        }
        assert!(turns >= 30, "{turns} turns");
    }
}
