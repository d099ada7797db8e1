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

/// Its stopwatch gives this function of the number of readings.
struct TimedHost(AtomicU32, fn(u32) -> Duration);

impl Host for TimedHost {
    fn stopwatch(&self) -> Duration {
        self.1(self.0.fetch_add(1, Ordering::Relaxed))
    }

    fn serves(&self, _: &[u8]) -> bool {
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

#[test]
#[should_panic(expected = "request takes too long")]
fn known_issue_a_short_script_is_not_refused_on_a_starved_machine() {
    let always_paused = TimedHost(0.into(), |n| n * Duration::from_millis(100));
    let mut owner = Member { engine: Engine::new(Arc::new(always_paused)), ..Member::new() };
    assert_eq!(owner.eval("for _ = 1, 1e4 do end return 1"), "1");
}
