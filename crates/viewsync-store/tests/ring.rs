//! Three logs behind one ring, through power cuts, kills, failures, copies, damage and full disks.

use std::io::{self, ErrorKind};
use std::panic::Location;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use viewsync_store::log::{Log, Opened, Room, Upkeep, Writer};
use viewsync_store::ring::{Ring, Rings};
use viewsync_store::{Dir, File, Image, MemoryDir, RealDir};

const GROUPS: [&str; 3] = ["a", "b", "c.d"];
const SEGMENT_BYTES: u32 = 32 << 10;
/// Forty pages, so that it goes round every few writes.
const RING_BYTES: u64 = 160 << 10;
const ROOM: Room = Room { checkpoint_bytes: 100, log_bytes: 40 << 10 };

fn record(group: usize, number: usize) -> Bytes {
    let bytes = [30, 1_500, 0, 900, 700, 100, 2_000, 5_000, 10, 1_800, 200][(group + number) % 11];
    vec![(number + 85 * group) as u8; bytes].into()
}

/// How many records of a log were handed to it, and how many of those it confirmed. This outlives a process.
#[derive(Debug, Default)]
struct Counts {
    begun: AtomicUsize,
    confirmed: AtomicUsize,
}

type Promised = [Arc<Counts>; 3];

struct Group {
    writer: Writer,
    upkeep: Upkeep,
    /// The count at a mark that awaits its checkpoint.
    marked: Option<usize>,
}

struct Server {
    dir: Arc<dyn Dir>,
    rings: Rings,
    ring: Option<Arc<Ring>>,
    /// `None` after a failure, until it is opened again.
    groups: [Option<Group>; 3],
    promised: Promised,
    rng: Rng,
}

/// How many records an open log has, all of which must be right.
fn count(group: usize, upkeep: &Upkeep) -> io::Result<usize> {
    let (mut checkpoint, replay) = upkeep.read()?;
    let first = checkpoint.next().transpose()?;
    let mut count = first.map_or(0, |it| usize::from_le_bytes(it.try_into().unwrap()));
    for batch in replay {
        for found in batch?.records {
            assert!(found == record(group, count), "record {count} of group {group} is wrong");
            count += 1;
        }
    }
    Ok(count)
}

impl Server {
    fn new(dir: Arc<dyn Dir>, promised: &Promised, seed: u64) -> Server {
        let (rings, promised, rng) =
            (Rings::new(dir.clone()), promised.clone(), Rng::with_seed(seed));
        Server { dir, rings, ring: None, groups: Default::default(), promised, rng }
    }

    fn first(dir: Arc<dyn Dir>, seed: u64) -> Server {
        let mut server = Server::new(dir, &Promised::default(), seed);
        for group in 0..GROUPS.len() {
            let (writer, upkeep) = server.log(group).create(group as u64, SEGMENT_BYTES).unwrap();
            server.groups[group] = Some(Group { writer, upkeep, marked: None });
        }
        server
    }

    /// All logs are in a ring, which has confirmed records of each that they lack.
    fn with_undrained(dir: Arc<dyn Dir>) -> Server {
        let mut server = Server::first(dir, 0);
        server.renew_ring().unwrap();
        (0..3).for_each(|group| server.append(group, 1, false, false).unwrap());
        server.confirm_more();
        server
    }

    fn confirm_more(&mut self) {
        (0..3).for_each(|group| assert!(self.offer(group, 3, false)));
        while let Some(write) = self.ring.as_ref().unwrap().begin_write() {
            write.finish(Duration::MAX).unwrap();
        }
        assert!(self.promised.iter().all(|it| it.confirmed.load(SeqCst) == it.begun.load(SeqCst)));
    }

    fn log(&self, group: usize) -> Log {
        Log::new(self.dir.clone(), GROUPS[group]).with_rings(self.rings.clone())
    }

    fn next_records(&self, group: usize, count: usize) -> (Vec<Bytes>, usize) {
        let begun = self.promised[group].begun.load(SeqCst);
        ((begun..begun + count).map(|it| record(group, it)).collect(), begun + count)
    }

    /// What is found is promised from then on.
    fn open(&mut self, group: usize) -> io::Result<()> {
        let mut scanned = 0;
        let opened = self.log(group).open_scanning(|mut checkpoint, appended| {
            let first = checkpoint.next().transpose()?;
            scanned = first.map_or(0, |it| usize::from_le_bytes(it.try_into().unwrap()));
            scanned += appended.count();
            Ok(())
        });
        let Opened::Whole(halves) = opened? else { panic!("group {group} is damaged") };
        let ((writer, upkeep), Counts { begun, confirmed }) = (*halves, &*self.promised[group]);
        assert!(!upkeep.is_outdated(), "group {group} is in doubt");
        let found = count(group, &upkeep)?;
        assert_eq!(found, scanned);
        assert!(
            (confirmed.load(SeqCst)..=begun.load(SeqCst)).contains(&found),
            "{found}: {confirmed:?}"
        );
        [begun, confirmed].iter().for_each(|it| it.store(found, SeqCst));
        self.groups[group] = Some(Group { writer, upkeep, marked: None });
        Ok(())
    }

    fn offer(&mut self, group: usize, count: usize, is_marked: bool) -> bool {
        let ((records, end), counts) =
            (self.next_records(group, count), self.promised[group].clone());
        let done = Box::new(move || _ = counts.confirmed.fetch_max(end, SeqCst));
        let open = self.groups[group].as_mut().unwrap();
        let is_taken = open.writer.intake().offer(&records, is_marked, done);
        if is_taken {
            self.promised[group].begun.store(end, SeqCst);
            open.marked = is_marked.then_some(end).or(open.marked);
        }
        is_taken
    }

    fn append(
        &mut self,
        group: usize,
        count: usize,
        is_alone: bool,
        tries_ring: bool,
    ) -> io::Result<()> {
        self.groups[group].as_mut().unwrap().upkeep.make_room(ROOM)?;
        let is_marked = self.rng.u8(..8) == 0;
        if tries_ring && !is_alone && self.offer(group, count, is_marked) {
            return Ok(());
        }
        let (records, end) = self.next_records(group, count);
        self.promised[group].begun.store(end, SeqCst);
        let writer = &mut self.groups[group].as_mut().unwrap().writer;
        assert_eq!(writer.use_ring(self.ring.as_ref().filter(|_| !is_alone), &records)?, count);
        self.promised[group].confirmed.store(end, SeqCst);
        Ok(())
    }

    fn checkpoint(&mut self, group: usize) -> io::Result<()> {
        let Group { writer, upkeep, marked } = self.groups[group].as_mut().unwrap();
        let Some(count) = marked.take() else { return Ok(()) };
        upkeep.begin_checkpoint(writer.take_mark()?.unwrap())?;
        upkeep.add_to_checkpoint(&count.to_le_bytes())?;
        upkeep.finish_checkpoint()
    }

    /// Two writes overlap, and land in either order.
    fn write(&mut self, group: usize) -> io::Result<()> {
        let Some(ring) = self.ring.clone() else { return Ok(()) };
        let first = ring.begin_write();
        self.offer(group, 1, false);
        let mut writes = [first, ring.begin_write()];
        self.rng.shuffle(&mut writes);
        writes.into_iter().flatten().try_for_each(|it| it.finish(Duration::MAX).map(drop))
    }

    fn free(&mut self) -> io::Result<()> {
        let Some(ring) = self.ring.clone() else { return Ok(()) };
        ring.free(|| self.groups.iter_mut().flatten().try_for_each(|it| it.writer.settle()))
    }

    fn retire_ring(&mut self) -> io::Result<()> {
        self.ring.take().inspect(|it| it.close_and_wait());
        for group in &mut self.groups {
            if let Some(failed) = group.take_if(|it| it.writer.settle().is_err()) {
                failed.writer.close();
            }
        }
        self.rings.sweep(None).map(drop)
    }

    fn renew_ring(&mut self) -> io::Result<()> {
        self.retire_ring()?;
        self.ring = Some(self.rings.create(self.rng.u32(..), RING_BYTES, 2)?);
        Ok(())
    }

    /// As the library would, it goes on after any failure.
    fn step(&mut self) {
        let (group, count) = (self.rng.usize(..3), self.rng.usize(..5));
        let outcome = match self.rng.u8(..100) {
            _ if self.groups[group].is_none() => self.open(group),
            ..30 if self.ring.as_ref().is_none_or(|it| it.is_closed()) => {
                return drop(self.renew_ring());
            }
            0 => return drop(self.renew_ring()),
            1..25 => return drop(self.write(group)),
            25..35 => return drop(self.free()),
            35..42 => self.groups[group].as_mut().unwrap().writer.drain_slice().map(drop),
            42..48 => self.checkpoint(group),
            48..50 => self.append(group, count, true, false),
            50..53 => self.append(group, count, false, false),
            _ => self.append(group, count, false, true),
        };
        if let Some(failed) = self.groups[group].take_if(|_| outcome.is_err()) {
            failed.writer.close();
        }
    }
}

/// A server lives several lives on one disk. Each may have a call fail, and ends in a kill or a power cut at any step.
fn live(dir: &MemoryDir, seed: u64) {
    let (shared, mut rng) = (Arc::new(dir.clone()), Rng::with_seed(seed));
    let mut server = Server::first(shared.clone(), seed);
    for _ in 0..6 {
        if rng.bool() {
            let at = rng.u64(..150);
            dir.fail_steps(at..at + rng.u64(1..4));
            (0..80).for_each(|_| server.step());
        }
        let steps = if rng.bool() { rng.u64(..30) } else { rng.u64(..400) };
        let end = dir.steps() + steps;
        dir.kill_at(steps);
        while dir.steps() <= end {
            server.step();
        }
        server = Server::new(shared.clone(), &server.promised, rng.u64(..));
        if rng.u8(..4) == 0 { dir.fail_steps(0..0) } else { dir.cut_power(rng.u64(..)) }
    }
    (0..3).for_each(|group| server.open(group).unwrap());
    server.retire_ring().unwrap();
    assert!(dir.image().keys().all(|it| !it.starts_with("ring@")));
}

#[test]
fn no_power_cut_kill_or_failure_loses_a_commit_or_leaves_a_doubt() {
    let seeds = std::env::var("RING_SEEDS").map_or(1500, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let lived = std::panic::catch_unwind(|| live(&MemoryDir::default(), seed));
        assert!(lived.is_ok(), "seed {seed}");
    }
}

#[test]
fn leaving_out_any_one_sync_of_the_ring_or_its_replay_is_caught() {
    let dir = MemoryDir::default();
    live(&dir, 1);
    let is_ours = |it: &&Location| it.file().contains("/ring/") || it.file().contains("inherited");
    let places = Vec::from_iter(dir.syncs().into_iter().filter(is_ours));
    assert_eq!(places.len(), 6, "{places:?}");
    let is_caught = |place: &&'static Location| {
        (0..3000).any(|seed| {
            let dir = MemoryDir::default();
            dir.skip_sync(place);
            std::panic::catch_unwind(|| live(&dir, seed)).is_err()
        })
    };
    let missed = Vec::from_iter(places.iter().filter(|it| !is_caught(it)));
    assert!(missed.is_empty(), "{missed:?}");
}

/// For each log, whether a start has all that was confirmed. If not, it must know that.
fn are_whole(dir: Arc<dyn Dir>, promised: &Promised) -> [bool; 3] {
    let (names, server) = (dir.list().unwrap(), Server::new(dir, promised, 0));
    [0, 1, 2].map(|group| match server.log(group).open().unwrap() {
        Opened::Whole(halves) => {
            let (found, is_whole) = (count(group, &halves.1).unwrap(), !halves.1.is_outdated());
            let confirmed = promised[group].confirmed.load(SeqCst);
            assert!(
                !is_whole || found >= confirmed,
                "{group} has {found} of {confirmed}: {names:?}"
            );
            is_whole
        }
        _ => false,
    })
}

fn on(image: Image) -> Arc<dyn Dir> {
    let dir = MemoryDir::default();
    dir.restore(image);
    Arc::new(dir)
}

fn ring_file(image: &Image, kind: &str) -> String {
    image.keys().find(|it| it.starts_with("ring@") && it.contains(kind)).unwrap().clone()
}

#[test]
fn a_commit_of_all_groups_is_one_write_one_sync_and_one_rename() {
    let dir = MemoryDir::default();
    let mut server = Server::with_undrained(Arc::new(dir.clone()));
    let before = dir.steps();
    (0..3).for_each(|group| assert!(server.offer(group, 1, false)));
    server.ring.as_ref().unwrap().begin_write().unwrap().finish(Duration::MAX).unwrap();
    assert_eq!(dir.steps() - before, 3);
    assert!(server.promised.iter().all(|it| it.confirmed.load(SeqCst) == 5));
}

#[test]
fn a_write_is_answered_only_after_the_one_before() {
    let mut server = Server::with_undrained(Arc::new(MemoryDir::default()));
    let ring = server.ring.clone().unwrap();
    let [first, second] = [0, 1].map(|group| {
        assert!(server.offer(group, 1, false));
        ring.begin_write().unwrap()
    });
    let confirmed = || server.promised.each_ref().map(|it| it.confirmed.load(SeqCst));
    second.finish(Duration::MAX).unwrap();
    assert_eq!(confirmed(), [4, 4, 4]);
    first.finish(Duration::MAX).unwrap();
    assert_eq!(confirmed(), [5, 5, 4]);
}

#[test]
fn a_ring_that_is_missing_emptied_or_without_its_mark_outdates_its_logs_for_good() {
    let dir = MemoryDir::default();
    let server = Server::with_undrained(Arc::new(dir.clone()));
    assert_eq!(are_whole(on(dir.image()), &server.promised), [true; 3]);
    let harms: [fn(&mut Image); 3] = [
        |it| drop(it.remove(&ring_file(it, ".log-ring"))),
        |it| drop(it.remove(&ring_file(it, ".end-"))),
        |it| it.get_mut(&ring_file(it, ".log-ring")).unwrap().fill(0),
    ];
    for harm in harms {
        let mut image = dir.image();
        harm(&mut image);
        let harmed = on(image);
        assert_eq!(are_whole(harmed.clone(), &server.promised), [false; 3]);
        Rings::new(harmed.clone()).sweep(None).unwrap();
        assert_eq!(are_whole(harmed, &server.promised), [false; 3]);
    }
}

#[test]
fn a_log_that_has_left_the_ring_needs_nothing_of_it() {
    let dir = MemoryDir::default();
    let mut server = Server::with_undrained(Arc::new(dir.clone()));
    server.append(1, 1, true, false).unwrap();
    let mut image = dir.image();
    image.retain(|name, _| !name.starts_with("ring@"));
    assert_eq!(are_whole(on(image), &server.promised), [false, true, false]);
    server.retire_ring().unwrap();
    assert_eq!(are_whole(on(dir.image()), &server.promised), [true; 3]);
}

/// No file here has a birth time, so only the marks can tell.
#[test]
fn a_copy_of_any_moment_that_is_put_back_over_the_same_files_is_noticed_after_a_kill() {
    let mut noticed = 0;
    for seed in 0..150 {
        let dir = MemoryDir::default();
        let mut server = Server::first(Arc::new(dir.clone()), seed);
        (0..seed % 50).for_each(|_| server.step());
        let copy = dir.image();
        for _ in 0..20 {
            server.step();
            let mut image = dir.image();
            image.extend(copy.clone());
            noticed += usize::from(are_whole(on(image), &server.promised) != [true; 3]);
        }
    }
    assert!(noticed > 1000, "{noticed}");
}

#[test]
fn such_a_copy_is_noticed_after_a_power_cut_too_once_the_ring_has_been_freed() {
    let dir = MemoryDir::default();
    let mut server = Server::with_undrained(Arc::new(dir.clone()));
    let copy = dir.image();
    server.confirm_more();
    server.free().unwrap();
    dir.cut_power(0);
    let mut image = dir.image();
    image.extend(copy);
    assert_eq!(are_whole(on(image), &server.promised), [false; 3]);
}

#[test]
fn and_at_once_if_it_was_made_during_a_rest() {
    for seed in 0..20 {
        let dir = MemoryDir::default();
        let mut server = Server::with_undrained(Arc::new(dir.clone()));
        server.free().unwrap();
        let (copy, rest) = (dir.image(), Duration::from_millis(2));
        std::thread::sleep(rest);
        assert!(server.offer(0, 1, false));
        server.ring.as_ref().unwrap().begin_write().unwrap().finish(rest).unwrap();
        dir.cut_power(seed);
        let mut image = dir.image();
        image.extend(copy);
        assert_eq!(are_whole(on(image), &server.promised), [false; 3], "seed {seed}");
    }
}

#[test]
fn an_old_log_beside_the_present_ring_is_given_away_by_the_gap() {
    let dir = MemoryDir::default();
    let mut server = Server::with_undrained(Arc::new(dir.clone()));
    let copy = dir.image();
    server.free().unwrap();
    server.confirm_more();
    let mut image = dir.image();
    image.retain(|name, _| !name.starts_with("a."));
    image.extend(copy.into_iter().filter(|(name, _)| name.starts_with("a.")));
    assert_eq!(are_whole(on(image), &server.promised), [false, true, true]);
}

#[test]
fn a_flipped_bit_in_any_file_is_reported_or_harmless_and_one_in_the_ring_is_harmless() {
    for seed in 0..1000 {
        let dir = MemoryDir::default();
        let mut server = Server::first(Arc::new(dir.clone()), seed);
        (0..60).for_each(|_| server.step());
        dir.cut_power(seed);
        let name = dir.corrupt(seed).unwrap();
        let are_whole = are_whole(Arc::new(dir), &server.promised);
        assert!(are_whole == [true; 3] || !name.starts_with("ring@"), "seed {seed}");
    }
}

#[test]
fn it_takes_in_only_what_a_full_disk_can_drain_and_replay() {
    let dir = MemoryDir::default();
    let mut server = Server::with_undrained(Arc::new(dir.clone()));
    dir.set_capacity(Some(dir.used_bytes()));
    while server.offer(0, 1, false) {
        let ring = server.ring.clone().unwrap();
        while ring.has_waiting() {
            ring.begin_write().unwrap().finish(Duration::MAX).unwrap();
        }
        // Only now, so that the log's room ends the loop, and not the ring's.
        while ring.is_filling() {
            server.free().unwrap();
        }
    }
    assert!(server.promised[0].confirmed.load(SeqCst) > 20);
    let full = MemoryDir::default();
    full.restore(dir.image());
    full.set_capacity(Some(full.used_bytes()));
    assert_eq!(are_whole(Arc::new(full), &server.promised), [true; 3]);
    server.free().unwrap();
    let made = server.rings.create(1, RING_BYTES, 2);
    assert_eq!(made.unwrap_err().kind(), ErrorKind::StorageFull);
}

#[test]
fn a_start_on_a_disk_that_takes_no_writes_keeps_the_ring_until_it_does() {
    let dir = MemoryDir::default();
    let promised = Server::with_undrained(Arc::new(dir.clone())).promised;
    let server = Server::new(Arc::new(dir.clone()), &promised, 0);
    dir.fail_steps(1..u64::MAX);
    let Opened::Whole(halves) = server.log(0).open().unwrap() else { panic!("it is damaged") };
    assert!(halves.1.read().is_err());
    dir.fail_steps(0..0);
    assert!(server.rings.sweep(None).unwrap());
    assert_eq!(count(0, &halves.1).unwrap(), 4);
    assert_eq!(are_whole(Arc::new(dir), &promised), [true; 3]);
    assert!(!server.rings.sweep(None).unwrap());
}

#[test]
fn it_works_on_a_real_disk_where_a_mark_that_is_a_copy_is_noticed() {
    for is_copied in [false, true] {
        let home = tempfile::tempdir().unwrap();
        let dir = Arc::new(RealDir::new(home.path()));
        let mut server = Server::with_undrained(dir.clone());
        for _ in 0..10 {
            server.groups.iter_mut().flatten().for_each(|it| it.upkeep.make_room(ROOM).unwrap());
            (0..2).for_each(|_| server.free().unwrap());
            server.confirm_more();
        }
        let names = dir.list().unwrap();
        let mark = names.iter().find(|it| it.starts_with("ring@") && it.contains(".end-")).unwrap();
        let born = dir.open(mark).unwrap().birth().unwrap();
        while is_copied && born.is_some() && dir.open(mark).unwrap().birth().unwrap() == born {
            dir.remove(mark).and_then(|()| dir.create(mark)).unwrap();
        }
        assert_eq!(are_whole(dir, &server.promised), [!is_copied || born.is_none(); 3]);
    }
}

#[test]
fn nothing_is_written_over_until_the_tail_that_frees_it_is_synced() {
    for seed in 0..20 {
        let dir = MemoryDir::default();
        let mut server = Server::with_undrained(Arc::new(dir.clone()));
        let ring = server.ring.clone().unwrap();
        let write_until_full = |server: &mut Server| {
            while server.offer(0, 0, false)
                && let Some(write) = ring.begin_write()
            {
                write.finish(Duration::MAX).unwrap();
            }
        };
        write_until_full(&mut server);
        server.free().unwrap();
        write_until_full(&mut server);
        dir.cut_power(seed);
        assert_eq!(are_whole(Arc::new(dir), &server.promised), [true; 3], "seed {seed}");
    }
}

#[test]
fn a_full_ring_refuses_an_append_instead_of_making_it_wait() {
    let mut server = Server::with_undrained(Arc::new(MemoryDir::default()));
    let ring = server.ring.clone().unwrap();
    while server.offer(0, 0, false) {
        ring.begin_write().unwrap().finish(Duration::MAX).unwrap();
    }
    assert!(!server.offer(1, 1, false));
    (0..2).for_each(|_| server.free().unwrap());
    assert!(server.offer(1, 1, false));
}

#[test]
fn a_mark_that_is_put_back_beside_one_that_differs_only_in_its_ring_is_noticed() {
    let dir = MemoryDir::default();
    let mut server = Server::first(Arc::new(dir.clone()), 0);
    let [copy, _] = [2, 1].map(|id| {
        server.retire_ring().unwrap();
        server.ring = Some(server.rings.create(id, RING_BYTES, 2).unwrap());
        (0..3).for_each(|group| server.append(group, 0, false, false).unwrap());
        dir.image()
    });
    server.confirm_more();
    let mut image = dir.image();
    image.extend(copy);
    assert_eq!(are_whole(on(image), &server.promised), [false; 3]);
}

fn many_records(server: &Server, count: usize) -> Vec<Bytes> {
    let (records, end) = server.next_records(0, count);
    server.promised[0].begun.store(end, SeqCst);
    records
}

#[test]
fn an_append_of_many_segments_beside_a_ring_moves_the_mark_once_and_leaves_no_doubt_if_it_is_cut() {
    let play = |steps: u64, seed: u64| {
        let dir = MemoryDir::default();
        let mut server = Server::with_undrained(Arc::new(dir.clone()));
        server.free().unwrap();
        let records = many_records(&server, 200);
        let Group { writer, upkeep, .. } = server.groups[0].as_mut().unwrap();
        upkeep.make_room(Room { log_bytes: 400 << 10, ..ROOM }).unwrap();
        let before = dir.steps();
        dir.kill_at(steps);
        let is_done = writer.use_ring(server.ring.as_ref(), &records).is_ok();
        server.promised[0].confirmed.fetch_add(usize::from(is_done) * records.len(), SeqCst);
        let taken = dir.steps() - before;
        dir.cut_power(seed);
        assert_eq!(are_whole(on(dir.image()), &server.promised), [true; 3], "{steps}, {seed}");
        taken
    };
    let steps = play(1000, 0);
    assert_eq!(steps, 2 * 8 + 2, "a write and a sync for each segment, and then the mark");
    (0..steps).for_each(|step| (0..20).for_each(|seed| _ = play(step, seed)));
}

/// A disk that is so slow that a log uses most of a segment while another is filled.
#[derive(Debug)]
struct SlowToFill {
    dir: MemoryDir,
    writer: Mutex<Option<Writer>>,
    created: Mutex<Vec<String>>,
}

impl Dir for SlowToFill {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.created.lock().unwrap().push(name.into());
        if let Some(writer) = self.writer.lock().unwrap().as_mut().filter(|_| name == "a.log-new") {
            writer.sync(&[[0; SEGMENT_BYTES as usize * 3 / 4]])?;
        }
        self.dir.create(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.dir.list()
    }
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.dir.open(name)
    }
    fn edit(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.dir.edit(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.dir.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.dir.remove(name)
    }
    fn sync(&self) -> io::Result<()> {
        self.dir.sync()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.dir.free_bytes()
    }
}

#[test]
fn segments_are_filled_side_by_side_only_for_a_log_that_would_outrun_them() {
    let (dir, writer, created) = Default::default();
    let dir = Arc::new(SlowToFill { dir, writer, created });
    let log = Log::new(dir.clone(), "a");
    let (writer, mut upkeep) = log.create(0, SEGMENT_BYTES).unwrap();
    let mut fills_together = |segments: u64| {
        upkeep.make_room(Room { log_bytes: segments * u64::from(SEGMENT_BYTES), ..ROOM }).unwrap();
        dir.created.lock().unwrap().contains(&"a.log-new-2".into())
    };
    assert!(!fills_together(10));
    *dir.writer.lock().unwrap() = Some(writer);
    assert!(fills_together(20));
    dir.writer.lock().unwrap().take();
    assert!(dir.list().unwrap().iter().all(|it| !it.contains("log-new")));
    assert!(matches!(log.open().unwrap(), Opened::Whole(it) if !it.1.is_outdated()));
}

#[test]
fn a_drain_that_has_fallen_behind_takes_larger_slices() {
    let dir = Arc::new(MemoryDir::default());
    let rings = Rings::new(dir.clone());
    let ring = rings.create(0, 16 << 20, 2).unwrap();
    let (mut writer, mut upkeep) = Log::new(dir, "a").with_rings(rings).create(0, 8 << 20).unwrap();
    upkeep.make_room(Room { log_bytes: 8 << 20, ..ROOM }).unwrap();
    writer.use_ring(Some(&ring), &[[0]]).unwrap();
    for _ in 0..64 {
        assert!(writer.intake().offer(&[vec![0; 64 << 10].into()], false, Box::new(|| ())));
        ring.begin_write().unwrap().finish(Duration::MAX).unwrap();
    }
    let slices = std::iter::repeat_with(|| writer.drain_slice().unwrap()).take_while(|&it| it);
    assert_eq!(slices.count(), 5);
}
