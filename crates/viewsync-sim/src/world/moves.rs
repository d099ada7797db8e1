//! Drives the [directory](crate::cache::Directory), in a world whose cache moves keys.

use viewsync_proto::Time;

use super::{Task, World};
use crate::agenda::{MS, SECOND};
use crate::expectations::await_that;
use crate::violation::Checked;

impl World {
    /// Has the directory begin and cancel moves by itself, or no longer.
    pub fn keep_moving(&mut self, is_restless: bool) {
        self.is_restless = is_restless;
    }

    /// Begins to move the buyers' keys to the group that lacks them, unless a move is open.
    pub fn begin_move(&mut self) {
        self.directory.begin_move(None);
    }

    /// The same for the seats that this group has from one slot until another, if the layout has them apart.
    pub fn begin_to_move_seats(&mut self, from: usize, slots: [u16; 2]) {
        self.directory.begin_move(Some((from, slots)));
    }

    /// An adoption loses so many versions of the record.
    pub fn set_record_back(&mut self, versions: usize) {
        self.directory.go_back(versions);
    }

    /// How many moves have been recorded as done.
    pub fn moves(&self) -> usize {
        self.directory.moves
    }

    /// How often the buyers' keys have been given to a group that may have lost them.
    pub fn eras_of_keys(&self) -> usize {
        self.cache_history.era
    }

    /// The group that the directory has the buyers' keys in.
    pub fn holder(&self) -> usize {
        self.directory.holder()
    }

    /// One turn of the directory's controller, which may be at another server each time. It also tells one of its record.
    pub(super) fn direct(&mut self) {
        let is_busy = !self.directory.is_at_rest();
        let pause = self.dice.spread(MS, if is_busy { 40 * MS } else { 400 * MS });
        self.agenda.after(pause, Task::Direct);
        match if self.is_restless { self.dice.below(400) } else { 400 } {
            0 => self.directory.go_back(self.dice.below(8)),
            1..4 => self.directory.restart(),
            4..14 => self.directory.cancel_move(),
            14..94 => self.directory.begin_move(None),
            94..154 => {
                let mut slots = [0; 2].map(|_| self.dice.below(9) as u16 * 2048);
                slots.sort_unstable();
                self.directory.begin_move(Some((self.dice.below(2), slots)));
            }
            _ => {}
        }
        let now = Time::from_micros(self.now());
        let (server, group) = (self.dice.below(self.servers.len()), self.dice.below(2));
        let (instructions, _) = self.directory.poll(now, &mut self.cache_history);
        let (version, claims) = self.directory.record();
        let latest = self.latest_view(group).map(|it| it.id.epoch);
        let to_resume = latest.filter(|_| self.directory.is_halted(group) && self.dice.one_in(8));
        let directed = self.with_cache(server, |cache, at, _, history| {
            cache.router.hear_of_record(at.clock, version, &claims);
            for (group, instruction) in instructions {
                cache.router.instruct(at.clock, &group, instruction);
            }
            to_resume.into_iter().for_each(|epoch| cache.resume(at, history, group, epoch));
        });
        directed.into_iter().for_each(|()| self.touched(server));
    }

    /// In a world that has been healed, the open move ends, and every group is told what it holds.
    pub fn await_moves(&mut self) -> Checked {
        await_that(self, "moves-end", 30 * SECOND, |world| {
            (!world.directory.is_at_rest()).then(|| "the directory is not at rest".into())
        })
    }

    /// And another move is carried out, unless wrong clocks may forbid that.
    pub(crate) fn end_moves(&mut self) -> Checked {
        self.keep_moving(false);
        if self.layout.has_wrong_clocks {
            self.directory.cancel_move();
        }
        // The directory may have yet to hear of a loss.
        self.run_for(5 * SECOND)?;
        self.await_moves()?;
        if !self.layout.has_wrong_clocks {
            let before = self.moves();
            self.begin_move();
            self.await_moves()?;
            crate::violation::require!(self.moves() > before, "moves-end", "a calm move fails");
        }
        Ok(())
    }
}
