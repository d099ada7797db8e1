//! The scripts that a connection has sent.

use crate::pieces::replies;
use crate::*;

/// The digest of `return 1`.
const ONE: &str = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db";

/// Gives the requests that these lines become, each of which gets this reply.
fn sent_for(it: &mut Outsider, lines: &str, reply: &str) -> Vec<Vec<u8>> {
    it.say(lines);
    it.wait(600);
    let mut sent = Vec::new();
    while !it.batches.is_empty() {
        sent.push(it.end(Reply::Answer(replies(&[reply], false))).runs[0].requests.to_vec());
    }
    it.heard();
    sent
}

fn has_text(requests: &[u8]) -> bool {
    requests.windows(8).any(|it| it == b"return 1")
}

#[test]
fn a_script_travels_with_each_call_until_its_group_has_loaded_it_or_its_connection_flushes_it() {
    let (it, call) = (&mut Outsider::new(), &format!("EVALSHA {ONE} 1 seat\n"));
    let spells = |it: &mut Outsider, lines: &str| has_text(&sent_for(it, lines, ":1\r\n")[0]);
    assert!(!spells(it, call));
    // A library takes it for known even so.
    it.say("MULTI\nEVAL 'return 1' 0\nDISCARD\n");
    assert!(spells(it, call) && spells(it, &format!("MULTI\nINCR n\n{call}EXEC\n")));
    sent_for(it, "SCRIPT LOAD 'return 1'\n", "-HALTED\r\n");
    assert!(spells(it, call));
    sent_for(it, "SCRIPT LOAD 'return 1'\n", &format!("$40\r\n{ONE}\r\n"));
    assert!(!spells(it, call));
    assert!(spells(it, "EVAL 'return 1' 0\n") && spells(it, call));
    sent_for(it, "SCRIPT FLUSH\n", "+OK\r\n");
    assert!(!spells(it, call));
}

fn send_script(it: &mut Outsider, client: u64, source: &str) {
    let lines =
        format!("MULTI\n*3\r\n$4\r\nEVAL\r\n${}\r\n{source}\r\n$1\r\n0\r\nDISCARD\n", source.len());
    it.router.handle_input(it.now, client, lines.as_bytes(), false);
}

#[test]
fn a_script_is_pushed_out_only_by_many_connections_and_then_no_half_of_a_transaction_runs() {
    let it = &mut Outsider::new();
    let churn = |it: &mut Outsider, client: u64, scripts| {
        it.router.open(it.now, Handshake::unguarded(client, Router::commands()));
        let source = |number| format!("{client}-{number}{}", " ".repeat(200_000));
        (0..scripts).for_each(|number| send_script(it, client, &source(number)));
    };
    let sale = format!("MULTI\nINCR charges\nEVALSHA {ONE} 0\nEXEC\n");
    send_script(it, 1, "return 1");
    churn(it, 2, 400);
    assert!(has_text(&sent_for(it, &sale, "*0\r\n")[0]));

    (3..20).for_each(|client| churn(it, client, 20));
    it.say(&[&sale, "SET seat sold\n"].concat());
    assert!(it.heard().contains("-NOSCRIPT") && it.batches.is_empty());
    assert_eq!(it.router.flow(1), Flow::Finish);
}

#[test]
fn a_pipeline_of_digests_waits_for_room_for_its_texts() {
    let (it, source) = (&mut Outsider::new(), " ".repeat(100_000));
    send_script(it, 1, &source);
    let digest = String::from_utf8(viewsync_engine::digest(source.as_bytes()).into()).unwrap();
    it.heard();
    it.say(&format!("EVALSHA {digest} 1 seat\nMULTI\nEVALSHA {digest} 1 seat\nEXEC\n").repeat(50));
    assert_eq!(it.router.flow(1), Flow::Wait);
    (0..100).for_each(|_| assert!(it.serve().runs[0].requests.len() > source.len()));
    assert_eq!(it.heard().lines().count(), 200);
}
