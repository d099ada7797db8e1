//! The data directory. No promise rests on it, so whatever goes wrong here is only a warning.
//!
//! It holds `GROUP.epoch` for each group, which tells a first start from a loss of all data, and
//! the nameless files that joiners spill to.

mod spill;
mod write_behind;

use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tracing::warn;
use viewsync_proto::{Epoch, Name, Spill};

use spill::SpillFile;
use write_behind::WriteBehind;

const MAX_EPOCH_FILE_BYTES: u64 = 64;
/// What a file that cannot be understood is taken to say: that there was some epoch.
const SOME_EPOCH: Epoch = Epoch { round: 1, nonce: 0 };

#[derive(Debug, Clone)]
pub(crate) struct DataDir(Arc<Path>);

impl DataDir {
    pub fn new(path: PathBuf) -> DataDir {
        DataDir(path.into())
    }

    /// The last epoch of this group that was written down.
    pub fn recall(&self, group: &Name) -> Option<Epoch> {
        let path = self.epoch_path(group);
        match read_epoch(&path) {
            Ok(epoch) => Some(epoch),
            Err(error)
                if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
            {
                None
            }
            Err(error) => {
                warn!(path = %path.display(), %error, "cannot read the last epoch; assuming that there was one");
                Some(SOME_EPOCH)
            }
        }
    }

    /// Blocks until the epoch is on disk, or cannot be put there.
    pub fn remember(&self, group: &Name, epoch: Epoch) {
        let path = self.epoch_path(group);
        let write = || -> io::Result<()> {
            std::fs::create_dir_all(&self.0)?;
            let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
            file.write_all(encode(epoch).as_bytes())?;
            // Named before it is synced: even an empty file says that there was an epoch.
            file.persist(&path)?.sync_all()?;
            std::fs::File::open(&self.0)?.sync_all()
        };
        if let Err(error) = write() {
            warn!(path = %path.display(), %error, "cannot write the epoch down; a loss of all data may later pass for a first start");
        }
    }

    pub fn spill(&self) -> Box<dyn Spill> {
        let dir = self.0.clone();
        Box::new(WriteBehind::new(move || Ok(Box::new(SpillFile::create(&dir, spill::MAX_BYTES)?))))
    }

    fn epoch_path(&self, group: &Name) -> PathBuf {
        self.0.join(format!("{group}.epoch"))
    }
}

/// The last word is a check, so that damage cannot pass for a very late epoch.
fn encode(Epoch { round, nonce }: Epoch) -> String {
    format!("{round:x} {nonce:x} {:x}\n", !round.rotate_left(32) ^ nonce)
}

fn read_epoch(path: &Path) -> io::Result<Epoch> {
    let mut text = String::new();
    std::fs::File::open(path)?.take(MAX_EPOCH_FILE_BYTES).read_to_string(&mut text)?;
    let mut words = text.split(' ').map_while(|word| u64::from_str_radix(word, 16).ok());
    (words.next().zip(words.next()))
        .map(|(round, nonce)| Epoch { round, nonce })
        .filter(|&epoch| encode(epoch) == text)
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the file is corrupt"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_damage_to_an_epoch_file_reads_as_some_epoch() {
        let temp = tempfile::tempdir().unwrap();
        let (dir, group) = (DataDir::new(temp.path().join("made/later")), "g".parse().unwrap());
        assert_eq!(dir.recall(&group), None);

        let epoch = Epoch { round: 77, nonce: u64::MAX - 5 };
        dir.remember(&group, epoch);
        assert_eq!(dir.recall(&group), Some(epoch));

        let good = encode(epoch).into_bytes();
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped[..], &good[..at]] {
                std::fs::write(dir.epoch_path(&group), damaged).unwrap();
                assert_eq!(dir.recall(&group), Some(SOME_EPOCH));
            }
        }
    }
}
