use super::ballot;
use crate::group::flush::ClosedView;
use crate::group::rig::{A, B, Rig, name};
use crate::wire::{InView, Want};

fn closed(rig: &Rig) -> ClosedView {
    ClosedView::new(rig.view.clone(), rig.proposal(&[3, 1], A), rig.streams(&[3, 1]))
}

fn fetch() -> InView {
    InView::Fetch(vec![Want { sender: A, first: 2, last: 3 }])
}

#[test]
fn only_a_straggler_that_waits_for_an_answer_is_told_the_decision() {
    let mut rig = Rig::new(2, A);
    let closed = closed(&rig);
    for (body, told) in [(InView::Prepare(ballot(1, B)), vec![B]), (InView::Checked(1), vec![])] {
        closed.answer(&mut rig.cx(), &name(B), &body);
        assert_eq!(rig.take_recipients(|body| matches!(body, InView::Decided(_))), told);
    }
}

#[test]
fn chunks_are_served_and_counted_until_the_tick_after_their_release() {
    let mut rig = Rig::new(2, A);
    let mut closed = closed(&rig);
    rig.wait(30);
    closed.release(&mut rig.cx());
    assert_eq!(rig.timer(), Some(70));
    closed.answer(&mut rig.cx(), &name(B), &fetch());
    assert_eq!(rig.take_sent()[0].chunks, [(A, 2), (A, 3)]);
    assert_eq!((closed.is_serving(), closed.bytes()), (true, rig.streams(&[3, 1]).bytes()));

    rig.wait(70);
    closed.release(&mut rig.cx());
    closed.answer(&mut rig.cx(), &name(B), &fetch());
    assert!(rig.take_sent().is_empty());
    assert_eq!((closed.is_serving(), closed.bytes()), (false, 0));
}
