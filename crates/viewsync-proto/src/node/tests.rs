//! What a thousand groups cost one node, counted in work.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crate::puppet::{Victim, name, names};
use crate::wire::Recovery;
use crate::*;

const GROUPS: usize = 1000;

fn with_prefix(roster: &str, prefix: &str) -> Configuration {
    Configuration { app: prefix.to_owned().into(), ..Configuration::new(names(roster)) }
}

fn join_all(Victim { node, now, .. }: &mut Victim, first_start: &FirstStart) -> Vec<GroupId> {
    let join = |number| {
        let (name, wanted) = (format!("g{number}"), with_prefix("a", &format!("p{number}:")));
        let (name, note, first_start) =
            (self::name(&name), Default::default(), first_start.clone());
        let config = GroupConfig { name, wanted: Some(wanted), note, first_start, spill: None };
        node.join(*now, config).unwrap()
    };
    (0..GROUPS).map(join).collect()
}

/// Returns how many groups each poll took.
fn run(Victim { node, now, .. }: &mut Victim, span: Duration) -> Vec<usize> {
    let (end, mut counts) = (*now + span, Vec::new());
    while node.needs_poll() || node.next_deadline() <= end {
        *now = if node.needs_poll() { *now } else { node.next_deadline().max(*now) };
        node.poll(*now);
        while node.poll_action().is_some() {}
        counts.push(std::mem::take(&mut node.agenda.polls));
    }
    *now = end;
    counts
}

#[test]
fn quiet_groups_are_polled_a_few_at_a_time_and_never_for_a_busy_one() {
    let mut server = Victim::new("a");
    let groups = join_all(&mut server, &FirstStart::ByItself { neighbours: Vec::new() });
    let mut taken = vec![0; GROUPS];
    for _ in 0..10 {
        run(&mut server, Duration::from_millis(100));
        for (&group, taken) in groups.iter().zip(&mut taken) {
            *taken += std::iter::from_fn(|| server.node.poll_event(group)).count() as u64;
            server.node.acknowledge(group, *taken);
        }
    }
    run(&mut server, Duration::from_secs(15));
    assert!(server.node.status(server.now).iter().all(|it| it.phase == Phase::Primary));

    let idle = run(&mut server, Duration::from_millis(900));
    assert_eq!((idle.iter().sum::<usize>(), idle.iter().max()), (GROUPS, Some(&16)));
    server.node.send(groups[500], b"a claim", None).unwrap();
    assert_eq!(run(&mut server, Duration::ZERO), [1]);

    server.now = server.now + Duration::from_secs(1);
    let late = run(&mut server, Duration::ZERO);
    assert!(late.iter().sum::<usize>() >= GROUPS && late.iter().all(|it| *it <= 16), "{late:?}");
}

#[test]
fn only_groups_of_a_near_scope_are_tested_as_rivals_however_they_came_by_it() {
    let (mut server, calls) = (Victim::new("abc"), Arc::new(AtomicUsize::new(0)));
    let [tests, scopes] = [calls.clone(), calls.clone()];
    server.node.set_rivals(
        Arc::new(move |one, other| {
            tests.fetch_add(1, Relaxed);
            one.app == other.app
        }),
        Arc::new(move |it| {
            scopes.fetch_add(1, Relaxed);
            Some(Scope { prefix: it.app.to_vec(), ..Scope::default() })
        }),
    );
    server.node.know_of([(name("unjoined"), Some(with_prefix("c", "u:")), SavedNote::default())]);
    let groups = join_all(&mut server, &FirstStart::WhenTold);
    assert!(calls.load(Relaxed) <= 2 * GROUPS);
    let connection = server.connect("b");
    let servers_of_rivals = |server: &mut Victim, prefix| {
        let question = Recovery::AnyRivals(with_prefix("b", prefix).into());
        let Some(Recovery::Rivals(answer)) = server.hear(connection, question).pop() else {
            panic!()
        };
        Vec::from_iter(answer.servers)
    };
    server.wait(Duration::from_millis(5));
    assert_eq!(servers_of_rivals(&mut server, "p7:"), names("a"));
    calls.store(0, Relaxed);
    assert_eq!(servers_of_rivals(&mut server, "u:"), names("c"));
    assert_eq!(servers_of_rivals(&mut server, "new:"), []);
    assert!(calls.load(Relaxed) < 10);

    server.node.want(server.now, groups[7], Some(with_prefix("ac", "new:"))).unwrap();
    assert_eq!(servers_of_rivals(&mut server, "p7:"), []);
    assert_eq!(servers_of_rivals(&mut server, "new:"), names("ac"));
    server.node.know_of([]);
    server.node.forget(server.now, groups[8]);
    assert_eq!(servers_of_rivals(&mut server, "p8:"), names("a"));
    assert_eq!(servers_of_rivals(&mut server, "p9:"), names("a"));
}
