//! The other end of the operator port: asking many servers at once.

mod dial;
pub(crate) mod directory;
mod dry_run;
mod fences;
pub(crate) mod greeting;
pub(crate) mod start_vetoes;
pub(crate) mod trust;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{Method, Request};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use viewsync::directory::Record;
use viewsync::tls::Revocations;
use viewsync::{Fleet, Format, Name, Plan, Server, ServerStatus, Standing, Token};

use self::dial::Dialler;
use self::start_vetoes::foreseen_vetoes;
use self::trust::Keys;
use crate::census::Census;
use crate::error::Error;
use crate::reload::{Reloaded, Reloader};
use crate::requests::{Founding, Inquiry, Layout, Own, Removal, Report, Sought};
use crate::roll_file::RollFile;
use crate::survey::Survey;

/// Few enough to fit a limit of 1,024 open files. Within that, a twelfth of a fleet can be dead for the
/// price of one timeout.
const AT_ONCE: (usize, usize) = (128, 512);
/// Room for the status of a server in hundreds of the largest groups.
const MAX_ANSWER_BYTES: usize = 16 << 20;
/// Orders for different groups may all go to one server, which takes only so many connections.
const ORDERS_AT_ONCE: usize = 32;
/// How many servers are tried in turn, for a question that any can answer.
const MOST_JUDGES: usize = 3;
/// The longest that [`Server::found`] waits for a group to form.
const FORMING_TAKES: Duration = Duration::from_secs(10);
/// An application's answer may be megabytes long, or wait for its group.
const APPLICATION_TAKES: Duration = Duration::from_secs(10);
const LOST: &str = "the fleet has had it, and no record that answers lists it";

/// Why a server gave no answer, or the answer with which it refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// It could not be asked, or did not answer in time.
    #[error("{0}")]
    Unreachable(String),
    /// It said no.
    #[error("{0}")]
    Refused(String),
}

fn unreachable(problem: impl ToString) -> RequestError {
    RequestError::Unreachable(problem.to_string())
}

/// Talks to the operator ports that a fleet lists, with the fleet's authority and token.
#[derive(Clone)]
pub struct Client {
    fleet: Arc<Fleet>,
    keys: Option<Keys>,
    token: Option<Token>,
    timeout: Duration,
    dialler: Arc<Dialler>,
    record: Option<Arc<Record>>,
    /// Whether its fleet is a record's, and not a file's.
    pub(crate) is_by_record: bool,
    /// Whether a record has been sought, and none was found.
    pub(crate) found_no_record: bool,
    /// Whether a command has found one before, with the same file.
    pub(crate) has_noted_a_record: bool,
    /// A command's, which is to have each record that it acts on.
    pub(crate) roll: Option<RollFile>,
    /// Servers that may have groups, and that it cannot ask unless its fleet lists them.
    pub(crate) lost: Arc<BTreeSet<Name>>,
    /// The servers that its next survey takes for silent.
    missed: Arc<Mutex<BTreeMap<Name, RequestError>>>,
}

impl Client {
    /// Reads the fleet's `ca.pem` and operator token, if it has them. Each server gets `timeout` to
    /// answer, once its name has been looked up.
    pub fn new(fleet: impl Into<Arc<Fleet>>, timeout: Duration) -> Result<Client, Error> {
        let fleet = fleet.into();
        let token = fleet.auth().operator_token()?;
        let known = viewsync::read_revocations(&fleet, None)?;
        Client::knowing(fleet, token, known, timeout)
    }

    /// For a caller that has read its token and its revocations.
    pub(crate) fn knowing(
        fleet: Arc<Fleet>,
        token: Option<Token>,
        known: Option<Revocations>,
        timeout: Duration,
    ) -> Result<Client, Error> {
        token.iter().try_for_each(Client::check_token)?;
        let keys = fleet.tls_dir().zip(known).map(|(dir, known)| Keys::of_command(dir, known));
        let keys = keys.transpose()?;
        Ok(Client::with_secrets(fleet, token, keys, timeout))
    }

    /// The operator token that it presents, if the fleet has one.
    pub fn token(&self) -> Option<&Token> {
        self.token.as_ref()
    }

    /// Fails if this operator token cannot go in an HTTP header.
    pub fn check_token(token: &Token) -> Result<(), Error> {
        let fits = token.reveal().bytes().all(|it| it.is_ascii_graphic() || b" \t".contains(&it));
        if fits { Ok(()) } else { Err(Error::UnusableToken) }
    }

    /// For a server that calls the others, with the secrets that it has in force.
    pub(crate) fn of_server(server: &Server, reloader: &Reloader, timeout: Duration) -> Client {
        let keys = reloader.authority().zip(server.credentials()).map(|(authority, ours)| {
            Keys::new(
                authority,
                ours.revocations().clone(),
                Some((server.name().clone(), reloader.witnesses.clone())),
            )
        });
        let mut client = Client::with_secrets(server.fleet(), reloader.token(), keys, timeout);
        client.is_by_record = reloader.follows_a_record();
        client.found_no_record = !client.is_by_record;
        client
    }

    fn with_secrets(
        fleet: Arc<Fleet>,
        token: Option<Token>,
        keys: Option<Keys>,
        timeout: Duration,
    ) -> Client {
        Client {
            fleet,
            keys,
            token,
            timeout,
            dialler: Arc::default(),
            record: None,
            is_by_record: false,
            found_no_record: false,
            has_noted_a_record: false,
            roll: None,
            lost: Arc::default(),
            missed: Arc::default(),
        }
    }

    /// The fleet whose servers it talks to.
    pub fn fleet(&self) -> &Fleet {
        &self.fleet
    }

    fn at_once(&self) -> usize {
        (self.fleet.servers().len() / 12).clamp(AT_ONCE.0, AT_ONCE.1)
    }

    /// Asks every server of the fleet for its status, and then where it stands in the groups that
    /// are not running. A group may have run on any of them, whatever this fleet says of its roster.
    pub async fn survey(&self) -> Survey {
        self.survey_knowing(None, None).await
    }

    /// As [`Client::survey`], and asks about this group even if only servers that it has left remember it.
    pub async fn survey_with(&self, group: &Name) -> Survey {
        self.survey_knowing(None, Some(group)).await
    }

    /// As [`Client::survey`], for a server that need not ask itself.
    pub(crate) async fn survey_knowing(
        &self,
        own: Option<(Own<'_>, Report)>,
        also: Option<&Name>,
    ) -> Survey {
        let (own, report) = own.unzip();
        let me = own.map(|it| it.server);
        let mut survey = self.statuses(report, |_| true).await;
        survey.conflicts = self.conflicts(&survey).await;
        let mut groups = survey.groups();
        groups.extend(self.fleet.groups().iter().map(|spec| &spec.name).chain(also));
        groups.retain(|group| survey.primaries(group).is_empty());
        if groups.is_empty() {
            return survey;
        }
        let first =
            Inquiry { groups: groups.into_iter().cloned().collect(), only_with_trace: true };
        self.ask_for_other_layouts(&mut survey).await;
        self.ask_for_past_rosters(&mut survey, &first.groups, own).await;
        let mut inquiries = vec![(survey.answers.keys().cloned().collect(), first.clone())];
        let mut asked = BTreeSet::new();
        while !inquiries.is_empty() {
            self.inquire(&mut survey, inquiries, me).await;
            let mut next = BTreeMap::<Name, Inquiry>::new();
            // A server with no trace of a group still has a say, if an answer names it.
            for group in &first.groups {
                let participants = survey.participants(group);
                for server in participants.named() {
                    if participants.of(server).is_none()
                        && survey.answers.contains_key(server)
                        && asked.insert((server.clone(), group))
                    {
                        next.entry(server.clone()).or_default().groups.push(group.clone());
                    }
                }
            }
            inquiries = next.into_iter().map(|(server, it)| (vec![server], it)).collect();
        }
        survey.vetoed = foreseen_vetoes(self, &survey, &first.groups).await;
        survey
    }

    /// Fills in [`Survey::unlisted`] and [`Survey::lacking`]. This fleet's file, and those of a group's
    /// participants, may all be from before a move. Returns each roster of the other files.
    pub async fn ask_for_other_layouts(&self, survey: &mut Survey) -> Vec<(Name, Vec<Name>)> {
        let (ours, mut all_rosters) = (self.fleet.layout_digest(), Vec::new());
        let mut unknown = BTreeMap::<u32, Vec<Name>>::new();
        for status in survey.answers.values().filter(|it| it.layout_digest != ours) {
            unknown.entry(status.layout_digest).or_default().push(status.server.clone());
        }
        // A layout is long, so one server speaks for all that have the same.
        while !unknown.is_empty() {
            let asked = Vec::from_iter(unknown.values_mut().filter_map(Vec::pop));
            for (server, reply) in self.ask_each(&asked, Method::GET, "/layout", Bytes::new()).await
            {
                let Layout { servers, digest, rosters } =
                    reply.unwrap_or_else(|why| survey.lose(server.clone(), &why));
                all_rosters.extend(rosters);
                let listed: BTreeSet<_> = servers.iter().collect();
                let lacking = survey.answers.keys().filter(|it| !listed.contains(it)).cloned();
                let lacking = Arc::new(BTreeSet::from_iter(lacking));
                let alike = [unknown.remove(&digest).unwrap_or_default(), vec![server]].concat();
                let unlisted = servers.into_iter().filter(|it| self.fleet.server(it).is_none());
                survey.unlisted.extend(unlisted.map(|it| (it, alike[0].clone())));
                survey.lacking.extend(alike.into_iter().map(|it| (it, lacking.clone())));
            }
            unknown.retain(|_, servers| !servers.is_empty());
        }
        all_rosters
    }

    /// Every file may have been put back since a move.
    async fn ask_for_past_rosters(
        &self,
        survey: &mut Survey,
        groups: &[Name],
        own: Option<Own<'_>>,
    ) {
        let describe = |group: &Name| {
            let all = survey.descriptions(group).into_iter();
            Vec::from_iter(all.map(|it| Sought::Described(group.clone(), it)))
        };
        let sought: Vec<_> = groups.iter().flat_map(describe).collect();
        let (named, described) = (to_body(&groups), to_body(&sought));
        // Descriptions are long, so of the servers that remember the same rivals, only one is sent them.
        let mut digests = BTreeSet::from([0]);
        let others = survey
            .answers
            .values()
            .filter(|it| own.is_none_or(|me| *me.server.name() != it.server));
        let (mut by_layout, mut replies) = (BTreeMap::<u32, Vec<_>>::new(), BTreeMap::new());
        let (ours, asked) = (self.fleet.layout_digest(), BTreeSet::from_iter(groups));
        let may_know_more = |it: &&ServerStatus| {
            let unsettled = &survey.vitals[&it.server].unsettled;
            (it.layout_digest, it.past_digest) != (ours, 0)
                || unsettled.iter().any(|it| asked.contains(it))
        };
        for it in others.filter(may_know_more) {
            let body = if digests.insert(it.past_digest) { &described } else { &named };
            let request = (it.server.clone(), it.server.clone(), body.clone());
            by_layout.entry(it.layout_digest).or_default().push(request);
        }
        // Each server of a present file has been asked, or is among the unlisted.
        for (layout, requests) in by_layout {
            let path = format!("/rosters?layout={layout}");
            replies.extend(self.ask_all(self.at_once(), Method::POST, &path, requests).await);
        }
        replies.extend(
            own.map(|me| (me.server.name().clone(), Ok(me.past_rosters(&sought, Some(ours))))),
        );
        for (server, reply) in replies {
            let by_group = match reply {
                Ok(by_group) => by_group,
                // An older build keeps none. Any other refusal meets the next question too.
                Err(RequestError::Refused(_)) => continue,
                Err(error) => survey.lose(server, &error),
            };
            for (group, rosters) in by_group {
                survey.past_servers.entry(group).or_default().extend(rosters.servers().cloned());
            }
        }
    }

    /// Any one server can judge, so the next is asked only if one has stopped answering.
    async fn conflicts(&self, survey: &Survey) -> BTreeMap<Name, String> {
        let census = Census::of_running(survey);
        let judges = survey.answers.keys().filter(|_| census.started.len() > 1);
        for server in judges.take(MOST_JUDGES) {
            let replies = self.ask_each([server], Method::POST, "/conflicts", to_body(&census));
            if let Some((_, Ok(conflicts))) = replies.await.pop_first() {
                return conflicts;
            }
        }
        BTreeMap::new()
    }

    async fn inquire(
        &self,
        survey: &mut Survey,
        inquiries: Vec<(Vec<Name>, Inquiry)>,
        me: Option<&Server>,
    ) {
        let (mut own, mut requests) = (None, Vec::new());
        for (servers, inquiry) in inquiries {
            let body = to_body(&inquiry);
            for server in servers {
                match me.filter(|me| *me.name() == server) {
                    Some(me) => own = Some((server, inquiry.put_to(me))),
                    None => requests.push((server.clone(), server, body.clone())),
                }
            }
        }
        let mut replies: BTreeMap<Name, Result<BTreeMap<Name, Standing>, _>> =
            self.ask_all(self.at_once(), Method::POST, "/standings", requests).await;
        replies.extend(own.map(|(me, reply)| (me, reply.map_err(unreachable))));
        for (server, reply) in replies {
            for (group, standing) in reply.unwrap_or_else(|error| survey.lose(server, &error)) {
                survey.standings.entry(group).or_default().push(standing);
            }
        }
    }

    /// Only a managed fleet's record can rule that out.
    pub(crate) fn may_have_had(&self, server: &Name, group: &Name) -> bool {
        self.record.as_ref().is_none_or(|it| it.site(group, server).is_some())
    }

    pub(crate) async fn statuses(
        &self,
        own: Option<Report>,
        is_asked: impl Fn(&Name) -> bool,
    ) -> Survey {
        let servers = self.fleet.servers().iter().map(|spec| &spec.name).filter(|it| is_asked(it));
        let others = servers.filter(|it| own.as_ref().is_none_or(|own| own.status.server != **it));
        let missed =
            std::mem::take(&mut *self.missed.lock().unwrap_or_else(PoisonError::into_inner));
        let others = others.filter(|it| !missed.contains_key(*it));
        let mut replies = self.ask_each(others, Method::GET, "/status", Bytes::new()).await;
        replies.extend(missed.into_iter().map(|(server, why)| (server, Err(why))));
        replies.extend(own.map(|own| (own.status.server.clone(), Ok(own))));

        let (record, found_no_record) = (self.record.clone(), self.found_no_record);
        let has_noted_a_record = self.has_noted_a_record;
        let mut survey =
            Survey { record, found_no_record, has_noted_a_record, ..Survey::default() };
        let lost = self.lost.iter().filter(|it| self.fleet.server(it).is_none() && is_asked(it));
        survey.unreachable.extend(lost.map(|it| (it.clone(), LOST.to_owned())));
        for (server, reply) in replies {
            match reply.and_then(|it| {
                self.check_sender(&server, &it.status.server, &it.status.cluster).and(Ok(it))
            }) {
                Ok(it) if it.status.newest_format < Format::OLDEST => {
                    let why =
                        "it runs 0.2.0, which this release cannot work with: see docs/upgrades.md";
                    survey.unreachable.insert(server, why.into());
                }
                Ok(Report { status, vitals }) => {
                    survey.vitals.insert(server.clone(), vitals);
                    survey.answers.insert(server, status);
                }
                Err(error) => _ = survey.unreachable.insert(server, error.to_string()),
            }
        }
        survey
    }

    /// Asks one server for its status.
    pub async fn status(&self, server: &Name) -> Result<ServerStatus, RequestError> {
        let asking = self.ask(server, Method::GET, "/status", Bytes::new());
        let Report { status, .. } = self.within(server, self.timeout, asking).await?;
        self.check_sender(server, &status.server, &status.cluster).and(Ok(status))
    }

    /// A wrong address in the file can lead to another server, which would answer for itself.
    fn check_sender(
        &self,
        dialled: &Name,
        server: &Name,
        cluster: &Name,
    ) -> Result<(), RequestError> {
        match server == dialled && cluster == self.fleet.cluster() {
            true => Ok(()),
            false => {
                Err(unreachable(format_args!("{server} of cluster {cluster} is at its address")))
            }
        }
    }

    /// Tells each of these servers to read its own copy of the fleet file again.
    pub async fn reload(&self, servers: &[Name]) -> BTreeMap<Name, Result<Reloaded, RequestError>> {
        self.ask_to_reload(servers, "/reload", Bytes::new()).await
    }

    /// The same, but those that refuse are asked again with this census. A server that was away may take a
    /// group that has started since for a new one, which would take the data of a group that has been removed.
    pub async fn reload_knowing(
        &self,
        servers: &[Name],
        census: &Census,
    ) -> BTreeMap<Name, Result<Reloaded, RequestError>> {
        let mut replies = self.reload(servers).await;
        let refusals = replies.iter().filter(|(_, it)| matches!(it, Err(RequestError::Refused(_))));
        let refusing = Vec::from_iter(refusals.map(|(server, _)| server.clone()));
        let again = self.ask_to_reload(&refusing, "/reload?census", to_body(census)).await;
        replies.extend(again.into_iter().filter(|(_, it)| it.is_ok()));
        replies
    }

    async fn ask_to_reload(
        &self,
        servers: &[Name],
        path: &str,
        body: Bytes,
    ) -> BTreeMap<Name, Result<Reloaded, RequestError>> {
        let replies = self.ask_each::<Reloaded>(servers, Method::POST, path, body);
        let check = |(at, reply): (Name, Result<Reloaded, _>)| {
            let reply =
                reply.and_then(|it| self.check_sender(&at, &it.server, &it.cluster).and(Ok(it)));
            (at, reply)
        };
        replies.await.into_iter().map(check).collect()
    }

    /// Tells the servers that answered this survey which of these groups it found running with no member
    /// that wants a change. One that does not hear it only stays more careful than it need be.
    pub async fn settle(&self, survey: &Survey, groups: &[Name]) {
        let settled = |group: &Name| {
            let [view] = survey.primaries(group)[..] else { return None };
            let is_content = |server| {
                let wanted = survey.status(server, group).and_then(|it| it.wanted.as_ref());
                wanted.is_some_and(|it| it.roster == view.configuration.roster)
            };
            let are_content = view.members.iter().all(|it| is_content(&it.server));
            are_content.then(|| (group.clone(), &view.configuration.roster))
        };
        let running: BTreeMap<_, _> = groups.iter().filter_map(settled).collect();
        let requests = Vec::from_iter(survey.vitals.iter().filter_map(|(server, vitals)| {
            let news = vitals.unsettled.iter().filter_map(|group| running.get_key_value(group));
            let news = BTreeMap::from_iter(news);
            (!news.is_empty()).then(|| (server.clone(), server.clone(), to_body(&news)))
        }));
        self.ask_all::<()>(self.at_once(), Method::POST, "/settled", requests).await;
    }

    /// Gives each group's plan to its founder, which answers once it is in the new primary or has
    /// given up. The answers are by group.
    pub async fn found(
        &self,
        plans: impl IntoIterator<Item = (Name, Plan)>,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        self.found_at("/found", plans).await
    }

    async fn found_at(
        &self,
        path: &str,
        plans: impl IntoIterator<Item = (Name, Plan)>,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        let mut orders = BTreeMap::<Name, usize>::new();
        let requests = Vec::from_iter(plans.into_iter().map(|(group, plan)| {
            *orders.entry(plan.founder.clone()).or_default() += 1;
            (group.clone(), plan.founder.clone(), to_body(&Founding { group, plan }))
        }));
        let are_spread = orders.values().all(|it| *it <= ORDERS_AT_ONCE);
        let at_once = if are_spread { self.at_once() / 4 } else { ORDERS_AT_ONCE };
        let patient = Client { timeout: self.timeout + FORMING_TAKES, ..self.clone() };
        patient.ask_all(at_once, Method::POST, path, requests).await
    }

    /// Tells each of these servers to drop a group and forget it.
    pub async fn remove(
        &self,
        servers: &[Name],
        group: &Name,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        let body = to_body(&Removal { group: group.clone() });
        self.ask_each(servers, Method::POST, "/remove", body).await
    }

    async fn ask_each<T: DeserializeOwned + Send + 'static>(
        &self,
        servers: impl IntoIterator<Item = &Name>,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> BTreeMap<Name, Result<T, RequestError>> {
        let requests: Vec<_> = servers
            .into_iter()
            .map(|server| (server.clone(), server.clone(), body.clone()))
            .collect();
        self.ask_all(self.at_once(), method, path, requests).await
    }

    /// Each request is the name to file its answer under, a server, and a body.
    async fn ask_all<T: DeserializeOwned + Send + 'static>(
        &self,
        at_once: usize,
        method: Method,
        path: &str,
        requests: impl IntoIterator<Item = (Name, Name, Bytes)>,
    ) -> BTreeMap<Name, Result<T, RequestError>> {
        let turns = Arc::new(Semaphore::new(at_once));
        let mut asking = JoinSet::new();
        for (key, server, body) in requests {
            let (client, turns, method) = (self.clone(), turns.clone(), method.clone());
            let path = path.to_owned();
            asking.spawn(async move {
                let _turn = turns.acquire().await;
                (
                    key,
                    client
                        .within(&server, client.timeout, client.ask(&server, method, &path, body))
                        .await,
                )
            });
        }
        asking.join_all().await.into_iter().collect()
    }

    async fn ask<T: DeserializeOwned>(
        &self,
        server: &Name,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, RequestError> {
        serde_json::from_slice(&self.ask_for_bytes(server, method, path, body).await?)
            .map_err(|error| unreachable(format_args!("its answer cannot be read: {error}")))
    }

    async fn ask_for_bytes(
        &self,
        server: &Name,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Bytes, RequestError> {
        let address = self.address_of(server)?;
        let request = self.request(address, method, path, body)?;
        exchange(self.connect(address).await?, request).await
    }

    fn request(
        &self,
        address: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Request<Full<Bytes>>, RequestError> {
        let mut request = (Request::builder().method(method).uri(path))
            .header(HOST, address)
            .header(CONTENT_TYPE, "application/json");
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {}", token.reveal()));
        }
        request.body(Full::new(body)).map_err(unreachable)
    }

    /// Gives these servers the lists of revoked certificates.
    pub async fn revoke(
        &self,
        servers: impl IntoIterator<Item = &Name>,
        revocations: &Revocations,
    ) -> BTreeMap<Name, Result<(), RequestError>> {
        let lists = revocations.lists();
        let body = to_body(&Vec::from_iter(lists.iter().map(|it| &it[..])));
        self.ask_each(servers, Method::POST, "/revoked", body).await
    }

    /// Puts a request to what a server's program has given [`Operations::answer_with`](crate::Operations::answer_with).
    pub async fn ask_application(
        &self,
        server: &Name,
        request: &impl Serialize,
    ) -> Result<Bytes, RequestError> {
        let asking = self.ask_for_bytes(server, Method::POST, "/app", to_body(request));
        self.within(server, self.timeout + APPLICATION_TAKES, asking).await
    }

    async fn within<T>(
        &self,
        server: &Name,
        timeout: Duration,
        reply: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        self.within_at(self.address_of(server)?, timeout, reply).await
    }

    /// A slow name server says nothing of the server, so the time begins after the lookup.
    async fn within_at<T>(
        &self,
        address: &str,
        timeout: Duration,
        reply: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        self.dialler.look_up(address).await.map_err(unreachable)?;
        let late = |_| Err(unreachable(format_args!("no answer in {timeout:?}")));
        let outcome = tokio::time::timeout(timeout, reply).await.unwrap_or_else(late);
        if let Err(RequestError::Unreachable(_)) = outcome {
            self.dialler.forget(address);
        }
        outcome
    }

    fn address_of(&self, server: &Name) -> Result<&str, RequestError> {
        let address = self.fleet.server(server).and_then(|spec| spec.http.as_deref());
        address.ok_or_else(|| unreachable("no `http` address in the fleet file"))
    }
}

/// A connection, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

fn to_body(request: &impl Serialize) -> Bytes {
    serde_json::to_vec(request).expect("every key is a string").into()
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<Full<Bytes>>,
) -> Result<Bytes, RequestError> {
    let handshake = hyper::client::conn::http1::handshake(TokioIo::new(stream));
    let (mut sender, connection) = handshake.await.map_err(unreachable)?;
    let answer =
        async move { body_of(sender.send_request(request).await.map_err(unreachable)?).await };
    tokio::join!(answer, connection).0
}

async fn body_of(response: hyper::Response<hyper::body::Incoming>) -> Result<Bytes, RequestError> {
    let (head, body) = response.into_parts();
    let body = Limited::new(body, MAX_ANSWER_BYTES).collect().await.map_err(unreachable)?;
    let body = body.to_bytes();
    if head.status.is_success() {
        return Ok(body);
    }
    let reason = String::from_utf8_lossy(&body[..body.len().min(1024)]);
    Err(RequestError::Refused(reason.trim().replace(char::is_control, " ")))
}
