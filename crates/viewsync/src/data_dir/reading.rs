//! Loading a state, a batch of records at a time.

use std::io;

use bytes::Bytes;
use viewsync_proto::FileRequest;

use super::meter::Load;
use crate::state::Store;

pub(super) struct Reading {
    store: Store,
    records: Box<dyn Iterator<Item = io::Result<Vec<u8>>> + Send>,
    /// `None` once the end has been read.
    pub load: Option<Load>,
}

impl Reading {
    pub fn new(
        store: Store,
        records: impl Iterator<Item = io::Result<Vec<u8>>> + Send + 'static,
        total_bytes: u64,
    ) -> Reading {
        Reading {
            store,
            records: Box::new(records),
            load: Some(Load { read_bytes: 0, total_bytes }),
        }
    }

    /// An open file would keep its room after it had lost its name.
    pub fn is_ended_by(&self, store: Store, request: &FileRequest) -> bool {
        store == self.store && !matches!(request, FileRequest::Spend | FileRequest::Cancel)
    }

    /// About so many bytes, or nothing at the end.
    pub fn next(&mut self, bytes: usize) -> io::Result<Vec<Bytes>> {
        let (mut read, mut read_bytes) = (Vec::new(), 0);
        while (read_bytes < bytes || read.is_empty())
            && let Some(record) = self.records.next().transpose()?
        {
            read_bytes += record.len();
            read.push(record.into());
        }
        self.load.take_if(|_| read.is_empty());
        self.load.iter_mut().for_each(|it| it.read_bytes += read_bytes as u64);
        Ok(read)
    }
}
