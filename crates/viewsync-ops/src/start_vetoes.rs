//! The application's check of a group that an operator is about to start, by `init` or by `force`.
//!
//! This is what keeps two groups of the cache from holding one key. Servers do not watch each other's
//! groups, so only a command that has surveyed the fleet can tell.

use std::collections::BTreeMap;

use viewsync::Name;

use crate::census::Census;
use crate::client::{Client, RequestError};
use crate::reload::Preview;
use crate::survey::Survey;

/// For each of these groups that may not be started, why not. Call it on the survey that the order
/// rests on. Give only groups that have a plan, since each is taken not to be running anywhere.
pub async fn start_vetoes(
    client: &Client,
    survey: &Survey,
    groups: &[Name],
) -> BTreeMap<Name, String> {
    let census = Census { starting: groups.iter().cloned().collect(), ..Census::of(survey) };
    let previews = client.preview(survey.answers.keys(), &census).await;
    let veto = |group: &Name| {
        let mut vetoes = previews.iter().filter_map(|(server, preview)| {
            veto_at(server, preview.as_ref(), group, survey, &census)
        });
        Some((group.clone(), vetoes.next()?))
    };
    groups.iter().filter_map(veto).collect()
}

fn veto_at(
    server: &Name,
    preview: Result<&Preview, &RequestError>,
    group: &Name,
    survey: &Survey,
    census: &Census,
) -> Option<String> {
    let joined = survey.status(server, group);
    let preview = match preview {
        Ok(preview) => preview,
        Err(RequestError::Refused(why)) => return Some(format!("{server} refuses: {why}")),
        // The others judge by the same census, so only the group's own servers have to answer.
        Err(RequestError::Unreachable(why)) => {
            return joined.map(|_| format!("{server} has stopped answering: {why}"));
        }
    };
    if let Some(why) = preview.start_vetoes.get(group) {
        return Some(format!("{server} refuses: {why}"));
    }
    // The operator's file was judged, but a group with no record starts from its servers' files.
    let wanted = joined?.wanted.as_ref().filter(|_| !census.has_started(group))?;
    preview.configurations.get(group).is_none_or(|judged| judged.app != wanted.app).then(|| {
        format!("the file at {server} has other settings: copy this one there, and reload")
    })
}
