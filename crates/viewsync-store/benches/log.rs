//! The time of a commit, beside that of a bare write and sync of the same bytes on the same disk.
//!
//! `cargo bench -p viewsync-store` uses the disk that `TMPDIR` is on.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use viewsync_store::RealDir;
use viewsync_store::log::{Log, Position, Room, Upkeep};

const RUN: Duration = Duration::from_secs(3);
const SEGMENT_BYTES: u32 = 1 << 20;
/// Both kinds of writer go round about this much of the disk.
const RING_BYTES: u64 = 16 << 20;
const ROOM: Room = Room { checkpoint_bytes: 4 << 10, log_bytes: RING_BYTES / 2 };

#[derive(Clone, Copy)]
struct Load {
    name: &'static str,
    record_bytes: usize,
    /// How many records to commit next, given the time so far and the records so far.
    due: fn(Duration, usize) -> usize,
}

const LOADS: [Load; 3] = [
    Load { name: "one record of 200 B", record_bytes: 200, due: |_, _| 1 },
    Load {
        name: "80,000 of 200 B a second",
        record_bytes: 200,
        due: |time, done| ((time.as_secs_f64() * 80e3) as usize).saturating_sub(done).max(1),
    },
    Load { name: "15 records of 64 KiB", record_bytes: 64 << 10, due: |_, _| 15 },
];

/// Each commit's time, and its records.
type Commits = Vec<(Duration, usize)>;

fn measure(load: Load, ready: &Barrier, mut commit: impl FnMut(&[u8])) -> Commits {
    let mut data = vec![0; RING_BYTES as usize / 4];
    fastrand::Rng::with_seed(1).fill(&mut data);
    ready.wait();
    let (began, mut commits, mut done) = (Instant::now(), Vec::new(), 0);
    while began.elapsed() < RUN {
        let records = (load.due)(began.elapsed(), done).min(data.len() / load.record_bytes);
        let before = Instant::now();
        commit(&data[..records * load.record_bytes]);
        commits.push((before.elapsed(), records));
        done += records;
    }
    commits
}

fn bare(dir: &Path, load: Load, ready: &Barrier) -> Commits {
    let (file, mut at) = (tempfile::tempfile_in(dir).unwrap(), 0);
    file.write_all_at(&vec![0; RING_BYTES as usize], 0).unwrap();
    file.sync_all().unwrap();
    measure(load, ready, |bytes| {
        at = if at + bytes.len() as u64 > RING_BYTES { 0 } else { at };
        file.write_all_at(bytes, at).unwrap();
        file.sync_data().unwrap();
        at += bytes.len() as u64;
    })
}

fn logged(dir: &Path, load: Load, ready: &Barrier) -> Commits {
    let log = Log::new(Arc::new(RealDir::new(dir)), "g");
    let (mut writer, mut upkeep) = log.create(1, SEGMENT_BYTES).unwrap();
    upkeep.make_room(Room { log_bytes: RING_BYTES + ROOM.log_bytes, ..ROOM }).unwrap();
    let (tell, positions) = mpsc::channel();
    let keeper = thread::spawn(move || keep_up(upkeep, positions));
    let commits = measure(load, ready, move |bytes| {
        for record in bytes.chunks(load.record_bytes) {
            // A wait for room counts in the commit's time.
            while writer.append(record).is_err() {
                tell.send(writer.commit().unwrap()).unwrap();
                thread::sleep(Duration::from_micros(100));
            }
        }
        tell.send(writer.commit().unwrap()).unwrap();
    });
    keeper.join().unwrap();
    commits
}

/// Takes empty checkpoints, so that the segments are reused.
fn keep_up(mut upkeep: Upkeep, positions: mpsc::Receiver<Position>) {
    while let Ok(first) = positions.recv() {
        let latest = positions.try_iter().last().unwrap_or(first);
        if upkeep.replay_bytes() >= RING_BYTES {
            upkeep.begin_checkpoint(latest).unwrap();
            upkeep.finish_checkpoint().unwrap();
        }
        upkeep.make_room(ROOM).unwrap();
        thread::sleep(Duration::from_millis(2));
    }
}

fn main() {
    println!("| each commit | writers | how | MB/s | p50 ms | p99 ms | p99.9 ms |");
    for (load, writers) in LOADS.into_iter().flat_map(|load| [1, 3, 40].map(|it| (load, it))) {
        for (how, write) in
            [("bare", bare as fn(&Path, Load, &Barrier) -> Commits), ("log", logged)]
        {
            let dirs: Vec<_> = (0..writers).map(|_| tempfile::tempdir().unwrap()).collect();
            let ready = &Barrier::new(writers);
            let mut commits: Commits = thread::scope(|scope| {
                let threads =
                    dirs.iter().map(|it| scope.spawn(move || write(it.path(), load, ready)));
                Vec::from_iter(threads).into_iter().flat_map(|it| it.join().unwrap()).collect()
            });
            commits.sort();
            let bytes = commits.iter().map(|it| it.1 * load.record_bytes).sum::<usize>();
            let rate = bytes as f64 / RUN.as_secs_f64() / 1e6;
            let [p50, p99, p999] =
                [500, 990, 999].map(|it| commits[commits.len() * it / 1000].0.as_secs_f64() * 1e3);
            let name = load.name;
            println!(
                "| {name} | {writers} | {how} | {rate:.1} | {p50:.2} | {p99:.2} | {p999:.1} |"
            );
        }
    }
}
