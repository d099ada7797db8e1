//! Who may use the client ports, by the fleet file and the tokens that it names.

use std::sync::Arc;

use tokio::sync::watch;
use viewsync::{Permission, Plaintext, Server, Token};
use viewsync_engine::{Category, Rules};
use viewsync_ops::Secrets;
use viewsync_resp::{Gate, Operator, Security, User};

pub fn security(server: &Server, secrets: &Secrets) -> anyhow::Result<Security> {
    let fleet = server.fleet();
    let all_of = |token: &Token| Vec::from_iter(token.secrets().map(String::from));
    // Any user closes the port to strangers, which those for metrics alone must not do.
    let users = fleet.users().iter().filter(|_| fleet.authenticates_clients());
    // A user's token is missing only between a reload's two steps, and the second brings another call.
    let users = users.map(|(name, spec)| {
        let tokens = secrets.user_tokens().get(name).map(all_of).unwrap_or_default();
        let categories = spec.allow.iter().copied().filter_map(category);
        let rules = Rules::encode(name, categories, &spec.keys, &spec.channels);
        (name.to_string(), Arc::new(User { name: name.to_string(), tokens, rules }))
    });
    Ok(Security {
        tokens: secrets.client_token()?.as_ref().map(all_of).unwrap_or_default(),
        users: users.collect(),
        tls: server.credentials().map(|credentials| credentials.server_config()),
        allow_plaintext: fleet.allow_plaintext() >= Plaintext::Clients,
        insecure: fleet.insecure(),
        operator: match secrets.operator_token()? {
            Some(token) => Operator::Tokens(all_of(&token)),
            None => Operator::AnyClient,
        },
    })
}

fn category(permission: Permission) -> Option<Category> {
    Some(match permission {
        Permission::Read => Category::Read,
        Permission::Write => Category::Write,
        Permission::Script => Category::Script,
        Permission::Pubsub => Category::PubSub,
        Permission::Flush => Category::Flush,
        Permission::Config => Category::Config,
        Permission::Metrics => return None,
    })
}

pub async fn follow_reloads(server: &Server, mut secrets: watch::Receiver<Secrets>, gate: Gate) {
    while secrets.changed().await.is_ok() {
        let new = security(server, &secrets.borrow_and_update());
        if let Err(error) = new.and_then(|new| Ok(gate.replace(new)?)) {
            tracing::error!(%error, "the client port keeps its old token");
        }
    }
}
