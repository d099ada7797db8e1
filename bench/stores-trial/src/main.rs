//! Ways to hold a million seats so that a snapshot can be sent at leisure. Usage: stores-trial NAME
use bytes::Bytes;
use std::borrow::Borrow;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::{hint::black_box, sync::Arc, time::Instant};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Cloning is the snapshot.
trait Store: Clone {
    fn put(&mut self, key: &[u8], value: &[u8]);
    fn get(&self, key: &[u8]) -> Option<Bytes>;
    fn each(self, visit: impl FnMut(&[u8], &[u8]));
}

#[derive(Clone)]
struct Apart(Vec<Arc<HashMap<Bytes, (Bytes, Option<i64>)>>>);
impl Store for Apart {
    fn put(&mut self, k: &[u8], v: &[u8]) {
        let n = self.0.len();
        Arc::make_mut(&mut self.0[xxh3_64(k) as usize % n]).insert(Bytes::copy_from_slice(k), (Bytes::copy_from_slice(v), None));
    }
    fn get(&self, k: &[u8]) -> Option<Bytes> { Some(self.0[xxh3_64(k) as usize % self.0.len()].get(k)?.0.clone()) }
    fn each(self, mut f: impl FnMut(&[u8], &[u8])) { self.0.into_iter().flat_map(Arc::unwrap_or_clone).for_each(|(k, v)| f(&k, &v.0)) }
}

fn pack(k: &[u8], v: &[u8]) -> Vec<u8> { [&[0; 8][..], &(k.len() as u16).to_le_bytes(), k, v].concat() }
fn key_of(r: &[u8]) -> &[u8] { &r[10..10 + u16::from_le_bytes([r[8], r[9]]) as usize] }
#[derive(Clone)]
struct Rec(Arc<[u8]>);
impl Rec {
    fn value(&self) -> Bytes { Bytes::from_owner(self.0.clone()).slice(10 + key_of(&self.0).len()..) }
    fn visit(&self, f: &mut impl FnMut(&[u8], &[u8])) { let k = key_of(&self.0); f(k, &self.0[10 + k.len()..]) }
}
impl Borrow<[u8]> for Rec { fn borrow(&self) -> &[u8] { key_of(&self.0) } }
impl Hash for Rec { fn hash<H: Hasher>(&self, h: &mut H) { key_of(&self.0).hash(h) } }
impl PartialEq for Rec { fn eq(&self, o: &Rec) -> bool { key_of(&self.0) == key_of(&o.0) } }
impl Eq for Rec {}

#[derive(Clone)]
struct Packed(Vec<Arc<Vec<Arc<HashSet<Rec>>>>>);
impl Packed {
    fn new(n: usize) -> Packed { Packed(vec![Arc::new(vec![Arc::default(); n]); n]) }
    fn at(&self, k: &[u8]) -> (usize, usize) { let (h, m) = (xxh3_64(k) as usize, self.0.len() - 1); (h >> 32 & m, h & m) }
}
impl Store for Packed {
    fn put(&mut self, k: &[u8], v: &[u8]) {
        let (i, j) = self.at(k);
        Arc::make_mut(&mut Arc::make_mut(&mut self.0[i])[j]).replace(Rec(pack(k, v).into()));
    }
    fn get(&self, k: &[u8]) -> Option<Bytes> { let (i, j) = self.at(k); Some(self.0[i][j].get(k)?.value()) }
    fn each(self, mut f: impl FnMut(&[u8], &[u8])) {
        self.0.into_iter().flat_map(Arc::unwrap_or_clone).for_each(|b| b.iter().for_each(|r| r.visit(&mut f)))
    }
}

#[derive(Clone, Default)]
struct Hamt(imbl::HashSet<Rec>);
impl Store for Hamt {
    fn put(&mut self, k: &[u8], v: &[u8]) { self.0.insert(Rec(pack(k, v).into())); }
    // The set cannot hand back its element, so this flatters it.
    fn get(&self, k: &[u8]) -> Option<Bytes> { self.0.contains(k).then(Bytes::new) }
    fn each(self, mut f: impl FnMut(&[u8], &[u8])) { self.0.iter().for_each(|r| r.visit(&mut f)) }
}

/// Each bucket is one run of bytes with an index of offsets. Nothing is ever compacted, which flatters it.
#[derive(Clone)]
struct Slabs(Vec<Arc<(Vec<u8>, hashbrown::HashTable<(u32, u32)>)>>, RandomState);
impl Store for Slabs {
    fn put(&mut self, k: &[u8], v: &[u8]) {
        let n = self.0.len();
        let (bytes, index) = Arc::make_mut(&mut self.0[xxh3_64(k) as usize % n]);
        let (at, record) = (bytes.len() as u32, pack(k, v));
        if bytes.capacity() - bytes.len() < record.len() { bytes.reserve_exact(record.len() + bytes.len() / 8) }
        bytes.extend(&record);
        let key = |it: &(u32, u32)| key_of(&bytes[it.0 as usize..]);
        index.entry(self.1.hash_one(k), |it| key(it) == k, |it| self.1.hash_one(key(it))).insert((at, bytes.len() as u32));
    }
    fn get(&self, k: &[u8]) -> Option<Bytes> {
        let (bytes, index) = &*self.0[xxh3_64(k) as usize % self.0.len()];
        let (from, to) = index.find(self.1.hash_one(k), |it| key_of(&bytes[it.0 as usize..]) == k)?;
        Some(Bytes::copy_from_slice(&bytes[*from as usize + 10 + k.len()..*to as usize]))
    }
    fn each(self, mut f: impl FnMut(&[u8], &[u8])) {
        for b in self.0 { for (from, to) in &b.1 { let r = &b.0[*from as usize..*to as usize]; f(key_of(r), &r[10 + key_of(r).len()..]) } }
    }
}

fn rss() -> usize { std::fs::read_to_string("/proc/self/statm").unwrap().split(' ').nth(1).unwrap().parse::<usize>().unwrap() >> 8 }
fn ms(f: impl FnOnce()) -> f64 { let t = Instant::now(); f(); t.elapsed().as_secs_f64() * 1e3 }
fn run(mut s: impl Store) {
    const N: usize = 1_000_000;
    let (key, value) = (|i: usize| format!("seat.{}", 1_000_000_000 + i).into_bytes(), [7; 200]);
    let put = ms(|| (0..N).for_each(|i| s.put(&key(i), &value)));
    let full = rss();
    let get = ms(|| (0..N).for_each(|i| drop(black_box(s.get(&key(i * 7919 % N)).unwrap()))));
    let mut snapshot = None;
    let take = ms(|| snapshot = Some(s.clone()));
    let writes = ms(|| (N..N + 500).for_each(|i| s.put(&key(i), &value)));
    (N + 500..N + 20_000).for_each(|i| s.put(&key(i), &value));
    let during = rss();
    let mut out = Vec::<u8>::new();
    let send = ms(|| snapshot.unwrap().each(|k, v| { if out.len() > 65536 { black_box(&out); out.clear() } out.extend(k); out.extend(v) }));
    println!("{full} MiB | put {put:.0} ns | get {get:.0} ns | take {take:.2} ms | next 500 writes {writes:.1} ms | {during} MiB | walk {send:.0} ms");
}
fn main() {
    match &*std::env::args().nth(1).unwrap() {
        "apart-1024" => run(Apart(vec![Arc::default(); 1024])),
        "apart-16384" => run(Apart(vec![Arc::default(); 16384])),
        "packed-32" => run(Packed::new(32)),
        "packed-128" => run(Packed::new(128)),
        "packed-256" => run(Packed::new(256)),
        "hamt" => run(Hamt::default()),
        "slabs" => run(Slabs(vec![Arc::default(); 16384], RandomState::new())),
        _ => panic!("no such store"),
    }
}
