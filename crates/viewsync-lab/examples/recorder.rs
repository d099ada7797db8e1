//! The Rust member of tests/java-client.sh, and the twin of its Recorder.java:
//! `recorder FLEET SERVER RECORD`. It stops sending once it has a line of input.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use viewsync::{Event, Fleet, Member, Outcome, Refusal, SendError, Server};

const BALLAST_BYTES: usize = 600_000;

/// For each server, how many of its messages the state has, and the sum of their checksums.
type Tally = BTreeMap<String, [u64; 2]>;

#[derive(Clone)]
struct Record(Arc<File>);

impl Record {
    fn write(&self, event: &str, mut line: Value) {
        let now = clock_gettime(ClockId::Monotonic);
        line["t"] = (now.tv_sec * 1_000_000 + now.tv_nsec / 1000).into();
        line["ev"] = event.into();
        (&*self.0).write_all(format!("{line}\n").as_bytes()).expect("the record has room");
    }

    fn answer(&self, me: &str, seq: u64, outcome: Outcome) {
        let (event, detail) = match outcome {
            Outcome::Stable => ("stable", ""),
            Outcome::Refused(Refusal::Minority) => ("refused", "minority"),
            Outcome::Refused(_) => ("refused", "not-member"),
            Outcome::InDoubt => ("in_doubt", ""),
        };
        self.write(event, json!({"me": me, "seq": seq, "detail": detail}));
    }

    fn apply(&self, event: &str, tally: &mut Tally, from: &Member, payload: &[u8]) -> Result<()> {
        let (from, sum) = (from.to_string(), checksum(payload));
        let server = from.split_once('/').context("a member has a server")?.0;
        let entry = tally.entry(server.into()).or_default();
        *entry = [entry[0] + 1, entry[1] + u64::from(sum)];
        let seq = u64::from_be_bytes(payload[..8].try_into()?);
        self.write(event, json!({"from": from, "seq": seq, "sum": sum}));
        Ok(())
    }
}

fn checksum(payload: &[u8]) -> u32 {
    payload.iter().fold(0, |sum: u32, &next| sum.wrapping_mul(31).wrapping_add(next.into()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [fleet, name, record] = &arguments[..] else { anyhow::bail!("give FLEET SERVER RECORD") };
    let record = Record(File::options().append(true).create(true).open(record)?.into());
    let server = Server::start(Fleet::load(fleet)?, name).await?;
    let (group, mut events) = server.join("g")?;
    let input = std::thread::spawn(|| std::io::stdin().lines().next());
    let mut ticks = tokio::time::interval(Duration::from_millis(10));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut tally, mut arriving, mut sender) = (Tally::new(), Vec::new(), None::<(String, u64)>);
    loop {
        let event = tokio::select! {
            event = events.next() => event.context("it has left")?,
            _ = ticks.tick() => {
                if input.is_finished() {
                    record.write("end", json!({}));
                } else if let Some((me, seq)) = &mut sender {
                    *seq += 1;
                    let (record, me, seq) = (record.clone(), me.clone(), *seq);
                    let payload = [seq.to_be_bytes(), fastrand::u64(..).to_be_bytes()].concat();
                    record.write("send", json!({"sum": checksum(&payload), "tied": null, "commit": false}));
                    match group.try_send(&payload) {
                        Ok(sent) => drop(tokio::spawn(async move { record.answer(&me, seq, sent.await) })),
                        Err(SendError::Refused(why)) => record.answer(&me, seq, Outcome::Refused(why)),
                        Err(error) => return Err(error.into()),
                    }
                }
                continue;
            }
        };
        match event {
            Event::View { view, me } => {
                let (id, me) = (view.id.to_string(), me.to_string());
                let (epoch, number) = id.split_once('#').context("a view has a number")?;
                let members: Vec<String> = view.members.iter().map(Member::to_string).collect();
                let mut line = json!({"epoch": epoch, "view": number.parse::<u64>()?, "me": me});
                (line["members"], line["tally"]) = (json!(members), json!(tally));
                line["origin"] = json!(view.origin);
                record.write("view", line);
                sender.get_or_insert((me, 0));
            }
            Event::Message { from, payload } => {
                record.apply("deliver", &mut tally, from, payload)?
            }
            Event::Replay { from, payload } => record.apply("replay", &mut tally, from, payload)?,
            Event::Minority => record.write("minority", json!({})),
            Event::Primary => record.write("primary", json!({})),
            Event::Excluded => {
                sender = None;
                record.write("excluded", json!({}));
            }
            Event::SnapshotWanted(writer) => {
                let state = [vec![b' '; BALLAST_BYTES], serde_json::to_vec(&tally)?].concat();
                writer.send(state.chunks(100_000).map(|part| part.to_vec().into()).collect());
            }
            Event::Reset => (tally, arriving) = Default::default(),
            Event::SnapshotPart(part) => arriving.extend(part),
            Event::SnapshotEnd => {
                let is_whole = arriving.iter().position(|&it| it == b'{') == Some(BALLAST_BYTES);
                record.write("snapshot", json!({"whole": is_whole}));
                tally = serde_json::from_slice(&arriving)?;
            }
        }
    }
}
