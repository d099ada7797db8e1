//! Listing, reading and writing keys, in the cache or in Redis.

use anyhow::{Context, anyhow, bail, ensure};
use redis::Value;
use viewsync_engine::{DISPUTED_WORD_BYTES, DumpPages, Dumped, MAX_KEY_BYTES, Packing};

use crate::connection::{Connection, Pipeline, first_error};
use crate::scratch;

/// The longest word that Redis takes by default.
const REDIS_WORD_BYTES: usize = 512 << 20;
/// So many parts of one collection are written at a time, and so many pages read.
const PARTS_AT_ONCE: usize = 8;
const PAGES_AT_ONCE: usize = 32;
/// How often a write is sent whose watch fails.
const MOST_TRIES: usize = 100;

pub struct Held {
    pub value: Dumped,
    /// The last millisecond of Unix time in which it exists.
    pub deadline_ms: Option<u64>,
}

/// What a store has under a key.
pub enum Found {
    Nothing,
    Value(Held),
    /// Why the cache could not hold it.
    Unsupported(String),
}

pub struct Write {
    pub key: Vec<u8>,
    pub held: Held,
    /// If not, a key that exists is left as it is.
    pub replaces: bool,
}

#[derive(PartialEq)]
enum Dialect {
    Cache,
    Redis,
    /// Before 7.0, it tells only how long a key has left.
    OldRedis,
}

pub struct Store {
    connection: Connection,
    dialect: Dialect,
}

/// A key, for a message.
pub fn quoted(key: &[u8]) -> String {
    format!(
        "\"{}{}\"",
        key[..key.len().min(80)].escape_ascii(),
        if key.len() > 80 { "..." } else { "" }
    )
}

fn cannot_write(write: &Write) -> String {
    format!("cannot write {}", quoted(&write.key))
}

fn forbids_a_key(error: &str) -> bool {
    error.starts_with("NOPERM") && error.contains("permissions to access")
}

fn field<'a>(info: &'a str, name: &str) -> Option<&'a str> {
    info.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(':'))
}

impl Store {
    pub fn cache(mut connection: Connection) -> anyhow::Result<Store> {
        let info: String = connection.call(&["INFO"])?;
        ensure!(
            field(&info, "viewsync_version").is_some(),
            "what was given as the cache is not one: are the two in the wrong order?"
        );
        ensure!(
            field(&info, "cluster_enabled") != Some("1"),
            "give the cache's client port, and not its cluster port"
        );
        ensure!(
            connection.call::<String>(&["ACL", "WHOAMI"])? != "operator",
            "the operator can read a group that has halted after a loss: give a client's token"
        );
        // Its pipelines are long, and it would rather wait than be refused.
        connection.call::<()>(&["CLIENT", "DEADLINE", "0"])?;
        Ok(Store { connection, dialect: Dialect::Cache })
    }

    pub fn redis(mut connection: Connection) -> anyhow::Result<Store> {
        let info: String = connection.call(&["INFO", "server"])?;
        let major =
            field(&info, "redis_version").and_then(|it| it.split('.').next()?.parse::<u32>().ok());
        let dialect = match major {
            _ if field(&info, "viewsync_version").is_some() => return Store::cache(connection),
            Some(7..) => Dialect::Redis,
            _ => Dialect::OldRedis,
        };
        Ok(Store { connection, dialect })
    }

    pub fn name(&self) -> &'static str {
        self.connection.name
    }

    pub fn is_cache(&self) -> bool {
        self.dialect == Dialect::Cache
    }

    /// Fails for a replica, which can lack writes for a minute before it knows.
    pub fn check_current(&mut self) -> anyhow::Result<()> {
        let info: String = self.connection.call(&["INFO", "replication"])?;
        ensure!(
            field(&info, "role") != Some("slave"),
            "Redis is a replica, and may lack writes: use the primary"
        );
        Ok(())
    }

    /// By its own clock.
    pub fn unix_ms(&mut self) -> anyhow::Result<u64> {
        let (seconds, micros): (u64, u64) = self.connection.call(&["TIME"])?;
        Ok(seconds * 1000 + micros / 1000)
    }

    /// Those that have keys.
    pub fn other_databases(&mut self) -> anyhow::Result<Vec<String>> {
        let info: String = self.connection.call(&["INFO", "keyspace"])?;
        let names = info.lines().filter_map(|it| Some(it.split_once(":keys=")?.0));
        let own = format!("db{}", self.connection.db);
        Ok(names.filter(|it| it.starts_with("db") && *it != own).map(String::from).collect())
    }

    /// Unless the user may not ask.
    pub fn key_count(&mut self) -> Option<u64> {
        self.connection.call(&["DBSIZE"]).ok()
    }

    /// The most that the cache has room for, with no key evicted. A server knows that only if it is a member of every group.
    pub fn room_bytes(&mut self) -> anyhow::Result<Option<u64>> {
        if self.dialect != Dialect::Cache {
            return Ok(None);
        }
        let info: String = self.connection.call(&["INFO"])?;
        let groups =
            self.connection.call::<Vec<Value>>(&["SENTINEL", "MASTERS"]).map(|it| it.len());
        let own = info
            .lines()
            .filter(|it| it.starts_with("group_") && it.contains(":state=serving"))
            .count();
        let number = |name| field(&info, name)?.parse::<u64>().ok();
        let knows = groups.is_ok_and(|all| all == own);
        Ok(number("maxmemory")
            .zip(number("used_memory"))
            .filter(|_| knows)
            .map(|(most, used)| most.saturating_sub(used)))
    }

    /// About `count` keys, and the next cursor, which is 0 at the end.
    pub fn scan(
        &mut self,
        cursor: u64,
        count: usize,
        pattern: Option<&str>,
    ) -> anyhow::Result<(u64, Vec<Vec<u8>>)> {
        let (cursor, count) = (cursor.to_string(), count.to_string());
        let words = ["SCAN", &cursor, "COUNT", &count, "MATCH", pattern.unwrap_or_default()];
        let (next, mut keys): (u64, Vec<Vec<u8>>) =
            self.connection.call(&words[..if pattern.is_some() { 6 } else { 4 }])?;
        keys.retain(|it| !scratch::is_scratch(it));
        Ok((next, keys))
    }

    /// How long each key has left by the store's own clock: 0 if it is gone, and `u64::MAX` if it has no deadline.
    pub fn lives_ms(&mut self, keys: &[impl AsRef<[u8]>]) -> anyhow::Result<Vec<u64>> {
        let mut pipeline = Pipeline::default();
        for key in keys {
            pipeline.add(&[b"PTTL", key.as_ref()]);
        }
        let replies = Value::Array(self.connection.exchange(&pipeline)?);
        let life = |it: i64| if it == -1 { u64::MAX } else { it.max(0) as u64 };
        Ok(self.connection.parse::<Vec<i64>>(replies)?.into_iter().map(life).collect())
    }

    /// No write of an earlier import takes effect after this. One that is still running sends its own again.
    pub fn void_earlier_writes(&mut self) -> anyhow::Result<()> {
        if !self.is_cache() {
            return Ok(());
        }
        let replies = self.connection.exchange(Pipeline::default().add(&["VOIDSTAMPS"]))?;
        match replies.iter().find_map(first_error) {
            Some(error) if error.starts_with("ERR unsupported command") => {
                bail!("a server of the cache is of an older release: finish the upgrade")
            }
            // Such a user is refused later, with the name of a key.
            Some(error) if error.starts_with("NOPERM User") => Ok(()),
            Some(error) => bail!("cannot write to every group: {} says: {error}", self.name()),
            None => Ok(()),
        }
    }

    pub fn read(&mut self, keys: &[&[u8]]) -> anyhow::Result<Vec<Found>> {
        let mut pipeline = Pipeline::default();
        for key in keys {
            match self.dialect {
                Dialect::Cache => pipeline.add(&[b"DUMPPAGE", *key, b"0"]),
                Dialect::Redis => pipeline.add(&[b"DUMP", *key]).add(&[b"PEXPIRETIME", *key]),
                Dialect::OldRedis => {
                    pipeline.add(&[b"DUMP", *key]).add(&[b"PTTL", *key]).add(&["TIME"])
                }
            };
        }
        let mut replies = self.connection.exchange(&pipeline)?.into_iter();
        let mut next = || replies.next().expect("each command has a reply");
        let found = keys.iter().map(|key| {
            let found = match self.dialect {
                Dialect::Cache => self.read_pages(key, next()),
                _ => self.read_dump(key, &mut next),
            };
            found.with_context(|| format!("cannot read {}", quoted(key)))
        });
        found.collect()
    }

    /// A page's length is known only once it has come. So those that are asked for ahead are guessed to be like the last.
    fn read_pages(&mut self, key: &[u8], first: Value) -> anyhow::Result<Found> {
        let (mut pages, mut asked) = (DumpPages::default(), vec![(0, first)]);
        loop {
            let (mut step, mut fitted) = (0, 0);
            for (rank, reply) in asked {
                if rank != pages.rank() {
                    break;
                }
                let Some(page) = self.connection.parse::<Option<Vec<u8>>>(reply)? else {
                    return Ok(Found::Nothing);
                };
                let changed = |_| {
                    anyhow!("it has changed meanwhile: stop the programs that write to the cache")
                };
                if let Some((value, deadline_ms)) = pages.add(&page).map_err(changed)? {
                    return Ok(Found::Value(Held { value, deadline_ms }));
                }
                (step, fitted) = (pages.rank() - rank, fitted + 1);
            }
            let ranks = (pages.rank()..).step_by(step).take(PAGES_AT_ONCE.min(2 * fitted));
            let mut pipeline = Pipeline::default();
            for rank in ranks.clone() {
                pipeline.add(&[b"DUMPPAGE", key, rank.to_string().as_bytes()]);
            }
            asked = ranks.zip(self.connection.exchange(&pipeline)?).collect();
        }
    }

    fn read_dump(&mut self, key: &[u8], mut next: impl FnMut() -> Value) -> anyhow::Result<Found> {
        let payload: Option<Vec<u8>> = self.connection.parse(next())?;
        let time_ms: i64 = self.connection.parse(next())?;
        let (since_s, since_us): (u64, u64) = match self.dialect {
            Dialect::OldRedis => self.connection.parse(next())?,
            _ => (0, 0),
        };
        // -2 says that it has just expired, and -1 that it never will.
        let Some(payload) = payload.filter(|_| time_ms != -2) else { return Ok(Found::Nothing) };
        let deadline_ms =
            u64::try_from(time_ms).ok().map(|it| it + since_s * 1000 + since_us / 1000);
        Ok(match Dumped::from_payload(&payload) {
            _ if key.len() > MAX_KEY_BYTES => Found::Unsupported("key is larger than 8 KiB".into()),
            Ok(value) => Found::Value(Held { value, deadline_ms }),
            Err(why) => Found::Unsupported(why.text().trim_start_matches("ERR ").into()),
        })
    }

    /// Why it could not be written here.
    pub fn objection(&self, key: &[u8], value: &Dumped) -> Option<&'static str> {
        match self.dialect {
            Dialect::Cache => (!value.is_one_part() && !scratch::has_room(key))
                .then_some("the key of so large a collection must be 27 bytes short of 8 KiB"),
            _ => (value.memory_bytes(key) > REDIS_WORD_BYTES
                && value.payload().len() > REDIS_WORD_BYTES)
                .then_some("Redis restores no value that is larger than 512 MiB"),
        }
    }

    fn is_one_command(&self, value: &Dumped) -> bool {
        self.dialect != Dialect::Cache || value.is_one_part()
    }

    /// Fails if this user cannot write such a value near this key, as where the store is too old for it. Nothing stays.
    pub fn try_writing(&mut self, key: &[u8], value: &Dumped) -> anyhow::Result<()> {
        let (name, mut trial) = (scratch::beside(key), Pipeline::default());
        trial.add(&["MULTI"]);
        match value.parts(&name).next().filter(|_| !self.is_one_command(value)) {
            Some(part) => trial.add(&part),
            None => trial.add(&[b"RESTORE", &name[..], b"0", &value.payload()]),
        };
        let replies = self.connection.exchange(trial.add(&[b"DEL", &name[..]]).add(&["EXEC"]))?;
        match first_error(&Value::Array(replies)) {
            // A user may have the key and not its scratch key. Then nothing can be tried.
            Some(error) if !forbids_a_key(&error) => bail!("{} says: {error}", self.name()),
            _ => Ok(()),
        }
    }

    /// Fails if this value needs a scratch key, which this user may not have.
    pub fn check_scratch(&mut self, key: &[u8], value: &Dumped) -> anyhow::Result<()> {
        if self.is_one_command(value) {
            return Ok(());
        }
        self.connection.call(&[b"EXISTS", &scratch::beside(key)[..]]).with_context(|| {
            format!(
                "{} is large, so it is built under a longer name, which the user must be allowed",
                quoted(key)
            )
        })
    }

    fn succeed(&mut self, pipeline: &Pipeline) -> anyhow::Result<Vec<Value>> {
        let replies = self.connection.exchange(pipeline)?;
        self.connection.parse(Value::Array(replies))
    }

    /// Has Redis pack a stream of its own, since its version does not tell. Nothing stays.
    fn packing_for(&mut self, write: &Write) -> anyhow::Result<Packing> {
        let (name, mut trial) = (scratch::beside(&write.key), Pipeline::default());
        trial.add(&["MULTI"]).add(&[b"XADD", &name[..], b"1", b"f", &[b'x'; DISPUTED_WORD_BYTES]]);
        trial.add(&[b"DUMP", &name[..]]).add(&[b"DEL", &name[..]]).add(&["EXEC"]);
        let last = self.succeed(&trial)?.pop().unwrap_or(Value::Nil);
        let (_, payload, _): (Value, Vec<u8>, Value) = self.connection.parse(last)?;
        Packing::shown_by(&payload).map_err(|_| anyhow!("Redis packs a stream in an unknown way"))
    }

    pub fn write(&mut self, writes: &[Write]) -> anyhow::Result<()> {
        let packing = match writes.iter().find(|it| !self.is_cache() && it.held.value.is_disputed())
        {
            Some(write) => self.packing_for(write).with_context(|| cannot_write(write))?,
            None => Packing::Usual,
        };
        let (small, large) =
            writes.iter().partition::<Vec<_>, _>(|it| self.is_one_command(&it.held.value));
        // What has taken a key meanwhile is found when it is verified.
        self.commit(small, "BUSYKEY", |Write { key, held, replaces }, out| {
            let deadline = held.deadline_ms.unwrap_or(0).to_string();
            let words = [
                b"RESTORE",
                &key[..],
                deadline.as_bytes(),
                &held.value.payload_in(packing),
                b"ABSTTL",
                b"REPLACE",
            ];
            out.add(&words[..5 + usize::from(*replaces)]);
        })?;
        for write in large {
            let name = scratch::beside(&write.key);
            let built = self.build(&name, &write.held).with_context(|| cannot_write(write));
            let placed = built.and_then(|()| self.rename(&name, write));
            let deleted = self.connection.call::<()>(&[b"DEL", &name[..]]);
            placed.and(deleted.with_context(|| cannot_write(write)))?;
        }
        Ok(())
    }

    /// Sends each write's commands, and fails at any error that does not begin with `harmless`.
    ///
    /// In the cache, each is a transaction that watches its key from before it was sent. So however late it arrives,
    /// it undoes nothing that was written after this program had gone.
    fn commit(
        &mut self,
        mut writes: Vec<&Write>,
        harmless: &str,
        add: impl Fn(&Write, &mut Pipeline),
    ) -> anyhow::Result<()> {
        for _ in 0..MOST_TRIES {
            let (mut pipeline, mut lengths) = (Pipeline::default(), Vec::new());
            let mut stamps = self.stamps(&writes)?.into_iter();
            for write in &writes {
                let before = pipeline.commands();
                match stamps.next() {
                    Some(stamp) => {
                        pipeline.add(&[b"WATCHFROM", &write.key[..], &stamp]).add(&["MULTI"]);
                        add(write, &mut pipeline);
                        pipeline.add(&["EXEC"]);
                    }
                    None => add(write, &mut pipeline),
                }
                lengths.push(pipeline.commands() - before);
            }
            let mut replies = self.connection.exchange(&pipeline)?.into_iter();
            for (write, length) in std::mem::take(&mut writes).into_iter().zip(lengths) {
                let replies = Vec::from_iter(replies.by_ref().take(length));
                if let Some(error) =
                    replies.iter().find_map(first_error).filter(|it| !it.starts_with(harmless))
                {
                    bail!("{}: {} says: {error}", cannot_write(write), self.name());
                }
                // A watch also fails when a key moves, or one that shares its version is removed.
                writes.extend((replies.last() == Some(&Value::Nil)).then_some(write));
            }
            if writes.is_empty() {
                return Ok(());
            }
        }
        bail!("{}: it keeps changing", cannot_write(writes[0]))
    }

    /// One for each write to the cache, and none for Redis.
    fn stamps(&mut self, writes: &[&Write]) -> anyhow::Result<Vec<Vec<u8>>> {
        let mut pipeline = Pipeline::default();
        for write in writes.iter().filter(|_| self.is_cache()) {
            pipeline.add(&[b"KEYSTAMP", &write.key[..]]);
        }
        let replies = self.connection.exchange(&pipeline)?;
        let stamp = |(write, reply): (&&Write, Value)| {
            self.connection.parse(reply).with_context(|| cannot_write(write))
        };
        writes.iter().zip(replies).map(stamp).collect()
    }

    fn build(&mut self, name: &[u8], held: &Held) -> anyhow::Result<()> {
        let (mut parts, mut have_found_it) = (held.value.parts(name).peekable(), Vec::new());
        while parts.peek().is_some() {
            let mut pipeline = Pipeline::default();
            for part in parts.by_ref().take(PARTS_AT_ONCE) {
                pipeline.add(&["MULTI"]).add(&[b"EXISTS", name]).add(&part);
                pipeline.add(&[b"PEXPIRE", name, scratch::LIFETIME_MS]).add(&["EXEC"]);
            }
            let replies = self.succeed(&pipeline)?;
            let results = replies.iter().filter_map(|it| it.as_sequence()?.first());
            have_found_it.extend(results.map(|it| *it == Value::Int(1)));
        }
        ensure!(
            have_found_it[1..].iter().all(|it| *it),
            "its first parts have expired or been evicted"
        );
        Ok(())
    }

    fn rename(&mut self, name: &[u8], write: &Write) -> anyhow::Result<()> {
        // A deadline that has passed deletes the key. To rename it is then an error, and the only one that is no fault.
        self.commit(vec![write], "ERR no such key", |Write { key, held, replaces }, out| {
            match held.deadline_ms {
                Some(at_ms) => out.add(&[b"PEXPIREAT", name, at_ms.to_string().as_bytes()]),
                None => out.add(&[b"PERSIST", name]),
            };
            out.add(&[if *replaces { &b"RENAME"[..] } else { b"RENAMENX" }, name, key]);
            out.add(&[b"DEL", name]);
        })
    }
}
