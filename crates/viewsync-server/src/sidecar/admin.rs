//! `CREATE` and `REMOVE`, which only the operator of a managed fleet may send.

use std::sync::{Arc, Mutex, PoisonError};

use viewsync::Name;
use viewsync::directory::Version;
use viewsync_ops::managed::GroupAdmin;
use viewsync_resp::{Command, Reply, Value};

/// One connection's way to the directory.
#[derive(Clone)]
pub struct Admin {
    groups: GroupAdmin,
    /// The server's version when the connection opened, or last had an answer to one of these commands. Its next
    /// request is no older than that, but may have waited unread ever since, while its client gave up.
    known: Arc<Mutex<Option<Version>>>,
}

impl Admin {
    pub fn new(groups: GroupAdmin) -> Admin {
        Admin { known: Arc::new(Mutex::new(groups.version())), groups }
    }

    fn known(&self) -> Option<Version> {
        *self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn catch_up(&self) {
        *self.known.lock().unwrap_or_else(PoisonError::into_inner) = self.groups.version();
    }
}

/// A group starts only once it has been joined at every server of its roster, which takes another connection here.
pub fn call(admin: &Admin, command: Command) -> Result<Reply, Value> {
    if !command.by_operator {
        return Err(Value::error("NOPERM that is for the operator: send AUTH operator TOKEN"));
    }
    let syntax = |problem: &str| Value::error(format!("ERR syntax error: {problem}"));
    let words: Vec<&str> =
        (command.args.iter().map(|it| str::from_utf8(it)).collect::<Result<_, _>>())
            .map_err(|_| syntax("the arguments must be text"))?;
    let name = |word: &str| {
        word.trim().parse::<Name>().map_err(|_| syntax("groups and servers must be names"))
    };
    let failed = |error: viewsync_ops::Error| {
        let code = if matches!(error, viewsync_ops::Error::InDoubt(_)) { "INDOUBT" } else { "ERR" };
        Value::error(format!("{code} {error}").replace(char::is_control, " "))
    };
    let (asker, known) = (admin.clone(), admin.known());
    let (admin, group) = (admin.groups.clone(), name(words[0])?);
    // It goes on although the client hangs up, or reads other replies first.
    let work = match words[1..] {
        [] => tokio::spawn(async move {
            let awaited = admin.remove_group_as_of(&group, known).await;
            awaited.map_or_else(failed, |it| {
                Value::array(it.iter().map(|it| Value::bulk(it.to_string())))
            })
        }),
        [roster, ref settings @ ..] => {
            let roster: Vec<_> = roster.split(',').map(name).collect::<Result<_, _>>()?;
            let settings = settings.join("\n");
            tokio::spawn(async move {
                admin
                    .create_group(&group, &roster, &settings)
                    .await
                    .map_or_else(failed, |()| Value::OK)
            })
        }
    };
    Ok(Reply::later(async move {
        let answer = work.await.unwrap_or_else(|_| Value::error("INDOUBT the server is stopping"));
        asker.catch_up();
        answer
    }))
}
