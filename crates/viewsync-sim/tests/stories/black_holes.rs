//! Several members lose their large packets at once, each on most of its paths.

use viewsync_sim::{MS, Micros, Path, SECOND};

use crate::stage::Stage;

/// Twelve servers are 60 ms apart, and five lose large packets on eight of their paths. Two of those send, and so do
/// two of the healthy. Returns the longest that a healthy one's send waited, and whether all the healthy stayed.
fn play(layout: usize) -> (Micros, bool) {
    let (mut stage, mut ranks) = Stage::with_wiring::<12>(|wiring| wiring.latency = 30 * MS);
    ranks.rotate_left(layout % 12);
    let (bad, healthy) = ranks.split_at(5);
    for (index, &server) in bad.iter().enumerate() {
        let others = ranks.into_iter().filter(|&it| it != server);
        let far: Vec<_> = others.cycle().skip(index * (1 + layout / 12)).take(8).collect();
        stage.set_paths(&[server], &far, Path::Narrow);
    }
    let (mut sent, mut longest) = (Vec::new(), 0);
    for sender in [healthy[5], healthy[6], bad[0], bad[1]].into_iter().cycle().take(240) {
        let message = stage.send_bytes(sender, 3000, false);
        sent.extend(message.ok().filter(|_| healthy.contains(&sender)).map(|it| (stage.now(), it)));
        stage.wait(50 * MS);
        sent.retain(|&(_, message)| stage.outcome(message).is_none());
        longest = longest.max(sent.first().map_or(0, |(at, _)| stage.now() - at));
    }
    (longest, stage.views().iter().all(|view| healthy.iter().all(|it| view.contains(it))))
}

#[test]
fn a_majority_goes_on_in_time_beside_several_partial_black_holes() {
    for layout in 0..120 {
        assert!(play(layout).0 <= 5 * SECOND, "the majority was held up, in layout {layout}");
    }
}

#[test]
fn healthy_members_keep_their_places_beside_several_partial_black_holes() {
    for layout in 0..120 {
        assert!(play(layout).1, "a healthy member was dropped, in layout {layout}");
    }
}
