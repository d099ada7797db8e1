//! Stops, crashes and bad disks, and what rule 2 leaves on a disk.
//!
//! A server restarts at once, since one that is down looks like one that is not asked.

use crate::mistake::Mistake;
use crate::options::{Disks, Options, UNLIMITED};
use crate::set::{ServerId, Set};
use crate::state::{Harm, Replica, State};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    /// A stop or, for a server that logs, also a crash or a power cut.
    Restart,
    Crash,
    CopyRunning,
    /// Without a log, only such an image has a file that is not spent.
    CopyStopped,
    Restore,
    Wipe,
    DamageLog,
    Quit,
}

impl Fault {
    pub fn tell(self, server: ServerId) -> String {
        let what = match self {
            Fault::Restart => "restarts with all that it had",
            Fault::Crash => "crashes, and restarts with its note and any file",
            Fault::CopyRunning => "has its disk copied",
            Fault::CopyStopped => "stops, has its disk copied, and restarts",
            Fault::Restore => "restarts from the copy of its disk",
            Fault::Wipe => "restarts with an empty disk",
            Fault::DamageLog => "restarts with its note and a damaged log",
            Fault::Quit => "gives up its place",
        };
        format!("{} {what}", Set::only(server))
    }
}

fn use_one(left: &mut u8) {
    if *left < UNLIMITED {
        *left -= 1;
    }
}

impl State {
    pub(super) fn offer_faults(
        &self,
        options: &Options,
        server: ServerId,
        mut offer: impl FnMut(Fault),
    ) {
        let (it, left, logs) = (&self.servers[server], self.faults_left, self.logs(server));
        let has_state = it.replica.view.is_some();
        let may_copy = left.images > 0 && it.image.is_none();
        let may_empty =
            !options.long_ago && left.wipes > 0 && self.may_harm(options, server, Harm::Empty);
        let may_restore = !options.long_ago && it.image.is_some();
        let faults = [
            (Fault::Restart, has_state && !options.no_restarts),
            (Fault::Crash, has_state && !logs && left.crashes > 0),
            (Fault::CopyRunning, may_copy && (logs || options.crashes > 0)),
            (Fault::CopyStopped, may_copy && !logs),
            (Fault::Restore, may_restore && self.may_harm(options, server, Harm::Old)),
            (Fault::Wipe, may_empty && (has_state || it.note.is_some())),
            (Fault::DamageLog, may_empty && logs && options.notes),
            (Fault::Quit, it.replica.in_place && left.quits > 0),
        ];
        faults.into_iter().filter(|&(_, may)| may).for_each(|(fault, _)| offer(fault));
    }

    pub(super) fn suffer(&mut self, options: &Options, server: ServerId, fault: Fault) {
        let logs = self.logs(server);
        let it = &mut self.servers[server];
        match fault {
            Fault::Restart => self.restart(options, server),
            Fault::Crash => {
                use_one(&mut self.faults_left.crashes);
                it.replica = it.file;
                self.restart(options, server);
            }
            Fault::CopyRunning => {
                use_one(&mut self.faults_left.images);
                it.image = Some((if logs { it.replica.on_disk() } else { it.file }, it.note));
            }
            Fault::CopyStopped => {
                use_one(&mut self.faults_left.images);
                it.image = Some((it.replica, it.note));
                self.restart(options, server);
            }
            Fault::Restore => {
                (it.replica, it.note) = it.image.take().expect("it was offered");
                it.recorded_orders = 0;
                self.harm(options, server, Harm::Old);
            }
            Fault::Wipe => {
                use_one(&mut self.faults_left.wipes);
                self.erase(options, server);
            }
            Fault::DamageLog => {
                use_one(&mut self.faults_left.wipes);
                it.replica = Replica::default();
                self.harm(options, server, Harm::Empty);
            }
            Fault::Quit => {
                use_one(&mut self.faults_left.quits);
                self.give_up_place(options, server);
            }
        }
    }

    pub(super) fn restart(&mut self, options: &Options, server: ServerId) {
        self.views.iter_mut().for_each(|view| view.unresumed.remove(server));
        // Only a crash ever reads a spent file.
        let has_file = options.crashes > 0 && !self.logs(server);
        let it = &mut self.servers[server];
        it.replica = it.replica.on_disk();
        let file = if options.makes(Mistake::Unspent) { it.replica } else { it.replica.spent() };
        it.file = if has_file { file } else { Replica::default() };
        it.is_active = false;
        it.is_asking = options.asks && (it.replica.in_place || it.replica.ready_for.is_some());
    }

    pub(super) fn erase(&mut self, options: &Options, server: ServerId) {
        let it = &mut self.servers[server];
        (it.replica, it.note, it.recorded_orders) = Default::default();
        self.harm(options, server, Harm::Empty);
    }

    /// It keeps its state, and remembers what it has accepted.
    pub(super) fn give_up_place(&mut self, options: &Options, server: ServerId) {
        let it = &mut self.servers[server];
        (it.replica.in_place, it.replica.ready_for) = (false, None);
        (it.is_active, it.is_asking) = (false, false);
        if options.makes(Mistake::QuitForgetsVote) {
            it.replica.accepted = None;
        }
    }

    /// Moves a server on to another view. A log that ends here is spent, as a saved file would be.
    pub(super) fn replace_replica(&mut self, options: &Options, server: ServerId, new: Replica) {
        let logged = self.logs(server);
        let old = std::mem::replace(&mut self.servers[server].replica, new);
        let logs = self.logs(server);
        let it = &mut self.servers[server];
        (it.is_active, it.is_asking) = (false, false);
        if logs {
            it.file = Replica::default();
        } else if logged && options.crashes > 0 {
            it.file = if options.makes(Mistake::LogOutlivesSwitch) { old } else { old.spent() };
        }
    }

    fn harm(&mut self, options: &Options, server: ServerId, harm: Harm) {
        if options.in_turn.is_some() {
            self.servers[server].harm = if counts(options, harm) { harm } else { Harm::None };
        }
        self.restart(options, server);
    }

    /// The assumption about old disks.
    fn may_harm(&self, options: &Options, server: ServerId, harm: Harm) -> bool {
        let disks = match options.in_turn.filter(|_| counts(options, harm)) {
            None => return true,
            Some(Disks::All) => options.fleet(),
            Some(Disks::Roster) => {
                self.newest_known(options.fleet()).map_or(Set::NONE, |id| self[id].roster)
            }
        };
        (disks - Set::only(server)).iter().all(|other| match self.servers[other].harm {
            Harm::None => true,
            Harm::Empty => harm == Harm::Empty,
            Harm::Old => false,
        })
    }
}

/// A group that never logs loses a server's state at every crash, so it assumes nothing about empty disks.
fn counts(options: &Options, harm: Harm) -> bool {
    harm == Harm::Old || !options.no_log || options.switches
}
