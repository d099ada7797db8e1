//! One connection to the client port.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{oneshot, watch};
use viewsync_ops::Secrets;
use viewsync_resp::{Account, Command, CommandSpec, Library, Reply, Session, Value};

use crate::cache::{Cache, SlowLookup};
use crate::command::{self, COMMANDS};
use crate::era::Opened;
use crate::neighbours::Neighbours;
use crate::op::{self, MAX_VALUE_BYTES, Op};
use crate::pipeline::Pipeline;
use crate::queue::BUSY;
use crate::refill::{NOT_THE_OPERATOR, Refill};
use crate::resume;
use crate::wire::Request;

const MAX_MGET_BYTES: usize = 128 * MAX_VALUE_BYTES;
const HELD_UP_AFTER: Duration = Duration::from_millis(400);

pub struct Client {
    cache: Arc<Cache>,
    secrets: watch::Receiver<Secrets>,
    pipeline: Pipeline,
    account: Arc<Account>,
    slow_lookup: SlowLookup,
    opened: Opened,
    refill: Refill,
    neighbours: Arc<Neighbours>,
    library: Library,
}

impl Session for Client {
    const COMMANDS: &[CommandSpec] = COMMANDS;

    fn account(&self) -> Option<Arc<Account>> {
        Some(self.account.clone())
    }

    async fn call(&mut self, command: Command) -> Reply {
        let Command { name, args, by_operator, waited, library } = command;
        self.library = library;
        self.cache.metrics.count_command(name);
        match (name, &args[..]) {
            ("info", _) => Value::bulk(self.cache.info()).into(),
            ("config", [verb, names @ ..]) => config(verb, names).into(),
            ("refill", args) => value_of(self.refill.run(&self.cache, args, by_operator)).into(),
            _ if self.refill.bars(by_operator) => Value::error(NOT_THE_OPERATOR).into(),
            ("resume", args) => self.resume(args, by_operator).await.into(),
            _ => match command::parse(name, &args) {
                Ok((keys, _)) if !by_operator && self.is_futile(keys, waited) => {
                    Value::error(BUSY).into()
                }
                Ok((keys, op)) => self.start(name, keys, op, by_operator, waited).await,
                Err(text) => Value::error(text).into(),
            },
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.cache.metrics.connections.dec();
    }
}

impl Client {
    pub fn new(cache: Arc<Cache>, secrets: watch::Receiver<Secrets>) -> Client {
        cache.metrics.connections.inc();
        let (account, pipeline) = (cache.unread.open(), Pipeline::new());
        let (opened, refill, neighbours) = (Opened::now(), Refill::default(), Arc::default());
        Client {
            cache,
            secrets,
            pipeline,
            account,
            slow_lookup: None,
            opened,
            refill,
            neighbours,
            library: Library::Other,
        }
    }

    /// Replies leave in order. So on a connection that is held up, an overloaded fleet would spend what
    /// little it has on commands whose clients have given up, and have sent them again elsewhere.
    fn is_futile(&self, keys: &[Bytes], waited: Duration) -> bool {
        waited.max(self.pipeline.longest_wait()) >= HELD_UP_AFTER
            && self.cache.peers.is_overloaded()
            && keys.iter().any(|key| self.cache.is_outside_the_group_of(key))
    }

    /// Pipelined commands run side by side, except that those for one key keep their order.
    async fn start(
        &mut self,
        name: &'static str,
        keys: &[Bytes],
        op: Op,
        by_operator: bool,
        waited: Duration,
    ) -> Reply {
        let (metrics, began) = (self.cache.metrics.clone(), Instant::now());
        let unanswered = self.neighbours.start(!op.is_read(), self.library);
        let directory = self.cache.directory_for(keys, &mut self.slow_lookup).await;
        let (traffic, places) = self.pipeline.admit(keys, op.is_read()).await;
        // An operator's commands are a bulk load, which is meant to wait in the socket.
        let waited = if by_operator { Duration::ZERO } else { waited + began.elapsed() };
        self.opened.has_written |= by_operator && !op.is_read();
        let submit = |key: &Bytes| {
            let request = Request { by_operator, ..Request::new(key.clone(), op.clone()) };
            let account = self.account.clone();
            directory.submit(request, traffic, account, waited, &self.opened, &self.refill)
        };
        let replies = keys.iter().map(submit).collect();
        Reply::later(async move {
            let value = gather(name, replies).await;
            places.finish(&value);
            metrics.observe_latency(name, began.elapsed());
            unanswered.answer(value)
        })
    }

    /// Waits for the connection's earlier commands, or the end of a refill would race with buyers.
    async fn resume(&mut self, args: &[Bytes], by_operator: bool) -> Value {
        let unanswered = self.neighbours.start(true, self.library);
        self.pipeline.drained().await;
        let secrets = self.secrets.borrow().clone();
        let reply =
            resume::run(&self.cache, &secrets, args, by_operator, &mut self.opened, &self.refill)
                .await;
        unanswered.answer(value_of(reply))
    }
}

/// Makes a command's reply of those for its keys.
async fn gather(name: &str, replies: Vec<oneshot::Receiver<op::Reply>>) -> Value {
    let is_single = replies.len() == 1 && name != "mget";
    let (mut values, mut bytes, mut count) = (Vec::new(), 0, 0);
    for reply in replies {
        let Ok(reply) = reply.await else {
            return Value::error("INDOUBT the connection is closing");
        };
        match &reply {
            op::Reply::Ok if name == "setnx" => return Value::Integer(1),
            op::Reply::Nil if name == "setnx" => return Value::Integer(0),
            _ if is_single => return value_of(reply),
            // Any other error would promise that none of the keys was deleted.
            op::Reply::Error(text) if name == "del" => {
                return Value::error(format!("INDOUBT some keys may have been deleted: {text}"));
            }
            op::Reply::Error(_) => return value_of(reply),
            op::Reply::Integer(found) => count += found,
            op::Reply::Value(value) => bytes += value.len(),
            op::Reply::Ok | op::Reply::Nil => {}
        }
        if bytes > MAX_MGET_BYTES {
            return Value::error("ERR reply is larger than 15 MiB");
        }
        values.push(value_of(reply));
    }
    if name == "mget" { Value::Array(values) } else { Value::Integer(count) }
}

fn value_of(reply: op::Reply) -> Value {
    match reply {
        op::Reply::Ok => Value::OK,
        op::Reply::Nil => Value::Null,
        op::Reply::Integer(number) => Value::Integer(number),
        op::Reply::Value(bytes) => Value::Bulk(bytes),
        op::Reply::Error(text) => Value::error(text),
    }
}

/// `redis-benchmark` asks for these two, and warns if it gets no answer.
fn config(verb: &[u8], names: &[Bytes]) -> Value {
    if !verb.eq_ignore_ascii_case(b"get") {
        return Value::error("ERR settings are changed in the fleet file");
    }
    let known = [("save", ""), ("appendonly", "no")].into_iter();
    let asked = known.filter(|(name, _)| names.iter().any(|asked| asked == name));
    Value::map(asked.map(|(name, value)| (name, Value::bulk(value))))
}
