//! How a member chooses where to take a stream from, and how its acknowledgements get back.
//!
//! In a view of sixteen, the member of rank 5 takes the chunks of rank 0 from rank 1, its relay.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, Mark, Path, SECOND};

use crate::grid::on_the_rows;
use crate::stage::Stage;

pub const TURNED: Mark = "turned to another source of a stream";
pub const ALARM: Mark = "raised an alarm, since none of its chunks had become stable";

#[test]
fn a_member_whose_relay_stalls_takes_the_stream_from_another_neighbour() {
    let (mut stage, ranks @ [sender, relay, _, _, _, member, ..]) =
        on_the_rows::<16>(Delivery::OnReceipt);
    stage.chatter(&ranks, 20 * MS);
    stage.set_paths(&[relay], &[member], Path::Cut);
    let first = stage.send(sender);
    stage.chatter(&ranks, 20 * MS);
    assert!(stage.has(member, first));

    let alarms = stage.count(ALARM);
    let second = stage.send(sender);
    stage.chatter(&ranks, 20 * MS);
    assert!(stage.is_stable(second), "acknowledgements take the new way too");
    assert_eq!(stage.count(ALARM), alarms);
}

#[test]
fn a_member_goes_back_to_its_relay_once_that_is_first_again() {
    let (mut stage, [sender, relay, _, _, _, member, ..]) = on_the_rows::<16>(Delivery::OnReceipt);
    stage.mute(relay, &[member]);
    stage.send_until_stable(sender);
    stage.heal();
    stage.wait(40 * MS);
    stage.send_until_stable(sender);
    stage.wait(40 * MS);

    let others: Vec<_> = stage.servers().filter(|&it| it != relay).collect();
    stage.mute(member, &others);
    assert!(stage.time_to_stable(sender) < 8 * MS);
}

/// Otherwise a member that is catching up would ask one neighbour after another for the same chunks.
#[test]
fn a_member_that_is_always_behind_its_neighbours_keeps_a_source_that_keeps_giving() {
    let (mut stage, ranks @ [_, relay, _, _, _, member, ..]) =
        on_the_rows::<16>(Delivery::OnReceipt);
    stage.chatter(&ranks, 20 * MS);
    let turns = stage.count(TURNED);
    for delay in 1..=12 {
        stage.set_path(relay, member, Path::Slow(delay * MS));
        stage.chatter(&ranks, 10 * MS);
    }
    assert_eq!(stage.count(TURNED), turns);
}

#[test]
fn a_member_tries_each_neighbour_that_is_ahead_until_one_gives() {
    for last in 2..5 {
        let (mut stage, ranks @ [sender, member, ..]) = Stage::of::<5>();
        stage.mute(sender, &[member]);
        let message = stage.send(sender);
        // It hears from all of them that they are ahead, and only one hears it ask.
        let deaf: Vec<_> = ranks[2..].iter().copied().filter(|&it| it != ranks[last]).collect();
        stage.mute(member, &deaf);
        stage.chatter(&ranks[2..], 60 * MS);
        assert!(stage.has(member, message), "from {last}");
    }
}

#[test]
fn an_acknowledgement_that_is_lost_on_its_way_to_the_relay_is_repeated_to_other_neighbours() {
    let (mut stage, [sender, relay, _, _, _, member, ..]) = on_the_rows::<16>(Delivery::OnReceipt);
    let (turns, alarms) = (stage.count(TURNED), stage.count(ALARM));
    stage.mute(member, &[relay]);
    assert!(stage.time_to_stable(sender) < 70 * MS);
    assert_eq!(stage.count(TURNED), turns, "it lacks no chunk");
    assert_eq!(stage.count(ALARM), alarms + 1, "whoever overhears it passes it on");
}

#[test]
fn acknowledgements_do_not_circle_between_members_that_take_a_stream_from_each_other() {
    let (mut stage, [sender, between, one, other]) = Stage::of();
    let send_until_all_have_it = |stage: &mut Stage, late: bool| {
        let message = stage.send(sender);
        stage.chatter(&[between, one, other], 3 * MS);
        if late {
            stage.unmute(between, &[one]);
        }
        stage.chatter(&[between, one, other], 20 * MS);
        assert!(stage.has(one, message) && stage.has(other, message));
        message
    };
    // Both turn to the member in between. Then one of them turns to the other.
    stage.mute(sender, &[one, other]);
    send_until_all_have_it(&mut stage, false);
    stage.set_paths(&[between], &[one], Path::Cut);
    send_until_all_have_it(&mut stage, false);
    // It gets a late chunk from its former source, so that the other turns to it.
    stage.mute(between, &[other]);
    let last = send_until_all_have_it(&mut stage, true);

    stage.heal();
    stage.chatter(&[between, one, other], 300 * MS);
    assert!(stage.is_stable(last));
}

#[test]
fn a_member_that_installs_a_view_late_is_sent_again_what_it_had_to_drop() {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.crash(d);
    assert_eq!(stage.until_anyone("decided"), a);
    let turns = stage.count(TURNED);
    stage.mute(a, &[c]);
    stage.mute(c, &[b]);
    let message = stage.send(b);
    stage.wait(5 * MS);
    stage.heal();
    stage.wait(15 * MS);
    assert!(stage.is_stable(message));
    assert_eq!(stage.count(TURNED), turns);
}

#[test]
fn a_source_that_has_long_owed_an_answer_is_left_at_the_first_sign_of_hunger() {
    let (mut stage, [sender, member, other]) = Stage::of();
    stage.chatter(&[sender, member, other], 50 * MS);
    stage.wait(20 * MS);
    stage.mute(sender, &[member]);
    stage.chatter(&[member, other], 20 * MS);
    let (sent_at, message) = (stage.now(), stage.send(sender));
    while !stage.has(member, message) && stage.now() < sent_at + 50 * MS {
        stage.chatter(&[other], MS);
    }
    let took = stage.now() - sent_at;
    assert!(took < 9 * MS, "{took} µs");
}

/// A frame takes longer than a beat to cross, so the member greets again before it has had an answer.
#[test]
fn what_a_broken_connection_has_lost_is_sent_again_only_once() {
    let mut layout = Layout::plain(2, Delivery::OnReceipt);
    (layout.wiring.buffer_bytes, layout.timeouts) = (2 << 10, vec![10 * SECOND]);
    let (mut stage, [sender, member]) = Stage::from(layout);
    let mut time_to_rest = |breaks: bool| {
        let began = stage.now();
        (0..5).for_each(|_| _ = stage.send_bytes(sender, 50_000, false).unwrap());
        if breaks {
            stage.wait(5 * MS);
            stage.sever(sender, member);
        }
        // The second is behind whatever was repeated while the first was on its way.
        (0..2).for_each(|_| _ = stage.send_until_stable(sender));
        stage.now() - began
    };
    let (whole, broken) = (time_to_rest(false), time_to_rest(true));
    assert!(broken < whole * 3 / 2, "{broken} µs, and {whole} without the break");
}
