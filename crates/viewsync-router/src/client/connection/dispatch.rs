//! Where each command goes.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use viewsync_engine::{CROSS_SLOT, Category, Command, Route, Wait};
use viewsync_replica::{Piece, request};
use viewsync_resp::{Handshake, Step};

use super::backlog::Kind;
use super::{Connection, Context, Halt, Outcome, Stage, Words, fail, number};
use crate::net::{Extent, GroupId};
use crate::timing::{CENSUS_EVERY, TIMEOUT};

pub const NO_GROUP: &str = "ERR the fleet file has no group";
const TOO_FEW_ANSWERS: &str = "CLUSTERDOWN too few servers answer to tell which groups there are";

/// The groups that some keys are in.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Span {
    #[default]
    Any,
    One(GroupId),
    Several,
}

impl Span {
    pub fn and(self, other: Span) -> Span {
        match (self, other) {
            (Span::Any, span) | (span, Span::Any) => span,
            _ if self == other => self,
            _ => Span::Several,
        }
    }

    /// A command with no key always goes to the same group.
    pub fn group(self, cx: &Context) -> Outcome<GroupId> {
        match self {
            Span::Any => cx.net.groups.first_piece().map_or_else(|| fail(NO_GROUP), |it| Ok(it.0)),
            Span::One(id) => Ok(id),
            Span::Several => fail(CROSS_SLOT.text()),
        }
    }
}

/// A command, which is about this piece if there is one.
pub fn encode_for(out: &mut BytesMut, piece: Option<Arc<Piece>>, words: &Words) {
    match piece {
        Some(piece) => request::in_piece(out, &piece, words),
        None => request::command(out, words),
    }
}

impl Connection {
    pub(super) fn start(&mut self, cx: &mut Context, words: &Words) -> Outcome {
        if !self.handshake.is_admitted() {
            return self.greet(cx, words);
        }
        self.follow_user_or_end()?;
        self.check_allowed_while_subscribed(words[0])?;
        let command = match Command::resolve(words) {
            Ok(command) => command,
            Err(error) => return self.start_own(cx, words).unwrap_or_else(|| fail(error.text())),
        };
        self.last_command = command.name;
        if matches!(command.name, "ping" | "echo") && !self.transaction.is_open() {
            return self.ping(cx, words);
        }
        if self.rules().is_none_or(|it| it.allows(Category::Script)) {
            self.scripts.note_command(cx.texts, command, words);
        }
        self.check_permitted(cx, command, words)?;
        if command.name == "script" && words[1].eq_ignore_ascii_case(b"show") {
            return fail("ERR SCRIPT SHOW is only for servers");
        }
        self.orders.check_not_barred(&self.handshake)?;
        // A request that still waits for a piece's last group could run after this one, once the piece is back.
        if self.moves != cx.net.groups.moves() {
            self.once_settled()?;
            self.moves = cx.net.groups.moves();
            self.transaction.follow_pieces(cx.net);
        }
        self.check_not_cluster_listing(command)?;
        self.check_not_moved(cx, command, words)?;
        if command.route == Route::Connection {
            self.control_transaction(cx, command, words)?;
        } else {
            self.start_data(cx, command, words)?;
        }
        self.orders.has_written |= command.writes && self.handshake.is_operator();
        self.log_any_flush(command, words);
        if command.name == "script" && command.flushes(words) {
            self.scripts.forget(cx.texts);
        }
        cx.stats.of(command).started += 1;
        cx.stats.hot_tags.note(cx.net.clock.now, || command.keys(words).next());
        Ok(())
    }

    /// A command that the handshake knows.
    pub(super) fn greet(&mut self, cx: &mut Context, words: &Words) -> Outcome {
        self.last_command = Handshake::name_of(words[0]).unwrap_or(self.last_command);
        let rules = self.rules().filter(|_| self.listening.is_active()).map(|it| it.0.to_vec());
        match self.handshake.step(words.iter().map(|it| Bytes::copy_from_slice(it)).collect()) {
            Step::Answer(reply) => self.say(cx, reply),
            Step::AnswerAndClose(reply) => {
                self.say(cx, reply);
                self.stage = Stage::Finishing;
            }
            // A place has come free, and it needs no token.
            Step::Call(_) => return self.start(cx, words),
        }
        if self.listening.is_active()
            && self.rules().is_some_and(|it| Some(it.0) != rules.as_deref())
        {
            self.change_user();
        }
        Ok(())
    }

    fn start_data(
        &mut self,
        cx: &mut Context,
        command: &'static Command,
        words: &Words,
    ) -> Outcome {
        let span = match command.route {
            Route::EveryGroup if !self.has_census_for(cx, command, words) => {
                return Err(Halt::Later);
            }
            // A group that misses a script only says `NOSCRIPT`, and buyers need their scripts.
            Route::EveryGroup if command.name != "script" && cx.net.may_lack_a_group() => {
                return fail(cx.net.unheard_server().map_or(TOO_FEW_ANSWERS.into(), |it| {
                    format!("{TOO_FEW_ANSWERS}: start {it} or take it out of the fleet file")
                }));
            }
            Route::EveryGroup if cx.net.groups.holders().len() > 1 => Span::Several,
            Route::EveryGroup
                if command.is_listing()
                    && !self.transaction.is_open()
                    && cx.net.groups.first_piece().is_some_and(|it| it.1.is_some()) =>
            {
                Span::Several
            }
            // Subscribers hear of every group, so it can go wherever the rest of its transaction does.
            Route::Channel if command.name == "publish" && self.transaction.is_open() => Span::Any,
            Route::Channel if command.name == "publish" => {
                cx.net.groups.home_of_channel(words[1]).map_or(Span::Any, Span::One)
            }
            _ => self.span_of(cx, command.keys(words))?,
        };
        self.track_reads(cx, command, words)?;
        if self.transaction.is_open() {
            return self.queue(command, words, span);
        }
        match (span, command.route) {
            (Span::Several, Route::EachKey) => self.send_to_each_key(cx, command, words),
            (Span::Several, Route::EveryGroup) => self.send_to_every_group(cx, command, words),
            _ if self.start_renewal(cx, command, words)? => Ok(()),
            _ => {
                let (id, kind) = (span.group(cx)?, Kind::Command(command));
                let wait = Wait::of(command, words);
                if let Some(wait) = wait.as_ref().filter(|_| command.writes) {
                    self.await_leave_to_try(cx, wait)?;
                }
                let spelling = self.spell_scripts(cx, id, [words].into_iter())?.pop();
                let spelled = spelling.as_ref().map(|it| it.1.in_place_of(words));
                if !self.refuses_unread(cx, id) {
                    let first = cx.net.groups.first_piece().filter(|_| span == Span::Any);
                    let piece = first
                        .and_then(|it| it.1.clone())
                        .filter(|_| command.name.starts_with("eval"));
                    self.send(cx, id, kind, command.writes, words, |out| {
                        encode_for(out, piece, spelled.as_deref().unwrap_or(words))
                    });
                    wait.into_iter().for_each(|it| self.block(cx, command, it));
                }
                Ok(())
            }
        }
    }

    fn has_census_for(&self, cx: &mut Context, command: &Command, words: &Words) -> bool {
        match command.name {
            "script" => cx.net.has_census(Extent::Sample, self.read_at),
            // It owes only the keys that were there at its first page, which another server may have answered.
            "scan" if number::<u64>(words[1]).is_ok_and(|cursor| cursor > 0) => {
                cx.net.has_census(Extent::Sample, self.read_at)
                    && cx.net.has_census(Extent::Fleet, self.read_at - CENSUS_EVERY)
                    && cx.net.has_census(Extent::Unheard, self.read_at)
            }
            _ => {
                cx.net.has_census(Extent::Fleet, self.read_at)
                    && cx.net.has_census(Extent::Unheard, self.read_at)
            }
        }
    }

    /// Any lookups that they need are made side by side.
    pub(super) fn span_of<'a>(
        &mut self,
        cx: &mut Context,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Outcome<Span> {
        let mut span = Ok(Span::Any);
        for key in keys {
            let group = self.group_of(cx, key);
            span = span.and_then(|span| Ok(span.and(Span::One(group?))));
        }
        span
    }

    /// A key for which the directory has only a guess is looked up first. A connection that has lately waited
    /// for that in vain goes by the guess at once.
    pub(super) fn group_of(&mut self, cx: &mut Context, key: &[u8]) -> Outcome<GroupId> {
        let guess = match cx.net.groups.place(key) {
            Some(place) if place.is_certain || !cx.net.groups[place.group].is_outside() => {
                return Ok(place.group);
            }
            guess => guess.map(|place| place.group),
        };
        let now = cx.net.clock.running;
        let is_impatient =
            guess.is_some() && self.slow_lookup_at.is_some_and(|at| now - at < TIMEOUT);
        match cx.net.look_up_key(key, guess) {
            None if !is_impatient => return Err(Halt::Later),
            Some(true) if !is_impatient => self.slow_lookup_at = Some(now),
            _ => {}
        }
        guess.map_or_else(|| fail(cx.net.groups.homeless(key)), Ok)
    }
}
