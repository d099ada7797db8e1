//! An application whose state is every message that it has been given.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinHandle;
use viewsync::{Bytes, Event, Events, Group, Outcome, Receipt, Server, SnapshotWriter, View};

use super::soon;

pub struct Replica {
    pub group: Group,
    story: watch::Receiver<Story>,
    controls: watch::Sender<Controls>,
    task: JoinHandle<()>,
}

#[derive(Default)]
struct Controls {
    paused: bool,
    withholding_snapshots: bool,
}

#[derive(Default, Clone)]
pub struct Story {
    /// Each server's messages, in order.
    pub messages: BTreeMap<String, Vec<Bytes>>,
    pub view: Option<Arc<View>>,
    /// The kinds of event so far, with runs of one kind written once. Every view is written.
    pub events: Vec<&'static str>,
    /// Messages replayed since the last reset.
    pub replayed: usize,
    snapshot: Vec<u8>,
}

/// A message of this size that begins with this number.
pub fn numbered(number: u64, bytes: usize) -> Vec<u8> {
    let mut message = number.to_le_bytes().to_vec();
    message.resize(bytes, number as u8);
    message
}

impl Replica {
    pub fn join(server: &Server, group: &str) -> Replica {
        let (group, events) = server.join(group).unwrap();
        let (writer, story) = watch::channel(Story::default());
        let controls = watch::Sender::default();
        let task = tokio::spawn(run(events, writer, controls.subscribe()));
        Replica { group, story, controls, task }
    }

    pub fn story(&self) -> Story {
        self.story.borrow().clone()
    }

    #[track_caller]
    pub fn until<F>(&self, holds: F) -> impl Future<Output = Story> + use<F>
    where
        F: FnMut(&Story) -> bool,
    {
        let mut story = self.story.clone();
        soon(async move { story.wait_for(holds).await.expect("the events ended").clone() })
    }

    /// Waits for a view of just these servers, which are given in order of name.
    #[track_caller]
    pub fn view_of(&self, servers: &[&str]) -> impl Future<Output = Arc<View>> {
        let story = self.until(move |story| story.servers() == servers);
        async { story.await.view.unwrap() }
    }

    /// Sends the messages with these numbers, and waits until all are stable.
    pub async fn send_stable(&self, numbers: std::ops::Range<u64>, bytes: usize) {
        let mut receipts: Vec<Receipt> = Vec::new();
        for number in numbers {
            receipts.push(soon(self.group.send(&numbered(number, bytes))).await.unwrap());
        }
        for receipt in receipts {
            assert_eq!(soon(receipt).await, Outcome::Stable);
        }
    }

    /// A paused replica neither applies nor acknowledges any further event.
    pub fn set_paused(&self, paused: bool) {
        self.controls.send_modify(|controls| controls.paused = paused);
    }

    pub fn withhold_snapshots(&self, withhold: bool) {
        self.controls.send_modify(|controls| controls.withholding_snapshots = withhold);
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Story {
    /// The servers in the current view, in order of name.
    pub fn servers(&self) -> Vec<&str> {
        let members = self.view.iter().flat_map(|view| &view.members);
        let mut servers: Vec<&str> = members.map(|member| &*member.server).collect();
        servers.sort();
        servers
    }

    /// The numbers of one server's [`numbered`] messages, each checked for damage.
    pub fn numbers_from(&self, server: &str) -> Vec<u64> {
        let number_of = |message: &Bytes| {
            let number = u64::from_le_bytes(*message.first_chunk().unwrap());
            assert!(*message == numbered(number, message.len()), "message {number} is damaged");
            number
        };
        self.messages.get(server).into_iter().flatten().map(number_of).collect()
    }

    #[track_caller]
    pub fn assert_has(&self, server: &str, count: u64) {
        let numbers = self.numbers_from(server);
        assert!(numbers.iter().copied().eq(0..count), "{} of {count} from {server}", numbers.len());
    }

    pub fn saw(&self, kind: &str) -> bool {
        self.events.contains(&kind)
    }

    fn apply(&mut self, event: Event<'_>, controls: &watch::Receiver<Controls>) -> &'static str {
        match event {
            Event::View { view, .. } => {
                self.view = Some(view.clone());
                "view"
            }
            Event::Message { from, payload } => {
                self.record(&from.server, payload);
                "message"
            }
            Event::Replay { from, payload } => {
                self.record(&from.server, payload);
                self.replayed += 1;
                "replay"
            }
            Event::Minority => "minority",
            Event::Primary => "primary",
            Event::Excluded => {
                self.view = None;
                "excluded"
            }
            Event::SnapshotWanted(writer) => {
                tokio::spawn(donate(
                    writer,
                    postcard::to_stdvec(&self.messages).unwrap(),
                    controls.clone(),
                ));
                "snapshot wanted"
            }
            Event::Reset => {
                (self.messages, self.replayed, self.snapshot) = Default::default();
                "reset"
            }
            Event::SnapshotPart(part) => {
                self.snapshot.extend_from_slice(part);
                "part"
            }
            Event::SnapshotEnd => {
                self.messages = postcard::from_bytes(&std::mem::take(&mut self.snapshot)).unwrap();
                "end"
            }
        }
    }

    fn record(&mut self, server: &str, payload: &[u8]) {
        self.messages.entry(server.to_owned()).or_default().push(Bytes::copy_from_slice(payload));
    }
}

async fn run(
    mut events: Events,
    story: watch::Sender<Story>,
    mut controls: watch::Receiver<Controls>,
) {
    while let Some(event) = events.next().await {
        let _ = controls.wait_for(|controls| !controls.paused).await;
        story.send_modify(|story| {
            let kind = story.apply(event, &controls);
            if kind == "view" || story.events.last() != Some(&kind) {
                story.events.push(kind);
            }
        });
    }
    story.send_modify(|story| story.events.push("ended"));
}

async fn donate(
    mut writer: SnapshotWriter,
    state: Vec<u8>,
    mut controls: watch::Receiver<Controls>,
) {
    let _ = controls.wait_for(|controls| !controls.withholding_snapshots).await;
    for part in state.chunks(100_000) {
        if writer.write(part.to_vec()).await.is_err() {
            return;
        }
    }
    writer.finish();
}
