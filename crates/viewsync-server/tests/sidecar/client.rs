//! A blocking RESP client.

use std::io::{Read, Write};
use std::time::Duration;

use bytes::BytesMut;
use viewsync_harness::Wait;
use viewsync_resp::{Value, encode_command};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const STABLE: Value = Value::simple("STABLE");

/// An event with its fields as text, and a view's members appended.
pub type Event = Vec<String>;

pub trait Socket: Read + Write + Send {}
impl<T: Read + Write + Send> Socket for T {}

pub struct Client {
    socket: Box<dyn Socket>,
    input: BytesMut,
}

impl Client {
    pub fn new(socket: impl Socket + 'static) -> Client {
        Client { socket: Box::new(socket), input: BytesMut::new() }
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).unwrap();
    }

    /// Sends a command whose words are separated by spaces, without waiting for its reply.
    pub fn start(&mut self, line: &str) {
        let mut wire = BytesMut::new();
        encode_command(&line.split(' ').collect::<Vec<_>>(), &mut wire);
        self.write(&wire);
    }

    /// `None` once the connection has closed.
    pub fn reply(&mut self) -> Option<Value> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            if let Some(value) = Value::parse(&mut self.input, 16 << 20).unwrap() {
                return Some(value);
            }
            match self.socket.read(&mut buffer) {
                Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => panic!("no reply"),
                Ok(0) | Err(_) => return None,
                Ok(bytes) => self.input.extend_from_slice(&buffer[..bytes]),
            }
        }
    }

    pub fn call(&mut self, line: &str) -> Value {
        self.start(line);
        self.reply().expect("the connection closed")
    }

    pub fn events(&mut self, line: &str) -> Vec<Event> {
        events(self.call(line))
    }

    /// Reads up to and including the first event of a kind, which is left unacknowledged.
    pub fn read_until(&mut self, group: &str, kind: &str) -> Vec<Event> {
        let mut read: Vec<Event> = Vec::new();
        while read.last().is_none_or(|event| event[0] != kind) {
            read.extend(self.events(&format!("NEXT {group} COUNT 1")));
        }
        read
    }
}

pub fn events(reply: Value) -> Vec<Event> {
    let Value::Array(events) = reply else { panic!("not events: {reply:?}") };
    events.into_iter().map(words).collect()
}

pub fn words(value: Value) -> Vec<String> {
    match value {
        Value::Array(items) => items.into_iter().flat_map(words).collect(),
        Value::Bulk(bytes) => vec![String::from_utf8(bytes.into()).unwrap()],
        Value::Integer(number) => vec![number.to_string()],
        Value::Null => vec![String::new()],
        other => panic!("unexpected {other:?}"),
    }
}

#[track_caller]
pub fn assert_error(reply: impl Into<Option<Value>>, start: &str) {
    let reply = reply.into();
    assert!(matches!(&reply, Some(Value::Error(text)) if text.starts_with(start)), "{reply:?}");
}

#[track_caller]
pub fn eventually<T>(what: &str, attempt: impl FnMut() -> Option<T>) -> T {
    Wait { limit: TIMEOUT, pause: Duration::from_millis(10) }.until(what, attempt)
}
