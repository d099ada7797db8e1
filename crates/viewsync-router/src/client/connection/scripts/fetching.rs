//! A group is given a loaded script that it lacks, before the first `EVALSHA` of that goes to it.
//!
//! `SCRIPT LOAD` reaches only the groups that are running. One that starts later, or has lost its data, would answer
//! `NOSCRIPT`, and run the rest of the transaction. So a server asks the group for the text. If it has none, the server
//! asks other groups, and loads what they give. The command waits meanwhile. Any server may pass a group over with a
//! later load, but only after an outage, so what has been found out is believed for [`NEWS_LASTS`].

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use viewsync_engine::{Digest, digest};
use viewsync_proto::{Epoch, Time};
use viewsync_replica::request;

use super::super::backlog::{Kind, Request};
use super::super::outbox::NO_SLOT;
use super::super::permissions::takes_rules;
use super::super::{Connection, Context, Halt, Outcome, Words};
use super::epoch_of;
use crate::limits::{CHECKED_SCRIPTS, SCRIPT_DONORS};
use crate::net::{GroupId, Net};
use crate::timing::{NEWS_LASTS, SCRIPT_WAIT, TIMEOUT};

/// What a server has found out.
#[derive(Default)]
pub struct Checked {
    /// The group had the script in that epoch and at that time, or no other had.
    scripts: BTreeMap<(GroupId, Digest), (Epoch, Time)>,
    /// When each group was last waited for in vain, and its last sign of life by then.
    silent_at: BTreeMap<GroupId, (Time, Option<Time>)>,
}

impl Checked {
    fn is_silent(&self, net: &Net, id: GroupId) -> bool {
        self.silent_at.get(&id).is_some_and(|&(at, confirmed_at)| {
            net.clock.running - at < TIMEOUT && net.groups[id].confirmed_at == confirmed_at
        })
    }
}

/// The part of one connection.
#[derive(Default)]
pub struct Fetching {
    under_way: Option<Box<Fetch>>,
    /// Those that have ended for the present command, however they did.
    ended: BTreeSet<(GroupId, Digest)>,
    /// Counts steps, so that a late reply is not taken for a later one's.
    steps: u16,
}

struct Fetch {
    group: GroupId,
    digest: Digest,
    step: Step,
    began: Time,
    awaited: Vec<GroupId>,
    source: Option<Bytes>,
    has_failed: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Step {
    AskGroup,
    AskOthers,
    Load,
}

impl Fetching {
    pub fn note_reply(&mut self, id: GroupId, request: &Request, reply: &[u8]) {
        let Some(fetch) = self.under_way.as_mut().filter(|_| request.part == self.steps) else {
            return;
        };
        fetch.awaited.retain(|it| *it != id);
        // `ERR` is from an owner of 0.4.0, which it is no use to ask again.
        fetch.has_failed |= reply.starts_with(b"-") && !reply.starts_with(b"-ERR");
        let text =
            reply.splitn(2, |it| *it == b'\n').nth(1).and_then(|it| it.strip_suffix(b"\r\n"));
        if let Some(source) = text.filter(|it| digest(it) == fetch.digest) {
            fetch.source = Some(Bytes::copy_from_slice(source));
        }
    }
}

impl Connection {
    /// Puts the present command off until this group has the script, if that has been loaded anywhere.
    pub(super) fn await_script(
        &mut self,
        cx: &mut Context,
        id: GroupId,
        digest: Digest,
    ) -> Outcome {
        let (now, checked) = (cx.net.clock.running, &cx.texts.checked);
        if self.held_since.is_none() {
            (self.scripts.fetching.under_way, self.scripts.fetching.ended) = Default::default();
        }
        let is_present = |&(epoch, at): &(Epoch, Time)| {
            epoch_of(cx.net, id).is_none_or(|it| it == epoch && now - at < NEWS_LASTS)
        };
        if cx.net.groups.holders().len() < 2
            || checked.scripts.get(&(id, digest)).is_some_and(is_present)
            || checked.is_silent(cx.net, id)
            || self.scripts.fetching.ended.contains(&(id, digest))
        {
            return Ok(());
        }
        let under_way = self.scripts.fetching.under_way.take();
        let Some(fetch) = under_way.filter(|it| (it.group, it.digest) == (id, digest)) else {
            return self.begin_step(cx, (id, digest), Step::AskGroup, vec![id], &digest);
        };
        if fetch.source.is_none() && !fetch.awaited.is_empty() && now - fetch.began < SCRIPT_WAIT {
            self.scripts.fetching.under_way = Some(fetch);
            return Err(Halt::Later);
        }
        let is_answered = fetch.awaited.is_empty() && !fetch.has_failed;
        let is_checked = match (fetch.step, &fetch.source) {
            (Step::AskGroup, None) if is_answered => {
                let donors = donors(cx, id);
                return self.begin_step(cx, (id, digest), Step::AskOthers, donors, &digest);
            }
            (Step::AskOthers, Some(source))
                if self.may_keep_scripts() || takes_rules(cx.net, id) =>
            {
                return self.begin_step(cx, (id, digest), Step::Load, vec![id], source);
            }
            (Step::AskGroup, source) => source.is_some(),
            (Step::AskOthers, source) => source.is_none() && is_answered,
            (Step::Load, _) => is_answered && self.may_keep_scripts(),
        };
        let checked = &mut cx.texts.checked;
        if fetch.source.is_none() {
            checked.silent_at.extend(
                fetch.awaited.iter().map(|&id| (id, (now, cx.net.groups[id].confirmed_at))),
            );
        }
        if checked.scripts.len() >= CHECKED_SCRIPTS {
            checked.scripts.clear();
        }
        let epoch = epoch_of(cx.net, id).filter(|_| is_checked);
        checked.scripts.extend(epoch.map(|it| ((id, digest), (it, now))));
        self.scripts.fetching.ended.insert((id, digest));
        Ok(())
    }

    fn begin_step(
        &mut self,
        cx: &mut Context,
        (group, digest): (GroupId, Digest),
        step: Step,
        awaited: Vec<GroupId>,
        argument: &[u8],
    ) -> Outcome {
        if awaited.is_empty() {
            self.scripts.fetching.ended.insert((group, digest));
            return Ok(());
        }
        let (writes, began) = (step == Step::Load, cx.net.clock.running);
        let words: &Words = &[b"SCRIPT", if writes { b"LOAD" } else { b"SHOW" }, argument];
        self.scripts.fetching.steps = self.scripts.fetching.steps.wrapping_add(1);
        let request = Request {
            slot: NO_SLOT,
            part: self.scripts.fetching.steps,
            sent_bytes: 0,
            arrived: began,
            ..self.request(cx, Kind::Fetch, writes, words)
        };
        let rules = self.rules().filter(|_| writes && !self.may_keep_scripts());
        let rules = rules.map(|it| it.0.to_vec());
        for &id in &awaited {
            self.enqueue(cx, id, request, |out| {
                rules.iter().for_each(|it| request::as_user(out, it));
                request::command(out, words);
            });
        }
        let fetch = Fetch { group, digest, step, began, awaited, source: None, has_failed: false };
        self.scripts.fetching.under_way = Some(Box::new(fetch));
        Err(Halt::Later)
    }
}

/// The other groups that this server has known longest, and that are likely to answer.
fn donors(cx: &Context, lacking: GroupId) -> Vec<GroupId> {
    let mut donors = cx.net.groups.holders().to_vec();
    donors.retain(|&id| {
        id != lacking && !cx.net.groups[id].is_refusing() && !cx.texts.checked.is_silent(cx.net, id)
    });
    donors.sort_unstable();
    donors.truncate(SCRIPT_DONORS);
    donors
}
