//! Turning a snapshot into the commands that add its keys to a group.
//!
//! Each key appears whole or not at all, so a restore that was cut short can be run again.
//! For that, a collection is built under a scratch key in its own slot, and then renamed.

use std::collections::HashMap;

use viewsync_engine::{Edit, Piece, slot};

use crate::connection::{Connection, Pipeline, check_replies};

/// A command that adds to a collection is ended at either of these.
const MOST_WORDS: usize = 2000;
const MOST_BYTES: usize = 256 << 10;

/// What follows its piece's prefix in every scratch key.
const SCRATCH: &str = "\0restoring:";

/// To rename a key that has expired is an error, and after any error the group refuses this connection's `RESUME`.
const RENAME_UNLESS_EXPIRED: &[u8] =
    b"return redis.call('EXISTS', KEYS[1]) == 1 and redis.call('RENAMENX', KEYS[1], KEYS[2]) or 0";

#[derive(Default)]
pub struct Filler {
    pieces: Vec<Piece>,
    /// Goes in scratch keys' names. So no key of the backup has such a name, even if it is of a half restored group.
    taken_at_ms: u64,
    /// By prefix, and then by slot. The count is how many names have been tried.
    scratch_keys: HashMap<String, (HashMap<u16, Vec<u8>>, u32)>,
    collection: Option<Collection>,
    /// Each is sent only if all of the one before has succeeded.
    stages: Vec<Pipeline>,
    present: Pipeline,
    /// A key cannot belong to the group.
    has_stray: bool,
}

struct Collection {
    key: Vec<u8>,
    scratch: Vec<u8>,
    command: &'static [u8],
    /// Those that are in no command yet.
    words: Vec<Vec<u8>>,
    word_bytes: usize,
    is_begun: bool,
    deadline_ms: Option<u64>,
}

impl Filler {
    pub fn new(pieces: Vec<Piece>, taken_at_ms: u64) -> Filler {
        Filler { pieces, taken_at_ms, ..Filler::default() }
    }

    pub fn is_scratch(&self, key: &[u8]) -> bool {
        let rests = self.pieces.iter().filter_map(|it| key.strip_prefix(it.prefix.as_bytes()));
        rests.into_iter().any(|it| it.starts_with(SCRATCH.as_bytes()))
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.present.add(&[b"DEL", key]);
    }

    pub fn add(&mut self, edit: Edit) {
        if self.collection.as_ref().is_some_and(|it| Some(&*it.key) != edit.key()) {
            self.end_collection();
        }
        match edit {
            Edit::Set { key, value, deadline_ms } => {
                let deadline = deadline_ms.unwrap_or(0).to_string();
                let words = [b"SET", key, value, b"NX", b"PXAT", deadline.as_bytes()];
                self.present.add(&words[..if deadline_ms.is_some() { 6 } else { 4 }]);
            }
            Edit::PutField { key, field, value } => self.add_to(key, b"HSET", &[field, value]),
            Edit::PutMember { key, member } => self.add_to(key, b"SADD", &[member]),
            Edit::PutScore { key, member, score } => {
                self.add_to(key, b"ZADD", &[format!("{score:e}").as_bytes(), member])
            }
            Edit::Insert { key, element, .. } => self.add_to(key, b"RPUSH", &[element]),
            Edit::PutRecord { key, name, value } => self.add_to(key, b"XLOAD", &[name, value]),
            Edit::Deadline { deadline_ms, .. } => {
                self.collection.iter_mut().for_each(|it| it.deadline_ms = deadline_ms)
            }
            // Only scripts, which clients send again when they are missing.
            _ => {}
        }
    }

    fn add_to(&mut self, key: &[u8], command: &'static [u8], words: &[&[u8]]) {
        let mut it = self.collection.take().unwrap_or_else(|| Collection {
            key: key.into(),
            scratch: self.scratch_for(key),
            command,
            words: Vec::new(),
            word_bytes: 0,
            is_begun: false,
            deadline_ms: None,
        });
        if it.words.len() >= MOST_WORDS || it.word_bytes >= MOST_BYTES {
            it.write_words(&mut self.present);
        }
        it.word_bytes += words.iter().map(|word| word.len()).sum::<usize>();
        it.words.extend(words.iter().copied().map(Vec::from));
        self.collection = Some(it);
    }

    fn scratch_for(&mut self, key: &[u8]) -> Vec<u8> {
        let piece = self.pieces.iter().position(|it| it.contains(key));
        let scratch = piece.and_then(|it| self.scratch_key(it, slot(key)));
        self.has_stray |= scratch.is_none();
        scratch.unwrap_or_default()
    }

    /// For the piece with this index.
    fn scratch_key(&mut self, piece: usize, wanted: u16) -> Option<Vec<u8>> {
        let prefix = &self.pieces[piece].prefix;
        let (keys, tried) = self.scratch_keys.entry(prefix.clone()).or_default();
        // Every slot turns up long before this, unless the prefix has a tag.
        while !keys.contains_key(&wanted) && *tried < 1 << 20 {
            let key = format!("{prefix}{SCRATCH}{}:{tried}", self.taken_at_ms).into_bytes();
            keys.entry(slot(&key)).or_insert(key);
            *tried += 1;
        }
        keys.get(&wanted).cloned()
    }

    /// Call it after the last edit too.
    pub fn end_collection(&mut self) {
        let Some(mut it) = self.collection.take() else { return };
        if it.is_begun {
            self.stages.push(std::mem::take(&mut self.present));
        }
        let out = self.present.add(&[b"MULTI"]);
        // Memory is counted at the end of a transaction, when the key no longer has its long scratch name.
        it.write_words(out);
        if let Some(deadline) = it.deadline_ms {
            out.add(&[b"PEXPIREAT", &it.scratch, deadline.to_string().as_bytes()]);
            out.add(&[b"EVAL", RENAME_UNLESS_EXPIRED, b"2", &it.scratch, &it.key]);
        } else {
            out.add(&[b"RENAMENX", &it.scratch, &it.key]);
        }
        out.add(&[b"DEL", &it.scratch]).add(&[b"EXEC"]);
    }

    /// Whether the group's own clock has passed this deadline. It is tried on a scratch key, which does not stay.
    pub async fn has_passed(
        &mut self,
        deadline_ms: u64,
        connection: &mut Connection,
    ) -> anyhow::Result<bool> {
        let pieces = self.pieces.clone().into_iter().enumerate();
        let mut slots = pieces.flat_map(|(at, piece)| piece.slots.map(move |slot| (at, slot)));
        let Some(key) = slots.find_map(|(piece, slot)| self.scratch_key(piece, slot)) else {
            // The prefix has a tag, whose slot is another group's. So this one has no keys.
            return Ok(true);
        };
        let mut trial = Pipeline::default();
        trial.add(&[b"MULTI"]).add(&[b"SET", &key, b""]);
        trial.add(&[b"PEXPIREAT", &key, deadline_ms.to_string().as_bytes()]);
        let lines = connection.exchange(trial.add(&[b"DEL", &key]).add(&[b"EXEC"])).await?;
        check_replies(&lines).map(|()| lines.last().is_some_and(|deleted| deleted == ":0"))
    }

    pub async fn send(&mut self, connection: &mut Connection) -> anyhow::Result<()> {
        anyhow::ensure!(!self.has_stray, "the file has a key that is not this group's");
        self.stages.push(std::mem::take(&mut self.present));
        for stage in std::mem::take(&mut self.stages) {
            check_replies(&connection.exchange(&stage).await?)?;
        }
        Ok(())
    }
}

impl Collection {
    fn write_words(&mut self, out: &mut Pipeline) {
        if !std::mem::replace(&mut self.is_begun, true) {
            out.add(&[b"DEL", &self.scratch]);
        }
        let words = self.words.iter().map(Vec::as_slice);
        out.add(&Vec::from_iter([self.command, &self.scratch].into_iter().chain(words)));
        (self.words, self.word_bytes) = Default::default();
    }
}
