//! `viewsync serve`: groups for programs in any language, over the Redis protocol.
//!
//! `docs/sidecar.md` describes the commands. [`request`] reads them and [`replies`] words the
//! answers; a [`client`] is one connection. A connection that joins takes the server's [`slot`] in
//! that group and reads its [`stream`]. In a [`channel`], the sidecar takes the slot itself.

mod admin;
mod calls;
mod channel;
mod client;
mod heap;
mod replies;
mod request;
mod slot;
mod snapshots;
mod stream;
mod waiting;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::sync::watch;
use viewsync::{Name, Plaintext, Server, Token};
use viewsync_ops::{Secrets, print_line};
use viewsync_resp::{Gate, Limits, Listener, Operator, Security, Unread};

use channel::Channels;
use client::Client;
use slot::MemberSlots;

/// How long clients get, after the groups have been left, to read their last events and outcomes.
const FAREWELL: Duration = Duration::from_millis(200);
/// The replies that all clients together may leave unread.
const MAX_UNREAD_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
#[group(skip)]
pub struct ServeArgs {
    #[command(flatten)]
    service: viewsync_ops::ServeArgs,
    /// Bind the client port here instead of at this server's `client` address
    #[arg(long, value_name = "HOST:PORT")]
    client_listen: Option<String>,
    /// Serve clients on this Unix socket too
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct DevArgs {
    #[command(flatten)]
    cluster: viewsync_ops::DevArgs,
    /// Also make a group for programs to join, with every server on its roster (repeatable)
    #[arg(long = "group", value_name = "NAME")]
    groups: Vec<Name>,
    /// The order of those groups' messages
    #[arg(long, default_value = "sender", value_parser = ["sender", "total"])]
    order: String,
}

pub async fn serve(args: ServeArgs) -> anyhow::Result<ExitCode> {
    let service = args.service.start().await?;
    let server = service.server().clone();

    let address =
        args.client_listen.or_else(|| server.fleet().server(server.name())?.client.clone());
    ensure!(
        address.is_some() || args.socket.is_some(),
        "clients have nowhere to connect: set `client` under [servers.{}], or pass --socket",
        server.name()
    );
    let mut limits = Limits::default();
    limits.clients = viewsync_ops::room_for_clients(&server, limits.clients);
    let secrets = service.operations().watch_secrets();
    let mut listener = Listener::new(limits.clone(), security(&server, &secrets.borrow())?);
    service.operations().watch_clients(limits.clients, listener.head_count());
    if let Some(path) = &args.socket {
        listener.bind_unix(path)?;
    }
    if let Some(address) = &address {
        for socket in service.listen_for_clients(address)? {
            listener.add_tcp(socket)?;
        }
    }

    let slots = Arc::new(MemberSlots::new(server.clone(), limits));
    let channels = Arc::new(Channels::new(slots.clone()));
    let (gate, unread) = (listener.gate(), Unread::new(MAX_UNREAD_BYTES));
    let admin = service.operations().group_admin();
    let new_client = {
        let channels = channels.clone();
        move || Client::new(slots.clone(), channels.clone(), admin.clone(), unread.open())
    };
    let mut status = ExitCode::FAILURE;
    tokio::select! {
        biased;
        () = channels.run() => {}
        () = heap::keep_trimmed() => {}
        () = follow_reloads(&server, secrets, gate) => {}
        () = listener.serve(new_client) => {}
        () = async {
            status = service.run().await;
            tokio::time::sleep(FAREWELL).await;
        } => {}
    }
    Ok(status)
}

pub async fn dev(DevArgs { cluster, groups, order }: DevArgs) -> anyhow::Result<()> {
    let groups: Vec<&str> = groups.iter().map(|name| &**name).collect();
    ensure!(!groups.contains(&"chat"), "`chat` is the channel: give the group another name");
    let (first, last) = (cluster.port, cluster.port.saturating_add(cluster.servers - 1));
    print_line(format!("listen:  redis-cli -p {last} -r -1 NEXT chat"));
    print_line(format!("talk:    redis-cli -p {first} SEND chat hello"));
    let settings_of = |group: &str| match group {
        "chat" => "app.channel = true\n".to_owned(),
        _ => format!("order = {order:?}\n"),
    };
    Ok(cluster.run(&[&["chat"], &groups[..]].concat(), settings_of).await?)
}

fn security(server: &Server, secrets: &Secrets) -> anyhow::Result<Security> {
    let fleet = server.fleet();
    let token = secrets.client_token().context("cannot read the clients' token")?;
    if let Some((name, _)) = fleet.users().iter().find(|(_, it)| it.is_client()) {
        anyhow::bail!(
            "a sidecar has no keys or channels for user {name}: allow it only \"metrics\""
        );
    }
    Ok(Security {
        tokens: token.iter().flat_map(Token::secrets).map(String::from).collect(),
        tls: server.credentials().map(|credentials| credentials.server_config()),
        allow_plaintext: fleet.allow_plaintext() >= Plaintext::Clients,
        insecure: fleet.insecure(),
        // A sidecar with no operator port need not have that token, and then has no operator.
        operator: match secrets.operator_token() {
            Ok(Some(token)) => Operator::Tokens(token.secrets().map(String::from).collect()),
            Ok(None) => Operator::AnyClient,
            Err(_) => Operator::default(),
        },
        ..Security::default()
    })
}

/// Never returns: clients are served until the server has shut down, and a little longer.
async fn follow_reloads(server: &Server, mut secrets: watch::Receiver<Secrets>, gate: Gate) {
    while secrets.changed().await.is_ok() {
        let new = security(server, &secrets.borrow_and_update());
        if let Err(error) = new.and_then(|new| Ok(gate.replace(new)?)) {
            tracing::error!("the clients' old token stays in force: {error:#}");
        }
    }
    std::future::pending().await
}
