//! How a server shows a peer that it has the operator token, without sending it.

use std::sync::Arc;

use ring::hmac;
use tracing::warn;
use viewsync_proto::Warrants;

use super::Server;
use crate::config::Fleet;

impl Server {
    /// Reads the token, so call it with no lock held.
    pub(super) fn renew_warrants(&self, fleet: &Fleet) {
        let warrants = self.warrants(fleet);
        if let Some(mut state) = self.0.hold.lock() {
            state.node.set_warrants(warrants);
        }
    }

    fn warrants(&self, fleet: &Fleet) -> Option<Warrants> {
        match fleet.auth().operator_token() {
            Ok(Some(token)) => Some(signed_with(token.reveal())),
            // Anybody can then take a member's name, so there is nothing to protect.
            Ok(None) => self.credentials().is_none().then(|| signed_with("")),
            Err(error) => {
                warn!(%error, "cannot read the operator token, so a second primary on other servers will not stop this one");
                None
            }
        }
    }
}

fn signed_with(token: &str) -> Warrants {
    let key = hmac::Key::new(hmac::HMAC_SHA256, token.as_bytes());
    Arc::new(move |server| {
        let tag = hmac::sign(&key, format!("viewsync warrant of {server}").as_bytes());
        u64::from_le_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warrant_is_of_one_token_and_one_server() {
        let of = |token, server: &str| signed_with(token)(&server.parse().unwrap());
        assert_eq!(of("secret", "a"), of("secret", "a"));
        assert!(![of("secret", "b"), of("guess", "a")].contains(&of("secret", "a")));
    }
}
