//! A certificate authority for one cluster.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    PKCS_ECDSA_P256_SHA256, RevokedCertParams, SanType,
};
use rustls::pki_types::CertificateDer;
use viewsync_proto::Name;

use super::files::{self, AUTHORITY, REVOKED, TlsError};
use super::revocations::{Revocations, serial_of_name};
use crate::config::{Fleet, ServerSpec};

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// How long a server's certificate lasts unless asked otherwise: a year.
pub const DEFAULT_VALIDITY: Duration = DAY.saturating_mul(365);
const AUTHORITY_VALIDITY: Duration = DAY.saturating_mul(3650);
/// Certificates start in the past, so that a server whose clock is behind accepts them.
const BACKDATING: Duration = DAY;

/// Issues the certificates of a cluster's servers.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

/// One server's certificate and private key.
pub struct Certificate {
    server: Name,
    certificate_pem: String,
    key_pem: String,
}

impl Authority {
    /// Makes a new authority, good for ten years.
    pub fn generate(cluster: &Name) -> Result<Authority, TlsError> {
        let expires = SystemTime::now() + AUTHORITY_VALIDITY;
        let mut params = params(Vec::new(), &format!("viewsync {cluster}"), expires)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = generate_key()?;
        let certificate_pem = params.self_signed(&key).map_err(TlsError::not_made)?.pem();
        Ok(Authority { certificate_pem, issuer: Issuer::new(params, key) })
    }

    /// Reads `ca.key`, and the certificate in `ca.pem` that is for that key. While the authority is
    /// being changed, that file holds others too.
    pub fn load(dir: &Path) -> Result<Authority, TlsError> {
        let read =
            |path| std::fs::read_to_string(path).map_err(|error| TlsError::about(path, error));
        let (path, key_path) =
            (files::certificate_path(dir, AUTHORITY), files::key_path(dir, AUTHORITY));
        let certificate_pem = read(&path)?;
        let key = KeyPair::from_pem(&read(&key_path)?)
            .map_err(|error| TlsError::about(&key_path, error))?;
        let is_for_key = |der: &CertificateDer<'_>| {
            x509_parser::parse_x509_certificate(der).is_ok_and(|(_, it)| {
                *it.public_key().subject_public_key.data == *key.public_key_raw()
            })
        };
        let own =
            files::read_certificates(&path)?.into_iter().find(is_for_key).ok_or_else(|| {
                TlsError::about(
                    &path,
                    "holds no certificate for the key in ca.key: add that authority's",
                )
            })?;
        let issuer =
            Issuer::from_ca_cert_der(&own, key).map_err(|error| TlsError::about(&path, error))?;
        Ok(Authority { certificate_pem, issuer })
    }

    /// Reads the authority in this directory, or makes and saves one if there is no trace of any.
    pub fn load_or_generate(dir: &Path, cluster: &Name) -> Result<Authority, TlsError> {
        if files::certificate_path(dir, AUTHORITY).exists()
            || files::key_path(dir, AUTHORITY).exists()
        {
            return Authority::load(dir);
        }
        let authority = Authority::generate(cluster)?;
        authority.save(dir)?;
        Ok(authority)
    }

    /// Writes `ca.pem` and `ca.key`.
    pub fn save(&self, dir: &Path) -> Result<(), TlsError> {
        files::write_pair(dir, AUTHORITY, &self.certificate_pem, &self.issuer.key().serialize_pem())
    }

    /// Makes a key and a certificate for a server. It is also good for the server's
    /// [hosts](ServerSpec::hosts) and for loopback, so that stock clients can check it.
    pub fn issue(
        &self,
        cluster: &Name,
        server: &ServerSpec,
        expires: SystemTime,
    ) -> Result<Certificate, TlsError> {
        self.issue_for(cluster, &server.name, server.hosts(), expires)
    }

    /// The same, for a server that no fleet lists yet, and that will be at these hosts.
    pub fn issue_for<'a>(
        &self,
        cluster: &Name,
        server: &Name,
        hosts: impl Iterator<Item = &'a str>,
        expires: SystemTime,
    ) -> Result<Certificate, TlsError> {
        let hosts: BTreeSet<_> = hosts.chain(["localhost", "127.0.0.1", "::1"]).collect();
        let mut params = params(hosts.into_iter().map(Into::into).collect(), server, expires)?;
        let uri = files::identity_uri(cluster, server);
        params.subject_alt_names.push(SanType::URI(uri.try_into().map_err(TlsError::not_made)?));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(TlsError::not_made)?;
        Ok(Certificate {
            server: server.clone(),
            certificate_pem: certificate.pem(),
            key_pem: key.serialize_pem(),
        })
    }

    /// Adds every certificate of these servers, past or future, to the list in this directory's `ca.crl`.
    pub fn revoke(
        &self,
        dir: &Path,
        cluster: &Name,
        servers: &[Name],
    ) -> Result<Revocations, TlsError> {
        let (mut serials, now) = (Revocations::load(dir, cluster)?.serials(), SystemTime::now());
        for server in servers {
            serials.insert(serial_of_name(cluster, server));
            // Stock clients know a certificate only by its own number.
            let present =
                files::read_certificates(&files::certificate_path(dir, server)).unwrap_or_default();
            let parsed =
                present.first().and_then(|it| x509_parser::parse_x509_certificate(it).ok());
            serials.extend(parsed.map(|(_, it)| it.raw_serial().to_vec()));
        }
        let entry = |serial: &Vec<u8>| RevokedCertParams {
            serial_number: serial.clone().into(),
            revocation_time: (now - BACKDATING).into(),
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: (now - BACKDATING).into(),
            next_update: (now + AUTHORITY_VALIDITY).into(),
            crl_number: (serials.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let list = list.signed_by(&self.issuer).map_err(TlsError::not_made)?;
        // A list that no server would take must not be written.
        let revocations = Revocations::load(dir, cluster)?;
        revocations.add(list.der())?;
        files::write_synced(&dir.join(REVOKED), &list.pem().map_err(TlsError::not_made)?)?;
        Ok(revocations)
    }
}

impl Certificate {
    /// Writes `NAME.pem` and `NAME.key`, replacing any that are there.
    pub fn save(&self, dir: &Path) -> Result<(), TlsError> {
        files::write_pair(dir, &self.server, &self.certificate_pem, &self.key_pem)
    }
}

/// Fills a directory with what a fleet lacks: an authority, and a certificate for each server
/// that has none. Returns the servers that were given one.
pub fn issue_missing(fleet: &Fleet, dir: &Path, validity: Duration) -> Result<Vec<Name>, TlsError> {
    let has_certificate = |owner: &str| files::certificate_path(dir, owner).exists();
    // The authority's key is then not needed, and may be kept elsewhere.
    if has_certificate(AUTHORITY) && fleet.servers().iter().all(|it| has_certificate(&it.name)) {
        return Ok(Vec::new());
    }
    let authority = Authority::load_or_generate(dir, fleet.cluster())?;
    let expires = SystemTime::now() + validity.min(AUTHORITY_VALIDITY);
    let mut issued = Vec::new();
    for server in fleet.servers() {
        if !has_certificate(&server.name) {
            authority.issue(fleet.cluster(), server, expires)?.save(dir)?;
            issued.push(server.name.clone());
        }
    }
    Ok(issued)
}

/// P-256 by name: *ring* has no fast code for P-384, and every pair of peers shakes hands at start.
fn generate_key() -> Result<KeyPair, TlsError> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(TlsError::not_made)
}

fn params(
    hosts: Vec<String>,
    common_name: &str,
    expires: SystemTime,
) -> Result<CertificateParams, TlsError> {
    let mut params = CertificateParams::new(hosts).map_err(TlsError::not_made)?;
    if expires > params.not_after {
        return Err(TlsError::not_made("it would last thousands of years"));
    }
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = (SystemTime::now().min(expires) - BACKDATING).into();
    params.not_after = expires.into();
    Ok(params)
}

#[cfg(test)]
mod tests {
    use x509_parser::extensions::ParsedExtension;

    use super::*;
    use crate::tls::Credentials;

    /// The key that a certificate says that it is for, and the one that it says has signed it.
    fn key_identifiers(pem: &str) -> [Option<Vec<u8>>; 2] {
        let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).unwrap();
        let (certificate, mut found) = (pem.parse_x509().unwrap(), [None, None]);
        for extension in certificate.extensions() {
            match extension.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(own) => found[0] = Some(own.0.to_vec()),
                ParsedExtension::AuthorityKeyIdentifier(signer) => {
                    found[1] = signer.key_identifier.as_ref().map(|it| it.0.to_vec());
                }
                _ => {}
            }
        }
        found
    }

    #[test]
    fn certificates_name_the_authority_whose_key_signs_them_wherever_it_is_in_the_file() {
        let dir = tempfile::tempdir().unwrap();
        let fleet = Fleet::builder("c").server("a", "127.0.0.1:1").build().unwrap();
        let [old, new] = [(); 2].map(|()| Authority::generate(fleet.cluster()).unwrap());
        new.save(dir.path()).unwrap();
        let path = files::certificate_path(dir.path(), AUTHORITY);

        std::fs::write(&path, [&*old.certificate_pem, &new.certificate_pem].concat()).unwrap();
        let loaded = Authority::load(dir.path()).unwrap();
        let issued = loaded.issue(fleet.cluster(), &fleet.servers()[0], SystemTime::now() + DAY);
        let [_, signer] = key_identifiers(&issued.unwrap().certificate_pem);
        assert!(signer.is_some() && signer == key_identifiers(&new.certificate_pem)[0]);

        std::fs::write(&path, &old.certificate_pem).unwrap();
        let error = Authority::load(dir.path()).err().unwrap().to_string();
        assert!(error.contains("no certificate for the key"), "{error}");
    }

    /// Saves an authority, and server a's certificate, which are valid from and until so many days from now.
    fn load_with_days(authority: [f64; 2], own: [f64; 2]) -> Result<Credentials, TlsError> {
        let dated = |name, days: [f64; 2]| {
            let [from, until] =
                days.map(|it| SystemTime::now() - 10 * DAY + DAY.mul_f64(10.0 + it));
            let mut params = params(Vec::new(), name, until).unwrap();
            params.not_before = from.into();
            params
        };
        let (dir, cluster) = (tempfile::tempdir().unwrap(), "c".parse().unwrap());
        let (mut signer, mut leaf) = (dated("viewsync c", authority), dated("a", own));
        signer.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        leaf.subject_alt_names.push(SanType::URI("viewsync://c/a".try_into().unwrap()));
        let [signer_key, key] = [(); 2].map(|()| generate_key().unwrap());
        // One that lasts is trusted too, as when the authority is being changed.
        let trusted = Authority::generate(&cluster).unwrap().certificate_pem
            + &signer.self_signed(&signer_key).unwrap().pem();
        let leaf = leaf.signed_by(&key, &Issuer::new(signer, signer_key)).unwrap();
        files::write_pair(dir.path(), AUTHORITY, &trusted, "").unwrap();
        files::write_pair(dir.path(), "a", &leaf.pem(), &key.serialize_pem()).unwrap();
        Credentials::load(dir.path(), &cluster, &"a".parse().unwrap())
    }

    #[test]
    fn a_certificate_lasts_only_as_long_as_the_authority_that_signed_it() {
        for (authority, own) in [(5.0, 365.0), (365.0, 5.0)] {
            let expires = load_with_days([-1.0, authority], [-1.0, own]).unwrap().expires();
            assert_eq!(
                expires.duration_since(SystemTime::now()).unwrap().div_duration_f64(DAY).round(),
                5.0
            );
        }
    }

    #[test]
    fn a_clock_that_is_behind_is_not_told_to_issue_a_certificate() {
        let early = load_with_days([-1.0, 9.0], [2.0, 9.0]).unwrap_err().to_string();
        assert!(early.ends_with("clock is probably behind: put it right"), "{early}");
        let late = load_with_days([-3.0, 9.0], [-2.0, -1.0]).unwrap_err().to_string();
        assert!(late.contains("expired") && late.contains("certs --renew"), "{late}");
    }
}
