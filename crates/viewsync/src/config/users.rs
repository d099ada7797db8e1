//! Named users: `[users.NAME]` in a fleet file.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use viewsync_proto::Name;

use super::error::ConfigError;
use super::spec::Auth;
use super::token::Token;

/// One user of a cache, or of the metrics.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct UserSpec {
    /// Holds its token, or two during a change.
    pub token_file: PathBuf,
    /// What it may do.
    pub allow: Vec<Permission>,
    /// Its keys, as patterns of `KEYS`.
    #[serde(default)]
    pub keys: Vec<String>,
    /// Its channels, likewise.
    #[serde(default)]
    pub channels: Vec<String>,
}

/// A kind of request that a user may make.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    /// Reading and listing its keys, and hearing of their changes.
    Read,
    /// Changing its keys.
    Write,
    /// Running and loading scripts, which can do only what the user can.
    Script,
    /// Publishing and subscribing.
    Pubsub,
    /// Removing every key, or every script.
    Flush,
    /// Choosing the keyspace events that a server sends.
    Config,
    /// Reading `/metrics` at the operator port.
    Metrics,
}

impl UserSpec {
    /// Whether it may do anything at a cache's client port.
    pub fn is_client(&self) -> bool {
        self.allow.iter().any(|it| *it != Permission::Metrics)
    }
}

pub(super) fn load_tokens(
    users: &BTreeMap<Name, UserSpec>,
    auth: &Auth,
) -> Result<BTreeMap<Name, Token>, ConfigError> {
    let mut holders = BTreeMap::new();
    if !users.is_empty() {
        let others =
            [("the clients", auth.client_token()), ("the operator", auth.operator_token())];
        // One of these that cannot be read is reported by whatever needs it.
        for (holder, token) in others {
            let secrets = token.iter().flatten().flat_map(Token::secrets);
            holders.extend(secrets.map(|it| (it.to_owned(), holder.to_owned())));
        }
    }
    let load = |(name, spec): (&Name, &UserSpec)| {
        let (token, own) = (Token::load(&spec.token_file)?, format!("user {name}"));
        let mut earlier = token.secrets().filter_map(|it| holders.insert(it.into(), own.clone()));
        if let Some(other) = earlier.find(|it| *it != own) {
            let problem = format!("{own} has the same token as {other}: give each its own");
            return Err(ConfigError::new(problem).in_file(&spec.token_file));
        }
        drop(earlier);
        Ok((name.clone(), token))
    };
    users.iter().map(load).collect()
}
