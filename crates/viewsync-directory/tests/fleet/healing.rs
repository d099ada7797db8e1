//! One bad spare or member stalls no healing but its own, and nobody else is blamed for it.

use std::collections::BTreeSet;

use viewsync_directory::*;

use crate::placing::PATIENCE;
use crate::world::*;

impl World {
    /// For so many times the patience. `amend` may change each report, and says whether it arrives.
    /// Returns every server that `g0` was to have meanwhile.
    fn run(
        &mut self,
        times: u32,
        mut amend: impl FnMut(usize, &mut Report) -> bool,
    ) -> BTreeSet<usize> {
        let (end, mut wanted) = (self.now + PATIENCE * times, BTreeSet::new());
        while self.now < end {
            self.wait(REPORT_EVERY);
            for host in self.running() {
                let mut report = self.report(host).unwrap();
                if amend(host, &mut report) {
                    let offer = self.hear(self.newest(), host, report);
                    self.deliver(host, &offer);
                }
            }
            self.move_groups();
            self.poll(self.newest());
            wanted.extend(self.roster("g0"));
        }
        wanted
    }

    /// Both groups have lost server 0. Server 3 is the first choice for `g0`, and never joins.
    fn with_a_bad_spare() -> World {
        let mut world = World::placed(12, 3, 2);
        world.broken.insert(3);
        world.drain(&[0], true).unwrap();
        world
    }

    fn has_agreed_on(&self, group: &str, host: usize) -> bool {
        self.agreed[group].contains(&server(host))
    }
}

fn learn(report: &mut Report, catch_ups: u64) {
    report.learning.insert(name("g0"));
    report.catch_ups = Some([(name("g0"), catch_ups)].into());
}

#[test]
fn a_newcomer_that_is_catching_up_is_waited_for_and_holds_up_no_other_group() {
    let mut world = World::with_a_bad_spare();
    world.run(10, |host, report| {
        (host == 3).then(|| learn(report, 7));
        true
    });
    assert_eq!(world.roster("g0"), [1, 2, 3]);
    assert!(!world.has_agreed_on("g1", 0) && !world.roster("g1").contains(&3));
}

#[test]
fn a_newcomer_that_keeps_beginning_again_or_crashing_is_not_catching_up() {
    for is_crashing in [false, true] {
        let (mut world, mut tries) = (World::with_a_bad_spare(), 0);
        world.run(4, |host, report| {
            if host == 3 {
                tries += 1;
                learn(report, if is_crashing { 1 } else { tries });
                report.process += if is_crashing { tries.min(10) } else { 0 };
            }
            true
        });
        assert!(["g0", "g1"].iter().all(|it| !world.has_agreed_on(it, 0)), "{:?}", world.agreed);
    }
}

#[test]
fn a_member_that_holds_up_a_move_gets_no_spare_blamed_and_holds_up_no_other_group() {
    let mut world = World::with_a_bad_spare();
    let tried = world.run(10, |host, report| {
        report.groups.entry(name("g0")).and_modify(|it| it.is_following = host != 1);
        true
    });
    assert_eq!(Vec::from_iter(tried), [1, 2, 3]);
    assert!(!world.has_agreed_on("g1", 0));
    world.broken.clear();
    world.run(1, |_, _| true);
    assert!(world.has_agreed_on("g0", 3));
}

#[test]
fn the_only_spare_is_tried_again_after_it_has_failed() {
    let mut world = World::placed(4, 3, 1);
    world.broken.insert(3);
    world.drain(&[0], true).unwrap();
    world.settle_times(3);
    assert_eq!(world.roster("g0"), [0, 1, 2]);
    world.broken.clear();
    world.run(2, |_, _| true);
    assert_eq!(world.roster("g0"), [1, 2, 3]);
}

#[test]
fn a_member_that_cannot_report_is_not_replaced_while_its_group_has_it() {
    let mut world = World::placed(6, 3, 1);
    let tried = world.run(5, |host, report| {
        report.groups.values_mut().for_each(|it| it.absent = Some(Vec::new()));
        host != 1
    });
    assert_eq!(Vec::from_iter(tried), [0, 1, 2]);
    assert!(!world.record().is_parked(&server(1)));
}
