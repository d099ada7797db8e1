//! Writes the [stream](super::stream) of edits that would build some keys from nothing.

use std::iter::Enumerate;

use super::append;
use super::edit::Edit;
use super::stream::SAME_KEY;
use crate::data::{Entry, Keyspace, Kind, Leaf, Member, Tree, Value, fetch};

type Items<T> = Box<dyn Iterator<Item = T> + Send>;

/// It shares its memory with the engine, and keeps alive only what has since changed and has yet to be written.
pub struct Writer {
    scripts: Items<std::sync::Arc<[u8]>>,
    leaves: Items<Leaf<Entry>>,
    /// The one that is being written, and how far. Its entries are only read, since the engine is using them.
    leaf: Leaf<Entry>,
    written: usize,
    /// A collection that is partly written, and the rest of its members.
    unfinished: Option<(Entry, Kind, Enumerate<Items<Member>>)>,
}

impl Writer {
    /// Of these entries, and all the scripts.
    pub fn new<'a>(trees: impl Iterator<Item = &'a Tree<Entry>>, keys: &Keyspace) -> Writer {
        Writer {
            scripts: Box::new(keys.scripts().clone().into_items().map(|(_, source)| source)),
            leaves: Box::new(
                Vec::from_iter(trees.cloned()).into_iter().flat_map(Tree::into_leaves),
            ),
            leaf: Leaf::new(),
            written: 0,
            unfinished: None,
        }
    }

    /// Adds at most one edit to the stream. Gives `None` at the end. An empty stream begins with a whole key.
    pub fn advance(&mut self, stream: &mut Vec<u8>) -> Option<()> {
        if let Some((entry, kind, members)) = &mut self.unfinished {
            let (key, deadline_ms) = (entry.key(), entry.deadline_ms());
            if let Some((rank, it)) = members.next() {
                let is_omitted = rank > 0 && !stream.is_empty() && entry.has_long_key();
                stream.extend(is_omitted.then_some(SAME_KEY));
                let key = if is_omitted { b"" } else { key };
                append(it.adding(key, *kind, rank), stream);
            } else {
                if deadline_ms.is_some() {
                    append(Edit::Deadline { key, deadline_ms }, stream);
                }
                self.unfinished = None;
            }
        } else if let Some((_, entry)) = self.leaf.get(self.written) {
            self.written += 1;
            match entry.value() {
                Value::String(value) => {
                    append(
                        Edit::Set { key: entry.key(), value, deadline_ms: entry.deadline_ms() },
                        stream,
                    );
                }
                Value::Collection(it) => {
                    let (kind, members) = (it.kind(), it.to_members().enumerate());
                    self.unfinished = Some((entry.clone(), kind, members));
                }
            }
        } else if let Some(leaf) = self.leaves.next() {
            fetch(leaf.iter().map(|(_, entry)| entry));
            (self.leaf, self.written) = (leaf, 0);
        } else {
            append(Edit::LoadScript { source: &self.scripts.next()? }, stream);
        }
        Some(())
    }
}
