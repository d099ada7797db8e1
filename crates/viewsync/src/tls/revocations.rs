//! Lists of revoked certificates. Each is signed by an authority, so it can be taken from anybody.
//!
//! They only add up: a certificate is revoked if any list has it. So no list is newer than another, and no clock matters.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use tokio::sync::watch;
use viewsync_proto::{MAX_MESSAGE_BYTES, Name};

use super::files::{self, AUTHORITY, REVOKED, TlsError};

/// The revocations that a server or a command knows of. Clones share them.
#[derive(Debug, Clone)]
pub struct Revocations {
    cluster: Name,
    known: watch::Sender<Known>,
}

#[derive(Debug, Default)]
struct Known {
    trusted: Vec<CertificateDer<'static>>,
    lists: Vec<List>,
}

#[derive(Debug)]
struct List {
    der: Arc<[u8]>,
    /// Each with its issuer's name.
    serials: BTreeSet<(Vec<u8>, Vec<u8>)>,
}

/// A serial number that stands for every certificate of one server. The authority keeps no record of those
/// that it has issued, and a thief may have one from before a renewal.
pub(super) fn serial_of_name(cluster: &str, server: &str) -> Vec<u8> {
    let hash = ring::digest::digest(
        &ring::digest::SHA256,
        files::identity_uri(cluster, server).as_bytes(),
    );
    [&[1], &hash.as_ref()[..18]].concat()
}

impl Known {
    fn add(&mut self, der: &[u8]) -> Result<bool, &'static str> {
        if der.len() > MAX_MESSAGE_BYTES / 2 {
            return Err("the list is too long to pass on: change the authority instead");
        }
        let (_, list) = x509_parser::parse_x509_crl(der)
            .map_err(|_| "that is no list of revoked certificates")?;
        let issuer = list.issuer().as_raw();
        let serials =
            list.iter_revoked_certificates().map(|it| (it.raw_serial().to_vec(), issuer.to_vec()));
        let serials = BTreeSet::from_iter(serials);
        let has_signed = |authority: &CertificateDer<'_>| {
            x509_parser::parse_x509_certificate(authority)
                .is_ok_and(|(_, it)| list.verify_signature(it.public_key()).is_ok())
        };
        if !self.trusted.iter().any(has_signed) {
            return Err(
                "no authority in ca.pem has signed the list: if it is from an earlier one, delete it",
            );
        } else if serials
            .iter()
            .all(|serial| self.lists.iter().any(|it| it.serials.contains(serial)))
        {
            return Ok(false);
        }
        self.lists.retain(|it| !it.serials.is_subset(&serials));
        self.lists.push(List { der: der.into(), serials });
        Ok(true)
    }
}

impl Revocations {
    /// Reads `ca.crl` in this directory, if there is one.
    pub fn load(dir: &Path, cluster: &Name) -> Result<Revocations, TlsError> {
        let trusted = files::read_certificates(&files::certificate_path(dir, AUTHORITY))?;
        Revocations::load_trusting(dir, cluster, trusted)
    }

    pub(super) fn load_trusting(
        dir: &Path,
        cluster: &Name,
        trusted: Vec<CertificateDer<'static>>,
    ) -> Result<Revocations, TlsError> {
        let (mut known, path) = (Known { trusted, lists: Vec::new() }, dir.join(REVOKED));
        let text = match std::fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            read => read.map_err(|error| TlsError::about(&path, error))?,
        };
        let lists =
            CertificateRevocationListDer::pem_slice_iter(&text).collect::<Result<Vec<_>, _>>();
        let lists = lists.map_err(|error| TlsError::about(&path, error))?;
        if lists.is_empty() && !text.trim_ascii().is_empty() {
            return Err(TlsError::about(&path, "holds no PEM list of revoked certificates"));
        }
        for list in lists {
            known.add(&list).map_err(|why| TlsError::about(&path, why))?;
        }
        Ok(Revocations { cluster: cluster.clone(), known: watch::Sender::new(known) })
    }

    /// Takes a list in DER, if a trusted authority has signed it. Returns whether it revokes anything more.
    pub fn add(&self, list: &[u8]) -> Result<bool, TlsError> {
        let mut outcome = Ok(false);
        self.known.send_if_modified(|known| {
            outcome = known.add(list);
            outcome == Ok(true)
        });
        outcome.map_err(TlsError::new)
    }

    /// Takes those of these lists that a trusted authority has signed. Another is from before a change of authority, or is forged.
    pub fn learn(&self, lists: impl IntoIterator<Item: AsRef<[u8]>>) {
        for list in lists {
            if !self.known.borrow().lists.iter().any(|it| *it.der == *list.as_ref()) {
                let _ = self.add(list.as_ref());
            }
        }
    }

    /// The server of the cluster that this certificate is for.
    pub fn server_of(&self, certificate: &CertificateDer<'_>) -> Option<Name> {
        files::identity_of(certificate, &self.cluster)
    }

    /// The lists, in DER.
    pub fn lists(&self) -> Vec<Arc<[u8]>> {
        self.known.borrow().lists.iter().map(|it| it.der.clone()).collect()
    }

    /// Whether this certificate has been revoked, or its server's name has.
    pub fn covers(&self, certificate: &CertificateDer<'_>) -> bool {
        if self.is_empty() {
            return false;
        }
        let Ok((_, parsed)) = x509_parser::parse_x509_certificate(certificate) else { return true };
        let own = (parsed.raw_serial().to_vec(), parsed.issuer().as_raw().to_vec());
        self.known.borrow().lists.iter().any(|it| it.serials.contains(&own))
            || self.server_of(certificate).is_some_and(|it| self.covers_name(&it))
    }

    /// Whether every certificate of this server has been revoked.
    pub fn covers_name(&self, server: &Name) -> bool {
        if self.is_empty() {
            return false;
        }
        let serial = serial_of_name(&self.cluster, server);
        let has_it = |it: &List| {
            it.serials.range((serial.clone(), Vec::new())..).next().is_some_and(|it| it.0 == serial)
        };
        self.known.borrow().lists.iter().any(has_it)
    }

    /// Ends once this is so of them.
    pub async fn until(&self, test: impl Fn(&Revocations) -> bool) {
        let mut changes = self.known.subscribe();
        while !test(self) {
            let _ = changes.changed().await;
        }
    }

    pub(crate) fn changes(&self) -> Changes {
        Changes(self.known.subscribe())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.known.borrow().lists.is_empty()
    }

    pub(super) fn serials(&self) -> BTreeSet<Vec<u8>> {
        self.known.borrow().lists.iter().flat_map(|it| &it.serials).map(|it| it.0.clone()).collect()
    }

    /// Takes up what a reload has read. It keeps what it knew, as far as the new authorities have signed that.
    pub(super) fn merge(&self, read: &Revocations) {
        let (trusted, lists) = (read.known.borrow().trusted.clone(), read.lists());
        self.known.send_if_modified(|known| {
            let old = std::mem::replace(known, Known { trusted, lists: Vec::new() }).lists;
            old.iter().map(|it| &it.der).chain(&lists).for_each(|it| _ = known.add(it));
            !old.iter().map(|it| &it.der).eq(known.lists.iter().map(|it| &it.der))
        });
    }
}

pub(crate) struct Changes(watch::Receiver<Known>);

impl Changes {
    pub async fn next(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}
