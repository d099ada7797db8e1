use std::time::Duration;

use viewsync::Origin;
use viewsync::ServerStatus;
use viewsync_harness::Signal;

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
    cluster.run("remove h --yes").expect(3, &["no answer from c"]);
    cluster.start('c');
    cluster.wait_for("g", |g| members(g) == "abc");
    eventually("c waits for h", || {
        cluster.get('c', "/readyz").filter(|(_, why)| why == "h: seeking\n")
    });
    cluster.run("remove h --yes").expect(0, &["removed h at c"]);
    cluster.wait_until_whole();
    cluster.run("status h").expect(1, &["no group h"]);
    cluster.run("remove h --yes").expect(0, &["no server has h any longer"]);
    cluster.run("remove typo --yes").expect(1, &["no server knows it"]);
    for server in "abc".chars() {
        assert!(cluster.send(server, "h").contains("NOGROUP"));
        assert!(!cluster.path(&format!("data-{server}/h.note")).exists());
    }

    cluster.write_fleet("abc", &[TOLD_TO_START, NO_EVICTION, &g, &h]);
    cluster.run("reload").expect(0, &["If it is new, name it to `viewsync init`"]);
    cluster.run("init h").expect(0, &["started h"]);
    assert_eq!(cluster.wait_for("h", |_| true).view.unwrap().origin, Origin::FirstStart);
}

#[test]
fn remove_fails_while_the_roster_that_a_group_moved_to_is_silent() {
    let mut cluster = Cluster::formed("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "a")]);
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "b")]);
    cluster.run("reload").expect(0, &[]);
    // `reload` does not wait for that, since a is no majority of the roster before.
    eventually("a has noted the move", || {
        let status: ServerStatus = serde_json::from_str(&cluster.get('a', "/status")?.1).unwrap();
        (status.notes.get("g")?.legible()?.configuration.roster.concat() == "b").then_some(())
    });
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION]);
    cluster.run("reload").expect(0, &[]);
    cluster.stop('b', Signal::KILL);
    cluster.run("remove g --yes").expect(3, &["its roster is b", "no answer from b"]);
}

#[test]
fn remove_fails_while_any_server_is_silent_since_the_notes_that_answer_may_be_old() {
    let mut cluster = Cluster::formed("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "a")]);
    let old_note = std::fs::read(cluster.path("data-a/g.note")).unwrap();
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "b")]);
    cluster.run("reload").expect(0, &[]);
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION]);
    cluster.kill_together("ab");
    std::fs::write(cluster.path("data-a/g.note"), old_note).unwrap();
    cluster.start('a');
    cluster.run("remove g --yes").expect(3, &["its roster is a", "no answer from b"]);
}

#[test]
fn remove_can_be_repeated_until_the_note_is_gone() {
    let cluster = Cluster::formed("ab", &[TOLD_TO_START, NO_EVICTION, &channel("g", "ab")]);
    cluster.write_fleet("ab", &[TOLD_TO_START, NO_EVICTION]);
    cluster.run("reload").expect(0, &[]);
    // Not even root can delete a directory as if it were a file.
    let obstacle = cluster.path("data-b/g.epoch");
    std::fs::create_dir(&obstacle).unwrap();
    for _attempt in 0..2 {
        cluster.run("remove g --yes").expect(1, &["refused by b"]);
    }
    std::fs::remove_dir(&obstacle).unwrap();
    cluster.run("remove g --yes").expect(0, &["removed g at b"]);
    assert!(!cluster.path("data-b/g.note").exists());
}

#[test]
fn a_data_directory_that_cannot_be_listed_is_not_taken_for_an_empty_one() {
    let mut cluster = Cluster::formed("a", &[TOLD_TO_START, &channel("g", "a")]);
    cluster.stop('a', Signal::KILL);
    // Not even root can list a link to itself.
    let dir = cluster.path("data-a");
    std::fs::rename(&dir, cluster.path("elsewhere")).unwrap();
    std::os::unix::fs::symlink(&dir, &dir).unwrap();
    let log = std::fs::File::create(cluster.path("refusal")).unwrap();
    let ran = cluster.command("serve --name a").arg("--data-dir").arg(&dir).stderr(log).spawn();
    let mut server = ran.unwrap();
    let ended = (0..200).find_map(|_| {
        std::thread::sleep(Duration::from_millis(100));
        server.try_wait().unwrap()
    });
    let _ = (server.kill(), server.wait());
    assert_eq!(ended.and_then(|it| it.code()), Some(1), "it does not start");
    let refusal = std::fs::read_to_string(cluster.path("refusal")).unwrap();
    assert!(refusal.contains("cannot list the data directory"), "{refusal}");
}
