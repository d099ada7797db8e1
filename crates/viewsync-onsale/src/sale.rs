//! The on-sale: buyers race for seats, and afterwards every answer is held against the seat map.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::future::Either;
use futures_util::{StreamExt, TryStreamExt, stream};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::faults::Victim;
use crate::front_end::{Failure, FrontEnd};
use crate::load::Load;

pub const FRONT_ENDS: usize = 8;
/// How long a buyer waits before trying another server.
pub const TIMEOUT: Duration = Duration::from_secs(1);
pub const RETRY_AFTER: Duration = Duration::from_millis(50);
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// Begins the value of a seat that is held and not yet bought.
const HOLD: &str = "held:";
const HOLD_MS: &str = "600";
const PAYING_TAKES: Duration = Duration::from_millis(200);

type Seat = u64;
pub type Buyer = u64;

struct Claim {
    seat: Seat,
    buyer: Buyer,
    /// `None` if the buyer never found out.
    won: Option<bool>,
    has_lapsed: bool,
    took: Duration,
    /// Each failed attempt, and whether its server was the one being harmed.
    failures: Vec<(bool, Failure)>,
}

/// What the buyers of one seat were told.
#[derive(Default, Serialize, Deserialize)]
pub struct Told {
    pub winners: Vec<Buyer>,
    pub losers: Vec<Buyer>,
    /// Those who were named as its holder.
    pub seen: Vec<Buyer>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    sold_twice: usize,
    /// Confirmed sales that the seat map does not show.
    lost: usize,
    /// Seats that ended up empty, or held by a buyer who was refused, after refusing somebody.
    wrongly_refused: usize,
    /// Answers that named a holder whom the seat map does not show.
    misread: usize,
}

impl Verdict {
    pub fn judge(&mut self, told: &Told, holder: Option<Buyer>) {
        self.sold_twice += usize::from(told.winners.len() > 1);
        self.lost += told.winners.iter().filter(|&&winner| Some(winner) != holder).count();
        let wrong = holder.map_or(!told.losers.is_empty(), |holder| told.losers.contains(&holder));
        self.wrongly_refused += usize::from(wrong);
        self.misread += told.seen.iter().filter(|&&seen| Some(seen) != holder).count();
    }

    pub fn print(&self) {
        println!("seats with two or more winners: {}", self.sold_twice);
        println!("confirmed sales lost: {}", self.lost);
        println!("seats wrongly refused: {}", self.wrongly_refused);
        println!("answers that named the wrong holder: {}", self.misread);
    }
}

/// New seats keep coming on sale, so that every fault finds races in progress.
fn choose_seat(random: &mut fastrand::Rng, claim: u64) -> Seat {
    const FIRST_HOT: Seat = 1 << 40;
    let newest = claim / 10;
    match random.u8(..100) {
        0..40 => FIRST_HOT + claim / 2000 * 4 + random.u64(..4), // About 200 buyers each.
        40..90 => newest + random.u64(..1000),                   // About 5.
        _ => random.u64(..=newest),                              // Latecomers, for any seat.
    }
}

/// The buyer holds a seat of its own, and then overwrites the hold. Nothing writes to the seat again, so
/// an owner that is left with the hold removes the seat everywhere when that runs out.
async fn hold_and_buy(via: Arc<FrontEnd>, buyer: Buyer, due: Instant, aim: Victim) -> Claim {
    let mut held = claim(via.clone(), buyer, buyer, format!("{HOLD}{buyer}"), due, aim).await;
    if held.won == Some(true) {
        sleep(PAYING_TAKES).await;
        held.won = None;
        while held.won.is_none() && due.elapsed() < GIVE_UP_AFTER {
            match via.route(&["SET", &format!("seat:{buyer}"), &buyer.to_string(), "XX"]).await.1 {
                // A hold may rightly have run out. That buyer is told nothing that the seat map could belie.
                Ok(None) => return Claim { has_lapsed: true, ..held },
                Ok(Some(_)) => held.won = Some(true),
                Err(_) => sleep(RETRY_AFTER).await,
            }
        }
    }
    held
}

async fn claim(
    via: Arc<FrontEnd>,
    seat: Seat,
    buyer: Buyer,
    name: String,
    due: Instant,
    aim: Victim,
) -> Claim {
    let key = format!("seat:{seat}");
    let (mut won, mut failures) = (None, Vec::new());
    while won.is_none() && due.elapsed() < GIVE_UP_AFTER {
        let victim = aim.get();
        // An earlier attempt may have won, so a retry must also ask who has the seat.
        let retry = !failures.is_empty();
        let mut words = vec!["SET", &key, &name, "NX"];
        words.extend(retry.then_some("GET"));
        words.extend(["PX", HOLD_MS].into_iter().filter(|_| name.starts_with(HOLD)));
        match via.route(&words).await {
            (_, Ok(holder)) if retry => won = Some(holder.is_none_or(|holder| holder == name)),
            (_, Ok(status)) => won = Some(status.is_some()),
            (host, Err(failure)) => {
                let is_harmed = |victim| victim == host || victim == Victim::EVERYONE;
                failures.push((is_harmed(victim) || is_harmed(aim.get()), failure));
                sleep(RETRY_AFTER).await;
            }
        }
    }
    Claim { seat, buyer, won, has_lapsed: false, took: due.elapsed(), failures }
}

async fn holder(via: &FrontEnd, seat: Seat) -> anyhow::Result<Option<Buyer>> {
    let began = Instant::now();
    loop {
        match via.route(&["GET", &format!("seat:{seat}")]).await.1 {
            Ok(Some(name)) if name.starts_with(HOLD) => return Ok(None),
            Ok(holder) => return Ok(holder.map(|name| name.parse()).transpose()?),
            Err(_) if began.elapsed() < GIVE_UP_AFTER => sleep(RETRY_AFTER).await,
            Err(failure) => return Err(anyhow!("cannot read seat {seat}: {failure:?}")),
        }
    }
}

/// Prints a report, and fails if any buyer was misled or left without an answer. Returns how many attempts
/// failed at a server that was not being harmed.
pub async fn run(
    load: &Load,
    seed: u64,
    cold: bool,
    aim: &Victim,
    faults: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<u64> {
    let mut random = fastrand::Rng::with_seed(seed);
    let mut seats: HashMap<Seat, Told> = HashMap::new();
    let mut micros = Histogram::<u64>::new(3)?;
    let mut failures: [BTreeMap<String, u64>; 2] = Default::default();
    let (began, mut unanswered) = (Instant::now(), 0);
    let start = |via, buyer: Buyer, due| match cold {
        true => Either::Left(hold_and_buy(via, buyer, due, aim.clone())),
        false => {
            let seat = choose_seat(&mut random, buyer);
            Either::Right(claim(via, seat, buyer, buyer.to_string(), due, aim.clone()))
        }
    };
    let record = |claim: Claim| {
        let told = seats.entry(claim.seat).or_default();
        match claim.won {
            Some(true) => told.winners.push(claim.buyer),
            Some(false) => told.losers.push(claim.buyer),
            None => unanswered += u64::from(!claim.has_lapsed),
        }
        micros.record(claim.took.as_micros() as u64).expect("the histogram grows as needed");
        for (at_victim, failure) in claim.failures {
            *failures[usize::from(at_victim)].entry(failure.kind().into()).or_default() += 1;
        }
    };
    load.run(faults, start, record).await?;
    let seconds = began.elapsed().as_secs_f64();

    let (mut verdict, reader) = (Verdict::default(), &FrontEnd::new(TIMEOUT));
    let mut holders = stream::iter(&seats)
        .map(|(&seat, told)| async move { anyhow::Ok((told, holder(reader, seat).await?)) })
        .buffer_unordered(512);
    while let Some((told, holder)) = holders.try_next().await? {
        verdict.judge(told, holder);
    }

    let (claims, ms) = (micros.len(), |quantile| micros.value_at_quantile(quantile) as f64 / 1e3);
    let sales: usize = seats.values().map(|told| told.winners.len()).sum();
    println!("claims: {claims} in {seconds:.1} s, {:.0} a second", claims as f64 / seconds);
    println!(
        "due to answered, ms: p50 {:.2}, p99 {:.2}, p99.9 {:.2}, max {:.2}",
        ms(0.5),
        ms(0.99),
        ms(0.999),
        ms(1.0)
    );
    println!("failed attempts at the harmed server: {:?}", failures[1]);
    println!("failed attempts at other servers: {:?}", failures[0]);
    println!("seats: {}; confirmed sales: {sales}; never answered: {unanswered}", seats.len());
    verdict.print();
    ensure!(verdict == Verdict::default() && unanswered == 0, "the on-sale went wrong");
    Ok(failures[0].values().sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn judge(winners: &[Buyer], losers: &[Buyer], holder: Option<Buyer>) -> [usize; 3] {
        let mut verdict = Verdict::default();
        verdict.judge(
            &Told { winners: winners.into(), losers: losers.into(), seen: Vec::new() },
            holder,
        );
        [verdict.sold_twice, verdict.lost, verdict.wrongly_refused]
    }

    #[test]
    fn each_way_of_misleading_a_buyer_is_counted() {
        assert_eq!(judge(&[1], &[2], Some(1)), [0, 0, 0]);
        assert_eq!(judge(&[1, 2], &[], Some(2)), [1, 1, 0]);
        assert_eq!(judge(&[1], &[], None), [0, 1, 0]);
        assert_eq!(judge(&[], &[1], Some(1)), [0, 0, 1]);
        assert_eq!(judge(&[], &[1], None), [0, 0, 1]);
        let mut verdict = Verdict::default();
        verdict.judge(&Told { seen: vec![1, 2], ..Told::default() }, Some(1));
        assert_eq!(verdict, Verdict { misread: 1, ..Verdict::default() });
    }
}
