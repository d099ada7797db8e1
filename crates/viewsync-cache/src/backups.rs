//! Takes the snapshots that `backup` asks for, on behalf of the operator's thread.

use tokio::sync::{mpsc, oneshot};
use viewsync::Name;
use viewsync_ops::Operations;

use crate::group_member::GroupMember;

const NOT_THE_OWNER: &str = "it is not the group's owner";

/// Something to do with a group's replica. It is dropped if this server is not in the group.
pub type Visit = (Name, Box<dyn FnOnce(&mut GroupMember) + Send>);

pub fn serve(operations: &Operations) -> mpsc::UnboundedReceiver<Visit> {
    let (visits, to_make) = mpsc::unbounded_channel();
    viewsync_backup::serve(operations, move |group| {
        let visits = visits.clone();
        async move {
            let read =
                visit(&visits, &group, GroupMember::begin_backup).await.ok_or(NOT_THE_OWNER)?;
            read.await.map_err(|why| why.to_string())?;
            let data = |member: &mut GroupMember| {
                let (summary, replica) = (member.replica().summary(), member.replica());
                summary.is_owner.then(|| (replica.data(), summary.is_halted, replica.lost_in()))
            };
            Ok(visit(&visits, &group, data).await.ok_or(NOT_THE_OWNER)?)
        }
    });
    to_make
}

async fn visit<T: Send + 'static>(
    visits: &mpsc::UnboundedSender<Visit>,
    group: &Name,
    look: fn(&mut GroupMember) -> Option<T>,
) -> Option<T> {
    let (tell, seen) = oneshot::channel();
    visits.send((group.clone(), Box::new(move |member| drop(tell.send(look(member)))))).ok()?;
    seen.await.ok()?
}
