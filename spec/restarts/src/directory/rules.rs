//! What can happen, and what must not.

use super::Mistake::*;
use super::state::{Fleet, Id, Server, has};
use super::{Flaw, Search};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Edit { directory: usize },
    ChangeVoters { directory: usize, voters: u8 },
    DropFormerVoters { directory: usize },
    HearGroups { directory: usize },
    Act { version: Id },
    Halt { directory: usize },
    CarryOn { directory: usize, from: Id },
    GoBack { directory: usize, to: Id },
    Sync { server: usize, version: Id },
    EmptyDisk { server: usize },
    OldDisk { server: usize, copy: Id },
    Stop { server: usize },
    Die { server: usize },
    BeginAdoption { adoption: usize, generation: u8 },
    Answer { adoption: usize, server: usize },
    Adopt { adoption: usize, directory: usize, from: Id },
}

impl Fleet {
    pub fn flaw(&self, search: &Search) -> Option<Flaw> {
        let copies = || self.servers.iter().filter_map(|it| it.copy);
        let are_rivals = |a, b| {
            self.generation(a) == self.generation(b) && !self.extends(a, b) && !self.extends(b, a)
        };
        let has_branched = search.rollbacks == 0
            && !search.makes(CarryOnAfterLoss)
            && copies().any(|a| copies().any(|b| are_rivals(a, b)));
        let is_stuck = |&head: &Id| {
            let is_superseded = self.servers.iter().any(|it| it.promise > self.generation(head));
            !is_superseded && !self.meets(head, 1, |it| self.takes(search, it, head))
        };
        self.broken
            .or(has_branched.then_some(Flaw::Branched))
            .or((search.heals && self.heads.iter().flatten().any(is_stuck)).then_some(Flaw::Stuck))
    }

    /// D1. Every edit is taken to change a setting that needs a restart.
    fn takes(&self, search: &Search, server: &Server, id: Id) -> bool {
        let fits = match server.copy {
            None => self.heads.contains(&Some(id)) || search.makes(BlankTakesLateCopy),
            Some(own) if search.makes(AllOrNothing) => own == id,
            Some(own) => {
                self.extends(id, own)
                    || self.generation(id) > self.generation(own)
                    || search.makes(AnyHigherCount) && self.count(id) >= self.count(own)
            }
        };
        fits && !server.is_stopped && self.generation(id) >= server.promise
    }

    /// D2.
    fn is_published(&self, directory: usize) -> bool {
        self.heads[directory].is_some_and(|head| self.meets(head, 1, |it| it.has_acked[directory]))
    }

    fn has_room(&self, search: &Search) -> bool {
        self.versions.len() < search.versions.into()
    }

    pub fn offer_steps(&self, search: &Search, steps: &mut Vec<Step>) {
        for (directory, head) in self.heads.into_iter().enumerate() {
            if let Some(head) = head {
                self.offer_to_directory(search, directory, head, steps);
            }
        }
        for server in 0..self.servers.len() {
            let is_like_last = server > 0 && self.servers[server] == self.servers[server - 1];
            if !self.servers[server].is_stopped && !is_like_last {
                self.offer_to_server(search, server, steps);
            }
        }
        if self.has_room(search) {
            self.offer_to_operators(search, steps);
        }
    }

    fn offer_to_directory(&self, search: &Search, directory: usize, head: Id, out: &mut Vec<Step>) {
        let (is_published, is_in_doubt) =
            (self.is_published(directory), self.version(head).is_in_doubt);
        if self.has_room(search) {
            out.push(Step::Edit { directory });
            let is_latest = self.generation(head) >= self.generation(self.last_act)
                || search.makes(TrustLowGeneration);
            out.extend((is_in_doubt && is_latest).then_some(Step::HearGroups { directory }));
            if self.is_changing_voters(head) {
                let may_drop = is_published || search.makes(DropFormerEarly);
                out.extend(may_drop.then_some(Step::DropFormerVoters { directory }));
            } else if self.left.changes > 0 {
                let stopped = self.servers.iter().enumerate().filter(|it| it.1.is_stopped);
                let stopped: u8 = stopped.map(|it| 1 << it.0).sum();
                let lists = (1..1 << self.servers.len()).filter(|it| it & stopped == 0);
                out.extend(lists.map(|voters| Step::ChangeVoters { directory, voters }));
            }
        }
        if (is_published || search.makes(ActAtCommit))
            && (!is_in_doubt || search.makes(TrustShortAdoption))
        {
            out.push(Step::Act { version: head });
        }
        out.extend((self.left.losses > 0).then_some(Step::Halt { directory }));
        for earlier in self.ids().filter(|it| *it != head && self.extends(head, *it)) {
            if self.left.rollbacks > 0 {
                out.push(Step::GoBack { directory, to: earlier });
            }
            if self.left.losses > 0 && search.makes(CarryOnAfterLoss) {
                out.push(Step::CarryOn { directory, from: earlier });
            }
        }
    }

    fn offer_to_server(&self, search: &Search, server: usize, out: &mut Vec<Step>) {
        let me = &self.servers[server];
        let versions = self.ids().filter(|it| self.takes(search, me, *it));
        out.extend(versions.map(|version| Step::Sync { server, version }));
        if let Some(own) = me.copy {
            out.extend((self.left.empty > 0).then_some(Step::EmptyDisk { server }));
            let earlier = self.ids().filter(|it| self.left.old > 0 && self.extends(own, *it));
            out.extend(earlier.map(|copy| Step::OldDisk { server, copy }));
        }
        let is_parked = |head: &Id| !has(me.votes_in[0] | me.votes_in[1], *head);
        let may_stop = self.heads.iter().flatten().any(is_parked) || search.makes(StopUnparked);
        out.extend((self.left.stops > 0 && may_stop).then_some(Step::Stop { server }));
        out.extend((self.left.deaths > 0).then_some(Step::Die { server }));
        for (adoption, generation) in self.adopting.into_iter().enumerate() {
            if me.told[adoption].is_none() && generation.is_some_and(|it| it >= me.promise) {
                out.push(Step::Answer { adoption, server });
            }
        }
    }

    fn is_quiet(&self) -> bool {
        self.heads == [None; 2] && self.adopting == [None; 2]
    }

    fn offer_to_operators(&self, search: &Search, out: &mut Vec<Step>) {
        let free = self.adopting.iter().position(Option::is_none);
        if let Some(adoption) = free.filter(|_| self.is_quiet() || self.left.rivals > 0) {
            let is_fresh = |it: &u8| !has(self.generations_used, *it) || search.makes(NoTiebreak);
            let generations = (2..=3).filter(is_fresh);
            out.extend(generations.map(|generation| Step::BeginAdoption { adoption, generation }));
        }
        let Some(directory) = self.heads.iter().position(Option::is_none) else { return };
        for adoption in 0..2 {
            let from = self.base(search, adoption);
            out.extend(from.map(|from| Step::Adopt { adoption, directory, from }));
        }
    }

    /// D3: the copy that an adoption may now start from.
    fn base(&self, search: &Search, adoption: usize) -> Option<Id> {
        let copies = || self.servers.iter().filter_map(|it| it.told[adoption].flatten());
        let newest = copies().max_by_key(|it| (self.generation(*it), self.count(*it)))?;
        let is_one_history = copies()
            .all(|it| self.generation(it) < self.generation(newest) || self.extends(newest, it));
        let are_names_true = self.left.deaths < search.deaths
            && self.servers.iter().all(|it| it.is_stopped || it.told[adoption].is_some());
        let is_enough = self.has_quorum(search, adoption, newest) || are_names_true;
        (is_enough && (is_one_history || search.makes(LongestBranch))).then_some(newest)
    }

    fn has_quorum(&self, search: &Search, adoption: usize, base: Id) -> bool {
        let counts = |it: &Server| {
            it.told[adoption].is_some_and(|copy| copy.is_some() || search.makes(BlankCounts))
        };
        self.meets(base, if search.bare_majority { 1 } else { 2 }, counts)
    }

    fn has_majority(&self, adoption: usize, base: Id) -> bool {
        self.meets(base, 1, |it| it.told[adoption].is_some())
    }

    pub fn take(&mut self, search: &Search, step: Step) {
        match step {
            Step::Edit { directory } => _ = self.edit(directory),
            Step::ChangeVoters { directory, voters } => {
                self.left.changes -= 1;
                let id = self.edit(directory);
                for list in 0..=usize::from(search.makes(NewVotersOnly)) {
                    self.set_voters(id, list, |index, _| has(voters, index as u8));
                }
            }
            Step::DropFormerVoters { directory } => {
                let id = self.edit(directory);
                self.set_voters(id, 1, |_, it| has(it.votes_in[0], id));
            }
            Step::HearGroups { directory } => {
                let acts = self.ids().filter(|it| has(self.acts, *it));
                let highest = acts.max_by_key(|it| self.serial(search, *it));
                let reported = highest.map_or(0, |it| self.version(it).knows);
                let id = usize::from(self.edit(directory));
                self.versions[id].knows |= reported;
                self.versions[id].is_in_doubt = false;
            }
            Step::Act { version } => self.act(search, version),
            Step::Halt { directory } => {
                self.left.losses -= 1;
                self.set_head(directory, None);
            }
            Step::CarryOn { directory, from } => {
                self.left.losses -= 1;
                self.set_head(directory, Some(from));
            }
            Step::GoBack { directory, to } => {
                self.left.rollbacks -= 1;
                self.set_head(directory, Some(to));
            }
            Step::Sync { server, version } => {
                self.put(server, Some(version));
                for (has_acked, head) in self.servers[server].has_acked.iter_mut().zip(self.heads) {
                    *has_acked |= head == Some(version);
                }
            }
            Step::EmptyDisk { server } => {
                self.left.empty -= 1;
                self.put(server, None);
            }
            Step::OldDisk { server, copy } => {
                self.left.old -= 1;
                self.put(server, Some(copy));
            }
            Step::Stop { server } => {
                self.left.stops -= 1;
                self.servers[server].is_stopped = true;
            }
            Step::Die { server } => {
                self.left.deaths -= 1;
                self.put(server, None);
                self.servers[server].is_stopped = true;
                for each in 0..2 {
                    self.set_head(each, None);
                    self.end_adoption(each);
                }
            }
            Step::BeginAdoption { adoption, generation } => {
                self.left.rivals -= u8::from(!self.is_quiet());
                self.adopting[adoption] = Some(generation);
                self.generations_used |= 1 << generation;
            }
            Step::Answer { adoption, server } => {
                let server = &mut self.servers[server];
                server.told[adoption] = Some(server.copy);
                if !search.makes(NoPromise) {
                    server.promise = self.adopting[adoption].expect("it is under way");
                }
            }
            Step::Adopt { adoption, directory, from } => {
                self.adopt(search, adoption, directory, from);
            }
        }
    }

    fn edit(&mut self, directory: usize) -> Id {
        self.add(directory, self.heads[directory].expect("it is running"))
    }

    fn put(&mut self, server: usize, copy: Option<Id>) {
        self.servers[server].promise = copy.map_or(0, |it| self.generation(it));
        self.servers[server].copy = copy;
    }

    fn serial(&self, search: &Search, id: Id) -> (u8, u32) {
        (if search.makes(SerialIsCount) { 0 } else { self.generation(id) }, self.count(id))
    }

    fn act(&mut self, search: &Search, id: Id) {
        let mut others = self.ids().filter(|it| *it != id && has(self.acts, *it));
        if has(self.version(id).knows, self.last_act) {
            if others.any(|it| self.serial(search, it) >= self.serial(search, id)) {
                self.broken = Some(Flaw::SerialFalls);
            }
            self.last_act = id;
            self.acts = 1 << id | if search.deaths > 0 { self.acts } else { 0 };
        } else if !has(self.version(self.last_act).knows, id) {
            self.broken = Some(Flaw::EditLost);
        }
    }

    fn adopt(&mut self, search: &Search, adoption: usize, directory: usize, from: Id) {
        let is_short = !self.has_quorum(search, adoption, from);
        let keeps_voters = self.has_majority(adoption, from) && !search.makes(SilentNeverCount)
            || search.makes(GoneStillCount);
        let id = self.add(directory, from);
        let version = &mut self.versions[usize::from(id)];
        version.generation = self.adopting[adoption].expect("it is under way");
        version.is_in_doubt = is_short || version.is_in_doubt && !search.makes(DoubtIsForgotten);
        for list in (0..2).filter(|_| !keeps_voters) {
            self.set_voters(id, list, |_, it| it.told[adoption].is_some());
        }
        self.end_adoption(adoption);
    }

    fn end_adoption(&mut self, adoption: usize) {
        self.adopting[adoption] = None;
        self.servers.iter_mut().for_each(|it| it.told[adoption] = None);
    }
}
