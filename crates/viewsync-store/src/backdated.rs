//! Recognises copies of files that have no stamps.

use std::io;
use std::sync::Arc;

use crate::dir::Dir;
use crate::files::Files;

/// Whether the group has a state, and each of its files was last written before it was made. That gives away a copy
/// which has no stamps, if it has kept its original's times.
pub fn is_backdated(dir: Arc<dyn Dir>, group: &str) -> io::Result<bool> {
    let files = Files { dir, group: group.into() };
    let mut kinds = files.kinds()?;
    kinds.retain(|it| it == crate::saved::SAVED || crate::log::holds_records(it));
    for kind in &kinds {
        let file = files.dir.open(&files.name(kind))?;
        if file.modified()?.zip(file.birth()?).is_none_or(|(written, made)| written >= made) {
            return Ok(false);
        }
    }
    Ok(!kinds.is_empty())
}
