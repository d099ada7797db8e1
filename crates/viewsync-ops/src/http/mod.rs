//! The operator port.

mod access;
mod listener;
mod routes;

pub(crate) use listener::serve;
pub(crate) use routes::Port;
