//! A view whose end has been decided, kept for the sake of whoever is still in it.

use std::sync::Arc;

use super::repair::serve_fetch;
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::name::Name;
use crate::view::View;
use crate::wire::{InView, Proposal};

/// One is enough: nobody is kept in N+2 without having installed N+1.
pub(crate) struct ClosedView {
    pub view: Arc<View>,
    pub decision: Proposal,
    /// Dropped once every member of the successor has installed it.
    pub streams: Option<Streams>,
}

impl ClosedView {
    pub fn answer(&self, cx: &mut Context, from: &Name, body: &InView) {
        match (body, &self.streams) {
            (InView::Fetch(wants), Some(streams)) => {
                serve_fetch(cx, &self.view, streams, from, wants)
            }
            (InView::Fetch(_), None) => {}
            _ if body.expects_answer() => {
                cx.send_in(self.view.id, from, InView::Decided(Box::new(self.decision.clone())));
            }
            _ => {}
        }
    }
}
