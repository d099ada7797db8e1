//! Bounds the replies that all clients together have yet to read.
//!
//! A reply's size is not known until it has arrived, and to reserve the largest for each request
//! would let a few clients that never read stall everyone. So they are counted as they arrive, and
//! beyond the limit, the connection that holds most is closed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tokio::sync::Notify;

const MAX_UNREAD_BYTES: usize = 256 << 20;

#[derive(Default)]
pub struct Unread(Mutex<Books>);

#[derive(Default)]
struct Books {
    total_bytes: usize,
    /// The bytes that each open account holds, and how to close its connection.
    accounts: HashMap<u64, (usize, Arc<Notify>)>,
    opened: u64,
}

/// One connection's share.
pub struct Account {
    unread: Arc<Unread>,
    id: u64,
    closed: Arc<Notify>,
}

struct Held(Bytes, Arc<Account>);

impl Unread {
    pub fn open(self: &Arc<Self>) -> Arc<Account> {
        let (mut books, closed) = (self.books(), Arc::new(Notify::new()));
        books.opened += 1;
        let id = books.opened;
        books.accounts.insert(id, (0, closed.clone()));
        Arc::new(Account { unread: self.clone(), id, closed })
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

impl Books {
    fn close(&mut self, id: u64) {
        if let Some((bytes, closed)) = self.accounts.remove(&id) {
            self.total_bytes -= bytes;
            closed.notify_one();
        }
    }
}

impl Account {
    /// The same bytes, which count until they are dropped. `None` if the connection is being closed.
    pub fn hold(self: &Arc<Self>, value: Bytes) -> Option<Bytes> {
        let mut books = self.unread.books();
        books.accounts.get_mut(&self.id)?.0 += value.len();
        books.total_bytes += value.len();
        if books.total_bytes > MAX_UNREAD_BYTES {
            let (&id, &(bytes, _)) = books.accounts.iter().max_by_key(|(_, (bytes, _))| bytes)?;
            tracing::warn!(bytes, "too many replies are unread: closing the client with the most");
            books.close(id);
        }
        Some(Bytes::from_owner(Held(value, self.clone())))
    }

    pub async fn closed(self: Arc<Self>) {
        self.closed.notified().await;
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.unread.books().close(self.id);
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let mut books = self.1.unread.books();
        if let Some((bytes, _)) = books.accounts.get_mut(&self.1.id) {
            *bytes -= self.0.len();
            books.total_bytes -= self.0.len();
        }
    }
}
