//! Request rates, latency and sizes: of a server, of a group, and of the fleet.

use serde::{Deserialize, Serialize};
use viewsync::{Format, Name, ServerSpec};

use crate::survey::Survey;
use crate::usage::Requests;
use crate::vitals::{Clients, Vitals};

/// Requests in about the last ten seconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// How many were answered each second.
    pub per_s: f64,
    /// How many failed each second, through no fault of the client's.
    pub failed_per_s: f64,
    /// Half were answered within this. It is a bucket's upper bound.
    pub p50_ms: Option<f64>,
    /// Likewise for 99 in 100.
    pub p99_ms: Option<f64>,
}

/// One server of the file, across its groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ServerFigures {
    /// Its name.
    pub server: Name,
    /// Its rack, by the file.
    pub rack: Option<String>,
    /// Its build, if it answered.
    pub build: Option<String>,
    /// The newest format that that has.
    pub newest_format: Option<Format>,
    /// What its own clients have asked.
    pub traffic: Option<Traffic>,
    /// Its client port.
    pub clients: Option<Clients>,
    /// The share of the time for which it has lately been stalled, from 0 to 1.
    pub stalled: Option<f64>,
    /// The memory that its process holds.
    pub resident_bytes: Option<u64>,
    /// How long its certificate has left.
    pub certificate_lasts_s: Option<i64>,
}

/// One group's load and size.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct GroupFigures {
    /// The member that carries out its requests, if its program has one do so.
    pub owner: Option<Name>,
    /// How many sends it takes in each second.
    pub sends_per_s: f64,
    /// Its requests, timed at the owner.
    pub traffic: Option<Traffic>,
    /// Its program keeps keys, but no server that answers has loaded this group's.
    #[serde(default)]
    pub is_size_unknown: bool,
    /// How many keys it has.
    pub keys: Option<u64>,
    /// What they take.
    pub bytes: Option<u64>,
    /// The most that they may take.
    pub limit_bytes: Option<u64>,
    /// Whether it makes room by itself.
    #[serde(default)]
    pub evicts: bool,
}

impl Vitals {
    fn per_s(&self, count: f64) -> f64 {
        1e3 * count / self.span_ms.max(1000) as f64
    }

    pub(super) fn stalled_share(&self) -> f64 {
        (self.per_s(self.stalled_ms as f64) / 1e3).min(1.0)
    }
}

impl Traffic {
    /// Of these servers' own clients.
    pub(super) fn at<'a>(servers: impl IntoIterator<Item = &'a Vitals>) -> Option<Traffic> {
        Traffic::of(servers.into_iter().filter_map(|it| Some((it, &it.usage.as_ref()?.requests))))
    }

    fn of<'a>(counts: impl Iterator<Item = (&'a Vitals, &'a Requests)>) -> Option<Traffic> {
        let (mut sum, mut all) = (None::<Traffic>, Requests::default());
        for (vitals, requests) in counts {
            let sum = sum.get_or_insert_default();
            sum.per_s += vitals.per_s(requests.count());
            sum.failed_per_s += vitals.per_s(requests.failed.values().map(|it| *it as f64).sum());
            all.add(requests);
        }
        Some(Traffic { p50_ms: all.quantile_ms(0.5), p99_ms: all.quantile_ms(0.99), ..sum? })
    }
}

impl ServerFigures {
    pub(super) fn of(spec: &ServerSpec, survey: &Survey) -> ServerFigures {
        let (status, vitals) = (survey.answers.get(&spec.name), survey.vitals.get(&spec.name));
        ServerFigures {
            server: spec.name.clone(),
            rack: spec.rack.as_deref().map(String::from),
            build: status.map(|it| it.build.clone()),
            newest_format: status.map(|it| it.newest_format),
            traffic: Traffic::at(vitals),
            clients: vitals.and_then(|it| it.clients),
            stalled: vitals.map(Vitals::stalled_share),
            resident_bytes: vitals.and_then(|it| it.resident_bytes),
            certificate_lasts_s: vitals.and_then(|it| it.certificate_lasts_s),
        }
    }
}

impl GroupFigures {
    pub(super) fn of(group: &Name, members: &[Name], survey: &Survey) -> GroupFigures {
        let all = || members.iter().filter_map(|it| survey.vitals.get(it));
        let copies = || all().filter_map(|it| Some((it, it.usage.as_ref()?.groups.get(group)?)));
        let owns = |it: &&Name| survey.vitals.get(*it).is_some_and(|it| it.owns.contains(group));
        let sends = all().filter_map(|it| Some(it.per_s(*it.sends.get(group)? as f64)));
        let loaded = copies().filter(|(_, copy)| !copy.is_loading);
        let best = loaded.max_by_key(|(vitals, _)| vitals.owns.contains(group)).map(|it| it.1);
        GroupFigures {
            owner: members.iter().find(owns).cloned(),
            sends_per_s: sends.fold(0.0, |sum, it| sum + it),
            traffic: Traffic::of(copies().map(|(vitals, copy)| (vitals, &copy.requests))),
            is_size_unknown: best.is_none() && copies().next().is_some(),
            keys: best.map(|it| it.keys),
            bytes: best.map(|it| it.bytes),
            limit_bytes: best.map(|it| it.limit_bytes),
            evicts: best.is_some_and(|it| it.evicts),
        }
    }
}
