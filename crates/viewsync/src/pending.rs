//! The public API's signatures, until the protocol that they drive has landed.
#![allow(missing_docs, unused_variables)]

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use viewsync_proto::{GroupStatus, Member, Name, View, ViewId};

use crate::config::Fleet;
use crate::tls::{Credentials, TlsError};

pub const MAX_MESSAGE_BYTES: usize = 256 << 10;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    #[default]
    OnReceipt,
    Safe,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Stable,
    Refused(Refusal),
    InDoubt,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("minority")]
    Minority,
    #[error("not a member")]
    NotMember,
    #[error("the view ended")]
    ViewEnded,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error(transparent)]
    Refused(Refusal),
    #[error("too large")]
    TooLarge { bytes: usize },
    #[error("full")]
    Full,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    #[error("full")]
    Full,
    #[error("cancelled")]
    Cancelled,
    #[error("too large")]
    TooLarge,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub server: Name,
    pub connected: bool,
    pub problem: Option<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ServerStatus {
    pub cluster: Name,
    pub server: Name,
    pub groups: Vec<GroupStatus>,
    pub peers: Vec<PeerStatus>,
}

/// What `start`, `join`, `reload` and `force` fail with. More variants will follow.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    #[error(transparent)]
    Tls(#[from] TlsError),
}

pub struct ServerBuilder(());
impl ServerBuilder {
    pub fn data_dir(self, dir: impl Into<PathBuf>) -> Self {
        todo!()
    }
    pub fn listener(self, listener: TcpListener) -> Self {
        todo!()
    }
    pub async fn start(self) -> Result<Server, Error> {
        todo!()
    }
}

#[derive(Debug, Clone)]
pub struct Server(());
impl Server {
    pub fn builder(fleet: impl Into<Arc<Fleet>>, name: &str) -> ServerBuilder {
        todo!()
    }
    pub async fn start(fleet: impl Into<Arc<Fleet>>, name: &str) -> Result<Server, Error> {
        todo!()
    }
    pub fn join(&self, group: &str) -> Result<(Group, Events), Error> {
        todo!()
    }
    pub fn name(&self) -> &Name {
        todo!()
    }
    pub fn local_addr(&self) -> SocketAddr {
        todo!()
    }
    pub fn fleet(&self) -> Arc<Fleet> {
        todo!()
    }
    pub fn watch_fleet(&self) -> watch::Receiver<Arc<Fleet>> {
        todo!()
    }
    /// `Some` if the fleet uses TLS.
    pub fn credentials(&self) -> Option<&Credentials> {
        todo!()
    }
    pub fn status(&self) -> ServerStatus {
        todo!()
    }
    pub fn reload(&self, fleet: impl Into<Arc<Fleet>>) -> Result<(), Error> {
        todo!()
    }
    pub async fn force(&self, group: &str, gone: &[Name]) -> Result<(), Error> {
        todo!()
    }
    pub async fn shutdown(&self) {
        todo!()
    }
}

#[derive(Debug, Clone)]
pub struct Group(());
impl Group {
    pub fn name(&self) -> &Name {
        todo!()
    }
    pub async fn send(&self, payload: &[u8]) -> Result<Receipt, SendError> {
        todo!()
    }
    pub async fn send_in(&self, view: ViewId, payload: &[u8]) -> Result<Receipt, SendError> {
        todo!()
    }
    pub fn try_send(&self, payload: &[u8]) -> Result<Receipt, SendError> {
        todo!()
    }
    pub fn try_send_in(&self, view: ViewId, payload: &[u8]) -> Result<Receipt, SendError> {
        todo!()
    }
    pub async fn room(&self) {
        todo!()
    }
    pub fn barrier(&self, view: ViewId) -> Barrier {
        todo!()
    }
    pub fn acknowledge(&self, mark: Mark) {
        todo!()
    }
    pub async fn leave(&self) {
        todo!()
    }
}

#[derive(Debug, Clone)]
pub struct Receipt(());
impl Receipt {
    pub fn peek(&self) -> Option<Outcome> {
        todo!()
    }
    pub async fn resolved(&self) -> Outcome {
        todo!()
    }
}
impl Future for Receipt {
    type Output = Outcome;
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Outcome> {
        todo!()
    }
}

#[derive(Debug, Clone)]
pub struct Barrier(());
impl Barrier {
    pub fn peek(&self) -> Option<Result<(), Refusal>> {
        todo!()
    }
}
impl Future for Barrier {
    type Output = Result<(), Refusal>;
    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark(u64);

#[derive(Debug)]
pub struct Events(());
impl Events {
    pub async fn next(&mut self) -> Option<Event<'_>> {
        todo!()
    }
    pub fn try_next(&mut self) -> Option<Event<'_>> {
        todo!()
    }
    pub async fn read_ahead(&mut self) -> Option<(Mark, Event<'_>)> {
        todo!()
    }
    pub fn try_read_ahead(&mut self) -> Option<(Mark, Event<'_>)> {
        todo!()
    }
}

#[derive(Debug)]
pub enum Event<'a> {
    View { view: &'a Arc<View>, me: &'a Member },
    Message { from: &'a Member, payload: &'a [u8] },
    Minority,
    Primary,
    Excluded,
    SnapshotWanted(SnapshotWriter),
    Reset,
    SnapshotPart(&'a [u8]),
    SnapshotEnd,
    Replay { from: &'a Member, payload: &'a [u8] },
}

#[derive(Debug)]
pub struct SnapshotWriter(());
impl SnapshotWriter {
    pub async fn write(&mut self, part: impl Into<Bytes>) -> Result<(), SnapshotError> {
        todo!()
    }
    pub fn finish(self) {
        todo!()
    }
}
