//! Founding an epoch, by asking everyone twice.
//!
//! One round is not enough: a server can answer, restart, forget, and found an epoch of its own.
//! The second round begins only when the first is complete, and a server confirms only if it has
//! been the same, and in the same place, in between. So there was one moment at which all the
//! answers were true together.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tracing::debug;

use super::plan::{Finding, Plan, judge};
use crate::group::context::Context;
use crate::name::Name;
use crate::time::Time;
use crate::view::{Epoch, Member, View, ViewId};
use crate::wire::{self, Anew, Standing};

/// In beats: how long each round may take.
const PATIENCE_BEATS: u32 = 10;

pub(crate) enum Step {
    /// Messages to send, perhaps to this very server.
    Ask(Vec<(Name, Anew)>),
    /// Everyone has confirmed. The founder has yet to check itself.
    Found(Arc<View>),
    Failed,
}

pub(crate) struct Founder {
    ballot: Epoch,
    plan: Plan,
    answers: BTreeMap<Name, (Member, Standing)>,
    /// `None` in the first round.
    confirmed: Option<BTreeSet<Name>>,
    round_began: Time,
    repeat_at: Time,
}

impl Founder {
    pub fn begin(cx: &mut Context, plan: Plan, highest_round: u64) -> Founder {
        let ballot = Epoch { round: highest_round.saturating_add(1), nonce: cx.host.rng.u64(..) };
        debug!(group = %cx.charter.name, %ballot, "began to canvass for a new epoch");
        Founder {
            ballot,
            plan,
            answers: BTreeMap::new(),
            confirmed: None,
            round_began: cx.now,
            repeat_at: cx.now,
        }
    }

    pub fn handle_answer(
        &mut self,
        from: &Name,
        ballot: Epoch,
        candidate: Member,
        standing: Standing,
    ) {
        if ballot == self.ballot
            && self.confirmed.is_none()
            && candidate.server == *from
            && self.plan.participants.contains(from)
        {
            self.answers.insert(from.clone(), (candidate, standing));
        }
    }

    pub fn handle_confirmed(&mut self, from: &Name, ballot: Epoch) {
        if let Some(confirmed) = &mut self.confirmed
            && ballot == self.ballot
            && self.answers.contains_key(from)
        {
            confirmed.insert(from.clone());
        }
    }

    pub fn poll(&mut self, cx: &mut Context, gone: &[Name]) -> Option<Step> {
        if self.confirmed.is_none() && self.answers.len() == self.plan.participants.len() {
            let standings =
                self.answers.iter().map(|(server, (_, standing))| (server, standing)).collect();
            match judge(&cx.charter.roster, cx.charter.roster_digest(), gone, &standings) {
                Finding::Found(plan)
                    if plan.founder == cx.host.server
                        && plan.participants == self.plan.participants =>
                {
                    self.plan = plan
                }
                _ => {
                    debug!("the first round showed that the group is not to be formed anew");
                    return Some(Step::Failed);
                }
            }
            debug!("began the second round of forming anew");
            (self.confirmed, self.round_began, self.repeat_at) =
                (Some(BTreeSet::new()), cx.now, cx.now);
        }
        if self.confirmed.as_ref().is_some_and(|confirmed| confirmed.len() == self.answers.len()) {
            return Some(Step::Found(self.first_view(cx)));
        } else if cx.is_due(self.round_began + PATIENCE_BEATS * cx.beat()) {
            debug!("an attempt to form anew timed out");
            return Some(Step::Failed);
        }
        let question = |server: &Name| Some((server.clone(), self.question_for(server)?));
        let questions = self.plan.participants.iter().filter_map(question).collect();
        cx.every(cx.beat(), &mut self.repeat_at).then_some(Step::Ask(questions))
    }

    fn question_for(&self, server: &Name) -> Option<Anew> {
        let Some(confirmed) = &self.confirmed else {
            return (!self.answers.contains_key(server)).then_some(Anew::Canvass(self.ballot));
        };
        let (own_candidate, own) = &self.answers[&self.plan.founder];
        let founder =
            own.place.witness.as_ref().map_or(own_candidate, |witness| &witness.member).clone();
        let candidate = self.answers[server].0.clone();
        (!confirmed.contains(server)).then_some(Anew::Confirm {
            ballot: self.ballot,
            candidate,
            founder,
        })
    }

    fn first_view(&self, cx: &Context) -> Arc<View> {
        let starts =
            |(server, _): &(&Name, _)| self.plan.stateless || **server == self.plan.founder;
        let mut starters: Vec<_> =
            self.answers.iter().filter(starts).map(|(_, answer)| answer).collect();
        // Shuffled by group, so that the work of being first in rank is spread over the servers.
        starters.sort_by_key(|(member, _)| {
            fastrand::Rng::with_seed(wire::digest([&*cx.charter.name, &*member.server])).u64(..)
        });
        Arc::new(View {
            id: ViewId { epoch: self.ballot, number: 1 },
            members: starters.iter().map(|(member, _)| member.clone()).collect(),
            origin: self.plan.origin,
            window_bytes: starters
                .iter()
                .map(|(_, standing)| standing.window_bytes)
                .min()
                .unwrap_or(0),
        })
    }
}
