//! The server processes of one machine.

use std::collections::BTreeMap;

use anyhow::Result;
use viewsync_harness::Signal;

use super::process::Process;
use super::progress::Progress;
use super::site::Site;
use crate::clock::{Micros, SECOND, Window};
use crate::plan::layout::server_of;
use crate::record::board::Gauge;
use crate::record::diary::{Jotting, Sample};
use crate::record::life::{Ending, Stay};
use crate::server::brief::Order;

/// A server that takes longer than this to leave is killed.
const STOP_LIMIT: Micros = 15 * SECOND;

pub struct Servers<'a> {
    site: &'a Site,
    pub running: BTreeMap<usize, Process>,
    pub progress: Progress<'a>,
    /// When any of them last wrote a note.
    pub last_news: Micros,
    /// What the first to end unbidden had to say.
    pub first_crash: Option<String>,
    /// Killed, but waiting for the kernel to clear them away must not hold up the next fault.
    dying: Vec<Process>,
    window: Option<Window>,
    sample: Sample,
}

impl<'a> Servers<'a> {
    pub fn new(site: &'a Site, window: Option<Window>) -> Servers<'a> {
        let now = site.clock.now();
        Servers {
            site,
            running: BTreeMap::new(),
            progress: Progress::new(&site.layout, window),
            last_news: now,
            first_crash: None,
            dying: Vec::new(),
            window,
            sample: Sample { from: now, ..Sample::default() },
        }
    }

    pub fn start(&mut self, server: usize) -> Result<()> {
        self.dying.retain(|process| process.life.server != server);
        self.running.insert(server, Process::spawn(self.site, server, self.window)?);
        Ok(())
    }

    pub fn go(&mut self, window: Window) {
        (self.window, self.progress.window) = (Some(window), Some(window));
        self.order(Order::Go(window));
    }

    pub fn order(&mut self, order: Order) {
        self.running.values_mut().for_each(|process| process.order(order));
    }

    pub fn kill(&mut self, server: usize) -> Result<()> {
        if let Some(mut process) = self.running.remove(&server) {
            process.measure(&mut self.sample);
            process.signal(Signal::KILL)?;
            process.board.set(Gauge::AliveAt, self.site.clock.now());
            self.dying.push(process);
        }
        Ok(())
    }

    /// Reads the news. Asking the kernel after every process costs more, so it is optional.
    pub fn poll(&mut self, look_for_crashes: bool) -> Result<()> {
        let (now, mut gone, mut overdue) = (self.site.clock.now(), Vec::new(), Vec::new());
        for (&server, process) in &mut self.running {
            if let Some(since) = process.stopping_since {
                process.measure(&mut self.sample);
                overdue.extend((now > since + STOP_LIMIT).then_some(server));
            }
            let look = look_for_crashes || process.stopping_since.is_some();
            let exit = if look { process.exit()? } else { None };
            process.read_notes(|life, note| {
                self.last_news = now;
                self.progress.note(life, note);
            })?;
            process.board.set(Gauge::AliveAt, now);
            gone.extend(exit.map(|how| (server, how)));
        }
        for (server, how) in gone {
            let process = self.running.remove(&server).expect("it was running");
            if process.life.ending == Ending::Abrupt {
                let words = format!("{} ended with {how}", self.site.layout.server_name(server));
                self.progress.say(now, &words);
                self.first_crash.get_or_insert(words);
                self.site.diary.jot(&Jotting::Crashed { server, born: process.life.born, how })?;
            }
        }
        for server in overdue {
            self.kill(server)?;
            let name = self.site.layout.server_name(server);
            self.remark(format!("{name} was killed, having failed to leave after SIGTERM"))?;
        }
        self.dying.retain_mut(|process| matches!(process.exit(), Ok(None)));
        Ok(())
    }

    pub fn remark(&mut self, remark: String) -> Result<()> {
        self.progress.say(self.site.clock.now(), &remark);
        Ok(self.site.diary.jot(&Jotting::Remark(remark))?)
    }

    /// Writes down what the servers have used since the last call.
    pub fn take_sample(&mut self) -> Result<()> {
        let now = self.site.clock.now();
        let mut sample =
            std::mem::replace(&mut self.sample, Sample { from: now, ..Sample::default() });
        self.running.values_mut().for_each(|process| process.measure(&mut sample));
        let mut sizes: Vec<i64> = self.running.values().map(|process| process.rss_kib).collect();
        sizes.sort_unstable();
        sample.to = now;
        sample.median_rss_kib = sizes.get(sizes.len() / 2).copied().unwrap_or(0);
        sample.max_rss_kib = sizes.last().copied().unwrap_or(0);
        self.progress.status(&sample, self.running.values().map(|process| &process.board));
        Ok(self.site.diary.jot(&Jotting::Sample(sample))?)
    }

    /// A running server's present member of a group.
    pub fn member(&self, server: usize, group: usize) -> Option<&Stay> {
        let stay = self.running.get(&server)?.life.latest_stay(group)?;
        (stay.excluded_at == crate::clock::NEVER).then_some(stay)
    }

    /// The running servers that are in a group's newest view, in its order.
    pub fn members(&self, group: usize) -> Vec<usize> {
        let roster = &self.site.layout.groups[group].roster;
        let views =
            roster.iter().filter_map(|&server| self.member(server, group)).map(Stay::last_view);
        let listed = views.max_by_key(|view| view.id).into_iter().flat_map(|view| &view.members);
        let is_running = |member: &&_| {
            self.member(server_of(member), group).is_some_and(|stay| stay.me == **member)
        };
        listed.filter(is_running).map(server_of).collect()
    }
}

impl Drop for Servers<'_> {
    /// All at once, so that none spends effort on the death of the others.
    fn drop(&mut self) {
        for process in self.running.values() {
            let _ = process.signal(Signal::KILL);
        }
    }
}
