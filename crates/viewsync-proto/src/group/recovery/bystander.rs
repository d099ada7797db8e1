//! A server that knows of a group but has no part in it: neither its file nor its note lists it.
//!
//! It still answers. Servers that have forgotten a change of roster may be waiting for it, and its
//! note may be the only one that tells them of that change. It never founds, joins or dials.

use std::sync::Arc;

use super::voter::Voter;
use crate::configuration::{Configuration, Identity, Note};
use crate::group::context::Context;
use crate::name::Name;
use crate::wire::{Place, Recovery as Message, Standing};

#[derive(Default)]
pub(crate) struct Bystander {
    wanted: Option<Arc<Configuration>>,
    note: Option<Note>,
    voter: Voter,
}

impl Bystander {
    /// `None` if these put the server in the group, or say nothing of it.
    pub fn with(
        self,
        me: &Name,
        wanted: Option<Arc<Configuration>>,
        note: Option<Note>,
    ) -> Option<Self> {
        let bystander = Bystander { wanted, note, ..self };
        (bystander.rosters().next().is_some() && !bystander.knows(me)).then_some(bystander)
    }

    fn rosters(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        self.note.iter().map(|note| &note.configuration).chain(&self.wanted)
    }

    fn knows(&self, server: &Name) -> bool {
        self.rosters().any(|configuration| configuration.lists(server))
    }

    pub fn handle(
        &mut self,
        cx: &mut Context,
        from: &Name,
        credential: Option<Identity>,
        message: Message,
    ) {
        let identity = self.note.as_ref().map(|note| note.identity);
        if identity.is_some() && identity != credential && !self.knows(from) {
            return;
        }
        let own = self.standing(cx);
        let answer = match message {
            Message::Inquire => Some(Message::Standing(Box::new(own))),
            Message::Prepare(ballot) => self.voter.handle_prepare(cx, &own, from, ballot),
            Message::Confirm { ballot, candidate, founder } => {
                self.voter.handle_confirm(cx, &own, ballot, &candidate, founder);
                self.voter.poll(cx, true).map(|(_, confirmed)| confirmed)
            }
            _ => None,
        };
        answer.into_iter().for_each(|answer| cx.send_recovery(from, identity, answer));
    }

    fn standing(&self, cx: &Context) -> Standing {
        let mut standing = Standing {
            place: Place::default(),
            state: None,
            note: self.note.clone(),
            wanted: self.wanted.clone(),
            is_moving: false,
            informant: None,
            stands_aside: true,
            has_confirmed: false,
            split: None,
            highest_round: self.note.as_ref().map_or(0, |note| note.as_of.epoch.round),
            window_bytes: cx.settings().window_bytes(),
        };
        self.voter.complete(&mut standing, false);
        standing
    }
}
