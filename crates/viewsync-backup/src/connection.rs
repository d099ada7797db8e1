//! The operator's connection to a client port.

use std::io::Write as _;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use viewsync::Name;
use viewsync_ops::{Client, Stream};

const ANSWER_WITHIN: Duration = Duration::from_secs(60);
const MAX_LINE_BYTES: u64 = 64 << 10;

/// Commands to send together. None may be answered with a string that is not simple.
#[derive(Default)]
pub struct Pipeline {
    bytes: Vec<u8>,
    commands: usize,
}

impl Pipeline {
    pub fn add(&mut self, words: &[&[u8]]) -> &mut Pipeline {
        let _ = write!(self.bytes, "*{}\r\n", words.len());
        for word in words {
            let _ = write!(self.bytes, "${}\r\n", word.len());
            self.bytes.extend_from_slice(word);
            self.bytes.extend_from_slice(b"\r\n");
        }
        self.commands += 1;
        self
    }
}

/// Fails with the first of these that is an error.
pub fn check_replies(lines: &[String]) -> anyhow::Result<()> {
    match lines.iter().find_map(|it| it.strip_prefix('-')) {
        Some(error) if error.starts_with("OOM ") => {
            bail!("first raise the group's app.max_memory_mib, and reload: {error}")
        }
        Some(error) => bail!("{error}"),
        None => Ok(()),
    }
}

pub struct Connection(BufReader<Box<dyn Stream>>);

impl Connection {
    pub async fn open(client: &Client, server: &Name) -> anyhow::Result<Connection> {
        let address = client.fleet().server(server).and_then(|it| it.client.as_deref());
        let address = address.with_context(|| format!("[servers.{server}] has no `client`"))?;
        let connecting = client.connect_as_operator(server, address);
        let stream = tokio::time::timeout(ANSWER_WITHIN, connecting).await?;
        let stream = stream.with_context(|| format!("cannot reach {server} at {address}"))?;
        let mut connection = Connection(BufReader::new(stream));
        // A fleet with no token for operators takes any client for one.
        let token = match client.token() {
            Some(token) => Some(token.clone()),
            None => client.fleet().auth().client_token()?,
        };
        let token = token.as_ref().map_or("none", |it| it.reveal());
        connection.call(&["AUTH", "operator", token]).await.map(|()| connection)
    }

    pub async fn call(&mut self, words: &[&str]) -> anyhow::Result<()> {
        let words = Vec::from_iter(words.iter().map(|it| it.as_bytes()));
        check_replies(&self.exchange(Pipeline::default().add(&words)).await?)
    }

    /// The lines of the replies, but for those that begin arrays.
    pub async fn exchange(&mut self, pipeline: &Pipeline) -> anyhow::Result<Vec<String>> {
        let exchange = async {
            self.0.write_all(&pipeline.bytes).await?;
            self.0.flush().await?;
            let (mut lines, mut owed) = (Vec::new(), pipeline.commands);
            while lines.len() < owed {
                let line = self.read_line().await?;
                match line.strip_prefix('*') {
                    Some(count) => owed = owed - 1 + count.parse::<u32>()? as usize,
                    None => lines.push(line),
                }
            }
            Ok(lines)
        };
        tokio::time::timeout(ANSWER_WITHIN, exchange).await.context("the server does not answer")?
    }

    async fn read_line(&mut self) -> anyhow::Result<String> {
        let mut line = String::new();
        (&mut self.0).take(MAX_LINE_BYTES).read_line(&mut line).await?;
        ensure!(line.ends_with("\r\n"), "the server hung up");
        line.truncate(line.len() - 2);
        Ok(line)
    }
}
