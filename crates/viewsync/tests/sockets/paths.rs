//! A dead path is gone around, with TLS from end to end.

use crate::bad_input::is_hung_up_on;
use crate::harness::*;

const ALL: [&str; 3] = ["a", "b", "c"];

#[tokio::test]
async fn a_dead_path_costs_no_view_keeps_no_joiner_out_and_is_used_again_once_mended() {
    let mut cluster = Cluster::of(&ALL).with_tls().with_proxies();
    let [a, b, _c] = cluster.form().await;
    let first = a.story().view.unwrap().id;
    let relays =
        |cluster: &Cluster| [("a", "b"), ("b", "a")].map(|(x, y)| cluster.relay_between(x, y));
    let through_c = [Some("c".to_owned()), Some("c".to_owned())];

    cluster.cut_path("a", "b");
    a.send_stable(0..1, 8).await;
    eventually(|| relays(&cluster) == through_c).await;
    // Far more than a relay buffers.
    a.send_stable(1..100, 100_000).await;
    b.story().assert_has("a", 100);
    assert_eq!(b.story().view.unwrap().id, first);

    cluster.crash("b");
    a.view_of(&["a", "c"]).await;
    let b = cluster.start("b").await;
    b.view_of(&ALL).await;
    b.send_stable(0..10, 8).await;
    eventually(|| relays(&cluster) == through_c).await;

    let before = b.story().view.unwrap().id;
    cluster.heal();
    eventually(|| relays(&cluster) == [None, None]).await;
    a.send_stable(100..110, 8).await;
    assert_eq!(b.story().view.unwrap().id, before);
}

#[tokio::test]
async fn a_relay_carries_nothing_for_a_caller_without_a_pass_that_it_gave_out() {
    let mut cluster = Cluster::of(&ALL).with_tls();
    let [a, _b, _c] = cluster.form().await;
    is_hung_up_on(cluster.address("a"), b"VIA 12345678").await;
    a.send_stable(0..1, 8).await;
}
