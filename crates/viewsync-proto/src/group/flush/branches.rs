//! A large view's ballot goes out through relays, since its coordinator would take longer to write to everyone.
//!
//! Answers go straight back. A request that has to be repeated is written directly, as is the rest of that ballot.

use super::repair::{OFFER_BYTES, fill};
use crate::group::context::Context;
use crate::group::stream::Streams;
use crate::ranks::{Rank, Ranks};
use crate::view::View;
use crate::wire::{InView, Message, Pieces, Request, Want};

/// To fewer, the writes take less time than a second hop.
const FEWEST_RELAYED: usize = 16;

/// The members that get a request by way of relays. The last √n in rank are those relays.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Branches(pub Ranks);

impl Branches {
    /// The first of the `members` is left out. If the coordinator is leaving, the others will greet that one.
    pub fn among(members: Ranks) -> Branches {
        let rest: Ranks = members.iter().skip(1).collect();
        Branches(if rest.len() < FEWEST_RELAYED { Ranks::NONE } else { rest })
    }

    fn relays(self) -> Ranks {
        self.0.iter().skip(self.0.len() - self.0.len().isqrt()).collect()
    }

    /// Those to whom this member passes a request on.
    fn leaves_of(self, member: Rank) -> Ranks {
        let relays = self.relays();
        let Some(index) = relays.iter().position(|it| it == member) else { return Ranks::NONE };
        (self.0 - relays).iter().skip(index).step_by(relays.len()).collect()
    }

    /// Those whom a request reaches if it is sent to such of the relays as are `fit`.
    pub fn reached_by(self, fit: Ranks) -> Ranks {
        let relays = self.relays() & fit;
        relays.iter().fold(relays, |all, relay| all | self.leaves_of(relay))
    }

    pub fn send(self, cx: &mut Context, view: &View, fit: Ranks, request: Request) {
        cx.send_to_ranks(view, self.relays() & fit, InView::Relay(self.0, request));
    }

    /// The chunks that any of them lacks share the proposal's frame, so that none asks for what is on its way.
    pub fn propose(
        self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        request: Request,
        mut wants: Vec<Want>,
    ) {
        wants.sort_unstable_by_key(|want| (want.sender, want.first));
        wants.dedup_by_key(|want| want.sender);
        let mut frame = cx.frame(&Message::InView(view.id, InView::Relay(self.0, request)));
        fill(&mut frame, streams, &mut wants, 2 * OFFER_BYTES);
        cx.send_frame(self.relays().iter().map(|it| &view.members[it].server), frame);
    }

    pub fn pass_on(
        self,
        cx: &mut Context,
        view: &View,
        me: Rank,
        request: &Request,
        pieces: &Pieces,
    ) {
        let mut frame = cx.frame(&Message::InView(view.id, request.clone().into()));
        frame.extend(pieces);
        let leaves = self.leaves_of(me) & Ranks::all(view.members.len());
        cx.send_frame(leaves.iter().map(|it| &view.members[it].server), frame);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::MAX_MEMBERS;

    #[test]
    fn each_member_gets_a_request_once_and_no_one_branch_is_needed_for_a_majority() {
        for size in 1..=MAX_MEMBERS {
            let branches = Branches::among(Ranks::all(size) - Ranks::only(0));
            let mut reached = Ranks::NONE;
            for branch in branches.relays().iter().map(|it| branches.reached_by(Ranks::only(it))) {
                assert!((reached & branch).is_empty() && size - branch.len() > size / 2);
                reached = reached | branch;
            }
            assert_eq!(reached, branches.0);
        }
    }
}
