//! A file that is read at one go, and replaced whole or not at all.

use std::io::{self, Read};

use crate::copies::birth_of;
use crate::dir::{Cursor, Dir, File};

/// The file's bytes, up to a limit.
pub fn read(dir: &dyn Dir, name: &str, limit_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    Cursor::new(dir.open(name)?).take(limit_bytes).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Once this has succeeded, no power cut undoes it. Do one thing to a file at a time.
pub fn replace(dir: &dyn Dir, name: &str, bytes: &[u8]) -> io::Result<()> {
    replace_with(dir, name, |_| Ok(bytes.to_vec()))
}

/// Likewise, for contents that include the new file's birth, so that [a copy](is_copy) gives itself away.
pub fn replace_stamped(
    dir: &dyn Dir,
    name: &str,
    bytes: impl FnOnce(u64) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    replace_with(dir, name, |file| bytes(birth_number(file)?))
}

/// Whether the file is known not to be the one that was `born` then. A birth that is unknown, then or now, is no
/// evidence: an upgrade of the system can make birth times appear or vanish.
pub fn is_copy(dir: &dyn Dir, name: &str, born: u64) -> io::Result<bool> {
    let birth = birth_number(&*dir.open(name)?)?;
    Ok(born != 0 && birth != 0 && born != birth)
}

/// A number that no copy of the file inherits. It is zero if the file system keeps no birth times.
fn birth_number(file: &dyn File) -> io::Result<u64> {
    Ok(birth_of(file)?.map_or(0, u64::from_le_bytes))
}

fn replace_with(
    dir: &dyn Dir,
    name: &str,
    bytes: impl FnOnce(&dyn File) -> io::Result<Vec<u8>>,
) -> io::Result<()> {
    let draft = format!("{name}-new");
    let mut file = dir.create(&draft)?;
    let written = bytes(&*file).and_then(|it| file.write_at(&it, 0)).and_then(|()| file.sync());
    written.and_then(|()| dir.rename(&draft, name)).inspect_err(|_| drop(dir.remove(&draft)))?;
    dir.sync()
}

/// Likewise. It syncs even if there is no such file, since an earlier attempt may have failed at the sync.
pub fn delete(dir: &dyn Dir, name: &str) -> io::Result<()> {
    if dir.list_starting_with(name)?.iter().any(|it| it == name) {
        dir.remove(name)?;
    }
    dir.sync()
}
