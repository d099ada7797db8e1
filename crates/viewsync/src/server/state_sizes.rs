//! Lets a server whose own log has filled its disk rejoin, once the group's state has shrunk enough.

use std::time::Duration;

use viewsync_proto::{Name, Phase};

use crate::channel::Channel;
use crate::data_dir::DataDir;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: state sizes";
const ASK_EVERY: Duration = Duration::from_secs(2);

pub(super) struct StateSizes {
    hold: Hold,
    dir: DataDir,
    channel: Channel,
}

impl StateSizes {
    pub fn new(hold: Hold, me: Name, dir: DataDir) -> StateSizes {
        StateSizes { channel: Channel::new(hold.clone(), me, CHANNEL), hold, dir }
    }

    /// Runs until the server stops.
    pub async fn run(self) {
        tokio::select! {
            () = self.answer() => {}
            _ = self.keep_asking() => {}
        }
    }

    fn is_in(&self, group: &Name, phase: Phase) -> bool {
        let Some(mut state) = self.hold.lock() else { return false };
        let id = state.find_even_if_leaving(group);
        id.and_then(|id| state.node.status_of(self.hold.now(), id))
            .is_some_and(|it| it.phase == phase)
    }

    async fn answer(&self) {
        let mut questions = self.channel.listen();
        while let Some(question) = questions.next().await {
            let group = str::from_utf8(&question.payload).ok().and_then(|it| it.parse().ok());
            let group = group.filter(|it| self.is_in(it, Phase::Primary));
            if let Some(bytes) = group.and_then(|it| self.dir.stores.state_bytes(&it)) {
                question.reply(bytes.to_le_bytes().to_vec());
            }
        }
    }

    async fn keep_asking(&self) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            for group in self.dir.stores.short_of_room() {
                if self.is_in(&group, Phase::Seeking) {
                    self.dir.stores.expect_state(&group, self.ask(&group).await);
                }
            }
        }
    }

    async fn ask(&self, group: &Name) -> Option<u64> {
        let configuration = self.hold.lock()?.notes.get(group)?.legible()?.configuration.clone();
        for server in &configuration.roster {
            if let Ok(reply) = self.channel.ask(server, group.to_string()).await {
                return reply.first_chunk().copied().map(u64::from_le_bytes);
            }
        }
        None
    }
}
