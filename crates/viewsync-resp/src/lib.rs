//! A server for the Redis protocol (RESP2 and RESP3) that stock clients can use, and that no
//! client can make hold more than its [`Limits`] allow.
//!
//! The crate looks after sockets, TLS, authentication, pipelining, and the commands that concern
//! only the connection: `HELLO`, `AUTH`, `PING`, `ECHO`, `QUIT`, `CLIENT`, `SELECT` and `COMMAND`.
//! The caller supplies a table of its own commands, and one of two things for each connection. A [`Session`] is
//! called for each command, and has no transactions. A [`Conversation`] is given each read of the socket whole.
//!
//! ```no_run
//! use viewsync_resp::{Command, CommandSpec, Limits, Listener, Reply, Security, Session, Value};
//!
//! struct Counter(i64);
//!
//! impl Session for Counter {
//!     const COMMANDS: &[CommandSpec] = &[CommandSpec::new("count", 1, "", "Counts its calls")];
//!
//!     async fn call(&mut self, _: Command) -> Reply {
//!         self.0 += 1;
//!         Value::Integer(self.0).into()
//!     }
//! }
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let mut listener = Listener::new(Limits::default(), Security::default());
//! listener.add_tcp(std::net::TcpListener::bind("127.0.0.1:6379")?)?;
//! listener.serve(|| Counter(0)).await;
//! # Ok(()) }
//! ```

mod admission;
mod command;
mod connection;
mod conversation;
mod desk;
mod far_end;
mod fronts;
mod handshake;
mod inline;
mod intake;
mod limits;
mod line;
mod listener;
mod outlet;
mod request;
mod reserve;
mod scheduler;
mod session;
mod spool;
mod throttle;
mod transaction;
mod unread;
mod value;
mod wire;

pub use admission::{Gate, Operator, Security, Unprotected, User};
pub use command::{Command, CommandSpec};
pub use conversation::{Conversation, Flow, MODEST_BYTES};
pub use handshake::{Handshake, Library, REDIS_VERSION, Step};
pub use limits::Limits;
pub use listener::{ListenError, Listener};
pub use request::{CUT_SHORT, Request, RequestParser, encode_command, split_command};
pub use reserve::Reserve;
pub use session::{Reply, Session};
pub use unread::{Account, Unread};
pub use value::{Protocol, Value};
pub use wire::ProtocolError;
