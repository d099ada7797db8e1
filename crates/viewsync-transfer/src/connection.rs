//! A connection to Redis or to the cache, which sends whole pipelines.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use redis::{Client, ConnectionAddr, FromRedisValue, IntoConnectionInfo, TlsCertificates, Value};

const CONNECT_WITHIN: Duration = Duration::from_secs(10);
/// The cache can hold a command for 10 s, and Redis takes as long to dump a few gigabytes.
const ANSWER_WITHIN: Duration = Duration::from_secs(120);

/// Whether it is meant as a server, and not as a file.
pub fn is_url(text: &str) -> bool {
    let has_port = text.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
    text.contains("://") || has_port && !text.contains('/')
}

/// What is given beside a URL.
#[derive(Default)]
pub struct Login<'a> {
    pub secret_file: Option<&'a Path>,
    pub cacert: Option<&'a Path>,
    pub db: Option<u32>,
}

/// Commands to send together.
#[derive(Default)]
pub struct Pipeline {
    bytes: Vec<u8>,
    commands: usize,
    command: redis::Cmd,
}

impl Pipeline {
    pub fn add(&mut self, words: &[impl AsRef<[u8]>]) -> &mut Pipeline {
        self.command.clear();
        for word in words {
            self.command.arg(word.as_ref());
        }
        self.command.write_packed_command(&mut self.bytes);
        self.commands += 1;
        self
    }

    pub fn commands(&self) -> usize {
        self.commands
    }
}

pub struct Connection {
    /// What messages call the other end. They never quote its URL, which may hold a password.
    pub name: &'static str,
    pub db: i64,
    socket: redis::Connection,
}

impl Connection {
    pub fn open(name: &'static str, url: &str, login: Login) -> anyhow::Result<Connection> {
        let read = |path: &Path| {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let Ok(info) = url.into_connection_info() else {
            bail!("give {name} as redis://HOST:PORT, or as rediss://HOST:PORT for TLS");
        };
        let mut settings =
            info.redis_settings().clone().set_protocol(redis::ProtocolVersion::RESP2);
        if let Some(path) = login.secret_file {
            // A token file has two lines while its token is being changed, and either will do.
            let text = String::from_utf8(read(path)?).unwrap_or_default();
            let secret = text.lines().map(str::trim).find(|it| !it.is_empty());
            settings = settings
                .set_password(secret.with_context(|| format!("{} has no token", path.display()))?);
        }
        let db = login.db.map_or(settings.db(), i64::from);
        let address = info.addr().clone();
        let info = info.set_redis_settings(settings.set_db(db));
        let client = match login.cacert.map(read).transpose()? {
            None => Client::open(info),
            root_cert => {
                ensure!(
                    matches!(address, ConnectionAddr::TcpTls { .. }),
                    "give {name} as rediss:// to use TLS"
                );
                Client::build_with_tls(info, TlsCertificates { client_tls: None, root_cert })
            }
        };
        let socket = client.and_then(|it| it.get_connection_with_timeout(CONNECT_WITHIN));
        let socket =
            socket.map_err(|error| anyhow!("cannot connect to {name} at {address}: {error}"))?;
        socket.set_read_timeout(Some(ANSWER_WITHIN))?;
        socket.set_write_timeout(Some(ANSWER_WITHIN))?;
        Ok(Connection { name, db, socket })
    }

    /// Each reply, even if it is an error.
    pub fn exchange(&mut self, pipeline: &Pipeline) -> anyhow::Result<Vec<Value>> {
        if pipeline.commands == 0 {
            return Ok(Vec::new());
        }
        let sent = self.socket.send_packed_command(&pipeline.bytes);
        let replies = sent
            .and_then(|()| (0..pipeline.commands).map(|_| self.socket.recv_response()).collect());
        replies.map_err(|error| anyhow!("the connection to {} has failed: {error}", self.name))
    }

    pub fn call<T: FromRedisValue>(&mut self, words: &[impl AsRef<[u8]>]) -> anyhow::Result<T> {
        let reply = self.exchange(Pipeline::default().add(words))?.remove(0);
        self.parse(reply)
    }

    /// Fails if there is an error anywhere in the reply.
    pub fn parse<T: FromRedisValue>(&self, reply: Value) -> anyhow::Result<T> {
        match first_error(&reply) {
            Some(error) => bail!("{} says: {error}", self.name),
            None => T::from_redis_value(reply)
                .with_context(|| format!("{} gave a strange reply", self.name)),
        }
    }
}

pub fn first_error(reply: &Value) -> Option<String> {
    match reply {
        Value::ServerError(it) => {
            Some(format!("{} {}", it.code(), it.details().unwrap_or_default()))
        }
        Value::Array(items) => items.iter().find_map(first_error),
        _ => None,
    }
}
