//! Takes the instructions of moves to groups' owners, and brings back their reports.
//!
//! An instruction is safe to repeat and to lose, so none of a [lane](crate::lane)'s care is needed.

use std::collections::BTreeMap;

use viewsync_proto::{Name, Time};
use viewsync_replica::{Answer, Batch, Caller, Instruction, Report, Run, Term, request};

use crate::Action;
use crate::net::{GroupId, Net, Purpose};
use crate::timing::{TICK, TIMEOUT};
use crate::wire::Reply;

/// One session for each group and sender, which is this server's replica of another group, or else the directory.
#[derive(Default)]
pub struct Courier(BTreeMap<(GroupId, Option<Name>), Session>);

struct Session {
    id: u64,
    number: u64,
    errand: Option<Errand>,
}

struct Errand {
    instruction: Instruction,
    since: Time,
    /// The ticket of the attempt that is under way.
    sent: Option<(u64, Term)>,
}

impl Courier {
    /// It takes the place of that sender's last.
    pub fn take(
        &mut self,
        net: &mut Net,
        from: Option<Name>,
        to: GroupId,
        instruction: Instruction,
    ) {
        let new = || Session { id: net.random.u64(..), number: 0, errand: None };
        let errand = &mut self.0.entry((to, from)).or_insert_with(new).errand;
        if errand.as_ref().is_none_or(|it| it.instruction != instruction) {
            *errand = Some(Errand { instruction, since: net.clock.running, sent: None });
        }
    }

    pub fn poll(&mut self, net: &mut Net) {
        for (&(to, _), session) in &mut self.0 {
            session.errand.take_if(|it| net.clock.running - it.since >= TIMEOUT);
            let Some(errand) = &mut session.errand else { continue };
            net.note_waiting(to, errand.since);
            net.clock.wake_in(TICK);
            errand.sent.take_if(|it| net.groups[to].term().is_some_and(|term| term != it.1));
            if errand.sent.is_none()
                && let Some(term) = net.open_term(to, false)
            {
                let mut requests = Vec::new();
                request::instruction(&mut requests, &errand.instruction);
                let run = Run { caller: Caller::default(), requests: requests.into() };
                session.number += 1;
                let batch = Batch::new(session.id, session.number, term, vec![run]);
                errand.sent = Some((net.send_batch_for(to, batch, Purpose::Instruction(to)), term));
            }
        }
    }

    pub fn handle_reply(&mut self, net: &mut Net, ticket: u64, asked_at: Time, reply: Reply) {
        let is_for = |it: &mut Errand| it.sent.is_some_and(|it| it.0 == ticket);
        let found =
            self.0.iter_mut().find_map(|(key, it)| Some((it.errand.take_if(is_for)?, key, it)));
        let Some((errand, (to, from), session)) = found else { return };
        match reply {
            Reply::Answer(Answer::Replies(replies, _)) => {
                net.note_served(*to, asked_at);
                let (of, sender) = (net.groups[*to].name.clone(), from.clone());
                let report = Report::from_reply(replies.bytes());
                let exchange = report.map(|report| Box::new((errand.instruction, report)));
                net.actions.extend(exchange.map(|exchange| Action::Report {
                    of,
                    sender,
                    exchange,
                }));
            }
            other => {
                if !matches!(other, Reply::ShowPass(_)) {
                    net.note_turned_back(*to);
                }
                session.errand = Some(Errand { sent: None, ..errand });
            }
        }
    }
}
