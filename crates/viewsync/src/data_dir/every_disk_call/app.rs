//! An application whose state is the number of messages that it has been given.

use std::sync::Arc;

use tokio::sync::watch;

use crate::{Event, Events, Group, Server, View};

#[derive(Debug, Clone, Default)]
pub struct State {
    pub count: u64,
    pub view: Option<Arc<View>>,
}

pub struct App {
    pub group: Group,
    state: watch::Receiver<State>,
}

impl App {
    pub fn join(server: &Server, group: &str) -> App {
        let (group, events) = server.join(group).unwrap();
        let (writer, state) = watch::channel(State::default());
        tokio::spawn(run(events, writer));
        App { group, state }
    }

    pub fn state(&self) -> State {
        self.state.borrow().clone()
    }

    pub fn has_ended(&self) -> bool {
        self.state.has_changed().is_err()
    }
}

async fn run(mut events: Events, state: watch::Sender<State>) {
    while let Some(event) = events.next().await {
        state.send_modify(|state| match event {
            Event::View { view, .. } => state.view = Some(view.clone()),
            Event::Message { .. } | Event::Replay { .. } => state.count += 1,
            Event::Excluded => state.view = None,
            Event::Reset => state.count = 0,
            Event::SnapshotWanted(writer) => {
                writer.send(vec![state.count.to_le_bytes().to_vec().into()])
            }
            Event::SnapshotPart(part) => state.count = u64::from_le_bytes(part.try_into().unwrap()),
            Event::SnapshotEnd | Event::Minority | Event::Primary => {}
        });
    }
}
