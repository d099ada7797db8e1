//! A replicated counter. In three terminals: cargo run --example counter -- a (then b, then c).
//! Kill one and start it again: it fetches the count, and the others never stop.
use std::time::Duration;

use viewsync::{Event, Fleet, Server};

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let fleet = Fleet::builder("example")
        .auto_init(true) // Only for a demonstration: a real fleet waits for `viewsync init`.
        .server("a", "127.0.0.1:7001")
        .server("b", "127.0.0.1:7002")
        .server("c", "127.0.0.1:7003")
        .group("counter", ["a", "b", "c"])
        .build()?;
    let server = Server::start(fleet, &std::env::args().nth(1).unwrap_or_default()).await?;
    let (group, mut events) = server.join("counter")?;

    tokio::spawn(async move {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            match group.send(&1u64.to_le_bytes()).await {
                Ok(receipt) => {
                    // First a majority holds it, and then every member has applied it.
                    let committed = receipt.committed().await.is_ok();
                    println!("adding one: committed {committed}, then {:?}", receipt.await);
                }
                Err(refused) => println!("not adding one: {refused}"),
            }
        }
    });

    let mut count = 0u64;
    while let Some(event) = events.next().await {
        match event {
            Event::View { view, .. } => println!("members {:?}, count {count}", view.members),
            Event::Message { payload, .. } | Event::Replay { payload, .. } => {
                count += payload.try_into().map_or(0, u64::from_le_bytes);
            }
            Event::SnapshotWanted(writer) => writer.send(vec![count.to_le_bytes().to_vec().into()]),
            Event::Reset => count = 0,
            Event::SnapshotPart(part) => count = u64::from_le_bytes(part.try_into()?),
            Event::SnapshotEnd | Event::Minority | Event::Primary | Event::Excluded => {}
        }
    }
    Ok(())
}
