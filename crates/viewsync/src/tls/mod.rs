//! Certificates: making them, and proving with them which server is at the other end.
//!
//! A fleet's TLS directory holds `ca.pem` (one or more authorities) and, for each server,
//! `NAME.pem` and `NAME.key`. The authority's `ca.key` is needed only to issue certificates, and to sign `ca.crl`.
//! A certificate names its server in a URI, `viewsync://CLUSTER/NAME`; the host names beside it
//! are for clients, and count for nothing between servers.

mod authority;
mod credentials;
mod files;
mod plaintext;
mod revocations;
mod short_chains;
mod turns;
mod validity;

pub use authority::{Authority, Certificate, DEFAULT_VALIDITY, issue_missing};
pub use credentials::{Credentials, authorities_digest, client_config};
pub use files::TlsError;
pub use plaintext::{HOW_TO_TURN_ON, answered_in_plaintext, met_plaintext};
pub use revocations::Revocations;
pub use validity::explain_handshake;
pub use {rustls, tokio_rustls};
