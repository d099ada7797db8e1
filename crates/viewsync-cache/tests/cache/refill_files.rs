//! Refill files as people save them read like clean ones, or are refused with nothing wrong stored.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};

use crate::fleet::{CLIENT_TOKEN, Fleet};
use crate::refill::{FLEET, advised, cut_power, operator};

const AS_OPERATOR: &str = "operator operator-secret";
const SALES: &str = "SET seat:\"A1\" ann\nSET seat:A2 'Zoë O\\'Brien'\nSET seat:A3 carl\n";
const SEATS: &str = "seat:A1 seat:A2 seat:A3";

/// A halted group, and the line that its file must begin with.
fn halted() -> (Fleet, String) {
    let mut fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    cut_power(&mut fleet);
    let head = advised(&fleet, "REFILL g");
    (fleet, head)
}

/// Sends the file once `AUTH` has been answered, and returns the replies to it.
fn send(fleet: &Fleet, credentials: &str, file: impl AsRef<[u8]>) -> Vec<String> {
    let mut socket = TcpStream::connect(("127.0.0.1", fleet.port(0))).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    socket.write_all(format!("AUTH {credentials}\r\n").as_bytes()).unwrap();
    assert_eq!(replies.next().unwrap(), "+OK");
    socket.write_all(file.as_ref()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    replies.collect()
}

fn stored(fleet: &Fleet) -> String {
    operator(fleet, 0).say(&format!("MGET {SEATS}"))
}

#[test]
fn byte_order_marks_line_endings_and_blank_lines_change_nothing() {
    let (fleet, head) = halted();
    let clean = format!("{head}\n{SALES}");
    let as_saved = [
        format!("\u{feff}{clean}"),
        format!("{head}\n\u{feff}{SALES}"),
        format!("\u{feff}\r\n{}", clean.replace('\n', "\r\n")),
        clean.replace('\n', "\r\r\n"),
        clean.replace('\n', " \t\n\n  "),
    ];
    for file in as_saved {
        assert_eq!(send(&fleet, AS_OPERATOR, &file), ["+OK"; 4], "{file:?}");
        assert_eq!(stored(&fleet), "ann,Zoë O'Brien,carl", "{file:?}");
        assert_eq!(send(&fleet, AS_OPERATOR, format!("{head}\nDEL {SEATS}\n")), ["+OK", ":3"]);
    }
}

#[test]
fn a_file_whose_first_line_is_stale_or_not_understood_stores_nothing() {
    let (fleet, head) = halted();
    let stale = ["\u{feff}REFILL g 1-1", "REFILL\u{a0}g 1-1", "\"REFILL g 1-1\"", "REFIL g 1-1"];
    let stale = stale.map(|head| format!("{head}\n{SALES}").into_bytes());
    let in_utf16 = format!("\u{feff}{head}\n{SALES}");
    let in_utf16 = in_utf16.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for file in stale.into_iter().chain([in_utf16]) {
        let replies = send(&fleet, AS_OPERATOR, &file);
        assert!(replies.last().unwrap().starts_with("-ERR"), "{replies:?}");
        assert_eq!(stored(&fleet), "nil,nil,nil", "{}", file.escape_ascii());
    }
}

#[test]
fn a_file_that_is_sent_without_the_operators_password_changes_no_open_group() {
    let fleet = Fleet::start(3, FLEET);
    fleet.until(0..3, "members=3");
    let replies = send(&fleet, CLIENT_TOKEN, format!("\u{feff}REFILL g 1-1\n{SALES}"));
    assert!(replies.iter().all(|reply| reply.starts_with("-NOPERM")), "{replies:?}");
    assert_eq!(stored(&fleet), "nil,nil,nil");
}

/// `redis-cli --pipe` ends the last line itself. Without that, the line may have been cut short.
#[test]
fn a_last_line_with_no_end_is_refused_aloud() {
    let (fleet, head) = halted();
    let replies = send(&fleet, AS_OPERATOR, format!("{head}\n{}", SALES.trim_end()));
    assert!(replies[3].starts_with("-ERR the input ended inside a command"), "{replies:?}");
    assert_eq!(stored(&fleet), "ann,Zoë O'Brien,nil");
}
