//! The target for `RESTORE`. The input is given a right checksum, or none would get past that.

use std::sync::Arc;
use std::time::Duration;

use crc::{CRC_64_REDIS, Crc};
use viewsync_engine::{Context, Engine, Host};

struct Alone;

impl Host for Alone {
    fn stopwatch(&self) -> Duration {
        Duration::ZERO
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

fn ask(engine: &mut Engine, words: &[&[u8]]) -> Vec<u8> {
    engine.execute(&Context::at(1), words).to_vec()
}

/// A payload is refused and changes nothing, or gives a value that a replica gets too, and that round-trips.
pub fn restore(data: &[u8]) {
    let mut payload = [data, &[9, 0]].concat();
    payload.extend(Crc::<u64>::new(&CRC_64_REDIS).checksum(&payload).to_le_bytes());
    let [mut owner, mut replica] = [(); 2].map(|()| Engine::new(Arc::new(Alone)));
    let reply = ask(&mut owner, &[b"RESTORE", b"k", b"0", &payload]);
    let Some(decision) = owner.seal() else {
        return assert!(reply.starts_with(b"-ERR") && !reply.starts_with(b"-ERR internal"));
    };
    assert_eq!(reply, b"+OK\r\n");
    replica.apply(&decision).expect("the owner's edits fit");
    let dumped = ask(&mut replica, &[b"DUMP", b"k"]);
    let start = dumped.iter().position(|it| *it == b'\n').expect("a reply has a line") + 1;
    let reply = ask(&mut owner, &[b"RESTORE", b"again", b"0", &dumped[start..dumped.len() - 2]]);
    assert_eq!(reply, b"+OK\r\n");
    assert_eq!(ask(&mut owner, &[b"DUMP", b"again"]), dumped);
}
