//! What the other servers have lately said about where they stand. Asking commits nobody to anything.

use std::collections::{BTreeMap, BTreeSet};

use super::plan::Standings;
use crate::group::context::Context;
use crate::link::Source;
use crate::name::Name;
use crate::time::Time;
use crate::view::View;
use crate::wire::{Anew, Standing};

const INQUIRE_BEATS: u32 = 2;
const FRESH_BEATS: u32 = 5;

#[derive(Default)]
pub(crate) struct Survey {
    /// With when each came, and from which process.
    answers: BTreeMap<Name, (Time, u64, Standing)>,
    inquire_at: Time,
    running: bool,
}

impl Survey {
    /// Asks the roster, and the members of `view` that have been taken off it.
    pub fn poll(&mut self, cx: &mut Context, view: Option<&View>) {
        self.running = true;
        self.answers.retain(|server, (at, process, _)| {
            cx.now - *at < FRESH_BEATS * cx.beat()
                && cx.links.process_of(server).is_none_or(|now| now == *process)
        });
        if cx.every(INQUIRE_BEATS * cx.beat(), &mut self.inquire_at) {
            let members =
                view.into_iter().flat_map(|view| &view.members).map(|member| &member.server);
            for server in cx.charter.roster.iter().chain(members).collect::<BTreeSet<_>>() {
                cx.send_anew(server, Anew::Inquire);
            }
        }
    }

    pub fn stop(&mut self) {
        if self.running {
            *self = Survey::default();
        }
    }

    /// Something has changed, so the answers are out of date.
    pub fn hurry(&mut self) {
        self.inquire_at = Time::default();
    }

    pub fn handle_connected(&self, cx: &mut Context, server: &Name) {
        if self.running {
            cx.send_anew(server, Anew::Inquire);
        }
    }

    pub fn record(&mut self, now: Time, from: &Source, standing: Standing) {
        if self.running {
            self.answers.insert(from.server.clone(), (now, from.process, standing));
        }
    }

    pub fn forget(&mut self, server: &Name) {
        self.answers.remove(server);
    }

    pub fn has_answer_from(&self, server: &Name) -> bool {
        self.answers.contains_key(server)
    }

    pub fn standings(&self) -> Standings<'_> {
        self.answers.iter().map(|(server, (_, _, standing))| (server, standing)).collect()
    }
}
