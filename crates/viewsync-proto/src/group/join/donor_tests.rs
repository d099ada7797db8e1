//! A donor's limits and its pace, with the default budget: a feed may hold 16 MiB.

use std::time::Duration;

use bytes::Bytes;

use super::Donor;
use crate::action::{Action, SnapshotError, SnapshotId};
use crate::chunk::cost_of;
use crate::group::app::Inbox;
use crate::group::reconfigure::DesiredConfigs;
use crate::group::rig::{A, B, D, E, Rig, chunk, name};
use crate::ranks::Rank;
use crate::settings::MAX_MESSAGE_BYTES;
use crate::status::Change;
use crate::timing::Timing;
use crate::view::Member;
use crate::wire::{Learn, Proposal, Report};

const TRANSFER: u64 = 7;
/// The cost of every chunk and part here. The tests count in these units.
const UNIT_BYTES: usize = 64 << 10;
const LIMIT: usize = 256;

/// `A` feeds `D`, which has received the start of its feed.
struct Scene {
    rig: Rig,
    donor: Donor,
    inbox: Inbox,
    snapshot: SnapshotId,
    report: Report,
}

impl Scene {
    fn new() -> Scene {
        Scene::in_view_of(3)
    }

    fn in_view_of(size: usize) -> Scene {
        let (rig, snapshot) = (Rig::new(size, A), SnapshotId(0));
        let (donor, inbox, report) = Default::default();
        let mut scene = Scene { rig, donor, inbox, snapshot, report };
        scene.snapshot = scene.begin(D);
        scene.receive(1);
        scene
    }

    /// The learner has served its probation, and is 64 behind.
    fn closing_in() -> Scene {
        let mut scene = Scene::new();
        scene.queue(128);
        scene.report.is_eligible = true;
        scene.replay(32);
        scene.rig.now = scene.rig.now + tick();
        scene.replay(32);
        scene
    }

    fn begin(&mut self, rank: Rank) -> SnapshotId {
        let learner = Member { server: name(rank), process: 1, stay: 1 };
        let (view, streams) = (self.rig.view.clone(), self.rig.streams(&[]));
        let learn = Learn { member: learner, window_bytes: u64::MAX, position: None };
        self.donor.begin(&self.rig.cx(), TRANSFER, learn, &view, &streams).unwrap()
    }

    fn queue(&mut self, units: usize) {
        let chunk = chunk(UNIT_BYTES - chunk(0).cost());
        (0..units).for_each(|_| self.donor.record_chunk(B, &chunk));
    }

    /// Queues chunks for as long as the donor takes them, and returns how many.
    fn fill(&mut self) -> usize {
        let mut units = 0;
        while self.donor.takes_chunks() && units < LIMIT {
            self.queue(1);
            units += 1;
        }
        units
    }

    fn write_part(&mut self) -> Result<(), SnapshotError> {
        self.donor.write_snapshot(self.snapshot, vec![0; UNIT_BYTES - cost_of(0)].into())
    }

    /// The learner reports this many more items. Returns whether it still has a feed.
    fn receive(&mut self, items: u64) -> bool {
        while items > 0 && !self.transmit().is_empty() {}
        self.report.received += items;
        self.donor.handle_report(&self.rig.cx(), &name(D), TRANSFER, self.report.clone())
    }

    /// The learner receives this many chunks, and queues them for its application.
    fn replay(&mut self, units: u64) {
        self.report.replayed_bytes += units * UNIT_BYTES as u64;
        self.receive(units);
        self.review();
    }

    fn review(&mut self) -> bool {
        let view = self.rig.view.clone();
        let (streams, desired_configs) =
            (self.rig.streams(&[]), DesiredConfigs::new(view.clone(), A));
        self.donor.review(&mut self.rig.cx(), &view, &streams, &self.inbox, &desired_configs, false)
    }

    /// Returns how long the donor waits for a learner that does nothing more.
    fn timeout(&mut self) -> Duration {
        let since = self.rig.now;
        self.fill();
        while !self.donor.takes_chunks() {
            self.rig.wait(1);
            self.review();
        }
        self.rig.now - since
    }

    /// Returns whether the feed outlasts this silence.
    fn survives(&mut self, silence: Duration) -> bool {
        self.rig.now = self.rig.now + silence;
        self.donor.poll(&mut self.rig.cx(), 0);
        self.receive(0)
    }

    fn transmit(&mut self) -> Vec<u64> {
        self.donor.poll(&mut self.rig.cx(), 0);
        self.rig.take_fed()
    }

    fn offers_room(&mut self) -> bool {
        self.donor.poll(&mut self.rig.cx(), 0);
        self.rig.take_actions().iter().any(|action| matches!(action, Action::Room(_)))
    }

    /// Returns whether the learner is put forward, if it says that it is ready after this long.
    fn is_sponsored_after(&mut self, span: Duration) -> bool {
        self.rig.now = self.rig.now + span;
        let view = self.rig.view.clone();
        self.report.ready.get_or_insert((view.id, vec![1; view.members.len()]));
        self.report.is_eligible = true;
        self.receive(0);
        let any = self.review();
        assert_eq!(self.donor.sponsored(&view).len(), usize::from(any));
        any
    }

    /// Ends a view in which this happened to the learner's server, which is not in the next.
    fn decide(&mut self, change: Change) {
        let proposal = self.rig.proposal(&vec![1; self.rig.view.members.len()], A);
        let decision = Proposal { changes: vec![(name(D), change)], ..proposal };
        let (view, streams) = (self.rig.view.clone(), self.rig.streams(&[]));
        self.donor.record_decision(&self.rig.cx(), &view, &decision, &streams);
    }

    /// Returns how many ticks the learner must stay ready before it is put forward.
    fn probation(&mut self) -> usize {
        assert!(!self.is_sponsored_after(Duration::ZERO));
        (1..=200).find(|_| self.is_sponsored_after(tick())).unwrap()
    }
}

fn tick() -> Duration {
    Timing::default().tick
}

const INSTANT: Duration = Duration::from_micros(1);

#[test]
fn a_donor_with_a_full_feed_goes_at_the_learners_rate_and_at_its_own_once_there_is_room() {
    let mut scene = Scene::new();
    assert_eq!(scene.fill(), LIMIT / 2);
    for units in [8, 8, LIMIT / 2] {
        scene.receive(units as u64);
        assert_eq!(scene.fill(), units);
    }
}

#[test]
fn after_probation_it_goes_at_half_the_learners_rate_until_that_is_level() {
    let mut scene = Scene::closing_in();
    assert_eq!(scene.fill(), 13, "a beat's traffic");
    for _ in 0..16 {
        scene.replay(8);
        assert_eq!(scene.fill(), 4);
    }
    assert!(scene.is_sponsored_after(Duration::ZERO));
    assert_eq!(scene.timeout(), 2 * tick(), "for a flush that does not come");
}

#[test]
fn a_learner_that_stops_working_is_waited_for_briefly_and_longer_if_it_has_come_far() {
    for (ticks_worked, ticks) in [(0, 2), (10, 2), (18, 4), (100, 10)] {
        let mut scene = Scene::new();
        for _ in 0..ticks_worked {
            scene.rig.now = scene.rig.now + tick();
            scene.queue(1);
            scene.receive(1);
        }
        assert_eq!(scene.timeout(), ticks * tick());
    }
    let mut scene = Scene::closing_in();
    assert_eq!(scene.timeout(), 2 * tick());
    assert!(scene.survives(Duration::ZERO), "since its feed has room");
}

#[test]
fn the_slowest_feed_sets_the_pace_until_it_ends() {
    let mut scene = Scene::new();
    scene.fill();
    scene.begin(E);
    for (server, transfer) in [(E, TRANSFER + 1), (D, TRANSFER + 1), (B, TRANSFER)] {
        scene.donor.handle_withdraw(&name(server), transfer);
        assert!(!scene.donor.takes_chunks());
    }
    scene.donor.handle_withdraw(&name(D), TRANSFER);
    assert!(scene.donor.takes_chunks());
}

#[test]
fn a_silent_learner_is_given_up() {
    let (mut scene, timeout) = (Scene::new(), Timing::default().learner_timeout());
    assert!(scene.survives(timeout) && scene.survives(timeout));
    assert!(!scene.survives(timeout + INSTANT));
}

#[test]
fn a_learner_that_is_not_waited_for_may_be_a_full_feed_and_one_item_behind_not_counting_the_snapshot()
 {
    let mut scene = Scene::new();
    scene.write_part().unwrap();
    scene.timeout();
    scene.queue(LIMIT / 2 + 1);
    assert!(scene.survives(Duration::ZERO));
    scene.queue(1);
    assert!(!scene.survives(Duration::ZERO));
}

#[test]
fn a_snapshot_is_written_no_faster_than_the_learner_applies_it() {
    let mut scene = Scene::new();
    let too_large = Bytes::from(vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(scene.donor.write_snapshot(scene.snapshot, too_large), Err(SnapshotError::TooLarge));
    let write_all = |scene: &mut Scene| (0..99).take_while(|_| scene.write_part().is_ok()).count();
    assert_eq!(write_all(&mut scene), 16);
    scene.receive(16);
    assert!(!scene.offers_room());

    for applied_parts in [2, 4] {
        scene.report.applied_parts = applied_parts;
        scene.receive(0);
        assert!(scene.offers_room() && !scene.offers_room());
        assert_eq!(write_all(&mut scene), 2);
    }
    scene.donor.abort_snapshot(scene.snapshot);
    assert!(scene.offers_room(), "the writer must find out that its feed has ended");
    assert_eq!(scene.write_part(), Err(SnapshotError::Cancelled));
}

#[test]
fn a_snapshot_may_have_a_part_of_the_largest_size_and_has_none_after_its_end() {
    let mut scene = Scene::new();
    scene.donor.write_snapshot(scene.snapshot, vec![0; MAX_MESSAGE_BYTES].into()).unwrap();
    scene.donor.finish_snapshot(scene.snapshot);
    assert_eq!(scene.write_part(), Err(SnapshotError::Cancelled));
    assert_eq!(scene.transmit().len(), 2);
}

#[test]
fn items_go_once_as_the_connection_has_room_and_again_from_the_last_report_if_it_breaks() {
    let mut scene = Scene::new();
    scene.queue(20);
    let mut fed = scene.transmit();
    assert!(fed.len() < 20);
    (0..20).for_each(|_| fed.extend(scene.transmit()));
    assert_eq!(fed, Vec::from_iter(1..=20));

    scene.receive(19);
    for (server, transfer) in [(E, TRANSFER), (D, TRANSFER + 1)] {
        let report = Report { received: 21, ..Report::default() };
        assert!(!scene.donor.handle_report(&scene.rig.cx(), &name(server), transfer, report));
    }
    for (server, again) in [(E, &[][..]), (D, &[20])] {
        scene.donor.handle_reconnect(&name(server));
        assert_eq!(scene.transmit(), again);
    }
}

#[test]
fn a_server_has_one_feed_and_a_donor_at_most_four_until_its_stay_ends() {
    let mut scene = Scene::new();
    assert!(scene.donor.has_place(3) && !scene.donor.has_place(4));
    [D, E, E + 1].into_iter().for_each(|rank| _ = scene.begin(rank));
    assert_eq!(scene.write_part(), Err(SnapshotError::Cancelled));
    assert!(scene.donor.has_place(0));
    scene.begin(E + 2);
    assert!(!scene.donor.has_place(0));
    scene.donor.end_stay();
    assert!(!scene.receive(0));
}

#[test]
fn history_is_kept_for_as_long_as_a_learner_may_be_silent() {
    let mut scene = Scene::new();
    scene.donor.expect_learners(&scene.rig.cx());
    let end = scene.rig.now + Timing::default().learner_timeout();
    assert!(scene.donor.expects_learners(scene.rig.now) && !scene.donor.expects_learners(end));
}

#[test]
fn a_learner_is_put_forward_once_it_is_level_and_stays_so_for_the_view() {
    let mut scene = Scene::new();
    scene.queue(18);
    for _ in 0..2 {
        assert!(!scene.is_sponsored_after(tick()));
        scene.replay(1);
    }
    assert!(scene.is_sponsored_after(Duration::ZERO), "within half of the history");
    scene.queue(17);
    assert!(scene.is_sponsored_after(tick()));
}

#[test]
fn a_learner_that_is_ready_in_another_view_is_not_put_forward() {
    for (is_later, senders) in [(true, 3), (false, 2)] {
        let mut scene = Scene::new();
        let id = scene.rig.view.id;
        scene.report.ready = Some((if is_later { id.next() } else { id }, vec![1; senders]));
        assert!((0..3).all(|_| !scene.is_sponsored_after(tick())));
    }
}

#[test]
fn probation_grows_with_failures_but_not_far_in_a_view_with_no_member_to_spare() {
    for (size, change, ticks) in
        [(3, Change::Left, 1), (3, Change::Crashed, 16), (2, Change::Crashed, 8)]
    {
        let mut scene = Scene::in_view_of(size);
        (0..4).for_each(|_| scene.decide(change));
        assert_eq!(scene.probation(), ticks);
        scene.decide(Change::Left);
        assert_eq!(scene.probation(), ticks, "it begins again if the learner is passed over");
    }
}

#[test]
fn a_slow_learner_is_put_forward_only_by_a_donor_that_is_overloaded_too() {
    let mut scene = Scene::new();
    scene.report.strained = true;
    assert!((0..3).all(|_| !scene.is_sponsored_after(tick())));
    scene.inbox.push_snapshot_request(scene.rig.now, scene.snapshot);
    assert!((0..3).any(|_| scene.is_sponsored_after(tick())));

    scene.inbox = Inbox::default();
    scene.decide(Change::Left);
    assert!(!scene.is_sponsored_after(Timing::default().overload_lasts()));
    assert!(!scene.is_sponsored_after(tick()));
}
