//! Servers have the bytes of these samples on disk, so never edit them.

use super::*;
use crate::format::{self, Decision};

const SNAPSHOT: [&[u8]; 3] = [b"\x02\x82\0\xa6\0\xa4\0`\x01\x80\x02\0\x03\0\x01\xa2\0\x08\x01\n\x02\xf5\x03\xa2\0\xa2\0\xa2\0\x08\x01\n\x01\0\x01\x82\0\0\x04\x82\0\0\x05\xa2\0\xa2\0\x08\x01\n\x01\x02", b"\x02\x82\x01\xa2\0\xa2\0\xa2\0\x07\x01\t\x01\x01\x01\xa3\0\0\x01\x01\x02\xa3\0\x81\x01\x01\x81\x05\x02E+OK\r\n", b"\x02\x82\x02\xa1\0X$\xa5\0\x01\x01\x01\x02\0\x03\xf5\x04X\x18\x82\0\xa3\0Dseat\x01Cann\x02\x1b\0\0\x01\xa3\x18]:`"];
const DECISION: &[u8] = b"\x02\xa2\0X\x1f\xa3\0\x01\x01\0\x02\x01\x82\0\xa3\0Dseat\x01Cann\x02\x1b\0\0\x01\xa3\x18]:`\x01\x81\xa3\0\0\x01\x01\x02\xa3\0\x81\x01\x01\x81\x05\x02E+OK\r\n";

fn sale() -> Run {
    run("SET seat ann PX 60000")
}

#[test]
fn what_is_written_has_not_changed() {
    let mut group = Group::new();
    group.ask(sale());
    let sent = Bytes::from(group.wire.broadcasts[1].1.clone());
    group.lose_data();
    assert!(sent.ends_with(DECISION), "{sent:?}");
    assert_eq!(group.snapshot(0)[2..], SNAPSHOT);
}

#[test]
fn the_sample_has_all_that_an_answer_rests_on() {
    let mut group = Group::new();
    let mut batch = group.batch([run("INCR n")]);
    group.view.id.epoch = Epoch { round: 8, nonce: 10 };
    group.restart_from(&[&group.snapshot(0)[..2], &SNAPSHOT.map(Bytes::from_static)].concat());
    assert_eq!(group.halts(), [true; 3]);
    assert_eq!(group.send_again(&mut Batch { session: 99, ..batch.clone() }), "Forgotten");
    assert_eq!([group.send_again(&mut batch), group.resume()], ["Forgotten", "+OK"]);
    assert_eq!(group.ask(run("GET seat; PTTL seat; GET n")), "$3 ann :60000 $-1");
}

#[test]
fn a_field_that_a_later_build_has_added_is_skipped() {
    let longer = [&[DECISION[0], DECISION[1] + 1], &DECISION[2..], b"\x17\x63new"].concat();
    assert_eq!(format::encode(&format::decode::<Decision>(&longer).unwrap(), 0), DECISION);
}

#[test]
fn a_part_of_another_version_or_kind_or_length_is_refused() {
    let later = format::decode::<Decision>(&[&[3], &DECISION[1..]].concat()).err().unwrap();
    assert!(later.to_string().contains("version 3"), "{later}");
    for part in SNAPSHOT {
        let others = [[part, &[0]].concat(), [&part[..2], &[23], &part[3..]].concat()];
        let mut others = (0..part.len()).map(|length| part[..length].to_vec()).chain(others);
        assert!(others.all(|it| format::decode::<format::Part>(&it).is_err()));
    }
}
