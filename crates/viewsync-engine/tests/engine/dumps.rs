//! `DUMP` and `RESTORE`. `beside_redis/dumps.rs` tries them on Redis's own payloads.

use viewsync_engine::{DISPUTED_WORD_BYTES, Dumped, MAX_VALUE_BYTES, Packing};

use crate::support::Member;
use crate::support::generator::signed;

fn restore(owner: &mut Member, payload: &[u8]) -> String {
    owner.ask(&[b"RESTORE", &b"k"[..], b"0", payload, b"REPLACE"]).to_string()
}

#[test]
fn a_replica_gets_what_was_restored_even_if_it_is_larger_than_a_value() {
    let (mut source, mut owner, mut replica) = (Member::new(), Member::new(), Member::new());
    let value = "v".repeat(MAX_VALUE_BYTES);
    source.say(&format!("HSET k z {value} a {value} m 1"));
    assert_eq!(restore(&mut owner, &source.ask(&["DUMP", "k"]).text), "OK");
    replica.engine.apply(&owner.decide()).unwrap();
    assert!(replica.contents() == source.contents());
}

#[test]
fn the_ziplists_of_redis_6_are_read() {
    let entries = b"\0\x01a\x03\xf3\x02\xfe\xfb\x03\xc0\x00\x80\x04\xf0\xff\xff\x7f\xff";
    let ziplist = [&[10 + entries.len() as u8, 0, 0, 0, 22, 0, 0, 0, 5, 0], &entries[..]].concat();
    let mut owner = Member::new();
    assert_eq!(
        restore(&mut owner, &signed(&[&[14, 1, ziplist.len() as u8], &ziplist[..]].concat())),
        "OK"
    );
    let elements = owner.ask(&["LRANGE", "k", "0", "-1"]).items;
    assert!(elements.iter().map(ToString::to_string).eq(["a", "2", "-5", "-32768", "8388607"]));
}

#[test]
fn a_bad_payload_is_refused_and_leaves_the_old_value() {
    let mut owner = Member::new();
    owner.say("SET k old");
    owner.decide();
    let not_a_number = [&b"\x05\x01\x01a"[..], &f64::NAN.to_le_bytes()].concat();
    let too_long = [&b"\0\x80\0\x10\0\x01"[..], &vec![0; MAX_VALUE_BYTES + 1]].concat();
    // Each element is 3 KiB that decompress to 264,001 bytes.
    let element = [&b"\xc3\x4b\xba\x80\0\x04\x07\x41\0a"[..], &b"\xe0\xff\0".repeat(1000)].concat();
    let bomb = [&b"\x01\x3f"[..], &element.repeat(63)].concat();
    for (payload, why) in [
        (b"".to_vec(), "ERR DUMP payload version or checksum are wrong"),
        (signed(b"\0\x01a")[2..].to_vec(), "ERR DUMP payload version or checksum are wrong"),
        (signed(b"\0\x02a"), "ERR Bad data format"),
        (signed(b"\0\x01ab"), "ERR Bad data format"),
        (signed(b"\x02\0"), "ERR Bad data format"),
        (signed(b"\x02\x02\x01a\x01a"), "ERR Bad data format"),
        (signed(b"\x01\x81\xff\xff\xff\xff\xff\xff\xff\xff"), "ERR Bad data format"),
        (signed(b"\0\xc3\x02\x03\x20\x05"), "ERR Bad data format"),
        (signed(&not_a_number), "ERR Bad data format"),
        (signed(b"\x18\0\0\0\0\0\0\0\0\x01\x01"), "ERR Bad data format: only strings"),
        (signed(&too_long), "ERR value is larger than 1 MiB"),
        (signed(b"\0\xc3\x01\x80\xff\xff\xff\xff\0"), "ERR value is larger than 1 MiB"),
        (signed(&bomb), "ERR request writes more than 12 MiB"),
    ] {
        let reply = restore(&mut owner, &payload);
        assert!(reply.starts_with(why), "{reply} for {:.80}", payload.escape_ascii().to_string());
        assert_eq!((owner.say("GET k"), owner.engine.seal()), ("old".into(), None));
    }
}

#[test]
fn a_hash_that_once_had_deadlines_is_read_unless_a_field_still_has_one() {
    let table = |deadline: u8| [&[24][..], &[0; 8], &[1, deadline], b"\x01a\x01b"].concat();
    let listpack = |deadline: u8| {
        [&[25][..], &[0; 8], b"\x0f\x0f\0\0\0\x03\0\x81a\x02\x81b\x02", &[deadline, 1, 0xff]]
            .concat()
    };
    for [without, with] in [[0, 9].map(table), [0, 9].map(listpack)] {
        let mut owner = Member::new();
        assert!(restore(&mut owner, &signed(&with)).contains("fields do not expire"));
        assert_eq!(restore(&mut owner, &signed(&without)), "OK");
        assert_eq!([owner.say("HLEN k"), owner.say("HGET k a")], ["1", "b"]);
    }
}

#[test]
fn a_stream_is_packed_as_its_reader_does_where_servers_differ() {
    for length in DISPUTED_WORD_BYTES - 1..=DISPUTED_WORD_BYTES + 1 {
        let mut source = Member::new();
        source.say(&format!("XADD k 1 f {}", "x".repeat(length)));
        let stream = Dumped::from_payload(&source.ask(&["DUMP", "k"]).text).unwrap();
        assert_eq!(stream.is_disputed(), length == 16_378);
        for packing in [Packing::Usual, Packing::Short].into_iter().filter(|_| stream.is_disputed())
        {
            let payload = stream.payload_in(packing);
            assert_eq!(Packing::shown_by(&payload).unwrap(), packing);
            assert!(Dumped::from_payload(&payload).unwrap() == stream);
        }
    }
}
