//! Requests to one member of a group, and calls to all the members of a view.
//!
//! Each member reads a [`Channel`] that bears its own name, so no later member of the same server answers for it.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::sync::watch;
use tokio::time::sleep;
use viewsync_proto::{Member, View};

use crate::channel::{Channel, Inbox, Patience, Request};
use crate::error::AskError;
use crate::group::{Group, Seen};

/// A request that certainly did not arrive is made again after this long, and then ever less often.
const FIRST_RETRY: Duration = Duration::from_millis(2);
const LONGEST_RETRY: Duration = Duration::from_millis(200);

/// Why a member has not replied.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// This application has been given a view without that member, which may have seen the request before it went.
    #[error("the member has gone")]
    Gone,
    /// The time ran out, and no view without that member has come. It may have seen the request, or may yet.
    #[error("the member has not replied in time")]
    NoReply,
    /// The request is larger than [`MAX_MESSAGE_BYTES`](crate::MAX_MESSAGE_BYTES), and was not sent.
    #[error("the request is too large")]
    TooLarge,
}

/// What other members [ask](Group::ask) of this one. It holds 32 MiB, and further requests wait at their askers.
#[derive(Debug)]
pub struct Requests {
    group: Group,
    seen: watch::Receiver<Seen>,
    open: Option<(Member, Inbox)>,
}

impl Group {
    /// The last view that the application was given, unless it has been excluded since.
    pub fn view(&self) -> Option<Arc<View>> {
        let seen = self.0.seen.borrow();
        seen.me.as_ref().and(seen.view.clone())
    }

    /// The requests to this server's member, and to each later one. It takes the place of any other of this group.
    pub fn requests(&self) -> Requests {
        let mut seen = self.0.seen.subscribe();
        seen.mark_changed();
        Requests { group: self.clone(), seen, open: None }
    }

    /// Sends a request to a member of a view that the application has been given, which may be itself. Waits until
    /// that replies or has gone, for no longer than `within`.
    ///
    /// The member sees the request at most once, and in no particular order with respect to the group's messages.
    /// Go on reading [`Events`](crate::Events) and [`Requests`] meanwhile, in another task or the same `select!`.
    pub async fn ask(
        &self,
        member: &Member,
        request: impl Into<Bytes>,
        within: Duration,
    ) -> Result<Bytes, CallError> {
        let (mut seen, channel) = (self.0.seen.subscribe(), self.channel_of(member));
        let has_gone = |it: &Seen| it.view.as_ref().is_some_and(|it| !it.members.contains(member));
        tokio::select! {
            biased;
            Ok(_) = seen.wait_for(has_gone) => Err(CallError::Gone),
            reply = insist(&channel, member, request.into()) => reply,
            () = sleep(within) => Err(CallError::NoReply),
        }
    }

    /// [Asks](Group::ask) every member of a view at once, this one included. The results are in order of rank.
    ///
    /// ```no_run
    /// # async fn example(group: viewsync::Group, view: &viewsync::View) {
    /// let mut requests = group.requests();
    /// tokio::spawn(async move {
    ///     while let Some(request) = requests.next().await {
    ///         request.reply("17 open baskets");
    ///     }
    /// });
    /// for (member, reply) in group.call_all(view, "load?", std::time::Duration::from_secs(5)).await {
    ///     println!("{member}: {reply:?}");
    /// }
    /// # }
    /// ```
    pub async fn call_all(
        &self,
        view: &View,
        request: impl Into<Bytes>,
        within: Duration,
    ) -> Vec<(Member, Result<Bytes, CallError>)> {
        let request = request.into();
        let replies = join_all(view.members.iter().map(|it| self.ask(it, request.clone(), within)));
        let replies = replies.await;
        view.members.iter().cloned().zip(replies).collect()
    }

    fn channel_of(&self, member: &Member) -> Channel {
        let name = format!("viewsync/calls/{}/{member}", self.name());
        Channel::new(self.0.server.clone(), self.0.server_name.clone(), &name)
    }
}

async fn insist(channel: &Channel, member: &Member, request: Bytes) -> Result<Bytes, CallError> {
    let mut rest = FIRST_RETRY;
    loop {
        match channel.ask_with(&member.server, request.clone(), Patience::WhileConnected).await {
            Ok(reply) => return Ok(reply),
            Err(AskError::TooLarge) => return Err(CallError::TooLarge),
            Err(AskError::NotDelivered) => sleep(rest).await,
            // It may have been seen, so only a view can say more.
            Err(AskError::NoReply) => pending().await,
        }
        rest = LONGEST_RETRY.min(2 * rest);
    }
}

impl Requests {
    /// The next request, or `None` once the group has been left. It is safe to cancel.
    ///
    /// Requests come only while the application is in a view, though that may be in a minority.
    pub async fn next(&mut self) -> Option<Request> {
        loop {
            let Requests { group, seen, open } = self;
            let arrival = async { open.as_mut()?.1.next().await };
            tokio::select! {
                biased;
                () = group.0.signals.left.clone() => return None,
                _ = seen.changed() => {}
                Some(request) = arrival => return Some(request),
            }
            let me = seen.borrow().me.clone();
            if open.as_ref().map(|(member, _)| member) != me.as_ref() {
                *open = me.map(|me| (me.clone(), group.channel_of(&me).listen()));
            }
        }
    }
}
