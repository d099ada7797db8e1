//! One running server, as the lab sees it from outside.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use viewsync_harness::{Signal, cpu_time};

use super::site::Site;
use crate::clock::{Micros, Window};
use crate::record::board::{Board, Gauge};
use crate::record::diary::{Jotting, Sample};
use crate::record::life::{Life, NOTES, News, Note};
use crate::record::lines;
use crate::server::brief::Order;

pub struct Process {
    pub board: Board,
    /// As far as its notes have been read.
    pub life: Life,
    /// When it stopped itself in a flush, and the group and view, until that has been dealt with.
    pub trapped: Option<(Micros, usize, u64)>,
    pub drained_slots: usize,
    /// When it was told to leave.
    pub stopping_since: Option<Micros>,
    pub rss_kib: i64,
    child: viewsync_harness::Process,
    folder: PathBuf,
    notes_read: i64,
    notes_offset: u64,
    /// Its totals at the last sample.
    cpu: Micros,
    delivered: i64,
    stable: i64,
}

impl Process {
    pub fn spawn(site: &Site, server: usize, window: Option<Window>) -> Result<Process> {
        let born = site.clock.now();
        let folder = site.diary.folder_of(&site.layout.server_name(server), born);
        fs::create_dir_all(&folder)?;
        site.brief(server, born, window)?.save(&folder)?;
        let board = Board::open(&folder)?;
        board.set(Gauge::AliveAt, born);
        site.diary.jot(&Jotting::Born { server, at: born })?;
        // Through /proc, this is the same program even if the file has been rebuilt since. In a
        // process group of its own it gets no Ctrl-C, and is not taken to have crashed.
        let mut command = Command::new("/proc/self/exe");
        command
            .arg0("viewsync-lab")
            .arg("serve")
            .arg(&folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::create(folder.join("log"))?)
            .process_group(0);
        site.rig.host(server, &mut command)?;
        let child =
            viewsync_harness::Process::spawn(&mut command).context("cannot start a server")?;
        Ok(Process {
            board,
            life: Life::new(server, born),
            trapped: None,
            drained_slots: 0,
            stopping_since: None,
            rss_kib: 0,
            child,
            folder,
            notes_read: 0,
            notes_offset: 0,
            cpu: 0,
            delivered: 0,
            stable: 0,
        })
    }

    /// The process has not been reaped, so its id is still its own.
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.signal(signal)?)
    }

    /// If the process has died, that is found out and reported elsewhere.
    pub fn order(&mut self, order: Order) {
        let _ = self.child.stdin.as_mut().map(|stdin| lines::append(stdin, &order));
    }

    /// Takes in any new notes, showing each to `watcher` first.
    pub fn read_notes(&mut self, mut watcher: impl FnMut(&Life, &Note)) -> Result<()> {
        if self.board.get(Gauge::Notes) <= self.notes_read {
            return Ok(());
        }
        for note in lines::read_from(&self.folder.join(NOTES), &mut self.notes_offset)? {
            self.notes_read += 1;
            match note {
                Note::MemberSlot { at, group, news: News::Trapped(view) } => {
                    self.trapped = Some((at, group, view))
                }
                Note::MemberSlot { news: News::Drained, .. } => self.drained_slots += 1,
                _ => {}
            }
            watcher(&self.life, &note);
            self.life.absorb(note);
        }
        Ok(())
    }

    /// Adds what it has used since the last call, by the kernel's accounting.
    pub fn measure(&mut self, sample: &mut Sample) {
        let cpu = cpu_time(self.child.id()).map_or(self.cpu, |time| time.as_micros() as Micros);
        let (delivered, stable) = (self.board.get(Gauge::Delivered), self.board.get(Gauge::Stable));
        sample.cpu += cpu - std::mem::replace(&mut self.cpu, cpu);
        sample.delivered += delivered - std::mem::replace(&mut self.delivered, delivered);
        sample.stable += stable - std::mem::replace(&mut self.stable, stable);
        let (resident, peak) = self.child.resident_kib().unwrap_or_default();
        self.rss_kib = resident.cast_signed();
        self.board.raise(Gauge::PeakRssKib, peak.cast_signed());
    }

    pub fn is_stopped(&self) -> bool {
        self.child.is_paused()
    }

    /// If it has ended: how, and the end of its log.
    pub fn exit(&mut self) -> Result<Option<String>> {
        Ok(self.child.try_wait()?.map(|status| {
            let log = fs::read_to_string(self.folder.join("log")).unwrap_or_default();
            let lines: Vec<&str> = log.lines().collect();
            format!("{status}: {}", lines[lines.len().saturating_sub(6)..].join("\n"))
        }))
    }
}
