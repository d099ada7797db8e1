//! The buyers' one pipelined connection to a server.
//!
//! It sends the bytes that a stock client would. But a stock client costs a task, a timer and a
//! dozen allocations for each request, which would take the cores that the servers need.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::{Arc, Mutex, mpsc};

use anyhow::{Context, bail, ensure};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::UnboundedReceiver;

use super::arrivals::Seat;
use crate::fleet::clock::Clock;
use crate::front_end::{Failure, FrontEnd, Socket};
use crate::sale::Buyer;

const MOST_IN_A_WRITE: usize = 512;
const READ_BYTES: usize = 32 << 10;

pub struct Attempt {
    pub id: u64,
    pub seat: Seat,
    pub buyer: Option<Buyer>,
    /// When its buyer stops waiting. If it has not been sent by then, it never is.
    pub until_s: f64,
}

/// Who had the seat.
pub type Outcome = Result<Option<Buyer>, Failure>;

/// How some attempts ended, by id.
pub struct Outcomes {
    pub at_s: f64,
    pub each: Vec<(u64, Outcome)>,
}

pub struct Line {
    pub front_end: Arc<FrontEnd>,
    pub server: usize,
    pub clock: Clock,
    pub outcomes: mpsc::Sender<Outcomes>,
}

/// The ids of the attempts that have been sent and not answered.
type Sent = Mutex<VecDeque<u64>>;

impl Line {
    /// Connects whenever there is something to send and no connection.
    pub async fn run(self, mut attempts: UnboundedReceiver<Attempt>) {
        let mut unsent = Vec::new();
        while attempts.recv_many(&mut unsent, MOST_IN_A_WRITE).await > 0 {
            let Ok(socket) = self.connect().await else {
                self.report(unsent.drain(..).map(|it| (it.id, Err(Failure::Unreachable))));
                continue;
            };
            let ((input, output), sent) = (tokio::io::split(socket), Sent::default());
            tokio::select! {
                biased;
                _ = self.write(output, &mut unsent, &mut attempts, &sent) => {}
                _ = self.read(input, &sent) => {}
            }
            self.report(sent.lock().unwrap().drain(..).map(|id| (id, Err(Failure::Broken))));
        }
    }

    async fn connect(&self) -> anyhow::Result<Box<dyn Socket>> {
        let (mut socket, settings) = self.front_end.dial(self.server).await?;
        socket.write_all(&redis::cmd("AUTH").arg(settings.password()).get_packed_command()).await?;
        let mut reply = [0; 5];
        socket.read_exact(&mut reply).await?;
        ensure!(&reply == b"+OK\r\n", "the token was refused");
        Ok(socket)
    }

    async fn write(
        &self,
        mut output: impl AsyncWrite + Unpin,
        unsent: &mut Vec<Attempt>,
        attempts: &mut UnboundedReceiver<Attempt>,
        sent: &Sent,
    ) -> std::io::Result<()> {
        let (mut bytes, mut key) = (Vec::new(), Vec::new());
        while !unsent.is_empty() {
            let now_s = self.clock.now_s();
            unsent.retain(|attempt| now_s < attempt.until_s);
            sent.lock().unwrap().extend(unsent.iter().map(|attempt| attempt.id));
            bytes.clear();
            for attempt in unsent.drain(..) {
                key.clear();
                write!(key, "{}", attempt.seat)?;
                encode(&mut bytes, &key, attempt.buyer)?;
            }
            output.write_all(&bytes).await?;
            output.flush().await?;
            attempts.recv_many(unsent, MOST_IN_A_WRITE).await;
        }
        Ok(())
    }

    async fn read(&self, mut input: impl AsyncRead + Unpin, sent: &Sent) -> anyhow::Result<()> {
        let mut bytes = Vec::with_capacity(READ_BYTES);
        while input.read_buf(&mut bytes).await? > 0 {
            let (mut rest, mut each, mut sent) = (&bytes[..], Vec::new(), sent.lock().unwrap());
            while let Some(outcome) = decode(&mut rest)? {
                each.push((
                    sent.pop_front().expect("a server answers only what it is asked"),
                    outcome,
                ));
            }
            bytes.drain(..bytes.len() - rest.len());
            self.report(each);
        }
        Ok(())
    }

    fn report(&self, each: impl IntoIterator<Item = (u64, Outcome)>) {
        // Nobody listens for answers that come after the last buyer has gone.
        drop(self.outcomes.send(Outcomes { at_s: self.clock.now_s(), each: Vec::from_iter(each) }));
    }
}

fn encode(out: &mut Vec<u8>, key: &[u8], buyer: Option<Buyer>) -> std::io::Result<()> {
    let start = if buyer.is_some() { "*5\r\n$3\r\nSET" } else { "*2\r\n$3\r\nGET" };
    write!(out, "{start}\r\n${}\r\n", key.len())?;
    out.extend(key);
    let Some(buyer) = buyer else { return write!(out, "\r\n") };
    // A name is as long as the commonest message of `fleet-peak`. `write!` would pad it byte by byte.
    out.extend(b"\r\n$64\r\n");
    out.resize(out.len() + 63 - buyer.max(1).ilog10() as usize, b'0');
    write!(out, "{buyer}\r\n$2\r\nNX\r\n$3\r\nGET\r\n")
}

/// Takes one reply off the input, if all of it is there.
fn decode(input: &mut &[u8]) -> anyhow::Result<Option<Outcome>> {
    let mut rest = *input;
    let Some(first) = take_line(&mut rest) else { return Ok(None) };
    let outcome = match first {
        b"$-1" => Ok(None),
        [b'$', ..] => {
            let Some(name) = take_line(&mut rest) else { return Ok(None) };
            Ok(Some(String::from_utf8_lossy(name).parse().unwrap_or(Buyer::MAX)))
        }
        [b'-', error @ ..] => {
            let code = error.split(|byte| *byte == b' ').next().context("an empty error")?;
            Err(Failure::Error(str::from_utf8(code)?.into()))
        }
        _ => bail!("not a reply to GET or SET: {}", first.escape_ascii()),
    };
    *input = rest;
    Ok(Some(outcome))
}

fn take_line<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    Some(input.split_off(..memchr::memchr(b'\n', input)? + 1)?.trim_ascii_end())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_the_bytes_that_a_stock_client_sends() {
        for buyer in [None, Some(0), Some(9), Some(10), Some(Buyer::MAX)] {
            let stock = match buyer.map(|it| format!("{it:064}")) {
                Some(name) => redis::cmd("SET").arg(&["e1:23", &name, "NX", "GET"]).clone(),
                None => redis::cmd("GET").arg("e1:23").clone(),
            };
            let mut ours = Vec::new();
            encode(&mut ours, b"e1:23", buyer).unwrap();
            assert_eq!(ours, stock.get_packed_command());
        }
    }

    #[test]
    fn a_reply_is_taken_only_when_it_is_whole() {
        let replies = [
            ("$-1\r\n", "Ok(None)"),
            ("$3\r\n007\r\n", "Ok(Some(7))"),
            ("-BUSY overloaded\r\n", "Err(Error(\"BUSY\"))"),
        ];
        for (reply, outcome) in replies {
            for cut in 0..reply.len() {
                let mut part = &reply.as_bytes()[..cut];
                assert!(decode(&mut part).unwrap().is_none() && part.len() == cut);
            }
            let mut whole = reply.as_bytes();
            assert_eq!(format!("{:?}", decode(&mut whole).unwrap().unwrap()), outcome);
            assert!(whole.is_empty());
        }
    }
}
