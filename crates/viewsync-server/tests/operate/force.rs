use rustix::process::Signal;
use viewsync::Origin;

use crate::cluster::{Cluster, NO_EVICTION, SECURED, channel, members};

#[test]
fn force_forms_a_group_anew_only_when_told_the_truth_and_confirmed() {
    let mut cluster = Cluster::formed("abcde", &[SECURED, NO_EVICTION, &channel("g", "abcde")]);
    let old_epoch = cluster.wait_for("g", |_| true).view.unwrap().epoch;
    cluster.run("force g --gone c,d,e --yes").expect(1, &["has a primary"]);

    // Stopped first, so that they die as one and not in steps that the group could follow.
    "cde".chars().for_each(|server| cluster.signal(server, Signal::STOP));
    "cde".chars().for_each(|server| _ = cluster.stop(server, Signal::KILL));
    cluster.wait_for("g", |g| !g.has_primary);
    cluster.run("force g --gone b,c,d,e --yes").expect(1, &["b is not gone"]);
    cluster.run("force g --gone c,d --yes").expect(1, &["e is unreachable"]);
    cluster.run("force g --gone c,d,e,z --yes").expect(1, &["z is not one of"]);
    cluster.run_typing("force g --gone c,d,e", "y\n").expect(1, &["may be lost", "not confirmed"]);
    cluster.run("status").expect(3, &["g no_primary"]);

    let phrases = ["anew from a, b, without c, d, e", "told that data may have been lost"];
    cluster.run_typing("force g --gone c,d,e", "g\n").expect(0, &phrases);
    let view = cluster.wait_for("g", |g| g.has_primary && members(g) == "ab").view.unwrap();
    assert_eq!(view.origin, Origin::MayHaveLost);
    assert_ne!(view.epoch, old_epoch);
    assert_eq!(cluster.send('a', "g"), "STABLE");
    cluster.run("status").expect(0, &["began with possible loss"]);

    cluster.start('c');
    let rejoined = cluster.wait_for("g", |g| members(g) == "abc");
    assert_eq!(rejoined.view.unwrap().epoch, view.epoch);
}
