//! What the commands for streams and the pops that wait cost an owner, beside the time that Redis reports for them.

use std::time::Duration;

use viewsync_engine::Engine;

use crate::commands::Redis;
use crate::{context, decide, engine, timed, words};

/// Each round takes so many entries through their whole life.
const ROUND: usize = 1000;
const ROUNDS: usize = 50;
const FIELDS: &str = "basket|4f0c2a6e-#|seats|A1,A2|price|9000";

struct Pair {
    owner: Engine,
    redis: Option<Redis>,
    /// Each command's label, and its time in each round at the owner and in Redis.
    rows: Vec<(String, [Vec<Duration>; 2])>,
}

impl Pair {
    fn run(&mut self, commands: &[Vec<String>]) -> Duration {
        self.redis.iter_mut().for_each(|it| drop(it.send(commands)));
        let run = || {
            for batch in commands.chunks(50) {
                batch.iter().for_each(|it| {
                    assert_ne!(self.owner.execute(&context(), it)[0], b'-', "{it:?}")
                });
                decide(&mut self.owner);
            }
        };
        let took = timed(run).1;
        drop(self.owner.take_garbage());
        took
    }

    /// Runs it for every so many numbers from `first` on. `#` is that number, `@` all so many, and `%` how many.
    fn measure(&mut self, template: &str, first: usize, width: usize) {
        let commands = Vec::from_iter((first..first + ROUND).step_by(width).map(|it| {
            let all = Vec::from_iter((it..it + width).map(|it| it.to_string())).join("|");
            words(&template.replace('@', &all).replace('%', &width.to_string()), it)
        }));
        self.redis.iter_mut().for_each(|it| drop(it.send(&[words("CONFIG|RESETSTAT", 0)])));
        let at_owner = self.run(&commands);
        let in_redis = self.redis.as_mut().map_or(Duration::ZERO, |it| it.time_in(&commands[0][0]));
        let label = format!("`{:.50}` | {width}", template.replace('|', " "));
        let at = self.rows.iter().position(|it| it.0 == label).unwrap_or_else(|| {
            self.rows.push((label, Default::default()));
            self.rows.len() - 1
        });
        for (times, took) in self.rows[at].1.iter_mut().zip([at_owner, in_redis]) {
            times.push(took / commands.len() as u32);
        }
    }

    /// The stream has `among` entries before `new`, from `old` on.
    fn round(&mut self, old: usize, new: usize, width: usize) {
        self.measure(&format!("XADD|s|#|{FIELDS}"), new, 1);
        self.measure(&format!("XADD|capped|MAXLEN|~|1000|*|{FIELDS}"), new, 1);
        for template in ["XLEN|s", "XINFO|STREAM|s", "XINFO|GROUPS|s", "XSETID|empty|#"] {
            self.measure(template, new, 1);
        }
        for template in
            ["XRANGE|s|#|+|COUNT|%", "XREVRANGE|s|+|#|COUNT|%", "XREAD|COUNT|%|STREAMS|s|#"]
        {
            self.measure(template, old, width);
        }
        for template in [
            "XREADGROUP|GROUP|g|ann|COUNT|%|STREAMS|s|>",
            "XPENDING|s|g",
            "XPENDING|s|g|#|+|%",
            "XCLAIM|s|g|bob|0|@",
            "XAUTOCLAIM|s|g|ann|0|#|COUNT|%",
            "XACK|s|g|@",
        ] {
            self.measure(template, new, width);
        }
        self.measure("XGROUP|CREATE|s|g#|0", new, 1);
        self.measure("XGROUP|DESTROY|s|g#", new, 1);
        if (old / ROUND).is_multiple_of(2) {
            self.measure("XDEL|s|@", old, width);
        } else {
            self.measure("XTRIM|s|MINID|#", old + width, width);
        }
        for (fill, pop) in [
            ("RPUSH|l|#", "BLPOP|l|0"),
            ("RPUSH|l|#", "BLMOVE|l|l2|LEFT|RIGHT|0"),
            ("RPUSH|l|#", "BLMPOP|0|1|l|LEFT|COUNT|%"),
            ("ZADD|z|#|#", "BZPOPMIN|z|0"),
            ("ZADD|z|#.5|m#", "BZMPOP|0|1|z|MIN|COUNT|%"),
        ] {
            self.run(&Vec::from_iter((new..new + ROUND).map(|it| words(fill, it))));
            self.measure(pop, new, if pop.contains('%') { width } else { 1 });
        }
    }
}

fn median_ns(mut times: Vec<Duration>) -> u128 {
    times.sort_unstable();
    times[times.len() / 2].as_nanos()
}

pub fn measure(socket: Option<String>) {
    let mut redis = socket.map(Redis::at);
    println!("| ns for | at once | among | owner | Redis |\n| --- | --- | --- | --- | --- |");
    for (among, width) in [(ROUND, 1), (1_000_000, 1), (1_000_000, ROUND)] {
        let mut pair = Pair { owner: engine(), redis, rows: Vec::new() };
        pair.run(&[words("FLUSHALL", 0), words("XGROUP|CREATE|empty|g|0|MKSTREAM", 0)]);
        for first in (1..=among).step_by(ROUND) {
            for fill in [&format!("XADD|s|#|{FIELDS}"), "RPUSH|l|#", "ZADD|z|#|#"] {
                pair.run(&Vec::from_iter((first..first + ROUND).map(|it| words(fill, it))));
            }
        }
        pair.run(&[words("XGROUP|CREATE|s|g|$", 0)]);
        (0..ROUNDS).map(|it| 1 + it * ROUND).for_each(|old| pair.round(old, old + among, width));
        for (label, times) in
            pair.rows.into_iter().filter(|it| it.0.ends_with(&format!("| {width}")))
        {
            let [at_owner, in_redis] = times.map(median_ns);
            println!("| {label} | {among} | {at_owner} | {in_redis} |");
        }
        redis = pair.redis;
    }
}
