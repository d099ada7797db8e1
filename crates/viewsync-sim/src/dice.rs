//! The run's only source of chance.

/// A seeded generator with the few distributions that the simulator needs.
pub(crate) struct Dice(fastrand::Rng);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(fastrand::Rng::with_seed(seed))
    }

    /// An independent generator, so that one part's appetite does not shift another's draws.
    pub fn fork(&mut self) -> Dice {
        Dice::new(self.any())
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn one_in(&mut self, n: u64) -> bool {
        self.0.u64(..n) == 0
    }

    /// Draws nothing for a chance of none, so that runs without it keep their seeds.
    pub fn per_mille(&mut self, chance: u64) -> bool {
        chance > 0 && self.0.u64(..1_000) < chance
    }

    pub fn below(&mut self, n: usize) -> usize {
        self.0.usize(..n)
    }

    /// Uniform, both ends included.
    pub fn between(&mut self, low: u64, high: u64) -> u64 {
        self.0.u64(low..=high)
    }

    /// Every order of magnitude from `low` to `high` is about as likely as any other.
    pub fn spread(&mut self, low: u64, high: u64) -> u64 {
        let bits = self.0.u32(low.max(1).ilog2()..=high.max(1).ilog2());
        self.between(low.max(1 << bits).min(high), high.min((2 << bits) - 1))
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn weighted<T: Copy>(&mut self, choices: &[(u64, T)]) -> T {
        let mut roll = self.0.u64(..choices.iter().map(|(weight, _)| weight).sum::<u64>());
        for &(weight, choice) in choices {
            match roll.checked_sub(weight) {
                Some(rest) => roll = rest,
                None => return choice,
            }
        }
        unreachable!("the roll is below the sum of the weights")
    }

    /// Keeps each choice one time in as many as it says, and at least one of them.
    pub fn some_of<T: Copy>(&mut self, choices: &[(u64, T)]) -> Vec<T> {
        loop {
            let kept = choices.iter().filter(|(odds, _)| self.one_in(*odds));
            let kept: Vec<T> = kept.map(|(_, choice)| *choice).collect();
            if !kept.is_empty() {
                return kept;
            }
        }
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        self.0.shuffle(&mut items);
        items
    }
}
