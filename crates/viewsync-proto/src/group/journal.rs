//! The views that this server has installed: a line in the log for each, and the latest for operators.

use std::collections::VecDeque;
use std::time::Duration;

use super::context::Context;
use crate::name::Name;
use crate::status::{Change, ViewChange};
use crate::time::Time;
use crate::view::View;

const RECENT_VIEWS: usize = 32;

#[derive(Default)]
pub(super) struct Journal {
    pub recent: VecDeque<(Time, ViewChange)>,
    pub views: u64,
    pub flushing: Duration,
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
        let cause = || match changes {
            [] if view.id.number == 1 => format!("founded: {:?}", view.origin),
            [] => "everyone turned out to be well".to_owned(),
            _ => changes
                .iter()
                .map(|(server, change)| format!("{server}: {change:?}"))
                .collect::<Vec<_>>()
                .join(", "),
        };
        tracing::info!(
            target: "viewsync::view",
            group = %cx.charter.name, epoch = %view.id.epoch, view = view.id.number, size, cause = cause(), flush_micros,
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
}
