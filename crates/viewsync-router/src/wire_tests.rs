//! `samples.txt` has what released builds ask each other, and reply. Add lines to it, and change none.

use crate::wire::{Question, Reply, encode};

#[test]
fn every_sample_is_read_whole_and_written_as_it_was() {
    for line in include_str!("../tests/samples.txt").lines() {
        let (kind, digits) = line.split_once(' ').unwrap();
        let bytes = hex::decode(digits).unwrap();
        let written = match kind {
            "question" => minicbor::decode::<Question>(&bytes).map(|it| encode(&it)),
            _ => minicbor::decode::<Reply>(&bytes).map(|it| encode(&it)),
        };
        assert_eq!(hex::encode(written.expect(line)), digits);
    }
}
