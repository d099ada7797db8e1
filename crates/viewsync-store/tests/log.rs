//! The log, through power cuts, failures, damage and full disks.

use std::io::{self, ErrorKind};
use std::ops::RangeInclusive;
use std::panic::Location;
use std::sync::Arc;

use viewsync_store::log::{Log, Opened, Position, Room, Upkeep, Writer};
use viewsync_store::{Dir, Image, MemoryDir, RealDir};

const PAGE: usize = 4 << 10;
const SEGMENT: usize = 3 * PAGE;
const ROOM: Room = Room { checkpoint_bytes: 8_000, log_bytes: 2 * SEGMENT as u64 };

fn log(dir: &MemoryDir) -> Log {
    Log::new(Arc::new(dir.clone()), "g")
}

/// Of the segment with this name.
fn number(name: &str) -> Option<u64> {
    name.strip_prefix("g.log-")?.parse().ok()
}

fn page<'a>(image: &'a Image, name: &str, at: usize) -> Option<&'a [u8]> {
    image[name].chunks(PAGE).nth(at / PAGE)
}

fn is_end_mark(name: &str) -> bool {
    name.starts_with("g.end-")
}

fn record(number: usize) -> Vec<u8> {
    vec![number as u8; [30, 5_000, 0, 900, 7_000, 100, 4_000][number % 7]]
}

fn small_record(number: usize) -> Vec<u8> {
    vec![number as u8; [30, 1_500, 0, 900, 700, 100, 2_000, 5_000, 10, 1_800, 2_200][number % 11]]
}

/// An application whose state is how many records it has logged.
struct App {
    writer: Writer,
    upkeep: Upkeep,
    count: usize,
}

/// What a start may find, given what the log has told its caller.
#[derive(Debug, Clone)]
struct Promised {
    may_be_absent: bool,
    may_be_present: bool,
    /// No crash, failure or power cut may leave a doubt.
    may_be_in_doubt: bool,
    checkpointed: RangeInclusive<usize>,
    count: RangeInclusive<usize>,
    record: fn(usize) -> Vec<u8>,
}

impl Promised {
    /// `found` is the count in the checkpoint, and the count in all.
    fn exactly(found: Option<(usize, usize)>) -> Promised {
        let (checkpointed, count) = found.unwrap_or_default();
        Promised {
            may_be_absent: found.is_none(),
            may_be_present: found.is_some(),
            may_be_in_doubt: false,
            checkpointed: checkpointed..=checkpointed,
            count: count..=count,
            record,
        }
    }

    /// Starts from the disk. What it finds is promised from then on.
    fn start(&mut self, log: &Log) -> Result<Option<App>, String> {
        let (writer, upkeep) = match log.open().unwrap() {
            Opened::Whole(halves) if self.may_be_present => *halves,
            Opened::Nothing if self.may_be_absent => {
                *self = Promised { record: self.record, ..Promised::exactly(None) };
                return Ok(None);
            }
            other => return Err(format!("{other:?}, against {self:?}")),
        };
        if upkeep.is_outdated() && !self.may_be_in_doubt {
            return Err(format!("outdated, against {self:?}"));
        }
        let (mut checkpoint, replay) = upkeep.read().unwrap();
        let checkpointed = checkpoint.next().map_or(0, |it| it.unwrap()[0].into());
        let mut count = checkpointed;
        for found in replay.flat_map(|batch| batch.unwrap().records) {
            assert!(found == (self.record)(count), "record {count} is wrong");
            count += 1;
        }
        if !self.checkpointed.contains(&checkpointed) || !self.count.contains(&count) {
            return Err(format!("{checkpointed} and {count}, against {self:?}"));
        }
        *self = Promised { record: self.record, ..Promised::exactly(Some((checkpointed, count))) };
        Ok(Some(App { writer, upkeep, count }))
    }

    fn create(&mut self, log: &Log) -> io::Result<App> {
        self.may_be_present = true;
        let (writer, upkeep) = log.create(7, SEGMENT as u32)?;
        self.may_be_absent = false;
        Ok(App { writer, upkeep, count: 0 })
    }

    fn commit(&mut self, app: &mut App, records: usize) -> io::Result<(Position, usize)> {
        app.upkeep.make_room(ROOM)?;
        (app.count..app.count + records).try_for_each(|it| app.writer.append(&record(it)))?;
        self.count = app.count..=app.count + records;
        let position = app.writer.commit()?;
        app.count += records;
        self.count = app.count..=app.count;
        Ok((position, app.count))
    }

    fn sync_each(&mut self, app: &mut App, records: usize) -> io::Result<()> {
        for _ in 0..records {
            app.upkeep.make_room(ROOM)?;
            self.count = app.count..=app.count + 1;
            app.count += app.writer.sync(&[(self.record)(app.count)])?;
            self.count = app.count..=app.count;
        }
        Ok(())
    }

    /// A round in which batches grow.
    fn small_round(&mut self, app: &mut App) -> io::Result<()> {
        self.sync_each(app, 13)?;
        let count = app.count;
        app.upkeep.begin_checkpoint(app.writer.commit()?)?;
        app.upkeep.add_to_checkpoint(&[count as u8])?;
        self.sync_each(app, 4)?;
        self.checkpointed = *self.checkpointed.start()..=count;
        app.upkeep.finish_checkpoint().map(|()| self.checkpointed = count..=count)
    }

    /// Commits before and during a checkpoint.
    fn round(&mut self, app: &mut App) -> io::Result<()> {
        self.commit(app, 4)?;
        let (position, count) = self.commit(app, 1)?;
        self.commit(app, 1)?;
        app.upkeep.begin_checkpoint(position)?;
        app.upkeep.add_to_checkpoint(&[count as u8; 5_000])?;
        self.commit(app, 2)?;
        self.checkpointed = *self.checkpointed.start()..=count;
        app.upkeep.finish_checkpoint()?;
        self.checkpointed = count..=count;
        Ok(())
    }

    fn story(&mut self, log: &Log) -> io::Result<()> {
        let mut app = self.create(log)?;
        (0..3).try_for_each(|_| self.round(&mut app))?;
        self.commit(&mut app, 1)?;
        self.commit(&mut app, 1)?;
        drop(app);
        self.may_be_absent = true;
        log.delete()?;
        self.may_be_present = false;
        Ok(())
    }
}

/// Plays the story until a step fails.
fn play(dir: &MemoryDir) -> Promised {
    let mut promised = Promised::exactly(None);
    let _ = promised.story(&log(dir));
    promised
}

fn rehearsal() -> MemoryDir {
    let dir = MemoryDir::default();
    Promised::exactly(None).story(&log(&dir)).unwrap();
    assert!(dir.list().unwrap().is_empty());
    dir
}

fn running(log: &Log, rounds: usize) -> (Promised, App) {
    let mut promised = Promised::exactly(None);
    let mut app = promised.create(log).unwrap();
    (0..rounds).for_each(|_| promised.round(&mut app).unwrap());
    (promised, app)
}

/// Stops the story at each step: by a power cut, a kill, or one failure. The log then starts again, and
/// loses power some way into its next round. With the later seeds, it loses power during a start too.
/// With the last ones it has no end mark, as 0.2.0 leaves it.
fn interrupt_every_step(skipped_sync: Option<&'static Location>) -> Result<(), String> {
    let steps = rehearsal().steps();
    for (seed, step) in (0..720).flat_map(|seed| (0..=steps).map(move |step| (seed, step))) {
        let (dir, fault, steps_between) = (MemoryDir::default(), seed % 3, seed / 3 % 40_u64);
        let located = |why| format!("step {step}, seed {seed}: {why}");
        skipped_sync.inspect(|place| dir.skip_sync(place));
        match fault {
            0 => dir.fail_steps(step..step + 1),
            _ => dir.kill_at(step),
        }
        let mut promised = play(&dir);
        if fault == 1 {
            dir.cut_power(seed);
        }
        if seed >= 480 {
            dir.fail_steps(0..0);
            let marks = dir.list().unwrap().into_iter().filter(|it| is_end_mark(it));
            marks.for_each(|it| dir.remove(&it).unwrap());
            promised.may_be_in_doubt = true;
        }
        if seed >= 240 {
            dir.kill_at(steps_between % if seed >= 480 { 16 } else { 8 });
            let _ = log(&dir).open();
            dir.cut_power(seed + step);
        }
        dir.fail_steps(0..0);
        let app = promised.start(&log(&dir)).map_err(located)?;

        dir.kill_at(steps_between.saturating_sub(5));
        let app = app.map_or_else(|| promised.create(&log(&dir)), Ok);
        let _ = app.and_then(|mut app| promised.round(&mut app));
        dir.cut_power(seed + step);
        promised.may_be_in_doubt = seed >= 480;
        promised.start(&log(&dir)).map_err(located)?;
    }
    Ok(())
}

#[test]
fn a_power_cut_at_any_step_loses_no_commit_and_is_not_taken_for_damage() {
    interrupt_every_step(None).unwrap();
}

#[test]
fn leaving_out_any_one_sync_is_caught() {
    let dir = rehearsal();
    let (mut promised, mut app) = running(&log(&dir), 1);
    app.upkeep.make_room(ROOM).unwrap();
    dir.kill_at(1);
    promised.commit(&mut app, 1).unwrap_err();
    dir.fail_steps(0..0);
    promised.start(&log(&dir)).unwrap();
    assert_eq!(dir.syncs().len(), 13);
    for sync in dir.syncs() {
        assert!(interrupt_every_step(Some(sync)).is_err(), "the sync at {sync} is not needed");
    }
}

/// Starts from the disk, and plays until a step fails.
fn play_small(promised: &mut Promised, dir: &MemoryDir, rounds: usize) -> io::Result<App> {
    let app = promised.start(&log(dir)).unwrap();
    let mut app = app.map_or_else(|| promised.create(&log(dir)), Ok)?;
    (0..rounds).try_for_each(|_| promised.small_round(&mut app)).map(|()| app)
}

fn nothing_small() -> Promised {
    Promised { record: small_record, ..Promised::exactly(None) }
}

#[test]
fn a_growing_batch_keeps_what_was_synced_through_any_interruption() {
    for (seed, step) in (0..120).flat_map(|seed| (0..200).map(move |step| (seed, step))) {
        let (dir, mut promised) = (MemoryDir::default(), nothing_small());
        for (life, step) in [step, seed, step / 3].into_iter().enumerate() {
            let mut app = play_small(&mut promised, &dir, 0).unwrap();
            let fault = (seed + life as u64) % 3;
            match fault {
                0 => dir.fail_steps(step..step + 1),
                _ => dir.kill_at(step),
            }
            let _ = (0..2).try_for_each(|_| promised.small_round(&mut app));
            if fault == 1 {
                dir.cut_power(seed + step);
            }
            dir.fail_steps(0..0);
        }
        dir.cut_power(seed);
        promised.start(&log(&dir)).unwrap();
    }
}

#[test]
fn damage_to_a_batch_that_has_grown_is_reported_or_harmless() {
    let (dir, mut promised) = (MemoryDir::default(), nothing_small());
    let mut app = play_small(&mut promised, &dir, 1).unwrap();
    promised.sync_each(&mut app, 40).unwrap();
    app.writer.commit().unwrap();
    app.upkeep.make_room(ROOM).unwrap();
    let before = dir.image();
    promised.sync_each(&mut app, 1).unwrap();
    let (image, mut reported) = (dir.image(), 0);
    for name in image.keys().filter(|it| number(it).is_some()) {
        for at in (0..SEGMENT).step_by(PAGE) {
            let mut damaged = image.clone();
            damaged.get_mut(name).unwrap()[at + 20] ^= 1;
            if page(&image, name, at) == page(&before, name, at) {
                reported += usize::from(is_reported(&promised, damaged));
            } else {
                assert!(is_outdated(&damaged));
            }
        }
    }
    assert!(reported > 15, "{reported}");
}

#[test]
fn small_syncs_share_pages_and_can_be_read_at_once() {
    let (_, mut app) = running(&log(&MemoryDir::default()), 0);
    app.upkeep.make_room(ROOM).unwrap();
    (0..100).for_each(|_| assert_eq!(app.writer.sync(&[[1; 100]]).unwrap(), 1));
    assert_eq!(app.upkeep.read().unwrap().1.flat_map(|it| it.unwrap().records).count(), 100);
    app.writer.commit().unwrap();
    assert!(app.upkeep.replay_bytes() <= 6 * PAGE as u64);
}

#[test]
fn a_failed_sync_is_never_tried_again() {
    let dir = MemoryDir::default();
    let (_, mut app) = running(&log(&dir), 1);
    app.writer.append(b"lost").unwrap();
    dir.fail_steps(1..2);
    assert!(app.writer.commit().is_err());

    let steps = dir.steps();
    assert!(app.writer.commit().is_err());
    assert!(app.writer.append_vote(b"vote").is_err());
    assert!(app.upkeep.make_room(ROOM).is_err());
    assert_eq!(dir.steps(), steps);
}

#[test]
fn a_batch_whose_sync_failed_as_its_process_died_leaves_no_hole() {
    for seed in 0..20 {
        let dir = MemoryDir::default();
        let (mut promised, mut app) = running(&log(&dir), 1);
        app.upkeep.make_room(ROOM).unwrap();
        dir.fail_steps(1..u64::MAX);
        assert!(promised.commit(&mut app, 1).is_err());
        dir.fail_steps(0..0);

        let mut app = promised.start(&log(&dir)).unwrap().unwrap();
        promised.commit(&mut app, 1).unwrap();
        dir.cut_power(seed);
        promised.start(&log(&dir)).unwrap();
    }
}

#[test]
fn a_lost_last_batch_leaves_a_doubt_that_only_a_checkpoint_ends() {
    for has_mark in [false, true] {
        let dir = MemoryDir::default();
        let (_, mut app) = running(&log(&dir), 0);
        Promised::exactly(None).commit(&mut app, 1).unwrap();
        // An end mark shows the loss even of a batch that has left no trace.
        let lost = if has_mark { 0..PAGE } else { 20..30 };
        let mut image = dir.image();
        // Release 0.2.0 makes none.
        image.retain(|name, _| has_mark || !is_end_mark(name));
        image.get_mut("g.log-0").unwrap()[lost].fill(0);
        dir.restore(image);
        log(&dir).migrate().unwrap();

        let mut promised = Promised::exactly(Some((0, 0)));
        for _start in 0..2 {
            promised.may_be_in_doubt = true;
            app = promised.start(&log(&dir)).unwrap().unwrap();
            assert!(app.upkeep.is_outdated());
            promised.commit(&mut app, 1).unwrap();
        }
        promised.round(&mut app).unwrap();
        assert!(!promised.start(&log(&dir)).unwrap().unwrap().upkeep.is_outdated());
    }
}

#[test]
fn many_records_share_one_write_one_move_of_the_end_mark_and_their_syncs() {
    let dir = MemoryDir::default();
    let (_, mut app) = running(&log(&dir), 0);
    app.upkeep.make_room(ROOM).unwrap();
    let steps = dir.steps();
    (0..100).for_each(|_| app.writer.append(&[1; 100]).unwrap());
    let end = app.writer.commit().unwrap();
    assert_eq!((app.writer.commit().unwrap(), dir.steps()), (end, steps + 4));
    assert_eq!(app.upkeep.replay_bytes(), 3 * PAGE as u64);
}

#[test]
fn the_largest_record_fills_a_segment_and_a_larger_one_is_refused() {
    let (_, mut app) = running(&log(&MemoryDir::default()), 0);
    app.upkeep.make_room(ROOM).unwrap();
    assert_eq!(app.writer.append(&[1; SEGMENT - 31]).unwrap_err().kind(), ErrorKind::InvalidInput);
    app.writer.append(&[1; SEGMENT - 32]).unwrap();
    app.writer.commit().unwrap();
    let batches: Vec<_> = app.upkeep.read().unwrap().1.map(|it| it.unwrap().records).collect();
    assert_eq!(batches, [[[1; SEGMENT - 32]]]);
}

/// A log with reused segments, and the same just before its last batch.
fn used_log() -> (Promised, Image, Image) {
    let dir = MemoryDir::default();
    let (mut promised, mut app) = running(&log(&dir), 3);
    for _ in 0..4 {
        promised.commit(&mut app, 2).unwrap();
    }
    app.upkeep.make_room(ROOM).unwrap();
    let before = dir.image();
    promised.commit(&mut app, 1).unwrap();
    (promised, dir.image(), before)
}

fn is_outdated(image: &Image) -> bool {
    let dir = MemoryDir::default();
    dir.restore(image.clone());
    matches!(log(&dir).open().unwrap(), Opened::Whole(it) if it.1.is_outdated())
}

/// Says whether damage was reported. If not, nothing may be lost.
fn is_reported(promised: &Promised, image: Image) -> bool {
    let dir = MemoryDir::default();
    dir.restore(image.clone());
    let Opened::Damaged { kept_as, .. } = log(&dir).open().unwrap() else {
        promised.clone().start(&log(&dir)).unwrap();
        return false;
    };
    assert!(matches!(log(&dir).open().unwrap(), Opened::Nothing));
    log(&dir).delete().unwrap();
    let kept = dir.image();
    let is_room = |name: &str| name == "g.checkpointing" || name.starts_with("g.spare-name-");
    let held_records = image.iter().filter(|(name, _)| !is_room(name));
    assert!(held_records.map(|(_, bytes)| bytes).eq(kept_as.iter().map(|name| &kept[name])));
    true
}

#[test]
fn a_scan_sees_the_records_of_a_replay_and_one_that_stops_early_hides_no_damage_to_them() {
    let (dir, (_, mut image, _)) = (MemoryDir::default(), used_log());
    dir.restore(image.clone());
    let mut seen = Vec::new();
    let opened = log(&dir).open_scanning(|_, appended| {
        seen.extend(appended);
        Ok(())
    });
    let Opened::Whole(halves) = opened.unwrap() else { panic!("the log is gone") };
    assert!(halves.1.read().unwrap().1.flat_map(|it| it.unwrap().records).eq(seen.clone()));

    let early = seen.iter().find(|it| it.len() > 100).unwrap();
    for bytes in image.iter_mut().filter_map(|(name, it)| number(name).and(Some(it))) {
        bytes.windows(early.len()).position(|it| it == early).inspect(|&at| bytes[at] ^= 1);
    }
    dir.restore(image);
    assert!(matches!(log(&dir).open_scanning(|_, _| Ok(())).unwrap(), Opened::Damaged { .. }));
}

#[test]
fn a_later_format_is_an_error_and_is_left_where_it_is() {
    let (dir, (_, mut image, _)) = (MemoryDir::default(), used_log());
    let checkpoint = image.get_mut("g.checkpoint").unwrap();
    let mut run = viewsync_store::Run::new(u32::from_le_bytes(*b"view"));
    run.write(&mut checkpoint.as_mut_slice(), b"viewsync 2 g").unwrap();
    dir.restore(image.clone());
    assert_eq!(log(&dir).open().unwrap_err().kind(), ErrorKind::Unsupported);
    assert!(dir.image() == image);
}

#[test]
fn a_flipped_bit_is_reported_or_harmless() {
    let (promised, image, before) = used_log();
    let mut reported = 0;
    for (name, bytes) in &image {
        for at in (0..bytes.len()).filter(|at| at % PAGE < 40 || at % 61 == 0) {
            let mut damaged = image.clone();
            damaged.get_mut(name).unwrap()[at] ^= 1 << (at % 8);
            let is_in_last_batch = page(&image, name, at) != page(&before, name, at);
            if !(is_in_last_batch && is_outdated(&damaged)) {
                reported += usize::from(is_reported(&promised, damaged));
            }
        }
    }
    assert!(reported > 500, "{reported}");
}

#[test]
fn short_and_missing_files_are_reported_or_harmless() {
    let (promised, image, _) = used_log();
    let last = image.keys().filter_map(|name| number(name)).max();
    for name in image.keys() {
        let (mut missing, mut short, mut no_end) = (image.clone(), image.clone(), image.clone());
        missing.remove(name);
        short.get_mut(name).unwrap().pop();
        let must_be_reported = name == "g.checkpoint" || number(name) >= last.map(|it| it - 6);
        assert!(is_reported(&promised, short) || !must_be_reported, "{name}");
        if is_end_mark(name) {
            assert!(is_outdated(&missing));
        } else {
            is_reported(&promised, missing);
        }
        no_end.retain(|other, _| number(other) <= number(name));
        is_reported(&promised, no_end);
    }
}

#[test]
fn damage_after_the_start_is_an_error_even_in_the_last_batch() {
    let dir = MemoryDir::default();
    let (mut promised, mut app) = running(&log(&dir), 0);
    promised.commit(&mut app, 1).unwrap();
    dir.edit("g.log-0").unwrap().write_at(b"rot", 30).unwrap();
    let read: Vec<_> = app.upkeep.read().unwrap().1.map(|it| it.map_err(|it| it.kind())).collect();
    assert_eq!(read, [Err(ErrorKind::InvalidData)]);
}

#[test]
fn segments_are_reused_so_the_files_stop_growing() {
    let dir = MemoryDir::default();
    let (mut promised, mut app) = running(&log(&dir), 7);
    dir.set_capacity(Some(dir.used_bytes() + 2 * SEGMENT as u64));
    let is_reused = |_: &_| {
        promised.round(&mut app).unwrap();
        // No batch is ever written to the last segment, so any that it has is from an earlier use.
        let (_, last) = dir.image().into_iter().max_by_key(|(name, _)| number(name)).unwrap();
        last.iter().any(|&byte| byte != 0)
    };
    assert!((0..21).filter(is_reused).count() > 10);
    promised.start(&log(&dir)).unwrap();
}

#[test]
fn the_last_checkpoints_file_becomes_the_room_for_the_next_and_shrinks_with_the_state() {
    let dir = MemoryDir::default();
    let (_, App { mut writer, mut upkeep, .. }) = running(&log(&dir), 1);
    let mut write = |record: &[u8]| {
        upkeep.begin_checkpoint(writer.commit().unwrap()).unwrap();
        upkeep.add_to_checkpoint(record).unwrap();
        upkeep.finish_checkpoint().unwrap();
        dir.image()
    };
    let [first, larger, small] = [&[1; 9_000][..], &[2; 10_000], &[3; 100]].map(&mut write);
    assert_eq!(larger["g.checkpointing"], first["g.checkpoint"]);
    assert!(small["g.checkpointing"].len() <= small["g.checkpoint"].len());
}

#[test]
fn a_full_disk_refuses_sends_takes_votes_and_is_cured_by_a_checkpoint() {
    let dir = MemoryDir::default();
    let (_, App { mut writer, mut upkeep, .. }) = running(&log(&dir), 1);
    dir.set_capacity(Some(20 * SEGMENT as u64));
    let refusal = loop {
        let _ = upkeep.make_room(ROOM);
        match writer.append(&[1; 3_000]) {
            Ok(()) => drop(writer.commit().unwrap()),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.kind(), ErrorKind::StorageFull);
    // Somebody else takes what is left.
    dir.set_capacity(Some(dir.used_bytes()));
    assert_eq!(upkeep.make_room(ROOM).unwrap_err().kind(), ErrorKind::StorageFull);

    let before_vote = writer.commit().unwrap();
    writer.append_vote(b"vote").unwrap();
    writer.commit().unwrap();
    upkeep.begin_checkpoint(before_vote).unwrap();
    upkeep.add_to_checkpoint(&[2; 7_900]).unwrap();
    upkeep.finish_checkpoint().unwrap();
    upkeep.make_room(ROOM).unwrap();
    writer.append(b"send").unwrap();
    writer.commit().unwrap();

    dir.cut_power(0);
    let Opened::Whole(halves) = log(&dir).open().unwrap() else { panic!("the log is gone") };
    let replay = halves.1.read().unwrap().1;
    assert!(replay.flat_map(|it| it.unwrap().records).eq([b"vote", b"send"]));
}

#[test]
fn sends_are_refused_while_there_is_no_room_for_a_checkpoint() {
    let dir = MemoryDir::default();
    let (_, App { mut writer, mut upkeep, .. }) = running(&log(&dir), 1);
    let larger = Room { checkpoint_bytes: 1 << 20, ..ROOM };
    dir.set_capacity(Some(1 << 20));
    assert!(upkeep.make_room(larger).is_err());
    assert_eq!(writer.append(b"send").unwrap_err().kind(), ErrorKind::StorageFull);
    writer.append_vote(b"vote").unwrap();

    dir.set_capacity(None);
    upkeep.make_room(larger).unwrap();
    writer.append(b"send").unwrap();
}

#[test]
fn it_works_on_a_real_disk() {
    let temp = tempfile::tempdir().unwrap();
    let log = Log::new(Arc::new(RealDir::new(temp.path().join("data"))), "g");
    let (mut promised, _) = running(&log, 3);
    let mut app = promised.start(&log).unwrap().unwrap();
    promised.round(&mut app).unwrap();
    assert_eq!(promised.start(&log).unwrap().unwrap().count, 32);
}

#[test]
fn a_log_opens_while_writes_fail_and_is_of_no_use_until_its_last_batch_is_synced() {
    for seed in 0..20 {
        let dir = MemoryDir::default();
        let (mut promised, mut app) = running(&log(&dir), 1);
        app.upkeep.make_room(ROOM).unwrap();
        dir.fail_steps(1..u64::MAX);
        assert!(promised.commit(&mut app, 1).is_err());

        dir.fail_steps(1..u64::MAX);
        let Opened::Whole(mut halves) = log(&dir).open().unwrap() else { panic!("it is gone") };
        assert!(halves.1.read().is_err() && halves.1.make_room(ROOM).is_err());
        dir.fail_steps(0..0);
        halves.1.read().unwrap();
        dir.cut_power(seed);
        assert_eq!(promised.start(&log(&dir)).unwrap().unwrap().count, app.count + 1);
    }
}

#[test]
fn a_copy_that_is_put_back_over_the_same_files_is_in_doubt_until_a_checkpoint() {
    let temp = tempfile::tempdir_in("/dev/shm").unwrap();
    let dir = RealDir::new(temp.path());
    let log = Log::new(Arc::new(dir.clone()), "g");
    let (mut promised, mut app) = running(&log, 1);
    // A copy of a busy log may lack its end mark, and `rsync --delete` takes the later one away.
    for (has_mark, deletes) in [(true, false), (true, true), (false, false), (false, true)] {
        app.upkeep.make_room(ROOM).unwrap();
        let names = dir.list().unwrap().into_iter().filter(|it| has_mark || !is_end_mark(it));
        let paths = names.map(|it| temp.path().join(it));
        let copy = Vec::from_iter(paths.map(|it| (std::fs::read(&it).unwrap(), it)));
        promised.clone().commit(&mut app, 1).unwrap();
        let later_marks = dir.list().unwrap().into_iter().filter(|it| deletes && is_end_mark(it));
        later_marks.for_each(|it| dir.remove(&it).unwrap());
        // A file's birth is known only to the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        copy.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());

        promised.may_be_in_doubt = true;
        app = promised.start(&log).unwrap().unwrap();
        assert!(app.upkeep.is_outdated());
        promised.round(&mut app).unwrap();
        app = promised.start(&log).unwrap().unwrap();
        assert!(!app.upkeep.is_outdated());
    }
}

#[test]
fn a_log_with_no_end_mark_is_outdated_unless_it_is_migrated_first() {
    let dir = MemoryDir::default();
    let (_, mut image, _) = used_log();
    image.retain(|name, _| !is_end_mark(name));
    let is_outdated = |open: fn(&Log) -> io::Result<Opened>| match open(&log(&dir)).unwrap() {
        Opened::Whole(halves) => halves.1.is_outdated(),
        other => panic!("{other:?}"),
    };
    dir.restore(image.clone());
    assert_eq!([Log::migrate, Log::open, Log::migrate].map(is_outdated), [false; 3]);
    dir.restore(image);
    assert_eq!([Log::open, Log::migrate].map(is_outdated), [true; 2]);
}

#[test]
fn a_migration_that_is_interrupted_at_any_step_can_be_repeated() {
    let (promised, mut image, _) = used_log();
    image.retain(|name, _| !is_end_mark(name));
    for (step, seed) in (0..).flat_map(|step| (0..40).map(move |seed| (step, seed))) {
        let dir = MemoryDir::default();
        dir.restore(image.clone());
        dir.kill_at(step);
        let is_done = log(&dir).migrate().is_ok();
        dir.cut_power(seed);
        dir.fail_steps(0..0);
        if !is_done {
            log(&dir).migrate().unwrap();
        }
        promised.clone().start(&log(&dir)).unwrap();
        if is_done && seed == 39 {
            return assert!(step > 3);
        }
    }
}

#[test]
fn only_a_file_of_a_state_that_is_open_for_writing_shows_a_writer() {
    let temp = tempfile::tempdir_in("/dev/shm").unwrap();
    let dir = RealDir::new(temp.path());
    let log = Log::new(Arc::new(dir.clone()), "g");
    let (mut promised, mut app) = running(&log, 0);
    promised.commit(&mut app, 1).unwrap();
    drop(app);
    let _output = std::fs::File::create(temp.path().join("server.log")).unwrap();
    let _reader = std::fs::File::open(temp.path().join("g.log-1")).unwrap();
    assert!(!dir.has_writer().unwrap());

    let _writer = std::fs::File::options().write(true).open(temp.path().join("g.log-0")).unwrap();
    assert!(dir.has_writer().unwrap());
}
