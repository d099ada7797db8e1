//! A bare server that does only what no cache can leave out, to show what the machines allow.
//!
//! It has no TLS and survives no fault. A group's first server answers, with one round under way.
//! A round with a sale is synced by every member. One without reaches just enough of them to meet
//! any majority.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use super::plan::Plan;

const LOG_BYTES: u64 = 1 << 20;
const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// Whole commands, and where their replies go.
type Batch = (Vec<u8>, Arc<TcpStream>);

pub fn serve(plan: &Plan, dir: &Path, server: usize) -> io::Result<()> {
    let (dir, port) = (dir.join(format!("data/s{server}")), plan.address(server).1);
    fs::create_dir_all(&dir)?;
    if let Some(roster) = plan.rosters[0].iter().find(|roster| roster[0] == server) {
        let (buyers, (batches, queue)) = (TcpListener::bind(("0.0.0.0", port))?, mpsc::channel());
        let members = roster[1..].iter().map(|member| plan.address(*member));
        let members = Vec::from_iter(members.map(|(host, port)| (host.to_owned(), port + 1)));
        let gap = Duration::from_micros(plan.options.floor.unwrap_or(0)) * roster.len() as u32;
        let log = Log::create(&dir.join("own"))?;
        thread::spawn(move || lead(&members, gap, log, &queue));
        thread::spawn(move || {
            for buyer in buyers.incoming().flatten() {
                let batches = batches.clone();
                thread::spawn(move || listen_to(Arc::new(buyer), &batches));
            }
        });
    }
    for (number, owner) in TcpListener::bind(("0.0.0.0", port + 1))?.incoming().enumerate() {
        let (owner, log) = (owner?, Log::create(&dir.join(number.to_string()))?);
        thread::spawn(move || follow(&owner, log));
    }
    Ok(())
}

fn listen_to(buyer: Arc<TcpStream>, batches: &mpsc::Sender<Batch>) -> io::Result<()> {
    buyer.set_nodelay(true)?;
    let (mut unread, mut buffer) = (Vec::new(), vec![0; 64 << 10]);
    while let count @ 1.. = (&*buyer).read(&mut buffer)? {
        unread.extend(&buffer[..count]);
        let (mut rest, mut words, mut whole) = (&unread[..], Vec::new(), 0);
        while viewsync_resp::split_command(&mut rest, &mut words).is_some() {
            whole = unread.len() - rest.len();
        }
        drop(batches.send((unread.drain(..whole).collect(), buyer.clone())));
    }
    Ok(())
}

fn lead(
    members: &[(String, u16)],
    gap: Duration,
    mut log: Log,
    queue: &mpsc::Receiver<Batch>,
) -> io::Result<()> {
    let members: Vec<TcpStream> = members.iter().map(dial).collect::<Result<_, _>>()?;
    let mut seats = Seats::default();
    while let Ok(first) = queue.recv() {
        let (next_at, mut sales) = (Instant::now() + gap, Vec::new());
        let mut replies = HashMap::new();
        for (commands, buyer) in [first].into_iter().chain(queue.try_iter()) {
            let (_, bytes) = replies.entry(Arc::as_ptr(&buyer)).or_insert((buyer, Vec::new()));
            seats.run(&commands, bytes, &mut sales)?;
        }
        let reached = if sales.is_empty() { &members[..members.len() / 2] } else { &members };
        let frame = [&(sales.len() as u32).to_le_bytes()[..], &sales].concat();
        reached.iter().try_for_each(|mut member| member.write_all(&frame))?;
        log.sync(&sales)?;
        reached.iter().try_for_each(|mut member| member.read_exact(&mut [0]))?;
        replies.values().for_each(|(buyer, bytes)| drop((&**buyer).write_all(bytes)));
        thread::sleep(next_at.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

fn follow(mut owner: &TcpStream, mut log: Log) -> io::Result<()> {
    owner.set_nodelay(true)?;
    let (mut input, mut length, mut sales) = (BufReader::new(owner), [0; 4], Vec::new());
    loop {
        input.read_exact(&mut length)?;
        sales.resize(u32::from_le_bytes(length) as usize, 0);
        input.read_exact(&mut sales)?;
        log.sync(&sales)?;
        owner.write_all(&[0])?;
    }
}

fn dial(member: &(String, u16)) -> io::Result<TcpStream> {
    loop {
        match TcpStream::connect(member) {
            Ok(socket) => return socket.set_nodelay(true).map(|()| socket),
            Err(_) => thread::sleep(REDIAL_AFTER),
        }
    }
}

#[derive(Default)]
struct Seats(HashMap<Vec<u8>, Vec<u8>>);

impl Seats {
    fn run(&mut self, mut input: &[u8], out: &mut Vec<u8>, sales: &mut Vec<u8>) -> io::Result<()> {
        let mut words = Vec::new();
        while viewsync_resp::split_command(&mut input, &mut words).is_some() {
            match words[..] {
                [b"GET", seat] => self.tell(seat, out)?,
                [b"MGET", ref seats @ ..] => {
                    write!(out, "*{}\r\n", seats.len())?;
                    seats.iter().try_for_each(|seat| self.tell(seat, out))?;
                }
                [b"SET", seat, buyer, ..] => {
                    self.tell(seat, out)?;
                    if !self.0.contains_key(seat) {
                        sales.extend([seat, buyer].concat());
                        self.0.insert(seat.into(), buyer.into());
                    }
                }
                _ => out.extend(b"+OK\r\n"),
            }
            words.clear();
        }
        Ok(())
    }

    fn tell(&self, seat: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let Some(buyer) = self.0.get(seat) else { return write!(out, "$-1\r\n") };
        write!(out, "${}\r\n", buyer.len())?;
        out.extend(buyer);
        write!(out, "\r\n")
    }
}

/// A file that is written over and over, so that a sync has no metadata to save.
struct Log {
    file: File,
    at: u64,
}

impl Log {
    fn create(path: &Path) -> io::Result<Log> {
        let mut log = Log { file: File::create(path)?, at: 0 };
        log.sync(&vec![0; LOG_BYTES as usize]).map(|()| log)
    }

    fn sync(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        self.file.write_all_at(bytes, self.at)?;
        self.at = (self.at + bytes.len() as u64) % LOG_BYTES;
        self.file.sync_data()
    }
}
