//! What `POST /directory` takes, in the tagged codec of format 8, and sending it.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::{Arc, Mutex};

use http_body_util::Full;
use hyper::body::Bytes;
use hyper::header::{CONNECTION, HeaderValue, UPGRADE};
use hyper::upgrade::Upgraded;
use hyper::{Method, StatusCode};
use hyper_util::rt::TokioIo;
use minicbor::{Decode, Encode};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use viewsync::directory::{
    Basis, Custody, Description, Edit, Generation, GroupEntry, Offer, Record, ServerEntry, Summary,
    Version, decode, encode,
};
use viewsync::{Fleet, Name};

use super::{Client, FORMING_TAKES, RequestError, Stream, body_of, unreachable};

const PATH: &str = "/directory";
/// What a connection becomes, for a server's reports.
pub(crate) const REPORTS: HeaderValue = HeaderValue::from_static("viewsync-reports");

#[derive(Debug, Encode, Decode)]
pub(crate) struct Envelope {
    #[n(0)]
    pub cluster: Name,
    /// A wrong address can lead to another server, which must not promise in this one's place. A seed may be any.
    #[n(1)]
    pub to: Option<Name>,
    #[n(2)]
    pub request: Request,
}

/// A request about the directory. The answer is `()` unless it says otherwise, and only the controller takes the last three.
#[derive(Debug, Clone, Encode, Decode)]
pub enum Request {
    /// Gets an [`Answer`](viewsync::directory::Answer), after a promise to this generation if there is one.
    #[n(0)]
    Look(#[n(0)] Option<Generation>),
    /// Gets the server's copy, as an optional [`Record`].
    #[n(1)]
    Fetch,
    /// Is refused unless the server is running this description, and could be adopted.
    #[n(2)]
    Compare(#[n(0)] Description),
    /// Has the server sync an offer.
    #[n(3)]
    Take(#[n(0)] Offer),
    /// Starts the directory's group.
    #[n(4)]
    Start,
    /// Turns the connection over to this server's reports, and the offers that answer them.
    #[n(5)]
    Report(#[n(0)] Name),
    /// Gets a summary, and the record unless it is at this version.
    #[n(6)]
    Show(#[n(0)] Version),
    /// Gets what came of it.
    #[n(7)]
    Change(#[n(0)] Command),
}

/// What can be asked of the controller. Each can be repeated.
#[derive(Debug, Clone, Encode, Decode)]
pub enum Command {
    /// Makes an edit.
    #[n(0)]
    Apply(#[n(0)] Edit),
    /// Only judges one.
    #[n(1)]
    Check(#[n(0)] Edit),
    /// Creates groups, with this mark.
    #[n(2)]
    Create(#[n(0)] BTreeMap<Name, GroupEntry>, #[n(1)] u64),
    /// Removes the group of this name and mark, unless it has changed. Release 0.4.0 gives no basis.
    #[n(3)]
    Remove(#[n(0)] Name, #[n(1)] u64, #[n(2)] Option<Basis>),
    /// Adds a server.
    #[n(4)]
    Join(#[n(0)] Name, #[n(1)] ServerEntry),
    /// Takes the next step towards retiring one.
    #[n(5)]
    Retire {
        /// The server.
        #[n(0)]
        server: Name,
        /// The operator's word that it is switched off, and will never start with its files.
        #[n(1)]
        is_erased: bool,
    },
    /// Drains these servers, or undoes that.
    #[n(6)]
    Drain(#[n(0)] Vec<Name>, #[n(1)] bool),
    /// Holds the controller's own moves, or releases them.
    #[n(7)]
    Hold(#[n(0)] bool),
    /// Begins a rebalancing.
    #[n(8)]
    Rebalance,
    /// Puts these into the record, if it is still at this version. A repeat is refused.
    #[n(10)]
    Entrust(#[n(0)] Version, #[n(1)] BTreeMap<Name, Custody>),
    /// The same for a record in doubt, once its roll call waits for nothing else.
    #[n(11)]
    Settle {
        /// The version at which the application has asked its groups.
        #[n(0)]
        based_on: Version,
        /// What it has learnt.
        #[n(1)]
        custody: BTreeMap<Name, Custody>,
        /// That is all, so the doubt ends.
        #[n(2)]
        is_last: bool,
    },
    /// Begins a roll call, if the record is still at this version.
    #[n(12)]
    Doubt(#[n(0)] Version),
    /// Takes these servers off the roll, if there is a roll call. They must be erased before they start again.
    #[n(13)]
    Gone(#[n(0)] Vec<Name>),
    /// Takes the next step towards taking back a server that the record has lost. The first begins a roll call.
    #[n(14)]
    TakeBack(#[n(0)] Name, #[n(1)] ServerEntry),
}

#[derive(Debug, Encode, Decode)]
pub(crate) struct Shown {
    #[n(0)]
    pub record: Option<Record>,
    #[n(1)]
    pub summary: Summary,
}

#[derive(Debug, Encode, Decode)]
pub(crate) enum Outcome {
    /// This version has it, and may have yet to be published.
    #[n(0)]
    Done(#[n(0)] Version),
    #[n(1)]
    NotYet(#[n(0)] String),
    #[n(2)]
    Refused(#[n(0)] String),
}

/// An operator port, and the server that must be there.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Port {
    pub address: String,
    pub server: Option<Name>,
}

impl Port {
    pub fn of(record: &Record, server: &Name) -> Option<Port> {
        let address = record.description().servers.get(server)?.http.clone()?;
        Some(Port { address, server: Some(server.clone()) })
    }

    pub fn of_directory(record: &Record) -> Vec<Port> {
        record.directory_servers().iter().filter_map(|it| Port::of(record, it)).collect()
    }
}

impl Client {
    /// The same client, for other servers.
    pub fn with_fleet(&self, fleet: Fleet) -> Client {
        Client { fleet: fleet.into(), record: None, missed: Arc::default(), ..self.clone() }
    }

    /// These have only just had their time to answer, so its next survey does not wait for them again.
    pub(crate) fn having_missed(self, silent: BTreeMap<Port, RequestError>) -> Client {
        let is_ours = |(port, why): (Port, RequestError)| {
            let server = port.server.filter(|it| self.address_of(it) == Ok(&port.address))?;
            Some((server, why))
        };
        let missed = Arc::new(Mutex::new(silent.into_iter().filter_map(is_ours).collect()));
        Client { missed, ..self }
    }

    /// Its surveys take this record's word for where each group can be.
    pub(crate) fn with_record(self, record: Arc<Record>) -> Client {
        Client { record: Some(record), ..self }
    }

    /// Puts a request to each of these servers. [`Request`] says what each is answered with.
    pub async fn ask_directories<T: for<'b> Decode<'b, ()> + Send + 'static>(
        &self,
        requests: impl IntoIterator<Item = (Name, Request)>,
    ) -> BTreeMap<Name, Result<T, RequestError>> {
        let (mut replies, mut asked) = (BTreeMap::new(), Vec::new());
        for (server, request) in requests {
            match self.address_of(&server) {
                Ok(it) => asked.push((Port { address: it.into(), server: Some(server) }, request)),
                Err(error) => _ = replies.insert(server, Err(error)),
            }
        }
        let answers = self.ask_ports(asked).join_all().await;
        replies.extend(answers.into_iter().filter_map(|(port, it)| Some((port.server?, it))));
        replies
    }

    pub(crate) fn ask_ports<T: for<'b> Decode<'b, ()> + Send + 'static>(
        &self,
        requests: impl IntoIterator<Item = (Port, Request)>,
    ) -> JoinSet<(Port, Result<T, RequestError>)> {
        let (turns, mut asking) = (Arc::new(Semaphore::new(self.at_once())), JoinSet::new());
        for (port, request) in requests {
            let (client, turns) = (self.clone(), turns.clone());
            asking.spawn(async move {
                let _turn = turns.acquire().await;
                let answer = client.ask_port(&port, request).await;
                (port, answer)
            });
        }
        asking
    }

    pub(crate) async fn ask_port<T: for<'b> Decode<'b, ()>>(
        &self,
        port: &Port,
        request: Request,
    ) -> Result<T, RequestError> {
        let timeout = match request {
            Request::Start => self.timeout + 2 * FORMING_TAKES,
            Request::Change(_) | Request::Take(_) | Request::Look(Some(_)) => 3 * self.timeout,
            _ => self.timeout,
        };
        let request =
            self.request(&port.address, Method::POST, PATH, self.envelope(port, request))?;
        let answer = async { super::exchange(self.connect(&port.address).await?, request).await };
        decode(&self.within_at(&port.address, timeout, answer).await?).map_err(unreachable)
    }

    /// A connection for this server's reports, if the controller is at that port.
    pub(crate) async fn open_reports(&self, port: &Port, me: &Name) -> Upgrade {
        let body = self.envelope(port, Request::Report(me.clone()));
        let mut request = self.request(&port.address, Method::POST, PATH, body)?;
        request.headers_mut().extend([(CONNECTION, UPGRADE.into()), (UPGRADE, REPORTS)]);
        self.within_at(&port.address, self.timeout, async {
            upgrade(self.connect(&port.address).await?, request).await
        })
        .await
    }

    fn envelope(&self, port: &Port, request: Request) -> Bytes {
        let (cluster, to) = (self.fleet.cluster().clone(), port.server.clone());
        encode(&Envelope { cluster, to, request }).into()
    }
}

type Upgrade = Result<TokioIo<Upgraded>, RequestError>;

/// It is boxed because the compiler could not otherwise see that its callers are `Send`.
fn upgrade(
    stream: Box<dyn Stream>,
    request: hyper::Request<Full<Bytes>>,
) -> Pin<Box<dyn Future<Output = Upgrade> + Send>> {
    Box::pin(upgrade_on(stream, request))
}

async fn upgrade_on(
    stream: impl Stream + 'static,
    request: hyper::Request<Full<Bytes>>,
) -> Upgrade {
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.map_err(unreachable)?;
    let upgraded = async move {
        let response = sender.send_request(request).await.map_err(unreachable)?;
        if response.status() != StatusCode::SWITCHING_PROTOCOLS {
            return body_of(response).await.and(Err(unreachable("it takes no reports")));
        }
        hyper::upgrade::on(response).await.map(TokioIo::new).map_err(unreachable)
    };
    tokio::join!(upgraded, connection.with_upgrades()).0
}
