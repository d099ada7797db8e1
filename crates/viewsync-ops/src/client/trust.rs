//! Connecting, and deciding whether the key at the other end may be given the operator token, and be believed.
//!
//! It may if it is not revoked, and shows in its [greeting](super::greeting) that it has that token. A server of
//! release 0.4.0 cannot, and a thief can pose as one. So such a key is trusted only once most servers have been
//! asked for their revocations, and never on its own word. Those of 0.4.0 tell only their peers, so any other caller
//! must also hear one that proves the token, unless it signs the lists itself.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use viewsync::tls::rustls::ClientConfig;
use viewsync::tls::rustls::pki_types::{CertificateDer, ServerName};
use viewsync::tls::tokio_rustls::TlsConnector;
use viewsync::tls::tokio_rustls::client::TlsStream;
use viewsync::tls::{
    Authority, HOW_TO_TURN_ON, Revocations, TlsError, answered_in_plaintext, explain_handshake,
    met_plaintext,
};
use viewsync::{Name, Plaintext, Token};

use super::greeting::{self, Shown};
use super::{Client, RequestError, Stream, unreachable};

/// How many servers are asked for their revocations.
const MOST_ASKED: usize = 15;
/// A connection waits meanwhile, and its server gives it five seconds.
const LONGEST_POLL: Duration = Duration::from_secs(3);
const POLL_AGAIN_AFTER: Duration = Duration::from_millis(250);
pub(crate) const WRONG_TOKEN: &str = "the operator token is missing or wrong";
const UNVOUCHED: &str = "it cannot show that it has the operator token, and too few others answer to tell whether \
     its key is revoked: if it runs 0.4.0, give several seeds, or use that release's own command";
const UNINFORMED: &str = "it cannot show that it has the operator token, and no server that answers can tell whether \
     its key is revoked: upgrade one from 0.4.0, or run this where ca.key is";

/// What a client knows of the fleet's keys.
#[derive(Clone)]
pub(super) struct Keys {
    plain: TlsConnector,
    greeting: TlsConnector,
    revocations: Revocations,
    /// The server that is calling, which is no witness.
    me: Option<Name>,
    /// Whom to ask for revocations, in place of the fleet's servers.
    seeds: Arc<[String]>,
    witnesses: Witnesses,
    /// Whether the lists reach the caller even if every server runs 0.4.0.
    has_own_source: bool,
}

/// What a caller has learnt from asking the fleet. It holds for as long as the caller has the same token, since the
/// thief of a key that is revoked later has that token anyway. So a server that dies afterwards shuts out no other.
#[derive(Debug, Clone, Default)]
pub(crate) struct Witnesses(Arc<Mutex<Option<Poll>>>);

/// The servers that have been asked for their revocations.
#[derive(Debug)]
struct Poll {
    token: Option<Token>,
    answered: BTreeSet<Name>,
    needed: usize,
    /// Whether one of them has proved the token, and so has handed over true lists.
    has_lists: bool,
    ended: Instant,
}

impl Keys {
    pub fn new(
        authority: Arc<ClientConfig>,
        revocations: Revocations,
        server: Option<(Name, Witnesses)>,
    ) -> Keys {
        let (greeting, seeds) = (greeting::connector(&authority), [].into());
        let (me, witnesses) =
            (server.as_ref().map(|it| it.0.clone()), server.map(|it| it.1).unwrap_or_default());
        let has_own_source = me.is_some();
        Keys {
            plain: authority.into(),
            greeting,
            revocations,
            me,
            seeds,
            witnesses,
            has_own_source,
        }
    }

    /// For a caller that is no server, and has its certificates in this folder.
    pub fn of_command(dir: &Path, revocations: Revocations) -> Result<Keys, TlsError> {
        let keys = Keys::new(viewsync::tls::client_config(dir)?, revocations, None);
        Ok(Keys { has_own_source: Authority::load(dir).is_ok(), ..keys })
    }

    fn check(&self, leaf: &CertificateDer<'_>) -> Result<(), RequestError> {
        match self.revocations.covers(leaf) {
            true => Err(unreachable("its certificate has been revoked")),
            false => Ok(()),
        }
    }
}

enum Dialled {
    Tls(Box<TlsStream<TcpStream>>, CertificateDer<'static>),
    Plain(TcpStream),
}

impl Client {
    /// The same client, for a caller that knows the fleet only by these operator ports, if there are any.
    pub fn with_seeds(mut self, seeds: &[String]) -> Client {
        self.keys.iter_mut().for_each(|it| it.seeds = seeds.into());
        self
    }

    /// The same client, presenting the second line of its token file, if that has two.
    pub(crate) fn with_second_token(&self) -> Option<Client> {
        Some(Client { token: Some(self.token.as_ref()?.second()?), ..self.clone() })
    }

    /// Connects to a server's operator port, with TLS if the fleet has it. The token may be sent there.
    pub async fn connect(&self, address: &str) -> Result<Box<dyn Stream>, RequestError> {
        Ok(match self.connect_trusted(address).await? {
            Dialled::Tls(stream, _) => stream,
            Dialled::Plain(stream) => Box::new(stream),
        })
    }

    /// Connects to a server's client port at `address`. The token may be sent there, since it has the
    /// certificate that the server's operator port has.
    pub async fn connect_as_operator(
        &self,
        server: &Name,
        address: &str,
    ) -> Result<Box<dyn Stream>, RequestError> {
        let trusted = self.connect_trusted(self.address_of(server)?).await?;
        match (self.dial(address, |it| &it.plain).await?, trusted) {
            (Dialled::Tls(stream, leaf), Dialled::Tls(_, it)) if leaf == it => Ok(stream),
            (Dialled::Plain(stream), Dialled::Plain(_)) => Ok(Box::new(stream)),
            _ => Err(unreachable("its client port and its operator port have different keys")),
        }
    }

    async fn connect_trusted(&self, address: &str) -> Result<Dialled, RequestError> {
        let mut dialled = self.dial(address, |it| &it.greeting).await?;
        if let (Dialled::Tls(stream, leaf), Some(keys)) = (&mut dialled, &self.keys) {
            let shown = greeting::greet(stream, self.token.as_ref(), &keys.revocations).await;
            let trust = match (shown.map_err(unreachable)?, &self.token) {
                (Shown::SameToken, _) | (_, None) => Ok(()),
                (Shown::OtherToken, _) => Err(RequestError::Refused(WRONG_TOKEN.into())),
                (Shown::Nothing, _) => self.wait_for_witnesses(keys, leaf).await,
            };
            keys.check(leaf).and(trust)?;
        }
        Ok(dialled)
    }

    async fn dial(
        &self,
        address: &str,
        connector: fn(&Keys) -> &TlsConnector,
    ) -> Result<Dialled, RequestError> {
        let stream = self.dialler.connect(address).await.map_err(unreachable)?;
        let Some(keys) = &self.keys else { return Ok(Dialled::Plain(stream)) };
        let host = ServerName::try_from(viewsync::host_of(address).unwrap_or(address).to_owned());
        match connector(keys).connect(host.map_err(unreachable)?, stream).await {
            Ok(stream) => {
                let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
                let leaf = chain.first().expect("the handshake has verified one").clone();
                keys.check(&leaf).map(|()| Dialled::Tls(stream.into(), leaf))
            }
            Err(error) if !met_plaintext(&error) => {
                Err(unreachable(explain_handshake(&error, &error)))
            }
            Err(_) if self.fleet.allow_plaintext() == Plaintext::Everyone => {
                Ok(Dialled::Plain(self.dialler.connect(address).await.map_err(unreachable)?))
            }
            Err(error) if answered_in_plaintext(&error) => {
                Err(unreachable(format!("it does not answer in TLS: {HOW_TO_TURN_ON}")))
            }
            Err(_) => Err(unreachable("it hung up during the TLS handshake")),
        }
    }

    async fn wait_for_witnesses(
        &self,
        keys: &Keys,
        leaf: &CertificateDer<'_>,
    ) -> Result<(), RequestError> {
        let server = keys.revocations.server_of(leaf);
        let lack = |poll: &Poll| {
            let all = BTreeSet::from_iter(poll.answered.iter().chain(&server));
            if all.iter().filter(|it| !keys.revocations.covers_name(it)).count() < poll.needed {
                return Some(UNVOUCHED);
            }
            (!poll.has_lists && !keys.has_own_source).then_some(UNINFORMED)
        };
        let mut poll = keys.witnesses.0.lock().await;
        poll.take_if(|it| {
            it.token.as_ref().map(Token::reveal) != self.token.as_ref().map(Token::reveal)
        });
        if poll
            .as_ref()
            .is_none_or(|it| lack(it).is_some() && it.ended.elapsed() > POLL_AGAIN_AFTER)
        {
            *poll = Some(self.poll(keys, LONGEST_POLL.min(self.timeout / 2)).await);
        }
        poll.as_ref().map_or(Some(UNVOUCHED), lack).map_or(Ok(()), |why| Err(unreachable(why)))
    }

    /// Asks some servers for their revocations, which they give with any token or none, and gives them the client's timeout to answer.
    pub(crate) async fn learn_revocations(&self) {
        if let Some(keys) = &self.keys {
            self.poll(keys, self.timeout).await;
        }
    }

    async fn poll(&self, keys: &Keys, within: Duration) -> Poll {
        let others = self.fleet.servers().iter().filter(|it| {
            Some(&it.name) != keys.me.as_ref() && !keys.revocations.covers_name(&it.name)
        });
        // A seed can say that it is the whole fleet.
        let (ports, least) = match &*keys.seeds {
            [] if !self.fleet.servers().is_empty() => {
                (Vec::from_iter(others.filter_map(|it| it.http.clone())), 1)
            }
            seeds => (seeds.to_vec(), 2),
        };
        let mut asking = JoinSet::new();
        for address in fastrand::choose_multiple(ports, MOST_ASKED) {
            let client = self.clone();
            asking.spawn(timeout(within, async move { client.ask_for_lists(&address).await }));
        }
        let needed = least.max(asking.len() / 2 + 1);
        let answers = Vec::from_iter(asking.join_all().await.into_iter().flatten().flatten());
        let has_lists = answers.iter().any(|it| it.1 == Shown::SameToken);
        let answered = answers.into_iter().map(|it| it.0);
        let answered = answered.filter(|it| Some(it) != keys.me.as_ref()).collect();
        Poll { token: self.token.clone(), answered, needed, has_lists, ended: Instant::now() }
    }

    /// Returns whose key has answered, and what it has shown.
    async fn ask_for_lists(&self, address: &str) -> Option<(Name, Shown)> {
        let known = &self.keys.as_ref()?.revocations;
        match self.dial(address, |it| &it.greeting).await.ok()? {
            Dialled::Tls(mut stream, leaf) => {
                let shown = greeting::greet(&mut stream, self.token.as_ref(), known).await.ok()?;
                Some((known.server_of(&leaf)?, shown))
            }
            Dialled::Plain(_) => None,
        }
    }
}
