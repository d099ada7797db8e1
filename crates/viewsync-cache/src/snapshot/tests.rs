use std::sync::Arc;
use std::time::Duration;

use viewsync::{Fleet, Origin, Server, View, ViewId};

use super::*;
use crate::layout::GroupSettings;
use crate::ledger::{BatchId, Fate};
use crate::op::{Entry, Replies, Reply, error};
use crate::state::{Message, encode};

const EPOCH: Epoch = Epoch { round: 7, nonce: 9 };
const VIEW: ViewId = ViewId { epoch: EPOCH, number: 3 };
const BATCH: BatchId = BatchId { origin: 5, partition: 1, number: 2 };
const DEADLINE_MS: i64 = 1_800_000_000_000;

/// What version 1 makes of [`halted_state`]. Servers have such bytes on disk, so never edit them.
const SAMPLE: [&[u8]; 6] = [
    b"\x01\x82\x00\x83\x84bs:\x81cs:x\x00\x01\xa2\x00\x07\x01\t\xf5",
    b"\x01\x82\x04\x81\x82\x82\xa2\x00\x07\x01\t\x01\x82\x18<\x00",
    b"\x01\x82\x03\x81\x82\x1b\x189\xbfv\xcaj\xd6m\x00",
    b"\x01\x82\x02\x81\x82\x01\x82\x83\x05\x01\x02\x86\x81\x00\x81\x01\x82\x02 \x82\x03Cann\x82\x04cOOM\xf6",
    b"\x01\x82\x02\x81\x82\x00\x81\x82\xa2\x00\xa2\x00\x07\x01\t\x01\x03\xa2\x00\xa2\x00\x07\x01\t\x01\x03",
    b"\x01\x82\x01\x81\x82\x83Is:heldann\x06\x1b\x00\x00\x01\xa3\x18\\P\x00\x82Is:soldann\x06",
];

/// A saved state is followed by the messages that it had yet to apply, so those are on disk too.
const SAMPLE_MESSAGES: [&[u8]; 4] = [
    b"\x00\xc4\x06\x02\x80\xc0\xe2\x85\xe3h\x06\ts:heldann\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01\x06\ts:soldann\x01\x06s:free\x01\x05\x01\x02\x06\x01\x00\x01\x01\x01\x02\x01\x01\x03\x03ann\x01\x04\x03OOM\x00",
    b"\x01",
    b"\x04\x01\x02",
    b"\x05",
];

fn replies() -> Replies {
    let each =
        [Reply::Ok, Reply::Nil, Reply::Integer(-1), Reply::Value("ann".into()), error("OOM")];
    each.map(Some).into_iter().chain([None]).collect()
}

fn entry(expires_ms: Option<i64>) -> Entry {
    Entry { value: "ann".into(), expires_ms }
}

fn update() -> Message {
    let written = vec![
        Record::new(b"s:held", &entry(Some(DEADLINE_MS))),
        Record::new(b"s:sold", &entry(None)),
    ];
    let (removed, answers) = (vec!["s:free".into()], Some((BATCH, replies())));
    Message::Update { growth: 418, written, removed, answers }
}

fn halted_state() -> State {
    let prefixes = [("g", "s:"), ("h", "s:"), ("i", "s:x")];
    let prefixes = prefixes.map(|(group, prefix)| (group.parse().unwrap(), prefix.into()));
    let share = Some(Share::of(&"g".parse().unwrap(), &prefixes.into()));
    let era = Era::of_loss(EPOCH).next();
    let mut state = State { share, era, epoch: Some(EPOCH), halted: true, ..State::default() };
    state.ledger.enter(VIEW);
    state.skipped.add(b"unreadable");
    state.apply(update());
    state
}

fn load(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> State {
    let mut state = State::default();
    parts.into_iter().for_each(|part| state.restore(part.as_ref()).unwrap());
    state
}

fn legible(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<String> {
    parts.into_iter().map(|part| part.as_ref().escape_ascii().to_string()).collect()
}

#[test]
fn what_is_written_has_not_changed() {
    let messages =
        [update(), Message::Resume, Message::Skipped { rank: 1, digest: 2 }, Message::EndEra];
    let parts = halted_state().parts().map(|part| match part {
        Part::Era(era) => Part::Era(EraAge { age: Duration::from_secs(60), ..era }).to_bytes(),
        part => part.to_bytes(),
    });
    assert_eq!(
        (legible(parts), legible(messages.iter().map(encode))),
        (legible(SAMPLE), legible(SAMPLE_MESSAGES))
    );
}

#[test]
fn the_sample_has_all_that_an_answer_rests_on() {
    let (saved, mut loaded) = (halted_state(), load(SAMPLE));
    assert_eq!(loaded.store.get(b"s:held"), Some(entry(Some(DEADLINE_MS))));
    assert_eq!(loaded.store.get(b"s:sold"), Some(entry(None)));
    assert_eq!((loaded.halted, loaded.epoch, &loaded.share), (true, Some(EPOCH), &saved.share));
    assert!(loaded.era.id == saved.era.id && loaded.skipped.digest() == saved.skipped.digest());
    loaded.ledger.enter(ViewId { number: 4, ..VIEW });
    assert_eq!(loaded.ledger.fate_after(VIEW, BATCH), Fate::Applied(replies()));
    assert_eq!(loaded.ledger.fate_after(VIEW, BatchId { number: 3, ..BATCH }), Fate::NotApplied);
}

#[test]
fn a_field_that_a_later_build_has_added_is_skipped() {
    let record = (minicbor::bytes::ByteVec::from(b"s:soldann".to_vec()), 6, None::<i64>, "new");
    let part = minicbor::to_vec((1, ([record], "new"))).unwrap();
    assert_eq!(load([[&[1], &part[..]].concat()]).store.get(b"s:sold"), Some(entry(None)));
}

#[test]
fn a_part_of_another_version_or_kind_or_length_is_refused() {
    let error = |part: &[u8]| State::default().restore(part).unwrap_err().to_string();
    assert!(error(&[1, 0x82, 23, 0x80]).contains("unknown enum variant"));
    for part in SAMPLE {
        assert!(error(&[&[2], &part[1..]].concat()).contains("version 2"));
        assert!(error(&[part, &[0]].concat()).contains("after its end"));
        assert!((0..part.len()).all(|length| error(&part[..length]).contains("end of input")));
    }
}

/// Only the library can make one.
async fn any_view() -> Arc<View> {
    let fleet = Fleet::builder("test").auto_init(true).group("g", ["a"]);
    let fleet = fleet.server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0").build().unwrap();
    let (_, mut events) = Server::start(fleet, "a").await.unwrap().join("g").unwrap();
    loop {
        if let viewsync::Event::View { view, .. } = events.next().await.unwrap() {
            return view.clone();
        }
    }
}

/// Every view of an epoch repeats how that began, so a group that has been resumed must remember its epoch.
#[tokio::test]
async fn a_loaded_state_halts_for_a_new_loss_and_not_again_for_an_old_one() {
    let (mut view, later) = (View::clone(&*any_view().await), Epoch { round: 8, nonce: 0 });
    for (was_halted, epoch, origin, halts) in [
        (false, EPOCH, Origin::MayHaveLost, false),
        (true, EPOCH, Origin::MayHaveLost, true),
        (false, later, Origin::NothingLost, false),
        (true, later, Origin::NothingLost, true),
        (false, later, Origin::MayHaveLost, true),
    ] {
        let saved = State { halted: was_halted, ..halted_state() };
        let mut loaded = load(saved.parts().map(|part| part.to_bytes()));
        (view.id, view.origin) = (ViewId { epoch, number: 4 }, origin);
        loaded.enter(&view, Some(&GroupSettings::default()));
        assert_eq!(loaded.halted, halts);
        assert_eq!(loaded.era.id == saved.era.id, halts == was_halted);
    }
}
