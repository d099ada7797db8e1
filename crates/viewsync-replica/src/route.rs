//! Who owns a group.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use viewsync_owners::{Assignment, Term};
use viewsync_proto::{Format, Name, View};

/// Where a group's requests should go, as far as one of its replicas knows.
#[derive(Debug, Clone, Default, PartialEq, Encode, Decode)]
pub enum Route {
    /// This server is in no view of the group.
    #[default]
    #[n(0)]
    Loading,
    /// It is in one, and cannot reach a majority.
    #[n(1)]
    Minority,
    /// To this owner.
    #[n(2)]
    Primary(#[n(0)] Placement),
}

impl Route {
    pub(crate) fn rank_of_owner(&self) -> Option<usize> {
        let Route::Primary(it) = self else { return None };
        it.view().members.iter().position(|member| member.server == *it.owner())
    }

    /// Whether this server's messages may be decisions, or say whose are.
    pub(crate) fn depends_on(&self, server: &Name) -> bool {
        matches!(self, Route::Primary(it) if it.owner() == server || it.successor() == Some(server))
    }
}

/// A view, and its owner. It can be sent to a server outside the group. One that is out of date is harmless.
#[derive(Debug, Clone, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub struct Placement(
    #[cbor(n(0), with = "viewsync_proto::tagged::arc")] pub(crate) Arc<Assignment>,
);

impl Placement {
    /// The view.
    pub fn view(&self) -> &Arc<View> {
        self.0.view()
    }

    /// The owner's unbroken hold on the group. It ends with the view, if not before.
    pub fn term(&self) -> Term {
        self.0.terms().next().expect("an assignment has a partition")
    }

    /// Whether its other members answer the requests that make no edit.
    pub fn has_marks(&self) -> bool {
        self.view().configuration.format >= Format::V8
    }

    /// The server that carries out every write.
    pub fn owner(&self) -> &Name {
        &self.0.owner(self.term()).server
    }

    /// Whose [`Replica::suspect`](crate::Replica::suspect) to call when the owner is slow. There is one only at committed.
    pub fn successor(&self) -> Option<&Name> {
        self.0.successor(self.term()).map(|member| &member.server)
    }

    /// Whether this should replace `known`. Epochs are not compared: another is always news.
    pub fn is_news_after(&self, known: &Placement) -> bool {
        let (new, old) = (self.term(), known.term());
        new.view.epoch != old.view.epoch || (new.view, new.number) > (old.view, old.number)
    }
}
