//! What becomes of a datagram. Unlike a connection's bytes, it can be lost, overtaken or repeated.

use super::congestion::SEGMENT_BYTES;
use super::{NARROW_BYTES, Network, Path};
use crate::agenda::Micros;

/// One datagram in so many is held up for several times the latency, and one in so many comes twice.
const HELD_UP: u64 = 50;
const REPEATED: u64 = 500;

impl Network {
    /// The times at which copies of a datagram that is sent now reach the other's machine.
    pub fn datagram_arrivals(&mut self, from: usize, to: usize, bytes: usize) -> Vec<Micros> {
        let (path, wiring, now) = (self.path(from, to), self.wiring, self.due.now());
        let fits = path.passes() || path == Path::Narrow && bytes <= NARROW_BYTES;
        let fragments = bytes.div_ceil(SEGMENT_BYTES).max(1);
        if !fits || (0..fragments).any(|_| self.dice.per_mille(path.lost_per_mille())) {
            return Vec::new();
        }
        let copies = 1 + usize::from(self.dice.one_in(REPEATED));
        let arrival = |_| {
            let held_up = if self.dice.one_in(HELD_UP) { 8 * wiring.latency } else { 0 };
            now + wiring.latency + path.extra() + self.dice.between(0, wiring.jitter + held_up)
        };
        (0..copies).map(arrival).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::agenda::MS;
    use crate::dice::Dice;
    use crate::network::Wiring;

    fn fates(path: Path, bytes: usize) -> Vec<Vec<Micros>> {
        let wiring = Wiring {
            latency: MS,
            jitter: 0,
            buffer_bytes: 0,
            backs_off: false,
            doubled_per_mille: 0,
        };
        let mut network = Network::new(2, wiring, Dice::new(1));
        network.set_path(0, 1, path);
        (0..10_000).map(|_| network.datagram_arrivals(0, 1, bytes)).collect()
    }

    #[test]
    fn a_datagram_is_lost_with_any_of_its_fragments() {
        let percent_lost = |(path, bytes)| {
            (fates(path, bytes).iter().filter(|it| it.is_empty()).count() + 50) / 100
        };
        let certain = [(Path::Open, 9), (Path::Cut, 9), (Path::Narrow, 9), (Path::Narrow, 2_000)];
        assert_eq!(certain.map(percent_lost), [0, 100, 0, 100]);
        assert!((19..=21).contains(&percent_lost((Path::Lossy(200), 1_000))));
        assert!((47..=50).contains(&percent_lost((Path::Lossy(200), 4_000))));
    }

    #[test]
    fn even_an_open_path_reorders_and_repeats() {
        let fates = fates(Path::Open, 9);
        assert!(fates.windows(2).any(|pair| pair[1][0] < pair[0][0]));
        assert!(fates.iter().any(|copies| copies.len() == 2));
    }
}
