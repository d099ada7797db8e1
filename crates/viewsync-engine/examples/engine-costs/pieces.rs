//! What a move costs the two owners, and what pieces cost a request.

use std::time::Duration;

use viewsync_engine::{Edit, Engine, Piece, PieceChange, SLOTS};

use crate::{context, decide, engine, timed, words};

fn piece(number: u16, of: u16) -> Piece {
    let first = |number: u16| (u32::from(number) * u32::from(SLOTS) / u32::from(of)) as u16;
    let slots = first(number)..first(number + 1);
    Piece { origin: "g".into(), prefix: String::new(), except: Vec::new(), slots }
}

fn change(engine: &mut Engine, change: PieceChange, piece: &Piece) -> Duration {
    let edit = Edit::Piece { change, piece: &piece.encode() };
    timed(|| engine.make_edits(usize::MAX, [edit]).map(|()| decide(engine)).unwrap()).1
}

pub fn measure() {
    for (what, template, count) in [
        ("1,000 seats", "SET|seat:{gala}:#|buyer-#|PX|1#", 1000),
        ("1 GiB of seats", "SET|seat:{gala}:#|buyer-#|PX|1#", 4_400_000),
        ("1 GiB of larger values", &format!("SET|seat:#|{}|PX|1#", "x".repeat(200)), 2_600_000),
        ("one hash of a million", "HSET|seats|#|buyer-#", 1_000_000),
    ] {
        copy(what, template, count);
    }
    cut(2_600_000);
    [1, 2, 10, 100].into_iter().for_each(requests);
}

fn copy(what: &str, template: &str, count: usize) {
    let (mut source, mut target, all) = (engine(), engine(), piece(0, 1));
    for number in 0..count {
        source.execute(&context(), &words(template, number));
        decide(&mut source);
    }
    change(&mut source, PieceChange::Name, &all);
    change(&mut target, PieceChange::Add, &all);
    let (begin, mut made, mut taken) =
        (timed(|| source.begin_copy(&all)).1, Vec::new(), Vec::new());
    while let Some(copy) = source.copy().filter(|it| it.parts_left() != Some(0)) {
        let (edits, time) = timed(|| copy.next_part());
        let edit = Edit::Hidden { edits: &edits };
        made.push(time);
        taken.push(timed(|| target.make_edits(usize::MAX, [edit]).map(|()| decide(&mut target))).1);
    }
    assert_eq!(target.memory_bytes(), source.memory_bytes());
    println!("{what}: {} parts, made in {}, taken in {}", made.len(), show(&made), show(&taken));
    let ends = [PieceChange::Hide, PieceChange::Erase].map(|it| change(&mut source, it, &all));
    let open = change(&mut target, PieceChange::Show, &all);
    println!("    begin {begin:.0?}, give {:.0?}, open {open:.0?}, erase {:.0?}", ends[0], ends[1]);
}

fn cut(count: usize) {
    let (mut owner, all, mut steps) = (engine(), piece(0, 1), Vec::new());
    for number in 0..count {
        owner.execute(&context(), &words("SET|seat:#|buyer-#|PX|1#", number));
        decide(&mut owner);
    }
    change(&mut owner, PieceChange::Name, &all);
    let begin = Edit::Cut { piece: &all.encode(), at: SLOTS / 2, below: 0 };
    owner.make_edits(usize::MAX, [begin]).unwrap();
    while owner.is_cutting() {
        steps.push(timed(|| owner.cut_some()).1);
        decide(&mut owner);
    }
    println!("{count} seats are cut in half in {} steps, and {}", steps.len(), show(&steps));
}

fn show(times: &[Duration]) -> String {
    format!("{:.1?} (longest {:.1?})", times.iter().sum::<Duration>(), times.iter().max().unwrap())
}

fn requests(pieces: u16) {
    const KEYS: usize = 200_000;
    let mut owner = engine();
    for piece in (0..pieces).map(|number| piece(number, pieces)) {
        change(&mut owner, PieceChange::Add, &piece);
        change(&mut owner, PieceChange::Show, &piece);
    }
    let times = ["SET|seat:#|buyer-#|NX|PX|1#", "GET|seat:#"].map(|template| {
        let requests = Vec::from_iter((0..KEYS).map(|number| words(template, number)));
        let run = |batch: &[Vec<String>]| {
            batch.iter().for_each(|words| _ = owner.execute(&context(), words));
            decide(&mut owner);
        };
        timed(|| requests.chunks(50).for_each(run)).1 / KEYS as u32
    });
    println!("with {pieces} pieces: a claim takes {:?}, and a read {:?}", times[0], times[1]);
}
