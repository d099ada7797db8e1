//! Random commands cause the same keyspace events as in Redis.

use viewsync_engine::{Context, Effect, NO_EVENT, effects, event_class};

use super::subjects::Subject;
use super::{connect, is_known_to_differ, may_wait_long, name, now_ms, setting};
use crate::support::Member;
use crate::support::generator::{Generator, show};
use crate::support::resp::Resp;

pub fn compare_with_redis() {
    let (mut redis, mut listener, mut owner) = (connect(), connect(), Member::new());
    let is_redis_8 = redis.ask(&["DELEX", "key"]).kind != b'-';
    let mut generator = Generator::new(setting("SEED").parse().unwrap(), is_redis_8);
    redis.ask(&["FLUSHALL"]);
    listener.ask(&["PSUBSCRIBE", "__keyevent@0__:*"]);
    let (mut compared, mut differences) = (0, 0);
    for _ in 0..setting("COMMANDS").parse::<usize>().unwrap() / 10 {
        let command = generator.make("command");
        // What is drawn at random differs, and so may the order of two deadlines.
        let compares_deadlines = name(&command).contains("expire") && command.len() > 3;
        // Redis 7 stores a key whose time is up already, and `MSETEX` tells of a deadline before its value.
        let is_past = command.windows(2).any(|it| it[0].ends_with(b"XAT") && it[1].len() < 9);
        if matches!(&*name(&command), "spop" | "msetex")
            || may_wait_long(&command)
            || is_past
            || compares_deadlines
            || is_known_to_differ(&command, is_redis_8)
        {
            continue;
        }
        let classes = String::from_iter("g$lshzt".chars().filter(|_| generator.random.u8(..8) > 0));
        redis.ask(&["CONFIG", "SET", "notify-keyspace-events", &format!("E{classes}")]);
        owner.context = Context::at(now_ms());
        drop((owner.ask(&command), redis.ask(&command)));

        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        if owner.engine.unsealed_bytes() > 0 {
            let note = |effect: Effect| {
                if let Effect::Changed { key, event, .. } = effect
                    && event != NO_EVENT
                    && classes.as_bytes().contains(&event_class(event.as_bytes()))
                {
                    ours.push(format!("__keyevent@0__:{event} {}", String::from_utf8_lossy(key)));
                }
            };
            effects(&owner.decide(), note).unwrap();
        }
        let mut heard = listener.ask(&["PING"]);
        while let [_, _, channel, key] = &heard.items[..] {
            theirs.push(format!("{channel} {key}"));
            heard = Resp::read(&mut listener.0);
        }
        // Redis 7.0 makes a consumer only when it gets an entry.
        for events in [&mut ours, &mut theirs] {
            events.retain(|it| is_redis_8 || !it.contains("consumer"));
        }
        // Redis tells of these even if they change nothing.
        let is_idle = ours.is_empty() && name(&command) == "ltrim";
        if ours != theirs && !is_idle {
            println!("{:.300}\n   ours: {ours:?}\n  Redis: {theirs:?}", show(&command));
            differences += 1;
        }
        compared += theirs.len();
    }
    println!("{compared} keyspace events compared");
    assert_eq!(differences, 0);
}
