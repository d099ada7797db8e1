//! What becomes of a group whose members are sent more than they may store.

use futures_util::future::join_all;

use super::nonsense_tests::pour;
use super::tests::{Member, fleet_of_three, has_members, resume};

/// Twice the limit, and a budget for each member.
const CEILING_MIB: usize = 2 + 3 * 64;

async fn three() -> Vec<Member> {
    let (fleet, mut members) = (fleet_of_three("max_memory_mib = 1"), Vec::new());
    for name in ["a", "b", "c"] {
        members.push(Member::join(fleet.clone(), name).await);
    }
    join_all(members.iter_mut().map(|it| it.run_until(has_members(3)))).await;
    members
}

/// Runs them all until all are in one view of three, which is later than the present one.
async fn regroup(members: &mut [Member]) {
    let old = members.iter().filter_map(|it| it.0.view()).map(|view| view.id).max();
    let is_back = |it: &Member| has_members(3)(it) && it.0.view().map(|view| view.id) > old;
    let all_run = async {
        while !members.iter().all(is_back) {
            let running = join_all(members.iter_mut().map(Member::run));
            let _ = tokio::time::timeout(std::time::Duration::from_millis(20), running).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(120), all_run).await.unwrap();
}

#[tokio::test]
async fn a_member_that_alone_has_no_room_learns_the_others_state_and_nothing_halts() {
    let mut members = three().await;
    pour(&mut members[0].0, CEILING_MIB + 1);
    regroup(&mut members).await;
    for Member(replica, _) in &members {
        assert_eq!((replica.state.halted, replica.state.store.keys()), (false, 0));
    }
}

#[tokio::test]
async fn a_group_in_which_nobody_has_room_comes_together_halted_and_alike() {
    let mut members = three().await;
    members.iter_mut().for_each(|it| pour(&mut it.0, CEILING_MIB + 1));
    regroup(&mut members).await;
    let keys = members[0].0.state.store.keys();
    for Member(replica, _) in &members {
        assert_eq!((replica.state.halted, replica.state.store.keys()), (true, keys));
        assert!(replica.state.store.bytes() <= CEILING_MIB << 20);
    }
    resume(&mut members).await;
    assert!(members.iter().all(|it| !it.0.state.halted));
}
