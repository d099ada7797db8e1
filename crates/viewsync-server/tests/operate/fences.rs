//! What an order leaves behind in the fleet, for the servers that it passes over.

use viewsync::Format;

use crate::cluster::{Cluster, TOLD_TO_START, channel, eventually, members};

const DURABLE: &str = "groups.g.durable = true\n";

/// To the gone it would be a power cut that one outsider has not come back from.
#[test]
fn force_refuses_to_pass_over_four_fifths_of_a_fleet_until_they_are_erased() {
    let mut cluster = Cluster::formed("abcde", &[TOLD_TO_START, &channel("g", "abcde"), DURABLE]);
    cluster.kill_together("bcde");
    let command = cluster.advised("g", "force g --gone b,c,d,e").to_owned();
    let refusal = ["CANNOT BE FENCED", "nothing was done", "--erased"];
    cluster.run(&format!("{command} --yes")).expect(1, &refusal);
    assert!(!cluster.overview().groups[0].has_primary);
    cluster.run(&format!("{command} --yes --erased")).expect(0, &["has a primary"]);
}

#[test]
fn outsiders_remember_an_order_through_a_restart_and_keep_the_gone_from_resuming() {
    pass_over_a_and_b("", "force g --gone a,b", Format::V7);
}

/// They can be named so only while some disk that answers has a group.
#[test]
fn outsiders_remember_an_order_through_a_restart_and_keep_the_absent_from_resuming() {
    pass_over_a_and_b(&channel("h", "efghij"), "force g --absent a,b", Format::V8);
}

/// Unless some server shows a newer format, the order takes the oldest, since a and b may have an older build.
fn pass_over_a_and_b(other: &str, force: &str, format: Format) {
    let (fleet, outsiders) = ("abcdefghij", "efghij");
    let mut cluster = Cluster::formed(fleet, &[TOLD_TO_START, &channel("g", "ab"), DURABLE, other]);
    cluster.kill_together("abcd");
    cluster.write_fleet(fleet, &[TOLD_TO_START, &channel("g", "cd"), DURABLE, other]);
    cluster.start_all("cd");
    cluster.run("reload --no-wait");
    // The command cannot tell that the file of the gone lists the outsiders. They are not erased after all.
    let command = format!("{} --erased", cluster.advised("g", force));
    cluster.run_typing(&command, "g\n").expect(0, &[]);
    let forced = cluster.wait_for("g", |g| members(g) == "cd");
    assert_eq!(forced.agreed.unwrap().format, format);

    cluster.kill_together("cdefghij");
    cluster.write_fleet(fleet, &[TOLD_TO_START, &channel("g", "ab"), DURABLE, other]);
    cluster.start_all(outsiders);
    cluster.start_all("ab");
    let is_told = || cluster.run("status").text.contains("passed these servers over");
    eventually("the gone are told of the order", || is_told().then_some(()));
    assert!(!cluster.overview().groups[0].has_primary);
}

#[test]
fn no_order_starts_a_group_in_a_newer_format_than_the_fleet_uses() {
    let (g, h) = (channel("g", "ab"), channel("h", "ab"));
    let cluster = Cluster::formed("ab", &["format = 7\n", TOLD_TO_START, &g]);
    cluster.write_fleet("ab", &[TOLD_TO_START, &g, &h]);
    cluster.run("reload --no-wait");
    cluster.run("init h").expect(0, &[]);
    let h = cluster.wait_for("h", |h| members(h) == "ab");
    assert_eq!(h.agreed.unwrap().format, Format::V7);
}

#[test]
fn a_force_in_a_fleet_that_remembers_no_group_takes_the_oldest_format_unless_the_file_names_one() {
    for (named, format) in
        [("", Format::V7), ("format = 6\n", Format::V7), ("format = 8\n", Format::V8)]
    {
        let mut cluster = Cluster::new("ab", &[named, TOLD_TO_START, &channel("g", "ab")]);
        cluster.start_all("ab");
        cluster.run_typing(cluster.advised("g", "force g"), "g\n").expect(0, &[]);
        assert_eq!(cluster.wait_for("g", |g| members(g) == "ab").agreed.unwrap().format, format);
    }
}
