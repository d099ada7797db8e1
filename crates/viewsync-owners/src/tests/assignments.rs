//! What a server outside the group works out from the assignments that it hears of.

use viewsync_proto::{Epoch, MAX_MEMBERS};

use super::views::{template, view_like};
use super::*;

const COMMITTED: Policy = Policy { settle_at: Stage::Committed, partitions: None };

fn id(round: u64, number: u64) -> ViewId {
    ViewId { epoch: Epoch { round, nonce: 0 }, number }
}

fn numbers(assignment: &Assignment) -> Vec<u32> {
    assignment.terms().map(|term| term.number).collect()
}

#[test]
fn a_later_term_a_later_view_and_any_other_epoch_are_news() {
    let template = template();
    let assignment = |view, terms: [u32; 3]| {
        let mut it = Assignment::new(None, view_like(&template, view, 3), COMMITTED);
        (0..).zip(terms).for_each(|(partition, number)| it.set(Term { view, partition, number }));
        it
    };
    let known = assignment(id(2, 2), [1, 2, 0]);
    for (view, terms, expected) in [
        (id(2, 2), [1, 1, 0], None),
        (id(2, 1), [5, 5, 5], None),
        (id(2, 2), [3, 0, 0], Some([3, 2, 0])),
        (id(2, 3), [0, 0, 0], Some([0, 0, 0])),
        (id(1, 1), [0, 0, 1], Some([0, 0, 1])),
    ] {
        let mut merged = known.clone();
        assert_eq!(merged.merge(&assignment(view, terms)), expected.is_some());
        assert_eq!(merged, expected.map_or(known.clone(), |terms| assignment(view, terms)));
    }
    let term = Term { view: id(2, 2), partition: 1, number: 0 };
    assert_eq!(known.latest(term), Some(Term { number: 2, ..term }));
    assert_eq!(known.latest(Term { view: id(2, 1), ..term }), None);
}

/// Servers that disagreed about this would send a key to a member that turns it back for ever.
#[test]
fn keys_and_partitions_are_dealt_out_in_a_way_that_never_changes() {
    let template = template();
    let assignment = Assignment::new(None, view_like(&template, id(1, 1), 3), COMMITTED);
    let partitions = ["a", "b", "c", "d", "e", "f"].map(|key| assignment.term_of(key.as_bytes()));
    assert_eq!(partitions.map(|term| term.partition), [1, 2, 2, 1, 0, 1]);
    let keepers = assignment.terms().map(|term| {
        format!("{} {}", assignment.owner(term).server, assignment.successor(term).unwrap().server)
    });
    assert_eq!(Vec::from_iter(keepers), ["s0 s1", "s1 s2", "s2 s0"]);

    for (size, settle_at) in [(2, Stage::Committed), (3, Stage::Stable)] {
        let policy = Policy { settle_at, partitions: Some(1) };
        let fixed = Assignment::new(None, view_like(&template, id(1, 1), size), policy);
        assert_eq!((fixed.settle_at(), numbers(&fixed)), (settle_at, vec![0]));
        assert_eq!(fixed.successor(fixed.term_of(b"a")), None);
    }
}

#[test]
fn an_assignment_from_another_server_has_some_members_and_some_partitions() {
    let template = template();
    for (size, partitions, is_possible) in
        [(3, 3, true), (0, 3, false), (3, 0, false), (3, MAX_MEMBERS + 1, false)]
    {
        let sent =
            (view_like(&template, id(1, 1), size), Stage::Committed, vec![0u32; partitions], 0u8);
        assert_eq!(
            postcard::from_bytes::<Assignment>(&postcard::to_stdvec(&sent).unwrap()).is_ok(),
            is_possible
        );
        let tagged = minicbor::to_vec((&*sent.0, sent.1, sent.2, sent.3)).unwrap();
        assert_eq!(minicbor::decode::<Assignment>(&tagged).is_ok(), is_possible);
    }
}

#[test]
fn groups_on_the_same_servers_spread_their_owners_and_keep_them_when_another_member_goes() {
    let (template, mut owned) = (template(), [0; 5]);
    for group in 0..500 {
        let group = format!("event-{group}").parse().unwrap();
        let home = |size| {
            let view = view_like(&template, id(1, 1), size);
            Assignment::new(Some(&group), view, COMMITTED).first_home()
        };
        owned[home(5)] += 1;
        assert!(home(5) == 4 || home(4) == home(5));
    }
    assert!(owned.iter().all(|count| (70..130).contains(count)), "{owned:?}");
}
