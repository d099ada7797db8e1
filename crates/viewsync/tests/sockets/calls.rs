//! Requests to one member, and calls to a whole view.

use std::time::Duration;

use viewsync::{Bytes, CallError, MAX_MESSAGE_BYTES};

use crate::harness::*;

const LONG: Duration = Duration::from_secs(3600);

fn answer_with(name: &'static str, replica: &Replica) {
    let mut requests = replica.group.requests();
    tokio::spawn(async move {
        while let Some(request) = requests.next().await {
            request.reply(name);
        }
    });
}

#[tokio::test]
async fn a_member_that_crashes_in_a_call_has_gone_and_its_heir_does_not_answer_for_it() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_settings(600_000, 64);
    let [a, b, c] = cluster.form().await;
    let (view, mut doomed) = (a.group.view().unwrap(), c.group.requests());
    answer_with("a", &a);
    let crash = async {
        let unanswered = doomed.next().await.unwrap();
        assert_eq!((&*unanswered.from, &unanswered.payload[..]), ("a", &b"who"[..]));
        cluster.crash("c");
        // Its request waits until somebody listens.
        answer_with("b", &b);
    };
    let (mut results, ()) =
        soon(async { tokio::join!(a.group.call_all(&view, "who", LONG), crash) }).await;
    results.sort_by_key(|(member, _)| member.clone());
    let (members, replies): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    assert_eq!(replies, [Ok(Bytes::from("a")), Ok("b".into()), Err(CallError::Gone)]);

    let c = cluster.start("c").await;
    answer_with("c", &c);
    let view = a.view_of(&["a", "b", "c"]).await;
    assert_eq!(soon(a.group.ask(&members[2], "who", LONG)).await, Err(CallError::Gone));
    assert_eq!(soon(a.group.ask(&view.members[2], "who", LONG)).await, Ok("c".into()));
}

#[tokio::test]
async fn a_request_that_is_dropped_is_not_made_again_and_requests_end_with_the_group() {
    let mut cluster = Cluster::of(&["a"]);
    let [a] = cluster.form().await;
    let (me, mut requests) = (a.group.view().unwrap().members[0].clone(), a.group.requests());
    let too_large = vec![0; MAX_MESSAGE_BYTES + 1];
    assert_eq!(a.group.ask(&me, too_large, LONG).await, Err(CallError::TooLarge));
    assert_eq!(a.group.ask(&me, "", Duration::from_millis(10)).await, Err(CallError::NoReply));
    tokio::select! {
        result = a.group.ask(&me, "once", LONG) => panic!("{result:?}"),
        () = async {
            drop(soon(requests.next()).await);
            assert!(still_pending(requests.next()).await);
        } => {}
    }
    soon(a.group.leave()).await;
    assert!(soon(requests.next()).await.is_none());
}
