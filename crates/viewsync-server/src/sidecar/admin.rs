//! `CREATE` and `REMOVE`, which only the operator of a managed fleet may send.

use viewsync::Name;
use viewsync_ops::managed::GroupAdmin;
use viewsync_resp::{Command, Reply, Value};

/// A group starts only once it has been joined at every server of its roster, which takes another connection here.
pub fn call(admin: &GroupAdmin, command: Command) -> Result<Reply, Value> {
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
        Value::error(format!("ERR {error}").replace(char::is_control, " "))
    };
    let (admin, group) = (admin.clone(), name(words[0])?);
    // It goes on although the client hangs up, or reads other replies first.
    let work = match words[1..] {
        [] => tokio::spawn(async move {
            let awaited = admin.remove_group(&group).await;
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
    Ok(Reply::later(async {
        work.await.unwrap_or_else(|_| Value::error("ERR the server is stopping"))
    }))
}
