//! One connection to the client port, from a client or from another cache server.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tokio::sync::{Mutex, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use viewsync_resp::{Command, CommandSpec, Reply, Session, Value};

use crate::cache::Cache;
use crate::command::{self, COMMANDS};
use crate::op::{self, MAX_VALUE_BYTES, Op};
use crate::state::encode;
use crate::wire::{Answer, PATIENCE, Question};

/// Each may come back with a value, so this bounds what a client that never reads can cost.
const KEYS_IN_FLIGHT: usize = 128;
const MAX_MGET_BYTES: usize = KEYS_IN_FLIGHT * MAX_VALUE_BYTES;

type Tagged = (u64, Answer);

pub struct Client {
    cache: Arc<Cache>,
    in_flight: Arc<Semaphore>,
    /// For each key, closes when the latest command that names it is done.
    latest: HashMap<Bytes, oneshot::Receiver<()>>,
    answered: mpsc::UnboundedSender<Tagged>,
    answers: Arc<Mutex<mpsc::UnboundedReceiver<Tagged>>>,
}

impl Session for Client {
    const COMMANDS: &[CommandSpec] = COMMANDS;

    async fn call(&mut self, Command { name, args }: Command) -> Reply {
        match (name, &args[..]) {
            ("peer", [question]) => self.answer_peer(question),
            ("info", _) => Value::bulk(self.cache.info()).into(),
            ("config", [verb, names @ ..]) => config(verb, names).into(),
            ("resume", [group, token @ ..]) => self.resume(group, token.first()).await.into(),
            _ => match command::parse(name, &args) {
                Ok((keys, op)) => self.start(name, keys.to_vec(), op).await,
                Err(text) => Value::error(text).into(),
            },
        }
    }
}

impl Client {
    pub fn new(cache: Arc<Cache>) -> Client {
        let (answered, answers) = mpsc::unbounded_channel();
        let in_flight = Arc::new(Semaphore::new(KEYS_IN_FLIGHT));
        let answers = Arc::new(Mutex::new(answers));
        Client { cache, in_flight, latest: HashMap::new(), answered, answers }
    }

    /// Pipelined commands run side by side, except that those for one key keep their order.
    async fn start(&mut self, name: &'static str, keys: Vec<Bytes>, op: Op) -> Reply {
        let places = keys.len().min(KEYS_IN_FLIGHT) as u32;
        let places = self.in_flight.clone().acquire_many_owned(places).await;
        if self.latest.len() > 2 * KEYS_IN_FLIGHT {
            self.latest
                .retain(|_, done| done.try_recv() == Err(oneshot::error::TryRecvError::Empty));
        }
        let earlier: Vec<_> = keys.iter().filter_map(|key| self.latest.remove(key)).collect();
        let mut running = Vec::new();
        for key in &keys {
            let (run, done) = oneshot::channel::<()>();
            running.push(run);
            self.latest.insert(key.clone(), done);
        }
        let cache = self.cache.clone();
        let task = tokio::spawn(async move {
            let _running = running;
            for done in earlier {
                let _ = done.await;
            }
            execute(&cache, name, keys, op).await
        });
        Reply::later(async move {
            let _places = places;
            task.await.unwrap_or(Value::error("INDOUBT the server is shutting down"))
        })
    }

    fn answer_peer(&self, question: &[u8]) -> Reply {
        let asked = postcard::from_bytes::<(u64, u64, &str, Question)>(question).ok();
        let Some((tag, shard, question)) = asked.and_then(|(layout, tag, group, question)| {
            let shard = self.cache.shard(group.as_bytes())?;
            (layout == self.cache.layout.fingerprint).then_some((tag, shard, question))
        }) else {
            return Value::error("ERR not from a server with the same groups and prefixes").into();
        };
        let (pending, answered) = (shard.answer(question), self.answered.clone());
        tokio::spawn(async move {
            let _ = answered.send((tag, timeout(PATIENCE, pending).await.unwrap_or(Answer::Lost)));
        });
        // Every question gets one reply, which carries whichever answer is ready first.
        let answers = self.answers.clone();
        Reply::later(async move {
            answers.lock().await.recv().await.map_or(Value::Null, |next| Value::bulk(encode(&next)))
        })
    }

    async fn resume(&mut self, group: &[u8], offered: Option<&Bytes>) -> Value {
        match self.cache.server.fleet().auth().operator_token() {
            Ok(None) => {}
            Ok(Some(token)) if offered.is_some_and(|offered| token.matches(offered)) => {}
            _ => return Value::error("NOPERM RESUME needs the operator token"),
        }
        match self.cache.shard(group) {
            Some(shard) => value_of(shard.resume().await),
            None => Value::error("ERR no such group"),
        }
    }
}

async fn execute(cache: &Cache, name: &str, mut keys: Vec<Bytes>, op: Op) -> Value {
    if keys.len() == 1 && name != "mget" {
        return match (name, cache.execute(keys.remove(0), op).await) {
            ("setnx", op::Reply::Ok) => Value::Integer(1),
            ("setnx", op::Reply::Nil) => Value::Integer(0),
            (_, reply) => value_of(reply),
        };
    }
    let mut replies =
        stream::iter(keys).map(|key| cache.execute(key, op.clone())).buffered(KEYS_IN_FLIGHT);
    let (mut values, mut bytes, mut count) = (Vec::new(), 0, 0);
    while let Some(reply) = replies.next().await {
        match &reply {
            // Any other error would promise that none of the keys was deleted.
            op::Reply::Error(text) if !op.is_read() => {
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
