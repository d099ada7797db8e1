//! Tells any server of the fleet what this one's wall clock says, and asks theirs for groups that have too few.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use viewsync::{Channel, Name, Server};
use viewsync_router::Layout;

use crate::clock;

/// Enough to leave some that are not on a small roster.
const CANDIDATES: usize = 8;

#[derive(Clone)]
pub struct FleetClocks(Arc<Channel>);

impl FleetClocks {
    /// Answers until the server stops.
    pub fn serve(server: &Server) -> FleetClocks {
        let (channel, mut inbox) = server.channel("cache/clock");
        tokio::spawn(async move {
            while let Some(request) = inbox.next().await {
                request.reply(clock::read().wall_us.to_be_bytes().to_vec());
            }
        });
        FleetClocks(Arc::new(channel))
    }

    pub async fn wall_us(&self, server: &Name) -> Option<i64> {
        self.0.ask(server, Bytes::new()).await.ok()?.try_get_i64().ok()
    }
}

/// The servers that follow this one by name, so that none is asked by the whole fleet.
pub fn candidates(layout: &Layout, me: &Name) -> Vec<Name> {
    let mut names = layout.servers.names();
    names.retain(|it| *it != me);
    let next = names.partition_point(|it| *it < me);
    names.rotate_left(next);
    names.into_iter().take(CANDIDATES).cloned().collect()
}
