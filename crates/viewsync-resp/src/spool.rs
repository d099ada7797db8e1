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

use crate::intake::if_ready;
use crate::limits::BUFFER_BYTES;
use crate::line::Line;
use crate::unread::{Account, Charge};

/// A client that takes nothing for this long is not reading.
const DEAF_AFTER: Duration = Duration::from_millis(500);

pub(crate) struct Spool<'a, W> {
    output: W,
    line: &'a Line,
    account: Option<Arc<Account>>,
    stall: Duration,
    /// Oldest first. All but the last were filled.
    kept: VecDeque<(BytesMut, Charge)>,
    /// Something is unwritten, and the client has taken nothing since it was last waited for.
    is_deaf: bool,
}

impl<'a, W: AsyncWrite + Unpin> Spool<'a, W> {
    pub fn new(output: W, line: &'a Line, account: Option<Arc<Account>>, stall: Duration) -> Self {
        Spool { output, line, account, stall, kept: VecDeque::new(), is_deaf: false }
    }

    /// Writes these bytes after any that were kept, or keeps them too.
    pub async fn send(&mut self, mut fresh: &[u8]) -> io::Result<()> {
        if self.account.is_none() || !self.line.is_admitted() {
            return self.output_within_stall(fresh).await;
        }
        loop {
            let is_done = match self.is_deaf {
                true => if_ready(self.step(&mut fresh)).await,
                false => timeout(DEAF_AFTER, self.step(&mut fresh)).await.ok(),
            };
            match is_done.transpose()? {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => return self.keep(fresh),
            }
        }
    }

    /// Writes all that was kept. Cancel-safe.
    pub async fn catch_up(&mut self) -> io::Result<()> {
        if self.is_deaf || !self.kept.is_empty() {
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
                // TLS may still hold some, which must not be forgotten if this is cancelled.
                self.is_deaf = true;
                self.output.flush().await?;
                self.is_deaf = false;
                return Ok(true);
            }
        };
        if self.kept.front().is_some_and(|(block, _)| block.is_empty()) {
            self.kept.pop_front();
        }
        self.is_deaf = false;
        if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(false) }
    }

    fn keep(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.is_deaf = true;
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
