//! The operator port.

mod access;
mod callers;
mod glance;
mod listener;
mod routes;

pub(crate) use listener::serve;
pub(crate) use routes::{Answerer, OrderWatcher, Port};
