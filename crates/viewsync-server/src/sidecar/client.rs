//! One connection to the sidecar, and what each of its commands does.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use viewsync::{Name, Phase, Refusal, SendError};
use viewsync_ops::managed::GroupAdmin;
use viewsync_resp::{Account, Command, CommandSpec, Reply, Reserve, Session, Value};

use super::channel::{Channels, Cursor};
use super::request::{self, Batch, Call, Message, Request};
use super::slot::{MemberSlots, Membership};
use super::stream::{Stream, not_joined};
use super::waiting::Queue;
use super::{admin, calls, replies, snapshots};

/// A client that has just restarted may join before its old connection is seen to have closed.
const SLOT_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Client {
    slots: Arc<MemberSlots>,
    channels: Arc<Channels>,
    admin: admin::Admin,
    account: Arc<Account>,
    streams: HashMap<Name, Stream>,
    cursors: HashMap<Name, Cursor>,
    /// The groups in which it has read `left`, until a `JOIN` tells it that one has become a channel.
    /// Before that it would apply the channel's events to the group's state.
    left: HashSet<Name>,
    has_given_a_snapshot: bool,
}

impl Session for Client {
    const COMMANDS: &[CommandSpec] = request::COMMANDS;
    // A payload counts in its group's queue while it waits, and in its group's budget once sent. So a
    // stuck group takes nothing from the others.
    const KEEPS_ARGUMENTS: bool = false;

    fn account(&self) -> Option<Arc<Account>> {
        Some(self.account.clone())
    }

    fn reserve(&self) -> Option<Reserve> {
        self.streams.values().next().map(Stream::reserve)
    }

    fn is_urgent(&self) -> bool {
        !self.streams.is_empty() || self.has_given_a_snapshot
    }

    async fn call(&mut self, command: Command) -> Reply {
        match command.name {
            "info" => self.info().into(),
            "groups" => self.groups().into(),
            "create" | "remove" => admin::call(&self.admin, command).unwrap_or_else(Reply::Now),
            _ => self.call_on_group(command).await.unwrap_or_else(Reply::Now),
        }
    }
}

impl Client {
    pub fn new(
        slots: Arc<MemberSlots>,
        channels: Arc<Channels>,
        admin: GroupAdmin,
        account: Arc<Account>,
    ) -> Client {
        let (streams, cursors, left, has_given_a_snapshot) = Default::default();
        let admin = admin::Admin::new(admin);
        Client { slots, channels, admin, account, streams, cursors, left, has_given_a_snapshot }
    }

    async fn call_on_group(&mut self, command: Command) -> Result<Reply, Value> {
        let (group, request) = request::parse(command)?;
        if self.streams.get(&group).is_some_and(Stream::is_finished) {
            self.streams.remove(&group);
            self.left.insert(group.clone());
        }
        match request {
            Request::Next(batch) => return self.next(group, batch),
            Request::Read(batch) => return Ok(self.stream(&group)?.read(batch)),
            Request::Send { message, resolve } => return self.send(&group, message, resolve).await,
            Request::Submit(message) => {
                let ticket = self.stream(&group)?.submit(message).map_err(replies::not_sent)?;
                return Ok(replies::number(ticket).into());
            }
            Request::Barrier(view) => {
                let barrier = self.membership(&group)?.group.barrier(view);
                let answer = async { barrier.await.map_or_else(replies::refused, |()| Value::OK) };
                return Ok(Reply::later(answer));
            }
            Request::Report(state) => self.membership(&group)?.group.report(state),
            Request::Call(call) => return self.call_members(group, call).await.map(Reply::Now),
            Request::Reply(id, payload) => self
                .slots
                .membership(&group)
                .ok_or_else(calls::cancelled)?
                .requests
                .reply(id, payload)?,
            Request::Join { quick_return, with_order } => {
                self.join(group, quick_return, with_order).await?
            }
            Request::Leave => self.stream(&group)?.leave(),
            Request::Ack(position) => self.stream(&group)?.acknowledge(position)?,
            Request::Snapshot(id, step) => {
                let membership = self.slots.membership(&group).ok_or_else(snapshots::cancelled)?;
                let (bytes, step) = (step.bytes(), membership.snapshots.step(id, step));
                let done = self.slots.waiting.hold(Queue::Snapshots(group), bytes, step).await;
                done.ok_or_else(snapshots::cancelled)??;
                self.has_given_a_snapshot = true;
            }
        }
        Ok(Value::OK.into())
    }

    async fn join(
        &mut self,
        group: Name,
        quick_return: bool,
        with_order: bool,
    ) -> Result<(), Value> {
        if self.channels.contains(&group) {
            self.left.remove(&group);
        }
        self.check_joinable(&group)?;
        if self.streams.get(&group).is_some_and(|stream| !stream.is_leaving()) {
            return Err(Value::error("BUSY this connection has already joined the group"));
        }
        self.streams.remove(&group);
        let claim = (tokio::time::timeout(SLOT_TIMEOUT, self.slots.claim(&group)).await)
            .or(Err(Value::error("BUSY another connection is this server's member")))?;
        let (membership, events) = (self.slots.join(&claim).await)
            .map_err(|error| Value::error(format!("ERR cannot join: {error}")))?;
        if quick_return {
            membership.group.allow_quick_return();
        }
        let stream =
            Stream::new(self.slots.clone(), membership, events, claim, self.reserve(), with_order);
        self.streams.insert(group, stream);
        Ok(())
    }

    fn next(&mut self, group: Name, batch: Batch) -> Result<Reply, Value> {
        if !self.streams.contains_key(&group) {
            if self.left.contains(&group) {
                let exists = self.slots.exists(&group);
                return Err(if exists { not_joined() } else { no_group(&group) });
            }
            if let Some(cursor) = self.cursors.get(&group).filter(|cursor| !cursor.is_spent()) {
                return Ok(cursor.next(batch));
            }
            if let Some(cursor) = self.channels.cursor(&group, self.cursors.get(&group)) {
                return Ok(self.cursors.entry(group).insert_entry(cursor).get().next(batch));
            }
        }
        Ok(self.stream(&group)?.next(batch))
    }

    /// Waits here for room, which keeps the connection's sends in order and pushes back on it.
    async fn send(
        &mut self,
        group: &Name,
        message: Message,
        resolve: bool,
    ) -> Result<Reply, Value> {
        if self.streams.contains_key(group) {
            return Err(Value::error(
                "ERR SEND would wait for this connection to acknowledge its own message: \
                 use SUBMIT, or another connection",
            ));
        }
        let (name, group) = (group, &self.membership(group)?.group);
        let send = async {
            match message.view {
                Some(view) => group.send_in(view, &message.payload).await,
                None => group.send(&message.payload).await,
            }
        };
        let sent = self.slots.waiting.hold(Queue::Sends(name.clone()), message.payload.len(), send);
        let sent =
            sent.await.ok_or(Value::error("FULL too many large sends are waiting: retry"))?;
        // A refusal invites a retry, which is no use once this server is off the roster.
        let receipt = sent.map_err(|error| match error {
            SendError::Refused(Refusal::NotMember) if !self.slots.exists(name) => no_group(name),
            error => replies::not_sent(error),
        })?;
        let at_committed = message.committed;
        Ok(Reply::later(async move {
            match (at_committed, resolve) {
                (false, false) => replies::outcome(receipt.await),
                (false, true) => replies::outcome(receipt.resolved().await),
                (true, false) => replies::commitment(receipt.committed().await),
                (true, true) => replies::commitment(receipt.commit_resolved().await),
            }
        }))
    }

    /// Waits here, so that a connection holds one call's replies at a time.
    async fn call_members(&mut self, group: Name, call: Call) -> Result<Value, Value> {
        if self.streams.contains_key(&group) {
            return Err(Value::error(
                "ERR this connection must go on reading events and requests: use another",
            ));
        }
        self.check_joinable(&group)?;
        let (membership, bytes) = (self.membership(&group)?, call.payload.len());
        let called = calls::make(&membership.group, call);
        let called = self.slots.waiting.hold(Queue::Calls(group), bytes, called).await;
        called.ok_or(Value::error("FULL too many large requests are waiting: retry"))?
    }

    fn stream(&mut self, group: &Name) -> Result<&mut Stream, Value> {
        if !self.streams.contains_key(group) {
            self.check_joinable(group)?;
        }
        self.streams.get_mut(group).ok_or_else(not_joined)
    }

    fn membership(&self, group: &Name) -> Result<Arc<Membership>, Value> {
        self.slots.membership(group).ok_or_else(|| match self.slots.exists(group) {
            true => replies::refused(Refusal::NotMember),
            false => no_group(group),
        })
    }

    fn check_joinable(&self, group: &Name) -> Result<(), Value> {
        if self.channels.contains(group) {
            return Err(Value::error(format!("ERR {group} is a channel: just use SEND and NEXT")));
        }
        if self.slots.exists(group) { Ok(()) } else { Err(no_group(group)) }
    }

    fn groups(&self) -> Value {
        let server = &self.slots.server;
        let joined = server.status().groups;
        let joined = HashMap::<_, _>::from_iter(joined.iter().map(|it| (&it.group, it)));
        Value::array(server.groups().into_iter().map(|group| {
            let status = joined.get(&group);
            let view = status.and_then(|status| status.view.as_ref());
            let needs = status.and_then(|status| status.needs);
            let kind = if self.channels.contains(&group) { "channel" } else { "group" };
            Value::map([
                ("name", Value::bulk(group.to_string())),
                ("kind", Value::bulk(kind)),
                ("phase", Value::bulk(replies::phase(status.map_or(Phase::Left, |it| it.phase)))),
                ("view", view.map_or(Value::Null, |view| Value::bulk(view.id.to_string()))),
                ("members", view.map_or(Value::array([]), replies::members)),
                ("needs", needs.map_or(Value::Null, |need| Value::bulk(viewsync_ops::word(need)))),
            ])
        }))
    }

    fn info(&self) -> Value {
        Value::bulk(format!(
            "# Server\r\nviewsync_version:{}\r\nprocess_id:{}\r\ncluster:{}\r\nserver:{}\r\nloading:0\r\n",
            env!("CARGO_PKG_VERSION"),
            std::process::id(),
            self.slots.server.fleet().cluster(),
            self.slots.server.name(),
        ))
    }
}

fn no_group(group: &Name) -> Value {
    Value::error(format!("NOGROUP no group {group} has this server on its roster"))
}
