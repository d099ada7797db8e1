//! What the tests share.

pub mod generator;
pub mod resp;

use std::sync::Arc;
use std::time::Duration;

use resp::Resp;
use viewsync_engine::{Context, Engine, Host, Loader, Version};

pub const NOW_MS: u64 = 1_800_000_000_000;

/// The fields of `XINFO` that depend on the server and its clock.
#[rustfmt::skip]
pub const OF_ONE_SERVER: &[&str] = &[
    "radix-tree-keys", "radix-tree-nodes", "seen-time", "active-time", "idle", "inactive", "nacked-count",
    "idmp-duration", "idmp-maxsize", "pids-tracked", "iids-tracked", "iids-added", "iids-duplicates",
];
/// Redis 7.0 counts these in another way, and makes a consumer only when it gets an entry.
pub const NEW_IN_REDIS_8: &[&str] = &["entries-read", "lag", "consumers"];

/// Its stopwatch stands still, and it serves all keys but those that begin with `elsewhere`.
pub struct TestHost;

impl Host for TestHost {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
    }

    fn serves(&self, key: &[u8]) -> bool {
        !key.starts_with(b"elsewhere")
    }

    fn serves_all(&self, prefix: &[u8]) -> bool {
        self.serves(prefix)
    }

    fn subscribers(&self, channel: &[u8], _: bool) -> usize {
        usize::from(channel == b"heard")
    }
}

pub struct Member {
    pub engine: Engine,
    pub context: Context,
}

impl Member {
    pub fn new() -> Member {
        Member { engine: Engine::new(Arc::new(TestHost)), context: Context::at(NOW_MS) }
    }

    pub fn loaded(parts: impl IntoIterator<Item = Vec<u8>>) -> Member {
        let (mut member, mut loader) = (Member::new(), Loader::default());
        parts.into_iter().for_each(|part| loader.add(&part).unwrap());
        member.engine.install(loader).unwrap();
        member
    }

    pub fn ask(&mut self, words: &[impl AsRef<[u8]>]) -> Resp {
        Resp::whole(self.engine.execute(&self.context, words))
    }

    /// Takes words with spaces between them, and gives the reply as text.
    pub fn say(&mut self, line: &str) -> String {
        self.ask(&Vec::from_iter(line.split(' '))).to_string()
    }

    pub fn eval(&mut self, script: &str) -> String {
        self.ask(&["EVAL", script, "0"]).to_string()
    }

    pub fn transact(&mut self, watched: &[(&str, Version)], lines: &[&str]) -> String {
        let commands = Vec::from_iter(lines.iter().map(|line| Vec::from_iter(line.split(' '))));
        Resp::whole(self.engine.transact(&self.context, watched, &commands)).to_string()
    }

    /// Seals a decision, which must have edits, and settles it.
    pub fn decide(&mut self) -> Vec<u8> {
        let decision = self.engine.seal().unwrap();
        self.engine.settle();
        decision
    }

    /// All that it holds, as a client would find it.
    pub fn contents(&mut self) -> Vec<Resp> {
        // At this time no key has expired, so looking changes nothing.
        contents(|words| Resp::whole(self.engine.execute(&Context::at(0), words)), true)
    }
}

/// Every key and its value. If it is to be `exact`, also the deadlines and the order of members.
pub fn contents(mut ask: impl FnMut(&[&[u8]]) -> Resp, exact: bool) -> Vec<Resp> {
    let mut all = Vec::new();
    for name in ask(&[b"KEYS", b"*"]).sorted(1).items {
        let key = &name.text[..];
        let (value, unordered_by) = match &ask(&[b"TYPE", key]).text[..] {
            b"string" => (ask(&[b"GET", key]), None),
            b"hash" => (ask(&[b"HGETALL", key]), Some(2)),
            b"set" => (ask(&[b"SMEMBERS", key]), Some(1)),
            b"zset" => (ask(&[b"ZRANGE", key, b"0", b"-1", b"WITHSCORES"]), None),
            b"stream" => {
                let info = ask(&[b"XINFO", b"STREAM", key, b"FULL", b"COUNT", b"0"]);
                (
                    if exact {
                        info
                    } else {
                        info.without(&[OF_ONE_SERVER, NEW_IN_REDIS_8].concat()).timeless()
                    },
                    None,
                )
            }
            _ => (ask(&[b"LRANGE", key, b"0", b"-1"]), None),
        };
        all.extend(exact.then(|| ask(&[b"PEXPIRETIME", key])));
        all.extend([name, unordered_by.filter(|_| !exact).into_iter().fold(value, Resp::sorted)]);
    }
    all
}
