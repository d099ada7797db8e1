//! One server's certificates in use, and replacing them while it runs.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, PoisonError, RwLock};
use std::time::{Duration, SystemTime};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_cert_signed_by_trust_anchor};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, DigitallySignedStruct, RootCertStore, ServerConfig, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use viewsync_proto::Name;

use super::files::{self, AUTHORITY, TlsError};
use super::revocations::Revocations;
use super::short_chains::ShortChains;
use super::turns::in_turns;
use super::validity::{end_of, wrong_dates};

/// *ring* builds quickly and anywhere. It has no post-quantum key exchange: see docs/security.md.
#[allow(deprecated)]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    use rustls::crypto::ring::{default_provider, kx_group};
    // Not P-384: rustls prefers it whenever it can, and it is too slow for a fleet to connect at once.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    Arc::new(CryptoProvider { kx_groups, ..default_provider() })
});

const IS_REVOKED: &str = "its certificate has been revoked";
/// Room for a whole fleet to shake hands again, across the world.
const REPLACED_WITHIN: Duration = Duration::from_secs(5);
/// Timers do not follow the wall clock when that is set.
const READ_CLOCK_EVERY: Duration = Duration::from_secs(60);

/// A server's certificate, its key, and the authorities that it trusts. Clones share them, and
/// all follow a [`Server::reload`](crate::Server::reload).
#[derive(Debug, Clone)]
pub struct Credentials {
    cluster: Name,
    server: Name,
    current: Arc<RwLock<Arc<Loaded>>>,
    revocations: Revocations,
    /// The peers that have shaken hands, and have yet to be told of the revocations.
    met: watch::Sender<BTreeSet<Name>>,
    new_authorities: watch::Sender<()>,
}

#[derive(Debug)]
struct Loaded {
    key: Arc<CertifiedKey>,
    expires: SystemTime,
    authorities: String,
    dir: PathBuf,
    trusted: Vec<CertificateDer<'static>>,
    verifier: Arc<ChainVerifier>,
    accepting: Arc<ServerConfig>,
    dialing: Arc<ClientConfig>,
}

impl Credentials {
    /// Reads a server's files, and checks that its peers would accept them.
    pub fn load(dir: &Path, cluster: &Name, server: &Name) -> Result<Credentials, TlsError> {
        let loaded = Loaded::read(dir, read_authorities(dir)?, cluster, server)?;
        let revocations = Revocations::load_trusting(dir, cluster, loaded.trusted.clone())?;
        if revocations.covers(&loaded.key.cert[0]) {
            let path = files::certificate_path(dir, server);
            return Err(TlsError::about(&path, "has been revoked: give this server another name"));
        }
        let (current, met) = (Arc::new(RwLock::new(Arc::new(loaded))), watch::Sender::default());
        Ok(Credentials {
            cluster: cluster.clone(),
            server: server.clone(),
            current,
            revocations,
            met,
            new_authorities: watch::Sender::default(),
        })
    }

    /// The certificates that this server refuses, whatever its fleet says.
    pub fn revocations(&self) -> &Revocations {
        &self.revocations
    }

    /// Waits for peers to shake hands while any certificate is revoked. Cancel-safe.
    pub(crate) async fn next_met(&self) -> BTreeSet<Name> {
        let _ = self.met.subscribe().wait_for(|it| !it.is_empty()).await;
        self.met.send_replace(BTreeSet::new())
    }

    /// Call it before a handshake, so that no change during that is missed.
    pub(crate) fn watch_trust(&self) -> TrustWatch<'_> {
        TrustWatch { ours: self, authorities: self.new_authorities.subscribe() }
    }

    /// For a port that serves clients or operators. It asks for no client certificate, and
    /// presents whichever certificate is current at each handshake.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        let config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(self.clone()));
        Arc::new(config)
    }

    /// Takes up the certificate that is now in the directory, if that is another, and returns whether it is.
    /// The authorities stay those that were last loaded, and must accept it. It blocks on the disk.
    pub fn renew(&self) -> Result<bool, TlsError> {
        let old = self.current();
        let path = files::certificate_path(&old.dir, &self.server);
        // A pipe would give this what is meant for a reload.
        if !path.is_file() || files::read_certificates(&path)? == old.key.cert {
            return Ok(false);
        }
        let new = Loaded::read(&old.dir, old.trusted.clone(), &self.cluster, &self.server)?;
        let mut current = self.current.write().unwrap_or_else(PoisonError::into_inner);
        // A reload may have changed the authorities meanwhile.
        let is_unchanged = Arc::ptr_eq(&current, &old);
        if is_unchanged {
            *current = Arc::new(new);
        }
        Ok(is_unchanged)
    }

    /// Whether a client that dials this host would accept the current certificate's names.
    pub fn is_for_host(&self, host: &str) -> bool {
        let current = self.current();
        let leaf = ParsedCertificate::try_from(&current.key.cert[0]).ok();
        let both = leaf.zip(ServerName::try_from(host).ok());
        both.is_some_and(|(leaf, host)| rustls::client::verify_server_name(&leaf, &host).is_ok())
    }

    /// When the current certificate runs out, or an intermediate or its authority does, if that is sooner.
    pub fn expires(&self) -> SystemTime {
        self.current().expires
    }

    /// The [`authorities_digest`] of those that it now trusts.
    pub fn authorities_digest(&self) -> String {
        self.current().authorities.clone()
    }

    /// Uses what `new` has read, for open connections too.
    pub(crate) fn replace_with(&self, new: &Credentials) {
        assert!((&self.cluster, &self.server) == (&new.cluster, &new.server));
        self.revocations.merge(&new.revocations);
        let loaded = new.current();
        let old = std::mem::replace(
            &mut *self.current.write().unwrap_or_else(PoisonError::into_inner),
            loaded.clone(),
        );
        self.new_authorities.send_if_modified(|()| old.authorities != loaded.authorities);
    }

    /// Answers a peer's handshake, and says which server it has proved to be.
    pub(crate) async fn accept<S>(&self, stream: S) -> io::Result<(TlsStream<S>, Name)>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let acceptor = TlsAcceptor::from(self.current().accepting.clone());
        let stream = in_turns(acceptor.accept(stream)).await?.into();
        let peer = self.peer_of(&stream)?;
        Ok((stream, peer))
    }

    /// Shakes hands with a peer, which must prove to be `server`.
    pub(crate) async fn connect<S>(&self, stream: S, server: &Name) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let connector = TlsConnector::from(self.current().dialing.clone());
        let unused = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
        let stream = in_turns(connector.connect(unused, stream)).await?.into();
        match self.peer_of(&stream)? {
            peer if peer == *server => Ok(stream),
            peer => Err(io::Error::other(format!("its certificate is for {peer}, not {server}"))),
        }
    }

    fn peer_of<S>(&self, stream: &TlsStream<S>) -> io::Result<Name> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let peer = chain
            .first()
            .and_then(|leaf| files::identity_of(leaf, &self.cluster))
            .ok_or_else(|| {
                io::Error::other(format!(
                    "its certificate names no server of cluster {}",
                    self.cluster
                ))
            })?;
        if self.revocations.covers(&chain[0]) {
            return Err(io::Error::other(IS_REVOKED));
        } else if !self.revocations.is_empty() {
            self.met.send_if_modified(|it| it.insert(peer.clone()));
        }
        Ok(peer)
    }

    fn current(&self) -> Arc<Loaded> {
        self.current.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

/// Holds an open connection to what a handshake would now require.
pub(crate) struct TrustWatch<'a> {
    ours: &'a Credentials,
    authorities: watch::Receiver<()>,
}

impl<'a> TrustWatch<'a> {
    /// Ends once the peer's certificate has been revoked, has expired, or has lost its authority. But for a revocation,
    /// the peer may have a newer one, and all connections lapse together. So it first has a moment to `replace` this one.
    pub fn until_lost<S, F: FnOnce() -> bool>(
        mut self,
        stream: &TlsStream<S>,
        replace: F,
    ) -> impl Future<Output = io::Error> + use<'a, S, F> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        async move {
            let (leaf, intermediates) =
                chain.split_first().expect("a peer has shown a certificate");
            let end = chain.iter().filter_map(end_of).min();
            let has_expired = async {
                // A certificate is good throughout its last second.
                let end = end?.checked_add(Duration::from_secs(1))?;
                while let Ok(left) = end.duration_since(SystemTime::now()) {
                    tokio::time::sleep(left.min(READ_CLOCK_EVERY)).await;
                }
                Some(io::Error::other("its certificate has expired"))
            };
            let is_orphaned = async {
                loop {
                    self.authorities.changed().await.ok()?;
                    let verifier = &self.ours.current().verifier;
                    if let Err(error) = verifier.verify(leaf, intermediates, UnixTime::now()) {
                        return Some(io::Error::new(io::ErrorKind::InvalidData, error));
                    }
                }
            };
            let has_lapsed = async {
                let error = tokio::select! {
                    Some(error) = has_expired => error,
                    Some(error) = is_orphaned => error,
                    else => std::future::pending().await,
                };
                if replace() {
                    tokio::time::sleep(REPLACED_WITHIN).await;
                }
                error
            };
            tokio::select! {
                biased;
                () = self.ours.revocations.until(|it| it.covers(leaf)) => io::Error::other(IS_REVOKED),
                error = has_lapsed => error,
            }
        }
    }
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current().key.clone())
    }
}

impl Loaded {
    fn read(
        dir: &Path,
        trusted: Vec<CertificateDer<'static>>,
        cluster: &Name,
        server: &Name,
    ) -> Result<Loaded, TlsError> {
        let roots = Arc::new(roots_of(dir, &trusted)?);
        let authorities = digest_of(&roots);
        let (path, key_path) = (files::certificate_path(dir, server), files::key_path(dir, server));
        let chain = files::read_certificates(&path)?;
        let key = PrivateKeyDer::from_pem_file(&key_path)
            .map_err(|error| TlsError::unreadable(&key_path, error))?;
        let unusable = |why: &dyn std::fmt::Display| {
            TlsError::about(&path, format_args!("cannot be used ({why}): issue a new one"))
        };

        if files::identity_of(&chain[0], cluster).as_ref() != Some(server) {
            let uri = files::identity_uri(cluster, server);
            return Err(unusable(&format_args!("it is not for {uri} alone")));
        }
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone())
            .build()
            .map_err(|error| unusable(&error))?;
        let verifier = Arc::new(ShortChains(verifier));
        let chain_verifier = Arc::new(ChainVerifier(roots));
        (verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()))
            .and_then(|_| chain_verifier.verify(&chain[0], &chain[1..], UnixTime::now()))
            .map_err(|error| match wrong_dates(&error) {
                Some(why) => TlsError::about(&path, why),
                None => unusable(&error),
            })?;
        // Servers never look at an authority's dates, but most clients do.
        let has_signed = |authority: &&CertificateDer<'static>| {
            roots_of(dir, std::slice::from_ref(authority)).is_ok_and(|alone| {
                ChainVerifier(alone.into()).verify(&chain[0], &chain[1..], UnixTime::now()).is_ok()
            })
        };
        let signers = trusted.iter().filter(|it| trusted.len() == 1 || has_signed(it));
        let ends = chain.iter().filter_map(end_of).chain(signers.filter_map(end_of).max());
        let expires = ends.min().ok_or_else(|| unusable(&"its dates cannot be read"))?;
        let key = Arc::new(
            CertifiedKey::from_der(chain, key, &PROVIDER).map_err(|error| unusable(&error))?,
        );
        let resolver = Arc::new(SingleCertAndKey::from(key.clone()));

        // No resumption: it would let a certificate outlive its expiry or its authority.
        let mut accepting = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(resolver.clone());
        accepting.send_tls13_tickets = 0;
        let mut dialing = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("ring supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ShortChains(chain_verifier.clone())))
            .with_client_cert_resolver(resolver);
        dialing.resumption = Resumption::disabled();
        // Never negotiated. It shows a server whose handshake fails that the caller was one of its kind.
        dialing.alpn_protocols = vec![viewsync_proto::MAGIC.to_vec()];
        Ok(Loaded {
            key,
            expires,
            authorities,
            dir: dir.to_owned(),
            trusted,
            verifier: chain_verifier,
            accepting: Arc::new(accepting),
            dialing: Arc::new(dialing),
        })
    }
}

/// For reaching a client or operator port: trusts the authorities in `ca.pem` and no others.
pub fn client_config(dir: &Path) -> Result<Arc<ClientConfig>, TlsError> {
    let roots = Arc::new(read_roots(dir)?);
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, PROVIDER.clone())
        .build()
        .map_err(|error| TlsError::about(&files::certificate_path(dir, AUTHORITY), error))?;
    let config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(ShortChains(verifier)))
        .with_no_client_auth();
    Ok(Arc::new(config))
}

/// Tells whether two directories' `ca.pem` trust the same authorities, in whatever order and layout.
pub fn authorities_digest(dir: &Path) -> Result<String, TlsError> {
    Ok(digest_of(&read_roots(dir)?))
}

fn digest_of(store: &RootCertStore) -> String {
    let roots = store.roots.iter();
    let roots: BTreeSet<_> = roots.map(|it| [&*it.subject, &*it.subject_public_key_info]).collect();
    let mut hash = ring::digest::Context::new(&ring::digest::SHA256);
    roots.into_iter().flatten().for_each(|part| hash.update(part));
    hash.finish().as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

fn read_roots(dir: &Path) -> Result<RootCertStore, TlsError> {
    roots_of(dir, &read_authorities(dir)?)
}

fn read_authorities(dir: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    files::read_certificates(&files::certificate_path(dir, AUTHORITY))
}

fn roots_of(dir: &Path, trusted: &[CertificateDer<'static>]) -> Result<RootCertStore, TlsError> {
    let path = files::certificate_path(dir, AUTHORITY);
    let mut roots = RootCertStore::empty();
    for certificate in trusted {
        roots.add(certificate.clone()).map_err(|error| TlsError::about(&path, error))?;
    }
    Ok(roots)
}

/// Makes every standard check but that of the host name. Servers share hosts, so
/// [`Credentials::connect`] checks the server's own name in its place.
#[derive(Debug)]
struct ChainVerifier(Arc<RootCertStore>);

impl ChainVerifier {
    fn verify(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<(), rustls::Error> {
        let leaf = ParsedCertificate::try_from(leaf)?;
        let algorithms = PROVIDER.signature_verification_algorithms.all;
        verify_server_cert_signed_by_trust_anchor(&leaf, &self.0, intermediates, now, algorithms)
    }
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify(leaf, intermediates, now).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, leaf, signed, &PROVIDER.signature_verification_algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, leaf, signed, &PROVIDER.signature_verification_algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rustls::NamedGroup;

    use super::*;
    use crate::config::Fleet;
    use crate::tls::short_chains::MAX_INTERMEDIATES;
    use crate::tls::{DEFAULT_VALIDITY, issue_missing};

    /// The same certificate, shown with needless intermediates.
    fn padded(ours: &Credentials, intermediates: usize) -> Credentials {
        let Loaded { key, expires, accepting, dialing, dir, trusted, .. } = &*ours.current();
        let chain = vec![key.cert[0].clone(); 1 + intermediates];
        let key = Arc::new(CertifiedKey::new(chain, key.key.clone()));
        let resolver = Arc::new(SingleCertAndKey::from(key.clone()));
        let (mut accepting, mut dialing) = ((**accepting).clone(), (**dialing).clone());
        (accepting.cert_resolver, dialing.client_auth_cert_resolver) = (resolver.clone(), resolver);
        let loaded = Loaded {
            key,
            expires: *expires,
            authorities: ours.authorities_digest(),
            dir: dir.clone(),
            trusted: trusted.clone(),
            verifier: ours.current().verifier.clone(),
            accepting: accepting.into(),
            dialing: dialing.into(),
        };
        Credentials { current: Arc::new(RwLock::new(loaded.into())), ..ours.clone() }
    }

    /// The search for a path through a long chain can be made to take many seconds.
    #[tokio::test]
    async fn a_long_chain_is_refused_from_a_caller_and_from_whoever_answers_a_dial() {
        let dir = tempfile::tempdir().unwrap();
        let fleet = Fleet::builder("c").server("a", "127.0.0.1:1").build().unwrap();
        let name = &issue_missing(&fleet, dir.path(), DEFAULT_VALIDITY).unwrap()[0];
        let ours = Credentials::load(dir.path(), fleet.cluster(), name).unwrap();
        let operator = TlsConnector::from(client_config(dir.path()).unwrap());

        for (intermediates, is_taken) in [(MAX_INTERMEDIATES, true), (MAX_INTERMEDIATES + 1, false)]
        {
            let theirs = padded(&ours, intermediates);
            let (near, far) = tokio::io::duplex(1 << 16);
            let (accepted, _) = tokio::join!(ours.accept(near), theirs.connect(far, name));
            let (near, far) = tokio::io::duplex(1 << 16);
            let (dialled, _) = tokio::join!(ours.connect(near, name), theirs.accept(far));
            let (near, far) = tokio::io::duplex(1 << 16);
            let port = TlsAcceptor::from(theirs.server_config()).accept(far);
            let (asked, _) =
                tokio::join!(operator.connect("localhost".try_into().unwrap(), near), port);
            assert_eq!([accepted.is_ok(), dialled.is_ok(), asked.is_ok()], [is_taken; 3]);
        }
    }

    #[tokio::test]
    async fn peers_use_the_curves_that_are_fast_whatever_the_libraries_default_to() {
        let dir = tempfile::tempdir().unwrap();
        let fleet = Fleet::builder("c").server("a", "127.0.0.1:1").build().unwrap();
        let name = &issue_missing(&fleet, dir.path(), DEFAULT_VALIDITY).unwrap()[0];
        let ours = Credentials::load(dir.path(), fleet.cluster(), name).unwrap();
        assert!(
            ours.current()
                .key
                .key
                .choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])
                .is_some()
        );

        let (near, far) = tokio::io::duplex(1 << 16);
        let (stream, _) = tokio::try_join!(ours.connect(near, name), ours.accept(far)).unwrap();
        let exchange = stream.get_ref().1.negotiated_key_exchange_group().unwrap();
        assert_eq!(exchange.name(), NamedGroup::X25519);
    }
}
