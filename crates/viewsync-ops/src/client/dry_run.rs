//! Asking every server what it would make of a file, without sending each the whole of it.
//!
//! With its census, the file of 6,000 servers is megabytes long. An application's verdict rests only on those
//! and on the fleet that its server runs, so a few servers of each kind judge for the rest. What else a server
//! could refuse is in a short excerpt.

use std::collections::{BTreeMap, BTreeSet};

use hyper::Method;
use viewsync::Name;

use super::{Client, RequestError, to_body};
use crate::census::Census;
use crate::requests::{DryRun, Preview, Verdict};

/// How many servers of one kind are sent the whole file.
const JUDGES: usize = 8;

type Verdicts = BTreeMap<Name, Result<Verdict, RequestError>>;

impl Client {
    /// Asks these servers what they would make of this client's fleet. Nothing changes. A refusal is
    /// an application's.
    pub async fn preview(
        &self,
        servers: impl IntoIterator<Item = &Name>,
        census: &Census,
    ) -> BTreeMap<Name, Result<Preview, RequestError>> {
        let sent = Some(Census { is_by_record: self.is_by_record, ..census.clone() });
        let whole = to_body(&DryRun { fleet: self.fleet.to_toml(), census: sent });
        let mut judges = Vec::from_iter(servers.into_iter().cloned());
        let rest = judges.split_off(JUDGES.min(judges.len()));
        let (mut previews, mut unjudged) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (server, reply) in self.send_excerpts(rest, census).await {
            match reply {
                Ok(own) => unjudged.entry(own.kind.clone()).or_default().push((server, own)),
                Err(error) => _ = previews.insert(server, Err(error)),
            }
        }
        // What kind a judge had said that it is, since a refusal does not say.
        let mut kinds = BTreeMap::<Name, String>::new();
        while !judges.is_empty() {
            let verdicts: Verdicts =
                self.ask_each(&judges, Method::POST, "/check", whole.clone()).await;
            for (judge, reply) in verdicts {
                let kind = match &reply {
                    Ok(verdict) => Some(&verdict.kind),
                    Err(RequestError::Refused(_)) => kinds.get(&judge),
                    Err(RequestError::Unreachable(_)) => None,
                };
                let reply = reply.as_ref().map_err(Clone::clone);
                for (server, own) in kind.and_then(|it| unjudged.remove(it)).unwrap_or_default() {
                    previews.insert(server, reply.clone().map(|verdict| preview(&own, verdict)));
                }
                previews.insert(judge, reply.map(|verdict| preview(verdict, verdict)));
            }
            let next = unjudged.values_mut().flat_map(|it| it.drain(..JUDGES.min(it.len())));
            kinds = next.map(|(server, own)| (server, own.kind)).collect();
            judges = kinds.keys().cloned().collect();
        }
        previews
    }

    async fn send_excerpts(&self, servers: Vec<Name>, census: &Census) -> Verdicts {
        let mut groups = BTreeMap::<&Name, BTreeSet<&Name>>::new();
        let filed = self.fleet.groups().iter().map(|it| (&it.name, &it.roster));
        for (group, roster) in
            filed.chain(census.started.iter().map(|(name, it)| (name, &it.roster)))
        {
            roster.iter().for_each(|server| _ = groups.entry(server).or_default().insert(group));
        }
        let requests = Vec::from_iter(servers.iter().map(|server| {
            let excerpt = self.fleet.excerpt(server, &groups.remove(server).unwrap_or_default());
            let body = to_body(&DryRun { fleet: excerpt.to_toml(), census: None });
            (server.clone(), server.clone(), body)
        }));
        self.ask_all(self.at_once(), Method::POST, "/check-own", requests).await
    }
}

/// One server's own verdict, with the configurations that a judge of its kind has given for its groups.
fn preview(own: &Verdict, judge: &Verdict) -> Preview {
    let prepared =
        |group: &Name| Some((group.clone(), judge.preview.configurations.get(group)?.clone()));
    Preview {
        refusal: own.preview.refusal.clone(),
        configurations: own.own_groups.iter().filter_map(prepared).collect(),
        start_vetoes: own.preview.start_vetoes.clone(),
    }
}
