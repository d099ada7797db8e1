//! Runs the targets without a fuzzer: on the inputs that are kept, and on some random ones.

use std::path::Path;

fn check(target: &str, run: fn(&[u8])) {
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("inputs").join(target);
    for file in std::fs::read_dir(kept).unwrap() {
        let path = file.unwrap().path();
        println!("{}", path.display());
        run(&std::fs::read(path).unwrap());
    }
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        run(&(0..rng.usize(..600)).map(|_| rng.u8(..)).collect::<Vec<u8>>());
    }
}

#[test]
fn client() {
    check("client", viewsync_fuzz::client);
}

#[test]
fn config() {
    check("config", viewsync_fuzz::config);
}

#[test]
fn datagrams() {
    check("datagrams", viewsync_fuzz::datagrams);
}

#[test]
fn frames() {
    check("frames", viewsync_fuzz::frames);
}

#[test]
fn nonsense() {
    check("nonsense", viewsync_fuzz::nonsense);
}

#[test]
fn outsiders() {
    check("outsiders", viewsync_fuzz::outsiders);
}

#[test]
fn resp() {
    check("resp", viewsync_fuzz::resp);
}

#[test]
fn restore() {
    check("restore", viewsync_fuzz::restore);
    // Random bytes are refused at once, so also damage each kept input in every way that one byte can.
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/inputs/restore")).unwrap() {
        let whole = std::fs::read(file.unwrap().path()).unwrap();
        for at in 0..whole.len() {
            viewsync_fuzz::restore(&whole[..at]);
            for byte in 0..=u8::MAX {
                viewsync_fuzz::restore(&[&whole[..at], &[byte], &whole[at + 1..]].concat());
            }
        }
    }
}
