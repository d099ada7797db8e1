//! Servers have the bytes of these samples on disk, so never edit them.

use super::*;
use crate::era::Era;
use crate::format::{self, Announcement, Decision, Order, Part, Record};
use crate::skipped::Skipped;

const SNAPSHOT: [&[u8]; 3] = [b"\x02\x82\0\xa6\0\xa4\0`\x01\x80\x02\0\x03\0\x01\xa2\0\x08\x01\n\x02\xf5\x03\xa2\0\xa2\0\xa2\0\x08\x01\n\x01\0\x01\x82\0\0\x04\x82\0\0\x05\xa2\0\xa2\0\x08\x01\n\x01\x02", b"\x02\x82\x01\xa2\0\xa2\0\xa2\0\x07\x01\t\x01\x01\x01\xa3\0\0\x01\x01\x02\xa3\0\x81\x01\x01\x81\x05\x02E+OK\r\n", b"\x02\x82\x02\xa1\0X$\xa5\0\x01\x01\x01\x02\0\x03\xf5\x04X\x18\x82\0\xa3\0Dseat\x01Cann\x02\x1b\0\0\x01\xa3\x18]:`"];
const DECISION: &[u8] = b"\x02\xa2\0X\x1f\xa3\0\x01\x01\0\x02\x01\x82\0\xa3\0Dseat\x01Cann\x02\x1b\0\0\x01\xa3\x18]:`\x01\x81\xa3\0\0\x01\x01\x02\xa3\0\x81\x01\x01\x81\x05\x02E+OK\r\n";
const STAMP: &[u8] = b"\xa3\0\x1b\0\0\x01\xa3\x18\x5c\x50\0\x01\xf4\x02\x01";

fn sale() -> Run {
    run("SET seat ann PX 60000")
}

#[test]
fn what_is_written_has_not_changed_but_for_optional_fields() {
    let mut group = Group::new();
    group.ask(sale());
    let sent = Bytes::from(group.wire.broadcasts[1].1.clone());
    group.lose_data();
    let decision = [b"\x02\xa3", &DECISION[2..], b"\x08", STAMP].concat();
    assert!(sent.ends_with(&decision), "{sent:?}");
    let header = [b"\x02\x82\0\xa8", &SNAPSHOT[0][4..], b"\x0c", STAMP, b"\x0d\xf5"].concat();
    assert_eq!(group.snapshot(0)[2..], [&header[..], SNAPSHOT[1], SNAPSHOT[2]]);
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
fn the_samples_record_answers_its_batch_if_nothing_has_been_lost_since() {
    let mut group = Group::new();
    let mut batch = group.batch([run("INCR n")]);
    let [_, record, data] = SNAPSHOT.map(Bytes::from_static);
    group.restart_from(&[&group.snapshot(0)[..3], &[record, data]].concat());
    assert_eq!([group.send_again(&mut batch), group.ask(run("GET n"))], ["+OK", "$-1"]);
}

/// No two fields of one type are equal here, so none can take another's place unnoticed.
#[test]
fn a_header_with_every_field_but_ancestors_is_written_as_its_sample_and_restored_whole() {
    const HEADER: &[u8] = b"\x02\x82\0\xa6\0\xa4\0aa\x01\x81bab\x02\x01\x03\x02\x01\xa2\0\x08\x01\t\x02\xf5\x03\xa2\0\xa2\0\xa2\0\x04\x01\x05\x01\x01\x01\x82\x02\x19\x0b\xb8\x04\x82\x1b\x189\xbfv\xcaj\xd6m\0\x05\xa2\0\xa2\0\x06\x01\x07\x01\x05";
    let prefixes = ["a", "a", "a", "a", "ab"].into_iter().enumerate();
    let prefixes = BTreeMap::from_iter(prefixes.map(|(at, it)| (name(at), it.to_owned())));
    let mut skipped = Skipped::default();
    skipped.add(b"unreadable");
    let (epoch, mut group) = (|round| Epoch { round, nonce: round + 1 }, Group::new());
    let began = viewsync_proto::Time::default();
    let header = Part::Header {
        exclusive_halt: None,
        counts_halts: None,
        share: Some(Share::of(&name(1), &prefixes)),
        epoch: Some(epoch(8)),
        is_halted: true,
        era: Era::of_loss(epoch(4), began).next(began).age(began + Duration::new(2, 3000)),
        skipped,
        reply_cache_covers_from: Some(ViewId { epoch: epoch(6), number: 5 }),
        ancestors: None,
        stamp: None,
        unsure_since: None,
        has_no_better_copy: None,
        loans: None,
    };
    assert_eq!(format::encode(&header, 0), HEADER);

    let parts = [HEADER, SNAPSHOT[1], SNAPSHOT[2]].map(Bytes::from_static);
    group.wire.is_loading = true;
    group.load(0, &[&group.snapshot(0)[..2], &parts].concat());
    assert_eq!(group.snapshot(0)[2..], parts);
}

#[test]
fn a_halted_state_from_the_release_that_counts_no_halts_is_resumed_only_on_a_later_connection() {
    let mut group = Group::new();
    let [header, _, data] = SNAPSHOT.map(Bytes::from_static);
    let parts = [&group.snapshot(0)[..2], &[header, data]].concat();
    let before = group.now.steady();
    group.wait_ms(10);
    group.restart_from(&parts);
    group.run(ALL);
    group.wait_ms(10);
    let (epoch, now, mut era) =
        (group.view.id.epoch, group.now.steady(), crate::KnownEra::default());
    era.hear(group.replicas[group.owner()].state.era.age(now), now, now);
    let [old, new] = [before, now].map(|opened| {
        let caller = Caller { operator: Some(era.operator(opened, None)), ..Caller::default() };
        group.ask(Run { caller, ..encoded(|out| request::resume(out, epoch)) })
    });
    assert!(old.contains("since this connection was opened"), "{old}");
    assert_eq!(new, "+OK");
}

#[test]
fn a_headers_ancestors_are_restored_and_written_as_their_sample() {
    const HEADER: &[u8] = b"\x02\x82\0\xa6\0\xa4\0`\x01\x80\x02\0\x03\0\x01\xa2\0\x08\x01\n\x02\xf5\x03\xa2\0\xa2\0\xa2\0\x08\x01\n\x01\0\x01\x82\0\0\x04\x82\0\0\x06\x81\xa2\0\x07\x01\t";
    let mut group = Group::new();
    let parts = [HEADER, SNAPSHOT[1], SNAPSHOT[2]].map(Bytes::from_static);
    group.load(0, &[&group.snapshot(0)[..2], &parts].concat());
    assert_eq!(group.replicas[0].state.reply_cache.ancestors, [Epoch { round: 7, nonce: 9 }]);
    assert_eq!(group.snapshot(0)[2..], parts);
}

#[test]
fn orders_announcements_and_records_without_replies_are_written_and_read_as_their_samples() {
    let samples: [(_, _, &[u8]); 2] = [
        (Order::Resume, None, b"\x02\xa2\x01\x81\xa2\0\x07\x01\x08\x02\0"),
        (Order::Halt, Some(9), b"\x02\xa2\x01\x81\xa3\0\x07\x01\x08\x03\x09\x02\x01"),
    ];
    for (order, local_attempt, sample) in samples {
        let records =
            vec![Record { session: 7, number: 8, replies: None, local_attempt, process: None }];
        assert_eq!(
            format::encode(
                &Decision {
                    loans: None,
                    edits: None,
                    records,
                    order: Some(order),
                    exclusive_halt: None,
                    stamp: None
                },
                0
            ),
            sample
        );
        assert_eq!(format::encode(&format::decode::<Decision>(sample).unwrap(), 0), sample);
    }
    let sample = &b"\x02\xa2\0\x03\x01\x04"[..];
    assert_eq!(format::encode(&Announcement { rank: 3, digest: 4 }, 0), sample);
    assert!(matches!(format::decode(sample), Ok(Announcement { rank: 3, digest: 4 })));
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
        assert!(others.all(|it| format::decode::<Part>(&it).is_err()));
    }
}
