//! `WATCH`, `MULTI` and `EXEC`. The connection keeps the commands, and the owner is sent them all as one request.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use viewsync_engine::Command;
use viewsync_replica::{Watch, request};
use viewsync_resp::{Protocol, Value, encode_command, split_command};

use super::backlog::Kind;
use super::dispatch::Span;
use super::{Connection, Context, Halt, Outcome, Words, fail};
use crate::limits::{REQUEST_BYTES, TRANSACTION_COMMANDS};
use crate::net::{GroupId, Net};

const TOO_LARGE: &str = "ERR transaction is larger than 16 MiB";
const WATCH_OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct Transaction {
    queued: Option<Queued>,
    watched: Vec<(Bytes, Watch)>,
    watched_span: Span,
    watched_bytes: usize,
    /// The keys of each `WATCH` that has yet to be answered.
    watching: VecDeque<Vec<Bytes>>,
    /// An `EXEC` may be pipelined behind a `WATCH` that fails, and must not run unguarded.
    has_watch_failed: bool,
}

#[derive(Default)]
struct Queued {
    /// As a client sends them.
    commands: BytesMut,
    count: usize,
    span: Span,
    writes: bool,
    is_doomed: bool,
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    pub fn queued_count(&self) -> Option<usize> {
        Some(self.queued.as_ref()?.count)
    }

    /// With `MULTI` or with `WATCH`.
    pub fn has_begun(&self) -> bool {
        self.is_open() || self.is_watching()
    }

    pub fn is_watching(&self) -> bool {
        self.watched_span != Span::Any
    }

    pub fn watched_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.watched.iter().map(|it| &it.0).chain(self.watching.iter().flatten()).map(|it| &it[..])
    }

    pub fn queued_keys(&self) -> Vec<Vec<u8>> {
        let mut rest = self.queued.as_ref().map_or(&[][..], |it| &it.commands);
        let (mut words, mut keys) = (Vec::new(), Vec::new());
        while split_command(&mut rest, &mut words).is_some() {
            let own = Command::resolve(&words).into_iter().flat_map(|it| it.keys(&words));
            keys.extend(own.map(Vec::from));
        }
        keys
    }

    pub fn is_doomed(&self) -> bool {
        self.queued.as_ref().is_some_and(|it| it.is_doomed)
    }

    pub fn bytes(&self) -> usize {
        self.watched_bytes + self.queued.as_ref().map_or(0, |it| it.commands.len())
    }

    /// This command has been refused, so no transaction may run that it was to be part of, or to guard.
    pub fn doom(&mut self, name: &[u8]) {
        match &mut self.queued {
            Some(queued) => *queued = Queued { is_doomed: true, ..Queued::default() },
            None => {
                self.has_watch_failed |=
                    name.eq_ignore_ascii_case(b"watch") || name.eq_ignore_ascii_case(b"watchfrom")
            }
        }
    }

    /// Pieces have moved since its keys were placed. No `WATCH` may be under way.
    pub fn follow_pieces(&mut self, net: &Net) {
        let follow = |span: &mut Span, keys: Vec<&[u8]>| {
            let homes = keys.into_iter().filter_map(|it| net.groups.place(it));
            let now = homes.map(|it| Span::One(it.group)).reduce(Span::and);
            *span = now.filter(|_| *span != Span::Several).unwrap_or(*span);
        };
        follow(&mut self.watched_span, self.watched.iter().map(|it| &it.0[..]).collect());
        let keys = self.queued_keys();
        let Some(Queued { span, .. }) = &mut self.queued else { return };
        follow(span, keys.iter().map(Vec::as_slice).collect());
    }

    /// Returns the reply for the client.
    pub fn handle_watch_reply<'a>(&mut self, reply: &'a [u8]) -> &'a [u8] {
        let keys = self.watching.pop_front().unwrap_or_default();
        let Some(watch) = Watch::from_reply(reply) else {
            self.has_watch_failed = true;
            return reply;
        };
        self.watched.extend(keys.into_iter().map(|key| (key, watch)));
        b"+OK\r\n"
    }
}

impl Connection {
    pub(super) fn control_transaction(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
    ) -> Outcome {
        let reply = match (command.name, self.transaction.is_open()) {
            ("multi", true) => Value::error("ERR MULTI calls can not be nested"),
            ("watch", true) => Value::error("ERR WATCH inside MULTI is not allowed"),
            ("exec", false) => Value::error("ERR EXEC without MULTI"),
            ("discard", false) => Value::error("ERR DISCARD without MULTI"),
            ("multi", false) => {
                self.listening.begin_request();
                self.transaction.queued = Some(Queued::default());
                Value::OK
            }
            ("watch", false) => return self.watch(cx, words),
            ("unwatch", true) => return self.queue(command, words, Span::Any),
            _ if !self.transaction.watching.is_empty() => return Err(Halt::Later),
            ("exec", true) => return self.exec(cx, command, words),
            _ => {
                (self.transaction, self.has_ended_a_transaction) = (Transaction::default(), true);
                Value::OK
            }
        };
        self.say(cx, reply);
        Ok(())
    }

    fn watch(&mut self, cx: &mut Context, words: &Words) -> Outcome {
        let keys = &words[1..];
        let id = self.add_to_watched(cx, keys)?;
        self.transaction
            .watching
            .push_back(keys.iter().map(|key| Bytes::copy_from_slice(key)).collect());
        self.send(cx, id, Kind::Watch, false, words, |out| request::watch(out, keys));
        Ok(())
    }

    pub(super) fn watch_since(&mut self, cx: &mut Context, key: &[u8], since: Watch) -> Outcome {
        self.add_to_watched(cx, &[key])?;
        self.transaction.watched.push((Bytes::copy_from_slice(key), since));
        Ok(())
    }

    fn add_to_watched(&mut self, cx: &mut Context, keys: &Words) -> Outcome<GroupId> {
        let bytes: usize = keys.iter().map(|key| key.len() + WATCH_OVERHEAD_BYTES).sum();
        if self.transaction.bytes() + bytes > REQUEST_BYTES {
            return fail(TOO_LARGE);
        }
        // One that has failed has left no keys by which to follow a move.
        let earlier =
            Some(self.transaction.watched_span).filter(|_| !self.transaction.has_watch_failed);
        let id =
            self.span_of(cx, keys.iter().copied())?.and(earlier.unwrap_or_default()).group(cx)?;
        self.transaction.watched_span = Span::One(id);
        self.transaction.watched_bytes += bytes;
        Ok(id)
    }

    pub(super) fn queue(&mut self, command: &Command, words: &Words, span: Span) -> Outcome {
        if let Some(queued) = self.transaction.queued.as_mut().filter(|it| !it.is_doomed) {
            encode_command(words, &mut queued.commands);
            queued.count += 1;
            if queued.count > TRANSACTION_COMMANDS {
                return fail(format!(
                    "ERR transaction has more than {TRANSACTION_COMMANDS} commands"
                ));
            }
            (queued.span, queued.writes) = (queued.span.and(span), queued.writes || command.writes);
        }
        if self.transaction.bytes() > REQUEST_BYTES {
            return fail(TOO_LARGE);
        }
        self.outbox.answer(b"+QUEUED\r\n");
        Ok(())
    }

    fn exec(&mut self, cx: &mut Context, exec: &'static Command, words: &Words) -> Outcome {
        let transaction = std::mem::take(&mut self.transaction);
        let outcome = self.send_transaction(cx, &transaction, exec, words);
        if let Err(Halt::Later) = outcome {
            self.transaction = transaction;
        } else {
            self.has_ended_a_transaction = true;
        }
        outcome
    }

    fn send_transaction(
        &mut self,
        cx: &mut Context,
        transaction: &Transaction,
        exec: &'static Command,
        words: &Words,
    ) -> Outcome {
        let Some(queued) = transaction.queued.as_ref().filter(|it| !it.is_doomed) else {
            return fail("EXECABORT Transaction discarded because of previous errors.");
        };
        if transaction.has_watch_failed {
            let is_resp3 = self.handshake.protocol == Protocol::Resp3;
            self.outbox.answer(if is_resp3 { b"_\r\n" } else { b"*-1\r\n" });
            return Ok(());
        }
        self.check_no_watch_is_lost(cx, transaction)?;
        let id = queued.span.and(transaction.watched_span).group(cx)?;
        let (mut rest, mut next) = (&queued.commands[..], Vec::new());
        let (mut sent, mut ends) = (words.to_vec(), vec![words.len()]);
        while split_command(&mut rest, &mut next).is_some() {
            sent.extend_from_slice(&next);
            ends.push(sent.len());
        }
        let mut commands = Vec::from_iter(ends.windows(2).map(|it| &sent[it[0]..it[1]]));
        let spellings = self.spell_scripts(cx, id, commands.iter().copied())?;
        let spelled =
            Vec::from_iter(spellings.iter().map(|(at, it)| (*at, it.in_place_of(commands[*at]))));
        spelled.iter().for_each(|(at, words)| commands[*at] = words);
        let encode =
            |out: &mut BytesMut| request::transaction(out, &transaction.watched, &commands);
        self.send(cx, id, Kind::Command(exec), queued.writes, &sent, encode);
        Ok(())
    }
}
