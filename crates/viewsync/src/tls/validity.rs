//! When a certificate is good, and what to tell an operator when it is not.

use std::fmt::Display;
use std::io;
use std::time::{Duration, SystemTime};

use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
use rustls::pki_types::CertificateDer;

/// When it runs out.
pub(super) fn end_of(certificate: &CertificateDer<'_>) -> Option<SystemTime> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let seconds = parsed.validity().not_after.timestamp().try_into().unwrap_or(0);
    Some(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds))
}

/// The cause and the cure, if a certificate was refused for its dates.
pub(super) fn wrong_dates(error: &rustls::Error) -> Option<String> {
    let rustls::Error::InvalidCertificate(error) = error else { return None };
    match error {
        NotValidYetContext { time, not_before } => Some(format!(
            "is not valid for another {} s, so this machine's clock is probably behind: put it right",
            not_before.as_secs().saturating_sub(time.as_secs())
        )),
        ExpiredContext { time, not_after } => Some(format!(
            "expired {} s ago, by this machine's clock. If that is right, run `viewsync certs \
             --renew`, and copy the new files to the servers",
            time.as_secs().saturating_sub(not_after.as_secs())
        )),
        _ => None,
    }
}

/// Why a handshake failed, for an operator. `otherwise` is used unless it was for a certificate's dates.
pub fn explain_handshake(error: &io::Error, otherwise: impl Display) -> String {
    let dates = error.get_ref().and_then(|it| wrong_dates(it.downcast_ref()?));
    dates.map_or_else(|| otherwise.to_string(), |why| format!("its certificate {why}"))
}
