//! Bounds the replies that all clients together have yet to read.
//!
//! A reply's size is not known until it has arrived, and to reserve the largest for each request
//! would let a few clients that never read stall everyone. So they are counted as they arrive, and
//! beyond the limit, the connection that holds most is closed.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tokio::sync::Notify;

/// The replies that a server's clients have yet to read. Beyond its limit, the [`Account`] that holds
/// most is closed.
pub struct Unread {
    max_bytes: usize,
    accounting: Mutex<Accounting>,
}

#[derive(Default)]
struct Accounting {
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

/// Bytes that count against an account until this is dropped.
pub(crate) struct Charge(usize, Arc<Account>);

struct Held {
    value: Bytes,
    _charge: Charge,
}

impl Unread {
    /// With no accounts yet.
    pub fn new(max_bytes: usize) -> Arc<Unread> {
        Arc::new(Unread { max_bytes, accounting: Mutex::default() })
    }

    /// An account for one connection.
    pub fn open(self: &Arc<Self>) -> Arc<Account> {
        let (mut accounting, closed) = (self.accounting(), Arc::new(Notify::new()));
        accounting.opened += 1;
        let id = accounting.opened;
        accounting.accounts.insert(id, (0, closed.clone()));
        Arc::new(Account { unread: self.clone(), id, closed })
    }

    fn accounting(&self) -> MutexGuard<'_, Accounting> {
        self.accounting.lock().expect("nothing panics while holding this lock")
    }
}

impl Accounting {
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
        let _charge = self.charge(value.len())?;
        Some(Bytes::from_owner(Held { value, _charge }))
    }

    pub(crate) fn charge(self: &Arc<Self>, bytes: usize) -> Option<Charge> {
        let mut accounting = self.unread.accounting();
        accounting.accounts.get_mut(&self.id)?.0 += bytes;
        accounting.total_bytes += bytes;
        if accounting.total_bytes > self.unread.max_bytes {
            let (&id, &(bytes, _)) =
                accounting.accounts.iter().max_by_key(|(_, (bytes, _))| bytes)?;
            tracing::warn!(bytes, "too many replies are unread: closing the client with the most");
            accounting.close(id);
        }
        Some(Charge(bytes, self.clone()))
    }

    /// Whether all accounts together hold over half of what they may.
    pub(crate) fn is_room_scarce(&self) -> bool {
        self.unread.accounting().total_bytes > self.unread.max_bytes / 2
    }

    pub(crate) async fn closed(&self) {
        self.closed.notified().await;
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.unread.accounting().close(self.id);
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.value
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut accounting = self.1.unread.accounting();
        if let Some((bytes, _)) = accounting.accounts.get_mut(&self.1.id) {
            *bytes -= self.0;
            accounting.total_bytes -= self.0;
        }
    }
}
