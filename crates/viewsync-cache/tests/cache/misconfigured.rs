//! Mistakes in setting up a fleet that would let it sell a seat twice, and must stop it instead.

use crate::fleet::{Fleet, eventually};

/// Starts s0 and s1 with different files, and then gives both the first.
fn start_with_two_files(first: &str, second: &str) -> Fleet {
    let mut fleet = Fleet::stopped(2, 0, first);
    fleet.restart(0);
    fleet.until([0], "state=loading");
    fleet.configure(second);
    fleet.restart(1);
    std::thread::scope(|scope| {
        for mut client in [0, 1].map(|server| fleet.client(server)) {
            scope.spawn(move || client.transcript("SET seat ann NX => CLUSTERDOWN..."));
        }
    });
    assert!(fleet.get(0, "/status").contains("file_differs"));

    fleet.reload([1], first);
    fleet.client(0).transcript("SET seat bob NX => OK");
    fleet.client(1).transcript("SET seat cy NX GET => bob");
    fleet
}

#[test]
fn servers_that_start_together_with_different_prefixes_do_not_serve_until_they_agree() {
    let seats_in = |seats: &str, rest: &str| {
        let roster = "roster = ['s0', 's1']";
        format!("groups.{seats} = {{ {roster}, app.prefix = 'seat' }}\ngroups.{rest}.{roster}")
    };
    start_with_two_files(&seats_in("g", "h"), &seats_in("h", "g"));
}

/// It could not note its epoch, so its next start would pass for its first.
#[test]
fn a_server_that_cannot_write_to_its_data_directory_does_not_start() {
    let mut fleet = Fleet::stopped(1, 0, "groups.g.roster = ['s0']");
    std::fs::write(fleet.dir.path().join("data"), "not a directory").unwrap();
    fleet.restart(0);
    assert!(!fleet.exit_status(0).success());
    assert!(fleet.log(0).contains("--data-dir"));
}

/// After a loss, the one that carried on would sell its share of the lost seats again.
#[test]
fn servers_that_differ_on_halting_do_not_start_a_group_and_halt_as_they_last_agreed() {
    let group =
        |on_loss| format!("groups.g = {{ roster = ['s0', 's1'], app.on_loss = '{on_loss}' }}");
    let mut fleet = start_with_two_files(&group("halt"), &group("carry_on"));
    fleet.destroy_states(0..2);
    fleet.configure(&group("carry_on"));
    (0..2).for_each(|server| fleet.restart(server));
    (0..2).for_each(|server| fleet.client(server).transcript("SET seat cy NX => HALTED..."));
}

#[test]
fn a_note_that_says_to_carry_on_is_believed_only_if_the_files_say_so_too() {
    let group =
        |on_loss| format!("groups.g = {{ roster = ['s0', 's1'], app.on_loss = '{on_loss}' }}");
    let mut fleet = Fleet::start(2, &group("carry_on"));
    fleet.client(0).transcript("SET seat ann NX => OK");
    for (on_loss, reply) in [("carry_on", "OK"), ("halt", "HALTED...")] {
        let has_note = |server| {
            let files = std::fs::read_dir(fleet.dir.path().join(format!("data/s{server}")));
            files.unwrap().flatten().any(|file| file.file_name() == "g.note")
        };
        eventually("the notes", || (0..2).all(has_note));
        fleet.destroy_states(0..2);
        fleet.configure(&group(on_loss));
        (0..2).for_each(|server| fleet.restart(server));
        fleet.client(0).transcript(&format!("SET seat bob NX => {reply}"));
    }
}

#[test]
fn a_member_keeps_to_the_agreed_memory_limit_until_every_file_has_the_new_one() {
    let limit =
        |mib| format!("groups.g = {{ roster = ['s0', 's1', 's2'], app.max_memory_mib = {mib} }}");
    let mut fleet = Fleet::start(3, &limit(0));
    fleet.until(0..3, "members=3");
    fleet.configure(&limit(1));
    fleet.restart(2);
    fleet.until(0..3, "members=3");
    assert_eq!(fleet.sell(2, "ann"), ["OOM command not allowed when used memory > 'maxmemory'."]);
    fleet.reload(0..2, &limit(1));
    eventually("the limit to rise", || fleet.client(2).say("SET other 1") == "OK");
    assert_eq!(fleet.sell(2, "ann"), ["nil"]);
}

fn three_with_limit(mib: usize) -> String {
    format!(
        "settings.evict_after_ms = 20000\n\
         groups.g = {{ roster = ['s0', 's1', 's2'], app.max_memory_mib = {mib} }}"
    )
}

/// Writes 200 MiB, which is more than all the members' budgets, and returns what `INFO` then shows.
fn fill_far_beyond_one_mib(fleet: &Fleet) -> &'static str {
    let (mut client, value) = (fleet.client(0), "x".repeat(120_000));
    (0..1750).for_each(|key| assert_eq!(client.say(&format!("SET {key} {value}")), "OK"));
    "members=3,keys=1750,"
}

#[test]
fn a_member_whose_file_has_an_old_low_limit_holds_all_that_the_agreed_one_allows() {
    let mut fleet = Fleet::start(3, &three_with_limit(1));
    fleet.until(0..3, "members=3");
    fleet.kill(2);
    fleet.reload(0..2, &three_with_limit(1024));
    eventually("the limit to rise", || fleet.get(0, "/metrics").contains("} 1073741824"));
    fleet.configure(&three_with_limit(1));
    fleet.restart(2);
    fleet.until(0..3, "members=3");
    fleet.until(0..3, fill_far_beyond_one_mib(&fleet));
}

#[test]
fn a_server_rejoins_a_group_whose_limit_was_lowered_far_below_what_it_holds() {
    let mut fleet = Fleet::start(3, &three_with_limit(1024));
    fleet.until(0..3, "members=3");
    let whole = fill_far_beyond_one_mib(&fleet);
    fleet.reload(0..3, &three_with_limit(1));
    eventually("the limit to fall", || !fleet.get(2, "/metrics").contains("} 1073741824"));
    fleet.restart(2);
    fleet.until(0..3, whole);
}

/// ioredis sends no command until `INFO` says `loading:0`.
#[test]
fn a_group_that_waits_for_init_does_not_have_the_whole_server_say_that_it_is_loading() {
    let groups = "groups.g = { roster = ['s0'], app.prefix = 'x:' }\n\
                  groups.h = { roster = ['s0'], app.prefix = 'y:' }";
    let mut fleet = Fleet::stopped(1, 0, &format!("auto_init = false\n{groups}"));
    fleet.restart(0);
    fleet.until([0], "loading:1");
    eventually("g to be joined", || fleet.get(0, "/status").contains(r#""group":"g""#));
    fleet.force("g", &[]);
    fleet.until([0], "group_g:state=halted");
    let info = fleet.client(0).say("INFO");
    assert!(info.contains("group_h:state=loading") && info.contains("loading:0"), "{info}");
}

#[test]
fn force_does_not_carry_on_by_the_file_of_a_server_that_missed_a_change_to_halt() {
    let group = |on_loss| {
        format!(
            "auto_init = false\n\
             groups.g = {{ roster = ['s0', 's1', 's2'], app.on_loss = '{on_loss}' }}"
        )
    };
    for keeps_its_disk in [true, false] {
        let mut fleet = Fleet::start(3, &group("carry_on"));
        fleet.init();
        fleet.until(0..3, "members=3");
        fleet.kill(2);
        fleet.until(0..2, "members=2");
        fleet.reload(0..2, &group("halt"));
        fleet.client(0).transcript("SET seat ann NX => OK");
        fleet.destroy_states(0..2);
        if !keeps_its_disk {
            std::fs::remove_dir_all(fleet.dir.path().join("data/s2")).unwrap();
        }
        fleet.configure(&group("carry_on"));
        fleet.restart(2);
        fleet.until([2], "group_g:");

        fleet.configure(&group("halt"));
        let order =
            viewsync::Order::Force { gone: ["s0", "s1"].map(|it| it.parse().unwrap()).into() };
        eventually("force to be refused", || {
            fleet.veto(&order, &["g"]).is_some_and(|why| why.contains("other settings"))
        });
        fleet.reload([2], &group("halt"));
        eventually("force to be allowed", || fleet.veto(&order, &["g"]).is_none());
        fleet.force("g", &["s0", "s1"]);
        fleet.until([2], "state=halted");
        fleet.client(2).transcript("SET seat bob NX => HALTED...");
    }
}

#[test]
fn a_group_is_degraded_while_a_setting_is_at_the_top_of_the_file() {
    let fleet = Fleet::start(1, "app.max_memory_mib = 1\ngroups.g.roster = ['s0']");
    fleet.until_ready([0]);
    let health = || fleet.status().groups[0].health;
    assert_eq!(health(), viewsync_ops::Health::Degraded);
    assert!(fleet.get(0, "/status").contains("`app.max_memory_mib` at the top"));
    fleet.reload([0], "groups.g = { roster = ['s0'], app.max_memory_mib = 1 }");
    eventually("it to be well", || health() == viewsync_ops::Health::Ok);
}
