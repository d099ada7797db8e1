//! What became of the requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hdrhistogram::Histogram;

const TENTH_US: u32 = 100_000;
/// An overload is over once this part of all buyers are answered within so long, and that goes on.
const NORMAL: (f64, u32) = (0.95, 200_000);

pub struct Tally {
    warm_up_us: u32,
    tenths: Vec<Tenth>,
    pub latency_us: Histogram<u64>,
    /// By their first word.
    pub errors: BTreeMap<String, u64>,
    /// Connections that the server has ended.
    pub broken: u64,
}

/// A tenth of a second.
#[derive(Clone, Copy, Default)]
struct Tenth {
    /// The answers that came in it.
    timely: u64,
    late: u64,
    /// The buyers who came in it, and the requests of that time that were answered at once.
    arrived: u64,
    prompt: u64,
}

impl Tally {
    pub fn new(warm_up: Duration, length: Duration) -> Tally {
        Tally {
            warm_up_us: warm_up.as_micros() as u32,
            tenths: vec![Tenth::default(); 10 * length.as_secs() as usize],
            latency_us: Histogram::new(2).expect("two digits are allowed"),
            errors: BTreeMap::new(),
            broken: 0,
        }
    }

    fn add(&mut self, at_us: u32, change: impl FnOnce(&mut Tenth)) {
        self.tenths.get_mut((at_us / TENTH_US) as usize).map(change);
    }

    pub fn note_arrival(&mut self, now_us: u32) {
        self.add(now_us, |it| it.arrived += 1);
    }

    pub fn note_answer(&mut self, due_us: u32, now_us: u32, is_timely: bool) {
        self.add(now_us, |it| *(if is_timely { &mut it.timely } else { &mut it.late }) += 1);
        self.add(due_us, |it| it.prompt += u64::from(now_us - due_us <= NORMAL.1));
        if now_us >= self.warm_up_us {
            self.latency_us += u64::from(now_us - due_us);
        }
    }

    pub fn note_error(&mut self, text: &[u8]) {
        let word = text.split(|&it| it == b' ').next().unwrap_or_default();
        *self.errors.entry(String::from_utf8_lossy(word).into()).or_default() += 1;
    }

    pub fn and(mut self, other: Tally) -> Tally {
        for (ours, theirs) in self.tenths.iter_mut().zip(other.tenths) {
            ours.timely += theirs.timely;
            ours.late += theirs.late;
            ours.arrived += theirs.arrived;
            ours.prompt += theirs.prompt;
        }
        for (word, count) in other.errors {
            *self.errors.entry(word).or_default() += count;
        }
        self.latency_us += other.latency_us;
        self.broken += other.broken;
        self
    }

    /// Timely answers a second, in these seconds.
    pub fn goodput(&self, seconds: Range<usize>) -> f64 {
        let tenths = &self.tenths[10 * seconds.start..10 * seconds.end];
        tenths.iter().map(|it| it.timely).sum::<u64>() as f64 / seconds.len() as f64
    }

    /// The part of the answers in these seconds that were timely.
    pub fn timely_part(&self, seconds: Range<usize>) -> f64 {
        let tenths = &self.tenths[10 * seconds.start..10 * seconds.end];
        let (timely, late) =
            tenths.iter().fold((0, 0), |sum, it| (sum.0 + it.timely, sum.1 + it.late));
        timely as f64 / (timely + late).max(1) as f64
    }

    /// Whether buyers are served normally in the half second that begins at each tenth from this second on.
    fn normal_stretches(&self, second: usize) -> Vec<bool> {
        // The last buyers had no time to be answered.
        let tenths = &self.tenths[10 * second..self.tenths.len() - 3];
        let is_normal = |stretch: &[Tenth]| {
            let prompt = stretch.iter().map(|it| it.prompt.min(it.arrived)).sum::<u64>();
            let arrived = stretch.iter().map(|it| it.arrived).sum::<u64>();
            prompt as f64 >= NORMAL.0 * arrived.max(1) as f64
        };
        tenths.windows(5).map(is_normal).collect()
    }

    /// The seconds from this one until buyers are served normally for good.
    pub fn seconds_until_normal(&self, second: usize) -> Option<f64> {
        let stretches = self.normal_stretches(second);
        let good_from = stretches.iter().rposition(|it| !it).map_or(0, |it| it + 1);
        (good_from < stretches.len()).then_some(good_from as f64 / 10.0)
    }

    /// How long they are served normally in all, from this second on.
    pub fn normal_seconds(&self, second: usize) -> f64 {
        self.normal_stretches(second).iter().filter(|it| **it).count() as f64 / 10.0
    }

    pub fn print_seconds(&self) {
        let row = |of: fn(&Tenth) -> u64| {
            let seconds = self.tenths.chunks(10).map(|it| it.iter().map(of).sum::<u64>() / 1000);
            Vec::from_iter(seconds.map(|it| it.to_string())).join(" ")
        };
        println!("thousands in time: {}", row(|it| it.timely));
        println!("thousands late: {}", row(|it| it.late));
    }
}
