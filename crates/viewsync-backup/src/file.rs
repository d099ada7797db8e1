//! A backup's file.
//!
//! After a line that says what it is, it is one checksummed [`Run`] of records in CBOR: a header, and then each
//! group's name followed by the parts of its snapshot. A reader skips a field that it does not know, so any
//! change that it must not skip needs a new [`VERSION`].

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};
use viewsync::directory::{self, Version};
use viewsync::{Format, Identity, Name, app_table};
use viewsync_engine::{Edit, Loader, Piece};
use viewsync_replica::Share;
use viewsync_store::Run;

use crate::progress::Progress;
use crate::source::LastLoss;

const LABEL: &[u8] = b"viewsync-cache backup\n";
/// Only a backup of movable groups has it. Any other has the one before, which release 0.3.0 reads.
const VERSION: u32 = 3;
const SALT: u32 = u32::from_le_bytes(*b"back");

#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct Header {
    #[n(0)]
    version: u32,
    #[n(1)]
    pub cluster: Name,
    /// When the backup began, since the Unix epoch.
    #[n(2)]
    pub taken_at_ms: u64,
    /// The fleet's groups that were not asked for. Format 1 does not say.
    #[n(3)]
    pub lacks: Option<Vec<Name>>,
    /// The version of a managed fleet's record as it began. Release 0.4.0 does not say.
    #[n(4)]
    pub record_version: Option<Version>,
}

impl Header {
    pub fn new(
        cluster: Name,
        taken_at_ms: u64,
        lacks: Vec<Name>,
        record: Option<&directory::Record>,
    ) -> Header {
        let version = VERSION - u32::from(record.is_none_or(|it| it.custody().is_empty()));
        let record_version = record.map(directory::Record::version);
        Header { version, cluster, taken_at_ms, lacks: Some(lacks), record_version }
    }

    pub fn may_have_pieces(&self) -> bool {
        self.version >= 3
    }

    /// Whether it has every key that its fleet had.
    pub fn is_whole(&self) -> bool {
        self.lacks.as_ref().is_some_and(Vec::is_empty)
    }
}

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub enum Record {
    #[n(0)]
    Group {
        #[n(0)]
        name: Name,
        /// Its agreed `app` table, which says which keys are its own.
        #[n(1)]
        app: ByteVec,
        /// Whether it was halted, and so may have lacked keys. Format 1 does not say.
        #[n(2)]
        was_halted: Option<bool>,
        /// Format 1 lacks this and the next.
        #[n(3)]
        lineage: Option<Lineage>,
        /// The one that the group ran in.
        #[n(4)]
        format: Option<Format>,
        /// From format 3, for a movable group: the pieces that it served, in place of its share.
        #[n(5)]
        pieces: Option<Vec<Piece>>,
    },
    #[n(1)]
    Part(#[n(0)] ByteVec),
}

/// It stays the same for as long as a group loses nothing, and is given nothing by a group that may have.
#[derive(Debug, Clone, Copy, PartialEq, Encode, Decode)]
pub struct Lineage {
    #[n(0)]
    pub identity: Identity,
    #[n(1)]
    pub last_loss: LastLoss,
    #[n(2)]
    pub inherited_loss: Option<viewsync_replica::Serial>,
}

pub struct Writer<W> {
    to: W,
    run: Run,
}

impl<W: Write> Writer<W> {
    pub fn new(mut to: W, header: &Header) -> io::Result<Writer<W>> {
        to.write_all(LABEL)?;
        let mut writer = Writer { to, run: Run::new(SALT) };
        writer.write(header).map(|()| writer)
    }

    pub fn write(&mut self, record: impl Encode<()>) -> io::Result<()> {
        let bytes = minicbor::to_vec(record).expect("writing to a Vec cannot fail");
        self.run.write(&mut self.to, &bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.run.end(&mut self.to)?;
        self.to.flush()
    }
}

pub struct Reader<R> {
    from: R,
    run: Run,
    pub header: Header,
    pub read_bytes: u64,
    pub total_bytes: u64,
}

impl Reader<BufReader<File>> {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is not a regular file");
        Reader::new(BufReader::new(File::open(path)?), metadata.len())
    }
}

/// A file whose copies can be read in any order.
pub struct Copies {
    file: Reader<BufReader<File>>,
    starts: BTreeMap<Name, (u64, Run, u64)>,
}

impl Copies {
    pub fn open(path: &Path) -> anyhow::Result<Copies> {
        let (mut file, mut starts) = (Reader::open(path)?, BTreeMap::new());
        while let Some(record) = file.next()? {
            if let Record::Group { name, .. } = record {
                starts.insert(name, (file.from.stream_position()?, file.run, file.read_bytes));
            }
        }
        Ok(Copies { file, starts })
    }

    pub fn header(&self) -> &Header {
        &self.file.header
    }

    /// Its next records are the parts of this group's snapshot.
    pub fn at(&mut self, group: &Name) -> anyhow::Result<&mut Reader<impl Read + use<>>> {
        let (position, run, read_bytes) = self.starts.get(group).context("the file has changed")?;
        self.file.from.seek(SeekFrom::Start(*position))?;
        (self.file.run, self.file.read_bytes) = (*run, *read_bytes);
        Ok(&mut self.file)
    }

    /// Shows each edit of one group's copy.
    pub fn scan(&mut self, group: &Name, mut visit: impl FnMut(Edit)) -> anyhow::Result<()> {
        let (file, mut loader) = (self.at(group)?, Loader::default());
        while !loader.is_whole() {
            let Some(Record::Part(part)) = file.next()? else { bail!("the file has changed") };
            loader.scan(&part, &mut visit)?;
        }
        Ok(())
    }
}

/// What a whole file has of one group.
#[derive(Debug, PartialEq)]
pub struct Held {
    /// Unless the group was movable.
    pub share: Option<Share>,
    pub pieces: Vec<Piece>,
    pub keys: u64,
    pub was_halted: bool,
    pub lineage: Option<Lineage>,
    pub format: Format,
}

impl<R: Read> Reader<R> {
    fn new(mut from: R, total_bytes: u64) -> anyhow::Result<Reader<R>> {
        let (mut label, mut run) = (Vec::new(), Run::new(SALT));
        from.by_ref().take(LABEL.len() as u64).read_to_end(&mut label)?;
        ensure!(label == LABEL, "it was not written by `viewsync-cache backup`");
        let header: Header = minicbor::decode(&run.read(&mut from)?.context("it has no header")?)?;
        let version = header.version;
        ensure!(
            (1..=VERSION).contains(&version),
            "it has format {version}, and this build reads only 1 to {VERSION}"
        );
        Ok(Reader { from, run, header, read_bytes: 0, total_bytes })
    }

    pub fn next(&mut self) -> anyhow::Result<Option<Record>> {
        let Some(bytes) = self.run.read(&mut self.from)? else {
            ensure!(self.from.read(&mut [0])? == 0, "something follows its end");
            return Ok(None);
        };
        self.read_bytes += bytes.len() as u64;
        Ok(Some(minicbor::decode(&bytes)?))
    }

    /// Reads and checks all the rest, down to each key.
    pub fn check(mut self) -> anyhow::Result<(Header, BTreeMap<Name, Held>)> {
        let (mut groups, mut progress) = (BTreeMap::new(), Progress::new(Some(self.total_bytes)));
        let mut next = self.next()?;
        while let Some(record) = next {
            let Record::Group { name, app, was_halted, lineage, format, pieces } = record else {
                bail!("it has data of no group")
            };
            let (mut loader, mut last_key, mut keys) = (Loader::default(), None, 0);
            next = self.next()?;
            while let Some(Record::Part(part)) = &next {
                loader.scan(part, |edit| {
                    if edit.key().is_some() && edit.key() != last_key.as_deref() {
                        (last_key, keys) = (edit.key().map(Vec::from), keys + 1);
                    }
                })?;
                progress.show("checking", self.read_bytes);
                next = self.next()?;
            }
            ensure!(loader.is_whole(), "its copy of {name} is not whole");
            let (was_halted, format) = (was_halted == Some(true), format.unwrap_or(Format::V6));
            let share = pieces.is_none().then(|| share_in(&app)).transpose()?;
            let pieces = pieces
                .unwrap_or_else(|| share.iter().flat_map(|it| it.first_piece(&name)).collect());
            let earlier =
                groups.insert(name, Held { share, pieces, keys, was_halted, lineage, format });
            ensure!(earlier.is_none(), "it has one group twice");
        }
        Ok((self.header, groups))
    }
}

pub fn share_in(app: &[u8]) -> anyhow::Result<Share> {
    Ok(app_table(app)?.remove("share").context("that is not a group of the cache")?.try_into()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One key of each type. Every later build must read it.
    const SAMPLE: &[u8] = include_bytes!("../samples/format-1.backup");
    /// The same keys, from a halted group.
    const SAMPLE_2: &[u8] = include_bytes!("../samples/format-2.backup");

    fn check(bytes: &[u8]) -> anyhow::Result<(Header, BTreeMap<Name, Held>)> {
        Reader::new(bytes, 0)?.check()
    }

    #[test]
    fn the_sample_of_format_1_is_read() {
        assert!(check(SAMPLE).unwrap().1.values().map(|it| it.keys).eq([6]));
    }

    #[test]
    fn the_sample_of_format_2_says_what_it_lacks_and_what_was_halted() {
        let (header, groups) = check(SAMPLE_2).unwrap();
        assert_eq!(header.lacks.unwrap().concat(), "h");
        assert!(groups.values().map(|it| (it.keys, it.was_halted)).eq([(6, true)]));
    }

    #[test]
    fn each_sample_is_what_this_build_writes_of_its_records() {
        for sample in [SAMPLE, SAMPLE_2] {
            let (mut reader, mut copy) = (Reader::new(sample, 0).unwrap(), Vec::new());
            let mut writer = Writer::new(&mut copy, &reader.header).unwrap();
            while let Some(record) = reader.next().unwrap() {
                writer.write(record).unwrap();
            }
            writer.finish().unwrap();
            assert_eq!(copy, sample);
        }
    }

    #[test]
    fn any_flipped_bit_missing_end_or_added_byte_is_refused() {
        for at in 0..SAMPLE.len() {
            let mut flipped = SAMPLE.to_vec();
            flipped[at] ^= 1 << (at % 8);
            assert!(check(&flipped).is_err() && check(&SAMPLE[..at]).is_err(), "at {at}");
        }
        assert!(check(&[SAMPLE, b"\n"].concat()).is_err());
    }

    #[test]
    fn a_later_format_is_named() {
        let mut writer = Writer { to: LABEL.to_vec(), run: Run::new(SALT) };
        writer.write(Header { version: 4, ..check(SAMPLE).unwrap().0 }).unwrap();
        assert!(check(&writer.to).unwrap_err().to_string().contains("format 4"));
    }
}
