//! Fetching a snapshot of a group from its owner.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use minicbor::bytes::ByteVec;
use viewsync::{Name, View};
use viewsync_ops::{Client, GroupOverview, Role, Survey, few};

use crate::progress::Progress;
use crate::source::{Page, Request};

/// Time for a group to replace an owner that has just failed.
const BEGIN_WITHIN: Duration = Duration::from_secs(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A snapshot that a member has taken.
pub struct Fetch<'a> {
    client: &'a Client,
    server: &'a Name,
    pub first: Page,
}

impl<'a> Fetch<'a> {
    pub async fn begin(client: &'a Client, group: &'a GroupOverview) -> anyhow::Result<Fetch<'a>> {
        let (began, request) = (Instant::now(), Request::Begin(group.group.clone()));
        loop {
            let mut refusals = Vec::new();
            for it in group.servers.iter().filter(|it| it.role != Role::Unreachable) {
                let server = &it.server;
                match client.ask_application(server, &request).await {
                    Ok(page) => {
                        return Ok(Fetch { client, server, first: minicbor::decode(&page)? });
                    }
                    Err(why) => refusals.push(format!("{server}: {why}")),
                }
            }
            ensure!(
                began.elapsed() < BEGIN_WITHIN,
                "no member gave a snapshot ({})",
                few(refusals, 3)
            );
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// A snapshot does not name its epoch, so it counts only if the group was in the same one before and after.
    pub async fn begin_in_a_known_epoch(
        client: &'a Client,
        group: &'a GroupOverview,
        survey: &Survey,
    ) -> anyhow::Result<(Fetch<'a>, View)> {
        let epoch = |view: &View| (view.identity, view.id.epoch);
        let (began, name) = (Instant::now(), &group.group);
        let mut before = survey.primaries(name).first().map(|it| epoch(it));
        loop {
            let fetch = Fetch::begin(client, group).await?;
            let groups = client.status(fetch.server).await.map_or(Vec::new(), |it| it.groups);
            let view = groups.into_iter().find(|it| it.group == *name).and_then(|it| it.view);
            if let Some(view) = view
                && before.replace(epoch(&view)) == Some(epoch(&view))
            {
                return Ok((fetch, View::clone(&view)));
            }
            ensure!(
                began.elapsed() < BEGIN_WITHIN,
                "it may have lost data meanwhile: run this again"
            );
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// Hands over each part in turn, and shows its progress as this `step`.
    pub async fn read(
        self,
        step: &str,
        mut take: impl FnMut(ByteVec) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Fetch { client, server, first: mut page } = self;
        let (mut progress, mut bytes) = (Progress::new(None), 0);
        loop {
            bytes += page.parts.iter().map(|it| it.len() as u64).sum::<u64>();
            page.parts.into_iter().try_for_each(&mut take)?;
            let Some(ticket) = page.next else { return Ok(()) };
            progress.show(step, bytes);
            let asked = client.ask_application(server, &Request::Next(ticket)).await;
            let answer =
                asked.with_context(|| format!("{server} failed half way: run this again"))?;
            page = minicbor::decode(&answer)?;
        }
    }
}
