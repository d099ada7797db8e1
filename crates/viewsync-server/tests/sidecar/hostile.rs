//! Bad commands get errors, and harm nobody.

use std::io::Write;

use viewsync::MAX_MESSAGE_BYTES;

use crate::client::{STABLE, assert_error};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::{Replica, three};

#[test]
fn mistakes_cost_a_member_nothing() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, b, _c] = three(&cluster);
    let (view, mut member) = (b.view_of(3), a.stop());
    let mistakes = [
        ("FLUSHALL", "ERR unknown command"),
        ("SUBMIT g", "ERR wrong number"),
        ("SUBMIT g two words", "ERR syntax"),
        ("SUBMIT g x VIEW 7", "ERR syntax"),
        ("SUBMIT g x VIEW 1-a#1", "REFUSED view-ended"),
        ("NEXT g COUNT 0", "ERR syntax"),
        ("NEXT g TIMEOUT -1", "ERR syntax"),
        ("NEXT g TIMEOUT", "ERR syntax"),
        ("ACK g 18446744073709551615", "ERR only"),
        ("SNAPSHOT g 999 END 0", "CANCELLED"),
        ("SNAPSHOT g 1 ABORT now", "ERR syntax"),
        ("JOIN ../g", "ERR syntax"),
        ("JOIN other", "NOGROUP"),
        (&format!("SUBMIT g {}", "x".repeat(MAX_MESSAGE_BYTES + 1)), "ERR payload is larger"),
        (&format!("SUBMIT g {}", "x".repeat(20 << 20)), "ERR command is larger"),
    ];
    for (line, error) in mistakes {
        assert_error(member.call(line), error);
    }
    let _a = Replica::resume(member);
    let largest = "x".repeat(MAX_MESSAGE_BYTES);
    assert_eq!(cluster.connect(0).call(&format!("SEND g {largest} VIEW {view}")), STABLE);
    assert!(b.state() == [largest]);
}

#[test]
fn garbage_and_hogs_leave_the_view_alone() {
    let cluster = Cluster::start(3, NO_EVICTION);
    let [a, _b, _c] = three(&cluster);
    let view = a.view_of(3);
    for garbage in [&b"*1\r\n$-9\r\n"[..], b"*99999999999\r\n", &[0xff; 100_000]] {
        let mut client = cluster.connect(0);
        client.write(garbage);
        assert_error(client.reply(), "ERR Protocol error");
        assert_eq!(client.reply(), None);
    }
    // Enough unfinished commands to take all the shared memory, and one who never reads replies.
    let mut hogs: Vec<_> = (0..250).map(|_| cluster.tcp(0)).collect();
    for hog in &mut hogs {
        hog.write_all(b"*3\r\n$4\r\nSEND\r\n$1\r\ng\r\n$200000\r\n").unwrap();
        hog.write_all(&[0; 20_000]).unwrap();
    }
    let mut deaf = cluster.tcp(0);
    deaf.set_write_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
    while deaf.write_all(&b"COMMAND DOCS\r\n".repeat(1000)).is_ok() {}

    assert_eq!(cluster.connect(0).call(&format!("SEND g fine VIEW {view}")), STABLE);
    assert_eq!(a.state(), ["fine"]);
}
