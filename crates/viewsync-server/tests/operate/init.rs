use viewsync::Origin;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, members};

#[test]
fn a_group_starts_only_when_told_to_and_needs_only_a_majority() {
    let mut cluster = Cluster::new("abc", &[TOLD_TO_START, NO_EVICTION, &channel("g", "abc")]);
    cluster.start('a');
    cluster.run("init --wait 0").expect(1, &["needs 2 of its 3 servers; no answer from b, c"]);
    cluster.start('b');
    assert!(cluster.send('a', "g").contains("REFUSED"));
    cluster.run("init h").expect(1, &["has no group h"]);

    cluster.run("init").expect(0, &["started g", "no answer from c"]);
    let view = cluster.wait_for("g", |g| members(g) == "ab").view.unwrap();
    assert_eq!(view.origin, Origin::FirstStart);
    assert_eq!(cluster.send('a', "g"), "STABLE");

    cluster.start('c');
    cluster.run("init g").expect(0, &["already running: g"]);
    assert_eq!(cluster.wait_for("g", |g| members(g) == "abc").view.unwrap().epoch, view.epoch);
}

#[test]
fn init_starts_150_groups_at_once() {
    let groups: String = (0..150).map(|number| channel(&format!("g{number}"), "abc")).collect();
    let cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &groups]);
    cluster.run("init").expect(0, &["already running: g0", "and 142 more"]);
}
