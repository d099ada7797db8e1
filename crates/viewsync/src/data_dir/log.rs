//! A durable group's log, as the node's requests find it. Calls that can fail block on the disk.
//!
//! An append may run beside any other call, and waits for one only if the log is not open or has no room.

use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tracing::{error, info};
use viewsync_proto::{Append, BadRecord, LogSummary, Name};
use viewsync_store::log::{Intake, Log, Opened, Position, Replay, Room, Upkeep, Writer};
use viewsync_store::ring::{Done, Ring, Rings};
use viewsync_store::{Dir, is_full};

use super::lock;
use super::meter::Meter;
use super::reading::Reading;
use super::sizes::{
    CHECKPOINTS_APART, FILLED_AT_ONCE_BYTES, SEGMENT_BYTES, Sizes, first_long_log_percent,
    new_log_bytes,
};
use crate::state::Store;

/// A long log that grows is tended many times a second, and has hundreds of files to look for.
const CHECK_WHILE_GROWING_EVERY: Duration = Duration::from_secs(1);

/// Its locks are taken in the order of their fields. Only the first two are held while the disk works.
#[derive(Debug)]
pub(super) struct GroupLog {
    group: Name,
    dir: Arc<dyn Dir>,
    log: Log,
    writer: Mutex<Option<Writer>>,
    upkeep: Mutex<Option<Upkeep>>,
    accounting: Mutex<Accounting>,
    /// Why a drain failed. Records that were not yet confirmed may have gone with it, so the next append must fail.
    drain_failure: Mutex<Option<io::Error>>,
    pub meter: Mutex<Meter>,
}

#[derive(Debug, Default)]
struct Accounting {
    sizes: Sizes,
    /// As the application last said.
    snapshot_bytes: u64,
    /// Whether the log's length so far says nothing of what is to come: the state had shrunk by the latest mark, or the
    /// log is an earlier process's.
    is_length_outdated: bool,
    /// Reserved for the next checkpoint, or free.
    checkpoint_room_bytes: u64,
    /// The next checkpoint will be of a state that fits, and is far smaller than the log's.
    will_gain_room: bool,
    /// The latest, with the bytes that had been appended by then. One that went to the ring has no position yet.
    mark: Option<(Option<Position>, u64)>,
    intake: Option<Intake>,
    checkpoint: Option<Checkpoint>,
    /// The log's [bound](Sizes::most_appended_bytes), if a checkpoint has been due since the last.
    most_appended_bytes: Option<u64>,
    /// When the last was finished, and how long the log [may grow](Sizes::long_log_percent) soon after it.
    checkpointed: Option<(Instant, u64)>,
    /// What all of the server's logs held then. They may all grow long at once.
    servers_logged_bytes: u64,
    /// It has the room that it needs, but could not get all that it would like.
    is_tight: bool,
    /// It takes nothing more. The node learns that from its next append, and then starts the log afresh.
    has_failed: bool,
    /// When its files were last looked for.
    checked_at: Option<Instant>,
}

/// One that is being written.
#[derive(Debug)]
struct Checkpoint {
    covered_bytes: u64,
    written_bytes: u64,
}

/// What an append has come to.
pub(super) struct Appended {
    /// How many records are synced. `None` if that is all of them, and any mark is set.
    pub only: Option<usize>,
    pub needs_tending: bool,
}

impl Accounting {
    fn note_append(&mut self, records: &[Bytes], mark: Option<Option<Position>>) {
        self.sizes.appended_bytes += bytes_in(records);
        if let Some(position) = mark {
            self.is_length_outdated |= self.sizes.has_shrunk_to(self.snapshot_bytes);
            self.sizes.begin_checkpoint(self.snapshot_bytes);
            self.mark = Some((position, self.sizes.appended_bytes));
        }
    }
}

impl GroupLog {
    pub fn new(dir: Arc<dyn Dir>, rings: Rings, group: &Name) -> GroupLog {
        let (writer, upkeep, accounting, drain_failure, meter) = Default::default();
        let log = Log::new(dir.clone(), group).with_rings(rings);
        GroupLog {
            group: group.clone(),
            dir,
            log,
            writer,
            upkeep,
            accounting,
            drain_failure,
            meter,
        }
    }

    /// Opens the log, before any other call. `None` if it holds nothing.
    ///
    /// Most of a checkpoint is checked only as it is loaded, so that the disk and the application work side by side.
    /// No server votes or founds with a state that it has yet to load.
    pub fn summary(&self, server: &Name) -> io::Result<Option<Result<LogSummary, BadRecord>>> {
        let (mut writer, mut summary, mut bytes) = (lock(&self.writer), None, 0);
        let opened = self.log.open_scanning(|mut checkpoint, appended| {
            let appended = appended.inspect(|it| bytes += it.len() as u64);
            let first = checkpoint.next().transpose()?;
            summary = first.map(|first| LogSummary::of(server, &first, appended));
            Ok(())
        })?;
        if !self.take_up(opened, &mut writer, false)? {
            return Ok(None);
        }
        lock(&self.accounting).sizes.appended_bytes = bytes;
        lock(&self.accounting).is_length_outdated = true;
        if !self.with_upkeep(|it| Ok(it.is_outdated()))? {
            return Ok(summary);
        }
        error!(group = %self.group, "the log is a copy or lacks its end, so it has no vote, and cannot show that nothing was lost");
        Ok(summary.map(|it| it.map(LogSummary::outdated)))
    }

    /// Returns whether there is a log.
    fn open(&self, writer: &mut Option<Writer>, creates: bool) -> io::Result<bool> {
        Ok(writer.is_some() || self.take_up(self.log.open()?, writer, creates)?)
    }

    fn take_up(
        &self,
        opened: Opened,
        writer: &mut Option<Writer>,
        creates: bool,
    ) -> io::Result<bool> {
        if let Opened::Damaged { why, kept_as } = &opened {
            let (group, kept_as) = (&self.group, kept_as.first());
            error!(%group, kept_as, "the log is damaged, and has been set aside: {why}");
        }
        let (new, upkeep) = match opened {
            Opened::Whole(halves) => *halves,
            _ if !creates => return Ok(false),
            _ => {
                let salt = getrandom::u64().expect("the operating system has randomness");
                self.log.create(salt, SEGMENT_BYTES)?
            }
        };
        let mut sizes = Sizes::default();
        sizes.checkpoint_bytes = upkeep.checkpoint_bytes()?;
        let intake = Some(new.intake());
        (*writer, *lock(&self.upkeep)) = (Some(new), Some(upkeep));
        *lock(&self.accounting) = Accounting { sizes, intake, ..Accounting::default() };
        Ok(true)
    }

    fn close(&self, writer: &mut Option<Writer>) {
        writer.take().into_iter().for_each(Writer::close);
        *lock(&self.upkeep) = None;
        *lock(&self.accounting) = Accounting::default();
        self.set_shortage(None);
    }

    fn with_upkeep<T>(&self, act: impl FnOnce(&mut Upkeep) -> io::Result<T>) -> io::Result<T> {
        act(lock(&self.upkeep).as_mut().ok_or_else(|| io::Error::other("the log is not open"))?)
    }

    /// Hands an append to the ring, if that will take it. It does not touch the disk.
    pub fn offer(&self, append: &Append, done: Done) -> Option<Appended> {
        let (Append { records, is_marked, .. }, mut accounting) = (append, lock(&self.accounting));
        let intake = accounting.intake.as_ref().filter(|it| it.offer(records, *is_marked, done))?;
        let needs_tending = intake.room_bytes() < accounting.sizes.ahead_bytes();
        accounting.note_append(records, is_marked.then_some(None));
        Some(Appended { only: None, needs_tending })
    }

    pub fn has_undrained(&self) -> bool {
        lock(&self.accounting).intake.as_ref().is_some_and(Intake::has_undrained)
    }

    pub fn has_a_slice(&self) -> bool {
        lock(&self.accounting).intake.as_ref().is_some_and(Intake::has_a_slice)
    }

    /// If it has one. The next append reports a failure.
    pub fn drain_slice(&self) {
        if self.has_a_slice() {
            _ = self.drain(Writer::drain_slice);
        }
    }

    /// It waits for no append of a log that is in no ring.
    pub fn settle(&self) -> io::Result<()> {
        let is_in_ring = lock(&self.accounting).intake.as_ref().is_some_and(Intake::is_in_a_ring);
        if is_in_ring { self.drain(Writer::settle) } else { Ok(()) }
    }

    /// It does nothing if the log is not open.
    fn drain<T: Default>(&self, how: fn(&mut Writer) -> io::Result<T>) -> io::Result<T> {
        let mut writer = lock(&self.writer);
        writer.as_mut().map_or(Ok(T::default()), how).inspect_err(|error| {
            self.close(&mut writer);
            lock(&self.accounting).has_failed = true;
            *lock(&self.drain_failure) = Some(io::Error::other(error.to_string()));
            lock(&self.meter).append_failure = Some(error.to_string());
        })
    }

    /// Writes to the log itself, after all that the ring has taken. Later appends may then go to this `ring`.
    ///
    /// After a failure, the next call opens the log afresh, which drops whatever was not synced.
    pub fn append(
        &self,
        records: &[Bytes],
        is_marked: bool,
        ring: Option<&Arc<Ring>>,
    ) -> io::Result<Appended> {
        lock(&self.meter).begin_sync();
        let mut writer = lock(&self.writer);
        let failure = lock(&self.drain_failure).take();
        let appended = match failure.map_or_else(|| self.open(&mut writer, true), Err) {
            Err(error) if is_full(&error) => {
                self.set_shortage(Some(&error));
                Ok(Appended { only: Some(0), needs_tending: false })
            }
            Err(error) => Err(error),
            Ok(_) => self.sync(writer.as_mut().expect("it is open"), records, is_marked, ring),
        };
        if appended.is_err() {
            self.close(&mut writer);
        }
        let mut meter = lock(&self.meter);
        meter.end_sync();
        meter.append_failure = appended.as_ref().err().map(|it| it.to_string());
        appended
    }

    fn sync(
        &self,
        writer: &mut Writer,
        all: &[Bytes],
        is_marked: bool,
        ring: Option<&Arc<Ring>>,
    ) -> io::Result<Appended> {
        let mut synced = writer.use_ring(ring, all)?;
        if synced < all.len() {
            // Large records leave up to half of each segment unused.
            match self.with_upkeep(|it| it.make_urgent_room(2 * bytes_in(&all[synced..]))) {
                Err(error) if !is_full(&error) => return Err(error),
                _ => synced += writer.use_ring(ring, &all[synced..])?,
            }
        }
        let only = Some(synced).filter(|&it| it < all.len());
        let mark = (is_marked && only.is_none()).then(|| writer.commit()).transpose()?;
        let mut accounting = lock(&self.accounting);
        accounting.note_append(&all[..synced], mark.map(Some));
        Ok(Appended { only, needs_tending: writer.room_bytes() < accounting.sizes.ahead_bytes() })
    }

    /// Takes the room that the log will soon need.
    pub fn tend(&self) {
        while lock(&self.upkeep).as_mut().is_some_and(|it| self.tend_once(it)) {}
    }

    /// Returns whether there are more spare segments to delete. Until they are gone, they are the next checkpoint's room.
    fn tend_once(&self, upkeep: &mut Upkeep) -> bool {
        // Another log cannot take room from this one. So it keeps no more in spare segments than is free.
        let free_bytes = self.dir.free_bytes().unwrap_or(u64::MAX);
        let most_spare_bytes = lock(&self.accounting).sizes.most_spare_bytes().min(free_bytes);
        let has_spares = upkeep.trim_spares(most_spare_bytes).unwrap_or(false);
        let mut accounting = lock(&self.accounting);
        accounting.sizes.set_replay_bytes(upkeep.replay_bytes());
        let mut least = accounting.sizes.least_room();
        // More than it needs, so that this is seldom done, and so that a checkpoint can avert a shortage.
        let is_low = accounting.is_tight || upkeep.room_bytes() < least.log_bytes;
        let extra_bytes = least.log_bytes.min(upkeep.spare_bytes() + FILLED_AT_ONCE_BYTES);
        let is_growing = is_low && extra_bytes < least.log_bytes;
        let needs_check = !is_growing
            || accounting.checked_at.is_none_or(|it| it.elapsed() >= CHECK_WHILE_GROWING_EVERY);
        if needs_check {
            accounting.checked_at = Some(Instant::now());
        }
        let mut ample = Room {
            checkpoint_bytes: least.checkpoint_bytes + least.log_bytes,
            log_bytes: least.log_bytes + if is_low { extra_bytes } else { 0 },
        };
        if accounting.checkpoint.is_some() || has_spares {
            (least.checkpoint_bytes, ample.checkpoint_bytes) = (0, 0);
        }
        drop(accounting);

        upkeep.take_ballast();
        let checked = if needs_check { upkeep.check_files() } else { Ok(()) };
        let error = checked.and_then(|()| upkeep.make_room(ample)).err();
        let is_tight = error.is_some();
        let shortage = is_tight.then(|| upkeep.make_room(least).err()).flatten();
        if let Some(error) = error.filter(|_| upkeep.has_failed()) {
            lock(&self.accounting).has_failed = true;
            lock(&self.meter).append_failure.get_or_insert_with(|| error.to_string());
            self.set_shortage(None);
            return false;
        }
        let (used_bytes, free_bytes) = (upkeep.disk_bytes(), self.dir.free_bytes().unwrap_or(0));
        let checkpoint_room_bytes = free_bytes.saturating_add(upkeep.reserved_bytes());
        let mut accounting = lock(&self.accounting);
        (accounting.is_tight, accounting.checkpoint_room_bytes) = (is_tight, checkpoint_room_bytes);
        let logged_bytes = accounting.servers_logged_bytes.max(accounting.sizes.logged_bytes());
        let has_room_to_spare = free_bytes >= 2 * logged_bytes;
        accounting.sizes.long_log_percent = (accounting.checkpointed)
            .filter(|(at, _)| has_room_to_spare && at.elapsed() < CHECKPOINTS_APART)
            .map_or(0, |(_, percent)| percent);
        drop(accounting);
        self.set_shortage(shortage.as_ref());
        let totals = &mut lock(&self.meter).totals;
        (totals.used_bytes, totals.free_bytes) = (used_bytes, free_bytes);
        has_spares
    }

    fn set_shortage(&self, error: Option<&io::Error>) {
        let (group, shortage) = (&self.group, &mut lock(&self.meter).shortage);
        match (std::mem::replace(shortage, error.map(|it| it.to_string())), error) {
            (None, Some(error)) => error!(%group, %error, "the disk has no room for the log"),
            (Some(_), None) => info!(%group, "the disk has room for the log again"),
            _ => {}
        }
    }

    pub fn logged_bytes(&self) -> u64 {
        lock(&self.accounting).sizes.logged_bytes()
    }

    pub fn set_servers_logged_bytes(&self, bytes: u64) {
        lock(&self.accounting).servers_logged_bytes = bytes;
    }

    /// Whether the disk could not give it all the room that it would like.
    pub fn is_tight(&self) -> bool {
        lock(&self.accounting).is_tight
    }

    pub fn has_room(&self) -> bool {
        lock(&self.meter).shortage.is_none()
    }

    /// As the application says, or else the most that it is likely to be.
    pub fn state_bytes(&self) -> u64 {
        let Accounting { sizes, snapshot_bytes, .. } = *lock(&self.accounting);
        if snapshot_bytes > 0 { snapshot_bytes } else { sizes.logged_bytes() }
    }

    /// A state that is not much smaller would free little, and its server would only join and leave again.
    pub fn expect_state(&self, bytes: Option<u64>) {
        let Accounting { sizes, checkpoint_room_bytes, will_gain_room, .. } =
            &mut *lock(&self.accounting);
        let most_bytes = sizes.logged_bytes().min(*checkpoint_room_bytes);
        *will_gain_room = bytes.is_some_and(|it| new_log_bytes(it) <= most_bytes);
    }

    pub fn will_gain_room(&self) -> bool {
        lock(&self.accounting).will_gain_room
    }

    pub fn wants_a_checkpoint(&self, snapshot_bytes: u64) -> bool {
        lock(&self.accounting).snapshot_bytes = snapshot_bytes;
        let Accounting { sizes, checkpoint, is_tight, has_failed, most_appended_bytes, .. } =
            &mut *lock(&self.accounting);
        sizes.peak_snapshot_bytes = sizes.peak_snapshot_bytes.max(snapshot_bytes);
        checkpoint.is_none()
            && (*has_failed
                || most_appended_bytes.is_some()
                || sizes.is_checkpoint_due(snapshot_bytes)
                || sizes.has_shrunk_to(snapshot_bytes)
                || *is_tight && sizes.has_slack())
    }

    /// Whether it has reached its bound. A checkpoint that is being written raises that, as the state may be larger
    /// than the application has said.
    pub fn is_overlong(&self) -> bool {
        let Accounting { sizes, snapshot_bytes, checkpoint, most_appended_bytes, .. } =
            &mut *lock(&self.accounting);
        if sizes.is_checkpoint_due(*snapshot_bytes) {
            most_appended_bytes.get_or_insert(sizes.most_appended_bytes(*snapshot_bytes));
        }
        let written_bytes = checkpoint.as_ref().map_or(0, |it| it.written_bytes);
        most_appended_bytes.is_some_and(|it| sizes.appended_bytes > it + written_bytes)
    }

    pub fn write(
        &self,
        is_first: bool,
        records: &[Bytes],
        is_last: bool,
        slice_bytes: u64,
    ) -> io::Result<()> {
        let mark = is_first.then(|| self.take_mark());
        let written = self.with_upkeep(|upkeep| {
            if let Some(mark) = mark {
                let (from, covered_bytes) = mark.ok_or(io::Error::other("the log has no mark"))?;
                lock(&self.accounting).checkpoint =
                    Some(Checkpoint { covered_bytes, written_bytes: 0 });
                upkeep.begin_checkpoint(from)?;
            }
            if let Some(checkpoint) = &mut lock(&self.accounting).checkpoint {
                checkpoint.written_bytes += bytes_in(records);
            }
            upkeep.sync_checkpoint_every(slice_bytes);
            records.iter().try_for_each(|it| upkeep.add_to_checkpoint(it))?;
            if is_last { self.finish_checkpoint(upkeep) } else { Ok(()) }
        });
        if let Err(error) = &written {
            let mut accounting = lock(&self.accounting);
            let overflowed = accounting.checkpoint.take().filter(|_| is_full(error));
            overflowed.inspect(|it| accounting.sizes.overflow_bytes = it.written_bytes);
            lock(&self.meter).checkpoint_failure.get_or_insert_with(|| error.to_string());
        }
        if is_last || written.is_err() {
            self.tend();
            lock(&self.accounting).will_gain_room = false;
        }
        written
    }

    /// The next append reports a failure.
    fn take_mark(&self) -> Option<(Position, u64)> {
        let (position, bytes) = lock(&self.accounting).mark.take()?;
        Some((position.or_else(|| self.drain(Writer::take_mark).ok()?)?, bytes))
    }

    fn finish_checkpoint(&self, upkeep: &mut Upkeep) -> io::Result<()> {
        upkeep.finish_checkpoint()?;
        lock(&self.accounting).most_appended_bytes = None;
        let Accounting { sizes, mark, checkpoint, checkpointed, is_length_outdated, .. } =
            &mut *lock(&self.accounting);
        let percent = checkpointed.map_or_else(first_long_log_percent, |_| 100);
        *checkpointed = Some((Instant::now(), percent));
        let Checkpoint { covered_bytes, written_bytes } = checkpoint.take().expect("it was begun");
        sizes.finish_checkpoint(written_bytes);
        if std::mem::take(is_length_outdated) {
            sizes.forget_longest_replay();
        }
        sizes.appended_bytes -= covered_bytes;
        mark.iter_mut().for_each(|(_, appended)| *appended -= covered_bytes);
        sizes.set_replay_bytes(upkeep.replay_bytes());
        let mut meter = lock(&self.meter);
        meter.totals.checkpoints += 1;
        meter.checkpoint_failure = None;
        Ok(())
    }

    pub fn cancel(&self) {
        lock(&self.upkeep).iter_mut().for_each(Upkeep::cancel_checkpoint);
        lock(&self.accounting).checkpoint = None;
        self.tend();
        lock(&self.accounting).will_gain_room = false;
    }

    pub fn read(&self) -> io::Result<Reading> {
        self.drain(Writer::drain_all)?;
        if !self.open(&mut lock(&self.writer), false)? {
            return Err(io::Error::new(ErrorKind::NotFound, "the log has gone"));
        }
        let (checkpoint, replay) = self.with_upkeep(|it| it.read())?;
        let bytes = checkpoint.file_bytes()? + lock(&self.accounting).sizes.appended_bytes;
        Ok(Reading::new(Store::Log, checkpoint.chain(records_of(replay)), bytes))
    }

    /// With `keeps`, returns the first of the names that its files now have.
    pub fn discard(&self, keeps: bool) -> io::Result<Option<String>> {
        let mut writer = lock(&self.writer);
        if let Some(writer) = writer.as_mut().filter(|it| it.intake().is_in_a_ring()) {
            // Files that are set aside need no ring then, and the other logs keep theirs.
            _ = writer.use_ring(None, &[[]; 0]);
        }
        self.close(&mut writer);
        (*lock(&self.drain_failure), *lock(&self.meter)) = Default::default();
        if !self.log.has_files()? {
            return self.dir.sync().map(|()| None);
        }
        let kept_as = if keeps { self.log.set_aside()? } else { Vec::new() };
        self.log.delete().map(|()| kept_as.into_iter().next())
    }
}

fn records_of(replay: Replay) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    replay.flat_map(|batch| match batch {
        Ok(batch) => batch.records.into_iter().map(Ok).collect(),
        Err(error) => vec![Err(error)],
    })
}

fn bytes_in(records: &[Bytes]) -> u64 {
    records.iter().map(|it| it.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use viewsync_store::MemoryDir;

    use super::*;

    fn log_on(disk: &MemoryDir) -> GroupLog {
        let dir = Arc::new(disk.clone());
        GroupLog::new(dir.clone(), Rings::new(dir), &"g".parse().unwrap())
    }

    #[test]
    fn a_checkpoint_is_synced_slice_by_slice() {
        let steps_with = |slice_bytes| {
            let disk = MemoryDir::default();
            let log = log_on(&disk);
            log.append(&[Bytes::new()], true, None).unwrap();
            let before = disk.steps();
            log.write(true, &vec![Bytes::from(vec![1; 64 << 10]); 17], false, slice_bytes).unwrap();
            disk.steps() - before
        };
        assert_eq!(steps_with(128 << 10) - steps_with(u64::MAX), 8);
    }

    #[test]
    fn spare_segments_give_way_to_another_log_that_has_no_room() {
        let (disk, records) = (MemoryDir::default(), vec![Bytes::from(vec![1; 100_000]); 200]);
        let (busy, dir) = (log_on(&disk), Arc::new(disk.clone()));
        let other = GroupLog::new(dir.clone(), Rings::new(dir), &"h".parse().unwrap());
        other.append(&records[..1], false, None).unwrap();
        busy.append(&records, true, None).unwrap();
        busy.tend();
        busy.write(true, &records[..1], true, u64::MAX).unwrap();
        disk.set_capacity(Some(disk.used_bytes()));
        other.tend();
        assert!(!other.has_room());
        busy.tend();
        other.tend();
        assert!(busy.has_room() && other.has_room());
    }

    #[test]
    fn a_long_log_that_grows_fills_only_a_few_segments_at_a_time() {
        let (disk, records) = (MemoryDir::default(), [Bytes::from(vec![1; 50_000])]);
        let log = log_on(&disk);
        let room_bytes = || log.with_upkeep(|it| Ok(it.room_bytes())).unwrap();
        let mut most_added_bytes = 0;
        for _ in 0..800 {
            if log.append(&records, false, None).unwrap().needs_tending {
                let before = room_bytes();
                log.tend();
                most_added_bytes = most_added_bytes.max(room_bytes() - before);
            }
        }
        assert!(room_bytes() > 8 << 20, "it keeps a quarter of its length ahead");
        assert!(most_added_bytes <= 2 * FILLED_AT_ONCE_BYTES, "{most_added_bytes}");
    }

    /// Reads wait behind such records, and so does the checkpoint that the room was for.
    #[test]
    fn records_that_were_on_their_way_as_the_disk_filled_take_the_next_checkpoints_room() {
        let disk = MemoryDir::default();
        let log = log_on(&disk);
        let records = vec![Bytes::from(vec![1; 100_000]); 200];
        assert_eq!(log.append(&records, false, None).unwrap().only, None);
        log.tend();
        disk.set_capacity(Some(disk.used_bytes()));
        let fitting = log.with_upkeep(|it| Ok(it.room_bytes())).unwrap() / 100_000;
        for _ in 0..fitting + 50 {
            assert_eq!(log.append(&records[..1], false, None).unwrap().only, None);
        }
        log.tend();
        assert!(!log.has_room());
    }
}
