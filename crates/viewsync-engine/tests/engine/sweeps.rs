//! Moving the data to new allocations.

use std::collections::BTreeSet;

use viewsync_engine::{Block, Pages, SweepCursor};

use crate::support::Member;
use crate::support::generator::Generator;

/// Asks for one allocation in so many to be moved.
#[derive(Default)]
struct Mover {
    every: usize,
    shown: Vec<usize>,
    new: BTreeSet<usize>,
}

impl Pages for Mover {
    fn should_move(&mut self, block: Block) -> bool {
        self.shown.push(block.address);
        self.shown.len().is_multiple_of(self.every)
    }

    fn note_move(&mut self, _: Block, to: Block) {
        self.new.insert(to.address);
    }
}

/// Gives what was shown, the new allocations, and the most that one call showed.
fn sweep(member: &mut Member, every: usize) -> (BTreeSet<usize>, BTreeSet<usize>, usize) {
    let (mut mover, mut cursor) = (Mover { every, ..Mover::default() }, SweepCursor::default());
    let (mut most, mut is_over) = (0, false);
    while !is_over {
        let before = mover.shown.len();
        is_over = member.engine.sweep(&mut cursor, &mut mover);
        most = most.max(mover.shown.len() - before);
    }
    (mover.shown.into_iter().collect(), mover.new, most)
}

#[test]
fn a_sweep_moves_every_allocation_of_every_type_a_few_at_a_time() {
    let (mut member, count) = (Member::new(), 5000);
    for it in 0..count {
        member.say(&format!("SET short{it} x EX {}", 1000 + it));
        member.say(&format!("SET long{it} {}", "x".repeat(2000)));
        member.say(&format!("HSET small{it} field value"));
        member.say(&format!("HSET hash {it} value"));
        member.say(&format!("SADD set {it}"));
        member.say(&format!("ZADD sorted {} {it}", it % 7));
        member.say(&format!("RPUSH list {it}"));
    }
    member.decide();
    let (snapshot, contents) = (member.engine.snapshot(), member.contents());
    let before = sweep(&mut member, 0).0;
    assert!(before.len() > count * (1 + 3 + 4 + 4), "{}", before.len());
    assert_eq!(sweep(&mut member, 0).0, before);
    let (_, new, most) = sweep(&mut member, 1);
    assert!(most < 1100, "{most}");
    let after = sweep(&mut member, 0).0;
    assert!(after.is_subset(&new) && after.len() == before.len());
    assert_eq!(member.contents(), contents);
    assert_eq!(Member::loaded(snapshot).contents(), contents);
}

#[test]
fn a_sweep_among_requests_changes_no_reply_and_no_decision() {
    let (mut generator, mut cursor) = (Generator::new(3, true), SweepCursor::default());
    let (mut swept, mut plain, mut sweeps) = (Member::new(), Member::new(), 0);
    for member in [&mut swept, &mut plain] {
        (0..1500).for_each(|it| drop(member.say(&format!("ZADD queue {it} {it}"))));
        member.decide();
    }
    let mut mover = Mover { every: 3, ..Mover::default() };
    for step in 0..4000 {
        let words = generator.make("command");
        let (one, other) = (swept.ask(&words), plain.ask(&words));
        assert_eq!(one, other);
        if swept.engine.sweep(&mut cursor, &mut mover) {
            (cursor, sweeps) = (SweepCursor::default(), sweeps + 1);
        }
        if step % 50 == 0 {
            assert_eq!(swept.engine.seal(), plain.engine.seal());
            for member in [&mut swept, &mut plain] {
                if step % 100 == 0 && member.engine.in_flight() > 0 {
                    member.engine.settle();
                }
                member.engine.discard();
            }
            assert_eq!(swept.contents(), plain.contents());
        }
    }
    assert!(sweeps > 100, "{sweeps}");
}
