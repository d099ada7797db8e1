//! What the operator port answers.

use std::collections::BTreeMap;
use std::fmt;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{self, HeaderValue};
use hyper::upgrade::OnUpgrade;
use hyper::{Request, StatusCode};
use hyper_util::rt::TokioIo;
use prometheus_client::registry::Registry;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use viewsync::directory::{LocalCopy, Version, is_directory_group};
use viewsync::{Name, Server};

use super::access;
use super::callers::Caller;
use super::glance::Glance;
use crate::census::Census;
use crate::client::Client;
use crate::client::directory::REPORTS;
use crate::managed::{Keeper, Reply};
use crate::metrics::{self, Scrape, Waited};
use crate::output::lost_log_lines;
use crate::overview::Overview;
use crate::owned::OwnedGroups;
use crate::part::Part;
use crate::readiness::Readiness;
use crate::reload::Reloader;
use crate::renewal::Renewal;
use crate::requests::{DryRun, Founding, Inquiry, Layout, Own, Removal, Report};
use crate::vitals::{Monitor, Vitals};

const JSON: &str = "application/json";
const TEXT: &str = "text/plain; charset=utf-8";
const NOT_READY: &str = "not ready";
const OWNER: &str = "/owner/";
const POLICY: &str =
    "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";
/// Room for the file of some 20,000 servers, with its census.
const MAX_BODY_BYTES: usize = 16 << 20;
/// How long the server's runtime may take to run a task before it counts as stuck.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const LONGEST_WAIT_SAMPLED: Duration = Duration::from_millis(750);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// However many pages are open, a server makes no more than 200 requests a second for them.
const SURVEY_REST_PER_SERVER: Duration = Duration::from_millis(5);
const SURVEY_LEAST_REST: Duration = Duration::from_millis(500);

type Response = hyper::Response<Full<Bytes>>;

type Answer = Pin<Box<dyn Future<Output = Result<Vec<u8>, String>> + Send>>;

/// The program's own part of the port.
pub(crate) struct Answerer(pub Box<dyn Fn(serde_json::Value) -> Answer + Send + Sync>);

impl fmt::Debug for Answerer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Answerer")
    }
}

type HearOrder = dyn Fn(&Name, Option<&[Name]>) + Send + Sync;

/// Is told of each group that an operator is about to start, or removes.
#[derive(Clone)]
pub(crate) struct OrderWatcher(pub Arc<HearOrder>);

impl fmt::Debug for OrderWatcher {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("OrderWatcher")
    }
}

/// What the operator port knows.
#[derive(Debug)]
pub(crate) struct Port {
    server: Server,
    /// The runtime that the server runs on.
    pub home: Handle,
    pub monitor: Monitor,
    pub renewal: Option<Renewal>,
    pub reloader: Arc<Reloader>,
    pub keeper: Arc<Keeper>,
    waited: Mutex<Waited>,
    app_metrics: Mutex<Registry>,
    pub answerer: OnceLock<Answerer>,
    pub order_watcher: OnceLock<OrderWatcher>,
    readiness: Readiness,
    pub(crate) owned: OwnedGroups,
    /// Whether the server is ready. Finding out takes the lock that the groups work under.
    glance: Glance<bool>,
    /// The same for each of its groups.
    glance_at_groups: Glance<Arc<BTreeMap<Name, Option<String>>>>,
    /// The latest overview as JSON, and when it goes stale. Locked while a new one is gathered.
    survey: tokio::sync::Mutex<Option<(Bytes, Instant)>>,
}

impl Port {
    pub(crate) fn new(
        server: Server,
        home: Handle,
        reloader: Reloader,
        copy: Option<LocalCopy>,
    ) -> Port {
        let reloader = Arc::new(reloader);
        let keeper = Keeper::new(server.clone(), home.clone(), reloader.clone(), copy);
        Port {
            readiness: Readiness::new(&server, keeper.clone()),
            monitor: Monitor::default(),
            renewal: server.credentials().cloned().map(Renewal::new),
            keeper,
            server,
            home,
            reloader,
            waited: Mutex::default(),
            app_metrics: Mutex::default(),
            owned: OwnedGroups::default(),
            answerer: OnceLock::new(),
            order_watcher: OnceLock::new(),
            glance: Glance::default(),
            glance_at_groups: Glance::default(),
            survey: tokio::sync::Mutex::default(),
        }
    }

    pub(crate) fn server(&self) -> &Server {
        &self.server
    }

    pub(crate) fn app_metrics(&self) -> MutexGuard<'_, Registry> {
        lock(&self.app_metrics)
    }

    pub(crate) fn begin_leaving(&self) {
        self.readiness.begin_leaving();
    }

    /// Must be run once, or a server that started with no note is never ready.
    pub(crate) async fn look_around(self: Arc<Self>) {
        self.readiness.look_around(|| self.look()).await;
    }

    fn own(&self) -> Own<'_> {
        Own { server: &self.server, application: self.reloader.application() }
    }

    async fn look(&self) -> Overview {
        let client = Client::of_server(&self.server, &self.reloader, SURVEY_TIMEOUT);
        Overview::of(
            client.fleet(),
            &client.survey_knowing(Some((self.own(), self.report())), None).await,
        )
    }

    /// Takes the present moment to stand for the `period` since the last call.
    pub(crate) fn sample(&self, period: Duration, is_stalled: bool) {
        let groups = self.server.sample_groups();
        // After a pause of its own, a server seems for a moment to have been waiting for all the others.
        lock(&self.waited).sample(&groups, period.min(LONGEST_WAIT_SAMPLED));
        self.monitor.sample(&groups, if is_stalled { period } else { Duration::ZERO });
    }

    pub(super) async fn respond(
        &self,
        request: Request<Incoming>,
        private: bool,
        caller: &Caller,
    ) -> Response {
        let (mut request, body) = request.into_parts();
        let upgrade = request.extensions.remove::<OnUpgrade>();
        let method = match request.method.as_str() {
            "HEAD" => "GET",
            method => method,
        };
        let route = (method, request.uri.path());
        let token = self.reloader.token();
        let check = |token| access::check(&request, private, token, &self.server.fleet());
        let readers =
            if route == ("GET", "/metrics") { self.reloader.metrics_tokens() } else { Vec::new() };
        let access = readers
            .iter()
            .fold(check(token.as_ref()), |so_far, it| so_far.or_else(|_| check(Some(it))));
        if access.is_ok() {
            caller.trust();
        }
        let file = |kind, text: &'static str| reply(StatusCode::OK, kind, text);
        let query = request.uri.query().unwrap_or_default();
        let based_on = || values_of("record", query).find_map(|it| it.parse().ok());
        match (route, access) {
            (("GET", "/healthz"), _) => self.health().await,
            (("GET", "/readyz"), access) => match &Vec::from_iter(values_of("group", query))[..] {
                [] => self.readiness(access.is_ok()).await,
                groups => self.readiness_of(groups, access.is_ok()).await,
            },
            (("GET", path), _) if path.starts_with(OWNER) => self.owner(&path[OWNER.len()..]).await,
            (("GET", "/"), _) => file("text/html", include_str!("../page/index.html")),
            (("GET", "/page.css"), _) => file("text/css", include_str!("../page/page.css")),
            (("GET", "/page.js"), _) => file("text/javascript", include_str!("../page/page.js")),
            (("GET", "/text.js"), _) => file("text/javascript", include_str!("../page/text.js")),
            (("GET", "/figures.js"), _) => {
                file("text/javascript", include_str!("../page/figures.js"))
            }
            (_, Err((status, why))) => say(status, why),
            (("GET", "/metrics"), _) => self.metrics(),
            (("GET", "/status"), _) => json(&self.report()),
            (("GET", "/layout"), _) => json(&Layout::of(&self.server.fleet())),
            (("GET", "/fleet"), _) => self.overview().await,
            (("POST", "/reload"), _) if query == "census" => {
                with_body(body, |it| self.reload(it)).await
            }
            (("POST", "/reload"), _) => self.reload(Census::default()).await,
            (("POST", "/check"), _) => with_body(body, async |it| self.check(it)).await,
            (("POST", "/check-own"), _) => with_body(body, async |it| self.check_own(it)).await,
            (("POST", "/conflicts"), _) => {
                with_body(body, async |it| json(&self.reloader.application().conflicts(&it))).await
            }
            (("POST", "/standings"), _) => with_body(body, async |it| self.standings(&it)).await,
            (("POST", "/rosters"), _) => {
                let known = values_of("layout", query).find_map(|it| it.parse().ok());
                with_body(body, async |it: Vec<_>| json(&self.own().past_rosters(&it, known))).await
            }
            (("POST", "/app"), _) => with_body(body, |it| self.ask_application(it)).await,
            (("POST", "/directory"), _) => self.directory(body, upgrade).await,
            (("POST", "/revoked"), _) => with_body(body, |it| self.revoke(it)).await,
            (("POST", "/settled"), _) => with_body(body, async |it| self.settled(&it)).await,
            (("POST", "/fences"), _) => {
                with_body(body, |it| self.record_orders(it, based_on())).await
            }
            (("POST", "/found"), _) => with_body(body, |it| self.found(it, based_on())).await,
            (("POST", "/remove"), _) => with_body(body, |it| self.remove(it)).await,
            _ => say(
                StatusCode::NOT_FOUND,
                "GET /, /healthz, /readyz, /metrics, /status, /layout or /fleet; \
                 POST /app, /check, /check-own, /conflicts, /directory, /reload, /revoked, /standings, /rosters, /settled, /fences, /found or /remove",
            ),
        }
    }

    async fn directory(&self, body: Incoming, upgrade: Option<OnUpgrade>) -> Response {
        let answer = match Limited::new(body, MAX_BODY_BYTES).collect().await {
            Ok(body) => self.keeper.answer(&body.to_bytes()).await,
            Err(error) => Err(error.to_string()),
        };
        match (answer, upgrade) {
            (Ok(Reply::Bytes(bytes)), _) => reply(StatusCode::OK, "application/cbor", bytes),
            // There is one for each server of the fleet, so they are outside the limits on callers.
            (Ok(Reply::Reports(reports)), Some(upgrade)) => {
                tokio::spawn(async {
                    if let Ok(stream) = upgrade.await {
                        reports.serve(TokioIo::new(stream)).await;
                    }
                });
                let mut response = reply(StatusCode::SWITCHING_PROTOCOLS, TEXT, "");
                response.headers_mut().insert(header::UPGRADE, REPORTS);
                response
            }
            (Ok(_), None) => say(StatusCode::UPGRADE_REQUIRED, "reports need an upgrade"),
            (Err(why), _) => say(StatusCode::CONFLICT, why),
        }
    }

    async fn owner(&self, group: &str) -> Response {
        match self.owned.contains(group) {
            true => self.health().await,
            false => say(StatusCode::SERVICE_UNAVAILABLE, "this server does not own that group"),
        }
    }

    /// Says nothing about groups: restarting a server that is in a minority would lose its vote.
    async fn health(&self) -> Response {
        let server = self.server.clone();
        let has_stopped = self.home.spawn(async move { server.has_stopped() });
        match tokio::time::timeout(STUCK_AFTER, has_stopped).await {
            Ok(Ok(false)) => say(StatusCode::OK, "ok"),
            Ok(Ok(true)) => say(StatusCode::SERVICE_UNAVAILABLE, "the server has stopped"),
            _ => say(StatusCode::SERVICE_UNAVAILABLE, "the server's runtime is not running tasks"),
        }
    }

    async fn readiness(&self, may_see_why: bool) -> Response {
        let problems = match may_see_why {
            true => self.readiness.problems(),
            false if self.glance.take(|| self.readiness.problems().is_empty()).await => Vec::new(),
            false => vec![NOT_READY.into()],
        };
        ready_unless(&problems)
    }

    /// A stranger cannot tell a group that has stopped from one that does not exist.
    async fn readiness_of(&self, groups: &[String], may_see_why: bool) -> Response {
        let all = self.glance_at_groups.take(|| Arc::new(self.readiness.by_group())).await;
        let problem = |group: &String| match all.get(&**group) {
            Some(problem) => problem.clone(),
            None => Some(format!("{group:?}: this server has no part in such a group")),
        };
        match Vec::from_iter(groups.iter().filter_map(problem)) {
            problems if may_see_why || problems.is_empty() => ready_unless(&problems),
            _ => ready_unless(&[NOT_READY.into()]),
        }
    }

    fn report(&self) -> Report {
        let status = self.server.status();
        let vitals = Vitals {
            owns: self.owned.all(),
            certificate_lasts_s: self.renewal.as_ref().map(Renewal::lasts_s),
            renewal_problem: self.renewal.as_ref().and_then(Renewal::problem),
            reload_refused: self.reloader.refused(),
            unsettled: self.server.unsettled_groups(),
            keeps_fences: true,
            is_upgraded: self.server.is_upgraded(),
            ..self.monitor.vitals(&status.groups)
        };
        Report { status, vitals }
    }

    fn metrics(&self) -> Response {
        let status = self.server.status();
        let scrape = Scrape {
            parts: Part::all(&self.server, &status),
            status,
            waited: lock(&self.waited).clone(),
            reload_refused: self.reloader.refused(),
            stalled: self.monitor.stalled(),
            clients: self.monitor.clients.get().map(|read| read()),
            lost_log_lines: lost_log_lines(),
            certificate_expires: self.server.credentials().map(|ours| ours.expires()),
        };
        match scrape.encode(&self.app_metrics()) {
            Ok(body) => reply(StatusCode::OK, metrics::CONTENT_TYPE, body),
            Err(error) => say(StatusCode::INTERNAL_SERVER_ERROR, error),
        }
    }

    async fn overview(&self) -> Response {
        let mut survey = self.survey.lock().await;
        if let Some((body, _)) = survey.as_ref().filter(|(_, stale)| Instant::now() < *stale) {
            return reply(StatusCode::OK, JSON, body.clone());
        }
        let overview = self.look().await;
        let rest = (SURVEY_REST_PER_SERVER * overview.servers as u32).max(SURVEY_LEAST_REST);
        let (body, _) = survey.insert((to_json(&overview), Instant::now() + rest));
        reply(StatusCode::OK, JSON, body.clone())
    }

    pub(crate) fn reloader(&self) -> &Reloader {
        &self.reloader
    }

    async fn reload(&self, elsewhere: Census) -> Response {
        match self.reloader.reload(&elsewhere).await {
            Ok(reloaded) => json(&reloaded),
            Err(error) => say(StatusCode::CONFLICT, error),
        }
    }

    fn check(&self, DryRun { fleet, census }: DryRun) -> Response {
        let vetoes = census.as_ref().map(|it| self.keeper.vetoes(it)).unwrap_or_default();
        match self.reloader.preview(&fleet, census) {
            Ok(mut verdict) => {
                verdict.preview.start_vetoes.extend(vetoes);
                json(&verdict)
            }
            Err(error) => say(StatusCode::CONFLICT, error),
        }
    }

    fn check_own(&self, DryRun { fleet, .. }: DryRun) -> Response {
        match self.reloader.preview_own(&fleet) {
            Ok(preview) => json(&preview),
            Err(error) => say(StatusCode::CONFLICT, error),
        }
    }

    fn standings(&self, inquiry: &Inquiry) -> Response {
        match inquiry.put_to(&self.server) {
            Ok(standings) => json(&standings),
            Err(error) => say(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }

    async fn revoke(&self, lists: Vec<Vec<u8>>) -> Response {
        match self.server.revoke(&lists).await {
            Ok(()) => json(&()),
            Err(why) => say(StatusCode::CONFLICT, why),
        }
    }

    fn settled(&self, running: &BTreeMap<Name, Vec<Name>>) -> Response {
        self.server.settle_rosters(running);
        json(&())
    }

    async fn ask_application(&self, request: serde_json::Value) -> Response {
        let Some(Answerer(answer)) = self.answerer.get() else {
            return say(StatusCode::NOT_FOUND, "this server's program takes no such request");
        };
        match answer(request).await {
            Ok(bytes) => reply(StatusCode::OK, "application/octet-stream", bytes),
            Err(why) => say(StatusCode::CONFLICT, why),
        }
    }

    async fn record_orders(
        &self,
        mut fences: Vec<viewsync::Fence>,
        based_on: Option<Version>,
    ) -> Response {
        if let Err(why) =
            fences.iter().try_for_each(|it| self.keeper.check_basis(&it.group, based_on))
        {
            return json(&why);
        }
        if let Some(OrderWatcher(hear)) = self.order_watcher.get() {
            fences
                .iter()
                .filter(|it| !is_directory_group(&it.group))
                .for_each(|it| hear(&it.group, Some(&it.configuration.roster)));
        }
        fences.iter_mut().for_each(|it| it.based_on = based_on.map(|it| it.to_string()));
        let server = self.server.clone();
        self.carry_out(async move { server.record_orders(fences).await }).await
    }

    async fn found(
        &self,
        Founding { group, plan }: Founding,
        based_on: Option<Version>,
    ) -> Response {
        if let Err(why) = self.keeper.check_plan(&group, &plan, based_on) {
            return say(StatusCode::CONFLICT, why);
        }
        tracing::warn!(%group, order = ?plan.order, "an operator gives this server a plan");
        let server = self.server.clone();
        self.carry_out(async move { server.found(&group, plan).await }).await
    }

    async fn remove(&self, Removal { group }: Removal) -> Response {
        if let Err(why) = self.keeper.check_removal(&group) {
            return say(StatusCode::CONFLICT, why);
        }
        tracing::warn!(%group, "an operator removes the group");
        self.order_watcher.get().into_iter().for_each(|it| it.0(&group, None));
        let server = self.server.clone();
        self.carry_out(async move { server.remove(&group).await }).await
    }

    async fn carry_out<T: Serialize + Send + 'static>(
        &self,
        order: impl Future<Output = Result<T, viewsync::Error>> + Send + 'static,
    ) -> Response {
        match self.home.spawn(order).await {
            Ok(Ok(outcome)) => json(&outcome),
            Ok(Err(error)) => say(StatusCode::CONFLICT, error),
            Err(error) => say(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

async fn with_body<T: DeserializeOwned, F: Future<Output = Response>>(
    body: Incoming,
    answer: impl FnOnce(T) -> F,
) -> Response {
    let body = match Limited::new(body, MAX_BODY_BYTES).collect().await {
        Ok(body) => body.to_bytes(),
        Err(error) => return say(StatusCode::BAD_REQUEST, error),
    };
    match serde_json::from_slice(&body) {
        Ok(request) => answer(request).await,
        Err(error) => say(StatusCode::BAD_REQUEST, error),
    }
}

fn values_of(key: &str, query: &str) -> impl Iterator<Item = String> {
    let pairs = form_urlencoded::parse(query.as_bytes());
    pairs.filter(move |(it, _)| it == key).map(|(_, value)| value.into_owned())
}

fn ready_unless(problems: &[String]) -> Response {
    match problems {
        [] => say(StatusCode::OK, "ready"),
        _ => say(StatusCode::SERVICE_UNAVAILABLE, problems.join("\n")),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn to_json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("every key is a string").into()
}

fn json(value: &impl Serialize) -> Response {
    reply(StatusCode::OK, JSON, to_json(value))
}

fn say(status: StatusCode, line: impl fmt::Display) -> Response {
    reply(status, TEXT, format!("{line}\n"))
}

fn reply(status: StatusCode, kind: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    let challenge = (header::WWW_AUTHENTICATE, "Bearer");
    let headers = [
        (header::CONTENT_TYPE, kind),
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    let challenge = (status == StatusCode::UNAUTHORIZED).then_some(challenge);
    for (name, value) in headers.into_iter().chain(challenge) {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
