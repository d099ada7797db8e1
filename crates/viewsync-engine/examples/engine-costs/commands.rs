//! What each kind of command costs an owner and a replica, beside the time that Redis reports for it.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use viewsync_engine::Command;

use crate::{context, decide, engine, timed, words};

const UNLOCK: &str =
    "if redis.call('get', KEYS[1]) == ARGV[1] then return redis.call('pexpire', KEYS[1], 9e6) end";
const BASKET: &str = "if redis.call('exists', unpack(KEYS)) > 0 then return redis.call('del', unpack(KEYS)) end \
    for _, key in ipairs(KEYS) do redis.call('set', key, ARGV[1], 'px', 9e6) end return 0";

/// Commands in each decision.
const BATCH: usize = 50;

pub struct Redis(BufReader<UnixStream>);

impl Redis {
    pub fn at(socket: String) -> Redis {
        Redis(BufReader::new(UnixStream::connect(socket).unwrap()))
    }

    /// Gives the lines of the replies.
    pub fn send(&mut self, commands: &[Vec<String>]) -> Vec<String> {
        let mut request = String::new();
        for words in commands {
            request += &format!("*{}\r\n", words.len());
            request.extend(words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())));
        }
        self.0.get_mut().write_all((request + "PING\r\n").as_bytes()).unwrap();
        (&mut self.0).lines().map(Result::unwrap).take_while(|line| line != "+PONG").collect()
    }

    /// With all its subcommands.
    pub fn time_in(&mut self, command: &str) -> Duration {
        let lines = self.send(&[words("INFO|commandstats", 0)]);
        let name = format!("cmdstat_{}", command.to_lowercase());
        let own = lines.iter().filter(|it| it.split([':', '|']).next() == Some(&name));
        let micros =
            own.map(|line| line.split(',').find_map(|it| it.strip_prefix("usec=")).unwrap());
        micros.map(|it| Duration::from_micros(it.parse().unwrap())).sum()
    }
}

pub fn measure(socket: Option<String>) {
    let mut redis = socket.map(Redis::at);
    println!("| ns for | among | owner | replica | Redis |\n| --- | --- | --- | --- | --- |");
    let evalsha =
        |script, rest| format!("EVALSHA|{}|{rest}", sha1_smol::Sha1::from(script).digest());
    for (fill, command) in [
        ("SET|seat:#|ann", "GET|seat:#"),
        ("SET|seat:#|ann", "SET|seat:#|bob|NX"),
        ("SET|seat:#|ann", "SET|seat:#|bob"),
        ("SET|seat:#|ann|PX|9000000", "SET|seat:#|bob|PX|900000#"),
        ("SET|seat:#|ann|PX|9000000", "SET|new:%|bob|NX|PX|9000000"),
        ("SET|seat:#|0", "INCR|seat:#"),
        ("SET|seat:#|0", "INCRBYFLOAT|seat:#|0.1"),
        ("HSET|h|#|ann", "HGET|h|#"),
        ("HSET|h|#|ann", "HSET|h|#|bob"),
        ("HSET|h:#|a|1|b|2|c|3|d|4", "HGETALL|h:#"),
        ("SADD|s|m#", "SISMEMBER|s|m#"),
        ("ZADD|z|#|m#", "ZINCRBY|z|7|m#"),
        ("ZADD|z|#|m#", "ZRANK|z|m#"),
        ("ZADD|z|#.5|m#", "ZRANGE|z|#|+inf|BYSCORE|LIMIT|0|10|WITHSCORES"),
        ("RPUSH|l|#", "LMOVE|l|l|LEFT|RIGHT"),
        ("RPUSH|l|#", "LSET|l|#|x"),
        ("RPUSH|l|#", "LRANGE|l|0|99"),
        ("SET|seat:#|ann", &evalsha(UNLOCK, "1|seat:#|ann")),
        ("SET|seat:#|ann", &evalsha(BASKET, "4|a#|b#|c#|d#|ann")),
    ] {
        for among in [100, 1_000_000] {
            measure_one(fill, command, among, 200_000, redis.as_mut());
        }
    }
    let set = format!("SET|page:#|{}", "v".repeat((1 << 20) - 1000));
    for command in [&set, "GET|page:#", "APPEND|page:#|v"] {
        measure_one(&set, command, 100, 1000, redis.as_mut());
    }
}

/// In `command`, `%` stands for a new number.
fn measure_one(
    fill: &str,
    command: &str,
    among: usize,
    count: usize,
    mut redis: Option<&mut Redis>,
) {
    let (mut owner, mut replica, mut context) = (engine(), engine(), context());
    let mut tell_redis = |batch: &[_]| redis.iter_mut().for_each(|it| drop(it.send(batch)));
    let mut run = |batch: &[Vec<String>]| {
        context.now_ms += 1;
        // A router has had to find these anyway.
        let keys =
            Vec::from_iter(batch.iter().flat_map(|it| Command::resolve(it).unwrap().keys(it)));
        let (decision, at_owner) = timed(|| {
            owner.prefetch(keys);
            batch.iter().for_each(|words| assert_ne!(owner.execute(&context, words)[0], b'-'));
            decide(&mut owner)
        });
        [at_owner, timed(|| decision.map(|it| replica.apply(&it).unwrap())).1]
    };
    let setup =
        ["FLUSHALL".into(), format!("SCRIPT|LOAD|{UNLOCK}"), format!("SCRIPT|LOAD|{BASKET}")];
    let setup = Vec::from_iter(
        setup.iter().map(|it| words(it, 0)).chain((0..among).map(|n| words(fill, n))),
    );
    for batch in setup.chunks(BATCH) {
        run(batch);
        tell_redis(batch);
    }
    tell_redis(&[words("CONFIG|RESETSTAT", 0)]);
    let batches = || {
        let mut random = fastrand::Rng::with_seed(1);
        (0..count / BATCH).map(move |_| {
            Vec::from_iter((0..BATCH).map(|_| {
                words(&command.replace('%', &random.u32(..).to_string()), random.usize(..among))
            }))
        })
    };
    let times = Vec::from_iter(batches().map(|batch| run(&batch)));
    batches().for_each(|batch| tell_redis(&batch));
    let each = |total: Duration| total.as_nanos() / count as u128;
    let [at_owner, at_replica] = [0, 1].map(|who| each(times.iter().map(|it| it[who]).sum()));
    let in_redis =
        redis.map_or(String::new(), |it| each(it.time_in(&words(command, 0)[0])).to_string());
    println!(
        "| `{:.60}` | {among} | {at_owner} | {at_replica} | {in_redis} |",
        command.replace('|', " ")
    );
}
