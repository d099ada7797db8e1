//! Taking up a renewed certificate unasked. Once the old one has expired, no command can reach the server to ask.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::{Mutex, watch};
use viewsync::tls::Credentials;

const LOOK_EVERY: Duration = Duration::from_secs(5);
/// How long a caller waits for a look at the disk, which may hang.
const CALLERS_WAIT: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Renewal {
    credentials: Credentials,
    /// Held by the thread that reads, so that a disk that hangs takes only one.
    reading: Arc<Mutex<()>>,
    problem: watch::Sender<Option<String>>,
}

impl Renewal {
    pub fn new(credentials: Credentials) -> Renewal {
        Renewal { credentials, reading: Arc::default(), problem: watch::Sender::new(None) }
    }

    /// The seconds until the certificate runs out.
    pub fn lasts_s(&self) -> i64 {
        match self.credentials.expires().duration_since(SystemTime::now()) {
            Ok(left) => left.as_secs() as i64,
            Err(over) => -1 - over.duration().as_secs() as i64,
        }
    }

    pub fn problem(&self) -> Option<String> {
        self.problem.borrow().clone()
    }

    pub async fn keep_looking(&self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.look().await;
        }
    }

    /// The handshake would fail with an expired certificate, and the operator may have only just replaced it.
    pub async fn before_handshake(&self) {
        if self.lasts_s() < 0 {
            let _ = tokio::time::timeout(CALLERS_WAIT, self.look()).await;
        }
    }

    async fn look(&self) {
        let reading = self.reading.clone().lock_owned().await;
        let (credentials, problem) = (self.credentials.clone(), self.problem.clone());
        let read = move || {
            let (outcome, _reading) = (credentials.renew(), reading);
            if let Ok(true) = outcome {
                tracing::info!("took up a new certificate");
            }
            let new = outcome.err().map(|error| error.to_string());
            let old = problem.send_replace(new.clone());
            if let Some(error) = new.filter(|it| Some(it) != old.as_ref()) {
                tracing::warn!("the old certificate stays in use: {error}");
            }
        };
        let _ = tokio::task::spawn_blocking(read).await;
    }
}
