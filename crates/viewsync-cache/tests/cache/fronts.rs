//! Clients of a crowded server, whose sockets are on other threads, are served like any others.

use crate::fleet::{Client, Fleet};
use crate::listening::assert_closed;

/// Enough for several fronts, if there are cores for them.
const CROWD: usize = 200;

fn crowded_member() -> (Fleet, usize, Vec<Client>) {
    let fleet = Fleet::start(3, "groups.g.roster = ['s0', 's1', 's2']");
    fleet.until(0..3, "members=3");
    let member = (fleet.owner(0..3, "g") + 1) % 3;
    assert_eq!(fleet.fronts(member), 0);
    let crowd = (0..CROWD).map(|_| fleet.client(member)).collect();
    assert!(fleet.fronts(member) > 0);
    (fleet, member, crowd)
}

#[test]
fn they_see_each_others_writes_messages_and_invalidations() {
    let (_fleet, _, mut crowd) = crowded_member();
    let (writer, crowd) = crowd.split_last_mut().unwrap();
    let (hearer, crowd) = crowd.split_last_mut().unwrap();
    let id = hearer.say("CLIENT ID");
    hearer.transcript("SUBSCRIBE __redis__:invalidate => subscribe...");
    for (number, client) in crowd.iter_mut().enumerate().step_by(10) {
        client.transcript(&format!(
            "CLIENT TRACKING ON REDIRECT {} => OK \n WATCH seat{number} => OK \n GET seat{number} => nil",
            &id[1..]
        ));
        writer.transcript(&format!("SET seat{number} ann NX => OK"));
        assert_eq!(hearer.hear(), format!("message,__redis__:invalidate,seat{number}"));
        client.transcript(&format!(
            "MULTI => OK \n SET seat{number} bob => QUEUED \n EXEC => nil \n SET seat{number} bob NX GET => ann"
        ));
    }
    crowd.iter_mut().for_each(|it| it.transcript("SUBSCRIBE news => subscribe,news,:1"));
    writer.transcript("PUBLISH news sold => :...");
    crowd.iter_mut().for_each(|it| assert_eq!(it.hear(), "message,news,sold"));
}

#[test]
fn a_pipeline_that_is_written_before_any_reply_is_read_is_answered_in_full() {
    let (fleet, member, _crowd) = crowded_member();
    let (mut client, value) = (fleet.client(member), "v".repeat(4000));
    let lines = (0..2000).flat_map(|it| [format!("SET k {it}{value}"), "GET k".into()]);
    let replies = client.pipeline(lines.chain(["QUIT".into()]));
    let expected = (0..2000).flat_map(|it| ["OK".into(), format!("{it}{value}")]);
    assert!(replies.into_iter().eq(expected.chain(["OK".into()])));
    assert_closed(&mut client);
}
