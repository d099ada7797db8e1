//! Replies are written as they go on the wire, so they need no allocation, and are forwarded as they are.

use crate::limits::MAX_REPLY_BYTES;
use crate::text::number::format_float;

/// The version of RESP that a client speaks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Protocol {
    /// Has only strings, integers and arrays.
    #[default]
    Resp2,
    /// Also has maps, sets, doubles and a null of its own.
    Resp3,
}

#[derive(Default)]
pub struct Reply {
    pub bytes: Vec<u8>,
    pub protocol: Protocol,
}

impl Reply {
    pub fn is_resp3(&self) -> bool {
        self.protocol == Protocol::Resp3
    }

    /// It takes no more strings from then on, and must not be sent.
    pub fn is_too_large(&self) -> bool {
        self.bytes.len() > MAX_REPLY_BYTES
    }

    /// A client's text must not be able to end the line and forge a reply.
    pub fn line(&mut self, kind: u8, text: &[u8]) {
        if !self.is_too_large() {
            self.bytes.push(kind);
            self.bytes
                .extend(text.iter().map(|&it| if matches!(it, b'\r' | b'\n') { b' ' } else { it }));
            self.bytes.extend_from_slice(b"\r\n");
        }
    }

    fn head(&mut self, kind: u8, number: impl itoa::Integer) {
        self.bytes.push(kind);
        self.bytes.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.bytes.extend_from_slice(b"\r\n");
    }

    pub fn ok(&mut self) {
        self.bytes.extend_from_slice(b"+OK\r\n");
    }

    pub fn status(&mut self, text: &str) {
        self.line(b'+', text.as_bytes());
    }

    pub fn error(&mut self, error: &crate::Error) {
        self.line(b'-', error.text().as_bytes());
    }

    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.head(b':', number);
    }

    /// 1 or 0, in either protocol.
    pub fn flag(&mut self, flag: bool) {
        self.integer(u8::from(flag));
    }

    pub fn bulk(&mut self, bytes: &[u8]) {
        if !self.is_too_large() {
            self.head(b'$', bytes.len());
            self.bytes.reserve(bytes.len() + 2);
            self.bytes.extend_from_slice(bytes);
            self.bytes.extend_from_slice(b"\r\n");
        }
    }

    pub fn bulk_or_null(&mut self, bytes: Option<&[u8]>) {
        match bytes {
            Some(bytes) => self.bulk(bytes),
            None => self.null(),
        }
    }

    pub fn double(&mut self, number: f64) {
        let text = format_float(number);
        if self.is_resp3() { self.line(b',', &text) } else { self.bulk(&text) }
    }

    pub fn double_or_null(&mut self, number: Option<f64>) {
        match number {
            Some(number) => self.double(number),
            None => self.null(),
        }
    }

    pub fn null(&mut self) {
        self.bytes.extend_from_slice(if self.is_resp3() { b"_\r\n" } else { b"$-1\r\n" });
    }

    pub fn null_array(&mut self) {
        self.bytes.extend_from_slice(if self.is_resp3() { b"_\r\n" } else { b"*-1\r\n" });
    }

    pub fn array(&mut self, len: usize) {
        self.head(b'*', len);
    }

    /// Puts a head before what has been written from `at` on, once its count is known.
    pub fn insert(&mut self, at: usize, write: impl FnOnce(&mut Reply)) {
        let end = self.bytes.len();
        write(self);
        self.bytes[at..].rotate_left(end - at);
    }

    pub fn bulks<'a>(&mut self, items: impl ExactSizeIterator<Item = &'a [u8]>) {
        self.array(items.len());
        items.for_each(|item| self.bulk(item));
    }

    pub fn set(&mut self, len: usize) {
        self.head(if self.is_resp3() { b'~' } else { b'*' }, len);
    }

    pub fn map(&mut self, len: usize) {
        if self.is_resp3() { self.head(b'%', len) } else { self.array(2 * len) }
    }

    /// An array of pairs, which is flat in RESP2. `write` writes both halves of one.
    pub fn pairs<T>(
        &mut self,
        items: impl ExactSizeIterator<Item = T>,
        write: impl Fn(&mut Reply, T),
    ) {
        self.array(items.len() * if self.is_resp3() { 1 } else { 2 });
        for item in items {
            if self.is_resp3() {
                self.array(2);
            }
            write(self, item);
        }
    }

    /// Members of a sorted set.
    pub fn scored<'a>(
        &mut self,
        members: impl ExactSizeIterator<Item = (&'a [u8], f64)>,
        with_scores: bool,
    ) {
        if !with_scores {
            return self.bulks(members.map(|(name, _)| name));
        }
        self.pairs(members, |reply, (name, score)| {
            reply.bulk(name);
            reply.double(score);
        });
    }
}
