//! Saved files and logs, and the format of their records. `samples.txt` has the bytes that every later build must read.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::*;
use crate::action::Action;
use crate::format::Format;
use crate::group::rig::{A, B, Rig, chunk, name};
use crate::status::Change;
use crate::storage::{Append, BadRecord};
use crate::time::Time;
use crate::view::{Epoch, Forced, View};
use crate::wire::{Backed, Backings, Ballot, Extent, HeldState, Proposal, Span, Split, StateMark};

const EPOCH: Epoch = Epoch { round: 7, nonce: 8 };

fn head() -> Head {
    let forced =
        Forced::inherit([].into_iter(), Vec::new(), &[].into(), Some((EPOCH, vec![name(B)])), true);
    let view = Arc::new(View { forced, ..View::clone(&Rig::new(2, A).view) });
    let state = HeldState {
        mark: StateMark { view: view.id, as_member: false },
        earlier_epochs: vec![EPOCH],
        extent: Extent::Learnt(vec![Span { discarded: 1, held: 2 }]),
        leavers: vec![name(B)],
        saved: None,
    };
    Head {
        version: 1,
        view,
        is_hearsay: true,
        state,
        saved_at_ms: 9,
        split: Some(Split { epochs: [EPOCH; 2], servers: [name(A), name(B)] }),
        has_place: true,
        server: name(A),
        backings: Default::default(),
        is_broken_off: false,
        is_outdated: false,
    }
}

fn one_of_each() -> Vec<Record> {
    let rig = Rig::new(2, A);
    let changes = vec![(name(B), Change::Resumed)];
    let proposal = Proposal { changes, ..rig.proposal(&[3, 1], A) };
    let ballot = Ballot { round: 4, coordinator: B, incarnation: 5 };
    let (promised, accepted) = (Some(ballot), Some((ballot, proposal.clone())));
    let (cut, given) = (Some(vec![3, 1]), vec![2, 1]);
    let mut backings = Backings::default();
    backings.add(Backed { epoch: EPOCH, keepers: Some(vec![name(A), name(B)]), replays: None });
    vec![
        Record::Head(Box::new(head())),
        Record::SnapshotPart(Bytes::from("seats")),
        Record::SnapshotEnd,
        Record::View(rig.view.clone()),
        Record::Replay(A, chunk(2)),
        Record::Unread(B, chunk(2)),
        Record::Streams(vec![StreamMarks { discarded: 1, queued: 2, committed: 3 }]),
        Record::Chunk(B, chunk(2)),
        Record::Closed(Box::new(proposal.clone())),
        Record::Leftovers(LeftoversMarks {
            me: Some(A),
            cut,
            accepted: None,
            is_reached: true,
            follows_unread: false,
            given,
        }),
        Record::Installed(rig.view.id),
        Record::Member(Box::new(Votes { promised, accepted, entered_resumed: true })),
        Record::Installer,
        Record::Learner,
        Record::Marks(vec![(B, StreamMarks { discarded: 4, queued: 5, committed: 6 })]),
        Record::Fed(B, 7, chunk(2)),
        Record::Followed(rig.view.clone()),
        Record::Voted(Box::new(Votes { promised, ..Votes::default() })),
        Record::Decided(Box::new(proposal)),
        Record::Entered(rig.view.clone(), true),
        Record::GaveUp,
        Record::Break,
        Record::Backings(backings.clone()),
        Record::Split(head().split),
        Record::Clock(9),
        Record::Head(Box::new(Head { backings, ..head() })),
    ]
}

#[test]
fn the_samples_read_as_they_were_written() {
    let lines = include_str!("samples.txt").lines();
    let read = lines.map(|line| Record::parse(&hex::decode(line).unwrap()).unwrap());
    assert_eq!(format!("{:#?}", read.collect::<Vec<_>>()), format!("{:#?}", one_of_each()));
}

#[test]
fn every_record_reads_back_and_none_that_is_cut_short_does() {
    for record in one_of_each() {
        let bytes = record.to_bytes();
        assert_eq!(format!("{:?}", Record::parse(&bytes).unwrap()), format!("{record:?}"));
        assert!((0..bytes.len()).all(|length| Record::parse(&bytes[..length]).is_err()));
    }
}

#[test]
fn the_head_of_another_server_or_of_a_later_version_is_refused() {
    let parse = |head, server| Head::parse(&Record::Head(Box::new(head)).to_bytes(), &name(server));
    assert!(parse(head(), A).is_ok());
    assert!(parse(head(), B).unwrap_err().to_string().contains("saved by server a"));
    let later = Head { version: Head::VERSION + 1, ..head() };
    assert!(parse(later, A).unwrap_err().to_string().contains("later build"));
}

#[test]
fn every_kind_of_record_has_a_sample() {
    let sampled =
        one_of_each().into_iter().map(|it| minicbor::decode::<u8>(&it.to_bytes()[1..]).unwrap());
    let sampled = Vec::from_iter(sampled);
    for kind in (0..=u8::MAX).filter(|it| !sampled.contains(it)) {
        let read = minicbor::decode::<Record>(&minicbor::to_vec((kind, ())).unwrap());
        assert!(read.is_err_and(|it| it.is_unknown_variant()), "record {kind} has no sample");
    }
}

#[test]
fn a_record_of_a_later_kind_or_format_is_not_taken_for_damage() {
    let mut view = View::clone(&head().view);
    Arc::make_mut(&mut view.configuration).format = Format(Format::NEWEST.0 + 1);
    let next = Proposal { next: view.into(), ..Rig::new(2, A).proposal(&[3, 1], A) };
    let accepted = Some((Ballot { round: 4, coordinator: B, incarnation: 5 }, next.clone()));
    let records = [
        Record::Head(Box::new(Head { view: next.next.clone(), ..head() })),
        Record::Followed(next.next.clone()),
        Record::Voted(Box::new(Votes { accepted, ..Votes::default() })),
        Record::Decided(Box::new(next)),
    ];
    let of_later_kind = Bytes::from(minicbor::to_vec((200, ())).unwrap());
    for bytes in records.iter().map(Record::to_bytes).chain([of_later_kind]) {
        assert!(matches!(Record::parse(&bytes), Err(BadRecord::OfLaterBuild(_))), "{bytes:?}");
    }
}

#[test]
fn a_failed_append_is_forgotten_with_the_log_that_was_removed_meanwhile() {
    let (mut file, now) = (SavedFile::none(name(A)), Time::default());
    file.know_log(head());
    file.append(Record::GaveUp);
    assert!(matches!(file.poll_action(now, 1000), Some(Action::Append { .. })));
    file.delete();
    file.handle_append(now, Err("read-only".into()));
    assert!(matches!(file.poll_action(now, 1000), Some(Action::Log { .. })));
    file.handle_reply(now, Ok(Vec::new()));
    assert!(!file.is_failing() && file.may_begin_checkpoint(now));
}

/// With the appends that it makes of each record, if none is answered.
fn appends(file: &mut SavedFile, records: impl IntoIterator<Item = Record>) -> Vec<Append> {
    let next = |record| {
        file.append(record);
        let Action::Append { append, .. } = file.poll_action(Time::default(), 1 << 20)? else {
            panic!("it is no append")
        };
        Some(append)
    };
    records.into_iter().filter_map(next).collect()
}

fn view_of(members: usize, format: Format) -> Arc<View> {
    let mut view = View::clone(&Rig::new(members, A).view);
    Arc::make_mut(&mut view.configuration).format = format;
    Arc::new(view)
}

fn log_in(view: Arc<View>) -> SavedFile {
    let mut file = SavedFile::none(name(A));
    file.know_log(Head { view, ..head() });
    file
}

#[test]
fn only_a_view_of_several_in_format_8_uses_the_ring_and_overlaps_its_appends() {
    let flags = |members, format| {
        let all = appends(&mut log_in(view_of(members, format)), [1, 2].map(Record::Clock));
        Vec::from_iter(all.iter().map(|it| (it.is_shared, it.overlaps)))
    };
    assert_eq!(flags(2, Format::V8), [(true, false), (true, true)]);
    assert_eq!(flags(1, Format::V8), [(false, false)]);
    assert_eq!(flags(2, Format::V7), [(false, false)]);
}

#[test]
fn the_record_of_a_move_into_or_out_of_such_a_view_goes_to_the_log_itself() {
    let [lone, old, shared] =
        [(1, Format::V8), (2, Format::V7), (2, Format::V8)].map(|it| view_of(it.0, it.1));
    for (from, to) in [(&lone, &shared), (&old, &shared), (&shared, &lone)] {
        let all = appends(&mut log_in(from.clone()), [Record::Entered(to.clone(), false)]);
        assert!(!all[0].is_shared);
    }
}

#[test]
fn after_a_failure_nothing_is_appended_until_all_that_was_under_way_has_failed() {
    let (mut file, later) =
        (log_in(view_of(2, Format::V8)), Time::default() + Duration::from_secs(9));
    assert_eq!(appends(&mut file, [1, 2].map(Record::Clock)).len(), 2);
    file.handle_append(Time::default(), Err("read-only".into()));
    assert_eq!(file.poll_action(later, 1000), None);
    file.handle_append(Time::default(), Err("read-only".into()));
    let Some(Action::Append { append, .. }) = file.poll_action(later, 1000) else {
        panic!("no retry")
    };
    assert!(!append.overlaps && append.records[0] == Record::Break.to_bytes());
}

#[test]
fn a_new_checkpoint_lets_a_log_use_the_ring_unless_an_earlier_build_could_still_open_that() {
    let is_shared = |mut file: SavedFile| {
        appends(&mut file, [Record::Break])
            .iter()
            .for_each(|_| file.handle_append(Time::default(), Ok(())));
        file.begin_checkpoint(Head { view: view_of(2, Format::V8), ..head() });
        appends(&mut file, [Record::Clock(1)])[0].is_shared
    };
    assert!(is_shared(SavedFile::none(name(A))));
    assert!(is_shared(log_in(view_of(2, Format::V8))));
    assert!(!is_shared(log_in(view_of(2, Format::V7))));
}
