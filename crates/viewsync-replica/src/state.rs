//! The replicated state: all that is the same on every member, because only views, decisions and snapshots change it.
//! The owner's engine also holds edits that are still on their way, which it can take back.

use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use viewsync_engine::{Engine, Eviction, HeldPiece, Loader, Piece, Version, memory_ceiling};
use viewsync_owners::Term;
use viewsync_proto::{Epoch, Format, Name, Origin, Time, View, ViewId};

use crate::era::Era;
use crate::format::{self, Decision, Order, Part, SignedLoans, Stamp};
use crate::host::Host;
use crate::interface::{Changes, Position, Surroundings};
use crate::moves::MoveRecord;
use crate::reply_cache::{ReplyCache, reply_bytes};
use crate::settings::{GroupSettings, OnLoss};
use crate::skipped::Skipped;

pub type Unreadable = Box<dyn Error>;

pub struct State {
    pub engine: Engine,
    pub host: Arc<Host>,
    pub group: Name,
    /// Whether the present view lets it take part in moves.
    pub is_movable: bool,
    /// Whether every member of the present view can read them.
    pub allows_streams: bool,
    /// At the owner, whether they have all [consented](crate::reserve) to that.
    pub has_reserve: bool,
    /// While it is this member's.
    pub owned_term: Option<Term>,
    /// The term of the last decision that had [loans](crate::lending).
    pub loans_signed_in: Option<Term>,
    /// The latest epoch in which, being movable, it began or may have lost data.
    unsure_since: Option<Epoch>,
    /// The engine's note, and what that says.
    move_record: (Vec<u8>, MoveRecord),
    /// At the owner, a piece whose requests get no reply for now.
    pub paused_piece: Option<Arc<Piece>>,
    /// At the owner, what keeps a target from being given its piece.
    pub obstacle: Option<String>,
    pub reply_cache: ReplyCache,
    /// Data may have been lost, and no operator has yet said to go on.
    pub is_halted: bool,
    pub era: Era,
    /// The era as release 0.2.0 counts it, while `era` stands in for a `HALT` that it may have left out.
    uncounted_era: Option<Era>,
    /// The number of the `HALT` that began this era, while only the connection that sent it has written.
    pub exclusive_halt: Option<u64>,
    /// At the owner, the number of the last `HALT` that it has carried out.
    pub ordered_halt: u64,
    pub skipped: Skipped,
    /// It is halted for something that release 0.4.0 has skipped. That went on acknowledging, so the only copy of later
    /// sales may be on the disk of a server that has left. No joiner takes it until it has been resumed or forced.
    pub may_lack_sales: bool,
    /// The last edits that it was given came from an owner that is behind it.
    has_stale_owner: bool,
    /// That of the latest decision.
    pub stamp: Option<Stamp>,
    /// That of the latest view.
    pub epoch: Option<Epoch>,
    /// The end of the last decision that has been applied.
    applied: Version,
    /// That of the present view. A learner is not told which view, and so which limit, a decision belongs to.
    pub max_memory_bytes: Option<usize>,
    /// Whether the settings of the latest view say so.
    evicts: bool,
    /// Likewise.
    pub halts_on_loss: bool,
    /// Of a snapshot that is arriving: the start of its next part, and the engine's data.
    arriving: Vec<u8>,
    loader: Loader,
    arriving_loans: Option<SignedLoans>,
}

impl State {
    pub fn new(group: Name, surroundings: Arc<dyn Surroundings>) -> State {
        let host = Arc::new(Host::new(surroundings));
        State {
            engine: Engine::new(host.clone()),
            host,
            group,
            is_movable: false,
            allows_streams: false,
            has_reserve: false,
            owned_term: None,
            loans_signed_in: None,
            unsure_since: None,
            move_record: Default::default(),
            paused_piece: None,
            obstacle: None,
            reply_cache: ReplyCache::default(),
            is_halted: false,
            era: Era::default(),
            uncounted_era: None,
            exclusive_halt: None,
            ordered_halt: 0,
            skipped: Skipped::default(),
            may_lack_sales: false,
            has_stale_owner: false,
            stamp: None,
            epoch: None,
            applied: Version(0),
            max_memory_bytes: None,
            evicts: false,
            halts_on_loss: true,
            arriving: Vec::new(),
            loader: Loader::default(),
            arriving_loans: None,
        }
    }

    pub fn position(&self) -> Position {
        Position { epoch: self.epoch.unwrap_or_default(), edits: self.applied.0 }
    }

    pub fn eviction(&self) -> Eviction {
        match self.paused_piece {
            // A refill or a restore must not push out its own earlier keys.
            _ if !self.evicts || self.is_halted => Eviction::Never,
            Some(_) => Eviction::Later,
            None => Eviction::Now,
        }
    }

    pub fn move_record(&mut self) -> &MoveRecord {
        let note = self.engine.note().unwrap_or_default();
        if note != self.move_record.0 {
            self.move_record = (note.into(), minicbor::decode(note).unwrap_or_default());
        }
        &self.move_record.1
    }

    /// The epoch for which it has yet to be told what it holds. Until then it may have forgotten a gift.
    pub fn awaits_pieces(&mut self) -> Option<Epoch> {
        // It may have been forced from a note so old that it was not yet movable.
        let is_late = self.is_movable && self.is_halted;
        let since = self.unsure_since.or(self.era.lost_in().filter(|_| is_late))?;
        Some(since).filter(|it| Some(*it) != self.move_record().assigned_in)
    }

    /// It may have been forced from such a note. If so, it will await its pieces once a view has the record's settings.
    pub fn will_await_pieces(&self) -> bool {
        self.is_halted
            && self.era.lost_in().is_some()
            && !self.is_movable
            && self.host.surroundings.may_have_moved_keys()
    }

    /// Its share, until the engine has pieces.
    pub fn first_piece(&self) -> Option<Piece> {
        self.host.share.get().filter(|_| self.engine.note().is_none())?.first_piece(&self.group)
    }

    pub fn held_pieces(&self) -> Vec<HeldPiece> {
        let (keys, bytes) = (self.engine.key_count(), self.engine.memory_bytes());
        let held =
            |it: Piece| HeldPiece { piece: it.into(), is_hidden: false, keys, bytes, cut: None };
        let first = self.first_piece().map(held);
        first.into_iter().chain(self.engine.pieces()).collect()
    }

    /// The epoch that the operator must name: the view's, with a higher nonce after each `HALT`.
    pub fn epoch_of_halt(&self) -> Option<Epoch> {
        let halts = self.uncounted_era.unwrap_or(self.era).halts();
        self.epoch.map(|it| Epoch { nonce: it.nonce.wrapping_add(halts), ..it })
    }

    /// Whether that has ever been `named`, in the view's epoch.
    pub fn has_had_epoch(&self, named: Epoch) -> bool {
        self.epoch.zip(self.epoch_of_halt()).is_some_and(|(first, last)| {
            let halts = |it: Epoch| it.nonce.wrapping_sub(first.nonce);
            named.round == first.round && halts(named) <= halts(last)
        })
    }

    /// Every view of an epoch tells how the epoch began, but it is news only once. There are no
    /// settings if the view's cannot be read.
    pub fn enter(&mut self, view: &View, settings: Option<&GroupSettings>, now: Time) {
        if let Some(settings) = settings {
            self.host.share.get_or_init(|| settings.share.clone());
        }
        self.max_memory_bytes = settings.map(GroupSettings::max_memory_bytes);
        self.evicts = settings.is_some_and(GroupSettings::evicts);
        self.halts_on_loss = settings.is_none_or(|it| it.on_loss == OnLoss::Halt);
        let previous = self.epoch.replace(view.id.epoch);
        let recovered = previous != Some(view.id.epoch);
        self.allows_streams = view.configuration.format >= Format::V8;
        self.has_reserve = false;
        // A directory that has gone back may take the setting away.
        let is_movable = settings.is_some_and(|it| it.is_movable) || self.engine.note().is_some();
        self.is_movable = is_movable && view.configuration.format >= Format::V8;
        if recovered && view.origin != Origin::NothingLost && self.is_movable {
            self.unsure_since = self.epoch;
        }
        // An old note may say to carry on although every file has since been changed to halt.
        let halts =
            settings.is_none_or(|it| it.on_loss == OnLoss::Halt) || view.app_settings_in_doubt;
        if recovered && view.origin == Origin::MayHaveLost {
            self.is_halted |= halts;
            // Also with no halt, or a state that is empty again would be back in its first era.
            self.era = Era::of_loss(view.id.epoch, now);
            (self.uncounted_era, self.exclusive_halt) = (None, None);
            self.may_lack_sales = false;
        }
        if recovered && view.origin != Origin::NothingLost {
            self.reply_cache.begin_at(view.id);
        } else if recovered && let Some(previous) = previous {
            self.reply_cache.inherit(previous);
        }
        self.skipped.enter_view(view.members.len());
    }

    /// Whether to pass over a decision of the member with this rank, which is halted for something that it has skipped.
    /// It confirms no write, but removes expired keys as the operator reads them. It is the one that needs another state.
    pub fn passes_over(&mut self, encoded: &Bytes, owner: usize) -> bool {
        if !self.skipped.is_other_at(owner) {
            self.has_stale_owner = false;
        } else if let Ok(Decision { edits: Some(edits), .. }) = format::decode(encoded) {
            // Its own edits may bring its count up to this one's.
            self.has_stale_owner |= self.engine.is_ahead_of(edits);
            return self.has_stale_owner;
        }
        false
    }

    /// `own` is where the decision ends, if it is the oldest that this engine has in flight.
    pub fn apply(
        &mut self,
        view: ViewId,
        encoded: &Bytes,
        own: Option<Version>,
        now: Time,
    ) -> Result<Option<Changes>, Unreadable> {
        let Decision { edits, records, order, exclusive_halt, stamp, loans } =
            format::decode(encoded)?;
        let from = Position { epoch: view.epoch, edits: self.applied.0 };
        match (edits, own) {
            (None, _) => {}
            (Some(edits), None) => self.apply_edits(edits)?,
            (Some(_), Some(end)) => {
                self.engine.settle();
                self.applied = end;
            }
        }
        self.apply_loans(loans)?;
        self.stamp = stamp;
        records.into_iter().for_each(|record| self.reply_cache.insert(view, record, now));
        self.is_halted |= order == Some(Order::Halt);
        if let (Some(Order::Halt), Some(number)) = (order, exclusive_halt) {
            (self.era, self.exclusive_halt) = (self.era.numbered(number, now), exclusive_halt);
            self.uncounted_era = None;
        } else if order == Some(Order::Halt) {
            self.allow_for_an_uncounted_halt(now);
        }
        self.exclusive_halt.take_if(|number| Some(*number) != exclusive_halt);
        if order == Some(Order::Resume) {
            self.is_halted &= self.skipped.may_differ_from_others();
            self.may_lack_sales &= self.is_halted;
            let era = self.uncounted_era.take().unwrap_or(self.era);
            self.era = era.next(now);
        }
        let to = Position { edits: self.applied.0, ..from };
        Ok(edits.map(|edits| Changes { from, to, edits: encoded.slice_ref(edits) }))
    }

    fn apply_loans(&mut self, loans: Option<SignedLoans>) -> Result<(), Unreadable> {
        if let Some(SignedLoans { term, changes }) = loans {
            self.engine.apply_loans(&changes)?;
            self.loans_signed_in = Some(term);
        }
        Ok(())
    }

    fn allow_for_an_uncounted_halt(&mut self, now: Time) {
        self.era = self.uncounted_era.get_or_insert(self.era).after_an_unknown_halt(now);
    }

    pub fn exclusive_halt_after(&self, order: Option<Order>) -> Option<u64> {
        match order {
            Some(Order::Halt) => Some(self.ordered_halt),
            Some(Order::Resume) => None,
            None => self.exclusive_halt,
        }
    }

    fn apply_edits(&mut self, edits: &[u8]) -> Result<(), Unreadable> {
        let limit = self.max_memory_bytes.unwrap_or(usize::MAX);
        let ceiling = memory_ceiling(limit, self.engine.memory_bytes());
        self.engine.apply(edits)?;
        self.applied = self.engine.version();
        if self.engine.memory_bytes() > ceiling {
            return Err("it has sent a write that max_memory_mib cannot have allowed".into());
        }
        Ok(())
    }

    /// Captures the state now, in a time that does not depend on how many keys there are.
    pub fn snapshot(&self, now: Time) -> impl Iterator<Item = Bytes> + Send + use<> {
        let header = Part::Header {
            share: self.host.share.get().cloned(),
            epoch: self.epoch,
            is_halted: self.is_halted,
            era: self.uncounted_era.unwrap_or(self.era).age(now),
            counts_halts: (self.is_halted && self.uncounted_era.is_none()).then_some(true),
            exclusive_halt: self.exclusive_halt,
            skipped: self.skipped.clone(),
            reply_cache_covers_from: self.reply_cache.covers_from,
            ancestors: Some(self.reply_cache.ancestors.clone()).filter(|it| !it.is_empty()),
            stamp: self.stamp,
            unsure_since: self.unsure_since,
            has_no_better_copy: (self.skipped.digest().is_some() && !self.may_lack_sales)
                .then_some(true),
            loans: self
                .loans_signed_in
                .zip(self.engine.loans_for_snapshot())
                .map(|(term, it)| SignedLoans { term, changes: it.into() }),
        };
        let records = self.reply_cache.records().into_iter().map(|(view, record)| {
            let bytes = reply_bytes(&record);
            format::encode(&Part::Record(view, record), bytes)
        });
        let data =
            self.engine.snapshot().map(|part| format::encode(&Part::Data(&part), part.len()));
        let parts = [format::encode(&header, 0)].into_iter().chain(records).chain(data);
        parts.flat_map(format::pieces)
    }

    pub fn restore(&mut self, piece: &[u8], now: Time) -> Result<(), Unreadable> {
        let Some(part) = format::join_pieces(&mut self.arriving, piece)? else { return Ok(()) };
        match format::decode(&part)? {
            Part::Header {
                share,
                epoch,
                is_halted,
                era,
                skipped,
                reply_cache_covers_from,
                ancestors,
                exclusive_halt,
                counts_halts,
                stamp,
                unsure_since,
                has_no_better_copy,
                loans,
            } => {
                if let Some(share) = share {
                    let share = Some(share).filter(|it| it.is_possible());
                    let _ = self.host.share.set(share.ok_or("no fleet has its share")?);
                }
                (self.epoch, self.era) = (epoch, Era::heard(era, now));
                self.is_halted |= is_halted;
                self.exclusive_halt = exclusive_halt;
                if is_halted && counts_halts.is_none() {
                    self.allow_for_an_uncounted_halt(now);
                }
                self.skipped.inherit(&skipped);
                self.may_lack_sales =
                    is_halted && skipped.digest().is_some() && has_no_better_copy.is_none();
                self.reply_cache.covers_from = reply_cache_covers_from;
                self.reply_cache.ancestors = ancestors.unwrap_or_default();
                (self.stamp, self.unsure_since) = (stamp, unsure_since);
                self.arriving_loans = loans;
            }
            Part::Record(view, record) => self.reply_cache.insert(view, record, now),
            Part::Data(part) => self.loader.add(part)?,
        }
        Ok(())
    }

    pub fn finish_restoring(&mut self) -> Result<(), Unreadable> {
        self.engine.install(std::mem::take(&mut self.loader))?;
        self.applied = self.engine.version();
        let loans = self.arriving_loans.take();
        self.apply_loans(loans)
    }
}
