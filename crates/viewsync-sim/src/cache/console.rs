//! A connection that says whatever it is told to, in inline commands, and keeps what it hears as text.

use viewsync_proto::Time;
use viewsync_resp::{Flow, Handshake};
use viewsync_router::{ClientId, Router};

pub struct Console {
    pub client: ClientId,
    unsent: String,
    pub heard: String,
    pub is_closed: bool,
}

impl Console {
    pub fn open(router: &mut Router, now: Time, connection: u64) -> Console {
        let client = router.open(now, Handshake::unguarded(connection, Router::commands()));
        Console { client, unsent: String::new(), heard: String::new(), is_closed: false }
    }

    pub fn say(&mut self, lines: &str) {
        self.unsent.extend([lines, "\n"]);
    }

    /// Returns whether it has given the router anything.
    pub fn tend(&mut self, router: &mut Router, now: Time) -> bool {
        while let Some(output) = router.poll_output(self.client) {
            router.handle_written(self.client, output.len());
            self.heard += str::from_utf8(&output).expect("only text is written");
        }
        let flow = router.flow(self.client);
        self.is_closed = matches!(flow, Flow::Finish | Flow::Abort);
        if flow == Flow::Measure {
            router.handle_unread(self.client, self.unsent.len(), false);
            return true;
        }
        let may_say = flow == Flow::Read && !self.unsent.is_empty();
        if may_say {
            let rest = self.unsent.split_off(self.unsent.len().min(router.read_bytes(self.client)));
            let input = std::mem::replace(&mut self.unsent, rest);
            router.handle_input(now, self.client, input.as_bytes(), !self.unsent.is_empty());
        }
        may_say
    }
}
