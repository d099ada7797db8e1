//! What a faulty member, or one of another build, may hand a replica.

use viewsync::{Configuration, Fleet};
use viewsync_ops::{Application, Census};

use super::*;
use crate::head_count::Count;
use crate::layout::Share;
use crate::ledger::Page;
use crate::plan::Planner;
use crate::skipped::Skipped;
use crate::snapshot::Part;

const FILE: &str = "cluster = 'test'\nauto_init = true\ngroups.g.roster = ['a']\n\
                    servers.a = { address = '127.0.0.1:1', listen = '127.0.0.1:0' }\n";

/// The one member of a group that is serving.
async fn serving() -> Replica {
    let server = Server::start(Fleet::from_toml(FILE).unwrap(), "a").await.unwrap();
    let mut replica = Replica::join(&server, &"g".parse().unwrap()).unwrap();
    while replica.view().is_none() {
        let update = std::future::poll_fn(|cx| replica.poll_next(cx)).await;
        replica.handle(update.unwrap());
    }
    assert!(!replica.state.halted);
    replica
}

fn with_app(app: &str) -> Arc<Configuration> {
    let app = Bytes::copy_from_slice(app.as_bytes());
    Arc::new(Configuration { app, ..Configuration::new(["a".parse().unwrap()]) })
}

const IMPOSSIBLE_SHARE: &str =
    "share = { prefix = '', except = [], before = 18446744073709551615, after = 0 }";

#[tokio::test]
async fn a_message_that_cannot_be_read_halts_the_group_and_not_the_server() {
    let mut replica = serving().await;
    replica.handle(Update::Apply(Bytes::from_static(b"\x7f")));
    assert!(replica.state.halted);
}

/// The message may have given the key a longer life, at the members that could read it.
#[tokio::test]
async fn a_member_that_has_skipped_a_message_removes_no_expired_key() {
    let mut replica = serving().await;
    let expired = Entry { value: "ann".into(), expires_ms: Some(0) };
    replica.state.store.insert(Record::new(b"seat", &expired));
    replica.handle(Update::Apply(Bytes::from_static(b"\x7f")));
    assert!(!replica.sweep());
}

#[tokio::test]
async fn a_snapshot_with_a_part_that_cannot_be_read_is_not_served() {
    let mut replica = serving().await;
    let healthy_header = Part::Header { share: None, epoch: None, halted: false }.to_bytes().into();
    replica.handle(Update::Reset);
    replica.handle(Update::SnapshotPart(Bytes::from_static(b"\x7f")));
    replica.handle(Update::SnapshotPart(healthy_header));
    assert!(replica.state.halted);
}

#[tokio::test]
async fn a_snapshot_with_an_impossible_share_halts_the_group_and_not_the_server() {
    let mut replica = serving().await;
    let share = ("", Vec::<String>::new(), u64::MAX, 0_u64);
    let header = minicbor::to_vec((0, (share, None::<u8>, false))).unwrap();
    replica.handle(Update::SnapshotPart([&[1], &header[..]].concat().into()));
    assert_eq!(replica.state.unreadable.as_deref(), Some("no fleet has its share"));
    let requests = vec![Request { by_operator: true, ..Request::new("k".into(), Op::Get) }];
    let term = replica.term_of(b"k").unwrap();
    drop(replica.answer(Question::Execute(term, Batch { id: None, era: None, requests })));
    assert!(replica.state.halted);
}

#[tokio::test]
async fn settings_that_cannot_be_read_halt_the_group_and_give_it_no_keys() {
    for app in ["nonsense", IMPOSSIBLE_SHARE] {
        let mut replica = serving().await;
        let mut view = replica.view().unwrap().clone();
        view.configuration = with_app(app);
        replica.handle(Update::Reset);
        replica.handle(Update::View(Arc::new(view)));
        assert!(replica.state.halted && replica.state.share.is_none());
    }
}

#[test]
fn a_note_whose_settings_cannot_be_read_does_not_keep_a_server_from_starting() {
    let file = Fleet::from_toml(FILE).unwrap();
    let by_file = Planner.prepare(&file, &Census::default()).unwrap();
    for app in ["nonsense", IMPOSSIBLE_SHARE] {
        let started = ["g", "other"].map(|group| (group.parse().unwrap(), with_app(app)));
        let census = Census { started: started.into(), ..Census::default() };
        let fleet = Planner.prepare(&file, &census).unwrap();
        assert_eq!(fleet.group("g").unwrap().app, by_file.group("g").unwrap().app);
    }
}

#[tokio::test]
async fn a_member_that_lies_cannot_fill_the_store_without_limit() {
    let mut replica = serving().await;
    replica.settings.max_memory_mib = 1;
    let entry = Entry { value: vec![0; 100_000].into(), expires_ms: None };
    for key in 0..1000_u32 {
        let written = vec![Record::new(&key.to_le_bytes(), &entry)];
        let update = Message::Update { growth: 0, written, removed: Vec::new(), answers: None };
        replica.handle(Update::Apply(encode(&update).into()));
    }
    assert!(replica.state.store.bytes() < 80 << 20, "a peer exhausted this server's memory");
}

/// Members go by the limit in the view, since their own files may be out of date.
#[tokio::test]
#[should_panic(expected = "a peer exhausted this server's memory")]
async fn known_issue_a_member_that_forges_a_view_raises_the_limit() {
    let mut replica = serving().await;
    let mut view = replica.view().unwrap().clone();
    view.configuration = with_app("max_memory_mib = 1000000");
    replica.handle(Update::View(Arc::new(view)));
    assert!(replica.limit_bytes() <= 1024 << 20, "a peer exhausted this server's memory");
}

/// A record that was dropped within a view would have its batch called not applied.
#[tokio::test]
#[should_panic(expected = "a peer exhausted this server's memory")]
async fn known_issue_a_member_that_makes_up_origins_grows_the_ledger() {
    let mut replica = serving().await;
    for origin in 0..200_000 {
        let answers = Some((BatchId { origin, partition: 0, number: 1 }, Vec::new()));
        let update = Message::Update { growth: 0, written: vec![], removed: vec![], answers };
        replica.handle(Update::Apply(encode(&update).into()));
    }
    assert!(replica.state.ledger.pages().len() < 200_000, "a peer exhausted this server's memory");
}

/// A learner is told the group's limit only with its first view.
#[tokio::test]
#[should_panic(expected = "a donor exhausted this server's memory")]
async fn known_issue_a_donor_that_lies_sends_a_snapshot_beyond_the_limit() {
    let mut replica = serving().await;
    replica.settings.max_memory_mib = 1;
    replica.handle(Update::Reset);
    let entry = Entry { value: vec![0; 100_000].into(), expires_ms: None };
    for key in 0..1000_u32 {
        let records = Part::Records(vec![Record::new(&key.to_le_bytes(), &entry)]);
        replica.handle(Update::SnapshotPart(records.to_bytes().into()));
    }
    assert!(replica.state.store.bytes() < 80 << 20, "a donor exhausted this server's memory");
}

#[tokio::test]
async fn a_joiner_cannot_be_resumed_without_what_its_donor_had_skipped() {
    let (mut donors, mut replica) = (Skipped::default(), serving().await);
    donors.add(b"a sale");
    replica.handle(Update::Reset);
    let header = Part::Header { share: None, epoch: None, halted: true };
    for part in [header, Part::Skipped(donors.clone())] {
        replica.handle(Update::SnapshotPart(part.to_bytes().into()));
    }
    replica.handle(Update::Apply(encode(&Message::Resume).into()));
    assert!(replica.state.halted && replica.state.skipped.digest() == donors.digest());
}

fn alter(dice: &mut fastrand::Rng, bytes: Vec<u8>) -> Vec<u8> {
    alter_with(dice, bytes, encode)
}

/// Replaces a few of its bytes with integers that are small, or at the edge of their types.
fn alter_with(
    dice: &mut fastrand::Rng,
    mut bytes: Vec<u8>,
    encode: fn(&u64) -> Vec<u8>,
) -> Vec<u8> {
    for _ in 0..dice.usize(..3) {
        let numbers = [dice.u64(..8), dice.u64(..8), 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX];
        let (at, number) = (dice.usize(..bytes.len()), dice.choice(numbers).unwrap());
        bytes.splice(at..=at, encode(&number));
    }
    bytes
}

fn any_question(dice: &mut fastrand::Rng, term: Term, id: BatchId) -> Question {
    let (value, ttl_ms) = (Bytes::from_static(b"1"), Some(1000));
    let set = Op::Set { value, only_if_exists: None, ttl_ms, return_old: true };
    let (ttl, expire) = (Op::Ttl { in_seconds: dice.bool() }, Op::Expire { ttl_ms: 1 });
    let op = dice.choice([set, ttl, expire, Op::Get, Op::Del, Op::Incr { by: 1 }]).unwrap();
    let request = Request { by_operator: true, ..Request::new(Bytes::from_static(b"k"), op) };
    match dice.u8(..8) {
        0 => Question::Fate(term, id),
        1 => Question::Overdue(term),
        _ => Question::Execute(term, Batch { id: Some(id), era: None, requests: vec![request; 2] }),
    }
}

fn any_message(dice: &mut fastrand::Rng, record: Record, id: BatchId) -> Message {
    let answers = Some((id, vec![Some(Reply::Integer(1))]));
    match dice.u8(..12) {
        0 => Message::Resume,
        1 => Message::Skipped { rank: 0, digest: 1 },
        2 => Message::Count(Count::Call { caller: 0, number: 1 }),
        3 => Message::Count(Count::Reply { caller: 0, number: 1, from: 0 }),
        4 => Message::Update { growth: -1, written: vec![], removed: vec!["k".into()], answers },
        _ => Message::Update { growth: 1, written: vec![record], removed: Vec::new(), answers },
    }
}

fn any_part(dice: &mut fastrand::Rng, record: Record, id: BatchId, view: ViewId) -> Part {
    match dice.u8(..8) {
        0 => Part::Header { share: Some(Share::default()), epoch: None, halted: false },
        1 => Part::Skipped(Skipped::default()),
        2 => Part::Ledger(Page::Views(Some((view, view)))),
        3 => Part::Ledger(Page::Record(id, Some(vec![None]))),
        _ => Part::Records(vec![record]),
    }
}

/// Does with an altered answer about a group what a server outside that group would.
fn follow_altered_route(dice: &mut fastrand::Rng, replica: &Replica) {
    let route = alter(dice, encode(&replica.route()));
    let Ok(Route::Primary(heard)) = postcard::from_bytes(&route) else { return };
    let mut known = replica.owners.assignment().unwrap().clone();
    known.merge(&heard);
    let term = known.term_of(b"k");
    let _ = (known.owner(term), known.successor(term));
    let settings = GroupSettings::agreed(&known.view().configuration).unwrap_or_default();
    let _ = (settings.share.contains(b"k"), settings.share.overlaps(&replica.settings.share));
}

#[tokio::test]
async fn no_altered_message_snapshot_or_question_panics_a_replica() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, mut replica) = (setting("NONSENSE_FROM", 0), serving().await);
    for seed in first..first + setting("NONSENSE_SEEDS", 20_000) {
        // A ledger that is full of origins admits no more batches.
        if seed % 20_000 == 0 {
            replica = serving().await;
        }
        let (mut dice, term) = (fastrand::Rng::with_seed(seed), replica.term_of(b"k").unwrap());
        let id = BatchId { origin: seed, partition: 0, number: 1 };
        let record = Record::new(b"k", &Entry { value: "1".into(), expires_ms: Some(1) });
        if dice.u8(..4) == 0 {
            let message = encode(&any_message(&mut dice, record, id));
            replica.handle(Update::Apply(alter(&mut dice, message).into()));
        } else if dice.u8(..4) == 0 {
            let part = any_part(&mut dice, record, id, term.view).to_bytes();
            let part = alter_with(&mut dice, part, |number| minicbor::to_vec(number).unwrap());
            replica.handle(Update::SnapshotPart(part.into()));
        }
        let question = encode(&any_question(&mut dice, term, id));
        if let Ok(question) = postcard::from_bytes(&alter(&mut dice, question)) {
            drop(replica.answer(question));
        }
        follow_altered_route(&mut dice, &replica);
        replica.sweep();
        tokio::task::yield_now().await;
        while let Some(update) = std::future::poll_fn(|cx| replica.poll_next(cx)).now_or_never() {
            replica.handle(update.unwrap());
        }
    }
}
