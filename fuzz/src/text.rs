//! The targets that parse text: fleet files and RESP.

use bytes::BytesMut;
use viewsync::Fleet;
use viewsync_resp::{Protocol, Request, RequestParser, Value};

/// A fleet file is refused with an error, or survives being written out and read back.
pub fn config(data: &[u8]) {
    match Fleet::from_toml(&String::from_utf8_lossy(data)) {
        Err(error) => assert!(!error.to_string().is_empty()),
        Ok(fleet) => {
            let again = Fleet::from_toml(&fleet.to_toml()).expect("what was written can be read");
            // Not the fleets themselves: an `app` table may hold a NaN.
            assert_eq!(again.to_toml(), fleet.to_toml());
            assert_eq!(again.servers(), fleet.servers());
        }
    }
}

/// Commands parse the same however they are split, and within the limit. Replies round-trip.
pub fn resp(data: &[u8]) {
    let Some((&[read_size, limit], data)) = data.split_first_chunk() else { return };
    let limit = usize::from(limit) * 8;
    assert_eq!(
        requests(data, usize::from(read_size) + 1, limit),
        requests(data, usize::MAX, limit)
    );

    if let Ok(Some(value)) = Value::parse(&mut data.into(), 1 << 20) {
        let encode = |value: &Value| {
            let mut out = BytesMut::new();
            value.encode(Protocol::Resp3, &mut out);
            out
        };
        let again = Value::parse(&mut encode(&value), 1 << 20).unwrap().unwrap();
        assert_eq!(encode(&again), encode(&value));
    }
}

/// Every request, and whether an error followed them.
fn requests(data: &[u8], read_size: usize, limit: usize) -> (Vec<Request>, bool) {
    let (mut parser, mut buffer, mut found) = (RequestParser::default(), BytesMut::new(), vec![]);
    for read in data.chunks(read_size) {
        buffer.extend_from_slice(read);
        loop {
            let Ok(request) = parser.parse(&mut buffer, limit) else { return (found, true) };
            let Some(request) = request else { break };
            if let Request::Command(words) = &request {
                assert!(!words.is_empty() && words.iter().map(|w| w.len()).sum::<usize>() <= limit);
            }
            found.push(request);
        }
    }
    (found, false)
}
