//! Sells each seat once. In three terminals: cargo run --example seats -- a (then b, then c).
//! All three race for the same seats. Kill or pause any one: no seat is ever sold twice.
use std::{collections::HashMap, time::Duration};

use viewsync::owners::{Owners, Update};
use viewsync::{Bytes, Fleet, Origin, Server};

/// A claim and a sale are both "SEAT BUYER".
fn seat_of(sale: &[u8]) -> &[u8] {
    sale.split(|byte| *byte == b' ').next().unwrap_or_default()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let fleet = Fleet::builder("example")
        .auto_init(true) // Only for a demonstration: a real fleet waits for `viewsync init`.
        .server("a", "127.0.0.1:7001")
        .server("b", "127.0.0.1:7002")
        .server("c", "127.0.0.1:7003")
        .group("seats", ["a", "b", "c"])
        .build()?;
    let server = Server::start(fleet, &std::env::args().nth(1).unwrap_or_default()).await?;
    let (mut owners, (channel, mut claims)) =
        (Owners::join(&server, "seats")?, server.channel("claims"));
    let (mut sold, mut ticks) =
        (HashMap::<Vec<u8>, Bytes>::new(), tokio::time::interval(Duration::from_millis(300)));
    loop {
        tokio::select! {
            // As a buyer: take the claim to the seat's owner. If there is no answer, it is safe to ask again.
            _ = ticks.tick() => if let Some(assignment) = owners.assignment() {
                let claim = format!("{} {}", sold.len(), server.name());
                let owner = assignment.owner(assignment.term_of(seat_of(claim.as_bytes()))).server.clone();
                let channel = channel.clone();
                tokio::spawn(async move { println!("{claim}? {:?}", channel.ask(&owner, claim.clone()).await) });
            },
            // As an owner: decide, and answer only once that is settled, even if nothing has changed.
            Some(claim) = claims.next() => {
                let seat = seat_of(&claim.payload);
                let Some(term) = owners.assignment().map(|it| it.term_of(seat)) else { continue };
                let unapplied = owners.unapplied(term).find(|sale| seat_of(sale) == seat);
                let earlier = unapplied.or(sold.get(seat)).cloned();
                let change = if earlier.is_some() { Bytes::new() } else { claim.payload.clone() };
                let Ok(decision) = owners.decide(term, change) else { continue };
                let sale = earlier.unwrap_or(claim.payload.clone());
                tokio::spawn(async move { decision.await.map(|()| claim.reply(sale)) });
            }
            // As a member: this is the only place where the state changes.
            Some(update) = owners.next() => match update {
                Update::Apply(sale) | Update::SnapshotPart(sale) => drop(sold.insert(seat_of(&sale).into(), sale)),
                Update::View(view) => anyhow::ensure!(view.origin != Origin::MayHaveLost, "sales may be lost"),
                Update::Reset => sold.clear(),
                Update::SnapshotWanted(writer) => writer.send(Vec::from_iter(sold.values().cloned())),
                _ => {}
            },
        }
    }
}
