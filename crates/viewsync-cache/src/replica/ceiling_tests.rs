//! Correct members, as far beyond `max_memory_mib` as they can get, lose no write to the ceiling.

use std::time::Duration;

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use viewsync::Fleet;

use super::tests::{Member, fleet_of_three, has_members, set};
use super::*;

const VALUE_BYTES: usize = 30_000;

/// In the order of the partitions that they own.
async fn owners(fleet: &Arc<Fleet>) -> [Member; 3] {
    let join = |name| Member::join(fleet.clone(), name);
    let mut members = [join("a").await, join("b").await, join("c").await];
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    members.sort_by_key(|it| it.own_key().0.partition);
    members
}

/// Makes one request for each of that many of its keys, without hearing from the others meanwhile.
async fn decide(member: &mut Member, keys: usize, op: &Op) {
    let term = member.own_key().0;
    let all = (0..).map(|key| Bytes::from(format!("{key}")));
    for key in Vec::from_iter(all.filter(|key| member.0.term_of(key) == Some(term)).take(keys)) {
        let request = Request::new(key, op.clone());
        let ask = || {
            Question::Execute(term, Batch { id: None, era: None, requests: vec![request.clone()] })
        };
        // The send queue may be full.
        while matches!(member.0.answer(ask()).now_or_never(), Some(Answer::Retry)) {
            sleep(Duration::from_millis(1)).await;
        }
    }
}

async fn all_reach(members: &mut [Member], done: impl Fn(&Member) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        assert!(members.iter().all(|it| !it.0.state.halted), "a correct owner's write was skipped");
        if members.iter().all(&done) {
            return;
        }
        assert!(Instant::now() < deadline, "the members never got there");
        let all = join_all(members.iter_mut().map(Member::run));
        let _ = timeout(Duration::from_millis(10), all).await;
    }
}

#[tokio::test]
async fn owners_that_each_take_all_the_room_at_once_keep_every_write() {
    for stage in ["stable", "committed"] {
        let app = format!("answer_at = '{stage}', max_memory_mib = 1");
        let mut members = owners(&fleet_of_three(&app)).await;
        for member in &mut members {
            decide(member, 40, &set(VALUE_BYTES)).await;
        }
        // There is room for 34.
        all_reach(&mut members, |it| it.0.state.store.keys() == 3 * 34).await;
    }
}

/// The limit is lowered far below what one partition holds. Its owner deletes it all, and another fills
/// the room. The third member is handed those writes before the deletes.
#[tokio::test]
async fn a_member_that_lacks_the_deletes_after_a_lowered_limit_keeps_every_write() {
    let fleet = fleet_of_three("answer_at = 'committed', max_memory_mib = 8");
    let mut members = owners(&fleet).await;
    for keys in (20..=200).step_by(20) {
        decide(&mut members[0], keys, &set(VALUE_BYTES)).await;
        all_reach(&mut members, |it| {
            it.0.state.store.keys() == keys && it.0.coming().all(|it| it == 0)
        })
        .await;
    }
    members.iter_mut().for_each(|it| it.0.settings.max_memory_mib = 1);

    let [first, second, third] = &mut members;
    decide(first, 200, &Op::Del).await;
    tokio::select! {
        () = second.run_until(|it| it.0.room() == 1 << 20) => {}
        () = first.run() => {}
    }
    decide(second, 40, &set(VALUE_BYTES)).await;
    let term = second.own_key().0;
    let writes =
        Vec::from_iter(second.0.owners.unapplied(term).filter(|it| !it.is_empty()).cloned());
    writes.iter().for_each(|write| third.0.handle(Update::Apply(write.clone())));
    assert_eq!((writes.len(), third.0.state.store.keys()), (34, 234));
    assert!(!third.0.state.halted, "a correct owner's write was skipped");
}

/// Owners write, shrink and delete at random, and each hears from the others only now and then. The
/// ceiling has nothing to do in a store this small, so it is made to measure from the start.
#[tokio::test]
async fn no_decision_of_a_correct_owner_takes_its_partition_beyond_the_limit() {
    let mut members = owners(&fleet_of_three("answer_at = 'committed', max_memory_mib = 1")).await;
    let mut dice = fastrand::Rng::with_seed(1);
    members.iter_mut().for_each(|it| it.0.ceiling.as_mut().unwrap().measure_now(&it.0.state.store));
    for _ in 0..300 {
        let member = &mut members[dice.usize(..3)];
        let op = if dice.u8(..3) == 0 { Op::Del } else { set(dice.usize(..2 * VALUE_BYTES)) };
        let terms =
            Vec::from_iter(member.0.owners.assignment().into_iter().flat_map(|it| it.terms()));
        if terms.iter().any(|term| member.0.owners.owns(*term)) {
            let _ =
                timeout(Duration::from_millis(10), decide(member, dice.usize(1..50), &op)).await;
        }
        let member = &mut members[dice.usize(..3)];
        let term = terms.get(dice.usize(..30)).copied();
        term.into_iter().for_each(|term| member.0.owners.suspect(term));
        let _ = timeout(Duration::from_millis(2), member.run()).await;
    }
    all_reach(&mut members, |it| it.0.coming().all(|growth| growth == 0)).await;
}
