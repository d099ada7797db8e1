//! The sandbox, and what a script leaves behind.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use viewsync_engine::{Engine, Host};

use crate::support::Member;

#[track_caller]
fn assert_refused(owner: &mut Member, script: &str, why: &str) {
    let reply = owner.eval(&format!("redis.call('set', 'seat', 'ann') {script}"));
    assert!(reply.starts_with(why), "{script}: {reply:.200}");
    assert_eq!(owner.engine.seal(), None);
    assert_eq!(owner.eval("return redis.call('dbsize')"), "0");
}

#[test]
fn a_script_that_does_not_end_is_refused_whatever_it_catches() {
    let mut owner = Member::new();
    for script in [
        "while true do end",
        "local function f() return f() end f()",
        "while true do pcall(function() while true do end end) end",
        "local function f() while true do end end xpcall(f, f)",
        "while true do redis.pcall('incr', 'n') end",
        "pcall(string.find, ('a'):rep(100), ('a*'):rep(50) .. 'b')",
        "for _ in ('a'):rep(1e5):gmatch('.-b') do end",
        "string.gsub(('('):rep(1e5), '%b()', '')",
        "string.gsub('a', 'a', function() while true do end end)",
        "table.sort({1, 2, 3}, function() while true do end end)",
        "local t = {} for _ = 1, 60 do t = {t, t} end cjson.encode(t)",
        "local t = {} for n = 1, 60 do t[n] = t end cmsgpack.pack(t)",
        "local t = {} for _ = 1, 60 do t = {t, t} end return t",
    ] {
        assert_refused(&mut owner, script, "ERR request takes too long");
    }
    assert_refused(&mut owner, "local t = {} t[1] = t return t", "ERR reply is nested too deeply");
}

#[test]
fn a_script_that_takes_too_much_memory_is_refused_whatever_it_catches() {
    let mut owner = Member::new();
    for script in [
        "local s = 'x' while true do s = s .. s end",
        "pcall(function() local s = 'x' while true do s = s .. s end end)",
        "pcall(string.rep, 'x', 2^40)",
        "local t = {} for n = 1, 100 do t[n] = select(2, pcall(string.rep, n, 1e6)) end",
        "pcall(string.gsub, ('x'):rep(1e4), 'x', ('y'):rep(1e4))",
        "pcall(cjson.decode, '[' .. ('{},'):rep(9e5) .. '1]')",
    ] {
        assert_refused(&mut owner, script, "ERR script uses more than 32 MiB");
    }
}

/// Lua reports a stack that it has no memory to grow in several ways, none of which speaks of memory.
#[test]
fn a_script_whose_stack_outgrows_the_heap_has_no_effect() {
    for work in [
        "unpack(list)",
        "redis.call('exists', unpack(list))",
        "cmsgpack.unpack(packed)",
        "packed:byte(1, 7000)",
        "local function f(n) table.sort({}) bit.bor(1) return n == 0 or f(n - 1) and 1 end f(1000)",
    ] {
        let mut refusals = 0;
        for spare_kib in (0..800).step_by(20) {
            let mut owner = Member::new();
            let reply = owner.eval(&format!(
                "redis.call('set', 'seat', 'ann')
                local list, packed, ballast = {{}}, ('\\161a'):rep(3500), {{}}
                for n = 1, 7000 do list[n] = 'a' end
                for n = 1, 31 do ballast[n] = ('x'):rep(2^20 - n) end
                ballast[32] = ('y'):rep((880 - {spare_kib}) * 1024)
                {work} return 'sold'"
            ));
            assert_eq!(owner.engine.seal().is_some(), reply == "sold", "{work}: {reply}");
            refusals += usize::from(reply.contains("had no effect"));
        }
        assert!((1..40).contains(&refusals), "{work}: {refusals}");
    }
}

#[test]
fn a_script_that_passes_a_command_more_arguments_than_fit_has_no_effect() {
    for count in 7985..8000 {
        let mut owner = Member::new();
        let reply = owner.eval(&format!(
            "redis.call('set', 'seat', 'ann') local t = {{}} for n = 1, {count} do t[n] = 's' end
            return redis.call('exists', unpack(t))"
        ));
        assert_eq!(owner.engine.seal().is_some(), reply == "0", "{count}: {reply}");
    }
}

/// Its stopwatch gives this function of the number of readings.
struct TimedHost(AtomicU32, fn(u32) -> Duration);

impl Host for TimedHost {
    fn stopwatch(&self) -> Duration {
        self.1(self.0.fetch_add(1, Ordering::Relaxed))
    }

    fn serves(&self, _: &[u8]) -> bool {
        true
    }

    fn serves_all(&self, _: &[u8]) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

#[test]
fn slow_requests_are_refused_by_the_stopwatch_but_one_pause_is_not() {
    let timed =
        |time| Member { engine: Engine::new(Arc::new(TimedHost(0.into(), time))), ..Member::new() };
    let script = "for _ = 1, 1e4 do end return 1";
    assert_refused(
        &mut timed(|n| n * Duration::from_millis(5)),
        script,
        "ERR request takes too long",
    );
    let long = format!("RPUSH list{}", " v".repeat(10_000));
    assert!(
        timed(|n| n * Duration::from_millis(5))
            .say(&long)
            .starts_with("ERR request takes too long")
    );
    assert_eq!(timed(|_| panic!("an ordinary command needs no stopwatch")).say("SET k v"), "OK");
    assert_eq!(timed(|n| Duration::from_secs((n > 3).into())).eval(script), "1");
}

/// What one item takes depends on the processor's cache and on collisions in Lua's table of strings.
#[test]
fn the_stopwatch_is_read_throughout_work_on_many_items() {
    let host = Arc::new(TimedHost(0.into(), |_| Duration::ZERO));
    let mut owner = Member { engine: Engine::new(host.clone()), ..Member::new() };
    for add in ["'zadd', 'z', n, n", "'hset', 'h', n, n", "'sadd', 's', n", "'rpush', 'l', n"] {
        assert_eq!(owner.eval(&format!("for n = 1, 3e4 do redis.call({add}) end")), "nil");
    }
    let many_arguments = format!("EVAL return 0{}", " a".repeat(30_000));
    let too_seldom = [
        ("ZRANGE z 0 -1 WITHSCORES", 25),
        ("ZUNION 1 z WITHSCORES", 60),
        ("ZRANDMEMBER z -30000", 25),
        ("HGETALL h", 25),
        ("HKEYS h", 25),
        ("SMEMBERS s", 25),
        ("LRANGE l 0 -1", 25),
        ("EVAL redis.call('lrange','l',0,-1) 0", 300),
        (&many_arguments, 300),
        ("ZREMRANGEBYSCORE z 2 29001", 100),
    ]
    .into_iter()
    .filter(|(line, least)| {
        host.0.store(0, Ordering::Relaxed);
        owner.say(line).starts_with("ERR") || host.0.load(Ordering::Relaxed) < *least
    });
    assert_eq!(Vec::from_iter(too_seldom.map(|it| format!("{:.30}", it.0))), [""; 0]);
}

#[test]
fn a_long_range_is_removed_whole_or_not_at_all_whenever_the_time_runs_out() {
    let ticking = TimedHost(0.into(), |n| n * Duration::from_millis(1));
    let mut owner = Member { engine: Engine::new(Arc::new(ticking)), ..Member::new() };
    let mut replica = Member::new();
    (0..5002).for_each(|n| drop(owner.say(&format!("ZADD z {n} {n}"))));
    replica.engine.apply(&owner.decide()).unwrap();
    owner.context.time_limit = Duration::from_millis(1);
    while owner.say("ZREMRANGEBYSCORE z 1 5000").starts_with("ERR request takes too long") {
        assert_eq!((owner.say("ZCARD z"), owner.engine.seal()), ("5002".into(), None));
        owner.context.time_limit += Duration::from_millis(1);
    }
    replica.engine.apply(&owner.decide()).unwrap();
    assert_eq!(replica.engine.version(), owner.engine.version());
    assert_eq!([owner, replica].map(|mut it| it.say("ZRANGE z 0 -1")), ["[0 5001]"; 2]);
}

#[test]
fn a_script_cannot_reach_the_machine_or_load_code() {
    let mut owner = Member::new();
    for name in "io os debug package require dofile loadfile load loadstring getfenv setfenv newproxy print coroutine collectgarbage".split(' ') {
        assert!(owner.eval(&format!("return {name}")).contains("nonexistent global variable"), "{name}");
    }
    assert!(
        owner.eval("\x1bLuaQ\0\x01\x04\x08\x04\x08\0").starts_with("ERR Error compiling script")
    );
}

#[test]
fn a_script_can_leave_nothing_for_the_next() {
    let mut owner = Member::new();
    for script in [
        "left = 1",
        "_G.left = 1",
        "redis = nil",
        "KEYS = {}",
        "string.left = 1",
        "rawset(_G, 'left', 1)",
        "rawset(string, 'left', 1)",
        "table.insert(math, 1)",
        "setmetatable(_G, nil)",
        "getmetatable(_G).__index.left = 1",
        "getmetatable('').__index.left = 1",
    ] {
        assert!(owner.eval(script).starts_with("ERR "), "{script}");
    }
    assert_eq!(owner.say("EVAL KEYS.left=1;return(ARGV[1]) 0 secret"), "secret");
    assert_eq!(
        owner.eval("return {#ARGV, KEYS.left or string.left or math[1] or 'clean'}"),
        "[0 clean]"
    );
}

#[test]
fn extreme_arguments_to_the_libraries_get_errors() {
    let mut owner = Member::new();
    for script in [
        "return unpack({}, 0, 2^31 - 1)",
        "return unpack({}, -2^31, 2^31 - 1)",
        "table.insert({}, -2^31 + 1, 1)",
        "local function f() return 1 + f() end f()",
        "local function f() string.gsub('a', ('(a?)'):rep(30), f) end f()",
        "return ('a'):rep(1e4):find(('a?'):rep(1e4))",
        "return cjson.decode(('['):rep(1e5))",
        "return cmsgpack.unpack(('\\145'):rep(1e5))",
        "return cmsgpack.unpack(('\\161a'):rep(1e5))",
        "return cmsgpack.unpack('\\221\\255\\255\\255\\255')",
        "return struct.unpack(('c1'):rep(1e4), ('a'):rep(1e4))",
        "return struct.unpack('c2147483647', 'a', 2)",
        "local t = {} for n = 1, 7995 do t[n] = 's' .. n end return #cmsgpack.pack(unpack(t)) .. nil",
        &format!("local a return a{}", " or a".repeat(40_000)),
    ] {
        assert!(owner.eval(script).starts_with("ERR "), "{script:.100}");
    }
    assert_eq!(owner.eval("return #(''):rep(2^53)"), "0");
    assert_eq!(owner.eval("local t = {} for n = 1, 7900 do t[n] = 's' .. n end return redis.call('sadd', 's', unpack(t))"), "7900");
}

#[test]
fn a_script_that_touches_another_groups_key_has_no_effect() {
    assert_refused(&mut Member::new(), "redis.pcall('get', 'elsewhere')", "CROSSSLOT ");
}

#[test]
fn a_loaded_script_reaches_later_owners_and_outlasts_any_number_of_others() {
    let (mut owner, mut replica) = (Member::new(), Member::new());
    let run = format!("EVALSHA {} 0", owner.say("SCRIPT LOAD return(7)").to_uppercase());
    replica.engine.apply(&owner.decide()).unwrap();
    (0..9000).for_each(|n| assert_eq!(owner.eval(&format!("return {n}")), n.to_string()));
    assert_eq!(owner.engine.seal(), None);
    for mut member in [Member::loaded(owner.engine.snapshot()), replica, owner] {
        assert_eq!(member.say(&run), "7");
        member.say("SCRIPT FLUSH");
        assert!(member.say(&run).starts_with("NOSCRIPT "));
    }
}

#[test]
fn a_flush_at_another_owner_removes_what_this_one_has_compiled() {
    let (mut first, mut second) = (Member::new(), Member::new());
    let digest = first.say("SCRIPT LOAD return(7)");
    second.engine.apply(&first.decide()).unwrap();
    second.say("SCRIPT FLUSH");
    first.engine.apply(&second.decide()).unwrap();
    for _ in 0..2 {
        assert_eq!(first.say(&format!("SCRIPT EXISTS {digest}")), "[0]");
        assert!(first.say(&format!("EVALSHA {digest} 0")).starts_with("NOSCRIPT "));
        first.eval("return(8)");
    }
    first.eval("return(7)");
    assert_eq!(first.say(&format!("EVALSHA {digest} 0")), "7");
}

#[test]
fn a_seed_fixes_only_its_own_scripts_numbers() {
    let mut owner = Member::new();
    owner.eval("for n = 1, 1000 do redis.call('sadd', 'entrants', n) end");
    let seeded = "math.randomseed(1) return math.random(1e9)";
    let draws = [(); 5].map(|()| {
        [
            owner.eval(seeded),
            owner.say("SRANDMEMBER entrants"),
            owner.eval("return math.random(1e9)"),
            owner.eval("math.randomseed(1) return redis.call('srandmember', 'entrants')"),
        ]
    });
    let is_fixed = |at: usize| draws.iter().all(|it| it[at] == draws[0][at]);
    assert_eq!([0, 1, 2, 3].map(is_fixed), [true, false, false, false]);
}

#[test]
fn a_command_is_passed_minus_zero_as_zero() {
    let script = "return redis.call('hincrby', 'stock', 'stalls', -tonumber('0'))";
    assert_eq!(Member::new().eval(script), "0");
}

#[test]
fn a_number_has_the_digest_that_earlier_releases_gave() {
    let script = "return redis.sha1hex(1799478643121001) == redis.sha1hex('1799478643121001')";
    assert_eq!(Member::new().eval(script), "1");
}

#[test]
fn json_numbers_are_read_as_lua_reads_them() {
    let script = "local wrong = 0
        for n = 1, 1000 do
          local text = string.format('%.17g', 1800000000 + n / 997)
          if cjson.decode(text) ~= tonumber(text) then wrong = wrong + 1 end
        end
        return wrong";
    assert_eq!(Member::new().eval(script), "0");
}

#[test]
fn select_unpack_and_xpcall_answer_as_in_redis() {
    let replies = [
        "return redis.call('SELECT', 0)",
        "return redis.pcall('select', 1)",
        "return not pcall(unpack, {}, 1, 8000)",
        "return {xpcall(function() redis.call('incrby', 'n', 'x') end, function(why) return why.err end)}",
        "return {xpcall(function() error({err = 'SOLD out', seat = 7}) end, function(why) return why.seat end)}",
    ]
    .map(|script| Member::new().eval(script));
    let not_a_number = "[nil ERR value is not an integer or out of range]";
    assert_eq!(replies, ["OK", "ERR DB index is out of range", "1", not_a_number, "[nil 7]"]);
}

#[test]
fn replicas_get_what_a_script_drew_and_read_from_the_clock() {
    let (mut owner, mut replica) = (Member::new(), Member::new());
    owner.context.now_ms += 7;
    owner.eval(
        "redis.call('rpush', 'l', math.random(1e9), math.random(1e9), unpack(redis.call('time')))",
    );
    replica.engine.apply(&owner.decide()).unwrap();
    assert_eq!(replica.contents(), owner.contents());
    assert_ne!(replica.say("LPOP l"), replica.say("LPOP l"));
    assert_eq!(replica.say("LPOP l 2"), "[1800000000 7000]");
}

/// Of the 100 ms between any two readings of its stopwatch, it runs for only this long.
struct StarvedHost(AtomicU32, Duration);

impl Host for StarvedHost {
    fn stopwatch(&self) -> Duration {
        self.0.fetch_add(1, Ordering::Relaxed) * Duration::from_millis(100)
    }

    fn processor_time(&self) -> Option<Duration> {
        Some(self.0.load(Ordering::Relaxed) * self.1)
    }

    fn serves(&self, _: &[u8]) -> bool {
        true
    }

    fn serves_all(&self, _: &[u8]) -> bool {
        true
    }

    fn subscribers(&self, _: &[u8], _: bool) -> usize {
        0
    }
}

#[test]
fn a_short_script_is_not_refused_on_a_starved_machine() {
    let starved = |runs| Member {
        engine: Engine::new(Arc::new(StarvedHost(0.into(), runs))),
        ..Member::new()
    };
    let script = "for _ = 1, 1e4 do end return 1";
    assert_eq!(starved(Duration::from_micros(10)).eval(script), "1");
    assert_refused(&mut starved(Duration::from_millis(5)), script, "ERR request takes too long");
}

#[test]
fn pcall_returns_any_number_of_values() {
    let mut owner = Member::new();
    for count in (1..300).chain([1000, 7900]) {
        let arguments = String::from_iter((1..=count).map(|it| format!(" {it}")));
        let reply = owner.say(&format!("EVAL return{{pcall(unpack,ARGV)}} 0{arguments}"));
        assert_eq!(reply, format!("[1{arguments}]"));
    }
}

/// Lua hashes only some bytes of a long string, so it compares each of these with all before it.
#[test]
fn a_script_that_is_slow_to_compile_is_refused_by_the_stopwatch() {
    let ticking = TimedHost(0.into(), |n| n * Duration::from_millis(1));
    let mut owner = Member { engine: Engine::new(Arc::new(ticking)), ..Member::new() };
    let load = |count| {
        let spread =
            |it: u32| String::from_iter(format!("{it:04}").chars().flat_map(|it| [it, '-']));
        let texts = String::from_iter((0..count).map(|it| format!("'{:-<32}',", spread(it))));
        format!("SCRIPT LOAD return{{{texts}}}")
    };
    assert!(owner.say(&load(7000)).starts_with("ERR request takes too long"));
    assert_eq!(owner.engine.seal(), None);
    assert_eq!(owner.say(&load(70)).len(), 40);
}
