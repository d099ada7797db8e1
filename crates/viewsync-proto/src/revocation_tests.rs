//! A server that is deleted from the file, and is on no roster, is shut out whatever it does.

use std::sync::Arc;
use std::time::Duration;

use crate::puppet::{Victim, name, names};
use crate::view::tests::view_of;
use crate::wire::{Place, Recovery, Standing};
use crate::*;

/// Server `a`, whose group waits for `init`, and whose file has `x` on no roster.
fn waiting() -> Victim {
    let mut a = Victim::new("abx");
    a.join("ab", FirstStart::WhenTold);
    a
}

fn is_let_in(a: &mut Victim, server: &str) -> bool {
    let connection = a.connect(server);
    a.node.is_open(connection)
}

/// The standing of a member of a primary that has `x` in it.
fn primary_with_x(a: &mut Victim, server: &str) -> Recovery {
    let place =
        Place { view: Some(Arc::new(view_of("bx", "bx"))), primary: true, ..Place::default() };
    Recovery::Standing(Box::new(Standing { place, ..a.blank_standing(server) }))
}

#[test]
fn messages_for_a_revoked_server_neither_let_it_in_nor_have_it_dialled() {
    let mut a = waiting();
    let old = a.connect("x");
    assert_eq!(a.node.reach(a.now, &name("x")), Reach::Open(old));

    a.node.set_fleet(a.now, names("ab"));
    assert_eq!(a.node.reach(a.now, &name("x")), Reach::Unreachable);
    assert!(!a.node.is_open(old) && !is_let_in(&mut a, "x"));
    a.wait(Duration::from_secs(10));
    assert_eq!(a.node.reach(a.now, &name("x")), Reach::Unreachable);

    a.node.set_fleet(a.now, names("abx"));
    assert!(is_let_in(&mut a, "x"));
}

/// So it is after a restart, when a revoked server is only an unknown one.
#[test]
fn a_server_that_no_file_had_is_dialled_for_a_message_but_is_not_let_in_for_one() {
    let mut a = waiting();
    assert!(matches!(a.node.reach(a.now, &name("y")), Reach::Dialling(_)));
    assert!(!is_let_in(&mut a, "y"));
}

#[test]
fn a_revoked_server_cannot_stay_by_asking_about_a_group_or_by_vouching_for_itself() {
    let mut a = waiting();
    let old = a.connect("x");
    a.hear(old, Recovery::Inquire);
    let lie = primary_with_x(&mut a, "x");
    a.hear(old, lie);
    a.wait(Duration::from_millis(200));

    a.node.set_fleet(a.now, names("ab"));
    assert!(!a.node.is_open(old) && !is_let_in(&mut a, "x"));
}

#[test]
fn a_caller_that_no_file_had_stays_only_while_another_server_names_it() {
    let mut a = waiting();
    let b = a.connect("b");
    let names_y = Some(Arc::new(Configuration::new(names("aby"))));
    let standing = Standing { wanted: names_y, ..a.blank_standing("b") };
    a.hear(b, Recovery::Standing(Box::new(standing)));
    let y = a.connect("y");
    assert!(a.node.is_open(y));

    for _ in 0..200 {
        let standing = a.blank_standing("b");
        a.hear(b, Recovery::Standing(Box::new(standing)));
        a.hear(y, Recovery::Inquire);
        a.wait(Duration::from_millis(50));
    }
    assert!(!is_let_in(&mut a, "y"));
}

/// One edit may replace a server and delete it. The newcomer has to reach it before it can join.
#[test]
fn a_deleted_server_is_let_in_while_a_server_of_the_file_says_that_it_is_on_the_roster() {
    let mut a = waiting();
    a.node.set_fleet(a.now, names("ab"));
    let (b, answer) = (a.connect("b"), primary_with_x(&mut a, "b"));
    a.hear(b, answer);
    assert!(is_let_in(&mut a, "x"));
}
