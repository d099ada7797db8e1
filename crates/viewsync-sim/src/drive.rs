//! One group's saved file at one server: the real store, on a disk in memory.

mod log;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tracing::debug;
use viewsync_proto::{FileError, FileRequest};
use viewsync_store::{Found, Image, MemoryDir, Records, SavedFile, Saving};

use self::log::{Log, LogFiles};
use crate::dice::Dice;

/// How a running server's disk treats its saved files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Health {
    /// It works.
    #[default]
    Sound,
    /// One write, rename or sync fails, after so many that work. So does one read.
    Glitch(u64),
    /// Files cannot grow.
    Full,
    /// Nothing can be changed.
    ReadOnly,
    /// Nothing can be read either.
    Dead,
    /// Requests wait.
    Hung,
}

type Answer = Result<Vec<Bytes>, FileError>;

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Files {
    saved: Image,
    log: LogFiles,
}

/// What a request is for.
#[derive(Clone, Copy)]
pub(crate) enum Target {
    Saved,
    Log,
}

pub(crate) struct Drive {
    pub log: Log,
    dir: MemoryDir,
    file: SavedFile,
    health: Health,
    /// Since its health last changed.
    reads: u64,
    /// The rest ends with the process. These are its latest notes, which wait until the disk takes writes again.
    pub late_notes: usize,
    requests: VecDeque<(Target, FileRequest)>,
    /// That of a request which has been carried out. A crash may come before the node hears it.
    answer: Option<Answer>,
    writing: Option<Saving>,
    reading: Option<Records>,
}

impl Drive {
    pub fn new(group: &str) -> Drive {
        let dir = MemoryDir::default();
        let file = SavedFile::new(Arc::new(dir.clone()), group);
        let (health, reads, requests, answer, writing, reading) = Default::default();
        Drive {
            log: Log::default(),
            dir,
            file,
            health,
            reads,
            late_notes: 0,
            requests,
            answer,
            writing,
            reading,
        }
    }

    pub fn health(&self) -> Health {
        self.health
    }

    pub fn takes_notes(&self) -> bool {
        matches!(self.health, Health::Sound | Health::Glitch(_))
    }

    pub fn set_health(&mut self, health: Health) {
        (self.health, self.reads) = (health, 0);
        if self.takes_notes() {
            self.late_notes = 0;
        }
        self.log.set_health(health);
        self.dir.set_capacity((health == Health::Full).then_some(0));
        self.dir.fail_steps(match health {
            Health::Glitch(after) => after..after + 1,
            Health::ReadOnly | Health::Dead => 0..u64::MAX,
            Health::Sound | Health::Full | Health::Hung => 0..0,
        });
    }

    /// The head of the file that a starting server finds, and whether it is spent.
    pub fn find(&mut self) -> Option<(Vec<u8>, bool)> {
        // A server does not start on a disk that fails.
        self.set_health(Health::Sound);
        match self.file.find().expect("the disk is sound") {
            Found::Whole { head, is_spent } => Some((head, is_spent)),
            Found::Nothing | Found::Damaged { .. } => None,
        }
    }

    pub fn has_file(&self) -> bool {
        self.file.read().is_ok() || self.log.has_state()
    }

    pub fn image(&self) -> Files {
        Files { saved: self.dir.image(), log: self.log.files.clone() }
    }

    pub fn restore(&mut self, files: Files) {
        self.dir.restore(files.saved);
        self.log.files = files.log;
    }

    /// Flips a bit, or cuts every file short. The store sets a damaged log aside.
    pub fn damage(&mut self, dice: &mut Dice) {
        self.log.files = LogFiles::default();
        if dice.one_in(2) {
            self.dir.corrupt(dice.any());
        } else {
            let mut image = self.dir.image();
            image.values_mut().for_each(|it| it.truncate(dice.below(it.len().max(1))));
            self.dir.restore(image);
        }
    }

    pub fn ask(&mut self, target: Target, request: FileRequest) {
        self.requests.push_back((target, request));
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.answer.is_none()
    }

    /// Hands over an answer or, if there is none, carries out the next request.
    pub fn step(&mut self) -> Option<Answer> {
        let answer = self.answer.take();
        if answer.is_none()
            && let Some((target, request)) = self.requests.pop_front()
        {
            let outcome = match target {
                _ if matches!(request, FileRequest::Read { .. }) && self.fails_a_read() => {
                    Err(io::Error::other("the simulated disk cannot be read"))
                }
                Target::Saved => self.carry_out(request),
                Target::Log => self.log.carry_out(request),
            };
            self.answer = Some(outcome.map_err(FileError::from));
        }
        answer
    }

    /// The process ends at any step of the request in hand.
    pub fn interrupt(&mut self, dice: &mut Dice, loses_power: bool) {
        if self.health == Health::Sound {
            self.dir.fail_steps(dice.between(0, 6)..u64::MAX);
            self.step();
        }
        self.dir.fail_steps(0..u64::MAX);
        (self.requests, self.answer, self.writing, self.reading) = Default::default();
        self.log.interrupt(dice);
        if loses_power {
            self.dir.cut_power(dice.any());
        }
    }

    fn fails_a_read(&mut self) -> bool {
        self.reads += 1;
        [Health::Dead, Health::Glitch(self.reads - 1)].contains(&self.health)
    }

    fn carry_out(&mut self, request: FileRequest) -> io::Result<Vec<Bytes>> {
        match request {
            FileRequest::Write { is_first, records, is_last } => {
                self.write(is_first, &records, is_last)?
            }
            FileRequest::Read { is_first, bytes } => return self.read(is_first, bytes),
            FileRequest::Cancel => self.writing = None,
            FileRequest::Spend => self.file.spend().inspect(|()| debug!("spent a saved file"))?,
            FileRequest::Delete => self.file.delete()?,
            FileRequest::SetAside => drop(self.file.set_aside()?),
        }
        Ok(Vec::new())
    }

    fn write(&mut self, is_first: bool, records: &[Bytes], is_last: bool) -> io::Result<()> {
        let mut saving = match self.writing.take().filter(|_| !is_first) {
            None if is_first => self.file.begin()?,
            begun => begun.expect("a node appends only to a file that it has begun"),
        };
        records.iter().try_for_each(|record| saving.append(record))?;
        if is_last {
            return saving.finish().inspect(|()| debug!("finished a saved file"));
        }
        debug!("wrote part of a saved file");
        self.writing = Some(saving);
        Ok(())
    }

    fn read(&mut self, is_first: bool, mut bytes: usize) -> io::Result<Vec<Bytes>> {
        if is_first {
            self.reading = Some(self.file.read()?);
        }
        debug!("read part of a saved file");
        let mut batch = Vec::new();
        for record in self.reading.as_mut().expect("a node reads a file from its head") {
            let record = record?;
            bytes = bytes.saturating_sub(record.len());
            batch.push(record.into());
            if bytes == 0 {
                break;
            }
        }
        Ok(batch)
    }
}
