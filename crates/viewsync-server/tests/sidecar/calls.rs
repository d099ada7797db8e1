//! Requests to one member, and calls to all. A replica answers with the asker's server and the payload.

use viewsync_resp::Value;

use crate::client::{assert_error, events};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::three;

#[test]
fn a_member_is_asked_by_its_own_name_or_its_servers() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let (replicas, mut asker) = (three(&cluster), cluster.connect(0));
    let member = replicas[1].sees("view").remove(2);
    for name in ["s0", "s1", &member] {
        assert_eq!(asker.call(&format!("ASK g {name} load TIMEOUT 25000")), Value::bulk("s0:load"));
    }
    assert_error(asker.call("ASK g s1/1.0 load"), "GONE");
    assert_error(asker.call("ASK g s1 ignore TIMEOUT 50"), "NOREPLY");
    assert!(replicas[2].events("request").is_empty());
}

#[test]
fn a_call_has_each_members_reply_or_says_that_it_has_gone() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let ([first, _second, third], mut caller) = (three(&cluster), cluster.connect(0));
    let (view, mut third) = (first.sees("view"), third.stop());
    caller.start(&format!("CALL g load VIEW {} TIMEOUT 25000", view[1]));
    assert_eq!(third.read_until("g", "request").pop().unwrap()[2..], ["s0", "load"]);
    drop(third);
    let expected = view[4..].iter().map(|member| match member.starts_with("s2/") {
        true => [member, "gone", ""],
        false => [member, "reply", "s0:load"],
    });
    assert_eq!(events(caller.reply().unwrap()), Vec::from_iter(expected));

    assert_error(caller.call(&format!("CALL g load VIEW {}", view[1])), "REFUSED view-ended");
    let results = caller.events("CALL g ignore TIMEOUT 50");
    assert!(results.iter().map(|it| &it[1]).eq(["no-reply"; 2]));
}

#[test]
fn a_request_is_answered_once_from_any_connection_and_misuse_is_refused() {
    let cluster = Cluster::start(1, NO_EVICTION);
    let [mut member, mut asker, mut other] = [0; 3].map(|index| cluster.connect(index));
    assert_error(asker.call("CALL g load"), "REFUSED not-member");
    assert_error(asker.call("CALL nothing load"), "NOGROUP");
    assert_eq!(member.call("JOIN g WITHORDER"), Value::OK);
    assert_eq!(member.read_until("g", "view").pop().unwrap().pop().unwrap(), "sender");
    assert_error(member.call("CALL g load"), "ERR this connection must go on reading");
    let too_large = "x".repeat((256 << 10) + 1);
    assert_error(asker.call(&format!("CALL g {too_large}")), "ERR payload is larger");
    assert_error(asker.call("ASK g s0 load VIEW 1-1#1"), "ERR syntax error");

    asker.start("ASK g s0 load TIMEOUT 25000");
    let id = member.read_until("g", "request").pop().unwrap().remove(1);
    assert_error(other.call(&format!("REPLY g {id} {too_large}")), "ERR payload is larger");
    assert_eq!(other.call(&format!("REPLY g {id} light")), Value::OK);
    assert_error(other.call(&format!("REPLY g {id} heavy")), "CANCELLED");
    assert_eq!(asker.reply(), Some(Value::bulk("light")));
}
