//! The slowest single calls: with a full group, and with the worst requests that are known.

use std::time::Duration;

use viewsync_engine::{Context, Engine, Loader};

use crate::{context, decide, engine, timed, words};

/// Calls `step` until it says no.
fn report(what: &str, mut step: impl FnMut(usize) -> bool) {
    let mut times =
        Vec::from_iter((0..).map(|n| timed(|| step(n))).take_while(|it| it.0).map(|it| it.1));
    times.sort();
    let (total, last) = (times.iter().sum::<Duration>(), times.len() - 1);
    println!(
        "{what}: {} calls in {total:.2?}, median {:.2?}, longest {:.2?}",
        last + 1,
        times[last / 2],
        times[last]
    );
}

fn write(owner: &mut Engine, template: &str, number: usize) -> bool {
    owner.execute(&context(), &words(template, number));
    decide(owner).is_some()
}

fn request(owner: &mut Engine, template: &str) {
    let words = words(template, 0);
    let (reply, time) = timed(|| owner.execute(&context(), &words));
    let reply = reply[..reply.len().min(24)].escape_ascii().to_string();
    println!("{time:>7.0?}  {reply:30}  {template:.110}");
    owner.discard();
}

pub fn measure() {
    scripts();
    full_group();
    large_collections();
}

fn full_group() {
    let mut owner = engine();
    report("claiming seats up to 1 GiB", |n| {
        write(&mut owner, "SET|seat:{gala}:#|buyer-#|NX|PX|1#", n)
    });
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|it| it.starts_with("VmRSS")).unwrap());
    let (mut random, keys) = (fastrand::Rng::with_seed(1), owner.key_count());
    let overwrite = "SET|seat:{gala}:#|other-#|PX|2#";
    report("writes", |n| n < 200_000 && write(&mut owner, overwrite, random.usize(..keys)));
    (0..1000).for_each(|n| drop(owner.execute(&context(), &words(overwrite, n)).to_vec()));
    let (mut snapshot, time) = timed(|| owner.snapshot());
    println!("taking a snapshot behind 1,000 unsettled writes: {time:.2?}");
    report("writes while it is held", |n| {
        n < 200_000 && write(&mut owner, overwrite, random.usize(..keys))
    });
    let (mut parts, mut loader) = (Vec::new(), Loader::default());
    report("making its parts", |_| snapshot.next().map(|part| parts.push(part)).is_some());
    report("loading them", |n| parts.get(n).map(|part| loader.add(part).unwrap()).is_some());
    report("expiring every key", |_| {
        owner.expire(&Context::at(1 << 62)) > 0 && decide(&mut owner).is_some()
    });
}

fn large_collections() {
    for len in [90_000, 180_000, 900_000] {
        println!("with {len} keys or members:");
        let mut owner = engine();
        for fill in ["SET|seat:#|v", "HSET|h|#|v", "SADD|s|#", "ZADD|z|#.1|#", "RPUSH|l|#"] {
            (0..len).for_each(|n| assert!(write(&mut owner, fill, n)));
        }
        let requests = "KEYS|*7 HKEYS|h SINTER|s|s SUNIONSTORE|t|s ZUNIONSTORE|t|2|z|s ZRANGESTORE|t|z|0|-1 ZRANGE|z|0|-1|WITHSCORES \
            ZREMRANGEBYRANK|z|1|-1 LTRIM|l|0|0 LREM|l|0|x SPOP|s|80000 DEL|h|s|z|l FLUSHDB";
        requests.split(' ').for_each(|it| request(&mut owner, it));
    }
}

fn scripts() {
    let mut owner = engine();
    for script in [
        "while true do end",
        "for n = 1, 1e9 do redis.call('set', n, n) end",
        "for n = 1, 8 do redis.call('set', n, tostring(n):rep(2^20)) end",
        "local v = ('v'):rep(1024) for n = 1, 2^13 do redis.call('set', n, v) end",
        "local v = ('v'):rep(128) for n = 1, 2^16 do redis.call('set', n, v) end",
        "string.find(('a'):rep(100), ('a*'):rep(50) .. 'b')",
        "local s = ('x'):rep(4e6) while true do local t = s .. 'y' end",
        "local s = ('x'):rep(4e6) while true do s:upper() end",
        "local s = ('\\0'):rep(1e5) while s <= s do end",
        "local s = ('\\0'):rep(1e6) while s <= s do end",
        "local s = ('\\0'):rep(16e6) while s <= s do end",
        "local s = ('1'):rep(16e6) while true do local n = s + s + s + s end",
        "local s = ('\\0'):rep(1e6) while true do string.format('%q', s) end",
        "local t = {} for n = 1, 5e5 do t[n] = n / 7 end table.concat(t)",
        "local t = {} for n = 1, 5e5 do t[n] = -n end table.sort(t)",
        "local t = {} for n = 1, 5e5 do t[n] = n end while true do table.maxn(t) end",
        "local t = {} for n = 1, 1e9 do t[n] = {} end",
        "local t = {} for _ = 1, 60 do t = {t, t} end return t",
        &format!("local a return a{}", " or a".repeat(8000)),
    ] {
        request(&mut owner, &format!("EVAL|{script}|0"));
    }
}
