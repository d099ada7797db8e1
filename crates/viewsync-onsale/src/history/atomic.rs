//! Scripts, transactions and commands on both keys of a pair, among commands on either one.
//!
//! Few are harmless to repeat, so one that happens twice shows, as does one that half happens.
//! `porcupine/model.go` says again what each does.

use fastrand::Rng;

use super::choose_command;

/// The model knows a script by the comment on its first line.
const SHIFT: &str = "--shift
local value = redis.call('GETDEL', KEYS[1])
return value and redis.call('SET', KEYS[2], value, 'GET')";
const COUNT: &str = "--count
return { redis.call('INCR', KEYS[1]), redis.call('INCR', KEYS[2]) }";

/// The commands of one operation on the two keys with this tag.
pub fn choose(random: &mut Rng, tag: &str, number: u64) -> Vec<Vec<String>> {
    let mut keys = [format!("{{{tag}}}a"), format!("{{{tag}}}b")];
    random.shuffle(&mut keys);
    let ([one, other], value) = (&keys, (number * 1000 + 500).to_string());
    let command = |words: &[&str]| Vec::from_iter(words.iter().map(|it| it.to_string()));
    let (draw, [multi, exec]) = (random.u8(..100), [command(&["MULTI"]), command(&["EXEC"])]);
    let mut single = |key| choose_command(random, key, number);
    match draw {
        0..30 => vec![single(one)],
        30..50 => vec![command(&["MGET", one, other])],
        50..55 => vec![command(&["MSET", one, &value, other, &value])],
        55..65 => vec![command(&["EVAL", SHIFT, "2", one, other])],
        65..80 => vec![command(&["EVAL", COUNT, "2", one, other])],
        80..98 => vec![multi, single(one), single(other), single(one), exec],
        _ => vec![
            command(&["WATCH", one]),
            command(&["GET", one]),
            multi,
            single(one),
            single(other),
            exec,
        ],
    }
}
