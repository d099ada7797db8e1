//! Asking any server of the fleet where it stands in a group.

use viewsync_proto::{Name, Standing};

use crate::channel::Channel;
use crate::state::Hold;

const CHANNEL: &str = "viewsync: standings";

pub(super) struct Standings(Channel);

impl Standings {
    pub fn new(hold: Hold, me: Name) -> Standings {
        Standings(Channel::new(hold, me, CHANNEL))
    }

    pub async fn ask(&self, server: &Name, group: &Name) -> Option<Standing> {
        let reply = self.0.ask(server, group.to_string()).await.ok()?;
        serde_json::from_slice(&reply).ok().filter(|it: &Standing| it.is_sound_for(server))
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
