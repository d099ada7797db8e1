//! Mistakes in setting up a fleet that would let it sell a seat twice, and must stop it instead.

use crate::fleet::{Fleet, eventually};

/// When all start together there is no snapshot to show a server that it differs.
#[test]
fn servers_that_start_together_with_different_prefixes_do_not_serve() {
    let seats_in = |seats: &str, rest: &str| {
        let roster = "roster = ['s0', 's1']";
        format!("groups.{seats} = {{ {roster}, app.prefix = 'seat' }}\ngroups.{rest}.{roster}")
    };
    let mut fleet = Fleet::stopped(2, 0, &seats_in("g", "h"));
    fleet.restart(0);
    fleet.until([0], "state=loading");
    fleet.configure(&seats_in("h", "g"));
    fleet.restart(1);
    let has_stopped = |server| fleet.log(server).contains("other groups or prefixes");
    eventually("a server to stop", || has_stopped(0) || has_stopped(1));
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
fn servers_that_differ_on_halting_do_not_serve() {
    let group =
        |on_loss| format!("groups.g = {{ roster = ['s0', 's1'], app.on_loss = '{on_loss}' }}");
    let mut fleet = Fleet::stopped(2, 0, &group("halt"));
    fleet.restart(0);
    fleet.until([0], "state=loading");
    fleet.configure(&group("carry_on"));
    fleet.restart(1);
    let has_stopped = |server| fleet.log(server).contains("another `on_loss`");
    eventually("a server to stop", || has_stopped(0) || has_stopped(1));
}
