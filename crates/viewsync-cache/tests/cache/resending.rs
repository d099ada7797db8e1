//! No reply may lead a stock client to resend a pipeline in which a write has happened.

use crate::fleet::{Fleet, eventually};

/// Keys that start with `s:` belong to a group that cannot be found.
fn with_one_group_missing() -> Fleet {
    let toml = "auto_init = false
                groups.g.roster = ['s0']
                groups.sessions = { roster = ['s1'], app.prefix = 's:' }";
    let mut fleet = Fleet::stopped(2, 0, toml);
    fleet.restart(0);
    fleet.client(0);
    fleet.init_group("g");
    eventually("the group to serve", || fleet.client(0).say("GET left") == "nil");
    fleet
}

/// redis-py does so for `LOADING` anywhere, and go-redis if the first error has a message behind its code.
fn is_resent(replies: &[String]) -> bool {
    replies.iter().any(|reply| reply.starts_with("LOADING"))
        || replies[0].trim_end().starts_with("CLUSTERDOWN ")
}

#[test]
fn an_error_for_one_group_does_not_invite_a_client_to_repeat_its_writes_to_another() {
    let fleet = with_one_group_missing();
    let pipelines = [
        &["DECR left", "GET s:ann"][..],
        &["GET s:ann", "DECR left"],
        &["GET left", "SET s:ann 1", "DECR left"],
        // The write has yet to start when the first error is due.
        &["GET s:ann", "SET s:ann 1", "DECR left"],
    ];
    for commands in pipelines {
        let replies = fleet.client(0).pipeline(commands);
        assert!(replies.iter().any(|reply| reply.starts_with("CLUSTERDOWN")), "{replies:?}");
        assert!(!is_resent(&replies), "{replies:?}");
    }
    // A long pipeline's first commands are answered before its last arrive.
    fleet.client(0).transcript("DECR left => :-5 \n GET s:ann => CLUSTERDOWN...");
    let why = fleet.client(0).why_down("SET s:ann 1");
    assert_eq!(why, "this server cannot find group sessions running");
}

#[test]
fn nor_does_the_error_for_a_group_that_is_out_of_reach() {
    let toml = "groups.g.roster = ['s0']\ngroups.sessions = { roster = ['s1'], app.prefix = 's:' }";
    let mut fleet = Fleet::start(2, toml);
    let reads = ["GET left", "GET s:ann"];
    eventually("both groups to serve", || fleet.client(0).pipeline(reads) == ["nil"; 2]);
    fleet.kill(1);
    let refusal = "no majority of group sessions can be reached";
    eventually("a refusal", || fleet.client(0).why_down("GET s:ann") == refusal);
    assert_eq!(fleet.client(0).pipeline(["GET s:ann", "DECR left"]), ["CLUSTERDOWN ", ":-1"]);
}

#[test]
fn a_pipeline_whose_end_arrives_after_its_first_error_is_not_resent() {
    let fleet = with_one_group_missing();
    fleet.client(0).transcript(
        "CLIENT SETINFO LIB-NAME redis-py => OK
         CLIENT SETINFO LIB-VER 8.2.1 => OK
         GET s:ann => CLUSTERDOWN...
         DECR left => :-1",
    );
    let mut go_redis = fleet.client(0);
    go_redis.transcript("client setinfo LIB-NAME go-redis(,go1.24.0) => OK");
    let replies = ["GET s:ann", "DECR left"].map(|part| go_redis.say(part));
    assert!(replies[0].starts_with("CLUSTERDOWN") && !is_resent(&replies), "{replies:?}");
    assert_eq!(replies[1], ":-2");
}

/// To the server this is no different from a client that has read the error, and has gone on.
#[test]
fn a_late_pipeline_of_a_library_that_hides_its_name_is_not_resent() {
    let fleet = with_one_group_missing();
    let mut client = fleet.client(0);
    let replies = ["GET s:ann", "DECR left"].map(|part| client.say(part));
    assert!(
        replies[1] != ":-1" || !is_resent(&replies),
        "a pipeline in which a write has happened is resent"
    );
}
