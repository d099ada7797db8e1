//! `samples.txt` has heads as released builds send them, each after a name that it must decode to.
//! Add lines to it, and change none.

use super::{Frame, Head, parse};

fn samples() -> impl Iterator<Item = (&'static str, Vec<u8>)> {
    let lines = include_str!("samples.txt").lines().map(|it| it.split_once(' ').unwrap());
    lines.map(|(name, digits)| (name, hex::decode(digits).unwrap()))
}

fn written(head: Head) -> Vec<u8> {
    let mut bytes = Vec::new();
    let frame = match &head {
        Head::Group(key, message) => Frame::new(&Head::Group(*key, message)),
        Head::Direct(envelope) => Frame::new(&Head::Direct(*envelope)),
        _ => return minicbor::to_vec(head).unwrap(),
    };
    frame.finish(|part| bytes.extend(part));
    bytes.split_off(size_of::<u32>())
}

#[test]
fn every_sample_is_read_whole_and_written_as_it_was() {
    for (name, bytes) in samples() {
        let (head, _) = parse(&bytes).expect(name);
        let text = format!("{head:?}");
        assert!(text.split(|it: char| !it.is_alphabetic()).any(|it| it == name), "{name}: {text}");
        assert_eq!(hex::encode(written(head)), hex::encode(bytes), "{name}");
    }
}

#[test]
fn every_tagged_kind_has_a_sample() {
    // How a head, and each family of a group's messages, begins. And the kinds that are never sent so.
    let families: [(&str, &[u8]); 4] = [
        ("82", &[5, 23]),
        ("8202821863820082a200a200070108010382", &[0]),
        ("82028218638201820d82", &[]),
        ("820282186382028182", &[]),
    ];
    let all = Vec::from_iter(samples());
    for (family, unsent) in families {
        for kind in (0..100u8).filter(|it| !unsent.contains(it)) {
            let start = [hex::decode(family).unwrap(), minicbor::to_vec(kind).unwrap()].concat();
            let is_unknown =
                matches!(parse(&[&start[..], &[0x80]].concat()), Ok((Head::Unknown, _)));
            let has_sample = all.iter().any(|(_, it)| it.starts_with(&start));
            assert_ne!(is_unknown, has_sample, "add a line that begins {}", hex::encode(start));
        }
    }
}
