//! Writing to a client that may not be reading.
//!
//! A client that reads slowly is waited for, which pushes back on its commands. But one that writes a
//! whole pipeline before it reads would then wait for the server for ever. So once a client takes nothing
//! at all, its replies are kept for it, on its [`Account`], and its commands go on.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::limits::BUFFER_BYTES;
use crate::line::Line;
use crate::reserve::if_ready;
use crate::unread::{Account, Charge};

/// A client that takes nothing for this long is not reading.
const DEAF_AFTER: Duration = Duration::from_millis(500);
/// A full socket has room again only when much of it has been read, so a slow reader looks deaf too.
/// It is given this long before it can be closed for what is kept.
const SURELY_DEAF_AFTER: Duration = Duration::from_secs(5);

pub(crate) struct Spool<'a, W> {
    output: W,
    line: &'a Line,
    account: Option<Arc<Account>>,
    stall: Duration,
    /// Oldest first. All but the last were filled.
    kept: VecDeque<(BytesMut, Charge)>,
    /// TLS may hold some that it has yet to write.
    is_unflushed: bool,
    /// How long the client has been waited for since it last took anything.
    waited: Duration,
}

impl<'a, W: AsyncWrite + Unpin> Spool<'a, W> {
    pub fn new(output: W, line: &'a Line, account: Option<Arc<Account>>, stall: Duration) -> Self {
        let (kept, is_unflushed, waited) = Default::default();
        Spool { output, line, account, stall, kept, is_unflushed, waited }
    }

    /// Writes these bytes after any that were kept, or keeps them too.
    pub async fn send(&mut self, mut fresh: &[u8]) -> io::Result<()> {
        if self.account.is_none() || !self.line.is_admitted() {
            return self.output_within_stall(fresh).await;
        }
        loop {
            let wait_limit = self.wait_limit().saturating_sub(self.waited);
            let is_done = match wait_limit.is_zero() {
                true => if_ready(self.step(&mut fresh)).await,
                false => timeout(wait_limit, self.step(&mut fresh)).await.ok(),
            };
            match is_done.transpose()? {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => {
                    self.waited += wait_limit;
                    return self.keep(fresh);
                }
            }
        }
    }

    fn wait_limit(&self) -> Duration {
        let is_scarce = self.account.as_ref().is_some_and(|it| it.is_room_scarce());
        if is_scarce { SURELY_DEAF_AFTER } else { DEAF_AFTER }
    }

    /// Writes all that was kept. Cancel-safe.
    pub async fn catch_up(&mut self) -> io::Result<()> {
        if self.is_unflushed || !self.kept.is_empty() {
            while !timeout(self.stall, self.step(&mut &[][..])).await?? {}
        }
        Ok(())
    }

    pub async fn close(&mut self) -> io::Result<()> {
        self.catch_up().await?;
        self.output.shutdown().await
    }

    async fn output_within_stall(&mut self, bytes: &[u8]) -> io::Result<()> {
        let write = async {
            self.output.write_all(bytes).await?;
            self.output.flush().await
        };
        timeout(self.stall, write).await?
    }

    /// One write, or the flush that follows the last. Says whether all is out. Cancel-safe.
    async fn step(&mut self, fresh: &mut &[u8]) -> io::Result<bool> {
        let written = match self.kept.front_mut() {
            Some((block, _)) => self.output.write_buf(block).await?,
            None if !fresh.is_empty() => self.output.write_buf(fresh).await?,
            None => {
                self.output.flush().await?;
                (self.is_unflushed, self.waited) = (false, Duration::ZERO);
                return Ok(true);
            }
        };
        if self.kept.front().is_some_and(|(block, _)| block.is_empty()) {
            self.kept.pop_front();
        }
        (self.is_unflushed, self.waited) = (true, Duration::ZERO);
        if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(false) }
    }

    fn keep(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        // A large value is freed next, and the allocator can reuse its memory only for a block of its size.
        let block_bytes = bytes.len().max(BUFFER_BYTES);
        while !bytes.is_empty() {
            match self.kept.back_mut() {
                Some((block, _)) if block.len() < block.capacity() => {
                    let (now, rest) =
                        bytes.split_at(bytes.len().min(block.capacity() - block.len()));
                    block.extend_from_slice(now);
                    bytes = rest;
                }
                _ => {
                    let charge = self.account.as_ref().and_then(|it| it.charge(block_bytes));
                    let charge = charge.ok_or(io::ErrorKind::OutOfMemory)?;
                    self.kept.push_back((BytesMut::with_capacity(block_bytes), charge));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::UnixStream;
    use tokio::time::sleep;

    use super::*;
    use crate::unread::Unread;

    /// A full socket says that it has room only once its reader has taken a megabyte or so.
    #[tokio::test(start_paused = true)]
    async fn a_client_that_reads_in_bursts_is_pushed_back_on_and_not_closed() {
        const BURST_BYTES: usize = 64 << 10;
        let replies: Vec<u8> = (0..4 << 20).map(|index| (index % 251) as u8).collect();
        let line = Line::new(Box::new(UnixStream::pair().unwrap().0));
        line.admit();
        let (output, mut input) = tokio::io::duplex(BURST_BYTES);
        let account = Unread::new(replies.len() / 4).open();
        let mut spool = Spool::new(output, &line, Some(account), Duration::from_secs(30));
        let write = async {
            for reply in replies.chunks(BUFFER_BYTES) {
                spool.send(reply).await.expect("the client is not closed");
            }
            spool.close().await.unwrap();
        };
        let read = async {
            for expected in replies.chunks(BURST_BYTES) {
                sleep(Duration::from_secs(3)).await;
                let mut burst = vec![0; BURST_BYTES];
                input.read_exact(&mut burst).await.unwrap();
                assert!(burst == expected);
            }
        };
        tokio::join!(write, read);
    }
}
