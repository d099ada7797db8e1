//! Reads a socket in large pieces on behalf of TLS, which would ask the kernel for 4 KiB at a time.

use std::cell::Cell;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// A connection has a buffer only while some of it is unread, so those of a thread nearly always share this one.
    static SPARE: Cell<Option<Box<[u8]>>> = const { Cell::new(None) };
}

pub(super) struct ReadAhead<S> {
    pub socket: S,
    unread: Option<(Box<[u8]>, Range<usize>)>,
}

impl<S> ReadAhead<S> {
    pub fn new(socket: S) -> ReadAhead<S> {
        ReadAhead { socket, unread: None }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ReadAhead<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let spare = || (SPARE.take().unwrap_or_else(|| vec![0; BUFFER_BYTES].into()), 0..0);
        let (mut buffer, mut unread) = self.unread.take().unwrap_or_else(spare);
        let mut outcome = Poll::Ready(Ok(()));
        if unread.is_empty() {
            let mut read = ReadBuf::new(&mut buffer);
            outcome = Pin::new(&mut self.socket).poll_read(cx, &mut read);
            unread = 0..read.filled().len();
        }
        let given = unread.len().min(out.remaining());
        out.put_slice(&buffer[unread.start..][..given]);
        unread.start += given;
        match unread.is_empty() {
            true => SPARE.set(Some(buffer)),
            false => self.unread = Some((buffer, unread)),
        }
        outcome
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ReadAhead<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn connections_that_take_turns_each_get_their_own_bytes_from_few_reads() {
        let sent = [3, 5].map(|step| Vec::from_iter((0..150_000).map(|it| (it / step) as u8)));
        let mut streams = sent.each_ref().map(|it| (ReadAhead::new(&it[..]), Vec::new()));
        for turn in 0..=sent[0].len().div_ceil(4096) {
            for (stream, got) in &mut streams {
                stream.take(4096).read_to_end(got).await.unwrap();
                let taken = (turn + 1) * 4096;
                let left = sent[0].len().saturating_sub(taken.next_multiple_of(BUFFER_BYTES));
                assert_eq!(stream.socket.len(), left);
            }
        }
        assert!(streams.iter().all(|(stream, _)| stream.unread.is_none()));
        assert!(streams.map(|(_, got)| got) == sent);
    }
}
