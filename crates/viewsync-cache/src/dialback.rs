//! How a server on the client port is told from a client, with no secret to configure.
//!
//! A server is whoever listens at its `client` address, with the certificate for that host if the
//! fleet has TLS. The address is from this server's fleet file, or from a lookup at a server
//! that it knows. So a caller presents a key that it made up (`PEERAUTH`), and the callee dials the named
//! server's address to ask for the hash of that key (`PEERHASH`). Anybody may know the hash, which is
//! remembered, so that later connections need no call back.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use ring::digest::{SHA256, digest};
use ring::{hmac, rand};
use viewsync::{Name, Server};
use viewsync_resp::Value;

use crate::peer_socket::{self, Socket};

pub struct Dialback {
    server: Server,
    /// The `client` addresses that [lookups](crate::lookup) have brought.
    learnt: Mutex<HashMap<Name, String>>,
    /// Lives as long as this process. Each peer is shown another key, so it cannot pose as us.
    secret: hmac::Key,
    callers: Mutex<HashMap<Name, Arc<Caller>>>,
}

/// What is known of one server of the fleet.
#[derive(Default)]
struct Caller {
    hash: Mutex<Vec<u8>>,
    /// When the last call back began. Locked during a call, so that false claims, however many,
    /// share one call at a time with the true one.
    called_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Dialback {
    pub fn new(server: Server) -> Dialback {
        let secret = hmac::Key::generate(hmac::HMAC_SHA256, &rand::SystemRandom::new());
        let secret = secret.expect("the operating system has randomness");
        Dialback { server, learnt: Mutex::default(), secret, callers: Mutex::default() }
    }

    /// A server's `client` address. The fleet file counts for more than what other servers have said.
    pub fn address_of(&self, peer: &Name) -> Option<String> {
        let listed = self.server.fleet().server(peer).and_then(|spec| spec.client.clone());
        listed.or_else(|| self.learnt.lock().unwrap().get(peer).cloned())
    }

    pub fn learn_address(&self, peer: Name, address: String) {
        self.learnt.lock().unwrap().insert(peer, address);
    }

    /// Connects to a peer as this server. The round trip also shows that the peer is there, before a
    /// write is risked.
    pub async fn connect(&self, peer: &Name) -> anyhow::Result<Box<dyn Socket>> {
        let key = hmac::sign(&self.secret, peer.as_bytes());
        let claim = [b"PEERAUTH", self.server.name().as_bytes(), key.as_ref()];
        let fleet = self.server.fleet();
        let address = self.address_of(peer).context("no `client` address")?;
        Ok(peer_socket::open(&fleet, &address, &claim).await?.0)
    }

    /// The hash of the key that this server presents to that one.
    pub fn hash_for(&self, peer: &[u8]) -> Vec<u8> {
        hash_of(hmac::sign(&self.secret, peer).as_ref())
    }

    /// Succeeds if `key` is what the server of this name presents to this one.
    pub async fn verify(&self, name: &[u8], key: &[u8]) -> anyhow::Result<()> {
        let (fleet, claimed_at, hash) = (self.server.fleet(), Instant::now(), hash_of(key));
        let name = str::from_utf8(name).ok().and_then(|name| name.parse::<Name>().ok());
        let listed = name.and_then(|name| self.address_of(&name).map(|address| (name, address)));
        let (name, address) = listed.context("this server's fleet file has no such server")?;
        let caller = self.callers.lock().unwrap().entry(name.clone()).or_default().clone();
        let is_proved = || *caller.hash.lock().unwrap() == hash;
        if is_proved() {
            return Ok(());
        }

        let mut called_at = caller.called_at.lock().await;
        if !is_proved() && called_at.is_none_or(|at| at <= claimed_at) {
            let began = Instant::now();
            let question = [b"PEERHASH", self.server.name().as_bytes()];
            let answered = peer_socket::open(&fleet, &address, &question).await;
            *called_at = Some(began);
            let (_, answer) = answered.context("its `client` address cannot be called back")?;
            let Value::Bulk(theirs) = answer else {
                bail!("its `client` address is not a cache's")
            };
            *caller.hash.lock().unwrap() = theirs.into();
        }
        ensure!(
            is_proved(),
            "the server at the `client` address of {name} did not confirm the key"
        );
        Ok(())
    }
}

fn hash_of(key: &[u8]) -> Vec<u8> {
    digest(&SHA256, key).as_ref().into()
}
