//! One buyer's way through the checkout of `examples/checkout`, with that example's own scripts.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::bail;
use fastrand::Rng;
use redis::FromRedisValue;
use tokio::time::{Instant, sleep};

use crate::front_end::{Failure, FrontEnd};
use crate::sale::{Buyer, GIVE_UP_AFTER, RETRY_AFTER};

const EVENTS: u8 = 12;
pub const HOLD: Duration = Duration::from_secs(1);
/// Some buyers take longer than their hold lasts.
const THINKING_MS: Range<u64> = 0..1200;
/// A hold must outlast this. The rest is for the error in a group's time while its servers stall.
const SURELY_HELD_FOR: Duration = Duration::from_millis(750);

/// A script's source and digest.
type Script = LazyLock<(&'static str, String)>;

macro_rules! script {
    ($name:literal) => {
        LazyLock::new(|| {
            let source = include_str!(concat!("../../../../examples/checkout/", $name, ".lua"));
            (source, sha1_smol::Sha1::from(source).digest().to_string())
        })
    };
}

static HOLD_SEATS: Script = script!("hold");
static EXTEND: Script = script!("extend");
static RELEASE: Script = script!("release");
static BUY: Script = script!("buy");

#[derive(Clone)]
pub struct Basket {
    pub buyer: Buyer,
    pub event: u8,
    pub seats: Range<u64>,
}

/// What a buyer was told in the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    Taken,
    Abandoned,
    Released,
    Lapsed,
    Bought,
    /// It had some of its seats and not others.
    Partial,
    /// It lost a hold that had time left.
    HoldLost,
    /// It was told that it had bought, and then did not find its seats sold to it.
    OrderUnseen,
    /// It gave up. If it was buying, it may have bought.
    Unanswered,
}

impl Basket {
    /// Up to four adjacent seats. New ones keep coming on sale, and the first events are the busiest.
    pub fn choose(buyer: Buyer, random: &mut Rng) -> Basket {
        let event = random.u8(..EVENTS).min(random.u8(..EVENTS));
        // Some go back for seats whose holds are running out about now.
        let reach = if random.bool() { 20 } else { 400 };
        let first = (buyer / 16).saturating_sub(random.u64(..reach));
        Basket { buyer, event, seats: first..first + random.u64(1..=4) }
    }

    pub fn seat_keys(&self) -> Vec<String> {
        self.seats.clone().map(|seat| format!("{{e{}}}:seat:{seat}", self.event)).collect()
    }

    pub fn order_key(&self) -> String {
        format!("{{e{}}}:order:{}", self.event, self.buyer)
    }

    pub async fn check_out(&self, via: Arc<FrontEnd>, mut random: Rng) -> anyhow::Result<Fate> {
        let (seats, mut held_since) = (self.seat_keys(), Instant::now());
        let gone = |since: Instant| match since.elapsed() < SURELY_HELD_FOR {
            true => Fate::HoldLost,
            false => Fate::Lapsed,
        };
        if self.run::<String>(&via, &HOLD_SEATS, &seats).await? == "taken" {
            let is_partial = !self.count(&via, "held").await?.is_multiple_of(seats.len());
            return Ok(if is_partial { Fate::Partial } else { Fate::Taken });
        }
        loop {
            sleep(Duration::from_millis(random.u64(THINKING_MS))).await;
            let (count, fate) = match random.u8(..100) {
                0..50 => break,
                50..65 => (self.run(&via, &RELEASE, &seats).await?, Fate::Released),
                65..80 => (self.count(&via, "held").await?, Fate::Abandoned),
                _ => {
                    let asked = Instant::now();
                    if self.run::<String>(&via, &EXTEND, &seats).await? == "lapsed" {
                        return Ok(gone(held_since));
                    }
                    held_since = asked;
                    continue;
                }
            };
            return Ok(match count {
                // A release that is sent again finds nothing to free.
                0 if fate == Fate::Abandoned => gone(held_since),
                _ if count.is_multiple_of(seats.len()) => fate,
                _ => Fate::Partial,
            });
        }
        let keys = [&[self.order_key()], &seats[..]].concat();
        if self.run::<String>(&via, &BUY, &keys).await? == "lapsed" {
            return Ok(gone(held_since));
        }
        let is_seen = self.count(&via, "sold").await? == seats.len();
        Ok(if is_seen { Fate::Bought } else { Fate::OrderUnseen })
    }

    /// What the seats' keys hold, all at one instant.
    pub async fn look(&self, via: &FrontEnd) -> anyhow::Result<Vec<Option<String>>> {
        self.ask(via, [&["MGET".into()], &self.seat_keys()[..]].concat(), "").await
    }

    /// The seats that its order lists, if it has bought.
    pub async fn order(&self, via: &FrontEnd) -> anyhow::Result<Option<Vec<String>>> {
        let words = vec!["HGET".into(), self.order_key(), "seats".into()];
        let seats: Option<String> = self.ask(via, words, "").await?;
        Ok(seats.map(|json| serde_json::from_str(&json)).transpose()?)
    }

    /// The buyer of each entry in its event's stream of sales.
    pub async fn streamed_sales(&self, via: &FrontEnd) -> anyhow::Result<Vec<String>> {
        let (key, mut start) = (format!("{{e{}}}:sales", self.event), "-".to_string());
        let mut buyers = Vec::new();
        loop {
            let words = ["XRANGE", &key, &start, "+", "COUNT", "1000"].map(String::from);
            let page: Vec<Vec<(String, Vec<String>)>> = self.ask(via, words.into(), "").await?;
            let Some((last, _)) = page.iter().flatten().last() else { return Ok(buyers) };
            start = format!("({last}");
            buyers.extend(page.into_iter().flatten().map(|(_, mut fields)| fields.swap_remove(1)));
        }
    }

    async fn count(&self, via: &FrontEnd, state: &str) -> anyhow::Result<usize> {
        let own = format!("{state}:{}", self.buyer);
        Ok(self.look(via).await?.iter().flatten().filter(|value| **value == own).count())
    }

    async fn run<T: FromRedisValue>(
        &self,
        via: &FrontEnd,
        script: &Script,
        keys: &[String],
    ) -> anyhow::Result<T> {
        let (source, digest) = &**script;
        let start = ["EVALSHA".into(), digest.clone(), keys.len().to_string()];
        let arguments = [self.buyer.to_string(), HOLD.as_millis().to_string()];
        self.ask(via, [&start, keys, &arguments].concat(), source).await
    }

    /// Asks until it is answered. Like a stock client, it sends a script's `source` only when told to.
    async fn ask<T: FromRedisValue>(
        &self,
        via: &FrontEnd,
        words: Vec<String>,
        source: &str,
    ) -> anyhow::Result<T> {
        let (began, tag) = (Instant::now(), format!("e{}", self.event));
        let mut words = Vec::from_iter(words.iter().map(String::as_str));
        loop {
            match via.route_by(&tag, |host| via.call(host, &words)).await.1 {
                Ok(reply) => return Ok(reply),
                Err(Failure::Error(code)) if code == "NOSCRIPT" && words[0] == "EVALSHA" => {
                    words[..2].copy_from_slice(&["EVAL", source]);
                }
                Err(_) if began.elapsed() < GIVE_UP_AFTER => sleep(RETRY_AFTER).await,
                Err(failure) => bail!("never answered: {words:?}: {failure:?}"),
            }
        }
    }
}
