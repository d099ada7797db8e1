//! The router of x owns g, and is told that h, on a and b, has the same keys.

use viewsync_proto::Name;
use viewsync_replica::{Report, Summary, request};

use super::*;

/// What h's servers say.
#[derive(Clone)]
struct Rival {
    /// The others know nothing of it.
    witnesses: &'static [&'static str],
    report: Report,
    /// Its owner completes no round from then on.
    stops_at_ms: u64,
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn placed_on(servers: &[&str]) -> Route {
    Route::Primary(placement_after(|view| {
        let first = view.members[0].clone();
        let member = |server: &&str| {
            let mut member = first.clone();
            member.server = name(server);
            member
        };
        view.members = servers.iter().map(member).collect();
        let mut configuration = (*view.configuration).clone();
        configuration.roster = servers.iter().map(|it| name(it)).collect();
        view.configuration = configuration.into();
    }))
}

fn answer_with(report: &Report) -> Answer {
    let (bytes, mut out) = (encode(report), minicbor::Encoder::new(Vec::new()));
    out.map(3).unwrap().u8(0).unwrap().encode([1]).unwrap();
    out.u8(1).unwrap().encode([bytes.len()]).unwrap().u8(2).unwrap().bytes(&bytes).unwrap();
    Answer::Replies(minicbor::decode(out.writer()).unwrap(), EraAge::default())
}

fn is_halted_beside(rival: &Rival) -> bool {
    let mut router = Outsider::new().router;
    let summary = Summary { has_caught_up: true, is_owner: true, ..Summary::default() };
    router.handle_summary(&name("g"), summary);
    router.handle_replica(&name("g"), Output::Route(placed_on(&["x"])));
    let hint = encode(&Question::Rival(name("h"), vec![name("a")]));
    router.handle_question(Time::default(), &name("a"), 1, &hint);
    (0..30_000).step_by(10).any(|ms| {
        let now = Time::default() + Duration::from_millis(ms);
        router.poll(now);
        while let Some(action) = router.poll_action() {
            let (ticket, to, question) = match action {
                Action::Ask(ticket, to, question) => (ticket, to, question),
                Action::Submit(_, _, batch) => {
                    let mut halt = Vec::new();
                    request::halt(&mut halt, batch.term.view.epoch);
                    return batch.runs[0].requests == halt;
                }
                _ => continue,
            };
            let reply = match minicbor::decode(&question).unwrap() {
                Question::Locate { group, .. } if rival.witnesses.contains(&&*to) => {
                    let (route, servers) = (placed_on(&["a", "b"]), Vec::new());
                    Reply::Lead(Lead { group, route, servers, is_vouched_for: None, filed: None })
                }
                Question::Execute(..) if ms >= rival.stops_at_ms => Reply::Answer(Answer::NotOwner),
                Question::Execute(..) => Reply::Answer(answer_with(&rival.report)),
                _ => Reply::Declined,
            };
            router.handle_reply(now, ticket, Ok(encode(&reply)));
        }
        false
    })
}

#[test]
fn an_owner_halts_only_beside_a_rival_that_two_servers_show_and_that_is_open_and_lasts() {
    let real = Rival { witnesses: &["a", "b"], report: Report::default(), stops_at_ms: u64::MAX };
    assert!(is_halted_beside(&real));

    let with = |report| Rival { report, ..real.clone() };
    for (what, rival) in [
        ("unknown", Rival { witnesses: &[], ..real.clone() }),
        ("made up by one server", Rival { witnesses: &["a"], ..real.clone() }),
        ("a stale view", Rival { stops_at_ms: 0, ..real.clone() }),
        ("being removed", Rival { stops_at_ms: 2000, ..real.clone() }),
        ("halted", with(Report { is_halted: true, ..Report::default() })),
        ("movable", with(Report { is_movable: true, ..Report::default() })),
    ] {
        assert!(!is_halted_beside(&rival), "{what}");
    }
}

#[test]
fn no_other_process_can_send_the_order() {
    let order = viewsync_replica::Operator::beside_a_rival();
    assert_ne!(minicbor::decode(&encode(&order)).ok(), Some(order));
}
