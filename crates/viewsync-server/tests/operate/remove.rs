use rustix::process::Signal;
use viewsync::Origin;

use crate::cluster::{Cluster, NO_EVICTION, TOLD_TO_START, channel, eventually, members};

#[test]
fn a_group_that_the_file_omits_keeps_running_until_it_is_removed() {
    let (g, h) = (channel("g", "abc"), channel("h", "abc"));
    let mut cluster = Cluster::formed("abc", &[TOLD_TO_START, NO_EVICTION, &g, &h]);
    let epoch = cluster.wait_for("h", |_| true).view.unwrap().epoch;
    cluster.run("remove h --yes").expect(1, &["the fleet file still has group h"]);
    cluster.write_fleet("abc", &[TOLD_TO_START, NO_EVICTION, &g]);
    cluster.run("remove h --yes").expect(1, &["the file at a, b, c still has group h"]);

    for command in ["check", "reload"] {
        cluster.run(command).expect(0, &["h: is not in this file, and is still running"]);
    }
    cluster.stop('c', Signal::KILL);
    cluster.wait_for("h", |h| members(h) == "ab");
    cluster.start('c');
    assert_eq!(cluster.wait_for("h", |h| members(h) == "abc").view.unwrap().epoch, epoch);
    cluster.wait_until_whole();
    cluster.run("status").expect(0, &["h ok", "not in this file: h"]);
    cluster.run_typing("remove h", "yes\n").expect(1, &["will be lost", "not confirmed"]);
    assert_eq!(cluster.send('c', "h"), "STABLE");

    cluster.stop('c', Signal::KILL);
    cluster.run_typing("remove h", "h\n").expect(3, &["removed h at a, b", "no answer from c"]);
    cluster.start('c');
    cluster.wait_for("g", |g| members(g) == "abc");
    eventually("c waits for h", || {
        cluster.get('c', "/readyz").filter(|(_, why)| why == "h: seeking\n")
    });
    cluster.run("remove h --yes").expect(0, &["removed h at c"]);
    cluster.wait_until_whole();
    cluster.run("status h").expect(1, &["no group h"]);
    for server in "abc".chars() {
        assert!(cluster.send(server, "h").contains("NOGROUP"));
        assert!(!cluster.path(&format!("data-{server}/h.note")).exists());
    }

    cluster.write_fleet("abc", &[TOLD_TO_START, NO_EVICTION, &g, &h]);
    cluster.run("reload").expect(0, &["If it is new, name it to `viewsync init`"]);
    cluster.run("init h").expect(0, &["started h"]);
    assert_eq!(cluster.wait_for("h", |_| true).view.unwrap().origin, Origin::FirstStart);
}
