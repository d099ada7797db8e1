//! The two commands: which store is the source, and which the destination.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use viewsync_ops::{few, print_error, print_line};

use crate::connection::{Connection, Login, is_url};
use crate::private_redis::PrivateRedis;
use crate::store::Store;
use crate::transfer::{CLOCKS_DIFFER_MS, Choices, Transfer};

/// The arguments of `import`.
#[derive(Debug, clap::Args)]
pub struct Import {
    /// An RDB file, or a running Redis as `redis://[USER@]HOST:PORT`, or `rediss://` for TLS
    redis: String,
    /// The client port of any server, written in the same way
    cache: String,
    #[command(flatten)]
    options: Options,
}

/// The arguments of `export`.
#[derive(Debug, clap::Args)]
pub struct Export {
    /// The client port of any server, as `redis://[USER@]HOST:PORT`, or `rediss://` for TLS
    cache: String,
    /// A running Redis, written in the same way, or an RDB file that does not exist yet
    redis: String,
    #[command(flatten)]
    options: Options,
}

#[derive(Debug, clap::Args)]
struct Options {
    /// The file with the cache's token for clients, or for USER
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The authority of the cache's certificates, such as certs/ca.pem [default: the system's]
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// The file with Redis's password
    #[arg(long, value_name = "FILE")]
    redis_password_file: Option<PathBuf>,
    /// The authority of Redis's certificate [default: the system's]
    #[arg(long, value_name = "FILE")]
    redis_cacert: Option<PathBuf>,
    /// The database of Redis. Without this, an import refuses keys in any but the URL's, which is 0 by default
    #[arg(long, value_name = "NUMBER")]
    db: Option<u32>,
    /// The program that reads or writes an RDB file. It must be as new as the Redis or Valkey that wrote the file
    #[arg(long, default_value = "redis-server", value_name = "PROGRAM")]
    redis_server: PathBuf,
    #[command(flatten)]
    choices: Choices,
}

impl Options {
    fn cache(&self, url: &str) -> anyhow::Result<Store> {
        let (secret_file, cacert) = (self.token_file.as_deref(), self.cacert.as_deref());
        Store::cache(Connection::open("the cache", url, Login { secret_file, cacert, db: None })?)
    }

    fn redis(&self, url: &str) -> anyhow::Result<Store> {
        let (secret_file, cacert) =
            (self.redis_password_file.as_deref(), self.redis_cacert.as_deref());
        Store::redis(Connection::open("Redis", url, Login { secret_file, cacert, db: self.db })?)
    }

    /// The store lasts as long as the server.
    fn file(&self, loaded: Option<&Path>, dir: &Path) -> anyhow::Result<(Store, PrivateRedis)> {
        let server = PrivateRedis::start(&self.redis_server, loaded, dir)?;
        let login = Login { db: self.db, ..Login::default() };
        Ok((Store::redis(Connection::open("the file", &server.url(), login)?)?, server))
    }
}

impl Import {
    /// After an error, each key of the cache is either as it was, or whole.
    pub fn run(self) -> anyhow::Result<()> {
        let Import { redis, cache, options } = self;
        let mut cache = options.cache(&cache)?;
        let (mut redis, _server) = if is_url(&redis) {
            (options.redis(&redis)?, None)
        } else {
            let loaded = options.file(Some(Path::new(&redis)), &std::env::temp_dir());
            let (mut file, server) = loaded.with_context(|| format!("cannot read {redis}"))?;
            // Its server drops what has expired by this machine's clock, and no later pass could tell.
            let ahead_ms = file.unix_ms()?.saturating_sub(cache.unix_ms()?);
            ensure!(
                ahead_ms <= CLOCKS_DIFFER_MS,
                "nothing was written, since this machine's clock is {} s ahead of the cache's, and \
                 keys would expire early: set the clock that is wrong",
                ahead_ms / 1000
            );
            (file, Some(server))
        };
        if options.db.is_none() {
            let others = few(redis.other_databases()?, 8);
            ensure!(
                others.is_empty(),
                "nothing was written, since the cache has one database, and there are keys in {others} too: \
                 choose one with --db"
            );
        }
        let mut transfer = Transfer::new(options.choices);
        if transfer.check(&mut redis, &mut cache)? {
            transfer.copy(&mut redis, &mut cache)?;
            transfer.verify(&mut redis, &mut cache)?;
        }
        transfer.report(&cache);
        Ok(())
    }
}

impl Export {
    /// After an error there is no file, and each key of a running Redis is either as it was, or whole.
    pub fn run(self) -> anyhow::Result<()> {
        let Export { cache, redis, options } = self;
        let mut cache = options.cache(&cache)?;
        if cache.key_count().is_none() {
            print_error(
                "the cache does not count its keys for this user, who may see only some of them",
            );
        }
        let mut transfer = Transfer::new(options.choices.clone());
        if !is_url(&redis) {
            let written = write_file(transfer, &mut cache, Path::new(&redis), &options);
            return written.with_context(|| format!("{redis} was not written"));
        }
        let mut redis = options.redis(&redis)?;
        if transfer.check(&mut cache, &mut redis)? {
            transfer.copy(&mut cache, &mut redis)?;
            transfer.verify(&mut cache, &mut redis)?;
        }
        transfer.report(&redis);
        Ok(())
    }
}

/// What is verified is the saved file, as another server loads it.
fn write_file(
    mut transfer: Transfer,
    cache: &mut Store,
    path: &Path,
    options: &Options,
) -> anyhow::Result<()> {
    ensure!(path.symlink_metadata().is_err(), "it exists already: give another name");
    let dir = std::path::absolute(path)?.parent().context("that is not a file's name")?.to_owned();
    let (mut store, writer) = options.file(None, &dir)?;
    if transfer.check(cache, &mut store)? {
        transfer.copy(cache, &mut store)?;
    }
    if !options.choices.dry_run {
        let draft = writer.save(&dir)?;
        let (mut saved, _reader) = options.file(Some(&draft), &std::env::temp_dir())?;
        transfer.verify(cache, &mut saved)?;
        draft.persist_noclobber(path)?;
        // Many network shares cannot sync a directory, and need not.
        let _ = std::fs::File::open(&dir).and_then(|it| it.sync_all());
        print_line(format!("wrote {}", path.display()));
    }
    transfer.report(&store);
    Ok(())
}
