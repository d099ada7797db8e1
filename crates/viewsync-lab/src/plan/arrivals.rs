//! When each send is due. The schedule follows from the seed alone, so the lab knows what was due
//! at a server even while that server was down.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::scenario::{Burst, PayloadShare};
use crate::clock::{Micros, Window};

/// What one server sends to one group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Traffic {
    pub seed: u64,
    /// Sends a second, or `None` for as many as flow control allows.
    pub rate: Option<f64>,
    pub bursts: Vec<Burst>,
    pub payload: Vec<PayloadShare>,
}

impl Traffic {
    /// The schedule. A closed loop has none.
    pub fn arrivals(&self, window: Window) -> Option<Arrivals> {
        let rate = self.rate?;
        let (first, last) = (window.at_s(window.warmup), window.at_s(window.end));
        let edges = self.bursts.iter().flat_map(|burst| [burst.at_s, burst.at_s + burst.for_s]);
        let mut edges: Vec<f64> = edges.filter(|&at| at < last).chain([first, last]).collect();
        edges.sort_by(|a, b| b.total_cmp(a));
        let rate_at = |at: f64| {
            let bursts = self.bursts.iter().filter(|b| (b.at_s..b.at_s + b.for_s).contains(&at));
            bursts.fold(rate, |rate, burst| rate * burst.factor)
        };
        let stretches = edges.windows(2).map(|pair| (pair[0], rate_at(pair[1]))).collect();
        Some(Arrivals {
            rng: Rng::with_seed(self.seed),
            start: window.start,
            at_s: first,
            stretches,
        })
    }
}

/// A Poisson process whose rate steps up and down.
pub struct Arrivals {
    rng: Rng,
    start: Micros,
    at_s: f64,
    /// When each stretch of constant rate ends, and its rate; the present one last.
    stretches: Vec<(f64, f64)>,
}

impl Iterator for Arrivals {
    type Item = Micros;

    fn next(&mut self) -> Option<Micros> {
        loop {
            let &(until_s, rate) = self.stretches.last()?;
            self.at_s -= (1.0 - self.rng.f64()).ln() / rate;
            if self.at_s < until_s {
                return Some(self.start + (self.at_s * 1e6).floor() as Micros);
            }
            // The process has no memory, so it can start afresh at the step.
            self.at_s = until_s;
            self.stretches.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::SECOND;

    #[test]
    fn the_rate_follows_the_bursts() {
        let burst = |at_s, factor| Burst { at_s, for_s: 1.0, factor };
        let bursts = vec![burst(1.0, 3.0), burst(2.0, 0.0)];
        let traffic = Traffic { seed: 1, rate: Some(10_000.0), bursts, payload: Vec::new() };
        let mut seconds = [0.0; 5];
        for due in traffic.arrivals(Window { warmup: 0, start: SECOND, end: 5 * SECOND }).unwrap() {
            seconds[(due / SECOND) as usize] += 1e-4;
        }
        for (got, wanted) in seconds.into_iter().zip([1.0_f64, 1.0, 3.0, 0.0, 1.0]) {
            assert!((got - wanted).abs() <= wanted * 0.04, "{seconds:?}");
        }
    }
}
