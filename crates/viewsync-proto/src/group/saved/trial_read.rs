//! Reading a log to its end and keeping nothing, to learn whether it could be loaded.

use super::loader::damage;
use crate::group::context::Context;
use crate::group::store::Record;
use crate::storage::FileError;

#[derive(Default)]
pub(crate) struct TrialRead {
    has_begun: bool,
    is_reading: bool,
}

impl TrialRead {
    /// Returns whether every record has been read.
    pub fn poll(&mut self, cx: &mut Context) -> Result<bool, FileError> {
        let batch_bytes = cx.settings().file_batch_bytes();
        let file = cx.file();
        if self.is_reading {
            let Some(records) = file.take_reply().transpose()? else { return Ok(false) };
            if records.is_empty() {
                return Ok(true);
            }
            records.iter().try_for_each(|it| Record::parse(it).map(drop).map_err(damage))?;
            self.is_reading = false;
        }
        if file.is_idle() && file.log.is_idle() {
            file.read(!self.has_begun, batch_bytes);
            (self.has_begun, self.is_reading) = (true, true);
        }
        Ok(false)
    }
}
