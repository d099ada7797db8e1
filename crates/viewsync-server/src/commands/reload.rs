//! `viewsync reload`: SIGHUP for a whole fleet, with answers.

use std::process::ExitCode;

use viewsync::Name;
use viewsync_ops::RequestError;

use super::target::{self, RunningFleet, TROUBLE};
use super::text::{count, few, say, say_problems};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Only these servers
    servers: Vec<Name>,
    #[command(flatten)]
    target: RunningFleet,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let client = args.target.client()?;
    let replies = client.reload(&target::servers(client.fleet(), &args.servers)?).await;

    let (mut refused, mut unreachable, mut differing) = (Vec::new(), Vec::new(), Vec::new());
    for (server, reply) in &replies {
        match reply {
            Ok(reloaded) if !reloaded.agrees_with(client.fleet()) => differing.push(server),
            Ok(_) => {}
            Err(RequestError::Refused(why)) => refused.push((server, why)),
            Err(RequestError::Unreachable(why)) => unreachable.push((server, why)),
        }
    }
    let reloaded = replies.len() - refused.len() - unreachable.len() - differing.len();
    say(format_args!("{reloaded} of {} reloaded", count(replies.len(), "server")));
    if !differing.is_empty() {
        let servers = few(&differing, 8);
        say(format_args!(
            "{servers} read a file with other servers or rosters: copy this one there"
        ));
    }
    say_problems("refused by", refused.iter().copied());
    say_problems("no answer from", unreachable.iter().copied());

    Ok(match (refused.len() + differing.len(), unreachable.len()) {
        (0, 0) => ExitCode::SUCCESS,
        (0, _) => TROUBLE.into(),
        _ => ExitCode::FAILURE,
    })
}
