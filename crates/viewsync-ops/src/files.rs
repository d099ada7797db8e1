//! Reading the fleet file and the files that it names.
//!
//! A mount can hang, under every server at once. So these are read only at a start or a reload, on a
//! thread that holds no lock and that can be abandoned. Everything else uses what was read then.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use viewsync::directory::LocalCopy;
use viewsync::tls::tokio_rustls::rustls::ClientConfig;
use viewsync::{ConfigError, Fleet, Name, Token};

use crate::error::Error;

const READ_LIMIT: Duration = Duration::from_secs(10);

/// Whatever `work` finds after the limit is thrown away, so a refused reload cannot take effect later.
pub(crate) async fn read<T: Send + 'static>(
    what: &'static str,
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let ((report, outcome), failed) = (oneshot::channel(), || Error::io(format!("read {what}")));
    // A thread of the runtime's pool would live on, and keep the megabytes that it took to parse a large file.
    std::thread::Builder::new().spawn(move || drop(report.send(work()))).map_err(failed())?;
    match tokio::time::timeout(READ_LIMIT, outcome).await {
        Ok(ended) => ended.map_err(std::io::Error::other).map_err(failed())?,
        Err(_) => Err(Error::ReadHangs { what, limit: READ_LIMIT }),
    }
}

/// A managed fleet's file need list no server.
pub(crate) async fn read_fleet(path: PathBuf, is_managed: bool) -> Result<Fleet, Error> {
    let load = if is_managed { Fleet::load_local } else { Fleet::load };
    read("the fleet file", move || Ok(load(path)?)).await
}

/// The copy of a managed fleet's record in this data directory. It blocks on the disk.
pub(crate) fn read_copy(dir: Option<&Path>) -> Result<Option<LocalCopy>, Error> {
    let Some(dir) = dir else { return Ok(None) };
    viewsync::read_copy(dir).map_err(|it| viewsync::Error::UnlistedDataDir(dir.into(), it).into())
}

/// What was found, or else that of an empty disk.
pub(crate) fn own_copy(found: Option<LocalCopy>, cluster: &Name) -> Result<LocalCopy, Error> {
    match found.as_ref().and_then(|it| it.record()).map(|it| it.cluster()) {
        Some(other) if other != cluster => Err(Error::Directory(format!(
            "the data directory has the record of cluster {other}, and not {cluster}: give this server its own"
        ))),
        _ => Ok(found.unwrap_or_else(|| LocalCopy::blank(cluster.clone()))),
    }
}

/// The tokens of a fleet, as they were read at the start or at the latest reload.
#[derive(Debug, Clone)]
pub struct Secrets {
    // A token that cannot be read is a fault only in a program that needs it.
    client_token: Result<Option<Token>, ConfigError>,
    operator_token: Result<Option<Token>, ConfigError>,
    user_tokens: BTreeMap<Name, Token>,
    /// For calling other servers' operator ports.
    pub(crate) authority: Option<Arc<ClientConfig>>,
}

impl Secrets {
    pub(crate) const FILES: &str = "the tokens and certificates";

    /// Blocks on the disk.
    pub(crate) fn load(fleet: &Fleet) -> Result<Secrets, Error> {
        Ok(Secrets {
            client_token: fleet.auth().client_token(),
            operator_token: fleet.auth().operator_token(),
            user_tokens: fleet.user_tokens()?,
            authority: fleet.tls_dir().map(viewsync::tls::client_config).transpose()?,
        })
    }

    /// The clients' token, if one is configured.
    pub fn client_token(&self) -> Result<Option<Token>, ConfigError> {
        self.client_token.clone()
    }

    /// Each named user's token.
    pub fn user_tokens(&self) -> &BTreeMap<Name, Token> {
        &self.user_tokens
    }

    /// The operators' token, if one is configured.
    pub fn operator_token(&self) -> Result<Option<Token>, ConfigError> {
        self.operator_token.clone()
    }
}
