//! What can happen. A step that gives `None` is not possible.

use super::state::{Attempt, Fleet, Group, Log, Message, Reports, Role};
use super::{Mistake, Search};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Begin,
    Cancel,
    Record,
    Hear(usize),
    Answer(usize),
    Write(usize),
    Settle(usize),
    NumberAttempt(usize),
    SendPart(usize),
    Give(usize),
    Flush(usize),
    Resume(usize),
    Take(usize, Message),
    /// What the old one had not settled is dropped. To keep it is to settle it first.
    NewOwner(usize),
    CopyDisk(usize),
    Lose(usize, Left),
}

/// What a loss leaves.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Left {
    Settled,
    Ahead,
    Old,
    AsAtFirst,
    Nothing,
}

fn require(holds: bool) -> Option<()> {
    holds.then_some(())
}

impl Fleet {
    pub fn offer_steps(&self, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Begin, Cancel, Record]);
        for at in 0..2 {
            let own = [Write, Settle, NumberAttempt, SendPart, Give, Flush, Resume, NewOwner];
            steps.extend(own.into_iter().chain([Hear, Answer, CopyDisk]).map(|step| step(at)));
            let remains = [Left::Settled, Left::Ahead, Left::Old, Left::AsAtFirst, Left::Nothing];
            steps.extend(remains.map(|left| Lose(at, left)));
        }
        steps.extend(self.messages.iter().map(|&(at, message)| Take(at, message)));
    }

    pub fn take(&mut self, search: &Search, step: Step) -> Option<()> {
        match step {
            Step::Begin => {
                require(self.open_move.is_none() && self.serial < search.moves)?;
                (self.serial, self.open_move) = (self.serial + 1, Some(Reports::default()));
                self.tell(self.holder, Message::Send(self.serial))
            }
            Step::Cancel => self.open_move.and(self.tell(self.holder, Message::Keep(self.serial))),
            Step::Record => self.record(search),
            Step::Hear(at) => {
                self.heard[at] = self.heard[at].max(self.groups[at].settled.doubt);
                // Only if the source has lost data is the target asked never to open.
                if self.open_move.is_some() && at == self.holder && self.has_lost(at) {
                    self.tell(1 - at, Message::Close(self.serial));
                }
                Some(())
            }
            Step::Answer(at) => {
                require(self.open_move.is_none() || search.makes(Mistake::AnswersDuringMove))?;
                require(self.has_lost(at))?;
                self.answered[at] = self.heard[at];
                let (loss, holds, serial) = (self.heard[at], self.holder == at, self.serial);
                self.tell(at, Message::Assign { loss, holds, serial })
            }
            Step::Write(at) => {
                let Group { ahead, attempt, unconfirmed, .. } = &mut self.groups[at];
                require(ahead.serves() && self.writes < search.writes)?;
                self.writes += 1;
                ahead.keys |= 1 << self.writes;
                *unconfirmed |= 1 << self.writes;
                attempt.iter_mut().for_each(|it| it.backlog |= 1 << self.writes);
                Some(())
            }
            Step::Settle(at) => self.settle(search, at),
            Step::NumberAttempt(at) => {
                let group = &mut self.groups[at];
                let (serial, last, _) = group.ahead.as_role(Role::Sending)?;
                require(group.may_send(search) && group.attempt.is_none())?;
                let place = (serial, last + 1, 0);
                group.ahead.under_way = Some((Role::Sending, place));
                let backlog = group.ahead.keys;
                group.attempt = Some(Attempt { place, backlog, is_awaiting_receipt: false });
                Some(())
            }
            Step::SendPart(at) => {
                let group = &mut self.groups[at];
                let is_numbered = group.settled.under_way == group.ahead.under_way;
                require(is_numbered || search.makes(Mistake::UnsettledAttempt))?;
                let attempt = group.attempt.as_mut().filter(|it| !it.is_awaiting_receipt)?;
                require(attempt.backlog != 0 || attempt.place.2 == 0)?;
                let part = Message::Part(attempt.place, std::mem::take(&mut attempt.backlog));
                (attempt.place.2, attempt.is_awaiting_receipt) = (attempt.place.2 + 1, true);
                self.tell(1 - at, part)
            }
            Step::Give(at) => {
                let group = &mut self.groups[at];
                let Attempt { place, backlog, is_awaiting_receipt } = group.attempt.take()?;
                require(group.may_send(search) && place.2 > 0 && !is_awaiting_receipt)?;
                require(backlog == 0 || search.makes(Mistake::GivesWithBacklog))?;
                (group.ahead.holds, group.ahead.under_way) = (false, Some((Role::Given, place)));
                group.ahead.keys *= u8::from(!search.makes(Mistake::ErasesAtGive));
                if search.makes(Mistake::TellsUnsettled) {
                    self.tell(1 - at, Message::Open(place));
                }
                Some(())
            }
            Step::Flush(at) => {
                let log = &mut self.groups[at].ahead;
                log.as_role(Role::Receiving)
                    .and(require(search.makes(Mistake::TargetDropsCopy)))?;
                (log.keys, log.under_way) = (0, None);
                Some(())
            }
            Step::Resume(at) => {
                let log = &mut self.groups[at].ahead;
                require(log.is_halted && log.doubt == 0)?;
                log.is_halted = false;
                // A refill is made of writes, which a halted group does not copy.
                if log.holds && !search.false_alarm {
                    log.keys = self.confirmed;
                }
                Some(())
            }
            Step::Take(at, message) => self.obey(search, at, message),
            Step::NewOwner(at) => {
                require(self.owners < search.owners)?;
                self.owners += 1;
                let group = &mut self.groups[at];
                (group.ahead, group.attempt, group.unconfirmed) = (group.settled, None, 0);
                Some(())
            }
            Step::CopyDisk(at) => {
                require(search.old && self.losses < search.losses)?;
                require(self.groups.iter().all(|it| it.old.is_none()))?;
                self.groups[at].old = Some(self.groups[at].settled);
                Some(())
            }
            Step::Lose(at, left) => self.lose(search, at, left),
        }
    }

    fn tell(&mut self, at: usize, message: Message) -> Option<()> {
        self.messages.insert((at, message));
        Some(())
    }

    fn has_lost(&self, at: usize) -> bool {
        self.heard[at] > self.answered[at]
    }

    /// The directory closes its move.
    fn record(&mut self, search: &Search) -> Option<()> {
        let (reports, source, target) = (self.open_move.take()?, self.holder, 1 - self.holder);
        if reports.has_opened || reports.has_given && self.has_lost(target) {
            self.holder = target;
            self.tell(source, Message::Close(self.serial))
        } else {
            require(
                reports.has_kept || reports.has_refused || search.makes(Mistake::CancelsUnasked),
            )?;
            self.tell(target, Message::Close(self.serial))
        }
    }

    /// Every reply and report waits for this.
    fn settle(&mut self, search: &Search, at: usize) -> Option<()> {
        let log = self.groups[at].ahead;
        self.groups[at].settled = log;
        self.confirmed |= std::mem::take(&mut self.groups[at].unconfirmed);
        let is_sure = log.doubt == 0;
        let given = log.as_role(Role::Given);
        let given = given.filter(|_| is_sure || search.makes(Mistake::TrustsSurvivingGive));
        given.and_then(|place| self.tell(1 - at, Message::Open(place)));
        log.as_role(Role::Receiving).and_then(|place| self.tell(1 - at, Message::Receipt(place)));
        let serial = self.serial;
        if let Some(reports) = &mut self.open_move {
            if at == self.holder {
                reports.has_kept |= is_sure && log.closed == serial;
                reports.has_given |= given.is_some_and(|it| it.0 == serial);
            } else {
                reports.has_opened |= log.opened == serial;
                reports.has_refused |= log.closed == serial && log.opened != serial;
            }
        }
        Some(())
    }

    fn obey(&mut self, search: &Search, at: usize, message: Message) -> Option<()> {
        let Group { ahead: log, attempt, .. } = &mut self.groups[at];
        let (is_sure, latest) = (log.doubt == 0, log.under_way.map_or(0, |it| it.1.0));
        let closed = if search.makes(Mistake::NoSerials) { 0 } else { log.closed };
        let is_live = |serial| serial > closed && serial >= latest;
        match message {
            Message::Send(serial) => {
                require(is_sure && is_live(serial) && serial > latest && log.holds)?;
                (log.under_way, *attempt) = (Some((Role::Sending, (serial, 0, 0))), None);
            }
            Message::Keep(serial) => {
                require(is_sure && is_live(serial))?;
                if log.as_role(Role::Given).is_some_and(|it| it.0 == serial) {
                    require(search.makes(Mistake::TakesBack))?;
                    log.holds = true;
                }
                log.close(serial);
                *attempt = None;
            }
            Message::Close(serial) => {
                require(is_live(serial))?;
                log.close(serial);
                *attempt = None;
            }
            Message::Assign { loss, holds, serial } => {
                require(log.doubt == loss || !is_sure && search.makes(Mistake::AnyAnswer))?;
                (log.holds, log.doubt) = (holds, 0);
                log.close(serial);
            }
            Message::Part(place @ (serial, number, position), keys) => {
                require(is_sure && !log.is_halted && !log.holds && is_live(serial))?;
                let present = log.under_way.map_or((0, 0, 0), |it| it.1);
                if position == 0 && (serial, number) > (present.0, present.1) {
                    log.keys *= u8::from(search.makes(Mistake::KeepsLeftovers));
                } else {
                    let is_next = search.makes(Mistake::AnyAttempt) && position == present.2;
                    require(log.as_role(Role::Receiving) == Some(place) || is_next)?;
                }
                let next = (serial, number.max(present.1 * u8::from(position > 0)), position + 1);
                (log.keys, log.under_way) = (log.keys | keys, Some((Role::Receiving, next)));
                if search.makes(Mistake::UnsettledReceipt) {
                    self.tell(1 - at, Message::Receipt(next));
                }
            }
            Message::Receipt(place) => {
                attempt.as_mut().filter(|it| it.place == place)?.is_awaiting_receipt = false;
            }
            Message::Open(place) => {
                require(is_sure && log.as_role(Role::Receiving) == Some(place))?;
                (log.holds, log.opened) = (true, place.0);
                log.close(place.0);
            }
        }
        Some(())
    }

    fn lose(&mut self, search: &Search, at: usize, left: Left) -> Option<()> {
        require(self.losses < search.losses)?;
        self.losses += 1;
        let Group { settled, ahead, old, .. } = self.groups[at];
        let log = match left {
            Left::Settled => settled,
            _ if search.false_alarm => return None,
            Left::Ahead => ahead,
            Left::Old => old?,
            Left::AsAtFirst => Fleet::new().groups[at].settled,
            Left::Nothing => Log::default(),
        };
        let doubt = if search.makes(Mistake::TrustsOwnState) { 0 } else { self.losses };
        let log = Log { doubt, is_halted: true, ..log };
        self.groups[at] = Group { settled: log, ahead: log, ..Group::default() };
        Some(())
    }
}

impl Group {
    fn may_send(&self, search: &Search) -> bool {
        let is_halted = self.settled.is_halted || self.ahead.is_halted;
        self.ahead.doubt == 0 && (!is_halted || search.makes(Mistake::HaltedGives))
    }
}
