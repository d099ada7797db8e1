//! What a router learns from the table.

use viewsync_engine::{COMMANDS, Command};

use crate::support::Member;

#[test]
fn keys_are_found_wherever_a_command_has_them() {
    for (line, keys) in [
        ("GET a", "a"),
        ("mset a 1 b 2", "a b"),
        ("EVAL script 2 a b argument", "a b"),
        ("EVAL script 3 a b", ""),
        ("EVAL script -1 a", ""),
        ("ZUNIONSTORE a 2 b c WEIGHTS 1 2", "a b c"),
        ("PUBLISH channel message", ""),
    ] {
        let words = Vec::from_iter(line.split(' '));
        assert_eq!(
            Vec::from_iter(Command::resolve(&words).unwrap().keys(&words)).join(&b' '),
            keys.as_bytes(),
            "{line}"
        );
    }
}

#[test]
fn every_command_gives_one_reply_to_any_arguments() {
    let arguments = [
        "s",
        "h",
        "e",
        "z",
        "l",
        "missing",
        "",
        "0",
        "1",
        "2",
        "-1",
        "9223372036854775807",
        "-9223372036854775808",
        "18446744073709551615",
        "inf",
        "(",
        "[",
        "*",
        "COUNT",
        "LIMIT",
        "LEFT",
        "MIN",
        "REV",
        "RANK",
        "PXAT",
        "\r\n",
    ];
    let mut random = fastrand::Rng::with_seed(1);
    let mut owner = Member::new();
    owner.transact(
        &[],
        &["SET s 1", "HSET h 0 1 1 2", "SADD e 0 1", "ZADD z 0 0 1 1", "RPUSH l 0 1"],
    );
    owner.decide();
    for command in COMMANDS {
        assert!(std::ptr::eq(
            Command::named(command.name.to_uppercase().as_bytes()).unwrap(),
            command
        ));
        for _ in 0..3000 {
            let mut words = vec![command.name];
            let count = command.arity.unsigned_abs() as usize + random.usize(..3);
            words.extend(
                (1..count).map(|at| {
                    arguments[random.usize(..if at == 1 { 10 } else { arguments.len() })]
                }),
            );
            assert!(!owner.ask(&words).to_string().contains("internal error"), "{words:?}");
            owner.engine.discard();
        }
    }
}

#[test]
fn a_clients_text_cannot_forge_a_reply() {
    assert_eq!(Member::new().say("x\r\n+OK"), "ERR unsupported command 'x  +OK'");
    assert_eq!(
        Member::new().eval("error('x\\r\\n+OK', 0)").split(" script").next(),
        Some("ERR x  +OK")
    );
    assert_eq!(Member::new().ask(&[""; 0]).to_string(), "ERR unsupported command ''");
}
