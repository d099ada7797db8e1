//! What needs a member whose application is slow, which a whole cache process cannot be made into.

use std::future::poll_fn;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::runtime::Runtime;
use tokio::time::timeout;
use viewsync::Fleet;

use super::*;
use crate::op::MAX_VALUE_BYTES;

pub(super) fn fleet_of_three(app: &str) -> Arc<Fleet> {
    let mut text = format!(
        "cluster = 'test'\nauto_init = true\n\
         settings.evict_after_ms = 20000\ngroups.g.roster = ['a', 'b', 'c']\n\
         groups.g.app = {{ {app} }}\n",
    );
    for (name, port) in ["a", "b", "c"].iter().zip(viewsync_ops::free_ports(3).unwrap()..) {
        text += &format!("servers.{name}.address = '127.0.0.1:{port}'\n");
    }
    Arc::new(Fleet::from_toml(&text).unwrap())
}

pub(super) struct Member(pub Replica, pub Server);

impl Member {
    pub async fn join(fleet: Arc<Fleet>, name: &str) -> Member {
        let server = Server::start(fleet, name).await.unwrap();
        Member(Replica::join(&server, &"g".parse().unwrap()).unwrap(), server)
    }

    pub async fn run_until(&mut self, done: impl Fn(&Member) -> bool) {
        while !done(self) {
            let update =
                timeout(Duration::from_millis(10), poll_fn(|cx| self.0.poll_next(cx))).await;
            update.into_iter().for_each(|update| self.0.handle(update.unwrap()));
        }
    }

    fn delivered(&self) -> u64 {
        self.1.status().groups[0].counters.delivered
    }

    pub async fn run(&mut self) {
        self.run_until(|_| false).await;
    }

    /// A key that it owns, and its term.
    pub fn own_key(&self) -> (Term, Bytes) {
        let keys = (0..).map(|key| Bytes::from(format!("{key}")));
        let mut keys = keys.map(|key| (self.0.term_of(&key).unwrap(), key));
        keys.find(|(term, _)| self.0.owners.owns(*term)).unwrap()
    }
}

pub(super) fn has_members(count: usize) -> impl Fn(&Member) -> bool {
    move |member| member.0.view().is_some_and(|view| view.members.len() == count)
}

#[test]
fn at_stable_a_dead_owners_write_is_not_shown_until_every_survivor_has_applied_it() {
    let fleet = fleet_of_three("answer_at = 'stable'");
    // A server crashes when its runtime is dropped.
    let (survivors, doomed) = (Runtime::new().unwrap(), Runtime::new().unwrap());
    let mut c = doomed.block_on(Member::join(fleet.clone(), "c"));
    let test = async {
        let mut a = Member::join(fleet.clone(), "a").await;
        let mut b = Member::join(fleet.clone(), "b").await;
        let all = has_members(3);
        tokio::join!(a.run_until(&all), b.run_until(&all), c.run_until(&all));

        // From here on b applies nothing.
        let (old_term, key) = c.own_key();
        let id = BatchId { origin: 7, partition: old_term.partition, number: 1 };
        let requests = vec![Request::new(key, Op::Incr { by: 1 })];
        drop(c.0.answer(Question::Execute(old_term, Batch { id: Some(id), era: None, requests })));
        a.run_until(|member| member.delivered() == 1).await;
        doomed.shutdown_background();
        a.run_until(has_members(2)).await;
        assert_eq!(a.0.state.store.keys(), 1);

        let (term, key) = a.own_key();
        let requests = vec![Request::new(key, Op::Get)];
        let mut read = a.0.answer(Question::Execute(term, Batch { id: None, era: None, requests }));
        let mut fate = a.0.answer(Question::Fate(old_term, id));
        tokio::select! {
            _ = &mut read => panic!("a read was answered"),
            _ = &mut fate => panic!("the write was confirmed"),
            _ = timeout(Duration::from_secs(1), a.run()) => {}
        }
        tokio::select! {
            answers = async { (read.await, fate.await) } => {
                assert!(matches!(answers, (Answer::Replies(_), Answer::Fate(Fate::Applied(_)))));
            }
            _ = async { tokio::join!(a.run(), b.run()) } => {}
        }
    };
    survivors.block_on(async { timeout(Duration::from_secs(60), test).await }).unwrap();
}

pub(super) fn set(bytes: usize) -> Op {
    Op::Set { value: vec![0; bytes].into(), only_if_exists: None, ttl_ms: None, return_old: false }
}

/// At committed, filled with keys that the first of the members owns. Also returns a batch that deletes them all.
async fn full_group() -> ([Member; 3], Term, Batch) {
    let fleet = fleet_of_three("answer_at = 'committed', max_memory_mib = 3");
    let join = |name| Member::join(fleet.clone(), name);
    let mut members = [join("a").await, join("b").await, join("c").await];
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    members.sort_by_key(|it| it.own_key().0.partition);
    let (term, mut deletes) = (members[0].own_key().0, Vec::new());
    let keys = (0..).map(|key| Bytes::from(format!("{key}")));
    let keys = Vec::from_iter(keys.filter(|key| members[0].0.term_of(key) == Some(term)).take(25));
    for key in keys {
        let requests = vec![Request::new(key.clone(), set(MAX_VALUE_BYTES))];
        let written =
            members[0].0.answer(Question::Execute(term, Batch { id: None, era: None, requests }));
        assert!(matches!(answer_among(&mut members, written).await, Answer::Replies(_)));
        deletes.push(Request::new(key, Op::Del));
    }
    // The others apply a decision when the next says that it is settled.
    let read = members[0]
        .0
        .answer(Question::Execute(term, Batch { id: None, era: None, requests: Vec::new() }));
    answer_among(&mut members, read).await;
    join_all(members.iter_mut().map(|it| it.run_until(|it| it.0.state.store.keys() == 25))).await;
    let id = BatchId { origin: 7, partition: term.partition, number: 1 };
    (members, term, Batch { id: Some(id), era: None, requests: deletes })
}

async fn answer_among(members: &mut [Member], pending: Pending) -> Answer {
    tokio::select! {
        answer = timeout(Duration::from_secs(60), pending) => answer.unwrap(),
        _ = join_all(members.iter_mut().map(Member::run)) => unreachable!("they run for ever"),
    }
}

/// The third member would otherwise answer the client's next write with `OOM`.
#[tokio::test]
async fn a_delete_that_empties_a_full_group_is_not_answered_until_every_member_has_it() {
    let (mut members, term, deletes) = full_group().await;
    let ([owner, second, _], id) = (&mut members, deletes.id.unwrap());
    let mut deleted = owner.0.answer(Question::Execute(term, deletes));
    tokio::select! {
        () = owner.run_until(|it| it.0.state.store.keys() == 0) => {}
        () = second.run() => {}
    }
    let mut fate = owner.0.answer(Question::Fate(term, id));
    assert!((&mut deleted).now_or_never().is_none(), "the delete was answered");
    assert!((&mut fate).now_or_never().is_none(), "the delete was confirmed");

    assert!(matches!(answer_among(&mut members, deleted).await, Answer::Replies(_)));
    assert!(matches!(answer_among(&mut members, fate).await, Answer::Fate(Fate::Applied(_))));
}

#[tokio::test]
async fn a_new_owner_does_not_confirm_such_a_delete_since_it_cannot_tell_who_has_it() {
    let (mut members, term, deletes) = full_group().await;
    let ([owner, successor, witness], id) = (&mut members, deletes.id.unwrap());
    drop(owner.0.answer(Question::Execute(term, deletes)));
    successor.run_until(|it| it.0.coming().sum::<isize>() < 0).await;
    while !successor.0.owners.has_outlived(term) {
        successor.0.owners.suspect(term);
        let both = async { tokio::join!(successor.run(), witness.run()) };
        let _ = timeout(Duration::from_millis(50), both).await;
    }
    let told = successor.0.answer(Question::Fate(term, id)).await;
    assert!(matches!(told, Answer::Fate(Fate::Unknown)), "the delete was confirmed");

    tokio::select! {
        () = owner.run_until(|it| it.0.owners.has_outlived(term)) => {}
        _ = async { tokio::join!(successor.run(), witness.run()) } => {}
    }
    let fate = owner.0.answer(Question::Fate(term, id));
    assert!(matches!(answer_among(&mut members, fate).await, Answer::Fate(Fate::Applied(_))));
}

#[tokio::test]
async fn a_write_whose_marker_finds_no_room_is_not_answered_as_if_it_needed_none() {
    let ([mut owner, _second, _third], term, deletes) = full_group().await;
    while owner.0.owners.announce(term.view, &[0; 1000]).is_ok() {}
    while owner.0.send_marker(term.view).is_some() {}
    assert!(!owner.0.spread_if_nearly_full(term, deletes.id, -1).await);
}

/// The second owner sees the room that the first is still waiting to report, and so does not wait itself.
#[tokio::test]
async fn at_committed_oom_does_not_overlook_a_delete_that_was_answered_beside_a_larger_one() {
    let (mut members, term, deletes) = full_group().await;
    let on_own_key = |member: &mut Member, number, op| {
        let (term, key) = member.own_key();
        let id = Some(BatchId { origin: 8, partition: term.partition, number });
        let requests = vec![Request::new(key, op)];
        member.0.answer(Question::Execute(term, Batch { id, era: None, requests }))
    };
    let written = on_own_key(&mut members[1], 1, set(50_000));
    answer_among(&mut members, written).await;

    let [first, second, _] = &mut members;
    drop(first.0.answer(Question::Execute(term, deletes)));
    tokio::select! {
        () = second.run_until(|it| it.0.state.store.keys() == 1) => {}
        () = first.run() => {}
    }
    let deleted = on_own_key(second, 2, Op::Del);
    answer_among(&mut members[..2], deleted).await;
    let written = on_own_key(&mut members[2], 1, set(50_000));
    let mut answer = answer_among(&mut members, written).await;
    // As its server would, for a request that comes back with no reply.
    if matches!(&answer, Answer::Replies(replies) if *replies == [None]) {
        let again = on_own_key(&mut members[2], 2, set(50_000));
        answer = answer_among(&mut members, again).await;
    }
    assert!(
        matches!(answer, Answer::Replies(replies) if replies == [Some(Reply::Ok)]),
        "OOM must take account of every write that has been answered"
    );
}

#[tokio::test]
async fn a_refusal_that_may_be_withdrawn_is_neither_overtaken_nor_recorded() {
    let (mut members, term, Batch { id, requests, .. }) = full_group().await;
    let key = requests[0].key.clone();
    let shrink = members[0].0.answer(Question::Execute(
        term,
        Batch { era: None, id: None, requests: vec![Request::new(key.clone(), set(1))] },
    ));
    answer_among(&mut members, shrink).await;
    members[0].0.settings.max_memory_mib = 1;

    let ops = [set(0), set(1000), Op::Exists, Op::Del];
    let requests = ops.map(|op| Request::new(key.clone(), op)).into();
    let written = members[0].0.answer(Question::Execute(term, Batch { id, era: None, requests }));
    let Answer::Replies(replies) = answer_among(&mut members, written).await else {
        panic!("the batch was not carried out");
    };
    let refusal = error("OOM group g has reached max_memory_mib");
    assert_eq!(replies, [Reply::Ok, refusal, Reply::Integer(1)].map(Some));
    let recorded = members[0].0.state.ledger.look_up(id.unwrap());
    assert_eq!(recorded, Fate::Applied(vec![Some(Reply::Ok), None, None]));
}

/// Has the first member send `RESUME`, and waits until every member has applied it.
async fn resume(members: &mut [Member]) {
    // The first marker is behind its sender's word of what it has skipped, and ahead of the order.
    for at in 0..members.len() {
        let view = members[at].0.view().unwrap().id;
        let marker = once_stable(members[at].0.send_marker(view), Answer::Replies(Vec::new()));
        run_all_until(members, marker).await;
    }
    let view = members[0].0.view().unwrap().id;
    let resumed = members[0].0.answer(Question::Resume(view));
    run_all_until(members, resumed).await;
}

async fn run_all_until(members: &mut [Member], answer: Pending) {
    tokio::select! {
        answer = answer => assert!(matches!(answer, Answer::Replies(_))),
        _ = join_all(members.iter_mut().map(Member::run)) => unreachable!(),
    }
}

#[tokio::test]
async fn resume_opens_no_replica_that_has_skipped_what_another_has_applied() {
    let (fleet, mut members) = (fleet_of_three(""), Vec::new());
    for name in ["a", "b", "c"] {
        members.push(Member::join(fleet.clone(), name).await);
    }
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    let halts = |members: &[Member]| Vec::from_iter(members.iter().map(|it| it.0.state.halted));
    let unreadable = || Update::Apply(Bytes::from_static(b"\x7f"));

    members[0].0.handle(unreadable());
    resume(&mut members).await;
    assert_eq!(halts(&members), [true, false, false], "a replica that lacks a sale serves");

    // What nobody could read leaves them all alike.
    members[1..].iter_mut().for_each(|it| it.0.handle(unreadable()));
    resume(&mut members).await;
    assert_eq!(halts(&members), [false; 3]);
}

#[tokio::test]
async fn a_write_that_names_no_halt_is_refused_before_and_behind_one_that_does() {
    let fleet = fleet_of_three("");
    let join = |name| Member::join(fleet.clone(), name);
    let mut members = [join("a").await, join("b").await, join("c").await];
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    members.iter_mut().for_each(|it| it.0.state.halted = true);
    let (term, key) = members[0].own_key();
    let request = Request { by_operator: true, ..Request::new(key, set(1)) };
    let requests = [None, Some(term.view.epoch), None]
        .map(|meant_for| Request { meant_for, ..request.clone() });
    let batch = Batch { id: None, era: None, requests: requests.into() };
    let written = members[0].0.answer(Question::Execute(term, batch));
    let Answer::Replies(replies) = answer_among(&mut members, written).await else { panic!() };
    let refused = refill::unnamed_error(&"g".parse().unwrap());
    assert_eq!(replies, [refused.clone(), Reply::Ok, refused].map(Some));
}

#[tokio::test]
async fn a_joiner_enters_no_view_until_it_has_had_a_snapshot_that_it_can_read() {
    let fleet = fleet_of_three("");
    let join = |name| Member::join(fleet.clone(), name);
    let mut members = [join("a").await, join("b").await, join("c").await];
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    let [mut a, mut b, Member(mut leaver, server)] = members;
    let rejoin = async {
        let group = leaver.group().clone();
        let drain = async { while poll_fn(|cx| leaver.poll_next(cx)).await.is_some() {} };
        tokio::join!(group.leave(), drain);
        let (mut joiner, mut snapshots) = (Replica::join(&server, group.name()).unwrap(), 0);
        while joiner.view().is_none() {
            let mut update = poll_fn(|cx| joiner.poll_next(cx)).await.unwrap();
            match &mut update {
                Update::Reset => snapshots += 1,
                Update::SnapshotPart(part) if snapshots == 1 => *part = part.slice(1..),
                _ => {}
            }
            joiner.handle(update);
        }
        assert_eq!((snapshots, joiner.state.halted), (2, false));
    };
    tokio::select! {
        rejoined = timeout(Duration::from_secs(60), rejoin) => rejoined.unwrap(),
        _ = async { tokio::join!(a.run(), b.run()) } => {}
    }
}
