//! Looks at groups on behalf of the operator's thread: the snapshots for `backup`, and the reports for `viewsync moves`.

use futures_util::FutureExt;
use tokio::sync::{mpsc, oneshot};
use viewsync::Name;
use viewsync_backup::Moment;
use viewsync_ops::Operations;
use viewsync_plan::pieces::Question;

use crate::group_member::GroupMember;

const NOT_THE_OWNER: &str = "it is not the group's owner";

/// Something to do with a group's replica. It is dropped if this server is not in the group.
pub type Visit = (Name, Box<dyn FnOnce(&mut GroupMember) + Send>);
type Visits = mpsc::UnboundedSender<Visit>;

pub fn serve(operations: &Operations) -> mpsc::UnboundedReceiver<Visit> {
    let (visits, to_make) = mpsc::unbounded_channel();
    let for_backups = visits.clone();
    let back_up = viewsync_backup::answerer(move |group| moment(for_backups.clone(), group));
    operations.answer_with(move |request| match serde_json::from_value(request.clone()) {
        Ok(Question::Report(group)) => report(visits.clone(), group).boxed(),
        Err(_) => back_up(request),
    });
    to_make
}

async fn moment(visits: Visits, group: Name) -> Result<Moment, String> {
    let read = visit(&visits, &group, GroupMember::begin_backup).await.ok_or(NOT_THE_OWNER)?;
    read.await.map_err(|why| why.to_string())?;
    let moment = |member: &mut GroupMember| {
        let (summary, replica) = (member.replica().summary(), member.replica());
        summary.is_owner.then(|| Moment {
            snapshot: replica.data(),
            pieces: replica.pieces_of_data(),
            is_halted: summary.is_halted,
            lost_in: replica.lost_in(),
            inherited_loss: replica.inherited_loss(),
        })
    };
    Ok(visit(&visits, &group, moment).await.ok_or(NOT_THE_OWNER)?)
}

async fn report(visits: Visits, group: Name) -> Result<Vec<u8>, String> {
    let report = |member: &mut GroupMember| {
        let (summary, replica) = (member.replica().summary(), member.replica());
        summary.is_loaded.then(|| (summary.is_owner, replica.report()))
    };
    let report = visit(&visits, &group, report).await.ok_or("it is not in the group")?;
    Ok(viewsync::directory::encode(&report))
}

async fn visit<T: Send + 'static>(
    visits: &Visits,
    group: &Name,
    look: fn(&mut GroupMember) -> Option<T>,
) -> Option<T> {
    let (tell, seen) = oneshot::channel();
    visits.send((group.clone(), Box::new(move |member| drop(tell.send(look(member)))))).ok()?;
    seen.await.ok()?
}
