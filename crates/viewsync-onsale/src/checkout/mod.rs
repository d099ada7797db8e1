//! The on-sale with baskets: buyers hold, extend, release and buy adjacent seats, and afterwards
//! every order is held against the seat map.

mod basket;

use std::collections::{BTreeMap, HashMap};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};

use self::basket::{Basket, Fate, HOLD};
use crate::front_end::FrontEnd;
use crate::load::Load;
use crate::sale::{Buyer, TIMEOUT};

const SEATS_IN_A_READ: usize = 100;

/// An event, and a seat there.
type Seat = (u8, u64);

#[derive(Debug, Default, PartialEq)]
struct Verdict {
    /// Seats that are in two confirmed orders.
    sold_twice: usize,
    /// Confirmed orders with a seat that the map does not give to them.
    seats_lost: usize,
    /// Seats that are sold to a buyer who was told otherwise, or held for ever.
    stranded: usize,
}

impl Verdict {
    fn of(orders: &[Basket], map: &HashMap<Seat, String>) -> Verdict {
        let mut buyers: HashMap<Seat, Vec<Buyer>> = HashMap::new();
        let mut verdict = Verdict::default();
        for Basket { buyer, event, seats } in orders {
            let (mut seats, own) =
                (seats.clone().map(|seat| (*event, seat)), format!("sold:{buyer}"));
            seats.clone().for_each(|seat| buyers.entry(seat).or_default().push(*buyer));
            verdict.seats_lost += usize::from(seats.any(|seat| map.get(&seat) != Some(&own)));
        }
        verdict.sold_twice = buyers.values().filter(|buyers| buyers.len() > 1).count();
        verdict.stranded = map.keys().filter(|seat| !buyers.contains_key(seat)).count();
        verdict
    }
}

/// Prints a report, and fails if any buyer was misled or left without an answer.
pub async fn run(
    load: &Load,
    seed: u64,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let (mut random, mut ended) = (fastrand::Rng::with_seed(seed), Vec::new());
    let start = |via, buyer, _| {
        let (basket, random) = (Basket::choose(buyer, &mut random), random.fork());
        async move { (basket.check_out(via, random).await.unwrap_or(Fate::Unanswered), basket) }
    };
    load.run(faults, start, |result| ended.push(result)).await?;

    let (mut fates, mut orders) = (BTreeMap::<Fate, usize>::new(), Vec::new());
    let mut seats_of = BTreeMap::<u8, u64>::new();
    for (fate, basket) in ended {
        *fates.entry(fate).or_default() += 1;
        let seats = seats_of.entry(basket.event).or_default();
        *seats = basket.seats.end.max(*seats);
        orders.extend(matches!(fate, Fate::Bought | Fate::OrderUnseen).then_some(basket));
    }

    tokio::time::sleep(2 * HOLD).await;
    let reader = &FrontEnd::new(TIMEOUT);
    let misstreamed = count_misstreamed(reader, seats_of.keys().copied(), &orders).await?;
    let map = read_map(reader, seats_of).await?;
    let (verdict, unlisted) = (Verdict::of(&orders, &map), count_unlisted(reader, &orders).await?);
    let [partial, holds_lost, unseen, unanswered] =
        [Fate::Partial, Fate::HoldLost, Fate::OrderUnseen, Fate::Unanswered]
            .map(|it| fates.get(&it).map_or(0, |n| *n));
    println!("baskets: {}, {fates:?}", fates.values().sum::<usize>());
    println!("seats sold: {}; sold twice: {}", map.len(), verdict.sold_twice);
    println!("partial baskets: {partial}; holds lost early: {holds_lost}");
    println!(
        "orders that lost a seat: {}; their record: {unlisted}; unseen at first: {unseen}",
        verdict.seats_lost
    );
    println!("seats taken by no confirmed order: {}", verdict.stranded);
    println!("sales that are not in their stream exactly once: {misstreamed}");
    ensure!(!orders.is_empty(), "nothing was bought");
    let wrongs = partial + holds_lost + unseen + unlisted + misstreamed + unanswered;
    ensure!(verdict == Verdict::default() && wrongs == 0, "the checkout went wrong");
    Ok(())
}

/// Every seat that is not free, given how many each event has.
async fn read_map(
    via: &FrontEnd,
    seats_of: BTreeMap<u8, u64>,
) -> anyhow::Result<HashMap<Seat, String>> {
    let mut map = HashMap::new();
    for (event, count) in seats_of {
        for first in (0..count).step_by(SEATS_IN_A_READ) {
            let row = Basket { buyer: 0, event, seats: first..first + SEATS_IN_A_READ as u64 };
            let values = row.look(via).await?;
            map.extend(
                row.seats.zip(values).filter_map(|(seat, value)| Some(((event, seat), value?))),
            );
        }
    }
    Ok(map)
}

/// For how many buyers the streams have another number of sales than was confirmed.
async fn count_misstreamed(
    via: &FrontEnd,
    events: impl Iterator<Item = u8>,
    orders: &[Basket],
) -> anyhow::Result<usize> {
    let mut owed = HashMap::<_, i64>::from_iter(orders.iter().map(|it| (it.buyer.to_string(), 1)));
    for event in events {
        for buyer in (Basket { buyer: 0, event, seats: 0..1 }).streamed_sales(via).await? {
            *owed.entry(buyer).or_default() -= 1;
        }
    }
    Ok(owed.values().filter(|it| **it != 0).count())
}

/// How many of the orders have no record that lists their seats.
async fn count_unlisted(via: &FrontEnd, orders: &[Basket]) -> anyhow::Result<usize> {
    let is_unlisted = async |it: &Basket| anyhow::Ok(it.order(via).await? != Some(it.seat_keys()));
    let each = stream::iter(orders).map(is_unlisted).buffer_unordered(512);
    each.try_fold(0, async |count, is_unlisted| Ok(count + usize::from(is_unlisted))).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_way_in_which_the_map_can_belie_the_orders_is_counted() {
        let judge = |firsts: &[u64], values: &[&str]| {
            let order = |(&first, buyer)| Basket { buyer, event: 0, seats: first..first + 2 };
            let orders = Vec::from_iter(firsts.iter().zip(1..).map(order));
            let map = (0..).zip(values).map(|(seat, value)| ((0, seat), value.to_string()));
            let verdict = Verdict::of(&orders, &map.collect());
            [verdict.sold_twice, verdict.seats_lost, verdict.stranded]
        };
        assert_eq!(judge(&[0], &["sold:1", "sold:1"]), [0, 0, 0]);
        assert_eq!(judge(&[0, 1], &["sold:1", "sold:2", "sold:2"]), [1, 1, 0]);
        assert_eq!(judge(&[0], &["sold:1"]), [0, 1, 0]);
        assert_eq!(judge(&[0], &["sold:1", "sold:1", "sold:7", "held:8"]), [0, 0, 2]);
    }
}
