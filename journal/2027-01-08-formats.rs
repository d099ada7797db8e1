//! A model of the cache's forwarded batch in postcard and in minicbor. See 2027-01-08-formats.md.
use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode, Encoder, encode::Write};
use serde::{Deserialize, Serialize};
use std::{hint::black_box, time::Instant};

macro_rules! both { ($($it:item)*) => { $(#[derive(Clone, Serialize, Deserialize, Encode, Decode)] $it)* } }
both! {
    #[cbor(map)] struct Epoch(#[n(0)] u64, #[n(1)] u64);
    #[cbor(map)] struct ViewId(#[n(0)] Epoch, #[n(1)] u64);
    struct Term(#[n(0)] ViewId, #[n(1)] u8, #[n(2)] u32);
    struct Caller(#[n(0)] bool, #[n(1)] Option<Epoch>);
    struct Run(#[n(0)] Caller, #[cbor(n(1), with = "self")] Bytes);
    struct Batch(#[n(0)] u64, #[n(1)] u64, #[n(2)] u32, #[n(3)] Term, #[n(4)] Option<ViewId>, #[n(5)] Vec<Run>);
    enum Question { #[n(0)] Execute(#[n(0)] String, #[n(1)] Batch) }
}
fn encode<C, W: Write>(it: &Bytes, out: &mut Encoder<W>, _: &mut C) -> Result<(), minicbor::encode::Error<W::Error>> {
    out.bytes(it)?.ok()
}
fn decode<C>(input: &mut Decoder, _: &mut C) -> Result<Bytes, minicbor::decode::Error> {
    input.bytes().map(Bytes::copy_from_slice)
}
struct Size(usize);
impl Write for Size {
    type Error = std::convert::Infallible;
    fn write_all(&mut self, bytes: &[u8]) -> Result<(), Self::Error> { Ok(self.0 += bytes.len()) }
}
fn ns<T>(f: impl Fn() -> T) -> u128 {
    (0..20).map(|_| { let t = Instant::now(); for _ in 0..20_000 { black_box(f()); } t.elapsed().as_nanos() / 20_000 }).min().unwrap()
}
fn main() {
    for runs in [1, 8, 64] {
        let term = Term(ViewId(Epoch(1 << 41, u64::MAX / 3), 9), 0, 0);
        let all = vec![Run(Caller(false, None), vec![7; 48].into()); runs];
        let q = &Question::Execute("seats-17".into(), Batch(u64::MAX / 5, 70_000, 0, term, None, all));
        let p = || { let q = black_box(q); let n = postcard::serialize_with_flavor(q, postcard::ser_flavors::Size::default()).unwrap(); postcard::to_extend(q, Vec::with_capacity(n)).unwrap() };
        let c = || { let (q, mut n) = (black_box(q), Size(0)); minicbor::encode(q, &mut n).unwrap(); let mut v = Vec::with_capacity(n.0); minicbor::encode(q, &mut v).unwrap(); v };
        let (pb, cb) = (p(), c());
        println!("{runs} postcard {} B {} + {} ns", pb.len(), ns(p), ns(|| postcard::from_bytes::<Question>(black_box(&pb)).unwrap()));
        println!("{runs} minicbor {} B {} + {} ns", cb.len(), ns(c), ns(|| minicbor::decode::<Question>(black_box(&cb)).unwrap()));
    }
}
