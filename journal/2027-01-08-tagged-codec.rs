//! Sizes and times of one view of 40 members. Needs minicbor 2, postcard 1, prost 0.14, rmp-serde 1 and serde.
use std::{hint::black_box, time::Instant};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Encode, Decode, Serialize, Deserialize, prost::Message)]
struct Member {
    #[n(0)] #[prost(string, tag = "1")] server: String,
    #[n(1)] #[prost(fixed64, tag = "2")] incarnation: u64,
    #[n(2)] #[prost(uint32, tag = "3")] stay: u32,
}

#[derive(Clone, PartialEq, Encode, Decode, Serialize, Deserialize, prost::Message)]
struct View {
    #[n(0)] #[prost(uint64, tag = "1")] number: u64,
    #[n(1)] #[prost(message, repeated, tag = "2")] members: Vec<Member>,
    #[n(2)] #[prost(uint64, repeated, tag = "3")] cut: Vec<u64>,
}

fn time<T>(work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let began = Instant::now();
        (0..20_000).for_each(|_| drop(black_box(work())));
        began.elapsed()
    };
    (0..5).map(once).min().unwrap().as_secs_f64() * 1e6 / 20_000.0
}

fn row(name: &str, view: &View, encode: impl Fn(&View) -> Vec<u8>, decode: impl Fn(&[u8]) -> View) {
    let bytes = encode(view);
    assert!(decode(&bytes) == *view);
    println!("| {name} | {} | {:.1} | {:.1} |", bytes.len(), time(|| encode(black_box(view))), time(|| decode(&bytes)));
}

fn main() {
    let member = |n: u64| Member { server: format!("cache-{n:03}"), incarnation: (n + 1).wrapping_mul(0x9e3779b97f4a7c15), stay: 1 };
    let view = View { number: 77, members: (0..40).map(member).collect(), cut: (5_000..5_040).collect() };
    row("postcard", &view, |it| postcard::to_stdvec(it).unwrap(), |it| postcard::from_bytes(it).unwrap());
    row("minicbor", &view, |it| minicbor::to_vec(it).unwrap(), |it| minicbor::decode(it).unwrap());
    row("prost", &view, prost::Message::encode_to_vec, |it| prost::Message::decode(it).unwrap());
    row("rmp-serde, with names", &view, |it| rmp_serde::to_vec_named(it).unwrap(), |it| rmp_serde::from_slice(it).unwrap());
}
