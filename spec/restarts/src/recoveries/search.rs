//! A breadth-first search. It checks safety in every state, and that the first helpful step of each state, taken again
//! and again, ends with every piece served. Stateright keeps no edges, so it could not check the second.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use super::state::State;
use super::{Flaw, Search};

/// A chain of helpful steps that is longer than this is a circle.
const LONGEST_REMEDY: usize = 200;
const NONE: u32 = u32::MAX;

/// A state has only fields of one byte. These are gathered here, and stored as a fingerprint of 128 bits.
struct Bytes([u8; 256], u8);

impl Hasher for Bytes {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|it| self.write_u8(*it));
    }

    fn write_u8(&mut self, byte: u8) {
        self.0[usize::from(self.1)] = byte;
        self.1 += 1;
    }

    /// The variant of an `Option` or a flaw.
    fn write_isize(&mut self, variant: isize) {
        self.write_u8(variant as u8);
    }

    /// Only the lengths of arrays come this way, and they never change.
    fn write_usize(&mut self, _: usize) {}

    fn finish(&self) -> u64 {
        unreachable!()
    }
}

fn fingerprint(state: &State) -> u128 {
    const _: () = assert!(size_of::<State>() < 256);
    let mut bytes = Bytes([0; 256], 0);
    state.hash(&mut bytes);
    let words = bytes.0.chunks(8).take(size_of::<State>().div_ceil(8) + 1);
    words.fold(1, |print, word| {
        let word = u128::from(u64::from_le_bytes(word.try_into().unwrap()));
        let mixed = (print ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15_d1b5_4a32_d192_ed03);
        mixed ^ (mixed >> 61)
    })
}

struct Seen {
    table: Vec<u32>,
    prints: Vec<u128>,
    parents: Vec<u32>,
}

impl Seen {
    fn slot(&self, print: u128) -> usize {
        let mask = self.table.len() - 1;
        let mut at = (print >> 80) as usize & mask;
        while self.table[at] != NONE && self.prints[self.table[at] as usize] != print {
            at = (at + 1) & mask;
        }
        at
    }

    /// Returns the state's number, and whether it is new.
    fn add(&mut self, state: &State, parent: u32) -> (u32, bool) {
        if 2 * self.prints.len() > self.table.len() {
            self.table = vec![NONE; 2 * self.table.len()];
            for number in 0..self.prints.len() {
                let at = self.slot(self.prints[number]);
                self.table[at] = number as u32;
            }
        }
        let print = fingerprint(state);
        let at = self.slot(print);
        let is_new = self.table[at] == NONE;
        if is_new {
            self.table[at] = self.prints.len() as u32;
            self.prints.push(print);
            self.parents.push(parent);
        }
        (self.table[at], is_new)
    }

    fn trace(&self, model: &Search, mut number: u32) -> Vec<String> {
        let mut path = Vec::new();
        while number != 0 {
            path.push(self.prints[number as usize]);
            number = self.parents[number as usize];
        }
        let (mut state, mut words, mut steps) = (model.start(), Vec::new(), Vec::new());
        for print in path.into_iter().rev() {
            model.steps(&state, &mut steps);
            let step = steps.iter().find(|it| fingerprint(&it.next) == print).unwrap();
            words.push(step.describe());
            state = step.next;
        }
        words
    }
}

impl Search {
    /// What it finds, the number of states, and a shortest way there.
    pub fn find_flaw(&self) -> (Option<Flaw>, usize, Vec<String>) {
        let mut seen = Seen { table: vec![NONE; 1 << 16], prints: Vec::new(), parents: Vec::new() };
        match self.explore(&mut seen) {
            Ok(()) => (None, seen.prints.len(), Vec::new()),
            Err((flaw, number)) => (Some(flaw), seen.prints.len(), seen.trace(self, number)),
        }
    }

    fn looks_for(&self, flaw: Flaw) -> bool {
        self.finds.is_none_or(|it| it == flaw)
    }

    fn explore(&self, seen: &mut Seen) -> Result<(), (Flaw, u32)> {
        let mut queue = VecDeque::from([self.start()]);
        seen.add(&queue[0], 0);
        let (mut remedies, mut steps) = (Vec::new(), Vec::new());
        while let Some(state) = queue.pop_front() {
            let (number, mut remedy) = (remedies.len() as u32, NONE);
            if state.flaw.is_some() {
                remedies.push(NONE);
                continue;
            }
            self.steps(&state, &mut steps);
            for step in &steps {
                let (next, is_new) = seen.add(&step.next, number);
                if let Some(flaw) = step.next.flaw.filter(|it| self.looks_for(*it)) {
                    return Err((flaw, next));
                }
                queue.extend(is_new.then_some(step.next));
                if step.helps && remedy == NONE {
                    remedy = next;
                }
            }
            if remedy == NONE && !self.is_well(&state) && self.looks_for(Flaw::DeadEnd) {
                return Err((Flaw::DeadEnd, number));
            }
            remedies.push(remedy);
        }
        let mut chain = Vec::new();
        for first in 0..remedies.len() {
            let mut at = first;
            while remedies[at] != NONE {
                chain.push(at);
                at = remedies[at] as usize;
                if chain.len() > LONGEST_REMEDY {
                    return Err((Flaw::DeadEnd, first as u32));
                }
            }
            chain.drain(..).for_each(|it| remedies[it] = NONE);
        }
        Ok(())
    }
}
