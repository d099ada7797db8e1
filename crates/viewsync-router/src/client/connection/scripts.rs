//! A script that a connection has sent stays known to it, in any group and at any owner.
//!
//! Libraries send a script's text once on each connection, and some ignore a later `NOSCRIPT`. But `EVAL` reaches one
//! owner of one group. So this server keeps the text, and sends an `EVALSHA` on as an `EVAL`, unless its group has
//! confirmed a `SCRIPT LOAD`. Nothing then depends on what an owner remembers.

mod fetching;

use std::collections::BTreeMap;

use bytes::Bytes;
use viewsync_engine::{Category, Command, Digest, MAX_SCRIPT_BYTES, digest, parse_digest};
use viewsync_proto::Epoch;
use viewsync_replica::request::keys_per_renewed_lock;

use self::fetching::{Checked, Fetching};
use super::{Connection, Context, Halt, Outcome, Stage, Words, fail};
use crate::limits::{ALL_SCRIPTS_BYTES, SCRIPTS, SCRIPTS_BYTES, SPARE_BYTES};
use crate::net::{GroupId, Net};

const NO_TEXT: &str =
    "NOSCRIPT this server had no room to keep the script: connect again, and use EVAL";

/// One copy of each script that any connection knows.
#[derive(Default)]
pub struct Texts {
    all: BTreeMap<Digest, Text>,
    bytes: usize,
    uses: u64,
    checked: Checked,
}

#[derive(Default)]
struct Text {
    /// `None` if it has made room for others.
    source: Option<Bytes>,
    connections: usize,
    last_use: u64,
}

/// Those that one connection knows.
#[derive(Default)]
pub struct Scripts {
    known: BTreeMap<Digest, Known>,
    bytes: usize,
    pub(super) fetching: Fetching,
}

struct Known {
    bytes: usize,
    last_use: u64,
    /// The groups that have confirmed a `SCRIPT LOAD`. In another epoch, one may have lost it.
    loaded_in: BTreeMap<GroupId, Epoch>,
}

/// What to send in place of an `EVALSHA` and its digest.
pub struct Spelling(&'static [u8], Bytes);

impl Spelling {
    pub fn in_place_of<'a>(&'a self, words: &Words<'a>) -> Vec<&'a [u8]> {
        [&[self.0, &self.1[..]], &words[2..]].concat()
    }
}

impl Texts {
    pub fn of_any_connection(&self, digest: &[u8]) -> Option<Bytes> {
        self.all.get(&parse_digest(digest)?)?.source.clone()
    }

    fn keep(&mut self, digest: Digest, source: &[u8], is_new_to_connection: bool) -> u64 {
        let text = self.all.entry(digest).or_default();
        text.connections += usize::from(is_new_to_connection);
        if text.source.is_none() {
            (text.source, self.bytes) =
                (Some(Bytes::copy_from_slice(source)), self.bytes + source.len());
        }
        let (_, now) = self.take_for_use(&digest);
        if self.bytes > ALL_SCRIPTS_BYTES {
            self.make_room();
        }
        now
    }

    fn take_for_use(&mut self, digest: &Digest) -> (Option<Bytes>, u64) {
        let text = self.all.get_mut(digest).expect("a connection knows it");
        self.uses += 1;
        text.last_use = self.uses;
        (text.source.clone(), self.uses)
    }

    /// A quarter at once, since it looks at all.
    fn make_room(&mut self) {
        let mut kept = Vec::from_iter(self.all.values_mut().filter(|it| it.source.is_some()));
        kept.sort_unstable_by_key(|it| std::cmp::Reverse(it.last_use));
        while self.bytes > ALL_SCRIPTS_BYTES / 4 * 3
            && let Some(source) = kept.pop().and_then(|it| it.source.take())
        {
            self.bytes -= source.len();
        }
    }

    fn release(&mut self, digest: &Digest) {
        let text = self.all.get_mut(digest).expect("a connection knew it");
        text.connections -= 1;
        if text.connections == 0 {
            self.bytes -= self.all.remove(digest).and_then(|it| it.source).map_or(0, |it| it.len());
        }
    }
}

fn epoch_of(net: &Net, id: GroupId) -> Option<Epoch> {
    Some(net.groups[id].placement()?.view().id.epoch)
}

impl Scripts {
    /// For every command that is sent, since a library counts on it even if the command is refused.
    pub fn note_command(&mut self, texts: &mut Texts, command: &Command, words: &Words) {
        let source = match (command.name, words) {
            ("eval" | "eval_ro", [_, source, ..]) => source,
            ("script", [_, verb, source]) if verb.eq_ignore_ascii_case(b"load") => source,
            _ => return,
        };
        if source.len() > MAX_SCRIPT_BYTES {
            return;
        }
        let digest = digest(source);
        let last_use = texts.keep(digest, source, !self.known.contains_key(&digest));
        // It may be sending it again because another client has flushed it.
        let new = Known { bytes: source.len(), last_use, loaded_in: BTreeMap::new() };
        self.bytes += self.known.insert(digest, new).map_or(source.len(), |_| 0);
        while (self.known.len() > SCRIPTS || self.bytes > SCRIPTS_BYTES)
            && let Some((&oldest, known)) = self.known.iter().min_by_key(|it| it.1.last_use)
        {
            self.bytes -= known.bytes;
            self.known.remove(&oldest);
            texts.release(&oldest);
        }
    }

    pub fn forget(&mut self, texts: &mut Texts) {
        std::mem::take(&mut self.known).keys().for_each(|it| texts.release(it));
        self.bytes = 0;
    }
}

impl Connection {
    /// A group that is short of room does not keep the script of a user who may not write.
    fn may_keep_scripts(&self) -> bool {
        self.rules().is_none_or(|it| it.allows(Category::Write))
    }

    /// Takes a group's reply to `SCRIPT`. Only that to `LOAD` is a digest.
    pub(super) fn note_script_reply(&mut self, net: &Net, id: GroupId, reply: &[u8]) {
        let digest = reply.strip_prefix(b"$40\r\n").filter(|_| self.may_keep_scripts());
        let digest = digest.and_then(|it| parse_digest(it.trim_ascii_end()));
        if let Some(known) = digest.and_then(|it| self.scripts.known.get_mut(&it)) {
            known.loaded_in.extend(epoch_of(net, id).map(|epoch| (id, epoch)));
        }
    }

    /// For each of a request's commands that must carry its script to this group, its place and what to send.
    pub(super) fn spell_scripts<'a>(
        &mut self,
        cx: &mut Context,
        id: GroupId,
        commands: impl Iterator<Item = &'a Words<'a>>,
    ) -> Outcome<Vec<(usize, Spelling)>> {
        let (mut spellings, uses_before) = (Vec::new(), cx.texts.uses);
        for (place, words) in commands.enumerate() {
            let name: &[u8] = match words[0] {
                it if it.eq_ignore_ascii_case(b"evalsha") => b"EVAL",
                it if it.eq_ignore_ascii_case(b"evalsha_ro") => b"EVAL_RO",
                _ => continue,
            };
            let Some(digest) = parse_digest(words[1]) else { continue };
            // Redisson loads its own, and a renewal of locks in other groups must not wait for this one.
            if !self.scripts.known.contains_key(&digest) && keys_per_renewed_lock(words).is_none() {
                self.await_script(cx, id, digest)?;
            }
            // The owner compiles it for the first command that has it, and keeps as many as a connection does.
            let unspelled = |it: &&mut Known| it.last_use <= uses_before;
            let Some(known) = self.scripts.known.get_mut(&digest).filter(unspelled) else {
                continue;
            };
            let source;
            (source, known.last_use) = cx.texts.take_for_use(&digest);
            match source {
                _ if known
                    .loaded_in
                    .get(&id)
                    .is_some_and(|it| Some(*it) == epoch_of(cx.net, id)) => {}
                Some(source) => spellings.push((place, Spelling(name, source))),
                // A library sends its scripts again on its next connection.
                None => {
                    self.stage = Stage::Finishing;
                    return fail(NO_TEXT);
                }
            }
        }
        // A short pipeline of digests could otherwise fill any memory.
        let bytes: usize = spellings.iter().map(|it| it.1.1.len()).sum();
        if bytes > 0 && self.queued_bytes > 0 && self.queued_bytes + bytes > SPARE_BYTES {
            return Err(Halt::Later);
        }
        Ok(spellings)
    }
}
