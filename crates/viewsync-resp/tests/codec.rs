//! The parsers, on good, bad and random input in every kind of piece.

use bytes::{Bytes, BytesMut};
use viewsync_resp::{Protocol, ProtocolError, Request, RequestParser, Value, encode_command};

const MAX: usize = 1000;

fn parse(wire: &[u8], piece: usize) -> Result<Vec<Request>, ProtocolError> {
    let (mut parser, mut input, mut requests) = (RequestParser::default(), BytesMut::new(), vec![]);
    for piece in wire.chunks(piece) {
        input.extend_from_slice(piece);
        while let Some(request) = parser.parse(&mut input, MAX)? {
            requests.push(request);
        }
    }
    Ok(requests)
}

fn command(words: &[&'static str]) -> Request {
    Request::Command(words.iter().map(|&word| Bytes::from(word)).collect())
}

#[test]
fn commands_parse_however_they_are_split() {
    let wire =
        b"*3\r\n$3\r\nSET\r\n$0\r\n\r\n$2\r\n\r\n\r\n\r\n*0\r\nsay  \"a b\\n\\x41\\a\\b\" 'c\\d'\n";
    for piece in 1..=wire.len() {
        let expected =
            vec![command(&["SET", "", "\r\n"]), command(&["say", "a b\nA\x07\x08", "c\\d"])];
        assert_eq!(parse(wire, piece), Ok(expected));
    }
}

#[test]
fn inline_words_are_split_as_redis_splits_them() {
    let cases: [(&str, &[&str]); 7] = [
        (r#"SET seat:"A1" ann"#, &["SET", "seat:A1", "ann"]),
        (r"a'b c' 'O\'Brien' '\n'", &["ab c", "O'Brien", r"\n"]),
        (r#""\x4" "\xzz" "\X41" "\q\"\\""#, &["x4", "xzz", "X41", r#"q"\"#]),
        (r#"a\n "" '' "'" '"'"#, &[r"a\n", "", "", "'", "\""]),
        ("\x0b\x0ca\x0bb\x0c c", &["a\x0bb\x0c", "c"]),
        ("'a'\x0bb", &["a", "b"]),
        ("a\tb\rc\r", &["a", "b", "c"]),
    ];
    for (line, words) in cases {
        assert_eq!(parse(format!("{line}\r\n").as_bytes(), 1), Ok(vec![command(words)]), "{line}");
    }
}

#[test]
fn an_oversized_command_is_reported_at_once_and_skipped() {
    assert_eq!(parse(b"*2\r\n$5000000\r\n", 7), Ok(vec![Request::TooLarge]));
    let mut wire = BytesMut::new();
    encode_command(&["SET", &"PING\r\n".repeat(MAX), "tail"], &mut wire);
    encode_command(&[""; MAX], &mut wire);
    encode_command(&["GET"], &mut wire);
    assert_eq!(parse(&wire, 7), Ok(vec![Request::TooLarge, Request::TooLarge, command(&["GET"])]));
}

#[test]
fn malformed_commands_are_errors() {
    let endless = "x".repeat(20_000);
    let malformed = [
        "*x\r\n",
        "*-5\r\n",
        "*99999999999\r\n",
        "*1\r\n:1\r\n",
        "*1\r\n$-1\r\n",
        "*1\r\n$999999999999\r\n",
        "*1\r\n$1\r\nab\r\n",
        "say \"open\r\n",
        "say 'a'b\r\n",
        "say O'Brien\r\n",
        "say {\"a\":1}\r\n",
        "say 'c\\'\r\n",
        "say a\0b\r\n",
        "*+1\r\n",
        "*01\r\n",
        "*1\n",
        "*1\r\n$01\r\n",
        "*1\r\n$1\n",
        &endless,
    ];
    for wire in malformed {
        assert!(parse(wire.as_bytes(), 100).is_err(), "{wire:.40}");
    }
}

#[test]
fn replies_round_trip_and_wait_for_their_last_byte() {
    let fields = Value::map([("a", Value::Null), ("b", Value::array([]))]);
    let value = Value::array([Value::OK, Value::Integer(-7), fields, Value::bulk("x\r\ny")]);
    let mut wire = BytesMut::new();
    value.encode(Protocol::Resp3, &mut wire);
    for length in 0..wire.len() {
        assert_eq!(Value::parse(&mut wire[..length].into(), MAX), Ok(None));
    }
    assert!(Value::parse(&mut wire.clone(), wire.len() - 1).is_err());
    assert_eq!(Value::parse(&mut wire, MAX), Ok(Some(value)));
    assert!(wire.is_empty());
    assert!(Value::parse(&mut "*1\r\n".repeat(100).as_str().into(), MAX).is_err());
}

#[test]
fn resp2_flattens_maps_and_errors_stay_on_one_line() {
    let mut wire = BytesMut::new();
    Value::map([("k", Value::Null)]).encode(Protocol::Resp2, &mut wire);
    Value::error("ERR a\r\n+OK").encode(Protocol::Resp2, &mut wire);
    assert_eq!(wire, "*2\r\n$1\r\nk\r\n$-1\r\n-ERR a  +OK\r\n");
}

#[test]
fn random_input_parses_the_same_whole_and_byte_by_byte() {
    let pieces = ["*", "$", "%", "1", "2", "-", "\r\n", "\n", "a", " ", "\"", "\\", "*1\r\n$1\r\n"];
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..50_000 {
        let wire: String = (0..12).map(|_| pieces[random.usize(..pieces.len())]).collect();
        assert_eq!(parse(wire.as_bytes(), 1), parse(wire.as_bytes(), MAX), "{wire:?}");
        let _ = Value::parse(&mut wire.as_str().into(), MAX);
    }
}
