//! The layout of a TLS directory, and the name that a certificate carries.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use viewsync_proto::Name;
use x509_parser::extensions::GeneralName;

/// The authority's files are named like those of a server called this.
pub(super) const AUTHORITY: &str = "ca";
pub(super) const REVOKED: &str = "ca.crl";

/// A certificate or key that cannot be made, read or used.
#[derive(Debug, Clone, thiserror::Error)]
#[error("{0}")]
pub struct TlsError(String);

impl TlsError {
    pub(super) fn new(problem: impl Display) -> TlsError {
        TlsError(problem.to_string())
    }

    pub(super) fn about(path: &Path, problem: impl Display) -> TlsError {
        TlsError(format!("{}: {problem}", path.display()))
    }

    pub(super) fn unreadable(path: &Path, error: impl Display) -> TlsError {
        TlsError::about(path, format_args!("cannot be read (`viewsync certs` makes it): {error}"))
    }

    pub(super) fn not_made(error: impl Display) -> TlsError {
        TlsError(format!("cannot make the certificate: {error}"))
    }
}

pub(super) fn certificate_path(dir: &Path, owner: &str) -> PathBuf {
    dir.join(format!("{owner}.pem"))
}

pub(super) fn key_path(dir: &Path, owner: &str) -> PathBuf {
    dir.join(format!("{owner}.key"))
}

/// Reads at least one certificate.
pub(super) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let certificates = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(|error| TlsError::unreadable(path, error))?;
    if certificates.is_empty() {
        return Err(TlsError::about(path, "holds no PEM certificate"));
    }
    Ok(certificates)
}

/// Replaces a certificate and its key. Neither is ever seen half written, and only the owner can
/// read the key.
pub(super) fn write_pair(
    dir: &Path,
    owner: &str,
    certificate_pem: &str,
    key_pem: &str,
) -> Result<(), TlsError> {
    write(&key_path(dir, owner), key_pem, false)?;
    write(&certificate_path(dir, owner), certificate_pem, true)
}

pub(super) fn write(path: &Path, text: &str, public: bool) -> Result<(), TlsError> {
    write_with(path, text, public, |_| Ok(()))
}

fn write_with(
    path: &Path,
    text: &str,
    public: bool,
    sync: fn(&File) -> std::io::Result<()>,
) -> Result<(), TlsError> {
    let attempt = || -> std::io::Result<()> {
        let dir = path.parent().unwrap_or(path);
        std::fs::create_dir_all(dir)?;
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        file.write_all(text.as_bytes())?;
        #[cfg(unix)]
        if public {
            file.as_file().set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o644))?;
        }
        sync(file.as_file())?;
        file.persist(path)?;
        sync(&File::open(dir.join("."))?)
    };
    attempt().map_err(|error| TlsError::about(path, format_args!("cannot be written: {error}")))
}

/// Like [`write`], for a public file that must outlast a power cut.
pub(super) fn write_synced(path: &Path, text: &str) -> Result<(), TlsError> {
    write_with(path, text, true, File::sync_all)
}

pub(super) fn identity_uri(cluster: &str, server: &str) -> String {
    format!("viewsync://{cluster}/{server}")
}

/// The server of this cluster that a certificate is for. One that names several is for none.
pub(super) fn identity_of(certificate: &CertificateDer<'_>, cluster: &str) -> Option<Name> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let prefix = identity_uri(cluster, "");
    let names = &parsed.subject_alternative_name().ok()??.value.general_names;
    let mut servers = names.iter().filter_map(|name| match name {
        GeneralName::URI(uri) => uri.strip_prefix(&prefix),
        _ => None,
    });
    match (servers.next(), servers.next()) {
        (Some(server), None) => server.parse().ok(),
        _ => None,
    }
}
