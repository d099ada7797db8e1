//! The server's log, and the trap that lands a fault inside a flush.
//!
//! The library logs an event as it wedges, before its promise leaves. A process that stops itself
//! there is frozen in the middle of the flush, and the library needs no back door for it.

use std::fmt::Debug;
use std::sync::Arc;

use anyhow::Result;
use tracing::field::{Field, Visit};
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use super::recorder::Recorder;
use crate::plan::layout::number_of;
use crate::record::board::{ANY_GROUP, Gauge};
use crate::record::life::News;

pub fn install(filter: &str, recorder: &Arc<Recorder>) -> Result<()> {
    let log = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(std::io::stderr);
    let flushes = Targets::new().with_target("viewsync::flush", Level::DEBUG);
    tracing_subscriber::registry()
        .with(log.with_filter(filter.parse::<Targets>()?))
        .with(Trap(recorder.clone()).with_filter(flushes))
        .init();
    Ok(())
}

struct Trap(Arc<Recorder>);

impl<S: Subscriber> Layer<S> for Trap {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let Trap(recorder) = self;
        let set_for = recorder.board.get(Gauge::Trap);
        if set_for == 0 {
            return;
        }
        let mut fields = Fields::default();
        event.record(&mut fields);
        if let Fields { wedged: true, group: Some(group), view: Some(view) } = fields
            && [ANY_GROUP, group as i64 + 1].contains(&set_for)
        {
            recorder.board.set(Gauge::Trap, 0);
            recorder.note(recorder.clock.now(), group, News::Trapped(view));
            viewsync_harness::pause_this_process();
        }
    }
}

#[derive(Default)]
struct Fields {
    wedged: bool,
    group: Option<usize>,
    view: Option<u64>,
}

impl Visit for Fields {
    fn record_debug(&mut self, field: &Field, value: &dyn Debug) {
        let text = format!("{value:?}");
        match field.name() {
            "message" => self.wedged = text == "wedged",
            "group" => self.group = Some(number_of(text.trim_matches('"'))),
            "view" => self.view = text.parse().ok(),
            _ => {}
        }
    }
}
