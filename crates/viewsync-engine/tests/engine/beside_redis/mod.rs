//! Random commands get the same replies as from a real Redis. `tests/engine-beside-redis.sh` runs this
//! on the engine, and `tests/cache-beside-redis.sh` on a running cache.

mod dumps;
mod events;
mod subjects;

use std::io::BufReader;
use std::os::unix::net::UnixStream;
use std::time::{Duration, SystemTime};

use viewsync_engine::{Command, Protocol, Wait};

use self::subjects::{Cache, Connection, Engines, Subject};
use crate::support::generator::{Generator, Words, show};
use crate::support::resp::Resp;
use crate::support::{NEW_IN_REDIS_8, OF_ONE_SERVER, contents};

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// A group's time can be this far from the clock of the machine that it runs on, if that is busy.
const CACHE_CLOCK_ERROR_MS: u64 = 100;

struct Pair<S> {
    redis: Connection<UnixStream>,
    ours: S,
    generator: Generator,
    is_redis_8: bool,
    /// The most by which the two can have disagreed about when a command ran.
    lag_ms: u64,
    step_began_ms: u64,
    compared: usize,
    errors: usize,
    differences: usize,
}

fn name(words: &Words) -> String {
    String::from_utf8_lossy(&words[0]).to_lowercase()
}

/// The crate's README lists each of these, but for those in which Redis 7 differs from 8.
fn is_known_to_differ(command: &Words, is_redis_8: bool) -> bool {
    let has = |options: [&str; 2]| {
        command.iter().any(|word| options.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())))
    };
    let is_brief = |ms: &[u8]| {
        String::from_utf8_lossy(ms).parse().is_ok_and(|ms: u32| (1..1_000_000).contains(&ms))
    };
    match &*name(command) {
        // Redis gives two replies to this, if the digest is of the wrong length.
        "set" if command.windows(2).any(|it| it[0].starts_with(b"IFD") && it[1].len() != 16) => {
            true
        }
        "set" => (has(["ifeq", "ifne"]) || has(["ifdeq", "ifdne"])) && has(["nx", "xx"]),
        // With a deadline that is past, Redis stores the keys, and counts them until it comes across them.
        "msetex" => command
            .windows(2)
            .any(|it| it[0].ends_with(b"XAT") && matches!(&it[1][..], b"1" | b"2")),
        "xload" | "xunread" | "dumppage" | "voidstamps" | "putback" => true,
        "memory" => !command.get(1).is_some_and(|it| it.eq_ignore_ascii_case(b"usage")),
        // So short an idle time would race with the clocks.
        "xclaim" | "xautoclaim" | "xpending" => {
            command.get(4).is_some_and(|it| is_brief(it))
                && (name(command) != "xpending" || command[3] == b"IDLE")
        }
        "xread" | "xreadgroup" => !is_redis_8 && has(["+", "+"]),
        "bitcount" => command.len() > 2 && !is_redis_8,
        "lset" => command.get(2).is_some_and(|index| index.len() > 9),
        "zrank" | "zrevrank" => command.len() == 4 && !is_redis_8,
        _ => !is_redis_8 && command.windows(2).any(|it| it[0] == b"AGGREGATE" && it[1] == b"COUNT"),
    }
}

/// By itself, outside a script or a transaction.
fn may_wait_long(command: &Words) -> bool {
    let words = Vec::from_iter(command.iter().map(Vec::as_slice));
    let wait = Command::resolve(&words).ok().and_then(|it| Wait::of(it, &words));
    wait.is_some_and(|it| it.timeout.is_none_or(|it| it > Duration::from_millis(2)))
}

/// Takes from a reply whatever Redis leaves open. `sampling_gives_...` checks what is drawn at random.
fn settled(command: &Words, mut reply: Resp, is_redis_8: bool) -> Resp {
    fn shape(reply: Resp) -> Resp {
        Resp { text: Vec::new(), items: reply.items.into_iter().map(shape).collect(), ..reply }
    }
    match &*name(command) {
        // Redis quotes a word only up to a zero.
        _ if reply.kind == b'-'
            && name(command).starts_with('x')
            && command.concat().contains(&0) =>
        {
            shape(reply)
        }
        _ if !is_redis_8 && reply.text.starts_with(b"ERR Unbalanced") => shape(reply),
        // Redis 7.0 says that an entry is too large, if a millisecond has no sequence number left.
        "xadd"
            if !is_redis_8
                && reply.kind == b'-'
                && command.iter().any(|it| it.ends_with(b"-*")) =>
        {
            shape(reply)
        }
        _ if reply.kind == b'-' => reply,
        "xinfo" if is_redis_8 => reply.without(OF_ONE_SERVER).timeless(),
        "xinfo" => reply.without(OF_ONE_SERVER).without(NEW_IN_REDIS_8).timeless(),
        "xpending" => reply.timeless(),
        "keys" | "hkeys" | "hvals" | "smembers" | "sinter" | "sunion" | "sdiff" => reply.sorted(1),
        "hgetall" => reply.sorted(2),
        "randomkey" | "hrandfield" | "srandmember" | "zrandmember" | "spop" | "dump" => {
            shape(reply)
        }
        name @ ("scan" | "sscan" | "hscan" | "zscan") => {
            let in_pairs =
                matches!(name, "hscan" | "zscan") && !command.contains(&b"NOVALUES".into());
            reply.items[1] = reply.items[1].clone().sorted(1 + usize::from(in_pairs));
            reply
        }
        _ => reply,
    }
}

/// Redis sometimes writes a score with more digits than it needs.
fn have_same_scores(ours: &Resp, theirs: &Resp) -> bool {
    let score = |reply: &Resp| reply.to_string().parse::<f64>().unwrap_or(f64::NAN);
    (ours.kind, ours.is_null, ours.items.len()) == (theirs.kind, theirs.is_null, theirs.items.len())
        && (ours.text == theirs.text || (theirs.text.len() >= 16 && score(ours) == score(theirs)))
        && ours.items.iter().zip(&theirs.items).all(|(ours, theirs)| have_same_scores(ours, theirs))
}

impl<S: Subject> Pair<S> {
    fn compare(&mut self, sent: &Words, command: &Words, ours: Resp, theirs: Resp) {
        self.lag_ms = self.lag_ms.max(now_ms() - self.step_began_ms);
        let slack = match &*name(command) {
            "ttl" | "expiretime" => 1 + self.lag_ms / 1000,
            "pttl" | "pexpiretime" => 1 + self.lag_ms,
            // Each counts in its own way.
            "memory" => u64::MAX,
            _ => 0,
        };
        let is_close = |(ours, theirs): (i64, i64)| {
            let has_overflowed_in_lua =
                name(sent).starts_with("eval") && (ours, theirs) == (i64::MAX, i64::MIN);
            has_overflowed_in_lua || (ours.min(theirs) > 0 && ours.abs_diff(theirs) <= slack)
        };
        let (ours, theirs) =
            (settled(command, ours, self.is_redis_8), settled(command, theirs, self.is_redis_8));
        self.compared += 1;
        self.errors += usize::from(theirs.kind == b'-');
        let is_same = if name(command).trim_start_matches('b').starts_with('z') {
            have_same_scores(&ours, &theirs)
        } else {
            ours == theirs
        };
        if !is_same && !ours.integer().zip(theirs.integer()).is_some_and(is_close) {
            self.differ(&show(sent), &ours, &theirs);
        }
    }

    fn differ(&mut self, what: &str, ours: &Resp, theirs: &Resp) {
        println!(
            "{what:.300}\n   ours: {:.300}\n  Redis: {:.300}",
            format!("{ours:?}"),
            format!("{theirs:?}")
        );
        self.differences += 1;
        self.tell_both(&["FLUSHALL"]);
    }

    fn tell_both(&mut self, words: &[impl AsRef<[u8]>]) -> (Resp, Resp) {
        (self.ours.ask(words), self.redis.ask(words))
    }

    /// `sent` is `command`, or a script that runs it.
    fn check(&mut self, sent: &Words, command: &Words) {
        // Lua's order of a map's fields depends on those that only Redis has.
        let is_reordered =
            name(command) == "xinfo" && sent != command && sent[1].starts_with(b"redis.setresp");
        if is_known_to_differ(command, self.is_redis_8) || may_wait_long(sent) || is_reordered {
            return;
        }
        let can_wait = name(command).starts_with('b') && name(command).contains("pop")
            || name(command) == "blmove"
            || command.contains(&b"BLOCK".into());
        if can_wait && sent != command && !self.is_redis_8 {
            // Redis 7.0 refuses these in a script.
            return;
        }
        let (ours, theirs) = self.tell_both(sent);
        if name(command) == "spop" && theirs.kind != b'-' {
            // Each drew other members.
            for (cure, drawn) in [(b"SADD", &theirs), (b"SREM", &ours)] {
                for member in
                    drawn.items.iter().chain([drawn]).filter(|it| it.kind == b'$' && !it.is_null)
                {
                    self.redis.ask(&[cure, &command[1][..], &member.text]);
                }
            }
        }
        self.compare(sent, command, ours, theirs);
    }

    fn check_rule(&mut self, rule: &str) {
        let command = self.generator.make(rule);
        self.check(&command, &command);
    }

    fn check_mistake(&mut self) {
        let command = self.generator.mistake();
        // A scan's pages are not Redis's, and a range of names needs all scores to be equal.
        if name(&command).ends_with("scan") || (name(&command) == "zadd" && command[1] == b"names")
        {
            return;
        }
        self.check(&command, &command);
        // A deadline that is near would race with later commands.
        for key in Command::named(&command[0]).unwrap().keys(&command) {
            if matches!(self.redis.ask(&[b"PTTL", key]).integer(), Some(-2 | 0..10_000_000)) {
                self.tell_both(&[b"DEL", key]);
            }
        }
    }

    fn check_lapse(&mut self) {
        let lapse = self.generator.make("lapse");
        self.check(&lapse, &lapse);
        self.ours.ask(&["SET", "lapses later", "", "PX", "1"]);
        loop {
            std::thread::sleep(Duration::from_millis(3));
            self.move_on();
            if self.ours.ask(&["GET", "lapses later"]).is_null {
                break;
            }
        }
        let command = std::iter::repeat_with(|| self.generator.make("command"))
            // Redis's `MEMORY USAGE` does not look at deadlines.
            .find(|it| it.contains(&lapse[1]) && name(it) != "memory")
            .unwrap();
        // Both count a key that has expired until they come across it.
        for command in [command, vec![b"EXISTS".into(), lapse[1].clone()]] {
            self.check(&command, &command);
        }
    }

    fn move_on(&mut self) {
        self.step_began_ms = now_ms();
        self.ours.move_on();
    }

    fn repeatable_command(&mut self) -> Words {
        std::iter::repeat_with(|| self.generator.make("command"))
            .find(|it| name(it) != "spop" && !is_known_to_differ(it, self.is_redis_8))
            .unwrap()
    }

    fn check_transaction(&mut self) {
        let mut story = String::new();
        for _ in 0..self.generator.random.u8(..4) {
            let key = self.generator.make("key").remove(0);
            story += &format!("WATCH {}, ", key.escape_ascii());
            self.redis.watch(&key);
            self.ours.watch(&key);
            let command = self.repeatable_command();
            // Only one of the two takes these for a change.
            if !matches!(
                &*name(&command),
                "ltrim" | "xreadgroup" | "xack" | "xclaim" | "xautoclaim" | "xgroup" | "xsetid"
            ) && !command.iter().any(|it| it.ends_with(b"XAT"))
            {
                story += &format!("{:.60}, ", show(&command));
                self.check(&command, &command);
            }
        }
        let commands =
            Vec::from_iter((0..self.generator.random.u8(..5)).map(|_| self.repeatable_command()));
        let (ours, theirs) = (self.ours.transact(&commands), self.redis.transact(&commands));
        if (ours.kind, ours.is_null, ours.items.len())
            != (theirs.kind, theirs.is_null, theirs.items.len())
        {
            return self.differ(&(story + "EXEC"), &ours, &theirs);
        }
        for (command, (ours, theirs)) in
            commands.iter().zip(ours.items.into_iter().zip(theirs.items))
        {
            self.compare(command, command, ours, theirs);
        }
    }

    fn check_contents(&mut self) {
        let (ours, theirs) =
            (contents(|it| self.ours.ask(it), false), contents(|it| self.redis.ask(it), false));
        match ours.iter().zip(&theirs).find(|(ours, theirs)| !have_same_scores(ours, theirs)) {
            Some((ours, theirs)) => self.differ("the contents", ours, theirs),
            None => assert_eq!(ours.len(), theirs.len()),
        }
        self.ours.check_copies();
    }

    fn check_keys(&mut self) {
        let command = self.generator.make("command");
        let theirs =
            self.redis.ask(&[&[b"COMMAND".into(), b"GETKEYS".into()], &command[..]].concat()).items;
        let ours = Command::resolve(&command).unwrap().keys(&command);
        assert!(
            matches!(
                &*name(&command),
                "spublish" | "xload" | "xunread" | "dumppage" | "voidstamps" | "putback"
            ) || theirs.is_empty() && name(&command) == "xinfo"
                || ours.eq(theirs.iter().map(|it| &it.text)),
            "{}",
            show(&command)
        );
    }

    fn step(&mut self) {
        self.move_on();
        match self.generator.random.u16(..1000) {
            0..2 => self.check_contents(),
            2..6 => self.check_rule("flush"),
            6..10 => self.check_lapse(),
            10..20 => {
                let protocol =
                    self.generator.random.choice([Protocol::Resp2, Protocol::Resp3]).unwrap();
                self.redis.speak(protocol);
                self.ours.speak(protocol);
            }
            20..40 => self.check_keys(),
            40..80 => self.check_transaction(),
            80..180 => self.check_mistake(),
            180..280 => self.check_rule("scripted"),
            280..380 => {
                let command = self.generator.make("command");
                let sent = [self.generator.make("relayed"), command.clone()].concat();
                self.check(&sent, &command);
            }
            380..385 => self.check_dump(),
            _ => self.check_rule("command"),
        }
    }
}

fn setting(name: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| panic!("{name} is not set"))
}

#[test]
#[ignore = "needs a Redis server, which tests/engine-beside-redis.sh starts"]
fn random_commands_get_the_replies_that_redis_gives() {
    match std::env::var("SCRATCH_CACHE_PORTS") {
        Ok(ports) => compare_with_redis(Cache::on_ports(&ports), CACHE_CLOCK_ERROR_MS),
        Err(_) => {
            compare_with_redis(Engines::new(), 0);
            events::compare_with_redis();
        }
    }
}

fn connect() -> Connection<UnixStream> {
    Connection(BufReader::new(UnixStream::connect(setting("SCRATCH_REDIS_SOCKET")).unwrap()))
}

fn compare_with_redis(ours: impl Subject, lag_ms: u64) {
    let mut redis = connect();
    let is_redis_8 = redis.ask(&["DELEX", "key"]).kind != b'-';
    // Then it trims exactly, even with `~`, and notices a timeout within 2 ms.
    redis.ask(&["CONFIG", "SET", "stream-node-max-entries", "1", "hz", "500"]);
    // Redis gives the places of keys for each subcommand.
    let is_comparable = |it: &&Command| {
        is_redis_8
            && !matches!(
                it.name,
                "xgroup"
                    | "xinfo"
                    | "xload"
                    | "xunread"
                    | "dumppage"
                    | "voidstamps"
                    | "putback"
                    | "memory"
            )
    };
    for ours in viewsync_engine::COMMANDS.iter().filter(is_comparable) {
        let theirs = redis.ask(&["COMMAND", "INFO", ours.name]).items.remove(0).items;
        let [arity, keys @ ..] = [1, 3, 4, 5].map(|at| theirs[at].integer().unwrap());
        assert_eq!((ours.arity, ours.fixed_keys), (arity, keys), "{}", ours.name);
    }
    let generator = Generator::new(setting("SEED").parse().unwrap(), is_redis_8);
    let mut pair = Pair {
        redis,
        ours,
        generator,
        is_redis_8,
        lag_ms,
        step_began_ms: 0,
        compared: 0,
        errors: 0,
        differences: 0,
    };
    let wanted = setting("COMMANDS").parse().unwrap();
    while pair.compared < wanted && pair.differences < 40 {
        pair.step();
    }
    println!("{} replies compared, of which {} were errors", pair.compared, pair.errors);
    assert_eq!(pair.differences, 0);
}
