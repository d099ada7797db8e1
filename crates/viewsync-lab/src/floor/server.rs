//! One bare server. On each beat the root sends a batch of all new messages down a fixed tree, over TCP.
//!
//! Members answer the root directly, and their new messages go with the answer. A batch is stable once
//! all hold it and, in a durable group, a majority has synced it. A later batch tells the senders.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, Micros, SECOND, Window};
use crate::histogram::Histogram;
use crate::plan::arrivals::Traffic;

/// Writes that a member has under way at once. More would spend the disk's budget of operations.
const WRITERS: usize = 2;
const LOG_BYTES: usize = 16 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(20);
/// How long after the traffic a run that has not drained is given up.
const DRAIN_LIMIT: Micros = 30 * SECOND;
/// A connection's first byte says which of these it is for.
const FOR_ANSWERS: u8 = 0;
const FOR_BATCHES: u8 = 1;

#[derive(Serialize, Deserialize)]
pub struct Brief {
    /// The root's is 0. It is its own parent, and answers itself as the others do.
    pub rank: usize,
    pub members: usize,
    pub listen: String,
    pub root: String,
    pub parent: String,
    pub children: usize,
    pub log: Option<PathBuf>,
    pub traffic: Traffic,
    pub message_bytes: usize,
    pub clock: Clock,
    pub window: Window,
    pub beat: Micros,
}

#[derive(Serialize, Deserialize)]
struct Batch {
    number: u64,
    /// For each member, how many of its sends are stable.
    stable: Vec<u64>,
}

/// How many messages a member has sent, and the last batches that it holds and has synced.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Answer {
    rank: usize,
    sent: u64,
    held: u64,
    synced: u64,
}

/// Runs until it is killed. When its sends are all stable, it prints how many were timed, and their times.
pub fn main(brief: &str) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let brief: Arc<Brief> = Arc::new(serde_json::from_str(brief)?);
    let (listener, limit) = (TcpListener::bind(&brief.listen)?, brief.window.end + DRAIN_LIMIT);
    let own = brief.clone();
    spawn(move || accept_and_run(&own, &listener));
    sleep_until(brief.clock, limit);
    bail!("the floor has not drained, so it cannot carry this load")
}

fn accept_and_run(brief: &Arc<Brief>, listener: &TcpListener) -> Result<()> {
    let (uplink, downlink) = (dial(&brief.root, FOR_ANSWERS)?, dial(&brief.parent, FOR_BATCHES)?);
    let (mut answerers, mut children) = (Vec::new(), Vec::new());
    for _ in 0..brief.children + if brief.rank == 0 { brief.members } else { 0 } {
        let (mut stream, mut purpose) = (listener.accept()?.0, [0]);
        stream.set_nodelay(true)?;
        stream.read_exact(&mut purpose)?;
        if purpose == [FOR_ANSWERS] { &mut answerers } else { &mut children }.push(stream);
    }
    if brief.rank == 0 {
        let (brief, children) = (brief.clone(), std::mem::take(&mut children));
        spawn(move || be_root(&brief, answerers, &children));
    }
    be_member(brief, uplink, downlink, &children)
}

fn be_root(brief: &Brief, answerers: Vec<TcpStream>, children: &[TcpStream]) -> Result<()> {
    let heard = Arc::new(Mutex::new((vec![Answer::default(); brief.members], Vec::new())));
    for stream in answerers {
        let (heard, mut stream, mut frame) = (heard.clone(), BufReader::new(stream), Vec::new());
        spawn(move || {
            loop {
                let (answer, messages): (Answer, _) = receive(&mut stream, &mut frame)?;
                let (answers, waiting) = &mut *lock(&heard);
                answers[answer.rank] = answer;
                waiting.extend_from_slice(messages);
            }
        });
    }
    let (mut batch, mut unstable) = (Batch { number: 0, stable: Vec::new() }, VecDeque::new());
    loop {
        sleep_until(brief.clock, (brief.clock.now() / brief.beat + 1) * brief.beat);
        let (answers, messages) = {
            let (answers, waiting) = &mut *lock(&heard);
            (answers.clone(), std::mem::take(waiting))
        };
        let mut synced = Vec::from_iter(answers.iter().map(|it| it.synced));
        let by_majority = *synced.select_nth_unstable((brief.members - 1) / 2).1;
        let stable = answers.iter().map(|it| it.held).fold(by_majority, u64::min);
        batch.number += 1;
        unstable.push_back((batch.number, Vec::from_iter(answers.iter().map(|it| it.sent))));
        let newly = unstable.partition_point(|(number, _)| *number <= stable);
        batch.stable = unstable.drain(..newly).next_back().map_or(batch.stable, |(_, sent)| sent);
        let frame = encode(&batch, &messages)?;
        children.iter().try_for_each(|mut child| child.write_all(&frame))?;
    }
}

/// What a member's reader and its writers share.
struct Member {
    answer: Answer,
    uplink: TcpStream,
    unwritten: Vec<u8>,
    /// The last batch that a writer has taken.
    taken: u64,
    /// For each write under way, the last batch before it.
    writing_after: Vec<u64>,
    log_offset: usize,
}

fn be_member(
    brief: &Brief,
    uplink: TcpStream,
    downlink: TcpStream,
    children: &[TcpStream],
) -> Result<()> {
    let answer = Answer { rank: brief.rank, ..Answer::default() };
    let member = Member {
        answer,
        uplink,
        unwritten: Vec::new(),
        taken: 0,
        writing_after: Vec::new(),
        log_offset: 0,
    };
    let shared = Arc::new((Mutex::new(member), Condvar::new()));
    if let Some(log) = brief.log.as_deref().map(open_log).transpose()? {
        for _ in 0..WRITERS {
            let (shared, log) = (shared.clone(), log.try_clone()?);
            spawn(move || write_log(&shared.0, &shared.1, &log));
        }
    }
    let mut schedule = brief.traffic.arrivals(brief.window).context("no rate")?.peekable();
    let (mut downlink, mut frame) = (BufReader::with_capacity(1 << 16, downlink), Vec::new());
    let (mut in_flight, mut stable) = (VecDeque::new(), 0);
    let mut timed = Some((0, Histogram::default()));
    loop {
        let (batch, size) =
            receive::<Batch>(&mut downlink, &mut frame).map(|it| (it.0, it.1.len()))?;
        children.iter().try_for_each(|mut child| child.write_all(&frame))?;
        let (now, newest) = (brief.clock.now(), batch.stable.get(brief.rank).copied().unwrap_or(0));
        for due in in_flight.drain(..(newest - std::mem::replace(&mut stable, newest)) as usize) {
            if let Some((count, times)) = timed.as_mut().filter(|_| brief.window.contains(due)) {
                *count += 1;
                times.record(now - due, 1);
            }
        }
        let before = in_flight.len();
        in_flight.extend(std::iter::from_fn(|| schedule.next_if(|&due| due <= now)));
        let mut member = lock(&shared.0);
        member.answer.sent += (in_flight.len() - before) as u64;
        member.answer.held = batch.number;
        if brief.log.is_some() {
            member.unwritten.extend_from_slice(&frame[frame.len() - size..]);
            shared.1.notify_one();
        } else {
            member.answer.synced = batch.number;
        }
        let messages = vec![0; (in_flight.len() - before) * brief.message_bytes];
        (&member.uplink).write_all(&encode(&member.answer, &messages)?)?;
        if let Some(timed) = timed.take_if(|_| in_flight.is_empty() && schedule.peek().is_none()) {
            writeln!(io::stdout(), "{}", serde_json::to_string(&timed)?)?;
        }
    }
}

/// A ring, in which each write is a sync.
fn open_log(path: &Path) -> Result<File> {
    let flags = OFlags::CREATE | OFlags::WRONLY | OFlags::DSYNC;
    let log = File::from(rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)?);
    log.set_len(LOG_BYTES as u64)?;
    Ok(log)
}

fn write_log(member: &Mutex<Member>, has_work: &Condvar, log: &File) -> Result<()> {
    loop {
        let idle = has_work.wait_while(lock(member), |it| it.taken == it.answer.held);
        let mut it = idle.expect("no thread panics");
        let (bytes, after) = (std::mem::take(&mut it.unwritten), it.taken);
        let at = if it.log_offset + bytes.len() > LOG_BYTES { 0 } else { it.log_offset };
        (it.taken, it.log_offset) = (it.answer.held, at + bytes.len());
        it.writing_after.push(after);
        drop(it);
        log.write_all_at(&bytes, at as u64)?;
        let mut it = lock(member);
        it.writing_after.retain(|&other| other != after);
        it.answer.synced = it.writing_after.first().copied().unwrap_or(it.taken);
        (&it.uplink).write_all(&encode(&it.answer, &[])?)?;
    }
}

/// A frame is its length, a header, and then messages.
fn encode(header: &impl Serialize, messages: &[u8]) -> Result<Vec<u8>> {
    let header = postcard::to_stdvec(header)?;
    let length = u32::try_from(header.len() + messages.len())?;
    Ok([&length.to_le_bytes()[..], &header, messages].concat())
}

/// Leaves the whole frame in `frame`.
fn receive<'a, T: DeserializeOwned>(
    from: &mut impl Read,
    frame: &'a mut Vec<u8>,
) -> Result<(T, &'a [u8])> {
    let mut length = [0; 4];
    from.read_exact(&mut length)?;
    frame.resize(length.len() + u32::from_le_bytes(length) as usize, 0);
    let (start, rest) = frame.split_at_mut(length.len());
    start.copy_from_slice(&length);
    from.read_exact(rest)?;
    Ok(postcard::take_from_bytes(rest)?)
}

fn dial(address: &str, purpose: u8) -> Result<TcpStream> {
    let mut stream = loop {
        match TcpStream::connect(address) {
            Ok(stream) => break stream,
            Err(error) => ensure!(error.kind() == io::ErrorKind::ConnectionRefused, error),
        }
        std::thread::sleep(REDIAL_AFTER);
    };
    stream.set_nodelay(true)?;
    stream.write_all(&[purpose])?;
    Ok(stream)
}

/// Any thread's failure ends the process.
fn spawn(work: impl FnOnce() -> Result<()> + Send + 'static) {
    std::thread::spawn(|| {
        if let Err(error) = work() {
            eprintln!("viewsync-lab: a bare server failed: {error:#}");
            std::process::exit(2);
        }
    });
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics")
}

fn sleep_until(clock: Clock, time: Micros) {
    std::thread::sleep(Duration::from_micros((time - clock.now()).max(0) as u64));
}
