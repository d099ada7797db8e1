//! The views that this server has installed: a line in the log for each, and the latest for operators.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::context::Context;
use crate::configuration::Configuration;
use crate::name::Name;
use crate::status::{Change, Counters, ViewChange};
use crate::time::Time;
use crate::view::View;

const RECENT_VIEWS: usize = 32;

#[derive(Default)]
pub(super) struct Journal {
    recent: VecDeque<(Time, ViewChange)>,
    views: u64,
    pub catch_ups: u64,
    flushing: Duration,
    configuration: Option<Arc<Configuration>>,
}

impl Journal {
    pub fn record(
        &mut self,
        cx: &Context,
        view: &View,
        changes: &[(Name, Change)],
        flush: Duration,
    ) {
        let (size, flush_micros) = (view.members.len(), flush.as_micros() as u64);
        let before = self.configuration.replace(view.configuration.clone());
        let reconfigured = before.is_some_and(|before| before != view.configuration);
        if reconfigured {
            let Configuration { roster, delivery, order, evict_after, .. } = &*view.configuration;
            tracing::info!(group = %cx.group(), ?roster, ?delivery, ?order, ?evict_after, "took up another configuration");
        }
        let cause = || match changes {
            [] if view.id.number == 1 => format!("founded: {:?}", view.origin),
            [] if reconfigured => "reconfigured".to_owned(),
            [] => "everyone turned out to be well".to_owned(),
            _ => changes
                .iter()
                .map(|(server, change)| format!("{server}: {change:?}"))
                .collect::<Vec<_>>()
                .join(", "),
        };
        tracing::info!(
            target: "viewsync::view",
            group = %cx.group(), epoch = %view.id.epoch, view = view.id.number, size, cause = cause(), flush_micros,
            "installed a view"
        );
        if self.recent.len() == RECENT_VIEWS {
            self.recent.pop_front();
        }
        self.recent.push_back((
            cx.now,
            ViewChange { id: view.id, size, changes: changes.to_vec(), flush_micros, age_ms: 0 },
        ));
        self.views += 1;
        self.flushing += flush;
    }

    pub fn recent(&self, now: Time) -> Vec<ViewChange> {
        let aged = |(at, change): &(Time, ViewChange)| ViewChange {
            age_ms: (now - *at).as_millis() as u64,
            ..change.clone()
        };
        self.recent.iter().map(aged).collect()
    }

    pub fn add_to(&self, counters: Counters) -> Counters {
        let Journal { views, catch_ups, flushing, .. } = *self;
        Counters { views, catch_ups, flush_micros: flushing.as_micros() as u64, ..counters }
    }
}
