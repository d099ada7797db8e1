//! Who carries the bytes, and when.
//!
//! Cost follows writes and wake-ups, not messages, and latency follows hops. Sending straight to
//! everyone has the fewest hops, so small views do that. A large one is a tree, which has the fewest
//! writes, until its traffic is more than a few members can copy for all, and then a grid. In each,
//! batches are clocked by answers: they are as small as the path allows, and no smaller.
//!
//! Nothing here bears on safety. It may lose, repeat or delay whatever it likes, as long as the
//! counters that it reports are true.

mod detour;
mod direct;
mod edge;
mod grid;
mod layout;
mod planner;
mod scales;
mod tree;

use std::sync::Arc;

use self::direct::Direct;
use self::edge::Edge;
pub(crate) use self::edge::Offer;
use self::grid::Grid;
use self::planner::{Planner, Waves};
use self::tree::Tree;
use super::context::Context;
use super::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::time::Time;
use crate::view::View;
use crate::wire::{Data, InView, Layout, Malformed, Pieces, Progress, Shape};

/// In a view no larger than this, everyone sends straight to everyone.
pub(crate) const DIRECT_UP_TO: usize = 9;

#[allow(
    clippy::large_enum_variant,
    reason = "there is one for each view, and a box costs a cache miss"
)]
enum Plan {
    Direct(Direct),
    Tree(Tree),
    Grid(Grid),
}

impl Plan {
    fn new(now: Time, layout: Layout, size: usize, me: Rank) -> Plan {
        match layout.shape {
            _ if size <= DIRECT_UP_TO => Plan::Direct(Direct::new(size, me)),
            Shape::Tree => Plan::Tree(Tree::new(now, layout.number, size, me)),
            Shape::Grid => Plan::Grid(Grid::new(now, layout.number, size, me)),
        }
    }

    fn neighbours(&self) -> Ranks {
        match self {
            Plan::Direct(direct) => direct.neighbours(),
            Plan::Tree(tree) => tree.neighbours(),
            Plan::Grid(grid) => grid.neighbours(),
        }
    }
}

pub(crate) struct Spread {
    view: Arc<View>,
    me: Rank,
    plan: Plan,
    layout: Layout,
    planner: Planner,
    /// The neighbours that have not yet said where to resume, and when to ask them next.
    unresumed: Ranks,
    resume_at: Time,
}

impl Spread {
    pub fn new(now: Time, view: Arc<View>, me: Rank, shape: Shape) -> Spread {
        let layout = Layout { number: 0, shape };
        let plan = Plan::new(now, layout, view.members.len(), me);
        Spread {
            unresumed: plan.neighbours(),
            planner: Planner::new(now, &view),
            view,
            me,
            plan,
            layout,
            resume_at: Time::default(),
        }
    }

    pub fn shape(&self) -> Shape {
        self.layout.shape
    }

    /// Only the oldest member, which plans the layout, has these.
    fn waves(&self) -> Option<Waves> {
        match &self.plan {
            Plan::Direct(_) => None,
            Plan::Tree(tree) => tree.waves(),
            Plan::Grid(grid) => (self.me == 0).then(|| grid.waves()),
        }
    }

    /// The news spreads along the new edges, as each member asks its new neighbours where to resume.
    fn lay_out(&mut self, now: Time, layout: Layout) {
        self.plan = Plan::new(now, layout, self.view.members.len(), self.me);
        (self.layout, self.unresumed, self.resume_at) =
            (layout, self.plan.neighbours(), Time::default());
    }

    /// The members that this one must keep an eye on.
    pub fn watched(&self, streams: &Streams) -> Ranks {
        match &self.plan {
            Plan::Direct(direct) => direct.watched(streams),
            Plan::Tree(tree) => tree.neighbours(),
            Plan::Grid(grid) => grid.neighbours(),
        }
    }

    /// A tree or a grid can be laid out anew around a broken link. Sending straight to everyone needs them all.
    pub fn can_bypass(&self) -> bool {
        !matches!(self.plan, Plan::Direct(_))
    }

    /// Whether it is waiting for something that should take only a round trip or two.
    pub fn is_unsettled(&self) -> bool {
        !self.unresumed.is_empty() || self.planner.is_baffled()
    }

    fn edge_to(&mut self, rank: Rank) -> Option<&mut Edge> {
        match &mut self.plan {
            Plan::Direct(direct) => direct.edge_to(rank),
            Plan::Tree(tree) => tree.edge_to(rank),
            Plan::Grid(grid) => grid.edge_to(rank),
        }
    }

    /// Whatever was on its way over the old connection may have been lost.
    pub fn handle_reconnect(&mut self, rank: Rank) {
        if let Some(edge) = self.edge_to(rank) {
            edge.suspend();
            self.unresumed.insert(rank);
            self.resume_at = Time::default();
        }
    }

    pub fn handle_resume(
        &mut self,
        cx: &mut Context,
        streams: &Streams,
        from: Rank,
        layout: Layout,
        held: &[u64],
        answer: bool,
    ) {
        if layout.number > self.layout.number && self.can_bypass() && self.me != 0 {
            self.lay_out(cx.now, layout);
        }
        if layout == self.layout && self.unresumed.contains(from) {
            self.unresumed.remove(from);
            self.edge_to(from).into_iter().for_each(|edge| edge.resume(streams, held));
            if self.parent() == Some(from) && layout.number > 0 {
                cx.send_to_rank(&self.view, from, InView::Agreed(streams.all_agreed().to_vec()));
            }
        }
        if !answer {
            cx.send_to_rank(
                &self.view,
                from,
                InView::Resume { layout: self.layout, held: streams.all_held(), answer: true },
            );
        }
    }

    fn parent(&self) -> Option<Rank> {
        match &self.plan {
            Plan::Tree(tree) => tree.parent(),
            Plan::Direct(_) | Plan::Grid(_) => None,
        }
    }

    /// News of stability usually comes down a tree, but a new parent may have had less of it than its
    /// child. It would then take the child's chunks for more than their sender's share.
    pub fn handle_agreed(&mut self, cx: &mut Context, streams: &mut Streams, agreed: &[Progress]) {
        let before = streams.all_agreed().to_vec();
        agreed.iter().enumerate().for_each(|(sender, &progress)| streams.agree(sender, progress));
        if let Some(parent) = self.parent().filter(|_| streams.all_agreed() != before) {
            cx.send_to_rank(&self.view, parent, InView::Agreed(streams.all_agreed().to_vec()));
        }
    }

    pub fn handle_data(
        &mut self,
        streams: &mut Streams,
        from: Rank,
        data: Data,
        pieces: Pieces,
    ) -> Result<(), Malformed> {
        if data.layout != self.layout.number {
            return Ok(());
        } else if data.counters.iter().any(|&(sender, _)| usize::from(sender) >= streams.len()) {
            return Err(Malformed("a counter names an impossible sender"));
        }
        // Counters come first, since they free the room that the chunks may need.
        match &mut self.plan {
            Plan::Direct(direct) => direct.handle_data(streams, from, &data),
            Plan::Tree(tree) => tree.handle_data(streams, from, &data)?,
            Plan::Grid(grid) => grid.handle_data(streams, from, &data)?,
        }
        edge::receive(streams, self.me, pieces)
    }

    /// Takes note of what has changed in the streams, and works out what follows for stability.
    pub fn gather(&mut self, streams: &mut Streams) {
        let changes = streams.take_changes();
        self.planner.count_bytes(changes.bytes);
        match &mut self.plan {
            Plan::Direct(direct) => direct.gather(streams, &changes),
            Plan::Tree(tree) => tree.gather(streams, &changes),
            Plan::Grid(grid) => grid.gather(streams, &changes),
        }
    }

    /// Whether this member is about to write, and so should seal what it has to send.
    pub fn is_my_turn(&mut self, cx: &mut Context, streams: &Streams, offer: Offer) -> bool {
        if let Some(layout) =
            self.waves().and_then(|waves| self.planner.poll(cx, self.layout, waves))
        {
            self.lay_out(cx.now, layout);
        }
        match &mut self.plan {
            Plan::Direct(direct) => direct.is_my_turn(cx, streams, offer),
            Plan::Tree(tree) => {
                tree.set_round_trip(self.planner.round_trip());
                tree.is_my_turn(cx, streams, offer)
            }
            Plan::Grid(grid) => grid.is_my_turn(cx, offer),
        }
    }

    pub fn transmit(&mut self, cx: &mut Context, streams: &Streams, my_turn: bool) {
        if !self.unresumed.is_empty() && cx.every(cx.beat(), &mut self.resume_at) {
            let resume =
                InView::Resume { layout: self.layout, held: streams.all_held(), answer: false };
            cx.send_to_ranks(&self.view, self.unresumed, resume);
        }
        match &mut self.plan {
            Plan::Direct(direct) => direct.transmit(cx, &self.view, streams),
            Plan::Tree(tree) => tree.transmit(cx, &self.view, streams, my_turn),
            Plan::Grid(grid) => grid.transmit(cx, &self.view, streams, my_turn),
        }
        self.waves().into_iter().for_each(|waves| self.planner.time(cx, self.layout.shape, waves));
    }
}
