//! Beyond the range of promise 5, `status` names the cause, and the group recovers when that ends.

use viewsync_proto::Slow;
use viewsync_sim::{Load, MS, Path, SECOND};

use crate::stage::Stage;

/// A member crashes after ten seconds of `trouble`, which goes on for five more.
fn assert_it_is_named_and_got_over(cause: Slow, trouble: impl Fn(&mut Stage, &[usize])) {
    let (mut stage, ranks @ [a, .., victim]) =
        Stage::with_wiring::<5>(|it| it.buffer_bytes = 4 << 10);
    let bytes = if cause == Slow::Congested { 20_000 } else { 16 };
    stage.set_load(Some(Load { gap: 20 * MS, burst: 1, bytes }));
    for (living, span) in [(&ranks[..], 10 * SECOND), (&ranks[..4], 5 * SECOND)] {
        let (end, mut is_named) = (stage.now() + span, false);
        while stage.now() < end {
            trouble(&mut stage, living);
            is_named |= stage.peers(a).iter().any(|it| it.slow == Some(cause));
        }
        assert!(is_named, "{:?}", stage.peers(a));
        stage.crash(victim);
    }
    stage.heal();
    stage.until_view_of(&ranks[..4]);
    stage.wait(2 * SECOND);
    stage.send_until_stable(a);
    stage.wait(3 * SECOND);
    assert!(stage.peers(a).iter().all(|it| it.slow.is_none()), "{:?}", stage.peers(a));
}

#[test]
fn servers_that_are_too_far_apart() {
    assert_it_is_named_and_got_over(Slow::Distant, |stage, servers| {
        if stage.path(servers[0], servers[1]) == Path::Open {
            stage.set_paths(servers, servers, Path::Slow(600 * MS));
            servers
                .iter()
                .for_each(|&one| servers.iter().for_each(|&other| stage.reset(one, other)));
        }
        stage.wait(SECOND);
    });
}

/// Each carries 20 KB a second.
#[test]
fn paths_that_carry_too_little() {
    assert_it_is_named_and_got_over(Slow::Congested, |stage, servers| {
        stage.set_paths(servers, servers, Path::Slow(200 * MS));
        stage.wait(SECOND);
    });
}

#[test]
fn servers_that_are_starved() {
    assert_it_is_named_and_got_over(Slow::Starved, |stage, servers| {
        servers.iter().for_each(|&it| stage.pause(it, false));
        stage.wait(2 * SECOND);
        servers.iter().for_each(|&it| stage.resume(it));
        stage.wait(3 * MS / 2);
    });
}
