//! The hubs wait for their columns, and the root for the hubs, but never for long.
//!
//! In a view of fourteen the root has ranks 4, 8 and 12 below it, and the hub of rank 1 has 5, 9 and 13.

use viewsync_proto::Delivery;
use viewsync_sim::{MS, Micros};

use crate::calls::{STALLED, patient};
use crate::stage::Stage;

/// The longest that any of a run of sends takes to be committed and to reach all who are running.
fn slowest_send(stage: &mut Stage, sender: usize) -> Micros {
    let time = |_| {
        let (sent_at, message) = (stage.now(), stage.send(sender));
        stage.until(|stage| {
            let has_it = |it| !stage.is_running(it) || stage.has(it, message);
            stage.is_committed(0, message) && stage.servers().all(has_it)
        });
        stage.now() - sent_at
    };
    (0..20).map(time).max().unwrap()
}

fn goes_on_without(straggler: usize) {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks) = patient::<14>(delivery);
        let (usual, stalls) = (slowest_send(&mut stage, ranks[13]), stage.count(STALLED));
        stage.pause(ranks[straggler], false);
        let slowest = slowest_send(&mut stage, ranks[13]);
        assert!(slowest < usual + 20 * MS, "{slowest} µs, and {usual} before");
        assert_eq!(stage.count(STALLED), stalls, "no hub is to blame");
    }
}

#[test]
fn a_hub_goes_on_without_a_straggler_in_its_column() {
    goes_on_without(5);
}

#[test]
fn the_root_goes_on_without_a_straggler_in_its_column() {
    goes_on_without(4);
}
