//! Asking every other server what it holds, to keep the [`Atlas`] up to date.

use std::sync::Arc;

use futures_util::future::join_all;
use viewsync::{Fleet, Name, Server};

use crate::atlas::{Atlas, Report, addresses_in};
use crate::layout::hash;
use crate::peers::Peers;
use crate::state::encode;
use crate::wire::{Answer, Question};

pub struct Surveyor {
    pub server: Server,
    pub peers: Arc<Peers>,
    pub atlas: Arc<Atlas>,
}

impl Surveyor {
    /// Returns when each server has answered, or has been silent for as long as a link bears.
    pub async fn survey(&self) {
        let (fleet, me) = (self.server.fleet(), self.server.name());
        let (servers, addresses) = (self.atlas.addresses(&fleet), digest_of_addresses(&fleet));
        self.atlas.forget_all_but(|server| server == me || servers.contains_key(server));
        let ask = async |peer: &Name| {
            let answer = self.peers.ask(peer, None, Question::Report { addresses }).await;
            if let Answer::Report(report) = answer {
                self.atlas.record(peer, report);
            }
        };
        join_all(servers.keys().filter(|peer| *peer != me).map(ask)).await;
    }

    /// The answer to another server's survey.
    pub fn report(&self, their_addresses: u64) -> Report {
        let (fleet, mut report) = (self.server.fleet(), self.atlas.report_of(self.server.name()));
        if digest_of_addresses(&fleet) != their_addresses {
            report.addresses = addresses_in(&fleet).collect();
        }
        report
    }
}

fn digest_of_addresses(fleet: &Fleet) -> u64 {
    hash(&encode(&Vec::from_iter(addresses_in(fleet))), b"addresses") as u64
}
