//! Tears and damage on real bytes. The mark is at its oldest, as after a power cut, so only the sectors can tell.

use std::ops::Range;

use fastrand::Rng;

use super::*;

const SHAPE: Shape = Shape { id: 0x5eed, pages: 24 };
const TRIALS: usize = 10_000;

/// Two confirmed writes, and then some that were under way together.
struct Story {
    batches: Vec<Vec<u8>>,
    /// Where each lies in the file.
    spans: Vec<Range<usize>>,
    /// The file before the last ones, and after.
    old: Vec<u8>,
    new: Vec<u8>,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Fine,
    Doubt,
    SilentLoss,
}

fn blank() -> Vec<u8> {
    let mut file = vec![0; SHAPE.pages as usize * PAGE_BYTES];
    SHAPE.blank(0, &mut file);
    file
}

fn stories(rng: &mut Rng) -> Vec<Story> {
    let lasts: [&[usize]; 6] =
        [&[200], &[5000], &[9000], &[200, 200], &[9000, 200], &[200, 5000, 200]];
    let story = |last: &[usize]| {
        let mut story =
            Story { batches: Vec::new(), spans: Vec::new(), old: Vec::new(), new: blank() };
        let (mut at, mut synced) = (SHAPE.pages, 0);
        for (index, &bytes) in [300, 5000].iter().chain(last).enumerate() {
            if index <= 2 {
                (synced, story.old) = (at, story.new.clone());
            }
            let batch = Vec::from_iter((0..bytes).map(|_| rng.u8(..)));
            let [from, to] =
                [at, at + pages_for(bytes)].map(|it| (it - SHAPE.pages) as usize * PAGE_BYTES);
            SHAPE.encode(at, synced, batch.len(), &mut story.new[from..to], |it| it.put(&batch));
            story.batches.push(batch);
            story.spans.push(from..to);
            at += pages_for(bytes);
        }
        story
    };
    lasts.map(story).into()
}

impl Story {
    fn judge(&self, file: &[u8], confirmed: usize) -> Verdict {
        let Scan { batches, may_lack_a_commit } = SHAPE.scan(file, SHAPE.pages, SHAPE.pages);
        assert!(self.batches.starts_with(&batches), "the bytes are wrong");
        match may_lack_a_commit {
            true => Verdict::Doubt,
            false if batches.len() < confirmed => Verdict::SilentLoss,
            false => Verdict::Fine,
        }
    }

    fn last(&self) -> Range<usize> {
        self.spans.last().unwrap().clone()
    }
}

fn page_in(span: &Range<usize>, rng: &mut Rng) -> Range<usize> {
    let at = rng.usize(span.clone()) / PAGE_BYTES * PAGE_BYTES;
    at..at + PAGE_BYTES
}

/// What becomes of confirmed writes that are harmed so.
fn verdicts(harm: impl Fn(&Story, &mut Vec<u8>, &mut Rng)) -> Vec<Verdict> {
    let mut rng = Rng::with_seed(1);
    let stories = stories(&mut rng);
    let trial = |story: &Story| {
        let mut file = story.new.clone();
        harm(story, &mut file, &mut rng);
        story.judge(&file, story.batches.len())
    };
    stories.iter().cycle().take(TRIALS / 4).map(trial).collect()
}

#[track_caller]
fn is_repaired(harm: impl Fn(&Story, &mut Vec<u8>, &mut Rng)) {
    assert!(verdicts(harm).iter().all(|it| *it == Verdict::Fine));
}

#[track_caller]
fn is_repaired_or_reported(harm: impl Fn(&Story, &mut Vec<u8>, &mut Rng)) {
    let verdicts = verdicts(harm);
    assert!(!verdicts.contains(&Verdict::SilentLoss) && verdicts.contains(&Verdict::Doubt));
}

#[test]
fn a_tear_leaves_no_doubt_even_with_a_garbled_page_in_each_write() {
    let mut rng = Rng::with_seed(1);
    let stories = stories(&mut rng);
    for story in stories.iter().cycle().take(2 * TRIALS) {
        let (mut file, kept, garbles) =
            (story.old.clone(), [0, 50, 90, 100][rng.usize(..4)], rng.bool());
        for span in &story.spans[2..] {
            for at in span.clone().step_by(SECTOR_BYTES).filter(|_| rng.u8(..100) < kept) {
                file[at..][..SECTOR_BYTES].copy_from_slice(&story.new[at..][..SECTOR_BYTES]);
            }
            if garbles {
                let page = page_in(span, &mut rng);
                rng.fill(&mut file[page]);
            }
        }
        assert_eq!(story.judge(&file, 2), Verdict::Fine);
    }
}

#[test]
fn a_flipped_bit_in_any_byte_of_the_last_write_is_repaired() {
    let story = &stories(&mut Rng::with_seed(1))[0];
    for at in story.last() {
        let mut file = story.new.clone();
        file[at] ^= 1 << (at / 3 % 8);
        assert_eq!(story.judge(&file, story.batches.len()), Verdict::Fine);
    }
}

#[test]
fn more_flipped_bits_are_repaired_or_reported() {
    for bits in [2, 8, 64] {
        is_repaired_or_reported(|story, file, rng| {
            (0..bits).for_each(|_| file[rng.usize(story.last())] ^= 1 << rng.u8(..8))
        });
    }
    is_repaired_or_reported(|story, file, rng| {
        story.last().skip(rng.usize(..PAGE_BYTES)).step_by(PAGE_BYTES).for_each(|at| file[at] ^= 1)
    });
}

#[test]
fn zeros_and_garbage_are_repaired_or_reported() {
    let fills: [fn(&mut [u8], &mut Rng); 2] = [|it, _| it.fill(0), |it, rng| rng.fill(it)];
    for fill in fills {
        is_repaired_or_reported(|story, file, rng| {
            let starts = [rng.usize(..story.last().end), rng.choice(&story.spans).unwrap().start];
            let (start, length) =
                (rng.choice(starts), rng.choice([1, 512, 4096, 8192, 20_000, 1 << 20]));
            let rest = &mut file[start.unwrap()..];
            let length = length.unwrap().min(rest.len());
            fill(&mut rest[..length], rng);
        });
    }
}

#[test]
fn a_file_that_is_cut_short_is_repaired_or_reported() {
    is_repaired_or_reported(|story, file, rng| file.truncate(rng.usize(1..story.last().end)));
}

#[test]
fn a_page_in_the_wrong_place_or_with_its_earlier_bytes_is_repaired() {
    is_repaired(|story, file, rng| {
        let (from, to) = (page_in(&(0..file.len()), rng), page_in(&story.last(), rng));
        file.copy_within(from, to.start);
    });
    let blank = blank();
    is_repaired(|story, file, rng| {
        let page = page_in(&(0..story.last().end), rng);
        file[page.clone()].copy_from_slice(&blank[page]);
    });
}

#[test]
fn a_last_write_under_other_pages_or_those_of_another_ring_is_reported() {
    let mut foreign = blank();
    Shape { id: 1, ..SHAPE }.blank(0, &mut foreign);
    is_repaired_or_reported(|story, file, _| {
        file[story.last()].copy_from_slice(&foreign[story.last()])
    });
    is_repaired_or_reported(|story, file, _| {
        file.copy_within(foreign.len() - story.last().len().., story.last().start)
    });
}

#[test]
fn an_earlier_write_that_has_gone_back_is_reported_since_a_later_one_vouches_for_it() {
    let blank = blank();
    let verdicts = verdicts(|story, file, rng| {
        let span = story.spans[rng.usize(..2)].clone();
        file[span.clone()].copy_from_slice(&blank[span]);
    });
    assert!(verdicts.iter().all(|it| *it == Verdict::Doubt));
}

/// It takes a disk that lied, or a copy, and then a power cut before the mark was synced.
#[test]
fn only_the_mark_can_tell_that_the_whole_last_write_has_gone_back() {
    let story = &stories(&mut Rng::with_seed(1))[0];
    assert_eq!(story.judge(&story.old, story.batches.len()), Verdict::SilentLoss);
    let end = SHAPE.pages + (story.last().end / PAGE_BYTES) as u64;
    assert!(SHAPE.scan(&story.old, SHAPE.pages, end).may_lack_a_commit);
}
