//! A directory's rings: making one, reading one that a log names, and deleting those that none does.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::sync::{Arc, Mutex};

use bytes::Bytes;

use super::entries::{self, Lanes};
use super::mark::{Extent, Mark};
use super::sectors::Shape;
use super::{PAGES, Ring};
use crate::dir::{Cursor, Dir, PAGE_BYTES, lock};
use crate::files::Files;
use crate::ticket::Ticket;

/// No group's name has an `@`.
const PREFIX: &str = "ring@";

/// The rings of one directory. At most one is in use, and others are left over from a crash or a failure.
#[derive(Debug, Clone)]
pub struct Rings {
    dir: Arc<dyn Dir>,
    /// So that a start reads a ring once, however many logs name it.
    read: Arc<Mutex<BTreeMap<u32, Contents>>>,
}

#[derive(Debug)]
struct Contents {
    lanes: Lanes,
    may_lack_a_commit: bool,
}

/// What a ring has of a log's records beyond the log's own end.
#[derive(Debug, Default)]
pub(crate) struct Undrained {
    pub records: Vec<Bytes>,
    pub may_lack_a_commit: bool,
}

impl Rings {
    /// It does not touch the disk.
    pub fn new(dir: Arc<dyn Dir>) -> Rings {
        Rings { dir, read: Arc::default() }
    }

    /// Whether this part of a file's name, which would be its group, is a ring's.
    pub(crate) fn owns(group: &str) -> bool {
        group.starts_with(PREFIX)
    }

    fn files(&self, id: u32) -> Files {
        Files::new(self.dir.clone(), &format!("{PREFIX}{id:08x}"))
    }

    /// Makes a ring of about this size, on which so many writes can be under way. The `id` must be random.
    /// After a failure, [sweep](Rings::sweep).
    pub fn create(&self, id: u32, bytes: u64, writers: usize) -> io::Result<Arc<Ring>> {
        Ring::create(self.files(id), id, bytes, writers).map(Arc::new)
    }

    /// Deletes the rings that no log names, but for the one `in_use`. Returns whether any other is left.
    ///
    /// Call it beside no [`Rings::create`], and only once the logs of a closed ring have had their [chance to leave
    /// it](crate::log::Writer::settle).
    pub fn sweep(&self, in_use: Option<&Ring>) -> io::Result<bool> {
        lock(&self.read).clear();
        let names = self.dir.list()?;
        let tickets = names.iter().filter_map(|it| Ticket::in_kind(it.rsplit_once('.')?.1));
        let named = Vec::from_iter(tickets.map(|it| it.ring));
        let id_of = |name: &str| {
            let (id, _) = name.strip_prefix(PREFIX)?.split_once('.')?;
            u32::from_str_radix(id, 16).ok().filter(|&id| in_use.is_none_or(|it| it.shape.id != id))
        };
        let others = names.iter().filter_map(|name| Some((id_of(name)?, name)));
        let (kept, unnamed): (Vec<_>, Vec<_>) = others.partition(|(id, _)| named.contains(id));
        if !unnamed.is_empty() {
            // Or a power cut could bring back a mark that names one.
            self.dir.sync()?;
        }
        unnamed.iter().try_for_each(|(_, name)| self.dir.remove(name))?;
        Ok(!kept.is_empty())
    }

    /// The records of the ticket's lane, from its count on. Its ring must be closed, with no write under way.
    pub(crate) fn undrained(&self, ticket: Ticket) -> io::Result<Undrained> {
        let mut read = lock(&self.read);
        let Contents { lanes, may_lack_a_commit } = match read.get(&ticket.ring) {
            Some(contents) => contents,
            None => {
                let contents = self.read(ticket.ring)?;
                read.entry(ticket.ring).or_insert(contents)
            }
        };
        let mut records = Vec::new();
        for (number, record) in lanes.get(&ticket.lane).into_iter().flatten() {
            let next = ticket.count + records.len() as u64;
            if *number > next {
                return Ok(Undrained { records, may_lack_a_commit: true });
            }
            records.extend((*number == next).then(|| record.clone()));
        }
        Ok(Undrained { records, may_lack_a_commit: *may_lack_a_commit })
    }

    fn read(&self, id: u32) -> io::Result<Contents> {
        let (files, mut lanes, mut bytes) = (self.files(id), Lanes::new(), Vec::new());
        let Some((Extent { pages, tail, end }, is_copy)) = Mark::find(&files)? else {
            return Ok(Contents { lanes, may_lack_a_commit: true });
        };
        match self.dir.open(&files.name(PAGES)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            file => {
                bytes.reserve(pages as usize * PAGE_BYTES);
                Cursor::new(file?).take(pages * PAGE_BYTES as u64).read_to_end(&mut bytes)?;
            }
        }
        let scan = Shape { id, pages }.scan(&bytes, tail, end);
        let parsed =
            scan.batches.into_iter().try_for_each(|it| entries::parse(it.into(), &mut lanes));
        Ok(Contents {
            lanes,
            may_lack_a_commit: scan.may_lack_a_commit || is_copy || parsed.is_none(),
        })
    }
}
