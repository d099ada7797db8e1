//! How many bytes a server under [pressure](super::pressure) may spend on repairs.

use std::time::Duration;

use crate::time::Uptime;

/// What a server that has sent nothing may spend at once. It earns that again in [`REFILLS_IN`].
const BURST_BYTES: f64 = 65_536.0;
const REFILLS_IN: Duration = Duration::from_secs(1);
/// It also earns this share of all that it sends.
const SHARE_OF_TRAFFIC: f64 = 0.1;

/// A balance that drifts back to the burst, from above or below. So only recent traffic counts.
#[derive(Default)]
pub(super) struct Budget {
    /// Beyond the burst, as of that time.
    surplus: (f64, Uptime),
    /// Since then, or since the last review.
    pub sent_bytes: usize,
}

impl Budget {
    /// Must be called now and then, so that old traffic does not pass for new.
    pub fn review(&mut self, now: Uptime) {
        let (surplus, at) = self.surplus;
        let earned = SHARE_OF_TRAFFIC * std::mem::take(&mut self.sent_bytes) as f64;
        let kept = (-(now - at).div_duration_f64(REFILLS_IN)).exp();
        self.surplus = (surplus * kept + earned, now);
    }

    /// The last repair may overdraw, or a large one would never be made.
    pub fn spend(&mut self, now: Uptime, bytes: usize) -> bool {
        self.review(now);
        let has_credit = self.surplus.0 + BURST_BYTES > 0.0;
        if has_credit {
            self.surplus.0 -= bytes as f64;
        }
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kilobytes granted in the last second of ten, to one who asks for one every 100 µs.
    fn granted_beside(sent_kb_a_second: usize) -> usize {
        let (mut budget, start) = <(Budget, Uptime)>::default();
        let is_granted = |&step: &u64| {
            budget.sent_bytes += sent_kb_a_second / 10;
            budget.spend(start + Duration::from_micros(100 * step), 1000) && step >= 90_000
        };
        (0..100_000).filter(is_granted).count()
    }

    #[test]
    fn repairs_get_a_burst_a_second_and_a_tenth_of_the_traffic() {
        assert_eq!([0, 10_000].map(|it| granted_beside(it) / 10), [6, 106]);
    }

    #[test]
    fn a_large_repair_is_granted_and_then_paid_off() {
        let (mut budget, start) = <(Budget, Uptime)>::default();
        let granted = [0, 1, 3].map(|at| budget.spend(start + Duration::from_secs(at), 1 << 20));
        assert_eq!(granted, [true, false, true]);
    }
}
