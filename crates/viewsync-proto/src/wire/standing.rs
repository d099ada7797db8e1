//! What a server says of its place in a group, and of the state that it holds.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::durable::{Backings, Reach, Span};
use super::{Ballot, PathFault};
use crate::configuration::{Configuration, Identity, MAX_MEMBERS};
use crate::name::Name;
use crate::note::{Note, SavedNote};
use crate::view::{Epoch, Member, View, ViewId};

/// Two epochs of one group whose states cannot be reconciled.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Split {
    #[n(0)]
    pub epochs: [Epoch; 2],
    /// One server of each. Recovery waits for them, so neither side goes on as if the other had gone.
    #[n(1)]
    pub servers: [Name; 2],
}

/// Stands for all the callers that could not prove who they are. They share one name so that an order can
/// excuse them, however many addresses or names a stranger makes up.
pub const UNVERIFIED_CALLER: &str = "unverified-caller";

/// The most callers that a [`Standing`] names.
pub(crate) const MOST_TURNED_AWAY: usize = 16;

/// Where a server stands in a group: all that it says to those who might begin a new epoch.
/// [`Answers`](crate::Answers) makes sense of it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Standing {
    #[n(0)]
    pub(crate) server: Name,
    #[n(1)]
    pub(crate) process: u64,
    /// Whether its application has joined the group. If not, it answers, but cannot be a member.
    #[n(2)]
    pub(crate) has_joined: bool,
    #[n(3)]
    pub(crate) place: Place,
    #[n(4)]
    pub(crate) held: Option<HeldState>,
    /// Only in a durable group, and only if it has forgotten nothing that it has acknowledged.
    #[serde(default)]
    #[n(5)]
    pub(crate) reach: Option<Reach>,
    #[serde(default)]
    #[n(6)]
    pub(crate) backings: Backings,
    #[n(7)]
    pub(crate) note: SavedNote,
    /// What its file asks for.
    #[cbor(n(8), with = "crate::tagged::optional_arc")]
    pub(crate) wanted: Option<Arc<Configuration>>,
    /// Whether its view has approved that, and so admits the servers that it adds.
    #[n(9)]
    pub(crate) is_moving: bool,
    /// Whether its file lets the group start without an operator.
    #[n(10)]
    pub(crate) starts_by_itself: bool,
    #[n(11)]
    pub(crate) split: Option<Split>,
    /// Servers that have lately called it, and were not let in.
    #[n(12)]
    pub(crate) turned_away: Vec<Name>,
    /// The highest round of any epoch or ballot that it knows of.
    #[n(13)]
    pub(crate) highest_round: u64,
    #[n(14)]
    pub(crate) window_bytes: u64,
    /// The mark of an order that passed it over, if it has been told of one while it asked the fleet.
    #[serde(default)]
    #[n(15)]
    pub(crate) missed_order: Option<u64>,
    /// Whether its application has yet to acknowledge that there is no primary, or something before that.
    #[serde(default)]
    #[n(16)]
    pub(crate) is_behind: Option<bool>,
    /// Set if it has asked the fleet, and a server that answered may have forgotten an order.
    #[serde(default)]
    #[n(17)]
    pub(crate) has_met_a_gap: Option<bool>,
    /// How long ago this process first became a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(18)]
    pub(crate) has_run_for_ms: Option<u64>,
    /// If it is in a primary: whether its disk has all that it keeps of that view, and of the state that leads there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(19)]
    pub(crate) is_synced: Option<bool>,
    /// Set if it has asked the fleet, and a server knows that the group went on from its view.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(30)]
    pub(crate) is_outrun: Option<bool>,
    /// What is wrong with its path to the server that has asked, if that one may have been evicted for it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(24)]
    pub(crate) path_to_asker: Option<PathFault>,
}

impl Standing {
    /// Whose standing it is.
    pub fn server(&self) -> &Name {
        &self.server
    }

    /// Which run of that server it is from.
    pub fn process(&self) -> u64 {
        self.process
    }

    /// Whether this server could have said it. Check that of one which has come over the network.
    pub fn is_sound_for(&self, server: &Name) -> bool {
        let noted = self.note.legible().map(|note| &note.configuration);
        self.server == *server
            && self.place.view.as_ref().is_none_or(|view| view.is_well_formed())
            && noted.into_iter().chain(&self.wanted).all(|it| it.is_well_formed())
            && !matches!(&self.place.testimony, Testimony::Acceptor(_, next) if next.len() > MAX_MEMBERS)
            && self.note.newcomers().len() <= MAX_MEMBERS
            && self.turned_away.len() <= MOST_TURNED_AWAY
            && self.reach.iter().all(Reach::is_well_formed)
            && self.backings.is_well_formed()
            && self.leavers().len() <= MAX_MEMBERS
            && self.place.newcomers.len() <= MAX_MEMBERS
            && self.learnt_spans().len() <= MAX_MEMBERS
            && self.earlier_epochs().len() <= MOST_EARLIER_EPOCHS
    }

    /// The view that its application's state is from, if it has any state.
    pub fn state_as_of(&self) -> Option<ViewId> {
        self.state().map(|state| state.view)
    }

    pub(crate) fn state(&self) -> Option<StateMark> {
        self.held.as_ref().map(|held| held.mark)
    }

    fn saved(&self) -> Option<Saved> {
        self.held.as_ref()?.saved
    }

    /// When its state was saved, in milliseconds since the Unix epoch, if that is from a stop and has
    /// entered no view since.
    pub fn saved_at_ms(&self) -> Option<u64> {
        self.saved().map(|it| it.at_ms)
    }

    /// Whether it has its place from a saved file, in a view that does not list its present name.
    pub fn has_resumed(&self) -> bool {
        self.awaits_consent() || self.is_at(Stage::Resumed)
    }

    /// Whether it has loaded a place, and may not vote in it yet.
    pub fn awaits_consent(&self) -> bool {
        self.is_at(Stage::Asking)
    }

    pub(crate) fn is_at(&self, stage: Stage) -> bool {
        self.saved().is_some_and(|it| it.stage == stage)
    }

    /// Whether it is in this primary view, and a restart would find it there.
    ///
    /// Where it does not say, its application shows it, which is handed a view only once the disk has that.
    /// An epoch's first view is the exception, since the checkpoint needs the application.
    pub(crate) fn has_synced(&self, view: ViewId) -> bool {
        let has_taken =
            view.number > 1 && self.state() == Some(StateMark { view, as_member: true });
        self.place.primary
            && self.place.view.as_ref().is_some_and(|it| it.id == view)
            && self.is_synced.unwrap_or(has_taken)
    }

    /// Whether it has a state, and has been running ever since that was current.
    pub fn has_state_in_memory(&self) -> bool {
        self.held.as_ref().is_some_and(|held| held.saved.is_none())
    }

    /// Whether it would vote as this member in a flush.
    pub(crate) fn votes_as(&self, member: &Member) -> bool {
        self.place.me.as_ref() == Some(member) && !self.is_at(Stage::Asking)
    }

    /// Its note or, if a saved state has outlived that, the note that its view would make.
    pub(crate) fn best_note(&self) -> Option<Note> {
        self.notes().next().filter(|_| self.note.legible().is_some() || self.saved().is_some())
    }

    /// Whether all of its state's view has been queued for its application.
    pub(crate) fn has_whole_view(&self) -> bool {
        self.held.as_ref().is_some_and(|held| held.extent == Extent::Whole)
    }

    /// What it has of each sender in its state's view, if that state is a learner's.
    pub(crate) fn learnt_spans(&self) -> &[Span] {
        match self.held.as_ref().map(|held| &held.extent) {
            Some(Extent::Learnt(spans)) => spans,
            _ => &[],
        }
    }

    /// Epochs that it knows to have begun before that of its state.
    pub(crate) fn earlier_epochs(&self) -> &[Epoch] {
        self.held.as_ref().map_or(&[], |held| &held.earlier_epochs)
    }

    /// Whether its own note, view or file puts it on the roster.
    pub fn expects_to_join(&self) -> bool {
        self.rosters().any(|roster| roster.lists(&self.server))
    }

    /// Whether it was on the agreed roster when it last heard.
    pub(crate) fn is_on_noted_roster(&self) -> bool {
        self.note.legible().is_some_and(|note| note.configuration.lists(&self.server))
    }

    /// Whether its note, its view, its file or a split names this server.
    pub fn names(&self, server: &Name) -> bool {
        self.named_lists().any(|list| list.contains(server))
    }

    /// Whether it knows of no roster at all.
    pub fn names_nobody(&self) -> bool {
        self.rosters().next().is_none()
    }

    /// Whether it has, or has had, any part in the group.
    pub fn has_trace(&self) -> bool {
        self.has_joined || !self.note.is_blank() || self.expects_to_join()
    }

    pub(crate) fn rosters(&self) -> impl Iterator<Item = &Arc<Configuration>> {
        let noted = self.note.legible().map(|note| &note.configuration);
        let seen = self.place.view.as_ref().map(|view| &view.configuration);
        [noted, seen, self.wanted.as_ref()].into_iter().flatten()
    }

    /// The servers that its note, its view, its vote, its file and any split name, and those that may hold a cut
    /// which it lacks.
    pub(crate) fn named_lists(&self) -> impl Iterator<Item = &[Name]> {
        let rosters = self.rosters().map(|it| &it.roster[..]).chain([self.note.newcomers()]);
        let split = self.split.as_ref().map(|split| &split.servers[..]);
        rosters.chain(split).chain([self.leavers(), &self.place.newcomers])
    }

    fn leavers(&self) -> &[Name] {
        self.held.as_ref().map_or(&[], |held| &held.leavers)
    }

    pub(crate) fn names_otherwise_than_by_notes(&self, server: &Name) -> bool {
        self.wanted.as_ref().is_some_and(|file| file.lists(server))
            || self.split.as_ref().is_some_and(|split| split.servers.contains(server))
            || self.leavers().contains(server)
            || self.place.newcomers.contains(server)
    }

    /// Its note, and the note that its view would make. A first view may not have left one yet.
    pub fn notes(&self) -> impl Iterator<Item = Note> {
        self.note.legible().cloned().into_iter().chain(self.place.view.as_deref().map(Note::of))
    }

    pub(crate) fn testimony_of(&self, view: ViewId) -> &Testimony {
        let is_in_it = self.place.view.as_ref().is_some_and(|own| own.id == view);
        if is_in_it { &self.place.testimony } else { &Testimony::None }
    }

    /// If it has accepted no successor to this view.
    pub(crate) fn witness_of(&self, view: ViewId) -> Option<&Witness> {
        match self.testimony_of(view) {
            Testimony::Witness(witness) => Some(witness),
            _ => None,
        }
    }

    /// Whether it gives any reason to doubt that this view was the last in which the group ran.
    pub(crate) fn may_know_of_more_than(&self, view: ViewId) -> bool {
        self.note == SavedNote::Illegible
            || self.notes().any(|note| note.as_of > view)
            || self.split.as_ref().is_some_and(|split| split.epochs.contains(&view.epoch))
    }

    /// Whether anything that a founder's plan rests on is no longer as it was.
    pub(crate) fn has_moved_since(&self, then: &Standing) -> bool {
        let reaches = self.reach.iter().zip(&then.reach);
        let spans = reaches.flat_map(|(now, then)| now.spans.iter().zip(&then.spans));
        let mut spans = spans.chain(self.learnt_spans().iter().zip(then.learnt_spans()));
        let reached = |it: &Standing| it.reach.as_ref().map(|it| (it.view.id, it.is_reached));
        reached(self) != reached(then) ||
        (&self.place, self.state(), &self.note) != (&then.place, then.state(), &then.note)
            || spans.any(|(now, then)| now.discarded > then.discarded)
            // A learner may have begun to load a snapshot of the very view that its state was from.
            || then.has_joined && !self.has_joined
    }

    /// Whether to follow this view would overwrite a state that the view's history knows nothing of.
    pub(crate) fn is_at_odds_with(&self, view: &View) -> bool {
        let was_called_gone = view.has_left_behind(&self.server, self.place.view.as_deref());
        self.has_another_history_than(view) && !self.gives_way_to(view.id.epoch, was_called_gone)
    }

    /// A server that was stopped shows no order to have been false by coming back with a file.
    fn gives_way_to(&self, epoch: Epoch, was_called_gone: bool) -> bool {
        let is_older = self.state().is_some_and(|state| state.view.epoch < epoch);
        self.saved().is_some() && self.split.is_none() && (is_older || was_called_gone)
    }

    /// Whether its state is a file, and an order behind this view called it gone. It was then stopped, so the file is from before.
    pub(crate) fn has_a_file_from_before(&self, view: &View) -> bool {
        let own = self.place.view.as_deref();
        self.saved().is_some()
            && view.has_left_behind(&self.server, own)
            && !own.is_some_and(|own| own.has_left_behind_members_of(view))
    }

    /// Whether its state is a file that is known, without a clock, to be from before the other's.
    ///
    /// Either an order says so, or the other was a member of the file's view. A server's state in memory is its latest, and its own
    /// file is later than a copy of anybody's from a view that it has left.
    pub(crate) fn is_outlived_by(&self, other: &Standing) -> bool {
        let Some((own, its)) = self.state_as_of().zip(other.state_as_of()) else { return false };
        let view = self.place.view.as_deref().filter(|view| view.id.epoch == own.epoch);
        let is_a_copy = self.note.legible().is_some_and(|it| it.is_restored.is_some());
        let has_gone_on = view.is_some_and(|view| view.rank_of_server(&other.server).is_some())
            && (other.has_state_in_memory() || is_a_copy && other.note.rules_out_a_move());
        let was_gone = other
            .place
            .view
            .iter()
            .any(|view| view.id.epoch == its.epoch && self.has_a_file_from_before(view));
        self.gives_way_to(its.epoch, false) && (has_gone_on || was_gone)
    }

    pub(crate) fn has_another_history_than(&self, view: &View) -> bool {
        let own = self.place.view.as_deref();
        self.has_state_of_other_than(view.identity)
            || self.state().is_some_and(|state| state.view.epoch != view.id.epoch)
                && (view.has_left_behind(&self.server, own)
                    || own.is_some_and(|own| own.has_left_behind_members_of(view)))
    }

    /// The epoch of its note, if that should have ended this primary. One that called this server gone
    /// began without the note, and a wrong clock may have numbered it lower.
    pub(crate) fn noted_successor_of(&self, primary: &View) -> Option<Epoch> {
        let counts = primary.configuration.lists(&self.server)
            && primary.called_gone().all(|it| *it != self.server);
        Some(self.note.legible()?.as_of.epoch).filter(|it| counts && *it > primary.id.epoch)
    }

    /// Whether it was forced on without that server, and yet both hold a state.
    pub(crate) fn has_left_behind(&self, other: &Standing) -> bool {
        let (own, theirs) = (self.place.view.as_deref(), other.place.view.as_deref());
        self.state().zip(other.state()).is_some_and(|(one, its)| {
            let (one, its) = (one.view.epoch, its.view.epoch);
            one != its && !self.gives_way_to(its, false) && !other.gives_way_to(one, true)
        }) && own.is_some_and(|own| own.has_left_behind(&other.server, theirs))
    }

    /// Whether it holds the state of another group of the same name, which may be the only copy.
    pub(crate) fn has_state_of_other_than(&self, identity: Identity) -> bool {
        self.state().is_some() && self.best_note().is_none_or(|note| note.identity != identity)
    }
}

/// A server's place in the chain of views.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Place {
    /// The newest view that it knows to exist.
    #[cbor(n(0), with = "crate::tagged::optional_arc")]
    pub view: Option<Arc<View>>,
    /// Whether it knows of that view only as a learner, and so cannot tell anyone how it was decided.
    #[n(1)]
    pub hearsay: bool,
    /// The member that it answers as, or has undertaken to become.
    #[n(2)]
    pub me: Option<Member>,
    /// Whether it is a member, and believes that a majority is within reach.
    #[n(3)]
    pub primary: bool,
    #[serde(default)]
    #[n(4)]
    pub testimony: Testimony,
    /// The servers that the successor which it has accepted adds to the roster. They may be running that view.
    #[serde(default)]
    #[n(5)]
    pub newcomers: Vec<Name>,
}

/// What a server can swear to about the end of `Place::view`. It has installed no successor, and
/// once it has confirmed a founder it never will.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub(crate) enum Testimony {
    #[default]
    #[n(0)]
    None,
    /// It has accepted no successor.
    #[n(1)]
    Witness(#[n(0)] Witness),
    /// The last successor that it has accepted has these members.
    #[n(2)]
    Acceptor(#[n(0)] Witness, #[n(1)] Vec<Member>),
    /// It is a learner, which a successor may list under this name.
    #[n(3)]
    Joiner(#[n(0)] Member),
}

impl Testimony {
    /// If it is a member's.
    pub fn of_member(&self) -> Option<&Witness> {
        match self {
            Testimony::Witness(it) | Testimony::Acceptor(it, _) => Some(it),
            Testimony::None | Testimony::Joiner(_) => None,
        }
    }

    pub fn author(&self) -> Option<&Member> {
        match self {
            Testimony::Joiner(member) => Some(member),
            _ => self.of_member().map(|it| &it.member),
        }
    }

    /// What is left of it once it has confirmed this founder.
    pub fn backing(mut self, founder: Member) -> Testimony {
        if let Testimony::Witness(it) | Testimony::Acceptor(it, _) = &mut self
            && *it.backed.get_or_insert_with(|| founder.clone()) != founder
        {
            return Testimony::None;
        }
        self
    }
}

/// A present or former member of `Place::view`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Witness {
    /// Its new name, if it has resumed. An old copy of its file thus inherits no founder's backers.
    #[n(0)]
    pub member: Member,
    #[n(1)]
    pub basis: Basis,
    /// Whether its application had come as far as this view. It then has every released message, and
    /// the state that any other application entered the view with, and may have answered from.
    #[n(2)]
    pub complete: bool,
    /// The only founder that it has confirmed, if any.
    #[n(3)]
    pub backed: Option<Member>,
    /// The better basis that it will have if the group has not run elsewhere since it stopped.
    #[serde(default)]
    #[n(4)]
    pub once_cleared: Option<Basis>,
}

/// What a witness's word rests on. The greater, the weaker.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(index_only)]
pub(crate) enum Basis {
    #[n(0)]
    Memory,
    /// A file that it wrote in this view.
    #[n(1)]
    File,
    /// A file that proves nothing. The witness has yet to find out whether
    /// the group has run elsewhere since, or it had resumed already when it installed the view.
    #[n(2)]
    UncheckedFile,
}

/// What a survivor holds of a view that it has left.
#[derive(Debug, Clone, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Holdings {
    #[n(0)]
    pub view: ViewId,
    /// For each sender, the last chunk.
    #[n(1)]
    pub held: Vec<u64>,
    /// For each sender, the last chunk that it no longer keeps.
    #[n(2)]
    pub discarded: Vec<u64>,
    /// For each sender, the last chunk that it knows to be committed.
    #[n(3)]
    pub committed: Vec<u64>,
    /// How the view ended, if it has heard.
    #[n(4)]
    pub cut: Option<Vec<u64>>,
    /// The last cut that it accepted, and its ballot.
    #[n(5)]
    pub accepted: Option<(Ballot, Vec<u64>)>,
}

impl Holdings {
    /// Whether it is of this view, and has the shape of that.
    pub fn fits(&self, view: &View) -> bool {
        let cuts = self.cut.iter().chain(self.accepted.iter().map(|(_, cut)| cut));
        let mut lists = [&self.held, &self.discarded, &self.committed].into_iter().chain(cuts);
        self.view == view.id && lists.all(|list| list.len() == view.members.len())
    }
}

/// The most epochs that a [`HeldState`] lists.
pub(crate) const MOST_EARLIER_EPOCHS: usize = 16;

/// The state that an application holds.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct HeldState {
    #[n(0)]
    pub mark: StateMark,
    /// Epochs that are known, without a clock, to have begun before its own.
    #[n(1)]
    pub earlier_epochs: Vec<Epoch>,
    #[serde(default)]
    #[n(2)]
    pub extent: Extent,
    /// If its server is in a view that it has yet to install: the members of the one before that are
    /// no longer on the roster. They may be the only ones left that hold the cut.
    #[serde(default)]
    #[n(3)]
    pub leavers: Vec<Name>,
    /// If it is from a file, and has entered no view since.
    #[serde(default)]
    #[n(4)]
    pub saved: Option<Saved>,
}

/// A state that was saved at a stop.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Saved {
    /// By its server's wall clock, since the Unix epoch.
    #[n(0)]
    pub at_ms: u64,
    #[n(1)]
    pub stage: Stage,
}

/// How far a server has come with its saved state.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Stage {
    /// No application is there to load it.
    #[n(0)]
    OnDisk,
    /// It will be loaded, unless a primary turns up.
    #[n(1)]
    Loading,
    #[n(2)]
    Loaded,
    /// It has a place in `Place::view`, and has yet to find out whether it may vote.
    #[n(3)]
    Asking,
    /// It votes in that view, which lists its old name.
    #[n(4)]
    Resumed,
}

/// How much a server has of the view that its application's state is from.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub(crate) enum Extent {
    /// A member need not say, since nobody lets go of a chunk before every member has delivered it.
    #[default]
    #[n(0)]
    Unstated,
    /// A learner's, for each sender.
    #[n(1)]
    Learnt(#[n(0)] Vec<Span>),
    /// It has installed a later view, so all of this one has been queued for its application.
    #[n(2)]
    Whole,
}

/// How advanced an application's state is. The greater, the better a founder.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(map)]
pub(crate) struct StateMark {
    /// It reflects everything before this view.
    #[n(0)]
    pub view: ViewId,
    /// Whether the application went on into that view as a member.
    #[n(1)]
    pub as_member: bool,
}
