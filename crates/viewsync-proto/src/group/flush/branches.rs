//! A large view's ballot goes out through relays, since its coordinator would take longer to write to everyone.
//!
//! Answers go straight back. A request that has to be repeated is written directly, as is the rest of that ballot.

use super::repair::{OFFER_BYTES, fill};
use crate::group::context::Context;
use crate::group::relays::Relays;
use crate::group::stream::Streams;
use crate::link::Lane;
use crate::ranks::{Rank, Ranks};
use crate::view::View;
use crate::wire::{Frame, InView, Message, Pieces, Request, Want};

/// To fewer, the writes take less time than a second hop.
const FEWEST_RELAYED: usize = 16;

/// Each relay, with the members to whom it passes a request on.
#[derive(Debug, Clone, Default)]
pub(crate) struct Branches(Vec<(Rank, Ranks)>);

impl Branches {
    /// The first of the `members` is left out. If the coordinator is leaving, the others will greet that one.
    pub fn among(relays: &Relays, members: Ranks) -> Branches {
        let rest: Ranks = members.iter().skip(1).collect();
        match rest.len() < FEWEST_RELAYED {
            true => Branches::default(),
            false => Branches(relays.among(rest, members.len().isqrt())),
        }
    }

    pub fn members(&self) -> Ranks {
        self.0.iter().fold(Ranks::NONE, |all, &(relay, leaves)| all | leaves | Ranks::only(relay))
    }

    /// Those whose relays are `fit`.
    pub fn of(mut self, fit: Ranks) -> Branches {
        self.0.retain(|&(relay, _)| fit.contains(relay));
        self
    }

    pub fn send(&self, cx: &mut Context, view: &View, request: &Request) {
        for &(relay, leaves) in &self.0 {
            cx.send_to_rank(view, relay, InView::Relay(leaves, request.clone()));
        }
    }

    /// The chunks that any of a branch lacks share the proposal's frame, so that none asks for what is on its way.
    pub fn propose(
        &self,
        cx: &mut Context,
        view: &View,
        streams: &Streams,
        request: &Request,
        shortfalls: &[(Rank, Vec<Want>)],
    ) {
        for &(relay, leaves) in &self.0 {
            let of_branch =
                shortfalls.iter().filter(|(it, _)| *it == relay || leaves.contains(*it));
            let mut wants = Vec::from_iter(of_branch.flat_map(|(_, wants)| wants.iter().cloned()));
            wants.sort_unstable_by_key(|want| (want.sender, want.first));
            wants.dedup_by_key(|want| want.sender);
            let body = InView::Relay(leaves, request.clone());
            let mut frame = cx.frame(&Message::InView(view.id, body));
            fill(&mut frame, streams, &mut wants, 2 * OFFER_BYTES);
            send_as_a_wave(cx, view, relay, frame);
        }
    }
}

/// A relay's part.
pub(crate) fn pass_on(
    cx: &mut Context,
    view: &View,
    leaves: Ranks,
    request: &Request,
    pieces: &Pieces,
) {
    let mut frame = cx.frame(&Message::InView(view.id, request.clone().into()));
    frame.extend(pieces);
    let leaves = leaves & Ranks::all(view.members.len());
    cx.send_frame(leaves.iter().map(|it| &view.members[it].server), frame);
}

/// Where waves go as datagrams, TCP has been idle, and would need several round trips for so much.
fn send_as_a_wave(cx: &mut Context, view: &View, to: Rank, frame: Frame) {
    let server = &view.members[to].server;
    match cx.has_room(server, Lane::Data) {
        true => cx.send_bulk(server, Lane::Data, frame),
        false => cx.send_frame([server], frame),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::configuration::MAX_MEMBERS;

    #[test]
    fn each_member_gets_a_request_once_and_no_one_branch_is_needed_for_a_majority() {
        for size in FEWEST_RELAYED + 2..=MAX_MEMBERS {
            let relays = Relays::new(0, vec![Ranks::all(size)]);
            let mut reached = Ranks::all(2);
            for (relay, leaves) in Branches::among(&relays, Ranks::all(size) - Ranks::only(0)).0 {
                let branch = leaves | Ranks::only(relay);
                assert!((reached & branch).is_empty() && size - branch.len() > size / 2);
                reached = reached | branch;
            }
            assert_eq!(reached, Ranks::all(size));
        }
    }
}
