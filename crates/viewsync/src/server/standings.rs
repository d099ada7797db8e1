//! Asking any server of the fleet where it stands in a group.

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use viewsync_proto::{Name, Standing};

use crate::channel::Channel;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: standings";
const MOST_AT_ONCE: usize = 16;

pub(super) struct Standings(Channel);

impl Standings {
    pub fn new(hold: Hold, me: Name) -> Standings {
        Standings(Channel::new(hold, me, CHANNEL))
    }

    pub async fn ask(&self, server: &Name, group: &Name) -> Option<Standing> {
        let reply = self.0.ask(server, group.to_string()).await.ok()?;
        serde_json::from_slice(&reply).ok().filter(|it: &Standing| it.is_sound_for(server))
    }

    /// Of those that answer.
    pub async fn of_each(&self, servers: &[Name], group: &Name) -> Vec<Standing> {
        let questions = Vec::from_iter(servers.iter().map(|it| self.ask(it, group)));
        let replies: Vec<_> =
            stream::iter(questions).buffer_unordered(MOST_AT_ONCE).collect().await;
        replies.into_iter().flatten().collect()
    }

    /// Of this roster, and of the other servers that their notes name. The roster may be out of date.
    pub async fn of_group(&self, roster: &[Name], group: &Name) -> Vec<Standing> {
        let mut standings = self.of_each(roster, group).await;
        let notes = standings.iter().flat_map(Standing::notes);
        let named = BTreeSet::from_iter(notes.flat_map(|it| it.configuration.roster.clone()));
        let others = Vec::from_iter(named.into_iter().filter(|it| !roster.contains(it)));
        standings.extend(self.of_each(&others, group).await);
        standings
    }
}

pub(super) fn answer(hold: Hold, me: Name) -> impl Future<Output = ()> {
    let mut questions = Channel::new(hold.clone(), me, CHANNEL).listen();
    async move {
        while let Some(question) = questions.next().await {
            let group = str::from_utf8(&question.payload).ok().and_then(|it| it.parse().ok());
            if let Some(it) = group.and_then(|it| Some(hold.lock()?.node.standing(hold.now(), &it)))
            {
                question.reply(serde_json::to_vec(&it).expect("a standing is plain data"));
            }
        }
    }
}
