//! Recognising a server that has no TLS, as some have not while it is being turned on.

use std::io::{self, ErrorKind};

/// What to tell an operator who has given some servers `[tls]` without the step in between.
pub const HOW_TO_TURN_ON: &str = "to turn TLS on in a running fleet, first restart each server \
    with `allow_plaintext = \"everyone\"` under [tls], and then each again without it";

/// Whether the other end answered a handshake with something that is not TLS, which proves that it has none.
pub fn answered_in_plaintext(handshake_error: &io::Error) -> bool {
    let cause = handshake_error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidMessage(_)))
}

/// Whether a handshake failed as one may with a port that speaks plain text: the other end answered
/// so, or hung up. A crash or a timeout can look like this too, but trouble with a certificate never does.
pub fn met_plaintext(handshake_error: &io::Error) -> bool {
    answered_in_plaintext(handshake_error)
        || matches!(
            handshake_error.kind(),
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe
        )
}
