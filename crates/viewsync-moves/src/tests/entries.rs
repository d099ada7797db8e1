//! No step outgrows an entry of the record.

use viewsync_directory::{Custody, decode, encode};
use viewsync_proto::MAX_MESSAGE_BYTES;

use super::*;
use crate::{Holding, Ledger};

/// Every other slot, beside prefixes that fill an `app` table.
fn holding(slots: impl Iterator<Item = u16>) -> Holding {
    let word = |it: u64| it.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let except = Vec::from_iter((1..=200).map(|it| format!("{:016x}", word(it))));
    let piece = |it| Piece { except: except.clone(), ..piece().in_slots(2 * it..2 * it + 1) };
    Holding {
        pieces: slots.map(|it| (piece(it), serial(it.into()))).collect(),
        ..Holding::default()
    }
}

fn record(custody: &mut BTreeMap<Name, Custody>, wanted: &Ledger) -> Ledger {
    let changes = wanted.next_changes(custody);
    assert!(encode(&changes).len() <= MAX_MESSAGE_BYTES - 256);
    custody.extend(changes);
    Ledger::read(custody).unwrap()
}

#[test]
fn a_move_between_the_largest_groups_fits_and_a_small_one_stays_readable_by_the_last_release() {
    for (count, is_plain) in [(500, false), (20, true)] {
        let groups = [(name("a"), holding(0..count)), (name("b"), holding(count..2 * count))];
        let (mut ledger, mut custody) = (Ledger { groups: groups.into() }, BTreeMap::new());
        let pieces = ledger.groups["a"].pieces().cloned().collect();
        ledger.begin(&name("a"), &name("b"), pieces).unwrap();
        custody.extend(ledger.changes(&custody));
        assert!(encode(&custody).len() <= MAX_MESSAGE_BYTES - 256);
        assert!(Ledger::read(&custody).unwrap() == ledger && ledger.changes(&custody).is_empty());
        assert_eq!(decode::<Holding>(&custody["a"].bytes).is_ok(), is_plain);
    }
}

#[test]
fn many_moves_that_end_at_once_take_several_entries_and_each_is_recorded_whole() {
    let pair = |it| [name(&format!("from{it}")), name(&format!("to{it}"))];
    let (mut ledger, mut custody) = (Ledger::default(), BTreeMap::new());
    for it in 0..100 {
        let ([from, to], source) = (pair(it), holding(it..it + 1));
        let pieces = source.pieces().cloned().collect();
        ledger.groups.extend([(from.clone(), source), (to.clone(), Holding::default())]);
        ledger.begin(&from, &to, pieces).unwrap();
    }
    custody.extend(ledger.changes(&custody));
    for it in 0..100 {
        let [from, to] = pair(it);
        ledger.groups.extend([(from, Holding::default()), (to, holding(it..it + 1))]);
    }
    let is_done = |_: &usize| {
        let recorded = record(&mut custody, &ledger);
        assert_eq!(recorded.pieces().count(), 100);
        recorded == ledger
    };
    assert!((1..100).find(is_done).unwrap() > 1 && ledger.changes(&custody).is_empty());
}
