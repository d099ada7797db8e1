//! Rule 3, "ask before voting", and rule 6's wait for the fleet.
//!
//! An answer can only hold a server back. So it may resume if the fewest answers that it must wait
//! for allow that, and it may give way if any answer at all would make it.

use crate::mistake::Mistake;
use crate::options::Options;
use crate::set::{ServerId, Set};
use crate::state::{State, ViewId};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Outcome {
    Resume,
    OnlyLearn,
}

impl Outcome {
    pub fn tell(self, server: ServerId) -> String {
        let what = match self {
            Outcome::Resume => "resumes",
            Outcome::OnlyLearn => "gives up its place, to learn",
        };
        format!("{} has asked, and {what}", Set::only(server))
    }
}

impl State {
    pub(super) fn offer_asking(
        &self,
        options: &Options,
        server: ServerId,
        mut offer: impl FnMut(Outcome),
    ) {
        if self.may_resume(options, server) {
            offer(Outcome::Resume);
        }
        if self.may_give_way(options, server) {
            offer(Outcome::OnlyLearn);
        }
    }

    pub fn finish_asking(&mut self, options: &Options, server: ServerId, outcome: Outcome) {
        match outcome {
            Outcome::Resume => self.servers[server].is_asking = false,
            Outcome::OnlyLearn => self.give_up_place(options, server),
        }
    }

    pub fn may_resume(&self, options: &Options, server: ServerId) -> bool {
        let Some(id) = self.asks_about(server) else { return false };
        let willing = self.willing_to_answer(options, server);
        let is_barred =
            self.outsider_objects(Some(id)) && !options.makes(Mistake::ResumesAgainstOutsider);
        self.is_vouched_for(options, id, willing)
            || options.makes(Mistake::NoFleetWait)
            || self.has_consent(options, server, id, Set::NONE) && !is_barred
    }

    /// Rule 9. A group that does not log needs the consent of the whole fleet. A founder's proof has
    /// already `judged` the notes of those that take part.
    pub(super) fn has_consent(
        &self,
        options: &Options,
        asker: ServerId,
        id: ViewId,
        judged: Set,
    ) -> bool {
        let consents = |it| {
            let knows = self.know_later_epoch(Set::only(it) - judged, id);
            (!knows || options.makes(Mistake::IgnoresLaterEpoch)) && !self.fences(it, asker, id)
        };
        let willing = self.willing_to_answer(options, asker);
        let silent = options.fleet() - willing;
        let assumed = if options.makes(Mistake::RefusalIsSilence) { silent } else { Set::NONE };
        let consenting = willing.filter(consents) | assumed;
        consenting.has(asker)
            && (consenting == options.fleet()
                || self[id].is_durable && options.is_quorum(consenting))
    }

    fn fences(&self, keeper: ServerId, asker: ServerId, view: ViewId) -> bool {
        let orders = self.servers[keeper].recorded_orders & self.servers[asker].missed_orders;
        orders >> (self[view].epoch + 1) != 0
    }

    /// A primary whose view lists the server is no reason: that may stop before it has dropped it.
    fn may_give_way(&self, options: &Options, server: ServerId) -> bool {
        let Some(own) = self.asks_about(server) else { return false };
        let has_gone_on = |id: ViewId| {
            let has_place =
                id == own || self[own].successor == Some(id) && self[id].members.has(server);
            self.rank(Some(id)) >= self.rank(Some(own))
                && (!has_place || options.makes(Mistake::YieldsToOwnView))
        };
        self.know_later_epoch(self.willing_to_answer(options, server), own)
            || self.view_ids().any(|id| self.is_primary(id) && has_gone_on(id))
    }

    fn asks_about(&self, server: ServerId) -> Option<ViewId> {
        self.replica(server).view.filter(|_| self.servers[server].is_asking)
    }

    fn willing_to_answer(&self, options: &Options, asker: ServerId) -> Set {
        let side = |server: ServerId| self.servers[server].is_turned_away;
        options.fleet().filter(|it| side(it) == side(asker))
    }

    fn know_later_epoch(&self, servers: Set, than: ViewId) -> bool {
        self.newest_known(servers).is_some_and(|id| self[id].epoch > self[than].epoch)
    }

    /// A `force` would have stopped every server of the roster, or had it confirm the founder. So one that
    /// still votes in this epoch shows that there was none. So does one that has done neither.
    fn is_vouched_for(&self, options: &Options, view: ViewId, willing: Set) -> bool {
        let was_left_alone =
            |it| self.replica(it).confirmed.is_none() || options.makes(Mistake::AnyMemoryVouches);
        let mut epoch = self.view_ids().filter(|&id| self[id].epoch == self[view].epoch);
        epoch.any(|id| {
            let survivors = self.with_state_of(id, self[id].unresumed).filter(was_left_alone);
            !((self.voters(id) | survivors) & self[view].roster & willing).is_empty()
        })
    }
}
